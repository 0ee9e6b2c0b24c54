//! Lists the paths that a compilation uses, by tracing the system calls of all its processes.
//!
//! `ptrace` needs no privileges, says who used a path, sees a question such as `stat` as well as
//! an `open`, and leaves no mark on a daemon that outlives the compilation. inotify, Landlock and
//! mount namespaces each lack one of those: see journal/tracing-patched-builds.md.

use libc::{c_int, c_long, c_uint, pid_t};
use std::collections::{BTreeSet, HashMap};
use std::ffi::{CStr, OsStr};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Output};

/// One use of an absolute path, which may have links in it and need not exist.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Use {
    /// As the program named it.
    pub path: PathBuf,
    /// Whether it is a folder that was opened for its entries.
    pub is_listing: bool,
    /// The executable that did so.
    pub program: PathBuf,
}

/// Runs a command that begins by stopping itself with `SIGSTOP`, and lists what it and its
/// descendants use. Only its standard error is captured, if that is piped.
///
/// Executables with the `trusted` names are left out, though their children are not.
pub fn trace(command: &mut Command, trusted: &[&Path]) -> io::Result<(Output, BTreeSet<Use>)> {
    // The thread has no other children to wait for, and its end releases any tracee that is left.
    std::thread::scope(|scope| {
        let tracer = scope.spawn(move || {
            let mut child = command.spawn()?;
            let messages = child.stderr.take().map(|mut pipe| {
                scope.spawn(move || {
                    let mut text = Vec::new();
                    pipe.read_to_end(&mut text).map(|_| text)
                })
            });
            let followed = follow(child.id() as pid_t, trusted);
            if followed.is_err() {
                child.kill().and_then(|()| child.wait())?;
            }
            followed.map(|(status, uses)| (status, uses, messages))
        });
        let (status, uses, messages) = tracer.join().expect("the tracer does not panic")?;
        let stderr = messages.map(|it| it.join().expect("reading does not panic")).transpose()?;
        Ok((Output { status, stdout: Vec::new(), stderr: stderr.unwrap_or_default() }, uses))
    })
}

fn follow(root: pid_t, trusted: &[&Path]) -> io::Result<(ExitStatus, BTreeSet<Use>)> {
    const OPTIONS: c_int = libc::PTRACE_O_TRACESYSGOOD
        | libc::PTRACE_O_TRACECLONE
        | libc::PTRACE_O_TRACEFORK
        | libc::PTRACE_O_TRACEVFORK
        | libc::PTRACE_O_TRACEEXEC;
    wait(libc::WUNTRACED)?;
    request(libc::PTRACE_SEIZE, root, OPTIONS)?;
    let pid = rustix::process::Pid::from_raw(root).expect("a child's ID is positive");
    rustix::process::kill_process(pid, rustix::process::Signal::CONT)?;

    let (mut uses, mut programs) = (BTreeSet::new(), HashMap::<pid_t, PathBuf>::new());
    loop {
        let (thread, status) = wait(0)?;
        let (signal, event) = (libc::WSTOPSIG(status), status >> 16);
        if !libc::WIFSTOPPED(status) || event == libc::PTRACE_EVENT_EXEC {
            programs.remove(&thread);
        }
        if !libc::WIFSTOPPED(status) {
            if thread == root {
                return Ok((ExitStatus::from_raw(status), uses));
            }
            continue;
        }
        let program = programs
            .entry(thread)
            .or_insert_with(|| fs::read_link(format!("/proc/{thread}/exe")).unwrap_or_default());
        let is_call = signal == libc::SIGTRAP | 0x80;
        if is_call && let Some((path, is_listing)) = path_of_call(thread) {
            uses.insert(Use { path, is_listing, program: program.clone() });
        }
        let is_trusted = trusted.iter().any(|name| program.ends_with(name));
        let resume = if is_trusted { libc::PTRACE_CONT } else { libc::PTRACE_SYSCALL };
        // This fails only if the thread has been killed, which the next wait reports.
        let _ = request(resume, thread, if is_call || event != 0 { 0 } else { signal });
    }
}

/// The path that a stopped thread is about to learn something from, and whether it lists it.
fn path_of_call(thread: pid_t) -> Option<(PathBuf, bool)> {
    use libc::*;
    let registers = registers(thread)?;
    let is_entry = registers.rax as i64 == -i64::from(ENOSYS);
    let descriptor = |number: c_int| match number {
        AT_FDCWD => fs::read_link(format!("/proc/{thread}/cwd")).ok(),
        _ => fs::read_link(format!("/proc/{thread}/fd/{number}")).ok(),
    };
    #[expect(non_upper_case_globals, reason = "they are libc's")]
    let (base, address) = match is_entry.then_some(registers.orig_rax as c_long)? {
        SYS_getdents | SYS_getdents64 => return Some((descriptor(registers.rdi as c_int)?, true)),
        SYS_open | SYS_stat | SYS_lstat | SYS_access | SYS_readlink | SYS_execve | SYS_chdir
        | SYS_link => (AT_FDCWD, registers.rdi),
        SYS_openat | SYS_openat2 | SYS_newfstatat | SYS_statx | SYS_faccessat | SYS_faccessat2
        | SYS_readlinkat | SYS_execveat | SYS_linkat => (registers.rdi as c_int, registers.rsi),
        _ => return None,
    };
    let mut text = [0; PATH_MAX as usize];
    File::open(format!("/proc/{thread}/mem")).ok()?.read_at(&mut text, address).ok()?;
    let path = Path::new(OsStr::from_bytes(CStr::from_bytes_until_nul(&text).ok()?.to_bytes()));
    let is_opendir = registers.orig_rax as c_long == SYS_openat
        && registers.rdx as c_int & (O_DIRECTORY | O_PATH) == O_DIRECTORY;
    Some((if path.is_absolute() { path.into() } else { descriptor(base)?.join(path) }, is_opendir))
}

/// The next of this thread's children and tracees to stop or end, and its status.
#[expect(unsafe_code)]
fn wait(options: c_int) -> io::Result<(pid_t, c_int)> {
    let mut status = 0;
    loop {
        // SAFETY: `status` outlives the call.
        match unsafe { libc::waitpid(-1, &mut status, options | libc::__WALL | libc::__WNOTHREAD) }
        {
            -1 if io::Error::last_os_error().kind() == io::ErrorKind::Interrupted => {}
            -1 => return Err(io::Error::last_os_error()),
            thread => return Ok((thread, status)),
        }
    }
}

/// Makes a request whose data is a number. The `nix` crate's cannot pass on a real-time signal.
#[expect(unsafe_code)]
fn request(request: c_uint, thread: pid_t, number: c_int) -> io::Result<()> {
    assert!([libc::PTRACE_SEIZE, libc::PTRACE_CONT, libc::PTRACE_SYSCALL].contains(&request));
    // SAFETY: these requests touch no memory of ours.
    match unsafe { libc::ptrace(request, thread, 0 as c_long, c_long::from(number)) } {
        -1 => Err(io::Error::last_os_error()),
        _ => Ok(()),
    }
}

#[expect(unsafe_code)]
fn registers(thread: pid_t) -> Option<libc::user_regs_struct> {
    let mut registers = std::mem::MaybeUninit::<libc::user_regs_struct>::uninit();
    // SAFETY: the request fills the whole structure if it succeeds.
    unsafe {
        let result =
            libc::ptrace(libc::PTRACE_GETREGS, thread, 0 as c_long, registers.as_mut_ptr());
        (result == 0).then(|| registers.assume_init())
    }
}
