//! Takes a campaign into the history, and its findings and rechecks into their rows.

use super::Tracker;
use super::commits::Commits;
use super::row::{Row, Sighting};
use crate::api::{DAY, Ending, FarmId, FindingSummary, Fix, Source, TrackedFinding};
use crate::database::sql::{Json, values};
use crate::database::state::Progress;
use crate::database::{Error, read};
use std::collections::BTreeMap;

impl Tracker<'_> {
    pub(super) fn take_in(&mut self, campaign: FarmId, has_names: bool) -> Result<(), Error> {
        let progress = read::progress(self.sql, campaign)?;
        let (Progress { system, owner, source, .. }, branch) =
            (&progress, Source::branch_of(&progress.source));
        if system.is_empty() {
            return Ok(());
        }
        let (day, cpu) = (progress.submitted / 1000 / DAY, progress.cpu.as_secs());
        let query = "SELECT count(*) FROM history WHERE campaign = $1";
        if let Some(package) = self.followed_package(system, branch)
            && !self.sql.one::<bool>(query, values![campaign])?
        {
            self.reopen_those_without_fixes(system, branch, &package)?;
        }
        self.sql.change(
            "INSERT INTO history VALUES ($1, $2, $3, $4, $5, $6, $7)
             ON CONFLICT (campaign) DO UPDATE SET outcome = $6, cpu = $7",
            values![campaign, day, &**system, branch, &**owner, outcome(&progress), cpu],
        );
        if progress.findings == 0 && progress.rechecks == 0 {
            return Ok(());
        }
        let commit = source.as_ref().filter(|_| !branch.is_empty()).map(|it| &it.commit);
        let at = progress.finished.map_or(self.now, |finished| finished / 1000);
        let seen = Sighting { campaign, owner, system, branch, commit, at, latest: self.latest };
        let query = "SELECT state FROM tracked_findings WHERE system = $2 AND id IN (
                         SELECT id FROM findings WHERE campaign = $1
                         UNION SELECT finding FROM rechecks WHERE campaign = $1)
                     AND (branch IN ('', $3) OR owner <> '' OR muted_until > 0)";
        let key = |row: &Row| (row.finding.summary.id.0.clone(), row.finding.branch.clone());
        let read = Row::read(self.sql, query, values![campaign, &**system, branch])?;
        let read = Rows::from_iter(read.into_iter().map(|row| (key(&row), row)));
        let mut rows = read.clone();
        let catalog = read::catalog(self.sql, campaign)?;
        let commits = &mut Commits::of(&catalog, branch);
        self.take_rechecks((&seen, commits), progress.build.as_str(), &mut rows)?;
        if has_names {
            self.take_findings((&seen, commits), &mut rows)?;
        }
        for (key, row) in rows.into_iter().filter(|(key, row)| read.get(key) != Some(row)) {
            match read.get(&key).and_then(|it| it.finding.fix.as_ref()) {
                Some(fix) if row.finding.fix.is_none() => self.reopen(row, fix, commits.package)?,
                _ => self.save(row)?,
            }
        }
        self.note_late_failures(campaign, system)
    }

    /// A followed branch's fix must pass the failures of every branch, however late they come.
    fn note_late_failures(&mut self, campaign: FarmId, system: &str) -> Result<(), Error> {
        let query = "SELECT state FROM tracked_findings JOIN followed USING (system, branch)
                     WHERE system = $2 AND closed > 0
                     AND id IN (SELECT id FROM findings WHERE campaign = $1)";
        for read in Row::read(self.sql, query, values![campaign, system])? {
            let mut row = read.clone();
            row.count_reruns(self.sql)?;
            if row != read {
                self.save(row)?;
            }
        }
        Ok(())
    }

    /// A fix holds on a followed branch only while that has its commit. Any hunt may show that it has not.
    fn reopen_those_without_fixes(
        &mut self,
        system: &str,
        branch: &str,
        package: &str,
    ) -> Result<(), Error> {
        let commits = &mut Commits::new(system, branch, package);
        for mut row in Row::closed(self.sql, system, branch)? {
            if let Some(fix) = row.finding.fix.take()
                && let Some((_, commit)) = &fix.verified_on
                && (!commits.has(self.sql, commit)?
                    || row.has_outlived(self.sql, commits, commit)?)
            {
                self.reopen(row, &fix, package)?;
            }
        }
        Ok(())
    }

    /// Saves a row that has lost this fix. Other branches lose it too, if they have it only from this one.
    pub(super) fn reopen(&mut self, row: Row, fix: &Fix, package: &str) -> Result<(), Error> {
        let TrackedFinding { summary, system, branch, .. } = &row.finding;
        if let Some((_, commit)) = fix.verified_on.as_ref().filter(|(on, _)| on == branch) {
            for mut other in self.rows_of(&summary.id)? {
                let it = &other.finding;
                if it.system == *system
                    && it.branch != *branch
                    && it.fix.as_ref().is_some_and(|it| it.verified_on == fix.verified_on)
                    && !Commits::new(system, &it.branch, package).has(self.sql, commit)?
                {
                    other.finding.fix = None;
                    self.save(other)?;
                }
            }
        }
        self.save(row)
    }

    fn take_findings(
        &mut self,
        (seen, commits): (&Sighting<'_>, &mut Commits<'_>),
        rows: &mut Rows,
    ) -> Result<(), Error> {
        let query = "SELECT summary, place FROM findings WHERE campaign = $1";
        let listed: Vec<(Json<FindingSummary>, i64)> =
            self.sql.rows(query, values![seen.campaign])?;
        for (Json(summary), place) in listed {
            let (id, mut new) = (summary.id.0.clone(), Row::new(seen, summary.clone()));
            // Its owner and its muting go with it to another branch.
            for (_, other) in
                rows.range((id.clone(), String::new())..).take_while(|it| it.0.0 == id)
            {
                new.finding.owner = new.finding.owner.max(other.finding.owner.clone());
                new.finding.muted_until = new.finding.muted_until.max(other.finding.muted_until);
            }
            let row = rows.entry((id, seen.branch.into())).or_insert(new);
            row.see(self.sql, commits, seen)?;
            row.list(seen, summary, place);
        }
        Ok(())
    }

    fn take_rechecks(
        &mut self,
        (seen, commits): (&Sighting<'_>, &mut Commits<'_>),
        build: &str,
        rows: &mut Rows,
    ) -> Result<(), Error> {
        // A recheck may be large, or nested too deeply to be read.
        let query = r#"SELECT finding, seen_in, still_fails,
                           CAST(recheck NOT LIKE '%"reproduced_as":null%' AS INTEGER) + CAST(0 AS BIGINT),
                           CAST(recheck LIKE '%"gone_on":"' || $2 || '"%' AS INTEGER) + CAST(0 AS BIGINT)
                       FROM rechecks WHERE campaign = $1"#;
        let rechecks: Vec<(String, FarmId, bool, bool, bool)> =
            self.sql.rows(query, values![seen.campaign, build])?;
        for (id, knew_of, is_open, is_reproduced, is_verified_here) in rechecks {
            for branch in ["", seen.branch] {
                let Some(row) = rows.get_mut(&(id.clone(), branch.into())) else { continue };
                if is_reproduced && branch == seen.branch {
                    row.see(self.sql, commits, seen)?;
                }
                // A fix that was verified on another build says nothing of a branch. Only the farm closes a
                // finding on one that it follows.
                if branch.is_empty() || (is_verified_here && !self.is_followed(&row.finding)) {
                    let is_closed_by_all = row.recheck(seen, knew_of, !is_open);
                    let fix = &mut row.finding.fix;
                    fix.take_if(|it| it.verified_on.is_none() && !is_closed_by_all);
                    if is_closed_by_all {
                        fix.get_or_insert(Fix {
                            at: seen.at,
                            verified_on: None,
                            after: self.latest,
                            failures_not_rerun: 0,
                        });
                    }
                }
            }
        }
        Ok(())
    }
}

/// By finding and branch.
type Rows = BTreeMap<(String, String), Row>;

fn outcome(progress: &Progress) -> &'static str {
    match progress.ending {
        _ if !progress.is_concluded() => "running",
        _ if progress.has_passed => "passed",
        _ if progress.findings > 0 || progress.seeds_failed > 0 => "failed",
        Some(Ending::Complete | Ending::Limit) => "finished",
        _ => "stopped",
    }
}
