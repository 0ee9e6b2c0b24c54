//! Runs a guest's thread as a coroutine, until it needs the simulator.
//!
//! Rewritten instructions leave the guest through the *control block*, a few pages at a fixed address
//! below 2 GiB. Any instruction can name those without a register or the stack, so leaving the
//! guest disturbs nothing that the program can see.

use super::FIXED_END;
use std::arch::{asm, global_asm};
use std::mem::offset_of;

pub const CONTROL: u64 = FIXED_END;
/// Holds the address to which a system call jumps, with the return address in `rcx`.
pub const SYSCALL_GATE: u64 = CONTROL;
/// The same for every other exit. The guest's own `rcx` is then in [`SAVED`].
pub const GATE: u64 = CONTROL + 8;
/// How many more preemption points the thread may pass.
pub const COUNTDOWN: u64 = CONTROL + 16;
pub const SAVED: u64 = CONTROL + 24;
/// A [`Reason`], as a number.
pub const REASON: u64 = CONTROL + 32;
const RESUME: u64 = CONTROL + 40;
pub(super) const CONTEXT: u64 = CONTROL + 48;
const HOST_STACK: u64 = CONTROL + 56;
pub(super) const HOST_FS: u64 = CONTROL + 64;
const HAS_FSGSBASE: u64 = CONTROL + 72;
const TICKS: u64 = CONTROL + 80;
const TICKS_MAX: u64 = CONTROL + 88;
/// The wall clock and the monotonic clock, as two `timespec`s.
const CLOCKS: u64 = CONTROL + 96;
/// The signal, its code and its address.
pub(super) const FAULT: u64 = CONTROL + 128;

/// Two more words for a stub's own use.
pub const SPARE: u64 = CONTROL + 152;
/// Whether the fault came from fetching an instruction.
pub(super) const FAULT_IS_FETCH: u64 = CONTROL + 168;
/// The five words that `iretq` takes.
const INTERRUPT_FRAME: u64 = CONTROL + 176;
/// How many more turns of loops the thread may make.
pub const TURNS: u64 = CONTROL + 216;
/// For copies of generated code: the table of links, the address that is being jumped to, and how
/// many more copies of harmless code may run before the thread goes back to the original.
pub const LINKS: u64 = CONTROL + 224;
pub const TARGET: u64 = CONTROL + 232;
pub const PATIENCE: u64 = CONTROL + 240;
/// Copies have a gate and scratch words of their own, since they may stand for a stub that is using
/// the others. The gate takes the address at which to resume in `rcx`.
pub const COPY_GATE: u64 = CONTROL + 248;
pub const COPY_SAVED: u64 = CONTROL + 256;
pub const COPY_SPARE: u64 = CONTROL + 264;
/// What that stub had in [`SAVED`] and [`REASON`].
const KEPT: u64 = CONTROL + 272;
/// Watched copies write each [`Access`] at this offset in [`LOG`], and then lower it. They leave at zero.
pub const LOG_OFFSET: u64 = CONTROL + 288;
pub const LOG: u64 = CONTROL + 0x1000;
pub const LOG_ENTRIES: u64 = 2048;
/// They also leave before an instruction whose byte here is set. It goes by [`alarm_of`].
const ALARMS: u64 = CONTROL + 0x1_0000;
const ALARM_BYTES: u64 = 1 << 16;

pub fn alarm_of(site: u64) -> u64 {
    ALARMS + site % ALARM_BYTES
}

/// A load or a store that a thread was about to make.
#[derive(Clone, Copy)]
pub struct Access {
    pub address: u64,
    /// The address of the instruction, before any rewriting.
    pub site: u64,
    /// How many bytes it covers.
    pub width: u8,
    pub reads: bool,
    pub writes: bool,
}

impl Access {
    /// It is logged as its address, and then its site with its width and these flags.
    pub const BYTES: u64 = 16;
    pub const WIDTH_SHIFT: u32 = 56;
    pub const WIDTH_MAX: u64 = 63;
    pub const READS: u64 = 1 << 62;
    pub const WRITES: u64 = 1 << 63;
}

