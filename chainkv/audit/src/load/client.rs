//! One client of one node. It never repeats a command, and writes down each.

use crate::record::{Clock, Mode, Operation};
use crate::resp::{Connection, words};
use std::net::SocketAddr;
use std::time::Duration;

pub struct Client {
    pub number: usize,
    pub node: usize,
    pub address: SocketAddr,
    pub clock: Clock,
    /// How long it waits for a reply before it gives up on the connection.
    pub patience: Duration,
    pub connection: Option<Connection>,
}

impl Client {
    /// Whether it has a connection, or could make one.
    pub fn connect(&mut self) -> bool {
        if self.connection.is_none() {
            self.connection = Connection::open(self.address, self.patience).ok();
        }
        self.connection.is_some()
    }

    /// Sends commands as one pipeline, and waits for their replies.
    pub fn exchange(&mut self, mode: Mode, commands: &[String]) -> Vec<Operation> {
        // The mode goes along, so that even a paused node can be sent a read in any mode.
        let mut pipeline = vec![words(&format!("READMODE {mode:?}"))];
        pipeline.extend(commands.iter().map(|line| words(line)));
        let sent = self.clock.micros();
        self.connection.take_if(|it| it.send(&pipeline).and_then(|()| it.receive()).is_err());
        let (client, node) = (self.number, self.node);
        let finish = |words| {
            let reply = self.connection.as_mut().and_then(|it| it.receive().ok());
            self.connection.take_if(|_| reply.is_none());
            Operation { client, node, mode, words, sent, ended: self.clock.micros(), reply }
        };
        pipeline.into_iter().skip(1).map(finish).collect()
    }
}
