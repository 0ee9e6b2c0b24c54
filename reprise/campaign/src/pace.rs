//! Spacing out work whose cost grows.

use std::time::{Duration, Instant};

/// Keeps a chore whose cost grows with the number of failures to a small part of one core.
#[derive(Clone, Copy, Debug, Default)]
pub struct Pace(Option<Instant>);

impl Pace {
    /// Does the chore if it is `urgent`, or has rested for `rest` times as long as it last took.
    pub fn run<T>(&mut self, urgent: bool, rest: u32, chore: impl FnOnce() -> T) -> Option<T> {
        let start = Instant::now();
        (urgent || self.0.is_none_or(|rested| start >= rested)).then(|| {
            let result = chore();
            self.0 = Some(start + (start.elapsed() * rest).min(Duration::from_secs(30)));
            result
        })
    }
}
