//! Real signals that arrive while a guest runs, and the seccomp backstop.
//!
//! A guest's fault becomes an [`Exit`](super::switch::Exit). A system call that the rewriter missed
//! is stopped by seccomp before it reaches the kernel, and becomes an ordinary exit too, only
//! slower. So do `cpuid` and `rdtsc`, where the processor can be made to refuse them. Every signal
//! that is not a guest's goes on to the handler that was there before.

use super::switch::{
    self, CONTEXT, FAULT, FAULT_IS_FETCH, Floats, HOST_FS, RARE_FLAGS, REASON, Reason, Registers,
    TRAP_FLAG, load, store,
};
use super::{GUEST_RANGE, is_guest_address};
use libc::{SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, c_int, siginfo_t, ucontext_t};
use std::cell::Cell;
use std::sync::Once;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// What the build's watchdog sends to a thread that has used up its CPU time.
const SPINNING: c_int = libc::SIGUSR1;
const FAULTS: [c_int; 6] = [SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGTRAP, SIGSYS];
const WATCHDOG: [c_int; 3] = [SPINNING, libc::SIGUSR2, libc::SIGXFSZ];
const RIP: usize = libc::REG_RIP as usize;

/// Has the driver leave this build's own `cpuid` alone, since it must know the real processor.
#[used]
#[unsafe(export_name = "reprise_real_cpuid")]
static NEEDS_REAL_CPUID: u8 = 0;

/// The earlier handler of each signal.
static EARLIER: [AtomicUsize; 32] = [const { AtomicUsize::new(0) }; 32];

/// Whether the seccomp filter was refused, as it is by emulators.
static LACKS_BACKSTOP: AtomicBool = AtomicBool::new(false);

/// Whether a system call in code that has not been rewritten is trapped. If not, it would be real.
pub fn has_backstop() -> bool {
    !LACKS_BACKSTOP.load(Relaxed)
}

/// Installs the handlers once for the process, and the backstops once for the calling thread.
pub(super) fn install() {
    static HANDLERS: Once = Once::new();
    thread_local!(static HAS_BACKSTOP: Cell<bool> = const { Cell::new(false) });
    HANDLERS.call_once(|| FAULTS.into_iter().chain(WATCHDOG).for_each(catch));
    if !HAS_BACKSTOP.replace(true) {
        LACKS_BACKSTOP.fetch_or(!install_backstop(), Relaxed);
        allow_cpuid(false);
        enlarge_signal_stack();
    }
}

/// The alternate stack that Rust's runtime gives a thread has little room for a handler's own work.
fn enlarge_signal_stack() {
    const BYTES_MIN: usize = 64 << 10;
    // SAFETY: all zeros is a valid `stack_t`, and the new stack is never freed.
    unsafe {
        let mut stack: libc::stack_t = std::mem::zeroed();
        libc::sigaltstack(std::ptr::null(), &mut stack);
        if stack.ss_size < BYTES_MIN {
            let ss_sp = vec![0_u8; BYTES_MIN].leak().as_mut_ptr().cast();
            let stack = libc::stack_t { ss_sp, ss_flags: 0, ss_size: BYTES_MIN };
            assert_eq!(libc::sigaltstack(&stack, std::ptr::null_mut()), 0);
        }
    }
}

fn catch(signal: c_int) {
    // SAFETY: all zeros is a valid `sigaction`, and the handler has the signature that
    // `SA_SIGINFO` calls for.
    unsafe {
        let (mut action, mut earlier): (libc::sigaction, libc::sigaction) = std::mem::zeroed();
        action.sa_sigaction = align_stack_and_handle as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        assert_eq!(libc::sigaction(signal, &action, &mut earlier), 0);
        EARLIER[signal as usize].store(earlier.sa_sigaction, Relaxed);
    }
}

