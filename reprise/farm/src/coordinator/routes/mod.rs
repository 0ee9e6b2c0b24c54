//! Every request that a coordinator answers. `crate::api` describes those under `/v1`.

mod builds;
mod campaigns;
mod corpora;
mod health;
mod pages;
mod sign_in;
mod tokens;

use crate::api::ExchangeReply;
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::App;
use crate::coordinator::auth::{User, Worker};
use crate::coordinator::body::Message;
use crate::coordinator::metrics;
use axum::extract::State;
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Json, Router};
use std::sync::Arc;

type Shared = State<Arc<App>>;
type Answer<T> = Result<Json<T>, ApiError>;

pub(crate) fn router(app: Arc<App>) -> Router {
    Router::new()
        .route("/healthz", get(health::alive))
        .route("/readyz", get(health::ready))
        .route("/metrics", get(metrics::scrape))
        .route("/v1/builds/{id}", get(builds::download).put(builds::upload))
        .route("/v1/builds/{id}/size", get(builds::size))
        .route("/v1/campaigns", get(campaigns::list).post(campaigns::submit))
        .route("/v1/campaigns/{id}", get(campaigns::status))
        .route("/v1/campaigns/{id}/audit", get(campaigns::audit))
        .route("/v1/campaigns/{id}/cancel", post(campaigns::cancel))
        .route("/v1/campaigns/{id}/export", get(campaigns::export))
        .route("/v1/campaigns/{id}/failing", get(campaigns::failing))
        .route("/v1/campaigns/{id}/results", get(campaigns::results))
        .route("/v1/corpora", post(corpora::upload))
        .route("/v1/corpora/{name}", get(corpora::download))
        .route("/v1/exchange", post(exchange))
        .route("/v1/overview", get(overview))
        .route("/v1/tokens", get(tokens::list).post(tokens::create))
        .route("/v1/tokens/{id}/revoke", post(tokens::revoke))
        .merge(pages::router())
        .fallback(async || no_such_request(StatusCode::NOT_FOUND))
        .method_not_allowed_fallback(async || no_such_request(StatusCode::METHOD_NOT_ALLOWED))
        .layer(from_fn_with_state(Arc::clone(&app), metrics::count))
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
    Worker(token): Worker,
    message: Message,
) -> Answer<ExchangeReply> {
    let (mut reply, offered) = app.batcher.exchange(token.id, message).await?;
    reply.assignments.iter_mut().for_each(|assignment| app.corpora.supply(assignment));
    offered.into_iter().for_each(|part| app.corpora.take(part));
    Ok(Json(reply))
}

async fn overview(State(app): Shared, _: User) -> Result<Response, ApiError> {
    Ok(Json(&*app.overview().await?).into_response())
}
