//! The instructions that would show a program the real processor, and where they can hide.

use iced_x86::{Instruction, Mnemonic};

/// The longest of their opcodes, without prefixes.
pub(crate) const OPCODE_BYTES_MAX: usize = 4;

/// Approximations, which each processor makes in its own way, and what the virtual one lacks.
pub(super) fn is_unportable(mnemonic: Mnemonic) -> bool {
    reprise_host::unportable_instructions!(Mnemonic).contains(&mnemonic)
}

/// Those of them that the simulator carries out itself.
pub(crate) fn is_approximation(mnemonic: Mnemonic) -> bool {
    matches!(mnemonic, Mnemonic::Rcpps | Mnemonic::Rcpss | Mnemonic::Rsqrtps | Mnemonic::Rsqrtss)
}

pub(crate) fn asks_the_processor(instruction: &Instruction) -> bool {
    instruction.mnemonic() == Mnemonic::Cpuid || is_unportable(instruction.mnemonic())
}

/// Where the opcodes of such instructions lie in some bytes, however those are meant to be read.
pub(crate) fn opcodes_in(bytes: &[u8]) -> impl Iterator<Item = std::ops::Range<usize>> {
    (0..bytes.len()).filter_map(|at| {
        let length = match bytes[at..] {
            [0x0f, 0x52 | 0x53 | 0xa2, ..]
            | [0xd9, 0xf0..=0xf3 | 0xf9 | 0xfb | 0xfe | 0xff, ..] => 2,
            [0x0f, 0x01, 0xd0, ..] | [0x0f, 0xc7, 0xf0..=0xff, ..] => 3,
            [0xc5, kind, 0x52 | 0x53, ..] if kind & 1 == 0 => 3,
            [0xc4, map, kind, 0x52 | 0x53, ..] if map & 0x1f == 1 && kind & 1 == 0 => 4,
            _ => return None,
        };
        Some(at..at + length)
    })
}

#[test]
fn every_instruction_that_asks_the_processor_has_one_of_the_opcodes() {
    let starts: [&[u8]; 7] =
        [&[], &[0x0f], &[0xf3, 0x0f], &[0x66, 0x48, 0x0f], &[0xc5], &[0xc4, 0xe1], &[0xc4, 0x01]];
    for (start, pair) in starts.iter().flat_map(|it| (0..=u16::MAX).map(move |pair| (it, pair))) {
        let bytes = [start, &pair.to_le_bytes()[..], &[0; 8]].concat();
        let instruction = iced_x86::Decoder::new(64, &bytes, 0).decode();
        let is_found = opcodes_in(&bytes[..instruction.len()]).next().is_some();
        assert!(is_found || !asks_the_processor(&instruction), "{bytes:x?}");
    }
}
