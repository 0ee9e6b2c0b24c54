//! Failures that a worker has named. A campaign does not finish until each is accounted for.
//!
//! That is so once the record has the same failure, from that worker or from a second run. If neither
//! comes, the failure is lost, and the campaign is judged by its name:
//!
//! - A seed that has ended in another way since is a `nondeterminism` failure.
//! - Any other run cannot be made again from its name. It changes nothing if its symptom is ignored,
//!   or is among the campaign's findings. Otherwise the campaign ends with an error.

use super::Transaction;
use super::failures::{Report, RowsOfSeeds, Source, name_only};
use crate::api::{Ending, Exchange, FailureName, FarmId, digest_of};
use crate::database::Error;
use crate::database::sql::{Json, values};
use crate::database::state::{JobKind, Worker, unfinished_run};
use reprise_campaign::Recheck;
use reprise_driver::triage::FailureType;
use reprise_plan::{FailureKind, Seed};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How long a campaign with nothing else to do waits for the rest of a failure.
const TIMEOUT: i64 = 45_000;

#[derive(Serialize, Deserialize)]
pub(in crate::database) struct Named {
    pub name: FailureName,
    pub run: Run,
    pub machine: String,
}

/// What has failed.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(in crate::database) enum Run {
    /// A seed, or its spot check.
    Seed,
    Short,
    Recheck,
    /// Layout 8 noted only that a lease had a failure.
    Unknown,
}

