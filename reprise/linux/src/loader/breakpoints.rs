//! Finds where a trap must go to stop a thread before a named instruction.

use super::Executable;
use super::elf::Elf;
use super::functions::Function;
use crate::memory::may_access_shared_memory;
use iced_x86::{Decoder, DecoderOptions, Instruction};
use reprise_host::StallSite;
use std::sync::atomic::Ordering::Relaxed;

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
                let any_access = |start: u64| {
                    let mut accesses = self.instructions_around(start);
                    accesses.retain(may_access_shared_memory);
                    accesses.get(luck.checked_rem(accesses.len() as u64)? as usize).copied()
                };
                self.sites_named(name, 0).into_iter().filter_map(any_access).collect()
            }
            StallSite::Call(..) | StallSite::AnyCall => Vec::new(),
        };
        let traps = instructions.iter().filter_map(|instruction| self.runs_at(instruction.ip()));
        let is_plain_code = |&address: &u64| self.is_stub(address) || self.is_plain_code(address);
        traps.filter(is_plain_code).collect()
    }

    /// Those of the function at an address. A trap must be at the start of one, or would make it another.
    fn instructions_around(&self, address: u64) -> Vec<Instruction> {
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
