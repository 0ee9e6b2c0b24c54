//! Which builds are deleted, and when an upload is refused. A full store would stop everyone.

use crate::database::sql::{Sql, values};
use crate::database::state::millis;
use crate::database::transaction::Transaction;
use crate::database::{Error, Settings, chunks};

/// A build that was used this lately may be about to be submitted.
const IN_USE: i64 = 3_600_000;

/// How long a build waits for a worker that fell silent, and may come back with a failure.
const AWAIT_WORKER: i64 = 90 * 24 * 3_600_000;

/// Builds that no open campaign runs, no finding replays on and no followed branch is at, least lately
/// used first.
///
/// PostgreSQL may turn `NOT EXISTS` into a join that reads every campaign for each build, under the lock.
macro_rules! unneeded {
    ($($condition:expr),+) => {
        concat!(
            "SELECT id, bytes FROM builds WHERE ",
            $($condition),+,
            " AND (SELECT 1 FROM campaigns WHERE build = builds.id AND (
                (SELECT open FROM progress WHERE campaign = campaigns.id) = 1
                OR (SELECT count(*) FROM findings WHERE campaign = campaigns.id AND system <> '') > 0
            ) LIMIT 1) IS NULL
            AND id NOT IN (SELECT build FROM followed JOIN heads USING (system, branch, package)
                           JOIN commits USING (system, branch, package, id))
            ORDER BY used"
        )
    };
}

/// A condition on builds: no worker has fallen silent over one since the time `$2`.
macro_rules! and_not_awaited {
    () => {
        " AND (SELECT count(*) FROM campaigns WHERE build = builds.id AND system <> ''
               AND (SELECT max(awaited) FROM closed_leases WHERE campaign = campaigns.id) > $2) = 0"
    };
}

/// Deletes builds that nobody has used for long, and that nothing needs. Those that findings keep
/// only grow in number, so each call looks at the next few of all.
pub(crate) fn collect_expired(tx: &mut Transaction<'_>, settings: &Settings) -> Result<(), Error> {
    let after = std::mem::take(&mut tx.farm.builds_looked_at);
    let query = "SELECT id FROM builds WHERE id > $1 ORDER BY id LIMIT 1 OFFSET 127";
    let last: Option<String> = tx.sql.maybe(query, values![&*after])?;
    let query = unneeded!("id > $3 AND id <= $4 AND used < $1", and_not_awaited!());
    let (unused, silent) = (tx.now - millis(settings.keep_builds), tx.now - AWAIT_WORKER);
    let bounds = values![unused, silent, &*after, last.as_deref().unwrap_or("g")];
    for (build, _) in tx.sql.rows::<(String, u64)>(query, bounds)? {
        delete(tx.sql, &build, unused, tx.now)?;
    }
    tx.farm.builds_looked_at = last.unwrap_or_default();
    Ok(())
}

/// Brings a user's builds within the quota, by deleting the least lately used that can go. Those that wait
/// for a silent worker go last.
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
    let held = sql.later::<u64>(query, values![owner, since]);
    let overdue: Vec<(String, u64)> =
        sql.rows(unneeded!("owner = $1 AND used < $2"), values![owner, since])?;
    let held =
        held.rows()?.iter().sum::<u64>() + overdue.iter().map(|(_, bytes)| bytes).sum::<u64>();
    let mut excess = held.saturating_sub(settings.build_quota);
    if excess == 0 {
        return Ok(());
    }
    let query = unneeded!("owner = $1 AND used < $2");
    let unused = since.max(now - IN_USE);
    let mut spare: Vec<(String, u64)> = sql.rows(query, values![owner, unused])?;
    if spare.iter().map(|(_, bytes)| bytes).sum::<u64>() < excess {
        return Err(Error::Invalid(format!(
            "this would put {owner}'s builds over the quota of {} MiB, and too few can be deleted: \
             the rest were used in the last hour, or a campaign or finding needs them; try later, \
             or ask for a larger `farm serve --build-quota`",
            settings.build_quota >> 20
        )));
    }
    let query = unneeded!("owner = $1 AND used < $3", and_not_awaited!());
    let first: Vec<(String, u64)> = sql.rows(query, values![owner, now - AWAIT_WORKER, unused])?;
    let first = std::collections::BTreeSet::from_iter(first);
    spare.sort_by_key(|it| !first.contains(it));
    for (build, bytes) in spare {
        if excess > 0 {
            delete(sql, &build, unused, now)?;
            excess = excess.saturating_sub(bytes);
        }
    }
    Ok(())
}

/// Unless it has been used just now.
fn delete(sql: &mut Sql, build: &str, unused_since: i64, now: i64) -> Result<(), Error> {
    let delete = "DELETE FROM builds WHERE id = $1 AND used < $2 RETURNING bytes";
    if sql.maybe::<u64>(delete, values![build, unused_since])?.is_some() {
        tracing::info!(build, "build collected");
        chunks::unlink(sql, build, now);
        sql.change("DELETE FROM uncut_builds WHERE build = $1", values![build]);
    }
    Ok(())
}
