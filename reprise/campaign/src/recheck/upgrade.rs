//! Rechecks as state directories of layout 3 and farms of layout 8 stored them, for the migrations.
//!
//! Such a recheck could fail its campaign without being in any of its findings. Now the findings
//! alone decide, so a migration adds those that are missing.

use super::{Recheck, Remaining};
use crate::{Finding, Goal, Label};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{FailureType, FindingId};
use reprise_plan::{Failure, Plan, Seed};
use serde::Deserialize;

/// The symptom under which a farm of layout 7 put all those beyond its limit.
pub const MANY_SYMPTOMS: &str = "too many ways of failing to tell apart";

/// A stored recheck of an earlier layout.
#[derive(Deserialize)]
pub struct OldRecheck {
    id: FindingId,
    presence: String,
    rerun: u64,
    passed: u64,
    remaining: Vec<OldRemaining>,
    reruns: Option<OldReruns>,
    gone_before: Option<BuildId>,
    error: Option<String>,
}

#[derive(Deserialize)]
struct OldRemaining {
    count: u64,
    #[serde(default)]
    variations: u64,
    seed: Seed,
    failure: Failure,
    /// It had none if the earlier finding stood for it.
    plan: Option<Plan>,
}

#[derive(Clone, Copy, Deserialize)]
struct OldReruns {
    recorded: u64,
    passed_in_a_row: u64,
    symptom_seen: bool,
}

impl OldRecheck {
    /// Whether it was made when the finding had so many failures on record.
    pub(crate) fn knew_of(&self, failures: u64) -> bool {
        self.reruns.is_none_or(|it| it.recorded >= failures)
    }

    /// Its present form. It was made on `build`, of the finding that was last seen as `earlier`.
    pub fn upgrade(self, build: &BuildId, earlier: Option<&Finding>) -> Recheck {
        let all_passed = |it: OldReruns| !it.symptom_seen && it.passed_in_a_row >= it.recorded;
        let is_gone =
            self.presence == "absent" && self.reruns.map_or(self.remaining.is_empty(), all_passed);
        let was_gone = self.gone_before.filter(|_| self.reruns.is_some_and(|it| !it.symptom_seen));

        let (mut old, mut reproduced_as) = (self.remaining, None);
        if self.presence == "present" {
            let unlisted = old.iter().filter(|it| it.plan.is_none());
            reproduced_as = (unlisted.map(|it| FailureType::of(&it.failure)))
                .find(|it| earlier.is_none_or(|earlier| earlier.failure_type.covers(it)));
            // The first of them did not keep the failure that showed the bug.
            if let (None, Some(earlier)) = (&reproduced_as, earlier) {
                let (seed, failure) = (earlier.example_seed, earlier.failure.clone());
                reproduced_as = Some(FailureType::of(&failure));
                old.push(OldRemaining { count: 0, variations: 1, seed, failure, plan: None });
            }
        }
        let upgrade = |OldRemaining { count, variations, seed, failure, plan }| {
            let plan = plan.or_else(|| Some(earlier?.plan.clone()));
            let plan = plan.unwrap_or_else(|| Finding::missing_plan(seed));
            Remaining {
                count,
                variations,
                seed,
                failure,
                plan,
                shrunk: None,
                plans: Vec::new(),
                stored: Vec::new(),
            }
        };
        Recheck {
            reproduced_as,
            rerun: self.rerun,
            passed: self.passed,
            remaining: old.into_iter().map(upgrade).collect(),
            gone_on: is_gone.then(|| build.clone()).or(was_gone),
            is_verified_by_user: true,
            error: self.error,
            ..Recheck::new(self.id)
        }
    }
}

impl Recheck {
    /// The findings that an upgraded recheck adds to those that its campaign has `listed`.
    pub fn missing_findings(
        &self,
        build: &BuildId,
        goal: &Goal,
        listed: &[Finding],
    ) -> Vec<Finding> {
        let mut added = Vec::<Finding>::new();
        for Remaining { seed, failure, plan, .. } in self.remaining.iter().cloned() {
            let (failure_type, all) = (FailureType::of(&failure), listed.iter().chain(&added));
            let is_listed = all.clone().any(|it| it.failure_type == failure_type);
            if is_listed || goal.ignores(&failure_type) || !goal.selects(&failure) {
                continue;
            }
            let is_known = self.reproduced_as.as_ref() == Some(&failure_type);
            let id = (is_known.then(|| self.id.clone()).into_iter())
                .chain(FindingId::candidates(&failure_type, build))
                .find(|id| all.clone().all(|it| it.id != *id))
                .expect("names do not run out");
            added.push(Finding {
                id,
                aliases: Vec::new(),
                label: if is_known { Label::Known } else { Label::New },
                ignored: false,
                set_apart: None,
                attribution: None,
                failure_type,
                seeds: 0,
                sample: Vec::new(),
                example_seed: seed,
                example_hash: None,
                faults_before: plan.faults.len(),
                plan,
                failure,
                replayed: true,
                shrunk: false,
                minimal: false,
                variations: Default::default(),
            });
        }
        added
    }
}
