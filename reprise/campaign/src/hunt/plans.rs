//! The plans of failing guided seeds. Each can be found again, but only by its whole expedition.

use reprise_plan::{Plan, Seed};
use reprise_runner::Run;
use reprise_triage::Class;
use std::collections::BTreeMap;

/// A flood's seeds fail quickly, so its plans are cheap to find again.
const KEPT_PER_CLASS: usize = 256;

#[derive(Default)]
pub(super) struct Plans {
    plans: BTreeMap<Seed, Plan>,
    counts: BTreeMap<Option<Class>, usize>,
}

impl Plans {
    pub fn keep(&mut self, seed: Seed, run: &Run, plan: Plan) {
        let count = self.counts.entry(run.failure.as_ref().map(Class::of)).or_default();
        if *count < KEPT_PER_CLASS {
            *count += 1;
            self.plans.insert(seed, plan);
        }
    }

    pub fn get(&self, seed: Seed) -> Option<Plan> {
        self.plans.get(&seed).cloned()
    }
}
