//! Campaigns that were run somewhere else.

use super::State;
use crate::{Batch, Campaign, Error, Example, Finding, Goal, Recheck, SeedRange, Tally};
use reprise_plan::{Catalog, Seed};
use reprise_runner::BuildId;
use reprise_triage::{Class, Marks, Signature};
use serde::{Deserialize, Serialize};

/// All that a state directory needs to report on a campaign, and to replay its findings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    /// The build under test.
    pub build_id: BuildId,
    /// That build's names.
    pub catalog: Catalog,
    /// What the campaign set out to do.
    pub goal: Goal,
    /// The seeds that have a result.
    pub checked: Vec<SeedRange>,
    /// What they did and cost.
    pub tally: Tally,
    /// The findings, each with its seeds, the most important first.
    pub findings: Vec<(Finding, Vec<Seed>)>,
    /// What became of other builds' findings.
    pub rechecks: Vec<Recheck>,
}

impl State {
    /// Records a campaign that is over. It gets a name of this directory's own.
    pub fn import(&self, import: Import) -> Result<Campaign, Error> {
        let Import { build_id, catalog, goal, checked, tally, findings, rechecks } = import;
        let checked = checked.iter().map(SeedRange::numbers).collect();
        let mut batch = Batch { checked, tally, rechecks, ..Batch::default() };
        for (finding, seeds) in &findings {
            // Signatures serve only for grouping, which has been done.
            let signature =
                Signature { class: Class::of(&finding.failure), marks: Marks::default() };
            let (seed, replayed) = (finding.example_seed, finding.replayed);
            let example = Example { seed, failure: finding.failure.clone(), replayed };
            batch.failures.extend(seeds.iter().map(|&seed| (seed, signature.clone())));
            batch.examples.insert(signature.class, example);
        }
        let id = self.create_campaign(&build_id, &catalog, &goal)?.id;
        self.record(id, &batch)?;
        self.replace_findings(id, &findings)?;
        self.finish(id)?;
        self.campaign(id)
    }
}
