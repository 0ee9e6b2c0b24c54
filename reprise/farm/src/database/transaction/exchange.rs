//! Serves many workers' exchanges in one transaction.

use super::Transaction;
use crate::api::{Exchange, ExchangeReply, LeaseId, digest};
use crate::database::sql::{Json, Later, Sql, values};
use crate::database::state::{Lease, Work, Worker, millis, span};
use crate::database::{Database, Error};
use reprise_campaign::Mode;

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
            tx.look_up_leases(exchanges)?;
            // All results come first, since they may end a campaign or make new work.
            let recorded = callers().map(|(id, exchange)| tx.record_exchange(id, exchange));
            let recorded = recorded.collect::<Result<Vec<_>, _>>()?;
            tx.compare_second_passes()?;
            let mut answers = Vec::new();
            for ((worker, unrecorded), exchange) in recorded.into_iter().zip(exchanges) {
                tx.take_names(&worker, &exchange.failures)?;
                let reply = ExchangeReply { unrecorded, ..tx.renew(&worker, exchange) };
                answers.push((reply, tx.supply(&worker, exchange)));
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

    /// Reads the closed leases that these exchanges are about. Their workers or their spools are back,
    /// and name or send all that they know, so they are no longer awaited.
    fn look_up_leases(&mut self, exchanges: &[&Exchange]) -> Result<(), Error> {
        let sent = exchanges.iter().flat_map(|it| &it.pieces).map(|piece| piece.lease);
        let held = exchanges.iter().flat_map(|it| &it.holding).copied().chain(sent.clone());
        let held = held.filter(|id| !self.leases.contains_key(id)).map(|id| id.0.cast_signed());
        let held = Vec::from_iter(held);
        if !held.is_empty() {
            let update = "UPDATE closed_leases SET awaited = 0 WHERE id = ANY($1) AND awaited > 0";
            self.sql.change(update, values![held]);
        }
        let named = exchanges.iter().flat_map(|it| &it.failures).map(|name| name.lease);
        for id in named.clone() {
            self.leases.entry(id).and_modify(|lease| lease.has_failures = true);
        }
        self.load_closed_leases(sent.chain(named))
    }

    /// Closes the leases of a worker that has gone, and whose failures have all been sent.
    fn take_farewell(&mut self, worker: i64) -> Result<(), Error> {
        let own = self.leases.iter().filter(|(_, lease)| lease.worker == worker);
        for id in Vec::from_iter(own.map(|(&id, _)| id)) {
            self.lose_lease(id, "the workers that took it were killed")?;
        }
        let update = "UPDATE closed_leases SET awaited = 0 WHERE worker = $1 AND awaited > 0";
        self.sql.change(update, values![worker]);
        Ok(())
    }

    /// Also gives the leases whose failures could not be recorded.
    fn record_exchange(
        &mut self,
        id: i64,
        exchange: &Exchange,
    ) -> Result<(Worker, Vec<LeaseId>), Error> {
        let mut worker = self.workers.get(&id).cloned().unwrap_or_else(|| {
            tracing::info!(worker = exchange.name, machine = exchange.machine, "worker joined");
            // The next sweep counts exactly.
            self.farm.worker_counts.workers += 1;
            self.farm.worker_counts.cores += u64::from(exchange.cores);
            Worker { id, ..Worker::default() }
        });
        (worker.name, worker.machine) = (exchange.name.clone(), exchange.machine.clone());
        worker.cores = exchange.cores;
        let mut unrecorded = Vec::new();
        for piece in &exchange.pieces {
            if !self.take_piece(&mut worker, piece)? && piece.has_failure() {
                let (lease, worker) = (piece.lease.0, &worker.name);
                tracing::warn!(lease, worker, "a failure is of no lease of its worker's");
                unrecorded.push(piece.lease);
            }
        }
        if exchange.is_farewell() {
            self.take_farewell(id)?;
        }
        if exchange.leaving || self.workers.get(&id) != Some(&worker) || self.is_due(worker.seen) {
            // One that is leaving counts as silent already. Its leases last as long as ever.
            let silence = if exchange.leaving { millis(self.settings.lease_life) + 1 } else { 0 };
            worker.seen = self.now - silence;
            self.workers.insert(id, worker.clone());
        }
        Ok((worker, unrecorded))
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
        let Work::Seeds { start, until } = lease.work else { return false };
        let (progress, next) =
            (&self.campaigns[&lease.campaign], lease.next_seed().unwrap_or(until));
        // A drain cuts a guided seed short, and it would be begun again for ever.
        let would_be_in_vain = progress.goal.mode == Mode::Guided && next == start;
        next >= progress.wanted_until() || (self.now - lease.granted > OVERDUE && !would_be_in_vain)
    }

    /// The leases that a worker is to be told of: first those that it never heard of, then new
    /// ones.
    fn supply(&mut self, worker: &Worker, exchange: &Exchange) -> Vec<LeaseId> {
        let unannounced = self.leases.iter().filter(|(id, lease)| {
            lease.worker == worker.id && lease.pieces.is_empty() && !exchange.holding.contains(id)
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
