//! Sorts a campaign's failures into findings, by two rules.
//!
//! 1. There is one finding for each symptom. A bug with three symptoms is listed three times, which
//!    costs its reader some time; to merge them could hide another bug. An ignored symptom has a
//!    second finding for the failures that were [set apart](crate::ignoring).
//! 2. A finding is known, and keeps its name, if this very build has shown its symptom before, or
//!    if a [`Recheck`] finds the earlier finding's bug in this build. Otherwise it is new.

use crate::ignoring::unmark;
use crate::{Batch, EarlierFinding, Example, Finding, Goal, Label, Recheck};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{
    FailureFeatures, FailureType, FindingId, ShrunkFailure, varied_sample,
};
use reprise_plan::{FailureKind, Plan, Seed};
use std::cmp::Reverse;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

/// After this many of a symptom's failures could not be shrunk, no more are tried.
const ATTEMPTS_MAX: usize = 3;
/// If shrinking stops early with more faults than this, another failure may shrink better.
const FEW_FAULTS: usize = 5;
/// Beyond this many failures of an ignored symptom, only their seeds are kept, to save memory.
const IGNORED_WITH_FEATURES_MAX: usize = 10_000;
/// Each time that so many failures have come, all but about so many lose their features, which take most
/// of the memory.
const WITH_FEATURES: usize = 100_000;

/// An event that the user is told of while the hunt runs.
#[derive(Clone, Debug)]
pub enum Notice {
    /// A seed is the first to fail in its way.
    Failing(Box<Example>),
    /// A seed could not be shrunk, for this reason.
    CannotShrink(Seed, String),
    /// The corpus could not be saved, for this reason.
    CorpusNotSaved(String),
}

/// One campaign's failures. It touches neither a database nor a build, and so serves a local hunt
/// and a farm alike.
pub struct Grouping {
    build: BuildId,
    goal: Goal,
    /// Whether a finding's plan must come from its lowest seeds, and not the first to be recorded.
    lowest_only: bool,
    /// The latest first.
    earlier: Vec<EarlierFinding>,
    rechecks: BTreeMap<FindingId, Recheck>,
    symptoms: BTreeMap<FailureType, Symptom>,
    /// Each seed that has been handed out for shrinking, and what came of that.
    attempts: BTreeMap<Seed, Attempt>,
    /// The plans of examples, kept so that the build is asked for each only once.
    plans: BTreeMap<Seed, Plan>,
    /// How many failures have come since features were last dropped.
    fresh_failures: usize,
    changed: bool,
}

/// The failures that have one symptom.
struct Symptom {
    example: Example,
    /// Empty if the symptom was seen only by a recheck.
    failures: BTreeMap<Seed, Option<FailureFeatures>>,
}

enum Attempt {
    UnderWay,
    GivenUp,
    Shrunk { shrunk: Box<ShrunkFailure>, replayed: bool },
}

impl Grouping {
    /// No failures yet. `earlier` are the findings of this system's other campaigns, latest first.
    pub fn new(build: BuildId, goal: &Goal, mut earlier: Vec<EarlierFinding>) -> Grouping {
        // A colleague's name for a bug is taken only if the user has none.
        earlier.sort_by_key(|it| !it.is_own);
        Grouping {
            build,
            goal: goal.clone(),
            lowest_only: false,
            earlier,
            rechecks: BTreeMap::new(),
            symptoms: BTreeMap::new(),
            attempts: BTreeMap::new(),
            plans: BTreeMap::new(),
            fresh_failures: 0,
            changed: false,
        }
    }

