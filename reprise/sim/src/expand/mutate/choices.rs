//! Steers the choices from which programs make their requests. See journal/steered-workloads.md.

use super::Mutator;
use crate::Rng;
use crate::expand::Expansion;
use reprise_plan::{Bias, Choices, Seed, Span};

/// Never all, so that a program which draws until it gets another outcome comes to an end.
const PERCENTS: [u32; 4] = [0, 60, 85, 95];

fn bias(from: Span, rng: &mut Rng) -> Bias {
    let (luck, favourites) = (Seed(rng.next_u64()), rng.log_uniform(1, 4) as u32);
    Bias { from, luck, favourites, percent: PERCENTS[rng.below(PERCENTS.len() as u64) as usize] }
}

impl Expansion<'_> {
    pub(in crate::expand) fn choices(&self) -> Choices {
        let mut rng = self.rng("workload", "choices");
        let is_steered = rng.percent(self.rules.workload.steered_percent);
        let biases = Vec::from_iter(is_steered.then(|| bias(Span::ZERO, &mut rng)));
        Choices { biases, only: None }
    }
}

impl Mutator<'_> {
    /// Perhaps gives the programs other choices from about this time on. The requests before it,
    /// which led to whatever was of interest there, stay as they were.
    pub(super) fn steer(&mut self, at: Span) {
        let percent = self.rules().workload.steered_percent;
        // The plan may be a finding's, and new faults need load.
        self.plan.workload.choices.only = None;
        if percent > 0 && self.rng.percent(percent) {
            let from = match self.rng.percent(70) {
                true => at + Span::micros(1),
                false => at.saturating_sub(self.reaction_times(1, 100)),
            };
            let biases = &mut self.plan.workload.choices.biases;
            biases.retain(|it| it.from < from);
            biases.push(bias(from, &mut self.rng));
        }
    }
}
