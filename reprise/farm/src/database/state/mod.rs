//! What transactions read and write, as plain data. Times and spans are milliseconds.

mod dictionary;
mod farm;
mod progress;
mod work;

pub(crate) use dictionary::FeatureDictionary;
pub(crate) use farm::{Farm, WorkerCounts};
pub(crate) use progress::{Claim, Progress};
pub(crate) use work::{Job, JobKind, Lease, Mismatch, Origin, Side, Work, Worker};

use std::time::Duration;

pub(crate) fn millis(span: Duration) -> i64 {
    span.as_millis().min(1 << 50) as i64
}

pub(crate) fn span(millis: i64) -> Duration {
    Duration::from_millis(millis.max(0).cast_unsigned())
}

/// What a user pays for some work: its CPU time, since a busy machine is not the user's doing. But
/// a run that only sleeps keeps others from the core all the same.
pub(crate) fn price(cpu: Duration, held: Duration) -> Duration {
    cpu.max(held / 4)
}

/// A name for some bytes that nobody can make other bytes match.
pub(crate) fn digest(bytes: &[u8]) -> i64 {
    i64::from_le_bytes(*blake3::hash(bytes).as_bytes().first_chunk().expect("it has 32"))
}
