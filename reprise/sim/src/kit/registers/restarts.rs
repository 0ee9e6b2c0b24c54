//! Which keys to read through a node that has started again.
//!
//! A node is most likely to have lost the writes just before its end, and to lack those just before its
//! start. Other clients may not ask it for those keys before they are overwritten.

use crate::{ClientEvent, Clients, Observation};
use reprise_host::{NodeId, Span};
use std::collections::BTreeMap;

const KEYS_BEFORE_END: usize = 8;
const KEYS_BEFORE_START: usize = 2;
const TRY_EVERY: Span = Span::millis(50);
/// An observation cannot send anything, so the clients look by this timer whether there are reads to make.
const TIMER: u64 = 1 << 62;
/// A node that has not answered after so many tries may be a follower that never does.
const TRIES_MAX: u32 = 80;

#[derive(Default)]
pub(super) struct Restarts {
    /// Whether faults may still strike.
    are_expected: bool,
    /// When a write of each key was last acknowledged.
    written: BTreeMap<u32, Span>,
    ended_at: BTreeMap<NodeId, Span>,
    reads: BTreeMap<NodeId, Reads>,
}

/// What is yet to be read through one node. The reads are made one at a time.
struct Reads {
    keys: Vec<u32>,
    /// `None` while one is under way.
    due: Option<Span>,
    failures: u32,
}

impl Restarts {
    pub fn keep_looking(&mut self, clients: &mut dyn Clients, event: &ClientEvent<'_>) {
        match event {
            ClientEvent::Start => self.are_expected = true,
            ClientEvent::Calm => {
                self.are_expected = false;
                return;
            }
            ClientEvent::Timer(TIMER) => {}
            _ => return,
        }
        let has_reads = |reads: &Reads| !reads.keys.is_empty() && reads.failures < TRIES_MAX;
        if self.are_expected || self.reads.values().any(has_reads) {
            clients.set_timer(TIMER, TRY_EVERY);
        }
    }

    pub fn note_write(&mut self, key: u32, now: Span) {
        self.written.insert(key, now);
    }

    pub fn observe(&mut self, now: Span, seen: &Observation<'_>, nodes: u8) {
        match *seen {
            Observation::Down { node, .. } if node.0 < nodes => {
                self.reads.remove(&node);
                self.ended_at.insert(node, now);
            }
            Observation::Booting(node) if let Some(&ended_at) = self.ended_at.get(&node) => {
                let mut keys = self.latest(KEYS_BEFORE_END, ended_at);
                let newest = self.latest(KEYS_BEFORE_START, now);
                keys.retain(|key| !newest.contains(key));
                keys.extend(newest);
                self.reads.insert(node, Reads { keys, due: Some(now), failures: 0 });
            }
            _ => {}
        }
    }

    /// The keys that were written last by some time, and not since. The very last comes last.
    fn latest(&self, count: usize, by: Span) -> Vec<u32> {
        let earlier = self.written.iter().filter(|(_, at)| **at <= by);
        let mut writes = Vec::from_iter(earlier.map(|(&key, &at)| (at, key)));
        writes.sort_unstable();
        writes[writes.len().saturating_sub(count)..].iter().map(|&(_, key)| key).collect()
    }

    /// A read to make now.
    pub fn next_read(&mut self, now: Span) -> Option<(NodeId, u32)> {
        self.reads.iter_mut().find_map(|(&node, reads)| {
            let key = *reads.keys.last()?;
            reads.due.take_if(|due| *due <= now).map(|_| (node, key))
        })
    }

    pub fn end_read(&mut self, node: NodeId, key: u32, has_answered: bool, now: Span) {
        let Some(reads) = self.reads.get_mut(&node) else { return };
        if has_answered {
            reads.keys.retain(|&other| other != key);
            reads.due = Some(now);
        } else {
            reads.failures += 1;
            reads.due = (reads.failures < TRIES_MAX).then(|| now + TRY_EVERY);
        }
    }
}
