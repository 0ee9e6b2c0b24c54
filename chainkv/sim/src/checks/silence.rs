//! Verifies that a running process goes on sending heartbeats, whatever its disk does. They come
//! from the tick, which also answers the clients whose time is up.
//!
//! It does not check a process that has not finished booting, was paused, or was short of processor
//! time.

use super::availability::PROPERTY;
use super::excuses::{has_fired, was_held_up};
use chainkv_core::{NODES, Settings};
use reprise::plan::Violation;
use reprise::{Inspector, NodeId, Span};

/// Timers may be a little late.
const SLACK: Span = Span::millis(250);

pub struct Silence {
    /// Any longer, and its peers take the node for dead.
    gap_max: Span,
    last_heartbeat: [Option<Span>; NODES],
}

impl Silence {
    pub fn new(settings: &Settings) -> Silence {
        Silence {
            gap_max: Span::millis(settings.silence_ms) + SLACK,
            last_heartbeat: [None; NODES],
        }
    }

    pub fn down(&mut self, node: NodeId) {
        self.last_heartbeat[node.index()] = None;
    }

    pub fn heartbeat(&mut self, world: &dyn Inspector, node: NodeId) -> Result<(), Violation> {
        let now = world.now();
        let last = self.last_heartbeat[node.index()].replace(now);
        let Some(since) = last.filter(|&last| now > last + self.gap_max) else { return Ok(()) };
        if was_held_up(world, node, since.saturating_sub(self.gap_max))
            || has_fired(world, "heartbeat.skip", since)
        {
            return Ok(());
        }
        let gap = now.saturating_sub(since);
        let summary = format!("{node} sent no heartbeat for {gap}, though it was not paused");
        let broken = Violation::new(PROPERTY.0, "a running node falls silent", summary);
        Err(Violation { nodes: vec![node], ..broken })
    }
}
