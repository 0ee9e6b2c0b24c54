//! A root's file as a [`File`], so that it can be mapped like any other until the disk takes it over.

use super::files::OpenFile;
use super::stat::number_in_root;
use crate::kernel::Kernel;
use crate::root::EntryId;
use reprise_host::{DiskError, File};
use std::sync::Arc;

struct RootFile(&'static [u8]);

impl File for RootFile {
    fn size(&self) -> Result<u64, DiskError> {
        Ok(self.0.len() as u64)
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        let range = offset as usize..offset as usize + buffer.len();
        buffer.copy_from_slice(self.0.get(range).ok_or(DiskError::PastEnd)?);
        Ok(())
    }

    fn write(&self, _: u64, _: &[u8]) -> Result<(), DiskError> {
        unreachable!("the disk has every file that is open for writing")
    }

    fn resize(&self, _: u64) -> Result<(), DiskError> {
        unreachable!("the disk has every file that is open for writing")
    }

    fn sync(&self) -> Result<(), DiskError> {
        Ok(())
    }

    fn drop_cache(&self) -> Result<(), DiskError> {
        Ok(())
    }
}

impl Kernel {
    pub(super) fn open_in_root(&self, entry: EntryId) -> OpenFile {
        OpenFile {
            handle: Arc::new(RootFile(self.image.roots.contents(entry))),
            inode: number_in_root(entry),
            offset: 0,
            path: String::new(),
            failures: Default::default(),
        }
    }
}
