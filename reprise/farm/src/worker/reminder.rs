//! What a worker sends while a request with a failure waits, and after it has come to nothing.
//!
//! A proxy may refuse or drop requests for their size or contents, with any status. If the worker
//! only tried again, its lease would expire, and the seed might pass elsewhere. So it sends a
//! heartbeat, which has no results in it, and the campaign cannot finish while that
//! keeps the lease open. If only heartbeats get through, it tells the farm that it owes a failure.

use crate::api::{Client, Exchange, LeaseId};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

/// A request that is swallowed waits for each coordinator in turn, which may outlast a lease.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);

/// After so many answered heartbeats in a row, each of which followed a failed request, the
/// failure is taken to be blocked. A network that merely loses requests seldom does that.
pub const REMINDERS_MAX: u32 = 5;

/// What has reached the farm.
pub enum Reminder {
    Heartbeat,
    /// The farm has closed these leases, and their campaigns wait for their failures.
    Notice(Vec<LeaseId>),
}

/// Keeps the campaigns of these leases from passing, if the farm can be reached at all.
pub fn remind(
    client: &Client,
    identity: &Exchange,
    leases: Vec<LeaseId>,
    is_blocked: bool,
) -> Option<Reminder> {
    if leases.is_empty() {
        return None;
    }
    let heartbeat =
        Exchange { holding: leases.clone(), unsent: leases.clone(), ..identity.clone() };
    let notice = Exchange { owing: leases, ..heartbeat.clone() };
    if is_blocked && client.exchange(&notice).is_ok() {
        return Some(Reminder::Notice(notice.owing));
    }
    client.exchange(&heartbeat).ok().map(|_| Reminder::Heartbeat)
}

/// Makes a request, and meanwhile sends heartbeats for the leases that are `owing` at the time.
pub fn with_heartbeats<T>(
    client: &Client,
    identity: &Exchange,
    owing: impl Fn() -> Vec<LeaseId> + Send,
    request: impl FnOnce() -> T,
) -> T {
    thread::scope(|scope| {
        let (_pending, done) = mpsc::channel::<()>();
        scope.spawn(move || {
            while done.recv_timeout(HEARTBEAT_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                remind(client, identity, owing(), false);
            }
        });
        request()
    })
}
