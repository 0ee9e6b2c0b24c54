//! Takes what workers say of the locked campaigns' leases, and renews those that they hold.

use super::Transaction;
use super::leases::Grant;
use crate::api::{Acknowledgement, Ending, Exchange, FarmId, LeaseId, Piece};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{Lease, Work, Worker, millis};
use crate::database::{Database, Error};
use reprise_campaign::Mode;
use reprise_driver::runner::BuildId;
use std::collections::{BTreeMap, BTreeSet};

/// Seeds that have been held this long were misjudged, or are stuck behind other work.
const OVERDUE: i64 = 15_000;
/// A campaign with such a burden got its cores before its failures were known, and must give them back.
const BURDEN_MAX: f64 = 2.0;
/// No request is taken to be held up for longer than this.
const DELAY_MAX: i64 = 3_600_000;

/// What some campaigns have to say to one exchange.
#[derive(Default)]
pub(in crate::database) struct Receipt {
    /// The places of the pieces that are on record.
    pub recorded: Vec<usize>,
    /// For those of them that have failures.
    pub acknowledgements: Vec<Acknowledgement>,
    /// Its worker's leases that are still open.
    pub open: Vec<(LeaseId, Lease)>,
    pub drain: Vec<LeaseId>,
    /// Whether one of those may give its campaign its first result.
    pub is_awaited: bool,
}

impl Database {
    /// Records all that `callers` say of these `leases`, which are those of the `campaigns`.
    pub(in crate::database) fn take_reports(
        &self,
        campaigns: &[FarmId],
        leases: &[LeaseId],
        callers: &[(&Worker, &Exchange)],
    ) -> Result<Vec<Receipt>, Error> {
        let ids = || values![Vec::from_iter(leases.iter().map(|id| id.0.cast_signed()))];
        let ask = |sql: &mut Sql| {
            let closed = "SELECT id, worker, campaign, start, until, job FROM closed_leases
                          WHERE id = ANY($1)";
            (
                sql.later("SELECT id, state FROM leases WHERE id = ANY($1)", ids()),
                sql.later(closed, ids()),
            )
        };
        self.transaction_with_queries(Some(campaigns), ask, |tx, (open, closed)| {
            tx.leases.load(open.rows()?.into_iter().map(|(id, Json(lease))| (id, lease)));
            for (id, worker, campaign, start, until, Json(job)) in closed.rows()? {
                tx.closed_leases.insert(id, Grant { worker, campaign, seeds: start..until, job });
            }
            callers.iter().for_each(|(worker, it)| tx.restore_leases(worker, &it.pieces, leases));
            tx.note_mentions(callers);
            tx.note_service(callers);
            // All results come first, since they may end a campaign.
            let recorded = callers.iter().map(|(worker, it)| tx.take_pieces(worker, it));
            let recorded = recorded.collect::<Result<Vec<_>, _>>()?;
            tx.compare_second_passes()?;
            let missing = tx.missing_builds()?;
            tx.settle_unknown();
            tx.take_names(callers)?;
            let mut held = BTreeMap::<_, Vec<_>>::new();
            tx.leases.iter().for_each(|(&id, it)| held.entry(it.worker).or_default().push(id));
            let answer = |((worker, exchange), recorded): (&(&Worker, &Exchange), Vec<usize>)| {
                let own = held.get(&worker.id).map_or(&[][..], Vec::as_slice);
                let pieces = recorded.iter().map(|&place| &exchange.pieces[place]);
                let acknowledgements = tx.acknowledge(pieces, &missing);
                Receipt { recorded, acknowledgements, ..tx.renew(worker, exchange, own) }
            };
            Ok(callers.iter().zip(recorded).map(answer).collect())
        })
    }
}

