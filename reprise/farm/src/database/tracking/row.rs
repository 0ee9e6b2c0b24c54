//! One finding on one branch, and the rules by which it is opened, closed and announced.

use super::ancestry::Ancestry;
use super::announcements::Event;
use super::commits::Commits;
use crate::api::{Cause, Commit, FarmId, FindingSummary, Fix, TrackedFinding};
use crate::database::Error;
use crate::database::sql::{Json, Sql, Value, values};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A finding is announced once it is shrunk, or after so many seconds.
const WAIT_FOR_SHRINKING: i64 = 300;
/// More than a campaign has findings.
const PLACES: i64 = 1 << 16;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Row {
    pub finding: TrackedFinding,
    /// Its place among the latest campaign's findings.
    place: i64,
    /// The latest campaign that has a shrunk plan for it, and did not ignore it.
    pub example: Option<FarmId>,
    /// If it has come back, the commit on which it had been fixed.
    pub good_on: Option<Commit>,
    /// The farm's latest campaign when a sighting last opened it. Only later ones know to recheck it.
    #[serde(default)]
    pub opened_after: Option<FarmId>,
    /// The commit of the latest campaign that has had it since, and did not ignore it.
    #[serde(default)]
    counted_on: Option<String>,
    /// Whether it is closed, and its fix has yet to be given failures that were recorded later.
    #[serde(default)]
    pub is_seen_late: bool,
    users: BTreeMap<String, Had>,
    told: Told,
}

/// What one user has had of a finding.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Had {
    /// Their latest campaign that saw it.
    seen_in: FarmId,
    /// Their latest that has rechecked it since, and whether they had closed it by then.
    rechecked: Option<(FarmId, bool)>,
}

/// What the webhook has been told.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Told {
    is_open: bool,
    cause: Option<Cause>,
    owner: String,
    /// Whether a reminder is due, since it has been muted.
    is_stale: bool,
}

/// A campaign that shows a finding.
pub(super) struct Sighting<'a> {
    pub campaign: FarmId,
    pub owner: &'a str,
    pub system: &'a str,
    pub branch: &'a str,
    /// Unless it is of no branch.
    pub commit: Option<&'a Commit>,
    pub at: i64,
    /// The farm's latest campaign.
    pub latest: FarmId,
}

impl Row {
    pub fn new(seen: &Sighting<'_>, summary: FindingSummary) -> Row {
        let (system, branch) = (seen.system.into(), seen.branch.into());
        let (seen_on, cause, twin, unproven_on, fix, owner, muted_until) = Default::default();
        let finding = TrackedFinding {
            summary,
            system,
            branch,
            opened: seen.at,
            seen_on,
            cause,
            twin,
            unproven_on,
            fix,
            owner,
            muted_until,
        };
        let (place, example, good_on, counted_on, users, told) = Default::default();
        let opened_after = Some(seen.latest);
        Row {
            finding,
            place,
            example,
            good_on,
            opened_after,
            counted_on,
            is_seen_late: false,
            users,
            told,
        }
    }

    pub fn read(sql: &mut Sql, query: &'static str, values: Vec<Value>) -> Result<Vec<Row>, Error> {
        Ok(sql.rows(query, values)?.into_iter().map(|Json(row)| row).collect())
    }

    pub fn write(&self, sql: &mut Sql) {
        let TrackedFinding { summary, system, branch, opened, fix, owner, muted_until, .. } =
            &self.finding;
        let (id, words) = (&summary.id, summary.id.0.to_lowercase() + &self.symptom_words());
        let closed = fix.as_ref().map_or(0, |fix| fix.at * 1000);
        let muted_until = muted_until.unwrap_or(0) * 1000;
        sql.change(
            "INSERT INTO tracked_findings VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9, $10)
             ON CONFLICT (id, system, branch) DO UPDATE SET recency = $4, opened = $5, closed = $6,
                 owner = $7, muted_until = $8, words = $9, state = $10",
            values![
                &*id.0,
                &**system,
                &**branch,
                self.recency(),
                opened * 1000,
                closed,
                &**owner,
                muted_until,
                &*words,
                Json(self)
            ],
        );
    }

    fn symptom_words(&self) -> String {
        let FindingSummary { property, symptom, .. } = &self.finding.summary;
        format!(" {property} {symptom}").to_lowercase().chars().take(300).collect()
    }

