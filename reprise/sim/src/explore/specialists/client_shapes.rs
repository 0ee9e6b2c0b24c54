//! Sends clients of several shapes to one node of a well cluster: deep pipelines, long values, slow
//! readers and idle connections. Meanwhile the node may be asked to stop, or be struck by a fault.

use super::Context;
use reprise_plan::{Action, Chance, FaultKind::*, Plan, Target};

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    // Limits on buffers are among the settings, and only small ones are reached.
    mutator.make_well(95);
    let (shape, node) = (mutator.shape()?, mutator.any_node());
    let (at, lasts) = (mutator.reaction_times(50, 80), mutator.reaction_times(200, 350));
    let target = Target::Nodes(vec![node]);
    mutator.add_filling(shape);
    let (has_slow_readers, has_flood) = (mutator.rng.percent(40), mutator.rng.percent(25));
    if has_flood {
        mutator.add_flood(at, shape, node, has_slow_readers);
    }
    for _ in u64::from(has_flood)..mutator.rng.log_uniform(1, 3) {
        let at = at + mutator.reaction_times(1, 50);
        mutator.add_pipelines(at, shape, node);
    }
    if mutator.rng.percent(25) {
        mutator.add_idle_clients(at, shape, node);
    }
    if mutator.rng.percent(20) {
        mutator.add_closed_loop((at, lasts), shape, None);
    }
    if let Some(mut slow) = mutator.plain(&[ThrottleClients]).filter(|_| has_slow_readers) {
        if let Action::ThrottleClients { per_million, .. } = &mut slow
            && mutator.rng.percent(70)
        {
            *per_million = Chance::CERTAIN;
        }
        mutator.add(at, lasts, target.clone(), slow);
    }
    if let Some(stop) = mutator.plain(&[Terminate]).filter(|_| mutator.rng.percent(35)) {
        let at = at + mutator.reaction_times(5, 70);
        mutator.add(at, lasts, target.clone(), stop);
    }
    if mutator.rng.percent(25) {
        let at = at + mutator.reaction_times(1, 50);
        let (target, kinds) = match mutator.rng.percent(50) {
            true => (target, &[FewDescriptors, CpuSlow, Throttle, Partition][..]),
            false => (Target::AllBut(target.into()), &[Crash, Pause, DiskSlow][..]),
        };
        mutator.plain(kinds).into_iter().for_each(|it| mutator.add(at, lasts, target.clone(), it));
    }
    mutator.fit_sizes_to_data();
    Some(Plan { calm_at: at + lasts, ..mutator.close(at) })
}
