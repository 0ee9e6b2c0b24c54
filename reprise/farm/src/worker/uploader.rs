//! The thread that makes a worker's exchanges with the farm: it sends results and fetches leases.

use crate::api::{Client, End, Error, Exchange, ExchangeReply, LeaseUpdate, UPDATES_MAX};
use crate::worker::builds::Builds;
use crate::worker::lease::Lease;
use crate::worker::lease_table::LeaseTable;
use crate::worker::reminder::{REMINDERS_MAX, Reminder, remind, with_heartbeats};
use crate::worker::spool::Spool;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const TICK: Duration = Duration::from_millis(20);
/// When seeds keep failing, their updates are sent and synced no more often than this.
const FAILURE_SEND_INTERVAL: Duration = Duration::from_secs(1);
/// How long before a core would idle its next lease is asked for, besides two round trips.
const LEAD: Duration = Duration::from_millis(700);
const BACKOFF_MIN: Duration = Duration::from_millis(200);
/// Short, so that a worker is back before its leases are given to others.
const BACKOFF_MAX: Duration = Duration::from_secs(4);
/// A lease is given up once its update has been refused this often by itself.
const REFUSALS_MAX: u32 = 2;
/// After being told to stop: how long seeds under way may take, and how long the farm may.
const GRACE: Duration = Duration::from_secs(4);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(8);

/// An exchange under way. It has a thread, so that failures are spooled while a coordinator hangs.
type PendingExchange = JoinHandle<Attempt>;

struct Attempt {
    sent: Exchange,
    answer: Result<ExchangeReply, Error>,
    /// If it failed, what got through instead.
    reminded: Option<Reminder>,
}

pub struct Uploader {
    client: Client,
    /// What every exchange says.
    identity: Exchange,
    lease_table: Arc<LeaseTable>,
    builds: Arc<Builds>,
    spool: Arc<Spool>,
    /// When the last exchange began, how long it took, and when the next must be.
    sent: Instant,
    round_trip: Duration,
    next: Instant,
    /// How many of the leases that it last asked for it did not get.
    unmet: u32,
    /// Set during an outage.
    backoff: Option<Duration>,
    /// When failures were last sealed.
    failures_sent: Option<Instant>,
    /// Set while updates go one at a time, to find which the farm refuses. It counts how often the
    /// first has been.
    refusals: Option<u32>,
    /// How many reminders in a row have been answered.
    reminders: u32,
}

impl Uploader {
    pub fn new(
        client: Client,
        identity: Exchange,
        lease_table: Arc<LeaseTable>,
        builds: Arc<Builds>,
        spool: Arc<Spool>,
    ) -> Uploader {
        let (sent, next, round_trip) = (Instant::now(), Instant::now(), Duration::ZERO);
        let (unmet, backoff, failures_sent, refusals, reminders) = Default::default();
        Uploader {
            client,
            identity,
            lease_table,
            builds,
            spool,
            sent,
            round_trip,
            next,
            unmet,
            backoff,
            failures_sent,
            refusals,
            reminders,
        }
    }

    /// Goes on until `stop` is set and the leases are given back, or the farm refuses the token.
    pub fn run(&mut self, stop: &AtomicBool) -> Result<(), Error> {
        let ended = self.exchange_until(stop);
        for lease in self.lease_table.leases().values_mut() {
            lease.end(End::Done);
            lease.seal();
        }
        self.update_spool();
        ended
    }

    fn exchange_until(&mut self, stop: &AtomicBool) -> Result<(), Error> {
        let (mut pending, mut stopping, mut has_said_leaving) =
            (None::<PendingExchange>, None, false);
        loop {
            if let Some(finished) = pending.take_if(|pending| pending.is_finished()) {
                let attempt = finished.join().expect("an exchange does not panic");
                has_said_leaving = attempt.sent.leaving;
                self.receive(attempt)?;
            }
            self.lease_table.end_stalled(TICK);
            if stop.load(Relaxed) {
                self.identity.leaving = true;
                if !has_said_leaving {
                    self.next = Instant::now();
                }
                let waited = stopping.get_or_insert_with(Instant::now).elapsed();
                let is_late = waited > GRACE;
                for lease in self.lease_table.leases().values_mut() {
                    if is_late { lease.end(End::Done) } else { lease.drain() }
                }
                if waited > SHUTDOWN_TIMEOUT
                    || (has_said_leaving && self.lease_table.leases().is_empty())
                {
                    return Ok(());
                }
            }
            self.seal_urgent_results();
            let cores = if stopping.is_some() { 0 } else { self.identity.cores };
            let want = self.lease_table.shortfall(cores, LEAD + 2 * self.round_trip);
            if pending.is_none() && self.is_time(want) {
                pending = Some(self.send(want));
            }
            thread::sleep(TICK);
        }
    }

    /// Seals and spools the ends of leases at once, and failures at most once in each interval.
    fn seal_urgent_results(&mut self) {
        let is_due = self.failures_sent.is_none_or(|at| at.elapsed() > FAILURE_SEND_INTERVAL);
        let mut sealed_any = false;
        for lease in
            self.lease_table.leases().values_mut().filter(|lease| lease.has_urgent_results())
        {
            if is_due || lease.has_ended() {
                lease.seal();
                sealed_any = true;
                self.failures_sent =
                    if lease.has_ended() { self.failures_sent } else { Some(Instant::now()) };
            }
        }
        if sealed_any {
            self.update_spool();
        }
    }

