//! Merges the orders of a history's parts into one order of the whole.
//!
//! Real time alone never prevents that. But a stream may have operations in several parts, and its
//! order may close a cycle with theirs.

use crate::linearizability::{History, Key, Model, OpId};
use std::collections::{BTreeMap, BTreeSet};

/// Succeeds if one order keeps real time, every stream's order, and the order that `orders` give to
/// any two operations of which one changes a key of the other. Otherwise gives a cycle of operations,
/// each of which must follow the next.
pub(crate) fn merge<'a, M: Model>(
    history: &History<M>,
    orders: impl Iterator<Item = &'a [OpId]>,
) -> Result<(), Vec<OpId>> {
    let earlier = predecessors(history, orders);
    let mut later = BTreeMap::<OpId, Vec<OpId>>::new();
    for (&id, earlier) in &earlier {
        earlier.iter().for_each(|&first| later.entry(first).or_default().push(id));
    }
    let mut waits: BTreeMap<OpId, usize> = earlier.iter().map(|(&id, it)| (id, it.len())).collect();
    let mut ready: BTreeSet<OpId> = waits.iter().filter(|it| *it.1 == 0).map(|it| *it.0).collect();

    // Operations are numbered by call, so if real time holds back the first, it holds back all.
    for &due in &history.returns {
        while waits.contains_key(&due) {
            let Some(next) = ready.pop_first().filter(|&next| !history.precedes(due, next)) else {
                let blocker = |id: OpId| {
                    let unplaced = earlier[&id].iter().find(|first| waits.contains_key(first));
                    unplaced.copied().unwrap_or(due)
                };
                return Err(cycle_from(due, blocker));
            };
            waits.remove(&next);
            for &follower in later.get(&next).into_iter().flatten() {
                let left = waits.get_mut(&follower).expect("it waited for this one");
                *left -= 1;
                ready.extend((*left == 0).then_some(follower));
            }
        }
    }
    Ok(())
}

/// For each operation of `orders`, those that must come directly before it, real time aside.
fn predecessors<'a, M: Model>(
    history: &History<M>,
    orders: impl Iterator<Item = &'a [OpId]>,
) -> BTreeMap<OpId, Vec<OpId>> {
    let mut earlier = BTreeMap::<OpId, Vec<OpId>>::new();
    // Each key's latest change, and the reads since, which may swap places.
    let mut uses = BTreeMap::<Key, (Option<OpId>, Vec<OpId>)>::new();
    for &id in orders.flatten() {
        let earlier = earlier.entry(id).or_default();
        history.accesses(id, |access| {
            let (change, reads) = uses.entry(access.key).or_default();
            earlier.extend(*change);
            if access.writes() {
                earlier.append(reads);
                *change = Some(id);
            } else {
                reads.push(id);
            }
        });
        earlier.retain(|&first| first != id);
    }
    let mut last_in_stream = BTreeMap::new();
    for (&id, earlier) in &mut earlier {
        let stream = history.op(id).stream.filter(|_| history.op(id).output().is_some());
        earlier.extend(stream.and_then(|stream| last_in_stream.insert(stream, id)));
    }
    let bounded = earlier.keys().filter_map(|&id| Some((id, history.op(id).before?)));
    for (id, later) in bounded.collect::<Vec<_>>() {
        earlier.get_mut(&later).expect("it has returned").push(id);
    }
    earlier
}

fn cycle_from(start: OpId, next: impl Fn(OpId) -> OpId) -> Vec<OpId> {
    let (mut path, mut seen, mut at) = (Vec::new(), BTreeSet::new(), start);
    while seen.insert(at) {
        path.push(at);
        at = next(at);
    }
    path.into_iter().skip_while(|&id| id != at).collect()
}
