//! Code that the loader has not rewritten, such as a just-in-time compiler's.
//!
//! The backstop catches its system calls, but nothing makes the processor trap `rdrand` or an
//! approximation. So a page of it cannot run until it has been searched for their opcodes, and a
//! store to the page takes that right away again. A page that has one is *doubtful*, even if those
//! bytes are data or part of another instruction, since a jump may land anywhere. It never runs
//! freely: its instructions run from copies, or a step at a time.

use super::{Kernel, Running};
use crate::loader::{OPCODE_BYTES_MAX, asks_the_processor, opcodes_in};
use crate::memory::SOURCE_BYTES_MAX;
use crate::sys::PAGE;
use crate::sys::pages::Access;
use crate::sys::switch::{Exit, TRAP_FLAG};
use iced_x86::{Decoder, DecoderOptions, Instruction, Mnemonic, Register};

const INSTRUCTION_BYTES_MAX: usize = 15;
/// A step takes as long as many ordinary preemption points.
const STEP_WORK: u64 = 16;
/// So many copies count as one preemption point. They should take little simulated time, as other code does.
const COPIES_PER_POINT: u32 = 16;

impl Kernel {
    /// The instruction at an address. It is invalid if it cannot be read.
    pub(super) fn instruction_at(&self, address: u64) -> Instruction {
        let bytes = (address..)
            .take(INSTRUCTION_BYTES_MAX)
            .map_while(|at| self.memory().read::<u8>(at).ok());
        Decoder::with_ip(64, &Vec::from_iter(bytes), address, DecoderOptions::NONE).decode()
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
        while let Exit::Fault { signal: libc::SIGSEGV, address, is_fetch, .. } = exit
            && crate::sys::traps::has_backstop()
            && crate::sys::is_guest_address(address)
        {
            let (page, rip) = (address / PAGE * PAGE, self.thread().registers.rip);
            exit = if is_fetch && self.memory().may_run(page) {
                if !self.memory().is_doubtful(page) {
                    let is_doubtful = self.has_opcode(page);
                    self.process_mut().memory.guard_code(page, is_doubtful);
                }
                let must_check = self.memory().is_doubtful(page);
                if must_check && self.use_slice(1) { self.run_doubtful() } else { Exit::Countdown }
            } else if !is_fetch && self.memory().access_at(page) == Access::Guarded {
                self.process_mut().memory.unprotect(page..page + PAGE);
                // Code that stores to its own page would otherwise take turns with the two faults.
                let is_own = (rip / PAGE..=(self.instruction_at(rip).next_ip() - 1) / PAGE)
                    .contains(&(page / PAGE));
                if is_own { self.step() } else { Exit::Countdown }
            } else {
                break;
            };
        }
        exit
    }

    /// Runs an instruction, and then more for as long as they are on doubtful pages.
    fn run_doubtful(&mut self) -> Exit {
        loop {
            for _ in 0..COPIES_PER_POINT {
                let exit = self.run_copy().unwrap_or_else(|| self.step());
                let page = self.thread().registers.rip / PAGE * PAGE;
                if exit != Exit::Countdown || !self.memory().is_doubtful(page) {
                    return exit;
                }
            }
            if !self.use_slice(1) {
                return Exit::Countdown;
            }
        }
    }

    /// Runs the next few instructions from a copy, if the first can be copied.
    fn run_copy(&mut self) -> Option<Exit> {
        let (rip, mut bytes) = (self.thread().registers.rip, [0; SOURCE_BYTES_MAX]);
        let on_page = (PAGE - rip % PAGE) as usize;
        let mut length = on_page.min(SOURCE_BYTES_MAX);
        // The next page may not be guarded, so an instruction that reaches into it is copied alone.
        if on_page < INSTRUCTION_BYTES_MAX && self.memory().may_run(rip + on_page as u64) {
            length = length.max(self.instruction_at(rip).len());
        }
        let source = &mut bytes[..length];
        self.memory().read_bytes(rip, source).ok()?;
        self.thread().registers.rip = self.arena.copy_of(rip, source)?;
        let (exit, stopped_at) = (self.run_guest(), self.thread().registers.rip);
        if let Some(origin) = self.arena.origin_of(stopped_at) {
            let (spare, registers) = (self.arena.processor.spare(), &mut self.thread().registers);
            registers.rip = origin.address;
            match origin.borrowed {
                Some(Register::RSI) => registers.rsi = spare,
                Some(_) => registers.rdi = spare,
                None => {}
            }
            // Some signals give the instruction's own address.
            if let Exit::Fault { signal, code, address, is_fetch } = exit
                && address == stopped_at
            {
                return Some(Exit::Fault { signal, code, address: origin.address, is_fetch });
            }
        }
        Some(exit)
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
        self.charge(STEP_WORK);
        match exit {
            Exit::Fault { signal: libc::SIGTRAP, code: libc::TRAP_TRACE, .. } => Exit::Countdown,
            other => other,
        }
    }
}
