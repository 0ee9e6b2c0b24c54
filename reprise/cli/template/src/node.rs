//! The service. It reaches the network, the disk and the clock only through `host`.

use crate::disk;
use reprise::{Event, Host, Inbox, Node, NodeId, encode, sometimes};
use serde::{Deserialize, Serialize};

pub const NODES: u8 = 1;

/// What a client sends. The reply is the ID.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request {
    Next,
}

pub struct Server {
    /// The highest ID that may have been handed out.
    pub highest: u64,
    inbox: Inbox,
}

impl Server {
    /// Starts a process, at first and after each crash. Only the disk is as it was.
    pub fn boot(_: NodeId, host: &mut dyn Host) -> Server {
        let highest = disk::load(&*host.disk()).unwrap_or_else(|error| {
            host.exit(format_args!("cannot load: {error}"));
            0
        });
        // A probe: a hunt reports it if it never fires, and aims faults at it.
        sometimes!(host, highest > 0, "boot.recovered");
        Server {
            highest,
            inbox: Inbox::default(),
        }
    }

    fn remember(&mut self, host: &mut dyn Host, id: u64) {
        self.highest = id;
        if let Err(error) = disk::save(&*host.disk(), id) {
            // Nothing that the handler does after this has any effect.
            host.exit(format_args!("cannot save: {error}"));
        }
    }
}

impl Node for Server {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Received { conn, bytes } => {
                for Request::Next in self.inbox.feed(conn, bytes).unwrap_or_default() {
                    let id = self.highest + 1;
                    self.remember(host, id);
                    tracing::info!(id, "handed out");
                    host.write(conn, &encode(&id));
                }
            }
            Event::Closed(conn) => self.inbox.forget(conn),
            _ => {}
        }
    }
}
