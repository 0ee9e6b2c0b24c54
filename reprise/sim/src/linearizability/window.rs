//! Searches only the moments before a failure, so that earlier bursts need not be ruled out.
//!
//! A window opens at an *anchor*, an operation whose output settles every key of its part, and
//! closes when the culprit returns. Operations that straddle either end become optional. Any order
//! of the whole history would give one of the window, so a window with none proves a violation.

use crate::linearizability::partition::Part;
use crate::linearizability::search::{Item, Optionals, Searched, search};
use crate::linearizability::{Cells, History, Model, OpId};
use std::collections::BTreeSet;

/// Tries ever longer windows. Tells whether one of them has no order.
pub(crate) fn fails_near<M: Model>(
    history: &History<M>,
    part: &Part,
    culprit: OpId,
    optionals: Optionals,
    budget: &mut u64,
) -> bool {
    let mut keys = BTreeSet::new();
    for &id in &part.ops {
        history.accesses(id, |access| _ = keys.insert(access.key));
    }
    let earlier = part.ops.iter().rev().filter(|&&id| history.precedes(id, culprit));
    let anchors = earlier.filter(|&&id| settled_keys(history, id) == keys.len());
    for (_, &anchor) in (1u32..).zip(anchors).filter(|(nth, _)| nth.is_power_of_two()) {
        let closes = history.op(culprit).returned;
        let inside = |&&id: &&OpId| {
            let settled_by = history.op(id).before.unwrap_or(id);
            settled_by != anchor
                && !history.precedes(settled_by, anchor)
                && history.op(id).called < closes
        };
        let items = part.ops.iter().filter(inside).map(|&id| Item {
            id,
            required: history.precedes(anchor, id) && history.op(id).returned <= closes,
        });
        match search(history, items, &[], cells_after(history, anchor), optionals, budget) {
            Searched::Found(_) => {}
            Searched::Exhausted(_) => return true,
            Searched::OutOfBudget => break,
        }
    }
    false
}

fn settled_keys<M: Model>(history: &History<M>, id: OpId) -> usize {
    let mut settled = 0;
    history.accesses(id, |access| settled += usize::from(access.after().is_some()));
    settled
}

fn cells_after<M: Model>(history: &History<M>, anchor: OpId) -> Cells<M::Value> {
    let mut cells = history.fresh_cells();
    history.accesses(anchor, |access| {
        cells.set(access.key, access.after().expect("an anchor settles its keys").clone());
    });
    cells
}
