//! Keeps the network or the disks unreliable for a whole run, with ordinary faults on top. When a
//! third of all messages are lost or late, every step of a protocol is often left half done. When
//! syncs are as slow as elections, nodes often act on state that is not durable yet.

use super::Context;
use crate::expand::Mutator;
use reprise_plan::{FaultKind, Action, Chance, Pick, Plan, Target};

const ROLE_CHANGES_PERCENT: u32 = 50;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let plan = match context.rng.percent(ROLE_CHANGES_PERCENT) {
        true => super::role_changes::propose(context),
        false => None,
    };
    let plan = plan.unwrap_or_else(|| context.new_plan().fresh());
    let mut mutator = context.mutate_plan(&plan);
    let from = mutator.reaction_times(25, 50);
    for _ in 0..mutator.rng.between(1, 3) {
        let action = bad_condition(&mut mutator, &context.catalog.message_kinds)?;
        mutator.add_throughout((from, plan.calm_at), Target::All, action);
    }
    mutator.plan.faults.sort_by_key(|fault| fault.at);
    Some(mutator.plan)
}

pub(super) fn bad_condition(mutator: &mut Mutator<'_>, kinds: &[String]) -> Option<Action> {
    let kind = mutator.rng.pick(kinds).filter(|_| mutator.rng.percent(30)).cloned();
    let highest = if kind.is_some() { 900_000 } else { 450_000 };
    let per_million = Chance(mutator.rng.between(100_000, highest) as u32);
    let (pick, by) = (Pick { per_million, kind, ..Pick::ALL }, mutator.reaction_times(5, 100));
    Some(
        match mutator.one_of(&[FaultKind::Loss, FaultKind::Loss, FaultKind::Reorder, FaultKind::Reorder, FaultKind::Duplicate, FaultKind::DiskSlow])? {
            FaultKind::Loss => Action::Loss(pick),
            FaultKind::Reorder => Action::reorder(pick, by),
            FaultKind::Duplicate => Action::Duplicate(pick),
            _ => Action::DiskSlow { by: by / 3 },
        },
    )
}
