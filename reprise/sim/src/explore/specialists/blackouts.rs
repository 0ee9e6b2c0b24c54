//! Cuts every node's power again and again, each at the same point of its own work, or of its boot.
//! Healthy replicas hide what one node loses, and a single cut seldom tears a write in just the way
//! that does harm. Here the harm adds up until no healthy replica is left.

use super::Context;
use crate::expand::Mutator;
use crate::explore::features::Detail;
use crate::profile::Signal;
use reprise_plan::FaultKind::{Crash, PowerLoss};
use reprise_plan::{CrashPoint, Fate, Plan, Span, Target};

const CUTS_MAX: u64 = 12;
/// The share of plans that first let the system grow large, and of the rest, those that begin at a rare feature.
const GROWN_PERCENT: u32 = 20;
const AT_RARE_FEATURE_PERCENT: u32 = 40;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    if context.rng.percent(GROWN_PERCENT) {
        let mut mutator = context.new_plan();
        let from = mutator.warm_up();
        let at = super::cycles::age(&mut mutator, from);
        return cut_boots(mutator, at);
    }
    let entry = match context.rng.percent(AT_RARE_FEATURE_PERCENT) {
        true => context.rare_feature()?,
        false => context.features.least_tried(Signal::CrashPoints, 2, context.rng)?,
    };
    let mut mutator = context.mutate(&entry);
    mutator.keep_until(entry.moment.at);
    match entry.detail {
        Detail::Disk { before: before @ Some(_), skip, .. } => {
            let point = CrashPoint { before, skip, unsynced: Vec::new() };
            cut_work(mutator, entry.moment.at.saturating_sub(Span::micros(1)), point)
        }
        _ => {
            let at = entry.moment.at + mutator.reaction_times(0, 30);
            cut_boots(mutator, at)
        }
    }
}

fn cut_work(mut mutator: Mutator<'_>, from: Span, point: CrashPoint) -> Option<Plan> {
    let mut at = from;
    for _ in 0..mutator.rng.between(2, CUTS_MAX) {
        at += cut(&mut mutator, at, point.clone())? + mutator.reaction_times(30, 80);
    }
    if mutator.rng.percent(50) {
        mutator.add_steady_load(from, at);
    }
    Some(mutator.close(at))
}

/// Restarts every node, and cuts each boot one disk call later than the last.
fn cut_boots(mut mutator: Mutator<'_>, mut at: Span) -> Option<Plan> {
    let mut down_for = cut(&mut mutator, at, CrashPoint::default())?;
    let first = mutator.rng.log_uniform(0, 8) as u32;
    for calls in (first..).take(mutator.rng.between(1, CUTS_MAX / 2) as usize) {
        // A fault that begins while its node is down waits for the boot.
        at += down_for * 9 / 10;
        down_for = down_for / 10 + cut(&mut mutator, at, CrashPoint::after_calls(calls))?;
    }
    Some(mutator.close(at))
}

/// Returns for how long the nodes stay down.
fn cut(mutator: &mut Mutator<'_>, at: Span, mut point: CrashPoint) -> Option<Span> {
    let action = mutator.plain(&[PowerLoss, PowerLoss, PowerLoss, Crash])?;
    if action.kind() == PowerLoss && mutator.rng.percent(60) {
        let fates = [Fate::Kept, Fate::Dropped, Fate::Torn];
        point.unsynced = [(); 2].map(|()| fates[mutator.rng.below(3) as usize]).into();
    }
    let down_for = mutator.reaction_times(10, 15);
    mutator.add_at_crash_point((at, down_for), Target::All, action, point);
    Some(mutator.plan.faults.last()?.lasts)
}