impl Transaction<'_> {
    /// The workers of the closed leases that these exchanges are about, or their spools, are back.
    /// They name or send all that they know, so they are no longer awaited. But a worker that holds a
    /// lease may find more, until it sends that lease's last piece or no longer has it.
    fn note_mentions(&mut self, callers: &[(&Worker, &Exchange)]) {
        let exchanges = || callers.iter().map(|(_, exchange)| exchange);
        let ended = exchanges().flat_map(|it| {
            let pieces = it.pieces.iter();
            let last =
                pieces.filter(|piece| piece.end.is_some() || !it.holding.contains(&piece.lease));
            last.map(|piece| &piece.lease)
        });
        let gone = callers.iter().filter(|(_, it)| it.is_farewell()).map(|(worker, _)| worker.id);
        let (ended, gone) = (BTreeSet::from_iter(ended), BTreeSet::from_iter(gone));
        let heard = self.closed_leases.iter();
        let heard = heard.filter(|(id, it)| ended.contains(id) || gone.contains(&it.worker));
        self.stop_awaiting(heard.map(|(&id, _)| id).collect(), i64::MAX);
        let is_dropped = |(id, grant): &(&LeaseId, &Grant)| {
            callers.iter().any(|(worker, it)| {
                worker.id == grant.worker && it.lists_all_leases() && !it.holding.contains(id)
            })
        };
        // A request from before a lease was granted does not list it either.
        let dropped = self.closed_leases.iter().filter(is_dropped);
        self.stop_awaiting(dropped.map(|(&id, _)| id).collect(), self.now - DELAY_MAX);
        for name in exchanges().flat_map(|it| &it.failures) {
            self.leases.entry(name.lease).and_modify(|lease| lease.has_failures = true);
        }
    }

    /// Advances the clocks of the campaigns that these workers are serving. An outage or a wait for a core does
    /// not count, nor does more of a worker's silence than the longest pause between its exchanges.
    fn note_service(&mut self, callers: &[(&Worker, &Exchange)]) {
        let earliest = self.farm.resumed.max(self.now - millis(self.settings.lease_life) / 4);
        for (worker, exchange) in callers {
            let held = exchange.holding.iter().chain(exchange.pieces.iter().map(|it| &it.lease));
            for id in held {
                let Some(lease) = self.leases.get_mut(id).filter(|it| it.worker == worker.id)
                else {
                    continue;
                };
                let progress = self.campaigns.row(lease.campaign);
                if !exchange.waiting.contains(id) {
                    progress.note_service(
                        lease.granted.max(lease.waited_until).max(earliest),
                        self.now,
                    );
                } else if progress.goal.time_limit.is_some() {
                    lease.waited_until = self.now;
                }
            }
        }
    }

    fn stop_awaiting(&mut self, leases: Vec<LeaseId>, if_closed_before: i64) {
        if !leases.is_empty() {
            let update = "UPDATE closed_leases SET awaited = 0
                          WHERE id = ANY($1) AND awaited > 0 AND awaited < $2";
            self.sql.change(
                update,
                values![
                    Vec::from_iter(leases.iter().map(|id| id.0.cast_signed())),
                    if_closed_before
                ],
            );
        }
    }

    /// Gives the places of those that it has recorded.
    fn take_pieces(&mut self, worker: &Worker, exchange: &Exchange) -> Result<Vec<usize>, Error> {
        self.workers.load([(worker.id, worker.clone())]);
        let (mut worker, mut recorded) = (self.workers[&worker.id].clone(), Vec::new());
        for (place, piece) in exchange.pieces.iter().enumerate() {
            recorded.extend(self.take_piece(&mut worker, piece)?.then_some(place));
        }
        // It has gone, and its failures have all been sent.
        if exchange.is_farewell() {
            let own = self.leases.iter().filter(|(_, lease)| lease.worker == worker.id);
            let own = Vec::from_iter(own.map(|(&id, _)| id));
            for &id in &own {
                self.lose_lease(id, "the workers that took it were killed")?;
            }
            self.stop_awaiting(own, i64::MAX);
        }
        self.workers.insert(worker.id, worker);
        Ok(recorded)
    }

    /// The builds that have been deleted, by the leases under which failures of theirs have just come.
    fn missing_builds(&mut self) -> Result<BTreeMap<LeaseId, BuildId>, Error> {
        let mut missing = BTreeMap::new();
        for (campaign, leases) in &self.failing_leases {
            // A campaign keeps its build while it is open, and only a late failure reopens it.
            let is_late = leases.iter().any(|lease| !self.leases.contains_key(lease));
            let build = &self.campaigns[campaign].build;
            let query = "SELECT count(*) FROM builds WHERE id = $1";
            if is_late && !self.sql.one::<bool>(query, values![build.as_str()])? {
                missing.extend(leases.iter().map(|&lease| (lease, build.clone())));
            }
        }
        Ok(missing)
    }

    fn acknowledge<'a>(
        &mut self,
        recorded: impl Iterator<Item = &'a Piece>,
        missing_builds: &BTreeMap<LeaseId, BuildId>,
    ) -> Vec<Acknowledgement> {
        let leases = BTreeSet::from_iter(recorded.filter(|it| it.has_failure()).map(|it| it.lease));
        let acknowledge = |lease| Acknowledgement {
            lease,
            mark: self.mark(),
            missing_build: missing_builds.get(&lease).cloned(),
        };
        leases.into_iter().map(acknowledge).collect()
    }

    fn renew(&mut self, worker: &Worker, exchange: &Exchange, own: &[LeaseId]) -> Receipt {
        let mut drain = Vec::new();
        for &id in &exchange.holding {
            let Some(lease) = self.leases.get(&id).filter(|lease| lease.worker == worker.id) else {
                continue;
            };
            let (campaign, since) = (lease.campaign, self.now - lease.renewed);
            drain.extend(self.should_drain(lease).then_some(id));
            if self.now - lease.granted > OVERDUE {
                self.campaigns.row(campaign).overdue.insert(id);
            }
            if since >= self.settings.renewal() {
                // It has reported nothing for a while, so its owner pays by the clock until it does.
                let running = since.min(millis(self.settings.lease_life));
                let lease = self.leases.row(id);
                (lease.renewed, lease.prepaid) = (self.now, lease.prepaid + running);
                self.charge(campaign, running);
            }
        }
        let open = Vec::from_iter(own.iter().map(|id| (*id, self.leases[id].clone())));
        let is_awaited =
            open.iter().any(|(_, it)| self.campaigns[&it.campaign].awaits_first_result(it.work));
        Receipt { open, drain, is_awaited, ..Receipt::default() }
    }

    fn should_drain(&self, lease: &Lease) -> bool {
        let progress = &self.campaigns[&lease.campaign];
        let is_flooding = progress.burden() - progress.burden_of_a_lease() > BURDEN_MAX;
        let must_yield = is_flooding || self.now - lease.granted > OVERDUE;
        let (start, next) = match lease.work {
            Work::Seeds { start, until } => (start, lease.next_seed().unwrap_or(until)),
            Work::Job(id) => {
                return self.jobs[&id].is_search() && (must_yield || progress.ending.is_some());
            }
        };
        // A drain cuts a guided seed short, and it would be begun again for ever.
        let would_be_in_vain = progress.goal.mode == Mode::Guided && next == start;
        // A limit may leave seeds that are owed, but no short runs.
        (lease.left.is_empty() && progress.ending == Some(Ending::Limit))
            || next >= progress.wanted_until()
            || (must_yield && !would_be_in_vain)
    }
}
