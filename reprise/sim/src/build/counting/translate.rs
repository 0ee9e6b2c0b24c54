//! Makes the counting copies of code.
//!
//! A *block* is a copy of a straight path through the code. Each way out of it adds to the counter,
//! and goes to the next block. If there is none yet, or the counter has reached zero from below, it
//! goes to an illegal instruction instead. None of that may change the flags, so the only
//! conditional jump to be had is `jrcxz`.

use iced_x86::{
    Code, Decoder, DecoderError, DecoderOptions, FlowControl, Instruction, Mnemonic, OpKind,
};

/// An illegal opcode that ends a branch. The branch's target follows it, and `rcx` has been saved.
pub const DIRECT_TRAP: u8 = 0x07;
/// One that ends a return, or a jump through a pointer. The target is in `rax`, which has been saved
/// as well.
pub const INDIRECT_TRAP: u8 = 0x0e;

/// The memory starts with a hash table of blocks, by the low 16 bits of their original address.
const TABLE_BYTES: usize = 8 << 16;
/// Loops are unrolled up to this length, so that a short one is not slowed much.
const INSTRUCTIONS_MAX: usize = 64;
const BLOCK_BYTES_MAX: usize = 256 * INSTRUCTIONS_MAX;
/// A jump that goes further may never be taken, and lead to no code at all.
const FOLLOWED_DISTANCE_MAX: i64 = 4096;
/// In a block's header, where the negated original address is, and where the jump to the next block
/// with the same hash ends.
const HEADER_ADDRESS: usize = 2;
const HEADER_JUMP_END: usize = 21;
const HEADER_BYTES: usize = 35;

/// The work of a slow instruction and of a system call. They keep an endless loop of those from
/// taking much longer to stop than any other.
const SLOW: u32 = 16;
const SYSTEM_CALL: u32 = 500;
/// That of a return or an indirect branch. They are slow only in the copies, and more would
/// overcharge an honest handler that makes many calls.
const INDIRECT: u32 = 4;

const INSTRUCTION_BYTES_MAX: usize = 15;
const PAGE_BYTES: usize = 4096;

const JUMP: u8 = 0xe9;
const JRCXZ: u8 = 0xe3;
const SAVE_RAX: [u8; 3] = [0x48, 0x89, 0x05];
const SAVE_RCX: [u8; 3] = [0x48, 0x89, 0x0d];
const SAVE_RDX: [u8; 3] = [0x48, 0x89, 0x15];
const LOAD_RAX: [u8; 3] = [0x48, 0x8b, 0x05];
const LOAD_RCX: [u8; 3] = [0x48, 0x8b, 0x0d];
const LOAD_RDX: [u8; 3] = [0x48, 0x8b, 0x15];

/// The addresses of the counter, and of where registers are saved.
#[derive(Clone, Copy)]
pub struct Variables {
    pub counter: u64,
    pub rax: u64,
    pub rcx: u64,
    pub rdx: u64,
}

/// An instruction with its encoding.
#[derive(Clone, Copy)]
struct Decoded {
    instruction: Instruction,
    bytes: [u8; INSTRUCTION_BYTES_MAX],
    displacement_offset: usize,
}

/// Reads the next page only if the instruction reaches into it, since it may not be mapped.
fn decode(at: u64, read: &impl Fn(u64) -> u8) -> Decoded {
    let mut bytes = [0; INSTRUCTION_BYTES_MAX];
    let mut length = bytes.len().min(PAGE_BYTES - at as usize % PAGE_BYTES);
    loop {
        (at..).zip(&mut bytes[..length]).for_each(|(address, byte)| *byte = read(address));
        let mut decoder = Decoder::with_ip(64, &bytes[..length], at, DecoderOptions::NONE);
        let instruction = decoder.decode();
        if decoder.last_error() != DecoderError::NoMoreBytes || length == bytes.len() {
            let displacement_offset =
                decoder.get_constant_offsets(&instruction).displacement_offset();
            return Decoded { instruction, bytes, displacement_offset };
        }
        length = bytes.len();
    }
}

