//! A second opinion on chainkv, from outside: real processes, real sockets, and none of the code
//! of the store or of its simulator. `docs/promises.md` lists the promises that it checks.
//!
//! ```text
//! schedule    a seed becomes a list of faults
//! cluster     five `chainkv serve` processes, their disks, and a relay between them
//! nemesis     carries the faults out, within the limits that the store claims to survive
//! load        clients, which write down all that they send and get back
//! traffic     many more clients, at a fixed rate; also a program of its own, `chainkv-load`
//! checks      judge that record
//! at_size     that traffic on far more data than memory; the program `chainkv-at-size`
//! forgery     doctors the record, to show that the checks can fail
//! ```

pub mod at_size;
pub mod checks;
mod cluster;
pub mod forgery;
mod load;
mod nemesis;
pub mod record;
mod report;
pub mod schedule;
pub mod traffic;

pub use report::Report;

use anyhow::Result;
use cluster::Cluster;
use load::Load;
use nemesis::Nemesis;
use record::Clock;
use schedule::Schedule;
use std::path::Path;
use traffic::{Mix, Nodes, Pool, Store};

/// Enough answers for every forgery to find its material, however slow the machine.
const WARM_UP_ANSWERS: u64 = 1_500;

/// The keys of the fixed-rate traffic: enough for a snapshot to take several chunks.
const TRAFFIC_KEYS: u32 = 2_000;

/// Runs `program` through a schedule, and judges the result. Each of the two kinds of client makes
/// about `rate` operations a second. The record, the logs and the disks are left in `directory`.
pub fn audit(program: &Path, directory: &Path, schedule: &Schedule, rate: u32) -> Result<Report> {
    let clock = Clock::start();
    let mut cluster = Cluster::start(program, directory, &schedule.settings)?;
    cluster.force_recovery()?;
    let pool = pool(&cluster);
    pool.preload()?;
    let traffic = pool
        .start(&Mix { rate, writes: 40, zipf: 0.99, cold_reads: 10, reads_first: false }, clock)?;
    let load = Load::start(cluster.addresses(), clock, schedule.seed, rate)?;
    cluster.wait_for("the first answers", |_| load.answers() >= WARM_UP_ANSWERS)?;

    let mut nemesis = Nemesis::new(&mut cluster, clock, schedule);
    let finished = schedule.episodes.iter().try_for_each(|episode| nemesis.strike(episode));
    let strikes = nemesis.into_strikes();
    let finished = finished.and_then(|()| cluster.await_full_chain());
    let (mut record, mut tape) = (load.stop(), traffic.stop());
    let finished =
        finished.and_then(|()| cluster.tending(|| pool.read_back(&mut tape, clock, true)));
    let finished = finished.and_then(|()| load::read_back(&mut cluster, clock, &mut record));
    let history = cluster.stop(schedule.fragile)?;
    record::save(&record, &directory.join("record.jsonl"))?;
    tape.save(&directory.join("traffic.tape"))?;

    // A cluster that got stuck may also have answered wrongly, so its record is judged too.
    let mut report = Report::new(&record, tape, &strikes, history);
    report.failures.extend(finished.err().map(|error| format!("recovery: {error:#}")));
    Ok(report)
}

fn pool(cluster: &Cluster) -> Pool {
    let addresses = cluster.addresses().into_iter().map(|it| (it.ip().to_string(), it)).collect();
    let nodes = Nodes { addresses, credentials: None, store: Store::Chainkv, ledger: None };
    Pool { nodes, keys: TRAFFIC_KEYS, connections: 4, gather: 1_000 }
}
