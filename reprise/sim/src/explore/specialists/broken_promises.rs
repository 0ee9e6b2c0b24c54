//! Kills those who should hold a write just as a client is answered, and brings them back in any order.
//!
//! An answer is a promise, and the nodes have had the least time to make it durable at that moment.
//! Those that return first must serve without the others, so a copy elsewhere cannot hide a loss. It
//! needs no knowledge of the protocol, and so suits a client program as well as a ready-made client.

use super::Context;
use crate::expand::Mutator;
use reprise_plan::FaultKind::{Crash, PowerLoss};
use reprise_plan::{Action, CrashPoint, Fate, Happening, NodeId, Plan, Span, Target, Trigger};

const ROUNDS_MAX: u64 = 3;
/// The share of plans that begin where an earlier one showed something rare.
const AT_RARE_FEATURE_PERCENT: u32 = 25;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.rng.percent(AT_RARE_FEATURE_PERCENT).then(|| context.rare_feature());
    let (mut mutator, mut at) = match entry.flatten() {
        Some(entry) => {
            let mut mutator = context.mutate(&entry);
            mutator.keep_until(entry.moment.at);
            (mutator, entry.moment.at)
        }
        None => {
            let mut mutator = context.new_plan();
            let at = mutator.warm_up();
            (mutator, at)
        }
    };
    for _ in 0..mutator.rng.between(1, ROUNDS_MAX) {
        at += kill_at_answer(&mut mutator, at)?;
    }
    let last = at.saturating_sub(mutator.reaction_time());
    Some(mutator.close(last))
}

/// Returns how long the round should take.
fn kill_at_answer(mutator: &mut Mutator<'_>, at: Span) -> Option<Span> {
    let kill = mutator.plain(&[PowerLoss, PowerLoss, PowerLoss, Crash])?;
    let (soon, late) = (mutator.reaction_times(0, 5), mutator.reaction_times(80, 200));
    // The one that answered is the likeliest to have the write, so most often it is the one to stay away.
    let (minority, _) = mutator.minority_without(NodeId(u8::MAX));
    let last = match mutator.rng.below(5) {
        _ if minority.is_empty() => None,
        0 => None,
        1 => Some(Target::Nodes(minority)),
        _ => Some(Target::Prober),
    };
    let first = last.clone().map_or(Target::All, |last| Target::AllBut(last.into()));
    let round = if last.is_some() { late } else { mutator.reaction_times(50, 100) };
    let on = Trigger { after: Some(Happening::Answer), ..Trigger::default() };
    for (target, down_for) in [(Some(first), soon), (last, late)] {
        let Some(target) = target else { continue };
        // A machine that loses power takes the answer with it, unless that has left.
        let (on, action) = match target {
            Target::Prober => (Trigger { delay: mutator.reaction_time() / 200, ..on.clone() }, kill.clone()),
            _ => (on.clone(), kill.clone()),
        };
        let unsynced = if action == Action::PowerLoss { vec![Fate::Dropped] } else { Vec::new() };
        mutator.add_on(at, Some(on), down_for, target, action);
        mutator.plan.faults.last_mut()?.crash_point = Some(CrashPoint { unsynced, ..CrashPoint::default() });
    }
    Some(round + mutator.reaction_times(10, 50))
}
