//! The database's file.

use redb::{StorageBackend, backends::FileBackend};
use std::{fs::File, io};

/// redb 2.6 grows its file, and writes the new length into its header, under one sync. A power cut
/// can keep only the header, and redb then panics at every start. So this syncs each new length.
#[derive(Debug)]
pub struct DatabaseFile(FileBackend);

impl DatabaseFile {
    pub fn open(path: &str) -> anyhow::Result<DatabaseFile> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        Ok(DatabaseFile(FileBackend::new(file)?))
    }
}

impl StorageBackend for DatabaseFile {
    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }

    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        self.0.read(offset, len)
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)?;
        self.0.sync_data(false)
    }

    fn sync_data(&self, eventual: bool) -> io::Result<()> {
        self.0.sync_data(eventual)
    }

    fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        self.0.write(offset, data)
    }
}
