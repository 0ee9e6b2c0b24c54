//! Seeds' results, each recorded at most once.

use super::State;
use super::column::{Json, Wide, json, wide};
use crate::guided::{failure_id, may_be_failure_id};
use crate::{Batch, CampaignId, Error, Example, Tally, Totals};
use rangemap::RangeSet;
use reprise_driver::triage::{FailureType, Signature};
use reprise_plan::{Plan, Seed};
use rusqlite::Params;
use std::collections::BTreeMap;

impl State {
    /// Records a batch in one transaction. If any of its seeds has a result already, nothing is.
    pub fn record(&self, campaign: CampaignId, batch: &Batch) -> Result<(), Error> {
        let turn = self.write()?;
        self.insert_batch(campaign, batch)?;
        Ok(turn.lock.commit()?)
    }

    /// The caller has a transaction open.
    pub(super) fn insert_batch(&self, campaign: CampaignId, batch: &Batch) -> Result<(), Error> {
        self.record_checked(campaign, &batch.checked)?;
        self.record_failures(campaign, batch)?;
        self.record_tally(campaign, &batch.tally)?;
        for analysis in &batch.analyses {
            let row = (campaign, Wide(analysis.seed.0), Json(analysis));
            self.change("INSERT INTO examinations VALUES (?, ?, ?)", row)?;
        }
        for recheck in &batch.rechecks {
            let row = (campaign, Json(&recheck.id), Json(recheck));
            self.change("INSERT OR REPLACE INTO rechecks VALUES (?, ?, ?)", row)?;
            // One of these may become a finding's example, which is replayed by its ID.
            for it in recheck.remaining.iter().filter(|it| it.seed == failure_id(&it.plan)) {
                self.record_plan(campaign, it.seed, &it.plan)?;
            }
        }
        Ok(())
    }

    fn record_checked(&self, campaign: CampaignId, seeds: &RangeSet<u64>) -> Result<(), Error> {
        let mut checked = self.checked(campaign)?;
        if let Some(repeated) = checked.intersection(seeds).next() {
            return Err(Error::Repeated(campaign, Seed(repeated.start)));
        }
        checked.extend(seeds.iter().cloned());
        // The only gaps are seeds still being run, so there are few ranges to rewrite.
        self.change("DELETE FROM checked WHERE campaign = ?", [campaign])?;
        for range in checked {
            let row = (campaign, Wide(range.start), Wide(range.end));
            self.change("INSERT INTO checked VALUES (?, ?, ?)", row)?;
        }
        Ok(())
    }

    fn record_failures(&self, campaign: CampaignId, batch: &Batch) -> Result<(), Error> {
        let mut numbers = BTreeMap::<_, i64>::new();
        for (failure_type, example) in &batch.examples {
            let insert = "INSERT INTO classes VALUES (NULL, ?, ?, ?) ON CONFLICT DO NOTHING";
            self.change(insert, (campaign, Json(failure_type), Json(example)))?;
            let query = "SELECT id, example FROM classes WHERE campaign = ? AND class = ?";
            let (number, mut saved): (i64, Example) =
                self.database.query_one(query, (campaign, Json(failure_type)), |row| {
                    Ok((row.get(0)?, json(row, 1)?))
                })?;
            // The goal is read only if it may matter.
            if example.seed < saved.seed
                && saved.give_way_to(example, &self.campaign(campaign)?.goal)
            {
                self.change("UPDATE classes SET example = ? WHERE id = ?", (Json(saved), number))?;
            }
            numbers.insert(failure_type, number);
        }
        for (seed, Signature { failure_type, features }) in &batch.failures {
            let row = (campaign, Wide(seed.0), numbers[failure_type], Json(features));
            self.change("INSERT INTO failures VALUES (?, ?, ?, ?)", row)?;
        }
        batch.plans.iter().try_for_each(|(id, plan)| self.record_plan(campaign, *id, plan))
    }

    fn record_plan(&self, campaign: CampaignId, id: Seed, plan: &Plan) -> Result<(), Error> {
        let insert = "INSERT INTO plans VALUES (?, ?, ?) ON CONFLICT DO NOTHING";
        self.change(insert, (campaign, Wide(id.0), Json(plan)))
    }

    fn record_tally(&self, campaign: CampaignId, tally: &Tally) -> Result<(), Error> {
        let mut totals = self.totals(campaign)?;
        totals.add(&tally.totals);
        self.change("UPDATE totals SET totals = ? WHERE campaign = ?", (Json(totals), campaign))?;
        let mut add = self.database.prepare_cached(
            "INSERT INTO spreads VALUES (?, ?, ?, ?)
             ON CONFLICT DO UPDATE SET seeds = seeds + excluded.seeds",
        )?;
        for (stat, histogram) in &tally.histograms {
            for (&value, &seeds) in histogram {
                add.execute((campaign, Json(stat), Wide(value), Wide(seeds)))?;
            }
        }
        Ok(())
    }

