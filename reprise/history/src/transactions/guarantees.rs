//! What `transaction_reads` says about the order of each key's writes. One order must keep both
//! those guarantees and the isolation level.

use super::dependencies::{Dependencies, Kind, Reason};
use super::reads::{Key, Keys};
use crate::history::Word;
use crate::promises::Guarantee;
use crate::registers::{Versions, anomaly_of};
use crate::run::Run;
use crate::visibility::{Access, Timeline};
use rustc_hash::{FxHashMap, FxHashSet};

pub fn versions<'a>(
    run: &'a Run,
    keys: impl Iterator<Item = (&'a Word, &'a Key<'a>)>,
) -> Versions<'a> {
    let mut versions = Versions::new(run);
    for (&name, key) in keys {
        key.all_reads().for_each(|read| versions.read(read.call, name, read.version));
        let mut last = None;
        for &write in &key.order {
            versions.write(write, last.zip(key.longest_read));
            last = Some(write);
        }
        key.unordered.iter().for_each(|&write| versions.write(write, last.zip(key.longest_read)));
        let writes = FxHashMap::from_iter(key.unordered.iter().map(|&it| (run.writer(it), it)));
        for read in &key.reads {
            if let Some((older, &write)) = read.version.zip(writes.get(&read.call)) {
                versions.overwrite(older, write);
            }
        }
    }
    versions
}

/// Adds the order that the guarantees give to writes which no read has put in order. They must hold
/// on each key by itself, which keeps the number of edges linear.
pub fn add_write_order(run: &Run, keys: &Keys, dependencies: &mut Dependencies) {
    let accesses = versions(run, keys.iter()).accesses;
    let unordered = FxHashSet::from_iter(keys.values().flat_map(|key| &key.unordered));
    for guarantee in Guarantee::sorted(&run.history.promises.transaction_reads) {
        if !run.seeks(anomaly_of(guarantee).0) {
            continue;
        }
        for points in Timeline::new(run, &accesses, guarantee).scopes() {
            let points = points.iter().map(|it| (it.binds, accesses[it.access as usize]));
            let points = Vec::from_iter(points.filter(|it| unordered.contains(&it.1.node)));
            add_scope(run, &points, dependencies);
        }
    }
}

/// A write comes before each other one that is still accessed after it first binds.
fn add_scope(
    run: &Run,
    points: &[(bool, Access)],
    Dependencies { nodes, edges }: &mut Dependencies,
) {
    let bound = points.iter().enumerate().filter(|(_, (binds, _))| !binds);
    let last_use = FxHashMap::from_iter(bound.map(|(place, (_, it))| (it.node, place)));
    let mut uses = Vec::from_iter(last_use.values().copied());
    uses.sort_unstable();
    // Each of those has a junction, which leads to its writer and to all later ones.
    let junctions = *nodes..*nodes + uses.len();
    *nodes = junctions.end;
    for (junction, &place) in junctions.clone().zip(&uses) {
        edges.push((junction, run.writer(points[place].1.node), None));
        edges.extend((junction > junctions.start).then(|| (junction - 1, junction, None)));
    }
    let mut has_bound = FxHashSet::default();
    for (place, &(binds, Access { call, key, node, .. })) in points.iter().enumerate() {
        if !binds || !has_bound.insert(node) {
            continue;
        }
        let edge = |to, witness: usize| {
            let reason = Reason { kind: Kind::WriteWrite, key, witness: Some(witness as u32) };
            (run.writer(node), to, Some(reason))
        };
        // No junction may lead back to the write itself.
        let [from, past] =
            [place, place.max(last_use[&node])].map(|end| uses.partition_point(|&it| it <= end));
        let between = uses[from..past].iter().map(|&it| points[it].1).filter(|it| it.node != node);
        edges.extend(between.map(|it| edge(run.writer(it.node), it.call)));
        edges.extend(junctions.clone().nth(past).map(|junction| edge(junction, call)));
    }
}
