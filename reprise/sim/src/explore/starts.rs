//! Has several short runs of executables start in the same way, so that a snapshot can serve them.

use reprise_plan::{LuckChange, Plan, Seed, Span};
use std::collections::{BTreeMap, BTreeSet};

pub(super) const START: Span = Span::millis(800);
const PLANS_PER_START: usize = 8;

#[derive(Default)]
pub(super) struct Starts {
    lucks: BTreeSet<u64>,
    latest: Option<(Seed, BTreeMap<String, u64>)>,
    new_plans: usize,
}

impl Starts {
    /// Gives a new plan the settings of a recent one, and its luck until the start is over.
    pub fn share(&mut self, plan: &mut Plan) {
        if self.lucks.contains(&plan.luck.0) || key_of(plan).is_none() {
            self.lucks.insert(plan.luck.0);
            return;
        }
        match self.latest.clone().filter(|_| !self.new_plans.is_multiple_of(PLANS_PER_START)) {
            Some(latest) => {
                plan.luck_changes.insert(0, LuckChange { at: START, luck: plan.luck });
                (plan.luck, plan.settings) = latest;
            }
            None => self.latest = Some((plan.luck, plan.settings.clone())),
        }
        self.lucks.insert(plan.luck.0);
        self.new_plans += 1;
    }
}

pub(super) fn key_of(plan: &Plan) -> Option<u64> {
    let mut times =
        plan.faults.iter().map(|it| it.at).chain(plan.luck_changes.iter().map(|it| it.at));
    let text = format!("{:?}", (plan.luck, &plan.settings));
    times.all(|it| it >= START).then(|| crate::digest::hash_bytes(text.as_bytes()))
}
