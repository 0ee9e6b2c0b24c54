//! Quiet periods: stretches without faults, which a program asks for. See journal/quiet-periods.md.

use super::{Due, Power, World};
use reprise_plan::{Action, FaultKind, Span};

/// How soon to look again at something whose end is not known.
const LOOK_AGAIN: u64 = 10_000;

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
        self.quiet_until = self.quiet_until.max(begins + length.as_micros() + 1);
        self.predict_kills();
        (begins > now).then(|| Span::micros(begins - now))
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
