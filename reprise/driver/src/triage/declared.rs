//! Holds a bug's declaration against a build, before a hunt lets it excuse any failure.
//!
//! A violation's symptom says what went wrong, and not why, so many bugs can share it. Its declaration
//! must therefore name a probe that marks the cause. See journal/evidence-for-declared-bugs.md.

use crate::runner::Run;
use crate::triage::analyse::reproduce;
use crate::triage::failed_run::probes;
use crate::triage::parallel::run_all;
use crate::triage::vary::{at_other_times, vary};
use crate::triage::{Change, FailureType, KnownBug, Oracle, TriageError};
use reprise_plan::{Catalog, DeclaredBug, FailureKind, IgnoredSymptom, Plan};

/// So many variations of a plan show which probes its failures have in common.
const VARIATIONS: u64 = 32;

/// What becomes of a declaration on one build.
#[derive(Debug)]
pub enum Standing {
    /// The build has the bug. This is how to know it, under each of its symptoms.
    Shown(Vec<(FailureType, KnownBug)>),
    /// It excuses nothing on this build, for this reason.
    NotShown(String),
    /// It is wrong as written. The text follows "the declared bug".
    Refused(String),
}

impl Standing {
    /// Runs a declaration's `plan`, with its faults and without. It may name no probe only for a crash,
    /// whose symptom is its place in the code, or for `executables`, which may be someone else's.
    /// A violation of those then needs the probes that its plan's failures show to be its signs.
    pub fn of(
        oracle: &dyn Oracle,
        declared: &DeclaredBug,
        plan: Plan,
        executables: bool,
    ) -> Result<Standing, TriageError> {
        let (DeclaredBug { property, symptom, probes: own, .. }, catalog) =
            (declared, oracle.catalog());
        if let Some(probe) = own.iter().find(|own| catalog.probes.iter().all(|it| it.name != **own))
        {
            return Ok(Standing::Refused(format!(
                "names the probe `{probe}`, which the system lacks"
            )));
        }

        let plan = plan_to_run(catalog, declared, plan);
        let is_its = |run: &Run| shows(catalog, declared, run);
        let Some(witness) = reproduce(oracle, &plan, is_its)? else {
            let reaching = if own.is_empty() { "" } else { " and reaches its probes" };
            return Ok(Standing::NotShown(format!(
                "neither its plan nor a variation shows {property} ({symptom}){reaching}"
            )));
        };
        let failure = witness.failure().clone();

        if own.is_empty() && failure.kind == FailureKind::Violation && !executables {
            return Ok(Standing::Refused(
                "names no probe, so it would excuse any bug with its symptom; put a `sometimes!` \
                 at a sign of its cause that its plan reaches only with its faults, and list that in \
                 `probes`"
                    .into(),
            ));
        }
        if !own.is_empty() && !plan.faults.is_empty() {
            let usual = oracle.run(&Plan { faults: Vec::new(), ..plan.clone() })?;
            let reached = probes(catalog, &usual);
            if let Some(probe) = own.iter().find(|it| reached.contains(*it) && !is_its(&usual)) {
                return Ok(Standing::NotShown(format!(
                    "`{probe}` is no sign of it, since its plan reaches that without the faults too"
                )));
            }
        }

        let own = &match own.is_empty() && failure.kind == FailureKind::Violation {
            true => signs(oracle, &plan, is_its)?,
            false => own.clone(),
        };
        let known = declared.symptoms().map(|symptom| {
            let shown = Some(&failure).filter(|it| it.symptom == *symptom);
            let failure_type =
                FailureType { symptom: symptom.clone(), ..FailureType::of(&failure) };
            (failure_type, KnownBug::declared(&plan, shown, own))
        });
        Ok(Standing::Shown(known.collect()))
    }
}

impl Change<'_> {
    /// A declaration's own `plan` or a variation of it, if that shows the declared bug on the base.
    pub fn show_declared_on_base(
        &self,
        declared: &DeclaredBug,
        plan: Plan,
    ) -> Result<Option<Plan>, TriageError> {
        let plan = plan_to_run(self.head.catalog(), declared, plan);
        self.show_on_base(&plan, |catalog, run| shows(catalog, declared, run))
    }
}

/// The probes that a plan and its variations reach whenever they fail, and that it does not reach
/// without its faults.
fn signs(
    oracle: &dyn Oracle,
    plan: &Plan,
    is_its: impl Fn(&Run) -> bool,
) -> Result<Vec<String>, TriageError> {
    let catalog = oracle.catalog();
    if catalog.probes.is_empty() || plan.faults.is_empty() {
        return Ok(Vec::new());
    }
    let usual = probes(catalog, &oracle.run(&Plan { faults: Vec::new(), ..plan.clone() })?);
    let of = |run: &Run| is_its(run).then(|| &probes(catalog, run) - &usual);
    let first = of(&oracle.run(plan)?);
    if first.as_ref().is_some_and(|it| it.is_empty()) {
        return Ok(Vec::new());
    }
    let near = (0..VARIATIONS).map(|number| vary(plan, catalog, number));
    let runs = run_all(oracle, &Vec::from_iter(near.chain(at_other_times(plan))))?.runs;
    let common = runs.iter().flatten().filter_map(of).chain(first).reduce(|a, b| &a & &b);
    Ok(common.into_iter().flatten().collect())
}

/// The plan, made to go past the other declared bugs.
fn plan_to_run(catalog: &Catalog, declared: &DeclaredBug, plan: Plan) -> Plan {
    let mut plan = Plan { recorded: None, ..plan };
    // Another of them may come first in the run.
    for other in &catalog.known_bugs {
        let ignored = |symptom: &String| IgnoredSymptom {
            property: other.property.clone(),
            symptom: symptom.clone(),
        };
        plan.report.ignore.extend(other.symptoms().map(ignored));
    }
    declared.symptoms().for_each(|symptom| plan.report.stop_ignoring(&declared.property, symptom));
    plan
}

fn shows(catalog: &Catalog, declared: &DeclaredBug, run: &Run) -> bool {
    run.failure.as_ref().is_some_and(|it| declared.has_symptom_of(it))
        && declared.probes.iter().all(|it| probes(catalog, run).contains(it))
}
