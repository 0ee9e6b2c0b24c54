//! Pipelined connections that time out and move to another node.

mod crawling;
mod leaving;
mod pipelines;

pub use leaving::connection_to_leave;

use super::ClientOptions;
use super::resp::{self, Frame, Frames, NoFrame};
use crate::checks::{
    Chains, Ending, Endings, Pace, Unanswered, check_stalls, liveness, may_silence, replies,
};
use crate::model::Command;
use crate::record::{Details, EventTime, Record, queues_id};
use chainkv_core::{NODES, ReadMode};
use crawling::Intake;
use pipelines::{Pipeline, Trickle};
use reprise::linearizability::{OpId, Outcome};
use reprise::plan::Violation;
use reprise::{Clients, ConnId, Inspector, NodeId, Span};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

/// A client moves to another node this often, and forgets which nodes failed it. So a fault's
/// effect on which client uses which node wears off, and removing the fault leaves later traffic
/// unchanged.
const MOVE_EVERY: Span = Span::secs(30);

/// How long clients wait for an answer. Some give up before the store does.
const TIMEOUTS: [Span; 3] = [PATIENT, Span::secs(2), Span::secs(4)];
/// A client with this timeout gives up only if a fault can explain its node's silence.
const PATIENT: Span = Span::secs(8);

/// How long into the calm a connection must be opened, to be sure that no fault has touched it.
const SETTLING: Span = Span::secs(1);

/// A node is given a long pipeline in parts, so that it can stop reading part of the way through.
const WRITE_BYTES: usize = 128 << 10;

/// One of a client's two connections, which is opened whenever it is needed.
#[derive(Clone, Copy)]
pub struct Lane {
    pub client: u32,
    pub second: bool,
    pub mode: ReadMode,
    /// The one node to use, if it may not choose.
    pub only: Option<NodeId>,
}

#[derive(Default)]
struct Route {
    conn: Option<ConnId>,
    /// The period of `MOVE_EVERY` in which it was last used, and how many nodes have failed it in
    /// that period.
    stay: u64,
    failures: u64,
    /// The longest pipeline that it has sent to each node, in bytes.
    longest: [u64; NODES],
}

struct Connection {
    lane: Lane,
    node: NodeId,
    opened_at: Span,
    /// How many of its commands have been answered.
    answered: usize,
    /// When it last began to send with nothing unanswered, how many commands came before, and the
    /// bytes that it has sent since.
    began: (Span, usize),
    bytes: u64,
    /// Present if those bytes are many.
    intake: Option<Intake>,
    /// Present if those commands were sent as one.
    pipeline: Option<Pipeline>,
    /// Since when it has been owed a reply and has taken none, and the longest that it ever was.
    waiting_since: Span,
    unread_for: Span,
    /// When it was opened, or last had a reply.
    heard_at: Span,
    /// The beginning of a reply.
    partial: Vec<u8>,
    /// Whether its node has been counted as failing the lane.
    blamed: bool,
    /// Whether its node has refused a command that needs no chain, and so must refuse all the rest.
    is_refused: bool,
    /// Whether a write has got `UNKNOWN`. The reads that went with it fail at the same time.
    has_had_unknown: bool,
    has_had_refusal: bool,
    /// Whether it has sent commands whose replies the history has no place for.
    has_others: bool,
    /// Whether it has sent a write with no ID.
    has_bare_write: bool,
}

impl Connection {
    fn is_half_closed(&self) -> bool {
        self.pipeline.as_ref().is_some_and(|it| it.half_closes)
    }

    fn hear(&mut self, now: Span) {
        self.unread_for = self.unread_for.max(now.saturating_sub(self.waiting_since));
        self.waiting_since = now;
    }
}

pub struct Connections {
    routes: FxHashMap<(u32, bool), Route>,
    /// By ID; `None` once closed.
    open: Vec<Option<Connection>>,
    /// Those that read nothing until they have sent their pipelines.
    sending: Vec<ConnId>,
    trickles: Vec<Trickle>,
    /// The clients that have ever been among either.
    late_readers: BTreeSet<u32>,
    /// Those that have an [`Intake`].
    watched: BTreeSet<ConnId>,
    /// When a pipeline last had a reply, and how often none had one for longer than delays explain.
    pipeline_heard_at: Span,
    stalls: u32,
    /// How many jobs each node had begun by that reply.
    jobs_begun: [u32; NODES],
    buffer: Vec<u8>,
    single_use_id: i64,
    calm_at: Span,
    pace: Pace,
    endings: Endings,
    /// What those checks have found since it was last taken.
    pub grievances: Vec<Violation>,
    options: ClientOptions,
}

