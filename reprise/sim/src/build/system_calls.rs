//! A seccomp filter that traps every system call that a simulation does not need, including those
//! that bypass the C library.

use crate::build::crash_report::die;
use crate::build::sys;
use reprise_plan::protocol::{Cause, Leak};
use seccompiler::{
    BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition, SeccompFilter,
    SeccompRule,
};
use std::os::fd::RawFd;

/// Memory and signal handling.
const HARMLESS: &[i64] = &[
    libc::SYS_brk,
    libc::SYS_mmap,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_mprotect,
    libc::SYS_madvise,
    libc::SYS_mincore,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigprocmask,
    libc::SYS_rt_sigreturn,
    libc::SYS_sigaltstack,
    libc::SYS_restart_syscall,
    libc::SYS_sched_yield,
    // For running executables: their thread pointers, and a further filter for their addresses.
    libc::SYS_arch_prctl,
    libc::SYS_seccomp,
];

/// Filters this thread's calls from now on, if the kernel allows that.
pub fn trap(socket: RawFd) {
    apply(filter(socket).expect("the filter is well formed"));
}

/// seccompiler has a 32-bit call kill the process, which could then not say what had happened.
fn apply(mut program: BpfProgram) {
    let kill = (libc::BPF_RET as u16, libc::SECCOMP_RET_KILL_PROCESS);
    for step in program.iter_mut().filter(|step| (step.code, step.k) == kill) {
        step.k = libc::SECCOMP_RET_TRAP;
    }
    let _ = seccompiler::apply_filter(&program);
}

/// For a run that has no traps, stops only the calls that the OS shim answers.
pub fn trap_shimmed() {
    let calls = [libc::SYS_getrandom, libc::SYS_clock_gettime].map(|call| (call, Vec::new()));
    let program = std::env::consts::ARCH.try_into().and_then(|architecture| {
        SeccompFilter::new(calls.into(), SeccompAction::Allow, SeccompAction::Trap, architecture)?
            .try_into()
    });
    sys::catch_system_calls();
    apply(program.expect("the filter is well formed"));
}

fn filter(socket: RawFd) -> Result<BpfProgram, seccompiler::BackendError> {
    let with_first_argument = |values: &[i32]| -> Result<Vec<SeccompRule>, _> {
        let (size, equal) = (SeccompCmpArgLen::Dword, SeccompCmpOp::Eq);
        let is = |value| SeccompCondition::new(0, size.clone(), equal.clone(), value);
        values.iter().map(|&value| SeccompRule::new(vec![is(value as u64)?])).collect()
    };
    let our_own = [
        (libc::SYS_read, with_first_argument(&[socket])?),
        (libc::SYS_write, with_first_argument(&[socket, 1, 2])?),
        (libc::SYS_clock_gettime, with_first_argument(&[libc::CLOCK_PROCESS_CPUTIME_ID])?),
        (libc::SYS_prctl, with_first_argument(&[libc::PR_SET_NO_NEW_PRIVS])?),
        (libc::SYS_exit_group, with_first_argument(&[sys::EXIT_STATUS])?),
        (libc::SYS_futex, without_a_deadline()?),
    ];
    let allowed = HARMLESS.iter().map(|&call| (call, Vec::new())).chain(our_own).collect();
    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(allowed, SeccompAction::Trap, SeccompAction::Allow, architecture)?.try_into()
}

/// The uses of a lock in which the kernel reads no clock. The watchdog detects a wait that never ends.
fn without_a_deadline() -> Result<Vec<SeccompRule>, seccompiler::BackendError> {
    use libc::{
        FUTEX_CMD_MASK, FUTEX_CMP_REQUEUE, FUTEX_REQUEUE, FUTEX_WAKE, FUTEX_WAKE_BITSET,
        FUTEX_WAKE_OP,
    };
    let is_command = SeccompCmpOp::MaskedEq(FUTEX_CMD_MASK.cast_unsigned().into());
    let wakes = [FUTEX_WAKE, FUTEX_WAKE_BITSET, FUTEX_WAKE_OP, FUTEX_REQUEUE, FUTEX_CMP_REQUEUE]
        .map(|it| SeccompCondition::new(1, SeccompCmpArgLen::Dword, is_command.clone(), it as u64));
    let has_none = SeccompCondition::new(3, SeccompCmpArgLen::Qword, SeccompCmpOp::Eq, 0);
    wakes.into_iter().chain([has_none]).map(|it| SeccompRule::new(vec![it?])).collect()
}

/// Reports the call that the filter stopped.
pub fn trapped(number: i64) -> ! {
    macro_rules! causes {
        ($($cause:expr => $($call:ident)*;)*) => {
            match number {
                $($(libc::$call => {
                    die($cause, format_args!("{}", &stringify!($call)["SYS_".len()..]))
                })*)*
                _ => die(Cause::Leak(Leak::SystemCall), format_args!("system call {number}")),
            }
        };
    }
    causes! {
        Cause::Exit => SYS_exit SYS_exit_group;
        Cause::Signal => SYS_kill SYS_tkill SYS_tgkill;
        Cause::Leak(Leak::Clock) => SYS_clock_gettime SYS_gettimeofday SYS_time SYS_times
            SYS_getrusage SYS_timerfd_create;
        Cause::Leak(Leak::Entropy) => SYS_getrandom;
        Cause::Leak(Leak::Thread) => SYS_clone SYS_clone3;
        Cause::Leak(Leak::File) => SYS_open SYS_openat SYS_read SYS_readv SYS_write SYS_writev
            SYS_stat SYS_fstat SYS_newfstatat SYS_statx SYS_statfs SYS_access SYS_readlink
            SYS_ioctl SYS_mkdir SYS_rmdir SYS_unlink SYS_rename;
        Cause::Leak(Leak::Socket) => SYS_socket SYS_socketpair SYS_connect SYS_bind;
        Cause::Leak(Leak::Environment) => SYS_getcwd SYS_uname SYS_sysinfo SYS_getuid SYS_geteuid
            SYS_getcpu SYS_sched_getaffinity SYS_prlimit64;
        Cause::Leak(Leak::Process) => SYS_getpid SYS_getppid SYS_gettid SYS_fork SYS_vfork
            SYS_execve SYS_pipe2;
        Cause::Leak(Leak::Sleep) => SYS_nanosleep SYS_clock_nanosleep SYS_poll SYS_ppoll
            SYS_pselect6 SYS_pause SYS_futex;
    }
}
