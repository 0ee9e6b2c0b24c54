//! Keeps the cluster divided while its majority changes, step by step. Nothing heals in between, so
//! each absent node stays in the past in which it left. Then the absent nodes are given a majority,
//! with a node that has forgotten, or with a machine that a spare had replaced.
//!
//! Independent faults seldom get this far, since one heartbeat between two of them tells a node all
//! that it has missed.

use super::Context;
use crate::expand::Mutator;
use reprise_plan::FaultKind::*;
use reprise_plan::{Action, Chance, NodeId, Plan, Span, Target};

const STEPS_MAX: u64 = 7;
/// The shares of plans that have each optional part.
const SPARE_PERCENT: u32 = 30;
const REFLEXES_PERCENT: u32 = 50;
const UNDONE_WORK_PERCENT: u32 = 40;
const LATE_NEWS_PERCENT: u32 = 40;
const LOAD_PERCENT: u32 = 20;
const RESTARTS_PERCENT: u32 = 40;

/// The two sides. Those that are `away` are in the order in which they left.
struct Sides {
    majority: Vec<NodeId>,
    away: Vec<NodeId>,
}

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.brisk_plan();
    mutator.can_shift_quorum().then_some(())?;
    let mut has = |percent| mutator.rng.percent(percent);
    let (spare, reflexes, restarts) = (has(SPARE_PERCENT), has(REFLEXES_PERCENT), has(RESTARTS_PERCENT));
    let (undone_work, late_news, load) = (has(UNDONE_WORK_PERCENT), has(LATE_NEWS_PERCENT), has(LOAD_PERCENT));
    let replaced = mutator.one_of(&[Spare]).filter(|_| spare).map(|_| mutator.any_node());
    let mut sides = Sides { majority: mutator.nodes().collect(), away: Vec::new() };
    let most_away = (sides.majority.len() - 1) / 2;
    let (mut at, mut starts) = (mutator.warm_up(), Vec::new());
    let steps = mutator.rng.between(2, if replaced.is_some() { 3 } else { STEPS_MAX });
    for _ in 0..steps {
        let (absent, rng) = (sides.away.len(), &mut mutator.rng);
        let (back, out) = match rng.percent(if replaced.is_some() { 20 } else { 55 }) {
            true => (absent, most_away),
            false if absent < most_away => (0, 1),
            false => (1, usize::from(rng.percent(75))),
        };
        // Those that came last often leave first, so that two minorities take turns.
        sides.majority.reverse();
        if back < most_away || rng.percent(50) {
            rng.shuffle(&mut sides.majority);
        }
        sides.majority.sort_by_key(|&node| Some(node) == replaced);
        let leaving: Vec<_> = sides.majority.drain(..out).collect();
        if back == most_away && mutator.rng.percent(50) {
            forget(&mut mutator, &sides.majority, at, &starts);
        }
        sides.majority.extend(sides.away.drain(..back));
        sides.away.extend(&leaving);

        let falls_far_behind = load && mutator.rng.percent(25);
        let lasts = match mutator.rng.percent(15) {
            _ if falls_far_behind => mutator.reaction_times(200, 400),
            true => mutator.reaction_times(10, 60),
            false => mutator.reaction_times(60, 130),
        };
        let lasts = mutator.rules().faults[&Partition].lasts.clamp(lasts);
        divide(&mut mutator, &sides.away, at, lasts)?;
        if !leaving.is_empty() {
            stop(&mut mutator, &leaving, at, lasts);
            if late_news {
                mutator.delay_last_messages(target(&leaving), at, lasts);
            }
            if undone_work && mutator.rng.percent(60) {
                leave_work_undone(&mut mutator, &leaving, at, lasts);
            }
        }
        if falls_far_behind {
            mutator.add_steady_load(at, at + lasts);
            mutator.add_burst(at + lasts / 2, 30);
        } else if load && mutator.rng.percent(40) {
            mutator.add_steady_load(at + lasts / 2, at + lasts);
        }
        if restarts && mutator.rng.percent(40) {
            let after = if mutator.rng.percent(50) { Span::ZERO } else { mutator.share_of(lasts, 0, 100) };
            restart(&mut mutator, &sides.majority, at + after);
        }
        if reflexes && mutator.rng.percent(60) {
            context.cue().and_then(|on| mutator.add_reflex(at, on));
        }
        starts.push(at);
        at += lasts;
    }
    let end = match replaced {
        Some(node) => wake_old_machine(&mut mutator, node, sides.away, at, &starts)?,
        None => at.saturating_sub(mutator.reaction_time() / 2),
    };
    mutator.add_backdrop();
    Some(mutator.close(end))
}

