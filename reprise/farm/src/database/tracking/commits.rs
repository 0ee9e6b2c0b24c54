//! The commits that a branch has, as far as its hunts tell.

use super::ancestry::Ancestry;
use super::head::Pointer;
use crate::api::{Commit, FarmId, Source};
use crate::database::sql::{Sql, values};
use crate::database::{Error, read};
use reprise_driver::runner::BuildId;
use reprise_plan::Catalog;

/// One branch's commits, with their builds of one package, within one transaction.
pub(super) struct Commits<'a> {
    pub system: &'a str,
    branch: &'a str,
    pub package: &'a str,
    pub ancestry: Ancestry,
    /// Once it has been read.
    head: Option<Pointer>,
    /// Likewise.
    is_head_in_doubt: Option<bool>,
}

impl<'a> Commits<'a> {
    pub fn new(system: &'a str, branch: &'a str, package: &'a str) -> Commits<'a> {
        Commits {
            system,
            branch,
            package,
            ancestry: Ancestry::of(system),
            head: None,
            is_head_in_doubt: None,
        }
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
        self.ancestry = self.ancestry.with(Some(source));
        let commit =
            Commit { time: self.first_time(sql, source, campaign)?, ..source.commit.clone() };
        // A clock that is fast must not outdate the hunts to come.
        let tip_at = source.tip_at.min(read::farm(sql)?.1);
        let (head, is_confirmed) = match self.pointer(sql)?.filter(|_| !source.is_reset) {
            Some(old) => {
                let hunt = Source { commit: commit.clone(), tip_at, ..source.clone() };
                (old.after(sql, &mut self, &hunt)?, old.is_confirmed_by(sql, &hunt)?)
            }
            None => (commit.clone(), true),
        };
        // A commit's build is replaced only once it has been deleted.
        sql.change(
            "INSERT INTO commits VALUES ($1, $2, $3, $4, $5, $6, $7)
             ON CONFLICT (system, branch, id, package) DO UPDATE SET build = $5, campaign = $6
             WHERE NOT EXISTS (SELECT 1 FROM builds WHERE builds.id = commits.build)",
            values![system, branch, &*commit.id, commit.time, build.as_str(), campaign, package],
        );
        if source.is_reset {
            self.forget_those_after(sql, &commit)?;
        }
        if is_confirmed || !self.is_head(sql, &head)? {
            sql.change(
                "INSERT INTO heads VALUES ($1, $2, $3, $4, $5, $6)
                 ON CONFLICT (system, branch, package) DO UPDATE SET id = $4, tip_at = $5, since = $6",
                values![system, branch, package, &*head.id, tip_at, campaign],
            );
        }
        Ok(commit)
    }

    /// Each hunt gives another time to a commit that git does not have. The first outlasts a reset.
    fn first_time(&self, sql: &mut Sql, source: &Source, campaign: FarmId) -> Result<i64, Error> {
        let commit = &source.commit;
        let query = "SELECT id FROM campaigns
                     WHERE system = $1 AND branch = $2 AND revision = $3 AND id < $4 ORDER BY id LIMIT 1";
        if let Some((time, ..)) = self.find(sql, commit)? {
            Ok(time)
        } else if let Some(first) =
            sql.maybe(query, values![self.system, self.branch, &*commit.id, campaign])?
        {
            Ok(read::progress(sql, first)?.source.map_or(commit.time, |it| it.commit.time))
        } else {
            Ok(commit.time)
        }
    }

    /// Those that have been hunted on the branch, and are known to come after this one.
    pub fn descendants(&mut self, sql: &mut Sql, commit: &Commit) -> Result<Vec<Commit>, Error> {
        let mut all = Vec::new();
        for other in self.latest(sql)? {
            if self.ancestry.contains(sql, &commit.id, &other.id)? == Some(false)
                && self.ancestry.contains(sql, &other.id, &commit.id)? == Some(true)
            {
                all.push(other);
            }
        }
        Ok(all)
    }

    /// Those that are known to be of another line stay, so that a repeated hunt of one is not taken for a rewrite.
    fn forget_those_after(&mut self, sql: &mut Sql, head: &Commit) -> Result<(), Error> {
        for other in self.latest(sql)? {
            let is_after = match self.ancestry.contains(sql, &head.id, &other.id)? {
                Some(true) => false,
                Some(false) => self.ancestry.contains(sql, &other.id, &head.id)? != Some(false),
                None => true,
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

    fn pointer(&mut self, sql: &mut Sql) -> Result<Option<Pointer>, Error> {
        if self.head.is_none() {
            let query = "SELECT time, id, tip_at, since FROM heads
                         JOIN commits USING (system, branch, package, id)
                         WHERE system = $1 AND branch = $2 AND package = $3";
            let row = sql.maybe(query, values![self.system, self.branch, self.package])?;
            self.head = row.map(|(time, id, tip_at, since)| Pointer {
                commit: Commit { time, id },
                tip_at,
                since,
            });
        }
        Ok(self.head.clone())
    }

    pub fn head(&mut self, sql: &mut Sql) -> Result<Option<Commit>, Error> {
        Ok(self.pointer(sql)?.map(|it| it.commit))
    }

    pub fn is_head(&mut self, sql: &mut Sql, commit: &Commit) -> Result<bool, Error> {
        Ok(self.head(sql)?.is_some_and(|it| it.id == commit.id))
    }

    /// As [`Pointer::is_witnessed`].
    pub fn is_head_witnessed(&mut self, sql: &mut Sql) -> Result<bool, Error> {
        self.pointer(sql)?.map_or(Ok(false), |head| head.is_witnessed(sql))
    }

    /// As [`Pointer::is_in_doubt`].
    pub fn is_head_in_doubt(&mut self, sql: &mut Sql) -> Result<bool, Error> {
        if let (None, Some(head)) = (self.is_head_in_doubt, self.pointer(sql)?) {
            self.is_head_in_doubt = Some(head.is_in_doubt(sql, &mut self.ancestry)?);
        }
        Ok(self.is_head_in_doubt == Some(true))
    }

    /// Whether the head contains a commit, if that is known.
    pub fn is_in_head(&mut self, sql: &mut Sql, commit: &Commit) -> Result<Option<bool>, Error> {
        let Some(head) = self.head(sql)? else { return Ok(Some(false)) };
        self.ancestry.contains(sql, &head.id, &commit.id)
    }

    /// Whether the head contains a commit, or the branch has had it and is not known to have lost it.
    pub fn has(&mut self, sql: &mut Sql, commit: &Commit) -> Result<bool, Error> {
        match self.is_in_head(sql, commit)? {
            Some(answer) => Ok(answer),
            None => Ok(self.find(sql, commit)?.is_some()),
        }
    }

    /// Whether a commit is known to come after another.
    pub fn is_after(
        &mut self,
        sql: &mut Sql,
        commit: &Commit,
        other: &Commit,
    ) -> Result<bool, Error> {
        self.ancestry.follows(sql, commit, other)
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
