//! Copies of short runs of instructions, for pages that must not run where they are.
//!
//! A copy holds only instructions that were decoded from the address at which the thread really
//! arrived, and ends at the first jump that is taken. So nothing hidden in their bytes can run.
//!
//! That jump leads straight to the next copy, through the process's [links](super::links). Coming
//! back to a doubtful page from original code costs a fault, so harmless code is copied too, the
//! program's own included, for as long as the thread keeps coming back.
//!
//! A *watched* copy also logs each access to memory, and can stop the thread just before it. Any code
//! can be watched, even the rewriter's stubs, and its own bytes stay as they are.

use super::links::offset_of_entry;
use crate::loader::asks_the_processor;
use crate::sys::pages::{self, Access};
use crate::sys::switch::{
    self, COPY_GATE, COPY_SAVED, COPY_SPARE, GATE, LINKS, LOG, LOG_OFFSET, PATIENCE, SYSCALL_GATE,
    TARGET,
};
use iced_x86::{
    Code, CpuidFeature, Decoder, DecoderOptions, Encoder, EncodingKind, FlowControl, Instruction,
    InstructionInfoFactory, MemoryOperand, Mnemonic, OpAccess, OpKind, Register,
};
use rustc_hash::FxHashMap;
use std::ops::Range;

/// The most code that one copy stands for.
pub const SOURCE_BYTES_MAX: usize = 128;
const COPY_BYTES_MAX: u64 = 128 * SOURCE_BYTES_MAX as u64;

/// So many copies take about as much longer than their originals as one fault does.
const HARMLESS_COPIES_MAX: u64 = 1024;

/// What is to be done with the code at an address.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Handling {
    /// It must run from a copy.
    Doubtful,
    /// It may.
    Harmless,
    /// It runs where it is.
    InPlace,
    /// It runs from a watched copy.
    Watched,
}

/// Given an instruction that is being copied, the access before which a thread may be stopped there.
/// That is the instruction which makes it, at its original address.
pub type FindAccess<'a> = &'a dyn Fn(&Instruction) -> Option<Instruction>;

/// Whether an instruction names memory that another thread is likely to use. The stack seldom is.
pub fn may_access_shared_memory(it: &Instruction) -> bool {
    use Mnemonic::{Lea, Nop, Prefetchnta, Prefetcht0, Prefetcht1, Prefetcht2, Prefetchw};
    let is_control = it.memory_base() == Register::None
        && (switch::CONTROL..switch::LOG).contains(&it.memory_displacement64());
    it.op_kinds().any(|it| it == OpKind::Memory)
        && !matches!(
            it.mnemonic(),
            Lea | Nop | Prefetchnta | Prefetcht0 | Prefetcht1 | Prefetcht2 | Prefetchw
        )
        && it.memory_base() != Register::RSP
        && !matches!(it.segment_prefix(), Register::FS | Register::GS)
        && !is_control
}

/// The instruction for which a part of a copy stands.
#[derive(Clone, Copy)]
pub struct Origin {
    pub address: u64,
    /// A register whose own value is in [`COPY_SPARE`] meanwhile.
    pub borrowed: Option<Register>,
}

/// All the copies. One is used only while its source is unchanged, so they can outlive a run.
pub(super) struct Copies {
    room: Range<u64>,
    end: u64,
    /// By the address and the handling of its source: the bytes of that, and the copy's entrance.
    known: FxHashMap<(u64, Handling), (Vec<u8>, u64)>,
    /// By the address of the part, in order.
    origins: Vec<(u64, Origin)>,
}

impl Copies {
    pub fn new(room: Range<u64>) -> Copies {
        Copies { end: room.end, room, known: FxHashMap::default(), origins: Vec::new() }
    }

    /// Makes room for one more copy. Says whether all earlier ones were thrown away for that.
    pub fn make_room(&mut self) -> bool {
        let is_full = self.end + COPY_BYTES_MAX > self.room.end;
        if is_full {
            let mut unlinked = Block::default();
            unlinked.leave();
            pages::map(self.room.clone(), Access::WritableCode, None);
            pages::write(self.unlinked(), &unlinked.code);
            let end = self.unlinked() + unlinked.code.len() as u64;
            *self = Copies { end, ..Copies::new(self.room.clone()) };
        }
        is_full
    }

