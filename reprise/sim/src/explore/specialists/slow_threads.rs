//! Slows an executable's threads throughout a run that has no other fault, so that their work overlaps
//! as on a busy machine. Other faults would keep a small system down for most of the run.

use super::Context;
use reprise_plan::{FaultKind, Plan};

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.one_of(&[FaultKind::ThreadStall])?;
    let until = mutator.reaction_times(100, 250);
    mutator.add_slow_threads(until);
    let earliest = until.saturating_sub(mutator.reaction_time());
    Some(mutator.close(earliest))
}