    /// Takes in a batch that has been recorded.
    pub fn add(&mut self, batch: Batch) -> Vec<Notice> {
        let Batch { failures, examples, analyses, rechecks, .. } = batch;
        self.changed |= !(failures.is_empty() && analyses.is_empty() && rechecks.is_empty());
        let mut notices = Vec::new();
        for (failure_type, example) in examples {
            let symptom = self.symptoms.get_mut(&failure_type);
            if let Some(symptom) = symptom.filter(|it| !it.failures.is_empty()) {
                if symptom.example.give_way_to(&example, &self.goal) {
                    self.plans.remove(&example.seed);
                }
            } else {
                notices.push(Notice::Failing(Box::new(example.clone())));
                self.plans.remove(&example.seed);
                self.symptoms.insert(failure_type, Symptom { example, failures: BTreeMap::new() });
            }
        }
        for (seed, signature) in failures {
            let symptom =
                self.symptoms.get_mut(&signature.failure_type).expect("it has an example");
            let is_spare = symptom.failures.len() >= IGNORED_WITH_FEATURES_MAX
                && self.goal.ignores(&signature.failure_type);
            symptom.failures.insert(seed, (!is_spare).then_some(signature.features));
            self.fresh_failures += 1;
            if self.fresh_failures == WITH_FEATURES {
                self.drop_ordinary_features();
            }
        }
        for analysis in analyses {
            let (seed, replayed) = (analysis.seed, analysis.replayed);
            let attempt = match analysis.shrunk {
                Ok(shrunk) => Attempt::Shrunk { shrunk: Box::new(shrunk), replayed },
                Err(why) => {
                    notices.push(Notice::CannotShrink(seed, why));
                    Attempt::GivenUp
                }
            };
            self.attempts.insert(seed, attempt);
        }
        self.rechecks.extend(rechecks.into_iter().map(|it| (it.id.clone(), it)));
        notices
    }

    /// Each symptom keeps those of its sample, and enough others to tell what is usual.
    fn drop_ordinary_features(&mut self) {
        self.fresh_failures = 0;
        let all: usize = self.symptoms.values().map(|it| it.failures.len()).sum();
        for symptom in self.symptoms.values_mut() {
            let (sample, kept) = (symptom.sample(), symptom.failures.len() * WITH_FEATURES / all);
            let others = symptom.failures.iter_mut();
            let others = others.filter(|(seed, it)| it.is_some() && !sample.contains(seed));
            others.skip(kept).for_each(|(_, features)| *features = None);
        }
    }

    /// Says that no more seeds will be checked and no more rechecks made. A symptom that only a
    /// recheck has shown then becomes a finding too.
    pub fn end_search(&mut self) {
        let remaining = self.rechecks.values().flat_map(|recheck| &recheck.remaining);
        for remaining in remaining.filter(|it| self.goal.selects(&it.failure)) {
            let failure_type = FailureType::of(&remaining.failure);
            if self.symptoms.contains_key(&failure_type) || self.goal.ignores(&failure_type) {
                continue;
            }
            // A seed that fails in one way here cannot also stand for another.
            let mut seed = remaining.seed;
            while self.symptoms.values().any(|it| it.seeds().next() == Some(seed) || it.has(seed)) {
                seed.0 = seed.0.wrapping_add(1);
            }
            let example =
                Example { seed, failure: remaining.failure.clone(), replayed: true, hash: None };
            self.symptoms.insert(failure_type, Symptom { example, failures: BTreeMap::new() });
            self.plans.insert(seed, remaining.plan.clone());
            self.changed = true;
        }
    }

    /// From now on, each finding's plan comes from its lowest failing seed. Shrinking starts with
    /// whichever failure is recorded first, which depends on timing and on the number of jobs.
    pub fn use_lowest_seeds(&mut self) {
        self.changed |= !std::mem::replace(&mut self.lowest_only, true);
    }