    /// The entrance that always asks the simulator.
    pub fn unlinked(&self) -> u64 {
        self.room.start
    }

    /// The entrance for the first instructions of `source`, unless the very first cannot be copied.
    pub fn get(
        &mut self,
        address: u64,
        source: &[u8],
        handling: Handling,
        find: FindAccess<'_>,
    ) -> Option<u64> {
        if let Some(&(_, entrance)) =
            self.known.get(&(address, handling)).filter(|it| it.0 == source)
        {
            return Some(entrance);
        }
        let copy = match Block::make(address, source, handling, find) {
            None if handling == Handling::Harmless => {
                Block::make(address, &[], Handling::InPlace, find)?
            }
            made => made?,
        };
        let start = self.end;
        pages::write(start, &copy.code);
        self.end += copy.code.len() as u64;
        self.origins.extend(copy.origins.into_iter().map(|(at, it)| (start + at as u64, it)));
        self.known.insert((address, handling), (source.into(), start));
        Some(start)
    }

    pub fn origin(&self, address: u64) -> Option<Origin> {
        let address = Some(address).filter(|it| self.room.contains(it))?;
        let before = &self.origins[..self.origins.partition_point(|it| it.0 <= address)];
        before.last().map(|it| it.1)
    }
}

/// Whether an instruction that does not jump has the same effect at another address.
fn can_move(instruction: &Instruction) -> bool {
    use CpuidFeature::{FPU, FPU287, FPU387};
    // The x87 remembers where its last instruction was, and `popf` can turn stepping on.
    !instruction.cpuid_features().iter().any(|it| matches!(it, FPU | FPU287 | FPU387))
        && !matches!(instruction.mnemonic(), Mnemonic::Popf | Mnemonic::Popfq)
        && !asks_the_processor(instruction)
}

/// Its code keeps the flags, and changes no register before the last point at which it can fault.
#[derive(Default)]
struct Block {
    code: Vec<u8>,
    origins: Vec<(usize, Origin)>,
}

impl Block {
    fn make(start: u64, source: &[u8], handling: Handling, find: FindAccess<'_>) -> Option<Block> {
        let (mut copy, mut next) = (Block::default(), start);
        copy.add_entrance(start, handling);
        if handling == Handling::InPlace {
            return Some(copy);
        }
        for instruction in Decoder::with_ip(64, source, start, DecoderOptions::NONE) {
            let (length, parts) = (copy.code.len(), copy.origins.len());
            let bytes = &source[(next - start) as usize..][..instruction.len()];
            copy.stands_for(next, None);
            let added = match handling {
                Handling::Watched => copy.add_watched(&instruction, bytes, find),
                Handling::Harmless => copy.add_watched(&instruction, bytes, &|_| None),
                _ => copy.add(&instruction, bytes),
            };
            match added {
                Some(true) => next = instruction.next_ip(),
                Some(false) => return Some(copy),
                None => {
                    copy.code.truncate(length);
                    copy.origins.truncate(parts);
                    break;
                }
            }
        }
        copy.stands_for(next, None);
        copy.jump_to(next);
        (next != start).then_some(copy)
    }

