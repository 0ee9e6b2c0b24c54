//! The commits that a branch has, and which is its head, as far as its hunts tell.

use super::ancestry::Ancestry;
use crate::api::{Commit, FarmId, Source};
use crate::database::Error;
use crate::database::sql::{Sql, values};
use reprise_driver::runner::BuildId;
use reprise_plan::Catalog;

/// One branch's commits, with their builds of one package, within one transaction.
pub(super) struct Commits<'a> {
    system: &'a str,
    branch: &'a str,
    pub package: &'a str,
    pub ancestry: Ancestry,
    /// Once it has been read, with its [`Source::tip_at`].
    head: Option<(Commit, i64)>,
}

impl<'a> Commits<'a> {
    pub fn new(system: &'a str, branch: &'a str, package: &'a str) -> Commits<'a> {
        Commits { system, branch, package, ancestry: Ancestry::of(system), head: None }
    }

    pub fn of(catalog: &'a Catalog, branch: &'a str) -> Commits<'a> {
        Commits::new(&catalog.system, branch, catalog.package.as_deref().unwrap_or(""))
    }

    /// Adds a campaign's commit, which may move the head. Gives it with the time that it first had.
    pub fn add(
        mut self,
        sql: &mut Sql,
        source: &Source,
        build: &BuildId,
        campaign: FarmId,
    ) -> Result<Commit, Error> {
        let Commits { system, branch, package, .. } = self;
        let known = self.find(sql, &source.commit)?.map(|(time, ..)| time);
        let commit = Commit { time: known.unwrap_or(source.commit.time), ..source.commit.clone() };
        // A commit's build is replaced only once it has been deleted.
        sql.change(
            "INSERT INTO commits VALUES ($1, $2, $3, $4, $5, $6, $7)
             ON CONFLICT (system, branch, id, package) DO UPDATE SET build = $5, campaign = $6
             WHERE NOT EXISTS (SELECT 1 FROM builds WHERE builds.id = commits.build)",
            values![system, branch, &*commit.id, commit.time, build.as_str(), campaign, package],
        );
        let mut head = (commit.clone(), source.tip_at);
        if source.is_reset {
            self.forget_those_after(sql, &commit)?;
        } else if let Some(old) = self.read_head(sql)?
            && !self.replaces(sql, &head, &old, known.is_none())?
        {
            head = old;
        }
        // This source may have filled the gap between the head and a commit that seemed earlier.
        for other in self.latest(sql)? {
            if self.ancestry.contains(sql, &head.0.id, &other.id)? == Some(false)
                && self.ancestry.contains(sql, &other.id, &head.0.id)? == Some(true)
            {
                head.0 = other;
            }
        }
        sql.change(
            "INSERT INTO heads VALUES ($1, $2, $3, $4, $5, $6)
             ON CONFLICT (system, branch, package) DO UPDATE SET id = $4, tip_at = $5, since = $6
             WHERE heads.id <> $4",
            values![system, branch, package, &*head.0.id, head.1, campaign],
        );
        Ok(commit)
    }

    /// Whether a hunt shows that the branch has moved on or been rewritten, and is not just late.
    fn replaces(
        &mut self,
        sql: &mut Sql,
        (commit, tip_at): &(Commit, i64),
        (head, head_tip_at): &(Commit, i64),
        is_new: bool,
    ) -> Result<bool, Error> {
        if self.ancestry.contains(sql, &commit.id, &head.id)? == Some(true) {
            return Ok(commit.id != head.id);
        }
        let seems_later = (commit.time, tip_at) >= (head.time, head_tip_at);
        let is_fresher = tip_at > head_tip_at;
        Ok(match self.ancestry.contains(sql, &head.id, &commit.id)? {
            Some(true) => false,
            // A rewrite may keep the commits' old times.
            Some(false) if is_new => (seems_later || is_fresher) && !self.is_passed(sql, commit)?,
            Some(false) => commit.time > head.time && is_fresher,
            None => is_new && seems_later,
        })
    }

