//! Describes functions so that those of two builds can be compared, with or without symbols.

use super::Executable;
use super::elf::Elf;
use crate::memory::may_access_shared_memory;
use iced_x86::{Decoder, DecoderOptions, FlowControl, Instruction, OpKind};
use reprise_host::FunctionShape;
use std::collections::BTreeSet;
use std::ops::Range;
use xxhash_rust::xxh3::xxh3_64;

impl Executable {
    /// All its functions. Only those with the `detailed` shapes have their sites listed.
    pub fn function_shapes(
        &self,
        file_number: usize,
        detailed: &BTreeSet<u64>,
    ) -> Vec<FunctionShape> {
        let elf = Elf::parse(self.original).expect("it has been loaded");
        let describe = |code: &Range<u64>| {
            let shape = self.shape_of(code, elf.bytes_at(code)?);
            let sites = if detailed.contains(&shape) { self.sites_in(code) } else { Vec::new() };
            Some(FunctionShape {
                file: self.name.clone(),
                file_number,
                code: code.clone(),
                shape,
                sites,
            })
        };
        self.functions.0.iter().filter_map(|function| describe(&function.range)).collect()
    }

    /// A hash of a function's code, less the addresses of all that lies outside it.
    fn shape_of(&self, code: &Range<u64>, bytes: &[u8]) -> u64 {
        let mut masked = bytes.to_vec();
        let mut decoder = Decoder::with_ip(64, bytes, code.start, DecoderOptions::NONE);
        let is_address = |value: u64| self.is_fixed && self.span.contains(&value);
        while decoder.can_decode() {
            let (start, instruction) = (decoder.position(), decoder.decode());
            let constants = decoder.get_constant_offsets(&instruction);
            let mut mask = |offset: usize, size: usize| masked[start + offset..][..size].fill(0);
            if instruction.is_ip_rel_memory_operand()
                || is_address(instruction.memory_displacement64())
            {
                mask(constants.displacement_offset(), constants.displacement_size());
            }
            let mut immediates =
                (0..instruction.op_count()).flat_map(|place| instruction.try_immediate(place));
            if jumps_out(&instruction, code) || immediates.any(is_address) {
                mask(constants.immediate_offset(), constants.immediate_size());
            }
        }
        xxh3_64(&masked)
    }

    /// A place just before each access, call and return. A stall anywhere else in the function has the
    /// same effect as one of those.
    fn sites_in(&self, code: &Range<u64>) -> Vec<u64> {
        let (mut sites, mut latest) = (Vec::new(), None);
        for instruction in self.instructions_around(code.start) {
            if self.trap_for(instruction.ip()).is_some() {
                latest = Some(instruction.ip());
            }
            let is_local = matches!(
                instruction.flow_control(),
                FlowControl::Next
                    | FlowControl::ConditionalBranch
                    | FlowControl::UnconditionalBranch
            );
            if !is_local || jumps_out(&instruction, code) || may_access_shared_memory(&instruction)
            {
                sites.extend(latest.take());
            }
        }
        sites
    }
}

/// Whether it is a direct call or jump to code outside its own function.
fn jumps_out(instruction: &Instruction, code: &Range<u64>) -> bool {
    instruction.op0_kind() == OpKind::NearBranch64 && !code.contains(&instruction.near_branch64())
}
