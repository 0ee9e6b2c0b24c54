//! Lists the paths that a compilation uses, by tracing the system calls of all its processes.
//!
//! `ptrace` needs no privileges, says who used a path, sees a question such as `stat` as well as
//! an `open`, and leaves no mark on a daemon that outlives the compilation. inotify, Landlock and
//! mount namespaces each lack one of those: see journal/tracing-patched-builds.md.

use super::daemons::{Address, Calls};
use libc::{c_int, c_long, c_uint, pid_t};
use std::collections::{BTreeSet, HashMap};
use std::ffi::{CStr, OsStr};
use std::fs::{self, File};
use std::io::{self, Read};
use std::mem::offset_of;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus, Output};

/// One use of an absolute path, which may have links in it and need not exist.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Use {
    /// As the program named it.
    pub path: PathBuf,
    /// What was done with it.
    pub access: Access,
    /// Who did so.
    pub process: Process,
}

/// What a program does with a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// It asks about it, enters it or runs it.
    Question,
    /// It opens it to read.
    Read,
    /// It opens it to write it anew.
    Write,
    /// It opens a folder for its entries.
    Listing,
}

/// A process of a compilation.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Process {
    /// Its executable.
    pub program: PathBuf,
    /// If it works for a build script, the folder around that script's `OUT_DIR`.
    pub script: Option<PathBuf>,
}

impl Process {
    fn of(thread: pid_t, root: pid_t) -> Process {
        let program = fs::read_link(format!("/proc/{thread}/exe")).unwrap_or_default();
        let line = std::iter::successors(Some(thread), |it| status_field(&it.to_string(), "PPid:"));
        let script = line.take_while(|it| *it != root).find_map(|process| {
            let variables = fs::read(format!("/proc/{process}/environ")).ok()?;
            let value = |name: &[u8]| {
                variables.split(|byte| *byte == 0).find_map(|it| it.strip_prefix(name))
            };
            // The compiler gets `OUT_DIR` too, but not the other.
            let made = value(b"NUM_JOBS=").and(value(b"OUT_DIR="))?;
            Some(Path::new(OsStr::from_bytes(made)).parent()?.into())
        });
        Process { program, script }
    }

    pub(super) fn is_git(&self) -> bool {
        self.program.ends_with("git")
    }
}

/// What a traced command did.
pub struct Traced {
    /// Only its standard error is captured, if that is piped.
    pub output: Output,
    /// What it and its descendants used.
    pub uses: BTreeSet<Use>,
    /// Whether it called on a process that was running already, and whose uses are therefore unknown.
    pub has_used_daemon: bool,
}

/// Runs a command that begins by stopping itself with `SIGSTOP`, and lists what is used by those of its
/// processes that `follows` accepts. Of a daemon's uses, only those of the `watched` files are seen.
pub fn trace(
    command: &mut Command,
    follows: impl Fn(&Process) -> bool + Send,
    watched: &[PathBuf],
) -> io::Result<Traced> {
    let mut calls = Calls::watch(watched);
    let (output, mut uses) = run(command, follows, &mut calls)?;
    let has_used_daemon = calls.lead_outside();
    for path in calls.end() {
        let process = Process { program: "a running daemon".into(), script: None };
        uses.insert(Use { path: path.clone(), access: Access::Read, process });
    }
    Ok(Traced { output, uses, has_used_daemon })
}

/// It is not if `ptrace` is forbidden, or under another tracer.
pub fn is_possible() -> bool {
    let mut trial = Command::new("sh");
    status_field("self", "TracerPid:") == Some(0)
        && run(trial.args(["-c", "kill -STOP $$"]), |_| false, &mut Calls::watch(&[])).is_ok()
}

fn status_field(process: &str, name: &str) -> Option<pid_t> {
    let status = fs::read_to_string(format!("/proc/{process}/status")).ok()?;
    status.lines().find_map(|line| line.strip_prefix(name))?.trim().parse().ok()
}

