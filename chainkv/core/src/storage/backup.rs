//! A backup's files: those of one replica's directory, and a manifest of their checksums.
//!
//! The files check their own contents, but cannot tell that a copy is incomplete: a log that was
//! cut short looks like a write that a crash interrupted. The manifest can.

use super::directory::{RESTORED, STATE, is_data_file, is_incoming, remove_where};
use super::offline::{Recovered, recover};
use super::{Contents, sealed};
use crate::chain::all_nodes;
use crate::engine::{FileId, FileInfo, StorageError};
use crate::{Config, Epoch, Lineage, Position};
use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use reprise_host::{Disk, DiskError, File, NodeId};
use xxhash_rust::xxh3::Xxh3;

/// Written last, so a backup that has one is whole.
const MANIFEST: &str = "manifest";
/// A backup makes this first, and renames it to [`MANIFEST`] last. Until then it may name the lender.
const BACKING_UP: &str = "backing-up";
/// Manifests list one of these two names, which have no file, to tell the backup's [`Provenance`].
/// In the place of a checksum, the first may name the lender.
const CONFIRMED: &str = "confirmed";
const SALVAGED: &str = "salvaged";
/// A file that earlier versions put in their backups, and that is of no use now.
const PLANNED_STOP: &str = "planned-stop";
/// A restore makes this first, and renames it to [`RESTORED`] last.
const RESTORING: &str = "restoring";
/// Files are copied under this prefix, and renamed once all are known to be sound.
const UNFINISHED: &str = "unfinished.";
const BUFFER_BYTES: u64 = 4 << 20;

/// Each file's name and checksum.
type Manifest = Vec<(Vec<u8>, u64)>;

/// What is known about the writes that a backup holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Provenance {
    /// It holds every write that was acknowledged before it was begun.
    Confirmed,
    /// It is what one directory held, which may lack any number of them.
    Salvaged,
    /// An earlier version made it, which did not ask the cluster.
    Unrecorded,
}

/// Why a backup was not made, or not restored.
#[derive(Debug, thiserror::Error)]
pub enum BackupError {
    /// Nothing is ever overwritten.
    #[error("the destination is not empty")]
    NotEmpty,
    /// Its data may be older than what was acknowledged, or only a part of it.
    #[error("the replica has not been in a chain since its disk was new or damaged")]
    Blank,
    /// Nobody said what a complete copy must hold.
    #[error("no chain of this version answered, so the copy cannot be shown to be complete")]
    NoChain,
    /// The nodes stopped answering.
    #[error("no node sent all of its data in time")]
    Incomplete,
    /// The caller did not agree to restore such a backup.
    #[error("this backup was salvaged, and may lack acknowledged writes")]
    Salvaged,
    /// The data is damaged or another node's, or a disk failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<DiskError> for BackupError {
    fn from(error: DiskError) -> BackupError {
        BackupError::Storage(error.into())
    }
}

/// Copies a stopped replica's directory into an empty one without asking the cluster, and gives the
/// position at which its log ends. The manifest says that it may lack writes.
pub fn salvage(
    data: &dyn Disk,
    backup: Arc<dyn Disk>,
    config: &Config,
) -> Result<Position, BackupError> {
    begin_backup(&*backup)?;
    let copied = copy_files(data, backup.clone(), config);
    finish_backup(backup, config, copied.map(|()| None))
}

/// Copies a directory's data, and makes sure that a boot would keep it.
fn copy_files(data: &dyn Disk, backup: Arc<dyn Disk>, config: &Config) -> Result<(), BackupError> {
    if is_half_restored(data)? {
        let why = "a restore into the data directory was interrupted";
        return Err(StorageError::Foreign(why.into()).into());
    }
    for name in data.list()?.iter().filter(|name| is_data_file(name)) {
        checksum(&*data.open(name)?, Some(&*backup.create(name)?))?;
    }
    recover_whole(backup, config).map(drop)
}

