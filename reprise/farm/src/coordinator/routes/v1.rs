//! The handlers of users' requests under `/v1`: builds, campaigns, corpora and tokens.

use super::campaign_name::OfCampaign;
use super::{Answer, Shared};
use crate::api::{ChunkHash, CorpusPart, FarmId, NewToken, Submission};
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::Queue;
use crate::coordinator::auth::{Admin, Anyone, User, Worker};
use crate::coordinator::body::{Message, Named};
use crate::coordinator::chunk_cache::Name;
use crate::database::Database;
use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use reprise_driver::runner::BuildId;
use reprise_plan::Seed;
use std::convert::Infallible;
use std::sync::Arc;

pub(super) async fn build_size(
    State(app): Shared,
    User(user): User,
    Named(id): Named<BuildId>,
) -> Answer {
    app.answer(&user.name, Queue::Write, move |db| db.build_size(&id).map(Json)).await
}

pub(super) async fn offer_build(
    State(app): Shared,
    User(user): User,
    Named(id): Named<BuildId>,
    message: Message,
) -> Answer {
    let hashes: Vec<ChunkHash> = message.parse()?;
    drop(message);
    app.answer(&user.name.clone(), Queue::Upload, move |db| {
        let lacking = db.offer_build(&user.name, &id, &hashes)?;
        if lacking.is_empty() {
            tracing::info!(build = %id, by = user.name, "build uploaded");
        }
        Ok(Json(lacking))
    })
    .await
}

pub(super) async fn chunks_of(
    State(app): Shared,
    Anyone(_token): Anyone,
    Named(id): Named<BuildId>,
) -> Answer {
    Ok(([(CONTENT_TYPE, "application/json")], app.cached(Name::List(id)).await?).into_response())
}

pub(super) async fn upload_chunks(
    State(app): Shared,
    User(user): User,
    message: Message,
) -> Answer {
    app.answer(&user.name.clone(), Queue::Upload, move |db| {
        let message = message;
        db.take_chunks(&user.name, &message.bytes).map(Json)
    })
    .await
}

pub(super) async fn offer_missing_build(
    State(app): Shared,
    Worker(worker): Worker,
    Named(id): Named<BuildId>,
    message: Message,
) -> Answer {
    let hashes: Vec<ChunkHash> = message.parse()?;
    drop(message);
    app.answer(&worker.name, Queue::Upload, move |db| {
        db.offer_build(&db.owner_of_failing(&id)?, &id, &hashes).map(Json)
    })
    .await
}

/// Until the build is whole, its chunks count against the workers' own quota.
pub(super) async fn upload_missing_chunks(
    State(app): Shared,
    Worker(worker): Worker,
    Named(id): Named<BuildId>,
    message: Message,
) -> Answer {
    app.answer(&worker.name.clone(), Queue::Upload, move |db| {
        let message = message;
        db.owner_of_failing(&id)?;
        db.take_chunks(&worker.name, &message.bytes).map(Json)
    })
    .await
}

pub(super) async fn download_chunk(
    State(app): Shared,
    Anyone(_token): Anyone,
    Named(hash): Named<ChunkHash>,
) -> Answer {
    Ok(app.cached(Name::Chunk(hash)).await?.into_response())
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

pub(super) async fn add_comparison(
    State(app): Shared,
    User(user): User,
    OfCampaign(id): OfCampaign<FarmId>,
    message: Message,
) -> Answer {
    let compared = message.parse()?;
    app.answer(&user.name.clone(), Queue::Write, move |db| {
        db.add_comparison(&user, id, &compared).map(Json)
    })
    .await
}

pub(super) async fn own_latest_campaign(State(app): Shared, User(user): User) -> Answer {
    app.answer(&user.name.clone(), Queue::Read, move |db| {
        db.latest_campaign_of(&user.name).map(Json)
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
    Anyone(reader): Anyone,
    OfCampaign(id): OfCampaign<FarmId>,
) -> Answer {
    app.answer_from_findings(&reader.name.clone(), (id, Queue::Bulk), move |db| {
        db.admit_reader(&reader, id)?;
        db.export(id).map(Json)
    })
    .await
}

pub(super) async fn dossier(
    State(app): Shared,
    Anyone(reader): Anyone,
    OfCampaign(id): OfCampaign<FarmId>,
) -> Answer {
    app.answer(&reader.name.clone(), Queue::Findings, move |db| {
        db.admit_reader(&reader, id)?;
        db.dossier(id).map(Json)
    })
    .await
}

pub(super) async fn lines(
    State(app): Shared,
    User(user): User,
    OfCampaign(id): OfCampaign<FarmId>,
) -> Answer {
    app.answer(&user.name, Queue::Findings, move |db| db.lines(id).map(Json)).await
}

pub(super) async fn plans(
    State(app): Shared,
    Anyone(reader): Anyone,
    OfCampaign((id, from)): OfCampaign<(FarmId, u64)>,
) -> Answer {
    let bytes = move |db: &Database| db.plans_bytes(id, Seed(from));
    let queue = app.queue_by_size(&reader.name, Queue::Bulk, bytes).await?;
    app.answer(&reader.name.clone(), queue, move |db| {
        db.admit_reader(&reader, id)?;
        db.plans(id, Seed(from)).map(Json)
    })
    .await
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

/// All workers share one copy of the answer, so it is streamed, and does not count as unread.
pub(super) async fn packed_corpus(
    State(app): Shared,
    _: Worker,
    Named(name): Named<String>,
) -> Answer {
    let (part, corpora) = (CorpusPart::new(name), Arc::clone(&app.corpora));
    part.check().map_err(ApiError::malformed)?;
    let packed = match corpora.packed(&part.name) {
        Some(packed) => packed,
        None => app.ask(Queue::Large, move |_| corpora.pack(&part.name)).await?,
    };
    Ok(Body::from_stream(futures_util::stream::iter([Ok::<_, Infallible>(packed)])).into_response())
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
