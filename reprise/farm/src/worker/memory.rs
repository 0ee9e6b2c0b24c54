//! How much memory a worker's processes hold, and whether the machine can spare it.

use std::fs::{read_dir, read_to_string};

/// The bytes of a process and its descendants that no file backs. One that has ended has none.
pub fn held_by(process: u32) -> u64 {
    let tasks = read_dir(format!("/proc/{process}/task")).into_iter().flatten().flatten();
    let lists = tasks.filter_map(|task| read_to_string(task.path().join("children")).ok());
    let children = |list: String| Vec::from_iter(list.split_whitespace().flat_map(str::parse));
    let own = bytes_in(&format!("/proc/{process}/status"), "RssAnon:").unwrap_or(0);
    own + lists.flat_map(children).map(held_by).sum::<u64>()
}

/// Whether over a third of the machine's memory is still to be had.
pub fn is_plentiful() -> bool {
    let [all, available] =
        ["MemTotal:", "MemAvailable:"].map(|name| bytes_in("/proc/meminfo", name));
    all.zip(available).is_some_and(|(all, available)| available > all / 3)
}

fn bytes_in(file: &str, field: &str) -> Option<u64> {
    // A build chooses its name, which may be any bytes.
    let text = String::from_utf8_lossy(&std::fs::read(file).ok()?).into_owned();
    let value = text.lines().find_map(|line| line.strip_prefix(field))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}
