//! Serves many workers' exchanges in one transaction.

use super::Transaction;
use crate::api::{Exchange, ExchangeReply, LeaseId, LeaseUpdate};
use crate::database::sql::{Json, Later, Sql, values};
use crate::database::state::{Lease, Work, Worker, digest, millis, span};
use crate::database::{Database, Error};
use reprise_campaign::Mode;
use std::collections::BTreeSet;

/// Seeds that have been held this long were misjudged, or are stuck behind other work.
const OVERDUE: i64 = 15_000;
/// If only its time of renewal has changed, a lease or worker is written at most this often in each
/// lease timeout.
const RENEWALS: i64 = 5;

impl Database {
    /// Records what workers report, and returns the reply to each. Each exchange must have
    /// passed [`Exchange::check`].
    pub fn exchange(&self, exchanges: &[&Exchange]) -> Result<Vec<ExchangeReply>, Error> {
        // The secret key alone names a worker. Its spooled failures must still count when it
        // restarts with a new token.
        let ids: Vec<_> = exchanges.iter().map(|it| digest(it.key.0.as_bytes())).collect();
        let callers = || ids.iter().copied().zip(exchanges.iter().copied());
        let ask = |sql: &mut Sql| Callers::ask(sql, &ids);
        let (answers, task_specs) = self.transaction_with_queries(ask, |tx, known| {
            tx.load_workers(known)?;
            let were_open: BTreeSet<_> = tx.leases.keys().copied().collect();
            // All results come first, since they may end a campaign or make new work.
            let recorded = callers().map(|(id, exchange)| tx.record_exchange(id, exchange));
            let recorded = recorded.collect::<Result<Vec<_>, _>>()?;
            let late = recorded.iter().flat_map(|(by, late)| late.iter().map(move |&it| (by, it)));
            let unrecorded = tx.take_late_results(&Vec::from_iter(late))?;
            let told = exchanges.iter().flat_map(|exchange| {
                exchange.holding.iter().copied().filter(|lease| !exchange.unsent.contains(lease))
            });
            let told = Vec::from_iter(told.filter(|lease| !were_open.contains(lease)));
            tx.withdraw_heartbeats(&told);
            tx.stop_awaiting(told.into_iter());
            for ((worker, _), exchange) in recorded.iter().zip(exchanges) {
                tx.note_paid_failures(worker, exchange, &unrecorded)?;
                tx.note_owed_failures(worker, exchange)?;
            }
            tx.record_reports()?;
            let mut answers = Vec::new();
            for ((worker, _), exchange) in recorded.iter().zip(exchanges) {
                let own = unrecorded.iter().filter(|(id, _)| *id == worker.id);
                let unrecorded = own.map(|&(_, lease)| lease).collect();
                let reply = ExchangeReply { unrecorded, ..tx.renew(worker, exchange) };
                answers.push((reply, tx.supply(worker, exchange)));
            }
            let task_specs = tx.query_task_specs(answers.iter().flat_map(|(_, leases)| leases));
            Ok((answers, task_specs))
        })?;
        let task_specs = task_specs.read()?;
        let complete = |(reply, leases): (ExchangeReply, Vec<LeaseId>)| {
            Ok(ExchangeReply { assignments: task_specs.assignments(&leases)?, ..reply })
        };
        answers.into_iter().map(complete).collect()
    }
}

/// What is on record about the workers that a transaction serves.
struct Callers {
    workers: Later<(i64, i64, String, String, u32, u64, String)>,
    leases: Later<(LeaseId, Json<Lease>)>,
}

impl Callers {
    fn ask(sql: &mut Sql, ids: &[i64]) -> Callers {
        let workers = "SELECT id, seen, name, machine, cores, seeds, trouble FROM workers
                       WHERE id = ANY($1)";
        let leases = "SELECT id, state FROM leases WHERE worker = ANY($1)";
        Callers {
            workers: sql.later(workers, values![ids.to_vec()]),
            leases: sql.later(leases, values![ids.to_vec()]),
        }
    }
}