/// With this flag, the processor traps after one instruction.
pub const TRAP_FLAG: u64 = 0x100;
/// That flag, and those of direction, alignment checks and `cpuid`. The host runs with none of them.
pub(super) const RARE_FLAGS: u64 = TRAP_FLAG | 0x400 | 0x4_0000 | 0x20_0000;

const DEFAULT_MXCSR: u64 = 0x1f80;
const ARCH_SET_FS: u64 = 0x1002;
const ARCH_GET_FS: u64 = 0x1003;

/// Why a thread left the guest, as rewritten code writes it.
#[derive(Clone, Copy)]
pub enum Reason {
    Syscall,
    Countdown,
    Cpuid,
    Rdtsc,
    Rdtscp,
    Syscall32,
    Unportable,
    Turns,
    Unlinked,
    Fault,
    Spinning,
}

/// Why a thread left the guest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    Syscall,
    /// It passed as many preemption points as it was allowed.
    Countdown,
    Cpuid,
    Rdtsc,
    Rdtscp,
    /// It reached `int 0x80`, the system call of 32-bit programs.
    Syscall32,
    /// It reached an instruction whose result differs between processors, or between runs.
    Unportable,
    /// It made as many turns of loops as it was allowed.
    Turns,
    /// A copy of its code jumped to an address whose own copy it does not know, or a watched copy
    /// met an alarm or filled the log.
    Unlinked,
    /// The processor refused an instruction.
    Fault {
        signal: i32,
        code: i32,
        address: u64,
        is_fetch: bool,
    },
    /// The build's watchdog stopped it.
    Spinning,
}

/// The x87 and SSE registers, as `fxsave` lays them out.
#[repr(C, align(16))]
#[derive(Clone, Copy)]
pub struct Floats(pub [u64; 64]);

impl Floats {
    const MXCSR: usize = 3;
    /// The words that hold registers. The rest are for the kernel's use.
    const USED: usize = 52;

    /// The same registers, without what differs between processors: where the last instruction
    /// was, and which bits of MXCSR exist. Any bytes are then safe to load.
    pub fn portable(mut self) -> Floats {
        self.0[0] &= 0xff_ffff_ffff;
        self.0[1..Floats::MXCSR].fill(0);
        self.0[Floats::MXCSR] &= 0xffff;
        self.0[Floats::USED..].fill(0);
        self
    }
}

/// The state in which a program or a signal handler starts.
impl Default for Floats {
    fn default() -> Floats {
        let mut words = [0; 64];
        (words[0], words[Floats::MXCSR]) = (0x37f, DEFAULT_MXCSR);
        Floats(words)
    }
}

/// A thread's registers. The virtual processor has no AVX, so there are no others to keep.
#[repr(C, align(16))]
#[derive(Clone, Default)]
pub struct Registers {
    pub floats: Floats,
    pub rax: u64,
    pub rcx: u64,
    pub rdx: u64,
    pub rbx: u64,
    pub rsp: u64,
    pub rbp: u64,
    pub rsi: u64,
    pub rdi: u64,
    pub r8: u64,
    pub r9: u64,
    pub r10: u64,
    pub r11: u64,
    pub r12: u64,
    pub r13: u64,
    pub r14: u64,
    pub r15: u64,
    pub rip: u64,
    pub flags: u64,
    pub fs: u64,
}

impl Registers {
    /// The registers with which a program starts.
    pub fn at(rip: u64, rsp: u64) -> Registers {
        Registers { rip, rsp, ..Registers::default() }
    }

    /// The general registers, in the order in which instructions number them.
    pub fn by_number(&self) -> [u64; 16] {
        let Registers { rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, .. } = *self;
        let Registers { r8, r9, r10, r11, r12, r13, r14, r15, .. } = *self;
        [rax, rcx, rdx, rbx, rsp, rbp, rsi, rdi, r8, r9, r10, r11, r12, r13, r14, r15]
    }

