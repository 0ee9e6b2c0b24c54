//! Starting and stopping campaigns.

use super::Transaction;
use crate::api::{Ending, FarmId, Priority, Role, Source, Status, Submission, TokenInfo};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{JobKind, Progress};
use crate::database::{Database, Error, read, tracking};
use std::collections::BTreeSet;

/// Scheduling reads every open campaign, so no one user may make that slow.
const UNFINISHED_MAX: usize = 100;

impl Database {
    /// Starts a campaign, unless this user's submission with this key has started it already.
    pub fn submit(&self, owner: &str, submission: &Submission) -> Result<Status, Error> {
        submission.check().map_err(Error::Invalid)?;
        let started = |sql: &mut Sql| {
            let query = "SELECT id FROM campaigns WHERE owner = $1 AND key = $2";
            sql.later::<FarmId>(query, values![owner, &*submission.key.0])
        };
        let rechecks = self.pool.read(|sql| {
            let started = started(sql);
            sql.flush()?;
            match started.rows()?.is_empty() {
                true => read::due_rechecks(sql, owner, submission, &self.settings),
                false => Ok(read::DueRechecks::default()),
            }
        })?;
        self.transaction_with_queries(None, started, |tx, started| {
            if let Some(id) = started.rows()?.pop() {
                return read::status(tx.sql, id);
            }
            let id = tx.start(owner, submission)?;
            tx.add_rechecks(id, rechecks.first)?;
            tx.postpone_rechecks(id, rechecks.later);
            Ok(tx.campaigns[&id].clone().status(id, submission.goal.clone(), tx.now))
        })
    }

    /// Withdraws all of a campaign's work, unless it has finished.
    pub fn cancel(&self, caller: &TokenInfo, id: FarmId) -> Result<Status, Error> {
        self.transaction_on(&[id], |tx| {
            let status = read::status(tx.sql, id)?;
            if status.owner != caller.name && caller.role != Role::Admin {
                let owner = status.owner;
                return Err(Error::Forbidden(format!("only {owner} or an admin may cancel {id}")));
            }
            if status.finished {
                return Ok(status);
            }
            tx.abandon(id, Ending::Cancelled)?;
            Ok(Status { shrinking: 0, ..tx.campaigns[&id].clone().status(id, status.goal, tx.now) })
        })
    }
}

impl Transaction<'_> {
    pub(super) fn start(&mut self, owner: &str, submission: &Submission) -> Result<FarmId, Error> {
        let Submission { key, build_id, catalog, goal, priority, corpus, .. } = submission;
        let query = "SELECT state FROM progress JOIN campaigns ON id = campaign
                     WHERE open = 1 AND owner = $1";
        let open = self.sql.later::<Json<Progress>>(query, values![owner]);
        let touch = "UPDATE builds SET used = $2 WHERE id = $1 RETURNING bytes";
        let base = goal.base.iter().filter(|_| submission.gate.is_some());
        for build in BTreeSet::from_iter(base.chain([build_id])) {
            if self.sql.maybe::<u64>(touch, values![build.as_str(), self.now])?.is_none() {
                return Err(Error::Unknown(format!("build {build}")));
            }
        }
        let open = open.rows()?;
        let own = || open.iter().map(|Json(it)| it).filter(|it| it.finished.is_none());
        if own().count() >= UNFINISHED_MAX {
            let why = format!("{owner} has {UNFINISHED_MAX} unfinished campaigns; cancel some");
            return Err(Error::Invalid(why));
        }
        let system = if *priority == Priority::Canary { "" } else { &catalog.system };
        let mut progress =
            Progress::new(owner, system, build_id.clone(), goal, *priority, self.now);
        progress.corpus = corpus.clone();
        let rivals = own().filter(|it| it.priority == *priority && it.available() > 0);
        progress.used = rivals.map(|it| it.used).min().unwrap_or(0);

        self.farm.campaigns += 1;
        let id = FarmId(self.farm.campaigns);
        self.campaigns.insert(id, progress);
        let source = tracking::believed_source(self.sql, submission)?;
        let (build, branch) = (build_id.as_str(), Source::branch_of(&source));
        let revision = source.as_ref().map_or("", |it| &it.commit.id);
        self.sql.change(
            "INSERT INTO campaigns VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)",
            values![id, owner, &*key.0, build, system, Json(goal), Json(catalog), branch, revision],
        );
        let source = tracking::note_source(self.sql, (id, owner), submission, &source)?;
        self.campaigns.row(id).source = source;
        submission.gate.iter().for_each(|request| self.begin_gate(id, request));
        tracking::note_change(self.sql, id, false);
        tracing::info!(campaign = %id, owner, build = %build_id, seeds = %goal.seeds, "submitted");
        Ok(id)
    }

    /// Stops a campaign at once. Its results so far are kept, and grouped one last time. So are
    /// those that workers have yet to report.
    pub(in crate::database) fn abandon(&mut self, id: FarmId, ending: Ending) -> Result<(), Error> {
        self.load_campaign(id)?;
        let query = "SELECT id, state FROM leases WHERE campaign = $1";
        for lease in self.load_leases(query, values![id])? {
            self.expire_lease(lease);
        }
        let jobs = self.jobs.values().filter(|job| job.campaign == id);
        for kind in jobs.map(|job| job.kind.clone()).collect::<Vec<_>>() {
            if let JobKind::Locate(mismatch) = kind {
                self.record_mismatch(id, &mismatch);
            }
        }
        self.jobs.retain(|_, job| job.campaign != id);
        self.give_up_comparison(id);
        let progress = self.campaigns.row(id);
        progress.awaiting_since = None;
        if !progress.is_abandoned() {
            tracing::info!(campaign = %id, %ending, "stopped");
            progress.ending = Some(ending);
        }
        Ok(())
    }
}
