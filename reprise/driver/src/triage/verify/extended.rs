//! The search for a bug that an edit has moved out of reach of its plan's variations.
//!
//! Doubling a timeout leaves a race in place, but the race then needs a longer fault, or one of
//! another kind. Adding disk calls leaves a window in place, but at another count of calls. So the new
//! build also runs stretched and reaimed variations, and whole seeds. Those may reach any bug, so a
//! failure is set aside if it differs from the bug in question and the old build has it too. Every
//! other failure keeps the verdict from being fixed.
//!
//! Neither a probe nor a wording excuses a recorded failure. The catches all descend from one plan, so
//! they share the probes and the words of one way to the bug, which may have others.
//!
//! Each of these plans is run twice, as in a hunt, since the edit may have brought nondeterminism.

use super::aims::{Sweep, near_catches};
use super::comparison::{Comparison, Observed, Trial};
use super::population::with_capped_load;
use super::queue::{Queue, run_ahead};
use super::unchecked::UnmadeChecks;
use super::{Counterexample, OtherBug, Seeds, Source, Verdict, Verification};
use crate::runner::Run;
use crate::triage::difference::shows;
use crate::triage::failed_run::probes;
use crate::triage::oracle::Checking;
use crate::triage::parallel::run_all;
use crate::triage::vary::{KeyedRng, forget_sites, vary};
use crate::triage::{Difference, FailureType, TriageError, analyse, shrink, timeline};
use reprise_plan::{
    Action, Catalog, Failure, FailureKind, Fault, FaultKind, IgnoredSymptom, NodeId, Plan, Seed,
    Span, Target,
};
use std::cmp::Reverse;
use std::collections::BTreeSet;

