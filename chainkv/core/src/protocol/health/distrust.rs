//! Probation for peers that have failed this node. A peer that loses messages may measure nothing
//! wrong with itself, and would otherwise be taken back at once, only to fail again. So would
//! one that crashes whenever it serves.

use crate::chain::MAJORITY;
use crate::protocol::timeouts::{CRASH_PROBATION_MAX, PROBATION, PROBATION_MAX, RELAPSE};
use crate::{BootId, Chain, Member, NODES, Status};
use reprise_host::{Instant, Span};

#[derive(Default)]
pub(in crate::protocol) struct Distrust {
    probations: [Option<Probation>; NODES],
    /// Each peer's process that was last in a chain with this one, and since when, until it ends.
    members: [Option<(BootId, Instant)>; NODES],
    /// When each peer last came back from a crash as a member, and the probation that it got for it.
    crashes: [Option<(Instant, Span)>; NODES],
}

/// It is for one process, so a node that has restarted begins afresh, unless it keeps crashing.
#[derive(Clone, Copy)]
struct Probation {
    of: Member,
    length: Span,
    until: Instant,
    is_for_crashes: bool,
}

impl Distrust {
    /// Puts a process on probation, for twice as long as before if it was on one lately.
    pub(in crate::protocol) fn add(&mut self, peer: Member, now: Instant) {
        let known = &mut self.probations[peer.node.index()];
        let length = match known.filter(|it| it.of == peer) {
            Some(last) if now < last.until => last.length,
            Some(last) if now < last.until + RELAPSE => (last.length * 2).min(PROBATION_MAX),
            _ => PROBATION,
        };
        *known = Some(Probation { of: peer, length, until: now + length, is_for_crashes: false });
    }

    /// Whether to keep `peer` out of a chain that has so many `members` without it. One that crashed has
    /// no vote until it joins, so after the shortest chain's next failure no quorum could admit it.
    pub(in crate::protocol) fn excludes(&self, peer: Member, members: usize, now: Instant) -> bool {
        let probation = self.probations[peer.node.index()].filter(|it| it.of == peer);
        probation.is_some_and(|it| now < it.until && (!it.is_for_crashes || members > MAJORITY))
    }

    pub(super) fn joined(&mut self, chain: &Chain, now: Instant) {
        for Member { node, boot } in &chain.members {
            let known = &mut self.members[node.index()];
            *known = known.filter(|it| it.0 == *boot).or(Some((*boot, now)));
        }
    }

    /// The process `new` is heard in the place of one that last sent `old`, at `heard_at`. It begins on
    /// probation if that one crashed soon after it joined, and was not the first to crash.
    pub(super) fn restarted(
        &mut self,
        new: Member,
        (old, heard_at): (&Status, Instant),
        now: Instant,
    ) {
        let ended = self.members[new.node.index()].take_if(|it| it.0 == old.boot);
        let Some((_, since)) = ended.filter(|_| old.slow.is_none()) else { return };
        let crash = &mut self.crashes[new.node.index()];
        let length = match *crash {
            Some((at, length)) if now < at + RELAPSE && heard_at.since(since) < PROBATION => {
                (length * 2).clamp(PROBATION, CRASH_PROBATION_MAX)
            }
            _ => Span::ZERO,
        };
        *crash = Some((now, length));
        self.probations[new.node.index()] = (length > Span::ZERO).then_some(Probation {
            of: new,
            length,
            until: now + length,
            is_for_crashes: true,
        });
    }
}
