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
//! A CONFIRM that begins a lineage names only places. It makes no voter in the old lineage, and the
//! new one has no earlier voter to replace.

use crate::codec::layout;
use crate::{Epoch, Member, NODES};
use core::cmp::Reverse;
use reprise_host::NodeId;

/// What CONFIRMs have named for each node.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Processes {
    /// The processes of their quorums.
    boots: Named,
    /// Where those ran. Only these outlast a restart; see `roster.rs`.
    pub(crate) places: Named,
}

layout!(struct Processes { boots, places });

impl Processes {
    pub(crate) fn knowing(places: Named) -> Processes {
        Processes { boots: Named::default(), places }
    }

    pub(crate) fn note(&mut self, epoch: Epoch, process: Member) {
        self.boots.note(process.node, epoch, process.boot.0);
    }

    pub(crate) fn merge(&mut self, other: &Processes) {
        self.boots.merge(&other.boots, |_| true);
        self.places.merge(&other.places, |_| true);
    }

    /// Whether another process of the same node was named after `epoch`.
    pub(crate) fn is_replaced(&self, process: Member, epoch: Epoch) -> bool {
        self.boots.has_other_after(process.node, epoch, process.boot.0)
    }
}

/// For each node, the last two different IDs that were named, with the latest epoch in which each
/// was. Whichever ID is asked about, one of two is another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Named([[Option<(Epoch, u64)>; 2]; NODES]);

layout!(struct Named { 0 });

impl Named {
    pub(crate) fn note(&mut self, node: NodeId, epoch: Epoch, id: u64) {
        let latest = &mut self.0[node.index()];
        let same = latest.iter().position(|it| it.is_some_and(|(_, known)| known == id));
        let slot = &mut latest[same.unwrap_or(1)];
        *slot = (*slot).max(Some((epoch, id)));
        latest.sort_unstable_by_key(|&it| Reverse(it));
    }

    fn merge(&mut self, other: &Named, is_wanted: impl Fn(Epoch) -> bool) {
        for (node, named) in (0..).map(NodeId).zip(&other.0) {
            let wanted = named.iter().flatten().filter(|&&(epoch, _)| is_wanted(epoch));
            wanted.for_each(|&(epoch, id)| self.note(node, epoch, id));
        }
    }

    /// Without what was named after `last`.
    pub(crate) fn up_to(&self, last: Epoch) -> Named {
        let mut earlier = Named::default();
        earlier.merge(self, |epoch| epoch <= last);
        earlier
    }

    pub(crate) fn of(&self, node: NodeId) -> impl Iterator<Item = (Epoch, u64)> {
        self.0[node.index()].into_iter().flatten()
    }

    pub(crate) fn has_other_after(&self, node: NodeId, epoch: Epoch, id: u64) -> bool {
        self.of(node).any(|(named_in, other)| other != id && named_in > epoch)
    }

    /// Whether the two differ at most in when each node's latest ID was last named.
    pub(crate) fn has_same_replacements(&self, other: &Named) -> bool {
        let without_renewal =
            |[latest, former]: [Option<(Epoch, u64)>; 2]| (latest.map(|it| it.1), former);
        self.0.map(without_renewal) == other.0.map(without_renewal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BootId;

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
