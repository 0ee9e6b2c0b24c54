//! Entries that have reached a member but cannot be appended yet. Dropping them would be safe, but
//! resending is slow, and under steady load the chain might never catch up.

use crate::{Entry, Position};
use alloc::collections::VecDeque;
use alloc::vec::Vec;

/// At the head: requests that are waiting for room in the window, oldest first.
#[derive(Default)]
pub(super) struct Submissions(VecDeque<Entry>);

impl Submissions {
    /// Each lane of each gateway holds one place, which bounds the queue and keeps it fair.
    pub(super) fn push(&mut self, entry: Entry) {
        let lane = |entry: &Entry| match entry {
            Entry::Request { request, .. } => Some((request.node, Some(request.lane))),
            Entry::Register(gateway) => Some((gateway.node, None)),
            Entry::Start(_) => None,
        };
        match self.0.iter_mut().find(|queued| lane(queued) == lane(&entry)) {
            Some(queued) => *queued = entry,
            None => self.0.push_back(entry),
        }
    }

    pub(super) fn pop(&mut self) -> Option<Entry> {
        self.0.pop_front()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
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
