//! What a failure needs, found by experiment on its shrunk plan.

use crate::incident::Incident;
use crate::parallel::run_all;
use crate::shrink::is_runaway;
use crate::vary::vary;
use crate::{Class, Marks, Oracle, Shrunk, TriageError, shrink};
use reprise_plan::{Action, Failure, Plan};
use reprise_runner::Run;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

const VARIATIONS: u64 = 32;
/// The variations of each lesser plan in which another symptom must not show.
const CONTROLS: u64 = 24;
const FAULTS_MAX: usize = 8;

/// A shrunk failure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The shrunk plan.
    pub plan: Plan,
    /// How it fails.
    pub failure: Failure,
    /// What that failure needs.
    pub cause: Cause,
    /// How variations of the plan ended.
    #[serde(default)]
    pub variations: Variations,
    /// The marks of its run.
    #[serde(default)]
    pub marks: Marks,
    /// The number of faults before shrinking.
    pub faults_before: usize,
    /// Whether the failure was seen to vanish without any one of the remaining faults.
    pub minimal: bool,
    /// The CPU time that this took.
    pub cpu: Duration,
}

/// How variations of a shrunk plan ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variations {
    /// How many were run.
    pub tried: usize,
    /// How many failed in each way.
    pub failed: Vec<(Class, usize)>,
}

/// What the failures of one bug have in common. It holds only names, and so outlasts builds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// The ways in which it fails.
    pub classes: BTreeSet<Class>,
    /// The probes that every failing run hit, and that a run without faults does not.
    pub probes: BTreeSet<String>,
    /// The kinds of fault that it needed.
    pub faults: BTreeSet<String>,
}

impl Cause {
    /// Its probes and kinds of fault.
    pub(crate) fn needs(&self) -> impl Iterator<Item = &String> {
        self.probes.iter().chain(&self.faults)
    }
}

/// Shrinks a failing plan, and works out its cause. If the oracle is stopped midway, the result
/// is what is known so far.
pub fn examine(oracle: &dyn Oracle, plan: &Plan) -> Result<Sample, TriageError> {
    let shrunk = shrink(oracle, plan)?;
    let mut lab =
        Lab { oracle, cpu: shrunk.cpu, variations: Variations::default(), marks: Marks::default() };
    let mut cause = Cause {
        classes: [Class::of(&shrunk.failure)].into(),
        probes: BTreeSet::new(),
        faults: shrunk.plan.faults.iter().map(|fault| kind(&fault.action)).collect(),
    };
    match lab.experiment(&shrunk, &mut cause) {
        Ok(()) | Err(TriageError::Stopped) => {}
        Err(error) => return Err(error),
    }
    Ok(Sample {
        cause,
        variations: lab.variations,
        marks: lab.marks,
        faults_before: plan.faults.len(),
        minimal: shrunk.minimal,
        cpu: lab.cpu,
        plan: shrunk.plan,
        failure: shrunk.failure,
    })
}

struct Lab<'a> {
    oracle: &'a dyn Oracle,
    cpu: Duration,
    variations: Variations,
    marks: Marks,
}

impl Lab<'_> {
    fn experiment(&mut self, shrunk: &Shrunk, cause: &mut Cause) -> Result<(), TriageError> {
        let (plan, own) = (&shrunk.sturdy, Class::of(&shrunk.failure));
        // Each such run takes many seconds, and does not live to tell its probes.
        if is_runaway(&own) {
            return Ok(());
        }
        let mut runs = self.run(&[
            Plan { faults: Vec::new(), ..plan.clone() },
            shrunk.plan.clone(),
            plan.clone(),
        ])?;
        let ordinary = self.probes(&runs.remove(0));
        let catalog = self.oracle.catalog();
        self.marks = Incident::of(&runs[0]).map(|it| Marks::of(catalog, it)).unwrap_or_default();
        // A plan that would not shrink is too costly to vary, and too cluttered to learn from.
        if plan.faults.len() <= FAULTS_MAX {
            let varied = self.vary(plan, 0..VARIATIONS)?;
            let mut failed = BTreeMap::new();
            for incident in varied.iter().filter_map(Incident::of) {
                *failed.entry(incident.class()).or_default() += 1;
            }
            self.variations = Variations { tried: varied.len(), failed: Vec::from_iter(failed) };
            runs.extend(varied);
        }
        let mut by_class = BTreeMap::<Class, Vec<BTreeSet<String>>>::new();
        for incident in runs.iter().filter_map(Incident::of) {
            by_class.entry(incident.class()).or_default().push(self.probes(incident.run));
        }
        let own_runs = by_class.remove(&own).unwrap_or_default();
        let recurs = own_runs.len() > 2;
        let always = own_runs.into_iter().reduce(|all, more| &all & &more).unwrap_or_default();
        cause.probes = &always - &ordinary;

        // Another symptom is taken for the same bug's if it comes by the same road, and if it too
        // needs all of the plan. A commoner bug that the plan merely wakes will make do with less.
        by_class.retain(|_, runs| recurs && runs.iter().any(|hit| hit.is_superset(&cause.probes)));
        for lesser in lesser_plans(plan) {
            if !by_class.is_empty() {
                for incident in self.vary(&lesser, 0..CONTROLS)?.iter().filter_map(Incident::of) {
                    by_class.remove(&incident.class());
                }
            }
        }
        cause.classes.extend(by_class.into_keys());
        Ok(())
    }

    fn run(&mut self, plans: &[Plan]) -> Result<Vec<Run>, TriageError> {
        let batch = run_all(self.oracle, plans)?;
        self.cpu += batch.cpu;
        Ok(batch.runs.into_iter().flatten().collect())
    }

    fn vary(&mut self, plan: &Plan, numbers: Range<u64>) -> Result<Vec<Run>, TriageError> {
        self.run(&numbers.map(|n| vary(plan, self.oracle.catalog(), n)).collect::<Vec<_>>())
    }

    fn probes(&self, run: &Run) -> BTreeSet<String> {
        let hits = run.outcome.iter().flat_map(|outcome| &outcome.probe_hits);
        let probes = self.oracle.catalog().probes.iter().zip(hits);
        probes.filter(|(_, hits)| **hits > 0).map(|(probe, _)| probe.name.clone()).collect()
    }
}

/// The plan without each of its faults.
fn lesser_plans(plan: &Plan) -> impl Iterator<Item = Plan> {
    (0..plan.faults.len()).map(|index| {
        let mut lesser = plan.clone();
        lesser.faults.remove(index);
        lesser
    })
}

fn kind(action: &Action) -> String {
    match action {
        Action::Buggify { site, .. } => format!("buggify:{site}"),
        _ => action.kind().into(),
    }
}
