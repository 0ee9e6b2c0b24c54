//! Assembles the stubs. A stub runs the instructions that its jump displaced, with each site among
//! them replaced, and jumps back. It keeps the flags and never touches the stack.

use super::elf::Layout;
use super::patches::{Kind, Patch};
use crate::sys::switch::{COUNTDOWN, GATE, REASON, Reason, SAVED, SPARE, SYSCALL_GATE, TURNS};
use iced_x86::{Code, Encoder, Instruction, InstructionInfoFactory, OpKind, Register};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// The length of the code that leaves the guest, once `rcx` is saved.
const LEAVE_BYTES: u8 = 22;

/// An instruction that cannot run as it is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Site {
    Syscall,
    /// `int 0x80`, for which seccomp would kill the whole simulator.
    Syscall32,
    /// Its result differs between processors, or between runs.
    Unportable,
    Cpuid,
    Rdtsc,
    Rdtscp,
    /// `pause`, as in a spin lock.
    Pause,
    /// A locked instruction that overwrites the flags.
    Atomic,
    /// `xchg` with memory.
    Exchange,
    /// The backward branch of a loop that only another thread can end.
    WaitingLoop,
    /// That of a loop that works until a flag is set, perhaps by a function that it calls.
    WorkingLoop,
    /// The start of a function that loads an atomic, which such a loop calls if it is not optimised.
    AtomicLoad,
}

/// What is known of the function that is being rewritten.
#[derive(Clone, Copy, Default)]
pub(super) struct Surroundings {
    pub may_preempt: bool,
    /// Elsewhere `xchg` gives a Rust mutex up, and only `cmpxchg` takes one.
    pub takes_locks_by_exchange: bool,
}

/// How the stubs relate to the original code.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct StubMap {
    /// Addresses in stubs, in order, with those of the instructions for which they stand.
    #[serde(with = "super::differences")]
    origins: Vec<(u32, u32)>,
    /// The addresses to which system calls return, in order.
    pub call_returns: Vec<u64>,
    /// In order.
    pub patches: Vec<Patch>,
    /// The original addresses of loops that only a signal can end.
    pub endless_loops: Vec<Range<u64>>,
    /// The code that counts turns of loops, in order.
    counts: Vec<Range<u64>>,
    /// The ends of those that are reached by a call, in order.
    pub counts_in_calls: Vec<u64>,
    /// The addresses that lie inside the jumps to stubs, in order, with those of their instructions now.
    #[serde(with = "super::differences")]
    covered: Vec<(u32, u32)>,
}

impl StubMap {
    pub fn original_address(&self, address: u64) -> u64 {
        let before = &self.origins[..self.origins.partition_point(|it| u64::from(it.0) <= address)];
        before.last().map_or(address, |it| it.1.into())
    }

    pub fn moved_instruction(&self, address: u64) -> Option<u64> {
        let is_start = self.origins.binary_search_by_key(&address, |it| it.0.into()).is_ok();
        is_start.then(|| self.original_address(address))
    }

    /// If the code for one instruction starts here, that code, and the instruction's original address.
    pub fn code_of_instruction(&self, address: u64) -> Option<(Range<u64>, u64)> {
        let after = self.origins.partition_point(|it| u64::from(it.0) <= address);
        let (&(start, origin), next) = (self.origins[..after].last()?, self.origins.get(after)?);
        (address == u64::from(start)).then(|| (address..next.0.into(), origin.into()))
    }

    /// Where an instruction is now, if the jump to a stub covers it and starts before it.
    pub fn covered_instruction(&self, address: u64) -> Option<u64> {
        let index = self.covered.binary_search_by_key(&address, |it| it.0.into()).ok()?;
        Some(self.covered[index].1.into())
    }

    /// The last count of turns that starts at or before an address.
    pub fn count_before(&self, address: u64) -> Option<&Range<u64>> {
        self.counts[..self.counts.partition_point(|it| it.start <= address)].last()
    }
}

pub(super) struct Stubs {
    start: u64,
    code: Vec<u8>,
    map: StubMap,
    /// The address of the table of lock owners, if the file has one.
    owners: Option<u64>,
    pub surroundings: Surroundings,
}

impl Stubs {
    pub fn new(start: u64, owners: Option<u64>) -> Stubs {
        Stubs {
            start,
            code: Vec::new(),
            map: StubMap::default(),
            owners,
            surroundings: Surroundings::default(),
        }
    }

    pub fn finish(mut self) -> (Vec<u8>, StubMap) {
        self.map.covered.sort_unstable();
        self.map.patches.sort_by_key(|it| it.range().start);
        // A jump may have been written over a patch that does nothing.
        self.map.patches.dedup_by(|later, earlier| {
            if later.range().start == earlier.range().start {
                std::mem::swap(later, earlier);
            }
            later.range().start < earlier.range().end
        });
        (self.code, self.map)
    }

