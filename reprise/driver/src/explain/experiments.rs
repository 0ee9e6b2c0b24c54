//! Variations of the failing plan: which unsynced changes it needs to lose, the nearest plan that
//! passes, and what the nodes would have logged had the run not stopped at the violation.

use crate::explain::gather::{self, Summary};
use crate::explain::words::{fault_name, roughly};
use crate::explain::{Case, Replayer};
use reprise_plan::{
    Actor, Effect, Failure, FailureKind, Fate, IgnoredSymptom, LuckChange, Plan, Seed, Span,
    TraceOptions, Window,
};
use std::collections::BTreeMap;

/// Variations of a longer run, or of one with more faults, would take too long and say too little.
const EVENTS_MAX: usize = 400_000;
const FAULTS_MAX: usize = 12;
/// All the variations together handle about this many events, which takes a second or two.
const EVENT_BUDGET: usize = 1_500_000;
const RUNS_MIN: usize = 6;
const RUNS_MAX: usize = 48;
/// For how long after the failure log lines are still of interest, and how many of them.
const AFTERWARDS: Span = Span::millis(20);
const AFTERWARDS_LINES_MAX: usize = 4;

/// What the variations showed.
#[derive(Default)]
pub struct Experiments {
    /// By a change's index in [`Summary::unsynced`]: whether the failure goes away if that change
    /// survives. A change that was not tried has no entry.
    pub needed: BTreeMap<usize, bool>,
    pub passing: Option<PassingRun>,
    /// Who logged what, just after the failure.
    pub afterwards: Vec<(Span, Actor, String)>,
}

/// The nearest run that passes, up to the time of the failure.
pub struct PassingRun {
    /// How its plan differs, such as "Without F2".
    pub change: String,
    pub summary: Summary,
}

impl Experiments {
    pub fn run<R: Replayer>(
        case: &Case<'_>,
        summary: &Summary,
        replayer: &mut R,
    ) -> Result<Experiments, R::Error> {
        let (mut found, events) = (Experiments::default(), summary.links.all().len());
        // A run that hangs costs the watchdog's whole timeout, and experiments on a
        // nondeterministic run prove nothing.
        let can_vary =
            |it: &&Failure| [FailureKind::Violation, FailureKind::Crash].contains(&it.kind);
        let Some(failure) = case.failure.filter(can_vary) else { return Ok(found) };
        if events > EVENTS_MAX || case.plan.faults.len() > FAULTS_MAX {
            return Ok(found);
        }
        let runs = (EVENT_BUDGET / events.max(1)).clamp(RUNS_MIN, RUNS_MAX);

        let mut nearest = None;
        let kept: Vec<_> = with_a_change_kept(case.plan, summary).take(runs / 2).collect();
        let plans = kept.iter().map(|(.., plan)| plan).collect();
        for ((index, change, plan), result) in kept.iter().zip(results(replayer, plans)) {
            let Some(result) = unless_refused::<R, _>(result)? else { break };
            let is_same = |it: &Failure| it.property == failure.property;
            found.needed.insert(*index, !result.as_ref().is_some_and(is_same));
            nearest = nearest.or(result.is_none().then_some((change, plan)));
        }
        let mut milder = with_less_harm(case.plan, summary);
        milder.truncate(if nearest.is_none() { runs / 2 } else { 0 });
        let plans = milder.iter().map(|(_, plan)| plan).collect();
        for ((change, plan), result) in milder.iter().zip(results(replayer, plans)) {
            if unless_refused::<R, _>(result)? == Some(None) {
                nearest = Some((change, plan));
                break;
            }
        }
        if let Some((change, plan)) = nearest {
            let case = Case { plan, failure: None, outcome: None, ..*case };
            let window = Window { from: Span::ZERO, until: summary.failure.1 + AFTERWARDS };
            let options = TraceOptions { states: true, window: Some(window), ..Default::default() };
            let mut passing = Summary::new(&case, &[]);
            gather::read(&case, &options, replayer, |seen| passing.add(&seen))?;
            found.passing = Some(PassingRun { change: change.clone(), summary: passing });
        }
        if failure.kind == FailureKind::Violation {
            let lines = logged_afterwards(case.plan, failure, summary, replayer);
            found.afterwards = unless_refused::<R, _>(lines)?.unwrap_or_default();
        }
        Ok(found)
    }
}

