//! Code that the loader has not rewritten, such as a just-in-time compiler's.
//!
//! The backstop catches its system calls, but nothing makes the processor trap `rdrand` or an
//! approximation. So a page of it cannot run until it has been searched for those, and a store to
//! the page takes that right away again. One that is surely code gets a breakpoint. If it might be
//! data, which must not change, its page runs an instruction at a time.

use super::{Kernel, Running};
use crate::loader::is_unportable;
use crate::memory::Purpose;
use crate::sys::PAGE;
use crate::sys::pages::Access;
use crate::sys::switch::{Exit, TRAP_FLAG};
use iced_x86::{Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic};

const INSTRUCTION_BYTES_MAX: usize = 15;
/// Decoding that starts in the middle of an instruction has found its footing after so many bytes.
const LEAD_BYTES: usize = 32;
/// Data hardly ever reads as so many common instructions in a row.
const RUN_MIN: usize = 8;
/// A step takes as long as many ordinary preemption points.
const STEP_WORK: u64 = 16;

fn asks_the_processor(instruction: &Instruction) -> bool {
    instruction.mnemonic() == Mnemonic::Cpuid || is_unportable(instruction.mnemonic())
}

/// Whether these bytes could be the opcode of such an instruction.
fn may_ask(bytes: &[u8]) -> bool {
    matches!(
        bytes,
        [0x0f, 0x01 | 0x52 | 0x53 | 0xa2 | 0xc7, ..]
            | [0xd9, 0xf0..=0xff, ..]
            | [0xc5, _, 0x52 | 0x53, ..]
            | [0xc4, _, _, 0x52 | 0x53, ..]
    )
}

fn decode(bytes: &[u8], start: usize) -> impl Iterator<Item = Instruction> {
    Decoder::with_ip(64, &bytes[start..], start as u64, DecoderOptions::NONE).into_iter()
}

/// The instructions of that kind that code meets if it runs straight on from `entry`, or from some way before a
/// likely opcode. Most likely opcodes are only parts of other instructions.
fn search(bytes: &[u8], entry: usize) -> Vec<Instruction> {
    let goes_on = |it: &Instruction| {
        matches!(it.flow_control(), FlowControl::Next | FlowControl::ConditionalBranch)
    };
    let mut found =
        Vec::from_iter(decode(bytes, entry).take_while(goes_on).filter(asks_the_processor));
    for at in (0..bytes.len()).filter(|&at| may_ask(&bytes[at..])) {
        let meet = |start: usize| {
            decode(bytes, start).find(|it| it.next_ip() > at as u64).filter(asks_the_processor)
        };

        if let Some(known) = reached_through_code(bytes, at) {
            found.extend(Some(known).filter(asks_the_processor));
        } else {
            // A few of these starts never find their footing.
            let starts = at.saturating_sub(LEAD_BYTES)..=at.saturating_sub(LEAD_BYTES / 2);
            let met = Vec::from_iter(starts.clone().filter_map(meet));
            if 4 * met.len() >= starts.count() {
                found.extend(met.into_iter().filter(|it| !is_surely_data(bytes, it)));
            }
        }
    }
    // A start that falls among an instruction's prefixes finds it again, without them.
    found.sort_by_key(|it| (it.next_ip(), it.ip()));
    found.dedup_by_key(|it| it.next_ip());

    found
}

/// Whether running on from an instruction would soon reach zeros or one that no program can run, or
/// would leave a result of the x87 unused. A compiler keeps its own tables beside its code.
fn is_surely_data(bytes: &[u8], found: &Instruction) -> bool {
    let is_x87 = |it: &Instruction| {
        matches!(bytes[it.ip() as usize..], [0xd8..=0xdf, ..] | [0x40..=0x4f, 0xd8..=0xdf, ..])
    };
    let mut next = decode(bytes, found.next_ip() as usize).take(4);
    if is_x87(found) && !next.any(|it| is_x87(&it) || it.mnemonic() == Mnemonic::Ret) {
        return true;
    }
    let straight_on = decode(bytes, found.ip() as usize).take(32);
    let mut straight_on =
        straight_on.take_while(|it| it.is_invalid() || it.flow_control() == FlowControl::Next);
    straight_on.any(|it| {
        it.is_invalid() || it.is_privileged() || bytes[it.ip() as usize..].starts_with(&[0, 0])
    })
}

fn is_common(it: &Instruction) -> bool {
    use Mnemonic::*;
    let has_bytes = it.op0_register().is_gpr8() || it.memory_size().size() == 1;
    let is_plain =
        matches!(
            it.mnemonic(),
            Add | And | Cmp | Lea | Mov | Nop | Or | Sar | Shl | Shr | Sub | Test | Xor
        ) || matches!(it.mnemonic(), Call | Jmp | Leave | Pop | Popfq | Push | Pushfq | Ret);
    is_plain && !has_bytes
        || it.op0_register().is_xmm()
        || it.op1_register().is_xmm()
        || it.is_jcc_short_or_near()
        || asks_the_processor(it)
}

/// The instruction that holds a byte, if a long run of common ones leads to it.
fn reached_through_code(bytes: &[u8], at: usize) -> Option<Instruction> {
    (at.saturating_sub(RUN_MIN * INSTRUCTION_BYTES_MAX)..at).find_map(|start| {
        let mut run = decode(bytes, start).take_while(is_common).enumerate();
        run.find(|(_, it)| it.next_ip() > at as u64).filter(|it| it.0 >= RUN_MIN).map(|it| it.1)
    })
}

