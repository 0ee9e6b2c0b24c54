//! The dashboard. `crate::dashboard` draws it.

use super::Shared;
use super::campaign_name::OfCampaign;
use super::sign_in::{Reader, sign_in, sign_out};
use crate::api::{FarmId, Filter, FindingView};
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::{App, Queue};
use crate::coordinator::body::Named;
use crate::dashboard;
use crate::database::{Database, Error};
use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use std::sync::Arc;

type Page = Result<Response, ErrorPage>;

pub(super) fn router() -> Router<Arc<App>> {
    let file = |kind, text| get(async move || ([(header::CONTENT_TYPE, kind)], text));
    Router::new()
        .route("/", get(overview).post(sign_in))
        .route("/findings", get(finding_list).post(sign_in))
        .route("/trends", get(trends).post(sign_in))
        .route("/campaigns", get(campaign_list).post(sign_in))
        .route("/campaigns/{id}", get(campaign).post(sign_in))
        .route("/campaigns/{id}/findings/{finding}", get(finding).post(sign_in))
        .route("/campaigns/{id}/findings/{finding}/diagram", get(diagram).post(sign_in))
        .route("/commits/{id}", get(release).post(sign_in))
        .route("/dashboard.css", file("text/css; charset=utf-8", dashboard::STYLE))
        .route("/icon.svg", file("image/svg+xml", dashboard::ICON))
        .route("/sign-out", post(sign_out))
}

async fn overview(State(app): Shared, Reader(reader): Reader) -> Page {
    Ok(page(StatusCode::OK, dashboard::overview(&reader, &*app.overview().await?)))
}

async fn finding_list(State(app): Shared, Reader(reader): Reader, uri: Uri) -> Page {
    filtered(&app, reader, &uri, |db, reader, it| {
        Ok(dashboard::finding_list(reader, it, &db.findings(it)?))
    })
    .await
}

async fn campaign_list(State(app): Shared, Reader(reader): Reader, uri: Uri) -> Page {
    filtered(&app, reader, &uri, |db, reader, it| {
        Ok(dashboard::campaign_list(reader, it, &db.history(it)?))
    })
    .await
}

async fn trends(State(app): Shared, Reader(reader): Reader, uri: Uri) -> Page {
    let is_asked = |days: &u16| {
        uri.query().is_some_and(|it| it.split('&').any(|it| it == format!("days={days}")))
    };
    let days = dashboard::TREND_DAYS.into_iter().find(is_asked).unwrap_or(dashboard::TREND_DAYS[0]);
    filtered(&app, reader, &uri, move |db, reader, it| {
        Ok(dashboard::trends(reader, it, &db.trends(it, days)?))
    })
    .await
}

async fn release(
    State(app): Shared,
    Reader(reader): Reader,
    uri: Uri,
    commit: Result<Named<String>, ApiError>,
) -> Page {
    let Named(commit) = commit?;
    filtered(&app, reader, &uri, move |db, reader, _| {
        Ok(dashboard::release(reader, &db.release(&commit)?))
    })
    .await
}

async fn filtered(
    app: &App,
    reader: String,
    uri: &Uri,
    draw: impl FnOnce(&Database, &str, &Filter) -> Result<String, Error> + Send + 'static,
) -> Page {
    let (filter, user) = (super::tracked::filter(uri), reader.clone());
    let draw = move |db: &Database| Ok(page(StatusCode::OK, draw(db, &reader, &filter)?));
    Ok(app.answer(&user, Queue::Findings, draw).await?)
}

async fn campaign(
    State(app): Shared,
    Reader(reader): Reader,
    name: Result<OfCampaign<FarmId>, ApiError>,
) -> Page {
    let OfCampaign(id) = name?;
    let draw = app.answer_from_findings(&reader, (id, Queue::Findings), {
        let reader = reader.clone();
        move |db| {
            Ok(page(
                StatusCode::OK,
                dashboard::campaign(&reader, &db.results(id)?, db.lines(id)?.as_ref()),
            ))
        }
    });
    Ok(draw.await?)
}

type FindingName = Result<OfCampaign<(FarmId, String)>, ApiError>;

async fn finding(State(app): Shared, Reader(reader): Reader, name: FindingName) -> Page {
    let OfCampaign(name) = name?;
    let draw = app.answer_from_findings(&reader, (name.0, Queue::Findings), {
        let reader = reader.clone();
        move |db| {
            let view = find(db, name)?;
            let branches = db.branches_of(&view.finding.id)?;
            Ok(page(StatusCode::OK, dashboard::finding(&reader, &view, &branches)))
        }
    });
    Ok(draw.await?)
}

async fn diagram(State(app): Shared, Reader(reader): Reader, name: FindingName) -> Page {
    let OfCampaign(name) = name?;
    let fetch = app.answer_from_findings(&reader, (name.0, Queue::Findings), move |db| {
        let FindingView { campaign, finding, .. } = find(db, name)?;
        let drawn = db.diagram(campaign, &finding.id)?;
        let drawn = drawn.ok_or(Error::Unknown("diagram of it yet".into()))?;
        Ok(html(StatusCode::OK, dashboard::DIAGRAM_POLICY, drawn))
    });
    Ok(fetch.await?)
}

fn find(db: &Database, (campaign, id): (FarmId, String)) -> Result<FindingView, Error> {
    let unknown = || Error::Unknown(format!("finding {id} in {campaign}"));
    let id = id.parse().map_err(|_| unknown())?;
    let found = db.results(campaign)?.findings.into_iter().find(|it| it.finding.is_called(&id));
    found.ok_or_else(unknown)
}

pub(super) fn page(status: StatusCode, text: String) -> Response {
    html(status, dashboard::PAGE_POLICY, text)
}

fn html(status: StatusCode, policy: &'static str, text: String) -> Response {
    let headers = [
        (header::CONTENT_TYPE, "text/html; charset=utf-8"),
        (header::CONTENT_SECURITY_POLICY, policy),
        (header::CACHE_CONTROL, "no-store"),
        (header::REFERRER_POLICY, "same-origin"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    (status, headers, text).into_response()
}

/// An error response, as a page.
pub(super) struct ErrorPage(ApiError);

impl From<ApiError> for ErrorPage {
    fn from(api_error: ApiError) -> ErrorPage {
        ErrorPage(api_error)
    }
}

impl IntoResponse for ErrorPage {
    fn into_response(self) -> Response {
        let ApiError(status, why) = self.0;
        page(status, dashboard::problem(&why, status == StatusCode::SERVICE_UNAVAILABLE))
    }
}
