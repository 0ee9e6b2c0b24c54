//! The clients. Every node has three that write and read, and a reader for each read mode.

mod cells;
mod client;

use crate::store::checks::{ACCOUNTS, OPENING_BALANCE};
use crate::store::cluster::{Cluster, NODES, TIMEOUT};
use crate::store::record::{Clock, Family, Mode, Operation};
use anyhow::{Result, ensure};
use cells::Cells;
use client::Client;
use fastrand::Rng;
use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

const CLIENTS: usize = 6 * NODES;
/// Longer than a node may take, so that writers hear what it has to say.
const WRITER_TIMEOUT: Duration = Duration::from_secs(12);
/// Short, so that a paused tail wakes to reads that were sent after it had been replaced.
const READER_TIMEOUT: Duration = Duration::from_millis(700);
const RECONNECT_GAP: Duration = Duration::from_millis(50);
/// The lengths of pipelines, which have a mean of two.
const DEPTHS: [usize; 6] = [1, 1, 1, 1, 2, 6];

pub struct Load {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<Vec<Operation>>>,
}

struct Shared {
    cells: Mutex<Cells>,
    answers: AtomicU64,
    stopping: AtomicBool,
}

impl Load {
    pub fn start(addresses: Vec<SocketAddr>, clock: Clock, seed: u64, rate: u32) -> Result<Load> {
        // If a try that seemed to fail takes effect later, the total is still the same.
        let balances: String = accounts().map(|key| format!(" {key} {OPENING_BALANCE}")).collect();
        let mut banker = client(CLIENTS, &addresses, clock, WRITER_TIMEOUT);
        let began = Instant::now();
        while attempt(&mut banker, &format!("MSET{balances}")).is_none() {
            ensure!(began.elapsed() < TIMEOUT, "the new cluster takes no writes");
            thread::sleep(RECONNECT_GAP);
        }

        let (cells, answers, stopping) = (Mutex::new(Cells::new()), 0.into(), false.into());
        let shared = Arc::new(Shared { cells, answers, stopping });
        let (mut rng, gap) = (Rng::with_seed(seed), Duration::from_secs(2 * CLIENTS as u64) / rate);
        let spawn = |number: usize| {
            let reads_only = Mode::ALL.get(number / NODES).copied();
            let timeout = if reads_only.is_some() { READER_TIMEOUT } else { WRITER_TIMEOUT };
            let client = client(number, &addresses, clock, timeout);
            let (shared, rng) = (shared.clone(), rng.fork());
            let worker = Worker { client, shared, rng, reads_only, tally: 0, receipts: 0 };
            thread::spawn(move || worker.run(gap))
        };
        let threads = (0..CLIENTS).map(spawn).collect();
        Ok(Load { shared, threads })
    }

    pub fn answers(&self) -> u64 {
        self.shared.answers.load(Relaxed)
    }

    /// The record, in the order of sending.
    pub fn stop(mut self) -> Vec<Operation> {
        self.shared.stopping.store(true, Relaxed);
        let parts = self.threads.drain(..).map(|thread| thread.join().expect("no client panics"));
        let mut record: Vec<Operation> = parts.flatten().collect();
        record.sort_by_key(|operation| operation.sent);
        record
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.shared.stopping.store(true, Relaxed);
    }
}

struct Worker {
    client: Client,
    shared: Arc<Shared>,
    rng: Rng,
    reads_only: Option<Mode>,
    tally: u64,
    receipts: u64,
}

impl Worker {
    fn run(mut self, mean_gap: Duration) -> Vec<Operation> {
        let mut record = Vec::new();
        while !self.shared.stopping.load(Relaxed) {
            thread::sleep(mean_gap.mul_f64(2.0 * self.rng.f64()));
            if !self.client.connect() {
                thread::sleep(RECONNECT_GAP);
                continue;
            }
            let mode = self.reads_only.unwrap_or(Mode::ALL[self.rng.usize(..Mode::ALL.len())]);
            let depth = DEPTHS[self.rng.usize(..DEPTHS.len())];
            let commands: Vec<String> = (0..depth).filter_map(|_| self.command()).collect();
            for operation in self.client.exchange(mode, &commands) {
                match operation.family() {
                    Family::Cell => self.cells().leave(&operation),
                    // Doubt would excuse a later repeat, so counting goes on under a new key.
                    Family::Tally => self.tally += u64::from(operation.is_in_doubt()),
                    Family::Account | Family::Receipt => {}
                }
                self.shared.answers.fetch_add(operation.answer().is_some().into(), Relaxed);
                record.push(operation);
            }
        }
        record
    }

