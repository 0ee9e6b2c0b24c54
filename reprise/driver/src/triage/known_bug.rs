//! Tells whether a failure is due to a known bug, or to another that has the same symptom.
//!
//! A failure is put down to a known bug only if it has all that the bug needs: its wording, its
//! faults and its probes. A long run meets most kinds of fault by chance, so the test is also an
//! experiment: the plan is run again without each need. If the symptom is still there, that bug did
//! not cause it. This also shows a rare bug in a run in which the known one came first.
//!
//! The build on which a bug is studied may have a second bug already. So a failure under another
//! kind of fault widens what is known of it only on evidence that it is the same bug.
//! See journal/ignoring-a-bug.md.

use crate::runner::Run;
use crate::triage::failed_run::{are_probes_known, probes};
use crate::triage::fault_family::FaultFamily;
use crate::triage::parallel::run_all;
use crate::triage::shrink::is_runaway;
use crate::triage::vary::reroll;
use crate::triage::{FailureType, Oracle, ShrunkFailure, TriageError, Wording};
use reprise_plan::{Action, Catalog, Failure, FailureKind, Fault, FaultKind, Plan};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

/// A check that puts data in its words may have any number of wordings.
const WORDINGS_MAX: usize = 8;
/// Fewer passing runs may all miss a probe by chance.
const PASSING_MIN: usize = 8;
/// Another kind of fault is tried on so many plans, or for about a second's events.
const STAND_IN_PLANS: usize = 16;
const STAND_IN_LUCKS: u64 = 32;
const STAND_IN_EVENTS_MAX: u64 = 1_500_000;
/// Two kinds of fault lead to one bug if two bugs would so rarely fail under the same lucks.
const COINCIDENCE_MAX: f64 = 1e-5;

/// What every failure of one bug has, besides its symptom. It holds no plan, so it is small, and does
/// not depend on a build's schedule. By default nothing is known.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownBug {
    /// The ways in which it is reported. Empty if there are too many to go by.
    wordings: Vec<Wording>,
    /// It needs one of these faults, if there are any.
    faults: BTreeSet<FaultFamily>,
    /// It also needs each of these.
    #[serde(default)]
    special_faults: BTreeSet<FaultFamily>,
    /// The probes that it always reaches, and that a run without faults does not.
    probes: BTreeSet<String>,
    /// Whether someone chose the probes. Learnt ones may be incidental, so a failure may miss a few.
    /// It is not stored, since a goal lists its declarations anyway.
    #[serde(skip)]
    needs_every_probe: bool,
}

/// What [`KnownBug::examine`] makes of a plan.
#[derive(Debug)]
pub enum Likeness {
    /// It does not fail with the symptom.
    NotShown,
    /// Nothing tells its failure from the known bug's.
    Same(Box<Witness>),
    /// Too little is known of the bug to tell.
    Undecided(Box<Witness>),
    /// It shows another bug, as it is or with fewer faults. The text says what tells that from the
    /// known one, such as "it needs no network fault".
    Other(Box<Witness>, String),
}

/// A run that ends with a known bug's symptom.
#[derive(Clone, Debug)]
pub struct Witness {
    /// Its plan.
    pub plan: Plan,
    /// Its run.
    pub run: Run,
}

impl KnownBug {
    /// What a declaration says of a bug, which takes no run to learn: it needs the faults of its shrunk
    /// plan, and reaches these probes. Its wording is known only for the `failure` that the plan has.
    pub fn declared(plan: &Plan, failure: Option<&Failure>, probes: &[String]) -> KnownBug {
        let (faults, special_faults) = families(plan);
        let (wordings, probes) =
            (failure.map(Wording::of).into_iter().collect(), probes.iter().cloned().collect());
        KnownBug { wordings, faults, special_faults, probes, ..Default::default() }.into_declared()
    }

    /// Marks a bug as declared, which one that has been stored no longer shows.
    pub fn into_declared(self) -> KnownBug {
        KnownBug { needs_every_probe: !self.probes.is_empty(), ..self }
    }

    /// As [`KnownBug::learn`], but if the oracle is stopped, it goes by the finding's wording and faults.
    pub fn learn_while_allowed(
        oracle: &dyn Oracle,
        known: &ShrunkFailure,
    ) -> Result<KnownBug, TriageError> {
        match KnownBug::learn(oracle, known) {
            Err(TriageError::Stopped) => {
                Ok(KnownBug::declared(&known.plan, Some(&known.failure), &[]))
            }
            learnt => learnt,
        }
    }

