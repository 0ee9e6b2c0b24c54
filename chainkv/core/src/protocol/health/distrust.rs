//! Probation for peers that have failed this node. A peer that loses messages may measure nothing
//! wrong with itself, and would otherwise be taken back at once, only to fail again.

use crate::protocol::timeouts::{PROBATION, PROBATION_MAX, RELAPSE};
use crate::{Member, NODES};
use reprise_host::{Instant, Span};

#[derive(Default)]
pub(in crate::protocol) struct Distrust([Option<Probation>; NODES]);

/// It is for one process, so a node that has restarted begins afresh.
#[derive(Clone, Copy)]
struct Probation {
    of: Member,
    length: Span,
    until: Instant,
}

impl Distrust {
    /// Puts a process on probation, for twice as long as before if it was on one lately.
    pub(in crate::protocol) fn add(&mut self, peer: Member, now: Instant) {
        let known = &mut self.0[peer.node.index()];
        let length = match known.filter(|it| it.of == peer) {
            Some(last) if now < last.until => last.length,
            Some(last) if now < last.until + RELAPSE => (last.length * 2).min(PROBATION_MAX),
            _ => PROBATION,
        };
        *known = Some(Probation { of: peer, length, until: now + length });
    }

    pub(in crate::protocol) fn contains(&self, peer: Member, now: Instant) -> bool {
        self.0[peer.node.index()].is_some_and(|it| it.of == peer && now < it.until)
    }
}
