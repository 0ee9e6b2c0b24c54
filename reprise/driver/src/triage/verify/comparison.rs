//! Runs the same plans on the builds before and after an edit, and weighs their failures.
//!
//! The *original* is the failure of the plan in question. A *catch* is a run on the old build that
//! fails like the original. The *features* of the original are its symptom, its wording, and the
//! probes that it hits and a run without its faults does not.

use super::{Counterexample, OtherBug, Source, Tally, Verdict, Verification};
use crate::runner::Run;
use crate::triage::difference::shows;
use crate::triage::failed_run::{are_probes_known, probes};
use crate::triage::origin::is_same_run;
use crate::triage::parallel::run_all;
use crate::triage::{Counts, Difference, FailureType, Oracle, Pair, TriageError, compare};
use reprise_plan::{Catalog, Failure, FailureKind, Plan};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The catches that must stand against no failure after the edit, for a verdict of fixed.
pub(super) const CATCHES_NEEDED: usize = 20;
/// A catch hits at least this share of the original's probes. Otherwise the variations could
/// drift to a commoner bug, and prove that one fixed.
const SIMILARITY_MIN: f64 = 0.5;
/// Failures are put down to another bug only if this bug would so rarely look like them.
const COINCIDENCE_MAX: f64 = 1e-6;

/// One plan, as it ran on both builds. A side is `None` if its build refused the plan or is absent.
pub(super) struct Trial {
    pub plan: Plan,
    pub before: Option<Observed>,
    pub after: Option<Observed>,
}

/// One run, compared with the original.
pub(super) struct Observed {
    pub run: Run,
    /// The features of the original that this run lacks.
    pub missing: Vec<Difference>,
    /// The share of the original's probes that it hit.
    pub similarity: f64,
    /// Whether it broke the same property as the original.
    pub same_property: bool,
}

impl Observed {
    pub fn fails_like_original(&self) -> bool {
        self.reads_like_original() && self.similarity >= SIMILARITY_MIN
    }

    /// Whether it failed, and only probes could tell that from the original.
    fn reads_like_original(&self) -> bool {
        self.same_property && self.missing.iter().all(|it| matches!(it, Difference::Probe(_)))
    }

    fn failure_type(&self) -> Option<FailureType> {
        self.run.failure.as_ref().map(FailureType::of)
    }
}

impl Trial {
    pub fn is_catch(&self) -> bool {
        self.before.as_ref().is_some_and(Observed::fails_like_original)
    }

    /// The events in the longer of its runs.
    pub fn events(&self) -> u64 {
        self.sides().map(|side| side.run.events).max().unwrap_or_default()
    }

    pub fn sides(&self) -> impl Iterator<Item = &Observed> {
        self.before.iter().chain(&self.after)
    }
}

pub(super) struct Comparison<'a> {
    pub before: Option<&'a dyn Oracle>,
    pub after: &'a dyn Oracle,
    /// The plan in question comes first, and then its variations.
    pub trials: Vec<Trial>,
    /// `None` if no failure is on record and the plan passes on the old build. Every failure then
    /// counts against the fix, and none for it.
    pub original: Option<Failure>,
    original_probes: BTreeSet<String>,
    cpu: Duration,
}

/// What the new build's failures of the original's property amount to.
enum Remainder {
    None,
    SameBug,
    /// They all lack a feature of the original, but that could still be chance.
    Doubtful,
    OtherBug(Difference),
}

