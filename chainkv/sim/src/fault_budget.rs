//! How much damage chainkv claims to survive.

use crate::checks::Chains;
use crate::checks::losses::has_replaced_machine;
use chainkv_core::engine::StorageError;
use chainkv_core::{Config, NODES, recover};
use reprise::{Damage, DamageKind, Inspector, NodeId, Survival};

/// Every chain has at least three members, so two damaged nodes always leave one intact. Counting
/// every node that was ever damaged is cautious, but does not rely on the store to say which have
/// recovered. This only limits the faults: `liveness` works out by itself whether a copy has survived.
/// A spare counts like a wipe, though the machine that it replaces may come back.
pub fn survives(damage: &[Damage]) -> Survival {
    let damaged = damage.iter().fold(0u32, |nodes, damage| nodes | 1 << damage.node.0);
    if damaged.count_ones() <= 2 {
        Survival::Everything
    } else if damage
        .iter()
        .all(|damage| matches!(damage.kind, DamageKind::Wipe | DamageKind::Spare))
    {
        Survival::SafetyOnly
    } else {
        Survival::Nothing
    }
}

/// Beyond that, any disks may be damaged or replaced while another replica is intact. The last intact
/// one may be emptied too, unless an old disk could then serve: the store must be right, or silent.
pub fn survives_now(
    world: &dyn Inspector,
    chains: &Chains,
    config: &Config,
    damage: &[Damage],
) -> Survival {
    let (assured, last) = (survives(damage), damage.last().expect("it asks about some damage"));
    if assured == Survival::Everything {
        return assured;
    }
    let is_emptied = |&node: &NodeId| {
        node == last.node
            || match recover(world.durable_copy(node), &Config { node, ..config.clone() }) {
                Ok(disk) => disk.last_position.index == 0 && !chains.is_refilling(node),
                Err(error) => matches!(error, StorageError::Superseded(_) | StorageError::Outdated),
            }
    };
    let are_most_emptied = || (0..NODES as u8).map(NodeId).filter(is_emptied).count() > NODES / 2;
    // Until a recovery that may lose writes is over, the disks that it left out are old ones.
    let is_settled = !chains.losses.is_in_doubt();
    if is_settled && chains.can_spare(last.node) {
        Survival::Everything
    } else if last.kind == DamageKind::Wipe
        && !has_replaced_machine(world)
        && ((is_settled && !chains.has_old_disk()) || are_most_emptied())
    {
        Survival::SafetyOnly
    } else {
        assured
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use DamageKind::{Corruption, Rollback, Spare, Wipe};
    use reprise::Span;

    fn after(harms: &[(u8, DamageKind)]) -> Survival {
        let damage = |&(node, kind)| Damage { node: NodeId(node), kind, at: Span::ZERO };
        survives(&harms.iter().map(damage).collect::<Vec<_>>())
    }

    #[test]
    fn a_third_node_may_be_damaged_only_if_all_damage_is_wipes_and_spares() {
        assert_eq!(after(&[(0, Rollback), (4, Corruption), (0, Wipe)]), Survival::Everything);
        assert_eq!(after(&[(0, Wipe), (1, Wipe), (2, Wipe)]), Survival::SafetyOnly);
        assert_eq!(after(&[(0, Spare), (1, Spare)]), Survival::Everything);
        assert_eq!(after(&[(0, Wipe), (1, Wipe), (2, Spare)]), Survival::SafetyOnly);
        assert_eq!(after(&[(0, Wipe), (1, Rollback), (2, Wipe)]), Survival::Nothing);
    }
}
