//! A followed branch's findings are the whole team's. So a hunt of a commit that contains one also runs some
//! of the failures that colleagues have recorded there.
//!
//! No other finding of a colleague's is run, since nobody's experiments may flood or hold up another's hunts.

use super::evidence::FarmRecords;
use super::rechecks::{DueRecheck, DueRechecks, RECHECKS_AT_ONCE, for_workers, sampled_task};
use crate::api::{FarmId, Source, Submission};
use crate::database::Error;
use crate::database::sql::{Sql, values};
use crate::database::tracking::{Ancestry, verified_fix};
use reprise_campaign::RecheckTask;
use reprise_driver::triage::FindingId;

/// Adds a spot check for each of the latest such findings, the open ones first.
pub(super) fn add_spot_checks(
    sql: &mut Sql,
    (owner, Submission { catalog, build_id, .. }): (&str, &Submission),
    (source, ancestry): (&Source, &mut Ancestry),
    due: &mut DueRechecks,
) -> Result<(), Error> {
    let query = "SELECT id FROM tracked_findings JOIN followed USING (system, branch)
                 WHERE system = $1 GROUP BY id ORDER BY min(closed) > 0, max(recency) DESC LIMIT $2";
    for id in sql.rows(query, values![&*catalog.system, RECHECKS_AT_ONCE])? {
        let finding = FindingId(id);
        // A campaign has one recheck of each finding.
        if due.later.iter().any(|(postponed, _)| *postponed == finding) {
            continue;
        }
        let query = r#"SELECT campaign, summary, revision FROM findings
                       JOIN campaigns ON campaigns.id = campaign
                       WHERE findings.id = $1 AND findings.system = $2 AND owner <> $3
                       AND branch IN (SELECT branch FROM followed WHERE system = $2)
                       AND summary NOT LIKE '%"seeds":0,%' ORDER BY campaign DESC LIMIT $4"#;
        let key = values![&*finding.0, &*catalog.system, owner, RecheckTask::SAMPLE_MAX];
        let mut rows = Vec::new();
        for (campaign, summary, commit) in sql.rows::<(_, _, String)>(query, key)? {
            if ancestry.contains(sql, &source.commit.id, &commit)? == Some(true) {
                rows.push((campaign, summary));
            }
        }
        let records = &mut FarmRecords { sql, catalog };
        let briefs = records.briefs(rows)?;
        let task = sampled_task(records, Vec::new(), briefs.iter().collect());
        let Some(Ok(mut task)) = for_workers(task)? else { continue };
        match due.first.iter_mut().find(|own| own.finding == finding) {
            Some(DueRecheck { task: Ok(own), .. }) => own.sample.extend(task.sample),
            Some(_) => {}
            None => {
                task.is_borrowed = true;
                if briefs.iter().all(|brief| brief.build_id != *build_id) {
                    let seen_in = briefs[0].summary.campaign;
                    let fix = verified_fix(
                        sql,
                        (catalog, &finding),
                        seen_in,
                        (&source.commit, ancestry),
                    )?;
                    task.gone_on = fix.map(|fix| fix.build);
                }
                due.first.push(DueRecheck { seen_in: FarmId(0), finding, task: Ok(task) });
            }
        }
    }
    Ok(())
}
