//! Which builds are deleted, and when an upload is refused. A full database would stop everyone.

use crate::database::sql::{Sql, values};
use crate::database::state::millis;
use crate::database::{Error, Settings};

/// A build that was used this lately may be about to be submitted.
const IN_USE: i64 = 3_600_000;

/// How long a build waits for a worker that fell silent, and may come back with a failure.
const AWAIT_WORKER: i64 = 90 * 24 * 3_600_000;

/// Builds that no open campaign runs and no finding replays on, least lately used first.
macro_rules! unneeded {
    ($condition:literal) => {
        concat!(
            "SELECT id, bytes FROM builds WHERE ",
            $condition,
            " AND NOT EXISTS (
                SELECT 1 FROM campaigns JOIN progress ON progress.campaign = campaigns.id
                WHERE build = builds.id AND (open = 1 OR EXISTS (
                    SELECT 1 FROM findings WHERE campaign = campaigns.id AND system <> '')))
            ORDER BY used"
        )
    };
}

/// Deletes a few builds that nobody has used for long, and that nothing needs.
pub(crate) fn collect_expired(sql: &mut Sql, now: i64, settings: &Settings) -> Result<(), Error> {
    let query = concat!(
        unneeded!(
            "used < $1 AND NOT EXISTS (
                SELECT 1 FROM campaigns JOIN closed_leases ON campaign = campaigns.id
                WHERE build = builds.id AND system <> '' AND awaited > $2)"
        ),
        " LIMIT 4"
    );
    let expired: Vec<(String, u64)> =
        sql.rows(query, values![now - millis(settings.keep_builds), now - AWAIT_WORKER])?;
    expired.iter().for_each(|(build, _)| delete(sql, build));
    Ok(())
}

/// Brings a user's builds within the quota, by deleting the least lately used that can go.
///
/// Those that only findings keep beyond their time do not count. Nobody can delete them, so they
/// would shut their owner out for good.
pub(crate) fn make_room(
    sql: &mut Sql,
    owner: &str,
    now: i64,
    settings: &Settings,
) -> Result<(), Error> {
    let since = now - millis(settings.keep_builds);
    let query = "SELECT bytes FROM builds WHERE owner = $1 AND used >= $2";
    let held: u64 = sql.rows::<u64>(query, values![owner, since])?.iter().sum();
    let overdue: Vec<(String, u64)> =
        sql.rows(unneeded!("owner = $1 AND used < $2"), values![owner, since])?;
    let held = held + overdue.iter().map(|(_, bytes)| bytes).sum::<u64>();
    let mut excess = held.saturating_sub(settings.build_quota);
    if excess == 0 {
        return Ok(());
    }
    let query = unneeded!("owner = $1 AND used < $2");
    let spare: Vec<(String, u64)> = sql.rows(query, values![owner, since.max(now - IN_USE)])?;
    if spare.iter().map(|(_, bytes)| bytes).sum::<u64>() < excess {
        return Err(Error::Invalid(format!(
            "this would put {owner}'s builds over the quota of {} MiB, and too few can be deleted: \
             the rest were used in the last hour, or a campaign or finding needs them; try later, \
             or ask for a larger `farm serve --build-quota`",
            settings.build_quota >> 20
        )));
    }
    for (build, bytes) in spare {
        if excess > 0 {
            delete(sql, &build);
            excess = excess.saturating_sub(bytes);
        }
    }
    Ok(())
}

fn delete(sql: &mut Sql, build: &str) {
    tracing::info!(build, "build collected");
    sql.change("DELETE FROM chunks WHERE build = $1", values![build]);
    sql.change("DELETE FROM builds WHERE id = $1", values![build]);
}
