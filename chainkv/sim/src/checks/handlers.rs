//! Verifies that, once a node has booted, its handlers leave the disk to IO tasks and jobs. One
//! that does not holds up all else for as long as the disk takes, which shows only when that
//! stalls.
//!
//! It does not check workloads of values so long that one request may need megabytes of them.

use super::efficiency::PROPERTY;
use super::excuses::has_fired;
use chainkv_core::NODES;
use reprise::plan::Violation;
use reprise::{Inspector, NodeId, Setup, Span};

/// A process marks damage as it ends, and may look a key up itself as a last resort.
const CALLS_MAX: u32 = 10;
/// The 512 keys of a request then come to a megabyte, half of what an IO task fetches.
const VALUE_BYTES_MAX: u32 = 2_048;

pub struct Handlers {
    is_checked: bool,
    /// How many calls each running process made in booting.
    booted: [Option<u32>; NODES],
    /// It is reported last, since any silence or outage that comes of it says more.
    pub violation: Option<Violation>,
}

impl Handlers {
    pub fn new(setup: &Setup<'_>) -> Handlers {
        let is_checked =
            setup.workload.value_bytes_max <= VALUE_BYTES_MAX && setup.settings["long_values"] == 0;
        Handlers { is_checked, booted: [None; NODES], violation: None }
    }

    pub fn booted(&mut self, world: &dyn Inspector, node: NodeId) {
        self.booted[node.index()] = self.is_checked.then(|| world.disk_work(node).handler_calls);
    }

    pub fn heartbeat(&mut self, world: &dyn Inspector, node: NodeId) {
        let booted = &mut self.booted[node.index()];
        // The rest of a killed handler may send a heartbeat after the count has gone back to zero.
        let calls =
            booted.map_or(0, |then| world.disk_work(node).handler_calls.saturating_sub(then));
        if booted.take_if(|_| calls > CALLS_MAX).is_none()
            || has_fired(world, "read.short_lookup", Span::ZERO)
        {
            return;
        }
        let summary = format!("{node}'s handlers have made {calls} disk calls since it booted");
        self.violation.get_or_insert(Violation {
            nodes: vec![node],
            events: vec![world.event_number()],
            at: Some(world.now()),
            ..Violation::new(PROPERTY.0, "a handler waits for the disk", summary)
        });
    }
}
