//! The files of a data directory other than the log, and the steps that change them safely.

use super::segment_format::segment_number;
use super::summary::{Owner, Summary};
use crate::Config;
use crate::engine::{Engine, StorageError};
use crate::io::warning;
use alloc::boxed::Box;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, DiskError, File, Instruments, sometimes};

/// The engine's file.
pub(super) const STATE: &str = "state";
/// An engine file that is still being filled.
pub(super) const INCOMING: &str = "state.incoming";
/// While this exists, nothing else in the directory can be trusted.
const DAMAGED: &str = "damaged";
/// The data came from a backup, and no voter has used it since. The file holds the backup's manifest
/// and the directory's, so that a repeated restore can tell that nothing is left to do.
pub(super) const RESTORED: &str = "restored";
/// While this exists, the data is of a lineage that the node has given up; see `superseded.rs`.
pub(super) const SUPERSEDED: &str = "superseded";
/// While this exists, the data is being deleted; see `outdated.rs`.
pub(super) const OUTDATED: &str = "outdated";
/// The prefix of files that were found damaged. They are kept for an operator to salvage.
pub(super) const ASIDE: &str = "aside.";
/// The prefix of files of such a lineage. They may hold the only copy of acknowledged writes, so
/// only an operator deletes them.
pub(super) const SUPERSEDED_DATA: &str = "superseded.";

/// Syncs a file and drops its cached pages. The page cache outlives a process, and may hold bytes
/// that are not durable yet or, after a failed sync, never will be.
pub(super) fn trust(file: &dyn File) -> Result<(), DiskError> {
    file.sync()?;
    file.drop_cache()
}

/// Opens the engine, first making an empty one if the directory is new. Also returns whether part
/// of a snapshot lies beside it.
pub(super) fn open_engine(
    disk: &dyn Disk,
    instruments: &mut dyn Instruments,
    config: &Config,
) -> Result<(Box<dyn Engine>, bool), StorageError> {
    disk.sync()?;
    let names = disk.list()?;
    let exists = |wanted: &str| names.iter().any(|name| name == wanted);
    if exists(OUTDATED) {
        return Err(StorageError::Outdated);
    }
    if exists(SUPERSEDED) {
        return Err(StorageError::Superseded("the cluster has gone on in another lineage".into()));
    }
    if exists(DAMAGED) {
        return Err(StorageError::Damaged("an earlier process found damage".into()));
    }
    if exists(STATE) {
        let file = disk.open(STATE)?;
        trust(&*file)?;
        return Ok((engine_in(file, config)?, exists(INCOMING)));
    }
    if names.iter().any(|name| segment_number(name).is_some()) {
        return Err(StorageError::Damaged("there is a log but no checkpoint".into()));
    }
    sometimes!(instruments, "recovery.empty_disk");
    let engine = create_empty(disk, config)?;
    adopt_incoming(disk)?;
    Ok((engine, false))
}

/// An engine beside the present one, with a checkpoint of nothing.
pub(super) fn create_empty(
    disk: &dyn Disk,
    config: &Config,
) -> Result<Box<dyn Engine>, StorageError> {
    let mut engine = create_incoming(disk, config)?;
    engine.checkpoint(Vec::new(), &Summary::default().encode(Owner::of(config)))?;
    Ok(engine)
}

/// An empty engine beside the present one.
pub(super) fn create_incoming(
    disk: &dyn Disk,
    config: &Config,
) -> Result<Box<dyn Engine>, StorageError> {
    engine_in(disk.create(INCOMING)?, config)
}

/// The engine that an earlier process left beside the present one.
pub(super) fn open_incoming(
    disk: &dyn Disk,
    config: &Config,
) -> Result<Box<dyn Engine>, StorageError> {
    let file = disk.open(INCOMING)?;
    trust(&*file)?;
    engine_in(file, config)
}

