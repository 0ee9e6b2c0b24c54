//! Takes over a database of any layout from 7 to 11.
//!
//! It is all one transaction, so a process that is killed part-way has changed nothing. The tables and
//! the leases come first, since the later steps use the ordinary code, which reads only layout 12.

mod branches;
mod leases;
mod rechecks;
mod reruns;
mod to_8;
mod verified;

use crate::database::sql::{Json, Sql, values};
use crate::database::transaction::Transaction;
use crate::database::{Error, Settings};

/// Upgrades a database, unless its layout is unknown. Says whether it did.
pub(super) fn from_layout(sql: &mut Sql, layout: i64) -> Result<bool, Error> {
    if !(matches!(layout, 8..=11) || (layout == 7 && to_8::change_tables(sql)?)) {
        return Ok(false);
    }
    tracing::info!(layout, "upgrading the database");
    if layout < 9 {
        sql.long_script(include_str!("to_9.sql"))?;
    }
    if layout < 10 {
        sql.long_script(include_str!("to_10_storage.sql"))?;
        sql.long_script(include_str!("to_10_branches.sql"))?;
    }
    if layout < 11 {
        sql.long_script(include_str!("to_11.sql"))?;
    }
    sql.long_script(include_str!("to_12.sql"))?;
    reruns::upgrade(sql)?;
    if layout < 9 {
        leases::upgrade(sql)?;
        if layout == 7 {
            to_8::mend(sql)?;
        }
        rechecks::upgrade(sql)?;
    }
    if layout < 10 {
        branches::upgrade(sql)?;
    }
    if layout < 11 {
        verified::upgrade(sql)?;
    }
    Ok(true)
}

/// Runs ordinary code for transactions, within the upgrade's.
fn transact(
    sql: &mut Sql,
    work: impl FnOnce(&mut Transaction<'_>) -> Result<(), Error>,
) -> Result<(), Error> {
    let (Json(farm), clock) = sql.one("SELECT state, NOW_MS FROM farm", values![])?;
    let open = sql.rows("SELECT campaign FROM progress WHERE open = 1", values![])?;
    let mut tx = Transaction::begin(sql, farm, clock, Settings::default());
    open.into_iter().try_for_each(|campaign| tx.load_campaign(campaign))?;
    work(&mut tx)?;
    tx.save()
}
