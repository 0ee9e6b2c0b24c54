//! Keeps a connection's commands in order after `UNKNOWN`.
//!
//! A write that timed out may still be on its way to the log. It can no longer take effect once a
//! later request on its lane has been executed, or its session has been replaced. Until the gateway
//! hears of one or the other, it holds back the next commands of that write's connections. Reads
//! are held too, or one could miss the write and be followed by it. A write may go sooner
//! only as that later request, on the same lane.

use super::lanes::{Batch, Gathered, Path, gather};
use crate::{RequestId, Settings};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use core::cmp::Reverse;
use reprise_host::{ConnId, Instant};

/// The open connections whose last write was given up, and may yet take effect.
#[derive(Default)]
pub(super) struct Abandoned(BTreeMap<ConnId, Hold>);

struct Hold {
    write: RequestId,
    next: Option<Batch>,
}

impl Abandoned {
    pub(super) fn add(&mut self, write: RequestId, conn: ConnId) {
        self.0.insert(conn, Hold { write, next: None });
    }

    pub(super) fn forget(&mut self, conn: ConnId) {
        self.0.remove(&conn);
    }

    /// Gives the batch back if it need not wait.
    pub(super) fn hold(&mut self, batch: Batch) -> Option<Batch> {
        let Some(hold) = self.0.get_mut(&batch.source.conn) else { return Some(batch) };
        hold.next = Some(batch);
        None
    }

    /// The lane whose abandoned write holds this connection up.
    pub(super) fn lane_of(&self, conn: ConnId) -> Option<usize> {
        self.0.get(&conn).map(|hold| hold.write.lane.into())
    }

    /// The lanes on which a batch is waiting for a later request. Idle connections ask for none, or
    /// those requests would keep a slow chain overloaded long after its clients had stopped.
    pub(super) fn lanes(&self) -> impl Iterator<Item = usize> {
        self.0.values().filter(|hold| hold.next.is_some()).map(|hold| hold.write.lane.into())
    }

    /// Takes the writes that wait for `lane`, as far as they fit in one request. The connection
    /// whose `turn` it is goes first, and then those with the most time left. All stay held.
    pub(super) fn gather_writes(
        &mut self,
        lane: usize,
        turn: Option<ConnId>,
        settings: &Settings,
    ) -> Option<Gathered> {
        let holds = self.0.values_mut().filter(|hold| usize::from(hold.write.lane) == lane);
        let mut writes: VecDeque<Batch> =
            holds.filter_map(|hold| hold.next.take_if(|it| it.path == Path::Write)).collect();
        writes
            .make_contiguous()
            .sort_by_key(|it| Reverse((Some(it.source.conn) == turn, it.deadline)));
        let request = (!writes.is_empty()).then(|| gather(&mut writes, settings, false));
        for batch in writes {
            self.hold(batch);
        }
        request
    }

    /// Notes that `request` was answered, perhaps by saying that its session is gone. Gives the
    /// batches that need wait no longer.
    pub(super) fn settle(&mut self, request: RequestId, is_session_gone: bool) -> Vec<Batch> {
        let is_settled = |_: &ConnId, Hold { write, .. }: &mut Hold| {
            let is_passed = write.lane == request.lane && write.sequence <= request.sequence;
            // A gateway is given another session only once its last is gone.
            is_passed || (is_session_gone && write.session == request.session)
        };
        self.0.extract_if(.., is_settled).filter_map(|(_, hold)| hold.next).collect()
    }

    /// Takes out a held batch whose time is up. Its connection stays held.
    pub(super) fn pop_late(&mut self, now: Instant) -> Option<Batch> {
        let is_late = |batch: &mut Batch| batch.deadline <= now;
        self.0.values_mut().find_map(|hold| hold.next.take_if(is_late))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use reprise_host::{NodeId, Span};

    #[test]
    fn a_turn_is_not_lost_to_a_newer_write_that_waits_for_the_same_lane() {
        let settings = Settings { request_keys: 1, ..Settings::default() };
        let mut abandoned = Abandoned::default();
        for conn in [1, 2, 3] {
            let write = RequestId { node: NodeId(0), session: 1, lane: 0, sequence: conn };
            let mut batch = Batch::new(ConnId(conn), 0, Path::Write, Instant(Span::millis(conn)));
            batch.load.keys = 1;
            abandoned.add(write, ConnId(conn));
            abandoned.hold(batch);
        }
        let (_, sources, _) = abandoned.gather_writes(0, Some(ConnId(1)), &settings).unwrap();
        assert_eq!(sources[0].conn, ConnId(1));
    }
}