    /// A bug whose recheck passes by luck gets a second name when a search meets it again. So a finding
    /// is no news while an earlier one with its symptom is open, unless it turns out to be younger than
    /// that one's last sighting. On any one build, the two would have been one finding.
    pub fn find_twin(&mut self, sql: &mut Sql) -> Result<(), Error> {
        self.finding.twin = None;
        if self.told.is_open || self.finding.fix.is_some() {
            return Ok(());
        }
        let TrackedFinding { summary, system, branch, seen_on, cause, .. } = &self.finding;
        let Some((first, _)) = seen_on.as_ref().filter(|_| summary.kind.is_bug()) else {
            return Ok(());
        };
        let is_alike = |Row { finding: other, told, .. }: &Row| {
            (told.is_open || other.muted_until.is_some())
                && (other.summary.kind, &other.summary.symptom) == (summary.kind, &summary.symptom)
                && !other.summary.ignored
        };
        let query = "SELECT state FROM tracked_findings WHERE branch = $1 AND system = $2
                     AND closed = 0 AND id <> $3 AND words = lower(id) || $4 ORDER BY opened";
        let values = values![&**branch, &**system, &*summary.id.0, &*self.symptom_words()];
        let mut ancestry = Ancestry::of(system);
        for Row { finding: other, .. } in
            Row::read(sql, query, values)?.into_iter().filter(is_alike)
        {
            let Some((its_first, its_last)) = &other.seen_on else { continue };
            let is_younger = match cause {
                Some(cause) => ancestry.follows(sql, &cause.first_bad, its_last)?,
                None => false,
            };
            if !is_younger && ancestry.follows(sql, first, its_first)? {
                self.finding.twin = Some(other.summary.id);
                break;
            }
        }
        Ok(())
    }

    /// The campaign whose plan stands for it.
    pub fn best_campaign(&self) -> FarmId {
        self.example.unwrap_or(self.finding.summary.campaign)
    }

    pub fn recency(&self) -> i64 {
        i64::from(self.finding.summary.campaign.0) * PLACES + (PLACES - 1 - self.place).max(0)
    }

    /// Takes in that a campaign lists it at this place.
    pub fn list(&mut self, seen: &Sighting<'_>, summary: FindingSummary, place: i64) {
        if summary.shrunk && !summary.ignored {
            self.example = self.example.max(Some(seen.campaign));
        }
        // One user's `--ignore` does not speak for a commit on which another hunt has failed.
        let commit = seen.commit.map(|it| it.id.clone());
        let last = self.finding.seen_on.as_ref().map(|(_, last)| &last.id);
        let is_latest = seen.campaign >= self.finding.summary.campaign;
        let replaces = match (summary.ignored, self.finding.summary.ignored) {
            (true, false) if commit.is_some() && commit == self.counted_on => false,
            (false, true) if commit.is_some() && commit.as_ref() == last => true,
            _ => is_latest,
        };
        if !summary.ignored && (replaces || self.counted_on.is_none()) {
            self.counted_on = commit;
        }
        if replaces {
            (self.finding.summary, self.place) = (summary, place);
        }
        let had = Had { seen_in: seen.campaign, rechecked: None };
        if self.users.get(seen.owner).is_none_or(|it| it.seen_in <= seen.campaign) {
            self.users.insert(seen.owner.into(), had);
        }
    }

    /// Takes in that a campaign's build has its bug. That opens it again, unless the build lacks its fix.
    pub fn see(
        &mut self,
        sql: &mut Sql,
        commits: &mut Commits<'_>,
        seen: &Sighting<'_>,
    ) -> Result<(), Error> {
        let finding = &mut self.finding;
        let has_fix =
            match (seen.commit, finding.fix.as_ref().and_then(|it| it.verified_on.as_ref())) {
                (Some(commit), Some((_, fix))) => {
                    commits.ancestry.contains(sql, &commit.id, &fix.id)? == Some(true)
                }
                _ => false,
            };
        let mut is_outdated_by = |fix: &Commit| {
            let Some(commit) = seen.commit.filter(|it| it.id != fix.id) else { return Ok(false) };
            Ok::<_, Error>(
                !commits.is_head(sql, commit)?
                    && !commits.ancestry.follows(sql, commit, fix)?
                    && commits.has(sql, fix)?,
            )
        };
        if let Some(Fix { verified_on, after, .. }) = &finding.fix {
            match verified_on {
                Some((branch, fix)) if branch == seen.branch && is_outdated_by(fix)? => {
                    return Ok(());
                }
                Some((branch, _))
                    if branch != seen.branch && seen.campaign <= *after && !has_fix =>
                {
                    return Ok(());
                }
                _ => {}
            }
            let on_this_branch = verified_on.clone().filter(|(branch, _)| branch == seen.branch);
            self.good_on = on_this_branch.map(|(_, commit)| commit);
            (finding.fix, finding.seen_on, finding.cause) = (None, None, None);
            finding.opened = seen.at;
            (self.opened_after, self.counted_on) = (Some(seen.latest), None);
        }
        match (seen.commit, &self.good_on) {
            (None, _) => Ok(()),
            (_, Some(good)) if is_outdated_by(good)? => Ok(()),
            (Some(commit), _) => self.see_on(sql, commits, commit),
        }
    }