/// Reads all of a copy and writes its manifest. `copied` names the lender, if the cluster
/// has confirmed it. After an error the folder is left empty, unless such a copy may yet be finished.
pub(crate) fn finish_backup(
    backup: Arc<dyn Disk>,
    config: &Config,
    copied: Result<Option<NodeId>, BackupError>,
) -> Result<Position, BackupError> {
    let is_fetched = matches!(copied, Ok(Some(_)));
    let finished = copied.and_then(|lender| {
        let (position, mut manifest) = verify(backup.clone(), config)?;
        manifest.push(lender.map_or((SALVAGED.into(), 0), confirmed_by));
        let file = backup.open_or_create(BACKING_UP)?;
        file.resize(0)?;
        sealed::write(&*file, &manifest)?;
        file.sync()?;
        backup.sync()?;
        backup.rename(BACKING_UP, MANIFEST)?;
        backup.sync()?;
        Ok(position)
    });
    let can_go_on =
        |error: &_| is_fetched && matches!(error, BackupError::Storage(StorageError::Disk(_)));
    if finished.as_ref().is_err_and(|error| !can_go_on(error)) {
        // The first error says more, and what is left has no manifest that could pass for whole.
        let _ = clear(&*backup);
    }
    finished
}

/// Copies a backup into an empty data directory, and gives the position at which its log ends. If
/// the backup is damaged or another node's, the directory is left empty. It can be repeated,
/// wherever it was interrupted.
pub fn restore(
    backup: &dyn Disk,
    data: Arc<dyn Disk>,
    config: &Config,
    accepts_salvaged: bool,
) -> Result<(Position, Provenance), BackupError> {
    let (manifest, provenance) = read_manifest(backup, accepts_salvaged)?;
    let copy = || copy_back(backup, &manifest, Some(&*data));
    Ok((fill_once(&manifest, &data, config, copy)?, provenance))
}

