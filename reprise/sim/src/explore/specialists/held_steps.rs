//! Holds a protocol at one step while all else goes on. One kind of message is lost or late for longer
//! than any timeout, and meanwhile clients keep asking, and the system must fail over or take a node
//! back. Each round pairs another kind with other moves.

use super::Context;
use crate::expand::{Moment, Mutator};
use reprise_plan::FaultKind::*;
use reprise_plan::{Action, Chance, Pick, Plan, Span, Target};

const ROUNDS_MAX: u64 = 4;
/// The shares of rounds that have each optional part.
const LOAD_PERCENT: u32 = 55;
const LEASE_PERCENT: u32 = 55;
const EVERY_LINK_PERCENT: u32 = 75;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.brisk_plan();
    let mut start = Moment { at: mutator.warm_up(), ..context.features.settled? };
    let mut end = start.at;
    for _ in 0..mutator.rng.between(1, ROUNDS_MAX) {
        start.node = mutator.any_node();
        // The step is held as a move begins, or as it ends.
        let moved_for = if mutator.rng.percent(75) { mutator.add_move(&start) } else { None };
        if let Some(lasts) = moved_for.filter(|_| mutator.rng.percent(50)) {
            start.at += lasts.saturating_sub(mutator.reaction_times(5, 60));
        }
        let lasts = mutator.reaction_times(60, 250);
        for _ in 0..mutator.rng.log_uniform(1, 3) {
            let kind = context.features.cues.message(context.rng)?;
            hold(&mut mutator, &kind, &start, lasts)?;
        }
        if mutator.rng.percent(LOAD_PERCENT) {
            let until = start.at + mutator.reaction_times(10, 100);
            mutator.add_steady_load(start.at, until);
        }
        let later = Moment { at: start.at + mutator.share_of(lasts, 0, 60), ..start };
        if mutator.rng.percent(LEASE_PERCENT) {
            context.cue().and_then(|on| mutator.strand_lease(&later, on));
        } else if mutator.rng.percent(60) {
            mutator.add_move(&later);
        }
        end = start.at + lasts;
        start.at = end + mutator.reaction_times(10, 80);
    }
    mutator.add_backdrop();
    Some(mutator.close(end))
}

fn hold(mutator: &mut Mutator<'_>, kind: &str, start: &Moment, lasts: Span) -> Option<()> {
    let (from, to) = match mutator.rng.percent(EVERY_LINK_PERCENT) {
        true => (Target::All, None),
        false if mutator.rng.percent(50) => (mutator.role_or_nodes(start), None),
        false => (Target::All, Some(mutator.role_or_nodes(start))),
    };
    let pick = Pick { to, kind: Some(kind.into()), ..Pick::ALL };
    let action = match mutator.one_of(&[Loss, Clog, Reorder])? {
        Loss => Action::Loss(pick),
        Clog => Action::Clog(pick),
        _ => {
            let per_million = Chance(mutator.rng.between(700_000, 1_000_000) as u32);
            Action::reorder(Pick { per_million, ..pick }, mutator.reaction_times(50, 200))
        }
    };
    mutator.add(start.at, lasts, from, action);
    Some(())
}
