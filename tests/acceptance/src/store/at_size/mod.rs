//! Measures five nodes that each have far more data than memory, and judges every reply. The
//! traffic never pauses, so all the phases make one history.

mod syncs;
mod usage;

use super::cluster::{Cluster, Links};
use super::record::Clock;
use super::traffic::balances::{self, Balances};
use super::traffic::{Figures, Ids, Ledger, Mix, Pool, Tape, registers};
use crate::support::memory::{MemoryLimit, evict};
use anyhow::{Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;
use syncs::Probe;

const RECORD_BYTES: u64 = 116;
/// How long a killed node stays away, and how long the phase goes on after it has rejoined.
const ABSENCE: Duration = Duration::from_secs(5);
/// How long the disk is timed before the traffic begins.
const IDLE: Duration = Duration::from_secs(2);

/// What to measure.
#[derive(clap::Args)]
pub struct Trial {
    /// For the nodes' files, on a real disk with room for eight copies. Later runs reuse the data
    directory: PathBuf,
    /// A control group with the memory controller, in which each node gets a group of its own.
    /// Without it, memory is NOT limited
    // Keeps the data out of the page cache. Off because it needs the right to make groups. Use it
    // for any figure that is quoted. See journal/twenty-times-memory.md.
    #[arg(long, value_name = "PATH")]
    cgroup: Option<PathBuf>,
    /// Each node's memory, page cache included
    #[arg(long, default_value_t = 256)]
    memory_mib: u32,
    /// How many times as much data each node has, counting only keys and values
    #[arg(long, default_value_t = 20.0)]
    ratio: f64,
    /// Make the keys accounts, and each write a TRANSFER with an ID of this kind
    #[arg(long, value_name = "IDS")]
    transfers: Option<Ids>,
    /// How many IDs the store has recorded before the first run. It keeps them for good
    #[arg(long, default_value_t = 10_000_000, value_name = "COUNT", requires = "transfers")]
    earlier_ids: u32,
    /// What happens, in order
    #[arg(long, value_delimiter = ',', default_value = "steady,steady,kill,rebuild,backup")]
    phases: Vec<Phase>,
    /// The length of each steady phase. The first begins with empty caches
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Connections to each node
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u16).range(1..=500))]
    connections: u16,
    /// The least time between two pipelines, on any connections. It counts as latency
    #[arg(long, default_value_t = 200, value_name = "MICROSECONDS")]
    gather: u32,
    #[command(flatten)]
    mix: Mix,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Phase {
    /// Nothing fails
    Steady,
    /// The tail is killed, and comes back
    Kill,
    /// A node in the middle loses its disk, and is rebuilt
    Rebuild,
    /// A whole backup is made, on the same disk
    Backup,
}

impl Trial {
    /// Prints the figures, and tells whether every answer was right and no node ended by itself.
    pub fn run(&self, program: &Path) -> Result<bool> {
        let (mut cluster, pool, loaded) = self.prepare(program)?;
        // After a run that is cut short, nobody knows the balances, so the next loads them again.
        let mut balances: Balances = postcard::from_bytes(&fs::read(&loaded)?).unwrap_or_default();
        if self.transfers.is_some() {
            fs::remove_file(&loaded)?;
        }
        let clock = Clock::start();
        let probe = Probe::start(&self.directory, clock)?;
        cluster.idle(IDLE)?;
        let mut spans = vec![("Idle".to_string(), 0..clock.micros())];
        let traffic = pool.start(&self.mix, clock)?;
        let mut costs = Vec::new();
        let used =
            |cluster: &Cluster| usage::total(cluster.nodes.iter().flat_map(|node| node.pid()));
        let finished = self.phases.iter().try_for_each(|&phase| {
            let (began, before) = (clock.micros(), used(&cluster)?);
            let outcome = self.go_through(phase, &mut cluster, program);
            spans.push((format!("{phase:?}"), began..clock.micros()));
            if let Phase::Steady = phase {
                costs.push((began..clock.micros(), before, used(&cluster)?));
            }
            outcome
        });
        let (mut tape, syncs) = (traffic.stop(), probe.stop()?);

        println!("{}\n\n{}", Figures(&tape), Figures(&tape).during(&spans[1..]));
        println!("{:14}   seconds  sync p50  sync p99  sync max", "");
        for (name, span) in &spans {
            let seconds = (span.end - span.start) as f64 / 1e6;
            let cells = syncs.during(span).map(|millis| format!("{millis:>10.1}")).concat();
            println!("{name:14}{seconds:>10.1}{cells}");
        }
        for (span, before, after) in costs {
            let ended = tape.accesses.iter().filter(|access| span.contains(&access.ended));
            let operations = ended.filter(|access| access.is_answered()).count() as f64;
            let [micros, read, written] =
                [0, 1, 2].map(|kind| after[kind].saturating_sub(before[kind]) as f64 / operations);
            println!(
                "Steady, for each operation, on all nodes together: {micros:.1} µs of processor time, \
                 {read:.0} bytes read and {written:.0} written"
            );
        }
        let limits = cluster.nodes.iter().flat_map(|node| &node.memory);
        let peaks = limits.map(|limit| Ok(limit.peak()? >> 20)).collect::<Result<Vec<_>>>()?;
        let exits: Vec<_> = cluster.nodes.iter().flat_map(|node| node.exits.clone()).collect();
        println!("Peak memory of the limited nodes, in MiB: {peaks:?}");
        exits.iter().for_each(|exit| println!("FAILED a node ended by itself, with {exit}"));

        // A cluster that got stuck may also have answered wrongly, so its tape is judged too.
        let read_back = cluster.tending(|| {
            self.transfers.map_or(Ok(()), |_| pool.settle(&mut tape, clock))?;
            pool.read_back(&mut tape, clock, false)
        });
        let verdict = self.judge(&mut tape, &mut balances);
        match &verdict {
            Ok(verdict) => println!("{verdict}"),
            Err(failure) => println!("FAILED {failure}"),
        }
        let passed = verdict.is_ok() && exits.is_empty();
        if verdict.is_ok() && read_back.is_ok() {
            fs::write(loaded, postcard::to_stdvec(&balances)?)?;
        }
        if passed { finished.and(read_back).map(|()| true) } else { Ok(false) }
    }

