//! What is going to happen, in order.

use super::due::Due;
use super::wheel::Wheel;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Larger buffers are freed and not kept for reuse.
const POOLED_BYTES: usize = 16 << 10;
const LANE_BITS: u32 = 20;
const LATEST: u64 = u64::MAX >> LANE_BITS;

/// Something due, with its payload.
pub(crate) struct Parcel {
    pub due: Due,
    /// The event that sent it.
    pub cause: u64,
    /// The hash of `bytes`.
    pub digest: u64,
    pub bytes: Vec<u8>,
}

impl Parcel {
    pub fn new(due: Due) -> Parcel {
        Parcel { due, cause: 0, digest: 0, bytes: Vec::new() }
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
    slots: Vec<Parcel>,
    free: Vec<u32>,
    inserted: u64,
    now: u64,
}

impl Queue {
    const SLOT_BITS: u32 = 26;

    // Inlined, so that `due` is built where it will stay.
    #[inline(always)]
    pub fn push(&mut self, at: u64, due: Due, cause: u64) -> &mut Parcel {
        let parcel = self.take_slot(at, due.lane());
        (parcel.due, parcel.cause, parcel.digest) = (due, cause, 0);
        parcel.bytes.clear();
        parcel
    }

    #[inline(always)]
    pub fn push_bytes(&mut self, at: u64, due: Due, cause: u64, digest: u64, bytes: &[u8]) {
        let parcel = self.push(at, due, cause);
        parcel.digest = digest;
        parcel.bytes.extend_from_slice(bytes);
    }

    #[inline(never)]
    fn take_slot(&mut self, at: u64, lane: u32) -> &mut Parcel {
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
        self.slots.push(Parcel::new(Due::End));
        self.near.add_slot();
        self.slots.len() - 1
    }

    /// Moves the next parcel into `parcel`, and returns its time.
    #[inline]
    pub fn pop(&mut self, parcel: &mut Parcel) -> u64 {
        let Reverse(far) = *self.far.peek().unwrap_or(&Reverse(u128::MAX));
        let key = self
            .near
            .pop_below(self.now, far)
            .unwrap_or_else(|| self.far.pop().expect("the end of the run is always pending").0);
        let slot = key as u32 & ((1 << Self::SLOT_BITS) - 1);
        if parcel.bytes.capacity() > POOLED_BYTES {
            parcel.bytes = Vec::new();
        }
        let next = &mut self.slots[slot as usize];
        (parcel.due, parcel.cause, parcel.digest) = (next.due, next.cause, next.digest);
        std::mem::swap(&mut parcel.bytes, &mut next.bytes);
        self.free.push(slot);
        self.now = (key >> (64 + LANE_BITS)) as u64;
        self.now
    }
}

#[cfg(test)]
mod tests {
    use super::{Due, Parcel, Queue};
    use crate::Dice;
    use std::collections::BTreeSet;

    #[test]
    fn things_come_out_by_time_then_lane_then_insertion_however_near_or_crowded() {
        let (mut queue, mut expected) = (Queue::default(), BTreeSet::new());
        let (mut dice, mut now, mut parcel) = (Dice::new(1), 0, Parcel::new(Due::End));
        for number in 0..200_000 {
            let reach = [1, 20, 600, 33_000, 300_000][number as usize / 1_000 % 5];
            let at = now + dice.below(reach);
            let due = Due::Arrival { source: dice.below(3) as usize };
            queue.push(at, due, number);
            expected.insert((at, due.lane(), number));
            while dice.below(2) == 0
                && let Some((at, _, number)) = expected.pop_first()
            {
                now = queue.pop(&mut parcel);
                assert_eq!((now, parcel.cause), (at, number));
            }
        }
    }
}
