//! Connections that carry one whole pipeline at a time, and may read nothing until it is sent.

use super::Connections;
use crate::checks::may_silence;
use crate::record::Record;
use crate::workload::SENDING;
use reprise::{Clients, ConnId, Span};

const POLL_EVERY: Span = Span::millis(100);
/// After this long, redis-py sends a pipeline again.
const PATIENCE: Span = Span::secs(5);

pub(super) struct Pipeline {
    /// Whether it stood still until its client gave in, and read.
    pub was_deadlocked: bool,
    pub reads_at_once: bool,
    pub sending: Option<Sending>,
}

/// A pipeline whose client has yet to read.
pub(super) struct Sending {
    reads_after: Span,
    /// The bytes that were unsent and the commands that had taken effect, and since when.
    progress: (usize, usize),
    progress_at: Span,
}

impl Connections {
    /// Sends the commands that have been added. See [`reprise::plan::Shape::reads_after`].
    pub fn send_pipeline(
        &mut self,
        clients: &mut dyn Clients,
        conn: ConnId,
        reads_after: Option<Span>,
    ) {
        self.flush(clients, conn);
        let client = self.connection(conn).lane.client;
        let sending = reads_after.map(|reads_after| {
            clients.set_reading(conn, false);
            if self.sending.is_empty() {
                clients.set_timer(SENDING, POLL_EVERY);
            }
            self.sending.push(conn);
            self.late_readers.insert(client);
            Sending { reads_after, progress: (0, 0), progress_at: clients.now() }
        });
        self.connection(conn).pipeline =
            Some(Pipeline { was_deadlocked: false, reads_at_once: sending.is_none(), sending });
    }

    /// Whether this client reads nothing while it sends.
    pub fn reads_late(&self, client: u32) -> bool {
        self.late_readers.contains(&client)
    }

    /// Lets each client read that has sent all its pipeline, and has waited as long as it meant to.
    pub fn poll_sending(&mut self, clients: &mut dyn Clients, record: &Record) {
        let now = clients.now();
        let patience =
            PATIENCE.max(self.pace.timeout + Span::secs(1)) + self.pace.network_worst * 2;
        self.sending.retain(|&conn| {
            let Some(connection) = &mut self.open[conn.0 as usize] else { return false };
            let Some(Pipeline { was_deadlocked, sending: Some(sending), .. }) =
                &mut connection.pipeline
            else {
                return false;
            };
            let commands = record.commands(conn)[connection.answered..].iter().flatten();
            let progress = match clients.unsent(conn) {
                0 => (0, 0),
                unsent => {
                    (unsent, commands.filter(|&&op| record.details(op).hint.is_some()).count())
                }
            };
            if progress != sending.progress {
                (sending.progress, sending.progress_at) = (progress, now);
            }
            let (is_blocked, since) = (progress.0 > 0, sending.progress_at);
            if now < since + if is_blocked { patience } else { sending.reads_after } {
                return true;
            }
            *was_deadlocked = is_blocked && !may_silence(clients, connection.node, since);
            connection.pipeline.iter_mut().for_each(|it| it.sending = None);
            connection.hear(now);
            clients.set_reading(conn, true);
            false
        });
        if !self.sending.is_empty() {
            clients.set_timer(SENDING, POLL_EVERY);
        }
    }

    /// Gives up on unfinished pipelines, since the load stops with the faults.
    pub fn abandon_pipelines(&mut self, clients: &mut dyn Clients, record: &mut Record) {
        for conn in self.in_use() {
            let connection = self.connection(conn);
            if connection.pipeline.is_some() && connection.answered < record.commands(conn).len() {
                self.abandon(clients, record, conn);
            }
        }
    }
}
