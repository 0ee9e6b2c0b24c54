//! The clients, and what they are promised.

use crate::mistakes::{self, Mistake};
use crate::node::{Counter, NODES};
use reprise::{
    Calls, ClientEvent, Clients, Host, Inspector, NodeId, PlanError, Setting, Setup, Span, Spec,
    System, Violation, decode, encode,
};
use std::collections::BTreeMap;

pub struct Tickets {
    calls: Calls<NodeId, u64>,
    /// The event in which each ticket arrived.
    given: BTreeMap<u64, u64>,
    mistake: Mistake,
}

impl Tickets {
    fn receive(&mut self, node: NodeId, ticket: u64, event: u64) -> Result<(), Violation> {
        let summary = format!("{node} handed out ticket {ticket}.");
        if ticket % u64::from(NODES) != u64::from(node.0) {
            return Err(Violation::new("ownership", "another node's ticket", summary));
        }
        match self.given.insert(ticket, event) {
            None => Ok(()),
            Some(first) => Err(Violation {
                events: vec![first, event],
                ..Violation::new("unique", "repeated ticket", summary)
            }),
        }
    }
}

impl System for Tickets {
    type Node = Counter;

    fn spec() -> Spec {
        let switch = |name: &&str| Setting { name: (*name).into(), default: 0, min: 0, max: 1 };
        Spec {
            name: "tickets",
            nodes: NODES,
            operations: &["take"],
            properties: &[
                ("unique", "No ticket is handed out twice."),
                ("ownership", "A node hands out only its own tickets."),
            ],
            settings: mistakes::ALL.iter().chain(mistakes::PLACES).map(switch).collect(),
            reference_profile: include_str!("../reference.toml"),
            ..Spec::default()
        }
    }

    fn new(setup: &Setup<'_>) -> Result<Tickets, PlanError> {
        let mistake = Mistake::of(setup);
        mistake.at("in_setup", 0);
        Ok(Tickets {
            calls: Calls::new(Span::millis(500), |bytes| decode(bytes)),
            given: BTreeMap::new(),
            mistake,
        })
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Counter> + 'static {
        let mistake = self.mistake;
        move |id, host| Some(Counter::boot(id, mistake, host))
    }

    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent) -> Result<(), Violation> {
        if let ClientEvent::Arrival(arrival) = event {
            let node = NodeId(clients.rng(arrival.client).below(NODES.into()) as u8);
            self.calls.call(clients, arrival.client, node, &encode(&0u8), node);
        } else if let Some((node, Some(ticket))) = self.calls.handle(clients, &event) {
            self.receive(node, ticket, clients.event_number())?;
        }
        Ok(())
    }

    fn finish(&mut self, _: &dyn Inspector) -> Result<(), Violation> {
        self.mistake.at("in_finish", 0);
        Ok(())
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        stats.insert("tickets".into(), self.given.len() as u64);
        stats.insert("scrap".into(), self.mistake.at("in_stats", 0));
    }

    fn describe_node(counter: &Counter) -> String {
        format!("next: {}\nscrap: {}", counter.next, counter.mistake.at("in_state", 0))
    }
}
