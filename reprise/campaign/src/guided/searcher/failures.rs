//! How a searcher confirms, examines and records a short run's failure.

use super::{Searcher, failure_id};
use crate::Batch;
use reprise_driver::runner::{Input, Run, RunError, Runner, SPIN, unrepeated_in_search};
use reprise_driver::triage::{FailureType, KnownBug, Witness};
use reprise_plan::{Actor, Failure, FailureKind, HandlerInfo, IgnoredSymptom, Plan};

impl Searcher {
    /// A plan that killed its process may have a shortened calm, in which variations of it could
    /// not recover. It gets the whole calm back, if it still fails then. If it does not, a death in
    /// the system's checks is no failure: they may assert that the system has recovered.
    pub(super) fn with_whole_calm(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        death: &Failure,
        batch: &mut Batch,
    ) -> Result<Option<Plan>, RunError> {
        let calm_for = self.whole_calm(runner, &plan)?;
        let whole = Plan { calm_for, ..plan.clone() };
        let run = runner.run_with_tight_limits(&Input::Plan(&whole))?;
        batch.tally.totals.cpu += run.cpu;
        let is_check =
            |it: &HandlerInfo| !matches!(it.actor, Actor::Node(_)) && it.at >= plan.calm_at;
        let was_too_early = plan.calm_for < calm_for
            && death.kind != FailureKind::Nondeterminism
            && death.handler.as_ref().is_some_and(is_check);
        Ok(if run.failure.is_some() { Some(whole) } else { Some(plan).filter(|_| !was_too_early) })
    }

    /// Confirms a failure that the search's process saw, and records it. Those of a type that is
    /// both common and ignored are only counted, as ignored violations are.
    pub(super) fn check_failure(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        seen: Failure,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        if self.shared().recorded.contains(&failure_id(&plan)) {
            return Ok(());
        }
        let failure_type = FailureType::of(&seen);
        if self.goal.base.is_none() {
            self.set_apart(runner, &plan, |it| *it == failure_type, batch)?;
        } else if !seen.kind.is_bug() && self.record_first_violation(runner, &plan, batch)? {
            return Ok(());
        }
        if !self.is_sampled(&failure_type) {
            let run = runner.run(&Input::Plan(&plan))?;
            self.goal.charge_for_failure(&run, &mut batch.tally.totals);
            batch.tally.totals.guided.second_runs += 1;
            if run.failure.as_ref().is_some_and(|failure| FailureType::of(failure) == failure_type)
            {
                if self.goal.ignores(&failure_type) && !self.is_compared(&failure_type) {
                    *self.shared().failures.entry(failure_type).or_default() += 1;
                    batch.tally.totals.guided.failures_ignored += 1;
                } else {
                    self.record(plan, run, batch);
                }
                return Ok(());
            }
        }
        // The search goes by CPU time, which only suggests a `spin`, or has a run given up.
        let is_verdict = seen.property != SPIN && seen.kind != FailureKind::Unsupported;
        let otherwise = is_verdict.then(|| unrepeated_in_search(Some(&seen)));
        self.check(runner, plan, otherwise, batch)
    }

    /// A run may have no verdict only because it went past a violation of the base's, and it takes long to give
    /// up. This records the run that ends there instead, and says whether there is one.
    fn record_first_violation(
        &mut self,
        runner: &mut Runner,
        plan: &Plan,
        batch: &mut Batch,
    ) -> Result<bool, RunError> {
        let whole = Plan { calm_for: self.whole_calm(runner, plan)?, ..plan.clone() };
        let Some(plan) = self.goal.ending_at_first_violation(whole) else { return Ok(false) };
        let run = runner.run(&Input::Plan(&plan))?;
        self.goal.charge_for_failure(&run, &mut batch.tally.totals);
        let has_one = run.failure.iter().any(|first| self.goal.ignores(&FailureType::of(first)));
        if has_one {
            self.record(plan, run, batch);
        }
        Ok(has_one)
    }

