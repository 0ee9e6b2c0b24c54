//! Times this node's own syncs, reads, lookups and checkpoints.

use super::Sample;
use crate::protocol::timeouts::{CHECKPOINT_MEMORY, QUICK_SYNC_MEMORY, TICK};
use reprise_host::{Instant, Span};

/// So many slow syncs in one spell are no chance, even with quick ones between.
const SLOW_SYNCS_MIN: u32 = 8;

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

/// Most probes may find their page in the cache, so each tick has up to this many.
const PROBES_PER_TICK: u32 = 8;

/// Times single reads of the disk, one after another. Only the tail reads for clients, and a lookup
/// may be long because it has many keys, so those times could not be compared.
#[derive(Default)]
pub(in crate::protocol) struct ReadMeter {
    began: Option<Instant>,
    /// How many more may begin before the next tick.
    allowed: u32,
    /// Whether peers are timing reads too. A probe that outlasts that has nothing to be compared with.
    is_wanted: bool,
    /// The longest that ended within one tick: the last tick in which any did.
    longest: Span,
    has_ticked: bool,
}

impl ReadMeter {
    pub(super) fn tick(&mut self, is_wanted: bool) {
        (self.allowed, self.has_ticked) = (if is_wanted { PROBES_PER_TICK } else { 0 }, true);
        self.is_wanted = is_wanted;
        if !is_wanted {
            self.longest = Span::ZERO;
        }
    }

    /// Whether a probe should begin now. It is then timed until [`Self::stop`].
    pub(in crate::protocol) fn start(&mut self, now: Instant) -> bool {
        let is_due = self.began.is_none() && self.allowed > 0;
        if is_due {
            (self.began, self.allowed) = (Some(now), self.allowed - 1);
        }
        is_due
    }

    /// Whether just one probe has begun since the last tick.
    pub(in crate::protocol) fn is_first_of_tick(&self) -> bool {
        self.allowed == PROBES_PER_TICK - 1
    }

    pub(in crate::protocol) fn stop(&mut self, now: Instant) {
        if core::mem::take(&mut self.has_ticked) {
            self.longest = Span::ZERO;
        }
        (self.longest, self.began) = (self.latency(now), None);
    }

    pub(super) fn latency(&self, now: Instant) -> Span {
        self.longest.max(now.since(self.began.filter(|_| self.is_wanted).unwrap_or(now)))
    }
}

/// Times the rounds of lookups that come before entries are applied, to the nearest tick. Every
/// member looks up the same keys, so the times can be compared. Syncs alone would miss a disk whose
/// reads are throttled: it holds up the chain, and so has little to sync.
#[derive(Default)]
pub(super) struct LookupMeter {
    round: Option<u64>,
    age: Span,
    /// The age that the round before reached, if this one followed it at once.
    previous: Span,
    longest: Option<(Span, Instant)>,
}

impl LookupMeter {
    pub(super) fn tick(&mut self, now: Instant, elapsed: Span, sample: &Sample) {
        (self.previous, self.age) = match sample.lookup_round {
            None => (Span::ZERO, Span::ZERO),
            round if round == self.round => (self.previous, self.age + elapsed),
            Some(_) => (self.age, Span::ZERO),
        };
        self.round = sample.lookup_round;
        self.longest.take_if(|(_, at)| now.since(*at) >= CHECKPOINT_MEMORY);
        if self.round.is_some() && self.age >= self.longest() {
            self.longest = Some((self.age, now));
        }
    }

    /// How long rounds are taking now.
    pub(super) fn latency(&self) -> Span {
        self.age.max(self.previous)
    }

    /// Remembered for a while, so that a node that has finished still shows what is usual.
    pub(super) fn longest(&self) -> Span {
        self.longest.map_or(Span::ZERO, |(took, _)| took)
    }
}

/// Times the steps of checkpoints, as ticks see them. A step is one background job.
#[derive(Default)]
pub(super) struct CheckpointMeter {
    step: Option<u64>,
    age: Span,
    holding_up_for: Span,
    /// The longest recent step, and when it was last under way.
    longest: Option<(Span, Instant)>,
}

impl CheckpointMeter {
    pub(super) fn tick(&mut self, now: Instant, elapsed: Span, sample: &Sample) {
        if core::mem::replace(&mut self.step, sample.checkpoint_step) != self.step {
            (self.age, self.holding_up_for) = (Span::ZERO, Span::ZERO);
        }
        self.longest.take_if(|(_, at)| now.since(*at) >= CHECKPOINT_MEMORY);
        if self.step.is_none() {
            return;
        }
        // A short step that happens to meet a tick must not count as a whole tick long.
        self.age += elapsed.min(sample.step_age);
        if sample.is_congested {
            self.holding_up_for += elapsed;
        }
        if self.age >= self.longest_step() {
            self.longest = Some((self.age, now));
        }
    }

    /// How long the present step has been under way.
    pub(super) fn step_age(&self) -> Span {
        self.age
    }

    /// For how much of that the node has taken no entries.
    pub(super) fn holding_up_for(&self) -> Span {
        self.holding_up_for
    }

    /// A step that no tick saw was shorter than a tick.
    pub(super) fn longest_step(&self) -> Span {
        self.longest.map_or(Span::ZERO, |(took, _)| took).max(TICK / 2)
    }
}
