//! Opening and closing leases, and remembering what each gave its worker to do.

use super::Transaction;
use crate::api::{End, FarmId, LeaseId, LeaseTerms, Piece, Priority};
use crate::database::Error;
use crate::database::sql::{Json, Value, values};
use crate::database::state::{JobKind, Lease, Work, Worker};
use reprise_plan::Seed;
use std::ops::Range;

/// What a lease, open or closed, lets its worker report.
#[derive(Clone)]
pub(super) struct Grant {
    pub worker: i64,
    pub campaign: FarmId,
    pub seeds: Range<u64>,
    /// Its job, if an answer to that may show a failure.
    pub job: Option<JobKind>,
}

impl Grant {
    pub fn covers(&self, piece: &Piece) -> bool {
        let is_own = |it: &Range<u64>| self.seeds.start <= it.start && it.end <= self.seeds.end;
        piece.batch.checked.iter().all(is_own)
    }
}

impl Transaction<'_> {
    /// Reads the leases that a query selects, and gives the numbers of those that are still open.
    pub(in crate::database) fn load_leases(
        &mut self,
        query: &'static str,
        values: Vec<Value>,
    ) -> Result<Vec<LeaseId>, Error> {
        let rows: Vec<(LeaseId, Json<Lease>)> = self.sql.rows(query, values)?;
        let mut ids: Vec<_> = rows.iter().map(|&(id, _)| id).collect();
        self.leases.load(rows.into_iter().map(|(id, Json(lease))| (id, lease)));
        ids.retain(|id| self.leases.contains_key(id));
        Ok(ids)
    }

    /// The time that it is expected to take is charged at once. Otherwise the user who has had
    /// least would get every core that came free before the first report.
    pub(super) fn open(&mut self, worker: i64, campaign: FarmId, work: Work, time: i64) -> LeaseId {
        let (id, now) = (self.campaigns.row(campaign).next_lease(campaign, self.now), self.now);
        self.leases.insert(id, Lease::new(worker, campaign, work, now, time));
        let is_search = self.is_search(work);
        let progress = self.campaigns.row(campaign);
        if is_search {
            progress.fill_place(worker);
        }
        progress.leases += 1;
        progress.started.get_or_insert(now);
        self.charge(campaign, time);
        id
    }

    fn is_search(&self, work: Work) -> bool {
        match work {
            Work::Seeds { .. } => true,
            Work::Job(job) => self.jobs[&job].is_search(),
        }
    }

    /// Ends a lease, for whatever reason. What it did stays on record, and the rest can be issued
    /// again.
    fn close(&mut self, id: LeaseId) -> Lease {
        let lease = self.leases.remove(&id).expect("it is open");
        let progress = self.campaigns.row(lease.campaign);
        progress.leases -= 1;
        progress.overdue.remove(&id);
        progress.last_turn = Some([lease.granted, self.now]);
        for seeds in lease.left.iter() {
            progress.unissued.insert(seeds.clone());
            progress.seeds_leased -= seeds.end - seeds.start;
        }
        if let Work::Job(job) = lease.work {
            self.jobs.row(job).leased = false;
        }
        self.owe_short_runs(&lease);
        self.charge(lease.campaign, -lease.prepaid);
        lease
    }

    /// Closes a lease because of its last piece.
    pub(super) fn end_lease(&mut self, piece: &Piece, end: &End) -> Lease {
        let lease = self.close(piece.lease);
        if self.is_search(lease.work) && matches!(end, End::Done) && !piece.never_began {
            self.campaigns.row(lease.campaign).keep_place(lease.worker, self.now);
        }
        let mut grant = self.grant_by(&lease);
        let is_answered = matches!(end, End::Repeated(_)) || !piece.batch.rechecks.is_empty();
        let is_cut_short = piece.stopped_at.is_some()
            || matches!(end, End::Failed(_))
            || (!lease.left.is_empty() && lease.seeds_counted() > 0)
            || (grant.job.is_some() && !is_answered);
        // A mismatch that came in time is being located, and a repeat must not cut that short.
        grant.job.take_if(|job| is_answered && matches!(job, JobKind::Compare(..)));
        if lease.has_failures || is_cut_short {
            self.remember(piece.lease, grant, 0);
        }
        lease
    }

    /// Closes a lease whose worker may still be at it.
    pub(in crate::database) fn expire_lease(&mut self, id: LeaseId) -> Lease {
        let lease = self.close(id);
        self.campaigns.row(lease.campaign).owe(lease.work.seeds().end);
        self.remember(id, self.grant_by(&lease), self.now);
        lease
    }

    /// Closes a lease whose worker cannot be heard, and counts that as an attempt at its work.
    pub(super) fn lose_lease(&mut self, id: LeaseId, why: &str) -> Result<(), Error> {
        // Losing another may have ended its whole campaign.
        if !self.leases.contains_key(&id) {
            return Ok(());
        }
        let lease = self.expire_lease(id);
        match (lease.work, lease.next_seed()) {
            (Work::Job(job), _) => self.requeue(job, 1, why),
            (_, Some(seed)) => self.blame_seed(&lease, Seed(seed), None, why),
            (_, None) => Ok(()),
        }
    }

    /// Keeps a closed lease for good, so that a result which comes under it can be placed.
    fn remember(&mut self, id: LeaseId, grant: Grant, awaited: i64) {
        let Grant { worker, campaign, seeds, job } = &grant;
        self.sql.change(
            "INSERT INTO closed_leases VALUES ($1, $2, $3, $4, $5, $6, $7)",
            values![id, *worker, *campaign, seeds.start, seeds.end, Json(job), awaited],
        );
        self.closed_leases.insert(id, grant);
    }

    /// What the worker of an open lease is told that it may report.
    pub(super) fn terms_of(&self, lease: &Lease) -> LeaseTerms {
        let Grant { campaign, seeds, job, .. } = self.grant_by(lease);
        let (nonce, build) =
            (self.campaigns[&campaign].nonce, self.campaigns[&campaign].build.clone());
        let job = serde_json::to_string(&job).expect("a job is plain data");
        let is_canary = self.campaigns[&campaign].priority == Priority::Canary;
        LeaseTerms { campaign, nonce, build, seeds, job, is_canary }
    }

    /// Puts back, as closed, the leases of these failures that the database has lost. It knows that only
    /// of those that were `asked` for. A failure of a lost campaign stays with its worker.
    pub(super) fn restore_leases(&mut self, worker: &Worker, pieces: &[Piece], asked: &[LeaseId]) {
        for piece in pieces.iter().filter(|piece| piece.has_failure()) {
            let (id, Some(terms)) = (piece.lease, &piece.terms) else { continue };
            let LeaseTerms { campaign, nonce, ref seeds, .. } = *terms;
            let Some(progress) = self.campaigns.get(&campaign) else { continue };
            let is_known = self.leases.contains_key(&id) || self.closed_leases.contains_key(&id);
            let goal = progress.goal.seeds.numbers();
            let fits = *seeds == (0..0)
                || (goal.start <= seeds.start && seeds.start < seeds.end && seeds.end <= goal.end);
            if !is_known
                && asked.contains(&id)
                && progress.nonce == nonce
                && fits
                && let Ok(job) = serde_json::from_str(&terms.job)
            {
                tracing::warn!(lease = id.0, %campaign, "a failure has brought back a lost lease");
                self.remember(
                    id,
                    Grant { worker: worker.id, campaign, seeds: seeds.clone(), job },
                    0,
                );
            }
        }
    }

    /// What a lease gave this worker, if it is one of its own and has been read.
    pub(super) fn grant_of(&self, worker: &Worker, id: LeaseId) -> Option<Grant> {
        let open = self.leases.get(&id).map(|lease| self.grant_by(lease));
        let grant = open.or_else(|| self.closed_leases.get(&id).cloned());
        grant.filter(|grant| grant.worker == worker.id)
    }

    fn grant_by(&self, &Lease { worker, campaign, work, .. }: &Lease) -> Grant {
        let job = if let Work::Job(job) = work { Some(&self.jobs[&job].kind) } else { None };
        let may_fail = |it: &&JobKind| {
            matches!(it, JobKind::Compare(..) | JobKind::Confirm(..) | JobKind::Recheck(..))
        };
        Grant { worker, campaign, seeds: work.seeds(), job: job.filter(may_fail).cloned() }
    }
}
