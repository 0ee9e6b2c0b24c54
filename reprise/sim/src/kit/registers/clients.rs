//! The clients of a store of registers.

use super::checker::HistoryChecker;
use super::restarts::Restarts;
use super::{FIRST_VALUE, Heard, LIVENESS, Op, Parsed, Reply, Request, Value};
use crate::kit::Calls;
use crate::{
    Answer, Arrival, ClientEvent, Clients, Directed, Inspector, KeyDistribution, Operation, Setup,
};
use reprise_host::wire::{decode, encode};
use reprise_host::{NodeId, Span};
use reprise_plan::{Shape, Violation};
use std::collections::{BTreeMap, BTreeSet};

const TIMEOUT: Span = Span::millis(500);
/// A node that was paused or deposed should still find directed requests waiting when it returns.
const DIRECTED_TIMEOUT: Span = Span::secs(10);
/// Reading every key at once would swamp a slow store. So this many are read at first, and one more
/// for each reply that comes within `PROMPT`.
const READ_BACK_WINDOW_MIN: usize = 4;
const PROMPT: Span = Span::millis(100);
/// How often the final operations that have not succeeded are made again.
const AUDIT_PERIOD: Span = Span::millis(250);
/// The audit reads so many keys in any case, and beyond them those that were written.
const KEYS_AUDITED: u32 = 5_000;
/// The second audit reads only so many keys, since it has less time than the first.
const KEYS_AUDITED_AGAIN: u32 = 16;
/// It begins this long before the end, or a quarter of the calm if that is more, and at most half.
const SECOND_AUDIT_MIN: Span = Span::secs(2);

/// The clients of a store of registers, and their checks. A [`System`](crate::System) passes
/// its calls on to the methods of the same names.
pub struct RegisterClients {
    nodes: u8,
    keys: u32,
    distribution: KeyDistribution,
    encode: fn(&Request) -> Vec<u8>,
    output_of: fn(Op, Value) -> Value,
    calls: Calls<Attempt, Reply>,
    checker: HistoryChecker,
    /// The node that each client tries first, once one has answered or redirected it.
    contacts: BTreeMap<u32, NodeId>,
    /// What each key was last seen to hold, so that swaps often succeed.
    seen: BTreeMap<u32, Value>,
    /// The keys that an answered operation may have written.
    changed: BTreeSet<u32>,
    /// The keys that wait their turn to be read back, and those whose turn it is.
    to_read_back: BTreeMap<u32, Source>,
    reading_back: BTreeSet<u32>,
    read_back_window: usize,
    /// The keys that have yet to be read since faults stopped, and whether a write has succeeded.
    unread: BTreeSet<u32>,
    has_written: bool,
    /// When one of those keys was last read.
    last_audited: Option<Span>,
    /// When the audit is to begin again, since a store may recover and then stop serving.
    second_audit_at: Option<Span>,
    /// When the latest write that has succeeded was sent.
    last_written: Span,
    /// The operations of the plan's load whose clients read at once.
    load: Vec<u32>,
    /// The first key of the shaped clients, and how many calls each of them has open.
    first_shaped_key: u32,
    pipelines: BTreeMap<u32, u32>,
    restarts: Option<Restarts>,
    answered: u64,
    written: u64,
    unanswered: u64,
}

struct Attempt {
    client: u32,
    node: NodeId,
    request: Request,
    sent_at: Span,
    refusals: u8,
    source: Source,
}

/// Who wants an operation.
#[derive(Clone, Copy, PartialEq)]
enum Source {
    Load,
    Shaped(Shape),
    Directed(Directed),
    Audit,
    /// A read through a node that has started again.
    Restart(NodeId),
}

impl Attempt {
    fn stays_with_its_node(&self) -> bool {
        matches!(self.source, Source::Directed(Directed::Read { .. }) | Source::Restart(_))
    }
}

