//! Finds the node's [`place`](chainkv_core::Config::place).
//!
//! Machines may lack an ID, or share one. So the node draws a random ID for its peer address, and keeps
//! it in a file. That lies beside the node's own if it can, so that an emptied directory keeps its place.
//! The ID holds while the address is written as before, or leads where it did: a container may get
//! another IP address, and an operator may respell `peers`.

use crate::config::NodeFile;
use crate::machine::replace_file;
use anyhow::{Context, Result};
use reprise_host::os::{Log, Setup};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

/// For each spelling of an address that the node has had, its ID.
type Ids = BTreeMap<String, u64>;

/// The directory must exist, and be locked by this process.
pub fn find(node_file: &Path, setup: &Setup, random: u64) -> Result<u64> {
    let file = NodeFile::read(node_file)?;
    let written = file.peers.iter().flatten().nth(setup.node.index()).cloned();
    let resolved = file.locate_peers(setup.tls.is_some())?[setup.node.index()];
    let spellings: Vec<_> = written.into_iter().chain(resolved.map(|it| it.to_string())).collect();
    let directory = setup.directory.canonicalize().context("cannot find the data directory")?;
    let paths =
        [std::path::absolute(node_file)?.with_added_extension("place"), directory.join("place")];
    let (id, saved) = identify(&paths, &spellings, random);
    if let Err(error) = saved {
        let [beside, inside] = paths.each_ref().map(|it| it.display());
        Log(setup.node).warn(format_args!(
            "a restart may count as a move, since neither {beside} nor {inside} can be written: {error}"
        ));
    }
    let machine = fs::read("/etc/machine-id").unwrap_or_default();
    let parts = [&machine, directory.as_os_str().as_encoded_bytes(), &id.to_le_bytes()];
    Ok(xxhash_rust::xxh3::xxh3_64(&parts.join(&0)))
}

/// The ID of the address with these spellings, and whether one of the files now has it.
fn identify(paths: &[PathBuf; 2], spellings: &[String], random: u64) -> (u64, io::Result<()>) {
    let known: Ids = paths.iter().filter_map(|path| read(path)).flatten().collect();
    let id = spellings.iter().find_map(|it| known.get(it).copied()).unwrap_or(random);
    if spellings.iter().all(|it| known.get(it) == Some(&id)) {
        return (id, Ok(()));
    }
    let others = known.into_iter().filter(|it| it.1 != id);
    let ids = others.chain(spellings.iter().map(|it| (it.clone(), id))).collect();
    (id, write(&paths[0], &ids).or_else(|_| write(&paths[1], &ids)))
}

/// A file that is damaged, or is a copy, names nothing. That is safe: the node counts as moved.
fn read(path: &Path) -> Option<Ids> {
    let file = File::open(path).ok()?;
    let text = io::read_to_string(&file).ok()?;
    let entry = |line: &str| {
        let (id, spelling) = line.split_once(' ')?;
        Some((spelling.into(), u64::from_str_radix(id, 16).ok()?))
    };
    text.strip_prefix(&heading(&file))?.lines().map(entry).collect()
}

fn write(path: &Path, ids: &Ids) -> io::Result<()> {
    replace_file(path, |file| {
        file.write_all(heading(file).as_bytes())?;
        ids.iter().try_for_each(|(spelling, id)| writeln!(file, "{id:016x} {spelling}"))
    })
}

/// Names the file's time of birth, if its file system has such. A copy does not inherit that.
fn heading(file: &File) -> String {
    let born = file.metadata().and_then(|it| it.created()).unwrap_or(UNIX_EPOCH);
    format!("born {}\n", born.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos())
}

#[cfg(test)]
mod tests {
    use super::*;
    use tempfile::TempDir;

    fn id(paths: &[PathBuf; 2], spellings: [&str; 2], random: u64) -> u64 {
        let (id, saved) = identify(paths, &spellings.map(String::from), random);
        saved.map(|()| id).unwrap()
    }

    #[test]
    fn an_address_keeps_its_id_while_its_name_or_its_number_stays() {
        let folder = TempDir::new().unwrap();
        for names in [["beside", "unused"], ["not/writable", "inside"]] {
            let paths = names.map(|name| folder.path().join(name));
            assert_eq!(id(&paths, ["a:1", "10.0.0.1:1"], 1), 1);
            assert_eq!(id(&paths, ["a:1", "10.0.0.2:1"], 2), 1);
            assert_eq!(id(&paths, ["b:1", "10.0.0.2:1"], 3), 1);
            assert_eq!(id(&paths, ["c:1", "10.0.0.1:1"], 4), 4);
            assert_eq!(id(&paths, ["b:1", "10.0.0.2:1"], 5), 1);
        }
    }

    #[test]
    fn a_copied_or_damaged_file_gives_a_new_id() {
        let (folder, address) = (TempDir::new().unwrap(), ["a:1", "10.0.0.1:1"]);
        let [old, new] = [["a", "b"], ["c", "d"]].map(|it| it.map(|name| folder.path().join(name)));
        assert_eq!(id(&old, address, 1), 1);
        // The times of files advance only with the kernel's tick.
        std::thread::sleep(std::time::Duration::from_millis(50));
        fs::copy(&old[0], &new[0]).unwrap();
        let has_births = fs::metadata(&new[0]).unwrap().created().is_ok_and(|it| it > UNIX_EPOCH);
        assert_eq!(id(&new, address, 2), if has_births { 2 } else { 1 });
        fs::write(&old[0], b"\xff").unwrap();
        assert_eq!([3, 4].map(|random| id(&old, address, random)), [3, 3]);
    }
}