    /// The first 18 words of a signal's `mcontext_t`, in its order.
    pub fn in_signal_order(&mut self) -> [&mut u64; 18] {
        let Registers { r8, r9, r10, r11, r12, r13, r14, r15, .. } = self;
        let (rdi, rsi, rbp, rbx) = (&mut self.rdi, &mut self.rsi, &mut self.rbp, &mut self.rbx);
        let (rdx, rax, rcx, rsp) = (&mut self.rdx, &mut self.rax, &mut self.rcx, &mut self.rsp);
        let (rip, flags) = (&mut self.rip, &mut self.flags);
        [r8, r9, r10, r11, r12, r13, r14, r15, rdi, rsi, rbp, rbx, rdx, rax, rcx, rsp, rip, flags]
    }
}

global_asm!(
    ".macro reprise_set_fs", // To rsi. Clobbers rax, rcx, rdi, r11 and the flags.
    "cmp qword ptr [{has_fsgsbase}], 0; je 8f",
    "wrfsbase rsi; jmp 9f",
    "8: mov eax, 158; mov edi, {arch_set_fs}; syscall",
    "9:",
    ".endm",
    //
    ".globl reprise_enter_guest, reprise_syscall_gate, reprise_gate, reprise_leave_guest",
    "reprise_enter_guest:",
    "mov qword ptr [{host_stack}], rsp",
    "mov qword ptr [{context}], rdi",
    "mov rbx, rdi",
    "mov rsi, [rbx + {fs}]",
    "reprise_set_fs",
    "fxrstor64 [rbx + {floats}]",
    "mov rax, [rbx + {rip}]; mov qword ptr [{resume}], rax",
    // `popf` is slow. An addition sets the overflow flag, and `sahf` sets the others.
    "mov rax, [rbx + {flags}]; xchg ah, al; and al, 8; add al, 0x7c; sahf",
    "mov rax, [rbx + {r}]; mov rcx, [rbx + {r} + 8]; mov rdx, [rbx + {r} + 16]",
    "mov rsp, [rbx + {r} + 32]; mov rbp, [rbx + {r} + 40]",
    "mov rsi, [rbx + {r} + 48]; mov rdi, [rbx + {r} + 56]",
    ".irp n,8,9,10,11,12,13,14,15",
    "mov r\\n, [rbx + {r} + 8 * \\n]",
    ".endr",
    "mov rbx, [rbx + {r} + 24]",
    "jmp qword ptr [{resume}]",
    //
    ".globl reprise_resume_with_flags",
    "reprise_resume_with_flags:",
    "mov esp, {interrupt_frame}; iretq",
    //
    // `clock_gettime` is most of a program's calls, so it is answered here, as a vDSO would.
    // Of the first seven clocks, 2 and 3 count CPU time, and 0 and 5 are the wall clock.
    ".globl reprise_clock_gate, reprise_full_syscall",
    "reprise_clock_gate:",
    "2: cmp edi, 6; ja 3f; lea ecx, [rdi - 2]; cmp ecx, 1; jbe 3f",
    "mov rcx, qword ptr [{ticks}]; cmp rcx, qword ptr [{ticks_max}]; jae 3f",
    "inc rcx; mov qword ptr [{ticks}], rcx",
    "mov eax, 0xd2; bt eax, edi; sbb eax, eax; and eax, 2",
    "add rcx, [8 * rax + {clocks} + 8]; mov [rsi + 8], rcx",
    "mov rcx, [8 * rax + {clocks}]; mov [rsi], rcx",
    "xor eax, eax; jmp r11",
    "reprise_syscall_gate:",
    "mov r11, rcx; lea ecx, [rax - 228]; jrcxz 2b",
    "reprise_full_syscall:",
    "3: mov qword ptr [{reason}], 0; mov qword ptr [{saved}], r11; mov rcx, r11",
    //
    "reprise_gate:",
    "mov qword ptr [{resume}], rcx",
    "mov rcx, qword ptr [{context}]",
    "mov [rcx + {r}], rax; mov [rcx + {r} + 16], rdx; mov [rcx + {r} + 24], rbx",
    "mov [rcx + {r} + 32], rsp; mov [rcx + {r} + 40], rbp",
    "mov [rcx + {r} + 48], rsi; mov [rcx + {r} + 56], rdi",
    ".irp n,8,9,10,11,12,13,14,15",
    "mov [rcx + {r} + 8 * \\n], r\\n",
    ".endr",
    "mov rax, qword ptr [{saved}]; mov [rcx + {r} + 8], rax",
    "mov rax, qword ptr [{resume}]; mov [rcx + {rip}], rax",
    "mov rsp, qword ptr [{host_stack}]",
    "pushfq; pop qword ptr [rcx + {flags}]",
    "test dword ptr [rcx + {flags}], {rare_flags}; jz 4f; push 0; popfq",
    "4: fxsave64 [rcx + {floats}]",
    //
    "reprise_leave_guest:",
    "mov rsp, qword ptr [{host_stack}]",
    // The host must not compute with the guest's rounding mode, or trap on its exceptions.
    "fninit; push {default_mxcsr}; ldmxcsr [rsp]; pop rsi",
    "mov rsi, qword ptr [{host_fs}]",
    "reprise_set_fs",
    "jmp qword ptr [rsp]",
    //
    ".globl reprise_copy_gate",
    "reprise_copy_gate:",
    "mov qword ptr [{resume}], rcx",
    "mov rcx, qword ptr [{saved}]; mov qword ptr [{kept}], rcx",
    "mov rcx, qword ptr [{reason}]; mov qword ptr [{kept} + 8], rcx",
    "mov rcx, qword ptr [{copy_saved}]; mov qword ptr [{saved}], rcx",
    "mov qword ptr [{reason}], {unlinked}; mov rcx, qword ptr [{resume}]; jmp reprise_gate",
    kept = const KEPT,
    copy_saved = const COPY_SAVED,
    unlinked = const Reason::Unlinked as u64,
    has_fsgsbase = const HAS_FSGSBASE,
    arch_set_fs = const ARCH_SET_FS,
    host_stack = const HOST_STACK,
    interrupt_frame = const INTERRUPT_FRAME,
    host_fs = const HOST_FS,
    context = const CONTEXT,
    resume = const RESUME,
    reason = const REASON,
    saved = const SAVED,
    ticks = const TICKS,
    ticks_max = const TICKS_MAX,
    clocks = const CLOCKS,
    r = const offset_of!(Registers, rax),
    rip = const offset_of!(Registers, rip),
    flags = const offset_of!(Registers, flags),
    fs = const offset_of!(Registers, fs),
    floats = const offset_of!(Registers, floats),
    rare_flags = const RARE_FLAGS,
    default_mxcsr = const DEFAULT_MXCSR,
);

