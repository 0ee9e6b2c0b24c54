//! The fast path: the order that the hints suggest, and its verification.

use crate::linearizability::history::Op;
use crate::linearizability::{History, Model, OpId};

/// An order that explains everything up to one operation, which had to come next and does not fit.
pub(crate) struct DeadEnd {
    pub prefix: Vec<OpId>,
    pub culprit: OpId,
}

/// Whether an operation belongs in the hinted order.
pub(crate) fn took_effect<M: Model>(op: &Op<M>) -> bool {
    op.output().is_some() || (op.hint.is_some() && !op.is_refused())
}

/// Sorts the `included` `ops` by their hints, except that none goes before one that must precede
/// it. `ops` are in the order of their calls, and `returns` are the same in that of their returns.
pub(crate) fn hinted<M: Model>(
    history: &History<M>,
    ops: &[OpId],
    returns: &[OpId],
    included: impl Fn(&Op<M>) -> bool,
) -> Vec<OpId> {
    let span = ops.last().map_or(0, |last| last.0 as usize + 1);
    let mut positions = vec![0; span];
    let mut stream_floors: Vec<u64> = Vec::new();
    let mut floor = 0;
    let mut returns = returns.iter().peekable();
    let mut order = Vec::with_capacity(ops.len());
    for &id in ops {
        let op = history.op(id);
        while let Some(earlier) = returns.next_if(|&&earlier| history.precedes(earlier, id)) {
            floor = floor.max(positions[earlier.0 as usize]);
        }
        if !included(op) {
            continue;
        }
        let mut position = floor.max(op.hint.unwrap_or(0));
        if let Some(stream) = op.stream.filter(|_| op.output().is_some() || op.before.is_some()) {
            stream_floors.resize(stream_floors.len().max(stream as usize + 1), 0);
            position = position.max(stream_floors[stream as usize]);
            stream_floors[stream as usize] = position;
        }
        positions[id.0 as usize] = position;
        order.push((position, id));
    }
    // The stable sort is the quicker one on input that is nearly in order.
    order.sort_by_key(|&(position, _)| position);
    order.into_iter().map(|(_, id)| id).collect()
}

/// Runs the model through `order`, which must respect real time.
pub(crate) fn replay<M: Model>(history: &History<M>, order: &[OpId]) -> Result<(), DeadEnd> {
    let mut cells = history.fresh_cells();
    let mut latest_call = 0;
    for (at, &id) in order.iter().enumerate() {
        let op = history.op(id);
        assert!(latest_call < op.returned, "the order goes against real time");
        latest_call = latest_call.max(op.called);
        if !history.fits(id, &mut cells) {
            return Err(DeadEnd { prefix: order[..at].to_vec(), culprit: id });
        }
        cells.forget();
    }
    Ok(())
}
