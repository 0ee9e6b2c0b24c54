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
mod write_order;

use crate::promises::{Guarantee, Isolation};
use crate::report::{Checked, Failure, require};
use crate::run::Run;
use guarantees::versions;

pub fn check(run: &Run, level: Isolation) -> Checked {
    let keeps_time = run.seeks("real-time order") && run.seeks("stale read");
    let level = if keeps_time { level } else { level.min(Isolation::Serializable) };
    let mut keys = reads::resolve(run)?;
    let mut dependencies = dependencies::infer(run, &mut keys, level)?;
    cycles::check(run, &mut dependencies, level)?;
    if level == Isolation::StrictSerializable {
        // Real time also orders a register's blind writes, which no dependency does.
        let registers = keys.iter().filter(|(_, key)| !key.is_list);
        if let broken @ Err(Failure::Broken(_)) =
            versions(run, registers).check(&[Guarantee::Fresh])
        {
            return broken;
        }
    }
    let guarantees = &run.history.promises.transaction_reads;
    let recent =
        if guarantees.is_empty() { Ok(()) } else { versions(run, keys.iter()).check(guarantees) };
    if !matches!(recent, Err(Failure::Broken(_))) {
        if !guarantees.is_empty() {
            guarantees::add_write_order(run, &keys, &mut dependencies);
            cycles::check(run, &mut dependencies, level)?;
        }
        if run.seeks("no order of writes") {
            write_order::check(run, &keys, &dependencies, level)?;
        }
    }
    recent?;
    require(
        keys.values().any(|key| key.reads.iter().any(|read| read.version.is_some())),
        "no transaction read what another wrote; have clients read the keys that they write",
    )
}