impl RegisterClients {
    /// Clients for this many nodes, which speak in the frames of [`encode`].
    pub fn new(setup: &Setup<'_>, nodes: u8) -> RegisterClients {
        let (keys, calm) = (setup.workload.keys, setup.ends_at - setup.calm_at);
        let second_audit_lasts = (calm / 4).max(SECOND_AUDIT_MIN).min(calm / 2);
        RegisterClients {
            nodes,
            keys,
            distribution: KeyDistribution::new(setup.workload),
            encode,
            calls: Calls::new(TIMEOUT, |bytes| decode(bytes)),
            checker: HistoryChecker::new(),
            contacts: BTreeMap::new(),
            seen: BTreeMap::new(),
            changed: BTreeSet::new(),
            to_read_back: BTreeMap::new(),
            reading_back: BTreeSet::new(),
            read_back_window: READ_BACK_WINDOW_MIN,
            unread: (0..keys.min(KEYS_AUDITED)).collect(),
            has_written: false,
            last_audited: None,
            second_audit_at: Some(setup.ends_at - second_audit_lasts),
            last_written: Span::ZERO,
            load: Vec::new(),
            first_shaped_key: keys + 1 + setup.workload.read_after_write.map_or(0, |it| it.keys),
            pipelines: BTreeMap::new(),
            output_of: |_, value| value,
            restarts: None,
            answered: 0,
            written: 0,
            unanswered: 0,
        }
    }

    /// Has them speak the store's own protocol instead. `parse` is as for [`Calls::new`].
    pub fn speaking(
        self,
        encode: fn(&Request) -> Vec<u8>,
        parse: fn(&[u8]) -> Option<Reply>,
    ) -> RegisterClients {
        RegisterClients { encode, calls: Calls::new(TIMEOUT, parse), ..self }
    }

