//! The order in which a gateway and the head serve their queues of requests.

use crate::Settings;
use reprise_host::{Instant, Span};

/// Given places in a queue and their deadlines, oldest first, picks the first that has the `needed`
/// time left, or else the one that has most. Served strictly in order, a long queue would have every
/// request answered too late.
pub(crate) fn next_to_serve(
    mut queue: impl Iterator<Item = (usize, Instant)> + Clone,
    now: Instant,
    needed: Span,
    settings: &Settings,
) -> Option<usize> {
    // Asking for nearly the whole timeout would give every turn to the sender that was just answered,
    // since only its next request is that new.
    let due = now + needed.min(Span::millis(settings.request_timeout_ms) * 3 / 4);
    let all = queue.clone();
    let in_time = queue.find(|&(_, deadline)| deadline >= due);
    in_time.or_else(|| all.max_by_key(|&(_, deadline)| deadline)).map(|(place, _)| place)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_request_does_not_win_just_because_writes_take_most_of_the_timeout() {
        let settings = Settings { request_timeout_ms: 500, ..Settings::default() };
        let queue = [100, 380, 500].map(|ms| Instant(Span::millis(ms))).into_iter().enumerate();
        assert_eq!(
            next_to_serve(queue, Instant(Span::ZERO), Span::millis(650), &settings),
            Some(1)
        );
    }
}