    /// The failure to shrink next, which is then not offered again. It comes with its plan if it
    /// is a recheck's, and so is not among the campaign's own.
    pub fn next_to_shrink(&mut self) -> Option<(Seed, Option<Plan>)> {
        let is_started = |attempt: &Attempt| !matches!(attempt, Attempt::GivenUp);
        if self.goal.first && self.attempts.values().any(is_started) {
            return None;
        }
        let mut waiting: Vec<_> = (self.symptoms.iter())
            .filter(|(failure_type, _)| failure_type.kind != FailureKind::Nondeterminism)
            .filter(|(failure_type, _)| !self.goal.first || self.goal.looks_for(failure_type))
            .filter(|(failure_type, _)| self.kept_plan(failure_type).is_none())
            .filter(|(failure_type, _)| !self.goal.has_plan_for(failure_type))
            .filter(|(_, symptom)| self.needs_shrinking(symptom))
            .collect();
        waiting.sort_by_key(|(failure_type, _)| self.goal.ignores(failure_type));
        let (seed, plan) = waiting.into_iter().find_map(|(_, symptom)| {
            let seed = symptom.seeds().find(|seed| !self.attempts.contains_key(seed))?;
            Some((seed, symptom.failures.is_empty().then(|| self.plans[&seed].clone())))
        })?;
        self.take(seed);
        Some((seed, plan))
    }

    /// Notes that a seed is being shrunk already.
    pub fn take(&mut self, seed: Seed) {
        self.attempts.entry(seed).or_insert(Attempt::UnderWay);
    }

    /// An earlier finding's shrunk plan, if that still fails and there is no call for another. A
    /// finding keeps its own if it is ignored or shares its symptom with another, since a seed that
    /// only looks like it may be another bug's.
    fn kept_plan(&self, failure_type: &FailureType) -> Option<(Seed, &ShrunkFailure, bool)> {
        let reproduced = self.reproduced(failure_type);
        let sharing = reproduced.first().copied().filter(|_| reproduced.len() > 1);
        let has_seeds = !self.symptoms[failure_type].failures.is_empty();
        if has_seeds && !self.goal.ignores(failure_type) && sharing.is_none() {
            return None;
        }
        let ignored = self.goal.ignore.iter().find(|it| it.matches(failure_type));
        let own = ignored.map(|it| &it.id).or(sharing);
        let rechecks = self.rechecks.values().filter(|it| own.is_none_or(|own| *own == it.id));
        let remaining = rechecks.flat_map(|recheck| &recheck.remaining);
        let mut alike = remaining.filter(|it| FailureType::of(&it.failure) == *failure_type);
        alike.find_map(|it| Some((it.seed, it.shrunk.as_deref()?, true)))
    }

    /// The earlier findings whose bugs still fail in this way. The one that this user met first is
    /// first, since a later one may have been set apart from it.
    fn reproduced(&self, failure_type: &FailureType) -> Vec<&FindingId> {
        let rechecks = self.rechecks.values();
        let alike = rechecks.filter(|it| it.reproduced_as.as_ref() == Some(failure_type));
        let mut ids = Vec::from_iter(alike.map(|it| &it.id));
        ids.sort_by_key(|&id| {
            Reverse(self.earlier.iter().rposition(|it| it.is_own && it.id == *id))
        });
        ids
    }

    fn needs_shrinking(&self, symptom: &Symptom) -> bool {
        let attempts = self.attempts_that_count(symptom);
        attempts.len() < ATTEMPTS_MAX && attempts.iter().all(|(_, it)| it.has_fallen_short())
    }

    /// With `lowest_only`, the attempts that a hunt with a single job would have made.
    fn attempts_that_count(&self, symptom: &Symptom) -> Vec<(Seed, &Attempt)> {
        if !self.lowest_only || symptom.failures.is_empty() {
            return self.attempts_at(symptom).collect();
        }
        let mut attempts = Vec::new();
        for &seed in symptom.failures.keys().take(ATTEMPTS_MAX) {
            let Some(attempt) = self.attempts.get(&seed) else { break };
            attempts.push((seed, attempt));
            if !attempt.has_fallen_short() {
                break;
            }
        }
        attempts
    }

