//! The addresses that control is likely to reach other than by falling through. A jump to a stub may
//! cover several instructions, but only the first of them should be such an address.
//!
//! A missed target costs a trap each time that it is jumped to, so anything that looks like a
//! target counts as one.

use super::elf::{Elf, Layout};
use iced_x86::{Code, Decoder, DecoderOptions, FlowControl, Instruction, Mnemonic};
use object::{Object, ObjectSymbol, SymbolKind};
use std::collections::BTreeSet;
use std::ops::Range;

pub(super) struct Targets {
    code: Range<u64>,
    bits: Vec<u64>,
    /// Likewise a bit for each address, which says whether an instruction starts there.
    starts: Vec<u64>,
    /// Likewise, whether another piece of code jumps there or calls it.
    entered: Vec<u64>,
    /// The addresses that an instruction jumps to or computes, or that a relocation gives, in order.
    pub entries: Vec<u64>,
    /// The addresses within the code that some instruction loads from or computes.
    pub operands: BTreeSet<u64>,
    /// Those of them that the file's data gives.
    pub pointers: BTreeSet<u64>,
    /// Those that are surely data: an instruction loads from there, or a symbol says so.
    pub data: BTreeSet<u64>,
}

impl Targets {
    /// `pieces` are the ranges that hold instructions, in order.
    pub fn find(memory: &Layout, pieces: &[Range<u64>], is_fixed: bool) -> Targets {
        let code = pieces.first().map_or(0, |it| it.start)..pieces.last().map_or(0, |it| it.end);
        let bits = vec![0; (code.end - code.start) as usize / 64 + 1];
        let mut targets = Targets {
            starts: bits.clone(),
            entered: bits.clone(),
            bits,
            code,
            entries: Vec::new(),
            operands: BTreeSet::new(),
            pointers: BTreeSet::new(),
            data: BTreeSet::new(),
        };
        let (mut tables, mut instruction) = (BTreeSet::new(), Instruction::default());
        for piece in pieces {
            targets.insert(piece.start);
            let mut decoder =
                Decoder::with_ip(64, memory.get(piece), piece.start, DecoderOptions::NONE);
            while decoder.can_decode() {
                decoder.decode_out(&mut instruction);
                let offset = instruction.ip() - targets.code.start;
                targets.starts[offset as usize / 64] |= 1 << (offset % 64);
                let target = instruction.near_branch_target();
                if targets.insert(target) {
                    targets.entries.push(target);
                    let offset = target - targets.code.start;
                    targets.entered[offset as usize / 64] |=
                        u64::from(!piece.contains(&target)) << (offset % 64);
                }
                // Calls return to the next instruction, and exceptions land after calls and jumps.
                let falls_through = instruction.mnemonic() == Mnemonic::Syscall
                    || matches!(
                        instruction.flow_control(),
                        FlowControl::Next | FlowControl::ConditionalBranch
                    );
                if !falls_through {
                    targets.insert(instruction.next_ip());
                }
                if targets.code.contains(&instruction.memory_displacement64())
                    && (is_fixed || instruction.is_ip_rel_memory_operand())
                {
                    targets.operands.insert(instruction.memory_displacement64());
                    if instruction.is_ip_rel_memory_operand()
                        && instruction.mnemonic() != Mnemonic::Lea
                    {
                        targets.data.insert(instruction.memory_displacement64());
                    }
                }
                if is_fixed
                    && instruction.code() == Code::Mov_r32_imm32
                    && targets.code.contains(&instruction.immediate(1))
                {
                    targets.operands.insert(instruction.immediate(1));
                    targets.entries.push(instruction.immediate(1));
                }
                if instruction.mnemonic() == Mnemonic::Lea && instruction.is_ip_rel_memory_operand()
                {
                    tables.insert(instruction.ip_rel_memory_address());
                }
            }
        }

        targets.entries.extend(&tables);

        // An address that code computes may be a label, or a jump table of 32-bit offsets.
        let ends = tables.iter().copied().skip(1).chain([u64::MAX]);
        for (&table, end) in tables.iter().zip(ends) {
            targets.insert(table);
            let entries = memory.at(table).as_chunks().0.iter().take(((end - table) / 4) as usize);
            for &entry in entries {
                if !targets.insert(table.wrapping_add_signed(i32::from_le_bytes(entry).into())) {
                    break;
                }
            }
        }
        // Other jump tables, and relocations, hold whole addresses.
        for &word in memory.bytes.as_chunks().0 {
            targets.insert(u64::from_le_bytes(word));
        }
        targets
    }

    /// Adds to the operands the addresses that the file's data points to, or that it calls data.
    pub fn note_pointers(&mut self, elf: &Elf, memory: &Layout) {
        let relocated =
            elf.file.dynamic_relocations().into_iter().flatten().map(|(_, it)| it.addend() as u64);
        let relocated = Vec::from_iter(relocated);
        self.entries.extend(&relocated);
        self.entries.sort_unstable();
        let symbols = elf.file.symbols().chain(elf.file.dynamic_symbols());
        let named = symbols.filter(|it| it.kind() == SymbolKind::Data).map(|it| it.address());
        // Without a fixed address a pointer must be relocated, so it is in writable data.
        let data = memory.at(if elf.is_fixed {
            self.code.end.next_multiple_of(8)
        } else {
            elf.writable.start
        });
        let words = data.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word));
        self.pointers =
            relocated.into_iter().chain(words).filter(|it| self.code.contains(it)).collect();
        self.data.extend(named.filter(|it| self.code.contains(it)));
        self.operands.extend(self.data.iter().chain(&self.pointers));
    }

    /// Says whether the address is within the code.
    fn insert(&mut self, address: u64) -> bool {
        let (is_code, offset) =
            (self.code.contains(&address), address.wrapping_sub(self.code.start));
        if is_code {
            self.bits[offset as usize / 64] |= 1 << (offset % 64);
        }
        is_code
    }

    pub fn has_entry_in(&self, range: Range<u64>) -> bool {
        self.entries
            .get(self.entries.partition_point(|&it| it < range.start))
            .is_some_and(|it| range.contains(it))
    }

    /// Whether an address is within the code, and yet no instruction is known to start there.
    pub fn is_between_instructions(&self, address: u64) -> bool {
        let offset = address.wrapping_sub(self.code.start);
        self.code.contains(&address) && self.starts[offset as usize / 64] & 1 << (offset % 64) == 0
    }

    /// Whether another piece of code jumps to an address, or calls it.
    pub fn is_entered_from_outside(&self, address: u64) -> bool {
        let offset = address - self.code.start;
        self.entered[offset as usize / 64] & 1 << (offset % 64) != 0
    }

    pub fn contains(&self, address: u64) -> bool {
        let offset = address - self.code.start;
        self.bits[offset as usize / 64] & 1 << (offset % 64) != 0
    }
}