    /// Examines a run that went past an ignored violation. Some that have a receipt are recorded too, so that
    /// the user and `verify` can look at them.
    pub(super) fn check_ignored(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        ignored: &[IgnoredSymptom],
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let may_show = |sought: &FailureType| {
            let is_it = |own: &IgnoredSymptom| {
                own.property == sought.property && own.symptom == sought.symptom
            };
            KnownBug::can_learn(sought) && (ignored.is_empty() || ignored.iter().any(is_it))
        };
        let mut left_out = self.set_apart(runner, &plan, may_show, batch)?;
        left_out.retain(|witness| {
            let failure_type = FailureType::of(witness.failure());
            self.is_compared(&failure_type) || self.is_sampled(&failure_type)
        });
        batch.tally.totals.guided.failures_ignored += u64::from(left_out.is_empty());
        left_out.into_iter().for_each(|witness| self.record(witness.plan, witness.run, batch));
        Ok(())
    }

    /// The bugs that already fail the hunt, with how often each has shown. With a base there are none, since
    /// each failure must then be judged.
    pub(super) fn found(&self) -> Vec<(IgnoredSymptom, u64)> {
        let shared = self.shared();
        let bugs = shared.failures.iter().filter(|(bug, _)| self.goal.looks_for(bug));
        let named = |(FailureType { property, symptom, .. }, count): (&FailureType, &u64)| {
            (IgnoredSymptom { property: property.clone(), symptom: symptom.clone() }, *count)
        };
        bugs.filter(|_| self.goal.base.is_none()).map(named).collect()
    }

    /// Whether each such failure needs a receipt from a base, and so must be on record.
    fn is_compared(&self, failure_type: &FailureType) -> bool {
        self.goal.base.is_some() && !self.goal.profile_ignores(failure_type)
    }

    /// Draws whether the next failure of this type gets the full treatment. See [`Shared::new`].
    pub(super) fn is_sampled(&mut self, failure_type: &FailureType) -> bool {
        let earlier = self.shared().failures.get(failure_type).copied().unwrap_or(0);
        self.rng.u64(0..=earlier) < self.shared().checked_per_failure_type
    }

    /// A system need not recover within a shortened calm.
    pub(super) fn check_with_whole_calm(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let calm_for = self.whole_calm(runner, &plan)?;
        self.check(runner, Plan { calm_for, ..plan }, None, batch)
    }

    /// Checks a plan as a reference seed is checked, and records its failure. If it passes, the
    /// failure is `otherwise`.
    pub(super) fn check(
        &mut self,
        runner: &mut Runner,
        plan: Plan,
        otherwise: Option<Failure>,
        batch: &mut Batch,
    ) -> Result<(), RunError> {
        let mut run = runner.check(&Input::Plan(&plan))?;
        match run.failure {
            Some(_) => self.goal.charge_for_failure(&run, &mut batch.tally.totals),
            None => batch.tally.totals.cpu += run.cpu,
        }
        batch.tally.totals.guided.second_runs += 1;
        // The search shortens the calm, and a correct system may need all of it to recover. It
        // retries such a run itself, unless its process was killed first.
        let calm_for = self.whole_calm(runner, &plan)?;
        let has_violation = run.outcome.as_ref().is_some_and(|it| it.violation.is_some());
        if has_violation && plan.calm_for < calm_for {
            return self.check(runner, Plan { calm_for, ..plan }, otherwise, batch);
        }
        if run.failure.is_none() {
            (run.failure, run.outcome, run.replayed) = (otherwise, None, false);
        }
        self.record(plan, run, batch);
        Ok(())
    }

    /// Records the failures of a plan that have an ignored finding's symptom, but not its bug. Returns
    /// those that have both.
    fn set_apart(
        &mut self,
        runner: &mut Runner,
        plan: &Plan,
        may_show: impl Fn(&FailureType) -> bool,
        batch: &mut Batch,
    ) -> Result<Vec<Witness>, RunError> {
        // The search shortens the calm, and a correct system may need all of it to recover.
        let plan = Plan { calm_for: self.whole_calm(runner, plan)?, ..plan.clone() };
        let totals = &mut batch.tally.totals;
        let examined = self.goal.examine(runner, &self.catalog, &plan, may_show, totals)?;
        for other in examined.set_apart {
            self.record(other.plan, other.run, batch);
        }
        Ok(examined.left_out)
    }

    /// Records a run if it failed, unless its plan is on record already.
    pub(super) fn record(&self, plan: Plan, run: Run, batch: &mut Batch) {
        let Some(failure) = &run.failure else { return };
        let (id, mut shared) = (failure_id(&plan), self.shared());
        if shared.recorded.insert(id) {
            *shared.failures.entry(FailureType::of(failure)).or_default() += 1;
            batch.add_guided_failure(&self.catalog, id, plan, run);
        }
    }
}
