//! Whether a run with no verdict, as of a history that is too hard to check, is the base's doing.
//!
//! Such a run may be all that shows a new bug. But then the change fails near its plan in some way that the
//! base does not, or does more often. See journal/bugs/gate-hard-run-on-both-builds.md.

use super::comparison::has_become_common;
use super::duel::is_same_run;
use super::lenient::Lenient;
use super::origin::Change;
use super::unreported::count;
use crate::triage::parallel::run_all;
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
        let (base, mut plans) = (Lenient(*self), vec![Plan { recorded: None, ..plan.clone() }]);
        let [head_run, base_run] =
            [run_all(self.head, &plans)?.runs.remove(0), run_all(&base, &plans)?.runs.remove(0)];
        if head_run.zip(base_run).is_some_and(|(head, base)| is_same_run(&head, &base)) {
            return Ok(true);
        }
        let rerolled = Vec::from_iter((0..LUCKS).map(|luck| reroll(&plans[0], luck)));
        plans.extend(rerolled);
        let [here, there] =
            [run_all(self.head, &plans)?, run_all(&base, &plans)?].map(|it| count(&it));
        let is_old = |(failure_type, &new)| {
            there.get(failure_type).is_some_and(|&old| !has_become_common(old, new))
        };
        Ok(there.contains_key(lack) && here.iter().all(is_old))
    }
}
