//! Tells the world of changes of role, and gives clients the operations that it directs.

use super::Simulation;
use crate::world::{Power, Step};
use crate::{Arrival, ClientEvent, Directed};
use reprise_host::NodeId;
use reprise_plan::{Actor, EventKind};

impl Simulation<'_, '_> {
    #[inline]
    pub(super) fn watch_roles(&mut self, node: NodeId, has_restarted: bool) {
        // Neither a fault nor directed load follows a change of role once the calm has begun.
        let is_needed = self.world.roles.is_needed && self.world.now < self.world.calm_at;
        if is_needed && self.world.machine(node).power == Power::Running {
            let held = self.processes.roles(node, self.world.hooks.spec.roles);
            self.world.note_roles(node, held, has_restarted);
        }
    }

    pub(super) fn arrive_directed(&mut self, step: Step, cause: u64) {
        let Some((directed, mut rng)) = self.world.take_step(step) else { return };
        if self.world.hooks.spec.operations.is_empty() {
            return;
        }
        let (label, node, key) = match directed {
            Directed::Write { node, key } => ("directed_write", node, key),
            Directed::Read { node, key } => ("directed_read", node, key),
            Directed::ReadAll { node } => ("read_all", node, 0),
        };
        let client = rng.below(self.world.plan.workload.clients.into()) as u32;
        let operation = self.arrivals.any_operation(&mut rng);
        let content = rng.clone().next_u64() ^ (u64::from(key) << 8 | u64::from(node.0));
        self.begin(Actor::Client(client), EventKind::Arrival, label, content, Some(cause));
        self.world.counts.arrivals += 1;
        let arrival = Arrival { client, operation, rng, directed: Some(directed) };
        self.drive(ClientEvent::Arrival(arrival));
    }
}
