//! One node is away for a while, and must then catch up with writes that never let up. Mostly all nodes
//! are short of something too, since copying is otherwise far quicker than any load.

use super::Context;
use super::one_failure::{add_failures, add_shortage, bytes_to_offer};
use reprise_plan::{FaultKind, FaultKind::*, Plan};

const ABSENCES: &[FaultKind] = &[Crash, Crash, Pause, Wipe];
#[rustfmt::skip]
const SHORTAGES: &[FaultKind] = &[
    Throttle, Throttle, Throttle, Reorder, Reorder, Reorder, DiskSlow, DiskSlow, ThrottleDisk, CpuSlow,
    DiskNearlyFull,
];

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.make_well(50);
    let shape = mutator.shape()?;
    let (at, lasts) = (mutator.reaction_times(60, 100), mutator.reaction_times(10, 80));
    let until = at + lasts + mutator.reaction_times(600, 700);
    if mutator.rng.percent(90) {
        add_shortage(&mut mutator, (at / 2, until), SHORTAGES);
    }
    add_failures(&mut mutator, (at, lasts), ABSENCES)?;
    if mutator.rng.percent(30) {
        mutator.add_filling(shape);
    }
    let offered = bytes_to_offer(&mut mutator).map(|bytes| bytes / 2);
    mutator.add_steady_writes((at / 2, until - at / 2), shape, offered);
    mutator.fit_sizes_to_data();
    Some(Plan { calm_at: until, ..mutator.close(at) })
}
