//! The manifest: a header, and then the next file number, the summary and the runs.
//!
//! It is replaced whole, by a rename, so it is never torn and any flaw in it is damage. It stays
//! small because a run of more than a few tables is listed in an immutable file of its own, which
//! the merge that made the run writes.

use crate::Result;
use crate::files::{Files, Pointer};
use crate::run::Run;
use crate::stack::Stack;
use crate::table::{Table, TableInfo};
use crate::version::Version;
use crate::writer::Output;
use bytes::Bytes;
use chainkv_core::codec::{self, layout};
use chainkv_core::engine::{FileInfo, StorageError, View, read_written};
use reprise_host::DiskError;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use xxhash_rust::xxh3::xxh3_64;

/// Every format keeps the header's length, magic, version and final checksum where they are, so
/// that every program can refuse a format that it does not know.
const HEADER_WORDS: usize = 64;
const MAGIC: u64 = u64::from_le_bytes(*b"chainkvE");
const VERSION: u64 = 3;
/// The most tables of one run that the manifest lists itself.
const INLINE_TABLES: usize = 8;

struct Body {
    next_number: u64,
    summary: Bytes,
    fresh: Vec<SavedRun>,
    /// Those of both stacks. A level's keys show which it is in.
    levels: Vec<SavedRun>,
}

layout!(struct Body { next_number, summary, fresh, levels });

/// Either way, an encoded list of [`TableInfo`].
enum SavedRun {
    Inline(Bytes),
    Listed(FileInfo),
}

layout!(enum SavedRun { 0: Inline(tables), 1: Listed(file) });

fn header(version: u64, body: &[u8]) -> Vec<u8> {
    let mut header = [MAGIC, version, xxh3_64(body)].map(u64::to_le_bytes).concat();
    header.resize(8 * (HEADER_WORDS - 1), 0);
    header.extend(xxh3_64(&header).to_le_bytes());
    header
}

fn encode_tables(run: &Run, out: &mut Vec<u8>) {
    codec::encode(&Vec::from_iter(run.tables.iter().map(|table| &table.info)), out);
}

/// Gives a run its list, if it needs one and has none.
pub fn write_list(files: &Arc<Files>, run: &Run) -> Result<()> {
    if run.tables.len() > INLINE_TABLES && run.list.get().is_none() {
        let mut output = Output::create(files)?;
        output.append(|out| encode_tables(run, out));
        _ = run.list.set(output.finish()?);
    }
    Ok(())
}

impl SavedRun {
    fn of(run: &Arc<Run>) -> SavedRun {
        run.list.get().map_or_else(|| SavedRun::inline(run), |(file, _)| SavedRun::Listed(*file))
    }

    fn inline(run: &Arc<Run>) -> SavedRun {
        let mut tables = Vec::new();
        encode_tables(run, &mut tables);
        SavedRun::Inline(tables.into())
    }

    fn load(self, files: &Arc<Files>) -> Result<Arc<Run>> {
        let (tables, list) = match self {
            SavedRun::Inline(tables) => (tables, None),
            SavedRun::Listed(file @ FileInfo { id, bytes, checksum }) => {
                let pin = files.pin(id);
                (pin.read(Pointer { offset: 0, length: bytes, checksum })?, Some((file, pin)))
            }
        };
        let tables: Vec<TableInfo> = codec::decode(&tables).ok_or_else(unknown_layout)?;
        let pinned = |info: TableInfo| Arc::new(Table { file: files.pin(info.file.id), info });
        let run = Run::new(tables.into_iter().map(pinned).collect());
        list.into_iter().for_each(|list| _ = run.list.set(list));
        Ok(run)
    }
}

fn encode(version: &Version, save: fn(&Arc<Run>) -> SavedRun) -> Vec<u8> {
    let Version { files, fresh, levels, summary, .. } = version;
    let [fresh, levels] = [fresh, &levels.concat()].map(|runs| runs.iter().map(save).collect());
    let (next_number, mut body) = (files.next_number.load(Ordering::Relaxed), Vec::new());
    codec::encode(&Body { next_number, summary: summary.clone(), fresh, levels }, &mut body);
    [header(VERSION, &body), body].concat()
}

/// A manifest that names only tables. The first merge after it is opened writes the lists again.
pub fn export(version: &Version) -> Vec<u8> {
    encode(version, SavedRun::inline)
}

/// Writes a manifest under a name that nothing reads. Once this returns, it and all that it names
/// are durable, so a rename commits it.
pub fn write(version: &Version, name: &str) -> Result<()> {
    let file = version.files.disk.create(name)?;
    file.write(0, &encode(version, SavedRun::of))?;
    file.sync()?;
    Ok(version.files.disk.sync()?)
}

/// A manifest's checked body, or `None` if there is no such file.
pub fn read_body(files: &Files, name: &str) -> Result<Option<Vec<u8>>> {
    let file = match files.disk.open(name) {
        Err(DiskError::NotFound) => return Ok(None),
        opened => opened?,
    };
    let unsound = || StorageError::Damaged(format!("`{name}` fails its checksum"));
    let body_bytes = file.size()?.checked_sub(8 * HEADER_WORDS as u64).ok_or_else(unsound)?;
    let mut words = [[0; 8]; HEADER_WORDS];
    read_written(&*file, name, 0, words.as_flattened_mut())?;
    let [magic, format, body_checksum, .., checksum] = words.map(u64::from_le_bytes);
    if magic != MAGIC || checksum != xxh3_64(words[..HEADER_WORDS - 1].as_flattened()) {
        return Err(unsound());
    } else if format != VERSION {
        return Err(StorageError::Foreign(format!(
            "`{name}` is in format {format}, and this program's is {VERSION}; nothing was changed, \
             so run the version of chainkv that wrote it, or a later one"
        )));
    }
    let mut body = vec![0; body_bytes as usize];
    read_written(&*file, name, 8 * HEADER_WORDS as u64, &mut body)?;
    if xxh3_64(&body) == body_checksum { Ok(Some(body)) } else { Err(unsound()) }
}

/// The version that a manifest names, or an empty one if there is no such file.
pub fn read(files: Arc<Files>, name: &str) -> Result<Version> {
    let Some(body) = read_body(&files, name)? else { return Ok(Version::empty(files)) };
    let Body { next_number, summary, fresh, levels } =
        codec::decode(&body).ok_or_else(unknown_layout)?;
    files.next_number.store(next_number, Ordering::Relaxed);
    let [fresh, levels]: [Result<Vec<_>>; 2] =
        [fresh, levels].map(|runs| runs.into_iter().map(|run| run.load(&files)).collect());
    let mut version = Version { fresh: fresh?, summary, ..Version::empty(files) };
    for level in levels? {
        version.levels[Stack::of(&level.tables[0].info.first) as usize].push(level);
    }
    let names = version.files.disk.list()?;
    match version.files().iter().find(|file| names.binary_search(&file.id.name()).is_err()) {
        Some(file) => Err(file.id.damaged("is missing")),
        None => Ok(version),
    }
}

fn unknown_layout() -> StorageError {
    StorageError::Foreign("the manifest has an unknown layout; nothing was changed".into())
}
