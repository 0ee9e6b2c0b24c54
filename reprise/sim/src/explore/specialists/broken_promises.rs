//! Kills those who should hold a write just as a client is answered, and brings them back in any order.
//!
//! An answer is a promise, and the nodes have had the least time to make it durable at that moment.
//! Those that return first must serve without the others, so a copy elsewhere cannot hide a loss. It
//! needs no knowledge of the protocol, and so suits a client program as well as a ready-made client.

use super::Context;
use crate::expand::Mutator;
use reprise_plan::FaultKind::{Crash, PowerLoss};
use reprise_plan::{CrashPoint, Happening, Plan, Span, Target, Trigger};

const ROUNDS_MAX: u64 = 3;
const ARRIVAL_MICROS: (u64, u64) = (1_000, 20_000);
const DROPS_ALL_PERCENT: u32 = 80;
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
    let has_others = mutator.nodes().count() > 1;
    let (own, others) = match mutator.rng.below(5) {
        _ if !has_others => (soon, soon),
        0 => (soon, soon),
        1 => (soon, late),
        _ => (late, soon),
    };
    // A machine that loses power takes its answer with it, unless that has arrived.
    let arrival = Span::micros(mutator.rng.log_uniform(ARRIVAL_MICROS.0, ARRIVAL_MICROS.1));
    let kills = [(Target::Prober, arrival, own), (Target::AllBut(Target::Prober.into()), Span::ZERO, others)];
    for (target, delay, down_for) in kills.into_iter().take(1 + usize::from(has_others)) {
        let on = Trigger { after: Some(Happening::Answer), delay, ..Trigger::default() };
        mutator.add_on(at, Some(on), down_for, target, kill.clone());
        mutator.plan.faults.last_mut()?.crash_point = Some(CrashPoint::default());
        mutator.drop_unsynced(DROPS_ALL_PERCENT);
    }
    Some(own.max(others) + mutator.reaction_times(30, 80))
}
