//! Makes sure that executables do not fail only because faults struck while they were being set up.
//!
//! A program may hide its SDK until it calls `setup_complete`, so only a long run without faults shows
//! whether that call comes. The trial run of a busy system is not that long, and so its first failure
//! pays for the run. See journal/doubted-failures.md.

use super::learnt::Learnt;
use super::runner::FRESH;
use super::{Input, Run, RunError, Runner};
use crate::runner::BuildId;
use reprise_plan::protocol::Tracing;
use reprise_plan::{Departure, Seed};

/// Whether a build's call comes late, once that is known.
static IS_LATE: Learnt<BuildId, Option<bool>> = Learnt::new();

impl Runner {
    /// Clears a run's doubt about a late set-up, or makes the run unsupported.
    pub(super) fn check_set_up(
        &mut self,
        input: &Input<'_>,
        run: &mut Run,
    ) -> Result<(), RunError> {
        let late = Departure::late_set_up();
        let Some(outcome) = &mut run.outcome else { return Ok(()) };
        let is_doubted = outcome.departures.pop_if(|last| *last == late).is_some()
            && outcome.violation.as_ref().is_some_and(|violation| violation.kind().is_bug());
        if !is_doubted || self.ends_as_recorded(input, run) {
            return Ok(());
        }
        let answer = IS_LATE.answer_to(self.build.id().clone());
        let mut is_late = answer.lock().expect("no runner has panicked");
        if is_late.is_none() {
            let mut plan = self.expand(Seed(0), None)?;
            plan.faults.clear();
            plan.settings.insert(Departure::WATCH_FOR_SET_UP.into(), 1);
            let (input, sink) = (&Input::Plan(&plan), &mut |_: &[u8]| Ok(()));
            let watched = self.attempt_within(self.limits, FRESH, input, Tracing::Off, sink)?.run;
            run.cpu += watched.cpu;
            *is_late = Some(watched.failure.is_some_and(|failure| failure.symptom == late.name));
        }
        if *is_late == Some(true) {
            run.doubt(late);
        }
        Ok(())
    }
}
