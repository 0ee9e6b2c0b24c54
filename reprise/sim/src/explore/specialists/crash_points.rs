//! Cuts the power at every distinct point in the system's sequences of disk calls. Each visit to a
//! point lets another subset of its unsynced changes survive, until the small subsets are used up.
//! One visit fails the call instead.
//!
//! A point reached during recovery, or on a disk that an earlier cut has harmed, is another point.

use super::Context;
use crate::disk::error_for;
use crate::expand::{Moment, Mutator, later_call};
use crate::explore::features::Detail;
use crate::profile::Signal;
use reprise_plan::{FaultKind, Action, CrashPoint, Fate, Fault, Plan, Span, Target};

/// Up to this many unsynced changes, every subset is tried.
const SMALL: usize = 3;
/// Healthy replicas would hide one node's loss. So in this share of plans every node dies, each
/// when it reaches the point.
const EVERY_NODE_PERCENT: u32 = 35;
/// A timed crash may wait this long for a handler to land in, and so end this much later.
const BOOT_SLACK: Span = Span::millis(10);

/// The same disk calls may fail differently in a rare state, which crash points alone do not
/// distinguish. So this share of plans cuts the power at one of the calls that follow a rare
/// feature.
const AFTER_RARE_FEATURE_PERCENT: u32 = 40;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = match context.rng.percent(AFTER_RARE_FEATURE_PERCENT) {
        true => context.rare_feature()?,
        false => context.features.least_tried(Signal::CrashPoints, 8, context.rng)?,
    };
    let (mut mutator, moment) = (context.mutate(&entry), entry.moment);
    let at = moment.at.saturating_sub(Span::micros(1));
    mutator.keep_until(at);
    let (action, point) = match entry.detail {
        Detail::Disk { before, skip, unsynced } => {
            let point = CrashPoint { before, skip, unsynced: Vec::new() };
            listed(&mut mutator, &point, unsynced, entry.mutations as usize)
                .or_else(|| at_random(&mut mutator, point))?
        }
        _ => {
            let point = CrashPoint::after_calls(mutator.rng.log_uniform(0, 12) as u32);
            at_random(&mut mutator, point)?
        }
    };
    let target = match mutator.rng.percent(EVERY_NODE_PERCENT) {
        true => Target::All,
        false => Target::Nodes(vec![moment.node]),
    };
    let down_for = mutator.reaction_times(0, 10);
    let is_everyone = target == Target::All;
    mutator.add_at_crash_point((at, down_for), target, action, point);
    if is_everyone && mutator.rng.percent(50) {
        // The others may reach the point only in a boot of their own, or after more work.
        let restarts = |it: &&mut Fault| {
            it.at < at && at <= it.at + it.lasts + BOOT_SLACK && matches!(it.action, Action::Crash | Action::PowerLoss)
        };
        mutator.plan.faults.iter_mut().filter(restarts).for_each(|it| it.target = Target::All);
        mutator.add_steady_load(moment.at, moment.at + mutator.reaction_time() / 2);
    }

    // Damage often shows only once the node has written more, and restarted again or taken over.
    let back = Moment { at: at + down_for + mutator.reaction_times(5, 50), ..moment };
    mutator.add_load(back.at, 3);
    if mutator.rng.percent(40) {
        super::lost_writes::fail_over(&mut mutator, &back);
    }
    Some(mutator.close(back.at))
}

/// What the visit with this number does: each outcome of a power loss in turn, and second among
/// them the failure of the call itself.
fn listed(
    mutator: &mut Mutator<'_>,
    point: &CrashPoint,
    unsynced: usize,
    visit: usize,
) -> Option<(Action, CrashPoint)> {
    let cut = mutator.plain(&[FaultKind::PowerLoss]);
    let mut visits: Vec<_> = cut.into_iter().cycle().zip(outcomes(unsynced)).collect();
    let error = point.before.as_deref().map_or(FaultKind::SyncFailure, error_for);
    if let Some(error) = mutator.plain(&[error]) {
        visits.insert(visits.len().min(1), (error, Vec::new()));
    }
    let (action, unsynced) = visits.into_iter().nth(visit)?;
    Some((action, CrashPoint { unsynced, ..point.clone() }))
}

fn at_random(mutator: &mut Mutator<'_>, point: CrashPoint) -> Option<(Action, CrashPoint)> {
    use FaultKind::{Crash, PowerLoss, ReadError, SyncFailure, WriteError};
    // A process that is only killed leaves its changes in the cache, for a later cut to lose.
    let kinds = [PowerLoss, PowerLoss, PowerLoss, Crash, SyncFailure, ReadError, WriteError];
    let action = mutator.plain(&kinds)?;
    // Reads and writes are not points, and calls that look alike are only one. Counting reaches them.
    let mut point = if action.kind().is_io_error() { later_call(&mut mutator.rng) } else { point };
    if action == Action::PowerLoss && mutator.rng.percent(60) {
        let fates = [Fate::Kept, Fate::Dropped, Fate::Torn];
        point.unsynced = (0..SMALL).map(|_| fates[mutator.rng.below(3) as usize]).collect();
    }
    Some((action, point))
}

/// The outcomes to try at a crash point, given how many changes are unsynced there.
fn outcomes(unsynced: usize) -> Vec<Vec<Fate>> {
    use Fate::{Dropped, Kept, Torn};
    let one = |place, fate, others| {
        (0..unsynced).map(|it| if it == place { fate } else { others }).collect()
    };
    if unsynced <= SMALL {
        let fate = |subset: usize, place| if subset >> place & 1 == 1 { Kept } else { Dropped };
        let subsets = (0..1 << unsynced).map(|set| (0..unsynced).map(|it| fate(set, it)).collect());
        return (0..unsynced).map(|place| one(place, Torn, Kept)).chain(subsets).collect();
    }
    // A commit record or a header is usually written first or last.
    let alone = [(Torn, Kept), (Dropped, Kept), (Kept, Dropped)];
    let ends = alone
        .into_iter()
        .flat_map(|(fate, others)| [unsynced - 1, 0].map(|it| one(it, fate, others)));
    [vec![Dropped], vec![Kept]].into_iter().chain(ends).collect()
}

#[cfg(test)]
mod tests {
    use super::Fate::{Dropped, Kept, Torn};
    use super::outcomes;

    #[test]
    fn two_changes_are_torn_alone_and_survive_in_every_subset() {
        let torn = [[Torn, Kept], [Kept, Torn]];
        let subsets = [[Dropped, Dropped], [Kept, Dropped], [Dropped, Kept], [Kept, Kept]];
        assert_eq!(outcomes(2), [&torn[..], &subsets[..]].concat());
    }
}
