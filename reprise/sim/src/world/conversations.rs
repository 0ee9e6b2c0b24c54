//! Words for what is sent on TCP connections, when those depend on all that was sent before.
//!
//! Each write is described once, as it is sent. Its arrival gets the same words, however the network has cut
//! or joined its bytes. This happens only in a traced run.

use super::World;
use crate::Conversation;
use reprise_host::SocketId;
use std::collections::{BTreeMap, VecDeque};

/// By the socket that opened each.
#[derive(Default)]
pub(super) struct Conversations(BTreeMap<SocketId, Connection>);

struct Connection {
    conversation: Box<dyn Conversation>,
    /// The writes that have not wholly arrived: those to the caller, and those from it.
    in_flight: [VecDeque<Write>; 2],
    /// The words for the latest write to the caller, unless the caller has written since.
    last_reply: Option<String>,
}

struct Write {
    /// Those that have yet to arrive.
    bytes: VecDeque<u8>,
    words: String,
}

impl World<'_> {
    /// Must be called for every write of a traced run, even if its event is left out.
    #[cold]
    pub(super) fn describe_write(&mut self, socket: SocketId, bytes: &[u8]) -> Option<String> {
        let begin = self.hooks.machines.conversation.filter(|_| !bytes.is_empty())?;
        let caller = self.caller_of(socket)?;
        let connection = self.conversations.0.entry(caller).or_insert_with(|| Connection {
            conversation: begin(),
            in_flight: Default::default(),
            last_reply: None,
        });
        let words = connection.conversation.describe(caller == socket, bytes)?;
        connection.last_reply = (caller != socket).then(|| words.clone());
        let write = Write { bytes: bytes.iter().copied().collect(), words: words.clone() };
        connection.in_flight[usize::from(caller == socket)].push_back(write);
        Some(words)
    }

    /// A reply may end only with its connection, so the caller's end says which that was.
    #[cold]
    pub fn describe_close(&self, socket: SocketId) -> Option<String> {
        Some(format!("after {}", self.conversations.0.get(&socket)?.last_reply.as_ref()?))
    }

    /// The words for the writes that these bytes are part of.
    #[cold]
    pub fn describe_arrival(&mut self, socket: SocketId, mut bytes: &[u8]) -> Option<String> {
        let caller = self.caller_of(socket)?;
        let connection = self.conversations.0.get_mut(&caller)?;
        let in_flight = &mut connection.in_flight[usize::from(caller != socket)];
        let mut phrases = Vec::new();
        while !bytes.is_empty() {
            let write = in_flight.front_mut()?;
            let (arrived, rest) = bytes.split_at(bytes.len().min(write.bytes.len()));
            if !write.bytes.drain(..arrived.len()).eq(arrived.iter().copied()) {
                // Some arrival was not seen, and the words of another write would mislead.
                in_flight.clear();
                return None;
            }
            bytes = rest;
            phrases.push(match write.bytes.is_empty() {
                true => in_flight.pop_front()?.words,
                false => format!("the start of {}", write.words),
            });
        }
        (!phrases.is_empty()).then(|| phrases.join("; "))
    }
}
