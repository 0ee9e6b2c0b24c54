//! Keyed random numbers, which the rest of the project calls *luck*.
//!
//! There is no single random stream. Each draw is a hash of who makes it, why, in which
//! millisecond, and how many draws that party has already made in that millisecond. So an extra
//! draw changes only that party's other draws in that millisecond, and a failure usually survives
//! the removal of an unrelated fault. Shrinking and mutation both depend on this.
//!
//! A plan's luck, and a seed, pass through [`reprise_plan::salted`] before anything is drawn from them.

use crate::Rng;

/// Time buckets are `1 << BUCKET_BITS` microseconds long.
const BUCKET_BITS: u32 = 10;

/// Why a draw is made.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Link = 1,
    Upstream,
    Downstream,
    Client,
    Random,
    Sync,
    Job,
    Boot,
    Wake,
    TimerSlack,
    Buggify,
    Fault,
    Background,
    Burst,
    Expansion,
    Entropy,
    IoTask,
    LateWrite,
    Directed = 64,
    Tcp = 96,
    Scheduling = 128,
    Preemption,
    Choice = 160,
}

impl Purpose {
    /// The key of one entity's draws for this purpose.
    #[inline]
    pub fn of(self, entity: u64) -> u64 {
        mix(self as u64, entity)
    }
}

/// Combines two keys into an unrelated third.
#[inline]
pub(crate) fn mix(a: u64, b: u64) -> u64 {
    Rng::new(a.wrapping_mul(0xd6e8_feb8_6659_fd93).rotate_left(32) ^ b).next_u64()
}

/// Counts one party's draws within the present time bucket.
#[derive(Clone, Copy, Default)]
pub(crate) struct Draws {
    /// The bucket in the high bits, the count in the low ones.
    place: u64,
}

impl Draws {
    const COUNT_BITS: u32 = 24;

    /// 64 random bits. `key` is the luck in force combined with the party's own key.
    #[inline]
    pub fn next(&mut self, key: u64, now: u64) -> u64 {
        self.place = (self.place + 1).max((now >> BUCKET_BITS) << Self::COUNT_BITS);
        mix(self.place, key)
    }
}

/// A heavy-tailed delay.
#[derive(Clone, Copy, Default)]
pub(crate) struct Latency {
    pub typical: u64,
    pub longest: u64,
}

impl Latency {
    /// Usually within half of typical. One draw in 32 is doubled, one in 64 doubled again, and so
    /// on.
    #[inline]
    pub fn draw(self, bits: u64) -> u64 {
        let usual = self.typical / 2 + (((bits >> 44) * self.typical) >> 20);
        let doublings = (bits | 1 << 24).trailing_zeros().saturating_sub(4);
        (usual << doublings).min(self.longest.max(usual)).max(1)
    }
}

impl Rng {
    /// True with this chance in a hundred.
    pub(crate) fn percent(&mut self, percent: u32) -> bool {
        self.below(100) < u64::from(percent)
    }

    /// True with this chance in a million.
    pub(crate) fn per_million(&mut self, chance: u32) -> bool {
        self.below(1_000_000) < u64::from(chance)
    }

    /// A uniform number in `low..=high`.
    pub(crate) fn between(&mut self, low: u64, high: u64) -> u64 {
        low + self.below((high - low).saturating_add(1))
    }

    /// A number in `low..=high`, with every order of magnitude about as likely as any other.
    pub(crate) fn log_uniform(&mut self, low: u64, high: u64) -> u64 {
        // A logarithm in 32.32 fixed point that is exact at powers of two and linear between.
        let log = |n: u128| (u128::from(n.ilog2()) << 32) + ((n << 32) >> n.ilog2()) - (1 << 32);
        let (from, until) = (log(u128::from(low) + 1), log(u128::from(high) + 2));
        let drawn = from + u128::from(self.below((until - from) as u64));
        let number = (((1 << 32) + (drawn & 0xffff_ffff)) << (drawn >> 32)) >> 32;
        (number - 1).clamp(low.into(), high.into()) as u64
    }

    /// One of `items`, unless there are none.
    pub(crate) fn pick<'a, T>(&mut self, items: &'a [T]) -> Option<&'a T> {
        items.get(self.below(items.len() as u64) as usize)
    }

    /// Puts `items` in a random order.
    pub(crate) fn shuffle<T>(&mut self, items: &mut [T]) {
        for last in (1..items.len()).rev() {
            items.swap(last, self.below(last as u64 + 1) as usize);
        }
    }
}
