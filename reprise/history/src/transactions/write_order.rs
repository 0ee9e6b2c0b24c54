//! Settles the order of the writes that no read has put in order.
//!
//! It takes an order of the transactions that agrees with their dependencies, and makes a choice only
//! where two writes of a key clash in that. Once none do, the order explains the history.

use super::choices::{Edges, Node, Search};
use super::dependencies::{Dependencies, Kind};
use super::reads::{Key, Keys};
use crate::grammar::Verb;
use crate::history::CallId;
use crate::promises::Isolation;
use crate::report::{Checked, Failure, require};
use crate::run::Run;
use rustc_hash::{FxHashMap, FxHashSet};
use std::cmp::Reverse;

/// The search gives up after this many steps, and so many more for each call.
const WORK_MAX: usize = 100_000_000;
const WORK_PER_CALL: usize = 2_000;

/// Writes of one key, each by a transaction that read the one before. No other can come between them.
struct Streak {
    key: usize,
    first: CallId,
    last: CallId,
    /// Those of the last write.
    readers: Vec<CallId>,
}

impl Streak {
    fn calls(&self) -> impl Iterator<Item = CallId> + Clone {
        let last = (self.last != self.first).then_some(self.last);
        self.readers.iter().copied().chain([self.first]).chain(last)
    }
}

/// Under snapshot isolation a transaction has a node for its snapshot, and then one for its commit.
/// Above that, the two are one.
#[derive(Clone, Copy)]
struct Nodes {
    each: usize,
}

impl Nodes {
    fn snapshot(self, call: CallId) -> Node {
        (call * self.each) as Node
    }

    fn commit(self, call: CallId) -> Node {
        self.snapshot(call + 1) - 1
    }

    /// The edges that put one streak before another.
    fn between(self, earlier: &Streak, later: &Streak) -> impl Iterator<Item = (Node, Node)> {
        let overwritten = self.commit(later.first);
        let reads = earlier.readers.iter().map(move |&it| (self.snapshot(it), overwritten));
        [(self.commit(earlier.last), self.snapshot(later.first))].into_iter().chain(reads)
    }
}

/// The dependencies must have no cycle that the level forbids, except those that are ignored.
pub fn check(run: &Run, keys: &Keys, mut known: Dependencies, level: Isolation) -> Checked {
    let nodes = match level {
        Isolation::ReadCommitted => return Ok(()),
        Isolation::SnapshotIsolation => Nodes { each: 2 },
        Isolation::Serializable | Isolation::StrictSerializable => Nodes { each: 1 },
    };
    // Appends that nobody read can clash only by overlapping.
    let open = keys.values().filter(|it| it.unordered.len() > 1 && (!it.is_list || nodes.each > 1));
    let streaks =
        Vec::from_iter(open.enumerate().flat_map(|(number, key)| streaks(run, number, key)));
    if streaks.windows(2).all(|it| it[0].key != it[1].key) {
        return Ok(());
    }
    let by_key = streaks.chunk_by(|one, next| one.key == next.key).filter(|key| key.len() > 1);
    let open_groups = by_key.map(|key| key.iter().flat_map(Streak::calls).collect());
    let is_whole = match run.past.is_empty() {
        true => Ok(()),
        false => super::cycles::take_out(run, &mut known, level, open_groups),
    };
    find_order(run, &known, level, nodes, &streaks).and(is_whole)
}

fn find_order(
    run: &Run,
    known: &Dependencies,
    level: Isolation,
    nodes: Nodes,
    streaks: &[Streak],
) -> Checked {
    let is_strict = level == Isolation::StrictSerializable;
    // Nearly every system commits its writes in an order that agrees with real time, whatever it
    // promises. Assuming so at first keeps each wrong guess from spreading.
    let writes = |call| run.history.steps(call).iter().any(|it| it.value.is_some());
    if !is_strict
        && let Some(search) = start(run, known, nodes, writes)
        && settle(run, search, nodes, streaks).is_ok()
    {
        return Ok(());
    }
    let search = start(run, known, nodes, |_| is_strict)
        .ok_or(Failure::Unchecked("another anomaly leaves the writes with no order"))?;
    settle(run, search, nodes, streaks)
}

