//! Keeps what a comparison with a base has concluded of a campaign. A worker makes that, or else a client.

use super::from_gaps;
use super::publish::replace_findings;
use crate::api::{Compared, FarmId, Role, TokenInfo};
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::transaction::Transaction;
use crate::database::{Database, Error, read, tracking};
use reprise_campaign::{Finding, keep_comparisons};
use reprise_plan::Seed;

impl Database {
    /// Takes in a conclusion about a campaign that has a base.
    pub fn add_comparison(
        &self,
        caller: &TokenInfo,
        id: FarmId,
        compared: &Compared,
    ) -> Result<(), Error> {
        compared.check().map_err(Error::Invalid)?;
        self.transaction_on(&[id], |tx| {
            let progress = read::progress(tx.sql, id)?;
            if progress.owner != caller.name && caller.role != Role::Admin {
                let owner = progress.owner;
                return Err(Error::Forbidden(format!("only {owner} or an admin may add to {id}")));
            }
            if !progress.goal.may_be_compared()
                || (progress.finished.is_none() && !progress.reopened)
            {
                return Err(Error::Invalid(format!("{id} is no finished campaign with a base")));
            }
            match compared {
                &Compared::Passed { failures }
                    if progress.finished.is_some() && failures == progress.seeds_failed =>
                {
                    tx.campaigns.row(id).has_passed =
                        listed(tx.sql, id)?.iter().all(|(it, _)| !it.counts());
                }
                Compared::Passed { .. } => {
                    return Err(Error::Invalid(format!(
                        "{id} has had a late failure, which was not compared; hunt again"
                    )));
                }
                // Its grouper would write over this. The client tries again.
                Compared::Finding(_) if progress.finished.is_none() => {
                    return Err(Error::Unavailable(format!("{id} is being grouped again")));
                }
                Compared::Finding(finding) => {
                    add_origins(tx, id, std::slice::from_ref(finding))?;
                    tx.campaigns.row(id).has_passed &= !finding.counts();
                }
            }
            tracking::note_change(tx.sql, id, true);
            Ok(())
        })
    }
}

/// Puts findings that have origins among their campaign's, in their own order, and gives all of those.
pub(in crate::database) fn add_origins(
    tx: &mut Transaction<'_>,
    id: FarmId,
    compared: &[Finding],
) -> Result<Vec<(Finding, Vec<Seed>)>, Error> {
    let mut findings = listed(tx.sql, id)?;
    keep_comparisons(compared, &mut findings);
    findings.sort_by_key(|(finding, _)| {
        let place = compared.iter().position(|other| other.id == finding.id);
        (!finding.counts(), place.unwrap_or(usize::MAX))
    });
    replace_findings(tx, id, (0, &findings));
    let progress = tx.campaigns.row(id);
    progress.findings = findings.len();
    progress.findings_shrunk = findings.iter().filter(|(finding, _)| finding.shrunk).count();
    Ok(findings)
}

/// A campaign's findings, each with its seeds.
pub(super) fn listed(sql: &mut Sql, id: FarmId) -> Result<Vec<(Finding, Vec<Seed>)>, Error> {
    let query = "SELECT finding, members FROM findings WHERE campaign = $1 ORDER BY place";
    let rows = sql.rows(query, values![id])?.into_iter();
    Ok(rows.map(|(Json(finding), Packed(gaps))| (finding, from_gaps(gaps))).collect())
}
