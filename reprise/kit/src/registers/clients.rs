//! The clients.

use super::judge::Judge;
use super::{LIVENESS, Op, Reply, Request, Value};
use crate::Calls;
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::{Arrival, ClientEvent, Clients, Inspector, Setup};
use reprise_wire::{decode, encode};
use std::collections::{BTreeMap, BTreeSet};

const TIMEOUT: Span = Span::millis(500);
/// How often the final operations that have not succeeded are made again.
const AUDIT_PERIOD: Span = Span::millis(250);

/// The clients of a store of registers, and their checks. A [`System`](crate::System) passes its
/// calls on to the methods of the same names.
pub struct RegisterClients {
    nodes: u8,
    keys: u32,
    key_skew: u32,
    encode: fn(&Request) -> Vec<u8>,
    calls: Calls<Attempt, Reply>,
    judge: Judge,
    /// Whom each client asks first, once it has an opinion.
    contacts: BTreeMap<u32, NodeId>,
    /// What each key was last seen to hold, so that swaps often succeed.
    seen: Vec<Value>,
    /// The keys that have yet to be read since faults stopped, and whether a write has succeeded.
    unread: BTreeSet<u32>,
    has_written: bool,
    answered: u64,
    written: u64,
    unanswered: u64,
}

struct Attempt {
    client: u32,
    node: NodeId,
    request: Request,
    refusals: u8,
    is_audit: bool,
}

impl RegisterClients {
    /// Clients for so many nodes, which speak in the frames of [`encode`].
    pub fn new(setup: &Setup<'_>, nodes: u8) -> RegisterClients {
        let keys = setup.workload.keys;
        RegisterClients {
            nodes,
            keys,
            key_skew: setup.workload.key_skew,
            encode,
            calls: Calls::new(TIMEOUT, |bytes| decode(bytes)),
            judge: Judge::new(),
            contacts: BTreeMap::new(),
            seen: vec![0; keys as usize],
            unread: (0..keys).collect(),
            has_written: false,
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

    /// Acts for the clients. They use the timer with token zero, and those of [`Calls`].
    pub fn drive(&mut self, clients: &mut dyn Clients, event: &ClientEvent<'_>) {
        match event {
            ClientEvent::Arrival(arrival) => self.arrive(clients, arrival),
            ClientEvent::Calm | ClientEvent::Timer(0) => self.audit(clients),
            _ => {
                if let Some((attempt, reply)) = self.calls.handle(clients, event) {
                    self.conclude(clients, attempt, reply);
                }
            }
        }
    }

    /// Checks linearizability, and then liveness.
    pub fn finish(&mut self) -> Result<(), Violation> {
        self.judge.verdict()?;
        self.check_liveness()
    }

    /// As [`finish`](Self::finish), but leaves out violations that the plan does not report.
    pub fn check(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        world.reported(self.judge.verdict())?;
        world.reported(self.check_liveness())
    }

    fn check_liveness(&self) -> Result<(), Violation> {
        let (symptom, what) = match self.unread.first() {
            _ if !self.has_written => ("writes stuck", "No write succeeded".into()),
            Some(key) => ("reads stuck", format!("No read of k{key} succeeded")),
            None => return Ok(()),
        };
        Err(Violation::new(LIVENESS.0, symptom, format!("{what} after the faults had stopped.")))
    }

    /// Adds `ops_ok`, `writes_acked` and `ops_unanswered`.
    pub fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        stats.insert("ops_ok".into(), self.answered);
        stats.insert("writes_acked".into(), self.written);
        stats.insert("ops_unanswered".into(), self.unanswered);
    }

    /// A request or a reply in words, unless the clients are [`speaking`](Self::speaking) otherwise.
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
        let key = arrival.dice.clone().skewed(self.keys, self.key_skew);
        let op = match arrival.operation {
            0 => Op::Read { key },
            1 => Op::Write { key, value: self.fresh_value() },
            _ => Op::Swap { key, expected: self.seen[key as usize], value: self.fresh_value() },
        };
        self.begin(clients, arrival.client, op, false);
    }

    /// These do not come from the plan, since a shrunk one may have no load left. The write goes to
    /// a key of its own, where it cannot cover up a lost one.
    fn audit(&mut self, clients: &mut dyn Clients) {
        let write = Op::Write { key: self.keys, value: self.fresh_value() };
        let reads = self.unread.iter().map(|&key| Op::Read { key });
        let ops: Vec<Op> = (!self.has_written).then_some(write).into_iter().chain(reads).collect();
        if !ops.is_empty() {
            clients.set_timer(0, AUDIT_PERIOD);
        }
        ops.into_iter().for_each(|op| self.begin(clients, 0, op, true));
    }

    /// One more than the next request's ID.
    fn fresh_value(&self) -> Value {
        self.judge.calls() + 1
    }

    fn begin(&mut self, clients: &mut dyn Clients, client: u32, op: Op, is_audit: bool) {
        let request = Request { id: self.judge.call(clients, client, op), op };
        let first = NodeId((client % u32::from(self.nodes)) as u8);
        let node = self.contacts.get(&client).copied().unwrap_or(first);
        self.send(clients, Attempt { client, node, request, refusals: 0, is_audit });
    }

    fn send(&mut self, clients: &mut dyn Clients, attempt: Attempt) {
        let request = (self.encode)(&attempt.request);
        self.calls.call(clients, attempt.client, attempt.node, &request, attempt);
    }

    fn conclude(&mut self, clients: &mut dyn Clients, attempt: Attempt, reply: Option<Reply>) {
        let Attempt { client, node, request: Request { id, op }, refusals, is_audit } = attempt;
        let next = NodeId((node.0 + 1) % self.nodes);
        match reply {
            Some(Reply::Done(output)) => {
                self.judge.end(clients, id, node, Some(output));
                self.contacts.insert(client, node);
                self.note_success(op, output, is_audit);
            }
            Some(Reply::Refused { leader }) if refusals + 1 < self.nodes => {
                let node = leader.unwrap_or(next);
                self.send(clients, Attempt { node, refusals: refusals + 1, ..attempt });
            }
            Some(Reply::Refused { .. }) => self.judge.end(clients, id, node, None),
            None => {
                self.unanswered += 1;
                // Not if it has already found a better node since this request left.
                if self.contacts.get(&client).is_none_or(|&contact| contact == node) {
                    self.contacts.insert(client, next);
                }
            }
        }
    }

    fn note_success(&mut self, op: Op, output: Value, is_audit: bool) {
        let is_read = matches!(op, Op::Read { .. });
        self.answered += 1;
        self.written += u64::from(!is_read && op.leaves(output) != output);
        if let Some(seen) = self.seen.get_mut(op.key() as usize) {
            *seen = op.leaves(output);
        }
        if is_audit {
            self.has_written |= !is_read;
            self.unread.remove(&op.key());
        }
    }
}
