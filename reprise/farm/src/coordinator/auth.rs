//! Who is asking. A handler states the rights that it needs by the type of its argument.

use crate::api::{Role, TokenInfo};
use crate::coordinator::app::{App, Lane, in_time};
use crate::coordinator::refusal::Refusal;
use crate::database::{Record, Tokens};
use axum::extract::FromRequestParts;
use axum::http::StatusCode;
use axum::http::header::AUTHORIZATION;
use axum::http::request::Parts;
use std::sync::Arc;
use std::time::Duration;

/// How long a revoked token may still work.
const TRUST: Duration = Duration::from_secs(2);

impl App {
    /// The token with this fingerprint, if it has one of these roles.
    pub async fn authorise(&self, fingerprint: &str, roles: &[Role]) -> Result<TokenInfo, Refusal> {
        // One that is not known may have been made just now, through another coordinator.
        for age in [TRUST, Duration::ZERO] {
            let fetch = self.ask(Lane::Read, Record::tokens_by_secret);
            match in_time(self.tokens.get(age, fetch)).await?.find(fingerprint) {
                Some(token) if roles.contains(&token.role) => return Ok(token.clone()),
                Some(TokenInfo { role, .. }) => {
                    let why = format!("this needs a token for the role {}, not {role}", roles[0]);
                    return Err(Refusal(StatusCode::FORBIDDEN, why));
                }
                None => {}
            }
        }
        let why = "the token is unknown or revoked; set REPRISE_TOKEN to one of this farm's";
        Err(Refusal(StatusCode::UNAUTHORIZED, why.into()))
    }
}

fn bearer(parts: &Parts) -> Result<&str, Refusal> {
    let header = parts.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    header.and_then(|it| it.strip_prefix("Bearer ")).ok_or_else(|| {
        let why = "this needs a token; set REPRISE_TOKEN, or send `Authorization: Bearer TOKEN`";
        Refusal(StatusCode::UNAUTHORIZED, why.into())
    })
}

macro_rules! askers {
    ($($name:ident: $roles:expr;)*) => {$(
        pub(crate) struct $name(pub TokenInfo);

        impl FromRequestParts<Arc<App>> for $name {
            type Rejection = Refusal;

            async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Self, Refusal> {
                app.authorise(&Tokens::fingerprint(bearer(parts)?), &$roles).await.map($name)
            }
        }
    )*};
}

askers! {
    User: [Role::User, Role::Admin];
    Worker: [Role::Worker];
    Admin: [Role::Admin];
    Anyone: [Role::User, Role::Admin, Role::Worker];
}
