//! The name of a campaign in a request's path.

use crate::api::{FarmId, TokenInfo};
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::{App, Queue};
use crate::coordinator::body::Named;
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::request::Parts;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::sync::Arc;

/// The names in a path whose `{id}` is a campaign's. A whole name is refused if a restore has given
/// its number to another campaign. Put this after the argument that checks the caller's token.
pub(super) struct OfCampaign<T>(pub T);

#[derive(Deserialize)]
struct Name {
    id: String,
}

impl<T: DeserializeOwned + Send> FromRequestParts<Arc<App>> for OfCampaign<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self, ApiError> {
        let Named(names) = Named::from_request_parts(parts, app).await?;
        let Named(Name { id: name }) = Named::from_request_parts(parts, app).await?;
        if let Some(id) = FarmId::of_whole_name(&name) {
            let user = parts.extensions.get::<TokenInfo>().map_or("", |token| &token.name);
            let status = app.ask_in_turn(user, Queue::Read, move |db| db.status(id)).await?;
            status.check_name(&name).map_err(|why| ApiError(StatusCode::GONE, why))?;
        }
        Ok(OfCampaign(names))
    }
}
