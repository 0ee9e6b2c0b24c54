//! Each campaign's line coverage. It has no bearing on a verdict.

use crate::api::{CoverPart, FarmId, Lines, Role, TokenInfo};
use crate::database::sql::{Packed, Sql, values};
use crate::database::state::JobKind;
use crate::database::transaction::Transaction;
use crate::database::{Database, Error, read};

impl Database {
    /// Keeps a campaign's line coverage, in place of any earlier.
    pub fn store_lines(&self, caller: &TokenInfo, id: FarmId, lines: &Lines) -> Result<(), Error> {
        lines.check().map_err(Error::Invalid)?;
        self.transaction_on(&[id], |tx| {
            let owner = read::progress(tx.sql, id)?.owner;
            if owner != caller.name && caller.role != Role::Admin {
                return Err(Error::Forbidden(format!("only {owner} or an admin may add to {id}")));
            }
            tx.save_lines(id, lines);
            Ok(())
        })
    }

    /// A campaign's line coverage, if any has been measured.
    pub fn lines(&self, id: FarmId) -> Result<Option<Lines>, Error> {
        let lines = self.pool.ask(|sql| read_lines(sql, id))?;
        // A gate begins with all its changed lines as unreached.
        Ok(lines.filter(|lines| lines.runs > 0 || !has_changed_lines_left(lines)))
    }
}

pub(super) fn read_lines(sql: &mut Sql, id: FarmId) -> Result<Option<Lines>, Error> {
    let query = "SELECT lines FROM line_coverage WHERE campaign = $1";
    Ok(sql.maybe(query, values![id])?.map(|Packed(lines)| lines))
}

fn has_changed_lines_left(lines: &Lines) -> bool {
    lines.changed.as_ref().is_some_and(|changed| !changed.unreached.is_empty())
}

impl Transaction<'_> {
    pub(super) fn save_lines(&mut self, id: FarmId, lines: &Lines) {
        self.sql.change(
            "INSERT INTO line_coverage VALUES ($1, $2) ON CONFLICT (campaign) DO UPDATE SET lines = $2",
            values![id, Packed(lines)],
        );
    }

    /// Has workers look for a gate's changed lines, or for every line of a standing hunt's build.
    pub(super) fn queue_coverage(&mut self, id: FarmId) -> Result<(), Error> {
        let (known, cores) = (read_lines(self.sql, id)?, self.cores());
        let progress = self.campaigns.row(id);
        let is_wanted =
            progress.is_standing() || known.as_ref().is_some_and(has_changed_lines_left);
        if !is_wanted || progress.is_covering || progress.is_abandoned() {
            return Ok(());
        }
        progress.covered_at = progress.search_cpu();
        let seeds = if progress.goal.checks_seeds() { progress.seeds_checked } else { 0 };
        let parts = progress.width().unwrap_or(1).min(cores) as usize;
        for part in 0..parts {
            let (seeds, known) = (seeds.min(Lines::SEEDS_MAX), known.clone());
            self.add_job(id, JobKind::Cover, None, &CoverPart { part, parts, seeds, known });
        }
        Ok(())
    }

    /// Takes a worker's answer.
    pub(super) fn add_lines(&mut self, id: FarmId, more: &Lines) -> Result<(), Error> {
        let mut lines = read_lines(self.sql, id)?.unwrap_or(Lines { runs: 0, ..more.clone() });
        lines.add_runs(more.runs, |file, line| !more.lacks(file, line));
        self.save_lines(id, &lines);
        Ok(())
    }
}