    /// Writes a patch over some instructions.
    pub fn patch(&mut self, memory: &mut Layout, code: &[Instruction], kind: Kind) {
        let range = code[0].ip()..code[code.len() - 1].next_ip();
        self.map.patches.push(Patch::write(memory, range, kind));
    }

    pub fn add_endless_loop(&mut self, addresses: Range<u64>) {
        self.map.endless_loops.push(addresses);
    }

    /// Returns the stub's address, unless one of the instructions cannot be encoded there.
    pub fn add(&mut self, moved: &[Instruction], sites: &[Option<Site>]) -> Option<u64> {
        let (stub, first, mut countdowns) = (self.here(), self.map.origins.len(), Vec::new());
        for (instruction, site) in moved.iter().zip(sites) {
            self.stands_for(instruction.ip());
            match site {
                None => self.encode(instruction)?,
                Some(Site::Syscall) => {
                    self.jump_through(SYSCALL_GATE, None);
                    self.map.call_returns.push(self.here());
                }
                Some(Site::Syscall32) => self.leave(Reason::Syscall32, None),
                Some(Site::Unportable) => {
                    self.leave(Reason::Unportable, None);
                    // This copy never runs: the kernel reads it, and resumes the thread after it.
                    if super::is_approximation(instruction.mnemonic()) {
                        self.encode(instruction)?;
                    }
                }
                Some(Site::Cpuid) => self.leave(Reason::Cpuid, None),
                Some(Site::Rdtsc) => self.leave(Reason::Rdtsc, None),
                Some(Site::Rdtscp) => self.leave(Reason::Rdtscp, None),
                Some(Site::Pause) => self.count_down_keeping_flags(None),
                Some(Site::Atomic) if !self.surroundings.may_preempt => self.encode(instruction)?,
                Some(Site::Atomic) => {
                    self.with_address(&[0x48, 0xff, 0x0c, 0x25], COUNTDOWN); // dec qword [COUNTDOWN]
                    self.code.extend([0x0f, 0x84, 0, 0, 0, 0]); // jz, to be filled in
                    countdowns.push((self.here(), instruction.ip()));
                    self.stands_for(instruction.ip());
                    self.encode(instruction)?;
                }
                Some(Site::Exchange) => {
                    self.count_down_keeping_flags(None);
                    self.exchange_without_lock(instruction)?;
                }
                Some(Site::AtomicLoad) => {
                    self.count_down_keeping_flags(None);
                    self.encode(instruction)?;
                }
                Some(Site::WaitingLoop | Site::WorkingLoop) => {
                    self.count_down_on_branch(instruction)?
                }
            }
            if site.is_some() && self.notes_owner(instruction) {
                self.note_owner(instruction)?;
            }
        }
        let next = moved.last()?.next_ip();
        self.stands_for(next);
        self.jump(next)?;
        let covered = &self.map.origins[first + 1..first + moved.len()];
        self.map.covered.extend(covered.iter().map(|&(now, origin)| (origin, now)));

        for (resume, origin) in countdowns {
            let (distance, end) = ((self.here() - resume) as u32, (resume - self.start) as usize);
            self.code[end - 4..end].copy_from_slice(&distance.to_le_bytes());
            self.stands_for(origin);
            self.leave(Reason::Countdown, Some(resume));
        }
        Some(stub)
    }

    /// Starts a stub with the count of a loop's turn, just before `origin`, and returns its address.
    pub fn count_turn(&mut self, origin: u64, keeps_flags: bool) -> u64 {
        // The way out comes first, so that a turn takes no jump here.
        const COUNT_BYTES: [u64; 2] = [10, 38];
        let way_out = self.here();
        self.stands_for(origin);
        if !keeps_flags {
            self.with_address(&[0x48, 0x89, 0x0c, 0x25], SAVED); // mov [SAVED], rcx
        }
        let start = self.here() + u64::from(LEAVE_BYTES);
        let end = start + COUNT_BYTES[usize::from(keeps_flags)];
        self.leave_having_saved(Reason::Turns, Some(end));
        let back = |it: &Stubs| way_out.wrapping_sub(it.here() + 2) as u8;
        if keeps_flags {
            self.decrement_in_rcx(TURNS);
            self.code.extend([0xe3, back(self)]); // jrcxz to the way out
            self.with_address(&[0x48, 0x8b, 0x0c, 0x25], SAVED); // mov rcx, [SAVED]
        } else {
            self.with_address(&[0x48, 0xff, 0x0c, 0x25], TURNS); // dec qword [TURNS]
            self.code.extend([0x74, back(self)]); // jz to the way out
        }
        assert_eq!(self.here(), end);
        self.map.counts.push(way_out..end);
        start
    }

