//! Robust mutexes, whose next taker learns that their holder has died.

use super::futex::ANY_BITS;
use super::{Running, ThreadId};
use crate::errno::Result;
use libc::{FUTEX_OWNER_DIED, FUTEX_TID_MASK, FUTEX_WAITERS};

/// Linux, too, gives up on a list after this many entries.
const ENTRIES_MAX: usize = 2_048;

impl Running<'_> {
    /// Marks the mutexes that a thread holds as it ends, and wakes a waiter of each.
    pub(super) fn abandon_robust_mutexes(&mut self, id: ThreadId) {
        let running = (self.current, self.current_process);
        (self.current, self.current_process) = (id, self.threads[id].process);
        // A list that cannot be read is left as it is.
        let _ = self.walk_robust_list();
        self.write_back_mappings();
        (self.current, self.current_process) = running;
    }

    fn walk_robust_list(&mut self) -> Result<()> {
        let (head, tid) = (self.thread().robust_list, self.thread().tid);
        let [first, distance, pending]: [u64; 3] = self.memory().read(head)?;
        let next = |entry: &u64| self.memory().read::<u64>(entry & !1).ok();
        let listed = std::iter::successors(Some(first), next).take_while(|&it| it != head);
        let entries: Vec<u64> = listed.take(ENTRIES_MAX).chain([pending]).collect();
        for entry in entries.into_iter().filter(|&it| it != 0) {
            let address = (entry & !1).wrapping_add(distance);
            let word: u32 = self.memory().read(address)?;
            if word & FUTEX_TID_MASK == tid {
                self.memory().write(address, word & FUTEX_WAITERS | FUTEX_OWNER_DIED)?;
                self.futex_wake(address, 1, ANY_BITS);
            }
        }
        Ok(())
    }
}