impl Connections {
    pub fn new(calm_at: Span, pace: Pace, endings: Endings, options: ClientOptions) -> Connections {
        let (routes, open, sending, late_readers, buffer, single_use_id) = Default::default();
        Connections {
            routes,
            open,
            sending,
            trickles: Vec::new(),
            late_readers,
            watched: BTreeSet::new(),
            pipeline_heard_at: Span::ZERO,
            stalls: 0,
            jobs_begun: [0; NODES],
            buffer,
            single_use_id,
            calm_at,
            pace,
            endings,
            grievances: Vec::new(),
            options,
        }
    }

    fn connection(&mut self, conn: ConnId) -> &mut Connection {
        self.open[conn.0 as usize].as_mut().expect("it is open")
    }

    /// The open connections, in order.
    fn in_use(&self) -> Vec<ConnId> {
        let conns = self.routes.values().filter_map(|route| route.conn);
        let mut conns: Vec<_> = conns.filter(|conn| self.open[conn.0 as usize].is_some()).collect();
        conns.sort_unstable();
        conns
    }

    pub fn send(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        lane: Lane,
        command: Command,
    ) -> OpId {
        let conn = self.connect(clients, record, lane);
        let op = self.add(clients, record, conn, command);
        self.flush(clients, conn);
        op
    }

    fn flush(&mut self, clients: &mut dyn Clients, conn: ConnId) {
        self.buffer.chunks(WRITE_BYTES).for_each(|part| clients.write(conn, part));
        self.note_sent(clients, conn);
    }

    /// Counts the commands that have been added as sent.
    fn note_sent(&mut self, clients: &mut dyn Clients, conn: ConnId) {
        self.watch_if_long(clients, conn, self.buffer.len() as u64);
        self.connection(conn).bytes += self.buffer.len() as u64;
        let Connection { lane, node, bytes, .. } = *self.connection(conn);
        let route = self.routes.entry((lane.client, lane.second)).or_default();
        route.longest[node.index()] = route.longest[node.index()].max(bytes);
        self.buffer.clear();
    }

    /// Adds a command that is no part of the history to those that are about to be sent.
    pub fn add_other(&mut self, record: &mut Record, conn: ConnId, text: &str) {
        resp::encode_text(text, &mut self.buffer);
        record.count_command(conn, None);
        self.connection(conn).has_others = true;
    }

    /// Adds a command to those that are about to be sent.
    pub fn add(
        &mut self,
        world: &dyn Inspector,
        record: &mut Record,
        conn: ConnId,
        command: Command,
    ) -> OpId {
        let called = EventTime::of(world);
        let Connection { lane, node, .. } = *self.connection(conn);
        let is_transaction = match command {
            Command::AddOnce(..) => true,
            Command::GetMany(_) | Command::SetMany(..) | Command::Transfer(..) => {
                self.options.transactions && lane.client % 4 == 3
            }
            _ => false,
        };
        let has_id = matches!(command, Command::Transfer(..) | Command::AddOnce(..));
        self.connection(conn).has_bare_write |= !command.is_read() && !has_id;
        // No ID that is repeated is negative.
        self.single_use_id -= 1;
        if is_transaction {
            let id = match command {
                Command::AddOnce(.., id) => Some(id.0.into()),
                Command::Transfer(..) => Some(self.single_use_id),
                _ => None,
            };
            let opening = match id {
                None => "MULTI".into(),
                Some(id) if queues_id(lane.client) => format!("MULTI\nID {id}"),
                Some(id) => format!("MULTI ID {id}"),
            };
            for line in opening.lines() {
                resp::encode_text(line, &mut self.buffer);
                record.count_command(conn, None);
            }
            for part in command.parts() {
                resp::encode(&part, None, &mut self.buffer);
                record.count_command(conn, None);
            }
            resp::encode_text("EXEC", &mut self.buffer);
        } else {
            let needs_id = matches!(command, Command::Transfer(.., None));
            resp::encode(&command, needs_id.then_some(self.single_use_id), &mut self.buffer);
        }
        let Lane { client, mode, .. } = lane;
        record.call(
            conn,
            command,
            Details {
                client,
                node,
                mode,
                is_transaction,
                is_cancelled: false,
                called,
                ended: None,
                hint: None,
                lineage: Default::default(),
            },
        )
    }