    fn cells(&self) -> std::sync::MutexGuard<'_, Cells> {
        self.shared.cells.lock().expect("no client panics")
    }

    fn command(&mut self) -> Option<String> {
        let (me, rng) = (self.client.number, &mut self.rng.fork());
        match rng.u8(if self.reads_only.is_some() { 0..3 } else { 0..22 }) {
            0 => Some(read_accounts()),
            1 | 2 => self.cells().read(rng),
            3..11 => self.cells().write(rng),
            11..15 => Some(format!("INCR tally:{me}:{}", self.tally)),
            15 => Some(format!("GET tally:{me}:{}", self.tally)),
            16 | 17 => {
                let [from, to] = [(); 2].map(|()| rng.usize(..ACCOUNTS));
                let amount = rng.i64(1..OPENING_BALANCE);
                Some(format!("TRANSFER account:{from} account:{to} {amount} ID {:x}", rng.u64(..)))
            }
            // Only the tail is ever read, so old data must be asked for as each node takes its turn.
            18 | 19 if self.receipts > 0 => {
                let old = |_| format!(" receipt:{me}:{}", rng.u64(1..=self.receipts));
                Some(format!("MGET{}", (0..16).map(old).collect::<String>()))
            }
            _ => {
                self.receipts += 1;
                let value: String = (0..rng.usize(8..600)).map(|_| rng.alphanumeric()).collect();
                Some(format!("SET receipt:{me}:{} {value}", self.receipts))
            }
        }
    }
}

/// Adds to the record a last read of every key that it names, through each node in turn.
pub fn read_back(cluster: &mut Cluster, clock: Clock, record: &mut Vec<Operation>) -> Result<()> {
    let (mut reads, mut receipts) = (BTreeSet::from([read_accounts()]), Vec::new());
    for operation in record.iter() {
        match operation.family() {
            Family::Cell => {
                reads.insert(format!("MGET {}", cells::keys(operation.group()).join(" ")));
            }
            Family::Tally => drop(reads.insert(format!("GET {}", operation.key()))),
            Family::Receipt if !operation.is_read() => receipts.push(operation.key()),
            Family::Receipt | Family::Account => {}
        }
    }
    reads.extend(receipts.chunks(100).map(|keys| format!("MGET {}", keys.join(" "))));
    let addresses = cluster.addresses();
    let reader = |node| client(CLIENTS + node, &addresses, clock, WRITER_TIMEOUT);
    let mut readers: Vec<Client> = (0..NODES).map(reader).collect();
    for (nth, read) in reads.iter().enumerate() {
        cluster.wait_for("a last read", |_| {
            attempt(&mut readers[nth % NODES], read).map(|answered| record.push(answered)).is_some()
        })?;
    }
    Ok(())
}

fn client(number: usize, addresses: &[SocketAddr], clock: Clock, timeout: Duration) -> Client {
    let node = number % NODES;
    let (address, session) = (addresses[node], client::Session::NEW);
    Client { number, node, address, clock, timeout, connection: None, session }
}

/// One try at a command that is harmless to repeat.
fn attempt(client: &mut Client, command: &str) -> Option<Operation> {
    client.connect();
    client.exchange(Mode::Auto, &[command.into()]).pop().filter(|it| it.answer().is_some())
}

fn accounts() -> impl Iterator<Item = String> {
    (0..ACCOUNTS).map(|number| format!("account:{number}"))
}

fn read_accounts() -> String {
    format!("MGET {}", accounts().collect::<Vec<_>>().join(" "))
}