/// Like [`restore`], for a backup or a directory of an earlier format, which holds `contents`. If
/// that did not record its history, the data gets a lineage of its own.
pub fn import(
    (source, mut contents): (&dyn Disk, Contents<'_>),
    data: Arc<dyn Disk>,
    config: &Config,
    accepts_salvaged: bool,
    random: &mut dyn FnMut() -> u64,
) -> Result<(Position, Provenance), BackupError> {
    let (manifest, provenance) = if is_backup(source)? {
        let (manifest, provenance) = read_manifest(source, accepts_salvaged)?;
        copy_back(source, &manifest, None)?;
        (manifest, provenance)
    } else {
        (checksums(source)?, Provenance::Unrecorded)
    };
    if contents.blank {
        return Err(BackupError::Blank);
    }
    if contents.check_history_is_recorded().is_err() {
        contents.lineage =
            Lineage::default().child(random(), Epoch::default(), Position::default());
    }
    let write = || Ok(contents.write(&data, config, random)?);
    Ok((fill_once(&manifest, &data, config, write)?, provenance))
}

/// Checks that no file of a backup, of any format, has changed since it was made and found sound.
pub fn verify_backup(backup: &dyn Disk) -> Result<Provenance, BackupError> {
    let (manifest, provenance) = read_manifest(backup, true)?;
    copy_back(backup, &manifest, None).map(|()| provenance)
}

/// Marks a folder that holds only tables, or else clears an unfinished backup of all but those.
pub(crate) fn begin_backup(folder: &dyn Disk) -> Result<(), BackupError> {
    let (names, is_table) = (folder.list()?, |name: &str| FileId::from_name(name).is_some());
    let is_unfinished = names.iter().any(|name| name == BACKING_UP);
    let is_leftover =
        |it: &str| is_unfinished && !is_table(it) && (is_incoming(it) || is_data_file(it));
    if !names.iter().all(|name| name == BACKING_UP || is_table(name) || is_leftover(name)) {
        return Err(BackupError::NotEmpty);
    }
    remove_where(folder, is_leftover)?;
    folder.open_or_create(BACKING_UP)?;
    Ok(folder.sync()?)
}

fn confirmed_by(lender: NodeId) -> (Vec<u8>, u64) {
    (CONFIRMED.into(), u64::from(lender.0) + 1)
}

/// Notes in an unfinished backup whose tables it has.
pub(crate) fn note_lender(folder: &dyn Disk, lender: NodeId) -> Result<(), DiskError> {
    let file = folder.open(BACKING_UP)?;
    file.resize(0)?;
    sealed::write(&*file, &Manifest::from([confirmed_by(lender)]))
}

/// Whose tables a backup has, finished or not, if it says.
pub(crate) fn lender_of(folder: &dyn Disk) -> Result<Option<NodeId>, DiskError> {
    let name = folder.list()?.into_iter().find(|name| name == MANIFEST || name == BACKING_UP);
    let Some(name) = name else { return Ok(None) };
    let manifest: Manifest = sealed::read(&*folder.open(&name)?)?.unwrap_or_default();
    Ok(all_nodes().find(|&node| manifest.contains(&confirmed_by(node))))
}

/// Removes all tables but these, which are in order, and gives those that are missing.
pub(crate) fn keep_only(
    folder: &dyn Disk,
    tables: &[FileInfo],
) -> Result<Vec<FileInfo>, DiskError> {
    let is_wanted = |id| tables.binary_search_by_key(&id, |it| it.id).is_ok();
    remove_where(folder, |name| FileId::from_name(name).is_some_and(|id| !is_wanted(id)))?;
    let names = folder.list()?;
    Ok(tables.iter().filter(|it| names.binary_search(&it.id.name()).is_err()).copied().collect())
}

/// Whether a backup into this folder was finished.
pub fn is_backup(folder: &dyn Disk) -> Result<bool, DiskError> {
    Ok(folder.list()?.iter().any(|name| name == MANIFEST))
}

fn read_manifest(
    backup: &dyn Disk,
    accepts_salvaged: bool,
) -> Result<(Manifest, Provenance), BackupError> {
    let manifest: Option<Manifest> = sealed::read(&*open(backup, MANIFEST)?)?;
    let manifest = manifest.ok_or_else(|| damaged(MANIFEST, "is unreadable"))?;
    let lists = |mark: &str| manifest.iter().any(|(name, _)| name == mark.as_bytes());
    let provenance = match (lists(SALVAGED), lists(CONFIRMED)) {
        (true, _) if !accepts_salvaged => return Err(BackupError::Salvaged),
        (true, _) => Provenance::Salvaged,
        (false, true) => Provenance::Confirmed,
        (false, false) => Provenance::Unrecorded,
    };
    Ok((manifest, provenance))
}

/// Has `write` put the data of the files in `source` into an empty directory, unless it already has.
fn fill_once(
    source: &Manifest,
    data: &Arc<dyn Disk>,
    config: &Config,
    write: impl FnOnce() -> Result<(), BackupError>,
) -> Result<Position, BackupError> {
    if let Some(position) = restored_already(&**data, source)? {
        data.sync()?;
        return Ok(position);
    }
    let is_leftover = |name: &String| {
        name == RESTORING || is_incoming(name) || name.starts_with(UNFINISHED) || is_data_file(name)
    };
    if is_half_restored(&**data)? && data.list()?.iter().all(is_leftover) {
        clear(&**data)?;
    }
    if !data.list()?.is_empty() {
        return Err(BackupError::NotEmpty);
    }
    let restored = fill(source, data, config, write);
    if restored.is_err() {
        clear(&**data)?;
    }
    data.sync()?;
    restored
}

/// Whether a restore into this directory was interrupted, so that no node may use it.
pub fn is_half_restored(data: &dyn Disk) -> Result<bool, DiskError> {
    let names = data.list()?;
    let has = |wanted| names.iter().any(|name| name == wanted);
    // Earlier versions left only the second sign.
    Ok(has(RESTORING) || (!has(STATE) && names.iter().any(|name| name.starts_with(UNFINISHED))))
}

/// Where the log ends, if this backup was restored here and no file has changed since.
fn restored_already(data: &dyn Disk, manifest: &Manifest) -> Result<Option<Position>, DiskError> {
    let Some(((source, files), position)) = restore_record(data)? else { return Ok(None) };
    Ok((source == *manifest && files == checksums(data)?).then_some(position))
}

/// The backup's manifest and the directory's, and where the log ended.
type RestoreRecord = ((Manifest, Manifest), Position);

fn restore_record(data: &dyn Disk) -> Result<Option<RestoreRecord>, DiskError> {
    match data.open(RESTORED) {
        Err(DiskError::NotFound) => Ok(None),
        file => sealed::read(&*file?),
    }
}

/// Where the log ended, if a backup was restored here and no voter has used it since.
pub(super) fn restored_to(data: &dyn Disk) -> Result<Option<Position>, DiskError> {
    Ok(restore_record(data)?.map(|(_, position)| position))
}

fn fill(
    source: &Manifest,
    data: &Arc<dyn Disk>,
    config: &Config,
    write: impl FnOnce() -> Result<(), BackupError>,
) -> Result<Position, BackupError> {
    let mark = data.create(RESTORING)?;
    data.sync()?;
    write()?;
    let (position, files) = verify(data.clone(), config)?;
    sealed::write(&*mark, &((source, files), position))?;
    mark.sync()?;
    data.sync()?;
    data.rename(RESTORING, RESTORED)?;
    Ok(position)
}

/// Checks each file against the manifest, and meanwhile copies it to `data`.
fn copy_back(
    backup: &dyn Disk,
    manifest: &Manifest,
    data: Option<&dyn Disk>,
) -> Result<(), BackupError> {
    let mut copied = Vec::new();
    for (name, expected) in manifest {
        let name = String::from_utf8_lossy(name);
        let copy = match &*name {
            CONFIRMED | SALVAGED => continue,
            PLANNED_STOP => None,
            name if is_data_file(name) => {
                data.map(|it| it.create(&format!("{UNFINISHED}{name}"))).transpose()?
            }
            name => {
                let why = format!("the backup has `{name}`, so a later version must restore it");
                return Err(StorageError::Foreign(why).into());
            }
        };
        if checksum(&*open(backup, &name)?, copy.as_deref())? != *expected {
            return Err(damaged(&name, "has changed since the backup was made"));
        }
        copied.extend(data.zip(copy.map(|_| name)));
    }
    for (data, name) in copied {
        data.rename(&format!("{UNFINISHED}{name}"), &name)?;
        data.sync()?;
    }
    Ok(())
}

/// Recovers as a boot would, and reads every file, since the engine finds damage only where it reads.
/// Gives the position at which the log ends, and the checksums. Recovery may write, so it comes first.
fn verify(disk: Arc<dyn Disk>, config: &Config) -> Result<(Position, Manifest), BackupError> {
    let Recovered { store, last_position, .. } = recover_whole(disk.clone(), config)?;
    let manifest = checksums(&*disk)?;
    let mut files = store.table.view().files().into_iter();
    match files.find(|it| manifest.binary_search(&(it.id.name().into(), it.checksum)).is_err()) {
        Some(file) => Err(damaged(&file.id.name(), "fails its checksum")),
        None => Ok((last_position, manifest)),
    }
}

fn recover_whole(disk: Arc<dyn Disk>, config: &Config) -> Result<Recovered, BackupError> {
    let recovered = recover(disk, config)?;
    if recovered.blank { Err(BackupError::Blank) } else { Ok(recovered) }
}

/// The data files, which are synced first so that power loss cannot change their checksums.
fn checksums(disk: &dyn Disk) -> Result<Manifest, DiskError> {
    let mut manifest = Manifest::new();
    for name in disk.list()?.into_iter().filter(|name| is_data_file(name)) {
        let file = disk.open(&name)?;
        file.sync()?;
        manifest.push((name.into(), checksum(&*file, None)?));
    }
    Ok(manifest)
}

/// The checksum of a file as its device holds it. It is meanwhile written to `copy` and synced.
pub(super) fn checksum(file: &dyn File, copy: Option<&dyn File>) -> Result<u64, DiskError> {
    file.drop_cache()?;
    let (size, mut hasher, mut buffer) = (file.size()?, Xxh3::new(), Vec::new());
    for offset in (0..size).step_by(BUFFER_BYTES as usize) {
        buffer.resize((size - offset).min(BUFFER_BYTES) as usize, 0);
        file.read(offset, &mut buffer)?;
        hasher.update(&buffer);
        copy.map_or(Ok(()), |copy| copy.write(offset, &buffer))?;
    }
    copy.map_or(Ok(()), File::sync).map(|()| hasher.digest())
}

/// Removes every file. The mark stays until the rest is gone, which could pass for a node's data.
fn clear(disk: &dyn Disk) -> Result<(), DiskError> {
    let (mark, rest): (Vec<_>, _) = disk.list()?.into_iter().partition(|name| name == RESTORING);
    for names in [rest, mark] {
        names.iter().try_for_each(|name| disk.remove(name))?;
        disk.sync()?;
    }
    Ok(())
}

fn open(backup: &dyn Disk, name: &str) -> Result<Arc<dyn File>, BackupError> {
    match backup.open(name) {
        Err(DiskError::NotFound) => Err(damaged(name, "is missing")),
        opened => Ok(opened?),
    }
}

fn damaged(name: &str, how: &str) -> BackupError {
    StorageError::Damaged(format!("the backup's file `{name}` {how}")).into()
}
