//! Quiet periods: stretches without faults, which a program asks for. See journal/quiet-periods.md.

use super::{Due, NEVER, Power, World};
use reprise_host::NodeId;
use reprise_plan::{Action, FaultKind, Span};
use std::collections::BTreeSet;

/// How soon to look again at something whose end is not known.
const LOOK_AGAIN: u64 = 10_000;

/// A process, by its machine and its ID.
type Caller = (NodeId, u32);

/// What the programs have asked for.
#[derive(Default)]
pub(super) struct Requests {
    /// When the last period of a given length ends.
    until: u64,
    /// Those that keep faults away until further notice.
    holders: BTreeSet<Caller>,
}

impl World<'_> {
    /// Whether faults that fall due now are dropped.
    #[inline]
    pub fn is_quiet(&self) -> bool {
        self.now < self.quiet_until
    }

    /// Whether a quiet period has already ended a fault whose planned end is now.
    pub fn was_cut_short(&self, fault: usize) -> bool {
        self.quiet_until > 0 && self.faults[fault].until < self.now
    }

    /// Keeps new faults away until `length` after those in force have ended. Returns how long to wait
    /// before asking again, unless none is in force.
    pub fn ask_for_quiet(&mut self, length: Span) -> Option<Span> {
        let now = self.now;
        self.calm();
        let mut last_end = (0..self.faults.len()).filter_map(|fault| self.wind_up(fault)).max();
        for node in self.nodes() {
            // It was cut off in advance, for a kill that may now never come.
            if self.machine(node).power == Power::Dying && !self.machine(node).has_exited {
                self.schedule(now, Due::Kill { node, fault: None });
                last_end = last_end.max(Some(now));
            }
        }
        let begins = last_end.map_or(now, |end| end.max(now + LOOK_AGAIN));
        self.quiet.until = self.quiet.until.max(begins + length.as_micros() + 1);
        self.follow_requests_for_quiet();
        (begins > now).then(|| Span::micros(begins - now))
    }

    pub fn hold_faults(&mut self, caller: Caller) {
        self.quiet.holders.insert(caller);
        self.follow_requests_for_quiet();
    }

    /// One script may ask for the hold and another for its end, so a stranger ends them all.
    pub fn release_faults(&mut self, caller: Caller) {
        if !self.quiet.holders.remove(&caller) {
            self.quiet.holders.clear();
        }
        self.quiet.until = self.quiet.until.max(self.now + 1);
        self.follow_requests_for_quiet();
    }

    fn follow_requests_for_quiet(&mut self) {
        self.quiet_until = if self.quiet.holders.is_empty() { self.quiet.until } else { NEVER };
        self.predict_kills();
    }

    /// Ends a fault now if it has scheduled nothing for its end. Returns its end, if that is to come.
    fn wind_up(&mut self, fault: usize) -> Option<u64> {
        use FaultKind::*;
        let (now, state) = (self.now, &mut self.faults[fault]);
        state.effect.struck?;
        let action = &state.fault.action;
        if state.active && matches!(action.kind(), Preempt | ThreadStall | AccessStall) {
            state.until = now;
            self.schedule(now, Due::Lift { fault });
        }
        let aftermath = match action {
            Action::Reorder { by, .. }
            | Action::ThreadStall { by, .. }
            | Action::AccessStall { by, .. } => by.as_micros(),
            _ => 0,
        };
        Some(self.faults[fault].until + aftermath).filter(|&end| end >= now)
    }
}
