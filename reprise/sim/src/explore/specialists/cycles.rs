//! Repeats a few moves and reflexes round after round. Independent faults bring about a coincidence
//! once in a long while. Here every round tries the same one again, and builds on the last.

use super::Context;
use super::extreme_settings::move_to_limits;
use super::unreliable_cluster::bad_condition;
use crate::expand::{Moment, Mutator, is_event};
use reprise_plan::{Plan, Span, Target};

/// The share of plans that take their settings, load and buggify sites from a plan with a rare feature.
const INHERITED_PERCENT: u32 = 25;
/// The shares of plans that have each optional part.
const LIMITS_PERCENT: u32 = 30;
const REFLEXES_PERCENT: u32 = 70;
const LEASE_PERCENT: u32 = 40;
const BURSTS_PERCENT: u32 = 12;
const STEADY_LOAD_PERCENT: u32 = 5;
const AGED_PERCENT: u32 = 5;
const BAD_CONDITION_PERCENT: u32 = 18;
/// The share of rounds that have one more move, of their own.
const OWN_MOVE_PERCENT: u32 = 25;
const ROUNDS_MIN: u64 = 2;
const ROUNDS_MAX: u64 = 10;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.rare_feature();
    let mut mutator = match entry.as_ref().filter(|_| context.rng.percent(INHERITED_PERCENT)) {
        Some(entry) => context.mutate_plan(&entry.plan),
        None => {
            let mut mutator = context.new_plan();
            if mutator.rng.percent(LIMITS_PERCENT) {
                move_to_limits(&mut mutator, 75);
            }
            mutator
        }
    };
    mutator.plan.faults.retain(|fault| !is_event(fault));
    mutator.keep_until(Span::ZERO);
    mutator.read_after_write_from(Span::ZERO);
    let (mut at, node) = (mutator.warm_up(), mutator.any_node());
    if mutator.rng.percent(AGED_PERCENT) {
        at = age(&mut mutator, at);
    }
    let start = Moment { at, node, ..context.features.settled.unwrap_or(Moment::plain(at, node)) };

    let backdrop = std::mem::take(&mut mutator.plan.faults);
    let period = add_moves(&mut mutator, &start)?;
    let reflexes = if mutator.rng.percent(REFLEXES_PERCENT) { mutator.rng.log_uniform(1, 2) } else { 0 };
    for _ in 0..reflexes {
        context.cue().and_then(|on| mutator.add_reflex(at, on));
    }
    if mutator.rng.percent(LEASE_PERCENT) {
        context.cue().and_then(|on| mutator.strand_lease(&start, on));
    }
    let round = mutator.plan.faults.clone();
    let (turns, has_bursts) = (mutator.rng.percent(60), mutator.rng.percent(BURSTS_PERCENT));
    let mut shift = Span::ZERO;
    for _ in 1..mutator.rng.log_uniform(ROUNDS_MIN, ROUNDS_MAX) {
        if has_bursts {
            let at = at + shift + mutator.reaction_times(0, 80);
            mutator.add_burst(at, 20);
        }
        shift += mutator.share_of(period, 100, 125);
        let turn = if turns { mutator.any_node().0 } else { 0 };
        mutator.repeat(&round, shift, turn, 90);
        if mutator.rng.percent(OWN_MOVE_PERCENT) {
            let at = at + shift + mutator.share_of(period, 0, 100);
            mutator.add_move(&Moment { at, ..start });
        }
    }
    let end = at + shift + period / 2;
    if mutator.rng.percent(STEADY_LOAD_PERCENT) {
        mutator.add_steady_load(at / 2, end);
    }
    if mutator.rng.percent(BAD_CONDITION_PERCENT)
        && let Some(action) = bad_condition(&mut mutator, &context.catalog.message_kinds)
    {
        mutator.add_throughout((at, end), Target::All, action);
    }
    mutator.add_backdrop();
    mutator.plan.faults.extend(backdrop.into_iter().filter(|_| mutator.rng.percent(75)));
    Some(mutator.close(end))
}

/// Adds the moves of one round, and returns its length.
fn add_moves(mutator: &mut Mutator<'_>, start: &Moment) -> Option<Span> {
    let (mut at, mut end) = (start.at, None);
    for _ in 0..mutator.rng.between(1, 3) {
        let Some(lasts) = mutator.add_move(&Moment { at, ..*start }) else { continue };
        end = end.max(Some(at + lasts));
        at += match mutator.rng.below(4) {
            0 => Span::ZERO,
            1 => mutator.share_of(lasts, 0, 100),
            2 => lasts,
            _ => lasts + mutator.reaction_times(2, 50),
        };
    }
    let rest = if mutator.rng.percent(20) { Span::ZERO } else { mutator.reaction_times(5, 80) };
    Some((end? - start.at + rest).max(mutator.reaction_time() / 5))
}

/// Loads the system before any fault, since some code runs only once a log or a table is large.
/// Returns when that ends.
pub(super) fn age(mutator: &mut Mutator<'_>, from: Span) -> Span {
    let lasts = mutator.reaction_times(200, 800);
    mutator.add_steady_load(from, from + lasts);
    for _ in 0..mutator.rng.below(4) {
        let at = from + mutator.share_of(lasts, 0, 90);
        mutator.add_burst(at, 70);
    }
    from + lasts
}
