//! Finds threads that can never wake.
//!
//! Only certain deadlocks are reported. A thread may rightly wait on a lock for ever, as the idle
//! workers of a pool do when one of them holds the lock on their queue.

use super::{Kernel, NEVER, Running, ThreadId, Wait};
use crate::Report;

/// What glibc's and Rust's mutexes hold while a thread waits for them.
const CONTENDED: u32 = 2;
/// How long after a thread begins to wait for a mutex the waits are examined, in nanoseconds.
const PATIENCE: u64 = 2_000_000_000;

impl Kernel {
    /// Notes that the current thread is about to wait on a futex that holds this value.
    #[inline]
    pub(super) fn suspect_lock(&mut self, value: u32) {
        if value == CONTENDED && self.next_lock_check == NEVER {
            self.next_lock_check = self.clock.monotonic + PATIENCE;
        }
    }

    /// The futex on which a thread waits with no timeout.
    fn futex_of(&self, id: ThreadId) -> Option<u64> {
        match (self.threads[id].wait, self.threads[id].wakes_at) {
            (Some(Wait::Futex { address, .. }), NEVER) => Some(address),
            _ => None,
        }
    }

    /// The thread that holds the mutex for which this one waits.
    fn lock_holder(&self, id: ThreadId) -> Option<ThreadId> {
        let (process, futex) = (self.threads[id].process, self.futex_of(id)?);
        let memory = &self.processes[process].memory;
        let mut threads = self.threads.iter().filter(|(_, thread)| thread.process == process);
        memory.read::<u32>(futex).ok().filter(|&value| value == CONTENDED)?;

        let frames = self.stack(id).frames;
        let is_in = |part: &str| frames.iter().take(4).any(|frame| frame.function.contains(part));
        if is_in("pthread_mutex_lock") {
            // glibc keeps the owner's ID in the mutex.
            let owner: u32 = memory.read(futex + 8).ok()?;
            threads.find(|(_, thread)| thread.tid == owner).map(|(id, _)| id)
        } else if is_in("Mutex::lock_contended") || is_in("Mutex>::lock_contended") {
            // Rust keeps no owner, so the rewritten code notes the stack pointer of each taker.
            let taken_at =
                self.frames(id).take(4).find_map(|(module, _)| memory.last_taker(module, futex))?;
            let distance = |rsp: u64| (taken_at.wrapping_sub(rsp as u32) as i32).unsigned_abs();
            let nearest = threads.min_by_key(|(_, thread)| distance(thread.registers.rsp))?;
            (distance(nearest.1.registers.rsp) < 256 << 10).then_some(nearest.0)
        } else {
            None
        }
    }

    /// Threads that each wait for a mutex that the next one holds.
    fn lock_cycle(&self) -> Option<Vec<ThreadId>> {
        self.threads.iter().find_map(|(first, _)| {
            let mut chain = vec![first];
            loop {
                match self.lock_holder(*chain.last()?)? {
                    holder if holder == first => return Some(chain),
                    holder if chain.contains(&holder) => return None,
                    holder => chain.push(holder),
                }
            }
        })
    }
}

impl Running<'_> {
    pub(super) fn check_for_lock_cycle(&mut self) {
        if self.next_lock_check <= self.clock.monotonic {
            self.next_lock_check = NEVER;
            if let Some(cycle) = self.lock_cycle() {
                self.report_deadlock(cycle);
            }
        }
    }

    /// Every thread waits on a futex, no timer is set, and some thread waits for a lock or for
    /// another to end. Without that last, the program may have parked itself on purpose.
    pub(super) fn check_for_total_deadlock(&mut self) {
        let threads = self.threads.iter().map(|(id, _)| id);
        if threads.clone().all(|id| self.futex_of(id).is_some()) {
            let threads: Vec<_> = threads.collect();
            let waits_for_lock = |&id: &ThreadId| {
                let frames = self.stack(id).frames;
                let is_lock = |it: &crate::Frame| {
                    ["_contended", "lock_slow", "_lock", "rdlock", "wrlock"]
                        .iter()
                        .any(|part| it.function.contains(part))
                };
                frames.iter().take(4).any(is_lock)
            };
            let joins = |&id: &ThreadId| {
                self.threads.iter().any(|(_, it)| Some(it.clear_on_exit) == self.futex_of(id))
            };
            if threads.iter().any(|id| waits_for_lock(id) || joins(id)) {
                self.report_deadlock(threads);
            }
        }
    }

    fn report_deadlock(&mut self, threads: Vec<ThreadId>) {
        let stacks = threads.into_iter().map(|thread| self.detailed_stack(thread)).collect();
        self.halt(&Report::Deadlock { stacks });
    }
}
