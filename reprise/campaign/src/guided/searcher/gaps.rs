//! What a searcher does about the faults that a short run withheld, and the failures that it excused.

use super::{Searcher, parse};
use crate::{Batch, Gap, GapExample, Gaps};
use reprise_driver::runner::{Input, RunError, Runner};
use reprise_plan::{Catalog, GuidedRun, Plan};

/// At most one step in so many goes beyond the fault budget.
const STEPS_PER_RUN_BEYOND_BUDGET: u64 = 50;

impl Searcher {
    /// Counts the gaps of a run that passed. Now and then it makes the run again with nothing withheld.
    pub(super) fn note_gaps(
        &mut self,
        runner: &mut Runner,
        plan: &[u8],
        run: &GuidedRun,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let names = || run.stats.iter().map(|(name, _)| name).filter(|name| Gaps::is_gap(name));
        for name in names() {
            self.note_gap(name, run.events, plan, batch)?;
        }
        let is_due = self.steps >= self.went_beyond_at + STEPS_PER_RUN_BEYOND_BUDGET;
        if is_due && !run.ignored && names().any(|name| name.starts_with(Catalog::WITHHELD)) {
            self.went_beyond_at = self.steps;
            self.go_beyond_budget(runner, parse(plan)?, run.events, batch)?;
        }
        Ok(())
    }

    /// A failure here breaks no claim, so it is no finding. The search's own process learns nothing from it.
    fn go_beyond_budget(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        events: u64,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let plan = Plan { calm_for: self.whole_calm(runner, &plan)?, beyond_budget: true, ..plan };
        let run = match runner.run(&Input::Plan(&plan)) {
            // No verdict depends on this run, so a worker that ends it has left nothing undone.
            Err(RunError::Ended(_)) => return Ok(()),
            run => run?,
        };
        batch.tally.totals.cpu += run.cpu;
        batch.tally.totals.guided.runs_beyond_budget += 1;
        let Some(failure) = run.failure.filter(|failure| failure.kind.is_bug()) else {
            return Ok(());
        };
        let plan = serde_json::to_vec(&plan).expect("a plan is plain data");
        self.note_gap(&Gaps::name_of(&failure), events, &plan, batch)
    }

    /// A batch carries the plan only if it is the cheapest so far.
    fn note_gap(
        &self,
        name: &str,
        events: u64,
        plan: &[u8],
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let known = &mut self.shared().gaps;
        let plan = known.would_keep(name, events).then(|| parse(plan)).transpose()?;
        let gap =
            Gap { runs: 1, cheapest: plan.map(|plan| (events, GapExample::Plan(plan.into()))) };
        known.note(name, &gap);
        batch.tally.totals.gaps.note(name, &gap);
        Ok(())
    }
}
