//! Puts another specialist's new plan under conditions that its maker did not think of. Each of those
//! was written for bugs that were known, and an unknown one often needs one more circumstance.

use super::Context;
use super::extreme_settings::move_settings;
use crate::expand::{Moment, Mutator, first_event, is_event};
use reprise_plan::FaultKind::*;
use reprise_plan::{Action, Plan, Span, Target};

const TWISTS_MAX: u64 = 2;

/// One that the profile does not allow changes nothing, or gives `None`.
type Twist = fn(&mut Mutator<'_>) -> Option<()>;

const TWISTS: [Twist; 6] = [
    change_pace,
    slow_two_nodes,
    load_at_faults,
    shrink_sizes,
    skew_clocks,
    add_faults,
];

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let plan = context.whole_plan()?;
    let mut mutator = context.mutate_plan(&plan);
    for _ in 0..mutator.rng.log_uniform(1, TWISTS_MAX) {
        mutator.rng.pick(&TWISTS)?(&mut mutator);
    }
    mutator.fit_lengths();
    context.within_profile(mutator.plan)
}

/// A time from the first fault on, and within this share of the time until the calm.
fn time_among_faults(mutator: &mut Mutator<'_>, percent: u64) -> Span {
    let first = first_event(&mutator.plan);
    first + mutator.share_of(mutator.plan.calm_at.saturating_sub(first), 0, percent)
}

/// Hurried faults strike in the middle of a recovery, and slow ones outlast its timeouts.
fn change_pace(mutator: &mut Mutator<'_>) -> Option<()> {
    let percent = match mutator.rng.percent(50) {
        true => mutator.rng.between(35, 70),
        false => mutator.rng.between(140, 250),
    };
    let (first, plan) = (first_event(&mutator.plan), &mut mutator.plan);
    let paced = |time: Span| time.min(first) + time.saturating_sub(first) * percent / 100;
    for fault in plan.faults.iter_mut().filter(|fault| is_event(fault)) {
        let (old, at) = (fault.at, paced(fault.at));
        match &mut fault.action {
            Action::Rollback { by } => *by = at - paced(old.saturating_sub(*by)),
            Action::Spare { hangs_for, .. } => *hangs_for = paced(old + *hangs_for) - at,
            _ => {}
        }
        (fault.at, fault.lasts) = (at, paced(old + fault.lasts) - at);
    }
    plan.workload.bursts.iter_mut().for_each(|burst| burst.at = paced(burst.at));
    plan.calm_at = paced(plan.calm_at);
    Some(())
}

/// Background work then straddles a checkpoint or a change of role, on each node in another way.
fn slow_two_nodes(mutator: &mut Mutator<'_>) -> Option<()> {
    let kinds = [JobStall, JobStall, DiskSlow, DiskStall, ReadSlow, CpuSlow, ThrottleDisk];
    let head_start = first_event(&mutator.plan) / 2;
    for _ in 0..2 {
        let (action, node) = (mutator.plain(&kinds)?, mutator.any_node());
        let (at, lasts) = (time_among_faults(mutator, 60), mutator.reaction_times(100, 400));
        mutator.add(at.saturating_sub(head_start), lasts, Target::Nodes(vec![node]), action);
    }
    if mutator.rng.percent(50) {
        let at = time_among_faults(mutator, 60).saturating_sub(head_start);
        mutator.add_steady_load(at, at + mutator.reaction_time());
    }
    Some(())
}

/// Logs then differ by many entries, and absent nodes fall behind what the others retain.
fn load_at_faults(mutator: &mut Mutator<'_>) -> Option<()> {
    let Plan { faults, calm_at, .. } = &mutator.plan;
    let events = faults.iter().filter(|fault| is_event(fault));
    let changes = events.flat_map(|fault| [fault.at, fault.at + fault.lasts]);
    let changes = Vec::from_iter(changes.filter(|at| at < calm_at));
    for _ in 0..mutator.rng.log_uniform(2, 8) {
        let within = if mutator.rng.percent(60) { 3 } else { 100 };
        let at = *mutator.rng.pick(&changes)? + mutator.reaction_times(0, within);
        let operations = mutator.rng.log_uniform(20, 250);
        mutator.add_operations(at, operations);
    }
    mutator.rng.percent(60).then(|| lengthen_values(mutator))
}

/// A storage engine then goes through its rarer shapes within a short run.
fn shrink_sizes(mutator: &mut Mutator<'_>) -> Option<()> {
    move_settings(mutator, 85, |_, rule| rule.guided.is_some());
    lengthen_values(mutator);
    Some(())
}

fn lengthen_values(mutator: &mut Mutator<'_>) {
    let limits = &mutator.rules().workload;
    mutator.plan.workload.value_bytes_max = limits.value_bytes_max.high;
}

/// A margin of milliseconds shows only if the clocks differ, and a client asks within it.
fn skew_clocks(mutator: &mut Mutator<'_>) -> Option<()> {
    for node in Vec::from_iter(mutator.nodes()) {
        let action = mutator.plain(&[ClockDrift, ClockOffset])?;
        mutator.add(Span::ZERO, mutator.plan.calm_at, Target::Nodes(vec![node]), action);
    }
    let every = mutator.perhaps_interval(100, 1, 2);
    mutator.plan.workload.read_after_write.as_mut().map(|load| load.poll_every = every)
}

fn add_faults(mutator: &mut Mutator<'_>) -> Option<()> {
    for _ in 0..mutator.rng.between(1, 3) {
        let moment = Moment::plain(time_among_faults(mutator, 90), mutator.any_node());
        mutator.add_a_few_faults(&moment);
    }
    Some(())
}
