//! A client's end of a connection: it may stop reading, stop sending, or leave.

use super::{Connection, Direction};
use crate::digest::hash_bytes;
use crate::world::{Due, Flow, QueuedEvent, World};
use reprise_host::NodeId;

/// What was already on its way when a client stopped reading.
#[derive(Default)]
pub(super) struct Inbox {
    is_read: bool,
    bytes: Vec<u8>,
    has_ended: bool,
}

impl Connection {
    pub(super) fn client_reads(&self) -> bool {
        self.inbox.as_ref().is_none_or(|inbox| inbox.is_read)
    }
}

impl World<'_> {
    pub fn close_by_client(&mut self, conn: u32) {
        self.connection(conn).client_listens = false;
        self.drop_output(conn);
        self.signal(conn, Direction::ToNode, Flow::Close);
    }

    pub fn half_close(&mut self, conn: u32) {
        if !std::mem::replace(&mut self.connection(conn).is_half_closed, true) {
            self.signal(conn, Direction::ToNode, Flow::Close);
        }
    }

    pub fn is_half_closed(&mut self, conn: u32) -> bool {
        self.connection(conn).is_half_closed
    }

    /// What the client has written beyond what the two kernels hold.
    pub fn unsent_by_client(&mut self, conn: u32) -> usize {
        self.connection(conn).unread.saturating_sub(self.sim_settings.tcp_buffer_bytes)
    }

    pub fn set_client_reading(&mut self, conn: u32, reading: bool) {
        let connection = self.connection(conn);
        if connection.client_reads() != reading {
            connection.inbox.get_or_insert_default().is_read = reading;
            self.remind_client(conn);
            self.reschedule_output(conn);
        }
    }

    fn remind_client(&mut self, conn: u32) {
        let client = self.connection(conn).client;
        self.schedule(self.now, Due::Downstream { client, conn, flow: Flow::Backlog });
    }

    /// What the client is to be told now, if anything, and by which node. The bytes are `queued`'s.
    #[inline]
    pub fn reaches_client(
        &mut self,
        conn: u32,
        mut flow: Flow,
        queued: &mut QueuedEvent,
    ) -> Option<(NodeId, Flow)> {
        if self.connection(conn).inbox.is_some() {
            flow = self.pass_inbox(conn, flow, queued)?;
        } else if flow == Flow::Backlog {
            return None;
        }
        let connection = self.connection(conn);
        let told = connection.client_listens && (flow == Flow::Close || !connection.broken);
        connection.client_listens &= flow != Flow::Close;
        told.then_some((connection.node, flow))
    }

    fn pass_inbox(&mut self, conn: u32, flow: Flow, queued: &mut QueuedEvent) -> Option<Flow> {
        let slot = &mut self.connection(conn).inbox;
        let inbox = slot.as_mut()?;
        inbox.bytes.append(&mut queued.bytes);
        inbox.has_ended |= flow == Flow::Close;
        if !inbox.is_read {
            return None;
        }
        if inbox.bytes.is_empty() {
            return slot.take()?.has_ended.then_some(Flow::Close);
        }
        queued.bytes = std::mem::take(&mut inbox.bytes);
        queued.digest = hash_bytes(&queued.bytes);
        self.remind_client(conn);
        Some(Flow::Bytes)
    }
}
