//! The memory of a child of `vfork`. Two processes cannot have one address space, so the parent lends
//! its own, and holds the child's copy meanwhile.
//!
//! Its other threads therefore cannot run until the child has ended or started another program. Linux
//! may schedule them so too, unless the child waits.

use super::{Kernel, NEVER, ProcessId, Running, ThreadId, Wait};
use crate::Report;

impl Kernel {
    pub(super) fn lend_memory_to(&mut self, child: ProcessId) {
        let parent = self.current_process;
        self.processes[parent].borrower = Some(child);
        self.swap_memory(parent, child);
    }

    /// The process whose memory one has.
    fn lender_of(&self, child: ProcessId) -> Option<ProcessId> {
        let parent = self.processes[child].living_parent()?;
        (self.processes[parent].borrower == Some(child)).then_some(parent)
    }

    pub(super) fn return_loan(&mut self, child: ProcessId) {
        if let Some(parent) = self.lender_of(child) {
            self.processes[parent].borrower = None;
            self.swap_memory(parent, child);
        }
    }

    fn swap_memory(&mut self, parent: ProcessId, child: ProcessId) {
        let mut both = self.processes.iter_mut().filter(|it| it.0 == parent || it.0 == child);
        if let (Some((_, one)), Some((_, other))) = (both.next(), both.next()) {
            std::mem::swap(&mut one.memory, &mut other.memory);
            std::mem::swap(&mut one.shared_mappings, &mut other.shared_mappings);
        }
    }

    /// Has a runnable thread wait if its process has lent its memory, and says whether so.
    #[inline]
    pub(super) fn hold_for_loan(&mut self, id: ThreadId) -> bool {
        let thread = &mut self.threads[id];
        let Some(child) = self.processes[thread.process].borrower else { return false };
        (thread.wait, thread.wakes_at) = (Some(Wait::Vfork(child)), NEVER);
        true
    }
}

impl Running<'_> {
    /// Called when the current thread begins to wait.
    pub(super) fn note_wait_of_borrower(&mut self) {
        let Some(parent) = self.lender_of(self.current_process) else { return };
        if self.threads_of(parent).count() > 1 {
            let reason =
                "A child of `vfork` has waited, and its parent's other threads with it. On \
                          Linux they would have run."
                    .into();
            self.host.emit(&Report::Departed { name: "a child of vfork that waits", reason });
        }
    }
}
