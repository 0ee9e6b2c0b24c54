//! What a failure needs, found by experiment on its shrunk plan.

use crate::incident::Incident;
use crate::parallel::run_all;
use crate::vary::vary;
use crate::{Class, Oracle, TriageError, shrink};
use reprise_plan::{Action, Failure, Plan};
use reprise_runner::Run;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::Duration;

const VARIATIONS: u64 = 24;

/// A shrunk failure.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    /// The shrunk plan.
    pub plan: Plan,
    /// How it fails.
    pub failure: Failure,
    /// What that failure needs.
    pub cause: Cause,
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
    /// The ways in which it was seen to fail.
    pub classes: BTreeSet<Class>,
    /// The probes that every failing run hit, and that a run without faults does not.
    pub probes: BTreeSet<String>,
    /// The kinds of fault that it needed.
    pub faults: BTreeSet<String>,
}

/// Shrinks a failing plan, and works out its cause.
pub fn examine(oracle: &dyn Oracle, plan: &Plan) -> Result<Sample, TriageError> {
    let shrunk = shrink(oracle, plan)?;
    let catalog = oracle.catalog();
    let faultless = Plan { faults: Vec::new(), ..shrunk.sturdy.clone() };
    let mut plans = vec![faultless, shrunk.plan.clone(), shrunk.sturdy.clone()];
    plans.extend((0..VARIATIONS).map(|number| vary(&shrunk.sturdy, catalog, number)));
    let batch = run_all(oracle, &plans)?;
    let hit = |run: &Run| -> BTreeSet<String> {
        let hits = run.outcome.iter().flat_map(|outcome| &outcome.probe_hits);
        let probes = catalog.probes.iter().zip(hits);
        probes.filter(|(_, hits)| **hits > 0).map(|(probe, _)| probe.name.clone()).collect()
    };
    let incidents: Vec<_> = batch.runs[1..].iter().flatten().filter_map(Incident::of).collect();
    let class = Class::of(&shrunk.failure);
    let ordinary = batch.runs[0].as_ref().map(hit).unwrap_or_default();
    let alike = incidents.iter().filter(|it| it.class() == class).map(|it| hit(it.run));
    let always = alike.reduce(|all, more| &all & &more).unwrap_or_default();
    let cause = Cause {
        classes: incidents.iter().map(Incident::class).chain([class.clone()]).collect(),
        probes: &always - &ordinary,
        faults: shrunk.plan.faults.iter().map(|fault| kind(&fault.action)).collect(),
    };
    Ok(Sample {
        cause,
        faults_before: plan.faults.len(),
        minimal: shrunk.minimal,
        cpu: shrunk.cpu + batch.cpu,
        plan: shrunk.plan,
        failure: shrunk.failure,
    })
}

fn kind(action: &Action) -> String {
    match action {
        Action::Buggify { site, .. } => format!("buggify:{site}"),
        _ => action.kind().into(),
    }
}
