//! Watches how fast nodes take long pipelines in, since one that crawls may be refused.

use super::{Connection, Connections};
use crate::checks::{STALL_BYTES, STALLED_FOR};
use crate::record::Record;
use crate::workload::CRAWLING;
use reprise::{Clients, ConnId, Span};
use std::collections::VecDeque;

const POLL_EVERY: Span = Span::millis(100);

/// How one pipeline has got through.
pub(super) struct Intake {
    /// Some recent times, oldest first, with the bytes that the node had taken by each.
    taken: VecDeque<(Span, u64)>,
    has_crawled: bool,
}

impl Intake {
    fn new(began_at: Span, taken: u64) -> Intake {
        Intake { taken: VecDeque::from([(began_at, taken)]), has_crawled: false }
    }

    fn note(&mut self, now: Span, taken: u64) {
        self.taken.push_back((now, taken));
        while self.taken[1].0 + STALLED_FOR <= now {
            self.taken.pop_front();
        }
        let (since, before) = self.taken[0];
        self.has_crawled |= since + STALLED_FOR <= now && taken < before + STALL_BYTES;
    }
}

impl Connection {
    /// Whether too little of its pipeline has got through, in any long enough time.
    pub(super) fn has_crawled(&self, now: Span) -> bool {
        match &self.intake {
            Some(intake) => intake.has_crawled,
            None => self.began.0 + STALLED_FOR <= now,
        }
    }
}

impl Connections {
    /// Begins to watch a pipeline, if these further bytes make it long enough to get through at any speed.
    pub(super) fn watch_if_long(&mut self, clients: &mut dyn Clients, conn: ConnId, more: u64) {
        let connection = self.connection(conn);
        if connection.intake.is_some() || connection.bytes + more < STALL_BYTES {
            return;
        }
        let mut intake = Intake::new(connection.began.0, connection.bytes);
        intake.note(clients.now(), connection.bytes);
        connection.intake = Some(intake);
        if self.watched.is_empty() {
            clients.set_timer(CRAWLING, POLL_EVERY);
        }
        self.watched.insert(conn);
    }

    pub fn poll_crawling(&mut self, clients: &mut dyn Clients, record: &Record) {
        self.watched.retain(|&conn| {
            let Some(connection) = &mut self.open[conn.0 as usize] else { return false };
            let Some(intake) = &mut connection.intake else { return false };
            let unwritten: usize = self.trickles.iter().map(|trickle| trickle.left_for(conn)).sum();
            let waiting = (unwritten + clients.unsent(conn)) as u64;
            intake.note(clients.now(), connection.bytes.saturating_sub(waiting));
            connection.answered < record.commands(conn).len()
        });
        if !self.watched.is_empty() {
            clients.set_timer(CRAWLING, POLL_EVERY);
        }
    }
}

#[test]
fn only_a_pipeline_that_is_slow_for_long_enough_has_crawled() {
    let has_crawled = |slow_polls: std::ops::Range<u64>| {
        let (mut intake, mut taken) = (Intake::new(Span::ZERO, 0), 0);
        for poll in 1..100 {
            taken += if slow_polls.contains(&poll) { STALL_BYTES / 40 } else { STALL_BYTES };
            intake.note(POLL_EVERY * poll, taken);
        }
        intake.has_crawled
    };
    assert_eq!([0..0, 40..69, 40..70, 1..31].map(has_crawled), [false, false, true, true]);
}
