//! Entries that have reached a member but cannot be appended yet. Dropping them would be safe, but
//! resending is slow, and under steady load the chain might never catch up.

use super::TICK;
use crate::deadlines::next_to_serve;
use crate::storage::Store;
use crate::{Entry, Position};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use reprise_host::{Instant, NodeId, Span};

/// How long after its deadline an urgent request keeps the place of its client's next try.
const NEXT_TRY: Span = Span::millis(1_250);

/// How often others may take the place that is kept for such a try.
const OVERTAKEN_MAX: u32 = 2;

/// A new head knows of no earlier overload, so it logs only this many before it has timed any.
const FIRST_ROUND: u64 = 32;

/// At the head: requests that are waiting to be logged. A request can be dropped or replaced here,
/// but once it is in the log it must be carried out, even if nobody waits for it any more.
#[derive(Default)]
pub(super) struct Submissions {
    /// Urgent ones first, and then in the order in which their lanes were last served.
    waiting: VecDeque<Submission>,
    /// The index of each lane's last entry.
    served: BTreeMap<Lane, u64>,
    /// The index of each unapplied entry that came from here, and when it was logged.
    logged: VecDeque<(u64, Instant)>,
    /// How long the last such entry took to be applied.
    last_took: Span,
    /// How much of that the acknowledgements spend on their way up the chain after the tail's answer has arrived.
    pub(super) after_answer: Span,
    /// How many may be unapplied: one more for each that was applied since one outlasted the timeout.
    proven: Option<u64>,
}

struct Submission {
    entry: Entry,
    deadline: Instant,
    is_urgent: bool,
    /// How many others have been logged while its lane was first.
    overtaken: u32,
    /// Whether the window has been kept for its lane's next request.
    is_place_kept: bool,
    /// Whether this is that next request, which must not wait for yet another.
    has_kept_place: bool,
}

/// Which lane of which gateway sent an entry. A gateway's registrations count as one more lane.
type Lane = Option<(NodeId, Option<u8>)>;

fn lane(entry: &Entry) -> Lane {
    match entry {
        Entry::Request { request, .. } => Some((request.node, Some(request.lane))),
        Entry::Register(gateway) => Some((gateway.node, None)),
        Entry::Start(_) => None,
    }
}

impl Submissions {
    /// Each lane of each gateway holds one place, which bounds the queue and keeps it fair.
    pub(super) fn push(&mut self, entry: Entry, deadline: Instant, is_urgent: bool) {
        let place = self.waiting.iter().position(|queued| lane(&queued.entry) == lane(&entry));
        let old = place.and_then(|place| self.waiting.remove(place));
        let overtaken = old.as_ref().map_or(0, |old| old.overtaken);
        let has_kept_place = old.as_ref().is_some_and(|old| {
            old.has_kept_place || (old.is_place_kept && old.entry.request() != entry.request())
        });
        let new = Submission {
            entry,
            deadline,
            is_urgent,
            overtaken,
            is_place_kept: false,
            has_kept_place,
        };
        let rank = |it: &Submission| (!it.is_urgent, self.served.get(&lane(&it.entry)));
        let place = place.filter(|_| old.is_some_and(|old| old.is_urgent == is_urgent));
        let place =
            place.unwrap_or_else(|| self.waiting.partition_point(|it| rank(it) <= rank(&new)));
        self.waiting.insert(place, new);
    }

