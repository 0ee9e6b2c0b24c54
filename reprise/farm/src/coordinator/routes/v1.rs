//! The handlers of users' requests under `/v1`: builds, campaigns, corpora and tokens.
//!
//! Builds are streamed through temporary files, so none is ever whole in memory.

use super::campaign_name::OfCampaign;
use super::{Answer, Shared};
use crate::api::{BUILD_BYTES_MAX, CorpusPart, FarmId, NewToken, Submission};
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::Queue;
use crate::coordinator::auth::{Admin, Anyone, User};
use crate::coordinator::body::{Message, Named, receive};
use crate::coordinator::build_cache::scratch_trouble;
use crate::database::Database;
use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::State;
use axum::http::header::CONTENT_LENGTH;
use axum::response::IntoResponse;
use reprise_driver::runner::BuildId;
use reprise_plan::Seed;
use std::io::Write;
use std::sync::Arc;

pub(super) async fn build_size(
    State(app): Shared,
    User(user): User,
    Named(id): Named<BuildId>,
) -> Answer {
    app.answer(&user.name, Queue::Write, move |db| db.build_size(&id).map(Json)).await
}

pub(super) async fn upload_build(
    State(app): Shared,
    User(user): User,
    Named(id): Named<BuildId>,
    body: Body,
) -> Answer {
    let mut file = tempfile::tempfile().map_err(scratch_trouble)?;
    let keep = |chunk: Bytes| Ok(file.write_all(&chunk).map_err(scratch_trouble)?);
    receive(body, BUILD_BYTES_MAX, keep).await?;
    let (build, owner) = (id.to_string(), user.name.clone());
    let store = move |db: &Database| db.store_build(&owner, &id, file).map(Json);
    let stored = app.answer(&user.name, Queue::Bulk, store).await?;
    tracing::info!(build, by = user.name, "build uploaded");
    Ok(stored)
}

pub(super) async fn download_build(
    State(app): Shared,
    Anyone(_token): Anyone,
    Named(id): Named<BuildId>,
) -> Result<impl IntoResponse, ApiError> {
    let copy = app.build(id).await?;
    Ok(([(CONTENT_LENGTH, copy.bytes)], copy.into_body()))
}

pub(super) async fn submit(State(app): Shared, User(user): User, message: Message) -> Answer {
    let submission: Submission = message.parse()?;
    app.answer(&user.name.clone(), Queue::Write, move |db| {
        db.submit(&user.name, &submission).map(Json)
    })
    .await
}

pub(super) async fn cancel(
    State(app): Shared,
    User(user): User,
    OfCampaign(id): OfCampaign<FarmId>,
) -> Answer {
    app.answer(&user.name.clone(), Queue::Write, move |db| db.cancel(&user, id).map(Json)).await
}

pub(super) async fn upload_lines(
    State(app): Shared,
    User(user): User,
    OfCampaign(id): OfCampaign<FarmId>,
    message: Message,
) -> Answer {
    let lines = message.parse()?;
    app.answer(&user.name.clone(), Queue::Write, move |db| {
        db.store_lines(&user, id, &lines).map(Json)
    })
    .await
}

pub(super) async fn list_campaigns(State(app): Shared, User(user): User) -> Answer {
    app.answer(&user.name, Queue::Read, |db| db.campaigns().map(Json)).await
}

pub(super) async fn status(
    State(app): Shared,
    User(user): User,
    OfCampaign(id): OfCampaign<FarmId>,
) -> Answer {
    app.answer(&user.name, Queue::Read, move |db| db.status(id).map(Json)).await
}

pub(super) async fn results(
    State(app): Shared,
    User(user): User,
    OfCampaign(id): OfCampaign<FarmId>,
) -> Answer {
    app.answer_from_findings(&user.name, (id, Queue::Findings), move |db| db.results(id).map(Json))
        .await
}

pub(super) async fn export(
    State(app): Shared,
    User(user): User,
    OfCampaign(id): OfCampaign<FarmId>,
) -> Answer {
    app.answer_from_findings(&user.name, (id, Queue::Bulk), move |db| db.export(id).map(Json)).await
}

pub(super) async fn plans(
    State(app): Shared,
    User(user): User,
    OfCampaign((id, from)): OfCampaign<(FarmId, u64)>,
) -> Answer {
    let bytes = move |db: &Database| db.plans_bytes(id, Seed(from));
    let queue = app.queue_by_size(&user.name, Queue::Bulk, bytes).await?;
    app.answer(&user.name, queue, move |db| db.plans(id, Seed(from)).map(Json)).await
}

pub(super) async fn failing(
    State(app): Shared,
    User(user): User,
    OfCampaign(id): OfCampaign<FarmId>,
) -> Answer {
    app.answer(&user.name, Queue::Bulk, move |db| db.failing_seeds(id).map(Json)).await
}

pub(super) async fn audit(
    State(app): Shared,
    User(user): User,
    OfCampaign(id): OfCampaign<FarmId>,
) -> Answer {
    app.answer(&user.name, Queue::Bulk, move |db| db.audit(id).map(Json)).await
}

pub(super) async fn upload_corpus(
    State(app): Shared,
    User(user): User,
    message: Message,
) -> Answer {
    let (part, corpora): (CorpusPart, _) = (message.parse()?, Arc::clone(&app.corpora));
    part.check().map_err(ApiError::malformed)?;
    app.answer(&user.name, Queue::Bulk, move |_| corpora.upload(part).map(Json)).await
}

pub(super) async fn download_corpus(
    State(app): Shared,
    User(user): User,
    Named(name): Named<String>,
) -> Answer {
    let (part, corpora) = (CorpusPart::new(name), Arc::clone(&app.corpora));
    part.check().map_err(ApiError::malformed)?;
    app.answer(&user.name, Queue::Bulk, move |_| corpora.download(&part.name).map(Json)).await
}

pub(super) async fn create_token(
    State(app): Shared,
    Admin(admin): Admin,
    message: Message,
) -> Answer {
    let token: NewToken = message.parse()?;
    let made = app.ask(Queue::Write, move |db| db.create_token(&token)).await?;
    tracing::info!(by = admin.name, token = made.id, name = made.name, role = %made.role, "token made");
    Ok(Json(made).into_response())
}

pub(super) async fn list_tokens(State(app): Shared, Admin(admin): Admin) -> Answer {
    app.answer(&admin.name, Queue::Read, |db| db.tokens().map(Json)).await
}

pub(super) async fn revoke_token(
    State(app): Shared,
    Admin(admin): Admin,
    Named(id): Named<u32>,
) -> Answer {
    app.ask(Queue::Write, move |db| db.revoke_token(id)).await?;
    tracing::info!(by = admin.name, token = id, "token revoked");
    Ok(Json(()).into_response())
}
