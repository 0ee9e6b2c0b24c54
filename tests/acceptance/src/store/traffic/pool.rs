//! Connections to every node. Any that is free takes what is due, so the others stand in for a
//! node that is dead or slow. Each pipelines reads and writes together, as real clients do.

use super::mix::{Keys, Mix};
use super::session::{Nodes, Session};
use super::tape::{Access, Outcome, Tape};
use super::timetable::{Pace, Timetable};
use crate::store::record::Clock;
use anyhow::{Context, Result, ensure};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant, SystemTime};

/// Longer than a node may take, so that clients hear what it has to say.
pub(super) const LONG_TIMEOUT: Duration = Duration::from_secs(12);
/// For every second connection, so that a paused tail wakes to reads that were sent after it had
/// been replaced.
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
/// How long preloading and reading back wait for a store that does not answer.
pub(super) const GIVE_UP_AFTER: Duration = Duration::from_secs(180);
pub(super) const RECONNECT_GAP: Duration = Duration::from_millis(100);
/// Keys that are preloaded or read back at once.
const CHORE_BATCH: usize = 500;
const BULK_CONNECTIONS: usize = 40;
/// One in this many confirmed transfers is sent again at the end.
const REPEATED_EVERY: usize = 50;

/// The clients of one store.
#[derive(Clone, clap::Args)]
pub struct Pool {
    /// Where it is.
    #[command(flatten)]
    pub nodes: Nodes,
    /// How many keys it holds, of 16 bytes with values of 100; 28000000 are just over 3 GiB
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub keys: u32,
    /// Connections to each node
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..=500))]
    pub connections: u16,
    /// The least time between two pipelines, on any connections. It counts as latency
    #[arg(long, default_value_t = 200, value_name = "MICROSECONDS")]
    pub gather: u32,
}

/// Traffic that is being offered.
pub struct Running {
    clock: Clock,
    pace: Pace,
    /// The time after which nothing more is due.
    end: Arc<AtomicI64>,
    threads: Vec<JoinHandle<Vec<Access>>>,
    tape: Tape,
}

/// One connection, made again whenever it breaks.
struct Client {
    nodes: Nodes,
    node: usize,
    timeout: Duration,
    session: Option<Box<dyn Session>>,
}

impl Pool {
    fn size(&self) -> usize {
        self.nodes.addresses.len() * usize::from(self.connections)
    }

    fn client(&self, number: usize, timeout: Duration) -> Client {
        let node = number % self.nodes.addresses.len();
        Client { nodes: self.nodes.clone(), node, timeout, session: None }
    }

    /// Fails, with the reason, unless some node lets a client in.
    pub fn knock(&self) -> Result<()> {
        let tries = (0..self.nodes.addresses.len())
            .map(|node| self.nodes.open(node, SHORT_TIMEOUT).map(drop));
        tries.reduce(Result::or).context("name a node")?.context("no node lets a client in")
    }

    /// Gives every key a value. A run counts a missing key as lost.
    pub fn preload(&self) -> Result<()> {
        let keys: Vec<u32> = (0..self.keys).collect();
        self.share_out(&keys, |client, keys| client.with(|session| session.preload(keys))).map(drop)
    }

    /// Has a ledger record this many IDs, with transfers that move nothing.
    pub fn preload_ids(&self, count: u32, clock: Clock) -> Result<()> {
        let numbers: Vec<u32> = (0..count).collect();
        let transfer = |&number: &u32| Access::transfer(0, 0, number.into(), -1);
        self.share_out(&numbers, |client, numbers| {
            client.exchange_all(numbers.iter().map(transfer).collect(), clock).map(drop)
        })
        .map(drop)
    }

    /// Sends a ledger's transfers again that are in doubt, and some that are not, so that each is known to
    /// have been paid once.
    pub fn settle(&self, tape: &mut Tape, clock: Clock) -> Result<()> {
        let is_repeated = |&(place, access): &(usize, &Access)| match access.outcome {
            Outcome::Unknown => access.is_write,
            Outcome::Done => access.is_write && place % REPEATED_EVERY == 0,
            _ => false,
        };
        let repeated = tape.accesses.iter().enumerate().filter(is_repeated);
        let places = Vec::from_iter(repeated.map(|(place, _)| place as u32));
        let answers = self.share_out(&places, |client, places| {
            let again =
                |&place| Access { outcome: Outcome::Unknown, ..tape.accesses[place as usize] };
            let answers = client.exchange_all(places.iter().map(again).collect(), clock)?;
            Ok(Vec::from_iter(places.iter().copied().zip(answers)))
        })?;
        for (place, again) in answers.into_iter().flatten() {
            let first = &mut tape.accesses[place as usize];
            if first.outcome != again.outcome {
                (first.outcome, first.ended) = (again.outcome, again.ended);
            }
        }
        Ok(())
    }

    /// Begins to offer traffic. Writes that an earlier run left in doubt must have settled.
    pub fn start(&self, mix: &Mix, clock: Clock) -> Result<Running> {
        let (run, began) = (fastrand::u32(1..), clock.micros());
        let unix_zero = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as i64 - began;
        let tape = Tape { run, unix_zero, span: (began, began), ..Tape::default() };
        let end = Arc::new(AtomicI64::new(i64::MAX));
        let pace = Pace { began, rate: mix.rate.into() };
        let mut running = Running { clock, pace, end, threads: vec![], tape };
        let timetable = Arc::new(Mutex::new(Timetable::new(clock, pace)));
        let reads_first = mix.reads_first;
        for number in 0..self.size() {
            let mut keys = Keys::new(mix, self.keys, run)?;
            let is_ledger = self.nodes.ledger.is_some();
            let access = move |number| match keys.draw() {
                (key, true) if is_ledger => {
                    Access::transfer(key, keys.by_rank(), number, pace.due(number))
                }
                (key, true) => Access::write(key, u64::from(run) << 32 | number, pace.due(number)),
                (key, false) => Access::read(key, pace.due(number)),
            };
            let (pool, timetable, end) = (self.clone(), timetable.clone(), running.end.clone());
            running.threads.push(thread::spawn(move || {
                let timeout =
                    [LONG_TIMEOUT, SHORT_TIMEOUT][number / pool.nodes.addresses.len() % 2];
                let gather = Duration::from_micros(pool.gather.into());
                pool.client(number, timeout).offer(
                    clock,
                    &timetable,
                    (gather, reads_first),
                    &end,
                    access,
                )
            }));
        }
        Ok(running)
    }

