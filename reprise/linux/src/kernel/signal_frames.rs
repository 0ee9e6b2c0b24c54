//! Running a program's signal handlers, on stack frames laid out as Linux lays them out.

use super::memory_limits::OVER_CAPACITY;
use super::processes::End;
use super::signals::{Action, DEFAULT, UNBLOCKABLE, bit};
use super::users::{Credentials, Ids};
use super::{Answer, Kernel, Running, Stop, fail, unsupported};
use crate::errno::{EINVAL, ENOMEM, EPERM, Result};
use crate::io::MappingFault;
use crate::loader::{Landing, RELAY_OFFSET, is_patch};
use crate::memory::Module;
use crate::sys::switch::{Floats, Registers};

const RED_ZONE: u64 = 128;
const SEGV_MAPERR: i32 = 1;
/// Places in a `ucontext_t`, in words.
const REGISTERS: usize = 5;
const FLOATS_POINTER: usize = 28;
const MASK: usize = 37;
type Context = [u64; 38];
/// Offsets in the frame, which starts with the return address.
const INFO: u64 = 8 + size_of::<Context>() as u64;
const FRAME_BYTES: u64 = INFO + 128;
const FLOATS_BYTES: u64 = size_of::<Floats>() as u64;

/// A `siginfo_t`, which starts with the signal's number.
pub(super) type Info = [u64; 16];

/// A process's ID and its real user, as an [`Info`] holds them.
pub(super) fn sender(pid: u32, credentials: &Credentials) -> u64 {
    u64::from(credentials.ids(Ids::OfUser)[0]) << 32 | u64::from(pid)
}

/// `detail` is the address of a fault, or the [`sender`].
pub(super) fn info(signal: i32, code: i32, detail: u64) -> Info {
    let mut info = [0; 16];
    info[..3].copy_from_slice(&[signal as u64, u64::from(code as u32), detail]);
    info
}

impl Kernel {
    fn is_on_signal_stack(&mut self) -> bool {
        let thread = self.thread();
        thread
            .signals
            .stack
            .is_some_and(|(start, size)| thread.registers.rsp.wrapping_sub(start) <= size)
    }

    /// The thread's alternate stack, as a `stack_t`.
    fn signal_stack(&mut self) -> [u64; 3] {
        let flags = if self.is_on_signal_stack() { libc::SS_ONSTACK as u64 } else { 0 };
        self.thread()
            .signals
            .stack
            .map_or([0, libc::SS_DISABLE as u64, 0], |(start, size)| [start, flags, size])
    }

    pub(super) fn sigaltstack(&mut self, new: u64, old: u64) -> Answer {
        let earlier = self.signal_stack();
        if new != 0 {
            let [start, flags, size]: [u64; 3] = self.memory().read(new)?;
            match flags as u32 {
                _ if self.is_on_signal_stack() => return fail(EPERM),
                0..=2 => {}
                0x8000_0000.. => return unsupported("SS_AUTODISARM"),
                _ => return fail(EINVAL),
            }
            let is_enabled = flags as i32 & libc::SS_DISABLE == 0;
            if is_enabled && size < 2048 {
                return fail(ENOMEM);
            }
            self.thread().signals.stack = is_enabled.then_some((start, size));
        }
        self.memory().write_if_asked(old, earlier)?;
        Ok(0)
    }

