//! Finds the process that holds a lock, so that an error can name it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Who has a write lock on this file, in words.
pub(super) fn holder_of(file: &Path) -> String {
    // Opening a file to ask about its locks would drop this process's own.
    let locks = fs::read_to_string("/proc/locks").unwrap_or_default();
    locks.lines().find_map(|line| writer_of(line, file)).unwrap_or("another process".into())
}

fn writer_of(line: &str, file: &Path) -> Option<String> {
    let fields: Vec<&str> = line.split_whitespace().collect();
    let [_, _, _, "WRITE", process, place, ..] = fields[..] else { return None };
    // Some file systems give another device there than in the metadata, so that is no test.
    let inode: u64 = place.rsplit(':').next()?.parse().ok()?;
    file.metadata().ok().filter(|it| it.ino() == inode)?;
    let name = fs::read_to_string(format!("/proc/{process}/comm")).ok()?;
    Some(format!("process {process} ({})", name.trim().escape_debug()))
}
