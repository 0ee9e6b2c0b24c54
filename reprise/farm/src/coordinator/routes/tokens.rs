//! Making and revoking tokens.

use super::{Answer, Shared};
use crate::api::{NewToken, TokenInfo};
use crate::coordinator::app::Queue;
use crate::coordinator::auth::Admin;
use crate::coordinator::body::{Message, Named};
use crate::database::Database;
use axum::Json;
use axum::extract::State;

pub(super) async fn create(
    State(app): Shared,
    Admin(admin): Admin,
    message: Message,
) -> Answer<TokenInfo> {
    let token: NewToken = message.parse()?;
    let made = app.ask(Queue::Write, move |db| db.create_token(&token)).await?;
    tracing::info!(by = admin.name, token = made.id, name = made.name, role = %made.role, "token made");
    Ok(Json(made))
}

pub(super) async fn list(State(app): Shared, _: Admin) -> Answer<Vec<TokenInfo>> {
    app.ask(Queue::Read, Database::tokens).await.map(Json)
}

pub(super) async fn revoke(
    State(app): Shared,
    Admin(admin): Admin,
    Named(id): Named<u32>,
) -> Answer<()> {
    app.ask(Queue::Write, move |db| db.revoke_token(id)).await?;
    tracing::info!(by = admin.name, token = id, "token revoked");
    Ok(Json(()))
}
