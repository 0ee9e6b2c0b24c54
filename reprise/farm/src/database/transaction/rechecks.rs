//! Queues a campaign's rechecks and records them, by the rules of [`reprise_campaign::recheck`].
//!
//! What a user's rechecks show is that user's own: it has no bearing on anybody else's.

use super::Transaction;
use crate::api::FarmId;
use crate::database::Error;
use crate::database::read::DueRecheck;
use crate::database::sql::{Json, values};
use crate::database::state::JobKind;
use reprise_campaign::Recheck;
use reprise_driver::triage::{FailureType, FindingId};

impl Transaction<'_> {
    pub(super) fn add_rechecks(&mut self, id: FarmId, due: Vec<DueRecheck>) -> Result<(), Error> {
        for DueRecheck { seen_in, finding, task } in due {
            self.campaigns.row(id).rechecking += 1;
            match task {
                Ok(task) => self.add_job(id, JobKind::Recheck(seen_in, finding), None, &task),
                Err(why) => self.give_up_recheck(id, seen_in, finding, why)?,
            }
        }
        Ok(())
    }

    /// Leaves a finding undecided. That keeps a hunt from passing only if its owner has had the
    /// finding, since another user can make up one that no worker can recheck.
    pub(super) fn give_up_recheck(
        &mut self,
        campaign: FarmId,
        seen_in: FarmId,
        finding: FindingId,
        why: &str,
    ) -> Result<(), Error> {
        let query = "SELECT count(*) FROM findings JOIN campaigns ON campaigns.id = campaign
                     WHERE findings.system = $1 AND findings.id = $2 AND owner = $3";
        let progress = &self.campaigns[&campaign];
        let is_own =
            self.sql.one(query, values![&*progress.system, &*finding.0, &*progress.owner])?;
        let recheck = if is_own { Recheck::given_up(finding, why) } else { Recheck::new(finding) };
        self.end_recheck(campaign, seen_in, &recheck)
    }

    /// Takes the result of a recheck's job.
    pub(super) fn end_recheck(
        &mut self,
        campaign: FarmId,
        seen_in: FarmId,
        recheck: &Recheck,
    ) -> Result<(), Error> {
        self.campaigns.row(campaign).end_recheck(self.now);
        let progress = &self.campaigns[&campaign];
        let query = "SELECT count(*) FROM campaigns WHERE id = $1 AND owner = $2 AND build = $3";
        let is_own_build: bool =
            self.sql.one(query, values![seen_in, &*progress.owner, progress.build.as_str()])?;
        let (goal, mut recheck) = (&progress.goal, recheck.clone());
        // This can only fail the hunt. A failure that does not repeat is not gone from the build
        // that had it, and one that does is no new finding.
        if is_own_build && recheck.error.is_none() {
            recheck.remaining.retain(|it| {
                goal.selects(&it.failure) && goal.looks_for(&FailureType::of(&it.failure))
            });
            recheck.remaining.iter_mut().for_each(|it| it.plan = None);
            if recheck.remaining.is_empty() {
                return Ok(());
            }
        }
        self.record_recheck(campaign, seen_in, &recheck)
    }

    /// Takes a recheck that failed, and whose lease was not waiting for it. Its owner's later hunts
    /// of that build have relied on the record, and so theirs change too.
    pub(super) fn take_late_recheck(
        &mut self,
        campaign: FarmId,
        seen_in: FarmId,
        recheck: &Recheck,
    ) -> Result<(), Error> {
        let query = "SELECT campaign FROM rechecks JOIN campaigns ON campaigns.id = campaign
                     WHERE finding = $1 AND seen_in = $2 AND campaign > $3
                         AND (owner, build) = (SELECT owner, build FROM campaigns WHERE id = $3)";
        let later: Vec<FarmId> =
            self.sql.rows(query, values![&*recheck.id.0, seen_in, campaign])?;
        [campaign].into_iter().chain(later).try_for_each(|campaign| {
            self.load_campaign(campaign)?;
            self.record_recheck(campaign, seen_in, recheck)
        })
    }

    /// Adds a recheck to whatever another attempt at it has shown.
    fn record_recheck(
        &mut self,
        campaign: FarmId,
        seen_in: FarmId,
        recheck: &Recheck,
    ) -> Result<(), Error> {
        let query = "SELECT recheck FROM rechecks WHERE campaign = $1 AND finding = $2";
        let recorded = self.sql.maybe(query, values![campaign, &*recheck.id.0])?;
        let recorded: Option<Recheck> = recorded.map(|Json(it)| it);
        let merged = recorded.clone().map_or(recheck.clone(), |it| it.merged(recheck.clone()));
        if recorded.as_ref() == Some(&merged) {
            return Ok(());
        }
        let progress = self.campaigns.row(campaign);
        progress.rechecks += 1;
        progress.reopen(self.now);
        let still_fails = merged.gone_on(&progress.build).is_none();
        self.sql.change(
            "INSERT INTO rechecks VALUES ($1, $2, $3, $4, $5)
             ON CONFLICT (campaign, finding) DO UPDATE SET still_fails = $4, recheck = $5",
            values![campaign, &*recheck.id.0, seen_in, still_fails, Json(merged)],
        );
        Ok(())
    }
}
