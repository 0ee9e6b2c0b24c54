//! `rcpps`, `rcpss`, `rsqrtps` and `rsqrtss` in software.
//!
//! A processor may give any result within a relative error of 1.5 × 2⁻¹², and each kind gives its
//! own. These come from IEEE division and square roots, which are the same on all.

use super::Kernel;
use iced_x86::{Mnemonic, OpKind, Register};

/// Where `fxsave` puts the first XMM register, in words.
const FIRST_XMM: usize = 20;
const QUIET: u32 = 1 << 22;
const INDEFINITE: u32 = 0xffc0_0000;

/// These instructions take and give zero for a subnormal number.
fn flush(number: f32) -> f32 {
    if number.is_subnormal() { 0f32.copysign(number) } else { number }
}

fn reciprocal(bits: u32, of_root: bool) -> u32 {
    match flush(f32::from_bits(bits)) {
        number if number.is_nan() => bits | QUIET,
        number if of_root && number < 0.0 => INDEFINITE,
        number => flush(1.0 / if of_root { number.sqrt() } else { number }).to_bits(),
    }
}

impl Kernel {
    /// Carries out the current thread's next instruction, if it is one of these and would not fault.
    #[cold]
    pub(super) fn approximate(&mut self) -> Option<()> {
        let registers = &self.threads[self.current].registers;
        let instruction = Some(self.instruction_at(registers.rip))
            .filter(|it| crate::loader::is_approximation(it.mnemonic()))?;
        let is_packed = matches!(instruction.mnemonic(), Mnemonic::Rcpps | Mnemonic::Rsqrtps);
        let of_root = matches!(instruction.mnemonic(), Mnemonic::Rsqrtss | Mnemonic::Rsqrtps);
        let first_lane = |register: Register| 2 * FIRST_XMM + 4 * register.number();
        let source = &mut [0u32; 4][..if is_packed { 4 } else { 1 }];
        if instruction.op1_kind() == OpKind::Register {
            let lanes: &[u32] = bytemuck::cast_slice(&registers.floats.0);
            source
                .copy_from_slice(&lanes[first_lane(instruction.op1_register())..][..source.len()]);
        } else {
            let address = self.address_used_by(&instruction);
            let address = address.filter(|it| !is_packed || it.is_multiple_of(16))?;
            self.memory().read_bytes(address, bytemuck::cast_slice_mut(source)).ok()?;
        }
        let registers = &mut self.thread().registers;
        let lanes: &mut [u32] = bytemuck::cast_slice_mut(&mut registers.floats.0);
        for (lane, bits) in lanes[first_lane(instruction.op0_register())..].iter_mut().zip(source) {
            *lane = reciprocal(*bits, of_root);
        }
        registers.rip = instruction.next_ip();
        Some(())
    }
}
