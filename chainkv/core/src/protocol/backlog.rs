//! Entries that have reached a member but cannot be appended yet. Dropping them would be safe, but
//! resending is slow, and under steady load the chain might never catch up.

use super::TICK;
use crate::deadlines::next_to_serve;
use crate::storage::Store;
use crate::{Entry, Position};
use alloc::collections::VecDeque;
use alloc::vec::Vec;
use reprise_host::{Instant, NodeId, Span};

/// At the head: requests that are waiting to be logged. A request can be dropped or replaced here,
/// but once it is in the log it must be carried out, even if nobody waits for it any more.
#[derive(Default)]
pub(super) struct Submissions {
    /// Oldest first.
    waiting: VecDeque<Submission>,
    /// The index of one unapplied entry, and when it was logged.
    timed: Option<(u64, Instant)>,
    /// How long the last such entry took to be applied.
    last_took: Span,
}

struct Submission {
    entry: Entry,
    deadline: Instant,
}

/// Which lane of which gateway sent an entry. A gateway's registrations count as one more lane.
fn lane(entry: &Entry) -> Option<(NodeId, Option<u8>)> {
    match entry {
        Entry::Request { request, .. } => Some((request.node, Some(request.lane))),
        Entry::Register(gateway) => Some((gateway.node, None)),
        Entry::Start(_) => None,
    }
}

impl Submissions {
    /// Each lane of each gateway holds one place, which bounds the queue and keeps it fair.
    pub(super) fn push(&mut self, entry: Entry, deadline: Instant) {
        let new = Submission { entry, deadline };
        match self.waiting.iter_mut().find(|queued| lane(&queued.entry) == lane(&new.entry)) {
            Some(queued) => *queued = new,
            None => self.waiting.push_back(new),
        }
    }

    /// Takes the request to append next to `store`'s log. Those that are passed over keep their
    /// places, so a lane whose request is too late has its turn with its next one.
    pub(super) fn pop(&mut self, store: &Store, now: Instant) -> Option<Entry> {
        // A gateway gives up at its first tick after the deadline.
        self.waiting.retain(|queued| now < queued.deadline + TICK);
        let took = self.timed.map_or(Span::ZERO, |(_, at)| now.since(at)).max(self.last_took);
        // A timeout frees a lane however slow the chain is, so requests that are bound to be too
        // late could fill the log. One from each lane is enough to learn when the chain recovers.
        let is_held = |queued: &Submission| {
            let mut unapplied = store.log.unapplied_after(store.applied().index);
            queued.deadline + TICK < now + took
                && unapplied.any(|logged| lane(logged) == lane(&queued.entry))
        };
        let ready = self.waiting.iter().enumerate().filter(|(_, queued)| !is_held(queued));
        let deadlines = ready.map(|(place, queued)| (place, queued.deadline));
        let place = next_to_serve(deadlines, now, took, &store.config.settings)?;
        self.timed.get_or_insert((store.log.last().index + 1, now));
        self.waiting.remove(place).map(|queued| queued.entry)
    }

    /// Notes that everything up to `index` has been applied.
    pub(super) fn applied(&mut self, index: u64, now: impl FnOnce() -> Instant) {
        if let Some((_, logged_at)) = self.timed.take_if(|(timed, _)| *timed <= index) {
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
