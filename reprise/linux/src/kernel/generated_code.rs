//! Code that the loader has not rewritten, such as a just-in-time compiler's.
//!
//! The backstop catches its system calls, but nothing makes the processor trap `rdrand` or an
//! approximation. So a page of it cannot run until it has been searched for their opcodes, and a
//! store to the page takes that right away again. A page that has one is *doubtful*, even if those
//! bytes are data or part of another instruction, since a jump may land anywhere. It never runs
//! freely: its instructions run from copies, or a step at a time.
//!
//! Copies take no simulated time, and the scheduler never hears of them. So a run is the same
//! whichever of its harmless instructions run from copies.

use super::{Kernel, Running};
use crate::loader::{OPCODE_BYTES_MAX, asks_the_processor, opcodes_in};
use crate::memory::{Handling, SOURCE_BYTES_MAX};
use crate::sys::PAGE;
use crate::sys::pages::Access;
use crate::sys::switch::{Exit, TRAP_FLAG};
use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic, OpKind, Register};

const INSTRUCTION_BYTES_MAX: usize = 15;
/// A step takes as long as many ordinary preemption points.
const STEP_WORK: u64 = 16;

impl Kernel {
    /// The instruction at an address. It is invalid if it cannot be read.
    pub(super) fn instruction_at(&self, address: u64) -> Instruction {
        let bytes = (address..)
            .take(INSTRUCTION_BYTES_MAX)
            .map_while(|at| self.memory().read::<u8>(at).ok());
        Decoder::with_ip(64, &Vec::from_iter(bytes), address, DecoderOptions::NONE).decode()
    }

    /// The memory that an instruction names, if the current thread is about to run it.
    pub(super) fn address_used_by(&self, instruction: &Instruction) -> Option<u64> {
        let operand = instruction.op_kinds().position(|kind| kind == OpKind::Memory)?;
        let registers = &self.threads[self.current].registers;
        instruction.virtual_address(operand as u32, 0, |register, _, _| match register {
            Register::FS => Some(registers.fs),
            _ if register.is_segment_register() => Some(0),
            _ => registers.by_number().get(register.number()).copied(),
        })
    }

    /// An opcode that lies across two pages is found with whichever of them is searched later.
    fn has_opcode(&self, page: u64) -> bool {
        const MARGIN: usize = OPCODE_BYTES_MAX - 1;
        let mut bytes = [0; MARGIN + PAGE as usize + MARGIN];
        let (before, rest) = bytes.split_at_mut(MARGIN);
        let (own, after) = rest.split_at_mut(PAGE as usize);
        for (at, part) in [(page - MARGIN as u64, before), (page, own), (page + PAGE, after)] {
            // What cannot be read cannot run.
            let _ = self.memory().read_bytes(at, part);
        }
        opcodes_in(&bytes).any(|it| it.end > MARGIN && it.start < MARGIN + PAGE as usize)
    }
}

