//! A sequential test of whether a changed build fails more often than its base, near one plan.
//!
//! Each variation has fresh luck and runs on both builds. If both have the bug, one that fails on
//! just one build is as likely to fail on either, however the change has shifted the schedule. One
//! that fails on both says nothing, since an old bug may come before a new one. So only the first kind
//! is scored. None has children, which would inherit its bias. See journal/gate.md.

use super::comparison::{Comparison, Observed, Trial};
use super::origin::{Attribution, BugOrigin, Change};
use super::population::Population;
use super::search::{Catch, OnlyAfter, Search};
use crate::runner::Run;
use crate::triage::difference::shows;
use crate::triage::shrink::is_runaway;
use crate::triage::{FailureType, TriageError};
use reprise_plan::{Failure, FailureKind, IgnoredSymptom, Plan};
use std::collections::BTreeSet;

pub(super) const ROUND: usize = 32;
/// These take about ten core-seconds.
pub(super) const STAGE_EVENTS: u64 = 15_000_000;
/// A failure of the base alone outweighs this many of the change alone. So a change is held up by an
/// old bug only if it makes that about so many times as likely.
pub(super) const BASE_WEIGHT: i64 = 4;
/// Two builds that fail each plan equally often reach this score once in 30,000 tests.
const INTRODUCED_AT: i64 = 16;
/// A change that fails eight times as often reaches this one once in 300.
const INHERITED_AT: i64 = -20;
/// A plan is too fragile to be varied by itself if so many variations give fewer failures than this.
const FRAGILE_AFTER: usize = 4 * ROUND;
const FRAGILE_BELOW: usize = 2;
/// So many failures of both builds, and hardly any of the change alone, leave no doubt. It takes four
/// times as many if the base passes the plan itself.
const SHARED_ENOUGH: usize = 16;
/// If the base never fails, this many failures of the change are enough in the end.
const UNMATCHED_ENOUGH: usize = 8;
const VARIATIONS_MAX: usize = 2_048;
/// Shrinking has searched the change with about so many runs.
const SEARCH_RUNS_MIN: usize = 256;
/// These take about a core-minute.
const EVENTS_MAX: u64 = 100_000_000;
/// An answer that is still in doubt gets this many times more.
const UNDECIDED_FACTOR: u64 = 8;
/// A run that must be waited out, or is given up, counts as this many events.
const RUNAWAY_EVENTS: u64 = 5_000_000;
/// Luck makes the square of a sum so many times its variance, on one side, once in 140 times.
const VARIANCES_MIN: i64 = 6;

pub(super) struct Duel<'a> {
    change: Change<'a>,
    /// The change is its `before`, which is the build that is known to have the bug.
    comparison: Comparison<'a>,
    population: Population,
    pub failure: Failure,
    /// The search of the change for sturdier plans, if the plan needed one.
    sturdier: Option<Catch>,
}

impl<'a> Duel<'a> {
    pub fn start(change: &Change<'a>, plan: &Plan, failure: &Failure) -> Result<Self, TriageError> {
        let comparison = Comparison::start(Some(change.head), change.base, plan, Some(failure))?;
        let (population, failure) = (Population::new(&comparison), failure.clone());
        Ok(Duel { change: *change, population, comparison, failure, sturdier: None })
    }

    pub fn plan(&self) -> &Plan {
        &self.comparison.trials[0].plan
    }

    /// Runs a round of variations, or fewer if that would take more than about so many events.
    pub fn advance(&mut self, events: u64) -> Result<(), TriageError> {
        let (tried, each) =
            (self.comparison.variations(), self.cost_of(&self.comparison.trials[0]));
        let count = ((events / each.max(1)) as usize).clamp(1, ROUND);
        let round =
            self.population.childless_round(self.change.base.catalog(), tried..tried + count);
        self.comparison.run(round).map(drop)
    }

    /// Runs variations until the answer is plain, or no more are allowed. `Introduced` says only that
    /// the change fails more often. A search for sturdier plans begins with the `hints`.
    pub fn finish(&mut self, hints: &[Plan]) -> Result<Attribution, TriageError> {
        while self.plain_origin().is_none() && self.comparison.variations() < self.variations_max()
        {
            let [head, base, _] = self.counts();
            let is_alike = self.origin() == BugOrigin::Inherited && head <= 2 * base;
            if self.cost() >= EVENTS_MAX * if is_alike { 1 } else { UNDECIDED_FACTOR } {
                break;
            }
            if self.sturdier.is_none() && self.is_fragile() {
                let search = Search { runs_max: VARIATIONS_MAX / 2, ..self.search(hints.iter()) };
                let catch = search.on(&OnlyAfter(self.change))?;
                catch.fittest.iter().for_each(|it| self.population.add_root(it.clone()));
                self.sturdier = Some(catch);
            }
            self.advance(EVENTS_MAX / 2)?;
        }
        let (variations, origin) = (self.comparison.variations(), self.origin());
        let hidden_on_base = if origin == BugOrigin::Inherited { 0 } else { self.hidden() };
        let origin = if hidden_on_base > 0 { BugOrigin::Undecided } else { origin };
        let trials = || self.comparison.trials[1..].iter();
        let [failed, failed_on_base] =
            [0, 1].map(|side| trials().filter(|it| sides(&self.failure, it)[side]).count());
        Ok(Attribution { origin, variations, failed, failed_on_base, hidden_on_base, doubt: None })
    }

