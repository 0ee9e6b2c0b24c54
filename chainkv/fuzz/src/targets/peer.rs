//! A peer's message, and the commands and replies inside it.
//!
//! Peers are authenticated, and the protocol does not survive one that lies. So a well-formed
//! message is delivered only if it is of a kind that any gateway may send.

use super::with_rig;
use crate::Rig;
use chainkv_core::{Chain, Entry, LineageId, Member, Message, NODES, Reply, Settings};
use reprise_host::{Event, NodeId};
use xxhash_rust::xxh3::xxh3_64;

/// The input is tried as it is, and again with the checksum that a search would never guess.
pub fn run(input: &[u8]) {
    for bytes in [input, &[input, &xxh3_64(input).to_le_bytes()].concat()] {
        if Message::decode(bytes).is_none_or(|message| inspect(&message)) {
            with_rig(|rig| {
                for node in 0..NODES {
                    let from = NodeId(((node + 1) % NODES) as u8);
                    rig.handle(node, Event::Message { from, bytes });
                }
            });
        }
    }
}

/// Checks what handlers take for granted, and returns whether the message is a gateway's.
fn inspect(message: &Message) -> bool {
    let mut encoded = Vec::new();
    message.encode(LineageId::default(), &mut encoded);
    assert_eq!(Message::decode(&encoded).as_ref(), Some(message));
    let is_known = |member: &Member| member.node.index() < NODES;
    let is_whole = |chain: &Chain| !chain.members.is_empty() && chain.members.iter().all(is_known);
    let is_sound = |entry: &Entry| match entry {
        Entry::Start(chain) => is_whole(chain),
        Entry::Register(member) => is_known(member),
        Entry::Request { request, .. } => request.node.index() < NODES,
    };
    match message {
        Message::Heartbeat { status, .. } | Message::Sealed { status, .. } => {
            assert!(status.route.is_none_or(|route| route.head.max(route.tail).index() < NODES));
        }
        Message::Append { entries, .. } | Message::Fetched { entries, .. } => {
            assert!(entries.iter().all(is_sound));
        }
        Message::Confirm { chain, quorum, .. } => {
            assert!(is_whole(chain) && quorum.iter().all(is_known));
        }
        Message::Written { replies: Some(replies), .. } | Message::ReadDone { replies, .. } => {
            Reply::decode_all(replies).for_each(drop);
        }
        _ => {}
    }
    matches!(message, Message::Submit { .. } | Message::Read { .. })
}

/// The messages of a first boot and a few commands, without their checksums.
pub fn examples() -> Vec<Vec<u8>> {
    let mut rig = Rig::serving(Settings::default());
    let conn = rig.log_in();
    rig.ask(conn, "MSET a 1 b 2\nMGET a b\n");
    let samples = rig.world.samples.into_values();
    samples.map(|bytes| bytes[..bytes.len() - size_of::<u64>()].into()).collect()
}
