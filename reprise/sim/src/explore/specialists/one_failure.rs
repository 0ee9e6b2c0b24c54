//! A well cluster, light load, and one long fault on one node, swept over its kind, the node's role
//! and the direction of its links. Other plans have so many faults that they excuse any delay. These
//! leave no excuse, so they are the ones that test a system's [`Service`](crate::Service).
//!
//! Such runs are cheap, and their faults have many forms. `under_pressure` and `comebacks` make the dear
//! ones, from accounts of their own.

use super::Context;
use crate::expand::Mutator;
use reprise_plan::{Action, Chance, FaultKind, FaultKind::*, Plan, Shape, Span, Target};

/// Faults on messages come in many more forms than the others, so they are listed more often.
#[rustfmt::skip]
const FAILURES: &[FaultKind] = &[
    Loss, Loss, Loss, Loss, Loss, Loss, Reorder, Reorder, Reorder, Reorder, Reorder, Partition, Partition,
    Clog, Corrupt, Crash, Pause, Pause, DiskStall, DiskSlow, CpuSlow, JobStall, DiskFull, FewDescriptors,
];

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.make_well(50);
    let (at, lasts) = (mutator.reaction_times(60, 100), mutator.reaction_times(250, 400));
    add_failures(&mut mutator, (at, lasts), FAILURES)?;
    // A fault that only long messages meet needs some.
    let lengths = mutator.plan.faults.iter().filter_map(|it| it.action.pick()?.longer_than);
    if let Some((value_bytes, shape)) = lengths.max().zip(mutator.shape()) {
        mutator.add_trickle((at / 2, at / 2 + lasts), Shape { value_bytes, ..shape });
    }
    Some(Plan { calm_at: at + lasts, ..mutator.close(at) })
}

/// One fault on one node, and sometimes a second.
pub(super) fn add_failures(
    mutator: &mut Mutator<'_>,
    during: (Span, Span),
    kinds: &[FaultKind],
) -> Option<()> {
    let node = Target::Nodes(vec![mutator.any_node()]);
    let count = if mutator.rng.percent(15) { 2 } else { 1 };
    (0..count).try_for_each(|_| add_failure(mutator, during, kinds, &node))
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
    if mutator.rng.percent(80) {
        mutator.strengthen(&mut action);
    }
    if action == Action::Pause && mutator.rng.percent(70) {
        // A container that has used up its share of the processor runs for a moment at a time.
        let (pause, moment) = (mutator.reaction_times(5, 25), mutator.reaction_time() / 1_000);
        let starts = (0..).map(|nth| at + (pause + moment) * nth);
        for start in starts.take_while(|&start| start < at + lasts) {
            mutator.add(start, pause, node.clone(), Action::Pause);
        }
        return Some(());
    }
    let is_on_card = matches!(action, Action::Throttle(ref it) if it.whole_machine);
    if action.far_side_mut().is_none() || is_on_card {
        mutator.add(at, lasts, node.clone(), action);
        return Some(());
    }
    let rules = mutator.rules();
    match &mut action {
        Action::Partition { one_way, .. } => *one_way = true,
        // A link that is too slow for a timeout is as good as cut, so most are quicker.
        Action::Reorder { by, .. } if mutator.rng.percent(60) => {
            *by = mutator.reaction_times(3, 25);
            make_steady(&mut action);
        }
        // A wrong MTU.
        Action::Loss(pick) if mutator.rng.percent(25) => {
            let length = rules.faults[&Loss].longer_than.uniform(&mut mutator.rng);
            (pick.per_million, pick.kind) = (Chance::CERTAIN, None);
            pick.longer_than = Some(length).filter(|&it| it > 0);
        }
        _ => {}
    }
    let peer = Some(Target::Nodes(vec![mutator.any_node()]));
    let peer = peer.filter(|peer| peer != node && mutator.rng.percent(50));
    let peers = &peer.unwrap_or_else(|| Target::AllBut(node.clone().into()));
    let ways = [(node, peers), (peers, node)];
    for (from, to) in &ways[[0..1, 1..2, 0..2, 0..2][mutator.rng.below(4) as usize].clone()] {
        *action.far_side_mut()? = Some((*to).clone());
        mutator.add(at, lasts, (*from).clone(), action.clone());
    }
    Some(())
}

/// Has every node, or every link, short of one thing, but not so short that nothing works.
pub(super) fn add_shortage(
    mutator: &mut Mutator<'_>,
    during: (Span, Span),
    kinds: &[FaultKind],
) -> Option<()> {
    let mut action = mutator.plain(kinds)?;
    action.far_side_mut().map(Option::take);
    if mutator.rng.percent(80) {
        mutator.soften(&mut action);
    }
    make_steady(&mut action);
    mutator.add_throughout(during, Target::All, action);
    Some(())
}

/// Turns a reordering into a plain delay.
fn make_steady(action: &mut Action) {
    if let Action::Reorder { pick, by, at_least } = action {
        (pick.per_million, pick.kind, pick.longer_than) = (Chance::CERTAIN, None, None);
        *at_least = *by;
    }
}

/// Load that asks for about all the bandwidth that the plan's faults leave, if they limit it.
pub(super) fn bytes_to_offer(mutator: &mut Mutator<'_>) -> Option<u64> {
    let bandwidth = mutator.plan.faults.iter_mut().find_map(|it| it.action.rate_mut().copied())?;
    Some(bandwidth * mutator.rng.log_uniform(50, 400) / 100)
}
