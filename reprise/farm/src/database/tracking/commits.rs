//! The commits that a branch has, as far as its hunts tell. A farm has no repository.

use super::row::Row;
use crate::api::{Commit, FarmId, Source};
use crate::database::Error;
use crate::database::sql::{Sql, values};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;
use reprise_plan::Catalog;
use std::collections::BTreeSet;

/// One branch's commits, with their builds of one package.
#[derive(Clone, Copy)]
pub(super) struct Commits<'a> {
    pub system: &'a str,
    pub branch: &'a str,
    pub package: &'a str,
}

impl<'a> Commits<'a> {
    pub fn of(catalog: &'a Catalog, branch: &'a str) -> Commits<'a> {
        Commits {
            system: &catalog.system,
            branch,
            package: catalog.package.as_deref().unwrap_or(""),
        }
    }

    /// Adds a campaign's commit, and forgets those that the branch has thereby been shown to have lost.
    /// Gives its time: it keeps its place, though a shallow clone may give it another.
    pub fn add(
        self,
        sql: &mut Sql,
        source: &Source,
        build: &BuildId,
        campaign: FarmId,
    ) -> Result<i64, Error> {
        let Commits { system, branch, package } = self;
        let commit = &source.commit;
        if let Some(time) = self.lost_after(sql, source)? {
            sql.change(
                "DELETE FROM commits WHERE system = $1 AND branch = $2 AND package = $3 AND time > $4",
                values![system, branch, package, time],
            );
        }
        // A commit's build is replaced only once it has been deleted.
        sql.change(
            "INSERT INTO commits VALUES ($1, $2, $3, $4, $5, $6, $7)
             ON CONFLICT (system, branch, id, package) DO UPDATE SET build = $5, campaign = $6
             WHERE NOT EXISTS (SELECT 1 FROM builds WHERE builds.id = commits.build)",
            values![system, branch, &*commit.id, commit.time, build.as_str(), campaign, package],
        );
        Ok(self.find(sql, commit)?.map_or(commit.time, |(time, ..)| time))
    }

    /// The time after which the branch has lost its commits, if this source of it shows that.
    pub fn lost_after(self, sql: &mut Sql, source: &Source) -> Result<Option<i64>, Error> {
        let (Commits { system, branch, package }, Source { commit, ancestors, is_reset, .. }) =
            (self, source);
        let query =
            "SELECT time, id FROM commits WHERE system = $1 AND branch = $2 AND package = $3
                     ORDER BY time DESC, id DESC LIMIT $4";
        let known: Vec<(i64, String)> =
            sql.rows(query, values![system, branch, package, Source::ANCESTORS_MAX])?;
        let is_new_head = known.iter().all(|(time, id)| *time < commit.time && *id != commit.id);
        // A shallow clone knows no ancestor, and so says nothing of the earlier commits.
        let ancestors = BTreeSet::from_iter(ancestors);
        let parent = known.iter().find(|(_, id)| ancestors.contains(id));
        let own = known.iter().find(|(_, id)| *id == commit.id).map_or(commit.time, |it| it.0);
        Ok((*is_reset || is_new_head).then(|| parent.map_or(own - 1, |it| it.0)))
    }

    /// A commit's time, its build and its first campaign, if the branch has it.
    pub fn find(
        self,
        sql: &mut Sql,
        commit: &Commit,
    ) -> Result<Option<(i64, BuildId, FarmId)>, Error> {
        let query = "SELECT time, build, campaign FROM commits
                     WHERE system = $1 AND branch = $2 AND id = $3 AND package = $4";
        sql.maybe(query, values![self.system, self.branch, &*commit.id, self.package])
    }

    /// The latest up to a time whose builds are here, each with its first campaign.
    pub fn built(
        self,
        sql: &mut Sql,
        until: i64,
        count: u64,
    ) -> Result<Vec<(Commit, BuildId, FarmId)>, Error> {
        let query =
            "SELECT commits.id, time, build, campaign FROM commits JOIN builds ON builds.id = build
             WHERE system = $1 AND branch = $2 AND package = $3 AND time <= $4
             ORDER BY time DESC, commits.id DESC LIMIT $5";
        let rows =
            sql.rows(query, values![self.system, self.branch, self.package, until, count])?;
        let built = |(id, time, build, campaign)| (Commit { time, id }, build, campaign);
        Ok(rows.into_iter().map(built).collect())
    }
}

/// The findings that are closed on a branch by a commit which it is not known to have. That was on
/// another branch, or this one has lost it.
pub(in crate::database) fn lacking_their_fixes(
    sql: &mut Sql,
    (system, branch): (&str, &str),
) -> Result<Vec<FindingId>, Error> {
    let query = "SELECT id FROM commits WHERE system = $1 AND branch = $2";
    let commits = BTreeSet::<String>::from_iter(sql.rows(query, values![system, branch])?);
    let query =
        "SELECT state FROM tracked_findings WHERE branch = $2 AND system = $1 AND closed > 0";
    let lacking = |Row { finding, .. }| {
        let (_, fix) = finding.fix?.verified_on?;
        (!commits.contains(&fix.id)).then_some(finding.summary.id)
    };
    Ok(Row::read(sql, query, values![system, branch])?.into_iter().filter_map(lacking).collect())
}