    /// A thread comes here with the address that it wants in [`TARGET`], and its `rcx` in [`COPY_SAVED`].
    fn add_entrance(&mut self, start: u64, handling: Handling) {
        self.stands_for(start, None);
        self.with_word(&[0x8b, 0x0c, 0x25], TARGET); // mov ecx, [TARGET]
        self.with_word(&[0x8d, 0x89], start.wrapping_neg()); // lea ecx, [rcx - low half]
        self.code.extend([0xe3, 2, 0xeb, 15]); // jrcxz to the high half; jmp to leave
        self.with_word(&[0x8b, 0x0c, 0x25], TARGET + 4); // mov ecx, [TARGET + 4]
        self.with_word(&[0x8d, 0x89], (start >> 32).wrapping_neg()); // lea ecx, [rcx - high half]
        self.code.extend([0xe3, 15]); // jrcxz past
        self.leave();
        match handling {
            Handling::Doubtful => {
                self.with_word(&[0xc7, 0x04, 0x25], PATIENCE); // mov dword [PATIENCE], the most
                self.with_word(&[], HARMLESS_COPIES_MAX);
                return self.restore_rcx();
            }
            Handling::Watched => return self.restore_rcx(),
            Handling::Harmless => {
                self.with_word(&[0x8b, 0x0c, 0x25], PATIENCE); // mov ecx, [PATIENCE]
                self.code.extend([0x8d, 0x49, 0xff]); // lea ecx, [rcx - 1]
                self.with_word(&[0x89, 0x0c, 0x25], PATIENCE); // mov [PATIENCE], ecx
                self.code.extend([0xe3, 2, 0xeb, 15]); // jrcxz to the original; jmp past
            }
            Handling::InPlace => {}
        }
        self.restore_rcx();
        self.with_word(&[0xff, 0x24, 0x25], TARGET); // jmp [TARGET]
        self.restore_rcx();
    }

    /// As [`Block::add`], and also copies the ways in which stubs leave the guest.
    fn add_watched(
        &mut self,
        it: &Instruction,
        bytes: &[u8],
        find: FindAccess<'_>,
    ) -> Option<bool> {
        // A thread that leaves the guest keeps only its SSE registers.
        (it.encoding() == EncodingKind::Legacy).then_some(())?;
        let is_absolute = (it.memory_base(), it.memory_index()) == (Register::None, Register::None);
        let gate = (it.code() == Code::Jmp_rm64 && is_absolute).then(|| it.memory_displacement64());
        match gate {
            Some(GATE) => self.code.extend(bytes),
            // A reading of the clock comes straight back, and must find the copy again.
            Some(SYSCALL_GATE) => {
                self.with_word(&[0x48, 0x8d, 0x0d], bytes.len() as u64); // lea rcx, [rip + past]
                self.code.extend(bytes);
                self.stands_for(it.next_ip(), None);
                self.set(Register::R11, it.next_ip());
                self.jump_to(it.next_ip());
            }
            _ => {
                if let Some(access) = find(it) {
                    self.log(&access)?;
                }
                return self.add(it, bytes);
            }
        }
        Some(false)
    }

    /// Logs an access, and leaves if that fills the log or if its alarm is set.
    fn log(&mut self, access: &Instruction) -> Option<()> {
        use OpAccess::{CondRead, CondWrite, Read, Write};
        let mut factory = InstructionInfoFactory::new();
        let operand = access.op_kinds().position(|it| it == OpKind::Memory)?;
        let flags = match factory.info(access).op_access(operand as u32) {
            Read | CondRead => switch::Access::READS,
            Write | CondWrite => switch::Access::WRITES,
            _ => switch::Access::READS | switch::Access::WRITES,
        };
        self.save_rcx();
        self.with_word(&[0x48, 0x89, 0x04, 0x25], COPY_SPARE); // mov [COPY_SPARE], rax
        if access.is_ip_rel_memory_operand() {
            self.set(Register::RAX, access.ip_rel_memory_address());
        } else {
            let place = MemoryOperand::with_base_index_scale_displ_size(
                access.memory_base(),
                access.memory_index(),
                access.memory_index_scale(),
                access.memory_displacement64() as i64,
                access.memory_displ_size(),
            );
            self.encode(&Instruction::with2(Code::Lea_r64_m, Register::RAX, place).ok()?)?;
        }
        self.with_word(&[0x8b, 0x0c, 0x25], LOG_OFFSET); // mov ecx, [LOG_OFFSET]
        self.with_word(&[0x48, 0x89, 0x81], LOG); // mov [rcx + LOG], rax
        let width = (access.memory_size().size() as u64).clamp(1, switch::Access::WIDTH_MAX);
        self.set(Register::RAX, access.ip() | width << switch::Access::WIDTH_SHIFT | flags);
        self.with_word(&[0x48, 0x89, 0x81], LOG + 8); // mov [rcx + LOG + 8], rax
        self.with_word(&[0x48, 0x8b, 0x04, 0x25], COPY_SPARE); // mov rax, [COPY_SPARE]
        self.code.extend([0x8d, 0x49, switch::Access::BYTES.wrapping_neg() as u8]); // lea ecx, [rcx - bytes]
        self.with_word(&[0x89, 0x0c, 0x25], LOG_OFFSET); // mov [LOG_OFFSET], ecx
        self.code.extend([0xe3, 10]); // jrcxz to leave
        self.with_word(&[0x0f, 0xb6, 0x0c, 0x25], switch::alarm_of(access.ip())); // movzx ecx, byte [alarm]
        self.code.extend([0xe3, 14]); // jrcxz to restore
        self.with_word(&[0x48, 0x8d, 0x0d], 15); // lea rcx, [rip + past]
        self.with_word(&[0xff, 0x24, 0x25], COPY_GATE); // jmp [COPY_GATE]
        self.restore_rcx();
        Some(())
    }

