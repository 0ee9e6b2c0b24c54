//! Connections that carry one whole pipeline at a time. They may send it slowly, read nothing until it
//! is sent, or end their input behind it.

use super::Connections;
use crate::checks::may_silence;
use crate::record::Record;
use crate::workload::{SENDING, TRICKLE};
use reprise::plan::{Shape, Window};
use reprise::{Clients, ConnId, Span};

const POLL_EVERY: Span = Span::millis(100);
/// After this long, redis-py sends a pipeline again.
const PATIENCE: Span = Span::secs(5);
/// A slow sender never pauses for long, and fills its packets. A node may take any other for done.
const TRICKLE_EVERY: Span = Span::millis(40);
const TRICKLE_BYTES_MIN: usize = 16 << 10;

pub(super) struct Pipeline {
    /// When it stood still, if it did so until its client gave in and read.
    pub deadlock: Option<Window>,
    pub reads_at_once: bool,
    pub sending: Option<Sending>,
    pub half_closes: bool,
}

/// What a slow sender has yet to send, last part first.
pub(super) struct Trickle {
    conn: ConnId,
    parts: Vec<Vec<u8>>,
    half_closes: bool,
}

impl Trickle {
    /// The bytes that it has yet to send on this connection.
    pub(super) fn left_for(&self, conn: ConnId) -> usize {
        if self.conn == conn { self.parts.iter().map(Vec::len).sum() } else { 0 }
    }
}

/// A pipeline whose client has yet to read.
pub(super) struct Sending {
    reads_after: Span,
    /// The bytes that were unsent and the commands that had taken effect, and since when.
    progress: (usize, usize),
    progress_at: Span,
}

impl Connections {
    /// Sends the commands that have been added.
    pub fn send_pipeline(&mut self, clients: &mut dyn Clients, conn: ConnId, shape: Shape) {
        let client = self.connection(conn).lane.client;
        // Replies are promised only if the end of input closely follows the commands.
        let half_closes = shape.half_closes && !self.endings.may_split_pipelines;
        let steps = shape.sends_for.as_micros() / TRICKLE_EVERY.as_micros();
        let is_slow = steps > 1 && self.buffer.len() > TRICKLE_BYTES_MIN;
        if is_slow {
            let each = (self.buffer.len() / steps as usize).max(TRICKLE_BYTES_MIN);
            let parts = self.buffer.chunks(each).rev().map(Vec::from).collect();
            if self.trickles.is_empty() {
                clients.set_timer(TRICKLE, Span::ZERO);
            }
            self.trickles.push(Trickle { conn, parts, half_closes });
            self.late_readers.insert(client);
            self.note_sent(clients, conn);
        } else {
            self.flush(clients, conn);
            if half_closes {
                clients.shut_down(conn);
            }
        }
        let sending = shape.reads_after.map(|reads_after| {
            clients.set_reading(conn, false);
            if self.sending.is_empty() {
                clients.set_timer(SENDING, POLL_EVERY);
            }
            self.sending.push(conn);
            self.late_readers.insert(client);
            Sending { reads_after, progress: (0, 0), progress_at: clients.now() }
        });
        let reads_at_once = sending.is_none() && !is_slow;
        self.connection(conn).pipeline =
            Some(Pipeline { deadlock: None, reads_at_once, sending, half_closes });
    }

    /// Sends the next part of each slow sender's pipeline.
    pub fn trickle(&mut self, clients: &mut dyn Clients) {
        self.trickles.retain_mut(|Trickle { conn, parts, half_closes }| {
            let Some(part) = parts.pop().filter(|_| self.open[conn.0 as usize].is_some()) else {
                return false;
            };
            clients.write(*conn, &part);
            if parts.is_empty() && *half_closes {
                clients.shut_down(*conn);
            }
            true
        });
        if !self.trickles.is_empty() {
            clients.set_timer(TRICKLE, TRICKLE_EVERY);
        }
    }

    /// Whether this client delays its own replies, by how it reads or sends.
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
            let Some(Pipeline { deadlock, sending: Some(sending), .. }) = &mut connection.pipeline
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
            *deadlock = (is_blocked && !may_silence(clients, connection.node, since))
                .then_some(Window { from: since, until: now });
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