pub struct Translator<'a> {
    /// Executable, and within 2 GiB of the variables.
    memory: &'a mut [u8],
    used: usize,
    variables: Variables,
}

impl<'a> Translator<'a> {
    pub fn new(memory: &'a mut [u8], variables: Variables) -> Translator<'a> {
        // The decoder allocates at its first use, which must not be in a signal handler.
        std::hint::black_box(decode(0, &|_| JUMP));
        let mut translator = Translator { memory, used: 0, variables };
        let end_of_chain = translator.address(TABLE_BYTES);
        (0..TABLE_BYTES / 8).for_each(|_| translator.put(&end_of_chain.to_le_bytes()));
        translator.put(&[INDIRECT_TRAP]);
        translator
    }

    /// Where the copy of the code at `original` starts. `None` once the memory is full.
    pub fn block(&mut self, original: u64, read: &impl Fn(u64) -> u8) -> Option<u64> {
        let bucket = usize::from(original as u16) * 8;
        let first = u64::from_le_bytes(self.get(bucket));
        let mut header = self.offset(first)?;
        while header != TABLE_BYTES {
            if u64::from_le_bytes(self.get(header + HEADER_ADDRESS)) == original.wrapping_neg() {
                return Some(self.address(header + HEADER_BYTES));
            }
            let distance = i32::from_le_bytes(self.get(header + HEADER_JUMP_END - 4));
            header = (header + HEADER_JUMP_END).wrapping_add_signed(distance as isize);
        }
        if self.used + BLOCK_BYTES_MAX > self.memory.len() {
            return None;
        }

        let header = self.here();
        self.put(&[0x48, 0xb9]); // mov rcx, CONSTANT
        self.put(&original.wrapping_neg().to_le_bytes());
        self.put(&[0x48, 0x8d, 0x0c, 0x01, JRCXZ, 5]); // lea rcx, [rcx + rax]
        self.put_relative(&[JUMP], first);
        self.put_relative(&LOAD_RAX, self.variables.rax);
        self.put_relative(&LOAD_RCX, self.variables.rcx);
        self.copy_path(original, read);
        self.memory[bucket..][..8].copy_from_slice(&header.to_le_bytes());
        Some(header + HEADER_BYTES as u64)
    }

    /// Makes the branch that ends in this [`DIRECT_TRAP`] go straight to its block from now on.
    pub fn link(&mut self, trap: u64, block: u64) {
        if let Some(end) = self.offset(trap) {
            let distance = block.wrapping_sub(trap) as u32;
            self.memory[end - 4..end].copy_from_slice(&distance.to_le_bytes());
        }
    }

    /// The place of an address in the memory, if it lies there.
    pub fn offset(&self, address: u64) -> Option<usize> {
        Some(address.wrapping_sub(self.address(0)) as usize).filter(|&it| it < self.used)
    }

    fn copy_path(&mut self, mut at: u64, read: &impl Fn(u64) -> u8) {
        let mut work = 0;
        for _ in 0..INSTRUCTIONS_MAX {
            let decoded = decode(at, read);
            let it = &decoded.instruction;
            let (mut next, target) = (it.next_ip(), it.near_branch_target());
            let distance = target.wrapping_sub(next).cast_signed();
            work += work_of(it);
            match it.code() {
                _ if it.is_jcc_short_or_near() => {
                    let taken = 0x70 | (it.condition_code() as u8 - 1);
                    let not_taken = taken ^ 1;
                    if (-FOLLOWED_DISTANCE_MAX..0).contains(&distance) {
                        self.exit_unless(taken, next, work);
                        next = target;
                    } else {
                        self.exit_unless(not_taken, target, work);
                    }
                }
                // `loop` and `jrcxz` have no opposites.
                _ if it.is_jcx_short() || it.is_loop() || it.is_loopcc() => {
                    self.put(&decoded.bytes[..it.len() - 1]);
                    self.put(&[2]);
                    self.exit_unless(0xeb, target, work);
                }
                Code::Jmp_rel32_64 | Code::Jmp_rel8_64
                    if distance.abs() < FOLLOWED_DISTANCE_MAX =>
                {
                    next = target
                }
                Code::Jmp_rel32_64 => return self.exit(target, work),
                Code::Call_rel32_64 => {
                    self.push(next);
                    return self.exit(target, work);
                }
                Code::Retnq => {
                    self.put_relative(&SAVE_RAX, self.variables.rax);
                    self.put(&[0x58]); // pop rax
                    return self.exit_to_rax(work);
                }
                Code::Call_rm64 | Code::Jmp_rm64 => {
                    self.put_relative(&SAVE_RAX, self.variables.rax);
                    if self.load_target(&decoded, next).is_none() {
                        return self.leave(at);
                    }
                    if it.code() == Code::Call_rm64 {
                        self.push(next);
                    }
                    return self.exit_to_rax(work);
                }
                Code::Pause => {}
                code if it.flow_control() != FlowControl::Next && code != Code::Syscall => {
                    return self.leave(at);
                }
                _ => {
                    if it.has_rep_prefix() && it.op0_kind() == OpKind::MemoryESRDI {
                        self.count_repeats(if it.memory_size().size() == 8 { 0 } else { 3 });
                    }
                    if self.copy(&decoded, next).is_none() {
                        return self.leave(at);
                    }
                }
            }
            at = next;
        }
        self.exit(at, work);
    }

    /// Copies an instruction that ended at `next`, unless its operand is out of reach from here.
    fn copy(&mut self, decoded: &Decoded, next: u64) -> Option<()> {
        let Decoded { instruction, mut bytes, displacement_offset } = *decoded;
        let length = instruction.len();
        if instruction.is_ip_rel_memory_operand() {
            let displacement: &mut [u8; 4] = bytes[displacement_offset..].first_chunk_mut()?;
            let moved_by = (self.here() + length as u64).wrapping_sub(next).cast_signed();
            let new = i64::from(i32::from_le_bytes(*displacement)) - moved_by;
            *displacement = i32::try_from(new).ok()?.to_le_bytes();
        }
        self.put(&bytes[..length]);
        Some(())
    }

    /// Turns a jump or call through an operand into `mov rax, OPERAND`.
    fn load_target(&mut self, branch: &Decoded, next: u64) -> Option<()> {
        let opcode = branch.bytes.iter().position(|&byte| byte == 0xff)?;
        let (prefixes, [_, modrm, rest @ ..]) = branch.bytes.split_at(opcode) else { return None };
        let rex = prefixes.last().filter(|&byte| byte & 0xf0 == 0x40).unwrap_or(&0);
        let start = [0x48 | rex & 3, 0x8b, modrm & 0xc7];
        let kept = prefixes.iter().filter(|it| matches!(it, 0x64 | 0x65 | 0x67));
        let load = kept.chain(&start).chain(rest);
        self.copy(&decode(0, &|at| *load.clone().nth(at as usize).unwrap_or(&0)), next)
    }

    /// Pushes a return address, as `call` would have.
    fn push(&mut self, address: u64) {
        self.put(&[0xff, 0x35, 2, 0, 0, 0, 0xeb, 8]); // push [rip + 2], and jump over that
        self.put(&address.to_le_bytes());
    }

    /// Adds `rcx >> shift` to the counter, which is one for each eight bytes of a `rep movs`.
    fn count_repeats(&mut self, shift: u8) {
        self.put(&[0x48, 0x8d, 0x64, 0x24, 0x80, 0x9c, 0x51]); // lea rsp, [rsp - 128]; pushf; push rcx
        self.put(&[0x48, 0xc1, 0xe9, shift]); // shr rcx, SHIFT
        self.put_relative(&[0x48, 0x01, 0x0d], self.variables.counter); // add [COUNTER], rcx
        self.put(&[0x59, 0x9d, 0x48, 0x8d, 0xa4, 0x24, 0x80, 0, 0, 0]); // and back again
    }

    /// Saves `rcx`, and leaves it zero if the counter is no longer negative.
    fn count(&mut self, work: u32) {
        self.put_relative(&SAVE_RCX, self.variables.rcx);
        self.put_relative(&LOAD_RCX, self.variables.counter);
        self.put(&[0x48, 0x8d, 0x89]); // lea rcx, [rcx + WORK]
        self.put(&work.to_le_bytes());
        self.put_relative(&SAVE_RCX, self.variables.counter);
        self.put(&[0x48, 0x0f, 0xc9, 0x0f, 0xb6, 0xc9]); // bswap rcx; movzx ecx, cl
    }

    fn exit(&mut self, target: u64, work: u32) {
        self.count(work);
        self.skipped_by(JRCXZ, |this| {
            this.put_relative(&LOAD_RCX, this.variables.rcx);
            this.put(&[JUMP, 0, 0, 0, 0]);
        });
        self.put(&[DIRECT_TRAP]);
        self.put(&target.to_le_bytes());
    }

    fn exit_unless(&mut self, jump: u8, target: u64, work: u32) {
        self.skipped_by(jump, |this| this.exit(target, work));
    }

    fn exit_to_rax(&mut self, work: u32) {
        self.count(work);
        self.skipped_by(JRCXZ, |this| {
            this.put_relative(&SAVE_RDX, this.variables.rdx);
            this.put_relative(&[0x48, 0x8d, 0x15], this.address(0)); // lea rdx, [TABLE]
            this.put(&[0x0f, 0xb7, 0xc8]); // movzx ecx, ax
            this.put(&[0x48, 0x8b, 0x0c, 0xca]); // mov rcx, [rdx + 8 * rcx]
            this.put_relative(&LOAD_RDX, this.variables.rdx);
            this.put(&[0xff, 0xe1]); // jmp rcx
        });
        self.put(&[INDIRECT_TRAP]);
    }

    /// Goes back to the original code for good. What cannot be copied nearly always ends the run.
    fn leave(&mut self, original: u64) {
        self.put(&[0xff, 0x25, 0, 0, 0, 0]); // jmp [rip]
        self.put(&original.to_le_bytes());
    }

    /// Writes a short jump with this opcode, over what `write` adds.
    fn skipped_by(&mut self, jump: u8, write: impl FnOnce(&mut Self)) {
        self.put(&[jump, 0]);
        let start = self.used;
        write(self);
        self.memory[start - 1] = (self.used - start) as u8;
    }

    /// Writes an instruction that ends with the distance to `target`.
    fn put_relative(&mut self, start: &[u8], target: u64) {
        self.put(start);
        self.put(&(target.wrapping_sub(self.here() + 4) as u32).to_le_bytes());
    }

    fn put(&mut self, bytes: &[u8]) {
        self.memory[self.used..][..bytes.len()].copy_from_slice(bytes);
        self.used += bytes.len();
    }

    fn get<const N: usize>(&self, offset: usize) -> [u8; N] {
        std::array::from_fn(|index| self.memory[offset + index])
    }

    fn address(&self, offset: usize) -> u64 {
        (self.memory.as_ptr().addr() + offset) as u64
    }

    fn here(&self) -> u64 {
        self.address(self.used)
    }
}

fn work_of(instruction: &Instruction) -> u32 {
    use Mnemonic::*;
    match instruction.mnemonic() {
        Syscall => SYSTEM_CALL,
        Ret => INDIRECT,
        _ if instruction.is_call_near_indirect() || instruction.is_jmp_near_indirect() => INDIRECT,
        Div | Idiv | Divss | Divsd | Divps | Divpd | Sqrtss | Sqrtsd | Sqrtps | Sqrtpd | Pause => {
            SLOW
        }
        Xchg if instruction.op0_kind() == OpKind::Memory => SLOW,
        _ if instruction.has_lock_prefix() => SLOW,
        _ => 1,
    }
}
