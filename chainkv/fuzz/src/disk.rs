//! A directory in memory that never fails.

use reprise_host::{Disk, DiskError, File};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

#[derive(Default)]
pub struct Memory(Mutex<BTreeMap<String, Arc<Contents>>>);

#[derive(Default)]
struct Contents(Mutex<Vec<u8>>);

impl Memory {
    pub fn get(&self, name: &str) -> Vec<u8> {
        self.0.lock().unwrap()[name].0.lock().unwrap().clone()
    }

    pub fn put(&self, name: &str, bytes: Vec<u8>) {
        self.0.lock().unwrap().insert(name.into(), Arc::new(Contents(bytes.into())));
    }
}

impl Disk for Memory {
    fn create(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        self.put(name, Vec::new());
        self.open(name)
    }

    fn open(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        Ok(self.0.lock().unwrap().get(name).ok_or(DiskError::NotFound)?.clone())
    }

    fn list(&self) -> Result<Vec<String>, DiskError> {
        Ok(self.0.lock().unwrap().keys().cloned().collect())
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), DiskError> {
        let mut files = self.0.lock().unwrap();
        let file = files.remove(from).ok_or(DiskError::NotFound)?;
        files.insert(to.into(), file);
        Ok(())
    }

    fn remove(&self, name: &str) -> Result<(), DiskError> {
        self.0.lock().unwrap().remove(name).map(drop).ok_or(DiskError::NotFound)
    }

    fn sync(&self) -> Result<(), DiskError> {
        Ok(())
    }
}

impl File for Contents {
    fn size(&self) -> Result<u64, DiskError> {
        Ok(self.0.lock().unwrap().len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        let (bytes, start) = (self.0.lock().unwrap(), offset as usize);
        buffer.copy_from_slice(bytes.get(start..start + buffer.len()).ok_or(DiskError::PastEnd)?);
        Ok(())
    }

    fn write(&self, offset: u64, new: &[u8]) -> Result<(), DiskError> {
        let end = offset + new.len() as u64;
        self.resize(end.max(self.size()?))?;
        self.0.lock().unwrap()[offset as usize..end as usize].copy_from_slice(new);
        Ok(())
    }

    fn resize(&self, size: u64) -> Result<(), DiskError> {
        self.0.lock().unwrap().resize(size as usize, 0);
        Ok(())
    }

    fn sync(&self) -> Result<(), DiskError> {
        Ok(())
    }

    fn drop_cache(&self) -> Result<(), DiskError> {
        Ok(())
    }
}