    fn is_fragile(&self) -> bool {
        let tried = self.comparison.variations();
        (tried >= FRAGILE_AFTER || self.cost() >= EVENTS_MAX)
            && self.counts().iter().sum::<usize>() < FRAGILE_BELOW * (tried / FRAGILE_AFTER).max(1)
    }

    /// A search that begins at its plans and at `more`, with no less effort than the change has had.
    pub fn search<'b>(&self, more: impl Iterator<Item = &'b Plan>) -> Search<'_> {
        let sturdier = self.sturdier.iter().flat_map(|it| it.fittest.clone());
        let tried = self.comparison.variations() + self.sturdier.as_ref().map_or(0, |it| it.tried);
        Search {
            head: self.change.head,
            plan: self.plan(),
            failure: &self.failure,
            other_starts: sturdier.chain(more.cloned()).collect(),
            runs_max: tried.max(SEARCH_RUNS_MIN),
            events_max: self.cost().max(EVENTS_MAX) / 2,
        }
    }

    /// The answer if no more variations are run.
    fn origin(&self) -> BugOrigin {
        let [head, base, both] = self.counts();
        self.plain_origin().unwrap_or(match base + both {
            0 if head >= UNMATCHED_ENOUGH => BugOrigin::Introduced,
            0 if !self.fails_on_base() => BugOrigin::Undecided,
            _ if self.score() < BASE_WEIGHT => BugOrigin::Inherited,
            _ => BugOrigin::Undecided,
        })
    }

    /// The answer, once more variations would add little.
    pub fn plain_origin(&self) -> Option<BugOrigin> {
        let Trial { before, after, .. } = &self.comparison.trials[0];
        let [head, base, both] = self.counts();
        let enough = if self.fails_on_base() { SHARED_ENOUGH } else { 4 * SHARED_ENOUGH };
        let is_shared = both >= enough && head <= base + 1;
        let is_same = before.iter().zip(after).any(|(a, b)| repeats(&self.failure, &a.run, &b.run));
        match self.score() {
            INTRODUCED_AT.. => Some(BugOrigin::Introduced),
            ..=INHERITED_AT => Some(BugOrigin::Inherited),
            _ => (is_same || is_shared).then_some(BugOrigin::Inherited),
        }
    }

    /// The plans and runs that showed the failure on the change, and those on the base.
    pub fn failures(&self) -> [Vec<(&Plan, &Run)>; 2] {
        [0, 1].map(|side| {
            let trials = self.comparison.trials.iter().filter(|it| sides(&self.failure, it)[side]);
            trials.filter_map(|it| Some((&it.plan, &it.sides().nth(side)?.run))).collect()
        })
    }

    /// The plans that failed on the change alone.
    pub fn against_the_change(&self) -> impl Iterator<Item = &Plan> + Clone {
        let trials = self.comparison.trials.iter();
        trials.filter(|it| sides(&self.failure, it) == [true, false]).map(|it| &it.plan)
    }

    /// The other violations that ended the base's runs, if they did so in most of those that speak
    /// against the change. The base may have the bug behind them.
    pub fn obstacles(&self) -> Vec<IgnoredSymptom> {
        let trials = self.comparison.trials.iter();
        let against = Vec::from_iter(trials.filter(|it| sides(&self.failure, it) == [true, false]));
        let own = (&self.failure.property, &self.failure.symptom);
        let mut others = Vec::from_iter(
            (against.iter().filter_map(|it| it.after.as_ref()?.run.failure.as_ref()))
                .filter(|it| it.kind == FailureKind::Violation)
                .map(|it| (&it.property, &it.symptom))
                .filter(|&it| it != own),
        );
        if 2 * others.len() <= against.len() {
            return Vec::new();
        }
        others.sort();
        others.dedup();
        let ignored = |(property, symptom): (&String, &String)| IgnoredSymptom {
            property: property.clone(),
            symptom: symptom.clone(),
        };
        others.into_iter().map(ignored).collect()
    }

    /// In how many variations the base has a failure that the change never has, and that is either a
    /// crash, which may hide the bug, or of the same property, which may be the bug in other words.
    /// It is zero if most of the score would stand even were they all the bug.
    fn hidden(&self) -> usize {
        fn failure_of(side: &Option<Observed>) -> Option<&Failure> {
            side.as_ref()?.run.failure.as_ref()
        }
        let trials = &self.comparison.trials[1..];
        let of_head = trials.iter().filter_map(|it| failure_of(&it.before));
        let of_head = BTreeSet::from_iter(of_head.map(FailureType::of));
        let may_hide = |it: &Failure| {
            (it.kind != FailureKind::Violation || it.property == self.failure.property)
                && !of_head.contains(&FailureType::of(it))
        };
        let doubtful = trials.iter().filter(|it| failure_of(&it.after).is_some_and(may_hide));
        let [shared, alone] = [[true, false], [false, false]]
            .map(|sort| doubtful.clone().filter(|it| sides(&self.failure, it) == sort).count());
        let weight = shared as i64 + BASE_WEIGHT * alone as i64;
        if 2 * weight > self.score() { shared + alone } else { 0 }
    }

    /// The evidence against the change.
    pub fn score(&self) -> i64 {
        let [head, base, _] = self.counts();
        head as i64 - BASE_WEIGHT * base as i64
    }

    fn cost(&self) -> u64 {
        let trials = self.comparison.trials.iter().map(|trial| self.cost_of(trial));
        trials.chain(self.sturdier.as_ref().map(|it| it.events)).sum()
    }

    fn cost_of(&self, trial: &Trial) -> u64 {
        trial.sides().map(|side| cost(&side.run)).sum()
    }

    /// Few are needed once the plan itself has failed on the base.
    fn variations_max(&self) -> usize {
        if self.fails_on_base() && self.score() <= 0 { 4 * ROUND } else { VARIATIONS_MAX }
    }

    fn fails_on_base(&self) -> bool {
        sides(&self.failure, &self.comparison.trials[0])[1]
    }

    /// The variations that failed on the change alone, on the base alone, and on both. The plan itself
    /// is left out, since it was chosen for failing on the change. So is a run that the edit has left
    /// as it was, which says nothing of one that it has changed.
    fn counts(&self) -> [usize; 3] {
        let changed =
            self.comparison.trials[1..].iter().filter(|Trial { before, after, .. }| {
                !before.iter().zip(after).any(|(head, base)| is_same_run(&head.run, &base.run))
            });
        let all = Vec::from_iter(changed.map(|it| sides(&self.failure, it)));
        [[true, false], [false, true], [true, true]]
            .map(|sort| all.iter().filter(|&&it| it == sort).count())
    }
}

