//! Signal handlers, which turn segfaults, trapped system calls and the watchdog's signals into
//! crash reports.

use super::counter::{self, Trap};
use super::{loop_search, watched_code};
use crate::build::crash_report::{armed, die, die_spinning};
use crate::build::{system_calls, watchdog};
use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, c_int, c_void, siginfo_t};
use reprise_plan::protocol::{Cause, Leak, UNPORTABLE_OPCODE};
use std::ptr::null_mut;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI32, AtomicUsize};

/// The watchdog's signal for a handler that has used up its CPU time. The first begins the search
/// for its loop, and the next ends the run.
pub const SPINNING: c_int = libc::SIGUSR1;
/// The watchdog's signal for a handler that uses no CPU time, and may be waiting forever.
pub const BLOCKED: c_int = libc::SIGUSR2;
/// The watchdog's signal for a process that uses too much memory outside our allocator.
pub const MEMORY_EXCEEDED: c_int = libc::SIGXFSZ;

const SIGNAL_STACK_BYTES: usize = 256 << 10;
/// A fault this close to the estimated end of the stack is an overflow.
const STACK_END_SLACK: usize = 256 << 10;

static STACK_START: AtomicUsize = AtomicUsize::new(0);
static STACK_END: AtomicUsize = AtomicUsize::new(0);
static PROCESS_ID: AtomicI32 = AtomicI32::new(0);

/// Handles signals on this thread, which must be near the start of a stack of `stack_bytes`.
pub fn catch_signals(stack_bytes: usize) {
    STACK_START.store((&raw const stack_bytes).addr(), Relaxed);
    STACK_END.store((&raw const stack_bytes).addr() - stack_bytes, Relaxed);
    PROCESS_ID.store(std::process::id() as i32, Relaxed);
    catch_system_calls();
    catch(&[SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP]);
    catch(&[SPINNING, BLOCKED, MEMORY_EXCEEDED]);
    // A mask is inherited from whatever started the driver, and would change how a run dies.
    // SAFETY: all zeros is the empty set.
    let unmasked = unsafe { libc::sigprocmask(libc::SIG_SETMASK, &std::mem::zeroed(), null_mut()) };
    assert_eq!(unmasked, 0);
}

/// Handles the signal with which a filter stops a system call. It also gives this thread a stack for
/// signals, since the standard library's is too small for the handler.
pub fn catch_system_calls() {
    let spare = Box::leak(Box::<[u8]>::new_uninit_slice(SIGNAL_STACK_BYTES));
    let stack =
        libc::stack_t { ss_sp: spare.as_mut_ptr().cast(), ss_flags: 0, ss_size: spare.len() };
    // SAFETY: the spare stack lives forever.
    assert_eq!(unsafe { libc::sigaltstack(&stack, null_mut()) }, 0);
    catch(&[SIGSYS]);
}

fn catch(signals: &[c_int]) {
    // SAFETY: all zeros is a valid `sigaction`, and the handler has the signature that
    // `SA_SIGINFO` calls for.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = align_and_call_on_signal as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        // They must not find the search for a loop half way through a step.
        for signal in [SPINNING, BLOCKED, MEMORY_EXCEEDED] {
            libc::sigaddset(&mut action.sa_mask, signal);
        }
        for &signal in signals {
            assert_eq!(libc::sigaction(signal, &action, null_mut()), 0);
        }
    }
}

/// Makes `rdtsc` fault on this thread, if the kernel allows that.
pub fn trap_cycle_counter() {
    // SAFETY: the call takes only numbers.
    unsafe { libc::prctl(libc::PR_SET_TSC, libc::PR_TSC_SIGSEGV) };
}

/// QEMU 7 enters signal handlers on a misaligned stack, where compiled code would fault again.
// SAFETY: this is an ordinary frame around one call, which passes on the three arguments.
#[unsafe(naked)]
extern "C" fn align_and_call_on_signal() {
    std::arch::naked_asm!(
        ".cfi_startproc",
        "push rbp; .cfi_def_cfa_offset 16; .cfi_offset rbp, -16",
        "mov rbp, rsp; .cfi_def_cfa_register rbp",
        "and rsp, -16",
        "call {}",
        "leave; .cfi_def_cfa rsp, 8",
        "ret",
        ".cfi_endproc",
        sym on_signal,
    )
}

