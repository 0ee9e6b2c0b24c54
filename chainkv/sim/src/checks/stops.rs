//! Verifies that a planned stop is over within ten seconds, or five if no chain forms without the node.
//!
//! It does not check a process that was paused, or short of processor time.

use super::Chains;
use super::excuses::was_held_up;
use reprise::plan::Violation;
use reprise::{AVAILABILITY, Inspector, NodeId, Span};

const LIMIT: Span = Span::secs(10);
const LIMIT_WITHOUT_HANDOVER: Span = Span::secs(5);
/// Timers may be a little late, and clocks a little slow.
const SLACK: Span = Span::millis(300);
/// A node gives up on its clients at most this long before a limit.
const MARGIN: Span = Span::secs(1);

/// A node's latest planned stop.
#[derive(Clone, Copy)]
pub struct Stop {
    pub began: Span,
    pub ended: Option<Span>,
}

impl Stop {
    /// Whether it ended because its time was up.
    pub fn ran_out_of_time(self) -> bool {
        let took = self.ended.map(|ended| ended.saturating_sub(self.began));
        let is_near =
            |&limit: &Span| took.is_some_and(|it| it + MARGIN >= limit && it <= limit + SLACK);
        [LIMIT, LIMIT_WITHOUT_HANDOVER].iter().any(is_near)
    }
}

/// To be called every second or so, and just before a process is known to have ended.
pub fn check(world: &dyn Inspector, chains: &Chains, node: NodeId) -> Result<(), Violation> {
    let Some(Stop { began, ended: None }) = chains.stop(node) else { return Ok(()) };
    let has_handed_over = chains.has_lacked(node, began.saturating_sub(LIMIT_WITHOUT_HANDOVER));
    let limit = if has_handed_over { LIMIT } else { LIMIT_WITHOUT_HANDOVER };
    if world.now() <= began + limit + SLACK || was_held_up(world, node, began) {
        return Ok(());
    }
    let summary =
        format!("{node} began to stop at {began}, and had {limit}; {}", chains.describe());
    let broken = Violation::new(AVAILABILITY.0, "a planned stop takes too long", summary);
    Err(Violation { nodes: vec![node], ..broken })
}