    fn is_time(&mut self, want: u32) -> bool {
        self.unmet = self.unmet.min(want);
        let has_updates =
            || self.lease_table.leases().values().any(|lease| !lease.sealed.is_empty());
        Instant::now() >= self.next
            || (self.backoff.is_none() && (want > self.unmet || has_updates()))
    }

    fn send(&mut self, want: u32) -> PendingExchange {
        // Passes go with whatever else is going. In an outage they gather in one update.
        for lease in self.lease_table.leases().values_mut().filter(|lease| lease.sealed.is_empty())
        {
            lease.seal();
        }
        self.update_spool();
        let holding = self.lease_table.leases().keys().copied().collect();
        let count = if self.refusals.is_some() { 1 } else { UPDATES_MAX };
        let (updates, builds) = (
            self.lease_table.load(count),
            if want > 0 { self.builds.cached() } else { Vec::new() },
        );
        let unsent = self.lease_table.with_failures_besides(&updates);
        let sent = Exchange { want, holding, unsent, builds, updates, ..self.identity.clone() };
        let (client, identity) = (self.client.clone(), self.identity.clone());
        let (owing, is_blocked) = (self.lease_table.owing(), self.reminders >= REMINDERS_MAX);
        let table = Arc::clone(&self.lease_table);
        self.sent = Instant::now();
        thread::spawn(move || {
            let answer =
                with_heartbeats(&client, &identity, || table.owing(), || client.exchange(&sent));
            let reminded = answer.is_err().then(|| remind(&client, &identity, owing, is_blocked));
            Attempt { sent, answer, reminded: reminded.flatten() }
        })
    }

    fn receive(&mut self, Attempt { sent, answer, reminded }: Attempt) -> Result<(), Error> {
        match answer {
            Ok(reply) => {
                if self.backoff.take().is_some() {
                    tracing::info!("the farm is back");
                }
                self.round_trip = self.sent.elapsed().min(Duration::from_secs(2));
                self.next = Instant::now() + reply.again_in.min(Duration::from_secs(60));
                self.unmet = sent.want.saturating_sub(reply.assignments.len() as u32);
                self.prefetch(&reply);
                let is_unrecorded =
                    |it: &&LeaseUpdate| it.has_failure() && reply.unrecorded.contains(&it.lease);
                self.spool.set_aside(sent.updates.iter().filter(is_unrecorded).cloned().collect());
                self.lease_table.apply(&sent.updates, reply);
                let has_more = !self.lease_table.load(1).is_empty();
                self.refusals = self.refusals.and(has_more.then_some(0));
                self.update_spool();
            }
            // If the reminder was answered, the token is good, and it was a proxy that refused.
            Err(error @ Error::Refused { status: 401 | 403, .. }) if reminded.is_none() => {
                return Err(error);
            }
            Err(error) if error.blames_request() => {
                self.take_refusal(&sent.updates, &error);
                self.back_off(&error);
            }
            Err(error) => self.back_off(&error),
        }
        self.reminders = if reminded.is_some() { self.reminders + 1 } else { 0 };
        if let Some(earlier) = self.reminders.checked_sub(1) {
            // The farm is there, so this is no outage to be sat out.
            self.next = Instant::now() + FAILURE_SEND_INTERVAL.min(BACKOFF_MIN * earlier);
        }
        if let Some(Reminder::Notice(leases)) = reminded {
            self.lease_table.close_as_owing(&leases);
            self.update_spool();
        }
        Ok(())
    }

    /// One update that the farm will never take must not hold up the others, or be lost.
    fn take_refusal(&mut self, sent: &[LeaseUpdate], error: &Error) {
        let refusals = self.refusals.get_or_insert(0);
        let [update] = sent else { return };
        *refusals += 1;
        if *refusals >= REFUSALS_MAX {
            *refusals = 0;
            tracing::error!(%error, lease = update.lease.0, "giving up a lease");
            let failing = self.lease_table.with(update.lease, |it| it.give_up(&error.to_string()));
            self.spool.set_aside(failing.unwrap_or_default());
            self.update_spool();
        }
    }

    /// Downloads new builds while the cores finish what they have.
    fn prefetch(&self, reply: &ExchangeReply) {
        let mut wanted: Vec<_> = reply.assignments.iter().map(|it| it.build_id.clone()).collect();
        if wanted.is_empty() {
            return;
        }
        let cached = self.builds.cached();
        wanted.retain(|id| !cached.contains(id));
        wanted.dedup();
        for id in wanted {
            let builds = Arc::clone(&self.builds);
            thread::spawn(move || drop(builds.get(&id)));
        }
    }

    fn back_off(&mut self, error: &Error) {
        if self.backoff.is_none() {
            tracing::warn!(%error, "working on, and trying again");
        }
        let backoff = self.backoff.map_or(BACKOFF_MIN, |last| BACKOFF_MAX.min(2 * last));
        self.backoff = Some(backoff);
        // With jitter, so that a thousand workers do not all come back at once.
        self.next = Instant::now() + backoff.mul_f64(0.5 + fastrand::f64() / 2.0);
    }

    fn update_spool(&mut self) {
        let leases = self.lease_table.leases();
        let updates = leases.values().flat_map(Lease::unsent_updates).collect();
        let sealed = leases.iter().map(|(&id, lease)| (id, lease.updates_sealed));
        let sealed = BTreeMap::from_iter(sealed);
        drop(leases);
        self.spool.keep(updates, |id, number| sealed.get(&id).is_some_and(|&next| number >= next));
    }
}
