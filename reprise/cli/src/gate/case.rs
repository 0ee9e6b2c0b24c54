//! One symptom's failures, with all that it takes to judge them on a thread of their own.

use anyhow::{Context as _, Result};
use reprise_campaign::{Campaign, State};
use reprise_driver::runner::{Build, Runner};
use reprise_driver::triage::{Change, FailureType, Judgement, Known, Receipt};
use reprise_plan::{Plan, Seed};
use std::collections::BTreeMap;

/// A failing run's seed, and its plan unless that is the seed's own.
pub type Failing = (Seed, Option<Plan>);
pub type Failures = BTreeMap<FailureType, Vec<Failing>>;

pub struct Case<'a> {
    pub symptom: &'a FailureType,
    pub failures: &'a [Failing],
    /// Whether a finding with this symptom counts already, since a base has told it from the old bug.
    pub has_look_alike: bool,
    pub known: Vec<Known>,
    pub earlier: Vec<Receipt>,
}

impl Case<'_> {
    pub fn judge(
        &self,
        change: Change<'_>,
        (state, campaign, head): (&State, &Campaign, &Build),
    ) -> Result<Judgement> {
        let (mut runner, mut error) = (Runner::new(head), None);
        let plans = self.failures.iter().map(|it| plan_of(state, campaign, it, &mut runner));
        let plans = plans.map_while(|plan| plan.map_err(|failed| error = Some(failed)).ok());
        let judgement =
            change.judge(self.symptom, self.known.clone(), self.earlier.clone(), plans)?;
        error.map_or(Ok(judgement), Err)
    }
}

pub fn plan_of(
    state: &State,
    campaign: &Campaign,
    (seed, plan): &Failing,
    runner: &mut Runner,
) -> Result<Plan> {
    if let Some(plan) = plan {
        return Ok(plan.clone());
    }
    if state.is_short_run(campaign.id, *seed)? {
        let stored = state.guided_plan(*seed)?;
        return Ok(stored.with_context(|| format!("the plan of short run {seed} is missing"))?.1);
    }
    Ok(campaign.goal.plan(runner, *seed)?)
}
