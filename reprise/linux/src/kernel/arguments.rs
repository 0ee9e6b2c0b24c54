//! The flags and numbers that each system call takes. A call gets past here only with those that it
//! honours, or that make no difference that a program could see.

use super::{Answer, Stop, fail, unsupported};
use crate::errno::{EINVAL, ENOMEM, EOPNOTSUPP, EPERM};
use libc::*;
use syscalls::x86_64::Sysno;

const DESCRIPTOR_FLAGS: i32 = O_CLOEXEC | O_NONBLOCK;
const PATH_FLAGS: i32 = AT_SYMLINK_NOFOLLOW | AT_EMPTY_PATH;
const SIGNAL_SET_BYTES: u64 = 8;

fn require(is_valid: bool) -> Answer {
    if is_valid { Ok(0) } else { fail(EINVAL) }
}

/// Linux refuses any other flag.
fn only(flags: u64, known: i32) -> Answer {
    require(flags as i32 & !known == 0)
}

/// Linux has these flags, and the simulator does not.
fn without(flags: u64, missing: &[(i32, &str)]) -> Answer {
    let found = missing.iter().find(|(flag, _)| flags as i32 & flag != 0);
    found.map_or(Ok(0), |(_, name)| unsupported(name))
}

fn check_mapping(flags: u64) -> Answer {
    let has = |flag: i32| flags as i32 & flag != 0;
    require((1..=MAP_SHARED_VALIDATE).contains(&(flags as i32 & MAP_TYPE)))?;
    without(flags, &[(MAP_GROWSDOWN, "MAP_GROWSDOWN"), (MAP_32BIT, "MAP_32BIT")])?;
    match flags as i32 & MAP_TYPE {
        MAP_SHARED_VALIDATE if has(MAP_SYNC) => fail(EOPNOTSUPP),
        // The machine has set no huge pages aside.
        _ if has(MAP_HUGETLB) => Err(Stop::Refused(ENOMEM)),
        _ => Ok(0),
    }
}

/// A thread shares all that it can with its process, and a child nothing.
fn check_clone(flags: u64) -> Answer {
    const SHARED: i32 = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD;
    const FREE: i32 = CLONE_SETTLS
        | CLONE_PARENT_SETTID
        | CLONE_CHILD_SETTID
        | CLONE_CHILD_CLEARTID
        | CLONE_SYSVSEM
        | CLONE_DETACHED
        | CLONE_UNTRACED
        | CLONE_IO;
    const NAMESPACES: i32 = CLONE_NEWNS
        | CLONE_NEWCGROUP
        | CLONE_NEWUTS
        | CLONE_NEWIPC
        | CLONE_NEWUSER
        | CLONE_NEWPID
        | CLONE_NEWNET;
    match flags as i32 & !FREE {
        rest if rest & CLONE_PIDFD != 0 => fail(EINVAL),
        rest if rest & NAMESPACES != 0 => Err(Stop::Refused(EPERM)),
        rest if rest & !CSIGNAL == SHARED || rest & !CLONE_VFORK == SIGCHLD => Ok(0),
        rest if rest == CLONE_VM | CLONE_VFORK | SIGCHLD => Ok(0),
        _ => unsupported(format_args!("flags {flags:#x}")),
    }
}

