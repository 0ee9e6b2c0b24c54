//! Whether a run with no verdict, as of a history that is too hard to check, is the base's doing.
//!
//! Such a run may be all that shows a new bug. But then the change fails near its plan in some way that the
//! base does not, or does more often. See journal/bugs/gate-hard-run-on-both-builds.md.

use super::lenient::Lenient;
use super::{Change, is_same_run};
use crate::runner::Run;
use crate::triage::compare::{Counts, compare};
use crate::triage::vary::reroll;
use crate::triage::{FailureType, TriageError};
use reprise_plan::Plan;

const LUCKS: u64 = 32;

impl Change<'_> {
    /// Whether the base makes the very same run. Or else whether, under other lucks, it lacks a verdict
    /// too, and has each failure of the change about as often.
    pub fn base_lacks_verdict_too(
        &self,
        plan: &Plan,
        lack: &FailureType,
    ) -> Result<bool, TriageError> {
        let base = Lenient(*self);
        let plan = Plan { recorded: None, ..plan.clone() };
        let mut comparison = compare(&base, self.head, [plan.clone()], u64::MAX)?;
        let own = &comparison.pairs[0];
        if own.before.iter().zip(&own.after).any(|(base, head)| is_same_run(head, base)) {
            return Ok(true);
        }
        let rerolled = (0..LUCKS).map(|luck| reroll(&plan, luck));
        comparison.pairs.extend(compare(&base, self.head, rerolled, u64::MAX)?.pairs);
        let type_of = |run: &Run| run.failure.as_ref().map(FailureType::of);
        let counts =
            |sought: &FailureType| comparison.counts(|run| type_of(run).as_ref() == Some(sought));
        let of_head = comparison.pairs.iter().filter_map(|pair| type_of(pair.after.as_ref()?));
        // Luck would hardly make a failure over twice as common.
        let is_old =
            |counts: Counts| counts.before() > 0 && counts.after() <= 2 * counts.before() + 3;
        Ok(counts(lack).before() > 0
            && of_head.map(|failure_type| counts(&failure_type)).all(is_old))
    }
}
