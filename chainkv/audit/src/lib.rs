//! A second opinion on chainkv, from outside: real processes, real sockets, and none of the code
//! of the store or of its simulator. `docs/audit.md` lists the promises that it checks.
//!
//! ```text
//! schedule    a seed becomes a list of faults
//! cluster     five `chainkv serve` processes, their disks, and a relay between them
//! nemesis     carries the faults out, within the limits that the store claims to survive
//! load        clients, which write down all that they send and get back
//! checks      judge that record
//! forgery     doctors the record, to show that the checks can fail
//! ```

pub mod checks;
mod cluster;
pub mod forgery;
mod load;
mod nemesis;
pub mod record;
mod report;
mod resp;
pub mod schedule;

pub use cluster::build_store;
pub use report::Report;

use anyhow::Result;
use cluster::Cluster;
use load::Load;
use nemesis::Nemesis;
use record::Clock;
use schedule::Schedule;
use std::path::Path;

/// Enough answers for every forgery to find its material, however slow the machine.
const WARM_UP_ANSWERS: u64 = 1_500;

/// Runs `program` through a schedule at about `rate` operations a second, and judges the result.
/// The record, the logs and the disks are left in `directory`.
pub fn audit(program: &Path, directory: &Path, schedule: &Schedule, rate: u32) -> Result<Report> {
    let clock = Clock::start();
    let mut cluster = Cluster::start(program, directory, &schedule.settings)?;
    cluster.force_recovery()?;
    let load = Load::start(cluster.addresses(), clock, schedule.seed, rate)?;
    cluster.wait_for("the first answers", |_| load.answers() >= WARM_UP_ANSWERS)?;

    let mut nemesis = Nemesis::new(&mut cluster, clock, schedule);
    let finished = schedule.episodes.iter().try_for_each(|episode| nemesis.strike(episode));
    let strikes = nemesis.into_strikes();
    let finished = finished.and_then(|()| cluster.await_full_chain());
    let mut record = load.stop();
    let finished = finished.and_then(|()| load::read_back(&mut cluster, clock, &mut record));
    let history = cluster.stop(schedule.fragile)?;
    record::save(&record, &directory.join("record.jsonl"))?;

    // A cluster that got stuck may also have answered wrongly, so its record is judged too.
    let mut report = Report::new(&record, &strikes, history);
    report.failures.extend(finished.err().map(|error| format!("recovery: {error:#}")));
    Ok(report)
}
