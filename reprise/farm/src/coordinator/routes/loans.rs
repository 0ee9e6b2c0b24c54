//! The requests about loans of cores.

use super::{Answer, Shared};
use crate::api::{LoanRequest, ORDER_BYTES_MAX};
use crate::coordinator::api_error::ApiError;
use crate::coordinator::auth::{Anyone, bearer};
use crate::coordinator::body::{Message, receive};
use crate::coordinator::connections;
use axum::Json;
use axum::body::Bytes;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::CONNECTION;
use axum::response::IntoResponse;

pub(super) async fn open(State(app): Shared, Anyone(opener): Anyone, message: Message) -> Answer {
    Ok(Json(app.loans.open(&opener, message.parse()?)?).into_response())
}

/// The token is the loan's key.
pub(super) async fn relay(State(app): Shared, request: Request) -> Answer {
    let (parts, body) = request.into_parts();
    let Some(relay) = app.loans.find(bearer(&parts)?) else {
        // Another coordinator may have it, and a balancer chooses afresh for a new connection.
        let unknown = ApiError(StatusCode::SERVICE_UNAVAILABLE, "no such loan is open here".into());
        return Ok(([(CONNECTION, "close")], unknown).into_response());
    };
    connections::vouch_for(&relay.opener);
    let mut text = Vec::new();
    let keep = |chunk: Bytes| {
        text.extend_from_slice(&chunk);
        Ok(())
    };
    // JSON within a string may double in size.
    receive(body, 3 * ORDER_BYTES_MAX, keep).await?;
    let request: LoanRequest = serde_json::from_slice(&text).map_err(ApiError::malformed)?;
    Ok(Json(relay.serve(request).await).into_response())
}
