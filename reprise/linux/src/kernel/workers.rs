//! Threads of the kernel's own. Each carries out one request of io_uring as if it were a system
//! call, and runs none of the program's code.

use super::signals::ThreadSignals;
use super::{Running, ThreadId, Wait};
use crate::io::{ObjectId, Work};
use crate::sys::switch::Registers;

/// Half of the workers start up to this many nanoseconds late, so that requests overtake each other.
const DELAY_MAX: u64 = 400_000;

impl Running<'_> {
    /// The registers from which the current thread's stack is read. A worker gets its submitter's.
    pub fn place_of_caller(&mut self) -> [u64; 3] {
        let Registers { rip, rsp, rbp, .. } = self.thread().registers;
        [rip, rsp, rbp]
    }

    /// Starts a worker in the current process. `held` is the descriptor and object that it acts on.
    pub fn start_worker(
        &mut self,
        work: Work,
        held: Option<(i32, ObjectId)>,
        may_be_late: bool,
    ) -> u32 {
        let (process, [rip, rsp, rbp]) = (self.current_process, work.submitted_from());
        let rax = libc::SYS_io_uring_enter as u64;
        let registers = Registers { rax, rbp, ..Registers::at(rip, rsp) };
        let signals = ThreadSignals::all_blocked();
        let id = self.add_sleeping_thread(process, registers, "io_uring".into(), signals);
        if let Some((_, object)) = held {
            self.io.objects[object].references += 1;
        }
        let luck = if may_be_late { self.machine().scheduling_luck() } else { 0 };
        match (luck % (2 * DELAY_MAX)).saturating_sub(DELAY_MAX) {
            0 => self.wake(id),
            delay => self.threads[id].wakes_at = self.clock.monotonic + delay,
        }
        let worker = &mut self.threads[id];
        (worker.work, worker.held, worker.call) =
            (Some(Box::new(work)), held, Some(Default::default()));
        worker.ordinal
    }

    /// Ends a worker, and gives its work back.
    pub fn end_worker(&mut self, id: ThreadId) -> Option<Box<Work>> {
        let work = self.threads.get_mut(id)?.work.take();
        self.forget_thread(id);
        work
    }

    /// Whether it is too late to cancel a worker's request.
    pub fn is_past_cancelling(&self, id: ThreadId) -> bool {
        let worker = &self.threads[id];
        worker.wait == Some(Wait::Sync)
            || worker.call.as_ref().is_some_and(|it| it.answer.is_some())
    }
}
