//! Verifies that no node sends a peer the same message over and over, faster than any timer would,
//! and that none fills a narrow link with copies of a long message that is still on its way.
//!
//! It does not check short writes, reads and their answers, whose repeats follow those of their requests.

use super::Chains;
use super::efficiency::PROPERTY;
use super::excuses::{faults_since, is_disturbed};
use chainkv_core::{Message, NODES};
use reprise::plan::{Action, Throttle, Violation};
use reprise::{FiredFault, Inspector, NodeId, Span};
use rustc_hash::FxHashMap;

/// In a second. Even a hurried tick comes only sixteen times.
const REPEATS_MAX: u32 = 100;

/// Long messages that begin alike are taken for copies. So many may be on their way at once.
const LONG_BYTES: usize = 8 << 10;
const COPIES_MAX: u32 = 4;
type Beginning = [u8; 128];

#[derive(Default)]
pub struct Storms {
    /// By sender and receiver, and then by kind.
    latest: [[[Repeated; Message::KINDS.len()]; NODES]; NODES],
    pub most: u32,
    /// When the first copy was sent, and how many have been, until one arrives.
    on_their_way: FxHashMap<(NodeId, NodeId, Beginning), (Span, u32)>,
}

#[derive(Clone, Copy, Default)]
struct Repeated {
    checksum: [u8; 8],
    since: Span,
    count: u32,
}

fn beginning(bytes: &[u8]) -> Option<Beginning> {
    bytes.first_chunk().filter(|_| bytes.len() >= LONG_BYTES).copied()
}

impl Storms {
    #[inline]
    pub fn delivered(&mut self, (from, to): (NodeId, NodeId), bytes: &[u8]) {
        if let Some(beginning) = beginning(bytes) {
            self.on_their_way.remove(&(from, to, beginning));
        }
    }

    #[inline]
    pub fn check_copies(
        &mut self,
        world: &dyn Inspector,
        chains: &Chains,
        (from, to): (NodeId, NodeId),
        bytes: &[u8],
    ) -> Result<(), Violation> {
        let Some(beginning) = beginning(bytes) else { return Ok(()) };
        let (since, copies) =
            self.on_their_way.entry((from, to, beginning)).or_insert((world.now(), 0));
        *copies += 1;
        // When a throttle ends, the retries that it held back all arrive at once, and each is answered.
        let only_queues = |it: &FiredFault<'_>| {
            matches!(it.action, Action::Throttle(Throttle { queue_bytes: None, .. }))
                && !(*since..=world.now()).contains(&it.until)
        };
        // So are retries that waited in the log, which does no harm unless a link is narrow.
        let is_only_narrow = || {
            let faults = faults_since(world, *since);
            !faults.is_empty() && faults.iter().all(only_queues)
        };
        let kind = Message::kind(bytes).map_or("message", |kind| Message::KINDS[kind]);
        // A probe is meant to fill its link.
        if *copies <= COPIES_MAX
            || kind == "link_probe"
            || ![from, to].iter().all(|&node| chains.has_run_since(node, *since))
            || !is_only_narrow()
        {
            return Ok(());
        }
        let summary =
            format!("{from} has sent {to} {copies} copies of a long {kind} since {since}");
        let broken = Violation::new(PROPERTY.0, "repeats flood a narrow link", summary);
        Err(Violation { nodes: vec![from, to], ..broken })
    }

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
