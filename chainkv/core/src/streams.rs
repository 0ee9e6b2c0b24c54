//! Messages between a backup and the running nodes. They travel on connections that the backup
//! opens, each after its length, since a backup cannot listen at its node's address.

use crate::NODES;
use crate::chain::all_nodes;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use reprise_host::{ConnId, Host, NodeId};

/// Messages for a connection that is this far behind are lost, as they would be between nodes.
const UNSENT_BYTES_MAX: usize = 16 << 20;
const MESSAGE_BYTES_MAX: usize = 64 << 20;

/// The nodes, and then as many backups.
pub(crate) const PARTIES: usize = 2 * NODES;

/// The number by which nodes know a backup of `node`, so that they never take it for that node.
pub(crate) fn backup_of(node: NodeId) -> NodeId {
    NodeId(node.0 + NODES as u8)
}

#[derive(Default)]
pub(crate) struct Streams {
    open: BTreeMap<NodeId, Stream>,
    /// Whether this is the backup's side, which sends in no other way.
    is_backup: bool,
    /// How many times one has been opened or heard.
    events: u64,
}

struct Stream {
    conn: ConnId,
    /// The beginning of a message.
    input: Vec<u8>,
    /// The number of its latest event.
    heard: u64,
}

impl Streams {
    pub(crate) fn of_backup() -> Streams {
        Streams { is_backup: true, ..Streams::default() }
    }

    /// Whether messages for `party` go by a stream, or not at all.
    pub(crate) fn carries(&self, party: NodeId) -> bool {
        self.is_backup || party.index() >= NODES
    }

    pub(crate) fn is_open(&self, party: NodeId) -> bool {
        self.open.contains_key(&party)
    }

    /// Who is at the other end, if the connection is one of these.
    pub(crate) fn party(&self, conn: ConnId) -> Option<NodeId> {
        self.open.iter().find(|(_, stream)| stream.conn == conn).map(|(&party, _)| party)
    }

    /// The number for a new connection of a backup of `node`. An older one may be that of another
    /// backup, so it is replaced only if no number is free, and no other has been silent for longer.
    pub(crate) fn number_for(&self, node: NodeId) -> NodeId {
        let numbers = [node].into_iter().chain(all_nodes()).map(backup_of);
        let heard = |party: &NodeId| self.open.get(party).map(|stream| stream.heard);
        numbers.min_by_key(heard).expect("there are some")
    }

    /// A party uses only its newest connection. The end of an older one may never be reported.
    pub(crate) fn opened(&mut self, host: &mut dyn Host, party: NodeId, conn: ConnId) {
        self.events += 1;
        let stream = Stream { conn, input: Vec::new(), heard: self.events };
        if let Some(older) = self.open.insert(party, stream) {
            host.close(older.conn);
        }
    }

    pub(crate) fn closed(&mut self, party: NodeId) {
        self.open.remove(&party);
    }

    pub(crate) fn send(&self, host: &mut dyn Host, party: NodeId, message: &[u8]) {
        let Some(&Stream { conn, .. }) = self.open.get(&party) else { return };
        if host.unsent(conn) < UNSENT_BYTES_MAX {
            host.write(conn, &(message.len() as u32).to_le_bytes());
            host.write(conn, message);
        }
    }

    /// Gives the messages that these bytes complete.
    pub(crate) fn received(&mut self, party: NodeId, bytes: &[u8]) -> Vec<Vec<u8>> {
        let Stream { input, heard, .. } = self.open.get_mut(&party).expect("it was looked up");
        self.events += 1;
        *heard = self.events;
        input.extend_from_slice(bytes);
        let (mut messages, mut rest) = (Vec::new(), &input[..]);
        while let Some((length, after)) = rest.split_first_chunk() {
            // A false length costs no more memory than this, and the checksum then fails.
            let length = (u32::from_le_bytes(*length) as usize).min(MESSAGE_BYTES_MAX);
            let Some((message, after)) = after.split_at_checked(length) else { break };
            messages.push(message.into());
            rest = after;
        }
        input.drain(..input.len() - rest.len());
        messages
    }
}
