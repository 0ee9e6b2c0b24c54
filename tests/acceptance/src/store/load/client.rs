//! One client of one node. It never repeats a command, and writes down each.

use crate::store::record::{Clock, Mode, Operation, Reply};
use crate::support::redis::{Connection, words};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

pub struct Client {
    pub number: usize,
    pub node: usize,
    pub address: SocketAddr,
    pub clock: Clock,
    /// How long it waits for a reply before it gives up on the connection.
    pub timeout: Duration,
    pub connection: Option<Connection>,
    pub session: Session,
}

/// What the replies so far say of the connection.
pub struct Session {
    mode: Mode,
    /// Only after `UNKNOWN` may `READMODE` wait for a chain, and fail.
    is_in_doubt: bool,
}

impl Session {
    pub const NEW: Session = Session { mode: Mode::Auto, is_in_doubt: false };
}

fn has_code(reply: &Option<Reply>, code: &str) -> bool {
    matches!(reply, Some(Reply::Error(text)) if text.starts_with(code))
}

impl Client {
    /// Whether it has a connection, or could make one.
    pub fn connect(&mut self) -> bool {
        if self.connection.is_none() {
            self.connection = Connection::open(self.address, self.timeout).ok();
            self.session = Session::NEW;
        }
        self.connection.is_some()
    }

    /// Sends commands as one pipeline, and waits for their replies.
    pub fn exchange(&mut self, mode: Mode, commands: &[String]) -> Vec<Operation> {
        // The mode goes along, so that even a paused node can be sent a read in any mode.
        let mut pipeline = vec![words(&format!("READMODE {mode:?}"))];
        pipeline.extend(commands.iter().flat_map(|line| requests(line)));
        let sent = self.clock.micros();
        let ask = |it: &mut Connection| it.send(&pipeline).and_then(|()| it.receive()).ok();
        let answer = self.connection.as_mut().and_then(ask);
        self.connection.take_if(|_| answer.is_none());
        if !(self.session.is_in_doubt && has_code(&answer, "UNAVAILABLE")) {
            self.session = Session { mode, is_in_doubt: false };
        }
        let (client, node, mode) = (self.number, self.node, self.session.mode);
        let finish = |line: &String| {
            let reply = self.connection.as_mut().and_then(|it| receive(it, line).ok());
            self.connection.take_if(|_| reply.is_none());
            self.session.is_in_doubt |= has_code(&reply, "UNKNOWN");
            let (words, ended) = (words(line), self.clock.micros());
            Operation { client, node, mode, words, sent, ended, reply }
        };
        commands.iter().map(finish).collect()
    }
}

/// What is sent for a command or a transaction.
fn requests(line: &str) -> Vec<Vec<String>> {
    match line.strip_prefix("MULTI ") {
        Some(body) => {
            ["MULTI"].into_iter().chain(body.split(" ; ")).chain(["EXEC"]).map(words).collect()
        }
        None => vec![words(line)],
    }
}

/// A transaction's reply is that of `EXEC`. Any surprise before it becomes an error for the checks.
fn receive(connection: &mut Connection, line: &str) -> io::Result<Reply> {
    let mut surprise = None;
    for nth in 0..requests(line).len() - 1 {
        let reply = connection.receive()?;
        if reply != Reply::Status(if nth == 0 { "OK" } else { "QUEUED" }.into()) {
            surprise = Some(Reply::Error(format!("GARBLED before EXEC: {reply:?}")));
        }
    }
    connection.receive().map(|last| surprise.unwrap_or(last))
}