    /// Widens the span of commits that have shown it. One that the branch has lost gives way.
    fn see_on(
        &mut self,
        sql: &mut Sql,
        commits: &mut Commits<'_>,
        commit: &Commit,
    ) -> Result<(), Error> {
        let TrackedFinding { seen_on, cause, unproven_on, .. } = &mut self.finding;
        let (first, last) = seen_on.get_or_insert((commit.clone(), commit.clone()));
        if !commits.has(sql, commit)? {
            return Ok(());
        }
        let is_head = commits.is_head(sql, commit)?;
        let mut gives_way = |old: &Commit, (earlier, later): (&Commit, &Commit)| {
            Ok::<_, Error>(
                commits.ancestry.follows(sql, later, earlier)? || !commits.has(sql, old)?,
            )
        };
        if gives_way(first, (commit, first))? {
            first.clone_from(commit);
        }
        if is_head || gives_way(last, (last, commit))? {
            last.clone_from(commit);
        }
        if let Some(Cause { first_bad, .. }) = cause
            && gives_way(first_bad, (commit, first_bad))?
        {
            *cause = None;
        }
        if let Some(unproven) = unproven_on
            && (unproven.id == commit.id || gives_way(unproven, (unproven, commit))?)
        {
            *unproven_on = None;
        }
        Ok(())
    }

    /// Takes in a user's recheck, which knew of their failures up to the campaign `knew_of`. Says whether
    /// every user who has had it has now closed it.
    pub fn recheck(&mut self, by: &Sighting<'_>, knew_of: FarmId, is_closed: bool) -> bool {
        if let Some(had) = self.users.get_mut(by.owner).filter(|had| had.seen_in <= knew_of)
            && had.rechecked.is_none_or(|(latest, _)| latest <= by.campaign)
        {
            had.rechecked = Some((by.campaign, is_closed));
        }
        self.users.values().all(|had| had.rechecked.is_some_and(|(_, is_closed)| is_closed))
    }

    /// Whether it is open, the branch is known to contain this commit, and it has shown only on earlier or
    /// lost ones.
    pub fn may_be_fixed_by(
        &self,
        sql: &mut Sql,
        commits: &mut Commits<'_>,
        commit: &Commit,
    ) -> Result<bool, Error> {
        let (None, Some((_, last))) = (&self.finding.fix, &self.finding.seen_on) else {
            return Ok(false);
        };
        match commits.has(sql, last)? {
            _ if commits.is_head_in_doubt(sql)? => Ok(false),
            true => Ok(commits.is_in_head(sql, commit)? == Some(true)
                && commits.is_after(sql, commit, last)?),
            false => Ok(commits.is_head(sql, commit)? && commits.is_head_witnessed(sql)?),
        }
    }

    /// Whether it has shown on a commit of its branch that is known to contain this one, which is then
    /// no fix.
    pub fn has_outlived(
        &self,
        sql: &mut Sql,
        commits: &mut Commits<'_>,
        fix: &Commit,
    ) -> Result<bool, Error> {
        let Some((_, last)) = &self.finding.seen_on else { return Ok(false) };
        Ok(commits.ancestry.contains(sql, &last.id, &fix.id)? == Some(true)
            && commits.has(sql, last)?)
    }

    /// The closed ones of a branch.
    pub fn closed(sql: &mut Sql, system: &str, branch: &str) -> Result<Vec<Row>, Error> {
        let query =
            "SELECT state FROM tracked_findings WHERE branch = $2 AND system = $1 AND closed > 0";
        Row::read(sql, query, values![system, branch])
    }

    pub fn unmute(&mut self) {
        self.told.is_stale |= self.finding.muted_until.take().is_some();
    }

    /// Whether an announcement is due. A finding that has shown only on commits which the branch lacks is
    /// no news until the head has been judged.
    pub fn has_news(
        &self,
        sql: &mut Sql,
        commits: &mut Commits<'_>,
        now: i64,
    ) -> Result<bool, Error> {
        match (&self.finding.seen_on, &self.finding.unproven_on) {
            _ if self.clone().take_news(now).is_empty() => Ok(false),
            (Some((_, last)), None) if !self.told.is_open => commits.has(sql, last),
            _ => Ok(true),
        }
    }

    /// What has not been announced, which then counts as announced.
    pub fn take_news(&mut self, now: i64) -> Vec<Event> {
        let (TrackedFinding { summary, opened, cause, fix, owner, muted_until, .. }, told) =
            (&self.finding, &self.told);
        let is_ready = (!summary.ignored || self.counted_on.is_some())
            && self.finding.twin.is_none()
            && (self.example.is_some() || now - opened >= WAIT_FOR_SHRINKING);
        if muted_until.is_some() || !(told.is_open || (is_ready && fix.is_none())) {
            return Vec::new();
        }
        let is_open = fix.is_none();
        let news = [
            (!told.is_open, Event::Found),
            (told.is_open && is_open && told.is_stale, Event::Unmuted),
            (cause.is_some() && told.cause != *cause, Event::Bisected),
            (told.is_open && is_open && told.owner != *owner, Event::Assigned),
            (!is_open, Event::Fixed),
        ];
        self.told = Told { is_open, cause: cause.clone(), owner: owner.clone(), is_stale: false };
        news.into_iter().filter_map(|(is_new, event)| is_new.then_some(event)).collect()
    }
}
