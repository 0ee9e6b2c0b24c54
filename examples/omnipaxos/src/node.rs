//! One replica. Reads and writes alike go through the replicated log.

use crate::session::{Delivery, Envelope, Sessions};
use crate::storage::{Command, Journal, Memory};
use omnipaxos::util::LogEntry;
use omnipaxos::{ClusterConfig, OmniPaxos, ServerConfig};
use reprise::registers::{Reply, Request, Value};
use reprise::{
    ConnId, DiskError, Event, Host, Inbox, Node, NodeId, Span, TimerId, decode, emit, encode,
    sometimes,
};
use std::collections::BTreeMap;

pub const NODES: u8 = 3;
const TICK: Span = Span::millis(30);

/// A node has applied this request as the entry with this index.
pub struct Applied(pub usize, pub Request);

/// A node's decided log is this long, and the node has synced that.
pub struct Decided(pub usize);

pub struct Replica {
    pub id: NodeId,
    pub journal: Journal,
    paxos: OmniPaxos<Command, Memory>,
    sessions: Sessions,

    /// The state machine, and how many entries have gone into it.
    registers: BTreeMap<u32, Value>,
    applied: usize,

    inbox: Inbox,
    /// The connection that waits for each request, by the request's ID.
    waiting: BTreeMap<u32, ConnId>,
}

/// OmniPaxos numbers its servers from 1.
fn paxos_id(node: NodeId) -> u64 {
    u64::from(node.0) + 1
}

fn node_id(paxos_id: u64) -> Option<NodeId> {
    paxos_id.checked_sub(1).map(|index| NodeId(index as u8))
}

impl Replica {
    pub fn boot(id: NodeId, host: &mut dyn Host, batch_size: usize) -> Option<Replica> {
        let journal = Journal::open(&*host.disk());
        let journal = journal.inspect_err(|error| host.exit(format_args!("{error}"))).ok()?;
        let nodes = (0..NODES).map(NodeId).map(paxos_id).collect();
        let cluster = ClusterConfig { configuration_id: 1, nodes, flexible_quorum: None };
        let server = ServerConfig {
            pid: paxos_id(id),
            election_tick_timeout: 5,
            resend_message_tick_timeout: 10,
            flush_batch_tick_timeout: 2,
            batch_size,
            // The default reserves room for 100,000 messages at every boot.
            buffer_size: 64,
            ..ServerConfig::default()
        };
        let paxos = cluster.build_for_server(server, journal.memory.clone());
        let sessions = Sessions::new(journal.memory.state().boots);
        host.set_timer(TimerId(0), TICK);
        Some(Replica {
            id,
            journal,
            paxos: paxos.expect("the configuration is valid"),
            sessions,
            registers: BTreeMap::new(),
            applied: 0,
            inbox: Inbox::default(),
            waiting: BTreeMap::new(),
        })
    }

    /// The node to which this one has made its promise.
    pub fn leader(&self) -> Option<NodeId> {
        node_id(self.paxos.get_promise().pid)
    }

    fn receive(&mut self, host: &mut dyn Host, from: NodeId, envelope: Envelope) {
        match self.sessions.receive(from, &envelope) {
            Delivery::Discard => return,
            Delivery::InOrder => {}
            Delivery::Reconnected => {
                sometimes!(host, "session.reconnected");
                self.paxos.reconnected(paxos_id(from));
            }
        }
        let kind = envelope.kind();
        sometimes!(host, kind == Some("prepare"), "election.prepare");
        sometimes!(host, kind == Some("promise"), "election.promise");
        sometimes!(host, kind == Some("accept_sync"), "election.accept_sync");
        self.paxos.handle_incoming(envelope.message);
    }

    fn serve(&mut self, host: &mut dyn Host, conn: ConnId, request: Request) {
        let leader = self.leader();
        if leader != Some(self.id) {
            return host.write(conn, &encode(&Reply::Refused { leader }));
        }
        self.paxos.append(Command(request)).expect("the configuration never changes");
        self.waiting.insert(request.id, conn);
    }

    /// Every message and reply speaks for the state behind it, so the state is synced first.
    fn flush(&mut self, host: &mut dyn Host) -> Result<(), DiskError> {
        self.journal.commit()?;
        self.send_messages(host);
        emit!(host, Decided(self.paxos.get_decided_idx()));
        self.apply_decided(host);
        Ok(())
    }

    fn send_messages(&mut self, host: &mut dyn Host) {
        let mut messages = Vec::new();
        self.paxos.take_outgoing_messages(&mut messages);
        for message in messages {
            if let Some(to) = node_id(message.get_receiver()).filter(|&to| to != self.id) {
                host.send(to, &encode(&self.sessions.seal(to, message)));
            }
        }
    }

    fn apply_decided(&mut self, host: &mut dyn Host) {
        for entry in self.paxos.read_decided_suffix(self.applied).unwrap_or_default() {
            let LogEntry::Decided(Command(request)) = entry else {
                panic!("the decided suffix holds an entry that is not decided");
            };
            emit!(host, Applied(self.applied, request));
            self.applied += 1;
            let output = request.op.apply(self.registers.entry(request.op.key()).or_default());
            if let Some(conn) = self.waiting.remove(&request.id) {
                host.write(conn, &encode(&Reply::Done(output)));
            }
        }
    }
}

/// What the check of equal state reads.
impl Replica {
    pub fn log_position(&self) -> u64 {
        self.applied as u64
    }

    /// A register that was only read is the same as none.
    pub fn state_hash(&self) -> u64 {
        reprise::replicas::hash_items(self.registers.iter().filter(|(_, value)| **value != 0))
    }
}

impl Node for Replica {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Timer(timer) => {
                self.paxos.tick();
                host.set_timer(timer, TICK);
            }
            // A message that fails its checksum is as good as lost.
            Event::Message { from, bytes } => {
                if let Some(envelope) = decode(bytes) {
                    self.receive(host, from, envelope);
                }
            }
            Event::Received { conn, bytes } => match self.inbox.feed(conn, bytes) {
                Ok(requests) => requests.into_iter().for_each(|it| self.serve(host, conn, it)),
                Err(_) => host.close(conn),
            },
            Event::Closed(conn) => {
                self.inbox.forget(conn);
                self.waiting.retain(|_, waiter| *waiter != conn);
            }
            _ => {}
        }
        // After a failed write, only reading the disk again can tell what it holds.
        if let Err(error) = self.flush(host) {
            host.exit(format_args!("{error}"));
        }
    }
}
