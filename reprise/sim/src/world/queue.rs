//! The queue of future events, in order of time.

use super::due::Due;
use super::wheel::Wheel;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Larger buffers are freed and not kept for reuse.
const POOLED_BYTES: usize = 16 << 10;
const LANE_BITS: u32 = 20;
const LATEST: u64 = u64::MAX >> LANE_BITS;

/// A scheduled event, with its payload.
pub(crate) struct QueuedEvent {
    pub due: Due,
    /// The event that sent it.
    pub cause: u64,
    /// The hash of `bytes`.
    pub digest: u64,
    pub bytes: Vec<u8>,
}

impl QueuedEvent {
    pub fn new(due: Due) -> QueuedEvent {
        QueuedEvent { due, cause: 0, digest: 0, bytes: Vec::new() }
    }
}

/// A key packs time, lane, order of insertion and slot. Ties are settled by lane first, so that
/// the order of two parties' events does not depend on which was scheduled first.
#[derive(Default)]
pub(crate) struct Queue {
    near: Wheel,
    /// The keys that the wheel would not take.
    far: BinaryHeap<Reverse<u128>>,
    /// A free slot keeps its buffer, so that a steady flow of messages allocates nothing.
    slots: Vec<QueuedEvent>,
    free: Vec<u32>,
    inserted: u64,
    now: u64,
}

impl Queue {
    const SLOT_BITS: u32 = 26;

    // Inlined, so that `due` is built where it will stay.
    #[inline(always)]
    pub fn push(&mut self, at: u64, due: Due, cause: u64) -> &mut QueuedEvent {
        let queued = self.take_slot(at, due.lane());
        (queued.due, queued.cause, queued.digest) = (due, cause, 0);
        queued.bytes.clear();
        queued
    }

    #[inline(always)]
    pub fn push_bytes(&mut self, at: u64, due: Due, cause: u64, digest: u64, bytes: &[u8]) {
        let queued = self.push(at, due, cause);
        queued.digest = digest;
        queued.bytes.extend_from_slice(bytes);
    }

    #[inline(never)]
    fn take_slot(&mut self, at: u64, lane: u32) -> &mut QueuedEvent {
        assert!(at >= self.now, "nothing can be scheduled in the past");
        let slot = self.free.pop().map_or_else(|| self.grow(), |slot| slot as usize);
        self.inserted += 1;
        let when = at.min(LATEST) << LANE_BITS | u64::from(lane);
        let key =
            u128::from(when) << 64 | u128::from(self.inserted << Self::SLOT_BITS | slot as u64);
        if !self.near.try_insert(self.now, at, key, slot as u32) {
            self.far.push(Reverse(key));
        }
        &mut self.slots[slot]
    }

    #[cold]
    fn grow(&mut self) -> usize {
        assert!(self.slots.len() < 1 << Self::SLOT_BITS, "too many events are pending");
        self.slots.push(QueuedEvent::new(Due::End));
        self.near.add_slot();
        self.slots.len() - 1
    }

    /// Every pending event, and some that are over. Changing one does not change its place.
    pub fn pending(&mut self) -> impl Iterator<Item = &mut Due> {
        self.slots.iter_mut().map(|queued| &mut queued.due)
    }

    pub fn next_time(&self) -> u64 {
        let keys = self.far.peek().map(|far| far.0).into_iter().chain(self.near.least(self.now));
        keys.min().map_or(LATEST, |key| (key >> (64 + LANE_BITS)) as u64)
    }

    /// Moves the next event into `queued`, and returns its time.
    #[inline]
    pub fn pop(&mut self, queued: &mut QueuedEvent) -> u64 {
        let Reverse(far) = *self.far.peek().unwrap_or(&Reverse(u128::MAX));
        let key = self
            .near
            .pop_below(self.now, far)
            .unwrap_or_else(|| self.far.pop().expect("the end of the run is always pending").0);
        let slot = key as u32 & ((1 << Self::SLOT_BITS) - 1);
        if queued.bytes.capacity() > POOLED_BYTES {
            queued.bytes = Vec::new();
        }
        let next = &mut self.slots[slot as usize];
        (queued.due, queued.cause, queued.digest) = (next.due, next.cause, next.digest);
        std::mem::swap(&mut queued.bytes, &mut next.bytes);
        self.free.push(slot);
        self.now = (key >> (64 + LANE_BITS)) as u64;
        self.now
    }
}

#[cfg(test)]
mod tests {
    use super::{Due, Queue, QueuedEvent};
    use crate::Rng;
    use std::collections::BTreeSet;

    #[test]
    fn things_come_out_by_time_then_lane_then_insertion_however_near_or_crowded() {
        let (mut queue, mut expected) = (Queue::default(), BTreeSet::new());
        let (mut rng, mut now, mut queued) = (Rng::new(1), 0, QueuedEvent::new(Due::End));
        for number in 0..200_000 {
            let reach = [1, 20, 600, 33_000, 300_000][number as usize / 1_000 % 5];
            let at = now + rng.below(reach);
            let due = Due::Arrival { source: rng.below(3) as usize };
            queue.push(at, due, number);
            expected.insert((at, due.lane(), number));
            while rng.below(2) == 0
                && let Some((at, _, number)) = expected.pop_first()
            {
                now = queue.pop(&mut queued);
                assert_eq!((now, queued.cause), (at, number));
            }
        }
    }
}
