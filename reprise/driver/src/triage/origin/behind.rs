//! Finds the failures that a run's first one hides. A run ends at a violation unless its plan ignores that.

use super::lenient::Lenient;
use super::{Change, Receipt};
use crate::runner::{Run, RunError};
use crate::triage::known_bug::has_symptom;
use crate::triage::parallel::{RunMode, each_on_threads, run_until};
use crate::triage::vary::reroll;
use crate::triage::{FailureType, Oracle, TriageError};
use reprise_plan::{FailureKind, IgnoredSymptom, Plan, Violation};
use std::collections::BTreeSet;

/// The base runs so many seeds at a time, until they show nothing new.
const SEEDS_PER_ROUND: usize = 8;
/// It gets so many runs to show a symptom that an earlier base had.
const TRIES_MAX: usize = 16;

impl Change<'_> {
    /// Whether the base still shows a symptom under the plans of its earlier receipts, in a few tries.
    pub fn base_still_shows(
        &self,
        symptom: &FailureType,
        receipts: &[Receipt],
    ) -> Result<bool, TriageError> {
        // Those with a filter are shrunk, and so are cheap and seldom depend on luck.
        let (shrunk, whole): (Vec<_>, Vec<_>) =
            receipts.iter().partition(|receipt| receipt.bug.is_some());
        let plans = Vec::from_iter(shrunk.into_iter().chain(whole).map(|receipt| &receipt.plan));
        let rerolled = plans.iter().cycle().zip(0..).map(|(plan, luck)| reroll(plan, luck));
        let tries = plans.iter().map(|&plan| plan.clone()).chain(rerolled).take(TRIES_MAX);
        let is_its = |run: &Run| has_symptom(run, symptom);
        let tries = Vec::from_iter(tries);
        let runs = run_until(&Lenient(*self), &tries, RunMode::Once, |_, run| is_its(run))?.runs;
        Ok(runs.iter().flatten().any(is_its))
    }

    /// Adds to the `common` violations those that the base has under many of these plans. A hunt of the change
    /// must go past them, or they would end its runs before any new bug.
    pub fn common_violations(
        &self,
        mut common: BTreeSet<FailureType>,
        mut plans: impl Iterator<Item = Plan>,
    ) -> Result<BTreeSet<FailureType>, TriageError> {
        let base = Lenient(*self);
        loop {
            let round = Vec::from_iter(plans.by_ref().take(SEEDS_PER_ROUND));
            let known = common.len();
            // What is found within the budget is worth having, since each failure needs its receipt anyway.
            let shown_by = |plan: &Plan| {
                let mut shown = BTreeSet::new();
                match go_past(&base, plan, &common, &mut shown) {
                    Ok(_) | Err(TriageError::Stopped) => Ok(shown),
                    Err(error) => Err(error),
                }
            };
            let shown = each_on_threads(base.jobs(), &round, shown_by)?.into_iter().flatten();
            common.extend(shown.filter(|shown| shown.kind == FailureKind::Violation));
            if common.len() == known {
                return Ok(common);
            }
        }
    }

    /// For each of these plans, the other symptoms that the change shows once it goes past this one, with a
    /// plan that gets to them all.
    pub fn symptoms_behind(
        &self,
        first: &FailureType,
        plans: &[Plan],
    ) -> Result<Vec<(Plan, BTreeSet<FailureType>)>, TriageError> {
        let passed = BTreeSet::from([first.clone()]);
        each_on_threads(self.head.jobs(), plans, |plan| {
            let mut shown = BTreeSet::new();
            let plan = go_past(self.head, plan, &passed, &mut shown)?;
            Ok((plan, &shown - &passed))
        })
    }
}

/// Runs a plan until it ignores each of its violations, beginning with those that are `known`. Returns that plan.
fn go_past(
    oracle: &dyn Oracle,
    plan: &Plan,
    known: &BTreeSet<FailureType>,
    shown: &mut BTreeSet<FailureType>,
) -> Result<Plan, TriageError> {
    let mut plan = Plan { recorded: None, ..plan.clone() };
    let mut next = known.clone();
    loop {
        for FailureType { property, symptom, .. } in std::mem::take(&mut next) {
            plan.report.stop_ignoring(&property, &symptom);
            plan.report.ignore.push(IgnoredSymptom { property, symptom });
        }
        let run = match oracle.run(&plan) {
            Err(TriageError::Run(RunError::Invalid(_))) => return Ok(plan),
            run => run?,
        };
        shown.extend(symptoms(&run));
        next.extend(run.failure.iter().map(FailureType::of).filter(|last| {
            last.kind == FailureKind::Violation
                && !plan.report.ignores(&last.property, &last.symptom)
        }));
        if next.is_empty() {
            return Ok(plan);
        }
    }
}

/// Every symptom that a run showed, ignored or not.
pub fn symptoms(run: &Run) -> BTreeSet<FailureType> {
    let mut ignored = Vec::new();
    if let Some(outcome) = &run.outcome {
        ignored.extend(outcome.ignored.clone());
        let later = outcome.also_ignored.iter();
        ignored.extend(later.map(|later| Violation::new(&later.property, &later.symptom, "")));
    }
    let ignored = ignored.into_iter().map(|violation| FailureType::of(&violation.into()));
    ignored.chain(run.failure.iter().map(FailureType::of)).collect()
}
