//! The processor that a build sees: a plain x86-64, with SSE2 and no later extension.
//!
//! Libraries, and the C library too, choose their code by what `cpuid` says. So after linking, the
//! driver moves each `cpuid` into a stub that calls [`reprise_cpuid`] in its place.

use std::arch::naked_asm;

/// The driver finds both by name.
#[used]
static KEPT: [extern "C" fn(); 2] = [reprise_cpuid, reprise_cpuid_stubs];

/// As a subleaf it matches any. As a leaf it ends the table.
const ANY: u32 = u32::MAX;

const fn text(letters: &[u8; 4]) -> u32 {
    u32::from_le_bytes(*letters)
}

/// A leaf, a subleaf, and then `eax`, `ebx`, `ecx` and `edx`.
static ANSWERS: [[u32; 6]; 11] = [
    [0, ANY, 7, text(b"Genu"), text(b"ntel"), text(b"ineI")],
    [1, ANY, 0x0002_06c2, 0x0000_0800, 0, 0x078b_fbff],
    // Caches are described by leaf 4.
    [2, ANY, 0x0000_ff01, 0, 0, 0],
    // The type and level, then ways and line size, then sets.
    [4, 0, 0x121, 7 << 22 | 63, 63, 0],
    [4, 1, 0x122, 7 << 22 | 63, 63, 0],
    [4, 2, 0x143, 7 << 22 | 63, 511, 0],
    [4, 3, 0x163, 15 << 22 | 63, 8191, 0],
    // `rep movsb`, which every processor has, is fast.
    [7, 0, 0, 1 << 9, 0, 0],
    [0x8000_0000, ANY, 0x8000_0001, 0, 0, 0],
    // SYSCALL, NX and 64-bit mode.
    [0x8000_0001, ANY, 0, 0, 0, 0x2010_0800],
    [ANY, ANY, 0, 0, 0, 0],
];

/// Does what `cpuid` does, and changes nothing else. It runs before the program is relocated.
// SAFETY: only stubs call it, and the search ends at the table's last row.
#[unsafe(naked)]
#[unsafe(no_mangle)]
extern "C" fn reprise_cpuid() {
    naked_asm!(
        "pushfq; lea rdx, [rip + {answers} - 24]",
        "2: add rdx, 24; cmp dword ptr [rdx], -1; je 3f",
        "cmp [rdx], eax; jne 2b",
        "cmp dword ptr [rdx + 4], -1; je 3f",
        "cmp [rdx + 4], ecx; jne 2b",
        "3: mov eax, [rdx + 8]; mov ebx, [rdx + 12]; mov ecx, [rdx + 16]; mov edx, [rdx + 20]",
        "popfq; ret",
        answers = sym ANSWERS,
    )
}

/// Room for the stubs.
// SAFETY: it is never called.
#[unsafe(naked)]
#[unsafe(no_mangle)]
extern "C" fn reprise_cpuid_stubs() {
    naked_asm!(".fill 32768, 1, 0xcc")
}