    fn attempts_at(&self, symptom: &Symptom) -> impl Iterator<Item = (Seed, &Attempt)> {
        // There may be a million failures of one symptom, or thousands of symptoms with one each.
        let seeds: BTreeSet<Seed> = if symptom.failures.len() < self.attempts.len() {
            symptom.seeds().collect()
        } else {
            let is_its = |&seed: &Seed| seed == symptom.example.seed || symptom.has(seed);
            self.attempts.keys().copied().filter(is_its).collect()
        };
        seeds.into_iter().filter_map(|seed| Some((seed, self.attempts.get(&seed)?)))
    }

    /// Whether the campaign has shown a bug that is not ignored.
    pub fn has_found_any(&self) -> bool {
        self.symptoms.keys().any(|failure_type| self.goal.looks_for(failure_type))
    }

    /// Whether anything that bears on the findings has come since they were last asked for.
    pub fn has_changed(&self) -> bool {
        self.changed
    }

    /// The findings as they now stand, each with its seeds: the commonest bug first, and ignored
    /// ones last. `plan_of` is asked for the plans of examples.
    pub fn findings<E>(
        &mut self,
        mut plan_of: impl FnMut(Seed) -> Result<Plan, E>,
    ) -> Result<Vec<(Finding, Vec<Seed>)>, E> {
        self.changed = false;
        for symptom in self.symptoms.values() {
            if let Entry::Vacant(vacant) = self.plans.entry(symptom.example.seed) {
                vacant.insert(plan_of(symptom.example.seed)?);
            }
        }
        let (mut findings, mut taken) = (Vec::new(), BTreeSet::new());
        for (failure_type, symptom) in &self.symptoms {
            let seeds = symptom.failures.keys().copied().collect();
            findings.push((self.finding(failure_type, symptom, &mut taken), seeds));
        }
        findings.sort_by_key(|(it, _)| {
            (it.ignored, !it.failure.kind.is_bug(), it.seeds == 0, !it.shrunk, Reverse(it.seeds))
        });
        Ok(findings)
    }

    fn finding(
        &self,
        failure_type: &FailureType,
        symptom: &Symptom,
        taken: &mut BTreeSet<FindingId>,
    ) -> Finding {
        let Example { seed, mut failure, replayed, hash } = symptom.example.clone();
        let (set_apart, plain) = (unmark(&mut failure), FailureType::of(&failure));
        let (label, id, aliases) = self.name(failure_type, &plain, taken);
        let mut plan = self.plans[&seed].clone();
        plan.report.stop_ignoring(&plain.property, &plain.symptom);
        let unshrunk = Finding {
            id,
            aliases,
            label,
            ignored: self.goal.is_told_to_ignore(failure_type),
            set_apart,
            attribution: None,
            failure_type: plain,
            seeds: symptom.failures.len() as u64,
            sample: symptom.sample(),
            example_seed: seed,
            example_hash: hash,
            faults_before: plan.faults.len(),
            plan,
            failure,
            replayed,
            shrunk: false,
            minimal: false,
            variations: Default::default(),
        };
        // Any other attempt will do while the lowest seed is still being shrunk.
        let best = self
            .kept_plan(failure_type)
            .or_else(|| best_of(self.attempts_that_count(symptom)))
            .or_else(|| best_of(self.attempts_at(symptom)));
        let Some((example_seed, shrunk, replayed)) = best else { return unshrunk };
        let example_hash = hash.filter(|_| example_seed == seed);
        Finding { example_seed, example_hash, replayed, ..unshrunk.shown_by(shrunk.clone()) }
    }

