//! Verifies that no node sends a peer the same message over and over, faster than any timer would.
//!
//! It does not check writes, reads and their answers, whose repeats follow those of their requests.

use super::efficiency::PROPERTY;
use super::excuses::is_disturbed;
use chainkv_core::{Message, NODES};
use reprise::plan::Violation;
use reprise::{Inspector, NodeId, Span};

/// In a second. Even a hurried tick comes only sixteen times.
const REPEATS_MAX: u32 = 100;

#[derive(Default)]
pub struct Storms {
    /// By sender and receiver, and then by kind.
    latest: [[[Repeated; Message::KINDS.len()]; NODES]; NODES],
    pub most: u32,
}

#[derive(Clone, Copy, Default)]
struct Repeated {
    checksum: [u8; 8],
    since: Span,
    count: u32,
}

impl Storms {
    pub fn sent(
        &mut self,
        world: &dyn Inspector,
        (from, to): (NodeId, NodeId),
        kind: usize,
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let (now, checksum) = (world.now(), bytes.last_chunk().copied().unwrap_or_default());
        let latest = &mut self.latest[from.index()][to.index()][kind];
        if latest.checksum != checksum || now >= latest.since + Span::secs(1) {
            *latest = Repeated { checksum, since: now, count: 0 };
        }
        latest.count += 1;
        // What a fault held back may all arrive at once, and each be answered.
        if latest.count <= self.most || is_disturbed(world, latest.since) {
            return Ok(());
        }
        self.most = latest.count;
        if self.most <= REPEATS_MAX {
            return Ok(());
        }
        let kind = Message::KINDS[kind];
        let summary = format!("{from} sent {to} the same {kind} {} times in a second", self.most);
        let broken = Violation::new(PROPERTY.0, "a storm of repeated messages", summary);
        Err(Violation { nodes: vec![from, to], ..broken })
    }
}
