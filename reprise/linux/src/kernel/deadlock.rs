//! Finds threads that can never wake.
//!
//! Only certain deadlocks are reported. A thread may rightly wait on a lock for ever, as the idle
//! workers of a pool do when one of them holds the lock on their queue.

use super::{Kernel, NEVER, Running, ThreadId, Wait};
use crate::Report;

/// What glibc's and Rust's mutexes hold while a thread waits for them.
const CONTENDED: u32 = 2;
/// A thread took a Rust mutex within this many bytes of where its stack pointer is now.
const STACK_DISTANCE_MAX: u32 = 256 << 10;

/// The kinds of mutex whose holders are known.
#[derive(Clone, Copy)]
enum Mutex {
    Glibc,
    Rust,
}

impl Mutex {
    /// Part of the name of the function in which a thread waits for one.
    fn slow_path(self) -> &'static str {
        match self {
            Mutex::Glibc => "pthread_mutex_lock",
            Mutex::Rust => "lock_contended",
        }
    }
}

impl Kernel {
    /// The futex on which a thread waits with no timeout.
    fn futex_of(&self, id: ThreadId) -> Option<u64> {
        match (self.threads[id].wait, self.threads[id].wakes_at) {
            (Some(Wait::Futex { address, .. }), NEVER) => Some(address),
            _ => None,
        }
    }

    fn is_inside(&self, id: ThreadId, functions: &[&str]) -> bool {
        let frames = self.stack(id).frames;
        frames.iter().take(4).any(|frame| functions.iter().any(|it| frame.function.contains(it)))
    }

    /// The thread that holds the futex on which this one waits, if that is a mutex of this kind.
    fn holder(&self, id: ThreadId, kind: Mutex) -> Option<ThreadId> {
        let (process, futex) = (self.threads[id].process, self.futex_of(id)?);
        let memory = &self.processes[process].memory;
        let mut threads = self.threads.iter().filter(|(_, thread)| thread.process == process);
        memory.read::<u32>(futex).ok().filter(|&value| value == CONTENDED)?;
        match kind {
            Mutex::Glibc => {
                let owner: u32 = memory.read(futex + 8).ok()?;
                threads.find(|(_, thread)| thread.tid == owner).map(|(id, _)| id)
            }
            Mutex::Rust => {
                let taken_at = memory.last_taker(futex)?;
                let distance = |rsp: u64| (taken_at.wrapping_sub(rsp as u32) as i32).unsigned_abs();
                let distances = threads.map(|(id, thread)| (distance(thread.registers.rsp), id));
                distances.min().filter(|it| it.0 < STACK_DISTANCE_MAX).map(|(_, id)| id)
            }
        }
    }

    /// Threads, from this one on, that each wait for a mutex that the next one holds.
    fn lock_cycle(&self, first: ThreadId) -> Option<Vec<ThreadId>> {
        let (mut chain, mut next): (Vec<(ThreadId, Mutex)>, _) = (Vec::new(), first);
        while chain.iter().all(|&(id, _)| id != next) {
            let guess = |kind| Some((kind, self.holder(next, kind)?));
            let (kind, holder) = guess(Mutex::Glibc).or_else(|| guess(Mutex::Rust))?;
            chain.push((next, kind));
            next = holder;
        }
        // Any futex might look like a mutex. Stacks tell for sure, but are slow to walk.
        let is_sure = |&(id, kind): &(ThreadId, Mutex)| self.is_inside(id, &[kind.slow_path()]);
        (next == first && chain.iter().all(is_sure)).then(|| chain.iter().map(|it| it.0).collect())
    }
}

impl Running<'_> {
    /// The current thread has just begun to wait on a futex, which may close a cycle.
    pub(super) fn check_for_lock_cycle(&mut self) {
        if let Some(cycle) = self.lock_cycle(self.current) {
            self.report_deadlock(cycle);
        }
    }

    /// Every thread waits on a futex, no timer is set, and some thread waits for a lock or for
    /// another to end. Without that last, the program may have parked itself on purpose.
    pub(super) fn check_for_total_deadlock(&mut self) {
        const LOCKS: [&str; 5] = ["_contended", "lock_slow", "mutex_lock", "rdlock", "wrlock"];
        let threads = || self.threads.iter().map(|(id, _)| id);
        let joins =
            |id| self.threads.iter().any(|(_, it)| Some(it.clear_on_exit) == self.futex_of(id));
        let waits_for_another = |id| joins(id) || self.is_inside(id, &LOCKS);
        // A handler can wake a parked thread, for which the others may be waiting.
        let may_be_told = || {
            self.processes.iter().any(|(_, it)| it.signals.awaits_requests())
                && !threads().all(waits_for_another)
        };
        if threads().all(|id| self.futex_of(id).is_some())
            && threads().any(waits_for_another)
            && !may_be_told()
        {
            self.report_deadlock(threads().collect());
        } else {
            self.check_for_stuck_stop();
        }
    }

    fn report_deadlock(&mut self, mut threads: Vec<ThreadId>) {
        self.rely_on_counts();
        threads.sort_by_key(|&id| self.threads[id].ordinal);
        let stacks = threads.into_iter().map(|thread| self.detailed_stack(thread)).collect();
        self.halt(&Report::Deadlock { stacks });
    }
}
