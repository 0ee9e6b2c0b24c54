//! Estimates when a failure became inevitable.
//!
//! A plan can change its luck at any time, and the run is the same up to that time. So this
//! branches the run at a series of times, several ways at each, and counts the branches that still
//! fail.

use crate::runner::Run;
use crate::triage::failed_run::FailedRun;
use crate::triage::parallel::run_all;
use crate::triage::timeline::TICK;
use crate::triage::vary::KeyedRng;
use crate::triage::{Oracle, TriageError};
use reprise_plan::{
    FailureKind, FailureProbability, FailureProbabilityAt, LuckChange, Plan, Seed, Span,
};

const POINTS: u64 = 32;
const BRANCHES: u32 = 8;
/// The moment is sought this closely.
const PRECISION: Span = Span::millis(1);
/// A run of more events than this is not worth six hundred more like it.
const EVENTS_MAX: u64 = 30_000;

/// Branches a failing `run` of `plan`. There is no answer for a run that passes or is
/// nondeterministic, nor for a hang or a long run, which would take too long.
pub fn failure_probability(
    oracle: &dyn Oracle,
    plan: &Plan,
    run: &Run,
) -> Result<Option<FailureProbability>, TriageError> {
    let is_quick = |it: &FailedRun<'_>| {
        matches!(it.failure.kind, FailureKind::Violation | FailureKind::Crash)
            && run.events <= EVENTS_MAX
            && it.failure.property != "memory"
    };
    let Some(failed_run) = FailedRun::of(run).filter(is_quick) else { return Ok(None) };
    let branching = Branching { oracle, plan, failed_run };

    // A failure that shows only at the deadline was settled long before, and the calm is long.
    let end = failed_run.at().min(plan.calm_at + plan.calm_for / 8) + TICK;
    let first_fault = (0..plan.faults.len()).filter_map(|index| branching.struck(index)).min();
    let start = first_fault.filter(|&at| at < end).unwrap_or(plan.starts_at);
    let start = start.saturating_sub((end - start) / 8).max(plan.starts_at);
    let moments = (0..POINTS).map(|point| start + (end - start) * point / (POINTS - 1));
    let sorts = Vec::from_iter(moments.clone().flat_map(|at| [(at, true), (at, false)]));
    let failures = branching.failures(&sorts)?;
    let points = Vec::from_iter(moments.zip(failures.as_chunks().0).map(
        |(at, &[as_planned, left_alone])| FailureProbabilityAt { at, as_planned, left_alone },
    ));

    let mut sure = run.simulated + TICK;
    let mut unsure = None;
    for point in points.iter().rev() {
        if point.left_alone < BRANCHES {
            unsure = Some(point.at);
            break;
        }
        sure = point.at;
    }
    while let Some(before) = unsure.filter(|&before| before + PRECISION < sure) {
        let middle = before + (sure - before) / 2;
        match branching.failures(&[(middle, false)])?[..] {
            [BRANCHES] => sure = middle,
            _ => unsure = Some(middle),
        }
    }
    Ok(Some(FailureProbability { branches: BRANCHES, points, inevitable_from: sure }))
}

struct Branching<'a> {
    oracle: &'a dyn Oracle,
    plan: &'a Plan,
    failed_run: FailedRun<'a>,
}

impl Branching<'_> {
    /// A run that crashed does not say, and its faults are taken to have fired at their times.
    fn struck(&self, fault: usize) -> Option<Span> {
        let effect = self.failed_run.effects().get(fault);
        effect.map_or(Some(self.plan.faults[fault].at), |effect| effect.struck)
    }

    /// How many branches from each time fail alike, with the later faults or without.
    fn failures(&self, sorts: &[(Span, bool)]) -> Result<Vec<u32>, TriageError> {
        let sort = |&(at, keep): &(Span, bool)| {
            (0..BRANCHES).map(move |number| self.branch(at, keep, number))
        };
        let plans: Vec<_> = sorts.iter().flat_map(sort).collect();
        let runs = run_all(self.oracle, &plans)?.runs;
        let alike = |run: &&Option<Run>| {
            let failure = run.as_ref().and_then(|run| run.failure.as_ref());
            failure.is_some_and(|it| it.property == self.failed_run.failure.property)
        };
        Ok(runs
            .chunks(BRANCHES as usize)
            .map(|it| it.iter().filter(alike).count() as u32)
            .collect())
    }

    fn branch(&self, at: Span, keep_later_faults: bool, number: u32) -> Plan {
        let mut plan = self.plan.clone();
        let luck =
            KeyedRng::new(plan.luck, at.as_micros() * u64::from(BRANCHES) + u64::from(number))
                .roll();
        plan.luck_changes.retain(|change| change.at < at);
        plan.luck_changes.push(LuckChange { at, luck: Seed(luck) });
        let mut has_struck = (0..).map(|index| self.struck(index).is_some_and(|when| when < at));
        plan.faults.retain(|_| has_struck.next() == Some(true) || keep_later_faults);
        plan
    }
}