    /// The same for a protocol whose replies make sense only beside their requests, or that has
    /// sessions. See [`Calls::with_sessions`].
    pub fn speaking_in_sessions(
        self,
        login: Vec<u8>,
        encode: fn(&Request) -> Vec<u8>,
        parse: fn(Op, Heard<'_>) -> Parsed<Reply>,
    ) -> RegisterClients {
        let parse = move |attempt: &Attempt, heard: Heard<'_>| parse(attempt.request.op, heard);
        RegisterClients { encode, calls: Calls::with_sessions(TIMEOUT, login, parse), ..self }
    }

    /// Has them judge each reply's value by its request, which `parse` does not know. A write's
    /// output must be zero.
    pub fn with_outputs(self, output_of: fn(Op, Value) -> Value) -> RegisterClients {
        RegisterClients { output_of, ..self }
    }

    /// Has them check [`DURABLE_WRITES`](crate::replicas::DURABLE_WRITES), for a store that keeps
    /// each value as [`encode`] writes it, on so many disks. Pass on calls of `observe` too.
    pub fn expecting_copies(mut self, copies: u8) -> RegisterClients {
        self.checker.copies = Some(super::copies::Copies::new(self.nodes, copies));
        self
    }

    /// Has them read recent writes back through each node that starts again, as soon as it answers.
    /// Pass on calls of `observe` too. They then also use the timer with token 2<sup>62</sup>.
    pub fn reading_after_restarts(self) -> RegisterClients {
        RegisterClients { restarts: Some(Restarts::default()), ..self }
    }

    /// Notes which nodes go down and boot, for the two methods above.
    pub fn observe(&mut self, world: &dyn Inspector, seen: &crate::Observation<'_>) {
        self.restarts
            .iter_mut()
            .for_each(|restarts| restarts.observe(world.now(), seen, self.nodes));
        if let crate::Observation::Booting(_) = seen {
            self.checker.copies.iter_mut().for_each(|copies| copies.check(world));
        }
    }

    /// Acts for the clients. They use the timer with token zero, and those of [`Calls`].
    pub fn drive(&mut self, clients: &mut dyn Clients, event: &ClientEvent<'_>) {
        clients.allowed_losses().clone_into(&mut self.checker.losses);
        match event {
            ClientEvent::Arrival(arrival) => self.arrive(clients, arrival),
            ClientEvent::Calm => {
                self.unread.extend(self.changed.range(..self.keys));
                self.unread.extend(self.changed.range(self.first_shaped_key..));
                self.audit(clients);
            }
            ClientEvent::Timer(0) => self.audit(clients),
            _ => {
                if let Some((attempt, reply)) = self.calls.handle(clients, event) {
                    self.conclude(clients, attempt, reply);
                }
            }
        }
        self.restarts.iter_mut().for_each(|restarts| restarts.keep_looking(clients, event));
        while let Some((node, key)) =
            self.restarts.as_mut().and_then(|restarts| restarts.next_read(clients.now()))
        {
            self.begin(clients, 0, Op::Read { key }, Source::Restart(node));
        }
    }

    /// Checks linearizability, and then liveness.
    pub fn finish(&mut self) -> Result<(), Violation> {
        self.check_linearizability()?;
        self.check_liveness()
    }

    /// As [`finish`](Self::finish), but leaves out violations that the plan does not report.
    pub fn check(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        self.check_so_far(world)?;
        world.reported(self.check_liveness())?;
        let Some(copies) = &mut self.checker.copies else { return Ok(()) };
        copies.check(world);
        world.reported(copies.verdict.clone())
    }

    /// As [`check_linearizability`](Self::check_linearizability), but goes past the violations that the
    /// plan does not report.
    pub fn check_so_far(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        world.note_check(super::LINEARIZABILITY.0);
        self.checker.verdict(Some(world))
    }

    /// Checks the history so far, which may be done at any time.
    pub fn check_linearizability(&mut self) -> Result<(), Violation> {
        self.checker.verdict(None)
    }

    /// Checks that operations succeeded after the faults, which makes sense only at the end.
    pub fn check_liveness(&self) -> Result<(), Violation> {
        let (symptom, what) = match self.unread.first() {
            _ if !self.has_written => ("writes stuck", "No write succeeded".into()),
            Some(key) => ("reads stuck", format!("No read of k{key} succeeded")),
            None => return Ok(()),
        };
        Err(Violation::new(
            LIVENESS.0,
            symptom,
            format!("{what} after the faults had stopped, or none did near the end."),
        ))
    }

    /// For [`System::last_progress`](crate::System::last_progress), so that a slow store has time
    /// to answer a read of every key.
    pub fn last_progress(&self) -> Option<Span> {
        self.last_audited.filter(|_| !self.unread.is_empty())
    }

    /// Whether a write that was sent after this time has succeeded.
    pub fn has_written_since(&self, time: Span) -> bool {
        self.last_written > time
    }

    /// What the plan's load asked for and got, for [`System::service`](crate::System::service).
    pub fn operations(&self) -> Vec<Operation> {
        self.load.iter().map(|&id| self.checker.operation(id)).collect()
    }

    /// Whether any operation has succeeded.
    pub fn has_success(&self) -> bool {
        self.answered > 0
    }

    /// Adds `ops_ok`, `writes_acked` and `ops_unanswered`.
    pub fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        stats.insert("ops_ok".into(), self.answered);
        stats.insert("writes_acked".into(), self.written);
        stats.insert("ops_unanswered".into(), self.unanswered);
    }

    /// A request or a reply in words, unless the clients are [`speaking`](Self::speaking)
    /// otherwise.
    pub fn describe_stream(bytes: &[u8]) -> String {
        let request = decode::<Request>(bytes).filter(|request| encode(request) == bytes);
        match (request, decode(bytes)) {
            (Some(Request { id, op }), _) => format!("#{id} {op}"),
            (_, Some(Reply::Done(value))) => format!("done: {value}"),
            (_, Some(Reply::Refused { leader: Some(leader) })) => format!("refused; ask {leader}"),
            (_, Some(Reply::Refused { leader: None })) => "refused".into(),
            (None, None) => format!("{} bytes of a frame", bytes.len()),
        }
    }

    fn arrive(&mut self, clients: &mut dyn Clients, arrival: &Arrival) {
        if let Some(directed) = arrival.directed {
            return self.follow(clients, arrival.client, directed);
        } else if let Some(shape) = arrival.shape {
            return self.send_pipeline(clients, arrival, shape);
        }
        let key = self.distribution.pick(&mut arrival.rng.clone(), self.keys, clients.now());
        let op = match arrival.operation {
            0 => Op::Read { key },
            1 => Op::Write { key, value: self.fresh_value() },
            _ => {
                let expected = self.seen.get(&key).copied().unwrap_or(0);
                Op::Swap { key, expected, value: self.fresh_value() }
            }
        };
        self.begin(clients, arrival.client, op, Source::Load);
    }

