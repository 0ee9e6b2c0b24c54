//! Judges a plan whose faults count their calls from a probe that the base lacks.
//!
//! The base can take such a fault only between two handlers, and so would pass though it had the bug. The
//! fault is therefore aimed at the very same call by means that both builds have.

use super::aims::{at_crash_points, timed, with_fault};
use super::duel::is_shown;
use super::origin::{Attribution, BugOrigin, Change, Doubt};
use crate::runner::Run;
use crate::triage::parallel::{RunMode, run_until};
use crate::triage::{Oracle, ShrunkFailure, TriageError, Variations};
use reprise_plan::{Action, Failure, Fault, Plan};

/// Its salt decides at which of a handler's first calls a timed kill or pause falls.
const SALTS: u32 = 384;

impl Change<'_> {
    /// Corrects what was `found` for such a plan as it is.
    pub(super) fn allow_for_new_probes(
        &self,
        known: &ShrunkFailure,
        found: Attribution,
    ) -> Result<Attribution, TriageError> {
        let (mut plan, failure) = (Plan { recorded: None, ..known.plan.clone() }, &known.failure);
        let mut doubt = None;
        for (index, fault) in known.plan.faults.iter().enumerate() {
            let is_known =
                |name: &String| self.base.catalog().probes.iter().any(|it| it.name == *name);
            if fault.on.iter().all(|on| on.probe.is_empty() || is_known(&on.probe)) {
                continue;
            }
            let aims = self.other_aims(&plan, index)?;
            if first_to_show(self.base, &aims, failure)?.is_some() {
                doubt = Some(Doubt::BaseFailsToo);
            } else if first_to_show(self.head, &aims, failure)?.is_none() {
                doubt = doubt.or(Some(Doubt::BaseCannotShow));
                continue;
            }
            plan = self.equivalent(&plan, index, &aims, failure)?.unwrap_or(plan);
        }
        if plan.faults != known.plan.faults {
            let shared = ShrunkFailure { plan, variations: Variations::default(), ..known.clone() };
            let attribution = self.judge(&shared, false)?;
            if attribution.origin == BugOrigin::Inherited {
                return Ok(attribution);
            }
        }
        Ok(match (found.origin, doubt) {
            (BugOrigin::Introduced, Some(_)) => {
                Attribution { origin: BugOrigin::Undecided, doubt, ..found }
            }
            _ => found,
        })
    }

    /// The plan with a fault at each call near its own, and without its trigger.
    fn other_aims(&self, plan: &Plan, index: usize) -> Result<Vec<Plan>, TriageError> {
        use Action::{Crash, Freeze, Pause, PowerLoss, Suspend};
        // This tells when the probe is hit, and has an outcome even if the failure is a crash.
        let mut marked = plan.clone();
        let marker = &mut marked.faults[index];
        marker.on.iter_mut().for_each(|on| on.after_calls = 0);
        (marker.action, marker.lasts, marker.keeps) = (Pause, Default::default(), Vec::new());
        let at_probe = self.head.run(&marked)?;
        let mut run = self.head.run(plan)?;
        run.outcome = run.outcome.or_else(|| at_probe.outcome.clone());

        let mut faults = Vec::from_iter(timed(plan, index, &run));
        faults.extend(at_crash_points(plan, index, &run));
        if let Some(early) = timed(plan, index, &at_probe)
            && matches!(early.action, Crash | PowerLoss | Pause | Suspend | Freeze)
        {
            faults.extend((0..SALTS).map(|salt| Fault {
                salt,
                crash_point: None,
                ..early.clone()
            }));
        }
        Ok(faults.into_iter().map(|it| with_fault(plan, index, it)).collect())
    }

    /// The first of the `aims` that gives the change the same run as the plan. Any other may meet an old bug
    /// that lies beside a new one.
    fn equivalent(
        &self,
        plan: &Plan,
        index: usize,
        mut aims: &[Plan],
        failure: &Failure,
    ) -> Result<Option<Plan>, TriageError> {
        let mut salted = plan.clone();
        while let Some((place, run)) = first_to_show(self.head, aims, failure)? {
            salted.faults[index].salt = aims[place].faults[index].salt;
            let own = self.head.run(&salted)?;
            if (own.trace_hash, own.events) == (run.trace_hash, run.events) {
                return Ok(Some(aims[place].clone()));
            }
            aims = &aims[place + 1..];
        }
        Ok(None)
    }
}

fn first_to_show(
    build: &dyn Oracle,
    plans: &[Plan],
    failure: &Failure,
) -> Result<Option<(usize, Run)>, TriageError> {
    let mut runs = run_until(build, plans, RunMode::Once, |_, run| is_shown(failure, run))?.runs;
    Ok(runs.pop().flatten().filter(|it| is_shown(failure, it)).map(|it| (runs.len(), it)))
}
