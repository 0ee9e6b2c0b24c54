//! Builds in and out. None is ever whole in memory.

use super::{Answer, Shared};
use crate::api::BUILD_BYTES_MAX;
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::Queue;
use crate::coordinator::auth::{Anyone, User};
use crate::coordinator::body::{Named, receive};
use crate::coordinator::build_cache::scratch_trouble;
use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::header::CONTENT_LENGTH;
use axum::response::IntoResponse;
use reprise_driver::runner::BuildId;
use std::io::Write;

type Id = Named<BuildId>;

pub(super) async fn size(State(app): Shared, _: User, Named(id): Id) -> Answer<Option<u64>> {
    app.ask(Queue::Write, move |db| db.build_size(&id)).await.map(Json)
}

pub(super) async fn upload(
    State(app): Shared,
    User(user): User,
    Named(id): Id,
    body: Body,
) -> Answer<()> {
    let mut file = tempfile::tempfile().map_err(scratch_trouble)?;
    let keep = |chunk: Bytes| Ok(file.write_all(&chunk).map_err(scratch_trouble)?);
    receive(body, BUILD_BYTES_MAX, keep).await?;
    let (build, owner) = (id.to_string(), user.name.clone());
    app.ask(Queue::Bulk, move |db| db.store_build(&owner, &id, file)).await?;
    tracing::info!(build, by = user.name, "build uploaded");
    Ok(Json(()))
}

pub(super) async fn download(
    State(app): Shared,
    Anyone(_token): Anyone,
    Named(id): Id,
) -> Result<impl IntoResponse, ApiError> {
    let copy = app.build(id).await?;
    Ok(([(CONTENT_LENGTH, copy.bytes)], copy.into_body()))
}
