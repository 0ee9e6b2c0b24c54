//! The failures that hunts recorded for a finding, as plans for another build to run.

use crate::show::note;
use anyhow::{Context as _, Result};
use reprise_campaign::{Profile, State, StoredFinding};
use reprise_driver::runner::{Build, Input, RunError, Runner};
use reprise_driver::triage::FailureType;
use reprise_plan::{Plan, Seed};
use std::collections::BTreeSet;

/// Plans are made one at a time, since a finding may have millions.
pub struct RecordedFailures<'a> {
    state: &'a State,
    runner: Runner,
    history: Vec<StoredFinding>,
    /// Each failure, with its occurrence in `history`.
    failures: Vec<(Seed, usize)>,
    next: usize,
    has_noted_a_refusal: bool,
    error: Option<anyhow::Error>,
}

impl<'a> RecordedFailures<'a> {
    /// Those of every occurrence in a finding's `history`, each once, and unusual ones first.
    pub fn read(state: &'a State, history: &[StoredFinding], build: &Build) -> Result<Self> {
        let (mut failures, mut seen) = (Vec::new(), BTreeSet::new());
        for (occurrence, stored) in history.iter().enumerate() {
            let mut seeds = state.seeds_of(stored.campaign, &stored.finding.id)?;
            seeds.extend(
                state.totals(stored.campaign)?.also_showing(&stored.finding.recorded_type()).1,
            );
            seeds.retain(|&seed| seen.insert((Profile::text(&stored.profile), seed)));
            seeds.sort_by_cached_key(|seed| !stored.finding.sample.contains(seed));
            failures.extend(seeds.into_iter().map(|seed| (seed, occurrence)));
        }
        Ok(RecordedFailures {
            state,
            runner: Runner::new(build),
            history: history.to_vec(),
            failures,
            next: 0,
            has_noted_a_refusal: false,
            error: None,
        })
    }

    /// How many there are in all.
    pub fn total(&self) -> usize {
        self.failures.len()
    }

    /// The error that ended the plans early, if one did.
    pub fn finish(self) -> Result<()> {
        self.error.map_or(Ok(()), Err)
    }

    /// `None` if the build refuses the profile.
    fn plan(&mut self, seed: Seed, occurrence: usize) -> Result<Option<Plan>> {
        let StoredFinding { finding, campaign, profile, .. } = &self.history[occurrence];
        let mut plan = if self.state.is_short_run(*campaign, seed)? {
            let (_, plan) = self.state.guided_plan(seed)?.with_context(|| {
                format!(
                    "this copy of {campaign} lacks the plan of its failing short run {seed}; copy \
                     the campaign from its farm again with `report`"
                )
            })?;
            without_unknown_names(&mut self.runner, plan, profile)
        } else {
            match self.runner.expand(seed, Profile::text(profile)) {
                Err(RunError::Invalid(error)) => {
                    if !std::mem::replace(&mut self.has_noted_a_refusal, true) {
                        note(format_args!("note: some seeds are not tried: {error}"));
                    }
                    return Ok(None);
                }
                plan => plan?,
            }
        };
        // The run must get past all else that its campaign ignored, as it did then.
        for finding in [finding, &self.history[0].finding] {
            let FailureType { property, symptom, .. } = &finding.failure_type;
            plan.report.stop_ignoring(property, symptom);
        }
        Ok(Some(plan))
    }
}

/// A fix may remove a setting, a probe or a `buggify!` site that a short run's plan names.
fn without_unknown_names(runner: &mut Runner, plan: Plan, profile: &Option<Profile>) -> Plan {
    let Ok(fitted) = runner.fit(&plan, Profile::text(profile)) else { return plan };
    let is_refused = (fitted.faults != plan.faults || fitted.settings != plan.settings)
        && matches!(runner.run(&Input::Plan(&plan)), Err(RunError::Invalid(_)));
    if is_refused { fitted } else { plan }
}

impl Iterator for RecordedFailures<'_> {
    type Item = Plan;

    fn next(&mut self) -> Option<Plan> {
        while self.error.is_none() {
            let &(seed, occurrence) = self.failures.get(self.next)?;
            self.next += 1;
            match self.plan(seed, occurrence) {
                Ok(None) => {}
                Ok(plan) => return plan,
                Err(error) => self.error = Some(error),
            }
        }
        None
    }
}