    /// Takes the request to append next to `store`'s log, whose chain began at index `start`. Those
    /// that are passed over keep their places, so a lane whose request is too late has its turn with
    /// its next one.
    pub(super) fn pop(&mut self, store: &Store, start: u64, now: Instant) -> Option<Entry> {
        // A gateway gives up at its first tick after the deadline.
        let is_awaited = |queued: &Submission| now < queued.deadline + TICK;
        self.waiting.retain(|it| is_awaited(it) || (it.is_urgent && now < it.deadline + NEXT_TRY));
        let oldest = self.logged.front().map_or(Span::ZERO, |&(_, at)| now.since(at));
        let took = oldest.max(self.last_took).saturating_sub(self.after_answer);
        // A timeout frees a lane however slow the chain is, so requests that are bound to be too
        // late could fill the log. One from each gateway is enough to learn when the chain recovers.
        let is_wary = self.is_wary(store, start, took);
        let is_held = |queued: &Submission| {
            let gateway = |entry| lane(entry).map(|(node, _)| node);
            let mut unapplied = store.log.unapplied_after(store.applied().index);
            (is_wary || queued.deadline < now + took)
                && unapplied.any(|logged| gateway(logged) == gateway(&queued.entry))
        };
        let ready =
            self.waiting.iter().enumerate().filter(|(_, it)| is_awaited(it) && !is_held(it));
        let mut deadlines = ready.map(|(place, queued)| (place, queued.deadline));
        let place = if self.keeps_last_place(store, now, took) {
            let other = deadlines.find(|&(_, deadline)| deadline >= now + took);
            let other = other.filter(|_| self.waiting[0].overtaken < OVERTAKEN_MAX);
            self.waiting[0].is_place_kept |= other.is_none();
            other?.0
        } else {
            next_to_serve(deadlines, now, took, &store.config.settings)?
        };
        self.logged.push_back((store.log.last().index + 1, now));
        let entry = self.waiting.remove(place)?.entry;
        self.served.insert(lane(&entry), store.log.last().index + 1);
        if let Some(first) = self.waiting.front_mut().filter(|_| place > 0) {
            first.overtaken = first.overtaken.saturating_add(1);
        }
        Some(entry)
    }

    /// Where an entry takes much of the timeout, a request is in time only if the window has room as
    /// it arrives. If the first in the queue is urgent and has missed that, the window's last place is
    /// worth keeping for its next try.
    fn keeps_last_place(&self, store: &Store, now: Instant, took: Span) -> bool {
        let settings = &store.config.settings;
        let timeout = Span::millis(settings.request_timeout_ms);
        let is_last = store.log.last().index - store.committed() + 1 == settings.window_entries;
        let Some(first) = self.waiting.front() else { return false };
        let may_wait = first.is_urgent && first.entry.request().is_some() && !first.has_kept_place;
        let is_late = first.deadline < now + took.min(timeout * 7 / 8);
        is_last && took > timeout / 4 && may_wait && is_late
    }

    /// Whether `took` may say too little about the next entry. A new head has not timed what it
    /// inherited. And one quick entry proves little, so the unapplied entries
    /// may only double in each round.
    fn is_wary(&mut self, store: &Store, start: u64, took: Span) -> bool {
        if took > Span::millis(store.config.settings.request_timeout_ms) + TICK {
            self.proven = Some(0);
        }
        let (applied, last) = (store.applied().index, store.log.last().index);
        applied + 1 < start || last - applied >= self.proven.unwrap_or(FIRST_ROUND)
    }

    /// Notes that everything up to `index` has been applied.
    pub(super) fn applied(&mut self, index: u64, now: impl FnOnce() -> Instant) {
        let applied = core::iter::from_fn(|| self.logged.pop_front_if(|it| it.0 <= index));
        if let Some(((_, logged_at), count)) = applied.zip(1u64..).last() {
            *self.proven.get_or_insert(FIRST_ROUND) += count;
            self.last_took = now().since(logged_at);
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }
}

/// Further down: entries that came early, or while memory was full. The head's window bounds them.
/// Each is kept with the position that it follows, in order of that.
#[derive(Default)]
pub(super) struct EarlyEntries(VecDeque<(Position, Entry)>);

impl EarlyEntries {
    /// Keeps `entries`, which follow `after`.
    pub(super) fn keep(&mut self, mut after: Position, entries: Vec<Entry>) {
        for entry in entries {
            let position = entry.position_after(after);
            match self.0.binary_search_by_key(&after.index, |(kept, _)| kept.index) {
                Ok(place) => self.0[place] = (after, entry),
                Err(place) => self.0.insert(place, (after, entry)),
            }
            after = position;
        }
    }

    /// The entry that follows index `last`, with the position that its sender had there.
    pub(super) fn take_after(&mut self, last: u64) -> Option<(Position, Entry)> {
        while let Some((after, entry)) = self.0.pop_front_if(|(after, _)| after.index <= last) {
            if after.index == last {
                return Some((after, entry));
            }
        }
        None
    }
}
