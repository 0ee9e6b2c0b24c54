//! Telling overload from a member that has fallen behind. Either stops commits, since a congested
//! member takes no entries. A new chain helps only if enough other nodes have room; if they do not,
//! changing it would stop reads as well, and leave fewer replicas.

use super::Protocol;
use crate::chain::MAJORITY;
use reprise_host::{Instant, NodeId};

/// What, in the way of congestion, is holding up this member's chain.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Congestion {
    None,
    /// A chain could be formed without this member.
    Straggler(NodeId),
    Overload,
}

impl Protocol {
    pub(super) fn congestion(&self, now: Instant) -> Congestion {
        let Some(member) = &self.membership else { return Congestion::None };
        let mut straggler = self.store.is_congested().then_some(self.me.node);
        let mut with_room = usize::from(straggler.is_none());
        for (node, status) in self.peers.heard(now) {
            let is_member = member.chain.nodes().any(|member| member == node);
            if !status.congested {
                with_room += usize::from(is_member || status.level);
            } else if is_member {
                straggler = Some(node);
            }
        }
        match straggler {
            None => Congestion::None,
            Some(node) if with_room >= MAJORITY => Congestion::Straggler(node),
            Some(_) => Congestion::Overload,
        }
    }
}
