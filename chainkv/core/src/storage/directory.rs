//! The files of a data directory other than the log, and the steps that change them safely.

use super::segment_format::segment_number;
use super::summary::{Owner, Summary};
use crate::Config;
use crate::engine::{Engine, StorageError};
use crate::io::warning;
use alloc::boxed::Box;
use alloc::format;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, DiskError, File, Host, Instruments, sometimes};

/// The engine's file.
pub(super) const STATE: &str = "state";
/// An engine file that is still being filled.
const INCOMING: &str = "state.incoming";
/// While this exists, nothing else in the directory can be trusted.
const DAMAGED: &str = "damaged";
/// The prefix of files that were found damaged. They are kept for an operator to salvage.
const ASIDE: &str = "aside.";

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
    let mut engine = create_incoming(disk, config)?;
    engine.checkpoint(Vec::new(), &Summary::default().encode(Owner::of(config)))?;
    adopt_incoming(disk)?;
    Ok((engine, false))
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
    // Creating it afresh would remove it first, and power loss could keep only the removal.
    if disk.open(DAMAGED).is_err() {
        disk.create(DAMAGED)?;
    }
    disk.sync()
}

/// Moves the engine and the log out of the way, leaving a blank disk. The mark stays until all
/// have moved, since half of a directory could pass for a whole one.
pub(super) fn set_aside(
    disk: &dyn Disk,
    instruments: &mut dyn Instruments,
) -> Result<(), DiskError> {
    mark_damaged(disk)?;
    let names = disk.list()?;
    let earlier = names.iter().filter(|name| name.starts_with(ASIDE)).count();
    for name in names.iter().filter(|name| *name == STATE || segment_number(name).is_some()) {
        disk.rename(name, &format!("{ASIDE}{earlier}.{name}"))?;
        sometimes!(instruments, "recovery.file_set_aside");
    }
    remove_incoming(disk)?;
    disk.sync()?;
    disk.remove(DAMAGED)?;
    disk.sync()
}

/// Frees the space that damaged files take.
pub(crate) fn remove_set_aside(host: &mut dyn Host) {
    let disk = host.disk();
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

/// Whether this file belongs in a backup.
pub(super) fn is_data_file(name: &str) -> bool {
    [STATE, DAMAGED].contains(&name) || segment_number(name).is_some()
}
