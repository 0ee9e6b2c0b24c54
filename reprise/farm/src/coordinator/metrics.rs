//! Metrics for Prometheus. `reprise_coordinator_*` are this process's own. `reprise_farm_*` come
//! from the database, so every coordinator reports the same, and they must not be summed.

use crate::api::Overview;
use crate::coordinator::api_error::ApiError;
use crate::coordinator::app::App;
use crate::coordinator::auth::User;
use axum::extract::{MatchedPath, Request, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;
use reprise_campaign::Label;
use std::sync::Arc;
use std::time::Instant;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

type Labels<const N: usize> = [(&'static str, String); N];

/// What this coordinator has answered.
pub(crate) struct Requests {
    answered: Family<Labels<2>, Counter>,
    seconds: Family<Labels<1>, Histogram, fn() -> Histogram>,
}

impl Default for Requests {
    fn default() -> Requests {
        let histogram = || Histogram::new(exponential_buckets(1.0 / 512.0, 2.0, 13));
        Requests { answered: Family::default(), seconds: Family::new_with_constructor(histogram) }
    }
}

pub(crate) async fn count(State(app): State<Arc<App>>, request: Request, next: Next) -> Response {
    // The label is the route's pattern and not the path, so that a caller cannot create new time
    // series.
    let pattern = request.extensions().get::<MatchedPath>().map_or("none", MatchedPath::as_str);
    let (route, start) = (("route", pattern.to_owned()), Instant::now());
    let response = next.run(request).await;
    let status = ("status", response.status().as_str().into());
    app.requests.answered.get_or_create(&[route.clone(), status]).inc();
    app.requests.seconds.get_or_create(&[route]).observe(start.elapsed().as_secs_f64());
    response
}

pub(crate) async fn scrape(
    State(app): State<Arc<App>>,
    user: Result<User, ApiError>,
) -> Result<impl IntoResponse, ApiError> {
    let mut registry = Registry::with_prefix("reprise");
    let own = registry.sub_registry_with_prefix("coordinator");
    let age = app.swept.lock().expect("nothing panics over it").elapsed().as_secs_f64();
    own.register("write_age_seconds", "Time since a write to the database", ConstGauge::new(age));
    match user {
        Ok(_) => {
            own.register("requests", "Requests answered", app.requests.answered.clone());
            own.register("request_seconds", "Time taken to answer", app.requests.seconds.clone());
            let stats = app.db.transaction_stats();
            own.register("transactions", "Transactions that wrote", ConstCounter::new(stats.count));
            let held = ConstCounter::new(stats.held.as_secs_f64());
            own.register("lock_seconds", "Time for which they kept other writers out", held);
            if let Ok(farm) = app.overview().await {
                describe(registry.sub_registry_with_prefix("farm"), &farm);
            }
        }
        // With no database no token can be checked, and that is when the age is wanted. It is no
        // secret: `/readyz` tells it too.
        Err(ApiError(StatusCode::SERVICE_UNAVAILABLE, _)) => {}
        Err(api_error) => return Err(api_error),
    }
    let mut text = String::new();
    encode(&mut text, &registry).expect("a string has room");
    Ok(([(CONTENT_TYPE, OPEN_METRICS)], text))
}

fn describe(registry: &mut Registry, farm: &Overview) {
    for (name, help, count) in [
        ("seeds_checked", "Seeds with a recorded result", farm.seeds_checked),
        ("seeds_failed", "Those that failed", farm.seeds_failed),
        ("short_runs", "Short runs that workers have reported", farm.short_runs),
        ("leases_expired", "Leases taken back from silent workers", farm.leases_expired),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }

    let alive = || farm.workers.iter().filter(|worker| worker.alive);
    let open = farm.campaigns.iter().filter(|status| !status.finished).count();
    let new = farm.findings.iter().filter(|finding| finding.label == Label::New).count();
    for (name, help, value) in [
        ("workers", "Workers heard from within a lease's life", alive().count() as u64),
        ("cores", "Their cores", alive().map(|worker| u64::from(worker.cores)).sum()),
        ("campaigns_open", "Campaigns whose results are not final", open as u64),
        ("findings_new", "Recent findings that only one campaign has seen", new as u64),
        ("jobs_waiting", "Tasks other than seeds that wait for a worker", farm.jobs_waiting),
        (
            "announcements_waiting",
            "Those that the webhook has yet to take",
            farm.announcements_waiting,
        ),
        (
            "work_waiting_seconds",
            "Core time that waiting work is likely to take, without background hunts",
            farm.work_waiting.as_secs(),
        ),
        ("build_bytes", "The compressed size of all builds", farm.build_bytes),
    ] {
        registry.register(name, help, ConstGauge::new(value as f64));
    }
    if let Some(canary) = farm.canary {
        let (healthy, age) = (i64::from(canary.healthy), farm.now - canary.at);
        registry.register(
            "canary_healthy",
            "1 if its failure got through",
            ConstGauge::new(healthy),
        );
        registry.register("canary_age_seconds", "Time since it was sent", ConstGauge::new(age));
    }

    let open = Family::<Labels<2>, Gauge>::default();
    let runs = Family::<Labels<2>, Gauge>::default();
    for followed in &farm.branches {
        let labels = [("system", followed.system.clone()), ("branch", followed.branch.clone())];
        runs.get_or_create(&labels).set(followed.runs as i64);
        if let Some(count) = followed.findings_if_tested() {
            open.get_or_create(&labels).set(count as i64);
        }
    }
    registry.register("findings_open", "Open findings on each followed branch, once tested", open);
    registry.register("head_runs", "Runs on the latest build of each followed branch", runs);

    let leases = Family::<Labels<1>, Gauge>::default();
    for status in farm.campaigns.iter().filter(|status| !status.finished) {
        leases.get_or_create(&[("user", status.owner.clone())]).inc_by(status.leases as i64);
    }
    registry.register("leases", "Leases out, by whose campaign they serve", leases);
}
