//! Whether runs with no verdict, as of a history that is too hard to check, are the base's doing.
//!
//! Such a run may be all that shows a new bug. But then the change fails near its plan in some way that the
//! base does not, or does more often. See journal/bugs/gate-hard-run-on-both-builds.md.

use super::Change;
use super::lenient::Lenient;
use crate::runner::Run;
use crate::triage::compare::{Counts, compare};
use crate::triage::parallel::{RunMode, run_until};
use crate::triage::vary::reroll;
use crate::triage::{FailureType, TriageError};
use reprise_plan::Plan;

/// The plans share so many other lucks, and each gets at least one.
const LUCKS: usize = 32;

/// What has come of the plans that had no verdict in one way.
pub struct OtherLucks {
    /// Whether the base lacks a verdict so too, and about as often.
    pub is_as_on_base: bool,
    /// Each bug that the change has shown, with the place of the plan that it came from.
    /// These need receipts like any other failure.
    pub failures: Vec<(usize, FailureType, Plan)>,
}

impl Change<'_> {
    /// Runs plans that have this `lack` of a verdict on the change, under other lucks and on both builds.
    pub fn try_other_lucks(
        &self,
        plans: &[Plan],
        lack: &FailureType,
    ) -> Result<OtherLucks, TriageError> {
        let base = Lenient(*self);
        let lucks = plans.iter().cycle().zip(0..LUCKS.max(plans.len()) as u64);
        let rerolled = lucks.map(|(plan, luck)| Plan { recorded: None, ..reroll(plan, luck) });
        let comparison = compare(&base, self.head, rerolled, u64::MAX)?;
        let type_of = |run: &Run| run.failure.as_ref().map(FailureType::of);
        let has_lack = |run: &Run| type_of(run).as_ref() == Some(lack);

        let counts: Counts = comparison.counts(has_lack);
        let lacks_it_too = counts.before() > 0 || {
            let own = run_until(&base, plans, RunMode::Once, |_, run| has_lack(run))?;
            own.runs.iter().flatten().any(has_lack)
        };
        let mut failures = Vec::new();
        for (number, pair) in comparison.pairs.into_iter().enumerate() {
            if let Some(bug) =
                pair.after.and_then(|run| type_of(&run)).filter(|bug| bug.kind.is_bug())
            {
                failures.push((number % plans.len(), bug, pair.plan));
            }
        }
        // Luck would hardly make it over twice as common.
        let is_as_on_base = lacks_it_too && counts.after() <= 2 * counts.before() + 3;
        Ok(OtherLucks { is_as_on_base, failures })
    }
}
