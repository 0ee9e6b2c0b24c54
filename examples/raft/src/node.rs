//! One replica: events go into a `RawNode`, and whatever it then has ready is carried out.

use crate::invariants::{Applied, Reached};
use crate::log::{Item, Log};
use crate::message::{node_id, pack, raft_id, unpack};
use raft::prelude::{Entry, Message, MessageType};
use raft::{Config, RawNode, SnapshotStatus, StateRole, Storage};
use reprise::registers::{Op, Reply, Request, Value};
use reprise::{
    ConnId, DiskError, Event, Host, Inbox, Node, NodeId, Span, TimerId, decode, emit, encode,
    sometimes,
};
use std::collections::{BTreeMap, HashMap};

pub const NODES: u8 = 3;
const TICK: Span = Span::millis(30);

pub struct Replica {
    pub raft: RawNode<Log>,
    /// The state machine, and the last entry that went into it.
    registers: BTreeMap<u32, Value>,
    applied: u64,
    snapshot_every: u64,

    /// Messages that must wait for the disk, by the number of the `Ready` that held them.
    unsynced: BTreeMap<u64, Vec<Message>>,
    is_syncing: bool,

    inbox: Inbox,
    /// Who waits for each request.
    waiting: HashMap<u32, ConnId>,
    /// Reads that a quorum has confirmed, each with the entry that must be applied first.
    reads: Vec<(u64, Request)>,
}

impl Replica {
    pub fn boot(id: NodeId, host: &mut dyn Host, config: &Config, every: u64) -> Option<Replica> {
        let log = Log::open(&*host.disk());
        let log = log.inspect_err(|error| host.exit(format_args!("{error}"))).ok()?;
        let (applied, registers) = (log.snapshot.index, decode(&log.snapshot.data));
        let config = Config { id: raft_id(id), applied, ..config.clone() };
        let logger = slog::Logger::root(slog::IgnoreResult::new(slog_stdlog::StdLog), slog::o!());
        host.set_timer(TimerId(0), TICK);
        Some(Replica {
            raft: RawNode::new(&config, log, &logger).expect("the configuration is valid"),
            registers: registers.unwrap_or_default(),
            applied,
            snapshot_every: every,
            unsynced: BTreeMap::new(),
            is_syncing: false,
            inbox: Inbox::default(),
            waiting: HashMap::new(),
            reads: Vec::new(),
        })
    }

    fn take(&mut self, host: &mut dyn Host, event: Event<'_>) -> Result<(), DiskError> {
        match event {
            Event::Timer(timer) => {
                self.raft.tick();
                host.set_timer(timer, TICK);
            }
            // To drop a message is always safe, whether it is corrupt or raft has no use for it.
            Event::Message { bytes, .. } => _ = unpack(bytes).map(|it| self.raft.step(it)),
            Event::Received { conn, bytes } => match self.inbox.feed(conn, bytes) {
                Ok(requests) => requests.into_iter().for_each(|it| self.serve(host, conn, it)),
                Err(_) => host.close(conn),
            },
            Event::Closed(conn) => {
                self.inbox.forget(conn);
                self.waiting.retain(|_, waiter| *waiter != conn);
            }
            Event::Synced { token, result } => {
                result?;
                self.is_syncing = false;
                self.on_synced(host, token);
            }
            Event::Opened(_) | Event::JobDone(_) => {}
        }
        Ok(())
    }

    fn serve(&mut self, host: &mut dyn Host, conn: ConnId, request: Request) {
        let is_accepted = self.raft.raft.state == StateRole::Leader
            && match request.op {
                // Until then, raft drops a read without a word.
                Op::Read { .. } if !self.raft.raft.commit_to_current_term() => false,
                Op::Read { .. } => {
                    self.raft.read_index(encode(&request));
                    true
                }
                _ => self.raft.propose(Vec::new(), encode(&request)).is_ok(),
            };
        if is_accepted {
            self.waiting.insert(request.id, conn);
        } else {
            let leader = node_id(self.raft.raft.leader_id);
            host.write(conn, &encode(&Reply::Refused { leader }));
        }
    }

