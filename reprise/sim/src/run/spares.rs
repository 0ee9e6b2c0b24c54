//! Starts a spare in a node's place, and later switches the old machine off.

use super::Simulation;
use crate::world::{Due, NEVER, Power};
use crate::{DamageKind, Observation};
use reprise_host::NodeId;
use reprise_plan::{Actor, Effect};

impl Simulation<'_, '_> {
    pub(super) fn replace(&mut self, node: NodeId, fault: usize, cause: u64) {
        let had_process = self.world.machine(node).is_serving();
        // An operator who is working on a machine does not replace it meanwhile.
        let is_claimed = self.world.now < self.world.calm_at
            && !self.world.machine(node).is_held_down
            && self.may_damage(node, DamageKind::Spare);
        let Some(old) = self.world.number_for_replaced().filter(|_| is_claimed) else {
            return self.world.withhold(fault, node);
        };
        self.begin_fault(Actor::Node(node), fault, Some(cause));
        self.world.replace(node, old, fault);
        self.processes.swap(node, old);
        self.world.took_effect(fault, || {
            format!("a spare replaced {node}, whose old machine is shown as {old}")
        });
        self.world.schedule(self.world.now, Due::Boot(node));
        self.record_damage(node, DamageKind::Spare);
        if had_process {
            self.world.recorder.note(|| Effect::Down("replaced".into()));
            self.observe(Observation::Down { node, crashed: true });
        }
    }

    pub(super) fn switch_off_replaced(&mut self, fault: usize) {
        for old in self.world.replaced_by(fault).iter() {
            if self.world.machine(old).has_process() {
                self.discard_process(old);
                self.observe_on(old, |node| Observation::Down { node, crashed: true });
            }
            self.world.machine(old).power = Power::Off;
            self.world.forget_sockets(old);
            // What is still sent to it now reaches the spare, which knows no such connection.
            let machine = self.world.machine(old);
            (machine.power, machine.restart_at) = (Power::Idle, NEVER);
            self.world.reset_connections(old);
        }
    }
}
