//! What nodes and clients say, in 40 bytes each time.

/// The length of every message.
pub const SIZE: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Write,
    Read,
    Reply,
    Ack,
    Ping,
    Pong,
}

#[derive(Clone, Copy, Debug)]
pub struct Message {
    pub kind: Kind,
    /// The client's connection to the tail, on which it wants the reply.
    pub reply_to: u64,
    pub request: u64,
    pub key: u64,
    pub value: u64,
}

impl Message {
    pub fn bare(kind: Kind) -> Message {
        Message { kind, reply_to: 0, request: 0, key: 0, value: 0 }
    }

    pub fn encode(self) -> [u8; SIZE] {
        let words = [self.kind as u64, self.reply_to, self.request, self.key, self.value];
        words.map(u64::to_le_bytes).as_flattened().try_into().expect("five words")
    }

    pub fn decode(bytes: &[u8]) -> Message {
        use Kind::*;
        let words: &[[u8; 8]; 5] = bytes.as_chunks().0.try_into().expect("nothing is corrupted");
        let [kind, reply_to, request, key, value] = words.map(u64::from_le_bytes);
        let kind = [Write, Read, Reply, Ack, Ping, Pong][kind as usize];
        Message { kind, reply_to, request, key, value }
    }
}

/// Cuts the bytes of each connection into messages.
#[derive(Default)]
pub struct Streams(Vec<Vec<u8>>);

impl Streams {
    pub fn feed(&mut self, conn: reprise::ConnId, bytes: &[u8], each: impl FnMut(Message)) {
        let index = conn.0 as usize;
        self.0.resize_with(self.0.len().max(index + 1), Vec::new);
        let stream = &mut self.0[index];
        stream.extend_from_slice(bytes);
        stream.chunks_exact(SIZE).map(Message::decode).for_each(each);
        stream.drain(..stream.len() / SIZE * SIZE);
    }
}
