//! What a coordinator's requests share.

use crate::api::Overview;
use crate::coordinator::api_error::ApiError;
use crate::coordinator::batcher::Batcher;
use crate::coordinator::body::BodyRoom;
use crate::coordinator::build_cache::BuildCache;
use crate::coordinator::cached::Cached;
use crate::coordinator::metrics::Requests;
use crate::database::{Corpora, Database, Error, Tokens};
use axum::response::{IntoResponse, Response};
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::{Semaphore, watch};

/// Shorter than a client's timeout, so that the client gets an error that says why.
const TIMEOUT: Duration = Duration::from_secs(5);
const BULK_TIMEOUT: Duration = Duration::from_secs(120);
const OVERVIEW_AGE_MAX: Duration = Duration::from_millis(500);

pub(crate) struct App {
    pub db: Database,
    pub corpora: Arc<Corpora>,
    pub batcher: Batcher,
    pub build_cache: BuildCache,
    pub tokens: Cached<Tokens>,
    pub body_room: BodyRoom,
    pub requests: Requests,
    /// When a write last succeeded.
    pub swept: Mutex<Instant>,
    /// When the latest sweep that has ended began, and how it ended.
    pub last_sweep: watch::Sender<(Instant, Result<(), Error>)>,
    overview: Cached<Overview>,
    queues: Places,
    /// The places in those that each user may hold or wait for.
    shares: Mutex<HashMap<String, Places>>,
}

/// For each [`Queue`].
type Places = [Arc<Semaphore>; 4];
const PLACES: [usize; 4] = [12, 3, 3, 3];
const PLACES_OF_A_USER: [usize; 4] = [6, 1, 1, 1];

fn places(counts: [usize; 4]) -> Places {
    counts.map(|count| Arc::new(Semaphore::new(count)))
}

/// Calls to the database queue by kind, so that a status never waits behind a write that is stuck,
/// or behind a million seeds. This also bounds the connections to the database.
#[derive(Clone, Copy)]
pub(crate) enum Queue {
    Read,
    Write,
    /// A campaign's findings, which somebody is watching. They are mostly small, but need not be.
    Findings,
    Bulk,
}

impl Queue {
    fn timeout(self) -> Duration {
        if matches!(self, Queue::Bulk) { BULK_TIMEOUT } else { TIMEOUT }
    }
}

impl App {
    pub fn new(db: Database) -> Arc<App> {
        let corpora = Arc::new(Corpora::new(db.clone()));
        Arc::new(App {
            batcher: Batcher::start(db.clone()),
            corpora,
            db,
            build_cache: BuildCache::default(),
            tokens: Cached::default(),
            body_room: BodyRoom::default(),
            requests: Requests::default(),
            swept: Mutex::new(Instant::now()),
            last_sweep: watch::Sender::new((Instant::now(), Ok(()))),
            overview: Cached::default(),
            queues: places(PLACES),
            shares: Mutex::default(),
        })
    }

    /// Answers a user's request from the database. Most of a user's calls wait outside the queue,
    /// so that no number of them keeps another user waiting. The answer is put together in its turn
    /// too, since that takes time and memory.
    pub async fn answer<T: IntoResponse>(
        &self,
        user: &str,
        queue: Queue,
        call: impl FnOnce(&Database) -> Result<T, Error> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let share = {
            let mut shares = self.shares.lock().expect("nothing panics over it");
            let own = shares.entry(user.into()).or_insert_with(|| places(PLACES_OF_A_USER));
            Arc::clone(&own[queue as usize])
        };
        let asked = async {
            let place = share.acquire_owned().await;
            self.ask(queue, move |db| (call(db).map(T::into_response), place).0).await
        };
        within(queue.timeout(), asked).await
    }

    /// Calls the database, on a thread that may block, for something that callers share.
    pub async fn ask<T: Send + 'static>(
        &self,
        queue: Queue,
        call: impl FnOnce(&Database) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, ApiError> {
        let (db, places) = (self.db.clone(), Arc::clone(&self.queues[queue as usize]));
        let asked = async {
            let place = places.acquire_owned().await;
            let answer = tokio::task::spawn_blocking(move || (call(&db), place).0).await;
            Ok(answer.map_err(|panic| Error::Inconsistent(panic.to_string()))??)
        };
        within(queue.timeout(), asked).await
    }

    /// How the farm stands. It lists every worker, so those who ask at about one time share it.
    pub async fn overview(&self) -> Result<Arc<Overview>, ApiError> {
        in_time(self.overview.get(OVERVIEW_AGE_MAX, self.ask(Queue::Read, Database::overview)))
            .await
    }
}

/// Gives up on something that the database should long since have done.
pub(crate) async fn in_time<T>(
    work: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    within(TIMEOUT, work).await
}

async fn within<T>(
    timeout: Duration,
    work: impl Future<Output = Result<T, ApiError>>,
) -> Result<T, ApiError> {
    let late = |_| Error::Unavailable(format!("no answer in {timeout:?}"));
    tokio::time::timeout(timeout, work).await.map_err(late)?
}
