//! Rolling upgrades: every node is restarted on the next version, one after another.
//!
//! Upgrades that strike nodes at random give mixed clusters, but rarely one that has been upgraded
//! throughout, which is when many systems start to use a new format.

use super::{Expansion, rounded};
use reprise_plan::{Action, Fault, NodeId, Span, Target};

/// The share of seeds with upgrades in which the first of them rolls through the cluster.
const ROLLING_PERCENT: u32 = 60;

impl Expansion<'_> {
    pub(super) fn roll_first_upgrade(&self, faults: &mut Vec<Fault>) {
        let mut rng = self.rng("rolling_upgrade", "");
        let first = faults.iter().position(|fault| fault.action == Action::Upgrade);
        let Some(first) = first.filter(|_| rng.percent(ROLLING_PERCENT)) else { return };
        let first = faults.remove(first);
        let mut nodes: Vec<NodeId> = (0..self.catalog.nodes).map(NodeId).collect();
        rng.shuffle(&mut nodes);
        let start = first.at.min(self.rules.duration / 2);
        let longest_gap = (self.rules.duration - start).as_micros() / nodes.len() as u64;
        let gap = rounded(Span::micros(rng.between(longest_gap / 4, longest_gap)));
        faults.extend((0..).zip(nodes).map(|(turn, node)| Fault {
            at: start + gap * turn,
            on: None,
            lasts: first.lasts.min(gap / 2),
            target: Target::Nodes(vec![node]),
            ..first.clone()
        }));
    }
}
