//! The tail's lease. On a machine that is never frozen, it lets the tail answer reads without
//! contacting other nodes.
//!
//! In a *renewal round*, the tail asks every member whether it is still in the epoch. If all are,
//! no later chain can have fixed its quorum before the requests were sent. A later head waits
//! [`LEASE_WAIT`] after the last answer of a member that it has sealed, or failing that after fixing
//! its quorum. Safety therefore depends only on the rates of monotonic clocks.
//! Wall clocks are a cross-check.
//!
//! Each request says whether its tail reads by the lease alone, which is fixed for the life of a process.
//! Members count no other answer towards that wait.

use crate::Refusal;
use crate::chain::NodeSet;
use reprise_host::{Host, Instant, NodeId, Span, WallTime};

/// How long a lease lasts, from the sending of its requests.
const LEASE: Span = Span::secs(1);

/// How far apart two wall clocks may be.
const SKEW_BOUND: Span = Span::millis(500);

/// With drift ρ = 1% and a margin for a tail whose clock freezes briefly:
/// (1 + ρ)(LEASE / (1 − ρ) + 0.5 s) = 1.53 s.
pub(super) const LEASE_WAIT: Span = Span::millis(1_600);

/// How far the two clocks may disagree about an interval before one is taken to have jumped.
const CLOCK_TOLERANCE: Span = Span::millis(50);

/// Both clocks, read together.
#[derive(Clone, Copy)]
pub(super) struct ClockReading {
    monotonic: Instant,
    wall: WallTime,
}

impl ClockReading {
    pub(super) fn now(host: &mut dyn Host) -> ClockReading {
        ClockReading { monotonic: host.now(), wall: host.wall_time() }
    }

    /// Whether both clocks agree that less than a lease has passed since `earlier`.
    fn within_lease_of(self, earlier: ClockReading) -> Result<(), Refusal> {
        let monotonic = self.monotonic.since(earlier.monotonic).as_micros() as i64;
        let wall = self.wall.micros_since(earlier.wall);
        let lease = 0..LEASE.as_micros() as i64;
        if !lease.contains(&monotonic) {
            Err(Refusal::Expired)
        } else if monotonic.abs_diff(wall) > CLOCK_TOLERANCE.as_micros() {
            Err(Refusal::ClocksDisagree)
        } else if !lease.contains(&wall) {
            Err(Refusal::Expired)
        } else {
            Ok(())
        }
    }
}

struct Round {
    began: ClockReading,
    waiting_for: NodeSet,
    /// The least and greatest offset that any clock seen so far may have from ours, in
    /// microseconds.
    offsets: (i64, i64),
    skew_confirmed: bool,
}

pub(super) struct Lease {
    /// The latest round's number.
    number: u64,
    round: Option<Round>,
    /// When the round that granted the lease began.
    granted: Result<ClockReading, Refusal>,
}

impl Default for Lease {
    fn default() -> Lease {
        Lease { number: 0, round: None, granted: Err(Refusal::NotYet) }
    }
}

impl Lease {
    /// Begins a round, and gives its number.
    pub(super) fn begin_round(&mut self, began: ClockReading, members: NodeSet) -> u64 {
        self.round =
            Some(Round { began, waiting_for: members, offsets: (0, 0), skew_confirmed: true });
        self.number += 1;
        self.number
    }

    /// The unfinished round's number, and the members that have yet to answer it.
    pub(super) fn open_round(&self) -> Option<(u64, NodeSet)> {
        self.round.as_ref().map(|round| (self.number, round.waiting_for))
    }