    /// The lane's connection, if a command on that is still unanswered.
    pub fn busy(&self, record: &Record, lane: Lane) -> Option<ConnId> {
        let conn = self.routes.get(&(lane.client, lane.second))?.conn?;
        let answered = self.open[conn.0 as usize].as_ref()?.answered;
        (answered < record.commands(conn).len()).then_some(conn)
    }

    /// Whether a command of the plan's load is still unanswered.
    pub fn has_load(&self, record: &Record) -> bool {
        self.routes.values().filter_map(|route| route.conn).any(|conn| {
            self.open[conn.0 as usize].as_ref().is_some_and(|it| {
                it.lane.client < crate::record::FIRST_OWN_CLIENT
                    && it.answered < record.commands(conn).len()
            })
        })
    }

    /// The connection to which the lane's next commands are to be added.
    pub fn connect(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        lane: Lane,
    ) -> ConnId {
        let now = clients.now();
        let conn = self.choose(clients, record, lane, now);
        let connection = self.connection(conn);
        if connection.answered == record.commands(conn).len() {
            (connection.began, connection.bytes) = ((now, connection.answered), 0);
            connection.waiting_since = now;
            connection.intake = None;
        }
        conn
    }

    /// A connection to the wrong node is given up as soon as it is idle.
    fn choose(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        lane: Lane,
        now: Span,
    ) -> ConnId {
        let route = self.routes.entry((lane.client, lane.second)).or_default();
        let stay = (now + Span::secs(7) * lane.client.into()).as_micros() / MOVE_EVERY.as_micros();
        if route.stay != stay {
            (route.stay, route.failures) = (stay, 0);
        }
        let turn = u64::from(lane.client) + 2 * u64::from(lane.second) + stay + route.failures;
        let node = lane.only.unwrap_or(NodeId((turn % NODES as u64) as u8));
        if let Some(conn) = route.conn {
            let slot = &mut self.open[conn.0 as usize];
            let busy = |open: &Connection| open.answered < record.commands(conn).len();
            if slot
                .as_ref()
                .is_some_and(|open| (open.node == node && !open.is_half_closed()) || busy(open))
            {
                return conn;
            }
            if slot.take().is_some() {
                clients.close(conn);
            }
        }
        let conn = clients.connect(lane.client, node);
        route.conn = Some(conn);
        self.open.resize_with(conn.0 as usize, || None);
        self.open.push(Some(Connection {
            lane,
            node,
            opened_at: now,
            answered: 0,
            began: (now, 0),
            bytes: 0,
            intake: None,
            pipeline: None,
            waiting_since: now,
            unread_for: Span::ZERO,
            heard_at: now,
            partial: Vec::new(),
            blamed: false,
            is_refused: false,
            has_had_unknown: false,
            has_had_refusal: false,
            has_others: false,
            has_bare_write: false,
        }));
        if let Some(password) = self.options.password {
            resp::encode_text(&format!("AUTH {password}"), &mut self.buffer);
            record.count_command(conn, None);
        }
        if lane.mode != ReadMode::Auto {
            resp::encode_text(&format!("READMODE {}", lane.mode), &mut self.buffer);
            record.count_command(conn, None);
        }
        conn
    }

