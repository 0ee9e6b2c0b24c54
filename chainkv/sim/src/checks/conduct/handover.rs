//! Verifies that a chain change which has nothing to wait for is over at once: when all five nodes
//! are in the quorum, the old tail among them, and none has more than a few entries to copy.
//!
//! Any one change may meet a slow sync, so a few slow ones are let pass.

use super::Scene;
use super::troubles::is_disturbed;
use crate::checks::economy::PROPERTY;
use chainkv_core::Epoch;
use reprise_host::Span;
use reprise_plan::Violation;

/// It takes about five syncs and a few round trips. The shortest wait in the store is 150 ms.
const PROMPT: Span = Span::millis(140);
const SLOW_MAX: usize = 4;

/// A node that lacks no more than this has next to nothing to copy.
pub const LAG_MAX: u64 = 8;

#[derive(Default)]
pub struct Handover {
    /// The highest epoch that was proposed, and when its first seal was sent.
    proposed: Option<(Epoch, Span)>,
    /// The events that ended the slow changes.
    pub slow: Vec<u64>,
}

impl Handover {
    pub fn sealing(&mut self, now: Span, epoch: Epoch) {
        if self.proposed.is_none_or(|(highest, _)| highest < epoch) {
            self.proposed = Some((epoch, now));
        }
    }

    /// A chain has started that had nothing to wait for.
    pub fn ended(&mut self, scene: &Scene<'_>, epoch: Epoch) -> Result<(), Violation> {
        let Scene { world, chains, .. } = *scene;
        let Some((_, began)) = self.proposed.filter(|it| it.0 == epoch) else { return Ok(()) };
        let took = world.now().saturating_sub(began);
        if took < PROMPT || began <= chains.upheaval_at() || is_disturbed(world, began) {
            return Ok(());
        }
        self.slow.push(world.event_number());
        if self.slow.len() <= SLOW_MAX {
            return Ok(());
        }
        let summary = format!(
            "{} chain changes had nothing to wait for, but took over {PROMPT}; the last, {took}",
            self.slow.len()
        );
        let broken = Violation::new(PROPERTY.0, "chain changes are slow", summary);
        Err(Violation { events: self.slow.clone(), ..broken })
    }
}
