//! Campaigns that were run somewhere else.

use super::column::Json;
use super::{State, replace_file};
use crate::{
    Batch, Campaign, CampaignId, CampaignStatus, Error, Example, Finding, Goal, Recheck, SeedRange,
    Tally, Totals,
};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{FailureFeatures, Signature};
use reprise_plan::{Catalog, Plan, Seed};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::PathBuf;

/// All that a state directory needs to report on a campaign, and to replay its findings.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Import {
    /// The build under test.
    pub build_id: BuildId,
    /// What that build declares: its probes, properties, settings and so on.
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
    /// The plans of failing short runs: those of the findings' examples, and many others.
    #[serde(default)]
    pub plans: BTreeMap<Seed, Plan>,
    /// As in [`Origin::silent_leases`].
    #[serde(default)]
    pub silent_leases: u64,
}

/// Where an imported campaign came from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Origin {
    /// Its name there.
    pub name: String,
    /// When it began there. Two farms use the same names, and one farm has many addresses.
    pub submitted: i64,
    /// Where that is.
    pub url: String,
    /// Its status when it was copied.
    pub status: CampaignStatus,
    /// Why it stopped short of its goal, if it did, in words that follow its name.
    #[serde(default)]
    pub why_stopped: Option<String>,
    /// How many of its leases had closed with no word from their workers, which may have failures
    /// that they could not report.
    #[serde(default)]
    pub silent_leases: u64,
    /// Whether another farm's campaign of that name has been copied since, and so has taken it.
    #[serde(default)]
    pub displaced: bool,
}

impl State {
    /// Records a copy of a campaign, over any earlier copy. It gets a name of this directory's own.
    pub fn import(&self, import: Import, origin: &Origin) -> Result<Campaign, Error> {
        let Import { build_id, catalog, goal, checked, tally, findings, rechecks, plans, .. } =
            import;
        let checked = checked.iter().map(SeedRange::numbers).collect();
        let mut batch = Batch { checked, tally, rechecks, plans, ..Batch::default() };
        for (finding, seeds) in findings.iter().filter(|(_, seeds)| !seeds.is_empty()) {
            // Signatures serve only for grouping, which has been done.
            let signature = Signature {
                failure_type: finding.failure_type.clone(),
                features: FailureFeatures::default(),
            };
            let (seed, replayed) = (finding.example_seed, finding.replayed);
            let example = Example {
                seed,
                failure: finding.failure.clone(),
                replayed,
                hash: finding.example_hash,
            };
            batch.failures.extend(seeds.iter().map(|&seed| (seed, signature.clone())));
            batch.examples.insert(signature.failure_type, example);
        }

        let lock = self.directory.join("import.lock");
        let _importing = (File::options().create(true).append(true).open(&lock))
            .and_then(|file| file.lock().map(|()| file))
            .map_err(|error| Error::File(lock, error))?;
        let is_copy = |campaign: &Campaign| {
            let same = |it: Origin| it.name == origin.name && it.submitted == origin.submitted;
            campaign.build_id == build_id && self.origin(campaign.id).is_some_and(same)
        };
        let id = match self.campaigns()?.into_iter().find(is_copy) {
            Some(copy) => copy.id,
            None => self.create_campaign(&build_id, &catalog, &goal)?.id,
        };
        for other in self.campaigns()?.iter().filter(|other| other.id != id) {
            let namesake =
                self.origin(other.id).filter(|it| it.name == origin.name && !it.displaced);
            if let Some(namesake) = namesake {
                self.set_origin(other.id, &Origin { displaced: true, ..namesake })?;
            }
        }
        // A copy is never resumed here. One that is cut short says so, until it is made again.
        self.finish(id)?;
        self.set_origin(id, &Origin { status: CampaignStatus::Stopped, ..origin.clone() })?;
        self.forget_results(id)?;
        self.record(id, &batch)?;
        self.replace_findings(id, &findings)?;
        self.set_origin(id, origin)?;
        self.campaign(id)
    }

    /// Where a campaign came from, unless it was run here.
    pub fn origin(&self, campaign: CampaignId) -> Option<Origin> {
        serde_json::from_slice(&fs::read(self.origin_file(campaign)).ok()?).ok()
    }

    fn set_origin(&self, campaign: CampaignId, origin: &Origin) -> Result<(), Error> {
        let text = serde_json::to_string(origin).expect("it is plain data");
        replace_file(&self.origin_file(campaign), &text)
    }

    fn origin_file(&self, campaign: CampaignId) -> PathBuf {
        self.folder(campaign).join("origin")
    }

    fn forget_results(&self, campaign: CampaignId) -> Result<(), Error> {
        let turn = self.write()?;
        for table in ["checked", "failures", "plans", "classes", "spreads", "rechecks"] {
            self.change(&format!("DELETE FROM {table} WHERE campaign = ?"), [campaign])?;
        }
        let nothing = Json(Totals::default());
        self.change("UPDATE totals SET totals = ? WHERE campaign = ?", (nothing, campaign))?;
        Ok(turn.lock.commit()?)
    }
}
