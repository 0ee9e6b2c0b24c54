//! Which connection may use the spare lane.
//!
//! Under overload, a batch must find a free lane and then room at the head, all within its timeout.
//! Left to chance, a client that pauses between tries can lose for ever to those that do not. So
//! connections whose commands have timed out take turns, in the order in which they first failed.

use alloc::collections::BTreeMap;
use reprise_host::{ConnId, Instant, Span};

/// A connection keeps its place if it tries again within this long.
const PAUSE_MAX: Span = Span::secs(5);

/// A turn ends after this many failures, or a command that can never be in time would keep it.
const FAILURES_MAX: u8 = 32;

#[derive(Default)]
pub(super) struct Turns {
    claims: BTreeMap<ConnId, Claim>,
    /// By ticket. It is the first one's turn.
    order: BTreeMap<u64, ConnId>,
}

struct Claim {
    ticket: u64,
    /// When its next try would have failed, if it had made one.
    lapses_at: Instant,
    failures_in_turn: u8,
}

impl Turns {
    /// The connection whose turn it is.
    pub(super) fn first(&self) -> Option<ConnId> {
        self.order.values().next().copied()
    }

    pub(super) fn is_turn_of(&self, conn: ConnId) -> bool {
        self.first() == Some(conn)
    }

    pub(super) fn failed(&mut self, conn: ConnId, now: Instant, timeout: Span) {
        let is_its_turn = self.is_turn_of(conn);
        let claim = self.claims.entry(conn).or_insert_with(|| {
            let ticket = self.order.last_key_value().map_or(0, |(last, _)| last + 1);
            self.order.insert(ticket, conn);
            Claim { ticket, lapses_at: now, failures_in_turn: 0 }
        });
        claim.lapses_at = now + PAUSE_MAX + timeout;
        claim.failures_in_turn += u8::from(is_its_turn);
        if claim.failures_in_turn == FAILURES_MAX {
            self.forget(conn);
        }
    }

    /// The connection has been answered, or is gone.
    pub(super) fn forget(&mut self, conn: ConnId) {
        if let Some(claim) = self.claims.remove(&conn) {
            self.order.remove(&claim.ticket);
        }
    }

    /// Passes over connections that have stopped trying.
    pub(super) fn tick(&mut self, now: Instant) {
        while let Some(first) = self.first()
            && self.claims[&first].lapses_at <= now
        {
            self.forget(first);
        }
    }
}
