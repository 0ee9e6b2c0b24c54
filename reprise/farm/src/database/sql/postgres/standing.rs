//! Asks one host what part it has in replication. Any role may ask.

use super::TIMEOUT;
use super::in_time;
use super::servers::Servers;
use std::sync::Arc;
use tokio::time::timeout;
use tokio_postgres::{Client, Statement};

/// Only a subscriber's sender has a database, and an archiver replays nothing. A role that lacks
/// `pg_read_all_stats` sees no sender's state or positions.
const STANDING: &str = r#"WITH receivers AS (
        SELECT sender.*, datid IS NULL AS is_physical
        FROM pg_stat_replication AS sender JOIN pg_stat_activity USING (pid))
    SELECT CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END,
        (SELECT CAST(greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0' AS BIGINT)
         FROM pg_stat_wal_receiver),
        (SELECT CAST(max(flush_lsn - '0/0') AS BIGINT) FROM receivers
         WHERE is_physical AND replay_lsn IS NOT NULL),
        (SELECT array_agg(pid ORDER BY pid) FROM receivers
         WHERE EXISTS (
             SELECT FROM regexp_matches(
                 current_setting('synchronous_standby_names'), '"([^"]+)"|([^[:space:],()"]+)', 'g') AS word
             WHERE lower(coalesce(word[1], word[2])) IN ('*', lower(application_name)))
         HAVING bool_and(state IS NULL AND is_physical
                         AND application_name NOT IN ('pg_receivewal', 'pg_basebackup'))),
        CAST(pg_postmaster_start_time() AS TEXT)"#;

/// A server that is starting or stopping refuses with the same code, so only the words tell.
const NO_HOT_STANDBY: &str = "Hot standby mode is disabled";

#[derive(Clone)]
pub(super) enum Standing {
    Unknown,
    /// A standby that runs with `hot_standby = off`.
    Closed,
    /// It has the log up to this place.
    Standby {
        received: i64,
    },
    Primary(Writable),
}

#[derive(Clone)]
pub(super) struct Writable {
    pub timeline: u32,
    /// Tells it from other servers.
    pub started: String,
    /// It shows that a standby has the log up to this place.
    pub replicated: i64,
    /// The senders that may confirm a commit, if it hides what they serve and each may serve a standby.
    pub hidden: Vec<i32>,
}

pub(super) struct Probe {
    servers: Arc<Servers>,
    host: usize,
    open: Option<(Client, Statement)>,
}

impl Probe {
    pub fn new(servers: Arc<Servers>, host: usize) -> Probe {
        Probe { servers, host, open: None }
    }

    pub async fn ask(&mut self) -> Standing {
        if let Some(open) = self.open.take()
            && let Some(standing) = self.ask_over(open).await
        {
            return standing;
        }
        let client = match timeout(TIMEOUT, self.servers.connect_to(self.host)).await {
            Ok(Ok(client)) => client,
            Ok(Err(why)) if why.contains(NO_HOT_STANDBY) => return Standing::Closed,
            _ => return Standing::Unknown,
        };
        let Ok(query) = in_time(client.prepare(STANDING)).await else { return Standing::Unknown };
        self.ask_over((client, query)).await.unwrap_or(Standing::Unknown)
    }

    /// Keeps the connection if it works.
    async fn ask_over(&mut self, (client, query): (Client, Statement)) -> Option<Standing> {
        let row = in_time(client.query_one(&query, &[])).await.ok()?;
        self.open = Some((client, query));
        let [received, replicated] = [1, 2].map(|it| row.get::<_, Option<i64>>(it).unwrap_or(0));
        let Some(timeline) = row.get(0) else { return Some(Standing::Standby { received }) };
        Some(Standing::Primary(Writable {
            timeline: u32::from_str_radix(timeline, 16).ok()?,
            started: row.get(4),
            replicated,
            hidden: row.get::<_, Option<_>>(3).unwrap_or_default(),
        }))
    }
}
