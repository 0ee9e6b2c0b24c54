//! When a program may fail. Stopping is a sound answer to a disk that fails, so a process may panic,
//! throw or abort once a disk error or damage has reached it.

use crate::loaded::loaded;
use reprise::{Inspector, NodeId, Span};
use reprise_plan::Action;

/// Whether a disk call of the node's present process has failed, or could have read damage.
pub fn met_disk_error(world: &dyn Inspector, node: NodeId, booted_at: Span) -> bool {
    is_damaged(world, node)
        || world.fired_faults().iter().any(|fired| {
            matches!(
                fired.action,
                Action::SyncFailure
                    | Action::ReadError
                    | Action::WriteError
                    | Action::DiskFull
                    | Action::DiskNearlyFull { .. }
                    | Action::FewDescriptors { .. }
            ) && fired.nodes.contains(&node)
                && fired.last_effect.is_some_and(|at| at >= booted_at)
        })
}

pub fn may_fail(node: NodeId) -> bool {
    loaded().description.machines[node.index()].may_fail
}

/// An empty or older disk is one that the program itself once left, so only corruption counts.
pub fn is_damaged(world: &dyn Inspector, node: NodeId) -> bool {
    let mut damage = world.damage().iter();
    damage.any(|damage| damage.node == node && damage.kind == reprise::DamageKind::Corruption)
}
