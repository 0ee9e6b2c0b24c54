//! Starting, stopping and asking about campaigns.

use super::{Answer, Shared};
use crate::api::{Audit, FarmId, Results, Status, Submission};
use crate::coordinator::app::Queue;
use crate::coordinator::auth::User;
use crate::coordinator::body::{Message, Named};
use crate::database::Database;
use axum::Json;
use axum::extract::State;
use reprise_campaign::Import;
use reprise_plan::Seed;

type Id = Named<FarmId>;

pub(super) async fn submit(
    State(app): Shared,
    User(user): User,
    message: Message,
) -> Answer<Status> {
    let submission: Submission = message.parse()?;
    app.ask(Queue::Write, move |db| db.submit(&user.name, &submission)).await.map(Json)
}

pub(super) async fn cancel(State(app): Shared, User(user): User, Named(id): Id) -> Answer<Status> {
    app.ask(Queue::Write, move |db| db.cancel(&user, id)).await.map(Json)
}

pub(super) async fn list(State(app): Shared, _: User) -> Answer<Vec<Status>> {
    app.ask(Queue::Read, Database::campaigns).await.map(Json)
}

pub(super) async fn status(State(app): Shared, _: User, Named(id): Id) -> Answer<Status> {
    app.ask(Queue::Read, move |db| db.status(id)).await.map(Json)
}

pub(super) async fn results(State(app): Shared, _: User, Named(id): Id) -> Answer<Results> {
    app.ask(Queue::Read, move |db| db.results(id)).await.map(Json)
}

pub(super) async fn export(State(app): Shared, _: User, Named(id): Id) -> Answer<Import> {
    app.ask(Queue::Bulk, move |db| db.export(id)).await.map(Json)
}

pub(super) async fn failing(State(app): Shared, _: User, Named(id): Id) -> Answer<Vec<Seed>> {
    app.ask(Queue::Bulk, move |db| db.failing_seeds(id)).await.map(Json)
}

pub(super) async fn audit(State(app): Shared, _: User, Named(id): Id) -> Answer<Audit> {
    app.ask(Queue::Bulk, move |db| db.audit(id)).await.map(Json)
}