    /// Adds to a tape a last read of every key that it writes, or of all keys.
    pub fn read_back(&self, tape: &mut Tape, clock: Clock, all: bool) -> Result<()> {
        let mut is_wanted = vec![all; self.keys as usize];
        for write in tape.accesses.iter().filter(|access| access.is_write) {
            is_wanted[write.key as usize] = true;
            if self.nodes.ledger.is_some() {
                is_wanted[write.payee() as usize] = true;
            }
        }
        let keys: Vec<u32> = (0..self.keys).filter(|&key| is_wanted[key as usize]).collect();
        let batches = self.share_out(&keys, |client, keys| {
            client.exchange_all(keys.iter().map(|&key| Access::read(key, -1)).collect(), clock)
        })?;
        tape.accesses.extend(batches.into_iter().flatten());
        Ok(())
    }

    /// Does a chore that is harmless to repeat for all of `keys`, on any node that will have it.
    fn share_out<T: Send>(
        &self,
        keys: &[u32],
        chore: impl Fn(&mut Client, &[u32]) -> io::Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let next = AtomicUsize::new(0);
        let work = |mut number| {
            let (mut client, mut results) = (self.client(number, LONG_TIMEOUT), Vec::new());
            while let Some(keys) = keys.chunks(CHORE_BATCH).nth(next.fetch_add(1, Relaxed)) {
                let began = Instant::now();
                while let Err(error) = chore(&mut client, keys).map(|done| results.push(done)) {
                    ensure!(began.elapsed() < GIVE_UP_AFTER, "no node will serve: {error}");
                    number += 1;
                    client = self.client(number, LONG_TIMEOUT);
                    thread::sleep(RECONNECT_GAP);
                }
            }
            Ok(results)
        };
        thread::scope(|scope| {
            let threads: Vec<_> = (0..self.size().min(BULK_CONNECTIONS))
                .map(|nth| scope.spawn(move || work(nth)))
                .collect();
            let parts =
                threads.into_iter().map(|it| it.join().ok().context("a client panicked")?);
            Ok(parts.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
        })
    }
}

impl Running {
    /// Offers no more, and waits for what is already due.
    pub fn stop(mut self) -> Tape {
        let end = self.clock.micros();
        self.end.store(end, Relaxed);
        let mut tape = std::mem::take(&mut self.tape);
        for thread in self.threads.drain(..) {
            tape.accesses.extend(thread.join().expect("no client panics"));
        }
        tape.span.1 = end;
        tape.offered = self.pace.count_by(end);
        tape
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.end.store(0, Relaxed);
    }
}

impl Client {
    /// Takes its turns at the timetable until the end, and gives all that it sent.
    fn offer(
        mut self,
        clock: Clock,
        timetable: &Mutex<Timetable>,
        (gather, reads_first): (Duration, bool),
        end: &AtomicI64,
        mut access: impl FnMut(u64) -> Access,
    ) -> Vec<Access> {
        let mut sent = Vec::new();
        loop {
            if self.with(|_| Ok(())).is_err() {
                if clock.micros() > end.load(Relaxed) {
                    return sent;
                }
                thread::sleep(RECONNECT_GAP);
                continue;
            }
            let numbers = timetable.lock().expect("no client panics").take(gather);
            let (first, count, end) = (sent.len(), numbers.end - numbers.start, end.load(Relaxed));
            sent.extend(numbers.map(&mut access).filter(|it| it.due <= end));
            sent[first..].sort_by_key(|it| reads_first && it.is_write);
            // A failure shows in the outcomes.
            let _ = self.exchange(&mut sent[first..], clock);
            if ((sent.len() - first) as u64) < count {
                return sent;
            }
        }
    }

    fn exchange(&mut self, batch: &mut [Access], clock: Clock) -> io::Result<()> {
        let (node, sent) = (self.node as u8, clock.micros());
        batch.iter_mut().for_each(|it| (it.node, it.sent, it.ended) = (node, sent, i64::MAX));
        let result = self.with(|session| session.exchange(batch, clock));
        let now = clock.micros();
        batch.iter_mut().for_each(|it| it.ended = it.ended.min(now));
        result
    }

    /// Fails unless every one is answered.
    fn exchange_all(&mut self, mut batch: Vec<Access>, clock: Clock) -> io::Result<Vec<Access>> {
        self.exchange(&mut batch, clock)?;
        let is_whole = batch.iter().all(Access::is_answered);
        if is_whole { Ok(batch) } else { Err(io::Error::other("commands are refused")) }
    }

    fn with(&mut self, work: impl FnOnce(&mut dyn Session) -> io::Result<()>) -> io::Result<()> {
        let open = || self.nodes.open(self.node, self.timeout);
        let mut session = self.session.take().map_or_else(open, Ok)?;
        work(&mut *session)?;
        self.session = Some(session);
        Ok(())
    }
}
