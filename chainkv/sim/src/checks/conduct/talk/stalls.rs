//! Verifies that a member does not stay content with a chain that has stopped committing, for much
//! longer than `stall_ms`, when a chain of other nodes could go on.
//!
//! It leaves alone the tail, which has nothing to wait for, and chains in which fewer than three
//! other members have room, since overload is rightly waited out.

use super::hearsay::Hearsay;
use crate::checks::conduct::troubles::was_held;
use crate::checks::liveness::PROPERTY;
use chainkv_core::{Member, NODES, Settings, Status};
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// On slow disks it may wait for as many passes along the chain too.
const PASSES: u64 = 2;
/// For a slow clock, and the ticks between two heartbeats.
const SLACK: Span = Span::secs(1);

/// One process's wait for a commit.
#[derive(Default)]
pub struct Stall(Option<Wait>);

struct Wait {
    since: Span,
    /// What had been acknowledged to it by then.
    committed: u64,
    /// The head, if nothing is on its way only because that is congested.
    behind: Option<NodeId>,
    /// The peers that may have lacked room at some time since.
    congested: [bool; NODES],
}

impl Stall {
    /// `is_unbroken` says that the peer's previous status was surely still fresh.
    pub fn told(&mut self, peer: NodeId, status: &Status, is_unbroken: bool) {
        let is_freed = !(status.congested && is_unbroken);
        self.0.take_if(|wait| status.proposing || (wait.behind == Some(peer) && is_freed));
        if let Some(wait) = &mut self.0 {
            wait.congested[peer.index()] |= status.congested || !is_unbroken;
        }
    }

    pub fn heartbeat(
        &mut self,
        world: &dyn Inspector,
        settings: &Settings,
        (node, knows): (NodeId, &Hearsay),
        status: &Status,
    ) -> Result<(), Violation> {
        let (now, committed) = (world.now(), knows.committed);
        let Some((chain, _)) = knows.serving().filter(|_| status.content) else {
            self.0 = None;
            return Ok(());
        };
        let Some(wait) = self.0.as_ref().filter(|wait| wait.committed == committed) else {
            let head = chain.members[0].node;
            let behind = (status.rank.index <= committed).then_some(head);
            let is_waiting =
                behind.is_none() || knows.word(head).is_some_and(|word| word.status.congested);
            let wait = Wait { since: now, committed, behind, congested: [false; NODES] };
            self.0 = is_waiting.then_some(wait);
            if is_waiting {
                knows.perhaps_heard().for_each(|(peer, word)| self.told(peer, &word.status, true));
            }
            return Ok(());
        };
        let is_heard = |peer| knows.surely_heard(now).any(|(heard, _)| heard == peer);
        let has_room = |it: &&Member| is_heard(it.node) && !wait.congested[it.node.index()];
        if chain.members.iter().filter(has_room).count() <= NODES / 2
            || wait.behind.is_some_and(|head| !is_heard(head))
        {
            self.0 = None;
            return Ok(());
        }
        let since = wait.since;
        let others = chain.members.iter().filter_map(|member| knows.word(member.node));
        let pass: u32 = others.map(|word| word.status.sync_ms).sum::<u32>() + status.sync_ms;
        let patience = settings.stall_ms + PASSES * u64::from(pass);
        let waited = now.saturating_sub(since);
        if waited <= Span::millis(patience) * 102 / 100 + SLACK || was_held(world, node, since) {
            return Ok(());
        }
        let summary = format!("{node} is still content, though nothing has committed for {waited}");
        let broken = Violation::new(PROPERTY.0, "a stalled chain is not noticed", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }
}
