//! Gets a lock back from a process that SIGSTOP has frozen in the middle of a save.
//!
//! That signal cannot be put off, and a lock cannot be taken away. So the process is continued, and
//! at once sent Ctrl-Z's signal, on which it finishes the save and then stops again by itself.

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Does that to any stopped process of this program that has a write lock on this file.
pub(super) fn let_finish_saving(file: &Path) {
    // Opening a file to ask about its locks would drop this process's own.
    let locks = fs::read_to_string("/proc/locks").unwrap_or_default();
    for holder in locks.lines().filter_map(|line| writer_of(line, file)).filter(is_frozen_twin) {
        let _ = kill(holder, Signal::SIGCONT).and_then(|()| kill(holder, Signal::SIGTSTP));
    }
}

fn writer_of(line: &str, file: &Path) -> Option<Pid> {
    let fields: Vec<&str> = line.split_whitespace().collect();
    let [_, _, _, "WRITE", process, place, ..] = fields[..] else { return None };
    let inode: u64 = place.rsplit(':').next()?.parse().ok()?;
    file.metadata().ok().filter(|it| it.ino() == inode)?;
    // Some file systems give another device there than in the metadata, so that is no test.
    let mut open = fs::read_dir(format!("/proc/{process}/fd")).ok()?.flatten();
    open.find(|descriptor| descriptor.path().read_link().is_ok_and(|path| path == file))?;
    Some(Pid::from_raw(process.parse().ok()?))
}

/// Another program would not wait for the end of its save. Nor would a version of this one that does
/// not catch the signal, and with no terminal it would not stop again at all.
fn is_frozen_twin(process: &Pid) -> bool {
    let read = |process: &str, name| fs::read(Path::new("/proc").join(process).join(name)).ok();
    let process = process.to_string();
    read(&process, "comm") == read("self", "comm")
        && read(&process, "status").is_some_and(|it| will_stop_again(&String::from_utf8_lossy(&it)))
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
