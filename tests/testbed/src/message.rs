//! Messages between nodes. The same checksummed form serves for records on disk.

use reprise::Rng;

pub const BYTES: usize = 16;

#[derive(Clone, Copy, Debug)]
pub enum Message {
    /// The leader asks for this ticket to be saved.
    Copy(u32),
    /// A follower has synced this ticket.
    Saved(u32),
}

impl Message {
    pub const KINDS: &[&str] = &["Copy", "Saved"];

    pub fn kind(self) -> usize {
        matches!(self, Message::Saved(_)).into()
    }

    pub fn ticket(self) -> u32 {
        let (Message::Copy(ticket) | Message::Saved(ticket)) = self;
        ticket
    }

    pub fn encode(self) -> [u8; BYTES] {
        let body = (self.kind() as u64) << 32 | u64::from(self.ticket());
        (u128::from(Rng::new(body).next_u64()) << 64 | u128::from(body)).to_le_bytes()
    }

    pub fn decode(bytes: &[u8]) -> Option<Message> {
        let ticket = u32::from_le_bytes(*bytes.first_chunk()?);
        [Message::Copy(ticket), Message::Saved(ticket)].into_iter().find(|it| it.encode() == bytes)
    }
}