extern "C" fn on_signal(signal: c_int, info: &siginfo_t, context: &mut libc::ucontext_t) {
    let register = |name: c_int| context.uc_mcontext.gregs[name as usize];
    // SAFETY: a code of zero or less means that a process sent the signal, and `si_pid` is set.
    if info.si_code <= 0 && unsafe { info.si_pid() } != PROCESS_ID.load(Relaxed) {
        // Another process sent this signal, so it is not the run's fault. The driver will retry the
        // run.
        super::exit_now();
    }
    match signal {
        SPINNING | BLOCKED | MEMORY_EXCEEDED if !armed() => {}
        SPINNING => match watchdog::cause_if_slow() {
            Some(cause) => die(cause, format_args!("ran on without returning")),
            // The search needs the thread's own code.
            None if counter::use_up_limit(register(libc::REG_RIP) as u64) => {}
            None => on_spinning(&mut context.uc_mcontext.gregs),
        },
        SIGTRAP => {
            if !loop_search::on_trap(&mut context.uc_mcontext.gregs) {
                die(Cause::Signal, format_args!("signal {signal}"));
            }
            count_between_steps(&mut context.uc_mcontext.gregs);
        }
        BLOCKED if !was_waiting(register(libc::REG_RIP), register(libc::REG_RAX)) => {}
        BLOCKED => die(Cause::Blocked, format_args!("waited for another thread")),
        MEMORY_EXCEEDED => watchdog::stop_for_resident_size(),
        SIGSYS => on_system_call(&mut context.uc_mcontext.gregs),
        SIGSEGV | SIGBUS => on_fault(info, register(libc::REG_RIP) as *const c_void),
        SIGILL if watched_code::on_trap(register(libc::REG_RIP) as u64) => {}
        SIGILL => match counter::on_trap(&mut context.uc_mcontext.gregs) {
            Trap::OverLimit if armed() => on_spinning(&mut context.uc_mcontext.gregs),
            Trap::OverLimit | Trap::Handled => {}
            Trap::Foreign => {
                on_illegal_instruction(context.uc_mcontext.gregs[libc::REG_RIP as usize] as _)
            }
        },
        SIGFPE => die(Cause::Signal, format_args!("an arithmetic fault")),
        _ => die(Cause::Signal, format_args!("signal {signal}")),
    }
}

/// Begins the search for the loop, or ends the run.
fn on_spinning(registers: &mut [libc::greg_t]) {
    let is_own_stack = (STACK_END.load(Relaxed)..STACK_START.load(Relaxed))
        .contains(&(registers[libc::REG_RSP as usize] as usize));
    if !is_own_stack || loop_search::is_searching_for_loop() || !loop_search::begin(registers) {
        die_spinning();
    }
    counter::count_search();
    count_between_steps(registers);
}

/// Which calls return during the search decides the loop's name, so it ends by work as well.
fn count_between_steps(registers: &mut [libc::greg_t]) {
    // A loop that was too slow to reach the limit would not reach this either.
    if loop_search::awaits_return(registers) && watchdog::cause_of_spin() == Cause::Spin {
        counter::return_to_copies(registers);
    }
}

/// The kernel leaves the call's number and arguments where the caller put them.
fn on_system_call(registers: &mut [libc::greg_t]) {
    let number = registers[libc::REG_RAX as usize];
    let arguments = [libc::REG_RDI, libc::REG_RSI, libc::REG_RDX];
    let arguments = arguments.map(|name| registers[name as usize] as usize);
    // SAFETY: the caller meant these arguments for this call.
    let answer = unsafe { super::shimmed::system_call(number, arguments) };
    registers[libc::REG_RAX as usize] = answer.unwrap_or_else(|| system_calls::trapped(number));
}

/// Whether a signal interrupted a wait on a lock, the only wait that the filter allows. The kernel
/// has then wound the thread back to repeat the call, or failed the call if it had a time limit.
fn was_waiting(instruction: i64, result: i64) -> bool {
    const SYSCALL: [u8; 2] = [0x0f, 0x05];
    // SAFETY: this reads the code that the thread is in the middle of.
    let is_call = |address: i64| unsafe { *(address as *const [u8; 2]) } == SYSCALL;
    (result == libc::SYS_futex && is_call(instruction))
        || (result == -i64::from(libc::EINTR) && is_call(instruction - 2))
}

fn on_illegal_instruction(instruction: *const u8) -> ! {
    // SAFETY: the processor has just fetched the first byte, and the driver wrote both.
    if let Some(number) =
        unsafe { (*instruction == UNPORTABLE_OPCODE).then(|| *instruction.add(1)) }
    {
        die(Cause::Leak(Leak::Instruction), format_args!("{number}"));
    }
    die(Cause::Signal, format_args!("an illegal instruction"))
}

fn on_fault(info: &siginfo_t, instruction: *const c_void) -> ! {
    const RDTSC: [u8; 2] = [0x0f, 0x31];
    const RDTSCP: [u8; 2] = [0x0f, 0x01];
    // SAFETY: `SI_KERNEL` means that the processor fetched the instruction and then refused it.
    if info.si_code == libc::SI_KERNEL && matches!(unsafe { *instruction.cast() }, RDTSC | RDTSCP) {
        die(Cause::Leak(Leak::Clock), format_args!("rdtsc"));
    }
    // SAFETY: these signals set `si_addr`.
    let address = unsafe { info.si_addr() }.addr();
    if address.abs_diff(STACK_END.load(Relaxed)) < STACK_END_SLACK {
        die(Cause::StackOverflow, format_args!("overflowed the stack"));
    }
    die(Cause::Segfault, format_args!("a bad memory access"))
}