    /// Runs a finding's plan and variations, to learn what its bug looks like on the oracle's build.
    pub fn learn(oracle: &dyn Oracle, known: &ShrunkFailure) -> Result<KnownBug, TriageError> {
        let (failure_type, catalog) = (FailureType::of(&known.failure), oracle.catalog());
        let mut bug = KnownBug::default();
        if !KnownBug::can_learn(&failure_type) {
            return Ok(bug);
        }
        let plans =
            Vec::from_iter([known.plan.clone()].into_iter().chain(known.variations.plans(catalog)));
        let runs = run_all(oracle, &plans)?.runs.into_iter().zip(plans);
        let (failing, mut passing): (Vec<_>, Vec<_>) = runs
            .filter_map(|(run, plan)| Some(Witness { plan, run: run? }))
            .partition(|it| has_symptom(&it.run, &failure_type));
        passing.retain(|it| it.run.failure.is_none());

        // A few runs have many probes in common by chance.
        let faultless = Plan { faults: Vec::new(), ..known.plan.clone() };
        if known.variations.is_decisive()
            && failing.len() > known.variations.failures_needed()
            && let Some(Some(usual)) = run_all(oracle, &[faultless])?.runs.pop()
            && are_probes_known(&usual)
        {
            let common = failing.iter().map(|it| probes(catalog, &it.run)).reduce(|a, b| &a & &b);
            bug.probes = common.unwrap_or_default();
            // If that run fails too, only enough passing ones can show which probes are the bug's.
            let needs_no_fault = has_symptom(&usual, &failure_type) && passing.len() >= PASSING_MIN;
            if !needs_no_fault {
                bug.probes = &bug.probes - &probes(catalog, &usual);
            }
            // Those that passing runs reach too belong to the faults, and would outvote the bug's own.
            let passing = Vec::from_iter(passing.iter().map(|it| probes(catalog, &it.run)));
            let is_telling = |probe: &String| {
                2 * passing.iter().filter(|it| it.contains(probe)).count() < passing.len()
            };
            if needs_no_fault {
                bug.probes.retain(|probe| passing.iter().all(|it| !it.contains(probe)));
            } else if bug.probes.iter().any(is_telling) {
                bug.probes.retain(is_telling);
            }
        }

        let failures = failing.iter().filter_map(|it| it.run.failure.as_ref());
        // The failure on record comes last, since a farm may have cut it short.
        for wording in failures.chain([&known.failure]).map(Wording::of) {
            if bug.wordings.iter().all(|it| it.differs_from(&wording)) {
                bug.wordings.push(wording);
            }
        }
        if bug.wordings.len() > WORDINGS_MAX {
            bug.wordings.clear();
        }

        (bug.faults, bug.special_faults) = families(&known.plan);
        if bug.does_without_plain_faults(oracle, &failing, &failure_type)? {
            bug.faults.clear();
        }
        let cut_off = Action::Partition { from: None, one_way: false, clients: false };
        for action in [Action::Crash, Action::Pause, cut_off] {
            let family = FaultFamily::of(action.kind());
            if !bug.faults.is_empty()
                && !bug.faults.contains(&family)
                && !known.plan.forbidden_faults.contains(&action.kind())
                && stands_in(&action, oracle, &failing, &failure_type)?
            {
                bug.faults.insert(family);
            }
        }
        Ok(bug)
    }

    /// A shrunk plan may keep a plain fault only for its timing. That is no need of the bug's if its
    /// special faults alone give a failure with the same wording and all the same probes.
    fn does_without_plain_faults(
        &self,
        oracle: &dyn Oracle,
        failing: &[Witness],
        failure_type: &FailureType,
    ) -> Result<bool, TriageError> {
        if self.faults.is_empty() || self.special_faults.is_empty() {
            return Ok(false);
        }
        let mut events = 0;
        for Witness { plan, .. } in failing.iter().take(STAND_IN_PLANS) {
            let mut plan = plan.clone();
            plan.faults.retain(|fault| !FaultFamily::of(fault.action.kind()).is_plain());
            let plans = Vec::from_iter((0..STAND_IN_LUCKS).map(|luck| reroll(&plan, luck)));
            for run in run_all(oracle, &plans)?.runs.iter().flatten() {
                if has_symptom(run, failure_type)
                    && run.failure.iter().all(|it| self.may_be_worded(&Wording::of(it)))
                    && self.probes.is_subset(&probes(oracle.catalog(), run))
                {
                    return Ok(true);
                }
                events += run.events;
            }
            if events >= STAND_IN_EVENTS_MAX {
                break;
            }
        }
        Ok(false)
    }