    /// Follows a count with the `end` of a loop, and then its `start`, so that further turns stay here.
    pub fn add_loop(
        &mut self,
        count: u64,
        start: &[Instruction],
        end: &[Instruction],
    ) -> Option<()> {
        let (mut turn, first) = ([end, start].concat(), self.map.origins.len());
        let branch = &mut turn[end.len() - 1];
        branch.negate_condition_code();
        branch.set_near_branch64(branch.next_ip());
        for instruction in &turn {
            self.stands_for(instruction.ip());
            self.encode(instruction)?;
        }
        self.stands_for(end[0].ip());
        let covered = &self.map.origins[first + 1..first + end.len()];
        self.map.covered.extend(covered.iter().map(|&(now, origin)| (origin, now)));
        self.jump(count)
    }

    /// Makes a stub that counts a turn and stands for a callee, and returns its address.
    pub fn count_turn_in_call(&mut self, callee: u64) -> Option<u64> {
        // Go keeps the flags across the calls that clear or copy a structure.
        let stub = self.count_turn(callee, true);
        self.map.counts_in_calls.push(self.here());
        self.stands_for(callee);
        self.jump(callee).map(|()| stub)
    }

    fn jump(&mut self, target: u64) -> Option<()> {
        self.encode(&Instruction::with_branch(Code::Jmp_rel32_64, target).ok()?)
    }

    /// Whether this site may take a Rust mutex.
    pub fn notes_owner(&self, site: &Instruction) -> bool {
        let takes = match site.code() {
            Code::Cmpxchg_rm32_r32 => true,
            Code::Xchg_rm32_r32 => self.surroundings.takes_locks_by_exchange,
            _ => false,
        };
        takes && self.owners.is_some() && !site.has_segment_prefix()
    }

    /// Follows such a site, and fills in the word's entry in the table of owners if it succeeded.
    fn note_owner(&mut self, site: &Instruction) -> Option<()> {
        if site.code() == Code::Xchg_rm32_r32 {
            let old = site.op1_register();
            self.encode(&Instruction::with2(Code::Test_rm32_r32, old, old).ok()?)?;
        }
        self.code.extend([0x75, 0]); // jne, to be filled in
        let (start, mut address) = (self.code.len(), *site);
        address.set_code(Code::Lea_r64_m);
        address.set_op0_kind(OpKind::Register);
        address.set_op0_register(Register::RDX);
        address.set_op1_kind(OpKind::Memory);
        self.with_address(&[0x48, 0x89, 0x0c, 0x25], SAVED); // mov [SAVED], rcx
        self.with_address(&[0x48, 0x89, 0x14, 0x25], SPARE); // mov [SPARE], rdx
        self.encode(&address)?; // lea rdx, [word]
        self.with_address(&[0x89, 0x14, 0x25], SPARE + 8); // mov [SPARE + 8], edx
        self.code.extend([0x0f, 0xb7, 0xca]); // movzx ecx, dx
        let distance = self.owners?.wrapping_sub(self.here() + 7);
        self.with_address(&[0x48, 0x8d, 0x15], distance); // lea rdx, [table]
        self.code.extend([0x48, 0x8d, 0x0c, 0x4a, 0x89, 0x21]); // lea rcx, [rdx + 2 * rcx]; mov [rcx], esp
        self.with_address(&[0x8b, 0x14, 0x25], SPARE + 8); // mov edx, [SPARE + 8]
        self.code.extend([0x89, 0x51, 0x04]); // mov [rcx + 4], edx
        self.with_address(&[0x48, 0x8b, 0x14, 0x25], SPARE); // mov rdx, [SPARE]
        self.with_address(&[0x48, 0x8b, 0x0c, 0x25], SAVED); // mov rcx, [SAVED]
        self.code[start - 1] = (self.code.len() - start) as u8;
        Some(())
    }

    fn here(&self) -> u64 {
        self.start + self.code.len() as u64
    }

    fn stands_for(&mut self, origin: u64) {
        self.map.origins.push((self.here() as u32, origin as u32));
    }

    fn encode(&mut self, instruction: &Instruction) -> Option<()> {
        let (mut instruction, mut encoder) = (*instruction, Encoder::new(64));
        instruction.as_near_branch();
        encoder.encode(&instruction, self.here()).ok()?;
        self.code.extend(encoder.take_buffer());
        Some(())
    }

    fn with_address(&mut self, opcode: &[u8], field: u64) {
        self.code.extend(opcode);
        self.code.extend((field as u32).to_le_bytes());
    }

