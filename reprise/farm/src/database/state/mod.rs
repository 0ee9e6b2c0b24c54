//! The state that write transactions read and store as JSON. Times and durations are milliseconds.

mod dictionary;
mod farm;
mod progress;
mod suspect;
mod work;

pub(crate) use dictionary::FeatureDictionary;
pub(crate) use farm::{Farm, LedgerEntry, Shares, WorkerCounts};
pub(crate) use progress::{Claim, Progress};
pub(crate) use suspect::{
    FAILURE_PENALTY, PENALTY_MAX, Suspect, is_unfinished_run, unfinished_run,
};
pub(crate) use work::{Job, JobKind, Lease, Mismatch, Origin, Work, Worker};

use std::time::Duration;

pub(crate) fn millis(span: Duration) -> i64 {
    span.as_millis().min(1 << 50) as i64
}

pub(crate) fn span(millis: i64) -> Duration {
    Duration::from_millis(millis.max(0).cast_unsigned())
}

/// What a user is charged for some work: its CPU time, since a busy machine is not the user's
/// fault. A run that only sleeps still occupies a core, so a quarter of the real time is the
/// minimum.
pub(crate) fn price(cpu: Duration, held: Duration) -> Duration {
    cpu.max(held / 4)
}