    /// Each call has a connection of its own, so a pipeline is so many calls at once. Values are
    /// numbers, whatever length the shape asks for.
    fn send_pipeline(&mut self, clients: &mut dyn Clients, arrival: &Arrival, shape: Shape) {
        let (client, mut rng) = (arrival.client, arrival.rng.clone());
        let open = self.pipelines.entry(client).or_default();
        if *open > 0 {
            return;
        }
        *open = shape.depth.max(1);
        if shape.depth == 0 {
            clients.connect(client, shape.node.unwrap_or(self.contact(client)));
        }
        let first = rng.below(shape.keys.into()) as u32;
        for key in (first..first + shape.depth).map(|nth| nth % shape.keys) {
            let key = self.first_shaped_key + key;
            let op = match rng.percent(shape.writes_percent) {
                true => Op::Write { key, value: self.fresh_value() },
                false => Op::Read { key },
            };
            self.begin(clients, client, op, Source::Shaped(shape));
        }
    }

    fn contact(&self, client: u32) -> NodeId {
        let first = NodeId((client % u32::from(self.nodes)) as u8);
        self.contacts.get(&client).copied().unwrap_or(first)
    }

    /// The keys of directed operations come after the workload's and the audit's.
    fn follow(&mut self, clients: &mut dyn Clients, client: u32, directed: Directed) {
        let source = Source::Directed(directed);
        let op = match directed {
            Directed::Write { key, .. } => {
                self.unread.insert(self.keys + 1 + key);
                Op::Write { key: self.keys + 1 + key, value: self.fresh_value() }
            }
            Directed::Read { key, .. } => Op::Read { key: self.keys + 1 + key },
            Directed::ReadAll { .. } => {
                self.to_read_back.extend(self.changed.iter().map(|&key| (key, source)));
                return self.read_back(clients);
            }
        };
        self.begin(clients, client, op, source);
    }

    fn read_back(&mut self, clients: &mut dyn Clients) {
        while self.reading_back.len() < self.read_back_window
            && let Some((key, source)) = self.to_read_back.pop_first()
        {
            if self.reading_back.insert(key) {
                self.begin(clients, 0, Op::Read { key }, source);
            }
        }
    }

    /// These do not come from the plan, since a shrunk one may have no load left. The write goes to
    /// a key of its own, where it cannot cover up a lost one.
    fn audit(&mut self, clients: &mut dyn Clients) {
        if self.second_audit_at.take_if(|at| *at <= clients.now()).is_some() {
            self.unread.extend(0..self.keys.min(KEYS_AUDITED_AGAIN));
            self.has_written = false;
        }
        if !self.has_written || !self.unread.is_empty() {
            clients.set_timer(0, AUDIT_PERIOD);
        } else if let Some(at) = self.second_audit_at {
            clients.set_timer(0, at - clients.now());
        }
        if !self.has_written {
            let write = Op::Write { key: self.keys, value: self.fresh_value() };
            self.begin(clients, 0, write, Source::Audit);
        }
        self.to_read_back = self.unread.iter().map(|&key| (key, Source::Audit)).collect();
        self.read_back(clients);
    }

    /// A value that no other request has. It is large, so that an explanation can recognise its
    /// bytes in messages and files.
    fn fresh_value(&self) -> Value {
        FIRST_VALUE + self.checker.calls()
    }

    fn begin(&mut self, clients: &mut dyn Clients, client: u32, op: Op, source: Source) {
        let node = match source {
            Source::Directed(directed) => directed.node(),
            Source::Shaped(Shape { node: Some(node), .. }) | Source::Restart(node) => node,
            Source::Load | Source::Shaped(_) | Source::Audit => self.contact(client),
        };
        let request = Request { id: self.checker.call(clients, client, node, op), op };
        if let Source::Load | Source::Shaped(Shape { reads_after: None, .. }) = source {
            self.load.push(request.id);
        }
        let sent_at = clients.now();
        self.send(clients, Attempt { client, node, request, sent_at, refusals: 0, source });
    }