/// What a run counts for, in events.
pub(super) fn cost(run: &Run) -> u64 {
    let is_slow = |it: &Failure| !it.kind.is_bug() || is_runaway(&FailureType::of(it));
    run.events + if run.failure.as_ref().is_some_and(is_slow) { RUNAWAY_EVENTS } else { 0 }
}

/// Whether a trial shows the failure on the change, and on the base.
fn sides(failure: &Failure, trial: &Trial) -> [bool; 2] {
    match (&trial.before, &trial.after) {
        (Some(Observed { run: head, .. }), Some(Observed { run: base, .. })) => {
            shown_by(failure, head, base)
        }
        _ => [false; 2],
    }
}

pub(super) fn is_shown(failure: &Failure, run: &Run) -> bool {
    match failure.kind {
        // A mismatch's symptom is a diagnosis, which can differ from run to run.
        FailureKind::Nondeterminism => run.failure.iter().any(|it| it.property == failure.property),
        _ => shows(failure, &run.failure),
    }
}

/// Whether the sum of some independent differences is further above zero than luck would put it.
pub(super) fn is_positive(differences: impl IntoIterator<Item = i64>) -> bool {
    let (sum, squares) =
        differences.into_iter().fold((0, 0), |(sum, squares), it| (sum + it, squares + it * it));
    sum > 0 && sum * sum > VARIANCES_MIN * squares
}

/// Whether each of one plan's two runs shows the failure.
pub(super) fn shown_by(failure: &Failure, head: &Run, base: &Run) -> [bool; 2] {
    let [on_head, on_base] = [head, base].map(|run| is_shown(failure, run));
    [on_head, on_base || (on_head && is_same_run(head, base))]
}

/// Whether the base fails at the very same point. Anywhere else, it may have met another bug.
pub(super) fn repeats(failure: &Failure, head: &Run, base: &Run) -> bool {
    shown_by(failure, head, base)[1] && head.events == base.events
}

/// Whether two runs did the very same and then failed, though an edit may have renamed the function
/// that panics, or reworded the check.
pub(super) fn is_same_run(one: &Run, other: &Run) -> bool {
    let failures = one.failure.as_ref().zip(other.failure.as_ref());
    failures.is_some_and(|(one, other)| one.property == other.property)
        && (one.trace_hash, one.events) == (other.trace_hash, other.events)
}
