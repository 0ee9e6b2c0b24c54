//! Verifies that a member which hears no acknowledgement sends its entries again. Otherwise every
//! lost message would cost a chain. Also that it first gives them time to be acknowledged.
//!
//! The wait is counted in the member's own heartbeats, so no pause or slow clock needs excusing.

use super::troubles::{has_fired, is_disturbed};
use crate::checks::economy::PROPERTY;
use chainkv_core::{Message, NODES, Position};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// Four ticks lie between the first of these and the last, and each should resend.
const HEARTBEATS_MAX: u32 = 3;

/// Far less than even a hurried tick.
const PATIENCE_MIN: Span = Span::millis(40);
/// A tick whose handler waits for a slow sync is soon followed by the next.
const HASTY_MAX: u32 = 10;

#[derive(Default)]
pub struct Resends {
    /// If not, a slow handler may leave next to no time until the next tick.
    is_brisk: bool,
    pub hasty: u32,
    waiting: [Option<Waiting>; NODES],
    /// The checksum of each node's last message of entries, and when that was sent.
    last_sent: [([u8; 8], Span); NODES],
}

/// A member that has sent entries since it last heard an acknowledgement.
#[derive(Default)]
struct Waiting {
    heartbeats: u32,
    /// What its latest entries followed. Messages are decoded only once it has waited a while.
    latest: Option<Position>,
}

impl Resends {
    pub fn new(is_brisk: bool) -> Resends {
        Resends { is_brisk, ..Resends::default() }
    }

    /// The node heard an acknowledgement, or is a member no more.
    pub fn settled(&mut self, node: NodeId) {
        self.waiting[node.index()] = None;
    }

    pub fn appended(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let waiting = self.waiting[node.index()].get_or_insert_default();
        if waiting.heartbeats > 0
            && let Some(Message::Append { after, .. }) = Message::decode(bytes)
            && waiting.latest.replace(after).is_some_and(|latest| after <= latest)
        {
            *waiting = Waiting::default();
        }
        let (checksum, now) = (bytes.last_chunk().copied().unwrap_or_default(), world.now());
        let (before, then) = std::mem::replace(&mut self.last_sent[node.index()], (checksum, now));
        if checksum != before
            || !self.is_brisk
            || now >= then + PATIENCE_MIN
            || has_fired(world, "member.resend_early", then)
            || is_disturbed(world, then)
        {
            return Ok(());
        }
        self.hasty += 1;
        if self.hasty <= HASTY_MAX {
            return Ok(());
        }
        let summary = format!(
            "{node} sent the same entries at {then} and at {now}, like {HASTY_MAX} others before"
        );
        let broken = Violation::new(PROPERTY.0, "entries are resent at once", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }

    /// `is_member` says whether the heartbeat's sender is still in a chain.
    pub fn heartbeat(
        &mut self,
        node: NodeId,
        is_member: impl FnOnce() -> bool,
    ) -> Result<(), Violation> {
        let Some(waiting) = &mut self.waiting[node.index()] else { return Ok(()) };
        waiting.heartbeats += 1;
        if waiting.heartbeats != HEARTBEATS_MAX || !is_member() {
            return Ok(());
        }
        let summary = format!(
            "{node} sent entries and heard nothing for {HEARTBEATS_MAX} heartbeats, but did not resend"
        );
        let broken = Violation::new(PROPERTY.0, "lost entries are not resent", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }
}
