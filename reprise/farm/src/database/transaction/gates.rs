//! The steps of a gate that come before and after its search.

use super::Transaction;
use crate::api::{Conclusion, FarmId, GateRequest, GateStage, GateStep, Lines};
use crate::database::sql::{Json, values};
use crate::database::state::JobKind;
use crate::database::{Error, grouper, tracking};
use reprise_campaign::Goal;

impl Transaction<'_> {
    pub(super) fn begin_gate(&mut self, id: FarmId, request: &GateRequest) {
        self.campaigns.row(id).gate = Some(GateStage::Unprepared);
        let step = GateStep::Prepare { removed: request.removed.clone() };
        self.add_job(id, JobKind::Prepare, None, &step);
        if request.changed.is_some() {
            self.save_lines(id, &Lines { changed: request.changed.clone(), ..Lines::default() });
        }
    }

    /// Lets the search begin. What is accounted for stays as it was submitted.
    pub(super) fn take_goal(&mut self, id: FarmId, prepared: &Goal) {
        let progress = self.campaigns.row(id);
        let Goal { seeds, mode, base, .. } = progress.goal.clone();
        let goal = Goal { seeds, mode, base, ..prepared.clone() };
        self.sql.change("UPDATE campaigns SET goal = $2 WHERE id = $1", values![id, Json(&goal)]);
        progress.goal = Goal { profile: None, ..goal };
        (progress.gate, progress.served_until) = (Some(GateStage::Prepared), self.now);
    }

    /// Has a worker compare the failures of a search that is over.
    pub(in crate::database) fn begin_comparison(&mut self, id: FarmId) {
        let progress = self.campaigns.row(id);
        progress.gate = Some(GateStage::Comparing);
        let kind = JobKind::Conclude(progress.grouping_input());
        self.jobs.retain(|_, job| {
            job.campaign != id || job.leased || !matches!(job.kind, JobKind::Conclude(_))
        });
        self.add_job(id, kind, None, &GateStep::Compare);
    }

    /// Whether a comparison that was begun with this grouping input has seen all that there is.
    pub(super) fn is_comparison_current(&self, id: FarmId, input: [u64; 4]) -> bool {
        let progress = &self.campaigns[&id];
        progress.gate == Some(GateStage::Comparing) && progress.grouping_input() == input
    }

    pub(super) fn take_conclusion(
        &mut self,
        id: FarmId,
        conclusion: &Conclusion,
    ) -> Result<(), Error> {
        let findings = grouper::add_origins(self, id, &conclusion.findings)?;
        let progress = self.campaigns.row(id);
        progress.has_passed =
            conclusion.has_passed && findings.iter().all(|(own, _)| !own.counts());
        (progress.gate, progress.finished) = (Some(GateStage::Compared), Some(self.now));
        tracing::info!(campaign = %id, passed = progress.has_passed, "compared");
        // The base's bugs have their pages where the base was hunted.
        let own = findings.iter().map(|(finding, _)| finding).filter(|finding| finding.counts());
        grouper::queue_diagrams(self, id, own, true);
        tracking::note_change(self.sql, id, true);
        Ok(())
    }

    /// Ends a gate with no verdict, if it is being compared. `hunt --resume` can then compare it.
    pub(super) fn give_up_comparison(&mut self, id: FarmId) {
        let progress = self.campaigns.row(id);
        if progress.gate == Some(GateStage::Comparing) {
            progress.drop_comparison();
            tracking::note_change(self.sql, id, true);
        }
    }
}
