//! A corpus in and out, for users who also keep it in a directory.

use super::{Answer, Shared};
use crate::api::CorpusPart;
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::Queue;
use crate::coordinator::auth::User;
use crate::coordinator::body::{Message, Named};
use axum::Json;
use axum::extract::State;
use std::sync::Arc;

pub(super) async fn upload(State(app): Shared, _: User, message: Message) -> Answer<()> {
    let (part, corpora): (CorpusPart, _) = (message.parse()?, Arc::clone(&app.corpora));
    part.check().map_err(ApiError::malformed)?;
    app.ask(Queue::Bulk, move |_| corpora.upload(part)).await.map(Json)
}

pub(super) async fn download(
    State(app): Shared,
    _: User,
    Named(name): Named<String>,
) -> Answer<CorpusPart> {
    let (part, corpora) = (CorpusPart::new(name), Arc::clone(&app.corpora));
    part.check().map_err(ApiError::malformed)?;
    app.ask(Queue::Bulk, move |_| corpora.download(&part.name)).await.map(Json)
}
