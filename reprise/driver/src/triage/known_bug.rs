//! A known bug is a filter, which gives a failing run its *receipt*: the reason why it does not count.
//!
//! Declarations, `--ignore` and the comparison with a base all make this one kind of record. It makes no
//! claim that two failures are one bug. It only says that a run has the symptom, the wording, the faults and
//! every probe that someone has seen printed, and accepted. See journal/receipts.md.

use crate::runner::Run;
use crate::triage::failed_run::{are_probes_known, probes};
use crate::triage::fault_family::FaultFamily;
use crate::triage::parallel::run_all;
use crate::triage::shrink::{is_growth, is_runaway};
use crate::triage::vary::at_other_times;
use crate::triage::{FailureType, Oracle, ShrunkFailure, TriageError, Wording};
use reprise_plan::{Catalog, Failure, FailureKind, Plan};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fmt;

/// A check that puts data in its words may have any number of wordings.
const WORDINGS_MAX: usize = 8;
/// Fewer failing runs have many probes in common by chance.
const FAILING_MIN: usize = 5;
/// Fewer passing runs may all miss a probe by chance.
const PASSING_MIN: usize = 8;

/// What a failure must have, besides the symptom, to be put down to a bug. It holds no plan, so it is small,
/// and does not depend on a build's schedule. By default it demands nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownBug {
    /// The ways in which it is reported. Empty if there are too many to go by.
    wordings: Vec<Wording>,
    /// It needs one of these faults, if there are any.
    faults: BTreeSet<FaultFamily>,
    /// It also needs each of these.
    #[serde(default)]
    special_faults: BTreeSet<FaultFamily>,
    /// It reaches each of these.
    probes: BTreeSet<String>,
}

/// Why a known bug gives a failure no receipt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// The failure differs from the bug. The text says how, such as "it needs no network fault".
    Differs(String),
    /// It has the bug's words, but nothing else is known of the bug, and many bugs can share those.
    OnlyWords,
}

/// What [`KnownBug::examine`] makes of a failure.
#[derive(Debug)]
pub enum Likeness {
    /// It has the receipt of the known bug at this place in the list.
    Excused(usize),
    /// It has none, since it matches a known bug in [words alone](Refusal::OnlyWords).
    Undecided,
    /// It has none, or the same plan with fewer faults has none. This is that run, and how it differs.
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

impl Witness {
    /// Runs a plan, and gives the result if it has this symptom. The run ends there even if the plan ignores
    /// the symptom, or it would reach probes that came too late to matter.
    pub fn find<E>(
        plan: &Plan,
        failure_type: &FailureType,
        run: impl FnOnce(&Plan) -> Result<Run, E>,
    ) -> Result<Option<Witness>, E> {
        let plan = ending_at(plan, failure_type);
        let run = run(&plan)?;
        Ok(has_symptom(&run, failure_type).then_some(Witness { plan, run }))
    }

    /// How it failed.
    pub fn failure(&self) -> &Failure {
        self.run.failure.as_ref().expect("a witness has failed")
    }
}

impl KnownBug {
    /// A bug that needs the faults of a shrunk plan, and reaches these probes. Its wording is known only for
    /// the `failure` that the plan has.
    pub fn declared(plan: &Plan, failure: Option<&Failure>, probes: &[String]) -> KnownBug {
        let families = plan.faults.iter().map(|fault| FaultFamily::of(fault.action.kind()));
        let (faults, special_faults) = families.partition(|family| family.is_plain());
        KnownBug {
            wordings: failure.map(Wording::of).into_iter().collect(),
            faults,
            special_faults,
            probes: probes.iter().cloned().collect(),
        }
    }

    /// Runs a finding's plan and variations, to see what its failures have in common on the oracle's build.
    pub fn learn(oracle: &dyn Oracle, known: &ShrunkFailure) -> Result<KnownBug, TriageError> {
        let failure_type = FailureType::of(&known.failure);
        let catalog = oracle.catalog();
        let mut sample = Sample::default();
        if KnownBug::can_learn(&failure_type) {
            let mut plans = vec![known.plan.clone()];
            plans.extend(known.variations.plans(catalog).chain(at_other_times(&known.plan)));
            for run in run_all(oracle, &plans)?.runs.iter().flatten() {
                sample.add(catalog, run, has_symptom(run, &failure_type));
            }
            sample.run_without_faults(oracle, known)?;
        }
        Ok(sample.known_bug(known))
    }

    /// Whether such failures can be shrunk and varied. They must repeat, and not take too long.
    pub fn can_learn(failure_type: &FailureType) -> bool {
        matches!(failure_type.kind, FailureKind::Violation | FailureKind::Crash)
            && !is_runaway(failure_type)
    }

