//! The history of the clients' operations, with the store's hints about when each took effect.

use crate::model::{Command, KeyValue, Reply};
use chainkv_core::{CheckEvent, Epoch, LineageId, Position, ReadMode, RequestId};
use reprise::linearizability::{History, OpId, Outcome};
use reprise::plan::Violation;
use reprise::{ConnId, Inspector, NodeId, Span};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

/// Clients from this number on belong to the checks, not to the plan's workload.
pub const FIRST_OWN_CLIENT: u32 = 1_000_000;

/// Nearly every reference seed has fewer operations, and fewer log entries. Making room for them at
/// the start saves copying and rehashing.
const USUAL_OPERATIONS: usize = 48_000;
pub const USUAL_ENTRIES: usize = 14_000;

/// Whether this client gives a transaction's ID as a command, as libraries do, and not with `MULTI`.
pub fn queues_id(client: u32) -> bool {
    !client.is_multiple_of(3)
}

pub struct Record {
    pub history: History<KeyValue>,
    details: Vec<Details>,
    /// Each connection's commands in order; `None` for those that are not operations.
    commands: Vec<Vec<Option<OpId>>>,
    /// When each request that has not been applied yet was sent, and its operations with their offsets.
    requests: FxHashMap<RequestKey, (Span, Vec<(OpId, u32)>)>,
    /// Every hint that was taken.
    effects: Vec<(Effect, Option<RequestKey>)>,
    /// Where and when each request was first executed. Two lineages may each give a request the same ID.
    firsts: Vec<(RequestKey, Position, Span)>,
    /// Once an operator has accepted a loss, a request may be executed in several lineages. This then has
    /// the first execution in each: its position, its time, and how many commands it covered. Until then it
    /// has only those of nodes that are not in the `latest_lineage`, in case a loss is accepted later.
    executions: BTreeMap<(RequestKey, LineageId), Execution>,
    latest_lineage: LineageId,
    may_branch: bool,
    /// How many of the workload's operations have not ended.
    pub in_flight: u32,
    /// How many of them were called, and how many refused.
    pub called: u64,
    pub refused: u64,
    /// How many ended because their clients timed out, and the longest that any took.
    pub abandoned: u64,
    pub longest_wait: Span,
}

/// The circumstances of one operation.
pub struct Details {
    pub client: u32,
    pub node: NodeId,
    pub mode: ReadMode,
    /// Whether it was sent in parts, between `MULTI` and `EXEC`.
    pub is_transaction: bool,
    /// Whether its client hung up on it by choice, and not because it had waited too long.
    pub is_cancelled: bool,
    pub called: EventTime,
    pub ended: Option<EventTime>,
    /// Where the store says that it took effect.
    pub hint: Option<Hint>,
    /// The lineage in which it says so.
    pub lineage: LineageId,
}

#[derive(Clone, Copy)]
pub struct EventTime {
    pub at: Span,
    pub event: u64,
}

impl EventTime {
    pub fn of(world: &dyn Inspector) -> EventTime {
        EventTime { at: world.now(), event: world.event_number() }
    }
}

/// Where in the log the store says that an operation took effect.
#[derive(Clone, Copy)]
pub enum Hint {
    /// As a command of this entry.
    Written { epoch: Epoch, index: u64, offset: u32 },
    /// Just after this entry.
    Read { index: u64, leased: bool },
}

impl Hint {
    pub fn index(self) -> u64 {
        let (Hint::Written { index, .. } | Hint::Read { index, .. }) = self;
        index
    }

    /// The entry's position, if the operation is in the log.
    pub fn position(self) -> Option<Position> {
        let Hint::Written { epoch, index, .. } = self else { return None };
        Some(Position { epoch, index })
    }

    /// Its place among all operations.
    pub fn order(self) -> u64 {
        let place = if let Hint::Written { offset, .. } = self { offset } else { u32::MAX };
        self.index() << 32 | u64::from(place)
    }
}

/// An operation's taking effect in one lineage, as the store tells it.
#[derive(Clone, Copy)]
pub struct Effect {
    pub op: OpId,
    pub lineage: LineageId,
    pub hint: Hint,
    pub at: Span,
}

type Execution = (Position, Span, u32);
type RequestKey = (u64, u64, u16);

fn request_key(request: RequestId) -> RequestKey {
    (request.session, request.sequence, u16::from_le_bytes([request.node.0, request.lane]))
}

