//! What is going to happen, in order.

use super::due::Due;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Entries due sooner than this go in the short sorted list, while that has room.
const NEAR_MICROS: u64 = 20_000;
const NEAR_CAPACITY: usize = 16;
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
    /// Latest first.
    near: Vec<u128>,
    far: BinaryHeap<Reverse<u128>>,
    /// A free slot keeps its buffer, so that a steady flow of messages allocates nothing.
    slots: Vec<Parcel>,
    free: Vec<u32>,
    inserted: u64,
    now: u64,
}

impl Queue {
    const SLOT_BITS: u32 = 26;

    #[inline]
    pub fn push(&mut self, at: u64, due: Due, cause: u64) -> &mut Parcel {
        assert!(at >= self.now, "nothing can be scheduled in the past");
        let slot = self.free.pop().map_or_else(|| self.grow(), |slot| slot as usize);
        self.inserted += 1;
        let when = at.min(LATEST) << LANE_BITS | u64::from(due.lane());
        let key =
            u128::from(when) << 64 | u128::from(self.inserted << Self::SLOT_BITS | slot as u64);
        if at - self.now < NEAR_MICROS && self.near.len() < NEAR_CAPACITY {
            let mut place = self.near.len();
            self.near.push(key);
            while place > 0 && self.near[place - 1] < key {
                self.near[place] = self.near[place - 1];
                place -= 1;
            }
            self.near[place] = key;
        } else {
            self.far.push(Reverse(key));
        }
        let parcel = &mut self.slots[slot];
        (parcel.due, parcel.cause, parcel.digest) = (due, cause, 0);
        parcel.bytes.clear();
        parcel
    }

    #[inline]
    pub fn push_bytes(&mut self, at: u64, due: Due, cause: u64, digest: u64, bytes: &[u8]) {
        let parcel = self.push(at, due, cause);
        parcel.digest = digest;
        parcel.bytes.extend_from_slice(bytes);
    }

    #[cold]
    fn grow(&mut self) -> usize {
        assert!(self.slots.len() < 1 << Self::SLOT_BITS, "too many events are pending");
        self.slots.push(Parcel::new(Due::End));
        self.slots.len() - 1
    }

    /// Swaps the next parcel into `parcel`, and returns its time.
    #[inline]
    pub fn pop(&mut self, parcel: &mut Parcel) -> u64 {
        let Reverse(far) = *self.far.peek().unwrap_or(&Reverse(u128::MAX));
        let key = self
            .near
            .pop_if(|near| *near < far)
            .unwrap_or_else(|| self.far.pop().expect("the end of the run is always pending").0);
        let slot = key as u32 & ((1 << Self::SLOT_BITS) - 1);
        if parcel.bytes.capacity() > POOLED_BYTES {
            parcel.bytes = Vec::new();
        }
        std::mem::swap(parcel, &mut self.slots[slot as usize]);
        self.free.push(slot);
        self.now = (key >> (64 + LANE_BITS)) as u64;
        self.now
    }
}
