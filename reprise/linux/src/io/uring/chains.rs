//! When a request starts, and what follows from its end: links, drains and cancellation.

use super::operations::{LINK_TIMEOUT, Request, TIMEOUT};
use crate::errno::{EALREADY, ENOENT, Errno};
use crate::io::ObjectId;
use crate::kernel::{Answer, Running, ThreadId, Wait, fail};
use std::collections::VecDeque;

/// What a worker has to do.
pub(crate) struct Work {
    pub(super) ring: ObjectId,
    pub(super) request: Request,
    /// The requests that are linked after it.
    rest: VecDeque<Request>,
    /// For a linked timeout, the ordinal of the worker that it limits.
    pub(super) limits: Option<u32>,
    /// How many requests the ring had completed when this one started.
    pub(super) completed_before: u64,
}

impl Work {
    pub fn submitted_from(&self) -> [u64; 3] {
        self.request.submitted_from
    }

    pub(super) fn into_requests(self) -> impl Iterator<Item = Request> {
        self.rest.into_iter().chain([self.request])
    }
}

impl Running<'_> {
    pub(super) fn workers_of(&self, ring: ObjectId, test: impl Fn(&Work) -> bool) -> Vec<ThreadId> {
        self.threads.find_all(|it| it.work.as_ref().is_some_and(|it| it.ring == ring && test(it)))
    }

    /// A chain that drains the ring starts after all before it have ended, and ends before any after it starts.
    pub(super) fn start_deferred(&mut self, id: ObjectId) {
        while let Some(chain) = self.ring(id).deferred.pop_front() {
            let drains = chain.iter().any(Request::drains);
            if (drains || self.ring(id).is_draining) && !self.workers_of(id, |_| true).is_empty() {
                return self.ring(id).deferred.push_front(chain);
            }
            self.ring(id).is_draining = drains;
            self.start_chain(id, chain);
        }
    }

    fn start_chain(&mut self, ring: ObjectId, mut rest: VecDeque<Request>) {
        // Nothing is done of a chain in which one request is malformed.
        if rest.iter().any(|it| it.error.is_some()) {
            return self.drop_chain(ring, rest);
        }
        let Some(mut request) = rest.pop_front() else { return };
        let held = self.file_of(ring, &request).unwrap_or_else(|error| {
            request.error = Some(error);
            None
        });
        let timeout = rest.pop_front_if(|it| it.opcode == LINK_TIMEOUT);
        let completed_before = self.ring(ring).completed;
        let work = |request, rest, limits| Work { ring, request, rest, limits, completed_before };
        // A short timeout must not beat a request that Linux would finish as it is submitted.
        let worker = self.start_worker(work(request, rest, None), held, timeout.is_none());
        if let Some(timeout) = timeout {
            self.start_worker(work(timeout, VecDeque::new(), Some(worker)), None, false);
        }
    }

    fn drop_chain(&mut self, ring: ObjectId, chain: VecDeque<Request>) {
        for request in chain {
            self.post(ring, &request, -request.error.map_or(libc::ECANCELED, |Errno(it)| it));
        }
    }

    fn post(&mut self, id: ObjectId, request: &Request, result: i32) {
        self.free_copies(request);
        let ring = self.ring(id);
        ring.completed += u64::from(request.opcode != TIMEOUT);
        ring.overflow.push_back([request.user_data, (result as u32).into()]);
        // A program that has unmapped its ring wants no more completions.
        let _ = self.flush_completions(id);
        // The end of a timeout ends each wait, however many completions that is for.
        for (_, thread) in self.threads.iter_mut().filter(|_| request.opcode == TIMEOUT) {
            let is_waiter = thread.work.is_none() && thread.held.is_some_and(|it| it.1 == id);
            if let Some(call) = thread.call.as_mut().filter(|_| is_waiter) {
                call.answer = Some(Ok(call.progress as u64));
            }
        }
        self.wake_all(|wait| wait == Wait::Object(id));
    }

    /// Ends a worker's request with a result, and starts what has waited for that.
    #[cold]
    pub fn complete(&mut self, worker: ThreadId, result: i32) {
        let ordinal = self.threads[worker].ordinal;
        let Some(work) = self.end_worker(worker) else { return };
        let Work { ring, request, rest, .. } = *work;
        self.post(ring, &request, result);
        if request.breaks_link(result) {
            self.drop_chain(ring, rest);
        } else {
            self.start_chain(ring, rest);
        }
        for timeout in self.workers_of(ring, |it| it.limits == Some(ordinal)) {
            self.complete(timeout, -libc::ECANCELED);
        }
        self.start_deferred(ring);
    }

    /// Cancels a request that was started before the current worker's. The test gets its worker's ordinal.
    pub(super) fn cancel(
        &mut self,
        ring: ObjectId,
        test: impl Fn(u32, &Request) -> bool,
    ) -> Answer {
        let own = self.thread().ordinal;
        let found = self.threads.iter().filter(|(_, it)| it.ordinal < own).find(|(_, thread)| {
            thread
                .work
                .as_ref()
                .is_some_and(|it| it.ring == ring && test(thread.ordinal, &it.request))
        });
        let (worker, thread) = found.ok_or(ENOENT)?;
        if self.is_past_cancelling(worker) {
            return fail(EALREADY);
        }
        let moved = thread.call.as_ref().map(|it| it.progress as i32).filter(|&it| it > 0);
        self.complete(worker, moved.unwrap_or(-libc::ECANCELED));
        Ok(0)
    }
}