impl Transaction<'_> {
    /// Notes the failures that workers name, once the results that came with them are recorded.
    ///
    /// Every worker in a flood does so once the farm is slow. A query for each would keep it slow.
    pub(super) fn take_names(&mut self, callers: &[(&Worker, &Exchange)]) -> Result<(), Error> {
        let mut by_campaign = BTreeMap::<_, Vec<_>>::new();
        let names = callers.iter().flat_map(|(by, it)| it.failures.iter().map(move |it| (by, *it)));
        for (worker, name) in names {
            let Some(grant) = self.grant_of(worker, name.lease) else { continue };
            let (seed, run) = match grant.job {
                Some(JobKind::Compare(pass, _)) => (pass.seed, Run::Seed),
                Some(JobKind::Recheck(..)) => (name.seed, Run::Recheck),
                // No other job has a bearing on the verdict.
                _ if grant.seeds.is_empty() => continue,
                _ if grant.seeds.contains(&name.seed.0) => (name.seed, Run::Seed),
                _ => (name.seed, Run::Short),
            };
            let (name, machine) = (FailureName { seed, ..name }, worker.machine.clone());
            by_campaign.entry(grant.campaign).or_default().push(Named { name, run, machine });
        }
        by_campaign.retain(|campaign, _| !self.campaigns[campaign].is_abandoned());
        for (campaign, named) in by_campaign {
            let mut missing = self.split_recorded(campaign, named)?.1;
            if missing.is_empty() {
                continue;
            }
            let query = "SELECT seed, symptom FROM named_failures WHERE campaign = $1";
            let mut known = BTreeSet::from_iter(self.sql.rows(query, values![campaign])?);
            missing.retain(|it| known.insert((it.name.seed, it.name.symptom)));
            self.await_failures(campaign, &missing);
        }
        Ok(())
    }

    pub(in crate::database) fn await_failures(&mut self, campaign: FarmId, named: &[Named]) {
        let progress = self.campaigns.row(campaign);
        for Named { name, run, .. } in named {
            progress.awaiting_since = Some(self.now);
            progress.reopen(self.now);
            if *run == Run::Seed {
                progress.owe(name.seed.0 + 1);
            }
        }
        self.save_names(campaign, named, true);
    }

    fn save_names(&mut self, campaign: FarmId, named: &[Named], are_awaited: bool) {
        let row =
            |it: &Named| values![campaign, it.name.seed, it.name.symptom, are_awaited, Json(it)];
        self.sql.insert("INSERT INTO named_failures VALUES ROWS", named.iter().map(row).collect());
    }

    /// Any failure that comes under a lease accounts for its [`Run::Unknown`].
    pub(super) fn settle_unknown(&mut self) {
        for (campaign, leases) in std::mem::take(&mut self.failing_leases) {
            if self.campaigns[&campaign].awaiting_since.is_some() {
                self.sql.change(
                    "DELETE FROM named_failures WHERE seed = ANY($1) AND campaign = $2 AND symptom = 0",
                    values![Vec::from_iter(leases.iter().map(|it| it.0.cast_signed())), campaign],
                );
            }
        }
    }

    /// Accounts for the named failures that have come, and for those that no longer will.
    pub(super) fn account_for_names(&mut self) -> Result<(), Error> {
        let waiting = self.campaigns.iter().filter_map(|(&id, it)| Some((id, it.awaiting_since?)));
        for (campaign, since) in Vec::from_iter(waiting) {
            let query = "SELECT state FROM named_failures WHERE campaign = $1 AND awaited = 1";
            let named = self.sql.rows(query, values![campaign])?.into_iter().map(|Json(it)| it);
            let (recorded, mut missing) = self.split_recorded(campaign, named.collect())?;
            let mut lost = Vec::new();
            if self.now - since.max(self.farm.resumed) > TIMEOUT && self.is_idle(campaign) {
                missing.iter().try_for_each(|lost| self.judge_lost(campaign, lost))?;
                lost.append(&mut missing);
            }
            if recorded.len() + lost.len() > 0 {
                let delete = "DELETE FROM named_failures WHERE campaign = $1 AND awaited = 1";
                self.sql.change(delete, values![campaign]);
                self.save_names(campaign, &missing, true);
                // These keep their rows, so that the same name is not awaited again.
                self.save_names(campaign, &lost, false);
            }
            if missing.is_empty() {
                self.campaigns.row(campaign).awaiting_since = None;
            }
        }
        Ok(())
    }

    /// Those that the record has, and the others.
    fn split_recorded(
        &mut self,
        campaign: FarmId,
        named: Vec<Named>,
    ) -> Result<(Vec<Named>, Vec<Named>), Error> {
        let rows = RowsOfSeeds::ask(self.sql, campaign, named.iter().map(|it| it.name.seed));
        self.sql.flush()?;
        let rows = rows.failure_types()?;
        let query = "SELECT value,
            (SELECT digest FROM failure_types
             WHERE campaign = $2 AND number BETWEEN value AND value ORDER BY number),
            (SELECT failure_type FROM failure_types
             WHERE campaign = $2 AND number BETWEEN value AND value ORDER BY number) FROM EACH($1)";
        let numbers = Vec::from_iter(BTreeSet::from_iter(rows.values().map(|&it| it as i64)));
        let types: Vec<(usize, i64, Json<FailureType>)> =
            self.sql.rows_by_key(query, values![numbers, campaign])?;
        let types = BTreeMap::from_iter(types.into_iter().map(|it| (it.0, (it.1, it.2.0.kind))));
        let rechecked = match named.iter().any(|it| it.run == Run::Recheck) {
            true => self.symptoms_of_rechecks(campaign)?,
            false => BTreeSet::new(),
        };
        // A seed that no worker could finish is no pass, and contradicts no failure.
        let given_up = digest_of(&FailureType::of(&unfinished_run(Seed(0), "")));
        Ok(named.into_iter().partition(|Named { name, run, .. }| match run {
            Run::Recheck => rechecked.contains(&name.symptom),
            _ => rows.get(&name.seed).and_then(|it| types.get(it)).is_some_and(|(digest, kind)| {
                [name.symptom, given_up].contains(digest) || *kind == FailureKind::Nondeterminism
            }),
        }))
    }

    fn symptoms_of_rechecks(&mut self, campaign: FarmId) -> Result<BTreeSet<i64>, Error> {
        let query = "SELECT recheck FROM rechecks WHERE campaign = $1";
        let rechecks = self.sql.rows::<Json<Recheck>>(query, values![campaign])?;
        let failures = rechecks.iter().flat_map(|it| &it.0.remaining);
        Ok(failures.map(|it| digest_of(&FailureType::of(&it.failure))).collect())
    }

    fn judge_lost(&mut self, campaign: FarmId, lost: &Named) -> Result<(), Error> {
        let Named { name: FailureName { seed, symptom, is_ignored, .. }, run, ref machine } = *lost;
        tracing::warn!(%campaign, %seed, machine, "a failure that a worker named has not arrived");
        if run == Run::Seed && self.counted(campaign)?.contains(&seed.0) {
            let failure = name_only(format!(
                "Seed {seed} ended in one way on {machine}, and in another in a second run. The \
                 details of the first have not reached the farm; they may be in that worker's spool."
            ));
            self.report(campaign, Report::of(seed, failure, None, Source::Second));
        } else if !is_ignored
            && self.find_failure_type(campaign, symptom)?.is_none()
            && !self.symptoms_of_rechecks(campaign)?.contains(&symptom)
        {
            let why = format!(
                "a failure on {machine} never reached the farm, and no other run has shown it; see \
                 that worker's log"
            );
            self.abandon(campaign, Ending::Broken(why))?;
        }
        Ok(())
    }
}
