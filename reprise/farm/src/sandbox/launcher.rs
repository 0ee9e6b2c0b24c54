//! The process that confines itself and then becomes a build.

use crate::sandbox::filter::{self, Needs};
use nix::errno::Errno;
use nix::fcntl::{AtFlags, OFlag};
use nix::sys::stat::Mode;
use nix::unistd::{Gid, Uid};
use reprise_plan::protocol::{EXECUTABLES_MARK, NOTHING_DESCRIPTOR};
use rustix::process::{Pid, Resource, Rlimit, Signal};
use rustix::thread::{CapabilitySet, CapabilitySets};
use std::convert::Infallible;
use std::error::Error;
use std::ffi::{CString, OsString};
use std::fs::{self, File};
use std::os::fd::IntoRawFd;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::FileExt;

/// The first argument of a launcher. The driver's process ID and the build's command follow.
pub(crate) const LAUNCH: &str = "--become-a-confined-build";
/// The only argument of a launcher that checks whether confinement works here.
pub(crate) const PROBE: &str = "--probe-confinement";

/// Above what a build's own watchdog allows, so that an honest build reports its own excess.
pub(crate) const ADDRESS_SPACE_BYTES: u64 = 4 << 30;
/// The only file that a build has is its flight recorder.
const FILE_BYTES: u64 = 2 * 8 * reprise_plan::recorder::WORDS as u64;
/// The kernel counts all of a user's threads together, so the limit is this far above those that
/// exist. It only has to hold until the sandbox's next look.
const THREADS_SLACK: u64 = 1024;
const NOBODY: u32 = 65534;

type Outcome<T> = Result<T, Box<dyn Error>>;

/// Returns only if this process was not started as a launcher. A program that makes a
/// [`Sandbox`](crate::sandbox::Sandbox) of itself calls this before it does anything else.
pub fn launch_if_asked() {
    let mut arguments = std::env::args_os().skip(1);
    let outcome = match arguments.next() {
        Some(first) if first == LAUNCH => launch(arguments).map(|never| match never {}),
        Some(first) if first == PROBE => probe(),
        _ => return,
    };
    std::process::exit(outcome.map_or_else(
        |error| {
            eprintln!("{error}");
            2
        },
        |()| 0,
    ))
}

fn launch(mut arguments: impl Iterator<Item = OsString>) -> Outcome<Infallible> {
    let driver = arguments.next().and_then(|id| Pid::from_raw(id.to_str()?.parse().ok()?));
    let path = arguments.next().ok_or("no build was named")?;
    close_inherited_descriptors()?;
    let nothing = nix::fcntl::open("/dev/null", OFlag::O_RDWR, Mode::empty())?;
    assert_eq!(nothing.into_raw_fd(), NOTHING_DESCRIPTOR);
    // Opened now, since `nobody` may not be able to reach it.
    let executable = File::open(path)?;

    let text = |text: OsString| CString::new(text.into_vec());
    let command = ["build".into()].into_iter().chain(arguments).map(text);
    let command = command.collect::<Result<Vec<_>, _>>()?;
    let environment = std::env::vars_os().map(|(name, value)| [name, value].join("=".as_ref()));
    let environment = environment.map(text).collect::<Result<Vec<_>, _>>()?;

    let no_path = CString::default();
    confine(driver, no_path.as_ptr().addr(), needs_of(&executable))?;
    let flags = AtFlags::AT_EMPTY_PATH;
    let Err(error) = nix::unistd::execveat(executable, &no_path, &command, &environment, flags);
    Err(match error {
        Errno::ENOEXEC | Errno::ENOENT => "it is not a static executable for this machine".into(),
        other => format!("the kernel would not run it: {}", other.desc()).into(),
    })
}

fn needs_of(executable: &File) -> Needs {
    let mut end = [0; EXECUTABLES_MARK.len()];
    let length = executable.metadata().map_or(0, |metadata| metadata.len());
    let read =
        executable.read_exact_at(&mut end, length.saturating_sub(EXECUTABLES_MARK.len() as u64));
    if read.is_ok() && end == *EXECUTABLES_MARK { Needs::Executables } else { Needs::Handlers }
}

fn probe() -> Outcome<()> {
    confine(rustix::process::getppid(), 0, Needs::Handlers)?;
    match File::open("/dev/null") {
        Ok(_) => Err("the kernel accepts a seccomp filter, but does not enforce it".into()),
        Err(_) => Ok(()),
    }
}

fn confine(driver: Option<Pid>, path_address: usize, needs: Needs) -> Outcome<()> {
    // When memory runs out, the kernel should pick a build. Not every container allows this.
    let _ = fs::write("/proc/self/oom_score_adj", "1000");
    let threads = threads_on_machine().unwrap_or(0) + THREADS_SLACK;
    give_up_privileges().map_err(|error| format!("cannot give up privileges: {error}"))?;
    // After the change of user, which clears it.
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
    if rustix::process::getppid() != driver {
        return Err("the driver has gone".into());
    }
    for (resource, most) in [
        // The sandbox watches the memory that a build of executables really uses.
        (Resource::As, if needs == Needs::Handlers { ADDRESS_SPACE_BYTES } else { u64::MAX }),
        // Unlike zero, one also keeps a dump from a program that the kernel would pipe it to.
        (Resource::Core, 1),
        (Resource::Fsize, FILE_BYTES),
        (Resource::Memlock, 0),
        (Resource::Nofile, 16),
        (Resource::Nproc, threads),
    ] {
        let most = Some(most.min(rustix::process::getrlimit(resource).maximum.unwrap_or(most)));
        rustix::process::setrlimit(resource, Rlimit { current: most, maximum: most })?;
    }
    for program in
        [filter::one_launch(path_address)?, filter::allow_list(std::process::id(), needs)?]
    {
        seccompiler::apply_filter(&program)
            .map_err(|error| format!("cannot install a seccomp filter: {error}"))?;
    }
    Ok(())
}

/// Whatever started the worker may have left it a descriptor, and the filter allows their use.
fn close_inherited_descriptors() -> Outcome<()> {
    let names = fs::read_dir("/proc/self/fd")?.map(|entry| Ok(entry?.file_name()));
    for name in names.collect::<Outcome<Vec<_>>>()? {
        let descriptor: i32 = name.to_string_lossy().parse()?;
        if descriptor > 2 {
            // The listing's own is closed already.
            let _ = nix::unistd::close(descriptor);
        }
    }
    Ok(())
}

fn give_up_privileges() -> Outcome<()> {
    // Without the right to kill, the driver could not end another user's process.
    let needed = CapabilitySet::SETUID | CapabilitySet::SETGID | CapabilitySet::KILL;
    if Uid::effective().is_root() && rustix::thread::capabilities(None)?.effective.contains(needed)
    {
        let (user, group) = (Uid::from_raw(NOBODY), Gid::from_raw(NOBODY));
        // A container may have no other user. Its root then goes on with no capabilities.
        let _ = nix::unistd::setgroups(&[])
            .and_then(|()| nix::unistd::setresgid(group, group, group))
            .and_then(|()| nix::unistd::setresuid(user, user, user));
    }
    let none = CapabilitySet::empty();
    let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
    rustix::thread::set_capabilities(None, sets)?;
    Ok(rustix::thread::set_no_new_privs(true)?)
}

fn threads_on_machine() -> Option<u64> {
    fs::read_to_string("/proc/loadavg").ok()?.split(['/', ' ']).nth(4)?.parse().ok()
}
