//! Measures five nodes that each have far more data than memory, and judges every reply. The
//! traffic never pauses, so all the phases make one history.

mod syncs;

use super::cluster::{Cluster, Links};
use super::record::Clock;
use super::traffic::{Figures, Mix, Pool, registers};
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
        let (mut cluster, pool) = self.prepare(program)?;
        let clock = Clock::start();
        let probe = Probe::start(&self.directory, clock)?;
        cluster.idle(IDLE)?;
        let mut spans = vec![("Idle".to_string(), 0..clock.micros())];
        let traffic = pool.start(&self.mix, clock)?;
        let finished = self.phases.iter().try_for_each(|&phase| {
            let began = clock.micros();
            let outcome = self.go_through(phase, &mut cluster, program);
            spans.push((format!("{phase:?}"), began..clock.micros()));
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
        let limits = cluster.nodes.iter().flat_map(|node| &node.memory);
        let peaks = limits.map(|limit| Ok(limit.peak()? >> 20)).collect::<Result<Vec<_>>>()?;
        let exits: Vec<_> = cluster.nodes.iter().flat_map(|node| node.exits.clone()).collect();
        println!("Peak memory of the limited nodes, in MiB: {peaks:?}");
        exits.iter().for_each(|exit| println!("FAILED a node ended by itself, with {exit}"));

        // A cluster that got stuck may also have answered wrongly, so its tape is judged too.
        let read_back = cluster.tending(|| pool.read_back(&mut tape, clock, false));
        let verdict = registers::check(&mut tape);
        match &verdict {
            Ok(keys) => println!("Linearizable: {} operations on {keys} keys", tape.accesses.len()),
            Err(failure) => println!("FAILED {failure}"),
        }
        let passed = verdict.is_ok() && exits.is_empty();
        if passed { finished.and(read_back).map(|()| true) } else { Ok(false) }
    }

    /// Gives a chain of five that holds the data, and has none of it in memory.
    fn prepare(&self, program: &Path) -> Result<(Cluster, Pool)> {
        let memory = u64::from(self.memory_mib) << 20;
        let keys = u32::try_from(((memory as f64 * self.ratio) as u64).div_ceil(RECORD_BYTES))?;
        ensure!(keys > 0, "there would be no data");
        let settings = [
            ("cache_bytes", memory / 4),
            ("checkpoint_bytes", memory / 32),
            ("checkpoint_keys", memory / 8192),
            ("client_bytes", memory / 16),
            ("log_retain_bytes", memory),
        ];
        fs::create_dir_all(&self.directory)?;
        let mut cluster = Cluster::new(program, &self.directory, &settings, Links::Direct)?;
        let Trial { connections, gather, .. } = *self;
        let pool = Pool { keys, connections, gather, ..super::pool(&cluster) };
        let loaded = self.directory.join(format!("loaded-{keys}"));
        if !loaded.exists() {
            cluster.nodes.iter_mut().try_for_each(|node| node.start())?;
            cluster.force_recovery()?;
            Pool { connections: 2, ..pool.clone() }.preload()?;
            cluster.await_full_chain()?;
            cluster.nodes.iter_mut().try_for_each(|node| node.kill())?;
            fs::write(loaded, "")?;
        }
        for (number, node) in cluster.nodes.iter_mut().enumerate() {
            println!("Node {number} has {keys} keys in {} MB.", evict(&node.data)? / 1_000_000);
            let name = format!("chainkv-{}-{number}", std::process::id());
            let limit = self.cgroup.as_ref().map(|it| MemoryLimit::new(it.join(name), memory));
            node.memory = limit.transpose()?;
        }
        cluster.nodes.iter_mut().try_for_each(|node| node.start())?;
        cluster.await_full_chain()?;
        Ok((cluster, pool))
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
