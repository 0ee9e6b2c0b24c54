//! Authorisation. A handler states the role that it needs by the type of an argument, such as
//! [`Admin`].

use crate::api::{AUTHOR_HEADER, Role, TokenInfo, Version, check_name};
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::{App, Queue, in_time};
use crate::coordinator::connections;
use crate::database::{Database, Tokens};
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::header::{AUTHORIZATION, USER_AGENT};
use axum::http::request::Parts;
use std::sync::Arc;
use std::time::Duration;

/// How long a revoked token may still work.
const TOKEN_CACHE_AGE: Duration = Duration::from_secs(2);

impl App {
    /// The token with this fingerprint, if it has one of these roles.
    pub async fn authorise(
        &self,
        fingerprint: &str,
        roles: &[Role],
    ) -> Result<TokenInfo, ApiError> {
        // One that is not known may have been made just now, through another coordinator.
        for age in [TOKEN_CACHE_AGE, Duration::ZERO] {
            let fetch = self.ask(Queue::Read, Database::tokens_by_hash);
            match in_time(self.tokens.get(age, fetch)).await?.find(fingerprint) {
                Some(token) if roles.contains(&token.role) => {
                    connections::vouch_for(&token.name);
                    return Ok(token.clone());
                }
                Some(TokenInfo { role, .. }) => {
                    let why = format!("this needs a token for the role {}, not {role}", roles[0]);
                    return Err(ApiError(StatusCode::FORBIDDEN, why));
                }
                None => {}
            }
        }
        let why = "the token is unknown or revoked; set REPRISE_TOKEN to one of this farm's";
        Err(ApiError(StatusCode::UNAUTHORIZED, why.into()))
    }
}

/// This status makes a worker of any version stop, with its spool kept for the next.
fn check_version(parts: &Parts) -> Result<(), ApiError> {
    let agent = parts.headers.get(USER_AGENT).and_then(|value| value.to_str().ok());
    Version::check(agent.unwrap_or_default(), parts.method.as_str(), parts.uri.path())
        .map_err(|why| ApiError(StatusCode::FORBIDDEN, why))
}

pub(crate) fn bearer(parts: &Parts) -> Result<&str, ApiError> {
    let header = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    header.and_then(|it| it.strip_prefix("Bearer ")).ok_or_else(|| {
        let why = "this needs a token; set REPRISE_TOKEN, or send `Authorization: Bearer TOKEN`";
        ApiError(StatusCode::UNAUTHORIZED, why.into())
    })
}

/// A CI job's token takes the name of the author that its request names. So that user's share, quota and
/// earlier findings count, and not those of everyone who has opened a pull request.
fn with_author(token: TokenInfo, parts: &Parts) -> Result<TokenInfo, ApiError> {
    let Some(header) = parts.headers.get(AUTHOR_HEADER) else { return Ok(token) };
    if token.role != Role::Ci {
        let why = format!("naming an author needs a token for the role ci, not {}", token.role);
        return Err(ApiError(StatusCode::FORBIDDEN, why));
    }
    let (name, _) = form_urlencoded::parse(header.as_bytes()).next().unwrap_or_default();
    check_name("author", &name).map_err(ApiError::malformed)?;
    Ok(TokenInfo { name: name.into(), ..token })
}

macro_rules! role_extractors {
    ($($name:ident: $roles:expr;)*) => {$(
        pub(crate) struct $name(#[allow(dead_code, reason = "a route may need only the role")] pub TokenInfo);

        impl FromRequestParts<Arc<App>> for $name {
            type Rejection = ApiError;

            async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self, ApiError> {
                check_version(parts)?;
                let token = app.authorise(&Tokens::fingerprint(bearer(parts)?), &$roles).await?;
                let token = with_author(token, parts)?;
                parts.extensions.insert(token.clone());
                Ok($name(token))
            }
        }
    )*};
}

role_extractors! {
    User: [Role::User, Role::Ci, Role::Admin];
    Worker: [Role::Worker];
    Admin: [Role::Admin];
    Anyone: [Role::User, Role::Ci, Role::Admin, Role::Worker];
}
