//! Which transactions must come before which.

use super::reads::{Key, Keys, Read};
use crate::grammar::WriteId;
use crate::history::{CallId, Word};
use crate::promises::Isolation;
use crate::report::Checked;
use crate::run::Run;
use rustc_hash::{FxHashMap, FxHashSet};

/// A level that forbids a cycle with a later kind also forbids it with an earlier one in its place.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// The later one wrote over, or appended after, the earlier one's write.
    WriteWrite,
    /// The later one read the earlier one's write.
    WriteRead,
    /// The earlier one did not see the later one's write, and wrote that key too. Even snapshot
    /// isolation then keeps the two apart.
    Conflict,
    /// The earlier one did not see the later one's write.
    ReadWrite,
    /// The earlier one ended before the later one began.
    RealTime,
}

#[derive(Clone, Copy)]
pub struct Reason {
    pub kind: Kind,
    pub key: Word,
    /// The read that shows the order of two appends.
    pub witness: Option<u32>,
}

/// A graph whose nodes are the calls, and then junctions. Edges out of junctions have no reason.
pub struct Dependencies {
    pub nodes: usize,
    pub edges: Vec<(usize, usize, Option<Reason>)>,
}

pub fn infer(run: &Run, keys: &mut Keys, level: Isolation) -> Checked<Dependencies> {
    let mut graph = Dependencies { nodes: run.history.calls.len(), edges: Vec::new() };
    let mut updaters = Vec::new();
    if level > Isolation::ReadCommitted {
        // Where both occur, the lost update is reported, since it damages data.
        keys.iter_mut().try_for_each(|(&name, key)| check_updates(run, name, key))?;
        keys.iter_mut().try_for_each(|(&name, key)| check_reads_repeat(run, name, key))?;
        updaters.extend(keys.values().map(updaters_of));
    }
    for (number, (&name, key)) in keys.iter().enumerate() {
        // This junction leads to the writes that come after all whose order is known.
        let rest = graph.nodes;
        graph.nodes += 1;
        graph.edges.extend(key.unordered.iter().map(|&write| (rest, run.writer(write), None)));
        let writer_at = |place: usize| key.order.get(place).map_or(rest, |&it| run.writer(it));
        let mut add = |from, to, kind, witness: Option<CallId>| {
            let reason = Reason { kind, key: name, witness: witness.map(|it| it as u32) };
            graph.edges.extend((from != to).then_some((from, to, Some(reason))));
        };
        for place in 0..key.order.len() {
            let shortest = key.reads.get(key.reads.partition_point(|it| it.length < place + 2));
            let witness = shortest.map(|read| read.call).or(key.longest_read);
            add(writer_at(place), writer_at(place + 1), Kind::WriteWrite, witness);
        }
        for read in key.all_reads() {
            if let Some(version) = read.version {
                add(run.writer(version), read.call, Kind::WriteRead, None);
            }
        }
        // Read committed allows every cycle that the other edges could close.
        let Some(updaters) = updaters.get(number) else { continue };
        for read in &key.reads {
            if key.is_list || read.version.is_none() {
                if read.is_update && writer_at(read.length) == rest {
                    let others = key.unordered.iter().map(|&write| run.writer(write));
                    others.for_each(|other| add(read.call, other, Kind::Conflict, None));
                } else {
                    add(read.call, writer_at(read.length), Kind::ReadWrite, None);
                }
            } else if let Some(&updater) = updaters.get(&read.version) {
                add(read.call, updater, Kind::ReadWrite, None);
            }
        }
    }
    Ok(graph)
}

/// For each version, the one transaction that read it and wrote the next.
fn updaters_of(key: &Key) -> FxHashMap<Option<WriteId>, CallId> {
    key.reads.iter().filter(|read| read.is_update).map(|read| (read.version, read.call)).collect()
}

fn check_updates(run: &Run, name: Word, key: &mut Key) -> Checked {
    let (mut updaters, mut contested) = (FxHashMap::default(), FxHashSet::default());
    for read in key.reads.iter().filter(|read| read.is_update) {
        let Some(other) = updaters.insert(read.version, read.call) else { continue };
        if run.seeks("lost update") {
            let reason = Reason { kind: Kind::ReadWrite, key: name, witness: None };
            let cycle = [(other, reason), (read.call, reason)];
            return Err(super::cycles::draw(run, "lost update", &cycle));
        }
        contested.insert(read.version);
    }
    let is_contested = |read: &mut Read| read.is_update && contested.contains(&read.version);
    key.outdated_reads.extend(key.reads.extract_if(.., is_contested));
    Ok(())
}

fn check_reads_repeat(run: &Run, name: Word, key: &mut Key) -> Checked {
    // A transaction's equal reads have been merged.
    let mut readers = FxHashSet::default();
    let mut again = key.reads.iter().map(|read| read.call).filter(|&call| !readers.insert(call));
    let Some(call) = again.next() else { return Ok(()) };
    if !run.seeks("non-repeatable read") {
        // A list's reads are in order of length, and a register's in their transaction's order.
        let mut left = FxHashMap::<CallId, usize>::default();
        key.reads.iter().for_each(|read| *left.entry(read.call).or_default() += 1);
        key.outdated_reads.extend(key.reads.extract_if(.., |read| {
            let left = left.get_mut(&read.call).expect("each was counted");
            *left -= 1;
            *left > 0
        }));
        return Ok(());
    }
    let summary =
        format!("`{}` changed between two reads of one transaction.", run.history.text(name));
    Err(run.anomaly("non-repeatable read", summary, [call]))
}
