//! Finds the order in which operations took effect, if there is one, with no search.
//!
//! No value is written twice, so each reply identifies the write that it saw. A write, the
//! operations that saw it, the swap that replaced it, those that saw the swap, and so on, form a
//! *zone*, which no other operation can interrupt. Only the zones are left to be sorted (Gibbons
//! and Korach, 1997).

use super::model::Registers;
use super::{Op, Value};
use crate::linearizability::{History, Key, OpId, Outcome};
use std::collections::BTreeMap;

/// The operations of each key in order. One with no reply is left out, unless its value was seen.
pub(super) fn likely_order(history: &History<Registers>) -> Vec<OpId> {
    let output = |id| match history.outcome(id) {
        Outcome::Returned(output) => Some(*output),
        Outcome::Unknown | Outcome::Refused => None,
    };
    let mut witnesses: BTreeMap<(Key, Value), Vec<OpId>> = BTreeMap::new();
    for id in history.ids() {
        let (op, Some(found)) = (*history.input(id), output(id)) else { continue };
        if !matches!(op, Op::Write { .. }) {
            let saw_it = witnesses.entry((op.key(), found)).or_default();
            saw_it.extend((op.leaves(found) == found).then_some(id));
        }
    }
    // A swap whose value was seen saw what it expected, which is older. No reply need show that, since a
    // restore's era leaves some out.
    for id in history.ids().rev().filter(|&id| *history.outcome(id) == Outcome::Unknown) {
        if let Op::Swap { key, expected, value } = *history.input(id)
            && witnesses.contains_key(&(key, value))
        {
            witnesses.entry((key, expected)).or_default();
        }
    }

    let (mut writes, mut swaps) = (Vec::new(), BTreeMap::new());
    for id in history.ids() {
        let was_seen = |key, value| witnesses.contains_key(&(key, value));
        match *history.input(id) {
            Op::Write { key, value } if output(id).is_some() || was_seen(key, value) => {
                writes.push((Some(id), key, value));
            }
            Op::Swap { key, expected, value }
                if output(id).map_or(was_seen(key, value), |found| found == expected) =>
            {
                swaps.insert((key, expected), (id, value));
            }
            _ => {}
        }
    }

    let unwritten = witnesses.keys().chain(swaps.keys()).filter(|(_, value)| *value == 0);
    let unwritten: Vec<_> = unwritten.map(|&(key, _)| (None, key, 0)).collect();
    let mut zones = Vec::new();
    for (write, key, mut value) in unwritten.into_iter().chain(writes) {
        let mut zone = Vec::from_iter(write);
        loop {
            zone.extend(witnesses.remove(&(key, value)).unwrap_or_default());
            let Some((swap, next)) = swaps.remove(&(key, value)) else { break };
            zone.push(swap);
            value = next;
        }
        // It had begun by its first return, and had not ended before its last call.
        let intervals = zone.iter().map(|&id| history.interval(id));
        let last_call = intervals.clone().map(|(call, _)| call).max();
        let moment = intervals.filter_map(|(_, returned)| returned).chain(last_call).min();
        zones.push((write.and(moment), zone));
    }
    zones.sort();
    zones.into_iter().flat_map(|(_, zone)| zone).collect()
}

#[test]
fn an_unanswered_swap_whose_value_was_seen_shows_the_write_before_it() {
    let mut history = History::new(Registers);
    let write = history.call(Op::Write { key: 0, value: 1 });
    let swap = history.call(Op::Swap { key: 0, expected: 1, value: 2 });
    let read = history.call(Op::Read { key: 0 });
    history.finish(read, 2);
    assert_eq!(likely_order(&history), [write, swap, read]);
}