unsafe extern "sysv64" {
    fn reprise_enter_guest();
    fn reprise_resume_with_flags();
    fn reprise_clock_gate();
    fn reprise_syscall_gate();
    fn reprise_full_syscall();
    fn reprise_gate();
    fn reprise_copy_gate();
    pub(super) fn reprise_leave_guest();
}

/// If a fault at this address came from the quick answer to `clock_gettime`, the address at which
/// that call can be made again as an ordinary one. Its number must be put back first.
pub(super) fn retry_of_clock_call(rip: u64) -> Option<u64> {
    let quick = reprise_clock_gate as *const () as u64..reprise_syscall_gate as *const () as u64;
    quick.contains(&rip).then_some(reprise_full_syscall as *const () as u64)
}

/// The usual way into a guest restores only the arithmetic flags.
#[cold]
fn restore_all_flags(registers: &mut Registers) {
    const SEGMENTS: [u64; 2] = [0x33, 0x2b];
    let frame = [registers.rip, SEGMENTS[0], registers.flags, registers.rsp, SEGMENTS[1]];
    (INTERRUPT_FRAME..).step_by(8).zip(frame).for_each(|(at, word)| store(at, word));
    registers.rip = reprise_resume_with_flags as *const () as u64;
}

/// The right to run guests. Its maker ensures that one thread at a time holds one.
pub struct Processor(std::marker::PhantomData<*const ()>);