    /// Jumps to a gate, with the address at which to resume in `rcx`. That is the next instruction
    /// unless another is given.
    fn jump_through(&mut self, gate: u64, resume: Option<u64>) {
        const INSTRUCTION_BYTES: u64 = 7;
        let next = self.here() + INSTRUCTION_BYTES;
        let distance = resume.map_or(INSTRUCTION_BYTES, |resume| resume.wrapping_sub(next));
        self.with_address(&[0x48, 0x8d, 0x0d], distance); // lea rcx, [rip + distance]
        self.with_address(&[0xff, 0x24, 0x25], gate); // jmp [gate]
    }

    fn leave(&mut self, reason: Reason, resume: Option<u64>) {
        self.with_address(&[0x48, 0x89, 0x0c, 0x25], SAVED); // mov [SAVED], rcx
        self.leave_having_saved(reason, resume);
    }

    fn leave_having_saved(&mut self, reason: Reason, resume: Option<u64>) {
        self.with_address(&[0xc6, 0x04, 0x25], REASON); // mov byte [REASON], reason
        self.code.push(reason as u8);
        self.jump_through(GATE, resume);
    }

    fn decrement_in_rcx(&mut self, counter: u64) {
        self.with_address(&[0x48, 0x89, 0x0c, 0x25], SAVED); // mov [SAVED], rcx
        self.with_address(&[0x48, 0x8b, 0x0c, 0x25], counter); // mov rcx, [counter]
        self.code.extend([0x48, 0x8d, 0x49, 0xff]); // lea rcx, [rcx - 1]
        self.with_address(&[0x48, 0x89, 0x0c, 0x25], counter); // mov [counter], rcx
    }

    fn count_down_keeping_flags(&mut self, resume: Option<u64>) {
        const RESTORE_BYTES: u8 = 8;
        if !self.surroundings.may_preempt {
            return;
        }
        self.decrement_in_rcx(COUNTDOWN);
        self.code.extend([0xe3, 2, 0xeb, LEAVE_BYTES]); // jrcxz to leave; jmp to restore
        let next = self.here() + u64::from(LEAVE_BYTES + RESTORE_BYTES);
        self.leave_having_saved(Reason::Countdown, resume.or(Some(next)));
        self.with_address(&[0x48, 0x8b, 0x0c, 0x25], SAVED); // mov rcx, [SAVED]
        assert_eq!(self.here(), next);
    }

    /// A thread that is stopped here resumes at the branch's target, in its own code. Go preempts a
    /// goroutine with a signal, and does so only at an address that it knows.
    fn count_down_on_branch(&mut self, branch: &Instruction) -> Option<()> {
        let condition = (branch.condition_code() as u8).checked_sub(1);
        self.code.extend(condition.iter().flat_map(|it| [0x70 | (it ^ 1), 0])); // the opposite jump
        let (start, target) = (self.code.len(), branch.near_branch_target());
        self.count_down_keeping_flags(Some(target));
        self.jump(target)?;
        if condition.is_some() {
            self.code[start - 1] = (self.code.len() - start) as u8;
        }
        Some(())
    }

    /// `xchg` with memory is always locked, and costs as much as twenty plain moves.
    fn exchange_without_lock(&mut self, exchange: &Instruction) -> Option<()> {
        use Register::{EAX, ECX, EDX, ESI, RAX, RCX, RDX, RSI};
        let (load, store) = match exchange.op1_register().size() {
            4 => (Code::Mov_r32_rm32, Code::Mov_rm32_r32),
            8 => (Code::Mov_r64_rm64, Code::Mov_rm64_r64),
            _ => return self.encode(exchange),
        };
        let mut factory = InstructionInfoFactory::new();
        let used = factory.info(exchange).used_registers();
        let (wide, narrow) = [(RAX, EAX), (RCX, ECX), (RDX, EDX), (RSI, ESI)]
            .into_iter()
            .find(|(wide, _)| used.iter().all(|it| it.register().full_register() != *wide))?;
        let spare = if load == Code::Mov_r64_rm64 { wide } else { narrow };
        let operands = (wide.number() as u8) << 3 | 4;

        let (mut loading, mut storing) = (*exchange, *exchange);
        loading.set_code(load);
        loading.set_op0_kind(OpKind::Register);
        loading.set_op0_register(spare);
        loading.set_op1_kind(OpKind::Memory);
        storing.set_code(store);
        self.with_address(&[0x48, 0x89, operands, 0x25], SAVED); // mov [SAVED], spare
        self.encode(&loading)?;
        self.encode(&storing)?;
        self.encode(&Instruction::with2(load, exchange.op1_register(), spare).ok()?)?;
        self.with_address(&[0x48, 0x8b, operands, 0x25], SAVED); // mov spare, [SAVED]
        Some(())
    }
}
