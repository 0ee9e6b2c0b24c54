//! Looks for an order without the writes of unknown outcome whose values nobody found.
//!
//! They are seldom needed, and each multiplies the states of a search. An order without them is an
//! order of the history. That there is none proves nothing.

use crate::linearizability::check::check_parts;
use crate::linearizability::partition::parts;
use crate::linearizability::search::Optionals;
use crate::linearizability::{History, Leaves, Model, OpId, Verdict};
use std::collections::BTreeSet;

/// That step of [`check`](super::check) alone. It gives up after about `budget` steps.
pub fn has_order_without_unseen<M: Model>(history: &History<M>, budget: u64) -> bool {
    let (mut found, mut computed) = (BTreeSet::new(), BTreeSet::new());
    for id in history.ids().filter(|&id| !history.op(id).is_refused()) {
        history.accesses(id, |access| {
            computed.extend((access.leaves == Leaves::Anything).then_some(access.key));
            found.extend(access.finds.map(|value| (access.key, value)));
        });
    }
    let is_kept = |&id: &OpId| {
        let mut is_kept = history.op(id).output().is_some();
        history.accesses(id, |access| {
            is_kept |= computed.contains(&access.key)
                || access.after().is_some_and(|it| found.contains(&(access.key, it.clone())));
        });
        is_kept
    };
    let mut parts = parts(history);
    parts.iter_mut().for_each(|part| part.ops.retain(is_kept));
    check_parts(history, parts, Optionals::Last, budget) == Verdict::Linearizable
}