    pub(super) fn change(&self, statement: &str, parameters: impl Params) -> Result<(), Error> {
        self.database.prepare_cached(statement)?.execute(parameters)?;
        Ok(())
    }

    /// The seeds that have a result.
    pub fn checked(&self, campaign: CampaignId) -> Result<RangeSet<u64>, Error> {
        let query = "SELECT start, until FROM checked WHERE campaign = ?";
        self.rows(query, [campaign], |row| Ok(wide(row, 0)?..wide(row, 1)?))
    }

    /// Every failing seed, in order.
    pub fn failing_seeds(&self, campaign: CampaignId) -> Result<Vec<Seed>, Error> {
        let query = "SELECT seed FROM failures WHERE campaign = ? ORDER BY seed < 0, seed";
        self.rows(query, [campaign], |row| wide(row, 0).map(Seed))
    }

    /// The plan of the failing short run with this ID, and the latest campaign in which it failed.
    pub fn guided_plan(&self, id: Seed) -> Result<Option<(CampaignId, Plan)>, Error> {
        let query =
            "SELECT campaign, plan FROM plans WHERE seed = ? ORDER BY campaign DESC LIMIT 1";
        let mut found: Vec<_> =
            self.rows(query, [Wide(id.0)], |row| Ok((row.get(0)?, json(row, 1)?)))?;
        Ok(found.pop())
    }

    /// The latest campaign that lists a failure with this ID, which is not one of its seeds.
    pub fn campaign_of_short_run(&self, id: Seed) -> Result<Option<CampaignId>, Error> {
        let query = "SELECT campaign FROM failures
                     WHERE campaign IN (SELECT id FROM campaigns) AND seed = ? ORDER BY campaign DESC";
        let campaigns: Vec<CampaignId> = self.rows(query, [Wide(id.0)], |row| row.get(0))?;
        for campaign in campaigns {
            if self.is_short_run(campaign, id)? {
                return Ok(Some(campaign));
            }
        }
        Ok(None)
    }

    /// Whether one of a campaign's failures is a short run, and not a seed that it checked.
    pub fn is_short_run(&self, campaign: CampaignId, failure: Seed) -> Result<bool, Error> {
        Ok(may_be_failure_id(failure) && !self.checked(campaign)?.contains(&failure.0))
    }

    /// The campaign's sums so far.
    pub fn totals(&self, campaign: CampaignId) -> Result<Totals, Error> {
        let query = "SELECT totals FROM totals WHERE campaign = ?";
        let mut found: Vec<_> = self.rows(query, [campaign], |row| json(row, 0))?;
        found.pop().ok_or(Error::UnknownCampaign(campaign))
    }

    pub(crate) fn tally(&self, campaign: CampaignId) -> Result<Tally, Error> {
        let mut tally = Tally { totals: self.totals(campaign)?, ..Tally::default() };
        let query = "SELECT stat, value, seeds FROM spreads WHERE campaign = ?";
        let rows: Vec<(String, u64, u64)> =
            self.rows(query, [campaign], |row| Ok((json(row, 0)?, wide(row, 1)?, wide(row, 2)?)))?;
        for (stat, value, seeds) in rows {
            tally.histograms.entry(stat).or_default().insert(value, seeds);
        }
        Ok(tally)
    }

    /// All that grouping needs, as if it had arrived in one batch.
    pub(crate) fn failures(&self, campaign: CampaignId) -> Result<Batch, Error> {
        let query = "SELECT id, class, example FROM classes WHERE campaign = ?";
        let failure_types: BTreeMap<i64, (FailureType, Example)> =
            self.rows(query, [campaign], |row| Ok((row.get(0)?, (json(row, 1)?, json(row, 2)?))))?;
        let query = "SELECT seed, class, marks FROM failures WHERE campaign = ?";
        let failures = self.rows(query, [campaign], |row| {
            let (failure_type, features) = (failure_types[&row.get(1)?].0.clone(), json(row, 2)?);
            Ok((Seed(wide(row, 0)?), Signature { failure_type, features }))
        })?;
        let query = "SELECT examination FROM examinations WHERE campaign = ? ORDER BY rowid";
        let analyses = self.rows(query, [campaign], |row| json(row, 0))?;
        let examples = failure_types.into_values().collect();
        let rechecks = self.rechecks(campaign)?;
        Ok(Batch { failures, examples, analyses, rechecks, ..Batch::default() })
    }
}
