//! The files of a data directory other than the log, and the steps that change them safely.

use super::incoming::List;
use super::sealed;
use super::segment_format::segment_number;
use super::summary::{Owner, Summary};
use crate::Config;
use crate::engine::{Engine, FileId, StorageError, View, draft_name};
use crate::io::warning;
use alloc::boxed::Box;
use alloc::collections::BTreeSet;
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, DiskError, File, Instruments, sometimes};

/// The engine's manifest.
pub(super) const STATE: &str = "state";
/// That of an engine which is still being filled.
pub(super) const INCOMING: &str = "state.incoming";
/// The same, from an earlier format. The program of that format would take [`INCOMING`] for its own.
const IMPORTED: &str = "state.imported";
/// Names the tables of a snapshot that is being received; see `incoming.rs`.
pub(super) const INCOMING_LIST: &str = "state.incoming.list";
/// While this exists, nothing else in the directory can be trusted.
const DAMAGED: &str = "damaged";
/// The data came from a backup, and no voter has used it since. The file holds the backup's manifest
/// and the directory's, so that a repeated restore can tell that nothing is left to do. It is empty
/// if an operator has instead picked one side of a split.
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

/// Opens the engine, first making an empty one if the directory is new.
pub(super) fn open_engine(
    disk: &Arc<dyn Disk>,
    instruments: &mut dyn Instruments,
    config: &Config,
    origin: u64,
) -> Result<Box<dyn Engine>, StorageError> {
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
        return (config.open_engine)(disk.clone(), STATE, &config.settings, origin);
    }
    if names.iter().any(|name| holds_data(name)) {
        return Err(StorageError::Damaged("there is a log or a table but no checkpoint".into()));
    }
    sometimes!(instruments, "recovery.empty_disk");
    let mut engine = create_empty(disk, config, origin)?;
    engine.rename(STATE)?;
    Ok(engine)
}

/// An engine beside the present one, with a checkpoint of nothing.
pub(super) fn create_empty(
    disk: &Arc<dyn Disk>,
    config: &Config,
    origin: u64,
) -> Result<Box<dyn Engine>, StorageError> {
    remove_incoming(&**disk)?;
    let mut engine = open_incoming(disk, config, origin)?;
    engine.checkpoint(Vec::new(), &Summary::default().encode(Owner::of(config)))?;
    Ok(engine)
}

/// An empty engine beside the files of an earlier format. `origin` must be random.
pub(super) fn create_imported(
    disk: &Arc<dyn Disk>,
    config: &Config,
    origin: u64,
) -> Result<Box<dyn Engine>, StorageError> {
    remove_incoming(&**disk)?;
    (config.open_engine)(disk.clone(), IMPORTED, &config.settings, origin)
}

pub(super) fn open_incoming(
    disk: &Arc<dyn Disk>,
    config: &Config,
    origin: u64,
) -> Result<Box<dyn Engine>, StorageError> {
    (config.open_engine)(disk.clone(), INCOMING, &config.settings, origin)
}

/// A list that cannot be understood names nothing, since its tables can be copied again.
pub(super) fn read_list(disk: &dyn Disk) -> Result<Option<List>, DiskError> {
    match disk.open(INCOMING_LIST) {
        Err(DiskError::NotFound) => Ok(None),
        file => sealed::read(&*file?),
    }
}

pub(super) fn incoming_tables(disk: &dyn Disk) -> Result<BTreeSet<FileId>, DiskError> {
    Ok(read_list(disk)?.into_iter().flat_map(|it| it.1).map(|table| table.id).collect())
}

pub(super) fn remove_incoming(disk: &dyn Disk) -> Result<(), DiskError> {
    remove_tables(disk, incoming_tables(disk)?)?;
    forget_incoming(disk)
}

/// Removes all of a copy but its whole tables. The node may change its lineage next, or take the
/// tables for its own, and the list must not come back then.
pub(super) fn forget_incoming(disk: &dyn Disk) -> Result<(), DiskError> {
    if remove_where(disk, is_incoming)? { disk.sync() } else { Ok(()) }
}

/// Returns whether there was any such file.
pub(super) fn remove_where(
    disk: &dyn Disk,
    is_it: impl Fn(&str) -> bool,
) -> Result<bool, DiskError> {
    let mut names = disk.list()?.into_iter().filter(|name| is_it(name));
    names.try_fold(false, |_, name| disk.remove(&name).map(|()| true))
}

/// What a table is called until all of it has been received.
pub(super) fn partial_name(table: FileId) -> String {
    format!("partial.{}", table.name())
}

pub(super) fn is_partial(name: &str) -> bool {
    name.strip_prefix("partial.").and_then(FileId::from_name).is_some()
}

