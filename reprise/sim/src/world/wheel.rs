//! A timing wheel: keys that are due soon, filed by time so that few need be compared.

/// A bucket spans `1 << BUCKET_BITS` microseconds, so that even in a burst it holds only a few.
const BUCKET_BITS: u32 = 3;
const BUCKETS: usize = 64 * 64;
/// Bounds the work of filing a key when very many are due together.
const STEPS_MAX: usize = 16;
const NONE: u32 = u32::MAX;

pub(super) struct Wheel {
    /// The first slot of each bucket's list, which is in order of key.
    firsts: Box<[u32; BUCKETS]>,
    /// By slot: its key, and the next slot of its list.
    links: Vec<(u128, u32)>,
    /// A bit for each bucket that holds something, and one for each word of those.
    buckets_used: [u64; 64],
    words_used: u64,
}

impl Default for Wheel {
    fn default() -> Wheel {
        let firsts = Box::new([NONE; BUCKETS]);
        Wheel { firsts, links: Vec::new(), buckets_used: [0; 64], words_used: 0 }
    }
}

fn bucket_of(time: u64) -> usize {
    (time >> BUCKET_BITS) as usize % BUCKETS
}

impl Wheel {
    /// Allows for one more slot. They are numbered from zero.
    pub fn add_slot(&mut self) {
        self.links.push((0, NONE));
    }

    /// Files a key that is due `at`, unless that is too far from `now` or too crowded.
    #[inline]
    pub fn try_insert(&mut self, now: u64, at: u64, key: u128, slot: u32) -> bool {
        if (at >> BUCKET_BITS) - (now >> BUCKET_BITS) >= BUCKETS as u64 {
            return false;
        }
        let bucket = bucket_of(at);
        let (mut before, mut after, mut steps) = (NONE, self.firsts[bucket], 0);
        while let Some(&(other, next)) = self.links.get(after as usize)
            && other < key
        {
            (before, after, steps) = (after, next, steps + 1);
            if steps == STEPS_MAX {
                return false;
            }
        }
        self.links[slot as usize] = (key, after);
        match self.links.get_mut(before as usize) {
            Some((_, next)) => *next = slot,
            None => self.firsts[bucket] = slot,
        }
        self.buckets_used[bucket / 64] |= 1 << (bucket % 64);
        self.words_used |= 1 << (bucket / 64);
        true
    }

    pub fn least(&self, now: u64) -> Option<u128> {
        Some(self.links[self.firsts[self.first_used_from(bucket_of(now))?] as usize].0)
    }

    /// Removes the least key if it is below `limit`. None may be due before `now`.
    #[inline]
    pub fn pop_below(&mut self, now: u64, limit: u128) -> Option<u128> {
        let bucket = self.first_used_from(bucket_of(now))?;
        let (key, next) = self.links[self.firsts[bucket] as usize];
        if key >= limit {
            return None;
        }
        self.firsts[bucket] = next;
        let word = &mut self.buckets_used[bucket / 64];
        *word ^= u64::from(next == NONE) << (bucket % 64);
        self.words_used ^= u64::from(*word == 0) << (bucket / 64);
        Some(key)
    }

    /// Goes once round the wheel.
    #[inline]
    fn first_used_from(&self, start: usize) -> Option<usize> {
        let rest_of_word = self.buckets_used[start / 64] & u64::MAX << (start % 64);
        let next_word = start / 64 + 1;
        let skipped = self.words_used.rotate_right(next_word as u32).trailing_zeros() as usize;
        let later = (next_word + skipped) % 64;
        let (word, bits) = match rest_of_word {
            0 => (later, self.buckets_used[later]),
            bits => (start / 64, bits),
        };
        (bits != 0).then(|| (word * 64 + bits.trailing_zeros() as usize) % BUCKETS)
    }
}
