//! A well cluster, steady load, and one long fault on one node, swept over its kind, the node's role
//! and the direction of its links. Other plans have so many faults that they excuse any delay. These
//! leave no excuse, so they are the ones that test a system's [`Service`](crate::Service).

use super::Context;
use crate::expand::{Mutator, needs_load};
use reprise_plan::{Action, FaultKind, FaultKind::*, Plan, Span, Target};

/// Faults on messages come in many more forms than the others, so they are listed more often.
#[rustfmt::skip]
const FAILURES: &[FaultKind] = &[
    Loss, Loss, Loss, Loss, Loss, Reorder, Reorder, Reorder, Partition, Partition, Throttle, Throttle,
    Clog, Corrupt, Crash, Pause, DiskStall, DiskSlow, ThrottleDisk, ReadSlow, ReadSlow, CpuSlow,
    JobStall, DiskFull, DiskNearlyFull, FewDescriptors,
];
/// After these a node has something to catch up on.
const ABSENCES: &[FaultKind] = &[Crash, Crash, Pause, Wipe];
const SHORTAGES: &[FaultKind] = &[
    Throttle, Throttle, Throttle, ThrottleDisk, DiskSlow, ReadSlow, CpuSlow, DiskNearlyFull,
    FewDescriptors,
];

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.make_well();
    let at = mutator.reaction_times(60, 100);
    let is_absence = mutator.rng.percent(20);
    let (kinds, lasts, then) = match is_absence {
        true => (ABSENCES, mutator.reaction_times(25, 100), mutator.reaction_times(550, 650)),
        false => (FAILURES, mutator.reaction_times(250, 400), Span::ZERO),
    };
    let until = at + lasts + then;
    if mutator.rng.percent(if is_absence { 50 } else { 20 }) {
        add_shortage(&mut mutator, at / 2, until);
    }
    // Without a failure, the load alone must upset nothing.
    if mutator.rng.percent(93) {
        let node = Target::Nodes(vec![mutator.any_node()]);
        for _ in 0..if mutator.rng.percent(15) { 2 } else { 1 } {
            add_failure(&mut mutator, (at, lasts), kinds, &node)?;
        }
    }

    let actions = || mutator.plan.faults.iter().map(|fault| fault.action.clone());
    let is_needed = is_absence || actions().any(|it| needs_load(&it)) || actions().len() == 0;
    let bandwidth = actions().find_map(|mut it| it.rate_mut().copied());
    if let Some(shape) = mutator.shape().filter(|_| is_needed || mutator.rng.percent(15)) {
        if mutator.rng.percent(50) {
            mutator.add_filling(shape);
        }
        let offered = bandwidth.map(|rate| rate * mutator.rng.log_uniform(50, 400) / 100);
        mutator.add_closed_loop((at / 2, until - at / 2), shape, offered);
    }
    Some(Plan { calm_at: until, ..mutator.close(until) })
}

fn add_shortage(mutator: &mut Mutator<'_>, at: Span, until: Span) -> Option<()> {
    let mut action = mutator.plain(SHORTAGES)?;
    action.far_side_mut().map(Option::take);
    mutator.add(at, until - at, Target::All, action);
    Some(())
}

/// A fault on the node itself, or on its links to one peer or all, in either direction or both.
fn add_failure(
    mutator: &mut Mutator<'_>,
    (at, lasts): (Span, Span),
    kinds: &[FaultKind],
    node: &Target,
) -> Option<()> {
    let mut action = mutator.plain(kinds)?;
    // Mild faults are common enough elsewhere, and no system need do anything about them.
    if mutator.rng.percent(70) {
        mutator.strengthen(&mut action);
    }
    let is_on_card = matches!(action, Action::Throttle(ref it) if it.whole_machine);
    if action.far_side_mut().is_none() || is_on_card {
        mutator.add(at, lasts, node.clone(), action);
        return Some(());
    }
    match &mut action {
        Action::Partition { one_way, .. } => *one_way = true,
        Action::Reorder { by, at_least, .. } if mutator.rng.percent(50) => *at_least = *by,
        _ => {}
    }
    let peer = Some(Target::Nodes(vec![mutator.any_node()]));
    let peer = peer.filter(|peer| peer != node && mutator.rng.percent(40));
    let peers = &peer.unwrap_or_else(|| Target::AllBut(node.clone().into()));
    let ways = [(node, peers), (peers, node)];
    for (from, to) in &ways[[0..1, 1..2, 0..2, 0..2][mutator.rng.below(4) as usize].clone()] {
        *action.far_side_mut()? = Some((*to).clone());
        mutator.add(at, lasts, (*from).clone(), action.clone());
    }
    Some(())
}
