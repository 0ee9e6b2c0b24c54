//! What the receipts of earlier comparisons say of this one's builds.
//!
//! Each stands for a bug that some base had. It answers for a failure only if this base still has that bug. If
//! not, its plan is a regression test, since the change may bring the bug back.

use super::lenient::Lenient;
use super::{Change, Receipt, is_shown};
use crate::runner::Run;
use crate::triage::known_bug::has_symptom;
use crate::triage::parallel::any_run;
use crate::triage::vary::reroll;
use crate::triage::{FailureType, KnownBug, Oracle, TriageError, Witness, reproduce};
use reprise_plan::Plan;

/// The base gets so many runs to show a failure that it should often have.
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
        let plans = shrunk.into_iter().chain(whole).map(|receipt| receipt.plan.clone());
        any_run(&Lenient(*self), &under_some_lucks(plans.collect()), |run| {
            has_symptom(run, symptom)
        })
    }

    /// Plans under which the change shows a bug of these receipts, though the base no longer does.
    pub fn brought_back(
        &self,
        symptom: &FailureType,
        receipts: &[Receipt],
    ) -> Result<Vec<Plan>, TriageError> {
        let mut plans = Vec::new();
        for Receipt { plan, bug, .. } in receipts {
            if self.still_on_base(symptom, plan, bug.as_ref())?.is_none() {
                let on_head = |ready: Change<'_>| show(ready.head, symptom, plan, bug.as_ref());
                let found = self.ready_for(symptom.kind, on_head)?;
                plans.extend(found.map(|witness| witness.plan));
            }
        }
        Ok(plans)
    }

    /// A receipt's plan or a variation of it, as the base runs that, if the base still has the receipt's bug.
    pub(super) fn still_on_base(
        &self,
        symptom: &FailureType,
        plan: &Plan,
        bug: Option<&KnownBug>,
    ) -> Result<Option<Plan>, TriageError> {
        // A fault that the base does not know is left out, and so cannot be what its failure needs.
        let plan = Lenient(*self).adapted(plan)?;
        self.ready_for(symptom.kind, |Change { base, .. }| {
            let Some(witness) = show(base, symptom, &plan, bug)? else { return Ok(None) };
            // With no probe, only its faults tell the bug from another in its words that does without them.
            let by_faults = bug.filter(|bug| bug.probes().is_empty());
            let lesser = by_faults.iter().flat_map(|bug| bug.without_each_need(&witness.plan));
            let tries = Vec::from_iter(lesser.flat_map(|lesser| under_some_lucks(vec![lesser])));
            let is_alike = |run: &Run| is_shown(witness.failure(), run);
            Ok((!any_run(base, &tries, is_alike)?).then(|| witness.plan.clone()))
        })
    }
}

/// A failure under the plan or a variation of it, which matches the filter if there is one.
fn show(
    build: &dyn Oracle,
    symptom: &FailureType,
    plan: &Plan,
    bug: Option<&KnownBug>,
) -> Result<Option<Witness>, TriageError> {
    // A filter reads only the kinds of a plan's faults, and a variation has the same.
    reproduce(build, plan, |run| {
        has_symptom(run, symptom)
            && bug.is_none_or(|bug| bug.receipt(build.catalog(), plan, run).is_ok())
    })
}

/// The plans as they are, and then with other luck.
fn under_some_lucks(plans: Vec<Plan>) -> Vec<Plan> {
    let rerolled = plans.iter().cycle().zip(0..).map(|(plan, luck)| reroll(plan, luck));
    plans.iter().cloned().chain(rerolled).take(TRIES_MAX).collect()
}
