//! From layout 7 to 8, and the repair of what that version's bugs may have left.

use crate::api::{FarmId, FindingSummary, digest_of};
use crate::database::sql::{Json, Packed, Sql, values};
use crate::database::state::Progress;
use crate::database::transaction::{Report, Sample, Source, Transaction};
use crate::database::{Error, read};
use reprise_campaign::Example;
use reprise_plan::{Plan, Seed};
use std::collections::BTreeMap;

/// Changes a database that says it has layout 7, unless it has not. Says whether it did.
pub(super) fn change_tables(sql: &mut Sql) -> Result<bool, Error> {
    if !sql.one::<String>("SELECT state FROM farm", values![])?.contains(r#""serial":"#) {
        return Ok(false);
    }
    sql.long_script(include_str!("to_8.sql"))?;
    // A coordinator of that version never looks at the layout again, but cannot read this state.
    let state: String = sql.one("SELECT state FROM farm", values![])?;
    let state = state.replacen(r#""serial":"#, r#""last_serial":"#, 1);
    sql.change("UPDATE farm SET state = $1", values![&*state]);
    Ok(true)
}

pub(super) fn mend(sql: &mut Sql) -> Result<(), Error> {
    index_failure_types(sql)?;
    super::transact(sql, |tx| {
        owe_gaps(tx)?;
        merge_doubled_seeds(tx)?;
        report_orphaned_failure_types(tx)?;
        regroup_unlisted_failures(tx)
    })?;
    sql.long_script("DROP TABLE doubled; DROP TABLE orphaned")
}

/// Gives each failure type its digest, and each campaign the count of its types.
fn index_failure_types(sql: &mut Sql) -> Result<(), Error> {
    for campaign in sql.rows::<FarmId>("SELECT DISTINCT campaign FROM failure_types", values![])? {
        let query = "SELECT number, failure_type FROM failure_types WHERE campaign = $1";
        let types: Vec<(usize, Json<_>)> = sql.rows(query, values![campaign])?;
        let query = "SELECT state FROM progress WHERE campaign = $1";
        let Json(progress) = sql.one(query, values![campaign])?;
        let progress = Json(Progress { symptoms: types.len(), ..progress });
        sql.change(
            "UPDATE progress SET state = $2 WHERE campaign = $1",
            values![campaign, progress],
        );
        for (number, Json(failure_type)) in types {
            sql.change(
                "UPDATE failure_types SET digest = $3 WHERE campaign = $1 AND number = $2",
                values![campaign, number, digest_of(&failure_type)],
            );
        }
    }
    Ok(())
}

/// Has each running campaign finish the seeds below its highest checked one, whatever its limit.
fn owe_gaps(tx: &mut Transaction<'_>) -> Result<(), Error> {
    for (&campaign, progress) in tx.campaigns.iter_mut().filter(|(_, it)| it.finished.is_none()) {
        read::accounted(tx.sql, campaign)?.0.iter().for_each(|seeds| progress.owe(seeds.end));
        let lost = "SELECT until FROM closed_leases WHERE campaign = $1";
        tx.sql.rows(lost, values![campaign])?.into_iter().for_each(|until| progress.owe(until));
    }
    Ok(())
}

/// Closes the gaps that the second rows left, and reports what those said as any second ending is.
fn merge_doubled_seeds(tx: &mut Transaction<'_>) -> Result<(), Error> {
    let query = "SELECT campaign, number, seed, failure_type FROM doubled ORDER BY number DESC";
    for (campaign, number, seed, failure_type) in tx.sql.rows::<(_, u64, _, _)>(query, values![])? {
        tx.load_campaign(campaign)?;
        let progress = tx.campaigns.row(campaign);
        progress.seeds_failed -= 1;
        progress.revisions += 1;
        progress.reopen(tx.now);
        tx.sql.change(
            "UPDATE failures SET number = $2 WHERE campaign = $1 AND number = $3",
            values![campaign, number, progress.seeds_failed],
        );
        let mut tally = read::tally(tx.sql, campaign)?;
        tally.totals.seeds_failed = tally.totals.seeds_failed.saturating_sub(1);
        tx.sql.change("DELETE FROM tallies WHERE campaign = $1", values![campaign]);
        let row = values![campaign, tx.next_serial(campaign), Packed(tally)];
        tx.sql.change("INSERT INTO tallies VALUES ($1, $2, $3)", row);
        report_again(tx, campaign, failure_type, Some(seed))?;
    }
    Ok(())
}

fn report_orphaned_failure_types(tx: &mut Transaction<'_>) -> Result<(), Error> {
    let orphaned = tx.sql.rows("SELECT campaign, number FROM orphaned", values![])?;
    orphaned.into_iter().try_for_each(|(campaign, number)| report_again(tx, campaign, number, None))
}

/// Reports that a seed, or else the failure type's example, has failed in this way.
fn report_again(
    tx: &mut Transaction<'_>,
    campaign: FarmId,
    failure_type: usize,
    seed: Option<Seed>,
) -> Result<(), Error> {
    let query = "SELECT example, plan FROM failure_types WHERE campaign = $1 AND number = $2";
    let (Json(example), Json(plan)): (Json<Example>, Json<Plan>) =
        tx.sql.one(query, values![campaign, failure_type])?;
    let seed = seed.unwrap_or(example.seed);
    let sample = Some(Sample::new(example, Some(plan), None));
    let features = Default::default();
    tx.report(campaign, Report { seed, sample, features, source: Source::Second });
    Ok(())
}

/// Reopens the campaigns that finished with failures that are in no finding.
fn regroup_unlisted_failures(tx: &mut Transaction<'_>) -> Result<(), Error> {
    let mut listed = BTreeMap::<FarmId, u64>::new();
    let query = "SELECT campaign, summary FROM findings WHERE system <> ''";
    for (campaign, Json(it)) in tx.sql.rows::<(_, Json<FindingSummary>)>(query, values![])? {
        *listed.entry(campaign).or_default() += it.seeds;
    }
    let query = "SELECT campaign, state FROM progress JOIN campaigns ON id = campaign
                 WHERE system <> '' AND campaign > $1 AND campaign IN (SELECT campaign FROM failure_types)
                 ORDER BY campaign LIMIT 200";
    let mut after = FarmId(0);
    while let page @ [.., (last, _)] =
        &tx.sql.rows::<(FarmId, Json<Progress>)>(query, values![after])?[..]
    {
        for (campaign, Json(progress)) in page {
            if listed.get(campaign).copied().unwrap_or(0) != progress.seeds_failed {
                tx.load_campaign(*campaign)?;
                tx.campaigns.row(*campaign).reopen(tx.now);
            }
        }
        after = *last;
    }
    Ok(())
}
