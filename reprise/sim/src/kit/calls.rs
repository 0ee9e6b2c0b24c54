//! Requests and replies for simulated clients, with timeouts, over connections that may break.

use crate::{ClientEvent, Clients};
use reprise_host::{ConnId, NodeId, Span};
use std::collections::BTreeMap;

/// Marks the tokens of the timers that calls set.
const TIMEOUT: u64 = 1 << 63;
const READ: u64 = TIMEOUT | 1 << 62;

/// The calls that clients have in flight, each on a connection of its own. A `Tag` is whatever the
/// caller wants back when a call ends. Timers with tokens of 2<sup>63</sup> and over belong to
/// this.
pub struct Calls<Tag, Reply> {
    timeout: Span,
    reads_after: Span,
    parse: fn(&[u8]) -> Option<Reply>,
    open: BTreeMap<ConnId, (Tag, Vec<u8>)>,
}

impl<Tag, Reply> Calls<Tag, Reply> {
    /// `parse` is given all that a node has answered so far, until it finds a whole reply in that.
    /// `|bytes| decode(bytes)` will do for replies made by [`encode`](crate::encode).
    pub fn new(timeout: Span, parse: fn(&[u8]) -> Option<Reply>) -> Self {
        Calls { timeout, reads_after: Span::ZERO, parse, open: BTreeMap::new() }
    }

    /// Changes how long later calls wait for their replies.
    pub fn set_timeout(&mut self, timeout: Span) {
        self.timeout = timeout;
    }

    /// Has later calls leave their replies unread for this long, before their timeouts begin.
    pub fn set_reads_after(&mut self, wait: Span) {
        self.reads_after = wait;
    }

    /// Sends a request.
    pub fn call(
        &mut self,
        clients: &mut dyn Clients,
        client: u32,
        node: NodeId,
        request: &[u8],
        tag: Tag,
    ) {
        let conn = clients.connect(client, node);
        clients.write(conn, request);
        clients.set_timer(TIMEOUT | conn.0, self.timeout + self.reads_after);
        if self.reads_after > Span::ZERO {
            clients.set_reading(conn, false);
            clients.set_timer(READ | conn.0, self.reads_after);
        }
        self.open.insert(conn, (tag, Vec::new()));
    }

    /// Takes any event, and gives the call that it ends, if there is one. Every call ends once:
    /// with its reply, or with `None` if nobody knows whether it took effect.
    pub fn handle(
        &mut self,
        clients: &mut dyn Clients,
        event: &ClientEvent<'_>,
    ) -> Option<(Tag, Option<Reply>)> {
        let (conn, reply) = match *event {
            ClientEvent::Received { conn, bytes } => {
                let (_, answer) = self.open.get_mut(&conn)?;
                answer.extend_from_slice(bytes);
                (conn, Some((self.parse)(answer)?))
            }
            ClientEvent::Closed(conn) => (conn, None),
            ClientEvent::Timer(token) if token >= READ => {
                clients.set_reading(ConnId(token - READ), true);
                return None;
            }
            ClientEvent::Timer(token) if token >= TIMEOUT => (ConnId(token - TIMEOUT), None),
            _ => return None,
        };
        let (tag, _) = self.open.remove(&conn)?;
        clients.close(conn);
        Some((tag, reply))
    }
}
