//! Short runs that a lease has not made, or could not finish. They become jobs, so that a drain, an
//! error or a lost worker never lets a campaign pass on less search.

use super::Transaction;
use super::failures::{Report, Source};
use crate::api::FarmId;
use crate::database::Error;
use crate::database::sql::{Json, values};
use crate::database::state::{JobKind, Lease, Work, Worker, unfinished_run};
use reprise_campaign::guided::failure_id;
use reprise_plan::Plan;
use std::time::Duration;

impl Transaction<'_> {
    /// Keeps the short runs that a lease has left when it closes.
    pub(super) fn owe_short_runs(&mut self, lease: &Lease) {
        let Some(left) = lease.short_runs_left else { return };
        match lease.work {
            Work::Job(id) if self.jobs[&id].is_search() => {
                self.jobs.row(id).kind = JobKind::ShortRuns(left);
            }
            Work::Seeds { .. } if !left.is_zero() => {
                self.add_job(lease.campaign, JobKind::ShortRuns(left), None, &());
            }
            _ => {}
        }
    }

    /// Forgets the jobs of short runs that have been made, or whose search has ended.
    pub(super) fn drop_spent_short_runs(&mut self) {
        self.jobs.retain(|_, job| {
            let is_spent = job.kind == JobKind::ShortRuns(Duration::ZERO)
                || self.campaigns[&job.campaign].ending.is_some();
            job.leased || !job.is_search() || !is_spent
        });
    }

    /// Has others try a short run that `worker` could not finish.
    pub(super) fn retry_short_run(
        &mut self,
        campaign: FarmId,
        plan: &Plan,
        worker: &Worker,
        why: &str,
    ) -> Result<(), Error> {
        self.add_job(campaign, JobKind::Finish(failure_id(plan)), None, plan);
        self.job_failed(self.campaigns[&campaign].last_serial(campaign), worker, why)
    }

    /// Records that the short run of this job has no verdict.
    pub(super) fn give_up_short_run(
        &mut self,
        campaign: FarmId,
        job: u64,
        why: &str,
    ) -> Result<(), Error> {
        let Json::<Plan>(plan) =
            self.sql.one("SELECT subject FROM jobs WHERE id = $1", values![job])?;
        let (id, source) = (failure_id(&plan), Source::ShortRun(Box::new(plan.clone())));
        self.report(campaign, Report::of(id, unfinished_run(id, why), Some(plan), source));
        Ok(())
    }
}
