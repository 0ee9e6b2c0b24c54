//! Makes a run stop at an instruction whose result depends on the processor, such as `rcpps`.
//!
//! Both runs of a seed share a processor, so comparing them would show nothing. Many libraries hold
//! such instructions on paths that never run, so the build cannot simply be refused.

use super::cpuid::ANSWER;
use super::functions::Function;
use iced_x86::Mnemonic;
use reprise_plan::protocol::UNPORTABLE_OPCODE;

const UNPORTABLE: &[Mnemonic] = &reprise_plan::unportable_instructions!(Mnemonic);
const NO_OPERATION: u8 = 0x90;

/// Replaces each by an illegal instruction that says what was there.
pub fn trap(executable: &mut [u8], functions: &[Function]) {
    // The C library starts with `xgetbv` if it sees the real processor.
    if !functions.iter().any(|function| function.name == ANSWER) {
        return;
    }
    for function in functions {
        let numbered = function.decode(executable).into_iter().filter_map(|instruction| {
            Some((instruction, UNPORTABLE.iter().position(|it| *it == instruction.mnemonic())?))
        });
        for (instruction, number) in numbered.collect::<Vec<_>>() {
            let start = function.bytes.start + (instruction.ip() - function.address) as usize;
            let place = &mut executable[start..][..instruction.len()];
            place.fill(NO_OPERATION);
            place[..2].copy_from_slice(&[UNPORTABLE_OPCODE, number as u8]);
        }
    }
}

/// The name of the instruction that a build has reported by its number.
pub fn name(number: &str) -> Option<String> {
    Some(format!("{:?}", UNPORTABLE.get(number.parse::<usize>().ok()?)?).to_lowercase())
}
