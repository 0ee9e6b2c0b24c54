//! What outlasts a campaign: one row for each finding on each branch, and one for each campaign.
//!
//! Whoever changes a campaign only [notes](note_change) that, in the same transaction. The tracker
//! then brings these rows up to date, under a lock of its own. So no page reads more than it shows,
//! and no worker waits for any of this. See journal/following-branches.md.

mod ancestry;
mod announcements;
mod bisection;
mod branches;
mod commits;
mod comparisons;
mod head;
mod read;
mod release;
mod reruns;
mod row;
mod sightings;

pub(super) use ancestry::Ancestry;
pub use announcements::Announcement;
pub(super) use branches::{believed_source, followed, note_source};
pub(super) use read::{fixes_on, latest_findings, verified_fix};
pub(super) use reruns::Results;

use crate::api::{FarmId, FindingChange, TrackedFinding};
use crate::database::sql::{Sql, values};
use crate::database::{Database, Error, LAYOUT};
use commits::Commits;
use reprise_driver::triage::FindingId;
use row::Row;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// The most changes that one transaction takes in, and the time after which it takes no more.
const CHANGES_MAX: u64 = 500;
const HOLD_MAX: Duration = Duration::from_millis(500);

/// A transaction that holds the tracker's lock.
struct Tracker<'a> {
    sql: &'a mut Sql,
    /// In seconds.
    now: i64,
    /// The farm's latest campaign.
    latest: FarmId,
    announces: bool,
    /// The systems and branches that have standing hunts, each with its package.
    followed: BTreeMap<(String, String), String>,
}

/// Has the tracker look at a campaign. Its findings are tracked only once they have their final names,
/// which they may not until its rechecks are done.
pub(super) fn note_change(sql: &mut Sql, campaign: FarmId, has_names: bool) {
    let row = values![campaign, fastrand::i64(..), has_names];
    sql.change("INSERT INTO untracked VALUES ($1, $2, $3)", row);
}

/// Takes in the first changes, within a transaction that has begun.
pub(super) fn track_some(sql: &mut Sql) -> Result<(), Error> {
    Tracker::begin(sql)?.take_changes()
}

impl Database {
    /// Takes in the campaigns that have changed, or the first of many. Call it a few times a second.
    pub fn track(&self) -> Result<(), Error> {
        let query = "SELECT campaign FROM untracked LIMIT 1";
        match self.pool.ask(|sql| sql.maybe::<FarmId>(query, values![]))? {
            Some(_) => self.pool.write(track_some),
            None => Ok(()),
        }
    }

    /// Changes a finding on every branch, and gives it as it then stands on each.
    pub fn change_finding(
        &self,
        id: &FindingId,
        change: &FindingChange,
    ) -> Result<Vec<TrackedFinding>, Error> {
        self.tracking(|tracker| {
            change.check(tracker.now).map_err(Error::Invalid)?;
            let mut changed = Vec::new();
            for mut row in tracker.rows_of(id)? {
                match change {
                    FindingChange::Assign(owner) => row.finding.owner.clone_from(owner),
                    FindingChange::Mute(None) => row.unmute(),
                    FindingChange::Mute(until) => row.finding.muted_until = *until,
                }
                changed.push(row.finding.clone());
                tracker.save(row)?;
            }
            Some(changed).filter(|it| !it.is_empty()).ok_or(Error::Unknown(format!("finding {id}")))
        })
    }

    fn tracking<T>(
        &self,
        work: impl FnOnce(&mut Tracker<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.pool.write(|sql| work(&mut Tracker::begin(sql)?))
    }
}

impl Tracker<'_> {
    fn begin(sql: &mut Sql) -> Result<Tracker<'_>, Error> {
        let lock = "UPDATE tracker SET announces = announces
                    WHERE (SELECT layout FROM farm) = $1 RETURNING announces";
        let upgraded = || Error::Unavailable("a later version of reprise has upgraded it".into());
        let announces = sql.maybe(lock, values![LAYOUT])?.ok_or_else(upgraded)?;
        let followed = sql.later("SELECT system, branch, package FROM followed", values![]);
        let latest = sql.later("SELECT coalesce(max(id), 0) FROM campaigns", values![]);
        let now = super::read::farm(sql)?.1 / 1000;
        let entry = |(system, branch, package)| ((system, branch), package);
        let (followed, latest) = (followed.rows()?.into_iter().map(entry).collect(), latest.one()?);
        Ok(Tracker { sql, now, latest, announces, followed })
    }

    fn take_changes(&mut self) -> Result<(), Error> {
        let query = "SELECT campaign, id, has_names FROM untracked ORDER BY campaign LIMIT $1";
        let (began, mut changes) = (Instant::now(), BTreeMap::<FarmId, (Vec<i64>, bool)>::new());
        for (campaign, id, has_names) in
            self.sql.rows::<(_, _, bool)>(query, values![CHANGES_MAX])?
        {
            let change = changes.entry(campaign).or_default();
            change.0.push(id);
            change.1 |= has_names;
        }
        for (campaign, (ids, has_names)) in changes {
            match self.take_in(campaign, has_names) {
                // One that cannot be read must not hold up the others.
                Err(Error::Inconsistent(why)) => tracing::error!(%campaign, why, "cannot track it"),
                result => result?,
            }
            self.sql.change("DELETE FROM untracked WHERE id = ANY($1)", values![ids]);
            if began.elapsed() > HOLD_MAX {
                break;
            }
        }
        Ok(())
    }

    fn rows_of(&mut self, id: &FindingId) -> Result<Vec<Row>, Error> {
        Row::read(self.sql, "SELECT state FROM tracked_findings WHERE id = $1", values![&*id.0])
    }

    fn followed_package(&self, system: &str, branch: &str) -> Option<String> {
        self.followed.get(&(system.into(), branch.into())).cloned()
    }

    fn is_followed(&self, finding: &TrackedFinding) -> bool {
        self.followed_package(&finding.system, &finding.branch).is_some()
    }

    /// Writes a row, and announces whatever is new in it.
    fn save(&mut self, mut row: Row) -> Result<(), Error> {
        if let Some(package) = self.followed_package(&row.finding.system, &row.finding.branch) {
            row.find_twin(self.sql)?;
            let commits = &mut Commits::new(&row.finding.system, &row.finding.branch, &package);
            if row.has_news(self.sql, commits, self.now)? {
                for event in row.take_news(self.now) {
                    self.announce(event, &row.finding)?;
                }
            }
        }
        row.write(self.sql);
        Ok(())
    }
}
