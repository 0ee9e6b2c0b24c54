//! What a searcher adds to the corpus, and which of its passing runs it makes twice.

use super::{Searcher, parse, plan_of};
use crate::Batch;
use crate::guided::corpus::Entry;
use reprise_driver::runner::{Input, RunError, Runner, unrepeated_in_search};
use reprise_plan::{GuidedRun, TraceHash};

/// A pass is made twice once so many steps have gone by since the last was, if it showed something new.
/// Early in a search most do. Later few do, and nearly all of those are made twice.
const STEPS_PER_NEW_REPEAT: u64 = 32;
/// The same for any other pass.
const STEPS_PER_REPEAT: u64 = 100;

impl Searcher {
    /// Adds a run's plan to the corpus if it showed a feature that the corpus lacks. Says whether it did.
    pub(super) fn offer(
        &mut self,
        runner: &Runner,
        plan: &[u8],
        run: &GuidedRun,
        batch: &mut Batch,
    ) -> bool {
        let is_new = self.shared().corpus.note_run(&run.features);
        let entry = is_new.then(|| Entry::of(plan, run, runner.build().id())).flatten();
        let Some(entry) = entry.and_then(|entry| self.shared().corpus.offer(entry)) else {
            return false;
        };
        batch.tally.totals.guided.plans_added += 1;
        self.share(entry);
        true
    }

    /// Takes a saved plan's first run on this build. Says whether that run is new.
    pub(super) fn take_replay(
        &mut self,
        runner: &mut Runner,
        entry: &Entry,
        plan: &[u8],
        run: &GuidedRun,
        batch: &mut Batch,
    ) -> Result<bool, RunError> {
        let (id, totals) = (entry.id(), &mut batch.tally.totals.guided);
        // A plan that passed only with the whole calm would fail as it was saved.
        let calm_for = parse(plan)?.calm_for;
        if run.repaired || plan_of(entry).is_some_and(|saved| saved.calm_for < calm_for) {
            totals.plans_repaired += u64::from(run.repaired);
            self.shared().corpus.remove(id);
            let features = [&run.features[..], &entry.features].concat();
            return Ok(self.offer(runner, plan, &GuidedRun { features, ..run.clone() }, batch));
        }
        let Some(refreshed) = self.shared().corpus.refresh(id, run) else { return Ok(false) };
        totals.plans_compared += 1;
        totals.plans_diverged += u64::from(run.diverged.is_some());
        self.share(refreshed);
        Ok(run.diverged.is_some())
    }

    fn share(&mut self, entry: std::sync::Arc<Entry>) {
        self.process.iter_mut().for_each(|(_, schedule)| schedule.note_own(&entry));
        self.unshared.push_back(entry);
    }

    /// Runs a plan again in another process, if that is due. It is a failure if the trace differs.
    pub(super) fn repeat_a_sample(
        &mut self,
        runner: &mut Runner,
        plan: &[u8],
        (expected, is_new): (TraceHash, bool),
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let gap = if is_new { STEPS_PER_NEW_REPEAT } else { STEPS_PER_REPEAT };
        if self.steps - self.repeated_at < gap {
            return Ok(());
        }
        self.repeated_at = self.steps;
        let plan = parse(plan)?;
        let run = runner.run(&Input::Plan(&plan))?;
        batch.tally.totals.cpu += run.cpu;
        batch.tally.totals.guided.second_runs += 1;
        if run.failure.is_some() || run.trace_hash != expected {
            self.check(runner, plan, Some(unrepeated_in_search(None)), batch)?;
        }
        Ok(())
    }
}
