//! Where a node keeps its seat, and how it gets its first from the notes of format 4.

use crate::config::NodeFile;
use anyhow::{Context, Result};
use chainkv_core::{LineageId, Seat};
use chainkv_old_formats::Notes;
use reprise_host::Disk;
use reprise_host::os::{SeatFile, Setup};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// Beside the node's file if it can be, so that it outlasts the data.
pub fn locate(node_file: &Path, setup: &Setup) -> SeatFile {
    SeatFile::preferring(&node_file.with_added_extension("seat"), &setup.directory)
}

/// Gives a machine on which an earlier program has run its first seat. `disk` is its locked directory.
pub fn upgrade(seat: &SeatFile, node_file: &Path, setup: &Setup, disk: &dyn Disk) -> Result<()> {
    let beside = |extension| node_file.with_added_extension(extension);
    let place_files = [beside("place"), setup.directory.join("place")];
    if !seat.path().try_exists()? {
        let notes = Notes {
            place: read_place(&place_files, node_file, setup)?,
            served: read_served(&beside("served"))?,
        };
        let first = chainkv_old_formats::first_seat(disk, setup.node, notes)?;
        if first != Seat::default() {
            seat.write(&first.encode())?;
        }
    }
    // They would speak for this machine as it was, if it lost its seat. Those that cannot be removed
    // are in a read-only folder, where no program can have kept them up.
    for path in place_files.into_iter().chain(["served", "recovered"].map(beside)) {
        _ = fs::remove_file(path);
    }
    Ok(())
}

/// A damaged note names a lineage that no data has, so that the machine completes no five.
fn read_served(path: &Path) -> Result<Option<LineageId>> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        bytes => bytes.with_context(|| format!("cannot read {}", path.display()))?,
    };
    let id = u64::from_str_radix(String::from_utf8_lossy(&bytes).trim_end(), 16);
    Ok(Some(id.map_or(LineageId::OF_BACKUP, LineageId)))
}

/// A place was a hash of the machine's ID, the directory's path and an ID for the peer address.
fn read_place(files: &[PathBuf; 2], node_file: &Path, setup: &Setup) -> Result<Option<u64>> {
    let lists = Vec::from_iter(files.iter().rev().filter_map(|path| read_unless_copied(path)));
    if lists.is_empty() {
        return Ok(None);
    }
    let file = NodeFile::read(node_file)?;
    let written = file.peers.iter().flatten().nth(setup.node.index()).cloned();
    let resolved = file.locate_peers(setup.tls.is_some())?[setup.node.index()];
    let id_of = |spelling: String| {
        let mut entries =
            lists.iter().flat_map(|list| list.lines()).filter_map(|line| line.split_once(' '));
        u64::from_str_radix(entries.find(|entry| entry.1 == spelling)?.0, 16).ok()
    };
    let mut spellings = written.into_iter().chain(resolved.map(|address| address.to_string()));
    let Some(id) = spellings.find_map(id_of) else { return Ok(None) };
    let machine = fs::read("/etc/machine-id").unwrap_or_default();
    let directory = setup.directory.canonicalize().context("cannot find the data directory")?;
    let parts = [&machine, directory.as_os_str().as_encoded_bytes(), &id.to_le_bytes()];
    Ok(Some(xxhash_rust::xxh3::xxh3_64(&parts.join(&0))))
}

/// Such a file began with its own time of birth.
fn read_unless_copied(path: &Path) -> Option<String> {
    let file = File::open(path).ok()?;
    let born = file.metadata().ok()?.created().unwrap_or(UNIX_EPOCH);
    let heading = format!("born {}\n", born.duration_since(UNIX_EPOCH).ok()?.as_nanos());
    Some(io::read_to_string(&file).ok()?.strip_prefix(&heading)?.into())
}
