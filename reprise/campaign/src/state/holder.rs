//! The process that holds a lock: naming it, and getting the lock back if SIGSTOP has frozen it.
//!
//! That signal cannot be put off, and a lock cannot be taken away. So the process is continued, and
//! at once sent Ctrl-Z's signal, on which it finishes its save and then stops again by itself.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::fmt::Display;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Who has a write lock on this file, in words.
pub(super) fn holder_of(file: &Path) -> String {
    let describe = |it| Some(format!("process {it} ({})", read(it, "comm")?.trim().escape_debug()));
    writers_of(file).into_iter().find_map(describe).unwrap_or("another process".into())
}

/// Has a stopped process of this program finish the save for which it has locked this file.
pub(super) fn let_finish_saving(file: &Path) {
    for holder in
        writers_of(file).into_iter().filter(|&it| has_open(it, file) && is_frozen_twin(it))
    {
        let _ = kill(holder, Signal::SIGCONT).and_then(|()| kill(holder, Signal::SIGTSTP));
    }
}

/// They may have locked a file with the same number on another device.
fn writers_of(file: &Path) -> Vec<Pid> {
    let writer = |line: &str| {
        let fields: Vec<&str> = line.split_whitespace().collect();
        let [_, _, _, "WRITE", process, place, ..] = fields[..] else { return None };
        // Some file systems give another device there than in the metadata, so that is no test.
        let inode: u64 = place.rsplit(':').next()?.parse().ok()?;
        file.metadata().ok().filter(|it| it.ino() == inode)?;
        Some(Pid::from_raw(process.parse().ok().filter(|&id| id > 0)?))
    };
    // Opening a file to ask about its locks would drop this process's own.
    fs::read_to_string("/proc/locks").unwrap_or_default().lines().filter_map(writer).collect()
}

fn has_open(process: Pid, file: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|it| (it.dev(), it.ino()));
    let open = fs::read_dir(format!("/proc/{process}/fd")).into_iter().flatten().flatten();
    open.filter_map(|descriptor| identity(&descriptor.path())).any(|it| Some(it) == identity(file))
}

fn read(process: impl Display, name: &str) -> Option<String> {
    fs::read_to_string(format!("/proc/{process}/{name}")).ok()
}

/// Another program would not wait for the end of its save. Nor would a command of this one that does
/// not catch the signal, and with no terminal it would not stop again at all.
fn is_frozen_twin(process: Pid) -> bool {
    read(process, "comm") == read("self", "comm")
        && read(process, "status").is_some_and(|status| will_stop_again(&status))
}

fn will_stop_again(status: &str) -> bool {
    let has_ctrl_z = |field| {
        let mask = status.lines().find_map(|line| line.strip_prefix(field));
        let mask = mask.and_then(|it| u64::from_str_radix(it.trim(), 16).ok());
        mask.is_some_and(|mask| mask >> (Signal::SIGTSTP as i32 - 1) & 1 == 1)
    };
    status.contains("(stopped)") && has_ctrl_z("SigCgt:") && !has_ctrl_z("SigBlk:")
}

#[test]
fn only_a_process_that_will_stop_again_is_continued() {
    let status = |blocked: u64, caught: u64| {
        format!("State:\tT (stopped)\nSigBlk:\t{blocked:016x}\nSigCgt:\t{caught:016x}\n")
    };
    let (ctrl_z, others) = (0x8_0000, 0x4442);
    assert!(will_stop_again(&status(0, others | ctrl_z)));
    assert!(!will_stop_again(&status(0, others)));
    assert!(!will_stop_again(&status(ctrl_z, others | ctrl_z)));
}
