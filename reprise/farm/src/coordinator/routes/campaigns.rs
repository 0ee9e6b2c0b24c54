//! Starting, stopping and asking about campaigns.

use super::{Answer, Shared};
use crate::api::{Audit, FarmId, Results, Status, Submission};
use crate::coordinator::app::Lane;
use crate::coordinator::auth::User;
use crate::coordinator::body::{Message, Named};
use crate::database::Record;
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
    app.ask(Lane::Write, move |record| record.submit(&user.name, &submission)).await.map(Json)
}

pub(super) async fn cancel(State(app): Shared, User(user): User, Named(id): Id) -> Answer<Status> {
    app.ask(Lane::Write, move |record| record.cancel(&user, id)).await.map(Json)
}

pub(super) async fn list(State(app): Shared, _: User) -> Answer<Vec<Status>> {
    app.ask(Lane::Read, Record::campaigns).await.map(Json)
}

pub(super) async fn status(State(app): Shared, _: User, Named(id): Id) -> Answer<Status> {
    app.ask(Lane::Read, move |record| record.status(id)).await.map(Json)
}

pub(super) async fn results(State(app): Shared, _: User, Named(id): Id) -> Answer<Results> {
    app.ask(Lane::Read, move |record| record.results(id)).await.map(Json)
}

pub(super) async fn export(State(app): Shared, _: User, Named(id): Id) -> Answer<Import> {
    app.ask(Lane::Bulk, move |record| record.export(id)).await.map(Json)
}

pub(super) async fn failing(State(app): Shared, _: User, Named(id): Id) -> Answer<Vec<Seed>> {
    app.ask(Lane::Bulk, move |record| record.failing_seeds(id)).await.map(Json)
}

pub(super) async fn audit(State(app): Shared, _: User, Named(id): Id) -> Answer<Audit> {
    app.ask(Lane::Bulk, move |record| record.audit(id)).await.map(Json)
}