    fn enter_handler(&mut self, signal: i32, info: Info, action: Action) -> Result<()> {
        let [handler, flags, restorer, blocked] = action;
        let has = |flag: i32| flags & u64::from(flag as u32) != 0;
        let (stack, mut registers) = (self.signal_stack(), self.thread().registers.clone());
        let top = match stack {
            [start, 0, size] if has(libc::SA_ONSTACK) => start.wrapping_add(size),
            _ => registers.rsp.wrapping_sub(RED_ZONE),
        };
        let floats = top.wrapping_sub(FLOATS_BYTES) & !63;
        let frame = (floats.wrapping_sub(FRAME_BYTES) & !15).wrapping_sub(8);

        let (mut context, signals): (Context, _) = ([0; _], &mut self.thread().signals);
        context[2..REGISTERS].copy_from_slice(&stack);
        context[REGISTERS..][..18].copy_from_slice(&registers.in_signal_order().map(|it| *it));
        (context[FLOATS_POINTER], context[MASK]) =
            (floats, signals.saved_mask.take().unwrap_or(signals.mask));
        signals.mask |=
            (blocked | if has(libc::SA_NODEFER) { 0 } else { bit(signal) }) & !UNBLOCKABLE;

        let memory = self.memory();
        memory.write(floats, registers.floats.portable().0)?;
        memory.write(frame, restorer)?;
        memory.write(frame + 8, context)?;
        memory.write(frame + INFO, info)?;
        if has(libc::SA_RESETHAND) {
            self.process_mut().signals.actions[signal as usize] = Action::default();
        }
        self.thread().computation.polling.enter_handler();
        let (rdi, rsi, rdx) = (signal as u64, frame + INFO, frame + 8);
        self.thread().registers = Registers {
            rip: handler,
            rsp: frame,
            rax: 0,
            flags: 0,
            rdi,
            rsi,
            rdx,
            floats: Floats::default(),
            ..registers
        };
        Ok(())
    }

    /// Deals with an illegal instruction, if it is part of a patch.
    pub(super) fn land_in_patch(&mut self) -> Option<Landing> {
        let rip = self.thread().registers.rip;
        let Module { base, executable } = self.memory().module_at(rip)?;
        let (base, landing) = (*base, executable.land_in_patch(*base, rip - base)?);
        if let Landing::GoOn(address) | Landing::GoOnWaiting(address) = landing {
            if base + address == rip {
                self.memory().note_change_of_code();
            }
            self.thread().registers.rip = base + address;
        }
        Some(landing)
    }

    /// Moves the thread from a stub to the same instruction in its own code. Go and the JVM tell by
    /// its address what a signal means.
    pub(super) fn leave_stub(&mut self) {
        let rip = self.thread().registers.rip;
        if let Some(module) = self.memory().module_at(rip)
            && let Some(address) = module.executable.moved_instruction(rip - module.base)
        {
            self.thread().registers.rip = module.base + address;
        }
    }

    /// Whether the thread has looked for the relay of a patch that the program has copied elsewhere.
    fn has_run_a_copied_patch(&mut self) -> bool {
        let start = self.thread().registers.rip.wrapping_sub(RELAY_OFFSET);
        self.memory().read(start).is_ok_and(is_patch)
    }

    pub(super) fn sigreturn(&mut self) -> Answer {
        let mut registers = self.thread().registers.clone();
        let context: Context = self.memory().read(registers.rsp)?;
        for (register, &value) in registers.in_signal_order().into_iter().zip(&context[REGISTERS..])
        {
            *register = value;
        }
        registers.floats = Floats(self.memory().read(context[FLOATS_POINTER])?).portable();
        // A handler may have skipped the instruction that faulted.
        if let Some(module) = self.memory().module_at(registers.rip) {
            registers.rip =
                module.base + module.executable.runnable_address(registers.rip - module.base);
        }
        let thread = self.thread();
        (thread.registers, thread.signals.mask) = (registers, context[MASK] & !UNBLOCKABLE);
        thread.computation.polling.leave_handler();
        Err(Stop::NoReturn)
    }
}

