//! An answer from the database that many requests can share.

use crate::refusal::Refusal;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

/// A value, and when it was asked for. However many want a newer one, it is fetched once.
pub(crate) struct Recent<T>(Mutex<Option<(Instant, Arc<T>)>>);

impl<T> Default for Recent<T> {
    fn default() -> Recent<T> {
        Recent(Mutex::new(None))
    }
}

impl<T> Recent<T> {
    /// A value that was true at most `age` before this call.
    pub async fn get(
        &self,
        age: Duration,
        fetch: impl Future<Output = Result<T, Refusal>>,
    ) -> Result<Arc<T>, Refusal> {
        let called = Instant::now();
        let mut kept = self.0.lock().await;
        if let Some((_, value)) = kept.as_ref().filter(|(asked, _)| *asked + age > called) {
            return Ok(Arc::clone(value));
        }
        let (asked, value) = (Instant::now(), Arc::new(fetch.await?));
        *kept = Some((asked, Arc::clone(&value)));
        Ok(value)
    }
}
