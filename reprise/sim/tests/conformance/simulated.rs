//! Plays a script in the simulator, on links with no limit and on links as fast as loopback.

use crate::node::ScriptedNode;
use crate::script::{NODES, Script, Step, mismatch};
use reprise::{ClientEvent, Clients, Inspector, Setup, Spec, System};
use reprise_host::{ConnId, Host, NodeId, Span};
use reprise_plan::{Plan, PlanError, Violation};
use std::cell::RefCell;

const PLAN: &str = r#"{
    "luck": "0", "calm_at": "100s", "calm_for": "0s",
    "faults": [{ "at": "0s", "lasts": "100s", "target": "all",
                 "do": { "throttle": { "bytes_per_second": 1000000000 } } }],
    "workload": { "clients": 1, "mix": { "none": 1 }, "keys": 1, "key_skew": 1, "rate": 0,
                  "value_bytes_min": 1, "value_bytes_max": 1 }
}"#;

/// Longer than the simulator takes to restart a node.
const RESTART: Span = Span::secs(20);

thread_local! {
    /// The simulator makes its system from a plan, in which a script has no place.
    static SCRIPT: RefCell<Script> = RefCell::default();
}

pub fn play(script: &Script) {
    for luck in 0..6 {
        SCRIPT.set(script.clone());
        let mut plan = Plan::from_json(&PLAN.replace(r#""0""#, &format!(r#""{luck}""#))).unwrap();
        plan.faults.retain(|_| luck >= 3 || script.needs_links_that_fill);
        let outcome = reprise::run::<Player>(&plan, &mut ()).unwrap();
        assert!(outcome.violation.is_none(), "{:?}", outcome.violation);
    }
}

#[derive(Default)]
struct Connection {
    received: Vec<u8>,
    ended: bool,
}

struct Player {
    steps: Vec<Step>,
    next: usize,
    waiting: bool,
    /// The simulator numbers connections as scripts do.
    connections: Vec<Connection>,
}

impl Player {
    /// Returns whether the step is done.
    fn try_step(&mut self, clients: &mut dyn Clients) -> bool {
        match &self.steps[self.next] {
            Step::Connect(node) => {
                assert_eq!(clients.connect(0, *node), ConnId(self.connections.len() as u64));
                self.connections.push(Connection::default());
            }
            Step::Send(conn, bytes) => clients.write(ConnId(conn.0 as u64), bytes),
            Step::Close(conn) => clients.close(ConnId(conn.0 as u64)),
            Step::HalfClose(conn) => clients.shut_down(ConnId(conn.0 as u64)),
            Step::StopReading(conn) => clients.set_reading(ConnId(conn.0 as u64), false),
            Step::Expect(conn, bytes) => {
                clients.set_reading(ConnId(conn.0 as u64), true);
                let Connection { received, ended } = &mut self.connections[conn.0];
                if received.len() < bytes.len() && !*ended {
                    return false;
                }
                assert!(received.starts_with(bytes), "{}", mismatch(self.next, bytes, received));
                received.drain(..bytes.len());
            }
            Step::ExpectEnd(conn) => {
                let Connection { received, ended } = &self.connections[conn.0];
                assert!(received.is_empty(), "{}", mismatch(self.next, b"", received));
                return *ended;
            }
            Step::Wait(span) => self.wait(clients, *span),
            Step::Restart(_) => self.wait(clients, RESTART),
        }
        true
    }

    fn wait(&mut self, clients: &mut dyn Clients, span: Span) {
        self.waiting = true;
        clients.set_timer(0, span);
    }
}

impl System for Player {
    type Node = ScriptedNode;

    fn spec() -> Spec {
        Spec { name: "conformance", nodes: NODES, operations: &["none"], ..Spec::default() }
    }

    fn new(_setup: &Setup<'_>) -> Result<Player, PlanError> {
        Ok(Player { steps: SCRIPT.take().steps, next: 0, waiting: false, connections: Vec::new() })
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<ScriptedNode> + 'static {
        |_, _| Some(ScriptedNode::default())
    }

    fn drive(
        &mut self,
        clients: &mut dyn Clients,
        event: ClientEvent<'_>,
    ) -> Result<(), Violation> {
        match event {
            ClientEvent::Start => self.wait(clients, RESTART),
            ClientEvent::Timer(_) => self.waiting = false,
            ClientEvent::Received { conn, bytes } => {
                self.connections[conn.0 as usize].received.extend(bytes);
            }
            ClientEvent::Closed(conn) => self.connections[conn.0 as usize].ended = true,
            ClientEvent::Arrival(_) | ClientEvent::Calm => return Ok(()),
        }
        while !self.waiting && self.next < self.steps.len() && self.try_step(clients) {
            self.next += 1;
        }
        Ok(())
    }

    fn finish(&mut self, _world: &dyn Inspector) -> Result<(), Violation> {
        assert!(self.next == self.steps.len(), "step {} never finished", self.next);
        Ok(())
    }
}
