//! A sequential test of whether a failure of a changed build belongs to the change or to its base.
//!
//! Each variation has fresh luck and runs on both builds. If both have the bug, one that fails on
//! just one build is as likely to fail on either, however the change has shifted the schedule. One
//! that fails on both says nothing, since an old bug may come before a new one. So only the first kind
//! is scored, and only that kind has children. See journal/gate.md.

use super::comparison::{Comparison, Observed, Trial};
use super::origin::{Attribution, BugOrigin, Change};
use super::population::Population;
use crate::runner::Run;
use crate::triage::difference::shows;
use crate::triage::shrink::is_runaway;
use crate::triage::{FailureType, TriageError};
use reprise_plan::{Failure, FailureKind, IgnoredSymptom, Plan};
use std::collections::BTreeSet;

const ROUND: usize = 32;
/// A failure of the base alone outweighs this many of the change alone. So a change is blamed for an
/// old bug only if it makes that more than so many times as likely.
const BASE_WEIGHT: i64 = 4;
/// Two builds that fail each plan equally often reach this score once in 30,000 tests.
const INTRODUCED_AT: i64 = 16;
const INHERITED_AT: i64 = -12;
/// So many failures of both builds, and hardly any of the change alone, leave no doubt. It takes four
/// times as many if the base passes the plan itself.
const SHARED_ENOUGH: usize = 16;
/// If the base never fails, this many failures of the change are enough in the end.
const UNMATCHED_ENOUGH: usize = 8;
const VARIATIONS_MAX: usize = 2_048;
/// These take about a core-minute.
const EVENTS_MAX: u64 = 100_000_000;
/// An undecided failure holds the change up, so it gets this many times more.
const UNDECIDED_FACTOR: u64 = 8;
/// A run that must be waited out, or is given up, counts as this many events.
const RUNAWAY_EVENTS: u64 = 5_000_000;

pub(super) struct Duel<'a> {
    /// The change is its `before`, which is the build that is known to have the bug.
    comparison: Comparison<'a>,
    population: Population,
    failure: Failure,
}

impl<'a> Duel<'a> {
    pub fn start(change: &Change<'a>, plan: &Plan, failure: &Failure) -> Result<Self, TriageError> {
        let comparison = Comparison::start(Some(change.head), change.base, plan, Some(failure))?;
        Ok(Duel { population: Population::new(&comparison), comparison, failure: failure.clone() })
    }

    /// Runs a round of variations, or fewer if that would take more than about so many events.
    pub fn advance(&mut self, events: u64) -> Result<(), TriageError> {
        self.advance_with(events, |_| ())
    }

    fn advance_with(&mut self, events: u64, edit: fn(&mut Plan)) -> Result<(), TriageError> {
        let (tried, each) =
            (self.comparison.variations(), self.cost_of(&self.comparison.trials[0]));
        let count = ((events / each.max(1)) as usize).clamp(1, ROUND);
        let mut round =
            self.population.next_round(self.comparison.after.catalog(), tried..tried + count);
        round.iter_mut().for_each(edit);
        self.population.learn(self.comparison.run(round)?, |trial| {
            let [head, base] = sides(&self.failure, trial);
            head != base
        });
        Ok(())
    }

    /// Runs variations until the answer is plain, or no more are allowed.
    pub fn finish(&mut self) -> Result<Attribution, TriageError> {
        while self.plain_origin().is_none() && self.comparison.variations() < self.variations_max()
        {
            let factor = if self.origin() == BugOrigin::Undecided { UNDECIDED_FACTOR } else { 1 };
            if self.cost() >= factor * EVENTS_MAX {
                break;
            }
            self.advance(EVENTS_MAX / 2)?;
        }
        let ([head, base, both], origin) = (self.counts(), self.origin());
        let variations = self.comparison.variations();
        let hidden_on_base = if origin == BugOrigin::Inherited { 0 } else { self.hidden() };
        let origin = if hidden_on_base > 0 { BugOrigin::Undecided } else { origin };
        let (failed, failed_on_base) = (head + both, base + both);
        Ok(Attribution { origin, variations, failed, failed_on_base, hidden_on_base })
    }

    /// Whether the plan's own variations, with this `edit` and no children, clear the change.
    ///
    /// An edit that shifts timing helps an old bug in some plans and hinders it in others. Children
    /// inherit that, so one line of them can run up the score against either build. These variations
    /// are independent. They may be too tame to show a deep bug, so only the base's failures can clear.
    pub fn clears_without_breeding(mut self, edit: fn(&mut Plan)) -> Result<bool, TriageError> {
        while self.plain_origin().is_none()
            && self.origin() != BugOrigin::Introduced
            && self.comparison.variations() < VARIATIONS_MAX / 2
            && self.cost() < UNDECIDED_FACTOR * EVENTS_MAX
        {
            self.population = Population::new(&self.comparison);
            self.advance_with(EVENTS_MAX / 2, edit)?;
        }
        Ok(self.score() <= INHERITED_AT)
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

    pub fn cost(&self) -> u64 {
        self.comparison.trials.iter().map(|trial| self.cost_of(trial)).sum()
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
    /// is left out, since it was chosen for failing on the change.
    fn counts(&self) -> [usize; 3] {
        let all =
            Vec::from_iter(self.comparison.trials[1..].iter().map(|it| sides(&self.failure, it)));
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

/// Whether each of one plan's two runs shows the failure.
pub(super) fn shown_by(failure: &Failure, head: &Run, base: &Run) -> [bool; 2] {
    let [on_head, on_base] = [head, base].map(|run| match failure.kind {
        // A mismatch's symptom is a diagnosis, which can differ from run to run.
        FailureKind::Nondeterminism => run.failure.iter().any(|it| it.property == failure.property),
        _ => shows(failure, &run.failure),
    });
    [on_head, on_base || (on_head && is_same_run(head, base))]
}

/// Whether the base fails at the very same point. Anywhere else, it may have met another bug.
pub(super) fn repeats(failure: &Failure, head: &Run, base: &Run) -> bool {
    shown_by(failure, head, base)[1] && head.events == base.events
}

/// Whether two runs did the very same and then failed, though an edit may have renamed the function
/// that panics, or reworded the check.
fn is_same_run(one: &Run, other: &Run) -> bool {
    let failures = one.failure.as_ref().zip(other.failure.as_ref());
    failures.is_some_and(|(one, other)| one.property == other.property)
        && (one.trace_hash, one.events) == (other.trace_hash, other.events)
}