#[inline]
pub(super) fn check(call: Sysno, [a, b, c, d, e, f]: [u64; 6]) -> Answer {
    const WAITS: i32 = WNOHANG | WUNTRACED | WCONTINUED | __WALL | __WCLONE | __WNOTHREAD;
    let narrower_waits = [(__WCLONE, "__WCLONE"), (__WNOTHREAD, "__WNOTHREAD")];
    match call {
        Sysno::close_range => only(c, (CLOSE_RANGE_CLOEXEC | CLOSE_RANGE_UNSHARE) as i32)
            .and(require(a as u32 <= b as u32)),
        Sysno::copy_file_range => only(f, 0),
        Sysno::dup3 => only(c, O_CLOEXEC),
        Sysno::pipe2 => without(b, &[(O_DIRECT, "O_DIRECT")]).and(only(b, DESCRIPTOR_FLAGS)),
        Sysno::eventfd2 => only(b, DESCRIPTOR_FLAGS | EFD_SEMAPHORE),
        Sysno::timerfd_create => match a as i32 {
            CLOCK_REALTIME | CLOCK_MONOTONIC | CLOCK_BOOTTIME => only(b, DESCRIPTOR_FLAGS),
            CLOCK_REALTIME_ALARM | CLOCK_BOOTTIME_ALARM => fail(EPERM),
            _ => fail(EINVAL),
        },
        Sysno::timerfd_settime => {
            without(b, &[(TFD_TIMER_CANCEL_ON_SET, "TFD_TIMER_CANCEL_ON_SET")])
                .and(only(b, TFD_TIMER_ABSTIME))
        }
        Sysno::signalfd4 => only(d, DESCRIPTOR_FLAGS).and(require(c == SIGNAL_SET_BYTES)),
        Sysno::epoll_create => require(a as i32 > 0),
        Sysno::epoll_create1 => only(a, O_CLOEXEC),
        Sysno::fcntl if b as i32 == F_SETFL => without(c, &[(O_ASYNC, "O_ASYNC")]),

        Sysno::socket | Sysno::socketpair => only(b, DESCRIPTOR_FLAGS | 0xf),
        Sysno::accept4 => only(d, DESCRIPTOR_FLAGS),
        Sysno::shutdown => require(b as u32 <= SHUT_RDWR as u32),

        Sysno::sync_file_range => only(d, 7).and(require(b as i64 >= 0 && c as i64 >= 0)),
        Sysno::fadvise64 => require(d as u32 <= POSIX_FADV_NOREUSE as u32 && c as i64 >= 0),
        Sysno::fallocate => require(c as i64 >= 0 && d as i64 > 0),
        Sysno::flock => require(matches!(b as i32 & !LOCK_NB, LOCK_SH | LOCK_EX | LOCK_UN)),
        Sysno::memfd_create => without(b, &[(MFD_HUGETLB as i32, "MFD_HUGETLB")])
            .and(only(b, (MFD_CLOEXEC | MFD_ALLOW_SEALING) as i32)),
        Sysno::newfstatat => only(d, PATH_FLAGS | AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE),
        Sysno::statx => only(c, PATH_FLAGS | AT_NO_AUTOMOUNT | AT_STATX_SYNC_TYPE),
        Sysno::access => only(b, R_OK | W_OK | X_OK),
        Sysno::faccessat => only(c, R_OK | W_OK | X_OK),
        Sysno::faccessat2 => only(c, R_OK | W_OK | X_OK).and(only(d, PATH_FLAGS | AT_EACCESS)),
        Sysno::fchownat => only(e, PATH_FLAGS),
        Sysno::utimensat => only(d, PATH_FLAGS),
        Sysno::unlinkat => only(c, AT_REMOVEDIR),
        Sysno::linkat => only(e, AT_SYMLINK_FOLLOW | AT_EMPTY_PATH),
        Sysno::readlink => require(c as i32 > 0),
        Sysno::readlinkat => require(d as i32 > 0),

        Sysno::mmap => check_mapping(d),
        Sysno::munmap => require(b > 0),
        Sysno::mprotect => only(c, PROT_READ | PROT_WRITE | PROT_EXEC | PROT_GROWSDOWN),
        Sysno::mremap => without(d, &[(MREMAP_DONTUNMAP, "MREMAP_DONTUNMAP")])
            .and(only(d, MREMAP_MAYMOVE | MREMAP_FIXED))
            .and(require(d as i32 != MREMAP_FIXED)),
        Sysno::mlock2 => only(c, MLOCK_ONFAULT as i32),
        Sysno::mlockall => only(a, MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT)
            .and(require(a as i32 & !MCL_ONFAULT != 0)),

        Sysno::clone => check_clone(a),
        Sysno::wait4 => only(c, WAITS).and(without(c, &narrower_waits)),
        Sysno::waitid => {
            only(d, WAITS | WEXITED | WNOWAIT)?;
            require(d as i32 & (WEXITED | WSTOPPED | WCONTINUED) != 0)?;
            if d as i32 & WEXITED == 0 {
                unsupported("no WEXITED")
            } else {
                without(d, &narrower_waits)
            }
        }
        Sysno::rt_sigaction | Sysno::rt_sigprocmask | Sysno::rt_sigtimedwait => {
            require(d == SIGNAL_SET_BYTES)
        }
        Sysno::rt_sigsuspend => require(b == SIGNAL_SET_BYTES),

        Sysno::clock_getres => require(a as i32 <= CLOCK_BOOTTIME || a as i32 == CLOCK_TAI),
        Sysno::setitimer | Sysno::getitimer => require(a as u32 <= ITIMER_PROF as u32),
        Sysno::getrandom => only(c, (GRND_NONBLOCK | GRND_RANDOM | GRND_INSECURE) as i32),
        Sysno::getrusage => require((RUSAGE_CHILDREN..=RUSAGE_THREAD).contains(&(a as i32))),
        _ => Ok(0),
    }
}