    /// A finding's label, its name, and its other names. The name that it has until a recheck
    /// recognises it is one of those, since somebody may have seen that.
    fn name(
        &self,
        failure_type: &FailureType,
        plain: &FailureType,
        taken: &mut BTreeSet<FindingId>,
    ) -> (Label, FindingId, Vec<FindingId>) {
        let is_free = |id: &FindingId| {
            let mut ignored = self.goal.ignore.iter().filter(|it| it.id == *id);
            !taken.contains(id) && ignored.all(|it| it.matches(failure_type))
        };
        let is_anothers = |id: &FindingId| {
            self.earlier.iter().any(|it| it.id == *id && it.failure_type != *plain)
        };
        let own = FindingId::candidates(failure_type, &self.build)
            .find(|id| !is_anothers(id) && is_free(id))
            .expect("names do not run out");
        let reproduced_as = |id| self.rechecks.get(id).and_then(|it| it.reproduced_as.as_ref());
        // A panic with no site covers several failure types, and only one can have its name.
        let seen_here = (self.earlier.iter())
            .filter(|it| it.build_id == self.build && it.failure_type.covers(failure_type))
            .map(|it| &it.id)
            .filter(|&id| reproduced_as(id).is_none());
        let ignored =
            self.goal.ignore.iter().filter(|it| it.matches(failure_type)).map(|it| &it.id);
        let recognised =
            ignored.chain(self.reproduced(failure_type)).chain(seen_here).filter(|id| is_free(id));
        let label = if recognised.clone().next().is_some() { Label::Known } else { Label::New };
        let mut seen = BTreeSet::new();
        let mut names = recognised.chain([&own]).filter(|&id| seen.insert(id));
        let id = names.next().expect("it has its own").clone();
        let aliases = names.cloned().collect();
        taken.extend([id.clone(), own]);
        (label, id, aliases)
    }
}

/// The smallest result, with its seed and whether it replayed.
fn best_of<'a>(
    attempts: impl IntoIterator<Item = (Seed, &'a Attempt)>,
) -> Option<(Seed, &'a ShrunkFailure, bool)> {
    let results = attempts.into_iter().filter_map(|(seed, attempt)| match attempt {
        Attempt::Shrunk { shrunk, replayed } => Some((seed, &**shrunk, *replayed)),
        Attempt::UnderWay | Attempt::GivenUp => None,
    });
    results.min_by_key(|(_, it, _)| (!it.minimal, it.plan.faults.len()))
}

impl Attempt {
    /// Whether another failure should be tried.
    fn has_fallen_short(&self) -> bool {
        match self {
            Attempt::UnderWay => false,
            Attempt::GivenUp => true,
            Attempt::Shrunk { shrunk, .. } => {
                !shrunk.minimal && shrunk.plan.faults.len() > FEW_FAULTS
            }
        }
    }
}

impl Symptom {
    fn has(&self, seed: Seed) -> bool {
        self.failures.contains_key(&seed)
    }

    fn sample(&self) -> Vec<Seed> {
        varied_sample(self.failures.iter().filter_map(|(&seed, it)| Some((seed, it.as_ref()?))))
    }

    /// The example, and then every failure.
    fn seeds(&self) -> impl Iterator<Item = Seed> {
        [self.example.seed].into_iter().chain(self.failures.keys().copied())
    }
}

#[test]
fn a_flood_keeps_few_features_and_yet_its_unusual_failures_are_in_the_sample() {
    use reprise_driver::triage::{SAMPLE_MAX, Signature};
    let failure = reprise_plan::Violation::new("safety", "stale", "It is stale.").into();
    let (failure_type, mut batch) = (FailureType::of(&failure), Batch::default());
    let example = Example { seed: Seed(0), failure, replayed: true, hash: None };
    batch.examples.insert(failure_type.clone(), example);
    let unusual = [177_777, 288_888].map(Seed);
    for seed in (0..300_000).map(Seed) {
        let features = FailureFeatures::from_numbers(vec![unusual.contains(&seed).into()]);
        batch.failures.push((seed, Signature { failure_type: failure_type.clone(), features }));
    }
    let goal = Goal::new("0..300000".parse().unwrap());
    let mut grouping = Grouping::new(BuildId::of(&[]), &goal, Vec::new());
    grouping.add(batch);
    let symptom = &grouping.symptoms[&failure_type];
    assert_eq!(symptom.failures.len(), 300_000);
    assert!(symptom.failures.values().flatten().count() <= WITH_FEATURES + SAMPLE_MAX);
    assert!(unusual.iter().all(|seed| symptom.sample().contains(seed)));
}
