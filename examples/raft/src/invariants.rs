//! Raft's own promises, which break before any client can tell. Votes and logs are checked on
//! the wire, and what is applied from the events that nodes emit.

use crate::message::unpack;
use crate::node::NODES;
use raft::prelude::MessageType;
use reprise::registers::Request;
use reprise::{Agreement, Inspector, NodeId, Observation, Violation, decode};

/// A node has applied this entry.
pub struct Applied {
    pub index: u64,
    pub term: u64,
    pub request: Option<Request>,
}

/// A node's state is that of the entry with this index.
pub struct Reached(pub u64);

pub struct Invariants {
    votes: Agreement<(NodeId, u64), NodeId>,
    leaders: Agreement<u64, NodeId>,
    entries: Agreement<(u64, u64), Option<Request>>,
    applied: Agreement<u64, (u64, Option<Request>)>,
    reached: [u64; NODES as usize],
    /// The furthest that any node had come when faults stopped.
    goal: u64,
}

impl Invariants {
    pub const PROPERTIES: [(&str, &str); 5] = [
        ("one_vote", "A node votes for at most one candidate in a term."),
        ("one_leader", "A term has at most one leader."),
        ("log_matching", "An index and a term name at most one entry."),
        ("agreement", "Every node applies the same entry at an index."),
        ("catch_up", "Once faults stop, every node applies all that was applied before."),
    ];

    pub fn new() -> Invariants {
        Invariants {
            votes: Agreement::new("one_vote", |(node, term)| {
                format!("{node}'s vote in term {term}")
            }),
            leaders: Agreement::new("one_leader", |term| format!("the leader of term {term}")),
            entries: Agreement::new("log_matching", |(at, term)| {
                format!("entry {at} of term {term}")
            }),
            applied: Agreement::new("agreement", |at| {
                format!("the term and request applied at {at}")
            }),
            reached: Default::default(),
            goal: 0,
        }
    }

    pub fn observe(&mut self, world: &dyn Inspector, seen: &Observation) -> Result<(), Violation> {
        if let Observation::Emitted { node, event } = *seen {
            if let Some(&Applied { index, term, request }) = event.downcast_ref() {
                self.applied.claim(world, node, index, (term, request))?;
            } else if let Some(&Reached(index)) = event.downcast_ref() {
                self.reached[node.index()] = index;
            }
        }
        let Observation::Sent { from, to, bytes } = *seen else { return Ok(()) };
        let message = unpack(bytes).expect("it has just been packed");
        match message.msg_type {
            MessageType::MsgRequestVote => {
                self.votes.claim(world, from, (from, message.term), from)
            }
            MessageType::MsgRequestVoteResponse if !message.reject => {
                self.votes.claim(world, from, (from, message.term), to)
            }
            MessageType::MsgAppend | MessageType::MsgHeartbeat => {
                for entry in &message.entries {
                    self.entries.claim(
                        world,
                        from,
                        (entry.index, entry.term),
                        decode(&entry.data),
                    )?;
                }
                self.leaders.claim(world, from, message.term, from)
            }
            _ => Ok(()),
        }
    }

    pub fn calm(&mut self) {
        self.goal = self.reached.into_iter().fold(0, u64::max);
    }

    pub fn finish(&self) -> Result<(), Violation> {
        let is_behind = |node: &NodeId| self.reached[node.index()] < self.goal;
        let Some(node) = (0..NODES).map(NodeId).find(is_behind) else { return Ok(()) };
        let summary = format!("{node} never reached entry {}.", self.goal);
        Err(Violation { nodes: vec![node], ..Violation::new("catch_up", "left behind", summary) })
    }

    pub fn leaders(&self) -> u64 {
        self.leaders.settled() as u64
    }
}
