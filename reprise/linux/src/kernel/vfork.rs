//! The memory of a child of `vfork`. Two processes cannot have one address space, so a parent that has
//! no other thread lends its own, and holds the child's copy meanwhile.

use super::{Kernel, ProcessId};

pub(super) enum Loan {
    Everything,
    /// The top of the parent's stack as it was: its address and its bytes.
    Stack(u64, Vec<u8>),
}

impl Kernel {
    pub(super) fn lend_memory_to(&mut self, child: ProcessId) {
        let parent = self.current_process;
        self.processes[child].loan =
            Some(if self.threads.find_all(|it| it.process == parent).len() == 1 {
                self.swap_memory(parent, child);
                Loan::Everything
            } else {
                self.top_of_stack()
            });
    }

    fn swap_memory(&mut self, parent: ProcessId, child: ProcessId) {
        let mut both = self.processes.iter_mut().filter(|it| it.0 == parent || it.0 == child);
        if let (Some((_, one)), Some((_, other))) = (both.next(), both.next()) {
            std::mem::swap(&mut one.memory, &mut other.memory);
            std::mem::swap(&mut one.shared_mappings, &mut other.shared_mappings);
        }
    }

    /// A child reports a failure to start through its parent's variables, so at least those of the
    /// nearest callers are shared.
    fn top_of_stack(&mut self) -> Loan {
        const SHARED_BYTES: u64 = 4_096;
        let top = self.thread().registers.rsp;
        // The heap follows the main stack, and a part of the child's would not fit the parent's.
        let heap = self.memory().stack_top();
        let words = (top..top + SHARED_BYTES).step_by(8).take_while(|&at| at < heap || top >= heap);
        let bytes = words.map_while(|at| self.memory().read::<[u8; 8]>(at).ok()).flatten();
        Loan::Stack(top, bytes.collect())
    }

    /// Passes what a child has changed on to its parent, which is about to run again.
    pub(super) fn return_loan(&mut self, child: ProcessId) {
        let loan = self.processes[child].loan.take();
        let Some((loan, parent)) = loan.zip(self.processes[child].living_parent()) else { return };
        let Loan::Stack(top, old) = loan else { return self.swap_memory(parent, child) };
        let mut new = Vec::new();
        if self.processes[child].memory.append(top, old.len(), &mut new).is_ok() {
            for (at, (_, byte)) in (top..).zip(old.iter().zip(new)).filter(|(_, it)| *it.0 != it.1)
            {
                // Another thread of the parent may have unmapped it.
                let _ = self.processes[parent].memory.write(at, byte);
            }
        }
    }
}
