//! Which processes have stood for each node. A node that hangs may be replaced, and then resume. If
//! both of its processes voted, six voters would hold two quorums that do not meet.
//!
//! So a voter does not count if a CONFIRM named another process of its node in a later epoch than
//! the last START that it synced.
//!
//! Suppose that a chain has the new process, and a later quorum counts on the old one; if there are
//! several such, take the first to be replaced. The new process was admitted by a quorum without
//! the old one, and so with at least three of the other four nodes. The later quorum has two of
//! those four, so one node is in both. Its process either confirmed that admission, or became a
//! voter through a later CONFIRM, which by induction carried the table. Either way the proposer
//! learns of the replacement. Two entries suffice, since one of them is not the process in
//! question. One would not: a CONFIRM that names the old process, for a chain that never starts,
//! would hide the new one.
//!
//! A CONFIRM that begins a lineage adds nothing. It makes no voter in the old lineage, and the new
//! one has no earlier voter to replace.

use crate::codec::layout;
use crate::{BootId, Epoch, Member, NODES};
use core::cmp::Reverse;
use reprise_host::NodeId;

/// For each node, the last two processes that CONFIRMs have named, with the latest epoch in which
/// each was.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Processes([[Option<(Epoch, BootId)>; 2]; NODES]);

layout!(struct Processes { 0 });

impl Processes {
    /// Records that the CONFIRM of `epoch` has named this process.
    pub fn note(&mut self, epoch: Epoch, process: Member) {
        let latest = &mut self.0[process.node.index()];
        let is_same = |entry: &Option<_>| entry.is_some_and(|(_, boot)| boot == process.boot);
        let slot = &mut latest[latest.iter().position(is_same).unwrap_or(1)];
        *slot = (*slot).max(Some((epoch, process.boot)));
        latest.sort_unstable_by_key(|&entry| Reverse(entry));
    }

    /// Adds what another node knows.
    pub fn merge(&mut self, other: &Processes) {
        for (node, latest) in (0..).map(NodeId).zip(&other.0) {
            for &(epoch, boot) in latest.iter().flatten() {
                self.note(epoch, Member { node, boot });
            }
        }
    }

    /// Whether another process of the same node was named after `epoch`.
    pub fn is_replaced(&self, process: Member, epoch: Epoch) -> bool {
        let mut latest = self.0[process.node.index()].iter().flatten();
        latest.any(|&(named_in, boot)| boot != process.boot && named_in > epoch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn naming_a_process_again_does_not_hide_the_one_that_replaced_it() {
        let epoch = |counter| Epoch { counter, proposer: BootId(0) };
        let [old, new] = [1, 2].map(|boot| Member { node: NodeId(4), boot: BootId(boot) });
        let (mut known, mut later) = (Processes::default(), Processes::default());
        known.note(epoch(1), old);
        assert!(!known.is_replaced(old, epoch(1)));
        known.note(epoch(2), new);
        (3..6).for_each(|counter| later.note(epoch(counter), old));
        known.merge(&later);
        assert!(known.is_replaced(old, epoch(1)) && known.is_replaced(new, epoch(2)));
        assert!(!known.is_replaced(old, epoch(5)));
    }
}
