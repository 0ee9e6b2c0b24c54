//! The dispenser's clients and checks.

use crate::bugs::Bugs;
use crate::defects::Defects;
use crate::message::Message;
use crate::node::{Dispenser, LEADER, NODES, PEEK, TAKE};
use reprise::plan::{PlanError, Setting, Violation};
use reprise::{
    ClientEvent, Clients, ConnId, Host, Inspector, NodeId, Setup, Span, Spec, System, TimerId,
};
use std::collections::BTreeMap;

const REQUESTS: [u8; 2] = [TAKE, PEEK];
const CALM_RETRY: Span = Span::millis(250);

pub struct Testbed {
    bugs: Bugs,
    defects: Defects,
    /// Each request has a connection of its own.
    open: BTreeMap<ConnId, Request>,
    /// Every ticket handed out, with the event in which it arrived.
    tickets: BTreeMap<u32, u64>,
    answered: u64,
    is_calm: bool,
    has_recovered: bool,
}

struct Request {
    kind: u8,
    node: NodeId,
    /// The highest ticket that had been handed out when it was sent, and the event of that.
    floor: Option<(u32, u64)>,
    sent_in_calm: bool,
    answer: Vec<u8>,
}

impl Testbed {
    fn send(&mut self, clients: &mut dyn Clients, client: u32, node: NodeId, kind: u8) {
        let conn = clients.connect(client, node);
        clients.write(conn, &[kind]);
        let floor = self.tickets.last_key_value().map(|(&ticket, &event)| (ticket, event));
        let request = Request { kind, node, floor, sent_in_calm: self.is_calm, answer: Vec::new() };
        self.open.insert(conn, request);
    }

    fn check(&mut self, request: Request, ticket: u32, event: u64) -> Result<(), Violation> {
        self.answered += 1;
        let node = request.node;
        let broken = |property, symptom, summary: String, (earlier, then): (u32, u64)| Violation {
            evidence: vec![
                format!("event {then}: a client took ticket {earlier}"),
                format!("event {event}: {node} answered {ticket}"),
            ],
            nodes: vec![node],
            events: vec![then, event],
            ..Violation::new(property, symptom, summary)
        };
        if request.kind == TAKE {
            self.has_recovered |= request.sent_in_calm;
            if let Some(then) = self.tickets.insert(ticket, event) {
                let summary = format!("Ticket {ticket} was handed out twice.");
                return Err(broken("unique_tickets", "repeated ticket", summary, (ticket, then)));
            }
        } else if let Some(floor) = request.floor.filter(|&(floor, _)| ticket < floor) {
            let summary = format!("{node} showed ticket {ticket} after {} was taken.", floor.0);
            return Err(broken("fresh_reads", "stale peek", summary, floor));
        }
        Ok(())
    }
}

impl System for Testbed {
    type Node = Dispenser;

    const RENAMED: &'static [(&'static str, &'static str)] =
        &[("mishap_needs_restart", "defect_needs_restart")];

    fn spec() -> Spec {
        let switch = |name: &str| Setting { name: name.into(), default: 0, min: 0, max: 1 };
        Spec {
            name: "testbed",
            nodes: NODES,
            roles: &["leader", "follower"],
            message_kinds: Message::KINDS,
            operations: &["take", "peek"],
            properties: &[
                ("unique_tickets", "No ticket is handed out twice."),
                ("fresh_reads", "A peek shows every ticket that was taken before it began."),
                ("liveness", "Tickets can be taken once faults stop."),
            ],
            settings: Bugs::SETTINGS.into_iter().chain(Defects::settings()).map(switch).collect(),
            reference_profile: include_str!("reference.toml"),
        }
    }

    fn new(setup: &Setup<'_>) -> Result<Testbed, PlanError> {
        Ok(Testbed {
            bugs: Bugs::new(setup.settings),
            defects: Defects::new(setup.settings),
            open: BTreeMap::new(),
            tickets: BTreeMap::new(),
            answered: 0,
            is_calm: false,
            has_recovered: false,
        })
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Dispenser> + 'static {
        let (bugs, defects) = (self.bugs, self.defects);
        move |id, host| Dispenser::boot(id, host, bugs, defects)
    }

    fn drive(
        &mut self,
        clients: &mut dyn Clients,
        event: ClientEvent<'_>,
    ) -> Result<(), Violation> {
        match event {
            ClientEvent::Start => {}
            ClientEvent::Arrival(mut arrival) => {
                let kind = REQUESTS[arrival.operation];
                let anyone = NodeId(arrival.rng.below(NODES.into()) as u8);
                self.send(
                    clients,
                    arrival.client,
                    if kind == TAKE { LEADER } else { anyone },
                    kind,
                );
            }
            ClientEvent::Received { conn, bytes } => {
                let Some(mut request) = self.open.remove(&conn) else { return Ok(()) };
                request.answer.extend_from_slice(bytes);
                if let Some(&answer) = request.answer.first_chunk() {
                    clients.close(conn);
                    return self.check(request, u32::from_le_bytes(answer), clients.event_number());
                }
                self.open.insert(conn, request);
            }
            ClientEvent::Closed(conn) => drop(self.open.remove(&conn)),
            // The check sends its own requests, since a shrunk plan may have no load left.
            ClientEvent::Calm | ClientEvent::Timer(_) => {
                self.is_calm = true;
                if !self.has_recovered {
                    self.send(clients, 0, LEADER, TAKE);
                    clients.set_timer(0, CALM_RETRY);
                }
            }
        }
        Ok(())
    }

    fn finish(&mut self, _: &dyn Inspector) -> Result<(), Violation> {
        let summary = "No ticket could be taken after the faults had stopped.";
        let stuck =
            Violation { nodes: vec![LEADER], ..Violation::new("liveness", "stuck", summary) };
        if self.has_recovered { Ok(()) } else { Err(stuck) }
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        stats.insert("ops_ok".into(), self.answered);
        stats.insert("writes_acked".into(), self.tickets.len() as u64);
    }

    fn has_role(node: &Dispenser, role: &str) -> bool {
        (node.id == LEADER) == (role == "leader")
    }

    fn message_kind(bytes: &[u8]) -> Option<usize> {
        Message::decode(bytes).map(Message::kind)
    }

    fn describe_message(bytes: &[u8]) -> String {
        match Message::decode(bytes) {
            Some(message) => format!("{message:?}"),
            None => bytes[..bytes.len().min(32)].escape_ascii().to_string(),
        }
    }

    fn describe_stream(bytes: &[u8]) -> String {
        match *bytes {
            [TAKE] => "take".into(),
            [PEEK] => "peek".into(),
            [a, b, c, d] => format!("ticket {}", u32::from_le_bytes([a, b, c, d])),
            _ => bytes.escape_ascii().to_string(),
        }
    }

    fn timer_name(_: TimerId) -> &'static str {
        "resend"
    }

    fn describe_node(node: &Dispenser) -> String {
        node.describe()
    }
}
