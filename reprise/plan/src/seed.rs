//! Seeds.

use std::fmt;
use std::str::FromStr;

/// A 64-bit seed. It is a string in JSON, where numbers that large lose digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seed(pub u64);

/// Text that is not a [`Seed`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("seed `{0}` is not a 64-bit number; write it in decimal or as 0x hex")]
pub struct ParseSeedError(String);

impl FromStr for Seed {
    type Err = ParseSeedError;

    fn from_str(text: &str) -> Result<Seed, ParseSeedError> {
        let (digits, radix) = text.strip_prefix("0x").map_or((text, 10), |hex| (hex, 16));
        u64::from_str_radix(digits, radix).map(Seed).map_err(|_| ParseSeedError(text.into()))
    }
}

impl fmt::Display for Seed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

crate::serde_as_text!(Seed);
