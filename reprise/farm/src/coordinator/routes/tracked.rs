//! The handlers of users' requests about findings, branches and the farm's history.

use super::{Answer, Shared};
use crate::api::{Filter, FindingChange};
use crate::coordinator::app::Queue;
use crate::coordinator::auth::User;
use crate::coordinator::body::{Message, Named};
use axum::Json;
use axum::extract::State;
use axum::http::Uri;
use reprise_driver::triage::FindingId;

pub(super) fn filter(uri: &Uri) -> Filter {
    Filter::from_query(uri.query().unwrap_or_default())
}

pub(super) async fn findings(State(app): Shared, User(user): User, uri: Uri) -> Answer {
    app.answer(&user.name, Queue::Findings, move |db| db.findings(&filter(&uri)).map(Json)).await
}

pub(super) async fn occurrences_of(
    State(app): Shared,
    User(user): User,
    Named(id): Named<FindingId>,
) -> Answer {
    app.answer(&user.name, Queue::Read, move |db| db.occurrences_of(&id).map(Json)).await
}

pub(super) async fn campaigns_of(
    State(app): Shared,
    User(user): User,
    Named(id): Named<FindingId>,
) -> Answer {
    app.answer(&user.name, Queue::Read, move |db| db.campaigns_of(&id).map(Json)).await
}

pub(super) async fn change_finding(
    State(app): Shared,
    User(user): User,
    Named(id): Named<FindingId>,
    message: Message,
) -> Answer {
    let change: FindingChange = message.parse()?;
    let (finding, what) = (id.to_string(), format!("{change:?}"));
    let changed =
        app.answer(&user.name, Queue::Write, move |db| db.change_finding(&id, &change).map(Json));
    let changed = changed.await?;
    tracing::info!(by = user.name, finding, change = what, "finding changed");
    Ok(changed)
}

pub(super) async fn unfollow(State(app): Shared, User(user): User, uri: Uri) -> Answer {
    let Filter { system, branch, .. } = filter(&uri);
    app.answer(&user.name.clone(), Queue::Write, move |db| {
        db.unfollow(&user, &system, &branch).map(Json)
    })
    .await
}

pub(super) async fn builds_of_commit(
    State(app): Shared,
    User(user): User,
    Named(commit): Named<String>,
) -> Answer {
    app.answer(&user.name, Queue::Read, move |db| db.builds_of_commit(&commit).map(Json)).await
}

pub(super) async fn add_base(
    State(app): Shared,
    User(user): User,
    Named(commit): Named<String>,
    message: Message,
) -> Answer {
    let base = message.parse()?;
    app.answer(&user.name, Queue::Write, move |db| db.add_base(&commit, &base).map(Json)).await
}

pub(super) async fn release(
    State(app): Shared,
    User(user): User,
    Named(commit): Named<String>,
) -> Answer {
    app.answer(&user.name, Queue::Findings, move |db| db.release(&commit).map(Json)).await
}

pub(super) async fn set_planted(
    State(app): Shared,
    User(user): User,
    uri: Uri,
    message: Message,
) -> Answer {
    let (system, bugs) = (filter(&uri).system, message.parse()?);
    app.answer(&user.name, Queue::Write, move |db| db.set_planted(&system, &bugs).map(Json)).await
}
