//! Requests and replies for simulated clients, with timeouts, over connections that may break.

use crate::{ClientEvent, Clients};
use reprise_host::{ConnId, NodeId, Span};
use std::collections::BTreeMap;

/// Marks the tokens of the timers that calls set.
const TIMEOUT: u64 = 1 << 63;
const READ: u64 = TIMEOUT | 1 << 62;
/// The low bits of such a token are the connection, and the rest count its earlier calls.
const CONNECTION_BITS: u32 = 48;
const CALLS_PER_CONNECTION: u64 = 1 << 12;
/// So many sessions with one node are kept for later calls.
const IDLE_MAX: usize = 4;
/// A server may start a process for each session, even one that was given up long ago. So once a node
/// has left this many unanswered, it gets only a few more each second.
const UNANSWERED_MAX: u32 = 16;
const SILENT_NODE_EVERY: Span = Span::millis(250);

/// What a node has sent since a call began.
#[derive(Clone, Copy, Debug)]
pub struct Heard<'a> {
    /// All of it.
    pub bytes: &'a [u8],
    /// Whether the call is its connection's first, so that the answer to the login comes before.
    pub follows_login: bool,
    /// Whether the connection has ended.
    pub is_closed: bool,
}

/// What has become of a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parsed<Reply> {
    /// More must be heard.
    Incomplete,
    /// It is over, with this reply unless its effect is unknown. Its connection is closed.
    Last(Option<Reply>),
    /// The same, but another call may use its connection.
    Ready(Option<Reply>),
}