    /// Ends the operations that these bytes answer, and lists those that were carried out.
    pub fn received(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        chains: &Chains,
        conn: ConnId,
        bytes: &[u8],
        answered: &mut Vec<OpId>,
    ) -> Result<(), Violation> {
        let Some(Some(connection)) = self.open.get_mut(conn.0 as usize) else { return Ok(()) };
        let (now, node) = (EventTime::of(clients), connection.node);
        let mut pending = std::mem::take(&mut connection.partial);
        if !pending.is_empty() {
            pending.extend_from_slice(bytes);
        }
        let mut frames = Frames(if pending.is_empty() { bytes } else { &pending });
        let (mut failed, mut is_turned_away) = (false, false);
        // A clock that runs fast shortens the timeout a little.
        let is_early = |sent_at: Span| now.at < sent_at + self.pace.timeout * 9 / 10;
        if let Some(pipeline) = &connection.pipeline {
            // While other pipelines are answered, it may only be waiting for its turn.
            let since = std::mem::replace(&mut self.pipeline_heard_at, now.at);
            let pause = now.at.saturating_sub(since.max(connection.waiting_since));
            let jobs = (0..).zip(&mut self.jobs_begun).map(|(node, before)| {
                let begun = clients.jobs_spawned(NodeId(node));
                begun.saturating_sub(std::mem::replace(before, begun))
            });
            let jobs = jobs.max().unwrap_or(0);
            let awaited = record.commands(conn)[connection.answered..].iter().flatten().next();
            let is_logged = awaited.is_some_and(|&op| record.goes_through_log(op));
            if pipeline.reads_at_once && self.pace.is_stall(pause, jobs, is_logged) {
                self.stalls += 1;
                self.grievances.extend(check_stalls(clients, node, self.stalls).err());
            }
        }
        connection.hear(now.at);
        loop {
            let unread = frames.0;
            let frame = match frames.take() {
                Ok(frame) => frame,
                Err(NoFrame::Incomplete) => break,
                Err(NoFrame::Malformed) => return Err(replies::malformed(node, unread)),
            };
            let is_refusal =
                matches!(frame, Frame::Error(text) if text.starts_with(b"UNAVAILABLE"));
            match record.commands(conn).get(connection.answered) {
                _ if connection.is_refused && !is_refusal => {
                    return Err(replies::unasked(node, unread));
                }
                Some(None) if is_refusal && connection.has_others => {
                    failed = true;
                    is_turned_away |= is_early(connection.began.0);
                }
                Some(None) if is_refusal => (connection.is_refused, is_turned_away) = (true, true),
                Some(&Some(op)) => {
                    let outcome = replies::interpret(record, op, frame)?;
                    match outcome {
                        Outcome::Returned(_) => answered.push(op),
                        _ if replies::refuses_lease(frame) => {}
                        _ => failed = true,
                    }
                    if outcome == Outcome::Unknown {
                        record.history.give_up(op);
                        connection.has_had_unknown = true;
                    }
                    // A read fails together with a write behind it, whose own reply tells why.
                    let is_write = |&op: &OpId| !record.history.input(op).is_read();
                    let mut later = record.commands(conn)[connection.answered..].iter().flatten();
                    is_turned_away = is_turned_away
                        || (is_refusal
                            && !connection.has_had_unknown
                            && is_early(record.details(op).called.at)
                            && (is_write(&op) || !later.any(is_write)));
                    record.end(op, outcome, now);
                }
                Some(None) if matches!(frame, Frame::Status(b"OK" | b"QUEUED")) => {}
                Some(None) if connection.has_others && !matches!(frame, Frame::Error(_)) => {}
                _ => return Err(replies::unasked(node, unread)),
            }
            connection.answered += 1;
            connection.has_had_refusal |= is_refusal;
            connection.heard_at = now.at;
        }
        connection.partial = frames.0.into();
        let is_done = connection.answered == record.commands(conn).len();
        // If the chain changed meanwhile, it was waiting for that.
        let deadlock = connection.pipeline.as_ref().and_then(|it| it.deadlock);
        let was_deadlocked = deadlock
            .is_some_and(|it| chains.created_since(it.from).all(|chain| chain.at > it.until));
        if failed {
            self.blame(conn);
        } else if is_done && was_deadlocked && !connection.blamed {
            self.grievances.push(self.ending(clients, chains, conn).deadlock());
        }
        if is_turned_away {
            let checked = self.endings.check_refusal(&self.ending(clients, chains, conn));
            self.grievances.extend(checked.err());
        }
        Ok(())
    }