    fn judge(&self, tape: &mut Tape, balances: &mut Balances) -> Result<String, String> {
        let operations = tape.accesses.len();
        Ok(match self.transfers {
            Some(_) => {
                balances::check(tape, balances)?;
                format!("Every balance is right: {operations} operations")
            }
            None => {
                format!("Linearizable: {operations} operations on {} keys", registers::check(tape)?)
            }
        })
    }

    /// Gives a chain of five that holds the data, and has none of it in memory. The file says that the
    /// data is loaded, and has a ledger's balances.
    fn prepare(&self, program: &Path) -> Result<(Cluster, Pool, PathBuf)> {
        let memory = u64::from(self.memory_mib) << 20;
        let keys = u32::try_from(((memory as f64 * self.ratio) as u64).div_ceil(RECORD_BYTES))?;
        ensure!(keys > 0, "there would be no data");
        let settings = [
            ("cache_bytes", memory / 4),
            ("checkpoint_bytes", memory / 32),
            ("checkpoint_keys", memory / 8192),
            ("client_bytes", (memory / 16).max(8 << 20)),
            ("log_retain_bytes", memory),
        ];
        fs::create_dir_all(&self.directory)?;
        let mut cluster = Cluster::new(program, &self.directory, &settings, Links::Direct)?;
        let Trial { connections, gather, .. } = *self;
        let mut pool = Pool { keys, connections, gather, ..super::pool(&cluster) };
        let kind = if self.transfers.is_some() { "accounts" } else { "loaded" };
        let loaded = self.directory.join(format!("{kind}-{keys}"));
        if !loaded.exists() {
            cluster.nodes.iter_mut().try_for_each(|node| node.start())?;
            cluster.force_recovery()?;
            pool.nodes.ledger = self.transfers.map(Ledger::new);
            let loader = Pool { connections: 2, ..pool.clone() };
            loader.preload()?;
            self.transfers
                .map_or(Ok(()), |_| loader.preload_ids(self.earlier_ids, Clock::start()))?;
            cluster.await_full_chain()?;
            cluster.nodes.iter_mut().try_for_each(|node| node.kill())?;
            fs::write(&loaded, "")?;
        }
        for (number, node) in cluster.nodes.iter_mut().enumerate() {
            println!("Node {number} has {keys} keys in {} MB.", evict(&node.data)? / 1_000_000);
            let name = format!("chainkv-{}-{number}", std::process::id());
            let limit = self.cgroup.as_ref().map(|it| MemoryLimit::new(it.join(name), memory));
            node.memory = limit.transpose()?;
        }
        cluster.nodes.iter_mut().try_for_each(|node| node.start())?;
        cluster.await_full_chain()?;
        pool.nodes.ledger = self.transfers.map(Ledger::new);
        Ok((cluster, pool, loaded))
    }

    fn go_through(&self, phase: Phase, cluster: &mut Cluster, program: &Path) -> Result<()> {
        let chain = cluster.newest_chain()?;
        match phase {
            Phase::Steady => cluster.idle(Duration::from_secs(self.seconds)),
            Phase::Kill => {
                let tail = chain[chain.len() - 1];
                cluster.nodes[tail].kill()?;
                cluster.idle(ABSENCE)?;
                cluster.nodes[tail].start()?;
                cluster.await_full_chain()?;
                cluster.idle(ABSENCE)
            }
            Phase::Rebuild => {
                let node = &mut cluster.nodes[chain[1]];
                node.kill()?;
                node.wipe()?;
                node.start()?;
                cluster.await_full_chain()
            }
            Phase::Backup => {
                let folder = self.directory.join("backup");
                if folder.exists() {
                    fs::remove_dir_all(&folder)?;
                }
                let file = cluster.nodes[chain[0]].data.with_extension("toml");
                cluster.tending(|| {
                    let made = Command::new(program).arg("backup").args([file, folder]).output()?;
                    ensure!(made.status.success(), "{}", String::from_utf8_lossy(&made.stderr));
                    Ok(())
                })
            }
        }
    }
}
