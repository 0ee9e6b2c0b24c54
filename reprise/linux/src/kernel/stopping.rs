//! Whether a node that has been asked to stop has a reason not to have stopped yet.

use super::{Kernel, Running, Wait};
use crate::Report;

impl Kernel {
    pub fn is_stopping(&self) -> bool {
        !self.is_halted && self.has_taken_stop_signal
    }

    /// Whether only the node's own code could end this wait.
    fn is_internal(&self, wait: Wait) -> bool {
        match wait {
            Wait::Futex { .. } | Wait::Child | Wait::Signal | Wait::Lock => true,
            Wait::Object(id) => self.io.is_channel(id),
            _ => false,
        }
    }
}

impl Running<'_> {
    /// Called when no timer is set.
    pub(super) fn check_for_stuck_stop(&mut self) {
        if self.is_stopping()
            && self.threads.iter().all(|(_, it)| it.wait.is_some_and(|it| self.is_internal(it)))
        {
            let stacks = self.threads.iter().map(|(id, _)| self.detailed_stack(id)).collect();
            self.halt(&Report::StuckStopping { stacks });
        }
    }
}
