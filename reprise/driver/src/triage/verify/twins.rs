//! Looks for a new bug among the failures that were put down to an old one.

use super::duel::{Duel, ROUND, STAGE_EVENTS, cost, repeats, shown_by};
use super::lenient::Lenient;
use super::origin::{Attribution, BugOrigin, Change};
use super::search::OnlyAfter;
use crate::runner::Run;
use crate::triage::known_bug::has_symptom;
use crate::triage::oracle::Checking;
use crate::triage::parallel::run_all;
use crate::triage::shrink::{is_runaway, shrink_roughly};
use crate::triage::signature::{FailureFeature, FailureFeatures, Signature};
use crate::triage::{FailureType, Oracle, ShrunkFailure, TriageError, Variations, analyse};
use reprise_plan::{Failure, FailureKind, Plan};
use std::borrow::Borrow;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Screening ends at so many failures that the base does not repeat.
const UNREPEATED_MAX: usize = 1_024;
/// The most of those that are varied.
const SUSPECTS_MAX: usize = 32;
/// The most that are judged one by one, because the base refuses their plans or they do not repeat.
const SINGLES_MAX: usize = 8;
/// The most cases of nondeterminism that are run on the base. Each takes many runs to diagnose.
const MISMATCHES_MAX: usize = 64;
/// A change has left the schedule alone if the base repeats so many failures for each that it passes.
const REPEATS_PER_SUSPECT: usize = 8;
/// A feature is a mark of the old bug if at most one in so many of the base's failures lack it.
const MARK_LACKED_ONE_IN: usize = 20;

/// A new bug, after the place of the plan that shows it.
type Found = Option<(usize, ShrunkFailure, Attribution)>;

impl Change<'_> {
    /// Looks for a new bug among `plans`, whose failures have been put down to an old one. The result
    /// has the place of the plan that shows it. A failure that the base repeats is cleared.
    pub fn find_new_bug(
        &self,
        failure_type: &FailureType,
        plans: impl IntoIterator<Item: Borrow<Plan>>,
    ) -> Result<Found, TriageError> {
        let plans = plans.into_iter().map(|it| it.borrow().clone());
        if failure_type.kind == FailureKind::Nondeterminism {
            return self.find_new_leak(failure_type, plans.take(MISMATCHES_MAX));
        }
        let base = Lenient(*self);
        let change = Change { base: &base, ..*self };
        let Screened { suspects, refused, is_schedule_kept } =
            change.screen(failure_type, plans)?;
        if let Some(found) = self.judge_suspects(suspects, is_schedule_kept)? {
            return Ok(Some(found));
        }
        // What the base refuses may be no part of the failure.
        for (index, plan) in refused {
            let shrunk = analyse(self.head, &plan)?;
            let attribution = self.attribute(&shrunk)?;
            if attribution.origin != BugOrigin::Inherited {
                return Ok(Some((index, shrunk, attribution)));
            }
        }
        Ok(None)
    }

    /// Adds what a later hunt, which has no base, needs to tell a new bug from its older twin.
    pub fn count_variations(&self, new: ShrunkFailure) -> Result<ShrunkFailure, TriageError> {
        let (base, failure_type) = (Lenient(*self), FailureType::of(&new.failure));
        let variations = new.variations.counted_on([&base, self.head], &failure_type)?;
        Ok(ShrunkFailure { variations, ..new })
    }

    /// Nondeterminism shows only if a plan runs twice, and cannot be shrunk.
    fn find_new_leak(
        &self,
        failure_type: &FailureType,
        plans: impl Iterator<Item = Plan>,
    ) -> Result<Found, TriageError> {
        let base = Lenient(*self);
        let checking = Change { base: &Checking(&base), head: &Checking(self.head) };
        let suspects = checking.screen(failure_type, plans)?.suspects;
        for Suspect { index, plan, failure, .. } in suspects.into_iter().take(SINGLES_MAX) {
            let (faults_before, variations) = (plan.faults.len(), Variations::default());
            let whole = ShrunkFailure { plan, failure, variations, faults_before, minimal: false };
            let attribution = self.attribute(&whole)?;
            if attribution.speaks_against_the_change() {
                return Ok(Some((index, whole, attribution)));
            }
        }
        Ok(None)
    }

    /// Each suspect gets a few variations, and the half that speak most against the change go on,
    /// until one is left.
    fn judge_suspects(
        &self,
        suspects: Vec<Suspect>,
        is_schedule_kept: bool,
    ) -> Result<Found, TriageError> {
        let base = Lenient(*self);
        let change = Change { base: &base, ..*self };
        let (mut duels, mut events) = (Vec::new(), 0);
        for suspect in &suspects {
            // A whole plan's variations would mostly meet the old bug, through its other faults.
            let (plan, work) = shrink_roughly(&OnlyAfter(change), &suspect.plan)?;
            duels.push((suspect, Duel::start(&change, &plan, &suspect.failure)?));
            events += work;
            if events >= 4 * STAGE_EVENTS {
                break;
            }
        }
        let suspect = loop {
            let count = duels.len();
            for (_, duel) in &mut duels {
                duel.advance(STAGE_EVENTS / count as u64)?;
            }
            duels.retain(|(_, duel)| duel.plain_origin() != Some(BugOrigin::Inherited));
            duels.sort_by_cached_key(|(_, duel)| Reverse(duel.score()));
            duels.truncate(count.div_ceil(2));
            match duels[..] {
                [] => return Ok(None),
                [(suspect, _)] => break suspect,
                _ => {}
            }
        };
        let unshrunk = duels.remove(0).1.finish(&[])?;
        if unshrunk.origin == BugOrigin::Inherited && !is_schedule_kept {
            return Ok(None);
        }
        // This plan was picked for its score, so the verdict rests on new runs.
        let shrunk = analyse(&OnlyAfter(change), &suspect.plan)?;
        let attribution = match self.attribute(&shrunk)? {
            Attribution { origin: BugOrigin::Inherited, .. } => return Ok(None),
            it if it.speaks_against_the_change() => it,
            _ if unshrunk.speaks_against_the_change() => {
                Attribution { origin: BugOrigin::Undecided, ..unshrunk }
            }
            // After a shift of schedule, the base passes most failures of its own bugs too.
            it if !is_schedule_kept && it.failed <= it.failed_on_base + 3 => return Ok(None),
            it => it,
        };
        Ok(Some((suspect.index, shrunk, attribution)))
    }

    /// Runs the plans on both builds.
    fn screen(
        &self,
        failure_type: &FailureType,
        plans: impl Iterator<Item = Plan>,
    ) -> Result<Screened, TriageError> {
        let (mut plans, mut old_bug) = (plans.enumerate().peekable(), Marks::default());
        let (mut suspects, mut refused, mut repeated, mut events) = (Vec::new(), Vec::new(), 0, 0);
        // A failure that is no runaway costs about as much here as it did to find.
        while suspects.len() < UNREPEATED_MAX
            && !(is_runaway(failure_type) && events >= 4 * STAGE_EVENTS)
            && plans.peek().is_some()
        {
            let (places, round): (Vec<_>, Vec<_>) = plans.by_ref().take(ROUND).unzip();
            let (head, base) = (run_all(self.head, &round)?.runs, run_all(self.base, &round)?.runs);
            for ((index, plan), pair) in places.into_iter().zip(round).zip(head.iter().zip(&base)) {
                let (Some(head), base) = pair else { continue };
                events += cost(head) + base.as_ref().map_or(0, cost);
                if let Some(base) = base.as_ref().filter(|it| has_symptom(it, failure_type)) {
                    old_bug.add(features(self.base, base));
                }
                match (head.failure.clone().filter(|_| has_symptom(head, failure_type)), base) {
                    (Some(failure), Some(base)) if repeats(&failure, head, base) => repeated += 1,
                    (Some(failure), Some(base)) => {
                        let fails_on_base = shown_by(&failure, head, base)[1];
                        let features = features(self.head, head);
                        suspects.push(Suspect { index, plan, failure, features, fails_on_base });
                    }
                    (Some(_), None) if refused.len() < SINGLES_MAX => refused.push((index, plan)),
                    _ => {}
                }
            }
        }
        let is_schedule_kept = repeated >= REPEATS_PER_SUSPECT * suspects.len();
        Ok(Screened { suspects: old_bug.choose(suspects), refused, is_schedule_kept })
    }
}