    /// Whether a failure with its symptom has its receipt. Nothing else excuses a failure by its looks. This
    /// reads one run, makes none, and learns nothing.
    pub fn receipt(&self, catalog: &Catalog, plan: &Plan, run: &Run) -> Result<(), Refusal> {
        let failure = run.failure.as_ref().expect("only a failure needs a receipt");
        if !self.may_be_worded(&Wording::of(failure)) {
            return Err(Refusal::Differs("it is reported in other words".into()));
        }
        let is_met = |need: &BTreeSet<FaultFamily>| {
            plan.faults.iter().any(|fault| FaultFamily::any_includes(need, fault))
        };
        if let Some(need) = self.needs().find(|need| !is_met(need)) {
            return Err(Refusal::Differs(format!("it needs no {}", listed(&need, " or "))));
        }
        let missed = &self.probes - &probes(catalog, run);
        if !missed.is_empty() {
            return Err(Refusal::Differs(format!("it does not reach {}", listed(&missed, " or "))));
        }
        match self.is_only_words(&FailureType::of(failure)) {
            true => Err(Refusal::OnlyWords),
            false => Ok(()),
        }
    }

    /// Whether it has neither a fault nor a probe, and its symptom names no place in the code.
    pub fn is_only_words(&self, failure_type: &FailureType) -> bool {
        let names_a_place = match failure_type.kind {
            FailureKind::Violation | FailureKind::Nondeterminism => false,
            FailureKind::Crash | FailureKind::Hang => !is_growth(failure_type),
            // Such a run has no bug to mistake for another.
            FailureKind::Unsupported => true,
        };
        !names_a_place && self.needs().next().is_none() && self.probes.is_empty()
    }

    /// Looks for a failure's receipt among the `known` bugs that have its symptom.
    ///
    /// A long run meets most kinds of fault by chance. So `run` makes it again without each fault that the
    /// bug needs, and if the symptom is still there, that failure needs a receipt too. This also shows a rare
    /// bug in a run in which the known one came first.
    pub fn examine<E>(
        known: &[&KnownBug],
        whole: &Witness,
        catalog: &Catalog,
        mut run: impl FnMut(&Plan) -> Result<Run, E>,
    ) -> Result<Likeness, E> {
        let failure_type = FailureType::of(whole.failure());
        let mut likeness = None;
        let mut waiting = vec![whole.clone()];
        while let Some(mut witness) = waiting.pop() {
            let answers = known.iter().map(|bug| bug.receipt(catalog, &witness.plan, &witness.run));
            let answers = Vec::from_iter(answers);
            let granting = (0..known.len()).filter(|&place| answers[place].is_ok());
            if let Some(place) = granting.min_by_key(|&place| known[place].needs().count()) {
                likeness.get_or_insert(Likeness::Excused(place));
                for plan in known[place].without_each_need(&witness.plan) {
                    waiting.extend(Witness::find(&plan, &failure_type, &mut run)?);
                }
            } else if answers.contains(&Err(Refusal::OnlyWords)) {
                likeness = Some(Likeness::Undecided);
            } else {
                let differences = answers.into_iter().filter_map(|answer| match answer {
                    Err(Refusal::Differs(difference)) => Some(difference),
                    _ => None,
                });
                let difference = listed(&differences.collect(), ", and ");
                known.iter().for_each(|bug| bug.keep_unlike(&mut witness.plan));
                return Ok(Likeness::Other(Box::new(witness), difference));
            }
        }
        Ok(likeness.expect("the whole run was looked at"))
    }

    /// The plan, once for each fault that the bug needs, without all that could do that fault's work.
    pub(super) fn without_each_need(&self, plan: &Plan) -> impl Iterator<Item = Plan> {
        self.needs().map(|need| {
            let mut lesser = plan.clone();
            lesser.faults.retain(|fault| !FaultFamily::any_includes(&need, fault));
            lesser
        })
    }

    /// Keeps a shrinker from putting in a fault that the bug needs, and that this plan does without. The result
    /// would show the bug that is known already, and ignoring that too would excuse nothing more.
    fn keep_unlike(&self, plan: &mut Plan) {
        for need in self.needs() {
            if !plan.faults.iter().any(|fault| FaultFamily::any_includes(&need, fault)) {
                let kinds = Plan::PLAIN_FAULTS
                    .into_iter()
                    .filter(|&kind| need.contains(&FaultFamily::of(kind)));
                let kinds =
                    Vec::from_iter(kinds.filter(|kind| !plan.forbidden_faults.contains(kind)));
                plan.forbidden_faults.extend(kinds);
            }
        }
    }

    pub(super) fn probes(&self) -> &BTreeSet<String> {
        &self.probes
    }

