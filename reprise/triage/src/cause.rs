//! What a failure needs, found by experiment on its shrunk plan.

use crate::incident::{Incident, probes};
use crate::parallel::run_all;
use crate::shrink::is_runaway;
use crate::variations::Neighbours;
use crate::{Class, Marks, Oracle, Shrunk, TriageError, Variations, Wording, shrink};
use reprise_plan::{Action, Failure, Plan};
use reprise_runner::Run;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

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

/// What the failures of one bug have in common. It holds only names, and so outlasts builds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cause {
    /// The ways in which it fails.
    pub classes: BTreeSet<Class>,
    /// The words in which each was reported, where that is known.
    #[serde(default)]
    pub wordings: BTreeSet<(Class, Wording)>,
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
        wordings: [(Class::of(&shrunk.failure), Wording::of(&shrunk.failure))].into(),
        probes: BTreeSet::new(),
        faults: shrunk.plan.faults.iter().map(|fault| kind(&fault.action)).collect(),
    };
    match lab.experiment(plan, &shrunk, &mut cause) {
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
    fn experiment(
        &mut self,
        whole: &Plan,
        shrunk: &Shrunk,
        cause: &mut Cause,
    ) -> Result<(), TriageError> {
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
        let ordinary = probes(self.oracle.catalog(), &runs.remove(0));
        let catalog = self.oracle.catalog();
        self.marks = Incident::of(&runs[0]).map(|it| Marks::of(catalog, it)).unwrap_or_default();
        // A plan that would not shrink is too costly to vary, and too cluttered to learn from.
        if let Some(run) = runs.last().filter(|_| plan.faults.len() <= FAULTS_MAX) {
            let neighbours = Neighbours::of(self.oracle, plan, run)?;
            self.cpu += neighbours.cpu;
            self.variations = neighbours.tally(plan, whole);
            runs.extend(neighbours.runs);
        }
        let alike = runs.iter().filter_map(Incident::of).filter(|it| it.class() == own);
        let always =
            alike.map(|it| probes(self.oracle.catalog(), it.run)).reduce(|all, more| &all & &more);
        cause.probes = &always.unwrap_or_default() - &ordinary;
        Ok(())
    }

    fn run(&mut self, plans: &[Plan]) -> Result<Vec<Run>, TriageError> {
        let batch = run_all(self.oracle, plans)?;
        self.cpu += batch.cpu;
        Ok(batch.runs.into_iter().flatten().collect())
    }
}

fn kind(action: &Action) -> String {
    match action {
        Action::Buggify { site, .. } => format!("buggify:{site}"),
        _ => action.kind().into(),
    }
}
