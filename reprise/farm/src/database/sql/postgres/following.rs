//! Tells a standby that follows the primary from one that follows another, where it hides its timeline.
//!
//! Places in the log mean nothing across timelines. But a standby is never ahead of the server that it
//! follows, and one that is behind seems to have no new commit anyway.

use std::time::Instant;

/// What has come of the places that one standby has named.
#[derive(Clone, Default)]
pub(super) struct Following {
    /// One that the primary is not known to have reached, and when it was heard.
    claimed: Option<(i64, Instant)>,
    /// The latest that the primary had reached.
    pub credible: i64,
    /// The latest that it had not. That stays so, though its own log gets there.
    refuted: i64,
}

impl Following {
    pub fn hear_standby(&mut self, received: i64, now: Instant) {
        self.credible = self.credible.min(received);
        self.claimed.take_if(|(place, _)| *place > received);
        if received != self.refuted {
            self.claimed.get_or_insert((received, now));
        }
    }

    pub fn hear_primary(&mut self, flushed: i64, asked: Instant) {
        match self.claimed.take_if(|(place, heard)| *place <= flushed || *heard < asked) {
            Some((place, _)) if place <= flushed => self.credible = place,
            Some((place, _)) => (self.credible, self.refuted) = (0, place),
            None => {}
        }
    }
}

#[test]
fn only_a_later_question_refutes_a_place_and_then_for_good() {
    let start = Instant::now();
    let at = |second| start + std::time::Duration::from_secs(second);
    for (flushed_later, credible) in [(20, 20), (19, 0)] {
        let mut following = Following::default();
        for (second, flushed) in [(0, 10), (2, flushed_later), (4, 30)] {
            following.hear_standby(20, at(second + 1));
            following.hear_primary(flushed, at(second));
        }
        assert_eq!(following.credible, credible);
    }
}

#[test]
#[should_panic(expected = "it is on another timeline")]
fn known_issue_a_standby_of_the_old_primary_counts_if_the_new_one_has_reached_its_place() {
    let (mut following, commit) = (Following::default(), 10);
    following.hear_standby(commit + 1, Instant::now());
    following.hear_primary(commit + 2, Instant::now());
    assert!(following.credible < commit, "it is on another timeline");
}
