//! `fixed` is not stored, but follows from results: a finding is fixed on a build while `verify` has
//! accepted that build, and every recorded failure has passed there. So a failure that is recorded later
//! undoes it by itself.

use super::evidence::{Occurrence, campaign_name, occurrence_name};
use reprise_driver::runner::BuildId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The occurrences whose plan and failures have all passed on one build, by name, each with the number of
/// failures that it had then. An occurrence only ever gains failures.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passes(pub BTreeMap<String, u64>);

impl Passes {
    /// All the failures that these occurrences have now.
    pub fn of<'a, Campaign: 'a>(
        occurrences: impl IntoIterator<Item = &'a Occurrence<Campaign>>,
    ) -> Passes {
        let mut passes = Passes::default();
        occurrences.into_iter().for_each(|one| passes.add(&one.name, one.finding.seeds));
        passes
    }

    /// Whether it has all of an occurrence that now has so many failures.
    pub fn includes(&self, occurrence: &str, failures: u64) -> bool {
        self.0.get(occurrence).is_some_and(|&passed| passed >= failures)
    }

    /// How many of them it lacks.
    pub fn lacking(&self, occurrence: &str, failures: u64) -> u64 {
        failures.saturating_sub(self.0.get(occurrence).copied().unwrap_or(0))
    }

    /// Includes an occurrence as it was with so many failures.
    pub fn add(&mut self, occurrence: &str, failures: u64) {
        let passed = self.0.entry(occurrence.into()).or_default();
        *passed = failures.max(*passed);
    }

    /// Includes an occurrence, also under the names that it had before its finding was recognised.
    pub fn add_under_every_name<Campaign>(&mut self, occurrence: &Occurrence<Campaign>) {
        let Occurrence { name, finding, .. } = occurrence;
        for id in finding.aliases.iter().chain([&finding.id]) {
            self.add(&occurrence_name(campaign_name(name), id), finding.seeds);
        }
    }
}

/// A build that `verify` has accepted as a finding's fix, with its results.
#[derive(Clone, Debug)]
pub struct AcceptedFix {
    /// The build.
    pub build: BuildId,
    /// What has passed on it.
    pub passes: Passes,
}
