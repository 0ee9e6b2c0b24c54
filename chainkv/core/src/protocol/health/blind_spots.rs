//! Probes for the trouble that the race is known to misjudge. Each marks the cause of a bug that
//! `chainkv/sim/src/known_bugs.rs` declares, so that the declaration excuses no other outage.
//! Nothing here decides anything, or runs in production.

use super::Health;
use super::race::millis;
use crate::protocol::timeouts::{QUEUEING, SLOW_FOR_MIN};
use reprise_host::{Host, Instant, Span, sometimes};

/// A sync below this holds up no load, however it compares with the others'.
const NOTICEABLE: Span = Span::millis(10);
/// Trouble that comes back within this time has not ended.
const BREAK_MAX: Span = Span::millis(1_500);

#[derive(Default)]
pub(super) struct BlindSpots {
    queueing: Streak,
    full_link: Streak,
    own_syncs: Streak,
}

/// The first and the last of a series of ticks with some trouble.
#[derive(Default)]
struct Streak(Option<(Instant, Instant)>);

impl Streak {
    /// Whether the trouble has now lasted as long as a rule would need to act on it.
    fn has_lasted(&mut self, is_there: bool, now: Instant) -> bool {
        self.0.take_if(|(_, last)| now.since(*last) > BREAK_MAX);
        is_there && {
            let (first, last) = self.0.get_or_insert((now, now));
            *last = now;
            now.since(*first) >= SLOW_FOR_MIN
        }
    }
}

impl Health {
    /// Marks why this node's chain stands although it serves badly.
    pub(in crate::protocol) fn mark_verdict(&mut self, host: &mut dyn Host, now: Instant) {
        if !self.is_healthy(now) {
            return;
        }
        let peers = &self.peers;
        let excused = || {
            let heard = peers.heard(now).map(|(peer, _)| peer);
            heard.filter(|&peer| peers.allowance(peer, now) > Span::ZERO)
        };
        let is_silent = excused().any(|peer| peers.on_time(now).all(|(node, _)| node != peer));
        let is_far = excused().any(|peer| peers.queueing(now, |node| node == peer) >= QUEUEING);
        let stays_far = self.blind_spots.queueing.has_lasted(is_far, now);
        sometimes!(host, is_silent || stays_far, "health.blames_a_thin_network");
        let is_full = self.capacity.rates().limit > 0 && self.is_network_thin(now);
        let stays_full = self.blind_spots.full_link.has_lasted(is_full, now);
        sometimes!(host, stays_full, "health.keeps_a_full_link");

        let own = self.syncs.latency(now);
        let is_slower =
            own >= NOTICEABLE && own > millis(self.race(now).usual(|delays| delays.sync_ms)) * 2;
        let has_lasted = self.blind_spots.own_syncs.has_lasted(is_slower, now);
        sometimes!(
            host,
            has_lasted && self.slowness_now(now).is_none(),
            "health.tolerates_a_slower_node"
        );
    }
}