/// Whether this is part of a copy, other than a whole table.
pub(super) fn is_incoming(name: &str) -> bool {
    let is_manifest = |it: &str| name.starts_with(it) && (name == it || name == draft_name(it));
    name == INCOMING_LIST || is_partial(name) || [INCOMING, IMPORTED].into_iter().any(is_manifest)
}

/// The tables that belong neither to `state` nor to a copy. Neither may be writing.
pub(super) fn strays(disk: &dyn Disk, state: &dyn View) -> Result<Vec<FileId>, DiskError> {
    let mut named = incoming_tables(disk)?;
    named.extend(state.files().iter().map(|file| file.id));
    let tables = disk.list()?.into_iter().filter_map(|name| FileId::from_name(&name));
    Ok(tables.filter(|table| !named.contains(table)).collect())
}

pub(super) fn remove_tables(
    disk: &dyn Disk,
    tables: impl IntoIterator<Item = FileId>,
) -> Result<(), DiskError> {
    tables.into_iter().try_for_each(|table| disk.remove_if_present(&table.name()))
}

/// Puts the incoming engine, which must have checkpointed, in the present one's place.
pub(super) fn adopt_incoming(disk: &dyn Disk, engine: &mut dyn Engine) -> Result<(), StorageError> {
    engine.rename(STATE)?;
    forget_incoming(disk)?;
    Ok(remove_tables(disk, strays(disk, &*engine.view())?)?)
}

/// Tells every later process that the directory is damaged.
pub fn mark_damaged(disk: &dyn Disk) -> Result<(), DiskError> {
    mark(disk, DAMAGED)
}

pub(super) fn is_restored(disk: &dyn Disk) -> Result<bool, DiskError> {
    Ok(disk.list()?.iter().any(|name| name == RESTORED))
}

pub(super) fn mark_restored(disk: &dyn Disk) -> Result<(), DiskError> {
    mark(disk, RESTORED)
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

pub(super) fn mark(disk: &dyn Disk, name: &str) -> Result<(), DiskError> {
    // Creating it afresh would remove it first, and power loss could keep only the removal.
    if disk.open(name).is_err() {
        disk.create(name)?;
    }
    disk.sync()
}

/// Moves the engine and the log under `prefix`, leaving a blank disk. The mark stays until all
/// have moved, since half of a directory could pass for a whole one.
pub(super) fn set_aside(
    disk: &Arc<dyn Disk>,
    instruments: &mut dyn Instruments,
    prefix: &str,
) -> Result<(), DiskError> {
    let marker = if prefix == ASIDE { DAMAGED } else { SUPERSEDED };
    mark(&**disk, marker)?;
    // A copy may just have been installed, so its tables go with the rest.
    forget_incoming(&**disk)?;
    let names = disk.list()?;
    let moving = || names.iter().filter(|name| holds_data(name));
    let moved = |number: u64, name: &str| format!("{prefix}{number}.{name}");
    // The manifest goes last, so a set without one was interrupted, and the rest belong in it.
    let is_unfinished = |&number: &u64| {
        let is_free = |name: &str| names.binary_search(&moved(number, name)).is_err();
        is_free(STATE) && moving().all(|name| is_free(name))
    };
    let next = next_number(names.iter(), prefix);
    let number = next.checked_sub(1).filter(is_unfinished).unwrap_or(next);
    for is_last in [false, true] {
        for name in moving().filter(|&name| (name == STATE) == is_last) {
            disk.rename(name, &moved(number, name))?;
            sometimes!(instruments, "recovery.file_set_aside");
        }
        disk.sync()?;
    }
    disk.remove(marker)?;
    disk.sync()
}

/// An operator may have deleted some, so a count could name files that are still here.
fn next_number<'a>(names: impl Iterator<Item = &'a String>, prefix: &str) -> u64 {
    let number = |name: &String| name.strip_prefix(prefix)?.split_once('.')?.0.parse::<u32>().ok();
    names.filter_map(number).max().map_or(0, |last| u64::from(last) + 1)
}

/// Whether there are damaged files, and no other data.
pub(super) fn has_only_set_aside(disk: &dyn Disk) -> Result<bool, DiskError> {
    let names = disk.list()?;
    Ok(names.iter().any(|it| it.starts_with(ASIDE)) && !names.iter().any(|it| is_data_file(it)))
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

/// Whether this is one of the engine's files or of the log's.
pub(super) fn holds_data(name: &str) -> bool {
    name == STATE || segment_number(name).is_some() || FileId::from_name(name).is_some()
}

/// Whether this file belongs in a backup.
pub(super) fn is_data_file(name: &str) -> bool {
    holds_data(name) || [DAMAGED, SUPERSEDED, OUTDATED].contains(&name)
}
