//! Checks for load balancers and supervisors. They need no token, and tell nothing else.

use super::Shared;
use crate::coordinator::api_error::ApiError;
use crate::database::Error;
use axum::extract::State;
use std::time::Duration;

/// Sweeps write to the database each second.
const SWEEP_AGE_MAX: Duration = Duration::from_secs(5);

/// Restarting a coordinator does not mend its database, so this does not depend on that.
pub(super) async fn alive() -> &'static str {
    "alive\n"
}

pub(super) async fn ready(State(app): Shared) -> Result<&'static str, ApiError> {
    match app.swept.lock().expect("nothing panics over it").elapsed() {
        age if age < SWEEP_AGE_MAX => Ok("ready\n"),
        age => Err(Error::Unavailable(format!("no write for {} s", age.as_secs())).into()),
    }
}
