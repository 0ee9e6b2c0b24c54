//! Takes the plans that came closest to breaking a rule, and makes small changes to get closer. The
//! measures are those of `features::margins`, and any that the system reports with `margin!`.

use super::Context;
use crate::expand::{Moment, Mutator, is_event};
use reprise_plan::{Fault, LuckChange, Plan, Seed, Span, Target};

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.features.near_miss(context.rng)?;
    let (mut mutator, moment) = (context.mutate(&entry), entry.moment);
    mutator.keep_until(moment.at);
    for _ in 0..mutator.rng.log_uniform(1, 3) {
        change_a_little(&mut mutator, &moment);
    }
    Some(mutator.close(moment.at))
}

fn change_a_little(mutator: &mut Mutator<'_>, moment: &Moment) {
    let earlier = moment.at.saturating_sub(mutator.reaction_times(5, 100));
    match mutator.rng.below(10) {
        0..=2 => shift_a_late_fault(mutator),
        8 | 9 => strike_node_later(mutator, moment),
        3 => {
            let names: Vec<_> = mutator.rules().settings.keys().collect();
            mutator.rng.pick(&names).into_iter().for_each(|name| mutator.vary_setting(name));
        }
        4 => {
            let luck = Seed(mutator.rng.next_u64());
            mutator.plan.luck_changes.retain(|change| change.at < earlier);
            mutator.plan.luck_changes.push(LuckChange { at: earlier, luck });
        }
        5 => {
            // A margin that is measured by polling cannot be smaller than the polling interval.
            let every = mutator.perhaps_interval(100, 0, 3).max(mutator.reaction_time() / 400);
            mutator.plan.workload.read_after_write.iter_mut().for_each(|it| it.poll_every = every);
        }
        6 => {
            let target = match mutator.rng.percent(60) {
                true => Target::Nodes(vec![moment.node]),
                false => mutator.target(moment),
            };
            if let Some((lasts, target, action)) = mutator.any_fault(target) {
                mutator.add(earlier, lasts, target, action);
            }
        }
        _ => mutator.tweak(moment),
    }
}

/// Moves the start or the end of one of the last few faults.
fn shift_a_late_fault(mutator: &mut Mutator<'_>) {
    let (back, shift) = (mutator.rng.log_uniform(0, 4) as usize, mutator.reaction_times(1, 25));
    let (is_later, moves_start) = (mutator.rng.percent(50), mutator.rng.percent(60));
    let shifted = |time: Span| if is_later { time + shift } else { time.saturating_sub(shift) };
    let rules = mutator.rules();
    let Some(fault) = mutator.plan.faults.iter_mut().rev().filter(|it| is_event(it)).nth(back)
    else {
        return;
    };
    if moves_start {
        fault.at = shifted(fault.at);
    } else if let Some(rule) = rules.faults.get(&fault.action.kind()) {
        fault.lasts = rule.lasts.clamp(shifted(fault.lasts));
    }
}

/// Postpones the latest fault that singles out the node of the near miss.
fn strike_node_later(mutator: &mut Mutator<'_>, moment: &Moment) {
    let shift = mutator.reaction_times(2, 40);
    let strikes_node = |it: &&mut Fault| {
        is_event(it) && matches!(&it.target, Target::Nodes(nodes) if nodes.contains(&moment.node))
    };
    if let Some(fault) = mutator.plan.faults.iter_mut().rfind(strikes_node) {
        fault.at = (fault.at + shift).min(moment.at);
    }
}