    /// Counts a member's answer, and returns whether that completed the round.
    pub(super) fn answered(
        &mut self,
        from: NodeId,
        number: u64,
        wall: WallTime,
        now: ClockReading,
    ) -> bool {
        let is_awaited =
            |round: &&mut Round| number == self.number && round.waiting_for.contains(from);
        let Some(round) = self.round.as_mut().filter(is_awaited) else { return false };
        // The member read its clock at some point between our two readings.
        let (early, late) = (wall.micros_since(round.began.wall), wall.micros_since(now.wall));
        // Our clocks may have run 1% slow and its own 1% fast, which would hide skew among others.
        let elapsed_max = now.monotonic.since(round.began.monotonic).as_micros() * 101 / 99;
        let late = late.min(early.saturating_sub_unsigned(elapsed_max));
        let (least, greatest) = (early.min(late), early.max(late));
        let skew = greatest.abs_diff(round.offsets.0).max(least.abs_diff(round.offsets.1));
        round.skew_confirmed &= skew <= SKEW_BOUND.as_micros();
        round.offsets = (least.min(round.offsets.0), greatest.max(round.offsets.1));
        round.waiting_for.remove(from);
        if !round.waiting_for.is_empty() {
            return false;
        }
        let granted = round.skew_confirmed.then_some(round.began).ok_or(Refusal::Skew);
        self.granted = now.within_lease_of(round.began).and(granted);
        self.round = None;
        true
    }

    /// Why there was no lease when it was last looked at.
    pub(super) fn refusal(&self) -> Option<Refusal> {
        self.granted.err()
    }

    /// Whether there was one then, and it has not run out by `now`.
    pub(super) fn lasts_until(&self, now: Instant) -> bool {
        self.granted.is_ok_and(|granted| now.since(granted.monotonic) < LEASE)
    }

    /// Whether the lease holds at `now`. Once it has not, only a new round brings it back.
    pub(super) fn check(&mut self, now: ClockReading) -> Result<(), Refusal> {
        now.within_lease_of(self.granted?).inspect_err(|&why| self.granted = Err(why))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(monotonic_ms: u64, wall_ms: i64) -> ClockReading {
        ClockReading {
            monotonic: Instant(Span::millis(monotonic_ms)),
            wall: WallTime(wall_ms * 1_000),
        }
    }

    /// A lease whose round began at time zero, and was answered at 100 ms by a member whose clock
    /// showed this.
    fn lease_with_member_at(wall_ms: i64) -> Lease {
        let mut lease = Lease::default();
        let round = lease.begin_round(at(0, 0), [NodeId(1)].into_iter().collect());
        assert_eq!(lease.check(at(1, 1)), Err(Refusal::NotYet));
        assert!(lease.answered(NodeId(1), round, WallTime(wall_ms * 1_000), at(100, 100)));
        lease
    }

    #[test]
    fn a_lease_is_timed_from_the_request_and_not_from_the_answer() {
        let mut lease = lease_with_member_at(50);
        assert_eq!(lease.check(at(999, 999)), Ok(()));
        assert_eq!(lease.check(at(1_000, 1_000)), Err(Refusal::Expired));
    }

    #[test]
    fn every_possible_offset_must_be_within_the_bound() {
        assert_eq!(lease_with_member_at(500).refusal(), None);
        assert_eq!(lease_with_member_at(501).refusal(), Some(Refusal::Skew));
        assert_eq!(lease_with_member_at(-397).refusal(), None);
        assert_eq!(lease_with_member_at(-398).refusal(), Some(Refusal::Skew));
    }

    #[test]
    fn two_members_must_be_near_each_other_as_well_as_the_tail() {
        let mut lease = Lease::default();
        let round = lease.begin_round(at(0, 0), [NodeId(1), NodeId(2)].into_iter().collect());
        lease.answered(NodeId(1), round, WallTime(300_000), at(1, 1));
        assert!(lease.answered(NodeId(2), round, WallTime(-300_000), at(1, 1)));
        assert_eq!(lease.refusal(), Some(Refusal::Skew));
    }

    #[test]
    fn a_suspension_cancels_the_lease_for_good() {
        let mut lease = lease_with_member_at(50);
        assert_eq!(lease.check(at(200, 9_000)), Err(Refusal::ClocksDisagree));
        assert_eq!(lease.check(at(300, 300)), Err(Refusal::ClocksDisagree));
    }
}