pub(super) fn remove_incoming(disk: &dyn Disk) -> Result<(), DiskError> {
    match disk.remove(INCOMING) {
        Err(DiskError::NotFound) => Ok(()),
        removed => removed,
    }
}

fn engine_in(file: Arc<dyn File>, config: &Config) -> Result<Box<dyn Engine>, StorageError> {
    let settings = &config.settings;
    (config.open_engine)(file, settings.cache_bytes as usize, settings.background_bytes)
}

/// Puts that engine, which must have checkpointed, in the present one's place.
pub(super) fn adopt_incoming(disk: &dyn Disk) -> Result<(), DiskError> {
    disk.rename(INCOMING, STATE)?;
    disk.sync()
}

/// Tells every later process that the directory is damaged.
pub(crate) fn mark_damaged(disk: &dyn Disk) -> Result<(), DiskError> {
    mark(disk, DAMAGED)
}

pub(super) fn is_restored(disk: &dyn Disk) -> Result<bool, DiskError> {
    Ok(disk.list()?.iter().any(|name| name == RESTORED))
}

pub(super) fn forget_restore(disk: &dyn Disk) -> Result<(), DiskError> {
    match disk.remove(RESTORED) {
        Err(DiskError::NotFound) => Ok(()),
        removed => removed.and_then(|()| disk.sync()),
    }
}

/// Tells the next process to set the data aside.
pub(crate) fn mark_superseded(disk: &dyn Disk) -> Result<(), DiskError> {
    mark(disk, SUPERSEDED)
}

fn mark(disk: &dyn Disk, name: &str) -> Result<(), DiskError> {
    // Creating it afresh would remove it first, and power loss could keep only the removal.
    if disk.open(name).is_err() {
        disk.create(name)?;
    }
    disk.sync()
}

/// Moves the engine and the log under `prefix`, leaving a blank disk. The mark stays until all
/// have moved, since half of a directory could pass for a whole one.
pub(super) fn set_aside(
    disk: &dyn Disk,
    instruments: &mut dyn Instruments,
    prefix: &str,
) -> Result<(), DiskError> {
    let marker = if prefix == ASIDE { DAMAGED } else { SUPERSEDED };
    mark(disk, marker)?;
    let names = disk.list()?;
    let earlier = next_number(names.iter(), prefix);
    for name in names.iter().filter(|name| holds_data(name)) {
        disk.rename(name, &format!("{prefix}{earlier}.{name}"))?;
        sometimes!(instruments, "recovery.file_set_aside");
    }
    remove_incoming(disk)?;
    disk.sync()?;
    disk.remove(marker)?;
    disk.sync()
}

/// An operator may have deleted some, so a count could name files that are still here.
fn next_number<'a>(names: impl Iterator<Item = &'a String>, prefix: &str) -> u64 {
    let number = |name: &String| name.strip_prefix(prefix)?.split_once('.')?.0.parse::<u32>().ok();
    names.filter_map(number).max().map_or(0, |last| u64::from(last) + 1)
}

/// Frees the space that damaged files take.
pub(crate) fn remove_set_aside(disk: &dyn Disk, host: &mut dyn Instruments) {
    for name in disk.list().into_iter().flatten().filter(|name| name.starts_with(ASIDE)) {
        sometimes!(host, "recovery.set_aside_removed");
        match disk.remove(&name) {
            Ok(()) => {
                warning!(host, "removed the damaged file {name} to make room for a sound copy")
            }
            Err(error) => warning!(host, "the damaged file {name} could not be removed: {error}"),
        }
    }
}

/// Whether this is the engine's file or one of the log's.
pub(super) fn holds_data(name: &str) -> bool {
    name == STATE || segment_number(name).is_some()
}

/// Whether this file belongs in a backup.
pub(super) fn is_data_file(name: &str) -> bool {
    holds_data(name) || [DAMAGED, SUPERSEDED, OUTDATED].contains(&name)
}
