//! What a searcher adds to the corpus, and the second runs that confirm it.

use super::{Searcher, parse, plan_of};
use crate::Batch;
use crate::guided::corpus::{Change, Entry, EntryId};
use reprise_driver::runner::{Input, RunError, Runner, unrepeated_in_search};
use reprise_plan::{GuidedRun, Plan, TraceHash};

impl Searcher {
    /// Makes a run's plan a candidate for the corpus, if it showed a feature that the corpus lacks.
    pub(super) fn offer(&mut self, runner: &Runner, plan: &[u8], run: &GuidedRun) -> bool {
        let is_new = self.shared().corpus.note_run(&run.features);
        let entry = is_new.then(|| Entry::of(plan, run, runner.build().id())).flatten();
        let id = entry.and_then(|entry| self.shared().corpus.offer(entry));
        if let (Some(id), Some((_, schedule))) = (id, &mut self.process) {
            schedule.note_seen(id);
        }
        self.plans_offered += u64::from(id.is_some());
        id.is_some()
    }

    pub(super) fn take_replay(
        &mut self,
        runner: &mut Runner,
        entry: &Entry,
        plan: &[u8],
        run: &GuidedRun,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let (id, totals) = (entry.id(), &mut batch.tally.totals.guided);
        // A plan that passed only with the whole calm would fail its second run as it was saved.
        let calm_for = parse(plan)?.calm_for;
        if run.repaired || plan_of(entry).is_some_and(|saved| saved.calm_for < calm_for) {
            totals.plans_repaired += u64::from(run.repaired);
            self.shared().corpus.remove(id);
            let features = [&run.features[..], &entry.features].concat();
            self.offer(runner, plan, &GuidedRun { features, ..run.clone() });
        } else if entry.build != *runner.build().id() {
            let refreshed = self.shared().corpus.refresh(id, run);
            totals.plans_compared += u64::from(refreshed.is_some());
            totals.plans_diverged += u64::from(refreshed.is_some() && run.diverged.is_some());
            self.unshared.extend(refreshed.filter(|it| it.confirmed));
        } else if run.trace_hash == entry.trace_hash {
            // Another process made the first run, so for a candidate this is the second.
            totals.second_runs += u64::from(!entry.confirmed);
            self.note_confirmed(id, batch);
        } else {
            // What is reported can change the length of a run, so the old hash proves nothing.
            self.repeat(runner, parse(plan)?, run.trace_hash, batch)?;
        }
        Ok(())
    }

    /// Gives a candidate for the corpus its second run.
    pub(super) fn confirm(
        &mut self,
        runner: &mut Runner,
        entry: &Entry,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        entry.plan.get().as_bytes().clone_into(&mut self.latest_plan);
        // An earlier hunt may have made the plan, and asked for other properties than this one.
        let reports = self.reference_plan(runner)?.report.clone();
        let agrees = match plan_of(entry) {
            Some(plan) if plan.report != reports => return Ok(()),
            Some(plan) => match self.repeat_entry(runner, entry, *plan, batch) {
                Err(RunError::Invalid(_)) => false,
                agrees => agrees?,
            },
            None => false,
        };
        match agrees {
            true => self.note_confirmed(entry.id(), batch),
            false => self.shared().corpus.remove(entry.id()),
        }
        Ok(())
    }

    /// An entry that was replayed on this build has the hash of that run, which was made with that
    /// hunt's filters and not the plan's own. So only two new runs can show a mismatch.
    fn repeat_entry(
        &mut self,
        runner: &mut Runner,
        entry: &Entry,
        plan: Plan,
        batch: &mut Batch,
    ) -> Result<bool, RunError> {
        let mut expected = entry.trace_hash;
        if entry.change != Change::NotCompared {
            let run = runner.run(&Input::Plan(&plan))?;
            batch.tally.totals.cpu += run.cpu;
            expected = run.trace_hash;
        }
        self.repeat(runner, plan, expected, batch)
    }

    fn note_confirmed(&mut self, id: EntryId, batch: &mut Batch) {
        let confirmed = self.shared().corpus.confirm(id);
        batch.tally.totals.guided.plans_added += u64::from(confirmed.is_some());
        self.unshared.extend(confirmed);
    }

    /// Runs a plan again in another process, and says whether it had the same trace. If it did not,
    /// that is a failure.
    pub(super) fn repeat(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        expected: TraceHash,
        batch: &mut Batch,
    ) -> Result<bool, RunError> {
        let run = runner.run(&Input::Plan(&plan))?;
        batch.tally.totals.cpu += run.cpu;
        batch.tally.totals.guided.second_runs += 1;
        let agrees = run.failure.is_none() && run.trace_hash == expected;
        if !agrees {
            self.check(runner, plan, Some(unrepeated_in_search(None)), batch)?;
        }
        Ok(agrees)
    }
}