type Parse<Tag, Reply> = Box<dyn Fn(&Tag, Heard<'_>) -> Parsed<Reply>>;

/// The calls that clients have in flight, each on a connection of its own. A `Tag` is whatever the
/// caller wants back when a call ends. Timers with tokens of 2<sup>63</sup> and over belong to
/// this.
pub struct Calls<Tag, Reply> {
    timeout: Span,
    reads_after: Span,
    login: Vec<u8>,
    parse: Parse<Tag, Reply>,
    open: BTreeMap<ConnId, Open<Tag>>,
    pools: BTreeMap<NodeId, Pool>,
}

struct Open<Tag> {
    tag: Tag,
    answer: Vec<u8>,
    node: NodeId,
    earlier_calls: u64,
}

/// The sessions with one node.
#[derive(Default)]
struct Pool {
    /// Each with the number of its calls.
    idle: Vec<(ConnId, u64)>,
    /// How many have been opened since the node last answered or closed one, and when the last was.
    unanswered: u32,
    opened_at: Span,
}

impl<Tag: 'static, Reply: 'static> Calls<Tag, Reply> {
    /// `parse` is given all that a node has answered so far, until it finds a whole reply in that.
    /// `|bytes| decode(bytes)` will do for replies made by [`encode`](crate::encode).
    pub fn new(timeout: Span, parse: fn(&[u8]) -> Option<Reply>) -> Self {
        Calls::with_sessions(timeout, Vec::new(), move |_, heard| {
            let reply = (!heard.is_closed).then(|| parse(heard.bytes)).flatten();
            reply.map_or(Parsed::Incomplete, |reply| Parsed::Last(Some(reply)))
        })
    }

    /// Calls for a protocol whose connections begin with a `login`, and may be used again.
    pub fn with_sessions(
        timeout: Span,
        login: Vec<u8>,
        parse: impl Fn(&Tag, Heard<'_>) -> Parsed<Reply> + 'static,
    ) -> Self {
        let (parse, open, pools) = (Box::new(parse), BTreeMap::new(), BTreeMap::new());
        Calls { timeout, reads_after: Span::ZERO, login, parse, open, pools }
    }
}

impl<Tag, Reply> Calls<Tag, Reply> {
    /// Changes how long later calls wait for their replies.
    pub fn set_timeout(&mut self, timeout: Span) {
        self.timeout = timeout;
    }

    /// Has later calls leave their replies unread for this long, before their timeouts begin.
    pub fn set_reads_after(&mut self, wait: Span) {
        self.reads_after = wait;
    }

    /// Whether a call to a node would now only add to a pile of logins that it has not answered.
    pub fn is_swamped(&self, node: NodeId, now: Span) -> bool {
        self.pools.get(&node).is_some_and(|pool| {
            pool.unanswered >= UNANSWERED_MAX && now < pool.opened_at + SILENT_NODE_EVERY
        })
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
        let idle = self.pools.get_mut(&node).and_then(|pool| pool.idle.pop());
        let (conn, earlier_calls) = idle.unwrap_or_else(|| (self.log_in(clients, client, node), 0));
        assert!(conn.0 >> CONNECTION_BITS == 0, "a connection's ID fits in a token");
        clients.write(conn, request);
        let token = earlier_calls << CONNECTION_BITS | conn.0;
        clients.set_timer(TIMEOUT | token, self.timeout + self.reads_after);
        if self.reads_after > Span::ZERO {
            clients.set_reading(conn, false);
            clients.set_timer(READ | token, self.reads_after);
        }
        self.open.insert(conn, Open { tag, answer: Vec::new(), node, earlier_calls });
    }

    fn log_in(&mut self, clients: &mut dyn Clients, client: u32, node: NodeId) -> ConnId {
        let conn = clients.connect(client, node);
        if !self.login.is_empty() {
            clients.write(conn, &self.login);
            let pool = self.pools.entry(node).or_default();
            (pool.unanswered, pool.opened_at) = (pool.unanswered + 1, clients.now());
        }
        conn
    }

    /// Takes any event, and gives the call that it ends, if there is one. Every call ends once:
    /// with its reply, or with `None` if nobody knows whether it took effect.
    pub fn handle(
        &mut self,
        clients: &mut dyn Clients,
        event: &ClientEvent<'_>,
    ) -> Option<(Tag, Option<Reply>)> {
        let connection_of = |token: u64| ConnId(token % (1 << CONNECTION_BITS));
        let (conn, parsed) = match *event {
            ClientEvent::Received { conn, bytes } => (conn, self.hear(clients, conn, Some(bytes))?),
            ClientEvent::Closed(conn) => (conn, self.hear(clients, conn, None)?),
            ClientEvent::Timer(token) if token >= READ => {
                clients.set_reading(connection_of(token), true);
                return None;
            }
            ClientEvent::Timer(token) if token >= TIMEOUT => {
                let call = self.open.get(&connection_of(token))?;
                (call.earlier_calls == (token - TIMEOUT) >> CONNECTION_BITS).then_some(())?;
                (connection_of(token), Parsed::Last(None))
            }
            _ => return None,
        };
        let (reply, is_ready) = match parsed {
            Parsed::Incomplete => return None,
            Parsed::Last(reply) => (reply, false),
            Parsed::Ready(reply) => (reply, true),
        };
        let Open { tag, node, earlier_calls, .. } = self.open.remove(&conn)?;
        let is_ready = is_ready && earlier_calls + 1 < CALLS_PER_CONNECTION;
        let pool = is_ready.then(|| self.pools.entry(node).or_default());
        match pool.filter(|pool| pool.idle.len() < IDLE_MAX) {
            Some(pool) => pool.idle.push((conn, earlier_calls + 1)),
            None => clients.close(conn),
        }
        Some((tag, reply))
    }

    /// Takes a connection's next bytes, or its end. An idle one should get neither, and is dropped.
    fn hear(
        &mut self,
        clients: &mut dyn Clients,
        conn: ConnId,
        bytes: Option<&[u8]>,
    ) -> Option<Parsed<Reply>> {
        let Some(call) = self.open.get_mut(&conn) else {
            for pool in self.pools.values_mut() {
                pool.idle.extract_if(.., |idle| idle.0 == conn).for_each(|_| clients.close(conn));
            }
            return None;
        };
        self.pools.entry(call.node).and_modify(|pool| pool.unanswered = 0);
        call.answer.extend_from_slice(bytes.unwrap_or_default());
        let (follows_login, is_closed) = (call.earlier_calls == 0, bytes.is_none());
        Some(
            match (self.parse)(&call.tag, Heard { bytes: &call.answer, follows_login, is_closed }) {
                Parsed::Incomplete if is_closed => Parsed::Last(None),
                Parsed::Ready(reply) if is_closed => Parsed::Last(reply),
                parsed => parsed,
            },
        )
    }
}
