//! A short-lived cache of one answer from the database, shared between requests.

use crate::coordinator::api_error::ApiError;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

pub(crate) struct Cached<T> {
    /// The value, and when it was asked for.
    kept: Mutex<Option<(Instant, Arc<T>)>>,
    /// However many want a newer one, it is fetched once.
    fetching: tokio::sync::Mutex<()>,
}

impl<T> Default for Cached<T> {
    fn default() -> Cached<T> {
        Cached { kept: Mutex::new(None), fetching: Default::default() }
    }
}

impl<T> Cached<T> {
    /// A value that was true at most `age` before this call. One caller renews it at half that
    /// age, so that under steady load the rest never wait.
    pub async fn get(
        &self,
        age: Duration,
        fetch: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<Arc<T>, ApiError> {
        let called = Instant::now();
        let kept = || self.kept.lock().expect("nothing panics over it");
        let within = |age| kept().clone().filter(|(asked, _)| *asked + age > called).map(|it| it.1);
        if let Some(value) = within(age / 2) {
            return Ok(value);
        }
        let _fetching = match (self.fetching.try_lock(), within(age)) {
            (Ok(guard), _) => guard,
            (Err(_), Some(value)) => return Ok(value),
            (Err(_), None) => self.fetching.lock().await,
        };
        if let Some(value) = within(age / 2) {
            return Ok(value);
        }
        let (asked, value) = (Instant::now(), Arc::new(fetch.await?));
        *kept() = Some((asked, Arc::clone(&value)));
        Ok(value)
    }
}
