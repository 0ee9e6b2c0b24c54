//! Which key an operation is for.

use crate::Rng;
use crate::luck::mix;
use reprise_plan::{Span, Workload};

/// Picks keys as a plan's workload says: by `key_skew` or `zipf`, around a hot set that may move.
#[derive(Clone, Copy, Debug)]
pub struct KeyDistribution {
    skew: u32,
    zipf: bool,
    moves_every: Span,
}

impl KeyDistribution {
    /// The distribution of this workload.
    pub fn new(workload: &Workload) -> KeyDistribution {
        let Workload { key_skew: skew, zipf, hot_keys_move_every: moves_every, .. } = *workload;
        KeyDistribution { skew, zipf, moves_every }
    }

    /// One of `count` keys, for an operation that arrives at `now`.
    pub fn pick(&self, rng: &mut Rng, count: u32, now: Span) -> u32 {
        let rank = if self.zipf { zipf(rng, count) } else { rng.skewed(count, self.skew) };
        match now.as_micros().checked_div(self.moves_every.as_micros()) {
            Some(moves @ 1..) if count > 0 => {
                ((u64::from(rank) + (mix(moves, 1) >> 1)) % u64::from(count)) as u32
            }
            _ => rank,
        }
    }
}

/// A rank from zero, with a chance in proportion to `1 / (rank + 1)`. Each power of two is as
/// likely as another, and a draw within one is kept with the chance that makes the proportion
/// exact.
fn zipf(rng: &mut Rng, count: u32) -> u32 {
    let count = u64::from(count.max(1));
    loop {
        let low = 1 << rng.below(u64::from(count.ilog2()) + 1);
        let place = low + rng.below(low);
        if place <= count && rng.below(place) < low {
            return place as u32 - 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn counts(keys: KeyDistribution, now: Span) -> Vec<u32> {
        let (mut rng, mut counts) = (Rng::new(1), vec![0; 100]);
        (0..100_000).for_each(|_| counts[keys.pick(&mut rng, 100, now) as usize] += 1);
        counts
    }

    #[test]
    fn the_tenth_zipf_key_gets_a_tenth_of_the_first_one_s_operations_until_the_hot_keys_move() {
        let keys = KeyDistribution { skew: 1, zipf: true, moves_every: Span::secs(10) };
        let (early, late) = (counts(keys, Span::secs(9)), counts(keys, Span::secs(11)));
        assert!((18_500..20_000).contains(&early[0]) && (1_750..2_100).contains(&early[9]));
        assert!(late[0] < 10_000 && late.iter().max() == Some(&early[0]));
    }
}
