//! Goes back to a moment that few runs have reached, and goes on from it differently. This is the
//! general-purpose specialist: it assumes nothing about the bug.

use super::Context;
use crate::profile::Signal;
use reprise_plan::Plan;

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let (signal, entry) = context.rare_feature()?;
    let (mut mutator, moment) = (context.mutate(&entry), &entry.moment);
    let (quorum_shift_percent, small_percent) = match signal {
        Signal::SameProbeAcrossNodes => (70, 20),
        Signal::StaleView => (5, 40),
        _ => (12, 20),
    };
    Some(if mutator.can_shift_quorum() && mutator.dice.percent(quorum_shift_percent) {
        mutator.keep_until(moment.at);
        mutator.add_quorum_shift(moment);
        mutator.close(moment.at)
    } else if mutator.dice.percent(small_percent) {
        mutator.small_mutation(moment)
    } else {
        mutator.large_mutation(moment)
    })
}
