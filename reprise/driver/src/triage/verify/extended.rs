//! The search for a bug that an edit has moved out of reach of its plan's variations.
//!
//! Doubling a timeout leaves a race in place, but the race then needs a longer fault, or one of
//! another kind. Adding disk calls leaves a window in place, but at another count of calls. So the new
//! build also runs stretched and reaimed variations, and whole seeds.
//!
//! Each of these plans is run twice, as in a hunt, since the edit may have brought nondeterminism.

mod hidden;
mod judging;
mod stalls;

use super::aims::{Sweep, near_catches};
use super::comparison::{Comparison, Observed, Trial};
use super::queue::{Queue, run_ahead};
use super::unchecked::UnmadeChecks;
use super::{Counterexample, Seeds, Source, Step, Unswept, Verdict, Verification};
use crate::runner::Run;
use crate::triage::oracle::Checking;
use crate::triage::parallel::run_all;
use crate::triage::vary::with_capped_load;
use crate::triage::vary::{KeyedRng, forget_sites, vary};
use crate::triage::{Difference, TriageError, shrink, timeline};
use reprise_plan::{
    Action, Catalog, Failure, FailureKind, Fault, FaultKind, NodeId, Plan, Span, Target,
};

const ROUND: usize = 32;
/// So many jobs get through a round with little waiting for its longest run.
const JOBS_PER_ROUND: usize = 4;
/// The simulated events that each source of plans may use, apart from the recorded failures.
const EVENTS_MAX: u64 = 20_000_000;
/// The most that a sweep may use. These take about seven core-minutes.
const SWEEP_EVENTS_MAX: u64 = 600_000_000;
const STRETCHED_MAX: usize = 512;
/// The most failures from each source that are shrunk to see which bug they are.
const SHRINKS_MAX: usize = 6;
/// The most that is added to one fault.
const STRETCH_MAX: Span = Span::secs(60);
/// Keeps these variations' luck apart from that of the earlier ones.
const NUMBERS_FROM: u64 = 1 << 32;

/// A search on the new build, which adds what it sees to a verification.
pub(super) struct ExtendedSearch<'a> {
    comparison: &'a Comparison<'a>,
    seen: &'a mut Verification,
    unmade: &'a mut UnmadeChecks,
    /// The features of the original that all the old build's failures of its property had.
    required: Vec<Difference>,
    /// Whether those failures were enough for `required` to tell bugs apart.
    is_proven: bool,
    /// One of each failure that the old build has been seen to have, with the features of the
    /// original that it lacked.
    old_failures: Vec<(Failure, Vec<Difference>)>,
    shrinks_left: usize,
    /// The first recorded failure that still fails with the original's symptom.
    still_failing: Option<(Plan, Run)>,
}

