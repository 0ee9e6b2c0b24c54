//! Transactions over lists and registers, checked as Elle does: infer Adya's dependencies from what
//! was read, and look for a cycle that the isolation level forbids.
//!
//! That decides if the history shows the order of each key's writes. A list shows it as far as it is
//! read, and a register where a transaction that succeeds reads the key before writing it. The rest
//! is NP-complete, and is settled by an exact search that says so if it gives up.

mod choices;
mod cycles;
mod dependencies;
mod guarantees;
mod reads;
mod tangles;
mod write_order;

use crate::promises::{Guarantee, Isolation};
use crate::report::{Checked, Failure, require};
use crate::run::Run;
use guarantees::versions;

pub fn check(run: &Run, promised: Isolation) -> Checked {
    // A stale read is one way to break real-time order, and hides the others if it is ignored.
    let keeps_time = run.seeks(cycles::REAL_TIME) && run.seeks("stale read");
    let level = if keeps_time { promised } else { promised.min(Isolation::Serializable) };
    let mut keys = reads::resolve(run)?;
    let mut dependencies = dependencies::infer(run, &mut keys, level)?;
    let mut checked = unless_broken(cycles::check(run, &dependencies, level))?;
    if level == Isolation::StrictSerializable {
        // Real time also orders a register's blind writes, which no dependency does.
        let registers = keys.iter().filter(|(_, key)| !key.is_list);
        _ = unless_broken(versions(run, registers).check(&[Guarantee::Fresh]))?;
    }
    let guarantees = &run.history.promises.transaction_reads;
    if !guarantees.is_empty() {
        checked = checked.and(unless_broken(versions(run, keys.iter()).check(guarantees))?);
        guarantees::add_write_order(run, &keys, &mut dependencies);
        checked = checked.and(unless_broken(cycles::check(run, &dependencies, level))?);
    }
    if run.seeks("no order of writes") {
        write_order::check(run, &keys, dependencies, level)?;
    }
    checked?;
    let hides_time = level < promised && run.seeks(cycles::REAL_TIME);
    let hides_versions = keys.values().any(|key| !key.is_list && !key.outdated_reads.is_empty());
    require(
        !hides_time && !hides_versions && reads::SPOILS_READS.iter().all(|name| run.seeks(name)),
        "the reads that show an ignored anomaly were set aside",
    )?;
    require(
        keys.values().flat_map(|key| key.all_reads()).any(|read| read.version.is_some()),
        "no transaction read what another wrote; have clients read the keys that they write",
    )
}

/// An anomaly ends the check at once. What is only unchecked waits, since an anomaly may follow.
fn unless_broken(checked: Checked) -> Checked<Checked> {
    match checked {
        Err(broken @ Failure::Broken(_)) => Err(broken),
        checked => Ok(checked),
    }
}