    /// Says whether the next instruction can follow, unless this one cannot be copied.
    fn add(&mut self, instruction: &Instruction, bytes: &[u8]) -> Option<bool> {
        let is_call = matches!(instruction.code(), Code::Call_rel32_64 | Code::Call_rm64);
        if is_call {
            // The return address is stored first, and may overwrite a target just below the stack.
            if instruction.memory_base() == Register::RSP
                && (instruction.memory_displacement64() as i64) < 0
            {
                return None;
            }
            let back = instruction.next_ip();
            self.with_word(&[0xc7, 0x44, 0x24, 0xf8], back); // mov dword [rsp - 8], low half
            self.with_word(&[0xc7, 0x44, 0x24, 0xfc], back >> 32); // mov dword [rsp - 4], high half
        }
        match instruction.code() {
            _ if instruction.flow_control() == FlowControl::Next && can_move(instruction) => {
                if instruction.is_ip_rel_memory_operand() {
                    self.encode(instruction)?;
                } else {
                    self.code.extend(bytes);
                }
                return Some(true);
            }
            code if instruction.is_jcc_short_or_near() || code == Code::Jrcxz_rel8_64 => {
                match (instruction.condition_code() as u8).checked_sub(1) {
                    Some(condition) => self.code.extend([0x70 | (condition ^ 1), 0]),
                    None => self.code.extend([0xe3, 2, 0xeb, 0]), // jrcxz to the jump; jmp past
                }
                let start = self.code.len();
                self.jump_to(instruction.near_branch_target());
                self.code[start - 1] = (self.code.len() - start) as u8;
                return Some(true);
            }
            Code::Jmp_rel8_64 | Code::Jmp_rel32_64 | Code::Call_rel32_64 => {
                self.save_rcx();
                self.set(Register::RCX, instruction.near_branch_target());
            }
            Code::Jmp_rm64 | Code::Call_rm64 => {
                let mut load = *instruction;
                load.set_code(Code::Mov_r64_rm64);
                load.set_op1_kind(instruction.op0_kind());
                load.set_op1_register(instruction.op0_register());
                load.set_op0_kind(OpKind::Register);
                load.set_op0_register(Register::RCX);
                self.save_rcx();
                self.encode(&load)?;
            }
            Code::Retnq | Code::Retnq_imm16 => {
                self.save_rcx();
                self.code.push(0x59); // pop rcx
                let arguments = instruction.try_immediate(0).unwrap_or(0);
                self.with_word(&[0x48, 0x8d, 0xa4, 0x24], arguments); // lea rsp, [rsp + arguments]
            }
            _ => return None,
        }
        if is_call {
            self.code.extend([0x48, 0x8d, 0x64, 0x24, 0xf8]); // lea rsp, [rsp - 8]
        }
        self.jump_to_rcx();
        Some(false)
    }

