//! Verifies that a rebuild resumes from where it was interrupted. How much of a snapshot a node has
//! saved is taken from the node's own events.
//!
//! It does not check a rebuild whose disk was damaged, whose messages were lost, or whose lender was
//! struck too. A lender that restarts may have merged the tables away, and no other node has them.
//! Nor does it check small disks, where a lender must end a loan before its tables fill the disk.

use super::Chains;
use super::efficiency::PROPERTY;
use super::excuses::faults_since;
use chainkv_core::NODES;
use reprise::plan::{Action, Violation};
use reprise::{Inspector, NodeId, Span};

/// A lender may call itself slow for this long after a fault.
const AFTERMATH: Span = Span::secs(20);

pub struct Rebuilds {
    are_disks_small: bool,
    under_way: [Option<Rebuild>; NODES],
    /// Where each node's log ended when it last asked for more.
    log_ends: [u64; NODES],
}

#[derive(Clone, Copy)]
struct Rebuild {
    lender: NodeId,
    began: Span,
    saved_at: Span,
    bytes: u64,
}

impl Rebuilds {
    pub fn new(are_disks_small: bool) -> Rebuilds {
        Rebuilds { are_disks_small, under_way: [None; NODES], log_ends: [0; NODES] }
    }

    /// The node needs its partial snapshot no more, or a fault has damaged it.
    pub fn forget(&mut self, node: NodeId) {
        self.under_way[node.index()] = None;
    }

    /// A log that has moved on shows that a copy is over, even if a crash kept the node from saying so.
    pub fn fetches_after(&mut self, machine: NodeId, index: u64) {
        if self
            .log_ends
            .get_mut(machine.index())
            .is_some_and(|end| std::mem::replace(end, index) < index)
        {
            self.forget(machine);
        }
    }

    pub fn saved(
        &mut self,
        world: &dyn Inspector,
        chains: &Chains,
        (node, lender): (NodeId, NodeId),
        bytes: u64,
    ) -> Result<(), Violation> {
        let (now, slot) = (world.now(), &mut self.under_way[node.index()]);
        let lost = slot.take_if(|rebuild| bytes < rebuild.bytes);
        let began = slot.map_or(now, |it| it.began);
        *slot = Some(Rebuild { lender, began, saved_at: now, bytes });
        slot.take_if(|_| chains.may_be_corrupt(lender));
        let Some(lost) = lost.filter(|_| !self.are_disks_small) else { return Ok(()) };
        let faults = faults_since(world, lost.began.saturating_sub(AFTERMATH));
        let is_lender_struck = faults.iter().any(|fault| fault.nodes.contains(&lost.lender));
        let only_stops = faults
            .iter()
            .all(|fault| matches!(fault.action, Action::Crash | Action::PowerLoss | Action::Pause));
        if !only_stops || chains.has_had_planned_stop || is_lender_struck {
            return Ok(());
        }
        let Rebuild { began, saved_at, bytes, .. } = lost;
        let summary =
            format!("{node} threw away the {bytes} bytes that it saved from {began} to {saved_at}");
        let broken = Violation::new(PROPERTY.0, "an interrupted rebuild starts again", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }
}
