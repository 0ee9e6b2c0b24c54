//! Notices when a node gains a role, for the faults and the load that wait for that.

use super::{Due, World};
use reprise_host::NodeId;
use reprise_plan::Plan;

pub(crate) struct RoleWatch {
    /// Asking for roles after every handler costs time, so it is done only if the plan needs it.
    pub is_needed: bool,
    /// A bit for each role that each node had after its last handler.
    held: [u32; 16],
    /// The faults that wait, in order of time, each with its role's bit.
    waiting: Vec<(usize, u32)>,
}

impl RoleWatch {
    pub fn new(plan: &Plan) -> RoleWatch {
        let awaits_role = plan.faults.iter().flat_map(|it| &it.on).any(|on| on.role.is_some());
        let is_needed = awaits_role || plan.workload.read_after_write.is_some();
        RoleWatch { is_needed, held: [0; 16], waiting: Vec::new() }
    }
}

impl World<'_> {
    pub(super) fn await_role(&mut self, fault: usize) {
        let role = self.faults[fault].fault.on.as_ref().and_then(|on| on.role.as_deref());
        let mut roles = self.hooks.spec.roles.iter().zip(0..u32::BITS);
        if let Some((_, bit)) = roles.find(|(known, _)| Some(**known) == role) {
            self.roles.waiting.push((fault, 1 << bit));
        }
    }

    /// Takes a node's roles after one of its handlers, or after its boot.
    pub fn note_roles(&mut self, node: NodeId, held: u32, has_restarted: bool) {
        let gained = held & !std::mem::replace(&mut self.roles.held[node.index()], held);
        if gained != 0 {
            self.set_off_by_roles(node, gained);
        }
        if gained != 0 || has_restarted {
            self.direct_after_change(node);
        }
    }

    fn set_off_by_roles(&mut self, node: NodeId, gained: u32) {
        let (faults, waiting) = (&self.plan.faults, &mut self.roles.waiting);
        let Some(&(first, _)) = waiting.iter().find(|(_, role)| role & gained != 0) else { return };
        let is_due = |&mut (fault, role): &mut (usize, u32)| {
            role & gained != 0 && faults[fault].at == faults[first].at
        };
        for (fault, _) in Vec::from_iter(waiting.extract_if(.., is_due)) {
            let delay = faults[fault].on.as_ref().map_or(0, |on| on.delay.as_micros());
            if self.now + delay < self.calm_at {
                self.faults[fault].prober = Some(node);
                self.schedule(self.now + delay, Due::Fire { fault });
            }
        }
    }
}
