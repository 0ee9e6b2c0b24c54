//! Finds the link at which a chain's progress stops. Heartbeats may arrive while entries do not, so
//! a member compares what its neighbours say that they have passed on with what has reached it.
//!
//! Nothing shows which end of that link is at fault, so both leave the chain. The receiver returns
//! once it has copied the log from another node, and the sender once it answers the receiver.

use super::{Peers, Sample};
use crate::chain::NodeSet;
use crate::protocol::timeouts::{GAP_MIN, PROBATION};
use crate::{Chain, Member, Status};
use reprise_host::{Instant, NodeId, Span};

#[derive(Default)]
pub(in crate::protocol) struct Gaps {
    /// In the entries and the syncs that come down the chain, and in the commits that come up.
    open: [Option<Gap>; 3],
    /// The member for whose answer to a renewal the tail has waited long.
    pub(super) withholder: Option<Member>,
    /// The process that this node last waited for in vain, and when it gave up.
    accused: Option<(Member, Instant)>,
}

#[derive(Clone, Copy)]
struct Gap {
    sender: Member,
    /// The index at which this node stands still.
    index: u64,
    /// The arrival of the first heartbeat that was ahead of that.
    since: Instant,
    /// Whether a much later one has come too. A sender that is merely silent leaves no gap.
    has_lasted: bool,
}

impl Gaps {
    pub(super) fn watch(
        &mut self,
        (me, chain): (NodeId, &Chain),
        sample: &Sample,
        peers: &Peers,
        round_trip: Span,
    ) {
        let place = chain.nodes().position(|node| node == me).expect("a member is in its chain");
        let upstream = place.checked_sub(1).map(|before| chain.members[before]);
        let downstream = chain.members.get(place + 1).copied();
        type Stream = (Option<Member>, u64, fn(&Status) -> u64);
        let streams: [Stream; 3] = [
            (upstream.filter(|_| !sample.is_congested), sample.last, |it| it.last_position.index),
            (upstream, sample.synced_upstream, |it| it.synced),
            (downstream, sample.committed, |it| it.committed),
        ];
        for (gap, (sender, index, passed_on)) in self.open.iter_mut().zip(streams) {
            *gap = sender.and_then(|sender| {
                let (status, at) = peers.latest(sender.node)?;
                let is_ahead = status.boot == sender.boot
                    && status.last_position.epoch == chain.epoch
                    && passed_on(status) > index;
                // What waits behind other data is not lost.
                let is_ahead = is_ahead && !status.busy_links.contains(me);
                let since = gap.filter(|it| it.index == index).map_or(at, |it| it.since);
                let has_lasted = at.since(since) >= GAP_MIN + round_trip;
                is_ahead.then_some(Gap { sender, index, since, has_lasted })
            });
        }
    }

    /// The neighbour at the other end of a gap.
    pub(super) fn sender(&self) -> Option<Member> {
        self.open
            .iter()
            .flatten()
            .find(|gap| gap.has_lasted)
            .map(|gap| gap.sender)
            .or(self.withholder)
    }

    /// This node has left its chain.
    pub(super) fn close(&mut self, now: Instant) {
        self.sender().into_iter().for_each(|sender| self.accuse(sender, now));
        (self.open, self.withholder) = Default::default();
    }

    pub(in crate::protocol) fn accuse(&mut self, sender: Member, now: Instant) {
        self.accused = Some((sender, now));
    }

    /// The node that has yet to show that it can send to this one.
    pub(in crate::protocol) fn accused(&self) -> Option<NodeId> {
        self.accused.map(|(sender, _)| sender.node)
    }

    pub(in crate::protocol) fn answered(&mut self, from: NodeId) {
        self.accused.take_if(|(sender, _)| sender.node == from);
    }

    /// A process that restarts begins afresh.
    pub(super) fn forget_restarted(&mut self, peers: &Peers) {
        self.accused.take_if(|(sender, _)| {
            peers.latest(sender.node).is_none_or(|(status, _)| status.boot != sender.boot)
        });
    }

    /// Those that it waits for in vain. A node that gets no entries from the others either is
    /// itself at fault, and must not keep the sender out.
    pub(super) fn senders(&self, now: Instant, is_supplied: bool) -> NodeSet {
        let accused = self.accused.filter(|&(_, at)| is_supplied || now.since(at) < PROBATION);
        self.sender().into_iter().chain(accused.map(|it| it.0)).map(|it| it.node).collect()
    }
}