/// Traps every system call that is made from a guest's addresses. Says whether that worked.
fn install_backstop() -> bool {
    const LOAD: u16 = (libc::BPF_LD | libc::BPF_W | libc::BPF_ABS) as u16;
    const IF_EQUAL: u16 = (libc::BPF_JMP | libc::BPF_JEQ) as u16;
    const IF_AT_LEAST: u16 = (libc::BPF_JMP | libc::BPF_JGE) as u16;
    const RETURN: u16 = libc::BPF_RET as u16;
    const CALLER_HIGH_HALF: u32 = 12;
    let step = |code, k, jt, jf| libc::sock_filter { code, jt, jf, k };
    let mut steps = [
        step(LOAD, CALLER_HIGH_HALF, 0, 0),
        step(IF_EQUAL, 0, 3, 0),
        step(IF_EQUAL, u32::MAX, 2, 0), // The legacy vsyscall page.
        step(IF_AT_LEAST, (GUEST_RANGE.start >> 32) as u32, 0, 2),
        step(IF_AT_LEAST, (GUEST_RANGE.end >> 32) as u32, 1, 0),
        step(RETURN, libc::SECCOMP_RET_TRAP, 0, 0),
        step(RETURN, libc::SECCOMP_RET_ALLOW, 0, 0),
    ];
    let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
    // SAFETY: the kernel copies the program, which is valid for the length of the call.
    unsafe {
        libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
        libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, 0, &program) == 0
    }
}

/// Makes `cpuid` run or fault on this thread. Not every processor can make it fault.
fn allow_cpuid(is_allowed: bool) {
    const ARCH_SET_CPUID: u64 = 0x1012;
    // SAFETY: the call takes only numbers.
    unsafe { switch::arch_prctl(ARCH_SET_CPUID, is_allowed.into()) };
}

/// If the processor has refused an instruction that the simulator answers, which one, and its
/// length.
fn refused_instruction(signal: c_int, info: &siginfo_t, rip: u64) -> Option<(Reason, i64)> {
    const ANSWERED: [(&[u8], Reason); 3] = [
        (&[0x0f, 0xa2], Reason::Cpuid),
        (&[0x0f, 0x31], Reason::Rdtsc),
        (&[0x0f, 0x01, 0xf9], Reason::Rdtscp),
    ];
    if signal != SIGSEGV || info.si_code != libc::SI_KERNEL {
        return None;
    }
    // SAFETY: `SI_KERNEL` means that the processor fetched the instruction and then refused it. A
    // byte is read only if those before it begin a longer instruction.
    let is_at = |(at, &byte): (u64, &u8)| unsafe { *(at as *const u8) } == byte;
    let (code, reason) = ANSWERED.into_iter().find(|(code, _)| (rip..).zip(*code).all(is_at))?;
    Some((reason, code.len() as i64))
}

/// For a SIGSYS that seccomp raised.
fn is_32_bit_call(info: &siginfo_t) -> bool {
    const SI_ARCH: usize = 7;
    const AUDIT_ARCH_I386: u32 = 0x4000_0003;
    // SAFETY: a `siginfo_t` is 32 such words.
    unsafe { std::ptr::from_ref(info).cast::<u32>().add(SI_ARCH).read() == AUDIT_ARCH_I386 }
}

/// The simulator's own code chooses its instructions by what the real processor has.
fn answer_hosts_cpuid(context: &mut ucontext_t) {
    use libc::{REG_RAX, REG_RBX, REG_RCX, REG_RDX};
    let registers = &mut context.uc_mcontext.gregs;
    let [leaf, subleaf] = [REG_RAX, REG_RCX].map(|name| registers[name as usize] as u32);
    allow_cpuid(true);
    let it = std::arch::x86_64::__cpuid_count(leaf, subleaf);
    allow_cpuid(false);
    for (name, value) in
        [(REG_RAX, it.eax), (REG_RBX, it.ebx), (REG_RCX, it.ecx), (REG_RDX, it.edx)]
    {
        registers[name as usize] = value.into();
    }
}

/// QEMU 7 enters signal handlers on a misaligned stack, and Linux with the guest's alignment checks.
// SAFETY: this is an ordinary frame around one call, which passes on the three arguments.
#[unsafe(naked)]
extern "C" fn align_stack_and_handle() {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push rbp; .cfi_def_cfa_offset 16; .cfi_offset rbp, -16",
        "mov rbp, rsp; .cfi_def_cfa_register rbp; and rsp, -16",
        "pushfq; and qword ptr [rsp], {}; popfq; call {}",
        "leave; .cfi_def_cfa rsp, 8; ret",
        ".cfi_endproc",
        const !RARE_FLAGS as i64,
        sym handle,
    )
}

