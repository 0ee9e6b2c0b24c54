//! The clients, and the checks on what they are told.

use crate::node::{NODES, Request, Server};
use reprise::{
    Calls, ClientEvent, Clients, Host, Inspector, NodeId, PlanError, Setup, Span, Spec, System,
    Violation, decode, encode,
};
use std::collections::BTreeMap;

const TIMEOUT: Span = Span::millis(500);

/// One of these lives for one run.
pub struct Service {
    /// Each call is tagged with the node that it went to.
    calls: Calls<NodeId, u64>,
    /// Who handed out each ID, and in which event it arrived.
    given: BTreeMap<u64, (NodeId, u64)>,
    /// Whether faults have stopped, and no ID has been handed out since.
    is_stuck: bool,
}

impl Service {
    fn ask(&mut self, clients: &mut dyn Clients, client: u32) {
        // All luck comes from the simulator, so that a run can be repeated.
        let node = NodeId(clients.rng(client).below(NODES.into()) as u8);
        let request = encode(&Request::Next);
        self.calls.call(clients, client, node, &request, node);
    }

    fn receive(&mut self, node: NodeId, id: u64, event: u64) -> Result<(), Violation> {
        self.is_stuck = false;
        let Some((first, first_event)) = self.given.insert(id, (node, event)) else {
            return Ok(());
        };
        let summary = format!("{first} handed out ID {id}, and then so did {node}.");
        // An explanation follows the causes of these events back.
        let events = vec![first_event, event];
        Err(Violation {
            events,
            ..Violation::new("unique", "repeated ID", summary)
        })
    }
}

impl System for Service {
    type Node = Server;

    fn spec() -> Spec {
        Spec {
            name: env!("CARGO_PKG_NAME"),
            nodes: NODES,
            operations: &["next"],
            properties: &[
                ("unique", "No ID is handed out twice."),
                ("liveness", "Once faults stop, a client gets an ID."),
            ],
            reference_profile: include_str!("../reference.toml"),
            ..Spec::default()
        }
    }

    fn new(_: &Setup<'_>) -> Result<Service, PlanError> {
        let calls = Calls::new(TIMEOUT, |bytes| decode(bytes));
        Ok(Service {
            calls,
            given: BTreeMap::new(),
            is_stuck: false,
        })
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Server> + 'static {
        |id, host| Some(Server::boot(id, host))
    }

    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent) -> Result<(), Violation> {
        self.is_stuck |= matches!(event, ClientEvent::Calm);
        match event {
            ClientEvent::Arrival(arrival) => self.ask(clients, arrival.client),
            // Shrinking removes arrivals, so the check of liveness makes its own requests.
            ClientEvent::Calm | ClientEvent::Timer(0) if self.is_stuck => {
                self.ask(clients, 0);
                clients.set_timer(0, Span::millis(100));
            }
            // A call that breaks or times out has no reply, which is allowed.
            _ => {
                if let Some((node, Some(id))) = self.calls.handle(clients, &event) {
                    self.receive(node, id, clients.event_number())?;
                }
            }
        }
        Ok(())
    }

    fn finish(&mut self, _: &dyn Inspector) -> Result<(), Violation> {
        if self.is_stuck {
            let summary = "No ID was handed out after the faults had stopped.";
            return Err(Violation::new("liveness", "stuck", summary));
        }
        Ok(())
    }

    // The rest is optional, and only makes reports easier to read.

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        stats.insert("ids".into(), self.given.len() as u64);
    }

    fn describe_node(server: &Server) -> String {
        format!("highest: {}", server.highest)
    }

    fn describe_stream(bytes: &[u8]) -> String {
        match (decode::<Request>(bytes), decode::<u64>(bytes)) {
            (Some(request), _) => format!("{request:?}"),
            (_, Some(id)) => format!("ID {id}"),
            _ => "part of a frame".into(),
        }
    }
}