    /// Whether experiments can be made on such failures. They must repeat, and not take too long.
    pub fn can_learn(failure_type: &FailureType) -> bool {
        matches!(failure_type.kind, FailureKind::Violation | FailureKind::Crash)
            && !is_runaway(failure_type)
    }

    /// Compares a plan's failure with the `known` bugs that have its symptom. `run` makes a run, and
    /// is called once, and about once more for each need of theirs.
    pub fn examine<E>(
        known: &[&KnownBug],
        (plan, failure_type): (&Plan, &FailureType),
        catalog: &Catalog,
        mut run: impl FnMut(&Plan) -> Result<Run, E>,
    ) -> Result<Likeness, E> {
        let mut failing = |plan: Plan| {
            let run = run(&plan)?;
            Ok(has_symptom(&run, failure_type).then(|| Box::new(Witness { plan, run })))
        };
        // The run must end at the failure, or it would reach probes that came too late to matter.
        let mut plan = Plan { recorded: None, ..plan.clone() };
        plan.report.stop_ignoring(&failure_type.property, &failure_type.symptom);
        let Some(whole) = failing(plan)? else { return Ok(Likeness::NotShown) };
        let mut is_decided = known.iter().any(|bug| {
            bug.difference(catalog, &whole).is_none()
                && (bug.needs().next().is_some() || !bug.probes.is_empty())
        });

        let mut waiting = vec![whole.clone()];
        while let Some(witness) = waiting.pop() {
            let without = |families: &BTreeSet<FaultFamily>| {
                let mut plan = witness.plan.clone();
                plan.faults.retain(|fault| !FaultFamily::any_includes(families, fault));
                plan
            };
            let alike = known.iter().filter(|bug| bug.difference(catalog, &witness).is_none());
            if let Some(bug) = alike.min_by_key(|bug| bug.needs().count()) {
                for need in bug.needs() {
                    waiting.extend(failing(without(&need))?);
                }
            } else if witness.plan.faults.iter().any(|it| it.action.kind() == FaultKind::Buggify)
                && known.iter().any(|bug| bug.has_left_every_trace_in(catalog, &witness.run))
            {
                // A `buggify!` site can do a fault's work, as by sending a message twice.
                is_decided = false;
                waiting.extend(failing(without(&[FaultFamily::Buggify].into()))?);
            } else {
                let differences = known.iter().filter_map(|it| it.difference(catalog, &witness));
                let difference = listed(&BTreeSet::from_iter(differences), ", and ");
                return Ok(Likeness::Other(witness, difference));
            }
        }
        Ok(if is_decided { Likeness::Same(whole) } else { Likeness::Undecided(whole) })
    }

    /// It needs a fault from each of these sets.
    fn needs(&self) -> impl Iterator<Item = BTreeSet<FaultFamily>> {
        let special = self.special_faults.iter().map(|&family| [family].into());
        special.chain(Some(self.faults.clone()).filter(|it| !it.is_empty()))
    }

    /// Its probes that a run missed, if it missed too many. An edit may have removed a
    /// probe, and that says nothing.
    fn missed_probes(&self, catalog: &Catalog, run: &Run) -> Option<BTreeSet<String>> {
        let declared = catalog.probes.iter().map(|it| &it.name);
        let own = BTreeSet::from_iter(declared.filter(|it| self.probes.contains(*it)).cloned());
        let missed = &own - &probes(catalog, run);
        let allowed = if self.needs_every_probe { 0 } else { own.len() / 2 };
        // A declaration excuses only what is shown to have reached its probes.
        let can_miss = self.needs_every_probe || are_probes_known(run);
        (can_miss && missed.len() > allowed).then_some(missed)
    }

    /// Whether a failing run has its wording, and reaches all its probes, of which there are some.
    fn has_left_every_trace_in(&self, catalog: &Catalog, run: &Run) -> bool {
        run.failure.as_ref().is_some_and(|it| self.may_be_worded(&Wording::of(it)))
            && !self.probes.is_empty()
            && self.probes.is_subset(&probes(catalog, run))
    }

    fn may_be_worded(&self, wording: &Wording) -> bool {
        self.wordings.is_empty() || self.wordings.iter().any(|it| !it.differs_from(wording))
    }

