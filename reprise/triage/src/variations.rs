//! How the neighbours of a shrunk plan end, which shows what other symptoms its bug has.

use crate::incident::Incident;
use crate::parallel::run_all;
use crate::vary::{Draws, nudge, vary};
use crate::{Class, Oracle, TriageError};
use reprise_plan::Plan;
use reprise_runner::Run;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const ROUNDS_MAX: u64 = 5;
/// Most bugs have one symptom. So many rounds that show no other are enough.
const ROUNDS_IN_VAIN: u64 = 2;
/// What a round has of each sort of neighbour.
const VARIED: u64 = 24;
const NUDGED: u64 = 40;
/// No round begins after this much work, which takes about three seconds.
const EVENTS_MAX: u64 = 3_000_000;

/// How variations of a shrunk plan ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variations {
    /// How many were run.
    pub tried: usize,
    /// How many failed in each way.
    pub failed: Vec<(Class, usize)>,
    /// How long the plan's faults and load go on, in percent of its seed's.
    #[serde(default)]
    pub length_percent: u64,
}

/// The runs of a plan's neighbours.
pub(crate) struct Neighbours {
    pub runs: Vec<Run>,
    pub cpu: Duration,
}

impl Neighbours {
    /// Runs neighbours of a plan, and then of those that fail as it does in `run`. Those that fail
    /// otherwise are not followed, so the search stays with one bug.
    pub fn of(oracle: &dyn Oracle, plan: &Plan, run: &Run) -> Result<Neighbours, TriageError> {
        let class = |run: &Run| Incident::of(run).map(|it| it.class());
        let effects = |run: &Run| Incident::of(run).map_or(Vec::new(), |it| it.effects().into());
        let mut parents = vec![(plan.clone(), effects(run))];
        let mut found = Neighbours { runs: Vec::new(), cpu: Duration::ZERO };
        for round in 0..ROUNDS_MAX {
            let events: u64 = found.runs.iter().map(|run| run.events).sum();
            let has_turned = found.runs.iter().filter_map(class).any(|it| Some(it) != class(run));
            if events >= EVENTS_MAX || round >= ROUNDS_IN_VAIN && !has_turned {
                break;
            }
            let child = |place: u64| {
                let number = round * (VARIED + NUDGED) + place;
                // Varying adds load, so doing it to a variation would soon make a whole seed of it.
                if place < VARIED {
                    return vary(plan, oracle.catalog(), number);
                }
                let choice = Draws::new(plan.luck, number).below(parents.len() as u64);
                let (parent, effects) = &parents[choice as usize];
                nudge(parent, effects, number)
            };
            let plans: Vec<_> = (0..VARIED + NUDGED).map(child).collect();
            let batch = run_all(oracle, &plans)?;
            found.cpu += batch.cpu;
            for (place, (plan, its)) in (0..).zip(plans.into_iter().zip(batch.runs)) {
                let Some(its) = its else { continue };
                if place < VARIED && class(&its) == class(run) {
                    parents.push((plan, effects(&its)));
                }
                found.runs.push(its);
            }
        }
        Ok(found)
    }

    /// Counts their ends. `plan` was shrunk from `whole`.
    pub fn tally(&self, plan: &Plan, whole: &Plan) -> Variations {
        let mut failed = BTreeMap::new();
        for incident in self.runs.iter().filter_map(Incident::of) {
            *failed.entry(incident.class()).or_default() += 1;
        }
        let length = |plan: &Plan| plan.calm_at.saturating_sub(plan.starts_at).as_micros();
        Variations {
            tried: self.runs.len(),
            failed: Vec::from_iter(failed),
            length_percent: 100 * length(plan) / length(whole).max(1),
        }
    }
}
