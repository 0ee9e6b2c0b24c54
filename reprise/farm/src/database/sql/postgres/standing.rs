//! Asks one host what part it has in replication. Any role may ask.

use super::TIMEOUT;
use super::in_time;
use super::servers::Servers;
use crate::database::Error;
use std::sync::Arc;
use std::time::Instant;
use tokio::time::timeout;
use tokio_postgres::{Client, Statement};

/// Only a subscriber's sender has a database, and an archiver replays nothing. A role that lacks
/// `pg_read_all_stats` sees no sender's state or positions.
const STANDING: &str = r#"WITH receivers AS (
        SELECT sender.*, datid IS NULL AS is_physical
        FROM pg_stat_replication AS sender JOIN pg_stat_get_activity(NULL) USING (pid)),
    names AS (
        SELECT lower(coalesce(word[1], word[2])) AS name FROM regexp_matches(
            regexp_replace(current_setting('synchronous_standby_names'), '^[^"(]*[(]', ''),
            '"([^"]+)"|([^[:space:],()"]+)', 'g') AS word)
    SELECT CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END,
        (SELECT CAST(greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0' AS BIGINT)
         FROM pg_stat_wal_receiver),
        (SELECT CAST(max(flush_lsn - '0/0') AS BIGINT) FROM receivers
         WHERE is_physical AND replay_lsn IS NOT NULL),
        (SELECT array_agg(pid ORDER BY pid) FROM receivers
         WHERE EXISTS (SELECT FROM names WHERE name IN ('*', lower(application_name)))
         HAVING bool_and(state IS NULL AND is_physical
                         AND application_name NOT IN ('pg_receivewal', 'pg_basebackup', 'barman_receive_wal'))),
        CAST(pg_postmaster_start_time() AS TEXT),
        (SELECT count(*) FROM names HAVING bool_and(name <> '*')),
        (SELECT received_tli FROM pg_stat_wal_receiver),
        CASE WHEN NOT pg_is_in_recovery() THEN CAST(pg_current_wal_flush_lsn() - '0/0' AS BIGINT) END"#;

/// The latest timeline of which a standby has replayed anything.
const REPLAYED: &str = "SELECT greatest(timeline_id, min_recovery_end_timeline)
    FROM pg_control_checkpoint(), pg_control_recovery()";

/// A server that is starting or stopping refuses with the same code, so only the words tell.
const NO_HOT_STANDBY: &str = "Hot standby mode is disabled";

#[derive(Clone)]
pub(super) enum Standing {
    Unknown,
    /// It takes connections, but the question failed with this error.
    Failed(String),
    /// A standby that runs with `hot_standby = off`.
    Closed,
    /// It has the log up to this place.
    Standby {
        received: i64,
        /// The timeline of that place, unless it is hidden from the farm's role.
        received_on: Option<u32>,
        /// Known only if that was asked for, and it follows a server.
        timeline: Option<u32>,
    },
    Primary(Writable),
}

#[derive(Clone)]
pub(super) struct Writable {
    pub timeline: u32,
    /// Tells it from other servers.
    pub started: String,
    /// Its own log went no further than this place when it was asked.
    pub flushed: i64,
    pub asked: Instant,
    /// It shows that a standby has the log up to this place.
    pub replicated: i64,
    /// The senders that may confirm a commit, if it hides what they serve and each may serve a standby.
    pub hidden: Vec<i32>,
    /// How many names may confirm a commit, unless any may.
    pub names: Option<usize>,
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

    pub async fn ask(&mut self, with_timeline: bool) -> Standing {
        let mut standing = self.ask_standing().await;
        if let Standing::Standby { received: 1.., timeline, .. } = &mut standing
            && with_timeline
            && let Some((client, _)) = &self.open
            && let Ok(row) = in_time(client.query_one(REPLAYED, &[])).await
        {
            *timeline = Some(row.get::<_, i32>(0) as u32);
        }
        standing
    }

    async fn ask_standing(&mut self) -> Standing {
        if let Some(open) = self.open.take()
            && let Ok(standing) = self.ask_over(open).await
        {
            return standing;
        }
        let client = match timeout(TIMEOUT, self.servers.connect_to(self.host)).await {
            Ok(Ok(client)) => client,
            Ok(Err(why)) if why.contains(NO_HOT_STANDBY) => return Standing::Closed,
            _ => return Standing::Unknown,
        };
        let asked = async {
            let query = in_time(client.prepare(STANDING)).await?;
            self.ask_over((client, query)).await
        };
        asked.await.unwrap_or_else(|error| Standing::Failed(error.to_string()))
    }

    /// Keeps the connection if it works.
    async fn ask_over(&mut self, (client, query): (Client, Statement)) -> Result<Standing, Error> {
        let asked = Instant::now();
        let row = in_time(client.query_one(&query, &[])).await?;
        self.open = Some((client, query));
        let [received, replicated, flushed] =
            [1, 2, 7].map(|it| row.get::<_, Option<i64>>(it).unwrap_or(0));
        let Some(timeline) = row.get(0) else {
            let received_on = row.get::<_, Option<i32>>(6).map(|it| it as u32);
            return Ok(Standing::Standby { received, received_on, timeline: None });
        };
        Ok(Standing::Primary(Writable {
            timeline: u32::from_str_radix(timeline, 16)
                .map_err(|error| Error::Unavailable(error.to_string()))?,
            started: row.get(4),
            flushed,
            asked,
            replicated,
            hidden: row.get::<_, Option<_>>(3).unwrap_or_default(),
            names: row.get::<_, Option<i64>>(5).map(|it| it as usize),
        }))
    }
}
