//! Breaks a cycle among the orders of several parts by finding another order for one of them.
//!
//! That is far cheaper than searching those parts as one. It never takes a choice back, so its
//! failure proves nothing.

use crate::linearizability::partition::Part;
use crate::linearizability::search::{Optionals, Searched, search};
use crate::linearizability::{History, Model, OpId};

/// A search for another order gives up after this many steps, and so many more for each operation.
const STEPS_MIN: u64 = 20_000;
const STEPS_PER_OPERATION: u64 = 40;

/// A part, and an order that explains it.
pub(crate) struct OrderedPart {
    pub part: Part,
    pub order: Vec<OpId>,
    /// Pairs that earlier repairs have put in this order, and that must stay so.
    pinned: Vec<(OpId, OpId)>,
}

impl OrderedPart {
    pub fn new(part: Part, order: Vec<OpId>) -> OrderedPart {
        OrderedPart { part, order, pinned: Vec::new() }
    }

    pub fn has(&self, id: OpId) -> bool {
        self.part.ops.binary_search(&id).is_ok()
    }
}

/// Each operation of `cycle` follows the next. Returns whether it is broken.
pub(crate) fn repair<M: Model>(
    history: &History<M>,
    parts: &mut [OrderedPart],
    cycle: &[OpId],
    budget: &mut u64,
) -> bool {
    let mut owned: Vec<_> =
        cycle.iter().map(|&id| (parts.iter().position(|it| it.has(id)), id)).collect();
    let boundary = owned.windows(2).position(|pair| pair[0].0 != pair[1].0);
    owned.rotate_left(1 + boundary.expect("one part's order has no cycle"));

    for stretch in owned.chunk_by(|a, b| a.0 == b.0) {
        let &[(Some(owner), later), .., (_, earlier)] = stretch else { continue };
        let OrderedPart { part, order, pinned } = &mut parts[owner];
        if history.precedes(earlier, later) || pinned.contains(&(earlier, later)) {
            continue;
        }
        let mut share = (STEPS_MIN + STEPS_PER_OPERATION * part.ops.len() as u64).min(*budget);
        *budget -= share;
        pinned.push((later, earlier));
        let searched = search(
            history,
            part.items(history),
            pinned,
            history.fresh_cells(),
            Optionals::Hinted,
            &mut share,
        );
        *budget += share;
        if let Searched::Found(other) = searched {
            *order = other;
            return true;
        }
        pinned.pop();
    }
    false
}
