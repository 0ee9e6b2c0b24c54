//! Finds where a trap must go to stop a thread before a named instruction.

use super::Executable;
use super::elf::Elf;
use super::functions::Function;
use crate::kernel::is_runtime;
use crate::memory::may_access_shared_memory;
use iced_x86::{Decoder, DecoderOptions, Instruction};
use reprise_host::StallSite;
use std::sync::atomic::Ordering::Relaxed;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const FUNCTIONS_PER_TRAP: usize = 256;
/// Many functions belong to a language's runtime, or use no memory.
const DRAWS_PER_TRAP: u64 = 16;

impl Executable {
    /// The addresses of such traps. There are none where a trap might change what the program does.
    pub fn breakpoints_at(&self, site: StallSite<'_>, luck: u64) -> Vec<u64> {
        let instructions: Vec<Instruction> = match site {
            StallSite::Instruction(name, offset) => {
                let with_byte = |address: u64| {
                    // An offset from an earlier build may lie beyond the end of its function.
                    let within =
                        if name == self.name { address } else { address.wrapping_sub(offset) };
                    self.instructions_around(within).into_iter().find(|own| address < own.next_ip())
                };
                self.sites_named(name, offset).into_iter().filter_map(with_byte).collect()
            }
            StallSite::Function(name) => {
                let starts = self.sites_named(name, 0).into_iter();
                starts.filter_map(|start| self.any_access(start, luck)).collect()
            }
            StallSite::AnyInstruction => self.accesses_anywhere(luck),
            StallSite::Call(..) | StallSite::AnyCall => Vec::new(),
        };
        instructions.iter().filter_map(|instruction| self.trap_for(instruction.ip())).collect()
    }

    /// Where the trap for the instruction at an original address goes, if it can have one.
    pub(super) fn trap_for(&self, address: u64) -> Option<u64> {
        self.runs_at(address).filter(|&trap| self.is_stub(trap) || self.is_plain_code(trap))
    }

    fn any_access(&self, function: u64, luck: u64) -> Option<Instruction> {
        let mut accesses = self.instructions_around(function);
        accesses.retain(may_access_shared_memory);
        accesses.get(luck.checked_rem(accesses.len() as u64)? as usize).copied()
    }

    /// Most of a large program never runs, so it gets more of them.
    fn accesses_anywhere(&self, luck: u64) -> Vec<Instruction> {
        let functions = &self.functions.0;
        let count = functions.len().div_ceil(FUNCTIONS_PER_TRAP);
        let drawn = (0..count as u64 * DRAWS_PER_TRAP).filter_map(|draw| {
            let luck = xxh3_64_with_seed(&draw.to_le_bytes(), luck);
            let start = functions[luck as usize % functions.len()].range.start;
            (!is_runtime(&self.name, &self.function_name(start))).then_some(())?;
            self.any_access(start, luck >> 32)
        });
        drawn.take(count).collect()
    }

    /// Those of the function at an address. A trap must be at the start of one, or would make it another.
    pub(super) fn instructions_around(&self, address: u64) -> Vec<Instruction> {
        let function = self.functions.at(address).filter(|function| function.stays_in_place);
        let decoder = function.and_then(|Function { range, .. }| {
            let code = Elf::parse(self.original).ok()?.bytes_at(range)?;
            Some(Decoder::with_ip(64, code, range.start, DecoderOptions::NONE))
        });
        decoder.into_iter().flatten().take_while(|instruction| !instruction.is_invalid()).collect()
    }

    fn is_plain_code(&self, address: u64) -> bool {
        self.rewritten_pages.iter().any(|pages| pages.contains(&address))
            && !self.doubtful_pages.contains(&(address / super::PAGE * super::PAGE))
            && !self.writable.contains(&address)
    }

    /// Notes that the program has read one of those traps as data.
    pub fn note_read_breakpoint(&self) {
        self.is_breakpoint_read.store(true, Relaxed);
    }

    pub fn is_breakpoint_read(&self) -> bool {
        self.is_breakpoint_read.load(Relaxed)
    }
}
