//! The thread that makes a worker's exchanges with the farm: it sends results and fetches leases.

use crate::api::{
    Acknowledgement, Client, End, Error, Exchange, ExchangeReply, FAILURE_SEND_INTERVAL,
    PIECES_MAX, Piece,
};
use crate::worker::builds::Builds;
use crate::worker::core::IdleExecutor;
use crate::worker::corpora::Corpora;
use crate::worker::idle::Idle;
use crate::worker::lease_table::LeaseTable;
use crate::worker::spool::Spool;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const TICK: Duration = Duration::from_millis(20);
/// How long before a core would idle its next lease is asked for, besides two round trips.
const LEAD: Duration = Duration::from_millis(700);
const BACKOFF_MIN: Duration = Duration::from_millis(200);
/// Short, so that a worker is back before its leases are given to others.
const BACKOFF_MAX: Duration = Duration::from_secs(4);
/// A lease is given up once its piece has been refused this often by itself.
const REFUSALS_MAX: u32 = 2;
/// After being told to stop: how long seeds under way may take, and how long the farm may.
const GRACE: Duration = Duration::from_secs(4);
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(8);

/// An exchange under way. It has a thread, so that leases are tended while a coordinator hangs.
type PendingExchange = JoinHandle<Attempt>;

struct Attempt {
    sent: Exchange,
    answer: Result<ExchangeReply, Error>,
}

pub struct Uploader {
    client: Client,
    /// What every exchange says.
    identity: Exchange,
    lease_table: Arc<LeaseTable>,
    builds: Arc<Builds>,
    corpora: Arc<Corpora>,
    idle: Arc<Idle<IdleExecutor>>,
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
    /// Set while pieces go one at a time, to find which the farm refuses. It counts how often the
    /// first has been.
    refusals: Option<u32>,
    /// Whether the farm's last answer could be read. Until then no work is asked for, since a
    /// coordinator of another version would blame the seeds of the leases that it let expire.
    is_understood: bool,
}

impl Uploader {
    pub fn new(
        client: Client,
        identity: Exchange,
        lease_table: Arc<LeaseTable>,
        builds: Arc<Builds>,
        corpora: Arc<Corpora>,
        idle: Arc<Idle<IdleExecutor>>,
        spool: Arc<Spool>,
    ) -> Uploader {
        let (sent, next, round_trip) = (Instant::now(), Instant::now(), Duration::ZERO);
        let (unmet, backoff, failures_sent, refusals, is_understood) = Default::default();
        Uploader {
            client,
            identity,
            lease_table,
            builds,
            corpora,
            idle,
            spool,
            sent,
            round_trip,
            next,
            unmet,
            backoff,
            failures_sent,
            refusals,
            is_understood,
        }
    }

