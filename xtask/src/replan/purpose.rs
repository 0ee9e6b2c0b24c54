//! What each kind of saved plan is kept for, and what a plan that replaces it must still do.

use anyhow::{Context, Result, bail};
use reprise_driver::runner::Run;
use reprise_driver::triage::{Oracle, probes, run_lucks};
use reprise_plan::{Catalog, DeclaredBug, Expected, Plan};
use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;

/// A control experiment is made under so many lucks.
const CONTROL_LUCKS: u64 = 8;

pub enum Purpose<'a> {
    /// It shows a bug that the system declares.
    Declared(DeclaredBug),
    /// It shows the open bug that it names, and none of the `lookalikes`.
    Open { expected: Expected, lookalikes: Vec<DeclaredBug> },
    /// It passes, and reaches the probes that it names.
    Regression(Expected),
    /// With a zoo's patch it breaks one of these properties, and shows none of the `lookalikes`. On
    /// the clean build it passes.
    Proof { breaks: Vec<String>, lookalikes: Vec<DeclaredBug>, clean: &'a dyn Oracle },
}

impl<'a> Purpose<'a> {
    /// The purpose of a plan that has no patch.
    pub fn of(plan: &Plan, oracle: &dyn Oracle) -> Result<Purpose<'a>> {
        let catalog = oracle.catalog();
        let is_its = |bug: &&DeclaredBug| Plan::from_json(&bug.plan).is_ok_and(|own| own == *plan);
        if let Some(bug) = catalog.known_bugs.iter().find(is_its) {
            return Ok(Purpose::Declared(bug.clone()));
        }
        let expected = plan.expected.clone();
        if let Some(probe) = expected.probes.iter().find(|name| !catalog.has_probe(name)) {
            let others = suggested_probes(plan, oracle)?;
            bail!("it expects the probe `{probe}`, which the system lacks; it reaches {others}");
        }
        if !expected.property.is_empty() {
            return Ok(Purpose::Open { expected, lookalikes: lookalikes(plan, catalog) });
        }
        if expected.probes.is_empty() {
            let reached = suggested_probes(plan, oracle)?;
            bail!("it names no probe under `expected`; it reaches {reached}");
        }
        Ok(Purpose::Regression(expected))
    }

    /// The purpose of the plan beside a zoo's patch.
    pub fn of_proof(plan: &Plan, patch: &Path, clean: &'a dyn Oracle) -> Result<Purpose<'a>> {
        let text = std::fs::read_to_string(patch)?;
        let header = text.lines().find_map(|line| line.strip_prefix("Breaks:"));
        let breaks = header.context("its patch has no line `Breaks: ...`")?.split(',');
        let breaks = breaks.map(|name| name.trim().into()).collect();
        Ok(Purpose::Proof { breaks, lookalikes: lookalikes(plan, clean.catalog()), clean })
    }

    /// Whether a run on a build with this catalog shows what the plan is kept for.
    pub fn is_shown_by(&self, catalog: &Catalog, run: &Run) -> bool {
        let reached = probes(catalog, run);
        let reaches = |names: &[String]| names.iter().all(|name| reached.contains(name));
        let failure = run.failure.as_ref();
        let shows = |bug: &DeclaredBug| {
            failure.is_some_and(|failure| bug.has_symptom_of(failure)) && reaches(&bug.probes)
        };
        let is_as = |expected: &Expected| expected.ends_with(failure) && reaches(&expected.probes);
        match self {
            Purpose::Declared(bug) => shows(bug),
            Purpose::Open { expected, lookalikes } => {
                is_as(expected) && !lookalikes.iter().any(shows)
            }
            Purpose::Regression(expected) => is_as(expected),
            Purpose::Proof { breaks, lookalikes, .. } => {
                failure.is_some_and(|failure| breaks.contains(&failure.property))
                    && !lookalikes.iter().any(shows)
            }
        }
    }

    /// A regression that fails has caught a bug, which rewriting it would hide.
    pub fn refuse_failures(&self, runs: &[Run]) -> Result<()> {
        let failure = runs.iter().find_map(|run| run.failure.as_ref());
        if let (Purpose::Regression(_), Some(failure)) = (self, failure) {
            bail!("it fails with {} ({}): {}", failure.property, failure.symptom, failure.summary);
        }
        Ok(())
    }

    /// Whether a variation may replace the saved plan. It has more load, and longer faults, so it
    /// could fail for a reason of its own.
    pub fn admits(&self, oracle: &dyn Oracle, variation: &Plan) -> Result<bool> {
        let passes = |oracle, plan| -> Result<bool> {
            Ok(run_lucks(oracle, plan, 0..CONTROL_LUCKS)?.iter().all(|run| run.failure.is_none()))
        };
        let faultless = Plan { faults: Vec::new(), ..variation.clone() };
        match self {
            Purpose::Declared(_) | Purpose::Open { .. } if variation.faults.is_empty() => Ok(true),
            Purpose::Declared(bug) => {
                // A hunt trusts a declaration only if the faults are what leads to its probes.
                let runs = run_lucks(oracle, &faultless, 0..CONTROL_LUCKS)?;
                Ok(runs.iter().all(|run| {
                    let reached = probes(oracle.catalog(), run);
                    run.failure.is_none() && bug.probes.iter().all(|name| !reached.contains(name))
                }))
            }
            Purpose::Open { .. } => passes(oracle, &faultless),
            Purpose::Regression(_) => passes(oracle, variation),
            Purpose::Proof { clean, .. } => passes(*clean, variation),
        }
    }
}

impl fmt::Display for Purpose<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Purpose::Declared(_) => write!(f, "it shows its declared bug"),
            Purpose::Open { expected: Expected { property, symptom, .. }, .. } => {
                write!(f, "it fails with {property} ({symptom})")
            }
            Purpose::Regression(expected) => write!(f, "it reaches {}", expected.probes.join(", ")),
            Purpose::Proof { .. } => write!(f, "it shows its patch's bug"),
        }
    }
}

/// The declared bugs that a search near `plan` could drift to, since it has all their kinds of fault.
fn lookalikes(plan: &Plan, catalog: &Catalog) -> Vec<DeclaredBug> {
    let kinds = |plan: &Plan| BTreeSet::from_iter(plan.faults.iter().map(|it| it.action.kind()));
    let is_within = |bug: &&DeclaredBug| {
        Plan::from_json(&bug.plan).is_ok_and(|own| kinds(&own).is_subset(&kinds(plan)))
    };
    catalog.known_bugs.iter().filter(is_within).cloned().collect()
}

/// The probes that could mark a plan's situation, each with the number of lucks that reach it. They
/// are those that it does not reach without its faults, unless there are none.
fn suggested_probes(plan: &Plan, oracle: &dyn Oracle) -> Result<String> {
    let reached = |plan: &Plan| -> Result<Vec<BTreeSet<String>>> {
        let runs = run_lucks(oracle, plan, 0..CONTROL_LUCKS)?;
        Ok(runs.iter().map(|run| probes(oracle.catalog(), run)).collect())
    };
    let by_luck = reached(plan)?;
    let all: BTreeSet<_> = by_luck.iter().flatten().cloned().collect();
    let faultless = reached(&Plan { faults: Vec::new(), ..plan.clone() })?;
    let own = &all - &faultless.into_iter().flatten().collect();
    let counted = if own.is_empty() { &all } else { &own }.iter().map(|name| {
        let lucks = by_luck.iter().filter(|reached| reached.contains(name)).count();
        format!("{name} ({lucks}/{CONTROL_LUCKS})")
    });
    Ok(counted.collect::<Vec<_>>().join(", "))
}
