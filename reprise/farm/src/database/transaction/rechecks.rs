//! Queues a campaign's rechecks and records them, by the rules of [`reprise_campaign::recheck`].
//!
//! What a user's rechecks show is that user's own: it has no bearing on anybody else's.

use super::Transaction;
use crate::api::FarmId;
use crate::database::read::DueRecheck;
use crate::database::sql::{Json, values};
use crate::database::state::JobKind;
use crate::database::{Error, tracking};
use reprise_campaign::Recheck;

impl Transaction<'_> {
    pub(super) fn add_rechecks(&mut self, id: FarmId, due: Vec<DueRecheck>) -> Result<(), Error> {
        for DueRecheck { seen_in, finding, task } in due {
            self.campaigns.row(id).rechecking += 1;
            match task {
                Ok(task) => self.add_job(id, JobKind::Recheck(seen_in, finding), None, &task),
                Err(why) => self.end_recheck(id, seen_in, &Recheck::given_up(finding, why))?,
            }
        }
        Ok(())
    }

    /// Takes the result of a recheck's job.
    pub(super) fn end_recheck(
        &mut self,
        campaign: FarmId,
        seen_in: FarmId,
        recheck: &Recheck,
    ) -> Result<(), Error> {
        self.campaigns.row(campaign).end_recheck(self.now);
        self.record_recheck(campaign, seen_in, recheck)
    }

    /// Adds a recheck to whatever another attempt at it has shown, however late it comes.
    pub(super) fn record_recheck(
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
        tracking::note_change(self.sql, campaign, false);
        let still_fails = merged.gone_on.is_none();
        self.sql.change(
            "INSERT INTO rechecks VALUES ($1, $2, $3, $4, $5)
             ON CONFLICT (campaign, finding) DO UPDATE SET still_fails = $4, recheck = $5",
            values![campaign, &*recheck.id.0, seen_in, still_fails, Json(merged)],
        );
        Ok(())
    }
}