    /// Goes on until `stop` is set and the leases are given back, or the farm refuses the token.
    pub fn run(&mut self, stop: &AtomicBool) -> Result<(), Error> {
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
            if pending.is_none() && self.is_time(self.want()) {
                pending = Some(self.send());
            }
            thread::sleep(TICK);
        }
    }

    /// Seals the ends of leases at once, and failures at most once in each interval.
    fn seal_urgent_results(&mut self) {
        let is_due = self.failures_sent.is_none_or(|at| at.elapsed() > FAILURE_SEND_INTERVAL);
        for lease in
            self.lease_table.leases().values_mut().filter(|lease| lease.has_urgent_results())
        {
            if is_due || lease.has_ended() {
                lease.seal();
                self.failures_sent =
                    if lease.has_ended() { self.failures_sent } else { Some(Instant::now()) };
            }
        }
    }

    fn want(&self) -> u32 {
        let wants_work = !self.identity.leaving && self.is_understood;
        let cores = if wants_work { self.identity.cores } else { 0 };
        self.lease_table.shortfall(cores, LEAD + 2 * self.round_trip)
    }

    fn is_time(&mut self, want: u32) -> bool {
        self.unmet = self.unmet.min(want);
        let has_updates =
            || self.lease_table.leases().values().any(|lease| !lease.sealed.is_empty());
        Instant::now() >= self.next
            || (self.backoff.is_none() && (want > self.unmet || has_updates()))
    }

    fn send(&mut self) -> PendingExchange {
        // Passes go with whatever else is going. In an outage they gather in one piece.
        for lease in self.lease_table.leases().values_mut().filter(|lease| lease.sealed.is_empty())
        {
            lease.seal();
        }
        let holding = self.lease_table.leases().keys().copied().collect();
        let waiting = self.lease_table.waiting();
        let load = self.lease_table.load(if self.refusals.is_some() { 1 } else { PIECES_MAX });
        let (pieces, files): (_, Vec<_>) = load.into_iter().map(|it| (it.piece, it.files)).unzip();
        // So no lease ends before the farm has heard of all its failures.
        let carried = BTreeSet::from_iter(files.iter().flatten());
        let failures = self.spool.names_besides(|file| carried.contains(file));
        // Only now, so that a request which ends a lease also asks for the next.
        let want = self.want();
        let builds = if want > 0 { self.builds.cached() } else { Vec::new() };
        let searches = if want > 0 { self.idle.searches() } else { Vec::new() };
        let corpora = self.corpora.followed();
        let mut sent = Exchange {
            want,
            holding,
            waiting,
            failures,
            builds,
            searches,
            corpora,
            pieces,
            ..self.identity.clone()
        };
        let (client, identity) = (self.client.clone(), self.identity.clone());
        let spool = Arc::clone(&self.spool);
        self.sent = Instant::now();
        thread::spawn(move || {
            spool.sync(files.iter().flatten());
            sent.marks = spool.marks();
            let answer = client.exchange(&sent).or_else(|error| match error {
                // If the token is good for an empty request, a proxy has refused what this one carried.
                Error::Refused { status: 401 | 403, message } if !sent.pieces.is_empty() => {
                    client.exchange(&identity).and(Err(Error::Refused { status: 400, message }))
                }
                error => Err(error),
            });
            answer.iter().for_each(|reply| file_away(&spool, &sent, &files, reply));
            Attempt { sent, answer }
        })
    }

    fn receive(&mut self, Attempt { sent, answer }: Attempt) -> Result<(), Error> {
        match answer {
            Ok(reply) if !reply.forgotten.is_empty() => {
                tracing::warn!("the farm's database may have lost failures; sending them again");
                (self.next, self.backoff) = (Instant::now(), None);
            }
            Ok(mut reply) => {
                self.is_understood = true;
                reply.news.drain(..).for_each(|news| self.corpora.add(news));
                if self.backoff.take().is_some() {
                    tracing::info!("the farm is back");
                }
                self.round_trip = self.sent.elapsed().min(Duration::from_secs(2));
                self.next = Instant::now() + reply.again_in.min(Duration::from_secs(60));
                self.unmet = sent.want.saturating_sub(reply.assignments.len() as u32);
                self.prefetch(&reply);
                self.lease_table.apply(&sent.pieces, reply);
                let has_more = !self.lease_table.load(1).is_empty();
                self.refusals = self.refusals.and(has_more.then_some(0));
            }
            Err(error @ Error::Refused { status: 401 | 403, .. }) => return Err(error),
            Err(error) if error.blames_request() => {
                self.take_refusal(&sent.pieces, &error);
                self.back_off(&error);
            }
            Err(error) => {
                self.is_understood &= !matches!(error, Error::Garbled(_));
                self.back_off(&error);
            }
        }
        Ok(())
    }

    /// One piece that the farm will never take must not hold up the others, or be lost.
    fn take_refusal(&mut self, sent: &[Piece], error: &Error) {
        let refusals = self.refusals.get_or_insert(0);
        let [piece] = sent else { return };
        *refusals += 1;
        if *refusals >= REFUSALS_MAX {
            *refusals = 0;
            tracing::error!(%error, lease = piece.lease.0, "giving up a lease");
            let failing = self.lease_table.with(piece.lease, |it| it.give_up(&error.to_string()));
            self.spool.set_aside(&failing.unwrap_or_default());
        }
    }

    /// Downloads new builds and corpora while the cores finish what they have.
    fn prefetch(&self, reply: &ExchangeReply) {
        let corpora = reply.assignments.iter().filter_map(|it| it.search.corpus.as_ref());
        corpora.for_each(|name| drop(self.corpora.get(name)));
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
}

/// Does to the spool what a reply calls for. `files` has those of each piece that was sent.
fn file_away(spool: &Spool, sent: &Exchange, files: &[Vec<PathBuf>], reply: &ExchangeReply) {
    if !reply.forgotten.is_empty() {
        return spool.send_again(&reply.forgotten);
    }
    spool.confirm(&sent.marks, reply.mark);
    for (piece, files) in sent.pieces.iter().zip(files) {
        match reply.acknowledgement(piece.lease) {
            Some(&Acknowledgement { mark, missing_build: None, .. }) => {
                spool.acknowledge(files, mark)
            }
            _ => spool.set_aside(files),
        }
    }
}