fn run(
    command: &mut Command,
    follows: impl Fn(&Process) -> bool + Send,
    calls: &mut Calls<'_>,
) -> io::Result<(Output, BTreeSet<Use>)> {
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
            let followed = follow(child.id() as pid_t, follows, calls);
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

fn follow(
    root: pid_t,
    follows: impl Fn(&Process) -> bool,
    calls: &mut Calls<'_>,
) -> io::Result<(ExitStatus, BTreeSet<Use>)> {
    const OPTIONS: c_int = libc::PTRACE_O_TRACESYSGOOD
        | libc::PTRACE_O_TRACECLONE
        | libc::PTRACE_O_TRACEFORK
        | libc::PTRACE_O_TRACEVFORK
        | libc::PTRACE_O_TRACEEXEC;
    wait(libc::WUNTRACED)?;
    request(libc::PTRACE_SEIZE, root, OPTIONS)?;
    let pid = rustix::process::Pid::from_raw(root).expect("a child's ID is positive");
    rustix::process::kill_process(pid, rustix::process::Signal::CONT)?;

    let (mut uses, mut processes) = (BTreeSet::new(), HashMap::new());
    loop {
        let (thread, status) = wait(0)?;
        let (signal, event) = (libc::WSTOPSIG(status), status >> 16);
        if !libc::WIFSTOPPED(status) || event == libc::PTRACE_EVENT_EXEC {
            processes.remove(&thread);
        }
        if !libc::WIFSTOPPED(status) {
            if thread == root {
                return Ok((ExitStatus::from_raw(status), uses));
            }
            continue;
        }
        let process = processes.entry(thread).or_insert_with(|| Process::of(thread, root));
        let is_call = signal == libc::SIGTRAP | 0x80;
        if is_call && let Some(call) = registers(thread) {
            let used = is_entry(&call).then(|| path_of_call(thread, &call)).flatten();
            note_exchange(thread, &call, used.as_ref(), calls);
            uses.extend(used.map(|(path, access)| Use { path, access, process: process.clone() }));
        }
        let resume = if follows(process) { libc::PTRACE_SYSCALL } else { libc::PTRACE_CONT };
        // This fails only if the thread has been killed, which the next wait reports.
        let _ = request(resume, thread, if is_call || event != 0 { 0 } else { signal });
    }
}

fn is_entry(registers: &libc::user_regs_struct) -> bool {
    registers.rax as i64 == -i64::from(libc::ENOSYS)
}

/// Tells `calls` what a stopped thread does with a socket or a named pipe, if anything.
fn note_exchange(
    thread: pid_t,
    registers: &libc::user_regs_struct,
    used: Option<&(PathBuf, Access)>,
    calls: &mut Calls<'_>,
) -> Option<()> {
    use libc::*;
    const BYTES_MAX: u64 = 1 << 16;
    let &user_regs_struct { rdi, rsi, rdx, rax, orig_rax, .. } = registers;
    let channel = || PathBuf::from(format!("/proc/{thread}/fd/{}", rdi as c_int));
    let memory = |address: u64, length: u64| {
        let mut bytes = vec![0; length.min(BYTES_MAX) as usize];
        File::open(format!("/proc/{thread}/mem")).ok()?.read_at(&mut bytes, address).ok()?;
        Some(bytes)
    };
    let word = |at: u64| Some(u64::from_ne_bytes(*memory(at, 8)?.first_chunk()?));
    let gathered = |list: u64, count: u64| {
        let parts = (list..u64::MAX)
            .step_by(size_of::<iovec>())
            .take(count.min(UIO_MAXIOV as u64) as usize);
        Some(parts.map_while(|at| memory(word(at)?, word(at + 8)?)).flatten().collect())
    };
    let field = |offset: usize| word(rsi.checked_add(offset as u64)?);
    let address = || Address::parse(&memory(rsi, (rdx as u32).into())?);
    let name = |path: &Path| Address::Name(path.as_os_str().as_bytes().into());
    #[expect(non_upper_case_globals, reason = "they are libc's")]
    match orig_rax as c_long {
        SYS_read | SYS_readv | SYS_recvfrom | SYS_recvmsg | SYS_splice if rax as i64 >= 0 => {
            calls.receive(&channel())
        }
        _ if !is_entry(registers) => {}
        SYS_bind => calls.bind(address()?),
        SYS_mknod | SYS_mknodat => calls.bind(name(&used?.0)),
        SYS_connect => calls.connect(&channel(), address()?),
        SYS_write | SYS_sendto => calls.send(&channel(), || memory(rsi, rdx)),
        SYS_writev => calls.send(&channel(), || gathered(rsi, rdx)),
        SYS_sendmsg => calls.send(&channel(), || {
            gathered(field(offset_of!(msghdr, msg_iov))?, field(offset_of!(msghdr, msg_iovlen))?)
        }),
        SYS_sendfile | SYS_sendmmsg => calls.send(&channel(), || None),
        _ => {
            let (path, _) = used.filter(|it| it.1 == Access::Write)?;
            if path.symlink_metadata().ok()?.file_type().is_fifo() {
                // The opening alone wakes the pipe's reader.
                calls.connect(path, name(path));
                calls.send(path, || None);
            }
        }
    }
    Some(())
}

/// The path that a stopped thread is about to use.
fn path_of_call(thread: pid_t, registers: &libc::user_regs_struct) -> Option<(PathBuf, Access)> {
    use libc::*;
    let descriptor = |number: c_int| match number {
        AT_FDCWD => fs::read_link(format!("/proc/{thread}/cwd")).ok(),
        _ => fs::read_link(format!("/proc/{thread}/fd/{number}")).ok(),
    };
    #[expect(non_upper_case_globals, reason = "they are libc's")]
    let (base, address) = match registers.orig_rax as c_long {
        SYS_getdents | SYS_getdents64 => {
            return Some((descriptor(registers.rdi as c_int)?, Access::Listing));
        }
        SYS_open | SYS_stat | SYS_lstat | SYS_access | SYS_readlink | SYS_execve | SYS_chdir
        | SYS_link | SYS_mknod => (AT_FDCWD, registers.rdi),
        SYS_openat | SYS_openat2 | SYS_newfstatat | SYS_statx | SYS_faccessat | SYS_faccessat2
        | SYS_readlinkat | SYS_execveat | SYS_linkat | SYS_mknodat => {
            (registers.rdi as c_int, registers.rsi)
        }
        _ => return None,
    };
    let mut text = [0; PATH_MAX as usize];
    File::open(format!("/proc/{thread}/mem")).ok()?.read_at(&mut text, address).ok()?;
    let path = Path::new(OsStr::from_bytes(CStr::from_bytes_until_nul(&text).ok()?.to_bytes()));
    let opening = |flags: c_int| match flags {
        _ if flags & O_PATH != 0 => Access::Question,
        _ if flags & O_DIRECTORY != 0 => Access::Listing,
        _ if flags & (O_WRONLY | O_TRUNC | O_EXCL) != 0 => Access::Write,
        _ => Access::Read,
    };
    #[expect(non_upper_case_globals, reason = "they are libc's")]
    let access = match registers.orig_rax as c_long {
        SYS_open => opening(registers.rsi as c_int),
        SYS_openat => opening(registers.rdx as c_int),
        SYS_openat2 => Access::Read,
        _ => Access::Question,
    };
    Some((if path.is_absolute() { path.into() } else { descriptor(base)?.join(path) }, access))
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
