//! The system calls that a build may make.

use nix::libc;
use seccompiler::SeccompCmpArgLen::{Dword, Qword};
use seccompiler::SeccompCmpOp::{Eq, Le, MaskedEq, Ne};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCondition, SeccompFilter, SeccompRule,
};

type Rules = Result<Vec<SeccompRule>, BackendError>;

/// These touch only the process's own memory, signals and open descriptors.
const SELF_CONTAINED: &[i64] = &[
    libc::SYS_arch_prctl,
    libc::SYS_brk,
    libc::SYS_clock_gettime,
    libc::SYS_close,
    libc::SYS_dup2,
    libc::SYS_exit,
    libc::SYS_exit_group,
    libc::SYS_ftruncate,
    libc::SYS_getpid,
    libc::SYS_getrandom,
    libc::SYS_getrusage,
    libc::SYS_gettid,
    libc::SYS_mprotect,
    libc::SYS_mremap,
    libc::SYS_munmap,
    libc::SYS_poll,
    libc::SYS_read,
    libc::SYS_restart_syscall,
    libc::SYS_rseq,
    libc::SYS_rt_sigaction,
    libc::SYS_rt_sigprocmask,
    libc::SYS_rt_sigreturn,
    libc::SYS_sched_yield,
    libc::SYS_set_robust_list,
    libc::SYS_set_tid_address,
    libc::SYS_sigaltstack,
    libc::SYS_write,
    libc::SYS_writev,
];

/// For clearing and copying only those pages of a simulated process that it has touched.
const FOR_EXECUTABLES: &[i64] = &[libc::SYS_mincore, libc::SYS_sysinfo];

/// What kind of build is to be confined.
#[derive(Clone, Copy, PartialEq)]
pub enum Needs {
    Handlers,
    /// It reserves gigabytes of addresses for each simulated process, and uses few of them.
    Executables,
}

/// What the C library passes for a new thread. Anything else could make a process or a namespace.
const THREAD: i32 = libc::CLONE_VM
    | libc::CLONE_FS
    | libc::CLONE_FILES
    | libc::CLONE_SIGHAND
    | libc::CLONE_THREAD
    | libc::CLONE_SYSVSEM
    | libc::CLONE_SETTLS
    | libc::CLONE_PARENT_SETTID
    | libc::CLONE_CHILD_CLEARTID;

/// Fails every call that a build has no need of.
///
/// The call fails instead of killing the process, because the kernel applies the strictest verdict
/// of all filters, and the build's own filter must still be able to trap the call and name its
/// line. The error is `ENOSYS`, on which the C library falls back to older calls whose arguments a
/// filter can read.
pub fn allow_list(own_process: u32, needs: Needs) -> Result<BpfProgram, BackendError> {
    let prctls = [libc::PR_SET_NAME, libc::PR_SET_NO_NEW_PRIVS, libc::PR_SET_TSC];
    let mut advice = all([SeccompCondition::new(2, Dword, Le, libc::MADV_FREE as u64)?])?;
    let mut unrestricted = SELF_CONTAINED.to_vec();
    if needs == Needs::Executables {
        advice.extend(one_of(2, &[libc::MADV_NOHUGEPAGE])?);
        unrestricted.extend(FOR_EXECUTABLES);
    }
    let restricted = [
        (libc::SYS_clone, one_of(0, &[THREAD])?),
        // Narrowed by `one_launch`.
        (libc::SYS_execveat, Vec::new()),
        // Not `F_SETOWN`, which sends signals.
        (libc::SYS_fcntl, one_of(1, &[libc::F_DUPFD_CLOEXEC, libc::F_GETFD])?),
        (libc::SYS_futex, plain_waits()?),
        (libc::SYS_madvise, advice),
        (libc::SYS_mmap, counted_mappings()?),
        (libc::SYS_prctl, one_of(0, &prctls)?),
        // Reading its own limits.
        (libc::SYS_prlimit64, all([is(0, 0)?, SeccompCondition::new(2, Qword, Eq, 0)?])?),
        // Adding a plain filter, which can only forbid more.
        (libc::SYS_seccomp, all([is(0, libc::SECCOMP_SET_MODE_FILTER as i32)?, is(1, 0)?])?),
        (libc::SYS_tgkill, one_of(0, &[own_process.cast_signed()])?),
    ];
    let allowed = unrestricted.into_iter().map(|call| (call, Vec::new())).chain(restricted);
    let (refuse, machine) = (SeccompAction::Errno(libc::ENOSYS as u32), std::env::consts::ARCH);
    SeccompFilter::new(allowed.collect(), refuse, SeccompAction::Allow, machine.try_into()?)?
        .try_into()
        .map(refusing_32_bit_calls)
}

/// A filter starts by killing the process for a 32-bit call. This makes the call fail instead, so
/// that the build's own filter can trap it.
fn refusing_32_bit_calls(mut program: BpfProgram) -> BpfProgram {
    let kill = (libc::BPF_RET as u16, libc::SECCOMP_RET_KILL_PROCESS);
    if let Some(step) = program.iter_mut().find(|step| (step.code, step.k) == kill) {
        step.k = libc::SECCOMP_RET_ERRNO | libc::ENOSYS as u32;
    }
    program
}

/// Lets the launcher become the build, and the build become nothing else.
///
/// A filter cannot read a path, but it can insist on the path's address. The launcher's is
/// randomised and gone once the build runs, and a wrong guess is the process's last.
pub fn one_launch(path_address: usize) -> Result<BpfProgram, BackendError> {
    let elsewhere = all([SeccompCondition::new(1, Qword, Ne, path_address as u64)?])?;
    let (rules, machine) = ([(libc::SYS_execveat, elsewhere)].into(), std::env::consts::ARCH);
    SeccompFilter::new(
        rules,
        SeccompAction::Allow,
        SeccompAction::KillProcess,
        machine.try_into()?,
    )?
    .try_into()
    .map(refusing_32_bit_calls)
}

/// Shared anonymous memory stays allocated while any page of it is mapped, so it would escape the
/// limit on address space. So would the machine's reserve of huge pages.
fn counted_mappings() -> Rules {
    let without = |flag: i32| {
        let mask = MaskedEq((flag | libc::MAP_HUGETLB) as u64);
        SeccompRule::new(vec![SeccompCondition::new(3, Dword, mask, 0)?])
    };
    Ok(vec![without(libc::MAP_SHARED)?, without(libc::MAP_ANONYMOUS)?])
}

/// The other operations on a lock can name another process's thread.
fn plain_waits() -> Rules {
    let operation = MaskedEq(u64::from(libc::FUTEX_CMD_MASK.cast_unsigned()));
    let is = |value: i32| SeccompCondition::new(1, Dword, operation.clone(), value as u64);
    let allowed = [libc::FUTEX_WAIT, libc::FUTEX_WAKE, libc::FUTEX_WAIT_BITSET];
    allowed.into_iter().map(|value| SeccompRule::new(vec![is(value)?])).collect()
}

fn is(argument: u8, value: i32) -> Result<SeccompCondition, BackendError> {
    SeccompCondition::new(argument, Dword, Eq, value as u64)
}

fn one_of(argument: u8, values: &[i32]) -> Rules {
    values.iter().map(|&value| SeccompRule::new(vec![is(argument, value)?])).collect()
}

fn all<const N: usize>(conditions: [SeccompCondition; N]) -> Rules {
    Ok(vec![SeccompRule::new(conditions.into())?])
}