    /// An operand that is relative to the instruction is out of a copy's reach, so a register points to it.
    fn encode(&mut self, instruction: &Instruction) -> Option<()> {
        let (mut moved, mut encoder) = (*instruction, Encoder::new(64));
        if !instruction.is_ip_rel_memory_operand() {
            encoder.encode(&moved, 0).ok()?;
            self.code.extend(encoder.take_buffer());
            return Some(());
        }
        let mut factory = InstructionInfoFactory::new();
        let used = factory.info(instruction).used_registers();
        let pointer = [Register::RSI, Register::RDI]
            .into_iter()
            .find(|&free| used.iter().all(|it| it.register().full_register() != free))?;
        moved.set_memory_base(pointer);
        moved.set_memory_displacement64(0);
        moved.set_memory_displ_size(0);
        encoder.encode(&moved, 0).ok()?;

        let operands = (pointer.number() as u8) << 3 | 4;
        self.with_word(&[0x48, 0x89, operands, 0x25], COPY_SPARE); // mov [COPY_SPARE], pointer
        self.stands_for(instruction.ip(), Some(pointer));
        self.set(pointer, instruction.ip_rel_memory_address());
        self.code.extend(encoder.take_buffer());
        self.with_word(&[0x48, 0x8b, operands, 0x25], COPY_SPARE); // mov pointer, [COPY_SPARE]
        Some(())
    }

    fn stands_for(&mut self, address: u64, borrowed: Option<Register>) {
        self.origins.push((self.code.len(), Origin { address, borrowed }));
    }

    fn with_word(&mut self, opcode: &[u8], word: u64) {
        self.code.extend(opcode);
        self.code.extend((word as u32).to_le_bytes());
    }

    fn set(&mut self, register: Register, value: u64) {
        let number = register.number() as u8;
        self.code.extend([0x48 | number >> 3, 0xb8 | number & 7]);
        self.code.extend(value.to_le_bytes());
    }

    fn save_rcx(&mut self) {
        self.with_word(&[0x48, 0x89, 0x0c, 0x25], COPY_SAVED); // mov [COPY_SAVED], rcx
    }

    fn restore_rcx(&mut self) {
        self.with_word(&[0x48, 0x8b, 0x0c, 0x25], COPY_SAVED); // mov rcx, [COPY_SAVED]
    }

    fn jump_to(&mut self, target: u64) {
        self.save_rcx();
        self.set(Register::RCX, target);
        self.with_word(&[0x48, 0x89, 0x0c, 0x25], TARGET); // mov [TARGET], rcx
        self.with_word(&[0x48, 0x8b, 0x0c, 0x25], LINKS); // mov rcx, [LINKS]
        self.with_word(&[0xff, 0xa1], offset_of_entry(target)); // jmp [rcx + entry]
    }

    fn jump_to_rcx(&mut self) {
        self.with_word(&[0x48, 0x89, 0x0c, 0x25], TARGET); // mov [TARGET], rcx
        self.with_word(&[0x48, 0x89, 0x04, 0x25], COPY_SPARE); // mov [COPY_SPARE], rax
        self.with_word(&[0x48, 0x8b, 0x04, 0x25], LINKS); // mov rax, [LINKS]
        self.code.extend([0x0f, 0xb7, 0xc9]); // movzx ecx, cx
        self.code.extend([0x48, 0x8b, 0x0c, 0xc8]); // mov rcx, [rax + 8 * rcx]
        self.with_word(&[0x48, 0x8b, 0x04, 0x25], COPY_SPARE); // mov rax, [COPY_SPARE]
        self.code.extend([0xff, 0xe1]); // jmp rcx
    }

    /// Asks the simulator for the code at [`TARGET`]. It takes 15 bytes.
    fn leave(&mut self) {
        self.with_word(&[0x48, 0x8b, 0x0c, 0x25], TARGET); // mov rcx, [TARGET]
        self.with_word(&[0xff, 0x24, 0x25], COPY_GATE); // jmp [COPY_GATE]
    }
}