const ROUND: usize = 32;
/// So many jobs get through a round with little waiting for its longest run.
const JOBS_PER_ROUND: usize = 4;
/// The simulated events that each source of plans may use, apart from the recorded failures.
const EVENTS_MAX: u64 = 20_000_000;
/// The most that a sweep of all counts of calls may use. These take about seven core-minutes.
const SWEEP_EVENTS_MAX: u64 = 600_000_000;
const STRETCHED_MAX: usize = 512;
/// The most failures from each source that are shrunk to see which bug they are.
const SHRINKS_MAX: usize = 6;
/// How many other violations a recorded failure is run past, to see whether it still has the bug.
const OTHERS_IGNORED_MAX: usize = 3;
/// A failure is new if so many plans show it that the old build passes.
const NEW_FAILURES_MIN: usize = 8;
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
        let parents = trials.iter().filter(|trial| trial.is_catch()).cycle();
        let stretched =
            parents.zip(0..).take(STRETCHED_MAX.min(trials.len())).map(|(parent, n)| {
                with_capped_load(stretch(&parent.plan, after.catalog(), n), &trials[0].plan)
            });
        self.seen.stretched = self.try_plans(Source::Stretched, Queue::new(stretched), false)?;
        let reaimed = Queue::new(near_catches(trials));
        self.seen.stretched += self.try_plans(Source::Reaimed, reaimed, false)?;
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
        let fresh = self.try_plans(Source::Seed, fresh, false)?;
        self.seen.seeds = self.seen.rerun + fresh;
        if self.seen.verdict == Verdict::Fixed {
            self.sweep()?;
        }
        Ok(())
    }

    /// Aims the faults at every count of calls, since an edit may move a window by any number of them.
    fn sweep(&mut self) -> Result<(), TriageError> {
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
            self.seen.verdict = Verdict::Inconclusive;
            self.seen.unswept = sweep.len();
            return Ok(());
        }
        let mut plans = sweep.plans().peekable();
        self.shrinks_left = SHRINKS_MAX;
        while self.seen.verdict == Verdict::Fixed && plans.peek().is_some() {
            let round = Vec::from_iter(plans.by_ref().take(8 * ROUND));
            let batch = run_all(*after, &round)?;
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

    /// Another bug may now end a recorded failure's run, and so hide a bug that was only delayed. A
    /// violation is ignored, and anything else avoided by leaving out faults. A run that cannot be
    /// taken to its end proves nothing.
    fn look_past(&mut self, mut plan: Plan, mut run: Run) -> Result<(), TriageError> {
        let Comparison { after, original: Some(original), .. } = self.comparison else {
            return Ok(());
        };
        let has_symptom = |it: &Failure| FailureType::of(original).covers(&FailureType::of(it));
        let (recorded, mut due, mut ignored) = (plan.clone(), None, 0);
        while self.seen.verdict == Verdict::Fixed
            && let Some(other) = obstacle(&run)
        {
            if run.failure.as_ref().is_some_and(has_symptom) {
                self.still_failing.get_or_insert_with(|| (plan.clone(), run.clone()));
            }
            // It hides nothing if it is what ended the run on the old build.
            if has_symptom(&other) {
                let old = self.run_on_old(std::slice::from_ref(&recorded), original)?.remove(0);
                let Some(old @ Run { failure: Some(failure), .. }) = &old else { break };
                // In the same words, it may yet have been the bug in question there.
                if Difference::between(failure, &other).is_none()
                    && (run.simulated == old.simulated
                        || Difference::between(original, &other).is_some())
                {
                    break;
                }
            }
            let Failure { kind, property, symptom, .. } = other.clone();
            let is_ignorable = kind == FailureKind::Violation
                && run.failure.is_some()
                && !has_symptom(&other)
                && ignored < OTHERS_IGNORED_MAX;
            let plans = if is_ignorable {
                ignored += 1;
                let (mut plan, property, symptom) =
                    (plan.clone(), property.clone(), symptom.clone());
                plan.report.ignore.push(IgnoredSymptom { property, symptom });
                vec![plan]
            } else {
                if due.is_none() {
                    let old = self.run_on_old(std::slice::from_ref(&recorded), original)?.remove(0);
                    let old = old.filter(|it| it.failure.as_ref().is_some_and(has_symptom));
                    due = old.map(|it| it.simulated);
                }
                due.map_or(Vec::new(), |due| without_faults_between(&plan, due, run.simulated))
            };
            let batch = run_all(*after, &plans)?;
            self.seen.cpu += batch.cpu;
            let runs = plans.into_iter().zip(batch.runs).filter_map(|(it, run)| Some((it, run?)));
            // Of those that are equally good, the first has the most faults.
            let best = runs.min_by_key(|(_, run)| {
                let end = obstacle(run).map(|_| Reverse(run.simulated));
                (
                    run.failure
                        .as_ref()
                        .is_none_or(|it| Difference::between(original, it).is_some()),
                    end,
                )
            });
            let Some(best) = best else {
                plan.report.stop_ignoring(&property, &symptom);
                let run = Run { failure: Some(other), ..run };
                self.hold_against(Verdict::Inconclusive, Source::CutShort, plan, run);
                break;
            };
            (plan, run) = best;
            if shows(original, &run.failure) {
                self.judge(Source::Seed, plan.clone(), run.clone())?;
            }
        }
        Ok(())
    }

    fn judge(&mut self, source: Source, plan: Plan, run: Run) -> Result<(), TriageError> {
        if run.failure.is_none() || self.seen.verdict == Verdict::NotFixed {
            return Ok(());
        }
        let new = self.observe(run);
        if !new.same_property || self.lacked_feature(&new).is_some() {
            self.judge_other(source, plan, new)
        } else if self.take_shrink() {
            self.shrink_and_judge(source, plan, new)
        } else {
            self.hold_against(Verdict::Inconclusive, source, plan, new.run);
            Ok(())
        }
    }

    /// A long run hits nearly every probe, so only a shrunk plan shows which bug it is.
    fn shrink_and_judge(
        &mut self,
        source: Source,
        plan: Plan,
        new: Observed,
    ) -> Result<(), TriageError> {
        let (plan, new) = match shrink(self.comparison.after, &plan) {
            Err(TriageError::Passes | TriageError::Nondeterministic) => (plan, new),
            shrunk => {
                let shrunk = shrunk?;
                let run = self.comparison.after.run(&shrunk.plan)?;
                self.seen.cpu += shrunk.cpu + run.cpu;
                if run.failure.is_some() { (shrunk.plan, self.observe(run)) } else { (plan, new) }
            }
        };
        if self.lacked_feature(&new).is_some() {
            return self.judge_other(source, plan, new);
        }
        let has_other_needs =
            source != Source::Stretched && self.has_other_needs(&plan, &new.run)?;
        // A seed that shares no more than the symptom, or has other needs, could be any bug.
        let is_probe = |feature: &Difference| matches!(feature, Difference::Probe(_));
        let shares_probes = self.required.iter().any(is_probe)
            && !self.required.iter().any(|feature| new.missing.contains(feature));
        let is_same_bug = (source != Source::Seed || shares_probes) && !has_other_needs;
        let verdict = if is_same_bug { Verdict::NotFixed } else { Verdict::Inconclusive };
        self.hold_against(verdict, source, plan, new.run);
        Ok(())
    }

    /// A failure that is not the bug in question may still be the edit's doing.
    fn judge_other(
        &mut self,
        source: Source,
        plan: Plan,
        new: Observed,
    ) -> Result<(), TriageError> {
        let failure = new.run.failure.as_ref().expect("only failures are judged");
        let (difference, mut is_new) = (self.lacked_feature(&new), false);
        if !self.is_old(failure, &difference) {
            self.run_on_old(std::slice::from_ref(&plan), failure)?;
        }
        if !self.is_old(failure, &difference) && self.take_shrink() {
            is_new = self.passes_only_on_old(&plan, failure)? >= NEW_FAILURES_MIN;
        }
        if self.is_old(failure, &difference) {
            let first = OtherBug { runs: 0, plan, difference };
            self.seen.others.entry(FailureType::of(failure)).or_insert(first).runs += 1;
        } else if is_new && failure.kind != FailureKind::Unsupported {
            self.hold_against(Verdict::NotFixed, Source::NewFailure, plan, new.run);
        } else {
            let source = if new.same_property { source } else { Source::NewFailure };
            self.hold_against(Verdict::Inconclusive, source, plan, new.run);
        }
        Ok(())
    }

    /// Counts the variations of a plan that show its failure on the new build, and pass on the old.
    /// The plan alone says little, since the two builds have different luck.
    fn passes_only_on_old(&mut self, plan: &Plan, failure: &Failure) -> Result<usize, TriageError> {
        let after = self.comparison.after;
        let (plans, new) = if is_nondeterminism(failure) {
            // It cannot be shrunk, so the whole plan is run with other luck.
            let luck = |number| Seed(plan.luck.0.wrapping_add(number));
            let plans = (0..ROUND as u64).map(|number| Plan { luck: luck(number), ..plan.clone() });
            let plans: Vec<_> = plans.collect();
            let new = run_all(&Checking(after), &plans)?;
            (plans, new)
        } else {
            let shrunk = match analyse(after, plan) {
                Err(TriageError::Passes | TriageError::Nondeterministic) => return Ok(0),
                shrunk => shrunk?,
            };
            let mut plans = vec![shrunk.plan];
            plans.extend(shrunk.variations.plans(after.catalog()));
            let new = run_all(after, &plans)?;
            (plans, new)
        };
        let old = self.run_on_old(&plans, failure)?;
        self.seen.cpu += new.cpu;
        let pairs =
            old.iter().zip(&new.runs).filter_map(|(old, new)| old.as_ref().zip(new.as_ref()));
        // A mismatch's symptom is a diagnosis, which can differ from run to run.
        let recurs = |new: &Option<Failure>| match is_nondeterminism(failure) {
            true => new.as_ref().is_some_and(is_nondeterminism),
            false => shows(failure, new),
        };
        Ok(pairs.filter(|(old, new)| old.failure.is_none() && recurs(&new.failure)).count())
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

    /// If only a probe tells a failure from the bug in question, the old build's must lack that
    /// probe too. Otherwise the bug itself would pass for it.
    fn is_old(&self, failure: &Failure, difference: &Option<Difference>) -> bool {
        let probe = difference.as_ref().filter(|it| matches!(it, Difference::Probe(_)));
        self.old_failures.iter().any(|(old, missing)| {
            Difference::between(old, failure).is_none()
                && probe.is_none_or(|it| missing.contains(it))
        })
    }

    fn take_shrink(&mut self) -> bool {
        self.shrinks_left.checked_sub(1).map(|left| self.shrinks_left = left).is_some()
    }

    fn hold_against(&mut self, verdict: Verdict, source: Source, plan: Plan, run: Run) {
        if verdict == Verdict::NotFixed || self.seen.counterexample.is_none() {
            let failure = run.failure.expect("only failures are judged");
            self.seen.counterexample = Some(Counterexample { plan, failure, source });
        }
        self.seen.verdict = verdict;
    }

    fn lacked_feature(&self, new: &Observed) -> Option<Difference> {
        let can_tell = self.is_proven && new.same_property;
        new.missing.iter().find(|feature| can_tell && self.required.contains(feature)).cloned()
    }

    /// Whether a shrunk failure has a kind of fault that the original lacks, or its faults lead to
    /// a probe that no catch hit.
    fn has_other_needs(&mut self, plan: &Plan, run: &Run) -> Result<bool, TriageError> {
        let Comparison { before, after, trials, .. } = self.comparison;
        let Some(before) = before.filter(|_| self.is_proven) else { return Ok(false) };
        let faultless = after.run(&Plan { faults: Vec::new(), ..plan.clone() })?;
        self.seen.cpu += faultless.cpu;
        let catches = self.comparison.old_failures().filter(|old| old.fails_like_original());
        let mut known = probes(after.catalog(), &faultless);
        known.extend(catches.flat_map(|catch| probes(before.catalog(), &catch.run)));
        let kinds =
            |plan: &Plan| BTreeSet::from_iter(plan.faults.iter().map(|it| it.action.kind()));
        Ok(!probes(after.catalog(), run).is_subset(&known)
            || !kinds(plan).is_subset(&kinds(&trials[0].plan)))
    }

    fn observe(&self, run: Run) -> Observed {
        self.comparison.observe(self.comparison.after.catalog(), run)
    }
}

/// What ended a run. A failed assertion does so even if it is ignored.
fn obstacle(run: &Run) -> Option<Failure> {
    let cut_short = run.outcome.as_ref().filter(|outcome| outcome.cut_short);
    run.failure.clone().or_else(|| Some(cut_short?.ignored.clone()?.into()))
}

/// The plan without each fault that began after the bug was `due` and by the run's `end`, and
/// lastly without all of them. A delayed bug may need any of them, so few should be left out.
fn without_faults_between(plan: &Plan, due: Span, end: Span) -> Vec<Plan> {
    let is_between = |fault: &Fault| due < fault.at && fault.at <= end;
    let mut plans = Vec::new();
    for (index, _) in plan.faults.iter().enumerate().filter(|(_, fault)| is_between(fault)) {
        let mut plan = plan.clone();
        plan.faults.remove(index);
        plans.push(plan);
    }
    if plans.len() > 1 {
        let mut plan = plan.clone();
        plan.faults.retain(|fault| !is_between(fault));
        plans.push(plan);
    }
    plans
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
