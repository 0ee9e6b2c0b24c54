//! Ten clients that follow a fixed script, and a check that all the work was done.

use crate::message::{Kind, Message, Streams};
use crate::node::{HEAD, Link, NODES, TAIL};
use reprise::plan::{PlanError, Violation};
use reprise::{
    ClientEvent, Clients, ConnId, Host, Inspector, NodeId, Observation, Rng, Setup, Span, Spec,
    System,
};
use std::collections::BTreeMap;

const CLIENTS: u32 = 10;
const REQUESTS_EACH: u64 = 6_000;
/// A client makes one request at some point of each.
const PERIOD_US: u64 = 100_000;
const KEYS: u64 = 1_000;
/// What every other simulator counts for this script.
const MESSAGES: u64 = 455_496;

#[derive(Default)]
pub struct ToyChain {
    clients: Vec<Client>,
    streams: Streams,
    replies: u64,
    messages: u64,
}

struct Client {
    /// Keyed by the client and not by the run's luck, so that the script never varies.
    script: Rng,
    to_head: ConnId,
    to_tail: ConnId,
    sent: u64,
}

impl Client {
    fn wait_for_turn(&mut self, clients: &mut dyn Clients, token: u64) {
        if self.sent < REQUESTS_EACH {
            let at = Span::micros(self.sent * PERIOD_US + 1 + self.script.below(PERIOD_US - 1));
            clients.set_timer(token, at.saturating_sub(clients.now()));
        }
    }

    fn request(&mut self, clients: &mut dyn Clients) {
        let key = self.script.below(KEYS << 8).pow(3) / (KEYS.pow(2) << 24);
        let (conn, kind, value) = match self.script.below(2) {
            0 => (self.to_head, Kind::Write, self.script.next_u64()),
            _ => (self.to_tail, Kind::Read, 0),
        };
        let request = Message { kind, reply_to: self.to_tail.0, request: self.sent, key, value };
        clients.write(conn, &request.encode());
        self.sent += 1;
    }
}

impl System for ToyChain {
    type Node = Link;

    fn spec() -> Spec {
        Spec {
            name: "toy-chain",
            nodes: NODES,
            operations: &["scripted"],
            properties: &[("complete", "Every request is answered, and every message arrives.")],
            reference_profile: include_str!("reference.toml"),
            ..Spec::default()
        }
    }

    fn new(_: &Setup<'_>) -> Result<ToyChain, PlanError> {
        Ok(ToyChain::default())
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Link> + 'static {
        |id, host| Some(Link::boot(id, host))
    }

    fn drive(
        &mut self,
        clients: &mut dyn Clients,
        event: ClientEvent<'_>,
    ) -> Result<(), Violation> {
        match event {
            ClientEvent::Start => {
                for number in 0..CLIENTS {
                    let mut client = Client {
                        script: Rng::new((u32::from(NODES) + number).into()),
                        to_head: clients.connect(number, HEAD),
                        to_tail: clients.connect(number, TAIL),
                        sent: 0,
                    };
                    client.wait_for_turn(clients, number.into());
                    self.clients.push(client);
                }
            }
            ClientEvent::Timer(number) => {
                let client = &mut self.clients[number as usize];
                client.request(clients);
                client.wait_for_turn(clients, number);
                self.messages += 1;
            }
            ClientEvent::Received { conn, bytes } => self.streams.feed(conn, bytes, |_| {
                self.replies += 1;
                self.messages += 1;
            }),
            ClientEvent::Arrival(_) | ClientEvent::Closed(_) | ClientEvent::Calm => {}
        }
        Ok(())
    }

    fn observe(&mut self, _: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        self.messages += u64::from(matches!(seen, Observation::Delivered { .. }));
        Ok(())
    }

    fn finish(&mut self, _: &dyn Inspector) -> Result<(), Violation> {
        if (self.replies, self.messages) == (u64::from(CLIENTS) * REQUESTS_EACH, MESSAGES) {
            return Ok(());
        }
        let summary = format!("{} replies and {} messages", self.replies, self.messages);
        Err(Violation::new("complete", "work left undone", summary))
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        stats.insert("ops_ok".into(), self.replies);
        stats.insert("messages_delivered".into(), self.messages);
    }
}
