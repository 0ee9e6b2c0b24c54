//! Sends clients of several shapes to one node of a well cluster: deep pipelines, long values, slow
//! readers and idle connections. Meanwhile the node may be asked to stop, or be struck by a fault.

use super::Context;
use reprise_plan::{FaultKind::*, Plan, Target};

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.make_well();
    let (shape, node) = (mutator.shape()?, mutator.any_node());
    let (at, lasts) = (mutator.reaction_times(50, 80), mutator.reaction_times(200, 350));
    let target = Target::Nodes(vec![node]);
    mutator.add_filling(shape);
    for _ in 0..mutator.rng.log_uniform(1, 3) {
        let at = at + mutator.reaction_times(1, 50);
        mutator.add_pipelines(at, shape, node);
    }
    if mutator.rng.percent(15) {
        mutator.add_idle_clients(at, shape, node);
    }
    if mutator.rng.percent(20) {
        mutator.add_closed_loop((at, lasts), shape, None);
    }
    if let Some(slow) = mutator.plain(&[ThrottleClients]).filter(|_| mutator.rng.percent(50)) {
        mutator.add(at, lasts, target.clone(), slow);
    }
    if let Some(stop) = mutator.plain(&[Terminate]).filter(|_| mutator.rng.percent(50)) {
        let at = at + mutator.reaction_times(5, 70);
        mutator.add(at, lasts, target.clone(), stop);
    }
    if mutator.rng.percent(35) {
        let at = at + mutator.reaction_times(1, 50);
        let (target, kinds) = match mutator.rng.percent(50) {
            true => (target, &[FewDescriptors, CpuSlow, Throttle, Partition][..]),
            false => (Target::AllBut(target.into()), &[Crash, Pause, DiskSlow][..]),
        };
        mutator.plain(kinds).into_iter().for_each(|it| mutator.add(at, lasts, target.clone(), it));
    }
    Some(Plan { calm_at: at + lasts, ..mutator.close(at) })
}
