//! Which keys are read and written, and what their values are.

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;

pub const VALUE_BYTES: usize = 100;
const STAMP_DIGITS: usize = 16;
/// A prime above any number of keys, so that multiplying by it only shuffles them.
const SCATTER: u64 = 4_294_967_311;

/// The shape of the traffic.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Mix {
    /// Operations offered each second
    #[arg(long, default_value_t = 60_000, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    pub rate: u32,
    /// The percentage of them that write
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(0..=100))]
    pub writes: u32,
    /// The exponent of the keys' Zipf distribution; 0 is uniform
    #[arg(long, default_value_t = 0.99)]
    pub zipf: f64,
    /// The percentage of reads that pick any key with equal chance
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(0..=100))]
    pub cold_reads: u32,
    /// Send each pipeline's reads before its writes, so that the tail looks them up
    // Spared four nodes their cold reads before chainkv read each key once. Off because real clients mix
    // the two. Turn it on to time such a version on one disk. See journal/twenty-times-memory.md.
    #[arg(long)]
    pub reads_first: bool,
}

/// One connection's source of keys.
pub struct Keys {
    count: u32,
    ranks: Zipf<f64>,
    mix: Mix,
    /// The hottest key. The others lie all over, so that they do not share pages.
    hottest: u64,
    rng: SmallRng,
}

impl Keys {
    pub fn new(mix: &Mix, count: u32, run: u32) -> Result<Keys> {
        ensure!(mix.zipf >= 0.0, "the Zipf exponent must not be negative");
        Ok(Keys {
            count,
            ranks: Zipf::new(count.into(), mix.zipf)?,
            mix: *mix,
            hottest: run.into(),
            rng: SmallRng::seed_from_u64(fastrand::u64(..)),
        })
    }

    /// A key, and whether to write it.
    pub fn draw(&mut self) -> (u32, bool) {
        let is_write = self.rng.random_ratio(self.mix.writes, 100);
        if !is_write && self.rng.random_ratio(self.mix.cold_reads, 100) {
            return (self.rng.random_range(0..self.count), false);
        }
        (self.by_rank(), is_write)
    }

    /// A key, which is likely to be a hot one.
    pub fn by_rank(&mut self) -> u32 {
        let (rank, count) = (self.rng.sample(self.ranks) as u64 - 1, u64::from(self.count));
        ((rank * (SCATTER % count) + self.hottest) % count) as u32
    }
}

/// Sixteen bytes.
pub fn key_name(key: u32) -> String {
    format!("load:{key:011}")
}

/// The stamp, and then noise that follows from it and the key. So the stamp stands for the value.
pub fn value(key: u32, stamp: u64) -> String {
    let mut noise = fastrand::Rng::with_seed(stamp ^ u64::from(key).wrapping_mul(SCATTER << 7 | 1));
    let mut value = format!("{stamp:0STAMP_DIGITS$x}").into_bytes();
    value.resize(VALUE_BYTES, 0);
    noise.fill(&mut value[STAMP_DIGITS..]);
    value[STAMP_DIGITS..].iter_mut().for_each(|byte| *byte = b'0' + *byte % 64);
    String::from_utf8(value).expect("it is ASCII")
}

/// The stamp of a value, if every byte is as it would have been written under this key.
pub fn stamp_of(key: u32, found: &[u8]) -> Option<u64> {
    let digits = str::from_utf8(found.get(..STAMP_DIGITS)?).ok()?;
    u64::from_str_radix(digits, 16).ok().filter(|&stamp| value(key, stamp).as_bytes() == found)
}