/// Goes through the history in order of time, and after each choice back over what that has moved.
fn settle(run: &Run, mut search: Search, nodes: Nodes, streaks: &[Streak]) -> Checked {
    let calls = run.history.calls.len();
    let mut streaks_of = vec![Vec::new(); calls];
    for (id, streak) in streaks.iter().enumerate() {
        streak.calls().for_each(|call| streaks_of[call].push(id as u32));
    }
    let place = |search: &Search, id: usize| search.place(nodes.commit(streaks[id].first));
    // Each key's streaks in their present order. A slot is unchecked until it fits the next.
    let mut slots = Vec::from_iter(0..streaks.len());
    let (mut slot_of, mut unchecked) = (slots.clone(), slots.clone());
    slots.sort_by_cached_key(|&id| (streaks[id].key, place(&search, id)));
    slots.iter().enumerate().for_each(|(slot, &id)| slot_of[id] = slot);
    unchecked
        .sort_by_cached_key(|&slot| Reverse(slots.get(slot + 1).map(|&id| place(&search, id))));
    let mut is_unchecked = vec![true; slots.len()];
    while let Some(slot) = unchecked.pop() {
        is_unchecked[slot] = false;
        let Some(&[one, next]) = slots.get(slot..slot + 2) else { continue };
        let (a, b) = (&streaks[one], &streaks[next]);
        if a.key != b.key || nodes.between(a, b).all(|it| search.place(it.0) < search.place(it.1)) {
            continue;
        } else if place(&search, one) > place(&search, next) {
            slots.swap(slot, slot + 1);
            slot_of.swap(one, next);
            search.work += 1;
        } else {
            require(
                search.work < WORK_MAX + WORK_PER_CALL * calls,
                "the search for an order of the writes gave up; use lists, or have transactions \
                 read each key before they write it",
            )?;
            let (a, b) = if seems_earlier(run, a, b) { (a, b) } else { (b, a) };
            let (likely, other) = (nodes.between(a, b).collect(), nodes.between(b, a).collect());
            search.choose(likely, other).map_err(|proof| anomaly(run, nodes, proof))?;
        }
        let moved =
            search.moved.drain(..).filter_map(|it| streaks_of.get(it as usize / nodes.each));
        for id in moved.flatten().map(|&it| it as usize).chain([next, one]) {
            for slot in [slot_of[id], slot_of[id].saturating_sub(1)] {
                if !std::mem::replace(&mut is_unchecked[slot], true) {
                    unchecked.push(slot);
                }
            }
        }
    }
    Ok(())
}

fn anomaly(run: &Run, nodes: Nodes, proof: Vec<Node>) -> Failure {
    let calls = proof.into_iter().map(|it| it as usize / nodes.each);
    let summary =
        "Every order of these transactions' writes closes a cycle that the level forbids.";
    let count = run.history.calls.len();
    run.anomaly("no order of writes", summary.into(), calls.filter(|&it| it < count))
}

fn streaks(run: &Run, number: usize, key: &Key) -> Vec<Streak> {
    let (mut next, mut followers) = (FxHashMap::default(), FxHashSet::default());
    let mut readers = FxHashMap::<CallId, Vec<CallId>>::default();
    for read in key.reads.iter().filter(|_| !key.is_list) {
        let Some(writer) = read.version.map(|it| run.writer(it)) else { continue };
        if read.is_update {
            next.insert(writer, read.call);
            followers.insert(read.call);
        } else {
            readers.entry(writer).or_default().push(read.call);
        }
    }
    let writers = key.unordered.iter().map(|&it| run.writer(it));
    let streak = |first| {
        let all = std::iter::successors(Some(first), |it| next.get(it).copied());
        let last = all.last().unwrap_or(first);
        Streak { key: number, first, last, readers: readers.remove(&last).unwrap_or_default() }
    };
    writers.filter(|it| !followers.contains(it)).map(streak).collect()
}

/// A guess from real time, which most systems follow closely whatever they promise.
fn seems_earlier(run: &Run, one: &Streak, other: &Streak) -> bool {
    let [(sent, known, used), (other_sent, other_known, other_used)] = [one, other].map(|streak| {
        let calls = streak.calls();
        let known = calls.clone().filter_map(|it| run.confirmed[it]).min();
        let used = calls.map(|it| run.began(it)).max();
        let moments = [Some(run.began(streak.first)), known, used];
        moments.map(|it| u64::from(it.map_or(u32::MAX, |it| it.line))).into()
    });
    known < other_sent || (sent < other_known && known + used < other_known + other_used)
}

/// A transaction that `is_timely` commits after all that ended before it began.
fn start(
    run: &Run,
    known: &Dependencies,
    nodes: Nodes,
    is_timely: impl Fn(CallId) -> bool,
) -> Option<Search> {
    let (mut edges, count) = (Edges::new(), known.nodes * nodes.each);
    let mut calls = Vec::from_iter(run.calls(Verb::Txn));
    if nodes.each > 1 {
        edges.extend(calls.iter().map(|&it| (nodes.snapshot(it), nodes.commit(it))));
    }
    for &(from, to, reason) in &known.edges {
        match reason.map(|it| it.kind) {
            Some(Kind::ReadWrite) => edges.push((nodes.snapshot(from), nodes.commit(to))),
            Some(_) => edges.push((nodes.commit(from), nodes.snapshot(to))),
            None => {
                edges.extend((nodes.snapshot(from)..=nodes.commit(from)).zip(nodes.snapshot(to)..))
            }
        }
    }
    calls.sort_by_key(|&it| (run.confirmed[it].is_none(), run.confirmed[it]));
    let mut likely = Vec::new();
    // Each end has a node, which follows the earlier ends and leads to the calls that begin next.
    let ends = Vec::from_iter(calls.iter().map_while(|&it| run.confirmed[it]));
    for (place, &call) in calls.iter().enumerate() {
        let (node, end) = (nodes.commit(call), (count + place) as Node);
        let latest = ends.partition_point(|&it| it < run.began(call)).checked_sub(1);
        edges.extend(latest.filter(|_| is_timely(call)).map(|it| ((count + it) as Node, node)));
        if place < ends.len() {
            edges.push((node, end));
            edges.extend((place > 0).then(|| (end - 1, end)));
            likely.extend([node, end]);
        }
    }
    Search::new(count + ends.len(), likely, edges)
}