    /// What shows that this bug did not cause a failure with its symptom, if anything does.
    fn difference(&self, catalog: &Catalog, Witness { plan, run }: &Witness) -> Option<String> {
        if !self.may_be_worded(&Wording::of(run.failure.as_ref()?)) {
            return Some("it is reported in other words".into());
        }
        let is_met = |need: &_| plan.faults.iter().any(|it| FaultFamily::any_includes(need, it));
        if let Some(need) = self.needs().find(|need| !is_met(need)) {
            return Some(format!("it needs no {}", listed(&need, " or ")));
        }
        let missed = self.missed_probes(catalog, run)?;
        Some(format!("it does not reach {}", listed(&missed, " or ")))
    }
}

/// Those of a plan's faults: the plain ones, and the others.
fn families(plan: &Plan) -> (BTreeSet<FaultFamily>, BTreeSet<FaultFamily>) {
    plan.faults.iter().map(|it| FaultFamily::of(it.action.kind())).partition(|it| it.is_plain())
}

/// Whether `action` leads to the same bug as the plain faults of some failing plans do, as it will
/// if the bug only needs a node to be out of reach.
///
/// That a plan fails with it proves nothing, since a second bug may cause that. But only the same bug
/// fails under the same lucks, and passes under the same lucks.
fn stands_in(
    action: &Action,
    oracle: &dyn Oracle,
    failing: &[Witness],
    failure_type: &FailureType,
) -> Result<bool, TriageError> {
    let mut events = 0;
    for Witness { plan, .. } in failing.iter().take(STAND_IN_PLANS) {
        let mut failures = |plan: &Plan| -> Result<Vec<bool>, TriageError> {
            let plans = Vec::from_iter((0..STAND_IN_LUCKS).map(|luck| reroll(plan, luck)));
            let runs = run_all(oracle, &plans)?.runs;
            events += runs.iter().flatten().map(|run| run.events).sum::<u64>();
            Ok(runs.iter().map(|it| it.iter().any(|it| has_symptom(it, failure_type))).collect())
        };
        let own = failures(plan)?;
        if coincidence(&own, &own) <= COINCIDENCE_MAX {
            let mut replaced = plan.clone();
            for fault in &mut replaced.faults {
                if FaultFamily::of(fault.action.kind()).is_plain() {
                    let timed =
                        Fault::timed(fault.at, fault.lasts, fault.target.clone(), action.clone());
                    *fault = Fault { on: fault.on.take(), ..timed };
                }
            }
            if coincidence(&own, &failures(&replaced)?) <= COINCIDENCE_MAX {
                return Ok(true);
            }
        }
        if events >= STAND_IN_EVENTS_MAX {
            break;
        }
    }
    Ok(false)
}

/// The chance that two unrelated lists would have so many failures in common, by Fisher's exact test.
fn coincidence(one: &[bool], other: &[bool]) -> f64 {
    let choose = |n: usize, k: usize| -> f64 {
        (0..k).map(|i| n.saturating_sub(i) as f64 / (i + 1) as f64).product()
    };
    let [first, second] = [one, other].map(|list| list.iter().filter(|&&it| it).count());
    let common = one.iter().zip(other).filter(|&(&a, &b)| a && b).count();
    let ways = |common| choose(first, common) * choose(one.len() - first, second - common);
    (common..=second).map(ways).sum::<f64>() / choose(one.len(), second)
}

/// What it is told by, such as "its wording; a restart; reaching boot.torn_record".
impl fmt::Display for KnownBug {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if self.wordings.is_empty() { "its symptom" } else { "its wording" })?;
        self.needs().try_for_each(|need| write!(f, "; a {}", listed(&need, " or ")))?;
        if !self.probes.is_empty() {
            write!(f, "; reaching {}", listed(&self.probes, ", "))?;
        }
        Ok(())
    }
}

fn listed(items: &BTreeSet<impl ToString>, separator: &str) -> String {
    Vec::from_iter(items.iter().map(ToString::to_string)).join(separator)
}

pub(super) fn has_symptom(run: &Run, failure_type: &FailureType) -> bool {
    run.failure.as_ref().is_some_and(|it| failure_type.covers(&FailureType::of(it)))
}

#[test]
fn failing_together_is_evidence_only_if_both_also_pass_together() {
    let lucks = |fails: fn(u32) -> bool| Vec::from_iter((0..32).map(fails));
    let [even, low, always] = [lucks(|it| it % 2 == 0), lucks(|it| it < 16), lucks(|_| true)];
    assert!(coincidence(&even, &even) < COINCIDENCE_MAX);
    for (one, other) in [(&even, &low), (&even, &always), (&always, &always)] {
        assert!(coincidence(one, other) > 0.5);
    }
}