    fn send(&mut self, clients: &mut dyn Clients, attempt: Attempt) {
        if self.calls.is_swamped(attempt.node, clients.now()) {
            return self.conclude(clients, attempt, Some(Reply::Refused { leader: None }));
        }
        let request = (self.encode)(&attempt.request);
        let timeout = match attempt.source {
            Source::Directed(Directed::Write { .. } | Directed::Read { .. }) => DIRECTED_TIMEOUT,
            _ => TIMEOUT,
        };
        self.calls.set_timeout(timeout);
        self.calls.set_reads_after(match attempt.source {
            Source::Shaped(Shape { reads_after: Some(wait), .. }) => wait,
            _ => Span::ZERO,
        });
        self.calls.call(clients, attempt.client, attempt.node, &request, attempt);
    }

    fn conclude(&mut self, clients: &mut dyn Clients, attempt: Attempt, reply: Option<Reply>) {
        let Attempt { client, node, request: Request { id, op }, sent_at, refusals, source } =
            attempt;
        let directed = if let Source::Directed(directed) = source { Some(directed) } else { None };
        let may_move = !attempt.stays_with_its_node();
        let next = NodeId((node.0 + 1) % self.nodes);
        match reply {
            Some(Reply::Done(value)) => {
                let output = (self.output_of)(op, value);
                self.checker.end(clients, id, node, Some(output));
                if may_move {
                    self.contacts.insert(client, node);
                }
                self.note_success(op, output, source == Source::Audit);
                let is_write = matches!(op, Op::Write { .. }) || op.leaves(output) != output;
                if is_write {
                    self.last_written = self.last_written.max(sent_at);
                    self.restarts
                        .iter_mut()
                        .for_each(|restarts| restarts.note_write(op.key(), clients.now()));
                }
                clients.answered(Answer { node, sent_at, is_write, directed });
            }
            Some(Reply::Refused { leader }) if may_move && refusals + 1 < self.nodes => {
                let node = leader.unwrap_or(next);
                return self.send(clients, Attempt { node, refusals: refusals + 1, ..attempt });
            }
            Some(Reply::Refused { .. }) => self.checker.end(clients, id, node, None),
            None => {
                self.checker.give_up(id, clients.now());
                self.unanswered += 1;
                // Not if it has already found a better node since this request left.
                if may_move && self.contacts.get(&client).is_none_or(|&contact| contact == node) {
                    self.contacts.insert(client, next);
                }
            }
        }
        if let Source::Restart(node) = source
            && let Some(restarts) = &mut self.restarts
        {
            let has_answered = matches!(reply, Some(Reply::Done(_)));
            restarts.end_read(node, op.key(), has_answered, clients.now());
        }
        if let Source::Shaped(_) = source {
            self.pipelines.entry(client).and_modify(|open| *open -= 1);
        }
        let is_read_back =
            matches!(source, Source::Audit | Source::Directed(Directed::ReadAll { .. }));
        if is_read_back && self.reading_back.remove(&op.key()) {
            if matches!(reply, Some(Reply::Done(_))) {
                self.read_back_window += usize::from(clients.now() - sent_at < PROMPT);
                self.last_audited =
                    self.last_audited.max((source == Source::Audit).then(|| clients.now()));
            } else {
                // A store that is not serving is left alone until the next read-back or audit.
                self.to_read_back.clear();
                self.read_back_window = READ_BACK_WINDOW_MIN;
            }
            self.read_back(clients);
        }
    }

    fn note_success(&mut self, op: Op, output: Value, is_audit: bool) {
        let is_read = matches!(op, Op::Read { .. });
        self.answered += 1;
        self.changed.extend((!is_read).then_some(op.key()));
        self.written += u64::from(!is_read && op.leaves(output) != output);
        self.seen.insert(op.key(), op.leaves(output));
        if is_audit {
            self.has_written |= !is_read;
            self.unread.remove(&op.key());
        }
    }
}
