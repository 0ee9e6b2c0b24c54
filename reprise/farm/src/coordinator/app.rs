//! What a coordinator's requests share.

use crate::api::Overview;
use crate::coordinator::metrics::Requests;
use crate::coordinator::recent::Recent;
use crate::coordinator::refusal::Refusal;
use crate::coordinator::shelf::Shelf;
use crate::coordinator::turns::Turns;
use crate::database::{Corpora, Error, Record, Tokens};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// Less than a client waits, so that it hears why.
const PATIENCE: Duration = Duration::from_secs(5);
const BULK_PATIENCE: Duration = Duration::from_secs(120);
/// The bytes of requests that may be in memory at once.
const BODY_BYTES: usize = 32 << 20;
const OVERVIEW_AGE_MAX: Duration = Duration::from_millis(500);

pub(crate) struct App {
    pub record: Record,
    pub corpora: Arc<Corpora>,
    pub turns: Turns,
    pub shelf: Shelf,
    pub tokens: Recent<Tokens>,
    pub body_bytes: Arc<Semaphore>,
    pub requests: Requests,
    /// When a write last succeeded.
    pub swept: Mutex<Instant>,
    overview: Recent<Overview>,
    lanes: [Arc<Semaphore>; 3],
}

/// Calls to the record queue by kind, so that a status never waits behind a write that is stuck,
/// or behind a million seeds. This also bounds the connections to the database.
#[derive(Clone, Copy)]
pub(crate) enum Lane {
    Read,
    Write,
    Bulk,
}

impl App {
    pub fn new(record: Record) -> Arc<App> {
        let corpora = Arc::new(Corpora::new(record.clone()));
        Arc::new(App {
            turns: Turns::start(record.clone()),
            corpora,
            record,
            shelf: Shelf::default(),
            tokens: Recent::default(),
            body_bytes: Arc::new(Semaphore::new(BODY_BYTES)),
            requests: Requests::default(),
            swept: Mutex::new(Instant::now()),
            overview: Recent::default(),
            lanes: [16, 2, 3].map(|width| Arc::new(Semaphore::new(width))),
        })
    }

    /// Calls the record, on a thread that may block.
    pub async fn ask<T: Send + 'static>(
        &self,
        lane: Lane,
        call: impl FnOnce(&Record) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Refusal> {
        let (record, places) = (self.record.clone(), Arc::clone(&self.lanes[lane as usize]));
        let asked = async {
            let place = places.acquire_owned().await;
            let answer = tokio::task::spawn_blocking(move || (call(&record), place).0).await;
            Ok(answer.map_err(|panic| Error::Inconsistent(panic.to_string()))??)
        };
        within(if matches!(lane, Lane::Bulk) { BULK_PATIENCE } else { PATIENCE }, asked).await
    }

    /// How the farm stands. It lists every worker, so those who ask at about one time share it.
    pub async fn overview(&self) -> Result<Arc<Overview>, Refusal> {
        in_time(self.overview.get(OVERVIEW_AGE_MAX, self.ask(Lane::Read, Record::overview))).await
    }
}

/// Gives up on something that the database should long since have done.
pub(crate) async fn in_time<T>(
    work: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, Refusal> {
    within(PATIENCE, work).await
}

async fn within<T>(
    patience: Duration,
    work: impl Future<Output = Result<T, Refusal>>,
) -> Result<T, Refusal> {
    let late = |_| Error::Unavailable(format!("no answer in {patience:?}"));
    tokio::time::timeout(patience, work).await.map_err(late)?
}