impl Running<'_> {
    /// Deals with the faults that come from guarding such code, and gives any other exit back.
    /// [`Exit::Countdown`] means that the thread can simply go on.
    #[cold]
    pub(super) fn run_generated_code(&mut self, mut exit: Exit) -> Exit {
        loop {
            let (page, is_fetch) = match exit {
                Exit::Unlinked => {
                    exit = match self.enter_copy(Self::handling_of) {
                        Some(()) => {
                            let exit = self.run_guest();
                            self.leave_copy(exit)
                        }
                        None => self.step(),
                    };
                    continue;
                }
                Exit::Fault { signal: libc::SIGSEGV, address, is_fetch, .. }
                    if crate::sys::traps::has_backstop()
                        && crate::sys::is_guest_address(address) =>
                {
                    (address / PAGE * PAGE, is_fetch)
                }
                _ => return exit,
            };
            let rip = self.thread().registers.rip;
            exit = if is_fetch && self.memory().may_run(page) {
                self.search(page);
                self.process_mut().memory.count_fetch_fault();
                if self.memory().is_doubtful(page) { Exit::Unlinked } else { self.run_guest() }
            } else if !is_fetch && self.memory().access_at(page) == Access::Guarded {
                self.process_mut().memory.unprotect(page..page + PAGE);
                // Code that stores to its own page would otherwise take turns with the two faults.
                let is_own = (rip / PAGE..=(self.instruction_at(rip).next_ip() - 1) / PAGE)
                    .contains(&(page / PAGE));
                if is_own { self.step() } else { Exit::Countdown }
            } else {
                return exit;
            };
        }
    }

    fn search(&mut self, page: u64) {
        if !self.memory().is_doubtful(page) {
            let is_doubtful = self.has_opcode(page);
            self.process_mut().memory.guard_code(page, is_doubtful);
        }
    }

    /// Also guards the page, if it holds generated code, so that no copy outlives a change.
    fn handling_of(&mut self, page: u64) -> Handling {
        if self.memory().is_settled_code(page) {
            // A copy would not have the debugger's breakpoints.
            let is_copied = self.memory().faults_often() && !crate::sys::debugger::is_attached();
            return if is_copied { Handling::Harmless } else { Handling::InPlace };
        } else if !self.memory().may_run(page) {
            return Handling::InPlace;
        } else if !self.memory().is_guarded(page) {
            self.search(page);
        }
        if self.memory().is_doubtful(page) { Handling::Doubtful } else { Handling::Harmless }
    }

    /// The same for a thread that is being watched.
    pub(super) fn handling_if_watched(&mut self, page: u64) -> Handling {
        let can_be_copied = self.memory().is_settled_code(page)
            || crate::sys::traps::has_backstop() && self.handling_of(page) != Handling::InPlace;
        if can_be_copied { Handling::Watched } else { Handling::InPlace }
    }

    /// Sends the thread to a copy, unless its next instruction needs one and cannot be copied.
    pub(super) fn enter_copy(&mut self, handling_of: fn(&mut Self, u64) -> Handling) -> Option<()> {
        let (rip, mut bytes) = (self.thread().registers.rip, [0; SOURCE_BYTES_MAX]);
        let (on_page, mut handling) =
            ((PAGE - rip % PAGE) as usize, handling_of(self, rip / PAGE * PAGE));
        let mut length = on_page.min(SOURCE_BYTES_MAX);
        // An instruction that reaches into the next page is copied alone.
        if on_page < INSTRUCTION_BYTES_MAX
            && (handling != Handling::InPlace || self.memory().may_run(rip / PAGE * PAGE))
            && let whole = self.instruction_at(rip).len()
            && whole > on_page
        {
            length = whole;
            handling = match (handling, handling_of(self, rip + on_page as u64)) {
                (Handling::Doubtful | Handling::Watched, Handling::InPlace) => return None,
                (own, Handling::Harmless) => own,
                (_, next) => next,
            };
        }
        let source = &mut bytes[..if handling == Handling::InPlace { 0 } else { length }];
        self.memory().read_bytes(rip, source).ok()?;
        let Kernel { threads, processes, current, current_process, .. } = &mut *self.kernel;
        let registers = &mut threads[*current].registers;
        processes[*current_process].memory.enter_copy(registers, source, handling)
    }

    /// Moves the thread from a copy to the code for which that stands, and its exit with it.
    pub(super) fn leave_copy(&mut self, exit: Exit) -> Exit {
        let stopped_at = self.thread().registers.rip;
        let Some(origin) = self.arena.origin_of(stopped_at) else { return exit };
        let (spare, registers) = (self.arena.processor.spare(), &mut self.thread().registers);
        registers.rip = origin.address;
        match origin.borrowed {
            Some(Register::RSI) => registers.rsi = spare,
            Some(_) => registers.rdi = spare,
            None => {}
        }
        match exit {
            // Some signals give the instruction's own address.
            Exit::Fault { signal, code, address, is_fetch } if address == stopped_at => {
                Exit::Fault { signal, code, address: origin.address, is_fetch }
            }
            Exit::Syscall => {
                (registers.rcx, registers.r11) = (origin.address, origin.address);
                exit
            }
            _ => exit,
        }
    }

    /// Runs one instruction where it is.
    fn step(&mut self) -> Exit {
        let rip = self.thread().registers.rip;
        let instruction = self.instruction_at(rip);
        if instruction.mnemonic() == Mnemonic::Cpuid {
            self.thread().registers.rip = instruction.next_ip();
            return Exit::Cpuid;
        } else if asks_the_processor(&instruction) {
            return Exit::Unportable;
        }
        // An instruction that is cut short needs the next page.
        let length =
            if instruction.is_invalid() { INSTRUCTION_BYTES_MAX } else { instruction.len() };
        let mut pages = Vec::from([rip, rip + length as u64 - 1].map(|at| at / PAGE * PAGE));
        pages.dedup();
        pages.retain(|&page| self.memory().may_run(page) && !self.memory().is_rewritten(page));

        pages.iter().for_each(|&page| self.memory().open_for_stepping(page, true));
        self.thread().registers.flags |= TRAP_FLAG;
        let exit = self.run_guest();
        pages.iter().for_each(|&page| self.memory().open_for_stepping(page, false));
        self.use_slice(STEP_WORK);
        match exit {
            Exit::Fault { signal: libc::SIGTRAP, code: libc::TRAP_TRACE, .. } => Exit::Countdown,
            other => other,
        }
    }
}