fn is_surely_code(bytes: &[u8], found: &Instruction) -> bool {
    let at = found.ip() as usize;
    reached_through_code(bytes, at).is_some_and(|it| it.ip() == found.ip())
        && decode(bytes, at).take(RUN_MIN).filter(is_common).count() == RUN_MIN
}

impl Kernel {
    /// The instruction at an address. It is invalid if it cannot be read.
    pub(super) fn instruction_at(&self, address: u64) -> Instruction {
        let bytes = (address..)
            .take(INSTRUCTION_BYTES_MAX)
            .map_while(|at| self.memory().read::<u8>(at).ok());
        Decoder::with_ip(64, &Vec::from_iter(bytes), address, DecoderOptions::NONE).decode()
    }

    /// The breakpoints with which a page can run freely, if there are such.
    fn breakpoints_for(&self, page: u64, entry: u64) -> Option<Vec<u64>> {
        const MARGIN: u64 = 128;
        let (memory, mut bytes, range) = (self.memory(), Vec::new(), page..page + PAGE);
        // A file's code gets here only if the loader has doubts about it.
        if memory.has_constants_in(&range) {
            return None;
        }
        let has_margin = memory.append(page - MARGIN, MARGIN as usize, &mut bytes).is_ok();
        let start = if has_margin { page - MARGIN } else { page };
        memory.append(page, PAGE as usize, &mut bytes).ok()?;
        let _ = memory.append(range.end, MARGIN as usize, &mut bytes);
        let found = search(&bytes, entry.saturating_sub(start) as usize).into_iter();
        let found = found.filter(|it| start + it.next_ip() > page && start + it.ip() < range.end);
        let may_change = memory.has_pages_for(Purpose::Data, range.clone());
        found
            .map(|it| {
                Some(start + it.ip())
                    .filter(|&at| may_change && at >= page && is_surely_code(&bytes, &it))
            })
            .collect()
    }
}

impl Running<'_> {
    /// Deals with the faults that come from guarding such code, and gives any other exit back.
    /// [`Exit::Countdown`] means that the thread can simply go on.
    #[cold]
    pub(super) fn run_generated_code(&mut self, mut exit: Exit) -> Exit {
        while let Exit::Fault {
            signal: signal @ (libc::SIGSEGV | libc::SIGILL),
            address,
            is_fetch,
            ..
        } = exit
            && crate::sys::traps::has_backstop()
            && crate::sys::is_guest_address(address)
        {
            let (page, rip) = (address / PAGE * PAGE, self.thread().registers.rip);
            exit = if signal == libc::SIGILL {
                if !self.process_mut().memory.remove_breakpoints(page) {
                    break;
                }
                self.step_while(|_| false)
            } else if is_fetch && self.memory().may_run(page) {
                self.process_mut().memory.remove_breakpoints(page);
                if let Some(breakpoints) = self.breakpoints_for(page, rip) {
                    self.process_mut().memory.let_run(page, &breakpoints);
                    Exit::Countdown
                } else {
                    self.step_while(|rip| rip / PAGE * PAGE == page)
                }
            } else if !is_fetch && self.memory().access_at(page) == Access::Guarded {
                self.process_mut().memory.unprotect(page..page + PAGE);
                // Code that stores to its own page would otherwise take turns with the two faults.
                let is_own = (rip / PAGE..=(self.instruction_at(rip).next_ip() - 1) / PAGE)
                    .contains(&(page / PAGE));
                if is_own { self.step_while(|_| false) } else { Exit::Countdown }
            } else {
                break;
            };
        }
        exit
    }

    /// Runs one instruction, and then more for as long as their addresses are wanted.
    fn step_while(&mut self, is_wanted: impl Fn(u64) -> bool) -> Exit {
        let mut opened = Vec::new();
        let exit = loop {
            let rip = self.thread().registers.rip;
            let instruction = self.instruction_at(rip);
            if instruction.mnemonic() == Mnemonic::Cpuid {
                self.thread().registers.rip = instruction.next_ip();
                break Exit::Cpuid;
            } else if asks_the_processor(&instruction) {
                break Exit::Unportable;
            }
            // An instruction that is cut short needs the next page.
            let length =
                if instruction.is_invalid() { INSTRUCTION_BYTES_MAX } else { instruction.len() };
            for page in [rip, rip + length as u64 - 1].map(|at| at / PAGE * PAGE) {
                if !opened.contains(&page)
                    && self.memory().may_run(page)
                    && !self.memory().is_rewritten(page)
                {
                    self.memory().open_for_stepping(page, true);
                    opened.push(page);
                }
            }
            self.thread().registers.flags |= TRAP_FLAG;
            match self.run_guest() {
                Exit::Fault { signal: libc::SIGTRAP, code: libc::TRAP_TRACE, .. } => {}
                other => break other,
            }
            if !self.use_slice(STEP_WORK) || !is_wanted(self.thread().registers.rip) {
                break Exit::Countdown;
            }
        };
        opened.into_iter().for_each(|page| self.memory().open_for_stepping(page, false));
        exit
    }
}