impl Processor {
    /// Prepares the control block and the traps for the calling thread.
    pub fn claim() -> Processor {
        static MAPPED: std::sync::Once = std::sync::Once::new();
        MAPPED.call_once(|| {
            let (access, flags) = (
                libc::PROT_READ | libc::PROT_WRITE,
                libc::MAP_FIXED_NOREPLACE | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS,
            );
            let length = (ALARMS + ALARM_BYTES - CONTROL) as usize;
            // SAFETY: the call replaces no existing mapping.
            let at = unsafe { libc::mmap(CONTROL as _, length, access, flags, -1, 0) };
            assert_eq!(at as u64, CONTROL, "the address of the control block is taken");
            const HWCAP2_FSGSBASE: u64 = 2;
            // SAFETY: the call takes only a number.
            store(HAS_FSGSBASE, unsafe { libc::getauxval(libc::AT_HWCAP2) } & HWCAP2_FSGSBASE);
            store(SYSCALL_GATE, reprise_syscall_gate as *const () as u64);
            store(GATE, reprise_gate as *const () as u64);
            store(COPY_GATE, reprise_copy_gate as *const () as u64);
        });
        store(HOST_FS, fs_base());
        super::traps::install();
        Processor(std::marker::PhantomData)
    }

    /// Runs a thread, whose address space must be in place. It may pass `countdown` preemption
    /// points, which must be at least one, and `countdown` is left with the rest.
    #[inline(always)]
    pub fn run(&self, registers: &mut Registers, countdown: &mut u64) -> Exit {
        store(COUNTDOWN, *countdown);
        if registers.flags & RARE_FLAGS != 0 {
            restore_all_flags(registers);
        }
        // A call and a return would upset the processor's prediction of the guest's own returns.
        // SAFETY: the guest comes back through a gate or a trap, and both restore the host's stack
        // and FS base. Every other register is saved here or declared clobbered. See the parent
        // module for what else a guest can do.
        unsafe {
            asm!(
                "push rbx; push rbp; lea rax, [rip + 2f]; push rax",
                "jmp {enter}",
                "2: pop rax; pop rbp; pop rbx",
                enter = sym reprise_enter_guest,
                in("rdi") &raw mut *registers,
                out("r12") _, out("r13") _, out("r14") _, out("r15") _,
                clobber_abi("sysv64"),
            );
        }
        *countdown = load(COUNTDOWN);
        const EXITS: [Exit; 8] = [
            Exit::Syscall,
            Exit::Countdown,
            Exit::Cpuid,
            Exit::Rdtsc,
            Exit::Rdtscp,
            Exit::Syscall32,
            Exit::Unportable,
            Exit::Turns,
        ];
        match load(REASON) as usize {
            reason if reason < EXITS.len() => EXITS[reason],
            reason if reason == Reason::Unlinked as usize => {
                store(SAVED, load(KEPT));
                store(REASON, load(KEPT + 8));
                Exit::Unlinked
            }
            reason if reason == Reason::Spinning as usize => Exit::Spinning,
            _ => Exit::Fault {
                signal: load(FAULT) as i32,
                code: load(FAULT + 8) as i32,
                address: load(FAULT + 16),
                is_fetch: load(FAULT_IS_FETCH) != 0,
            },
        }
    }

    /// Lets the guest read the wall clock and the monotonic clock up to `reads` times without an
    /// exit. Both are in nanoseconds, and each reading is one nanosecond later than the last.
    #[inline]
    pub fn offer_clocks(&self, clocks: [u64; 2], mut reads: u64) {
        const SECOND: u64 = 1_000_000_000;
        for (at, nanos) in [CLOCKS, CLOCKS + 16].into_iter().zip(clocks) {
            store(at, nanos / SECOND);
            store(at + 8, nanos % SECOND);
            reads = reads.min(SECOND - 1 - nanos % SECOND);
        }
        store(TICKS, 0);
        store(TICKS_MAX, reads);
    }

