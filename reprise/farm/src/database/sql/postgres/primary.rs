//! Finds the primary among a URL's hosts.
//!
//! An old primary that is started again takes writes too. Each promotion begins a later timeline, so
//! the primary is the host with the latest, and among equals the first in the URL.

use super::servers::Servers;
use super::{TIMEOUT, describe};
use crate::database::Error;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use std::cmp::Reverse;
use std::future::poll_fn;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};
use tokio_postgres::error::SqlState;
use tokio_postgres::{AsyncMessage, Client};

/// How long a silent host is waited for, once a likely primary has answered.
const GRACE: Duration = Duration::from_secs(1);
/// For this long after a search, its winner is taken without waiting for the others.
const SETTLED: Duration = Duration::from_secs(10);

/// Its timeline, and whether anything follows it. Any role may ask.
const STANDING: &str = "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8),
    EXISTS (SELECT FROM pg_stat_replication)";

/// A connection to a host that takes writes.
pub(super) struct Primary {
    pub host: usize,
    pub client: Client,
    /// Set whenever the server sends a warning.
    pub warned: Arc<AtomicBool>,
    pub timeline: u32,
    is_followed: bool,
}

/// Remembers the last search, so that the next need not wait for every host.
#[derive(Default)]
pub(super) struct Search(Mutex<Option<Found>>);

#[derive(Clone, Copy)]
struct Found {
    host: usize,
    timeline: u32,
    at: Instant,
}

impl Search {
    /// All hosts are asked at once, so that a dead one costs little time. None is taken whose
    /// timeline is before `latest`.
    pub async fn find(&self, servers: &Servers, latest: u32) -> Result<Primary, Error> {
        let memory = || self.0.lock().expect("nothing panics over it");
        let attempts = (0..servers.count()).map(|host| Primary::connect(servers, host));
        let mut attempts = FuturesUnordered::from_iter(attempts);
        let (mut writable, mut troubles) = (Vec::new(), Vec::new());
        let mut deadline = Instant::now() + TIMEOUT;
        while let Ok(Some(attempt)) = timeout_at(deadline, attempts.next()).await {
            let last = *memory();
            match (attempt, last) {
                (Err(why), _) => troubles.push(why),
                (Ok(it), _) if it.timeline < latest => troubles.push(format!(
                    "host {} of the URL is an old primary, on timeline {} and not {latest} (if \
                     that one is gone for good, restart the coordinators)",
                    it.host + 1,
                    it.timeline
                )),
                (Ok(it), Some(last))
                    if (it.host, it.timeline) == (last.host, last.timeline)
                        && last.at.elapsed() < SETTLED
                        && writable.is_empty() =>
                {
                    return Ok(it);
                }
                (Ok(it), last) => {
                    if it.is_followed || last.is_some() {
                        deadline = deadline.min(Instant::now() + GRACE);
                    }
                    writable.push(it);
                }
            }
        }
        if let Some(best) = writable.into_iter().max_by_key(|it| (it.timeline, Reverse(it.host))) {
            *memory() =
                Some(Found { host: best.host, timeline: best.timeline, at: Instant::now() });
            return Ok(best);
        }
        troubles.extend((!attempts.is_empty()).then(|| format!("no answer in {TIMEOUT:?}")));
        // In a fixed order, since an outage is logged again whenever its message changes.
        troubles.sort();
        Err(Error::Unavailable(troubles.join("; ")))
    }
}

impl Primary {
    async fn connect(servers: &Servers, host: usize) -> Result<Primary, String> {
        let (client, mut connection) = servers.connect_to_write(host).await?;
        let warned = Arc::new(AtomicBool::new(false));
        let has_warned = Arc::clone(&warned);
        tokio::spawn(poll_fn(move |context| {
            while let Some(Ok(message)) = ready!(connection.poll_message(context)) {
                // Nothing else makes a commit warn, and the wording depends on the locale.
                let is_warning =
                    matches!(message, AsyncMessage::Notice(it) if *it.code() == SqlState::WARNING);
                has_warned.fetch_or(is_warning, Ordering::Relaxed);
            }
            Poll::Ready(())
        }));
        let mut primary = Primary { host, client, warned, timeline: 0, is_followed: false };
        if servers.are_several() {
            let rows = primary.client.query_typed(STANDING, &[]).await;
            let row = rows.map_err(|error| describe(&error))?.remove(0);
            primary.timeline = u32::from_str_radix(row.get(0), 16).map_err(|it| it.to_string())?;
            primary.is_followed = row.get(1);
        }
        Ok(primary)
    }
}
