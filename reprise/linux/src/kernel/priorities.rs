//! A thread's priorities and processors. They are checked and remembered, but any thread may be
//! held up for any time, so the scheduler has no use for them.

use super::{Answer, Kernel, PROCESSORS, fail, unsupported};
use crate::errno::{EACCES, EINVAL, EPERM, ESRCH, Result};
use libc::{SCHED_BATCH, SCHED_FIFO, SCHED_IDLE, SCHED_OTHER, SCHED_RR};

const ALL_PROCESSORS: u8 = (1 << PROCESSORS) - 1;

#[derive(Clone, Copy, Default)]
pub(super) struct Priorities {
    nice: i32,
    policy: i32,
    for_io: i32,
    excluded_processors: u8,
}

impl Priorities {
    pub fn is_pinned(&self) -> bool {
        (ALL_PROCESSORS & !self.excluded_processors).count_ones() == 1
    }
}

/// The lowest or the highest priority that a policy has.
pub(super) fn priority_bound(policy: i32, for_real_time: u64) -> Answer {
    match policy {
        SCHED_FIFO | SCHED_RR => Ok(for_real_time),
        SCHED_OTHER | SCHED_BATCH | SCHED_IDLE => Ok(0),
        _ => fail(EINVAL),
    }
}

impl Kernel {
    /// Those of the thread with this ID, or for zero the caller's.
    fn priorities(&mut self, tid: i32) -> Result<&mut Priorities> {
        let tid = if tid == 0 { self.thread().tid } else { tid as u32 };
        let thread = self.threads.iter_mut().find(|(_, it)| it.tid == tid).ok_or(ESRCH)?;
        Ok(&mut thread.1.priorities)
    }

    /// `getpriority`, or with a new value `setpriority`.
    pub(super) fn nice(&mut self, which: i32, tid: i32, new: Option<i32>) -> Answer {
        if which != libc::PRIO_PROCESS as i32 {
            return unsupported("a group or a user");
        }
        let nice = &mut self.priorities(tid)?.nice;
        match new {
            None => return Ok((20 - *nice) as u64),
            Some(new) if new < *nice => return fail(EACCES),
            Some(new) => *nice = new.min(19),
        }
        Ok(0)
    }

    /// `ioprio_get`, or with a new value `ioprio_set`.
    pub(super) fn io_priority(&mut self, which: i32, tid: i32, new: Option<i32>) -> Answer {
        const OF_THREAD: i32 = 1;
        if which != OF_THREAD {
            return unsupported("a group or a user");
        }
        let priority = &mut self.priorities(tid)?.for_io;
        let Some(new) = new else { return Ok(*priority as u64) };
        // The classes are none, real time, best effort and idle.
        match new >> 13 {
            0 | 2 | 3 => *priority = new,
            1 => return fail(EPERM),
            _ => return fail(EINVAL),
        }
        Ok(0)
    }

    pub(super) fn sched_getscheduler(&mut self, tid: i32) -> Answer {
        Ok(self.priorities(tid)?.policy as u64)
    }

    /// Without a policy, this is `sched_setparam`.
    pub(super) fn sched_setscheduler(
        &mut self,
        tid: i32,
        policy: Option<i32>,
        parameters: u64,
    ) -> Answer {
        let priority: i32 = self.memory().read(parameters)?;
        let own = &mut self.priorities(tid)?.policy;
        match (policy.unwrap_or(*own) & !libc::SCHED_RESET_ON_FORK, priority) {
            (SCHED_FIFO | SCHED_RR, 1..=99) => return fail(EPERM),
            (policy @ (SCHED_OTHER | SCHED_BATCH | SCHED_IDLE), 0) => *own = policy,
            _ => return fail(EINVAL),
        }
        Ok(0)
    }

    pub(super) fn sched_getaffinity(&mut self, tid: i32, size: u64, out: u64) -> Answer {
        if size < 8 {
            return fail(EINVAL);
        }
        let allowed = ALL_PROCESSORS & !self.priorities(tid)?.excluded_processors;
        self.memory().write(out, u64::from(allowed))?;
        Ok(8)
    }

    pub(super) fn sched_setaffinity(&mut self, tid: i32, size: u64, set: u64) -> Answer {
        let allowed = self.memory().read::<u8>(set)? & ALL_PROCESSORS;
        if size == 0 || allowed == 0 {
            return fail(EINVAL);
        }
        self.priorities(tid)?.excluded_processors = !allowed;
        Ok(0)
    }

    /// The first processor on which the current thread may run.
    pub(super) fn processor_number(&mut self) -> u32 {
        self.thread().priorities.excluded_processors.trailing_ones()
    }
}
