//! Goes back to a rare feature, and answers it, or something that follows it, with a reflex. Or does
//! once more what led to the feature, since some damage shows only when a second node has it.

use super::Context;
use crate::expand::is_event;
use crate::explore::features::Detail;
use crate::profile::Signal;
use reprise_plan::{Plan, Span, Target, Trigger};

const ONCE_MORE_PERCENT: u32 = 35;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    if context.rng.percent(ONCE_MORE_PERCENT) {
        return if context.rng.percent(50) { once_more(context) } else { on_more_nodes(context) };
    }
    let message = context.rng.percent(50).then(|| context.features.rare(Signal::Messages, 3, context.rng));
    let entry = message.flatten().or_else(|| context.rare_feature())?;
    let mut mutator = context.mutate(&entry);
    let (at, on) = match entry.detail {
        Detail::Message { ref kind, sent_at, .. } => {
            (sent_at, Trigger { sent: Some(context.nameable(kind)?), ..Trigger::default() })
        }
        _ if entry.moment.probe.is_some() => (entry.moment.at, mutator.trigger(entry.moment.probe)?),
        _ => (entry.moment.at, context.cue()?),
    };
    mutator.cut_back(at);
    let (at, before) = (at.saturating_sub(Span::micros(1)), mutator.plan.faults.len());
    if mutator.rng.percent(50) {
        mutator.hand_over(at, at, entry.moment.at + Span::micros(1));
    }
    mutator.add_reflex(at, on)?;
    let reflex = mutator.plan.faults[before..].to_vec();
    let mut shift = Span::ZERO;
    while mutator.rng.percent(40) {
        shift += mutator.reaction_times(1, 80);
        mutator.repeat(&reflex, shift, 0, 100);
    }
    let lasts = reflex.iter().map(|fault| fault.lasts).max()?.min(mutator.reaction_time() * 2);
    Some(mutator.close(at + shift + lasts))
}

pub(super) fn once_more(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.rare_feature()?;
    let mut mutator = context.mutate(&entry);
    mutator.keep_until(entry.moment.at);
    let from = entry.moment.at.min(entry.plan.calm_at).saturating_sub(mutator.reaction_times(50, 500));
    let faults: Vec<_> = mutator.plan.faults.iter().filter(|it| it.at > from).cloned().collect();
    let period = entry.moment.at - faults.iter().map(|fault| fault.at).min()?;
    let mut shift = Span::ZERO;
    for _ in 0..mutator.rng.log_uniform(1, 3) {
        shift += period + mutator.reaction_times(5, 100);
        let turn = mutator.any_node().0;
        mutator.repeat(&faults, shift, turn, 100);
    }
    Some(mutator.close(entry.moment.at + shift))
}

/// Has the last few faults that struck the feature's node strike others too.
pub(super) fn on_more_nodes(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.rare_feature()?;
    let (mut mutator, node) = (context.mutate(&entry), entry.moment.node);
    mutator.keep_until(entry.moment.at);
    let (_, majority) = mutator.minority_without(node);
    let target = if mutator.rng.percent(60) { Target::All } else { Target::Nodes(majority) };
    let faults = mutator.plan.faults.iter_mut().rev().filter(|it| {
        let is_others = matches!(&it.target, Target::Nodes(nodes) if !nodes.contains(&node));
        is_event(it) && !is_others && it.target != Target::All
    });
    let count = mutator.rng.between(1, 3) as usize;
    faults.take(count).for_each(|fault| fault.target = target.clone());
    Some(mutator.close(entry.moment.at))
}
