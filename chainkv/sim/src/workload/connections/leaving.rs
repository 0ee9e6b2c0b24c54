//! Clients that hang up while a command waits, as when a request is cancelled or its process is killed.
//! Others give up only after seconds, by when the store has mostly dropped their commands itself.

use super::{Connections, Lane};
use crate::record::Record;
use reprise::{Clients, ConnId, Rng, Span};

/// Only some clients leave, so that the others still wait long enough to show an outage.
const ONE_CLIENT_IN: u32 = 3;
/// A client leaves up to this long after it has sent a command. Each order of magnitude is as likely.
const LEAVES_WITHIN: Span = Span::millis(500);
const HALVINGS_MAX: u64 = 14;
/// The timer by which a client leaves a connection is this, plus that connection's ID.
const FIRST_TIMER: u64 = 1 << 32;

/// The connection that a timer is for, if it is one of those.
pub fn connection_to_leave(timer: u64) -> Option<ConnId> {
    (FIRST_TIMER..2 * FIRST_TIMER).contains(&timer).then(|| ConnId(timer - FIRST_TIMER))
}

impl Connections {
    /// Perhaps has the client leave soon after the command that it has just sent.
    pub fn think_of_leaving(&mut self, clients: &mut dyn Clients, lane: Lane, rng: &mut Rng) {
        let conn = self.routes.get(&(lane.client, lane.second)).and_then(|route| route.conn);
        let may_leave =
            self.options.leaving_percent > 0 && lane.client.is_multiple_of(ONE_CLIENT_IN);
        if let Some(conn) = conn.filter(|_| may_leave)
            && rng.below(100) < self.options.leaving_percent
        {
            let after =
                Span::micros(rng.below(LEAVES_WITHIN.as_micros()) >> rng.below(HALVINGS_MAX));
            clients.set_timer(FIRST_TIMER + conn.0, after);
        }
    }

    /// Hangs up, unless every command has been answered or the load has ended.
    pub fn leave(&mut self, clients: &mut dyn Clients, record: &mut Record, conn: ConnId) {
        let Some(connection) = &self.open[conn.0 as usize] else { return };
        let is_waiting = connection.answered < record.commands(conn).len();
        if is_waiting && connection.pipeline.is_none() && clients.now() < self.calm_at {
            record.note_cancelled(conn, connection.answered);
            self.abandon(clients, record, conn);
        }
    }
}
