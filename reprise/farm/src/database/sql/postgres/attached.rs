//! Waits for the standbys that a server at a single address shows, since that address may move to one.
//!
//! They need not be synchronous, and another receiver may have confirmed the commit. One that is not
//! attached holds up nothing, since it may be a replica that is never promoted.

use super::{TIMEOUT, in_time};
use crate::database::Error;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;
use tokio_postgres::types::Type;

/// Only a subscriber's sender has a database, and an archiver replays nothing. A role that lacks
/// `pg_read_all_stats` sees none.
macro_rules! standbys {
    () => {
        " FROM pg_stat_get_wal_senders() AS sender WHERE state = 'streaming' AND replay_lsn IS NOT NULL
          AND (SELECT datid IS NULL FROM pg_stat_get_activity(sender.pid)) "
    };
}

/// Run after a commit. If there is a standby, this gives a place in the log at or after it.
pub(super) const PLACE: &str =
    concat!("SELECT CAST(pg_current_wal_flush_lsn() - '0/0' AS BIGINT)", standbys!(), "LIMIT 1");
const ARE_BEHIND: &str =
    concat!("SELECT", standbys!(), "HAVING CAST(max(flush_lsn - '0/0') AS BIGINT) < $1");
const PAUSE_MAX: Duration = Duration::from_millis(50);

/// Returns once a standby has the log up to this place, or none is attached.
pub(super) async fn confirm(client: &Client, place: i64) -> Result<(), Error> {
    let wait = async {
        let mut pause = Duration::from_millis(1);
        while !in_time(client.query_typed(ARE_BEHIND, &[(&place, Type::INT8)])).await?.is_empty() {
            sleep(pause).await;
            pause = PAUSE_MAX.min(2 * pause);
        }
        Ok(())
    };
    let why = "no attached standby has a commit; if none is ever promoted, pass --trust-database";
    timeout(TIMEOUT, wait).await.map_err(|_| Error::Unavailable(why.into()))?
}