impl Transaction<'_> {
    fn load_workers(&mut self, Callers { workers, leases }: Callers) -> Result<(), Error> {
        let worker = |(id, seen, name, machine, cores, seeds_checked, trouble)| {
            (id, Worker { id, seen, name, machine, cores, seeds_checked, trouble })
        };
        self.workers.load(workers.rows()?.into_iter().map(worker));
        self.leases.load(leases.rows()?.into_iter().map(|(id, Json(lease))| (id, lease)));
        Ok(())
    }

    fn is_due(&self, written: i64) -> bool {
        self.now - written >= millis(self.settings.lease_life) / RENEWALS
    }

    /// Also gives the updates that did not count, and are still of interest.
    fn record_exchange<'a>(
        &mut self,
        id: i64,
        exchange: &'a Exchange,
    ) -> Result<(Worker, Vec<&'a LeaseUpdate>), Error> {
        let mut worker = self.workers.get(&id).cloned().unwrap_or_else(|| {
            tracing::info!(worker = exchange.name, machine = exchange.machine, "worker joined");
            // The next sweep counts exactly.
            self.farm.worker_counts.workers += 1;
            self.farm.worker_counts.cores += u64::from(exchange.cores);
            Worker { id, ..Worker::default() }
        });
        (worker.name, worker.machine) = (exchange.name.clone(), exchange.machine.clone());
        worker.cores = exchange.cores;
        let mut late = Vec::new();
        for update in &exchange.updates {
            if !self.take_update(&mut worker, update)? && update.matters_if_late() {
                late.push(update);
            }
        }
        if exchange.leaving || self.workers.get(&id) != Some(&worker) || self.is_due(worker.seen) {
            // One that is leaving counts as silent already. Its leases last as long as ever.
            let silence = if exchange.leaving { millis(self.settings.lease_life) + 1 } else { 0 };
            worker.seen = self.now - silence;
            self.workers.insert(id, worker.clone());
        }
        Ok((worker, late))
    }

    fn renew(&mut self, worker: &Worker, exchange: &Exchange) -> ExchangeReply {
        // A small farm answers at once, and a large one hears from each worker every two seconds.
        let pause = (4 * self.farm.worker_counts.workers as i64).clamp(200, 2_000);
        let pause = pause.min(millis(self.settings.lease_life) / RENEWALS);
        let mut reply = ExchangeReply { again_in: span(pause), ..ExchangeReply::default() };
        for &id in &exchange.holding {
            let Some(lease) = self.leases.get(&id).filter(|lease| lease.worker == worker.id) else {
                reply.withdrawn.push(id);
                continue;
            };
            let (campaign, since) = (lease.campaign, self.now - lease.renewed);
            if self.should_drain(lease) {
                reply.drain.push(id);
            }
            let (is_overdue, is_due) =
                (self.now - lease.granted > OVERDUE, self.is_due(lease.renewed));
            if is_overdue {
                self.campaigns.row(campaign).overdue.insert(id);
            }
            if is_due {
                // It has reported nothing for a while, so its owner pays by the clock until it does.
                let running = since.min(millis(self.settings.lease_life));
                let lease = self.leases.row(id);
                (lease.renewed, lease.prepaid) = (self.now, lease.prepaid + running);
                self.charge(campaign, running);
            }
        }
        reply
    }

    fn should_drain(&self, lease: &Lease) -> bool {
        let Work::Seeds { start, next, .. } = lease.work else { return false };
        let progress = &self.campaigns[&lease.campaign];
        // A drain cuts a guided seed short, and it would be begun again for ever.
        let would_be_in_vain = progress.goal.mode == Mode::Guided && next == start;
        next >= progress.wanted_until() || (self.now - lease.granted > OVERDUE && !would_be_in_vain)
    }

    /// The leases that a worker is to be told of: first those that it never heard of, then new
    /// ones.
    fn supply(&mut self, worker: &Worker, exchange: &Exchange) -> Vec<LeaseId> {
        let unannounced = self.leases.iter().filter(|(id, lease)| {
            lease.worker == worker.id && lease.updates == 0 && !exchange.holding.contains(id)
        });
        let mut leases: Vec<_> =
            unannounced.map(|(&id, _)| id).take(exchange.want as usize).collect();
        while leases.len() < exchange.want as usize
            && let Some(lease) = self.grant(worker, &exchange.builds)
        {
            leases.push(lease);
        }
        leases
    }
}