impl Record {
    pub fn new() -> Record {
        let mut history = History::new(KeyValue);
        history.reserve(USUAL_OPERATIONS);
        Record {
            history,
            details: Vec::with_capacity(USUAL_OPERATIONS),
            commands: Vec::new(),
            requests: FxHashMap::default(),
            effects: Vec::with_capacity(USUAL_OPERATIONS),
            firsts: Vec::with_capacity(USUAL_ENTRIES),
            executions: BTreeMap::new(),
            latest_lineage: LineageId::default(),
            may_branch: false,
            in_flight: 0,
            called: 0,
            refused: 0,
            abandoned: 0,
            longest_wait: Span::ZERO,
        }
    }

    pub fn details(&self, op: OpId) -> &Details {
        &self.details[op.0 as usize]
    }

    pub fn reply(&self, op: OpId) -> Option<&Reply> {
        match self.history.outcome(op) {
            Outcome::Returned(reply) => Some(reply),
            Outcome::Unknown | Outcome::Refused => None,
        }
    }

    /// The command that a log should hold for a write: for a transaction, its first.
    pub fn logged(&self, op: OpId) -> Command {
        let command = *self.history.input(op);
        if self.details(op).is_transaction { command.parts()[0] } else { command }
    }

    /// Whether it is a write, or a read that was logged behind one.
    pub fn goes_through_log(&self, op: OpId) -> bool {
        !self.history.input(op).is_read()
            || self.details(op).hint.and_then(Hint::position).is_some()
    }

    /// The commands sent on a connection.
    pub fn commands(&self, conn: ConnId) -> &[Option<OpId>] {
        self.commands.get(conn.0 as usize).map_or(&[], Vec::as_slice)
    }

    /// Records a command on a connection. The store numbers even those that are not operations.
    pub fn count_command(&mut self, conn: ConnId, op: Option<OpId>) {
        if self.commands.len() <= conn.0 as usize {
            self.commands.resize_with(conn.0 as usize + 1, Vec::new);
        }
        self.commands[conn.0 as usize].push(op);
    }

    pub fn call(&mut self, conn: ConnId, command: Command, details: Details) -> OpId {
        let op = self.history.call_on(conn.0 as u32, command);
        self.in_flight += u32::from(details.client < FIRST_OWN_CLIENT);
        self.called += u64::from(details.client < FIRST_OWN_CLIENT);
        self.details.push(details);
        self.count_command(conn, Some(op));
        op
    }

    /// A client is about to leave a connection by choice, with so many of its commands answered.
    pub fn note_cancelled(&mut self, conn: ConnId, answered: usize) {
        for op in self.commands[conn.0 as usize][answered..].iter().flatten() {
            self.details[op.0 as usize].is_cancelled = true;
        }
    }

    pub fn end(&mut self, op: OpId, outcome: Outcome<Reply>, moment: EventTime) {
        let details = &mut self.details[op.0 as usize];
        details.ended = Some(moment);
        if details.client < FIRST_OWN_CLIENT {
            self.in_flight -= 1;
            self.longest_wait = self.longest_wait.max(moment.at.saturating_sub(details.called.at));
        }
        match outcome {
            Outcome::Returned(reply) => self.history.finish(op, reply),
            Outcome::Refused => {
                self.refused += u64::from(details.client < FIRST_OWN_CLIENT);
                self.history.refuse(op);
            }
            Outcome::Unknown => {}
        }
    }

    /// Takes the hints in a check event. They may be nonsense, which must do no harm. If it
    /// tells of a request's first execution, gives the time at which that was sent.
    pub fn learn(&mut self, event: &CheckEvent, now: Span) -> Option<Span> {
        match *event {
            CheckEvent::Submitted { conn, first_command, count, request, offset } => {
                let commands = self.commands.get(conn.0 as usize).map_or(&[][..], Vec::as_slice);
                // The parts of a transaction are counted, but all go by the number of its `EXEC`.
                let first = commands.get(first_command as usize).copied().flatten();
                let count =
                    if first.is_some_and(|op| self.details(op).is_transaction) { 1 } else { count };
                let ops = commands.iter().skip(first_command as usize).take(count as usize);
                let placed = ops.zip(offset..=u32::MAX).filter_map(|(op, at)| Some(((*op)?, at)));
                let (_, ops) =
                    self.requests.entry(request_key(request)).or_insert((now, Vec::new()));
                // A lineage that lacks a session may give its ID out again.
                ops.truncate(ops.partition_point(|&(_, at)| at < offset));
                ops.extend(placed);
            }
            CheckEvent::Applied { request, index, executed, epoch, lineage, .. } => {
                if self.may_branch || lineage != self.latest_lineage {
                    let execution = (Position { epoch, index }, now, executed);
                    self.executions.entry((request_key(request), lineage)).or_insert(execution);
                }
                let (sent_at, ops) = self.requests.remove(&request_key(request))?;
                self.firsts.push((request_key(request), Position { epoch, index }, now));
                for (op, offset) in ops.into_iter().filter(|&(_, offset)| offset < executed) {
                    let hint = Hint::Written { epoch, index, offset };
                    self.hint(Effect { op, lineage, hint, at: now }, Some(request_key(request)));
                }
                return Some(sent_at);
            }
            CheckEvent::LineageBegun(ref lineage) => self.latest_lineage = lineage.id,
            CheckEvent::ReadAnswered { conn, first_command, count, index, leased, lineage } => {
                for nth in (first_command as usize..self.commands(conn).len()).take(count as usize)
                {
                    if let Some(op) = self.commands(conn)[nth] {
                        let hint = Hint::Read { index, leased };
                        self.hint(Effect { op, lineage, hint, at: now }, None);
                    }
                }
            }
            _ => {}
        }
        None
    }

