//! Judges several symptoms at once. Most of a comparison is shrinking, which keeps only two or three cores busy.

use super::Change;
use crate::runner::Run;
use crate::triage::{Oracle, TriageError};
use reprise_plan::{Catalog, Plan};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

impl Change<'_> {
    /// Does some work for each item, up to and including the first whose result `is_last`. Those that are under
    /// way share the jobs equally. The results are what a single job would have got.
    pub fn side_by_side<Item: Sync, Done: Send>(
        &self,
        items: &[Item],
        work: impl Fn(Change<'_>, &Item) -> Done + Sync,
        is_last: impl Fn(&Done) -> bool + Sync,
    ) -> Vec<Done> {
        let (next, end) = (AtomicUsize::new(0), AtomicUsize::new(items.len()));
        let under_way = AtomicUsize::new(0);
        let take_turns = |before_each: &mut dyn FnMut()| {
            let mut done = Vec::new();
            loop {
                before_each();
                let place = next.fetch_add(1, SeqCst);
                if place >= end.load(SeqCst) {
                    return done;
                }
                let [base, head] = [self.base, self.head].map(|build| Share {
                    build,
                    place,
                    end: &end,
                    under_way: &under_way,
                });
                under_way.fetch_add(1, SeqCst);
                let result = work(Change { base: &base, head: &head }, &items[place]);
                under_way.fetch_sub(1, SeqCst);
                if is_last(&result) {
                    end.fetch_min(place + 1, SeqCst);
                }
                done.push((place, result));
            }
        };
        let mut done = std::thread::scope(|scope| {
            let mut others = Vec::new();
            // Cores may be lent meanwhile.
            let mut done = take_turns(&mut || {
                while others.len() + 1 < self.head.jobs().min(items.len()) {
                    others.push(scope.spawn(|| take_turns(&mut || ())));
                }
            });
            for other in others {
                done.extend(other.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            }
            done
        });
        done.sort_by_key(|&(place, _)| place);
        done.into_iter().take(end.into_inner()).map(|(_, result)| result).collect()
    }
}

/// A build, as the work on one item sees it.
struct Share<'a> {
    build: &'a dyn Oracle,
    place: usize,
    /// The items from this place on are no longer needed.
    end: &'a AtomicUsize,
    under_way: &'a AtomicUsize,
}

impl Share<'_> {
    fn if_needed(&self) -> Result<&dyn Oracle, TriageError> {
        (self.place < self.end.load(SeqCst)).then_some(self.build).ok_or(TriageError::Stopped)
    }
}

impl Oracle for Share<'_> {
    fn catalog(&self) -> &Catalog {
        self.build.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.if_needed()?.run(plan)
    }

    fn check(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.if_needed()?.check(plan)
    }

    fn run_with_tight_limits(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.if_needed()?.run_with_tight_limits(plan)
    }

    fn has_jobs_to_itself(&self) -> bool {
        false
    }

    fn jobs(&self) -> usize {
        (self.build.jobs() / self.under_way.load(SeqCst).max(1)).max(1)
    }
}