impl Running<'_> {
    /// Acts on the current thread's next signal. Says whether the thread lives on.
    #[cold]
    pub(super) fn deliver_signal(&mut self) -> bool {
        let signal = self.next_signal();
        let info = self.take_signal(bit(signal)).expect("it is pending");
        self.process().signals.ignores(signal) || self.act_on(signal, info)
    }

    fn act_on(&mut self, signal: i32, info: Info) -> bool {
        let action = self.process().signals.actions[signal as usize];
        let is_handled = action[0] != DEFAULT && self.enter_handler(signal, info, action).is_ok();
        if !is_handled {
            self.die_of(signal);
        }
        is_handled
    }

    fn die_of(&mut self, signal: i32) {
        // Rust's handler for a stack overflow turns SIGSEGV into SIGABRT.
        let origin = self
            .process_mut()
            .signals
            .origin
            .take()
            .filter(|it| it.0 == signal || signal == libc::SIGABRT);
        let stack = origin.map_or_else(|| self.detailed_stack(self.current), |(_, stack)| stack);
        self.end_process(self.current_process, End::Killed(signal, stack));
    }

    /// Whether a fault came from fetching an instruction that would have run, given the backstop.
    fn was_kept_from_running(&mut self, address: u64) -> bool {
        const INSTRUCTION_BYTES_MAX: u64 = 15;
        !crate::sys::traps::has_backstop()
            && address.wrapping_sub(self.thread().registers.rip) < INSTRUCTION_BYTES_MAX
            && self.memory().read::<u8>(address).is_ok()
    }

    pub(super) fn cannot_run(&mut self, what: &str) -> bool {
        self.halt_as_unsupported(what.into(), self.detailed_stack(self.current));
        false
    }

    /// Handles an instruction that the processor refused. Says whether the thread lives on.
    #[cold]
    pub(super) fn handle_fault(&mut self, signal: i32, code: i32, address: u64) -> bool {
        if let Some(runs_on) = (signal == libc::SIGILL).then(|| self.meet_trap()).flatten() {
            return runs_on;
        }
        match (signal == libc::SIGILL).then(|| self.land_in_patch()).flatten() {
            Some(Landing::GoOn(_)) => return true,
            Some(Landing::GoOnWaiting(_)) => {
                // A trap really takes as long as hundreds of preemption points. To charge that for
                // work would make the program slow, but a wait ends at the same time anyway.
                self.charge(256);
                return true;
            }
            Some(Landing::InsideAnInstruction) => {
                return self.cannot_run("a jump into the middle of an instruction");
            }
            None if self.has_run_a_copied_patch() => {
                return self.cannot_run("a copy of its own code");
            }
            None => {}
        }
        if signal == libc::SIGSEGV
            && let Some(given) = self.process_mut().memory.give_pages_on_demand(address)
        {
            return given.is_ok() || self.cannot_run(super::mmap::FOREIGN_ADDRESS);
        }
        let in_mapping =
            (signal == libc::SIGSEGV).then(|| self.fault_in_mapping(address)).flatten();
        let (signal, code) = match in_mapping {
            Some(MappingFault::Resolved) => return true,
            Some(MappingFault::NoPage) => (libc::SIGBUS, libc::BUS_ADRERR),
            Some(MappingFault::Unsupported(what)) => return self.cannot_run(what),
            None if signal == libc::SIGSEGV && self.was_kept_from_running(address) => {
                return self.cannot_run(
                    "code that was not rewritten, where its system calls cannot be trapped",
                );
            }
            None if self.memory().marks.dropped.contains(address) => {
                return self.cannot_run(OVER_CAPACITY);
            }
            // Whether such a page is really mapped, with no access, depends on earlier runs.
            None if signal == libc::SIGSEGV && self.memory().is_unmapped(address) => {
                (signal, SEGV_MAPERR)
            }
            None => (signal, code),
        };
        self.leave_stub();
        let stack = self.detailed_stack(self.current);
        let signals = &mut self.process_mut().signals;
        signals.origin = Some((signal, stack));
        signals.from_others &= !bit(signal);
        if self.thread().signals.mask & bit(signal) != 0 || self.process().signals.ignores(signal) {
            self.die_of(signal);
            return false;
        }
        self.act_on(signal, info(signal, code, address))
    }
}
