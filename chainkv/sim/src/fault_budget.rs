//! How much damage chainkv claims to survive.

use reprise::{Damage, DamageKind, Survival};

/// Every chain has at least three members, so two damaged nodes always leave one intact. Counting
/// every node that was ever damaged is cautious, but does not rely on the store to say which have
/// recovered. This only limits the faults: `liveness` works out by itself whether a copy has survived.
/// A spare counts like an old disk, since the machine that it replaces may come back with one.
pub fn survives(damage: &[Damage]) -> Survival {
    let damaged = damage.iter().fold(0u32, |nodes, damage| nodes | 1 << damage.node.0);
    if damaged.count_ones() <= 2 {
        Survival::Everything
    } else if damage.iter().all(|damage| damage.kind == DamageKind::Wipe) {
        Survival::SafetyOnly
    } else {
        Survival::Nothing
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use DamageKind::{Corruption, Rollback, Spare, Wipe};
    use reprise::{NodeId, Span};

    fn after(harms: &[(u8, DamageKind)]) -> Survival {
        let damage = |&(node, kind)| Damage { node: NodeId(node), kind, at: Span::ZERO };
        survives(&harms.iter().map(damage).collect::<Vec<_>>())
    }

    #[test]
    fn a_third_node_may_be_damaged_only_if_all_damage_is_wipes() {
        assert_eq!(after(&[(0, Rollback), (4, Corruption), (0, Wipe)]), Survival::Everything);
        assert_eq!(after(&[(0, Wipe), (1, Wipe), (2, Wipe)]), Survival::SafetyOnly);
        assert_eq!(after(&[(0, Spare), (1, Spare)]), Survival::Everything);
        assert_eq!(after(&[(0, Wipe), (1, Wipe), (2, Spare)]), Survival::Nothing);
        assert_eq!(after(&[(0, Wipe), (1, Rollback), (2, Wipe)]), Survival::Nothing);
    }
}
