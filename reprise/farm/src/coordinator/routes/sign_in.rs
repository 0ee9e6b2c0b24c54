//! Signing in to the dashboard.
//!
//! The cookie holds a token's fingerprint, which opens pages but nothing under `/v1`. Browsers send
//! a cookie to every port of a host, so it must not be the token itself.

use super::Shared;
use super::pages::{ErrorPage, page};
use crate::api::Role;
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::App;
use crate::coordinator::body::receive;
use crate::dashboard;
use crate::database::Tokens;
use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, State};
use axum::http::header::{COOKIE, ORIGIN, SET_COOKIE};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode, Uri};
use axum::response::{IntoResponse, Redirect, Response};
use cookie::{Cookie, CookieBuilder, SameSite};
use std::sync::Arc;

const NAME: &str = "reprise_reader";
const ROLES: [Role; 2] = [Role::User, Role::Admin];
const FORM_BYTES_MAX: usize = 1024;

/// The name of someone who has signed in. Anyone else is shown the form.
pub(super) struct Reader(pub String);

impl FromRequestParts<Arc<App>> for Reader {
    type Rejection = Response;

    async fn from_request_parts(parts: &mut Parts, app: &Arc<App>) -> Result<Reader, Response> {
        let header = parts.headers.get(COOKIE).and_then(|value| value.to_str().ok());
        let mut cookies = Cookie::split_parse(header.unwrap_or_default()).flatten();
        let Some(cookie) = cookies.find(|cookie| cookie.name() == NAME) else {
            return Err(page(StatusCode::UNAUTHORIZED, dashboard::sign_in(None)));
        };
        let token = app.authorise(cookie.value(), &ROLES).await.map_err(reject)?;
        parts.extensions.insert(token.clone());
        Ok(Reader(token.name))
    }
}

/// Takes the form, at the address of whichever page showed it, and goes on to that page.
pub(super) async fn sign_in(
    State(app): Shared,
    uri: Uri,
    headers: HeaderMap,
    body: Body,
) -> Result<Response, Response> {
    let mut form = Vec::new();
    let keep = |chunk: Bytes| {
        form.extend_from_slice(&chunk);
        Ok(())
    };
    receive(body, FORM_BYTES_MAX, keep).await.map_err(reject)?;
    let token = form_urlencoded::parse(&form).find(|(field, _)| field == "token");
    let fingerprint = Tokens::fingerprint(token.unwrap_or_default().1.trim());
    app.authorise(&fingerprint, &ROLES).await.map_err(reject)?;
    // The browser knows whether it used TLS, even if a proxy ended that.
    let secure = headers.get(ORIGIN).is_some_and(|origin| origin.as_bytes().starts_with(b"https:"));
    let cookie = cookie(fingerprint).secure(secure).max_age(cookie::time::Duration::days(30));
    Ok((
        [(SET_COOKIE, cookie.to_string())],
        Redirect::to(uri.path_and_query().map_or("/", |it| it.as_str())),
    )
        .into_response())
}

pub(super) async fn sign_out() -> impl IntoResponse {
    ([(SET_COOKIE, cookie(String::new()).removal().to_string())], Redirect::to("/"))
}

fn cookie(value: String) -> CookieBuilder<'static> {
    Cookie::build((NAME, value)).path("/").http_only(true).same_site(SameSite::Lax)
}

fn reject(api_error: ApiError) -> Response {
    let message = match api_error.0 {
        StatusCode::UNAUTHORIZED => "That token is unknown here, or has been revoked.",
        StatusCode::FORBIDDEN => "That is a worker's token. The dashboard needs a user's.",
        StatusCode::PAYLOAD_TOO_LARGE => "That is too long to be a token.",
        _ => return ErrorPage::from(api_error).into_response(),
    };
    page(api_error.0, dashboard::sign_in(Some(message)))
}
