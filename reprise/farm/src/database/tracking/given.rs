//! The evidence behind each of the farm's verdicts on a fix.

use super::row::Row;
use crate::api::{Commit, Presence};
use crate::database::Error;
use crate::database::read::Case;
use crate::database::sql::{Json, Sql, values};
use reprise_campaign::recheck::Covered;
use reprise_driver::triage::FindingId;
use serde::{Deserialize, Serialize};

/// The evidence that a job was given.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Given {
    on_branch: Covered,
    elsewhere: Covered,
    /// As in [`Case::left_out`].
    pub left_out: u64,
    /// As in [`Case::known`].
    known: Covered,
    /// Whether the commit had passed already, with less evidence.
    pub is_repeat: bool,
}

impl Given {
    pub fn of(Case { covered, known, elsewhere, left_out, .. }: &Case) -> Given {
        let (elsewhere, on_branch) =
            covered.0.clone().into_iter().partition(|(name, _)| elsewhere.contains(name));
        Given {
            on_branch: Covered(on_branch),
            elsewhere: Covered(elsewhere),
            left_out: *left_out,
            known: known.clone(),
            is_repeat: false,
        }
    }

    /// Whether failures have come since. Hunts that are running, and those of other branches, may bring
    /// more for ever, so they hold up a fix only once.
    pub fn is_outdated(&self, sql: &mut Sql, row: &Row) -> Result<bool, Error> {
        let branch = (self.is_repeat || row.finding.fix.is_some()).then_some(&*row.finding.branch);
        Case::has_grown(sql, (&row.finding.summary.id, row.best_campaign()), &self.known, branch)
    }

    /// What has passed on a commit which the farm has found to fix a finding.
    pub fn passed_by(
        sql: &mut Sql,
        (system, branch): (&str, &str),
        id: &FindingId,
        fix: &Commit,
    ) -> Result<Given, Error> {
        let query = "SELECT presence, covered FROM comparisons WHERE finding = $1 AND system = $2
                     AND branch = $3 AND revision = $4 AND is_later = 1";
        Ok(match sql.maybe(query, values![&*id.0, system, branch, &*fix.id])? {
            Some((Json(Some(Presence::Absent)), Json(given))) => given,
            Some((Json(Some(Presence::AbsentFromBranch)), Json(given))) => {
                Given { elsewhere: Covered::default(), ..given }
            }
            _ => Given::default(),
        })
    }

    pub fn covered(self) -> Covered {
        Covered(self.on_branch.0.into_iter().chain(self.elsewhere.0).collect())
    }
}
