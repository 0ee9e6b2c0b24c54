//! Asks one host what part it has in replication.

use super::TIMEOUT;
use super::in_time;
use super::servers::Servers;
use crate::database::Error;
use std::sync::Arc;
use tokio::time::timeout;
use tokio_postgres::{Client, Statement};

/// Only a subscriber's sender has a database, and an archiver replays nothing.
const STANDING: &str = "SELECT
    CASE WHEN NOT pg_is_in_recovery() THEN left(pg_walfile_name(pg_current_wal_lsn()), 8) END,
    (SELECT CAST(greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0' AS BIGINT)
     FROM pg_stat_wal_receiver),
    (SELECT CAST(max(flush_lsn - '0/0') AS BIGINT)
     FROM pg_stat_replication JOIN pg_stat_get_activity(NULL) USING (pid)
     WHERE datid IS NULL AND replay_lsn IS NOT NULL),
    (SELECT received_tli FROM pg_stat_wal_receiver)";

/// The latest timeline of which a standby has replayed anything.
const REPLAYED: &str = "SELECT greatest(timeline_id, min_recovery_end_timeline)
    FROM pg_control_checkpoint(), pg_control_recovery()";

#[derive(Clone)]
pub(super) enum Standing {
    Unknown,
    /// It takes connections, but the question failed with this error.
    Failed(String),
    /// It has the log up to this place.
    Standby {
        received: i64,
        /// The timeline of that place, if it follows a server.
        received_on: Option<u32>,
        /// Known only if that was asked for, and it follows a server.
        timeline: Option<u32>,
    },
    Primary(Writable),
}

#[derive(Clone)]
pub(super) struct Writable {
    pub timeline: u32,
    /// It shows that a standby has the log up to this place.
    pub replicated: i64,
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
        let Ok(Ok(client)) = timeout(TIMEOUT, self.servers.connect_to(self.host)).await else {
            return Standing::Unknown;
        };
        let asked = async {
            let query = in_time(client.prepare(STANDING)).await?;
            self.ask_over((client, query)).await
        };
        asked.await.unwrap_or_else(|error| Standing::Failed(error.to_string()))
    }

    /// Keeps the connection if it works.
    async fn ask_over(&mut self, (client, query): (Client, Statement)) -> Result<Standing, Error> {
        let row = in_time(client.query_one(&query, &[])).await?;
        self.open = Some((client, query));
        let [received, replicated] = [1, 2].map(|it| row.get::<_, Option<i64>>(it).unwrap_or(0));
        let Some(timeline) = row.get(0) else {
            let received_on = row.get::<_, Option<i32>>(3).map(|it| it as u32);
            return Ok(Standing::Standby { received, received_on, timeline: None });
        };
        Ok(Standing::Primary(Writable {
            timeline: u32::from_str_radix(timeline, 16)
                .map_err(|error| Error::Unavailable(error.to_string()))?,
            replicated,
        }))
    }
}