impl<'a> Comparison<'a> {
    pub fn start(
        before: Option<&'a dyn Oracle>,
        after: &'a dyn Oracle,
        plan: &Plan,
        known: Option<&Failure>,
    ) -> Result<Comparison<'a>, TriageError> {
        let plan = Plan { recorded: None, ..plan.clone() };
        let (old, new) = (before.map(|oracle| oracle.run(&plan)).transpose()?, after.run(&plan)?);
        let mut cpu = new.cpu + old.as_ref().map_or(Duration::ZERO, |run| run.cpu);
        let mut original_probes = BTreeSet::new();
        if let Some((oracle, run)) = before.zip(old.as_ref()) {
            let faultless = oracle.run(&Plan { faults: Vec::new(), ..plan.clone() })?;
            cpu += faultless.cpu;
            original_probes =
                &probes(oracle.catalog(), run) - &probes(oracle.catalog(), &faultless);
        }
        let mut original = old.as_ref().and_then(|run| run.failure.clone());
        // The old build may be another than the one that showed the bug, and fail in another way.
        if let Some(known) = known.filter(|known| !shows(known, &original)) {
            original = Some(known.clone());
        }
        let mut comparison =
            Comparison { before, after, trials: Vec::new(), original, original_probes, cpu };
        comparison.add(plan, old, Some(new));
        Ok(comparison)
    }

    pub fn variations(&self) -> usize {
        self.trials.len() - 1
    }

    pub fn events(&self) -> u64 {
        self.trials.iter().flat_map(Trial::sides).map(|side| side.run.events).sum()
    }

    /// Runs more plans on both builds, and returns their trials.
    pub fn run(&mut self, plans: Vec<Plan>) -> Result<&[Trial], TriageError> {
        let first = self.trials.len();
        let Some(before) = self.before else {
            let batch = run_all(self.after, &plans)?;
            self.cpu += batch.cpu;
            plans.into_iter().zip(batch.runs).for_each(|(plan, new)| self.add(plan, None, new));
            return Ok(&self.trials[first..]);
        };
        let compared = compare(before, self.after, plans, u64::MAX)?;
        self.cpu += compared.cpu;
        for Pair { plan, before: old, after: new } in compared.pairs {
            // A plan that the new build refuses cannot speak for the fix, whatever it did before.
            self.add(plan, old.filter(|_| new.is_some()), new);
        }
        Ok(&self.trials[first..])
    }

    fn add(&mut self, plan: Plan, old: Option<Run>, new: Option<Run>) {
        let before = self.before.zip(old).map(|(oracle, run)| self.observe(oracle.catalog(), run));
        let after = new.map(|run| self.observe(self.after.catalog(), run));
        self.trials.push(Trial { plan, before, after });
    }

    pub fn observe(&self, catalog: &Catalog, run: Run) -> Observed {
        let mut missing = Vec::new();
        // An edit may have removed a probe.
        if are_probes_known(&run) {
            let hit = probes(catalog, &run);
            let declared = catalog.probes.iter().map(|probe| &probe.name);
            let lacked =
                declared.filter(|it| self.original_probes.contains(*it) && !hit.contains(*it));
            missing.extend(lacked.cloned().map(Difference::Probe));
        }
        let similarity = 1.0 - missing.len() as f64 / self.original_probes.len().max(1) as f64;
        let mut same_property = run.failure.is_some();
        if let Some((original, failure)) = self.original.as_ref().zip(run.failure.as_ref()) {
            same_property = original.property == failure.property;
            missing.splice(..0, Difference::all_between(original, failure));
        }
        Observed { run, missing, similarity, same_property }
    }

    /// The features of the original that every catch has. Each is given as what lacking it means.
    pub fn required_features(&self) -> Vec<Difference> {
        let probes = self.original_probes.iter().cloned().map(Difference::Probe);
        let mut features: Vec<_> =
            [Difference::Symptom, Difference::Wording].into_iter().chain(probes).collect();
        for catch in self.old_failures().filter(|old| old.same_property) {
            features.retain(|feature| !catch.missing.contains(feature));
        }
        features
    }

    pub fn old_failures(&self) -> impl Iterator<Item = &Observed> {
        let runs = self.trials.iter().filter_map(|trial| trial.before.as_ref());
        runs.filter(|old| old.run.failure.is_some())
    }

    fn new_failures(&self) -> impl Iterator<Item = (&Plan, &Observed)> {
        let runs = self.trials.iter().filter_map(|it| Some((&it.plan, it.after.as_ref()?)));
        runs.filter(|(_, new)| new.run.failure.is_some())
    }

    /// What the trials so far show.
    pub fn weigh(&self) -> Verification {
        let remainder = self.remainder();
        let difference = match &remainder {
            Remainder::OtherBug(difference) => Some(difference),
            _ => None,
        };
        let old_counts = count_failure_types(self.old_failures());
        let new_counts = count_failure_types(self.new_failures().map(|(_, new)| new));
        let (mut against, mut doubtful, mut others) = (None, None, BTreeMap::new());
        // The bug itself is a better counterexample than another.
        let mut failures = Vec::from_iter(self.new_failures());
        failures.sort_by_key(|(_, new)| !new.reads_like_original());
        for (plan, new) in failures {
            let failure_type = new.failure_type().expect("it failed");
            let verdict = match (old_counts.get(&failure_type), new.same_property, &remainder) {
                // The simulator could not finish this run, so it says nothing of the fix.
                _ if failure_type.kind == FailureKind::Unsupported => &mut doubtful,
                // A bad fix may have done no more than change the symptom.
                (None, ..) | (_, true, Remainder::SameBug) => &mut against,
                (_, true, Remainder::Doubtful) => &mut doubtful,
                // Either the bug now ends in this way, or it used to hide another.
                (Some(&old), false, _) if has_become_common(old, new_counts[&failure_type]) => {
                    &mut doubtful
                }
                _ => {
                    let difference = difference.filter(|_| new.same_property).cloned();
                    let first = || OtherBug { runs: 0, plan: plan.clone(), difference };
                    others.entry(failure_type).or_insert_with(first).runs += 1;
                    continue;
                }
            };
            verdict.get_or_insert_with(|| Counterexample {
                plan: plan.clone(),
                failure: new.run.failure.clone().expect("it failed"),
                source: Source::Variation,
            });
        }
        let is_catch = |old: &Observed| {
            old.fails_like_original() && difference.is_none_or(|it| !old.missing.contains(it))
        };
        let before = self.before.map(|_| self.tally(|trial| &trial.before, is_catch));
        let is_counted =
            |new: &Observed| new.failure_type().is_some_and(|it| !others.contains_key(&it));
        let mut counts = Counts::default();
        for Trial { before, after, .. } in &self.trials[1..] {
            counts.add(before.as_ref().map(is_catch), after.as_ref().map(is_counted));
        }
        let catches = self.trials.iter().filter(|trial| trial.is_catch());
        let is_identified = self.original.is_some();
        let unchecked_property = self.unchecked_property();
        let is_proven =
            is_identified && unchecked_property.is_none() && counts.before_only >= CATCHES_NEEDED;
        Verification {
            verdict: match (&against, &doubtful) {
                (Some(_), _) => Verdict::NotFixed,
                (None, None) if is_proven => Verdict::Fixed,
                _ => Verdict::Inconclusive,
            },
            is_identified,
            unchecked_property,
            changed_check: None,
            has_same_conduct: false,
            catches: catches.take(CATCHES_NEEDED).map(|trial| trial.plan.clone()).collect(),
            was_stopped: false,
            before,
            after: self.tally(|trial| &trial.after, is_counted),
            counts,
            counterexample: against.or(doubtful),
            fails_in_the_same_runs: self.fails_in_the_same_runs(),
            stretched: 0,
            unswept: None,
            seeds: 0,
            rerun: 0,
            others,
            cpu: self.cpu,
        }
    }

    /// Two bugs that fail every run also fail together, so some runs must pass.
    fn fails_in_the_same_runs(&self) -> bool {
        let pairs =
            || self.trials.iter().filter_map(|it| it.before.as_ref().zip(it.after.as_ref()));
        let mut catches = pairs().filter(|(old, _)| old.fails_like_original()).peekable();
        let mut passes = pairs().filter(|(old, _)| old.run.failure.is_none()).peekable();
        catches.peek().and(passes.peek()).is_some()
            && passes.all(|(_, new)| !new.same_property)
            && catches.all(|(old, new)| {
                is_same_run(&old.run, &new.run) && !new.missing.contains(&Difference::Symptom)
            })
    }

    /// Two bugs that break one property are told apart by a feature of the original which many of
    /// the old build's failures have, and none of the new build's.
    fn remainder(&self) -> Remainder {
        let old: Vec<_> = self.old_failures().filter(|it| it.same_property).collect();
        let new = self.new_failures().map(|(_, new)| new);
        let new: Vec<_> = new.filter(|it| it.same_property).collect();
        let Some(first) = new.first() else { return Remainder::None };
        let plan_fails_as_before =
            self.trials[0].after.as_ref().is_some_and(Observed::reads_like_original);
        let lacked_by_all =
            |feature: &&Difference| new.iter().all(|it| it.missing.contains(feature));
        let mut remainder = Remainder::SameBug;
        for feature in first.missing.iter().filter(lacked_by_all).filter(|_| !plan_fails_as_before)
        {
            let with = old.iter().filter(|it| !it.missing.contains(feature)).count();
            // If failures did not become rarer, the edit has only changed how they look.
            if 2 * old.len().saturating_sub(new.len()) < with || 4 * with < old.len() {
                continue;
            }
            let share_without = 1.0 - with as f64 / (old.len() + 1) as f64;
            let coincidence = share_without.powi(new.len() as i32);
            if with > CATCHES_NEEDED && with < old.len() && coincidence <= COINCIDENCE_MAX {
                return Remainder::OtherBug(feature.clone());
            }
            remainder = Remainder::Doubtful;
        }
        remainder
    }

    fn tally(
        &self,
        side: impl Fn(&Trial) -> &Option<Observed>,
        is_counted: impl Fn(&Observed) -> bool,
    ) -> Tally {
        let variations = || self.trials[1..].iter().filter_map(|trial| side(trial).as_ref());
        let failures = || variations().filter(|it| it.run.failure.is_some());
        let failed = failures().filter(|it| is_counted(it)).count();
        Tally {
            plan_failed: side(&self.trials[0]).as_ref().is_some_and(|it| it.run.failure.is_some()),
            variations: variations().count(),
            failed,
            unrelated: failures().count() - failed,
        }
    }
}

/// Whether a symptom's counts on the two builds differ by more than luck would explain.
pub(super) fn has_become_common(old: usize, new: usize) -> bool {
    new > 2 * old + 3
}

fn count_failure_types<'a>(
    failures: impl Iterator<Item = &'a Observed>,
) -> BTreeMap<FailureType, usize> {
    let mut counts = BTreeMap::new();
    for failure_type in failures.filter_map(Observed::failure_type) {
        *counts.entry(failure_type).or_default() += 1;
    }
    counts
}
