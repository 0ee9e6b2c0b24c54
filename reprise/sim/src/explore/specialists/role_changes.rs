//! Takes away each node that gains a role, the moment it does, several times in a row. A series of
//! leaders that each did only part of their work leaves logs that disagree in the most intricate
//! ways, as in figure 8 of the Raft paper. Faults at fixed times almost never hit every such
//! moment.

use super::Context;
use crate::expand::{Moment, Mutator};
use reprise_plan::{FaultKind, Plan, Span, Target, Trigger};

/// The share of plans that start from new settings and no other faults.
const NEW_PLAN_PERCENT: u32 = 50;
const KINDS: [FaultKind; 7] =
    [FaultKind::Partition, FaultKind::Partition, FaultKind::Partition, FaultKind::Crash, FaultKind::Crash, FaultKind::PowerLoss, FaultKind::Pause];

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.rare_feature()?;
    let is_new = context.rng.percent(NEW_PLAN_PERCENT);
    let mut mutator = if is_new { context.new_plan() } else { context.mutate(&entry) };
    let (mut at, roles) = (entry.moment.at, &context.catalog.roles);
    if is_new {
        at = mutator.warm_up();
    } else {
        mutator.keep_until(at);
        mutator.hand_over(at, at, at);
    }

    let mut role = exclusive_role(&mut mutator, roles, &entry.moment)?;
    let first = match mutator.rng.percent(50) {
        true => Target::Role(role.clone()),
        false => Target::Nodes(vec![mutator.node_to_isolate(&entry.moment)]),
    };
    let mut end = at + take_away(&mut mutator, at, None, first)?;
    for _ in 0..mutator.rng.log_uniform(1, 8) {
        // The faults wait their turn in order of time.
        at += mutator.reaction_times(1, 10);
        if mutator.rng.percent(20) {
            role = exclusive_role(&mut mutator, roles, &entry.moment)?;
        }
        let delay =
            if mutator.rng.percent(35) { Span::ZERO } else { mutator.reaction_times(0, 15) };
        let on = Trigger { role: Some(role.clone()), delay, ..Trigger::default() };
        end += take_away(&mut mutator, at, Some(on), Target::Prober)? * 2 / 3;
    }
    Some(mutator.close(end))
}

/// Most often a role that at most one node has at the moment, such as leader or candidate.
fn exclusive_role(mutator: &mut Mutator<'_>, roles: &[String], moment: &Moment) -> Option<String> {
    let weight =
        |bit: usize| match moment.conditions.iter().filter(|it| it.roles >> bit & 1 == 1).count() {
            0 => 2,
            1 => 6,
            _ => 1,
        };
    let roles = roles.iter().take(32).enumerate();
    let weighted: Vec<_> =
        roles.flat_map(|(bit, it)| std::iter::repeat_n(it, weight(bit))).collect();
    mutator.rng.pick(&weighted).map(|&role| role.clone())
}

/// Returns about how long the next change of role will take.
fn take_away(
    mutator: &mut Mutator<'_>,
    at: Span,
    on: Option<Trigger>,
    target: Target,
) -> Option<Span> {
    let (action, lasts) = (mutator.plain(&KINDS)?, mutator.reaction_times(25, 100));
    // What the node has already sent would otherwise still arrive.
    if let Some(action) = mutator.plain(&[FaultKind::BreakConnections]).filter(|_| mutator.rng.percent(50))
    {
        mutator.add_on(at, on.clone(), Span::ZERO, target.clone(), action);
    }
    mutator.add_on(at, on, lasts, target, action);
    Some(lasts)
}
