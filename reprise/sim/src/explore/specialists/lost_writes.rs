//! Makes a hidden loss visible to clients. A replica that has lost a write, or applied a wrong one,
//! harms nobody while healthy replicas answer for it. So this specialist takes the healthy ones
//! away, and reads every key back.

use super::Context;
use crate::expand::{Moment, Mutator};
use crate::profile::Signal;
use reprise_plan::{FaultKind, Action, CrashPoint, Fate, Plan, Span, Target};

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let is_after_write = context.rng.percent(35);
    let entry = match is_after_write {
        true => context.features.rare(Signal::Acknowledgements, 8, context.rng)?,
        false => context.rare_feature()?,
    };
    let (mut mutator, mut moment) = (context.mutate(&entry), entry.moment);
    if is_after_write {
        mutator.keep_until(moment.at);
        moment.at += Span::micros(1);
        cut_power(&mut mutator, &moment)?;
    } else if mutator.rng.percent(50) {
        mutator.keep_until(moment.at);
        moment.at += leave_changes_in_cache(&mut mutator, &moment)?;
        cut_power(&mut mutator, &moment)?;
    } else {
        moment.at += mutator.reaction_times(1, 100);
        mutator.keep_until(moment.at);
        moment.at = fail_over(&mut mutator, &moment);
    }
    Some(mutator.close(moment.at))
}

/// Holds up or fails a sync, or kills a process before one. A node that then relies on what is only
/// in its cache makes promises that a power loss will break. Returns how long it is given for that.
fn leave_changes_in_cache(mutator: &mut Mutator<'_>, moment: &Moment) -> Option<Span> {
    let action = mutator.plain(&[FaultKind::DiskStall, FaultKind::DiskStall, FaultKind::SyncFailure, FaultKind::Crash])?;
    let target = match mutator.rng.percent(40) {
        true => Target::Nodes(vec![moment.node]),
        false => Target::All,
    };
    let (lasts, then) = match action {
        Action::DiskStall => (mutator.reaction_times(1, 50), Span::ZERO),
        _ => (mutator.reaction_times(0, 2), mutator.reaction_times(15, 100)),
    };
    mutator.add(moment.at, lasts + Span::micros(1), target, action);
    Some(lasts + then)
}

/// Cuts the power of every node or of a majority, and drops all that they had not synced. A
/// minority may stay away afterwards or lose its disks, so that the rest must recover without it.
fn cut_power(mutator: &mut Mutator<'_>, moment: &Moment) -> Option<Span> {
    let action = mutator.plain(&[FaultKind::PowerLoss])?;
    let (away, rest) = mutator.minority_without(moment.node);
    mutator.hand_over(moment.at, moment.at, moment.at);
    let target = if mutator.rng.percent(60) { Target::All } else { Target::Nodes(rest) };
    let (down_for, point) = (
        mutator.reaction_times(0, 5),
        CrashPoint { unsynced: vec![Fate::Dropped], ..CrashPoint::default() },
    );
    mutator.add_at_crash_point((moment.at, down_for), target, action, point);
    if let Some(wipe) = mutator.plain(&[FaultKind::Wipe]).filter(|_| mutator.rng.percent(25))
        && !away.is_empty()
    {
        mutator.add(moment.at, down_for, Target::Nodes(away), wipe);
        return Some(down_for);
    }
    let stays_away = mutator.can_shift_quorum() && mutator.rng.percent(50);
    Some(if stays_away { mutator.cut_off(&away, moment.at) } else { down_for })
}

/// Makes other nodes serve, the moment's among them. Returns when the last failover begins.
pub(super) fn fail_over(mutator: &mut Mutator<'_>, moment: &Moment) -> Span {
    let (mut at, mut next) = (moment.at, moment.at);
    if mutator.rng.percent(50) {
        // After a restart, only what is on the disks can answer.
        next += cut_power(mutator, moment).unwrap_or_default();
    }
    let rounds = if mutator.can_shift_quorum() { mutator.rng.between(1, 2) } else { 0 };
    for _ in 0..rounds {
        at = next;
        mutator.hand_over(at, at, at);
        let (away, _) = mutator.minority_without(moment.node);
        next += mutator.cut_off(&away, at);
    }
    at
}
