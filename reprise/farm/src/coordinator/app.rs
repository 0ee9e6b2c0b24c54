//! What a coordinator's requests share.

use crate::api::{FarmId, Overview};
use crate::coordinator::api_error::ApiError;
use crate::coordinator::batcher::Batcher;
use crate::coordinator::body::BodyRoom;
use crate::coordinator::cached::Cached;
use crate::coordinator::chunk_cache::ChunkCache;
use crate::coordinator::loans::Loans;
use crate::coordinator::metrics::Requests;
use crate::coordinator::own_thread::OwnThread;
use crate::database::{Corpora, Database, Error, Tokens};
use axum::response::{IntoResponse, Response};
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::{Semaphore, watch};

/// Shorter than a client's timeout, so that the client gets an error that says why.
const TIMEOUT: Duration = Duration::from_secs(5);
const BULK_TIMEOUT: Duration = Duration::from_secs(120);
/// An answer is [large](Queue::Large) if it is made from more than this.
const LARGE_BYTES: u64 = 4 << 20;
const OVERVIEW_AGE_MAX: Duration = Duration::from_millis(500);

pub(crate) struct App {
    pub db: Database,
    pub corpora: Arc<Corpora>,
    pub batcher: Batcher,
    pub chunk_cache: ChunkCache,
    pub tokens: Cached<Tokens>,
    pub body_room: BodyRoom,
    pub requests: Requests,
    pub loans: Arc<Loans>,
    /// When a write last succeeded.
    pub swept: Mutex<Instant>,
    /// When the latest sweep that has ended began, and how it ended.
    pub last_sweep: watch::Sender<(Instant, Result<(), Error>)>,
    overview: Cached<Overview>,
    /// The allocator keeps what a thread has freed for that thread, so these all use the same.
    large_answers: OwnThread,
    queues: Places,
    /// The places in those that each user may hold or wait for.
    shares: Mutex<HashMap<String, Places>>,
}

/// For each [`Queue`].
type Places = [Arc<Semaphore>; 7];
const PLACES: [usize; 7] = [8, 3, 3, 3, 1, 4, 4];
const PLACES_OF_A_USER: [usize; 7] = [4, 1, 1, 1, 1, 2, 2];

fn places(counts: [usize; 7]) -> Places {
    counts.map(|count| Arc::new(Semaphore::new(count)))
}

/// Calls to the database queue by kind, so that a status never waits behind a write that is stuck,
/// or behind a million seeds. This also bounds the connections to the database.
#[derive(Clone, Copy)]
pub(crate) enum Queue {
    Read,
    Write,
    /// A campaign's findings, which somebody is watching.
    Findings,
    Bulk,
    /// An answer that takes so much memory to make that there is room for only one.
    Large,
    /// Chunks, which wait for the store.
    Upload,
    Download,
}

impl Queue {
    fn timeout(self) -> Duration {
        if matches!(self, Queue::Read | Queue::Write | Queue::Findings) {
            TIMEOUT
        } else {
            BULK_TIMEOUT
        }
    }
}

impl App {
    pub fn new(db: Database) -> Arc<App> {
        let corpora = Arc::new(Corpora::new(db.clone()));
        Arc::new(App {
            batcher: Batcher::start(db.clone(), Arc::clone(&corpora)),
            corpora,
            db,
            chunk_cache: ChunkCache::default(),
            tokens: Cached::default(),
            body_room: BodyRoom::default(),
            requests: Requests::default(),
            loans: Arc::default(),
            swept: Mutex::new(Instant::now()),
            last_sweep: watch::Sender::new((Instant::now(), Ok(()))),
            overview: Cached::default(),
            large_answers: OwnThread::start(),
            queues: places(PLACES),
            shares: Mutex::default(),
        })
    }

    /// Answers a user's request from the database. The answer is put together in its turn too, since
    /// that takes time and memory.
    pub async fn answer<T: IntoResponse>(
        &self,
        user: &str,
        queue: Queue,
        call: impl FnOnce(&Database) -> Result<T, Error> + Send + 'static,
    ) -> Result<Response, ApiError> {
        self.ask_in_turn(user, queue, move |db| call(db).map(T::into_response)).await
    }

    /// Most of a user's calls wait outside the queue, so that no number of them keeps another user
    /// waiting.
    pub async fn ask_in_turn<T: Send + 'static>(
        &self,
        user: &str,
        queue: Queue,
        call: impl FnOnce(&Database) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, ApiError> {
        let share = {
            let mut shares = self.shares.lock().expect("nothing panics over it");
            let own = shares.entry(user.into()).or_insert_with(|| places(PLACES_OF_A_USER));
            Arc::clone(&own[queue as usize])
        };
        let asked = async {
            let place = share.acquire_owned().await;
            self.ask(queue, move |db| (call(db), place).0).await
        };
        within(queue.timeout(), asked).await
    }

    /// The queue for an answer that may be large, given a call that says how much it would read.
    pub async fn queue_by_size(
        &self,
        user: &str,
        usual: Queue,
        bytes: impl FnOnce(&Database) -> Result<u64, Error> + Send + 'static,
    ) -> Result<Queue, ApiError> {
        let bytes = self.ask_in_turn(user, usual, bytes).await?;
        Ok(if bytes > LARGE_BYTES { Queue::Large } else { usual })
    }

    /// Answers with something that is made from all of a campaign's findings.
    pub async fn answer_from_findings<T: IntoResponse>(
        &self,
        user: &str,
        (campaign, usual): (FarmId, Queue),
        call: impl FnOnce(&Database) -> Result<T, Error> + Send + 'static,
    ) -> Result<Response, ApiError> {
        let queue = self.queue_by_size(user, usual, move |db| db.results_bytes(campaign)).await?;
        self.answer(user, queue, call).await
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
            let call = move || (call(&db), place).0;
            let answer = match queue {
                Queue::Large => self.large_answers.run(call).await,
                _ => tokio::task::spawn_blocking(call).await.map_err(|panic| panic.to_string()),
            };
            Ok(answer.map_err(Error::Inconsistent)??)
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
