//! Verifies that a node sends about two heartbeats a second, and no more.
//!
//! It leaves alone a node that sends too few, which the others soon take for dead.

use crate::checks::conduct::troubles::has_fired;
use crate::checks::economy::PROPERTY;
use chainkv_core::Epoch;
use reprise_host::{NodeId, Span};
use reprise_plan::Violation;
use reprise_sim::Inspector;

/// So many gaps take ten seconds. One may follow a late tick, and one end as a chain starts.
const GAPS: u32 = 20;
const TIME_MIN: Span = Span::secs(7);

/// One process's heartbeats, since some time within one epoch.
#[derive(Default)]
pub struct Pace(Option<(Epoch, Span, u32)>);

impl Pace {
    pub fn heartbeat(
        &mut self,
        world: &dyn Inspector,
        node: NodeId,
        promised: Epoch,
    ) -> Result<(), Violation> {
        let Some((_, since, gaps)) = self.0.as_mut().filter(|it| it.0 == promised) else {
            self.0 = Some((promised, world.now(), 0));
            return Ok(());
        };
        *gaps += 1;
        if *gaps < GAPS {
            return Ok(());
        }
        let (since, now) = (*since, world.now());
        self.0 = None;
        if now >= since + TIME_MIN || has_fired(world, "tick.early", since) {
            return Ok(());
        }
        let summary = format!("{node} sent {GAPS} heartbeats in {}", now.saturating_sub(since));
        let broken = Violation::new(PROPERTY.0, "heartbeats come too often", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }
}
