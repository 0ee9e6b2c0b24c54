//! Has clients press on one node of a well cluster, in one way and as hard as the profile allows, since
//! the code that enforces a limit runs only beyond it. Other clients then come to that node. Meanwhile
//! it may be asked to stop, or be struck by a fault.

use super::Context;
use super::extreme_settings::move_settings;
use Pressure::*;
use reprise_plan::{Action, Chance, FaultKind::*, Plan, Shape, Target};

#[derive(Clone, Copy, PartialEq)]
enum Pressure {
    Pipelines,
    LongPipeline,
    FloodOfCommands,
    FloodOfReplies,
    Chatter,
    Crowd,
}

#[rustfmt::skip]
const PRESSURES: &[Pressure] = &[
    Pipelines, Pipelines, Pipelines, Pipelines, Pipelines, LongPipeline, LongPipeline,
    FloodOfCommands, FloodOfCommands, FloodOfCommands, FloodOfReplies, FloodOfReplies,
    Chatter, Chatter, Chatter, Crowd, Crowd, Crowd, Crowd, Crowd,
];

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    // Limits on buffers are among the settings, and only small ones are reached.
    mutator.make_well(95);
    let (mut shape, node) = (mutator.shape()?, mutator.any_node());
    let (at, lasts) = (mutator.reaction_times(50, 80), mutator.reaction_times(280, 380));
    let (target, rules) = (Target::Nodes(vec![node]), &context.rules.shapes);
    let pressure = *mutator.rng.pick(PRESSURES)?;
    let is_flood = matches!(pressure, FloodOfCommands | FloodOfReplies);
    if (is_flood || pressure == LongPipeline) && mutator.rng.percent(85) {
        // The cheapest way to move many bytes.
        (shape.keys, shape.value_bytes) = (rules.keys.low.max(1), rules.value_bytes.high);
    }
    mutator.add_filling(shape);
    if mutator.rng.percent(10) {
        mutator.add_closed_loop((at, lasts), shape, None);
    }
    shape.node = Some(node);
    let has_slow_readers = mutator.rng.percent(if is_flood { 15 } else { 40 });
    match pressure {
        Pipelines => mutator.add_pipelines(at, shape, None),
        LongPipeline => mutator.add_long_pipeline(at, shape, has_slow_readers),
        FloodOfCommands => {
            // A node with room for the replies would store it all, which is dear.
            move_settings(&mut mutator, 90, |name, _| name.ends_with("_bytes"));
            mutator.add_flood(at, Shape { writes_percent: 60, ..shape })
        }
        FloodOfReplies => {
            // Several may each stay within a limit of their own, and together exceed a shared one.
            let clients = mutator.rng.between(1, 4) as u32;
            mutator.add_flood(at, Shape { clients, ..shape })
        }
        Chatter => mutator.add_chatter(at, shape),
        Crowd => mutator.add_idle_clients(at, shape),
    }
    // Those who come later must not suffer for it. Most ask for little, which keeps the run cheap.
    for _ in 0..mutator.rng.log_uniform((pressure == Crowd).into(), 2) {
        let at = at + mutator.reaction_times(1, 50);
        let bytes = mutator.rng.percent(85).then_some(2 * u64::from(rules.bytes.low));
        mutator.add_pipelines(at, shape, bytes);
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
