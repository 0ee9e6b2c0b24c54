//! New connections, which wait in the kernel while their process takes none or has no descriptor.

use super::Server;
use crate::limits::Pool;
use crate::world::{Flow, Power, World};
use reprise_host::NodeId;

impl World<'_> {
    /// What the machine does with a new connection, whether or not the process is running. Says
    /// whether the process should hear of it.
    pub fn accept(&mut self, conn: u32) -> bool {
        let node = self.connection(conn).node;
        if self.connection(conn).server != Server::Unaware {
            // It has been waiting, and is offered to the process again.
            return true;
        }
        self.port(node).open.push(conn);
        let accepted = self.machine(node).is_serving();
        self.connection(conn).server = if accepted { Server::Accepted } else { Server::Gone };
        if !accepted && self.machine(node).power != Power::Off {
            self.reset_connections(node);
        }
        accepted
    }

    /// Gives a connection to its process if that can take it now, and returns whether it did.
    pub(super) fn admit(&mut self, conn: u32) -> bool {
        let node = self.connection(conn).node;
        let port = self.port(node);
        let (first, accepted) = (port.waiting.front().copied(), port.accepted);
        let is_admitted = !port.has_stopped_accepting
            && first.is_none_or(|first| first == conn)
            && self.allows_descriptor(node, Pool::Clients, accepted);
        let port = self.port(node);
        if !is_admitted {
            port.waiting.extend(Some(conn).filter(|_| first != Some(conn)));
            return false;
        }
        port.waiting.pop_front();
        port.accepted += 1;
        self.admit_next(node);
        let connection = self.connection(conn);
        connection.server = Server::Open;
        if connection.broken && connection.close_waits {
            self.remind_node(conn, Flow::Close);
        }
        self.set_reading(conn, true, self.now);
        true
    }

    pub fn admit_next(&mut self, node: NodeId) {
        if let Some(&conn) = self.port(node).waiting.front() {
            self.remind_node(conn, Flow::Open);
        }
    }

    pub fn set_accepting(&mut self, node: NodeId, is_accepting: bool) {
        self.port(node).has_stopped_accepting = !is_accepting;
        if is_accepting {
            self.admit_next(node);
        }
    }
}
