//! How the parts of one step of a merge are run. They share nothing but the numbering of files.

use crate::Result;

/// How many cores a merge may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cores {
    /// The parts run in turn, so the same calls always make the same disk operations.
    One,
    /// Each part gets a thread.
    Several,
}

impl Cores {
    /// Gives each part's result in order, or the first error. No part is still running by then.
    #[expect(clippy::disallowed_methods, reason = "a simulation has one core")]
    pub(crate) fn run<Part: Sync, Made: Send>(
        self,
        parts: &[Part],
        work: impl Fn(&Part) -> Result<Made> + Sync,
    ) -> Result<Vec<Made>> {
        let (Cores::Several, [first, others @ ..]) = (self, parts) else {
            return parts.iter().map(work).collect();
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(others.iter().map(|part| scope.spawn(|| work(part))));
            let joined = threads.into_iter().map(|thread| thread.join().expect("no part panics"));
            std::iter::once(work(first)).chain(joined).collect()
        })
    }
}