impl<'a> ExtendedSearch<'a> {
    pub fn new(
        comparison: &'a Comparison<'a>,
        seen: &'a mut Verification,
        unmade: &'a mut UnmadeChecks,
    ) -> ExtendedSearch<'a> {
        // What told another bug from this one among the variations does so here too.
        let mut required = comparison.required_features();
        required.extend(seen.others.values().filter_map(|other| other.difference.clone()));
        let (is_proven, old_failures) = (seen.verdict == Verdict::Fixed, Vec::new());
        let mut search = ExtendedSearch {
            comparison,
            required,
            is_proven,
            seen,
            unmade,
            old_failures,
            shrinks_left: 0,
            still_failing: None,
        };
        comparison.old_failures().for_each(|old| search.note_old(&old.run));
        search
    }

    pub fn run(
        mut self,
        seeds: Seeds<impl Iterator<Item = Plan>, impl Iterator<Item = Plan>>,
    ) -> Result<(), TriageError> {
        let Comparison { trials, after, .. } = self.comparison;
        if !trials.iter().any(Trial::is_catch) {
            return Ok(());
        }
        if self.seen.verdict == Verdict::Fixed {
            self.sweep_stalls()?;
        }
        let parents = trials.iter().filter(|trial| trial.is_catch()).cycle();
        let stretched =
            parents.zip(0..).take(STRETCHED_MAX.min(trials.len())).map(|(parent, n)| {
                with_capped_load(stretch(&parent.plan, after.catalog(), n), &trials[0].plan)
            });
        let begin = |place, runs_max, events_max| after.begin(Step { place, runs_max, events_max });
        begin(1, Some(STRETCHED_MAX.min(trials.len())), Some(EVENTS_MAX));
        self.seen.stretched = self.try_plans(Source::Stretched, Queue::new(stretched), false)?;
        begin(2, None, Some(EVENTS_MAX));
        let reaimed = Queue::new(near_catches(trials));
        self.seen.stretched += self.try_plans(Source::Reaimed, reaimed, false)?;
        let fresh_max = seeds.fresh.size_hint().1;
        begin(3, seeds.recorded.size_hint().1, None);
        let (mut recorded, mut fresh) = (Queue::new(seeds.recorded), Queue::new(seeds.fresh));
        // A few long seeds would leave most jobs idle.
        if after.jobs() >= JOBS_PER_ROUND && self.seen.verdict != Verdict::NotFixed {
            self.seen.cpu += run_ahead(*after, &mut [&mut recorded, &mut fresh], ROUND)?;
        }
        self.seen.rerun = self.try_plans(Source::Seed, recorded, true)?;
        // This comes last, since running past such a failure may have shown the bug for certain.
        if let (Verdict::Fixed, Some((plan, run))) = (self.seen.verdict, self.still_failing.take())
        {
            self.hold_against(Verdict::Inconclusive, Source::Recorded, plan, run);
        }
        begin(4, fresh_max, Some(EVENTS_MAX));
        let fresh = self.try_plans(Source::Seed, fresh, false)?;
        self.seen.seeds = self.seen.rerun + fresh;
        if self.seen.verdict == Verdict::Fixed {
            self.sweep_calls()?;
        }
        Ok(())
    }

    /// Aims the faults at every count of calls, since an edit may move a window by any number of them.
    fn sweep_calls(&mut self) -> Result<(), TriageError> {
        let Comparison { before, after, trials, .. } = self.comparison;
        let catch = trials.iter().find(|trial| trial.is_catch()).expect("a fix has catches");
        let mut sweep = Sweep::of(*after, &catch.plan)?;
        if sweep.events > EVENTS_MAX {
            match shrink(before.expect("there are catches"), &catch.plan) {
                Err(TriageError::Passes | TriageError::Nondeterministic) => {}
                shrunk => {
                    let shorter = Sweep::of(*after, &shrunk?.plan)?;
                    sweep = std::cmp::min_by_key(sweep, shorter, |sweep| sweep.events);
                }
            }
        }
        if sweep.events > SWEEP_EVENTS_MAX {
            self.give_up(Unswept::Calls(sweep.len()));
            return Ok(());
        }
        after.begin(Step { place: 5, runs_max: None, events_max: Some(sweep.events) });
        self.try_all(sweep.plans())
    }

    /// Runs a sweep's plans for as long as the fix stands.
    fn try_all(&mut self, plans: impl Iterator<Item = Plan>) -> Result<(), TriageError> {
        let mut plans = plans.peekable();
        self.shrinks_left = SHRINKS_MAX;
        while self.seen.verdict == Verdict::Fixed && plans.peek().is_some() {
            let round = Vec::from_iter(plans.by_ref().take(8 * ROUND));
            let batch = run_all(self.comparison.after, &round)?;
            self.seen.cpu += batch.cpu;
            self.seen.stretched += round.len();
            for (plan, run) in round.into_iter().zip(batch.runs) {
                run.map_or(Ok(()), |run| self.judge(Source::Reaimed, plan, run))?;
            }
        }
        Ok(())
    }

    /// Runs plans until one shows the bug or the allowance is spent, and says how many ran. The
    /// allowance is [`EVENTS_MAX`], but recorded failures have no limit while the fix stands.
    /// Nor have reaimed variations, until they are as many as the others, since each tries one place.
    fn try_plans(
        &mut self,
        source: Source,
        mut queue: Queue<'_>,
        are_recorded: bool,
    ) -> Result<usize, TriageError> {
        let (mut tried, mut events) = (0, 0);
        self.shrinks_left = SHRINKS_MAX;
        let least = if source == Source::Reaimed { self.comparison.variations() } else { 0 };
        while match self.seen.verdict {
            Verdict::Fixed => are_recorded || tried < least || events < EVENTS_MAX,
            Verdict::Inconclusive => events < EVENTS_MAX,
            Verdict::NotFixed => false,
        } {
            if queue.is_dry() {
                // Many jobs take at once the rounds that the allowance is likely to have room for.
                let (after, each) =
                    (self.comparison.after, events / (tried as u64).max(1) * ROUND as u64);
                let likely = match each {
                    _ if are_recorded => usize::MAX,
                    0 => 1,
                    each => EVENTS_MAX.saturating_sub(events).div_ceil(each).max(1) as usize,
                };
                let rounds = likely.min(after.jobs().div_ceil(JOBS_PER_ROUND));
                self.seen.cpu += run_ahead(after, &mut [&mut queue], rounds * ROUND)?;
            }
            if queue.is_dry() {
                break;
            }
            for (plan, run) in queue.take(ROUND) {
                let Some(run) = run else { continue };
                (tried, events) = (tried + 1, events + run.events);
                self.unmade.cross_off(&run);
                let mut single = run.clone();
                // A mismatch takes the place of the run's own failure, which may be the bug.
                if run.failure.as_ref().is_some_and(is_nondeterminism) {
                    single = self.comparison.after.run(&plan)?;
                    self.seen.cpu += single.cpu;
                    if !single.failure.as_ref().is_some_and(is_nondeterminism) {
                        self.judge(source, plan.clone(), single.clone())?;
                    }
                }
                self.judge(source, plan.clone(), run)?;
                if are_recorded {
                    self.look_past(plan, single)?;
                }
            }
        }
        Ok(tried)
    }

    /// Runs plans on the old build, in a way that can show the failure `sought`.
    fn run_on_old(
        &mut self,
        plans: &[Plan],
        sought: &Failure,
    ) -> Result<Vec<Option<Run>>, TriageError> {
        let before = self.comparison.before.expect("there are catches");
        let checking = Checking(before);
        let batch = run_all(if is_nondeterminism(sought) { &checking } else { before }, plans)?;
        self.seen.cpu += batch.cpu;
        batch.runs.iter().flatten().for_each(|run| self.note_old(run));
        Ok(batch.runs)
    }

    fn note_old(&mut self, run: &Run) {
        let (Some(before), Some(failure)) = (self.comparison.before, &run.failure) else { return };
        let seen =
            (failure.clone(), self.comparison.observe(before.catalog(), run.clone()).missing);
        let is_alike = |(old, missing): &(Failure, Vec<Difference>)| {
            Difference::between(old, failure).is_none() && *missing == seen.1
        };
        if !self.old_failures.iter().any(is_alike) {
            self.old_failures.push(seen);
        }
    }

    fn hold_against(&mut self, verdict: Verdict, source: Source, plan: Plan, run: Run) {
        if verdict == Verdict::NotFixed || self.seen.counterexample.is_none() {
            let failure = run.failure.expect("only failures are judged");
            self.seen.counterexample = Some(Counterexample { plan, failure, source });
        }
        self.seen.verdict = verdict;
    }

    fn observe(&self, run: Run) -> Observed {
        self.comparison.observe(self.comparison.after.catalog(), run)
    }
}

