//! Reads what a request carries, within limits, and only after its token has been checked.

use crate::api::{REQUEST_BYTES_MAX, Role, TokenInfo};
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::{App, in_time};
use axum::body::{Body, Bytes, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use futures_util::StreamExt;
use serde::de::DeserializeOwned;
use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The bytes of workers' requests that may be in memory at once, and as many of users'.
const POOL_BYTES: usize = 32 << 20;
/// A sender gets this long, and then more for each byte that it sends.
const HEAD_START: Duration = Duration::from_secs(10);
const EACH_BYTE: Duration = Duration::from_micros(10);

/// A body, and the room in memory that it takes.
pub(crate) struct Message {
    pub bytes: Vec<u8>,
    _room: Vec<OwnedSemaphorePermit>,
}

impl Message {
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T, ApiError> {
        // Tracking which field is being parsed is slow, so it is done only to word an error.
        let locate_error = |_| axum::Json::from_bytes(&self.bytes).map(|json| json.0);
        let parsed = serde_json::from_slice(&self.bytes).or_else(locate_error);
        parsed.map_err(|rejection| ApiError::malformed(rejection.body_text()))
    }
}

/// The memory for requests' bodies. A body reserves its declared size before any of it has come, so
/// workers have room of their own, and no one user can take all of the users'.
pub(crate) struct BodyRoom {
    workers: Arc<Semaphore>,
    users: Arc<Semaphore>,
    each_user: Mutex<HashMap<String, Arc<Semaphore>>>,
}

impl Default for BodyRoom {
    fn default() -> BodyRoom {
        let [workers, users] = [(); 2].map(|()| Arc::new(Semaphore::new(POOL_BYTES)));
        BodyRoom { workers, users, each_user: Mutex::default() }
    }
}

impl BodyRoom {
    async fn reserve(&self, sender: &TokenInfo, bytes: usize) -> Vec<OwnedSemaphorePermit> {
        let pools = if sender.role == Role::Worker {
            vec![Arc::clone(&self.workers)]
        } else {
            let mut each_user = self.each_user.lock().expect("nothing panics over it");
            let own = each_user.entry(sender.name.clone());
            let own = own.or_insert_with(|| Arc::new(Semaphore::new(REQUEST_BYTES_MAX)));
            vec![Arc::clone(own), Arc::clone(&self.users)]
        };
        let mut room = Vec::new();
        for pool in pools {
            room.push(pool.acquire_many_owned(bytes as u32).await.expect("it is never closed"));
        }
        room
    }
}

impl FromRequest<Arc<App>> for Message {
    type Rejection = ApiError;

    async fn from_request(request: Request, app: &Arc<App>) -> Result<Self, ApiError> {
        let size = declared_size(request.body(), REQUEST_BYTES_MAX)?;
        let sender: &TokenInfo = request.extensions().get().expect("its token has been checked");
        let room = in_time(async { Ok(app.body_room.reserve(sender, size).await) }).await?;
        let mut bytes = Vec::with_capacity(size);
        let keep = |chunk: Bytes| {
            bytes.extend_from_slice(&chunk);
            Ok(())
        };
        receive(request.into_body(), REQUEST_BYTES_MAX, keep).await?;
        Ok(Message { bytes, _room: room })
    }
}

/// The name, or the names, in a request's path.
pub(crate) struct Named<T>(pub T);

impl<T: DeserializeOwned + Send, S: Send + Sync> FromRequestParts<S> for Named<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|Path(name)| Named(name)).map_err(|it| ApiError::malformed(it.body_text()))
    }
}

fn too_large(limit: usize) -> ApiError {
    let why = format!("this request may carry at most {} MiB", limit >> 20);
    ApiError(StatusCode::PAYLOAD_TOO_LARGE, why)
}

/// A body that does not say is taken to be as large as it may be.
fn declared_size(body: &Body, limit: usize) -> Result<usize, ApiError> {
    let size = body.size_hint().upper().unwrap_or(limit as u64);
    if size <= limit as u64 { Ok(size as usize) } else { Err(too_large(limit)) }
}

/// Hands over a body chunk by chunk, unless it is too large or too slow.
pub(crate) async fn receive(
    body: Body,
    limit: usize,
    mut take: impl FnMut(Bytes) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    declared_size(&body, limit)?;
    let (start, mut chunks, mut size) = (Instant::now(), body.into_data_stream(), 0);
    let slow = |_| ApiError(StatusCode::REQUEST_TIMEOUT, "the request came too slowly".into());
    // Nothing is wrong with such a request, so its sender should try again.
    let cut_short = |error| {
        ApiError(StatusCode::REQUEST_TIMEOUT, format!("the request was cut short: {error}"))
    };
    loop {
        let deadline = (start + EACH_BYTE * size as u32).min(Instant::now()) + HEAD_START;
        let next = tokio::time::timeout_at(deadline.into(), chunks.next()).await.map_err(slow)?;
        let Some(chunk) = next.transpose().map_err(cut_short)? else { return Ok(()) };
        size += chunk.len();
        if size > limit {
            return Err(too_large(limit));
        }
        take(chunk)?;
    }
}