    #[inline]
    pub fn allow_turns(&self, turns: u64) {
        store(TURNS, turns);
    }

    #[inline]
    pub fn turns_left(&self) -> u64 {
        load(TURNS)
    }

    /// Sends a thread to the entrance of a copy, as another copy would.
    pub fn enter_copy(&self, registers: &mut Registers, entrance: u64, links: u64) {
        store(LINKS, links);
        store(COPY_SAVED, registers.rcx);
        store(TARGET, std::mem::replace(&mut registers.rip, entrance));
        store(PATIENCE, load(PATIENCE).max(1));
    }

    /// What a copy last put in [`COPY_SPARE`].
    pub fn spare(&self) -> u64 {
        load(COPY_SPARE)
    }

    /// Lets watched copies log so many accesses, at least one, before they leave.
    pub fn open_log(&self, entries: u64) {
        assert!((1..=LOG_ENTRIES).contains(&entries));
        store(LOG_OFFSET, entries * Access::BYTES);
    }

    /// How many more they may log.
    pub fn room_in_log(&self) -> u64 {
        load(LOG_OFFSET) / Access::BYTES
    }

    /// The access that was logged when there was room for so many.
    #[inline]
    pub fn logged(&self, room: u64) -> Access {
        assert!(room <= LOG_ENTRIES);
        let [address, word] = [0, 8].map(|at| load(LOG + room * Access::BYTES + at));
        let (reads, writes) = (word & Access::READS != 0, word & Access::WRITES != 0);
        let width = (word >> Access::WIDTH_SHIFT & Access::WIDTH_MAX) as u8;
        Access { address, site: word & ((1 << Access::WIDTH_SHIFT) - 1), width, reads, writes }
    }

    pub fn set_alarm(&self, site: u64, is_set: bool) {
        // SAFETY: the byte is in the control block, which is never unmapped.
        unsafe { (alarm_of(site) as *mut u8).write_volatile(is_set.into()) }
    }

    /// How often the guest has read the clocks since they were offered.
    #[inline]
    pub fn clock_reads(&self) -> u64 {
        load(TICKS)
    }
}

#[inline]
pub(super) fn load(field: u64) -> u64 {
    // SAFETY: callers name fields of the control block, which is never unmapped.
    unsafe { (field as *const u64).read_volatile() }
}

#[inline]
pub(super) fn store(field: u64, value: u64) {
    // SAFETY: as for `load`.
    unsafe { (field as *mut u64).write_volatile(value) }
}

/// The base of the thread-local storage in use. It reads none of that storage itself.
pub(super) fn fs_base() -> u64 {
    let mut base = 0u64;
    if load(HAS_FSGSBASE) != 0 {
        // SAFETY: the kernel has said that the instruction is enabled.
        unsafe { asm!("rdfsbase {}", out(reg) base, options(nomem, nostack)) };
    } else {
        // SAFETY: the call writes one word through the pointer.
        unsafe { arch_prctl(ARCH_GET_FS, &raw mut base as u64) };
    }
    base
}

/// # Safety
///
/// Host code may use thread-local storage only while the base is the host's.
pub(super) unsafe fn set_fs_base(base: u64) {
    // SAFETY: the caller's promise, and the kernel's that the instruction is enabled.
    unsafe {
        match load(HAS_FSGSBASE) {
            0 => arch_prctl(ARCH_SET_FS, base),
            _ => asm!("wrfsbase {}", in(reg) base, options(nostack)),
        }
    }
}

/// The C library's wrapper would touch `errno`, which is thread-local.
pub(super) unsafe fn arch_prctl(operation: u64, argument: u64) {
    // SAFETY: the caller's promise.
    unsafe {
        asm!("syscall", inout("rax") libc::SYS_arch_prctl => _, in("rdi") operation,
            in("rsi") argument, out("rcx") _, out("r11") _, options(nostack));
    }
}