fn is_nondeterminism(failure: &Failure) -> bool {
    failure.kind == FailureKind::Nondeterminism
}

/// A variation whose faults last up to 16 times as long, or in which a node is paused meanwhile.
fn stretch(plan: &Plan, catalog: &Catalog, number: u64) -> Plan {
    let mut varied = forget_sites(vary(plan, catalog, NUMBERS_FROM + number));
    let rng = &mut KeyedRng::new(varied.luck, number);
    let ways = if plan.forbidden_faults.contains(&FaultKind::Pause) { 1 } else { 3 };
    let (longer, delayed) = [(true, false), (false, true), (true, true)][rng.below(ways) as usize];
    for index in 0..varied.faults.len() {
        if longer && !rng.one_in(4) {
            prolong(&mut varied, index, rng);
        }
    }
    if delayed && !varied.faults.is_empty() {
        let beside = varied.faults[rng.below(varied.faults.len() as u64) as usize].clone();
        let at = beside.at + Span::micros(rng.below(beside.lasts.as_micros()));
        let lasts = Span::millis(100) + rng.span(Span::secs(8)).max(rng.span(Span::secs(8)));
        let target = Target::Nodes(vec![NodeId(rng.below(catalog.nodes.into()) as u8)]);
        varied.calm_at = varied.calm_at.max(at + lasts);
        varied.faults.push(Fault {
            at,
            on: None,
            lasts,
            target,
            action: Action::Pause,
            salt: 0,
            crash_point: None,
            keeps: Vec::new(),
        });
    }
    varied
}

fn prolong(plan: &mut Plan, index: usize, rng: &mut KeyedRng) {
    let fault = &mut plan.faults[index];
    let more = (fault.lasts * (1 + rng.below(15))).min(STRETCH_MAX);
    if let Action::Reorder { by, .. } = &mut fault.action {
        *by = *by * (1 + rng.below(8));
    }
    // A longer fault leaves a longer backlog.
    plan.calm_for += more;
    if fault.on.is_some() {
        fault.lasts += more;
        plan.calm_at += more;
        return;
    }
    // What came after the fault still does, but a burst stays short.
    let end = (fault.at + fault.lasts).saturating_sub(timeline::TICK);
    let longest = plan.workload.bursts.iter().map(|burst| burst.lasts).max().unwrap_or_default();
    timeline::insert(plan, end, more);
    plan.workload.bursts.iter_mut().for_each(|burst| burst.lasts = burst.lasts.min(longest));
}