fn features(build: &dyn Oracle, run: &Run) -> FailureFeatures {
    Signature::of(build.catalog(), run).map(|it| it.features).unwrap_or_default()
}

/// What the base makes of some failures, which are given with their places in a list.
struct Screened {
    /// The likeliest to be new, of those that it does not repeat.
    suspects: Vec<Suspect>,
    /// Some whose plans it cannot run.
    refused: Vec<(usize, Plan)>,
    is_schedule_kept: bool,
}

struct Suspect {
    index: usize,
    plan: Plan,
    failure: Failure,
    features: FailureFeatures,
    /// Whether the base fails so at another point.
    fails_on_base: bool,
}

/// How many of the base's own failures have each feature.
#[derive(Default)]
struct Marks {
    failures: usize,
    counts: BTreeMap<FailureFeature, usize>,
}

impl Marks {
    fn add(&mut self, features: FailureFeatures) {
        self.failures += 1;
        features.0.into_iter().for_each(|it| *self.counts.entry(it).or_default() += 1);
    }

    fn lacked_by(&self, features: &FailureFeatures) -> usize {
        let is_mark = |count| MARK_LACKED_ONE_IN * (self.failures - count) <= self.failures;
        self.counts.iter().filter(|&(&it, &count)| is_mark(count) && !features.contains(it)).count()
    }

    /// Takes in turn the first whose plan passes on the base, and the least like the base's failures.
    fn choose(&self, mut suspects: Vec<Suspect>) -> Vec<Suspect> {
        suspects.sort_by_key(|it| it.fails_on_base);
        let mut left =
            Vec::from_iter(suspects.into_iter().map(|it| (self.lacked_by(&it.features), it)));
        let turns = (0..SUSPECTS_MAX).map_while(|turn| {
            let oddest = (0..left.len()).min_by_key(|&it| Reverse(left[it].0))?;
            Some(left.remove(if turn % 2 == 0 { 0 } else { oddest }).1)
        });
        turns.collect()
    }
}
