//! Raft's messages on a network that may corrupt them.

use protobuf::Message as _;
use raft::prelude::Message;
use reprise::{NodeId, decode, encode};

/// In the order of raft's `MessageType`.
#[rustfmt::skip]
pub const KINDS: &[&str] = &[
    "Hup", "Beat", "Propose", "Append", "AppendResponse", "RequestVote", "RequestVoteResponse",
    "Snapshot", "Heartbeat", "HeartbeatResponse", "Unreachable", "SnapStatus", "CheckQuorum",
    "TransferLeader", "TimeoutNow", "ReadIndex", "ReadIndexResponse", "RequestPreVote",
    "RequestPreVoteResponse",
];

/// Raft keeps zero for "nobody".
pub fn raft_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

pub fn node_id(raft_id: u64) -> Option<NodeId> {
    Some(NodeId(raft_id.checked_sub(1)? as u8))
}

pub fn pack(message: &Message) -> Vec<u8> {
    encode(&(message.msg_type as usize, message.write_to_bytes().expect("no field is required")))
}

pub fn unpack(bytes: &[u8]) -> Option<Message> {
    Message::parse_from_bytes(decode::<(usize, &[u8])>(bytes)?.1).ok()
}

pub fn kind(bytes: &[u8]) -> Option<usize> {
    decode::<(usize, &[u8])>(bytes).map(|(kind, _)| kind)
}

pub fn describe(bytes: &[u8]) -> String {
    let Some(message) = unpack(bytes) else { return "a corrupt message".into() };
    let numbers = [
        ("term", message.term),
        ("index", message.index),
        ("log_term", message.log_term),
        ("entries", message.entries.len() as u64),
        ("commit", message.commit),
        ("up_to", message.get_snapshot().get_metadata().index),
    ];
    let fields = numbers.iter().filter(|(_, n)| *n > 0).map(|(name, n)| format!(" {name}={n}"));
    let refusal = if message.reject { " rejected" } else { "" };
    format!("{}{}{refusal}", KINDS[message.msg_type as usize], fields.collect::<String>())
}
