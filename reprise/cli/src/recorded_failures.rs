//! The failures that hunts recorded for a finding, as plans for another build to run.

use crate::Context;
use crate::show::note;
use anyhow::{Context as _, Result};
use reprise_campaign::{Profile, State, StoredFinding};
use reprise_driver::runner::{Build, BuildId, Input, RunError, Runner};
use reprise_driver::triage::FailureType;
use reprise_plan::{Plan, Seed};
use std::collections::BTreeSet;

/// Plans are made one at a time, since a finding may have millions.
pub struct RecordedFailures<'a> {
    cx: &'a Context,
    state: &'a State,
    runner: Runner,
    /// The build whose seeds are being expanded, with no runner if it is missing.
    origin: Option<(BuildId, Option<Runner>)>,
    history: Vec<StoredFinding>,
    /// Each failure, with its occurrence in `history`.
    failures: Vec<(Recorded, usize)>,
    next: usize,
    error: Option<anyhow::Error>,
}

/// How an occurrence has recorded a failure.
#[derive(Clone, Copy)]
enum Recorded {
    /// As its own plan.
    Plan,
    /// As a reference seed, or the ID of a short run.
    Seed(Seed),
}

impl<'a> RecordedFailures<'a> {
    /// Those of every occurrence in a finding's `history`, each once: its plan, and then its seeds,
    /// unusual ones first. `subject` is left out, since the caller runs that itself.
    pub fn read(
        cx: &'a Context,
        state: &'a State,
        history: &[StoredFinding],
        subject: &Plan,
        build: &Build,
    ) -> Result<Self> {
        let (mut failures, mut plans, mut seen) = (Vec::new(), vec![subject], BTreeSet::new());
        for (occurrence, stored) in history.iter().enumerate() {
            let StoredFinding { finding, campaign, profile, build_id, .. } = stored;
            let mut seeds = state.seeds_of(*campaign, &finding.id)?;
            seeds.extend(state.totals(*campaign)?.also_showing(&finding.recorded_type()).1);
            let is_a_seeds = !finding.shrunk && seeds.contains(&finding.example_seed);
            if !is_a_seeds && !plans.contains(&&finding.plan) {
                plans.push(&finding.plan);
                failures.push((Recorded::Plan, occurrence));
            }
            seeds.retain(|&seed| seen.insert((build_id, Profile::text(profile), seed)));
            seeds.sort_by_cached_key(|seed| !finding.sample.contains(seed));
            failures.extend(seeds.into_iter().map(|seed| (Recorded::Seed(seed), occurrence)));
        }
        Ok(RecordedFailures {
            cx,
            state,
            runner: Runner::new(build),
            origin: None,
            history: history.to_vec(),
            failures,
            next: 0,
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

    /// The plan that a seed had on the build that failed it, unless that build is missing. Faults
    /// are aimed at a build's probes, so on another build the seed may mean another plan.
    fn plan_of_seed(&mut self, seed: Seed, occurrence: usize) -> Result<Option<Plan>> {
        let StoredFinding { campaign, profile, build_id, .. } = &self.history[occurrence];
        if self.state.is_short_run(*campaign, seed)? {
            let (_, plan) = self.state.guided_plan(seed)?.with_context(|| {
                format!(
                    "this copy of {campaign} lacks the plan of its failing short run {seed}; copy \
                     the campaign from its farm again with `report`"
                )
            })?;
            return Ok(Some(plan));
        }
        self.origin.take_if(|(id, _)| id != build_id);
        let (_, runner) = self.origin.get_or_insert_with(|| {
            let build = self.cx.find_build(build_id.as_str()).inspect_err(|error| {
                note(format_args!("note: the seeds of {campaign} are not tried: {error:#}"));
            });
            (build_id.clone(), build.ok().as_ref().map(Runner::new))
        });
        Ok(runner.as_mut().map(|it| it.expand(seed, Profile::text(profile))).transpose()?)
    }

    /// `None` if it is not known which plan failed.
    fn plan(&mut self, recorded: Recorded, occurrence: usize) -> Result<Option<Plan>> {
        let plan = match recorded {
            Recorded::Plan => Some(self.history[occurrence].finding.plan.clone()),
            Recorded::Seed(seed) => self.plan_of_seed(seed, occurrence)?,
        };
        let Some(plan) = plan else { return Ok(None) };
        let StoredFinding { finding, profile, .. } = &self.history[occurrence];
        let mut plan = without_unknown_names(&mut self.runner, plan, profile);
        // The run must get past all else that its campaign ignored, as it did then.
        for finding in [finding, &self.history[0].finding] {
            let FailureType { property, symptom, .. } = &finding.failure_type;
            plan.report.stop_ignoring(property, symptom);
        }
        Ok(Some(plan))
    }
}

/// A fix may remove a setting, a probe or a `buggify!` site that a recorded plan names.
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
            let &(recorded, occurrence) = self.failures.get(self.next)?;
            self.next += 1;
            match self.plan(recorded, occurrence) {
                Ok(None) => {}
                Ok(plan) => return plan,
                Err(error) => self.error = Some(error),
            }
        }
        None
    }
}