/// It may run with the guest's FS base, so it must not use thread-local storage.
extern "C" fn handle(signal: c_int, info: &siginfo_t, context: &mut ucontext_t) {
    let fs = switch::fs_base();
    let (in_guest, rip) = (is_guest_address(fs), context.uc_mcontext.gregs[RIP] as u64);
    match refused_instruction(signal, info, rip) {
        Some((reason, length)) if in_guest => {
            context.uc_mcontext.gregs[RIP] += length;
            return leave_guest(reason, context);
        }
        Some((Reason::Cpuid, length)) => {
            context.uc_mcontext.gregs[RIP] += length;
            return answer_hosts_cpuid(context);
        }
        _ => {}
    }
    match signal {
        _ if !in_guest => pass_on(signal, info, context),
        SIGSYS if is_32_bit_call(info) => leave_guest(Reason::Syscall32, context),
        SIGSYS => leave_guest(Reason::Syscall, context),
        SIGSEGV if info.si_code > 0 && may_try_again(info, fs) => {}
        SIGSEGV | SIGBUS if let Some(retry) = switch::retry_of_clock_call(rip) => {
            context.uc_mcontext.gregs[libc::REG_RAX as usize] = libc::SYS_clock_gettime;
            context.uc_mcontext.gregs[RIP] = retry as i64;
        }
        SPINNING if is_guest_address(rip) => leave_guest(Reason::Spinning, context),
        // The thread is half way through a switch. The watchdog will try again.
        SPINNING => {}
        _ if FAULTS.contains(&signal) && info.si_code > 0 => {
            const FETCH: i64 = 0x10;
            store(
                FAULT_IS_FETCH,
                (context.uc_mcontext.gregs[libc::REG_ERR as usize] & FETCH) as u64,
            );
            store(FAULT, signal as u64);
            store(FAULT + 8, info.si_code as u64);
            // SAFETY: these signals set `si_addr`.
            store(FAULT + 16, unsafe { info.si_addr() } as u64);
            leave_guest(Reason::Fault, context);
        }
        // SAFETY: the earlier handler is host code, and runs with the host's base.
        _ => unsafe {
            switch::set_fs_base(load(HOST_FS));
            pass_on(signal, info, context);
            switch::set_fs_base(fs);
        },
    }
}

/// Lets a guest that takes turns have the page that it needs. The kernel keeps all its registers
/// meanwhile, so it cannot tell.
fn may_try_again(info: &siginfo_t, fs: u64) -> bool {
    // SAFETY: SIGSEGV sets `si_addr`. Host code runs with the host's base, and the host itself is
    // only waiting in `Processor::run`.
    unsafe {
        switch::set_fs_base(load(HOST_FS));
        let is_handled = crate::memory::handle_fault(info.si_addr() as u64);
        switch::set_fs_base(fs);
        is_handled || super::debugger::repeats_fault()
    }
}

/// Saves the guest's registers as a gate would, and makes the signal return to the host.
fn leave_guest(reason: Reason, context: &mut ucontext_t) {
    let machine = &mut context.uc_mcontext;
    // SAFETY: a guest is running, so `Processor::run` has lent its registers, and the kernel has
    // saved the floating-point state.
    let (registers, floats) = unsafe {
        (&mut *(load(CONTEXT) as *mut Registers), machine.fpregs.cast::<Floats>().read_unaligned())
    };
    for (register, value) in registers.in_signal_order().into_iter().zip(machine.gregs) {
        *register = value as u64;
    }
    registers.flags &= !TRAP_FLAG;
    registers.floats = floats.portable();
    store(REASON, reason as u64);
    machine.gregs[libc::REG_EFL as usize] &= !RARE_FLAGS as i64;
    machine.gregs[RIP] = switch::reprise_leave_guest as *const () as i64;
}

fn pass_on(signal: c_int, info: &siginfo_t, context: &mut ucontext_t) {
    type Handler = extern "C" fn(c_int, &siginfo_t, &mut ucontext_t);
    // SAFETY: any other value is a handler, and one that takes fewer arguments ignores the rest.
    unsafe {
        match EARLIER[signal as usize].load(Relaxed) {
            libc::SIG_IGN => {}
            libc::SIG_DFL => {
                libc::signal(signal, libc::SIG_DFL);
                libc::raise(signal);
            }
            handler => std::mem::transmute::<usize, Handler>(handler)(signal, info, context),
        }
    }
}

#[test]
fn the_simulators_own_code_still_sees_the_real_processor() {
    let ask = || [0, 0x8000_0002].map(std::arch::x86_64::__cpuid);
    let real = ask();
    let _arena = crate::memory::Arena::acquire();
    assert_eq!(ask(), real);
}
