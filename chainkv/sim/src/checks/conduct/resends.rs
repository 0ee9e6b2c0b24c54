//! Verifies that a member which hears no acknowledgement sends its entries again. Otherwise every
//! lost message would cost a chain.
//!
//! Time is counted in the member's own heartbeats, so no pause or slow clock needs excusing.

use crate::checks::economy::PROPERTY;
use chainkv_core::{Message, NODES, Position};
use reprise_host::NodeId;
use reprise_plan::Violation;

/// Four ticks lie between the first of these and the last, and each should resend.
const HEARTBEATS_MAX: u32 = 3;

#[derive(Default)]
pub struct Resends([Option<Waiting>; NODES]);

/// A member that has sent entries since it last heard an acknowledgement.
#[derive(Default)]
struct Waiting {
    heartbeats: u32,
    /// What its latest entries followed. Messages are decoded only once it has waited a while.
    latest: Option<Position>,
}

impl Resends {
    /// The node heard an acknowledgement, or is a member no more.
    pub fn settled(&mut self, node: NodeId) {
        self.0[node.index()] = None;
    }

    pub fn appended(&mut self, node: NodeId, bytes: &[u8]) {
        let waiting = self.0[node.index()].get_or_insert_default();
        if waiting.heartbeats > 0
            && let Some(Message::Append { after, .. }) = Message::decode(bytes)
            && waiting.latest.replace(after).is_some_and(|latest| after <= latest)
        {
            *waiting = Waiting::default();
        }
    }

    /// `is_member` says whether the heartbeat's sender is still in a chain.
    pub fn heartbeat(
        &mut self,
        node: NodeId,
        is_member: impl FnOnce() -> bool,
    ) -> Result<(), Violation> {
        let Some(waiting) = &mut self.0[node.index()] else { return Ok(()) };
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
