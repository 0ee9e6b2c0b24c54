//! What clients do and must see, in a form that either host can play.

use reprise_host::{NodeId, Span};

/// The number of nodes in every script.
pub const NODES: u8 = 2;

/// Connections are numbered in the order of their making.
#[derive(Clone, Copy, Debug)]
pub struct Conn(pub usize);

#[derive(Clone, Debug)]
pub enum Step {
    Connect(NodeId),
    Send(Conn, Vec<u8>),
    /// The next bytes must be these.
    Expect(Conn, Vec<u8>),
    /// The connection must end, with no more bytes.
    ExpectEnd(Conn),
    Close(Conn),
    /// The client sends no more, but goes on reading.
    HalfClose(Conn),
    /// The client reads nothing until it next expects something.
    StopReading(Conn),
    Wait(Span),
    /// A node that has exited starts again.
    Restart(NodeId),
}

#[derive(Clone, Default)]
pub struct Script {
    pub steps: Vec<Step>,
    /// Real links always can. Simulated ones have no limit unless the plan sets one.
    pub needs_links_that_fill: bool,
    connections: usize,
}

impl Script {
    pub fn then(&mut self, step: Step) {
        self.steps.push(step);
    }

    pub fn connect(&mut self, node: u8) -> Conn {
        self.then(Step::Connect(NodeId(node)));
        self.connections += 1;
        Conn(self.connections - 1)
    }

    /// Makes a connection that hears of the node's events.
    pub fn listen(&mut self, node: u8) -> Conn {
        let conn = self.connect(node);
        self.tell(conn, "listen");
        conn
    }

    pub fn send(&mut self, conn: Conn, text: &str) {
        self.then(Step::Send(conn, text.into()));
    }

    pub fn hear(&mut self, conn: Conn, line: &str) {
        self.then(Step::Expect(conn, format!("{line}\n").into()));
    }

    pub fn ask(&mut self, conn: Conn, line: &str, answer: &str) {
        self.send(conn, &format!("{line}\n"));
        self.hear(conn, answer);
    }

    pub fn tell(&mut self, conn: Conn, line: &str) {
        self.ask(conn, line, "ok");
    }
}

/// Says how a step failed, without printing megabytes.
pub fn mismatch(step: usize, expected: &[u8], found: &[u8]) -> String {
    let start = |bytes: &[u8]| bytes[..bytes.len().min(100)].escape_ascii().to_string();
    format!("step {step}: expected `{}`, found `{}`", start(expected), start(found))
}
