//! Finds the failures that a run's first one hides. A run ends at a violation unless its plan ignores that.

use super::Change;
use super::lenient::Lenient;
use crate::runner::{Run, RunError};
use crate::triage::parallel::each_on_threads;
use crate::triage::{FailureType, Oracle, ShrunkFailure, TriageError, Witness};
use reprise_plan::{Catalog, FailureKind, IgnoredSymptom, Plan, Violation};
use std::collections::BTreeSet;

/// The base runs so many seeds at a time, until they show nothing new.
const SEEDS_PER_ROUND: usize = 8;

impl Change<'_> {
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

    /// A plan that fails on the base as a witness's does on the change, if both have first gone past the same
    /// violation.
    ///
    /// Such a run is corrupt, and which symptom it shows next is luck. So the `shrunk` plan is often too fragile to
    /// vary, and the builds are compared near the whole one. That is unsound for any other failure, since the
    /// other faults of its plan may lead to an old bug in the same words.
    pub(super) fn repeat_behind(
        &self,
        witness: &Witness,
        shrunk: &Plan,
    ) -> Result<Option<Plan>, TriageError> {
        let Some(first) = first_ignored(&witness.run) else { return Ok(None) };
        // A failure that can do without that violation is not its consequence.
        if first_ignored(&self.head.run(shrunk)?).as_ref() != Some(&first) {
            return Ok(None);
        }
        let base = OnlyBehind { build: self.base, first };
        let whole = ShrunkFailure::whole(witness);
        let receipt = Change { base: &base, head: self.head }.attribute(&whole)?.receipts.pop();
        Ok(receipt.map(|receipt| receipt.plan))
    }
}

/// A build, less the failures that come behind no violation or behind another.
struct OnlyBehind<'a> {
    build: &'a dyn Oracle,
    first: FailureType,
}

impl Oracle for OnlyBehind<'_> {
    fn catalog(&self) -> &Catalog {
        self.build.catalog()
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        let mut run = self.build.run(plan)?;
        if first_ignored(&run).as_ref() != Some(&self.first) {
            run.failure.take_if(|failure| failure.kind.is_bug());
        }
        Ok(run)
    }

    fn jobs(&self) -> usize {
        self.build.jobs()
    }
}

fn first_ignored(run: &Run) -> Option<FailureType> {
    Some(FailureType::of(&run.outcome.as_ref()?.ignored.clone()?.into()))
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
