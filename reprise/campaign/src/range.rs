//! Ranges of seeds.

use reprise_plan::{ParseSeedError, Seed};
use std::fmt;
use std::ops::Range;
use std::str::FromStr;

/// A half-open range of seeds that is not empty, written `A..B`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SeedRange {
    start: u64,
    end: u64,
}

/// Text or numbers that are not a [`SeedRange`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum RangeError {
    /// It is not of the form `A..B`.
    #[error("range `{0}` is not of the form A..B, such as 0..1000")]
    Form(String),
    /// One of its ends is not a seed.
    #[error("the range's {0} is wrong: {1}")]
    Bound(&'static str, ParseSeedError),
    /// It holds no seed.
    #[error("range {0}..{1} is empty; its end is left out, and must be greater than its start")]
    Empty(u64, u64),
}

impl SeedRange {
    /// The seeds from `start` up to, but not including, `end`.
    pub fn new(start: u64, end: u64) -> Result<SeedRange, RangeError> {
        if start < end { Ok(SeedRange { start, end }) } else { Err(RangeError::Empty(start, end)) }
    }

    /// The seeds as plain numbers.
    pub fn numbers(&self) -> Range<u64> {
        self.start..self.end
    }

    /// How many seeds it holds.
    pub fn count(&self) -> u64 {
        self.end - self.start
    }
}

impl FromStr for SeedRange {
    type Err = RangeError;

    fn from_str(text: &str) -> Result<SeedRange, RangeError> {
        let (start, end) = text.split_once("..").ok_or_else(|| RangeError::Form(text.into()))?;
        let bound = |name, text: &str| text.parse().map_err(|error| RangeError::Bound(name, error));
        let (Seed(start), Seed(end)) = (bound("start", start)?, bound("end", end)?);
        SeedRange::new(start, end)
    }
}

impl fmt::Display for SeedRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}..{}", self.start, self.end)
    }
}

reprise_plan::serde_as_text!(SeedRange);

/// Writes a set of seeds as a list of [`SeedRange`]s.
pub(crate) mod as_list {
    use super::SeedRange;
    use rangemap::RangeSet;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(seeds: &RangeSet<u64>, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(seeds.iter().map(|range| SeedRange { start: range.start, end: range.end }))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<RangeSet<u64>, D::Error> {
        Ok(Vec::<SeedRange>::deserialize(from)?.iter().map(SeedRange::numbers).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ends_may_be_decimal_or_hex() {
        assert_eq!("10..0x20".parse::<SeedRange>().unwrap().numbers(), 10..32);
        assert_eq!("0..0xffffffffffffffff".parse::<SeedRange>().unwrap().count(), u64::MAX);
    }

    #[test]
    fn a_bad_range_says_which_part_is_wrong() {
        let complaint = |text: &str| text.parse::<SeedRange>().unwrap_err().to_string();
        assert!(complaint("7").contains("A..B"));
        assert!(complaint("x..9").contains("start"));
        assert!(complaint("1..=9").contains("end"));
        assert!(complaint("9..9").contains("empty"));
    }
}
