//! Jobs, from being wanted to being answered or given up.

use super::Turn;
use crate::sql::{Json, Packed, values};
use crate::state::{Chore, Job, Origin, Worker};
use reprise_campaign::{Examination, Example};
use reprise_farm_api::{Confirmation, End, FarmId, Piece, Repetition, Witness};
use reprise_plan::{Failure, FailureKind};
use reprise_triage::Marks;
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
                    if repetition.plan.is_none() {
                        return self.job_failed(id, worker, "it sent a mismatch without its plan");
                    }
                    self.add_mismatch(campaign, witness, [&first, &worker.machine], repetition);
                }
            }
            // A recheck may rightly show nothing, so only its cost tells that it was made.
            (Chore::Recheck(seen_in, finding), ..) if !batch.rechecks.is_empty() => {
                self.sql.change(
                    "INSERT INTO rechecks VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING",
                    values![campaign, &*finding.0, seen_in, batch.rechecks[0].still_fails],
                );
            }
            (Chore::Recheck(..), ..) if batch.tally != Default::default() => {}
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
            if let Chore::Shrink(seed) = chore {
                self.add_examination(campaign, &Examination::given_up(seed, why));
            }
        }
    }

    fn add_examination(&mut self, campaign: FarmId, examination: &Examination) {
        let progress = self.campaigns.row(campaign);
        let row = values![campaign, progress.examinations, Json(examination)];
        self.sql.change("INSERT INTO examinations VALUES ($1, $2, $3)", row);
        progress.examinations += 1;
    }

    /// Turns a pass into a failure, since two machines disagree about it.
    fn add_mismatch(
        &mut self,
        campaign: FarmId,
        Witness { seed, trace_hash }: Witness,
        [first, second]: [&str; 2],
        repetition: &Repetition,
    ) {
        let ending = repetition.failure.as_ref().map_or("it passed", |failure| &failure.summary);
        let failure = Failure {
            kind: FailureKind::Nondeterminism,
            property: "machine".into(),
            symptom: "the trace differs between workers".into(),
            summary: format!("Seed {seed} had one trace on {first}, and another on {second}."),
            evidence: vec![
                format!("on {first}, the trace's hash was {trace_hash}: it passed"),
                format!("on {second}, the trace's hash was {}: {ending}", repetition.trace_hash),
            ],
            nodes: Vec::new(),
            events: Vec::new(),
            at: None,
            handler: None,
        };
        let example = Example { seed, failure, replayed: false };
        let class = self.class_number(campaign, &example, repetition.plan.as_ref());
        self.add_failure(campaign, seed, class, &Marks::default());
        self.tallies.entry(campaign).or_default().totals.seeds_failed += 1;
    }
}
