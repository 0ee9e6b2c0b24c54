//! Serves many workers' exchanges together, in three steps. Each step may be repeated without harm.
//!
//! 1. Note that the workers are alive, check their marks, and find which campaigns they speak of.
//! 2. Record their results and renew their leases, under those campaigns' locks.
//! 3. Choose new work from a snapshot, and lease it under the locks of the chosen campaigns.

use crate::api::{Exchange, ExchangeReply, FarmId, LeaseId, Piece, digest};
use crate::database::schedule::{AtHand, Choice, Order, Scheduler};
use crate::database::sql::{Later, Sql, values};
use crate::database::state::{Lease, Worker, millis, span};
use crate::database::{Database, Error, marks};
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

/// How often work is chosen for a worker, while other coordinators keep taking it first.
const ATTEMPTS_MAX: u32 = 3;
const LARGE_BATCH: usize = 64;
/// With more, cores come free so often that no short runs need make way.
const SMALL_FARM_CORES: u64 = 256;
/// In milliseconds. Work that waits behind a slow run is handed back, and in the end given up.
const QUICK_RUN: i64 = 1_000;
const SLOW: Duration = Duration::from_millis(500);
const PAUSE_MIN: Duration = Duration::from_millis(200);

/// One exchange, and what has been done for it so far.
struct Call<'a> {
    exchange: &'a Exchange,
    worker: Worker,
    /// The leases that it bears on, open or closed, and their campaigns.
    concerns: Vec<(LeaseId, FarmId)>,
    /// Its worker's open leases, once its results have been recorded.
    open: BTreeMap<LeaseId, Lease>,
    /// How many more leases to look for.
    want: u32,
    /// Whether one of its worker's leases may yet be cut short for other work.
    may_make_way: bool,
    /// Whether its worker has one of a campaign's first few leases, whose results somebody waits for.
    is_awaited: bool,
    /// The size of the reply's plans and findings.
    bytes: usize,
    reply: ExchangeReply,
}

impl Call<'_> {
    /// A lease that can end at once, since it has only short runs left and its latest were quick.
    fn spare_lease(&self) -> Option<(LeaseId, FarmId)> {
        let spare = |piece: &Piece| {
            let (lease, totals) = (self.open.get(&piece.lease)?, &piece.batch.tally.totals);
            let is_quick = millis(totals.elapsed) / QUICK_RUN < totals.guided.runs.cast_signed();
            (is_quick && lease.left.is_empty()).then_some((piece.lease, lease.campaign))
        };
        // Otherwise the work for which it has made way may be waiting behind it already.
        let has_room = self.may_make_way && self.open.len() <= self.worker.cores as usize * 5 / 4;
        self.exchange.pieces.iter().find_map(spare).filter(|_| has_room)
    }
}

