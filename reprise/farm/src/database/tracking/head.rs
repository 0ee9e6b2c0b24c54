//! Which commit a branch is at.
//!
//! Hunts come late, from stale clones and in any order, so that a commit is hunted says little. The head
//! is what the remote, or a reset, has last vouched for. It gives way only to what is newer than that.
//! Times choose only between two lines that are known to have parted, and such a guess closes no finding.
//! See journal/the-head-of-a-branch.md.

use super::ancestry::Ancestry;
use super::commits::Commits;
use crate::api::{Commit, FarmId, Source};
use crate::database::sql::Sql;
use crate::database::{Error, read};

/// A row of the table `heads`.
#[derive(Clone)]
pub(super) struct Pointer {
    pub commit: Commit,
    /// As in the source of the campaign `since`, which moved it here.
    pub tip_at: i64,
    pub since: FarmId,
}

impl Pointer {
    /// Where the branch is after a hunt, whose source is not on record yet.
    pub fn after(
        &self,
        sql: &mut Sql,
        commits: &mut Commits<'_>,
        hunt: &Source,
    ) -> Result<Commit, Error> {
        if hunt.is_standing && self.source(sql)?.is_some_and(|it| it.is_foreign_to(hunt)) {
            // The head may be a fork's, or else have come by a mirror or by the repository's former name.
            let is_a_forks = match hunt.tip {
                Some(_) => remote_lacks(sql, commits, hunt, &self.commit)?,
                None => hunt.tip_at > self.tip_at.max(self.commit.time),
            };
            if is_a_forks {
                return latest_of_remote(sql, commits, hunt);
            }
        }
        if let Some(tip) = hunt.tip.as_ref().filter(|_| hunt.tip_at >= self.tip_at) {
            let mut tip = Commit { id: tip.clone(), time: hunt.commit.time };
            let known = commits.find(sql, &tip)?;
            if known.is_some() || tip.id == hunt.commit.id {
                tip.time = known.as_ref().map_or(tip.time, |(time, ..)| *time);
                let is_behind = self.is_past(sql, commits, &tip, known.map(|(.., first)| first))?;
                return Ok(if is_behind { self.commit.clone() } else { tip });
            }
        }
        if self.gives_way(sql, commits, hunt)? {
            self.across_filled_gap(sql, commits, hunt.commit.clone())
        } else if self.voucher(sql)?.is_some_and(|it| it.is_reset) {
            Ok(self.commit.clone())
        } else {
            self.across_filled_gap(sql, commits, self.commit.clone())
        }
    }

    /// Whether the branch has moved on from a commit that was first hunted in this campaign. A remote that
    /// names such a tip may be a mirror or a fork that lags, so going back takes a reset.
    fn is_past(
        &self,
        sql: &mut Sql,
        commits: &mut Commits<'_>,
        tip: &Commit,
        first: Option<FarmId>,
    ) -> Result<bool, Error> {
        Ok(match commits.ancestry.contains(sql, &self.commit.id, &tip.id)? {
            Some(answer) => answer,
            None => first.is_some_and(|it| it < self.since) && self.voucher(sql)?.is_some(),
        })
    }

    /// Whether a hunt whose commit no remote vouches for is of a later state of the branch.
    fn gives_way(
        &self,
        sql: &mut Sql,
        commits: &mut Commits<'_>,
        hunt: &Source,
    ) -> Result<bool, Error> {
        let (head, commit, voucher) = (&self.commit, &hunt.commit, self.voucher(sql)?);
        if remote_lacks(sql, commits, hunt, commit)? {
            return Ok(false);
        }
        let tip_at = if hunt.allows_tip(commit) { hunt.tip_at } else { 0 };
        let is_outdated = voucher.is_some() && tip_at.max(commit.time) <= self.tip_at;
        let contains_head = commits.ancestry.contains(sql, &commit.id, &head.id)?;
        if contains_head == Some(true) {
            // It may be one that a reset has dropped.
            return Ok(!(is_outdated && voucher.is_some_and(|it| it.is_reset)));
        }
        let is_new = commits.find(sql, commit)?.is_none();
        // The remote has it in place of the head, or a clone has seen it become the tip since.
        let has_replaced = hunt.tip_at > self.tip_at && remote_lacks(sql, commits, hunt, head)?;
        let is_fresher = has_replaced || tip_at > self.tip_at;
        // A rewrite may have dropped a fix, so it is followed even if nobody has seen the tip.
        let seems_later = !is_outdated && (commit.time, tip_at) >= (head.time, self.tip_at);
        Ok(match commits.ancestry.contains(sql, &head.id, &commit.id)? {
            Some(true) => false,
            is_in_head if is_new => {
                let have_parted = contains_head.is_some() && is_in_head.is_some();
                (is_fresher || (have_parted && seems_later))
                    && commits.descendants(sql, commit)?.is_empty()
            }
            // A repeated job of a commit that was replaced looks the same, apart from its time.
            Some(false) => is_fresher && commit.time > head.time,
            None => false,
        })
    }