fn target(nodes: &[NodeId]) -> Target {
    let mut nodes = nodes.to_vec();
    nodes.sort();
    Target::Nodes(nodes)
}

/// Cuts these nodes off, together or each alone.
fn divide(mutator: &mut Mutator<'_>, away: &[NodeId], at: Span, lasts: Span) -> Option<()> {
    let group = if mutator.rng.percent(50) { 1 } else { away.len().max(1) };
    for nodes in away.chunks(group) {
        let cut = mutator.plain(&[Partition])?;
        mutator.add(at, lasts, target(nodes), cut);
    }
    Some(())
}

/// Perhaps stops a node as it leaves, so that it does not notice its absence.
fn stop(mutator: &mut Mutator<'_>, leaving: &[NodeId], at: Span, lasts: Span) {
    if let Some(action) = mutator.plain(&[Pause, Suspend, Freeze, Crash])
        && mutator.rng.percent(30)
    {
        let (after, lasts) = (mutator.reaction_times(0, 20), lasts + mutator.reaction_times(1, 25));
        mutator.add(at + after, lasts, target(&leaving[..1]), action);
    }
}

/// Has nodes leave with many writes that the others never get, and perhaps with their own background
/// work behind. Often few writes follow, so that the
/// stale log stays the longer one.
fn leave_work_undone(mutator: &mut Mutator<'_>, leaving: &[NodeId], at: Span, lasts: Span) {
    let muted_for = mutator.reaction_times(3, 25).min(at);
    let mute = Action::Partition { from: None, one_way: true, clients: false };
    mutator.add(at - muted_for, muted_for, target(leaving), mute);
    mutator.add_burst(at - muted_for, 0);
    if let Some(stall) = mutator.plain(&[JobStall]).filter(|_| mutator.rng.percent(30)) {
        let stalled_for = mutator.reaction_times(30, 60).min(at);
        mutator.add(at - stalled_for, stalled_for + lasts * 2, target(leaving), stall);
        mutator.add_steady_load(at - stalled_for, at);
    }
    if mutator.one_of(&[Lull]).is_some() && mutator.rng.percent(60) {
        let lull = Action::Lull { per_million: Chance::CERTAIN, except: None };
        let lasts = mutator.share_of(lasts, 60, 100);
        mutator.add(at, lasts, Target::All, lull);
    }
}

/// Restarts the only nodes that could tell the returning ones what they missed. An old disk is from
/// the start of one of the last two steps.
fn forget(mutator: &mut Mutator<'_>, witnesses: &[NodeId], at: Span, starts: &[Span]) -> Option<()> {
    let mut action = mutator.plain(&[Crash, PowerLoss, Wipe, Rollback, Rollback, Rollback])?;
    if let Action::Rollback { by } = &mut action {
        let steps = if mutator.rng.percent(75) { 1 } else { 2 };
        *by = at - *starts.get(starts.len().saturating_sub(steps))?;
    }
    let lasts = mutator.reaction_times(0, 2);
    mutator.add(at, lasts, target(witnesses), action);
    mutator.drop_unsynced(50);
    Some(())
}

/// Restarts the node that came back last, or all.
fn restart(mutator: &mut Mutator<'_>, majority: &[NodeId], at: Span) -> Option<()> {
    let (action, lasts) = (mutator.plain(&[Crash, PowerLoss])?, mutator.reaction_times(0, 5));
    let nodes = if mutator.rng.percent(50) { Target::All } else { target(&[*majority.last()?]) };
    mutator.add(at, lasts, nodes, action);
    Some(())
}

/// Has a spare replace `node` in one of the last two steps. At `at` the old machine wakes among the
/// absent nodes. Returns when they have had time to act on it.
fn wake_old_machine(mutator: &mut Mutator<'_>, node: NodeId, away: Vec<NodeId>, at: Span, starts: &[Span]) -> Option<Span> {
    let steps = if mutator.rng.percent(75) { 2 } else { 1 };
    let hangs_for = mutator.rules().faults[&Spare].by.clamp(at - starts[starts.len() - steps]).min(at);
    let (peers, lasts) = (target(&away), mutator.reaction_time() * 2);
    let spare = Action::Spare {
        hangs_for,
        stale_peers: (!away.is_empty()).then(|| peers.clone()),
        stale_clients: mutator.rng.percent(50),
        stale_on_waking: true,
    };
    mutator.add(at - hangs_for, hangs_for + lasts, target(&[node]), spare);
    let cut = mutator.plain(&[Partition]).filter(|_| !away.is_empty())?;
    mutator.add(at, lasts, Target::AnyOf(vec![peers, Target::Replaced]), cut);
    Some(at + lasts / 4)
}
