//! Judges a record by what clients saw alone. Nothing here depends on how long anything took.

mod linearizability;

use crate::store::record::{Family, Mode, Operation, Reply};
use std::collections::BTreeMap;

pub(crate) const ACCOUNTS: usize = 8;
pub(crate) const OPENING_BALANCE: i64 = 1_000;

/// A check of a record that is in the order of sending. It gives the first thing that is wrong.
pub type Check = fn(&[Operation]) -> Result<(), String>;

/// Every check, with its name.
pub const ALL: [(&str, Check); 5] = [
    ("linearizability", linearizability::check),
    ("durability", durability),
    ("counting", counting),
    ("conservation", conservation),
    ("refusals", refusals),
];

/// What each check that fails has to say.
pub fn judge(record: &[Operation]) -> Vec<String> {
    let failure = |(name, check): &(_, Check)| Some(format!("{name}: {}", check(record).err()?));
    ALL.iter().filter_map(failure).collect()
}

fn of(family: Family, record: &[Operation]) -> impl Iterator<Item = &Operation> {
    record.iter().filter(move |operation| operation.family() == family)
}

/// From then on, an acknowledged receipt is there byte for byte, and a refused one is not.
fn durability(record: &[Operation]) -> Result<(), String> {
    let mut writes = BTreeMap::new();
    for operation in of(Family::Receipt, record) {
        if !operation.is_read() {
            writes.insert(operation.key(), operation);
        }
        for (key, found) in operation.values() {
            let write = writes.get(key).ok_or_else(|| format!("{key} was never written"))?;
            let is_there = found == write.words.get(2).map(String::as_str);
            let is_right = match write.answer() {
                Some(_) => is_there,
                None => found.is_none() || (is_there && write.is_in_doubt()),
            };
            if !is_right {
                let (found, at) = (found.unwrap_or("nothing"), operation.sent as f64 / 1e6);
                return Err(format!("{write}, but a read at {at:.6} s found {found:.40}"));
            }
        }
    }
    Ok(())
}

/// A tally shows exactly the increments acknowledged up to that command of the pipeline, plus
/// those in doubt that have landed. So each took effect once, and in its connection's order.
fn counting(record: &[Operation]) -> Result<(), String> {
    // The least and the most that each tally can hold.
    let mut tallies = BTreeMap::<&str, (i64, i64)>::new();
    for operation in of(Family::Tally, record) {
        let (least, most) = tallies.entry(operation.key()).or_default();
        *most += i64::from(operation.is_in_doubt());
        let seen = match operation.answer() {
            None => continue,
            Some(Reply::Integer(count)) => {
                (*least, *most) = (*least + 1, *most + 1);
                Some(*count)
            }
            Some(Reply::Bulk(count)) => count.as_deref().unwrap_or("0").parse().ok(),
            Some(_) => None,
        };
        *least = seen
            .filter(|seen| (*least..=*most).contains(seen))
            .ok_or_else(|| format!("{operation}, but the count must be from {least} to {most}"))?;
    }
    Ok(())
}

/// Every read of all accounts finds the opening total, and none overdrawn.
fn conservation(record: &[Operation]) -> Result<(), String> {
    let total = ACCOUNTS as u64 * OPENING_BALANCE as u64;
    for read in of(Family::Account, record).filter(|it| it.is_read() && it.answer().is_some()) {
        let balances = read.values().map(|(_, value)| value?.parse::<u32>().ok().map(u64::from));
        if balances.sum::<Option<u64>>() != Some(total) {
            return Err(format!("{read}, but the accounts were opened with {total}"));
        }
    }
    Ok(())
}

/// An error is one of the three that faults may cause, and fits its command.
fn refusals(record: &[Operation]) -> Result<(), String> {
    let is_fitting = |operation: &&Operation| match operation.error_code() {
        None | Some("UNAVAILABLE") => true,
        Some("UNKNOWN") => !operation.is_read(),
        Some("NOLEASE") => operation.is_read() && operation.mode == Mode::Lease,
        Some(_) => false,
    };
    record.iter().find(|it| !is_fitting(it)).map_or(Ok(()), |it| Err(it.to_string()))
}
