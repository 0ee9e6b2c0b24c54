//! Judges a plan whose faults count their calls from a probe that the base lacks.
//!
//! The base can take such a fault only between two handlers, and so would pass though it had the bug. The
//! fault is therefore aimed at the same window of calls by means that both builds have.

use super::aims::{at_crash_points, timed, with_fault};
use super::duel::is_shown;
use super::origin::{Attribution, BugOrigin, Change, Doubt};
use crate::runner::Run;
use crate::triage::parallel::{RunMode, run_all, run_until};
use crate::triage::{Oracle, ShrunkFailure, TriageError, Variations};
use reprise_plan::{Action, Failure, Fault, Plan};

/// Its salt decides at which of a handler's first calls a timed kill or pause falls.
const SALTS: u32 = 384;
/// How many counts on each side of a fault's own are searched for a second window.
const NEIGHBOURS: u32 = 64;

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
            if find(self.base, &aims, |it| is_shown(failure, it))?.is_some() {
                doubt = Some(Doubt::BaseFailsToo);
            }
            match self.equivalent(&plan, index, &aims, failure)? {
                Some(shared) => plan = shared,
                None => doubt = doubt.or(Some(Doubt::BaseCannotShow)),
            }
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
        let mut marked = counting(plan, index, 0);
        let marker = &mut marked.faults[index];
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

    /// The first of the `aims` that fails on the change just as the plan does. There is none if two windows
    /// of calls do, since it might meet an old bug that lies beside a new one.
    fn equivalent(
        &self,
        plan: &Plan,
        index: usize,
        aims: &[Plan],
        failure: &Failure,
    ) -> Result<Option<Plan>, TriageError> {
        let course = |run: &Run| {
            let outcome = run.outcome.as_ref();
            let fell = outcome.and_then(|it| it.faults.get(index)?.between);
            (
                fell,
                run.simulated,
                outcome.map(|it| it.probe_hits.clone()),
                run.probes_at_death.clone(),
            )
        };
        let own = course(&self.head.run(plan)?);
        let is_alike = |run: &Run| is_shown(failure, run) && course(run) == own;
        let count = plan.faults[index].on.as_ref().map_or(0, |on| on.after_calls);
        let counts = count.saturating_sub(NEIGHBOURS)..=count.saturating_add(NEIGHBOURS);
        let neighbours = Vec::from_iter(counts.map(|count| counting(plan, index, count)));
        let runs = run_all(self.head, &neighbours)?.runs;
        let windows = runs.split(|it| !it.as_ref().is_some_and(is_alike));
        if windows.filter(|it| !it.is_empty()).count() > 1 {
            return Ok(None);
        }
        Ok(find(self.head, aims, is_alike)?.cloned())
    }
}

fn counting(plan: &Plan, index: usize, after_calls: u32) -> Plan {
    let mut plan = plan.clone();
    plan.faults[index].on.iter_mut().for_each(|on| on.after_calls = after_calls);
    plan
}

fn find<'a>(
    build: &dyn Oracle,
    plans: &'a [Plan],
    wanted: impl Fn(&Run) -> bool + Sync,
) -> Result<Option<&'a Plan>, TriageError> {
    let runs = run_until(build, plans, RunMode::Once, |_, run| wanted(run))?.runs;
    Ok(runs.iter().position(|it| it.as_ref().is_some_and(&wanted)).map(|place| &plans[place]))
}
