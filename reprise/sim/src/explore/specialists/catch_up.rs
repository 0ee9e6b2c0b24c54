//! Lets nodes fall far behind, and disturbs them while they catch up under load. Snapshot transfer
//! is among the hardest code in a replicated system, and a short run seldom has enough data for it.

use super::Context;
use super::stalls_under_load::slow_down;
use crate::expand::Moment;
use reprise_plan::{CrashPoint, Plan, Target};

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    // Small sizes make a little data fill many log files and many chunks.
    for (name, rule) in &context.rules.settings {
        let range = rule.guided.unwrap_or(rule.range);
        let percent = if rule.guided.is_some() { 65 } else { 30 };
        if rule.percent != Some(0) && range.low < range.high && mutator.dice.percent(percent) {
            mutator.plan.settings.insert(name.clone(), range.low);
        }
    }
    let (at, away_for) = (mutator.reaction_times(40, 80), mutator.reaction_times(40, 120));
    let moment = Moment::plain(at, mutator.any_node());
    let behind = Target::Nodes(mutator.victims(&moment, 65));
    let action = mutator.plain(&["partition", "partition", "crash", "power_loss", "wipe"])?;
    mutator.add(at, away_for, behind.clone(), action);

    let (back, lasts) = (at + away_for, mutator.reaction_times(30, 100));
    mutator.add_steady_load(at.saturating_sub(away_for / 8), away_for + lasts);
    while mutator.dice.percent(60) {
        let (at, lasts) = (back + mutator.reaction_times(0, 25), mutator.share_of(lasts, 20, 100));
        slow_down(&mut mutator, behind.clone(), at, lasts);
    }
    if let Some(action) =
        mutator.plain(&["power_loss", "crash"]).filter(|_| mutator.dice.percent(40))
    {
        let (before, skip) = (Some(CrashPoint::ANY_CALL.into()), mutator.dice.below(30) as u32);
        let point = CrashPoint { before, skip, unsynced: Vec::new() };
        let down_for = mutator.reaction_times(0, 10);
        mutator.add_at_crash_point((back, down_for), behind, action, point);
    }
    if mutator.dice.percent(60) {
        let at = back + mutator.share_of(lasts, 0, 60);
        mutator.add_a_few_faults(&Moment { at, ..moment });
    }
    Some(mutator.close(back + lasts / 2))
}