    /// Whether a descendant has been hunted on the branch.
    fn is_passed(&mut self, sql: &mut Sql, commit: &Commit) -> Result<bool, Error> {
        for other in self.latest(sql)?.iter().filter(|it| it.id != commit.id) {
            if self.ancestry.contains(sql, &other.id, &commit.id)? == Some(true) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Those of another line stay, so that a repeated hunt of one is not taken for a rewrite.
    fn forget_those_after(&mut self, sql: &mut Sql, head: &Commit) -> Result<(), Error> {
        for other in self.latest(sql)? {
            let is_after = match self.ancestry.contains(sql, &head.id, &other.id)? {
                Some(true) => false,
                Some(false) => self.ancestry.contains(sql, &other.id, &head.id)? != Some(false),
                None => other.time >= head.time,
            };
            if is_after {
                sql.change(
                    "DELETE FROM commits WHERE system = $1 AND branch = $2 AND package = $3 AND id = $4",
                    values![self.system, self.branch, self.package, &*other.id],
                );
            }
        }
        Ok(())
    }

    fn latest(&self, sql: &mut Sql) -> Result<Vec<Commit>, Error> {
        let query =
            "SELECT time, id FROM commits WHERE system = $1 AND branch = $2 AND package = $3
             ORDER BY time DESC, id DESC LIMIT $4";
        let key = values![self.system, self.branch, self.package, Source::COMMITS_MAX];
        Ok(sql.rows(query, key)?.into_iter().map(|(time, id)| Commit { time, id }).collect())
    }

    fn read_head(&mut self, sql: &mut Sql) -> Result<Option<(Commit, i64)>, Error> {
        if self.head.is_none() {
            let query = "SELECT time, id, tip_at FROM heads
                         JOIN commits USING (system, branch, package, id)
                         WHERE system = $1 AND branch = $2 AND package = $3";
            let row = sql.maybe(query, values![self.system, self.branch, self.package])?;
            self.head = row.map(|(time, id, tip_at)| (Commit { time, id }, tip_at));
        }
        Ok(self.head.clone())
    }

    pub fn head(&mut self, sql: &mut Sql) -> Result<Option<Commit>, Error> {
        Ok(self.read_head(sql)?.map(|(commit, _)| commit))
    }

    pub fn is_head(&mut self, sql: &mut Sql, commit: &Commit) -> Result<bool, Error> {
        Ok(self.head(sql)?.is_some_and(|it| it.id == commit.id))
    }

    /// Whether the head contains a commit, or the branch has had it and is not known to have lost it.
    pub fn has(&mut self, sql: &mut Sql, commit: &Commit) -> Result<bool, Error> {
        let Some(head) = self.head(sql)? else { return Ok(false) };
        Ok(match self.ancestry.contains(sql, &head.id, &commit.id)? {
            Some(true) => true,
            // Only a reset loses a descendant of the head.
            Some(false) if self.ancestry.contains(sql, &commit.id, &head.id)? != Some(true) => {
                false
            }
            _ => self.find(sql, commit)?.is_some(),
        })
    }

    /// A commit's time, its build and its first campaign, if it was hunted on the branch.
    pub fn find(
        &self,
        sql: &mut Sql,
        commit: &Commit,
    ) -> Result<Option<(i64, BuildId, FarmId)>, Error> {
        let query = "SELECT time, build, campaign FROM commits
                     WHERE system = $1 AND branch = $2 AND id = $3 AND package = $4";
        sql.maybe(query, values![self.system, self.branch, &*commit.id, self.package])
    }

    /// Up to `count` commits before this one whose builds are here. Each follows all the next.
    pub fn built_before(
        &mut self,
        sql: &mut Sql,
        commit: &Commit,
        count: usize,
    ) -> Result<Vec<(Commit, BuildId)>, Error> {
        let query = "SELECT commits.id, time, build FROM commits JOIN builds ON builds.id = build
                     WHERE system = $1 AND branch = $2 AND package = $3
                     ORDER BY abs(time - $4), campaign DESC LIMIT $5";
        let key = values![self.system, self.branch, self.package, commit.time, Source::COMMITS_MAX];
        let built = |(id, time, build)| (Commit { time, id }, build);
        let mut rest = Vec::from_iter(sql.rows(query, key)?.into_iter().map(built));
        let mut line = Vec::<(Commit, BuildId)>::new();
        while line.len() < count {
            let (last, mut next) = (line.last().map_or(commit, |it| &it.0), 0);
            for other in std::mem::take(&mut rest) {
                if self.ancestry.follows(sql, last, &other.0)? {
                    if !rest.is_empty() && self.ancestry.follows(sql, &other.0, &rest[next].0)? {
                        next = rest.len();
                    }
                    rest.push(other);
                }
            }
            if rest.is_empty() {
                break;
            }
            line.push(rest.remove(next));
        }
        Ok(line)
    }
}
