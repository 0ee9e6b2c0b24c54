//! Times this node's own syncs, reads, jobs and events.

use crate::protocol::timeouts::QUICK_SYNC_MEMORY;
use reprise_host::{Instant, Span};

/// So many slow syncs in one spell are no chance, even with quick ones between.
const SLOW_SYNCS_MIN: u32 = 8;

const REST_MAX: Span = Span::secs(2);

/// Times the syncs of the log.
#[derive(Default)]
pub(in crate::protocol) struct SyncMeter {
    began: Option<Instant>,
    /// The syncs that ended within one tick: the last tick in which any did.
    total: Span,
    count: u64,
    has_ticked: bool,
    is_stale: bool,
    /// A longer sync is slow, and one of up to half of this is quick.
    limit: Span,
    /// The slow ones since the node was last above suspicion.
    slow_count: u32,
    quick_at: Option<Instant>,
}

impl SyncMeter {
    pub(in crate::protocol) fn is_running(&self) -> bool {
        self.began.is_some()
    }

    pub(in crate::protocol) fn start(&mut self, now: Instant) {
        self.began = Some(now);
    }

    pub(in crate::protocol) fn stop(&mut self, now: Instant) {
        if core::mem::take(&mut self.has_ticked) {
            (self.total, self.count) = (Span::ZERO, 0);
        }
        self.slow_count = self.slow_count.saturating_add((self.age(now) > self.limit).into());
        if self.age(now) <= self.limit / 2 {
            self.quick_at = Some(now);
        }
        (self.total, self.count, self.began) = (self.total + self.age(now), self.count + 1, None);
    }

    pub(super) fn tick(&mut self, limit: Span, is_suspect: bool) {
        self.is_stale = core::mem::replace(&mut self.has_ticked, true);
        self.limit = limit;
        if !is_suspect {
            self.slow_count = 0;
        }
    }

    /// Any disk has a long sync now and then, and each is seen by several ticks.
    pub(super) fn may_be_unlucky(&self, now: Instant) -> bool {
        self.slow_count < SLOW_SYNCS_MIN
            && self.quick_at.is_some_and(|at| now.since(at) < QUICK_SYNC_MEMORY)
    }

    /// Whether no sync ended between the last two ticks.
    pub(super) fn is_stale(&self) -> bool {
        self.is_stale
    }

    pub(super) fn age(&self, now: Instant) -> Span {
        now.since(self.began.unwrap_or(now))
    }

    /// The mean of the latest syncs, or the age of the one under way if that is more.
    pub(in crate::protocol) fn latency(&self, now: Instant) -> Span {
        (self.total / self.count.max(1)).max(self.age(now))
    }
}

/// Times probes of one kind, one after another.
#[derive(Default)]
pub(in crate::protocol) struct Stopwatch {
    /// When the present one began, and how many equal steps it has.
    running: Option<(Instant, u32)>,
    last_step: Span,
    rests_until: Option<Instant>,
}

impl Stopwatch {
    /// Whether a probe may begin now. It is then timed until [`Self::stop`].
    pub(in crate::protocol) fn start(&mut self, steps: u32, now: Instant) -> bool {
        let is_due = self.running.is_none() && self.rests_until.is_none_or(|until| until <= now);
        if is_due {
            self.running = Some((now, steps));
        }
        is_due
    }

    /// Probes must not take most of a slow disk's time, so each is followed by a rest.
    pub(in crate::protocol) fn stop(&mut self, now: Instant) {
        self.last_step = self.present_step(now);
        self.rests_until =
            self.running.take().map(|(began, _)| now + (now.since(began) * 3).min(REST_MAX));
    }

    /// A verdict depends on the next probe.
    pub(super) fn hurry(&mut self) {
        self.rests_until = None;
    }

    fn present_step(&self, now: Instant) -> Span {
        self.running.map_or(Span::ZERO, |(began, steps)| now.since(began) / steps.into())
    }

    /// How long a step took in the last probe, or in the present one if that is more.
    pub(super) fn latency(&self, now: Instant) -> Span {
        self.last_step.max(self.present_step(now))
    }

    pub(super) fn forget(&mut self) {
        (self.last_step, self.rests_until) = (Span::ZERO, None);
    }
}

/// Times the cheapest event of each tick. A busy node's events wait longer, but only a slow processor
/// makes that one take longer.
#[derive(Default)]
pub(in crate::protocol) struct EventMeter {
    last_at: Option<Instant>,
    shortest: Option<Span>,
    /// The shortest between the last two ticks.
    pub(super) latency: Span,
    empty_events: u8,
}

impl EventMeter {
    pub(super) fn tick(&mut self, is_wanted: bool) {
        let latency = self.shortest.filter(|_| is_wanted).unwrap_or_default();
        *self = EventMeter { latency, ..EventMeter::default() };
    }

    pub(in crate::protocol) fn note(&mut self, now: Instant) {
        if let Some(last_at) = self.last_at.replace(now) {
            let gap = now.since(last_at);
            self.shortest = Some(self.shortest.map_or(gap, |shortest| shortest.min(gap)));
        }
    }

    /// Whether to ask for an empty event. An idle node needs two, or it would time only its waits.
    pub(in crate::protocol) fn wants_another(&mut self) -> bool {
        self.empty_events += 1;
        self.empty_events <= 2
    }
}
