//! From layout 10 to 11. A finding that its user had verified stays closed.
//!
//! A recheck said on which build its finding was fixed, but not who had found that, or for which
//! failures. A user's verdict held for all of theirs up to `seen_in`.

use crate::api::{FarmId, Presence};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::{Job, JobKind};
use crate::database::{Error, read};
use reprise_campaign::recheck::{OnFarm, Passes};
use reprise_campaign::{Recheck, RecheckTask};
use reprise_driver::runner::BuildId;
use reprise_driver::triage::FindingId;

pub(super) fn upgrade(sql: &mut Sql) -> Result<(), Error> {
    upgrade_rechecks(sql)?;
    upgrade_jobs(sql)
}

/// Hunts go by each owner's latest recheck alone.
fn upgrade_rechecks(sql: &mut Sql) -> Result<(), Error> {
    let query = "SELECT campaign, seen_in, recheck FROM rechecks WHERE (campaign, finding) IN (
                     SELECT max(campaign), finding FROM rechecks JOIN campaigns ON id = campaign
                     WHERE still_fails = 0 GROUP BY finding, seen_in, owner)";
    for (campaign, seen_in, text) in sql.rows::<(FarmId, FarmId, String)>(query, values![])? {
        // One that is nested too deeply to be read has never closed a finding.
        let Ok(old) = serde_json::from_str::<Recheck>(&text) else { continue };
        if let Some(on_farm) = verified_by_owner(sql, campaign, (&old.id, seen_in), &old.gone_on)? {
            let new = Recheck { is_verified_by_user: true, on_farm, ..old };
            let update = "UPDATE rechecks SET recheck = $3 WHERE campaign = $1 AND finding = $2";
            sql.change(update, values![campaign, &*new.id.0, Json(&new)]);
        }
    }
    Ok(())
}

/// A recheck that is waiting will be the latest.
fn upgrade_jobs(sql: &mut Sql) -> Result<(), Error> {
    let query = "SELECT id, campaign, state FROM jobs";
    for (id, campaign, Json(job)) in sql.rows::<(u64, FarmId, Json<Job>)>(query, values![])? {
        let JobKind::Recheck(seen_in, finding) = job.kind else { continue };
        let text: String = sql.one("SELECT subject FROM jobs WHERE id = $1", values![id])?;
        let Ok(old) = serde_json::from_str::<RecheckTask>(&text) else { continue };
        if let Some(on_farm) = verified_by_owner(sql, campaign, (&finding, seen_in), &old.gone_on)?
        {
            let new = RecheckTask { verified: Some(Passes::default()), on_farm, ..old };
            sql.change("UPDATE jobs SET subject = $2 WHERE id = $1", values![id, Json(new)]);
        }
    }
    Ok(())
}

/// The failures that a campaign's owner had found `gone_on` a build, unless that was the farm's verdict.
/// It may have been, if the farm had judged that build before any of the owner's hunts said so.
fn verified_by_owner(
    sql: &mut Sql,
    campaign: FarmId,
    (finding, seen_in): (&FindingId, FarmId),
    gone_on: &Option<BuildId>,
) -> Result<Option<OnFarm>, Error> {
    let Some(build) = gone_on.as_ref().filter(|_| seen_in != FarmId(0)) else { return Ok(None) };
    let owner: String = sql.one("SELECT owner FROM campaigns WHERE id = $1", values![campaign])?;
    let query = r#"SELECT campaign FROM rechecks JOIN campaigns ON id = campaign
                   WHERE finding = $1 AND seen_in = $2 AND owner = $3
                       AND recheck LIKE '%"gone_on":"' || $4 || '"%'
                   ORDER BY campaign LIMIT 1"#;
    let first = sql.maybe(query, values![&*finding.0, seen_in, &*owner, build.as_str()])?;
    let query = "SELECT count(*) FROM comparisons WHERE finding = $1 AND campaign < $2
                     AND is_later = 1 AND presence = $3
                     AND revision IN (SELECT revision FROM campaigns WHERE build = $4
                                      UNION SELECT id FROM commits WHERE build = $4)";
    let (first, absent) = (first.unwrap_or(campaign), Json(Presence::Absent));
    match sql.one::<usize>(query, values![&*finding.0, first, absent, build.as_str()])? {
        0 => read::own_failures(sql, &owner, (finding, seen_in)).map(Some),
        _ => Ok(None),
    }
}