    /// Whether a run reached each of its probes.
    pub fn has_probes_in(&self, catalog: &Catalog, run: &Run) -> bool {
        self.probes.is_subset(&probes(catalog, run))
    }

    /// Drops the probes that one more of its failures misses, and takes that one's wording too.
    pub(super) fn widen_to(&mut self, catalog: &Catalog, witness: &Witness) {
        self.probes = &self.probes & &probes(catalog, &witness.run);
        let wording = Wording::of(witness.failure());
        if !self.may_be_worded(&wording) {
            self.wordings.push(wording);
        }
    }

    /// It needs a fault from each of these sets.
    fn needs(&self) -> impl Iterator<Item = BTreeSet<FaultFamily>> {
        let special = self.special_faults.iter().map(|&family| [family].into());
        special.chain(Some(self.faults.clone()).filter(|plain| !plain.is_empty()))
    }

    fn may_be_worded(&self, wording: &Wording) -> bool {
        self.wordings.is_empty() || self.wordings.iter().any(|own| !own.differs_from(wording))
    }
}

/// The probes and words of some runs near one plan.
#[derive(Clone, Default)]
pub(super) struct Sample {
    wordings: Vec<Wording>,
    failing: Vec<BTreeSet<String>>,
    passing: Vec<BTreeSet<String>>,
    /// The probes of the plan without its faults, and whether that has the symptom too.
    faultless: Option<(BTreeSet<String>, bool)>,
}

impl Sample {
    /// Adds a run. One that fails in another way says nothing.
    pub fn add(&mut self, catalog: &Catalog, run: &Run, has_the_symptom: bool) {
        match &run.failure {
            Some(failure) if has_the_symptom => {
                self.failing.push(probes(catalog, run));
                self.wordings.push(Wording::of(failure));
            }
            Some(_) => {}
            None => self.passing.push(probes(catalog, run)),
        }
    }

    /// Finds which probes take no fault to reach.
    pub fn run_without_faults(
        &mut self,
        oracle: &dyn Oracle,
        known: &ShrunkFailure,
    ) -> Result<(), TriageError> {
        let plan = Plan { faults: Vec::new(), recorded: None, ..known.plan.clone() };
        let run = run_all(oracle, &[plan])?.runs.pop().flatten().filter(are_probes_known);
        let failure_type = FailureType::of(&known.failure);
        self.faultless =
            run.map(|run| (probes(oracle.catalog(), &run), has_symptom(&run, &failure_type)));
        Ok(())
    }

    /// Whether it takes no fault to reach this probe.
    pub fn is_usual(&self, probe: &String) -> bool {
        self.faultless.as_ref().is_some_and(|(usual, _)| usual.contains(probe))
    }

    /// The bug that needs the plan's faults, and has what these failures have in common.
    pub fn known_bug(&self, known: &ShrunkFailure) -> KnownBug {
        let mut bug = KnownBug::declared(&known.plan, None, &[]);
        // The failure on record comes last, since a farm may have cut it short.
        for wording in self.wordings.iter().chain([&Wording::of(&known.failure)]) {
            if bug.wordings.iter().all(|other| other.differs_from(wording)) {
                bug.wordings.push(wording.clone());
            }
        }
        if bug.wordings.len() > WORDINGS_MAX {
            bug.wordings.clear();
        }
        bug.probes = self.signs();
        bug
    }

    /// Of the probes that every failure reaches, those that the fewest passing runs do.
    fn signs(&self) -> BTreeSet<String> {
        let Some((usual, needs_no_fault)) = &self.faultless else { return BTreeSet::new() };
        if self.failing.len() < FAILING_MIN {
            return BTreeSet::new();
        }
        let mut signs = self.failing.iter().cloned().reduce(|a, b| &a & &b).unwrap_or_default();
        let passes = |probe: &String| self.passing.iter().filter(|run| run.contains(probe)).count();
        if *needs_no_fault && self.passing.len() >= PASSING_MIN {
            signs.retain(|probe| passes(probe) == 0);
            return signs;
        }
        signs = &signs - usual;
        // The others belong to the faults, and the bug may well do without them.
        let fewest = signs.iter().map(passes).min();
        signs.retain(|probe| Some(passes(probe)) == fewest);
        signs
    }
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

/// The plan, made to report this symptom.
pub(super) fn ending_at(plan: &Plan, failure_type: &FailureType) -> Plan {
    let mut plan = Plan { recorded: None, ..plan.clone() };
    plan.report.stop_ignoring(&failure_type.property, &failure_type.symptom);
    plan
}

pub(super) fn has_symptom(run: &Run, failure_type: &FailureType) -> bool {
    run.failure.as_ref().is_some_and(|failure| failure_type.covers(&FailureType::of(failure)))
}
