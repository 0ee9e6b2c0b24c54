//! A directory in memory, which fails only when told to.

use reprise_host::{Disk, DiskError, File};
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};

thread_local! {
    /// Counts the calls that ask a disk for something.
    pub static READS: Cell<u64> = const { Cell::new(0) };
}

/// A directory in memory.
#[derive(Default)]
pub struct Memory(Mutex<BTreeMap<String, Arc<Contents>>>, Arc<Mutex<Limits>>);

/// The last field is what the device holds, if the cache hides that.
struct Contents(Mutex<Vec<u8>>, Arc<Mutex<Limits>>, Mutex<Option<Vec<u8>>>);

/// What is left, of whatever is limited.
#[derive(Default)]
struct Limits {
    bytes: Option<u64>,
    steps: Option<u32>,
    /// Files that cannot be read at an offset.
    bad_sectors: Vec<(Weak<Contents>, usize)>,
    fails_reads: bool,
}

impl Limits {
    fn step(&mut self) -> Result<(), DiskError> {
        self.steps = self.steps.map(|it| it.checked_sub(1).ok_or(DiskError::Full)).transpose()?;
        Ok(())
    }
}

impl Memory {
    /// A directory that holds these files.
    pub fn of(files: BTreeMap<String, Vec<u8>>) -> Arc<Memory> {
        let disk = Memory::default();
        files.into_iter().for_each(|(name, bytes)| disk.put(&name, bytes));
        Arc::new(disk)
    }

    /// A copy of every file.
    pub fn files(&self) -> BTreeMap<String, Vec<u8>> {
        let names: Vec<String> = self.0.lock().unwrap().keys().cloned().collect();
        names.into_iter().map(|name| (name.clone(), self.get(&name))).collect()
    }

    /// A file's bytes.
    pub fn get(&self, name: &str) -> Vec<u8> {
        self.0.lock().unwrap()[name].0.lock().unwrap().clone()
    }

    /// Makes or replaces a file.
    pub fn put(&self, name: &str, bytes: Vec<u8>) {
        let contents = Contents(bytes.into(), self.1.clone(), Mutex::default());
        self.0.lock().unwrap().insert(name.into(), Arc::new(contents));
    }

    /// Changes a byte on the device. Reads show that only once the file's cache has been dropped.
    pub fn rot_beneath_cache(&self, name: &str, at: usize) {
        let mut bytes = self.get(name);
        bytes[at] ^= 1;
        *self.0.lock().unwrap()[name].2.lock().unwrap() = Some(bytes);
    }

    /// Fails each read that covers this byte.
    pub fn fail_sector(&self, name: &str, at: usize) {
        let file = Arc::downgrade(&self.0.lock().unwrap()[name]);
        self.1.lock().unwrap().bad_sectors.push((file, at));
    }

    /// Begins or ends an outage in which every read fails.
    pub fn fail_reads(&self, fails: bool) {
        self.1.lock().unwrap().fails_reads = fails;
    }

    /// After this many more changes of any kind, each one fails, as if the process had been killed.
    pub fn stop_after(&self, steps: u32) {
        self.1.lock().unwrap().steps = Some(steps);
    }

    /// Files may grow by only this much more, and by what is freed.
    pub fn leave_room(&self, bytes: u64) {
        self.1.lock().unwrap().bytes = Some(bytes);
    }
}

impl Drop for Contents {
    fn drop(&mut self) {
        _ = self.resize(0);
    }
}

impl Disk for Memory {
    fn create(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        self.1.lock().unwrap().step()?;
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
        self.1.lock().unwrap().step()?;
        let mut files = self.0.lock().unwrap();
        let file = files.remove(from).ok_or(DiskError::NotFound)?;
        files.insert(to.into(), file);
        Ok(())
    }

    fn free_bytes(&self) -> Option<u64> {
        READS.set(READS.get() + 1);
        let (room, files) = (self.1.lock().unwrap().bytes, self.0.lock().unwrap());
        let used = || files.values().map(|it| it.0.lock().unwrap().len() as u64).sum::<u64>();
        Some(room.unwrap_or_else(|| (1 << 40) - used()))
    }

    fn remove(&self, name: &str) -> Result<(), DiskError> {
        self.1.lock().unwrap().step()?;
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
        READS.set(READS.get() + 1);
        let (bytes, start) = (self.0.lock().unwrap(), offset as usize);
        let is_met = |(file, at): &(Weak<Contents>, usize)| {
            std::ptr::eq(file.as_ptr(), self) && (start..start + buffer.len()).contains(at)
        };
        let limits = self.1.lock().unwrap();
        if limits.fails_reads || limits.bad_sectors.iter().any(is_met) {
            return Err(DiskError::Io("input/output error".into()));
        }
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
        self.1.lock().unwrap().step()?;
        let mut bytes = self.0.lock().unwrap();
        if let Some(room) = &mut self.1.lock().unwrap().bytes {
            *room = (*room + bytes.len() as u64).checked_sub(size).ok_or(DiskError::Full)?;
        }
        bytes.resize(size as usize, 0);
        Ok(())
    }

    fn sync(&self) -> Result<(), DiskError> {
        Ok(())
    }

    fn drop_cache(&self) -> Result<(), DiskError> {
        if let Some(stored) = self.2.lock().unwrap().take() {
            *self.0.lock().unwrap() = stored;
        }
        Ok(())
    }
}