    fn carry_out_ready(&mut self, host: &mut dyn Host) -> Result<(), DiskError> {
        let mut ready = self.raft.ready();
        // Only a leader has these, and it may send entries while it syncs them.
        self.send(host, ready.take_messages());
        let has_snapshot = !ready.snapshot().is_empty();
        if has_snapshot {
            sometimes!(host, "snapshot.installed");
            let (about, data) = (ready.snapshot().get_metadata(), ready.snapshot().data.to_vec());
            (self.applied, self.registers) = (about.index, decode(&data).expect("we encoded it"));
            let snapshot = Item { index: about.index, term: about.term, data };
            self.raft.mut_store().restart_from(&*host.disk(), snapshot)?;
        }
        if !ready.entries().is_empty() || ready.hs().is_some() {
            let last = self.raft.store().last_index().expect("it is in memory");
            let overwrites = ready.entries().first().is_some_and(|entry| entry.index <= last);
            sometimes!(host, overwrites, "log.overwritten");
            let state = self.raft.raft.hard_state();
            self.raft.mut_store().append(ready.entries(), state)?;
        }
        for entry in ready.take_committed_entries() {
            self.apply(host, &entry);
        }
        for read in ready.take_read_states() {
            self.reads.push((read.index, decode(&read.request_ctx).expect("we encoded it")));
        }

        // A vote or an acknowledgement speaks for all that was written before it.
        let (number, must_wait) = (ready.number(), ready.must_sync() || !self.unsynced.is_empty());
        self.unsynced.insert(number, ready.take_persisted_messages());
        self.raft.advance_append_async(ready);
        // Raft panics if it stands for election with a snapshot that it does not know to be synced.
        if has_snapshot {
            self.raft.store().file.sync()?;
        }
        if has_snapshot || !must_wait {
            self.on_synced(host, number);
        }
        self.raft.advance_apply_to(self.applied);
        Ok(())
    }

    /// The disk holds the `Ready` with this number, and all before it.
    fn on_synced(&mut self, host: &mut dyn Host, number: u64) {
        self.raft.on_persist_ready(number);
        let later = self.unsynced.split_off(&(number + 1));
        for messages in std::mem::replace(&mut self.unsynced, later).into_values() {
            self.send(host, messages);
        }
    }

    fn apply(&mut self, host: &mut dyn Host, entry: &Entry) {
        self.applied = entry.index;
        // A new leader's first entry is empty.
        let request = decode(&entry.data);
        emit!(host, Applied { index: entry.index, term: entry.term, request });
        if let Some(request) = request {
            self.execute(host, request);
        }
    }

    fn execute(&mut self, host: &mut dyn Host, Request { id, op }: Request) {
        let output = op.apply(self.registers.entry(op.key()).or_default());
        if let Some(conn) = self.waiting.remove(&id) {
            host.write(conn, &encode(&Reply::Done(output)));
        }
    }

    fn send(&mut self, host: &mut dyn Host, messages: Vec<Message>) {
        for message in messages {
            sometimes!(host, message.msg_type == MessageType::MsgRequestVote, "election.begun");
            host.send(node_id(message.to).expect("it is for somebody"), &pack(&message));
            // Raft would wait forever to hear how that went. If it was lost, a probe will tell.
            if message.msg_type == MessageType::MsgSnapshot {
                self.raft.report_snapshot(message.to, SnapshotStatus::Finish);
            }
        }
    }

    fn catch_up(&mut self, host: &mut dyn Host) -> Result<(), DiskError> {
        while self.raft.has_ready() {
            self.carry_out_ready(host)?;
        }
        emit!(host, Reached(self.applied));
        let due = self.reads.extract_if(.., |(index, _)| *index <= self.applied);
        for (_, request) in Vec::from_iter(due) {
            self.execute(host, request);
        }
        let (index, log) = (self.applied, self.raft.mut_store());
        if index >= log.snapshot.index + self.snapshot_every {
            sometimes!(host, "snapshot.taken");
            let term = log.term(index).expect("it was applied since the last snapshot");
            log.restart_from(&*host.disk(), Item { index, term, data: encode(&self.registers) })?;
        }
        // One sync at a time covers every write that came while the last was under way.
        if let Some((&number, _)) = self.unsynced.last_key_value().filter(|_| !self.is_syncing) {
            host.sync(&self.raft.store().file, number);
            self.is_syncing = true;
        }
        Ok(())
    }
}

/// What the check of equal state reads.
impl Replica {
    pub fn log_position(&self) -> u64 {
        self.applied
    }

    /// A register that was only read is the same as none.
    pub fn state_hash(&self) -> u64 {
        reprise::replicas::hash_items(self.registers.iter().filter(|(_, value)| **value != 0))
    }
}

impl Node for Replica {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        // After a failed write, only reading the disk again can tell what it holds.
        if let Err(error) = self.take(host, event).and_then(|()| self.catch_up(host)) {
            host.exit(format_args!("{error}"));
        }
    }
}
