//! Stops a thread within one instruction, such as the `inc` that `n++` becomes.
//!
//! Without `lock`, such an instruction is a load and then a store, and another processor may store
//! between them. So a thread that is stalled before one loads its operand at once. When it goes on,
//! those bytes are put back just before the instruction runs, and it computes from them.
//!
//! An interrupt never falls between the halves. So the early load is forgotten if the thread takes a
//! signal, or if a system call interrupts every processor.

use super::Kernel;
use crate::sys::switch::Access;
use iced_x86::{Instruction, Mnemonic, OpKind};
use syscalls::x86_64::Sysno;

/// The operand that a stalled thread has loaded.
pub(super) struct EarlyLoad {
    access: Access,
    bytes: Vec<u8>,
}

/// Whether it always loads its operand, and always stores it in a step of its own.
fn is_unlocked_update(it: &Instruction) -> bool {
    use Mnemonic::{Adc, Add, And, Btc, Btr, Bts, Cmpxchg, Dec, Inc, Neg, Not, Or, Sbb, Sub};
    let is_update = match it.mnemonic() {
        Adc | Add | And | Cmpxchg | Dec | Inc | Neg | Not | Or | Sbb | Sub => true,
        Mnemonic::Xadd | Mnemonic::Xor => true,
        // A bit that a register numbers may lie outside the operand.
        Btc | Btr | Bts => it.op1_kind() == OpKind::Immediate8,
        _ => false,
    };
    is_update && it.op0_kind() == OpKind::Memory && !it.has_lock_prefix()
}

impl Kernel {
    /// Called as the current thread is stalled before an access.
    pub(super) fn load_early(&mut self, access: Access) {
        let rip = self.thread().registers.rip;
        let instruction = self.memory().access_of(&self.instruction_at(rip));
        // Threads that are kept to one processor may rely on that.
        if let Some(instruction) = instruction.filter(is_unlocked_update)
            && !self.memory().was_locked(access.site)
            && !self.thread().priorities.is_pinned()
        {
            let mut bytes = vec![0; instruction.memory_size().size()];
            let loaded = self.memory().read_bytes(access.address, &mut bytes);
            self.thread().early_load = loaded.ok().map(|()| Box::new(EarlyLoad { access, bytes }));
        }
    }

    /// Called with nothing left to run before the thread's first access since its stall.
    pub(super) fn put_back(&self, load: &EarlyLoad, access: Access) {
        if (load.access.site, load.access.address) == (access.site, access.address) {
            // If this fails, the instruction faults.
            let _ = self.memory().write_bytes(access.address, &load.bytes);
        }
    }

    pub(super) fn forget_early_loads_if_interrupted(&mut self, call: Sysno) {
        use Sysno::{madvise, membarrier, mmap, mprotect, mremap, munmap, sched_setaffinity};
        if [membarrier, mmap, mprotect, mremap, munmap, madvise, sched_setaffinity].contains(&call)
        {
            self.threads.iter_mut().for_each(|(_, thread)| thread.early_load = None);
        }
    }
}
