//! Campaigns that were run somewhere else.

use super::column::Json;
use super::{State, replace_file};
use crate::{
    Batch, Campaign, CampaignId, CampaignStatus, Error, Example, Finding, Goal, Recheck, SeedRange,
    Tally, Totals, keep_comparisons,
};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::{FailureFeatures, Signature};
use reprise_plan::{Catalog, Plan, Seed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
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
    /// What became of earlier findings.
    pub rechecks: Vec<Recheck>,
    /// The plans of failing short runs: those of the findings' examples, and many others.
    #[serde(default)]
    pub plans: BTreeMap<Seed, Plan>,
    /// As in [`Origin::silent_leases`].
    #[serde(default)]
    pub silent_leases: u64,
    /// Whether all its failures have been compared with its base there.
    #[serde(default)]
    pub is_compared: bool,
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
    /// Whether a later copy, as of another farm's campaign of that name, has taken the name.
    #[serde(default)]
    pub displaced: bool,
}

impl Origin {
    /// Whether the copy was made at the campaign's end. The workers of one that is stopped still send
    /// what they have.
    pub fn is_final(&self) -> bool {
        match self.status {
            CampaignStatus::Running => false,
            CampaignStatus::Stopped => self.silent_leases == 0,
            CampaignStatus::Finished => true,
        }
    }

    /// Whether this is its name, with or without the random part at the end.
    pub fn is_called(&self, name: &str) -> bool {
        self.name.strip_prefix(name).is_some_and(|rest| rest.is_empty() || rest.starts_with('-'))
    }
}

impl State {
    /// Records a copy of a campaign, over any earlier copy. It gets a name of this directory's own.
    ///
    /// A farm that was restored from a backup may lack failures that an earlier copy has. That copy
    /// is then kept beside the new one, which does not count as finished.
    pub fn import(&self, import: Import, origin: &Origin) -> Result<Campaign, Error> {
        let Import {
            build_id,
            catalog,
            goal,
            checked,
            tally,
            mut findings,
            rechecks,
            plans,
            is_compared,
            ..
        } = import;
        // A coordinator reads no profile, so its migration lists whatever an old recheck saw.
        findings.retain(|(it, seeds)| !seeds.is_empty() || goal.selects(&it.failure));
        let checked = checked.iter().map(SeedRange::numbers).collect();
        let mut batch = Batch { checked, tally, rechecks, plans, ..Batch::default() };
        for (finding, seeds) in findings.iter().filter(|(_, seeds)| !seeds.is_empty()) {
            // Signatures serve only for grouping, which has been done.
            let signature = Signature {
                failure_type: finding.recorded_type(),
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
            let same = |it: Origin| origin.is_called(&it.name) && it.submitted == origin.submitted;
            campaign.build_id == build_id && self.origin(campaign.id).is_some_and(same)
        };
        let failing: BTreeSet<_> = findings.iter().flat_map(|(_, seeds)| seeds).collect();
        let (mut replaced, mut fuller) = (None, None);
        for copy in self.campaigns()?.into_iter().filter(is_copy) {
            if self.failing_seeds(copy.id)?.iter().all(|seed| failing.contains(seed)) {
                replaced = replaced.or(Some(copy.id));
            } else {
                fuller = Some(copy.id);
            }
        }
        let id = match replaced {
            Some(id) => id,
            None => self.create_campaign(&build_id, &catalog, &goal)?.id,
        };
        let mut origin = origin.clone();
        if let Some(fuller) = fuller.filter(|_| origin.status == CampaignStatus::Finished) {
            origin.status = CampaignStatus::Stopped;
            origin.why_stopped = Some(format!(
                "has lost failures, as when its farm is restored from a backup; the earlier copy \
                 that has them is now {fuller}"
            ));
        }
        for other in self.campaigns()?.iter().filter(|other| other.id != id) {
            let namesake =
                self.origin(other.id).filter(|it| origin.is_called(&it.name) && !it.displaced);
            if let Some(namesake) = namesake {
                self.set_origin(other.id, &Origin { displaced: true, ..namesake })?;
            }
        }
        // A copy is never resumed here.
        self.finish(id)?;
        let was_finished = self.origin(id).is_some_and(|it| it.status == CampaignStatus::Finished);
        let has_news = self.failing_seeds(id)?.len() < failing.len()
            || self.rechecks(id)?.iter().map(|it| it.remaining.len()).sum::<usize>()
                < batch.rechecks.iter().map(|it| it.remaining.len()).sum();
        // Another command may have fetched a later state, and stored it sooner.
        if was_finished && !has_news && origin.status == CampaignStatus::Running {
            self.set_origin(id, &Origin { status: CampaignStatus::Finished, ..origin })?;
            return self.campaign(id);
        }
        // Results that are about to change must not pass meanwhile, or if this command is killed.
        if has_news || !was_finished {
            self.set_origin(id, &Origin { status: CampaignStatus::Running, ..origin.clone() })?;
            self.forget_conclusion(id)?;
        }
        // A comparison that was made here may have been of fewer failures.
        if !is_compared {
            let compared = Vec::from_iter(self.findings(id)?.into_iter().map(|own| own.finding));
            keep_comparisons(&compared, &mut findings);
        }
        self.replace_findings_and(id, &findings, || {
            self.forget_results(id)?;
            self.insert_batch(id, &batch)
        })?;
        if is_compared && origin.status == CampaignStatus::Finished {
            self.conclude(id)?;
        }
        self.set_origin(id, &origin)?;
        self.campaign(id)
    }

    /// Where a campaign came from, unless it was run here.
    pub fn origin(&self, campaign: CampaignId) -> Option<Origin> {
        serde_json::from_slice(&fs::read(self.origin_file(campaign)).ok()?).ok()
    }

    pub(super) fn set_origin(&self, campaign: CampaignId, origin: &Origin) -> Result<(), Error> {
        let text = serde_json::to_string(origin).expect("it is plain data");
        replace_file(&self.origin_file(campaign), &text)
    }

    fn origin_file(&self, campaign: CampaignId) -> PathBuf {
        self.folder(campaign).join("origin")
    }

    /// The caller has a transaction open.
    fn forget_results(&self, campaign: CampaignId) -> Result<(), Error> {
        for table in ["checked", "failures", "plans", "classes", "spreads", "rechecks"] {
            self.change(&format!("DELETE FROM {table} WHERE campaign = ?"), [campaign])?;
        }
        let nothing = Json(Totals::default());
        self.change("UPDATE totals SET totals = ? WHERE campaign = ?", (nothing, campaign))
    }
}
