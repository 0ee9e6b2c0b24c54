//! From layout 8 to 9. Every campaign keeps its verdict, which now comes from its findings alone.

use crate::api::{Ending, FarmId, FindingSummary};
use crate::database::Error;
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::state::{Job, JobKind, Progress};
use reprise_campaign::Finding;
use reprise_campaign::recheck::{MANY_SYMPTOMS, OldRecheck};
use serde_json::{Value, json};

pub(super) fn upgrade(sql: &mut Sql) -> Result<(), Error> {
    let query = "SELECT DISTINCT campaign FROM rechecks ORDER BY campaign";
    for campaign in sql.rows(query, values![])? {
        edit_progress(sql, campaign, |sql, it| upgrade_rechecks(sql, campaign, it))?;
    }
    upgrade_recheck_jobs(sql)?;
    end_cut_lists(sql)
}

fn edit_progress(
    sql: &mut Sql,
    campaign: FarmId,
    edit: impl FnOnce(&mut Sql, &mut Progress) -> Result<(), Error>,
) -> Result<(), Error> {
    let query = "SELECT state FROM progress WHERE campaign = $1";
    let Json(mut progress) = sql.one(query, values![campaign])?;
    edit(sql, &mut progress)?;
    let update = "UPDATE progress SET state = $2 WHERE campaign = $1";
    sql.change(update, values![campaign, Json(progress)]);
    Ok(())
}

fn upgrade_rechecks(sql: &mut Sql, campaign: FarmId, progress: &mut Progress) -> Result<(), Error> {
    // Layout 7 stored plans that are too deep to be read.
    let read = |text: &String| serde_json::from_str::<Finding>(text).ok();
    let query = "SELECT finding FROM findings WHERE campaign = $1";
    let mut listed = Vec::from_iter(sql.rows(query, values![campaign])?.iter().filter_map(read));
    let query = "SELECT recheck, coalesce(findings.finding, '') FROM rechecks
                 LEFT JOIN findings ON findings.campaign = seen_in AND id = rechecks.finding
                 WHERE rechecks.campaign = $1 ORDER BY rechecks.finding";
    for (Json::<OldRecheck>(old), earlier) in sql.rows(query, values![campaign])? {
        let recheck = old.upgrade(&progress.build, read(&earlier).as_ref());
        for finding in recheck.missing_findings(&progress.build, &progress.goal, &listed) {
            sql.change(
                "INSERT INTO findings VALUES ($1, $2, $3, $4, $5, $6, $7, $8, $9)
                 ON CONFLICT DO NOTHING",
                values![
                    campaign,
                    &*finding.id.0,
                    progress.findings,
                    &*progress.system,
                    Json(FindingSummary::of(&finding, finding.label, campaign)),
                    Json(&finding.failure_type),
                    finding.example_seed,
                    Json(&finding),
                    Packed(Vec::<u64>::new()),
                ],
            );
            // Or a later recheck that found it gone would seem not to have known of this.
            sql.change(
                "UPDATE rechecks SET seen_in = $1 WHERE finding = $2 AND campaign > $1 AND seen_in < $1",
                values![campaign, &*finding.id.0],
            );
            progress.findings += 1;
            listed.push(finding);
        }
        sql.change(
            "UPDATE rechecks SET recheck = $3 WHERE campaign = $1 AND finding = $2",
            values![campaign, &*recheck.id.0, Json(&recheck)],
        );
    }
    Ok(())
}

/// The failures that a waiting recheck was to run become its sample.
fn upgrade_recheck_jobs(sql: &mut Sql) -> Result<(), Error> {
    for (id, Json(job)) in sql.rows::<(u64, Json<Job>)>("SELECT id, state FROM jobs", values![])? {
        if let JobKind::Recheck(..) = job.kind {
            let Json::<Value>(old) =
                sql.one("SELECT subject FROM jobs WHERE id = $1", values![id])?;
            let of_layout_7 = json!([{ "profile": old["profile"], "failures": old["failures"] }]);
            let task = json!({
                "finding": old["finding"],
                "profile": old["profile"],
                "sample": old.get("recorded").unwrap_or(&of_layout_7),
                "seen_on": [],
            });
            sql.change("UPDATE jobs SET subject = $2 WHERE id = $1", values![id, Json(task)]);
        }
    }
    Ok(())
}

/// A campaign whose further symptoms were all listed as one has not done what it was asked.
fn end_cut_lists(sql: &mut Sql) -> Result<(), Error> {
    let query = "SELECT DISTINCT campaign FROM failure_types WHERE failure_type LIKE $1";
    for campaign in sql.rows(query, values![&*format!("%\"{MANY_SYMPTOMS}\"%")])? {
        edit_progress(sql, campaign, |_, progress| {
            if !progress.is_abandoned() {
                progress.ending = Some(Ending::TooManyFailures);
            }
            Ok(())
        })?;
    }
    Ok(())
}
