//! The check of [`EQUAL_STATE`], which is the simulator's since only it can look into a process.

use super::Simulation;
use crate::replicas::EQUAL_STATE;
use crate::world::{Power, World};
use crate::{Agreement, Inspector};
use reprise_host::NodeId;

pub(super) struct EqualState {
    /// By position. The check ends once an operator's step may have rewritten the log.
    hashes: Agreement<u64, u64>,
    /// Each node's latest position, with the life of the process that had it.
    positions: [Option<(u32, u64)>; reprise_host::MACHINES_MAX as usize],
}

impl EqualState {
    /// The check, if this run has a use for it.
    pub fn new(world: &World<'_>) -> Option<EqualState> {
        let is_wanted = world.reports(EQUAL_STATE.0) || world.is_searched();
        let subject = |position: &u64| format!("the state at position {position}");
        (is_wanted && world.hooks.spec.properties.contains(&EQUAL_STATE)).then(|| EqualState {
            hashes: Agreement::new(EQUAL_STATE.0, subject),
            positions: Default::default(),
        })
    }
}

impl Simulation<'_, '_> {
    /// Follows a handler or a boot. One that was cut off leaves a state that never really existed.
    #[inline]
    pub(super) fn compare_state(&mut self, node: NodeId) {
        let (Some(check), world) = (&mut self.equal_state, &mut self.world) else { return };
        let (life, power) = (world.machine(node).life, world.machine(node).power);
        if power != Power::Running || world.is_replaced(node) || !world.allowed_losses().is_empty()
        {
            return;
        }
        let known = check.positions[node.index()].filter(|it| it.0 == life).map(|it| it.1);
        let Some((position, hash)) = self.processes.replica(node, known) else { return };
        check.positions[node.index()] = Some((life, position));
        if let Err(violation) = world.reported(check.hashes.claim(world, node, position, hash)) {
            world.fail(violation);
        }
    }
}
