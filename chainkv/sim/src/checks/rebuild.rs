//! Verifies that a rebuild resumes from where it was interrupted. How much of a snapshot a node has
//! saved is taken from the node's own events.
//!
//! It does not check a rebuild whose disk was damaged, or one whose peers could not keep the log
//! for it: because `log_pin_bytes` is small, its messages were lost, or two of them were
//! unavailable too.

use super::Chains;
use super::efficiency::PROPERTY;
use super::excuses::faults_since;
use chainkv_core::{NODES, Settings};
use reprise::plan::{Action, Violation};
use reprise::{Inspector, NodeId, Span};
use std::collections::BTreeSet;

/// No run writes this much log.
const PIN_BYTES_MIN: u64 = 1 << 30;
/// A rebuild that has gone on for less may not have been heard of by every peer.
const LOST_MIN: Span = Span::secs(3);

pub struct Rebuilds {
    is_checked: bool,
    under_way: [Option<Rebuild>; NODES],
}

#[derive(Clone, Copy)]
struct Rebuild {
    began: Span,
    saved_at: Span,
    bytes: u64,
}

impl Rebuilds {
    pub fn new(settings: &Settings) -> Rebuilds {
        Rebuilds { is_checked: settings.log_pin_bytes >= PIN_BYTES_MIN, under_way: [None; NODES] }
    }

    /// The node needs its partial snapshot no more, or a fault has damaged it.
    pub fn forget(&mut self, node: NodeId) {
        self.under_way[node.index()] = None;
    }

    pub fn saved(
        &mut self,
        world: &dyn Inspector,
        chains: &Chains,
        node: NodeId,
        bytes: u64,
    ) -> Result<(), Violation> {
        let (now, slot) = (world.now(), &mut self.under_way[node.index()]);
        let lost = slot.take_if(|rebuild| bytes < rebuild.bytes);
        *slot = Some(Rebuild { began: slot.map_or(now, |it| it.began), saved_at: now, bytes });
        let is_checked = |lost: &Rebuild| self.is_checked && lost.saved_at >= lost.began + LOST_MIN;
        let Some(lost) = lost.filter(is_checked) else { return Ok(()) };
        let faults = faults_since(world, lost.began + LOST_MIN / 2);
        let struck = faults.iter().flat_map(|fault| fault.nodes).filter(|&&other| other != node);
        let only_stops = faults
            .iter()
            .all(|fault| matches!(fault.action, Action::Crash | Action::PowerLoss | Action::Pause));
        if !only_stops || chains.has_had_planned_stop || struck.collect::<BTreeSet<_>>().len() > 1 {
            return Ok(());
        }
        let Rebuild { began, saved_at, bytes } = lost;
        let summary =
            format!("{node} threw away the {bytes} bytes that it saved from {began} to {saved_at}");
        let broken = Violation::new(PROPERTY.0, "an interrupted rebuild starts again", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }
}
