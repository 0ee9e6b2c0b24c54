//! Every request that a coordinator answers. `crate::api` describes those under `/v1`.

mod campaign_name;
mod loans;
mod pages;
mod sign_in;
mod tracked;
mod v1;

use crate::api::ExchangeReply;
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::App;
use crate::coordinator::auth::{User, Worker};
use crate::coordinator::body::Message;
use crate::coordinator::{connections, metrics};
use crate::database::Error;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::{from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use std::sync::Arc;
use std::time::{Duration, Instant};

type Shared = State<Arc<App>>;
type Answer = Result<Response, ApiError>;

pub(crate) fn router(app: Arc<App>) -> Router {
    Router::new()
        .route("/healthz", get(alive))
        .route("/readyz", get(ready))
        .route("/metrics", get(metrics::scrape))
        .route("/v1/builds/{id}", get(v1::chunks_of).put(v1::offer_build))
        .route("/v1/builds/{id}/size", get(v1::build_size))
        .route("/v1/campaigns", get(v1::list_campaigns).post(v1::submit))
        .route("/v1/campaigns/{id}", get(v1::status))
        .route("/v1/campaigns/{id}/audit", get(v1::audit))
        .route("/v1/campaigns/{id}/cancel", post(v1::cancel))
        .route("/v1/campaigns/{id}/compared", post(v1::add_comparison))
        .route("/v1/campaigns/{id}/dossier", get(v1::dossier))
        .route("/v1/campaigns/{id}/export", get(v1::export))
        .route("/v1/campaigns/{id}/failing", get(v1::failing))
        .route("/v1/campaigns/{id}/lines", get(v1::lines).post(v1::upload_lines))
        .route("/v1/campaigns/{id}/plans/{from}", get(v1::plans))
        .route("/v1/campaigns/{id}/results", get(v1::results))
        .route("/v1/own-latest-campaign", get(v1::own_latest_campaign))
        .route("/v1/chunks", post(v1::upload_chunks))
        .route("/v1/chunks/{hash}", get(v1::download_chunk))
        .route("/v1/commits/{id}", get(tracked::release))
        .route("/v1/planted", post(tracked::set_planted))
        .route("/v1/commits/{id}/builds", get(tracked::builds_of_commit).post(tracked::add_base))
        .route("/v1/corpora", post(v1::upload_corpus))
        .route("/v1/corpora/{name}", get(v1::download_corpus))
        .route("/v1/corpora/{name}/packed", get(v1::packed_corpus))
        .route("/v1/exchange", post(exchange))
        .route("/v1/findings", get(tracked::findings))
        .route("/v1/findings/{id}", post(tracked::change_finding))
        .route("/v1/findings/{id}/campaigns", get(tracked::campaigns_of))
        .route("/v1/findings/{id}/occurrences", get(tracked::occurrences_of))
        .route("/v1/unfollow", post(tracked::unfollow))
        .route("/v1/loan", post(loans::relay))
        .route("/v1/loans", post(loans::open))
        .route("/v1/missing-builds/{id}", put(v1::offer_missing_build))
        .route("/v1/missing-builds/{id}/chunks", post(v1::upload_missing_chunks))
        .route("/v1/overview", get(overview))
        .route("/v1/tokens", get(v1::list_tokens).post(v1::create_token))
        .route("/v1/tokens/{id}/revoke", post(v1::revoke_token))
        .merge(pages::router())
        .fallback(async || no_such_request(StatusCode::NOT_FOUND))
        .method_not_allowed_fallback(async || no_such_request(StatusCode::METHOD_NOT_ALLOWED))
        .layer(from_fn_with_state(Arc::clone(&app), metrics::count))
        .layer(map_response(connections::count_answer))
        .with_state(app)
}

fn no_such_request(status: StatusCode) -> ApiError {
    ApiError(
        status,
        "there is no such request; this coordinator speaks version 1, under /v1".into(),
    )
}

async fn exchange(
    State(app): Shared,
    Worker(_): Worker,
    message: Message,
) -> Result<Json<ExchangeReply>, ApiError> {
    app.batcher.exchange(message).await.map(Json)
}

async fn overview(State(app): Shared, _: User) -> Answer {
    Ok(Json(&*app.overview().await?).into_response())
}

/// Sweeps write to the database each second.
const SWEEP_AGE_MAX: Duration = Duration::from_secs(5);
const SWEEP_TIMEOUT: Duration = Duration::from_secs(20);

/// The liveness check. It ignores the database, which restarting a coordinator would not repair.
async fn alive() -> &'static str {
    "alive\n"
}

/// The readiness check: whether this coordinator can write to the database. It waits for the next
/// sweep, which writes, so that no number of checks adds to the database's work.
async fn ready(State(app): Shared) -> Result<&'static str, ApiError> {
    let age = || app.swept.lock().expect("nothing panics over it").elapsed();
    let stale = || Error::Unavailable(format!("no write for {} s", age().as_secs()));
    if age() >= SWEEP_AGE_MAX {
        return Err(stale().into());
    }
    let (asked, mut sweeps) = (Instant::now(), app.last_sweep.subscribe());
    let next = tokio::time::timeout(SWEEP_TIMEOUT, sweeps.wait_for(|(began, _)| *began >= asked));
    next.await.map_err(|_| stale())?.expect("the sender lives").1.clone()?;
    Ok("ready\n")
}
