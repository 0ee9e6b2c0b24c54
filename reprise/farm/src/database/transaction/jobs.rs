//! Adds jobs, records their results, and retries or gives up those that fail.

use super::Transaction;
use crate::api::{Confirmation, End, Ending, FarmId, Piece, Repetition, SpotCheck};
use crate::database::Error;
use crate::database::sql::{Json, Packed, values};
use crate::database::state::{
    FAILURE_PENALTY, Job, JobKind, Mismatch, Origin, PENALTY_MAX, Worker,
};
use reprise_campaign::{Analysis, Recheck};
use serde::Serialize;

impl Transaction<'_> {
    pub fn add_job(
        &mut self,
        campaign: FarmId,
        kind: JobKind,
        avoid: Option<Origin>,
        subject: &impl Serialize,
    ) {
        let id = self.next_serial(campaign);
        let (since, (failed_on, allowance)) = (self.now, Default::default());
        let job =
            Job { campaign, kind, since, leased: false, avoid, failed_on, penalty: 0, allowance };
        let row = values![id, Json(&job), Json(subject), campaign];
        self.sql.change("INSERT INTO jobs VALUES ($1, $2, $3, $4)", row);
        self.jobs.load([(id, job)]);
    }

    /// Takes the last piece of a job's lease.
    pub(super) fn take_answer(
        &mut self,
        id: u64,
        worker: &Worker,
        piece: &Piece,
    ) -> Result<(), Error> {
        let Job { campaign, kind, .. } = self.jobs[&id].clone();
        let (batch, end) = (&piece.batch, piece.end.as_ref().expect("it is the last"));
        match (kind, end, batch.analyses.first()) {
            (JobKind::Shrink(seed), _, Some(analysis)) if analysis.seed == seed => {
                self.add_analysis(campaign, analysis);
                if let (Ok(shrunk), Some(spot_check)) = (&analysis.shrunk, piece.spot_check) {
                    let kind =
                        JobKind::Confirm(SpotCheck { seed, ..spot_check }, worker.machine.clone());
                    self.add_job(campaign, kind, Some(worker.origin()), &shrunk.plan);
                }
            }
            (JobKind::Confirm(spot_check, first), End::Repeated(repetition), _) => {
                self.record_confirmation(campaign, (spot_check, first), repetition, worker);
            }
            (JobKind::Compare(spot_check, first), End::Repeated(repetition), _) => {
                match Mismatch::of(spot_check, &first, repetition, &worker.machine) {
                    Some(mismatch) => self.notice_mismatch(campaign, mismatch)?,
                    None if repetition.differs_from(spot_check) => {
                        return self.job_failed(id, worker, "it sent a mismatch without its plan");
                    }
                    None => {}
                }
            }
            (JobKind::Expand(seed, failure_type), End::Expanded(plan), _) => {
                self.take_example_plan(campaign, (seed, failure_type), plan)?;
            }
            (JobKind::Locate(mismatch), End::Located(bisect_step), _) => match bisect_step {
                Some(bisect_step) => self.take_bisect_step(campaign, *mismatch, bisect_step),
                None => self.record_mismatch(campaign, &mismatch),
            },
            (JobKind::Recheck(seen_in, finding), ..)
                if let [recheck] = &batch.rechecks[..]
                    && recheck.id == finding =>
            {
                let recheck = self.with_verifier(id, recheck.clone())?;
                self.end_recheck(campaign, seen_in, &recheck)?;
            }
            (JobKind::Diagram(seed), End::Drawn(page), _) => self.sql.change(
                "INSERT INTO diagrams VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
                values![campaign, seed, Packed(page)],
            ),
            (JobKind::Judge, End::Judged(presence), _) => self.sql.change(
                "UPDATE comparisons SET presence = $2 WHERE campaign = $1",
                values![campaign, Json(presence)],
            ),
            (JobKind::Prepare, End::Prepared(goal), _) => self.take_goal(campaign, goal),
            // A late failure has come, and another job will see that too.
            (JobKind::Conclude(input), ..) if !self.is_comparison_current(campaign, input) => {}
            (JobKind::Conclude(_), End::Concluded(conclusion), _) => {
                self.take_conclusion(campaign, conclusion)?
            }
            (JobKind::Cover, End::Covered(lines), _) => self.add_lines(campaign, lines)?,
            (JobKind::Run(..), End::Yielded, _) => return self.requeue(id, 0, "it had its turn"),
            (JobKind::ShortRuns(_), ..) => return self.requeue(id, 0, "it had its turn"),
            (JobKind::Finish(_), ..) if batch.tally.totals.guided.second_runs > 0 => {}
            (JobKind::Run(..), ..) => {}
            _ => {
                self.jobs.row(id).avoid.get_or_insert(worker.origin());
                return self.requeue(id, 1, "workers kept handing it back");
            }
        }
        self.jobs.remove(&id);
        Ok(())
    }

    /// Records how a shrunk plan ran on `worker`, after it had failed on the `first` machine. A run
    /// that differs outweighs one that agrees.
    pub(super) fn record_confirmation(
        &mut self,
        campaign: FarmId,
        (failure, first): (SpotCheck, String),
        repetition: &Repetition,
        worker: &Worker,
    ) {
        let same = repetition.confirms(failure);
        let confirmation = Confirmation { first, second: worker.machine.clone(), same };
        let insert = match same {
            true => "INSERT INTO confirmations VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
            false => {
                "INSERT INTO confirmations VALUES ($1, $2, $3)
                 ON CONFLICT (campaign, seed) DO UPDATE SET confirmation = $3"
            }
        };
        self.sql.change(insert, values![campaign, failure.seed, Json(confirmation)]);
    }

    pub(super) fn job_failed(&mut self, id: u64, worker: &Worker, why: &str) -> Result<(), Error> {
        let job = self.jobs.row(id);
        job.avoid = Some(worker.origin());
        job.failed_on.insert(worker.id);
        self.requeue(id, FAILURE_PENALTY, why)
    }

    /// A worker that cannot start the build has not tried the job. It counts only once no other is left.
    pub(super) fn job_not_begun(
        &mut self,
        id: u64,
        worker: &Worker,
        why: &str,
    ) -> Result<(), Error> {
        let job = self.jobs.row(id);
        job.failed_on.insert(worker.id);
        // The machine that it has avoided may be the only sound one.
        let has_another_machine = job.failed_on.len() as u64 + 1 < self.farm.worker_counts.machines;
        if !has_another_machine || job.has_waited(self.now) {
            job.avoid = None;
        }
        match job.has_failed_on_all(self.farm.worker_counts) {
            true => self.job_failed(id, worker, why),
            false => self.requeue(id, 0, why),
        }
    }

    /// Puts a job back in the queue, unless it has failed too often.
    pub(super) fn requeue(&mut self, id: u64, penalty: u32, why: &str) -> Result<(), Error> {
        let job = self.jobs.row(id);
        (job.penalty, job.since) = (job.penalty + penalty, self.now);
        if job.penalty >= PENALTY_MAX {
            let Job { campaign, kind, .. } = self.jobs.remove(&id).expect("it was there");
            tracing::warn!(%campaign, why, "job given up");
            match kind {
                JobKind::Shrink(seed) => {
                    self.add_analysis(campaign, &Analysis::given_up(seed, why))
                }
                JobKind::Locate(mismatch) => self.record_mismatch(campaign, &mismatch),
                JobKind::Finish(_) => self.give_up_short_run(campaign, id, why)?,
                JobKind::ShortRuns(_) | JobKind::Prepare => {
                    self.abandon(campaign, Ending::Broken(why.into()))?
                }
                JobKind::Conclude(input) if self.is_comparison_current(campaign, input) => {
                    self.give_up_comparison(campaign)
                }
                JobKind::Recheck(seen_in, finding) => {
                    self.end_recheck(campaign, seen_in, &Recheck::given_up(finding, why))?
                }
                _ => {}
            }
        }
        Ok(())
    }

    fn add_analysis(&mut self, campaign: FarmId, analysis: &Analysis) {
        let progress = self.campaigns.row(campaign);
        let row = values![campaign, progress.analyses, Json(analysis)];
        self.sql.change("INSERT INTO analyses VALUES ($1, $2, $3)", row);
        progress.analyses += 1;
    }
}
