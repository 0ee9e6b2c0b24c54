//! Samples the nodes' states for the guided search. Nothing here may affect the run or its hash.

use super::{NEVER, Power, World};
use crate::Condition;
use reprise_host::NodeId;
use reprise_plan::Action;

/// The longest that a change of role goes unnoticed, if no probe marks it.
const SAMPLE_EVERY: u64 = 50_000;

impl World<'_> {
    /// Has the next sample, if there is to be one, follow the present event.
    #[inline]
    pub fn sample_soon(&mut self) {
        if self.next_sample != NEVER {
            self.next_sample = 0;
        }
    }

    pub fn is_sampled(&self) -> bool {
        self.next_sample != NEVER
    }

    /// Checks see the world through a shared reference, so margins wait here for the watcher.
    pub(super) fn note_margin(&self, name: &'static str, value: u64) {
        if self.is_sampled() {
            self.margins.borrow_mut().push((name, value));
        }
    }

    #[inline]
    pub fn report_margins(&mut self) {
        while let Some((name, value)) = self.margins.get_mut().pop() {
            self.recorder.watcher.margin(name, value);
        }
    }

    #[cold]
    pub fn sample_nodes(&mut self, roles: impl Fn(NodeId) -> u32) {
        self.next_sample = self.now + SAMPLE_EVERY;
        let mut nodes = [Condition::default(); reprise_host::MACHINES_MAX as usize];
        for (node, condition) in self.nodes().zip(&mut nodes) {
            let machine = &self.machines[node.index()];
            condition.down = machine.power != Power::Running;
            condition.stopped = machine.was_paused;
            condition.torn_write_kind = machine.mount.drive().files.torn_write_kind;
            // The rest of a killed handler still ran, so that process's state never really existed.
            condition.roles = if condition.down { 0 } else { roles(node) };
        }
        for state in self.faults.iter().filter(|state| state.active) {
            if matches!(state.fault.action, Action::Partition { .. } | Action::Swizzle) {
                state.nodes.iter().for_each(|node| nodes[node.index()].cut_off = true);
            }
        }
        self.recorder.watcher.sampled(&nodes[..self.node_count.into()], self.survival);
    }
}
