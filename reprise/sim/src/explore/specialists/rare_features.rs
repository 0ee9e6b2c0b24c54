//! Replays a plan up to a feature that few runs have reached, and mutates it there. This is the
//! general-purpose specialist: it assumes nothing about the bug.

use super::Context;
use reprise_plan::Plan;

const QUORUM_SHIFT_PERCENT: u32 = 12;
const SMALL_MUTATION_PERCENT: u32 = 20;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let entry = context.rare_feature()?;
    let (mut mutator, moment) = (context.mutate(&entry), &entry.moment);
    Some(if mutator.can_shift_quorum() && mutator.rng.percent(QUORUM_SHIFT_PERCENT) {
        mutator.keep_until(moment.at);
        mutator.add_quorum_shift(moment);
        mutator.close(moment.at)
    } else if mutator.rng.percent(SMALL_MUTATION_PERCENT) {
        mutator.small_mutation(moment)
    } else {
        mutator.large_mutation(moment)
    })
}