    fn hint(&mut self, effect: Effect, request: Option<RequestKey>) {
        self.history.hint(effect.op, effect.hint.order());
        let details = &mut self.details[effect.op.0 as usize];
        (details.hint, details.lineage) = (Some(effect.hint), effect.lineage);
        self.effects.push((effect, request));
    }

    /// The operations of the request whose first execution was the last to be learnt, as entry `index`.
    pub fn just_applied(&self, index: u64) -> impl Iterator<Item = &Details> {
        let is_in_it = move |it: &&Effect| it.hint.position().is_some_and(|at| at.index == index);
        self.effects.iter().rev().map(|it| &it.0).take_while(is_in_it).map(|it| self.details(it.op))
    }

    /// An operator has accepted a loss.
    pub fn allow_branches(&mut self) {
        self.may_branch = true;
    }

    pub fn may_branch(&self) -> bool {
        self.may_branch
    }

    /// By operation, where it took effect.
    pub fn effects(&self) -> Vec<Vec<Effect>> {
        let mut effects = vec![Vec::new(); self.details.len()];
        let mut firsts: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for &(request, position, at) in &self.firsts {
            firsts.entry(request).or_default().push((position, at));
        }
        // Of the requests with one ID, an execution replays the entry of one, or else retries the latest.
        let origin = |request: RequestKey, position: Position, at: Span| {
            let all = &firsts[&request];
            let replayed = all.iter().find(|it| it.0 == position);
            replayed.or_else(|| all.iter().rfind(|it| it.1 <= at)).map(|it| it.0)
        };
        for &(first, request) in &self.effects {
            effects[first.op.0 as usize].push(first);
            let (Some(request), Hint::Written { offset, .. }) = (request, first.hint) else {
                continue;
            };
            let all =
                self.executions.range((request, LineageId(0))..=(request, LineageId(u64::MAX)));
            for (&(_, lineage), &(position, at, executed)) in all {
                let is_own = origin(request, position, at) == first.hint.position();
                if is_own && lineage != first.lineage && offset < executed && at >= first.at {
                    let Position { epoch, index } = position;
                    let hint = Hint::Written { epoch, index, offset };
                    effects[first.op.0 as usize].push(Effect { lineage, hint, at, ..first });
                }
            }
        }
        effects
    }

    /// Adds operations to a violation's evidence, with their nodes and events.
    pub fn cite(&self, ops: &[OpId], mut violation: Violation) -> Violation {
        for &op in ops {
            let details = self.details(op);
            violation.evidence.push(self.describe(op));
            violation.events.push(details.called.event);
            violation.events.extend(details.ended.map(|ended| ended.event));
            if !violation.nodes.contains(&details.node) {
                violation.nodes.push(details.node);
            }
        }
        violation
    }

    fn describe(&self, op: OpId) -> String {
        let Details { client, node, called, ended, hint, .. } = self.details(op);
        let answer = match self.history.outcome(op) {
            Outcome::Returned(reply) => reply.to_string(),
            Outcome::Refused => "refused".into(),
            Outcome::Unknown => "outcome unknown".into(),
        };
        let who = match client {
            FIRST_OWN_CLIENT.. => "the checks' client".into(),
            _ => format!("client {client}"),
        };
        let until = ended.map_or("the end".into(), |ended| ended.at.to_string());
        let claim = match hint {
            Some(Hint::Written { index, .. }) => format!("; logged as #{index}"),
            Some(Hint::Read { index, leased: true }) => format!("; lease read at #{index}"),
            Some(Hint::Read { index, leased: false }) => format!("; clock-free read at #{index}"),
            None => String::new(),
        };
        let command = self.history.input(op);
        format!("{command} -> {answer}  ({who} via {node}, {} to {until}{claim})", called.at)
    }
}
