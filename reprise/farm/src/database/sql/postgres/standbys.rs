//! Makes sure that a commit is on a server to which the farm could fail over.
//!
//! PostgreSQL takes the word of any receiver that `synchronous_standby_names` matches, even of one
//! that can never be promoted. Where there may be such a receiver, the standbys are asked themselves.

use super::servers::Servers;
use super::{TIMEOUT, in_time};
use crate::database::Error;
use futures_util::future::select_all;
use std::time::Duration;
use tokio_postgres::Client;
use tokio_postgres::types::Type;

/// Run after a commit. If such a receiver may have confirmed it, this gives a place in the log at or
/// after it. A subscriber that has just left has no name, so its slot counts. Any role may ask.
pub(super) const IN_DOUBT: &str = "SELECT CAST(pg_current_wal_flush_lsn() AS TEXT)
    FROM lower(current_setting('synchronous_standby_names')) AS names
    WHERE names <> '' AND EXISTS (
        SELECT FROM pg_replication_slots FULL JOIN pg_stat_replication ON pid = active_pid
        WHERE (slot_type = 'logical' OR application_name IN ('pg_receivewal', 'pg_basebackup'))
        AND (strpos(names, '*') > 0 OR strpos(names, lower(coalesce(application_name, ''))) > 0))";

const HAS_RECEIVED: &str = "SELECT FROM pg_stat_wal_receiver
    WHERE greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) >= CAST($1 AS pg_lsn)";
const PAUSE_MAX: Duration = Duration::from_millis(200);

/// A connection to each of the URL's hosts, made when it is first needed.
#[derive(Default)]
pub(super) struct Standbys(Vec<Option<Client>>);

impl Standbys {
    /// Waits until one of them has the log up to `place`.
    pub async fn confirm(
        &mut self,
        servers: &Servers,
        primary: usize,
        place: &str,
    ) -> Result<(), Error> {
        self.0.resize_with(servers.count(), || None);
        let others = self.0.iter_mut().enumerate().filter(|(host, _)| *host != primary);
        let waits = others.map(|(host, client)| Box::pin(wait(servers, host, client, place)));
        let confirmed = tokio::time::timeout(TIMEOUT, select_all(waits)).await;
        confirmed.map(drop).map_err(|_| {
            Error::Unavailable(
                "no standby in the URL has a commit, which another receiver that \
                 synchronous_standby_names matches may have confirmed"
                    .into(),
            )
        })
    }
}

async fn wait(servers: &Servers, host: usize, client: &mut Option<Client>, place: &str) {
    let mut pause = Duration::from_millis(1);
    loop {
        if client.is_none() {
            *client = servers.connect_to(host).await;
        }
        if let Some(standby) = client {
            match in_time(standby.query_typed(HAS_RECEIVED, &[(&place, Type::TEXT)])).await {
                Ok(rows) if rows.is_empty() => {}
                Ok(_) => return,
                Err(_) => *client = None,
            }
        }
        tokio::time::sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
    }
}