    /// Whether a hunt is the first to have the remote's word that the branch is here.
    pub fn is_confirmed_by(&self, sql: &mut Sql, hunt: &Source) -> Result<bool, Error> {
        Ok(hunt.tip.as_ref() == Some(&self.commit.id)
            && hunt.tip_at >= self.tip_at
            && self.voucher(sql)?.is_none())
    }

    /// Whether the remote was at a commit that is not known to contain this one, and may have replaced it.
    pub fn is_in_doubt(&self, sql: &mut Sql, ancestry: &mut Ancestry) -> Result<bool, Error> {
        match self.source(sql)?.filter(|it| !it.is_reset).and_then(|it| it.tip) {
            Some(tip) => Ok(ancestry.contains(sql, &tip, &self.commit.id)? != Some(true)),
            None => Ok(false),
        }
    }

    /// Whether a remote, a clone or a reset has told where the branch was, when it was moved here.
    pub fn is_witnessed(&self, sql: &mut Sql) -> Result<bool, Error> {
        Ok(self.tip_at > 0 || self.voucher(sql)?.is_some())
    }

    /// The source that moved it here.
    fn source(&self, sql: &mut Sql) -> Result<Option<Source>, Error> {
        Ok(read::progress(sql, self.since)?.source)
    }

    /// The same, unless that was by inference.
    fn voucher(&self, sql: &mut Sql) -> Result<Option<Source>, Error> {
        Ok(self.source(sql)?.filter(|it| it.is_reset || it.tip.as_ref() == Some(&self.commit.id)))
    }

    /// A hunt may have filled the gap between this and a later commit.
    fn across_filled_gap(
        &self,
        sql: &mut Sql,
        commits: &mut Commits<'_>,
        mut head: Commit,
    ) -> Result<Commit, Error> {
        let mut on_record = Ancestry::of(commits.system);
        for other in commits.descendants(sql, &head)? {
            if on_record.contains(sql, &other.id, &self.commit.id)?.is_none()
                && commits.ancestry.contains(sql, &other.id, &head.id)? == Some(true)
            {
                head = other;
            }
        }
        Ok(head)
    }
}

/// Whether a hunt's remote has answered, with a branch that does not have this commit.
fn remote_lacks(
    sql: &mut Sql,
    commits: &mut Commits<'_>,
    hunt: &Source,
    commit: &Commit,
) -> Result<bool, Error> {
    let Some(tip) = &hunt.tip else { return Ok(false) };
    Ok(!commits.ancestry.contains(sql, tip, &commit.id)?.unwrap_or(!hunt.parents.contains_key(tip)))
}

/// The latest hunted commit that a hunt's remote is known to have, or else the hunt's own.
fn latest_of_remote(
    sql: &mut Sql,
    commits: &mut Commits<'_>,
    hunt: &Source,
) -> Result<Commit, Error> {
    let mut latest = hunt.commit.clone();
    let Some(tip) = &hunt.tip else { return Ok(latest) };
    if let Some((time, ..)) = commits.find(sql, &Commit { id: tip.clone(), time: latest.time })? {
        return Ok(Commit { id: tip.clone(), time });
    }
    for other in commits.descendants(sql, &hunt.commit)? {
        if commits.ancestry.contains(sql, tip, &other.id)? == Some(true)
            && commits.ancestry.contains(sql, &other.id, &latest.id)? == Some(true)
        {
            latest = other;
        }
    }
    Ok(latest)
}
