//! Backups: a copy of one stopped replica's files, and a manifest of their checksums.
//!
//! The files check their own contents, but cannot tell that a copy is incomplete: a log that was
//! cut short looks like a write that a crash interrupted. The manifest can.

use super::directory::{STATE, is_data_file};
use super::offline::recover;
use super::{recorded_stop, sealed};
use crate::engine::StorageError;
use crate::{Config, Position};
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, DiskError, File};
use xxhash_rust::xxh3::Xxh3;

/// Written last, so a backup that has one is complete.
const MANIFEST: &str = "manifest";
/// Files are copied under this prefix, and renamed once all are known to be sound.
const UNFINISHED: &str = "unfinished.";
const BUFFER_BYTES: u64 = 4 << 20;

/// Each file's name and checksum.
type Manifest = Vec<(Vec<u8>, u64)>;

/// Why a backup was not made, or not restored.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// Nothing is ever overwritten.
    #[error("the destination is not empty")]
    NotEmpty,
    /// Its data may be older than what was acknowledged, or only a part of it.
    #[error("the replica has not been in a chain since its disk was new or damaged")]
    Blank,
    /// The end of the log was lost or damaged after a planned stop.
    #[error("the log ends at {found:?}, but had reached {recorded:?} when the node stopped")]
    Short {
        /// Where the copy's log ends.
        found: Position,
        /// What the node recorded as it stopped.
        recorded: Position,
    },
    /// The data is damaged or another node's, or a disk failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<DiskError> for BackupError {
    fn from(error: DiskError) -> BackupError {
        BackupError::Storage(error.into())
    }
}

/// Copies a stopped replica's directory into an empty one, reads every key of the copy, and gives
/// the position at which its log ends. That must not be before the one recorded at a planned stop.
pub fn back_up(
    data: &dyn Disk,
    backup: Arc<dyn Disk>,
    config: &Config,
) -> Result<Position, BackupError> {
    ensure_empty(&*backup)?;
    for name in data.list()?.iter().filter(|name| is_data_file(name)) {
        checksum(&*data.open(name)?, Some(&*backup.create(name)?))?;
    }
    // Recovery may write, so the checksums are taken after it.
    let position = verify(backup.clone(), config)?;
    if let Some(recorded) = recorded_stop(&*backup)?.filter(|&recorded| position < recorded) {
        return Err(BackupError::Short { found: position, recorded });
    }
    let mut manifest = Manifest::new();
    for name in backup.list()? {
        let sum = checksum(&*backup.open(&name)?, None)?;
        manifest.push((name.into(), sum));
    }
    let file = backup.create(MANIFEST)?;
    sealed::write(&*file, &manifest)?;
    file.sync()?;
    backup.sync()?;
    Ok(position)
}

/// Copies a backup into an empty data directory, and gives the position at which its log ends. If
/// the backup is damaged or another node's, the directory is left empty. What an interrupted
/// restore left there is replaced.
pub fn restore(
    backup: &dyn Disk,
    data: Arc<dyn Disk>,
    config: &Config,
) -> Result<Position, BackupError> {
    let is_leftover = |name: &String| name.starts_with(UNFINISHED) || is_data_file(name);
    if is_half_restored(&*data)? && data.list()?.iter().all(is_leftover) {
        remove_all(&*data)?;
    }
    ensure_empty(&*data)?;
    let restored = copy_back(backup, &*data).and_then(|()| verify(data.clone(), config));
    if restored.is_err() {
        remove_all(&*data)?;
    }
    data.sync()?;
    restored
}

/// Whether a restore into this directory was interrupted. A boot would take it for a blank disk.
pub fn is_half_restored(data: &dyn Disk) -> Result<bool, DiskError> {
    let names = data.list()?;
    let has_state = names.iter().any(|name| name == STATE);
    Ok(!has_state && names.iter().any(|name| name.starts_with(UNFINISHED)))
}

fn copy_back(backup: &dyn Disk, data: &dyn Disk) -> Result<(), BackupError> {
    let open = |name: &str| match backup.open(name) {
        Err(DiskError::NotFound) => Err(damaged(name, "is missing")),
        opened => Ok(opened?),
    };
    let manifest: Option<Manifest> = sealed::read(&*open(MANIFEST)?)?;
    let manifest = manifest.ok_or_else(|| damaged(MANIFEST, "is unreadable"))?;

    let names = || manifest.iter().map(|(name, _)| String::from_utf8_lossy(name));
    for (name, (_, expected)) in names().zip(&manifest) {
        let (file, copy) = (open(&name)?, format!("{UNFINISHED}{name}"));
        if !is_data_file(&name) || checksum(&*file, Some(&*data.create(&copy)?))? != *expected {
            return Err(damaged(&name, "has changed since the backup was made"));
        }
    }
    // `state` comes last, and a log without it counts as damage. So a crash here misleads no node.
    for name in names() {
        data.rename(&format!("{UNFINISHED}{name}"), &name)?;
        data.sync()?;
    }
    Ok(())
}

/// Recovers as a boot would, and reads every key, since the engine finds damage only where it
/// reads.
fn verify(disk: Arc<dyn Disk>, config: &Config) -> Result<Position, BackupError> {
    let recovered = recover(disk, config)?;
    recovered.store.table.view().scan(&[], &mut |_, _| true)?;
    if recovered.blank { Err(BackupError::Blank) } else { Ok(recovered.last_position) }
}

/// The checksum of a file, which is meanwhile written to `copy` and synced.
fn checksum(file: &dyn File, copy: Option<&dyn File>) -> Result<u64, DiskError> {
    let (size, mut hasher, mut buffer) = (file.size()?, Xxh3::new(), Vec::new());
    for offset in (0..size).step_by(BUFFER_BYTES as usize) {
        buffer.resize((size - offset).min(BUFFER_BYTES) as usize, 0);
        file.read(offset, &mut buffer)?;
        hasher.update(&buffer);
        copy.map_or(Ok(()), |copy| copy.write(offset, &buffer))?;
    }
    copy.map_or(Ok(()), File::sync).map(|()| hasher.digest())
}

fn remove_all(disk: &dyn Disk) -> Result<(), DiskError> {
    disk.list()?.iter().try_for_each(|name| disk.remove(name))
}

fn ensure_empty(disk: &dyn Disk) -> Result<(), BackupError> {
    if disk.list()?.is_empty() { Ok(()) } else { Err(BackupError::NotEmpty) }
}

fn damaged(name: &str, how: &str) -> BackupError {
    StorageError::Damaged(format!("the backup's file `{name}` {how}")).into()
}
