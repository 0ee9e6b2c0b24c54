//! Telling a watcher how the nodes stand. Nothing here may feed the hash or the run.

use super::{NEVER, Power, World};
use crate::{Condition, Describe};
use reprise_host::NodeId;
use reprise_plan::Action;

/// The longest that a change of role goes unnoticed, if no probe marks it.
const SURVEY_EVERY: u64 = 50_000;

impl World<'_> {
    /// Has the next survey, if there is to be one, follow the present event.
    #[inline]
    pub fn survey_soon(&mut self) {
        if self.next_survey != NEVER {
            self.next_survey = 0;
        }
    }

    pub fn is_surveyed(&self) -> bool {
        self.next_survey != NEVER
    }

    /// Checks see the world through a shared reference, so margins wait here for the watcher.
    pub(super) fn note_margin(&self, name: &'static str, value: u64) {
        if self.is_surveyed() {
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
    pub fn survey(&mut self, roles: impl Fn(NodeId) -> u32, describe: Describe<'_>) {
        self.next_survey = self.now + SURVEY_EVERY;
        let mut nodes = [Condition::default(); 16];
        for (node, condition) in self.nodes().zip(&mut nodes) {
            let machine = &self.machines[node.index()];
            condition.down = machine.power != Power::Running;
            condition.stopped = machine.was_paused;
            condition.scar = machine.mount.drive().files.scar;
            // A process that was cut off has run on, so its state never existed.
            condition.roles = if condition.down { 0 } else { roles(node) };
        }
        for state in self.faults.iter().filter(|state| state.active) {
            if matches!(state.fault.action, Action::Partition { .. } | Action::Swizzle) {
                state.nodes.iter().for_each(|node| nodes[node.index()].cut_off = true);
            }
        }
        self.recorder.watcher.surveyed(&nodes[..self.node_count.into()], self.survival, describe);
    }
}