/// How each plan fails, in order. The next few are run only once a result of theirs is wanted.
fn results<R: Replayer>(
    replayer: &mut R,
    mut plans: Vec<&Plan>,
) -> impl Iterator<Item = Result<Option<Failure>, R::Error>> {
    let next_few = move || {
        let results = (!plans.is_empty()).then(|| replayer.run_some(&plans))?;
        plans.drain(..results.len());
        Some(results).filter(|it| !it.is_empty())
    };
    std::iter::from_fn(next_few).flatten()
}

/// An experiment that the build refuses is left out of the report.
fn unless_refused<R: Replayer, T>(result: Result<T, R::Error>) -> Result<Option<T>, R::Error> {
    match result {
        Err(error) if R::is_refusal(&error) => Ok(None),
        result => result.map(Some),
    }
}

/// For each unsynced change that a power loss dropped or tore, the plan in which that change
/// survives. Renames and the like come first: they are few, and each matters more than a write.
fn with_a_change_kept<'a>(
    plan: &'a Plan,
    summary: &'a Summary,
) -> impl Iterator<Item = (usize, String, Plan)> + 'a {
    let changes = summary.unsynced.iter().enumerate().rev();
    let mut harmed: Vec<_> = changes.filter(|(_, it)| it.change.fate != Fate::Kept).collect();
    harmed.sort_by_key(|(_, it)| it.change.call.starts_with("write"));
    harmed.into_iter().filter_map(|(index, it)| {
        let mut plan = plan.clone();
        plan.faults.get_mut(it.change.fault)?.keeps.push(it.place);
        Some((index, format!("If `{}` survives on {}", it.change.call, it.node), plan))
    })
}

/// Plans that differ little and late from this one, the nearest first.
fn with_less_harm(plan: &Plan, summary: &Summary) -> Vec<(String, Plan)> {
    let fired = |index: usize| Some((summary.faults[index].began?.0, index));
    let mut faults: Vec<(u64, usize)> = (0..plan.faults.len()).filter_map(fired).collect();
    faults.sort_unstable_by(|a, b| b.cmp(a));
    let mut plans = Vec::new();
    for (_, index) in faults {
        let (name, lasts) = (fault_name(index), plan.faults[index].lasts);
        if lasts >= Span::millis(100) {
            let mut shorter = plan.clone();
            shorter.faults[index].lasts = lasts / 2;
            plans.push((format!("If {name} lasts only {}", roughly(lasts / 2)), shorter));
        }
        // The fault keeps its place in the list, so that the others keep their names.
        let mut without = plan.clone();
        without.faults[index].at = plan.calm_at;
        plans.push((format!("Without {name}"), without));
    }
    let failed_at = summary.failure.1;
    for earlier in [10, 100, 1_000, 10_000].map(Span::millis) {
        let at = failed_at.saturating_sub(earlier).max(plan.starts_at);
        let mut other = plan.clone();
        other.luck_changes.retain(|change| change.at < at);
        other.luck_changes.push(LuckChange { at, luck: Seed(!plan.luck.0) });
        plans.push((format!("With other random delays from {at} on"), other));
    }
    plans
}

/// A check often fires just before the node logs its reason, so this runs on past the violation.
fn logged_afterwards<R: Replayer>(
    plan: &Plan,
    failure: &Failure,
    summary: &Summary,
    replayer: &mut R,
) -> Result<Vec<(Span, Actor, String)>, R::Error> {
    let ((failed_event, from), mut plan) = (summary.failure, plan.clone());
    let (property, symptom) = (failure.property.clone(), failure.symptom.clone());
    plan.report.ignore.push(IgnoredSymptom { property, symptom });
    let options = TraceOptions {
        nodes: Some(failure.nodes.clone()),
        window: Some(Window { from, until: from + AFTERWARDS }),
        ..TraceOptions::default()
    };
    let mut lines = Vec::new();
    replayer.trace(&plan, &options, &mut |event| {
        let logged = event.effects.iter().filter_map(|effect| match effect {
            Effect::Log(line) | Effect::Down(line) => Some((event.at, event.actor, line.clone())),
            _ => None,
        });
        let known = if event.number == failed_event { summary.last_logged } else { 0 };
        if event.number >= failed_event && lines.len() < AFTERWARDS_LINES_MAX {
            lines.extend(logged.skip(known));
        }
    })?;
    lines.truncate(AFTERWARDS_LINES_MAX);
    Ok(lines)
}
