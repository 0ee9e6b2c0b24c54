//! The virtual processor. Programs choose their code by what `cpuid` says, so it says the same on
//! every machine: a Westmere, with SSE4.2 and AES, and without AVX or `rdrand`.

use crate::LoadError;
use crate::sys::switch::Registers;

/// Makes sure that the real processor has all that the virtual one offers.
pub(crate) fn check_processor() -> Result<(), LoadError> {
    macro_rules! require {
        ($($feature:tt)*) => {$(
            if !is_x86_feature_detected!($feature) {
                return Err(LoadError::OldProcessor($feature));
            }
        )*};
    }
    require!("ssse3" "sse4.2" "popcnt" "cmpxchg16b" "aes" "pclmulqdq");
    Ok(())
}

pub(super) fn answer(registers: &mut Registers) {
    let text =
        |letters: &[u8]| u32::from_le_bytes([letters[0], letters[1], letters[2], letters[3]]);
    // The type and level, then ways and line size, then sets.
    let cache =
        |kind: u32, ways: u32, sets: u32| [0x100 | kind, (ways - 1) << 22 | 63, sets - 1, 0];
    let values = match (registers.rax as u32, registers.rcx as u32) {
        (0, _) => [7, text(b"Genu"), text(b"ntel"), text(b"ineI")],
        // SSE3, PCLMULQDQ, SSSE3, CMPXCHG16B, SSE4.1, SSE4.2, POPCNT and AES, and the x86-64 basics.
        (1, _) => [0x0002_06c2, 0x0000_0800, 0x0298_2203, 0x078b_fbff],
        // Caches are described by leaf 4.
        (2, _) => [0x0000_ff01, 0, 0, 0],
        (4, 0) => cache(0x21, 8, 64),
        (4, 1) => cache(0x22, 8, 64),
        (4, 2) => cache(0x43, 8, 512),
        (4, 3) => cache(0x63, 16, 8192),
        // `rep movsb` is fast.
        (7, 0) => [0, 1 << 9, 0, 0],
        (0x8000_0000, _) => [0x8000_0008, 0, 0, 0],
        // LAHF, and then SYSCALL, NX, RDTSCP and 64-bit mode.
        (0x8000_0001, _) => [0, 0, 1, 0x2810_0800],
        (leaf @ 0x8000_0002..=0x8000_0004, _) => {
            let name = b"reprise virtual processor @ 1.00GHz\0\0\0\0\0\0\0\0\0\0\0\0\0";
            [0, 4, 8, 12].map(|at| text(&name[(leaf - 0x8000_0002) as usize * 16 + at..]))
        }
        (0x8000_0006, _) => [0, 0, 0x0100_6040, 0],
        (0x8000_0008, _) => [0x3028, 0, 0, 0],
        _ => [0; 4],
    };
    [registers.rax, registers.rbx, registers.rcx, registers.rdx] = values.map(u64::from);
}
