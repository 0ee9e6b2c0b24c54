//! Like `one_failure`, for the faults that only a busy system feels: one node is short of something, or
//! all are and one then fails. Sometimes there is only the load, which must upset nothing.

use super::Context;
use super::one_failure::{add_failures, add_shortage, bytes_to_offer};
use reprise_plan::{FaultKind, FaultKind::*, Plan};

#[rustfmt::skip]
const SHORTAGES: &[FaultKind] = &[
    Throttle, Throttle, Throttle, ReadSlow, ReadSlow, ReadSlow, ThrottleDisk, DiskSlow, CpuSlow, DiskNearlyFull,
];
const FAILURES: &[FaultKind] = &[Crash, Pause, Partition, Loss, Reorder, Reorder, DiskStall];

pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    let mut mutator = context.new_plan();
    mutator.make_well(50);
    let shape = mutator.shape()?;
    let (at, lasts) = (mutator.reaction_times(60, 100), mutator.reaction_times(250, 350));
    let is_everywhere = mutator.rng.percent(30);
    if is_everywhere {
        add_shortage(&mut mutator, (at / 2, at + lasts), SHORTAGES);
    }
    if mutator.rng.percent(if is_everywhere { 75 } else { 95 }) {
        let is_scarce = mutator.rng.percent(if is_everywhere { 15 } else { 85 });
        add_failures(&mut mutator, (at, lasts), if is_scarce { SHORTAGES } else { FAILURES })?;
    }
    let during = (at / 2, at / 2 + lasts);
    if mutator.plan.faults.iter().any(|it| it.action.kind() == ReadSlow) {
        mutator.add_cold_reads(during);
    } else {
        if mutator.rng.percent(30) {
            mutator.add_filling(shape);
        }
        // Load that comes later must not hide a fault that was known.
        let during = if mutator.rng.percent(20) { (at + lasts / 3, lasts * 2 / 3) } else { during };
        let offered = bytes_to_offer(&mut mutator);
        mutator.add_closed_loop(during, shape, offered);
    }
    mutator.fit_sizes_to_data();
    Some(Plan { calm_at: at + lasts, ..mutator.close(at) })
}