impl Database {
    /// Records what workers report, and returns the reply to each. Each exchange must have
    /// passed [`Exchange::check`]. After an error, some of their results may be on record.
    pub fn exchange(&self, exchanges: &[&Exchange]) -> Result<Vec<ExchangeReply>, Error> {
        let start = Instant::now();
        let mut calls = self.check_in(exchanges)?;
        let checked_in_ms = millis(start.elapsed());
        self.record(&mut calls)?;
        let recorded_ms = millis(start.elapsed());
        // In a large batch nearly always somebody is refused, and the others should not wait for that.
        for _ in 0..if calls.len() < LARGE_BATCH { ATTEMPTS_MAX } else { 1 } {
            if calls.iter().any(|call| call.want > 0 || call.spare_lease().is_some()) {
                self.supply(&mut calls)?;
            }
        }
        if start.elapsed() > SLOW {
            let (exchanges, supplied_ms) = (calls.len(), millis(start.elapsed()));
            tracing::warn!(exchanges, checked_in_ms, recorded_ms, supplied_ms, "slow batch");
        }
        let reply = |Call { exchange, mut reply, is_awaited, want, .. }: Call<'_>| {
            if want > 0 {
                reply.again_in = reply.again_in.min(PAUSE_MIN);
            }
            // An idle core costs little to answer, and a new campaign may be waiting for it.
            if is_awaited
                || exchange.holding.len() + reply.assignments.len() < exchange.want as usize
            {
                reply.again_in = (reply.again_in / 4).max(PAUSE_MIN).min(reply.again_in);
            }
            reply
        };
        Ok(calls.into_iter().map(reply).collect())
    }

    fn check_in<'a>(&self, exchanges: &[&'a Exchange]) -> Result<Vec<Call<'a>>, Error> {
        // The secret key alone names a worker. Its spooled failures must still count when it
        // restarts with a new token.
        let ids = Vec::from_iter(exchanges.iter().map(|it| digest(it.key.0.as_bytes())));
        let mentioned = exchanges.iter().flat_map(|it| reported(it).chain(it.holding.clone()));
        let mentioned = Vec::from_iter(mentioned.map(|id| id.0.cast_signed()));
        let ask = |sql: &mut Sql| {
            let workers =
                "SELECT id, seen, name, machine, cores, trouble FROM workers WHERE id = ANY($1)";
            // In this order, a lease that closes meanwhile is not missed.
            let open = "SELECT worker, id, campaign, 1 FROM leases WHERE worker = ANY($1)";
            let closed =
                "SELECT worker, id, campaign, awaited FROM closed_leases WHERE id = ANY($1)";
            let awaited = "SELECT worker, id, campaign, awaited FROM closed_leases
                           WHERE worker = ANY($1) AND awaited > 0";
            let listing = ids.iter().zip(exchanges).filter(|(_, it)| it.lists_all_leases());
            let leases = [
                (open, ids.clone()),
                (closed, mentioned),
                (awaited, listing.map(|it| *it.0).collect()),
            ];
            let leases =
                leases.map(|(query, ids)| sql.later::<(i64, _, _, bool)>(query, values![ids]));
            let marks = marks::ask(sql, exchanges.iter().flat_map(|it| &it.marks));
            (sql.later(workers, values![ids.clone()]), leases, marks)
        };
        self.transaction_with_queries(Some(&[]), ask, |tx, (workers, leases, marks)| {
            let marks = BTreeSet::from_iter(marks.map_or(Ok(Vec::new()), Later::rows)?);
            let worker = |(id, seen, name, machine, cores, trouble)| {
                (id, Worker { id, seen, name, machine, cores, trouble, seeds_checked: 0 })
            };
            let mut workers = BTreeMap::from_iter(workers.rows()?.into_iter().map(worker));
            let mut own = BTreeMap::<_, Vec<_>>::new();
            for query in leases {
                for (worker, lease, campaign, is_awaited) in query.rows()? {
                    own.entry(worker).or_default().push((lease, campaign, is_awaited));
                }
            }
            let (again_in, mut changed) = (self.pause(tx.farm.worker_counts.workers), BTreeSet::new());
            let mut calls = Vec::new();
            for (&id, &exchange) in ids.iter().zip(exchanges) {
                let Exchange { name, machine, cores, leaving, .. } = exchange;
                let known = workers.entry(id).or_insert_with(|| {
                    tracing::info!(worker = name, machine, "worker joined");
                    tx.ledger.joined.workers += 1;
                    tx.ledger.joined.cores += u64::from(*cores);
                    Worker { id, ..Worker::default() }
                });
                let (name, machine) = (name.clone(), machine.clone());
                let mut worker = Worker { name, machine, cores: *cores, ..known.clone() };
                let own = own.get(&id).map_or(&[][..], Vec::as_slice);
                // A write makes the commit wait for the standby, so no failover brings that lease back.
                let is_of_no_lease = |piece: &Piece| own.iter().all(|it| it.0 != piece.lease);
                let must_write = *leaving || exchange.pieces.iter().any(is_of_no_lease);
                if must_write || worker != *known || tx.now - known.seen >= self.settings.renewal() {
                    // One that is leaving counts as silent already. Its leases last as long as ever.
                    let silence = if *leaving { millis(self.settings.lease_life) + 1 } else { 0 };
                    worker.seen = tx.now - silence;
                    *known = worker.clone();
                    changed.insert(id);
                }
                let reply = ExchangeReply { again_in, ..tx.answer_marks(&exchange.marks, &marks) };
                let is_served = reply.forgotten.is_empty();
                calls.push(Call {
                    exchange,
                    worker,
                    concerns: if is_served { concerns(exchange, own) } else { Vec::new() },
                    open: BTreeMap::new(),
                    want: if is_served { exchange.want } else { 0 },
                    may_make_way: exchange.want == 0 && !leaving && tx.cores() <= SMALL_FARM_CORES,
                    is_awaited: false,
                    bytes: 0,
                    reply,
                });
            }
            tx.sql.insert(
                "INSERT INTO workers VALUES ROWS ON CONFLICT (id) DO UPDATE SET seen = excluded.seen,
                     name = excluded.name, machine = excluded.machine, cores = excluded.cores",
                changed.iter().map(|id| workers[id].row()).collect(),
            );
            Ok(calls)
        })
    }

    /// A small farm answers at once, and the largest hear from each worker every four seconds.
    fn pause(&self, workers: u64) -> Duration {
        let pause = (4 * workers).min(2_000).max(workers) as i64;
        span(pause.clamp(millis(PAUSE_MIN), 4_000).min(self.settings.renewal()))
    }

    fn record(&self, calls: &mut [Call<'_>]) -> Result<(), Error> {
        let campaigns = calls.iter().flat_map(|call| &call.concerns).map(|it| it.1);
        let receipts = self.in_lanes(campaigns, |campaigns| {
            let (mut places, mut callers, mut leases) = (Vec::new(), Vec::new(), Vec::new());
            for (place, call) in calls.iter().enumerate() {
                let (count, all) = (leases.len(), call.concerns.iter());
                leases.extend(all.filter(|it| campaigns.contains(&it.1)).map(|it| it.0));
                if leases.len() > count {
                    places.push(place);
                    callers.push((&call.worker, call.exchange));
                }
            }
            Ok(places.into_iter().zip(self.take_reports(campaigns, &leases, &callers)?))
        })?;
        let mut recorded = BTreeSet::new();
        for (place, receipt) in receipts.into_iter().flatten() {
            recorded.extend(receipt.recorded.into_iter().map(|piece| (place, piece)));
            calls[place].is_awaited |= receipt.is_awaited;
            calls[place].open.extend(receipt.open);
            calls[place].reply.drain.extend(receipt.drain);
            calls[place].reply.acknowledgements.extend(receipt.acknowledgements);
        }
        for (place, Call { exchange, open, reply, .. }) in calls.iter_mut().enumerate() {
            if !reply.forgotten.is_empty() {
                let worker = &exchange.name;
                tracing::warn!(worker, "the database may have lost failures; they are sent again");
                continue;
            }
            reply.withdrawn.extend(exchange.holding.iter().filter(|id| !open.contains_key(id)));
            for (number, piece) in exchange.pieces.iter().enumerate() {
                if piece.has_failure() && !recorded.contains(&(place, number)) {
                    let (lease, worker) = (piece.lease.0, &exchange.name);
                    tracing::warn!(lease, worker, "a failure is of no lease of its worker's");
                    reply.unrecorded.push(piece.lease);
                }
            }
        }
        Ok(())
    }

    /// Afterwards, a call wants only as many leases as were chosen for it in vain.
    fn supply(&self, calls: &mut [Call<'_>]) -> Result<(), Error> {
        let (mut scheduler, mut orders) = (self.pool.read(Scheduler::read)?, Vec::new());
        for (place, Call { exchange, worker, open, want, .. }) in calls.iter_mut().enumerate() {
            // Those that it never heard of come first.
            let is_unannounced =
                |id: &_, it: &mut Lease| it.pieces.is_empty() && !exchange.holding.contains(id);
            let mut held = Vec::from_iter(open.values().cloned());
            let again = open.extract_if(.., is_unannounced).map(|(id, lease)| Order {
                worker: worker.id,
                campaign: lease.campaign,
                choice: Choice::Again(id),
                turn: None,
            });
            let new =
                std::iter::from_fn(|| scheduler.choose(worker, AtHand::of(exchange), &mut held));
            orders
                .extend(again.chain(new).take(std::mem::take(want) as usize).map(|it| (place, it)));
        }
        let mut replaced = BTreeMap::new();
        for (place, call) in calls.iter_mut().enumerate() {
            let Some((lease, campaign)) = call.spare_lease() else { continue };
            call.may_make_way = false;
            let (worker, mut held) =
                ((&call.worker, AtHand::of(call.exchange)), call.open.values().cloned().collect());
            if let Some(order) = scheduler.choose_in_place_of(campaign, worker, &mut held) {
                replaced.insert(orders.len(), lease);
                orders.push((place, order));
            }
        }
        let floors = scheduler.floors;
        let granted = self.in_lanes(orders.iter().map(|(_, it)| it.campaign), |campaigns| {
            let own =
                orders.iter().enumerate().filter(|(_, (_, it))| campaigns.contains(&it.campaign));
            let (numbers, own): (Vec<_>, Vec<_>) =
                own.map(|(number, (_, it))| (number, it)).unzip();
            Ok((numbers, self.grant(campaigns, &own, floors)?))
        })?;
        let mut leases = BTreeMap::new();
        for (numbers, (ids, specs)) in &granted {
            leases.extend(numbers.iter().zip(ids).map(|(&number, &id)| (number, (id, specs))));
        }
        for (number, (lease, specs)) in leases {
            let Call { reply, bytes, want, is_awaited, .. } = &mut calls[orders[number].0];
            *is_awaited |= matches!(orders[number].1.choice, Choice::Seeds { is_first: true, .. });
            match lease {
                Some(lease) => {
                    reply.assignments.extend(specs.assign(lease, bytes)?);
                    reply.drain.extend(replaced.get(&number));
                }
                None => *want += u32::from(!replaced.contains_key(&number)),
            }
        }
        Ok(())
    }
}

/// The leases that an exchange bears on, and their campaigns. `own` has those of its worker's that are on
/// record, with whether each is awaited. A failure says which campaign any other was of.
fn concerns(exchange: &Exchange, own: &[(LeaseId, FarmId, bool)]) -> Vec<(LeaseId, FarmId)> {
    let reported = BTreeSet::from_iter(reported(exchange));
    let known = own.iter().filter(|(id, _, is_awaited)| *is_awaited || reported.contains(id));
    let claimed =
        exchange.pieces.iter().filter_map(|it| Some((it.lease, it.terms.as_ref()?.campaign)));
    // What is on record comes last, and so counts.
    let all = claimed.chain(known.map(|&(lease, campaign, _)| (lease, campaign)));
    BTreeMap::from_iter(all).into_iter().collect()
}

/// The leases of which an exchange has results, or names failures.
fn reported(exchange: &Exchange) -> impl Iterator<Item = LeaseId> {
    let named = exchange.failures.iter().map(|name| name.lease);
    exchange.pieces.iter().map(|piece| piece.lease).chain(named)
}
