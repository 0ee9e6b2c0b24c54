//! Sessions between replicas, over datagrams.
//!
//! OmniPaxos expects what TCP gives: messages arrive in order and at most once, and both ends
//! are told when some were lost. A session lasts as long as both processes do and nothing is lost.

use crate::node::NODES;
use crate::storage::Command;
use omnipaxos::messages::Message;
use omnipaxos::messages::ballot_leader_election::HeartbeatMsg;
use omnipaxos::messages::sequence_paxos::PaxosMsg;
use reprise::NodeId;
use serde::{Deserialize, Serialize};
use std::mem::replace;

/// The kinds of message, at which faults can be aimed.
pub const KINDS: &[&str] = &[
    "heartbeat",
    "heartbeat_reply",
    "prepare_request",
    "prepare",
    "promise",
    "accept_sync",
    "accept_decide",
    "accepted",
    "not_accepted",
    "decide",
    "forward",
];

/// A message with its place in a session.
#[derive(Serialize, Deserialize)]
pub struct Envelope {
    position: Position,
    /// The process that it is meant for: the receiver's boot count, as the sender last heard it.
    receiver_boot: u32,
    /// How many gaps the sender has found in the receiver's messages.
    gaps: u32,
    pub message: Message<Command>,
}

/// Orders all that one node ever sends to another.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Position {
    boot: u32,
    sequence: u64,
}

/// What to do with an envelope that has arrived.
#[derive(PartialEq, Eq)]
pub enum Delivery {
    /// It is a duplicate, was overtaken, or was meant for an earlier process.
    Discard,
    /// It follows the last one that was delivered.
    InOrder,
    /// Messages were lost, in either direction, so it starts a new session.
    Reconnected,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    sent: u64,
    newest: Position,
    /// The position of the last envelope that was handed to OmniPaxos.
    delivered: Position,
    /// How many gaps we have found in its messages, and how many it last reported in ours.
    gaps_found: u32,
    gaps_reported: u32,
}

/// One process's sessions with all its peers.
pub struct Sessions {
    boot: u32,
    peers: [Peer; NODES as usize],
}

impl Sessions {
    /// `boot` must be greater than that of every earlier process on this node.
    pub fn new(boot: u32) -> Sessions {
        Sessions { boot, peers: Default::default() }
    }

    pub fn seal(&mut self, to: NodeId, message: Message<Command>) -> Envelope {
        let peer = &mut self.peers[to.index()];
        peer.sent += 1;
        let position = Position { boot: self.boot, sequence: peer.sent };
        Envelope { position, receiver_boot: peer.newest.boot, gaps: peer.gaps_found, message }
    }

    pub fn receive(&mut self, from: NodeId, envelope: &Envelope) -> Delivery {
        let peer = &mut self.peers[from.index()];
        if envelope.position <= peer.newest {
            return Delivery::Discard;
        }
        peer.newest = envelope.position;
        if envelope.receiver_boot != self.boot {
            return Delivery::Discard;
        }
        let expected = Position { sequence: peer.delivered.sequence + 1, ..peer.delivered };
        let follows_gap = envelope.position != expected;
        peer.delivered = envelope.position;
        peer.gaps_found += u32::from(follows_gap);
        // A follower whose promise was lost may never repeat it unless it hears of the loss.
        let reports_gap = replace(&mut peer.gaps_reported, envelope.gaps) != envelope.gaps;
        if follows_gap || reports_gap { Delivery::Reconnected } else { Delivery::InOrder }
    }
}

impl Envelope {
    /// The message's entry in [`KINDS`].
    pub fn kind(&self) -> Option<&'static str> {
        Some(match &self.message {
            Message::BLE(election) => match election.msg {
                HeartbeatMsg::Request(_) => "heartbeat",
                HeartbeatMsg::Reply(_) => "heartbeat_reply",
            },
            Message::SequencePaxos(paxos) => match paxos.msg {
                PaxosMsg::PrepareReq(_) => "prepare_request",
                PaxosMsg::Prepare(_) => "prepare",
                PaxosMsg::Promise(_) => "promise",
                PaxosMsg::AcceptSync(_) => "accept_sync",
                PaxosMsg::AcceptDecide(_) => "accept_decide",
                PaxosMsg::Accepted(_) => "accepted",
                PaxosMsg::NotAccepted(_) => "not_accepted",
                PaxosMsg::Decide(_) => "decide",
                PaxosMsg::ProposalForward(_) => "forward",
                _ => return None,
            },
        })
    }

    /// The message in words, for traces.
    pub fn describe(&self) -> String {
        match &self.message {
            Message::BLE(election) => format!("{:?}", election.msg),
            Message::SequencePaxos(paxos) => format!("{:?}", paxos.msg),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use omnipaxos::messages::sequence_paxos::{PaxosMessage, PrepareReq};

    const PEER: NodeId = NodeId(0);

    fn seal(from: &mut Sessions) -> Envelope {
        let msg = PaxosMsg::PrepareReq(PrepareReq { n: Default::default() });
        from.seal(PEER, Message::SequencePaxos(PaxosMessage { from: 1, to: 2, msg }))
    }

    fn is_told_of_loss(from: &mut Sessions, to: &mut Sessions) -> bool {
        to.receive(PEER, &seal(from)) == Delivery::Reconnected
    }

    #[test]
    fn each_end_is_told_once_of_a_lost_message() {
        let (leader, follower) = (&mut Sessions::new(1), &mut Sessions::new(1));
        for _ in 0..3 {
            is_told_of_loss(leader, follower);
            is_told_of_loss(follower, leader);
        }
        let _lost = seal(follower);
        assert!(is_told_of_loss(follower, leader) && is_told_of_loss(leader, follower));
        assert!(!is_told_of_loss(follower, leader) && !is_told_of_loss(leader, follower));
    }
}
