//! Jobs, from being wanted to being answered or given up.

use super::Turn;
use crate::api::{Confirmation, End, FarmId, Piece, Repetition, Witness};
use crate::database::sql::{Json, Packed, values};
use crate::database::state::{Chore, Job, Mismatch, Origin, Side, Worker};
use reprise_campaign::{Examination, Presence};
use reprise_plan::Failure;
use serde::Serialize;

/// A job is given up after three failures, or nine lost workers.
const SETBACKS_MAX: u32 = 9;
const FAILURE_SETBACKS: u32 = 3;

impl Turn<'_> {
    pub fn add_job(
        &mut self,
        campaign: FarmId,
        chore: Chore,
        avoid: Option<Origin>,
        subject: &impl Serialize,
    ) {
        let id = self.farm.next_serial();
        let job = Job { campaign, chore, since: self.now, leased: false, avoid, setbacks: 0 };
        let row = values![id, Json(&job), Json(subject)];
        self.sql.change("INSERT INTO jobs VALUES ($1, $2, $3)", row);
        self.jobs.load([(id, job)]);
    }

    /// Takes the last piece of a job's lease.
    pub(super) fn take_answer(&mut self, id: u64, worker: &Worker, piece: &Piece) {
        let Job { campaign, chore, .. } = self.jobs[&id].clone();
        let (batch, end) = (&piece.batch, piece.end.as_ref().expect("it is the last"));
        match (chore, end, batch.examinations.first()) {
            (Chore::Shrink(seed), _, Some(examination)) if examination.seed == seed => {
                self.add_examination(campaign, examination);
                if let (Ok(sample), Some(witness)) = (&examination.sample, piece.witness) {
                    let chore = Chore::Confirm(Witness { seed, ..witness }, worker.machine.clone());
                    self.add_job(campaign, chore, Some(worker.origin()), &sample.plan);
                }
            }
            (Chore::Confirm(witness, first), End::Repeated(repetition), _) => {
                let same =
                    repetition.trace_hash == witness.trace_hash && repetition.failure.is_some();
                let confirmation = Confirmation { first, second: worker.machine.clone(), same };
                self.sql.change(
                    "INSERT INTO confirmations VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
                    values![campaign, witness.seed, Json(confirmation)],
                );
            }
            (Chore::Compare(witness, first), End::Repeated(repetition), _) => {
                if repetition.trace_hash != witness.trace_hash || repetition.failure.is_some() {
                    let Some(plan) = repetition.plan.clone() else {
                        return self.job_failed(id, worker, "it sent a mismatch without its plan");
                    };
                    let side = |machine, trace_hash, failure: Option<&Failure>| {
                        let ending = failure.map_or("it passed", |it| &it.summary).into();
                        Side { machine, trace_hash, ending }
                    };
                    let Repetition { trace_hash, failure, .. } = &**repetition;
                    let sides = [
                        side(first, witness.trace_hash, None),
                        side(worker.machine.clone(), *trace_hash, failure.as_ref()),
                    ];
                    let mismatch =
                        Mismatch { seed: witness.seed, plan, sides, clue: None, turns: 0 };
                    self.notice_mismatch(campaign, mismatch);
                }
            }
            (Chore::Locate(mismatch), End::Located(clue), _) => match clue {
                Some(clue) => self.take_clue(campaign, *mismatch, clue),
                None => self.record_mismatch(campaign, &mismatch),
            },
            (Chore::Recheck(seen_in, finding), ..)
                if let [recheck] = &batch.rechecks[..]
                    && recheck.id == finding =>
            {
                let still_fails = recheck.presence != Presence::Absent;
                self.sql.change(
                    "INSERT INTO rechecks VALUES ($1, $2, $3, $4, $5) ON CONFLICT DO NOTHING",
                    values![campaign, &*finding.0, seen_in, still_fails, Json(recheck)],
                );
                self.campaigns.row(campaign).rechecks += 1;
            }
            (Chore::Diagram(seed), End::Drawn(page), _) => self.sql.change(
                "INSERT INTO diagrams VALUES ($1, $2, $3) ON CONFLICT DO NOTHING",
                values![campaign, seed, Packed(page)],
            ),
            _ => {
                self.jobs.row(id).avoid.get_or_insert(worker.origin());
                return self.set_back(id, 1, "workers kept handing it back");
            }
        }
        self.jobs.remove(&id);
    }

    pub(super) fn job_failed(&mut self, id: u64, worker: &Worker, why: &str) {
        self.jobs.row(id).avoid = Some(worker.origin());
        self.set_back(id, FAILURE_SETBACKS, why);
    }

    /// Puts a job back in the queue, unless it has come to nothing too often.
    pub(super) fn set_back(&mut self, id: u64, setbacks: u32, why: &str) {
        let job = self.jobs.row(id);
        (job.setbacks, job.since) = (job.setbacks + setbacks, self.now);
        if job.setbacks >= SETBACKS_MAX {
            let Job { campaign, chore, .. } = self.jobs.remove(&id).expect("it was there");
            tracing::warn!(%campaign, why, "job given up");
            match chore {
                Chore::Shrink(seed) => {
                    self.add_examination(campaign, &Examination::given_up(seed, why))
                }
                Chore::Locate(mismatch) => self.record_mismatch(campaign, &mismatch),
                _ => {}
            }
        }
    }

    fn add_examination(&mut self, campaign: FarmId, examination: &Examination) {
        let progress = self.campaigns.row(campaign);
        let row = values![campaign, progress.examinations, Json(examination)];
        self.sql.change("INSERT INTO examinations VALUES ($1, $2, $3)", row);
        progress.examinations += 1;
    }
}
