//! Kills, pauses or cuts off a node within a few calls of a rare moment, to find code that assumes
//! it will finish what it has begun.

use super::Context;
use crate::expand::Moment;
use reprise_plan::Plan;

/// A kind that is listed twice is twice as likely.
const KINDS: [&str; 8] =
    ["power_loss", "power_loss", "power_loss", "crash", "crash", "pause", "suspend", "partition"];

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let (_, entry) = context.rare_feature()?;
    let (mut mutator, moment) = (context.mutate(&entry), entry.moment);
    mutator.cut_back(moment.at);
    let action = mutator.plain(&KINDS)?;
    let lasts = mutator.time_away(&action);
    mutator.add_at_moment(&moment, lasts, action);
    mutator.add_load(moment.at, 1);
    if mutator.dice.percent(30) {
        mutator.add_a_few_faults(&Moment { probe: None, ..moment });
    }
    Some(mutator.close(moment.at))
}