    /// The far end has closed a connection, or it has broken.
    pub fn closed(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        chains: &Chains,
        conn: ConnId,
    ) {
        let Some(Some(connection)) = self.open.get_mut(conn.0 as usize) else { return };
        let unanswered = &record.commands(conn)[connection.answered..];
        if unanswered.is_empty() && connection.is_half_closed() {
            self.open[conn.0 as usize] = None;
            return;
        }
        let is_written =
            |&op: &OpId| record.details(op).hint.is_some() && !record.history.input(op).is_read();
        let is_begun = connection.pipeline.is_some() && connection.answered > connection.began.1;
        let left = match unanswered {
            _ if unanswered.iter().flatten().any(is_written) => Unanswered::Written,
            [_, ..] if is_begun => Unanswered::RestOf(connection.bytes),
            _ => Unanswered::NotBegun,
        };
        if !unanswered.is_empty() {
            connection.hear(clients.now());
        }
        let checked = self.endings.check_close(&self.ending(clients, chains, conn), left);
        let first = unanswered.iter().flatten().next().copied();
        self.grievances.extend(checked.err().map(|it| record.cite(first.as_slice(), it)));
        self.lost(clients, record, conn);
    }

    fn ending<'a>(&self, world: &'a dyn Inspector, chains: &'a Chains, conn: ConnId) -> Ending<'a> {
        let connection = self.open[conn.0 as usize].as_ref().expect("it is open");
        let &Connection { lane: Lane { client, .. }, node, opened_at, unread_for, .. } = connection;
        let (reads_late, was_refused) = (self.reads_late(client), connection.has_had_refusal);
        let longest = self.routes.values().map(|route| route.longest[node.index()]);
        let pipelines = longest.filter(|&bytes| bytes > 0).collect();
        Ending {
            world,
            chains,
            client,
            node,
            opened_at,
            unread_for,
            is_stalled: connection.has_bare_write && connection.has_crawled(world.now()),
            pipeline_bytes: connection.bytes,
            reads_late,
            was_refused,
            pipelines,
        }
    }

    fn abandon(&mut self, clients: &mut dyn Clients, record: &mut Record, conn: ConnId) {
        clients.close(conn);
        let before = record.in_flight;
        self.lost(clients, record, conn);
        record.abandoned += u64::from(before - record.in_flight);
    }

    /// Gives up on a connection. What it had not answered has an unknown outcome.
    pub fn lost(&mut self, clients: &mut dyn Clients, record: &mut Record, conn: ConnId) {
        self.blame(conn);
        let Some(connection) = self.open.get_mut(conn.0 as usize).and_then(Option::take) else {
            return;
        };
        let now = EventTime::of(clients);
        for nth in connection.answered..record.commands(conn).len() {
            if let Some(op) = record.commands(conn)[nth] {
                record.end(op, Outcome::Unknown, now);
            }
        }
    }

    /// Closes the connections that have been silent too long. Where no fault can be to blame,
    /// the client waits, because the node has promised an answer.
    pub fn sweep(
        &mut self,
        clients: &mut dyn Clients,
        record: &mut Record,
        chains: &Chains,
    ) -> Result<(), Violation> {
        let now = clients.now();
        for conn in self.in_use() {
            if self.sending.contains(&conn) {
                continue;
            }
            let Some(connection) = &self.open[conn.0 as usize] else { continue };
            let unanswered = &record.commands(conn)[connection.answered..];
            if unanswered.is_empty() {
                continue;
            }
            let oldest = (connection.node, unanswered.iter().flatten().next().copied());
            let waited = now.saturating_sub(connection.waiting_since);
            let timeout = TIMEOUTS[connection.lane.client as usize % TIMEOUTS.len()];
            let is_owed = || {
                let since = connection.heard_at.saturating_sub(self.pace.network_worst * 2);
                chains.has_run_since(connection.node, connection.heard_at)
                    && !may_silence(clients, connection.node, since)
            };
            if connection.opened_at >= self.calm_at + SETTLING {
                // On slow disks a boot can last far into the calm.
                let waited = waited.min(now.saturating_sub(chains.booted_at(connection.node)));
                liveness::check_answered(record, oldest, waited, &self.pace)?;
            } else if waited >= timeout {
                if timeout == PATIENT && is_owed() {
                    let answered = liveness::check_answered(record, oldest, waited, &self.pace);
                    if answered.is_ok() {
                        continue;
                    }
                    clients.reported(answered)?;
                }
                self.abandon(clients, record, conn);
            }
        }
        Ok(())
    }

    /// Makes a connection's lane try the next node.
    fn blame(&mut self, conn: ConnId) {
        let Some(Some(connection)) = self.open.get_mut(conn.0 as usize) else { return };
        if !std::mem::replace(&mut connection.blamed, true) {
            let lane = connection.lane;
            self.routes.entry((lane.client, lane.second)).or_default().failures += 1;
        }
    }
}
