//! Times and durations in whole microseconds, so that no result depends on floating point.

use alloc::string::String;
use core::fmt;
use core::ops::{Add, AddAssign, Div, Mul, Sub};
use core::str::FromStr;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A length of time. Written and parsed exactly, as `"1.5s"`, `"250ms"` or `"40us"`.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Span(u64);

impl Span {
    /// No time at all.
    pub const ZERO: Span = Span(0);

    /// This many microseconds.
    pub const fn micros(micros: u64) -> Span {
        Span(micros)
    }

    /// This many milliseconds.
    pub const fn millis(millis: u64) -> Span {
        Span(millis * 1_000)
    }

    /// This many seconds.
    pub const fn secs(secs: u64) -> Span {
        Span(secs * 1_000_000)
    }

    /// The length in microseconds.
    pub const fn as_micros(self) -> u64 {
        self.0
    }

    /// The difference, or zero if `other` is longer.
    pub const fn saturating_sub(self, other: Span) -> Span {
        Span(self.0.saturating_sub(other.0))
    }
}

impl Add for Span {
    type Output = Span;
    fn add(self, other: Span) -> Span {
        Span(self.0 + other.0)
    }
}

impl AddAssign for Span {
    fn add_assign(&mut self, other: Span) {
        self.0 += other.0;
    }
}

impl Sub for Span {
    type Output = Span;
    fn sub(self, other: Span) -> Span {
        Span(self.0 - other.0)
    }
}

impl Mul<u64> for Span {
    type Output = Span;
    fn mul(self, factor: u64) -> Span {
        Span(self.0 * factor)
    }
}

impl Div<u64> for Span {
    type Output = Span;
    fn div(self, divisor: u64) -> Span {
        Span(self.0 / divisor)
    }
}

/// Unit suffixes with their number of decimal places, largest first.
const UNITS: [(&str, u32); 3] = [("s", 6), ("ms", 3), ("us", 0)];

impl fmt::Display for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let fits = |&(_, places): &(&str, u32)| self.0 >= 10u64.pow(places);
        let (unit, places) = UNITS.into_iter().find(fits).unwrap_or(UNITS[0]);
        let (whole, fraction) = (self.0 / 10u64.pow(places), self.0 % 10u64.pow(places));
        let number = alloc::format!("{whole}.{fraction:0width$}", width = places as usize);
        f.pad(&alloc::format!("{}{unit}", number.trim_end_matches('0').trim_end_matches('.')))
    }
}

impl fmt::Debug for Span {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// Text that is not a [`Span`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` is not a time; write whole microseconds with a unit, like 1.5s, 250ms or 40us")]
pub struct ParseSpanError(String);

impl FromStr for Span {
    type Err = ParseSpanError;

    fn from_str(text: &str) -> Result<Span, ParseSpanError> {
        let parse = |(unit, places): (&str, u32)| {
            let number = text.strip_suffix(unit)?;
            let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
            let missing_places = places.checked_sub(fraction.len().try_into().ok()?)?;
            let digits: u64 = [whole, fraction].concat().parse().ok()?;
            digits.checked_mul(10u64.pow(missing_places))
        };
        UNITS.into_iter().find_map(parse).map(Span).ok_or_else(|| ParseSpanError(text.into()))
    }
}

impl Serialize for Span {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for Span {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Span, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// A reading of one node's monotonic clock. It means nothing to another node or another boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Instant(pub Span);

impl Instant {
    /// The time that has passed since `earlier`, or zero if that is in the future.
    pub const fn since(self, earlier: Instant) -> Span {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Span> for Instant {
    type Output = Instant;
    fn add(self, span: Span) -> Instant {
        Instant(self.0 + span)
    }
}

/// A reading of a wall clock, in microseconds since 1970. It may step either way.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WallTime(pub i64);

impl WallTime {
    /// Microseconds from `other` to this reading; negative if this one is earlier.
    pub const fn micros_since(self, other: WallTime) -> i64 {
        self.0.saturating_sub(other.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::string::ToString;

    #[test]
    fn a_span_is_written_and_read_back_exactly() {
        for text in ["0s", "40us", "1.5ms", "250ms", "10s", "600.000001s"] {
            assert_eq!(text.parse::<Span>().unwrap().to_string(), text);
        }
    }

    #[test]
    fn a_span_needs_a_unit_and_whole_microseconds() {
        for text in ["", "5", "s", "1.5us", "-1s", "1e3s", "99999999999999999s"] {
            assert!(text.parse::<Span>().is_err(), "{text}");
        }
    }
}
