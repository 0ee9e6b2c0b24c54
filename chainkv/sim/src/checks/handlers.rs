//! Verifies that, once a node has booted, its handlers leave the disk to IO tasks and jobs. One
//! that does not holds up all else for as long as the disk takes, which shows only when that
//! stalls.

use super::efficiency::PROPERTY;
use chainkv_core::NODES;
use reprise::plan::Violation;
use reprise::{Inspector, NodeId};

#[derive(Default)]
pub struct Handlers {
    /// How many calls each running process made in booting.
    booted: [Option<u32>; NODES],
    /// It is reported last, since any silence or outage that comes of it says more.
    pub violation: Option<Violation>,
}

impl Handlers {
    pub fn booted(&mut self, world: &dyn Inspector, node: NodeId) {
        self.booted[node.index()] = Some(world.disk_work(node).handler_calls);
    }

    pub fn heartbeat(&mut self, world: &dyn Inspector, node: NodeId) {
        let booted = &mut self.booted[node.index()];
        // The rest of a killed handler may send a heartbeat after the count has gone back to zero.
        let calls =
            booted.map_or(0, |then| world.disk_work(node).handler_calls.saturating_sub(then));
        if booted.take_if(|_| calls > 0).is_none() {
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
