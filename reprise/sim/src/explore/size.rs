//! Guesses what a plan will cost before it runs.
//!
//! A hunt on many cores gives each process only seconds. If each made one long run of every kind
//! before it learnt their cost, long runs would take most of the hunt, whatever their shares. So a
//! plan that is `n` times too large runs once in `n` turns, and each turn is charged an `n`th.

use crate::Rng;
use crate::expand::Mutator;
use crate::profile::Rules;
use reprise_plan::{Catalog, Plan, Seed};

/// So many random plans show what is usual.
const SAMPLES: u64 = 16;
/// A plan of up to this many times the usual size always runs.
const ALWAYS_RUNS_UP_TO: u64 = 8;
/// The same for a variant, which may have only a few turns in a process.
const IN_VARIANTS_UP_TO: u64 = 3;

/// The sums of [`measure`] over some random plans.
pub(super) struct UsualSize([u64; 2]);

impl UsualSize {
    pub fn new(rules: &Rules, catalog: &Catalog) -> UsualSize {
        let plans = (0..SAMPLES).map(|seed| Mutator::new(rules, catalog, Seed(seed), None).fresh());
        let sizes = plans.map(|plan| measure(&plan));
        UsualSize(sizes.fold([0; 2], |sum, size| [sum[0] + size[0], sum[1] + size[1]]))
    }

    /// How many turns the plan's run stands for, unless it is not to run this time.
    pub fn admit(&self, plan: &Plan, rng: &mut Rng) -> Option<u64> {
        let most = if plan.variant.is_empty() { ALWAYS_RUNS_UP_TO } else { IN_VARIANTS_UP_TO };
        let ratios = measure(plan).into_iter().zip(self.0).map(|(own, sum)| own * SAMPLES / sum);
        let turns = 1 + ratios.fold(0, u64::max).saturating_sub(most);
        (turns == 1 || rng.below(turns) == 0).then_some(turns)
    }
}

/// Its milliseconds and its arrivals before the calm. Neither is zero.
fn measure(plan: &Plan) -> [u64; 2] {
    let bursts = plan.workload.bursts.iter().map(|burst| (burst.rate, burst.lasts));
    let loads = bursts.chain([(plan.workload.rate, plan.calm_at)]);
    let arrivals = loads.map(|(rate, lasts)| u64::from(rate) * lasts.as_micros() / 1_000_000);
    [1 + plan.calm_at.as_micros() / 1_000, 1 + arrivals.sum::<u64>()]
}
