//! Limits how often an expensive task is repeated.

use std::time::{Duration, Instant};

/// Keeps a task whose cost grows with the number of failures to a small part of one core.
#[derive(Clone, Copy, Debug, Default)]
pub struct Throttle(Option<Instant>);

impl Throttle {
    /// Runs `work` if it is `urgent`, or if `rest` times its last duration has passed since it last
    /// began.
    pub fn run<T>(&mut self, urgent: bool, rest: u32, work: impl FnOnce() -> T) -> Option<T> {
        let start = Instant::now();
        (urgent || self.0.is_none_or(|rested| start >= rested)).then(|| {
            let result = work();
            self.0 = Some(start + (start.elapsed() * rest).min(Duration::from_secs(30)));
            result
        })
    }
}
