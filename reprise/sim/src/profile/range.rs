//! A range from which each seed draws.

use crate::Rng;
use crate::validate::within;
use reprise_plan::{PlanError, Span};
use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer};
use std::fmt::Display;

/// Written as `[low, high]`, both included, or as one value.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Range<T> {
    pub low: T,
    pub high: T,
}

/// Something that can be drawn.
pub(crate) trait Quantity: Copy + PartialOrd + Display + DeserializeOwned {
    fn to_number(self) -> u64;
    fn from_number(number: u64) -> Self;
}

impl Quantity for u64 {
    fn to_number(self) -> u64 {
        self
    }

    fn from_number(number: u64) -> u64 {
        number
    }
}

impl Quantity for u32 {
    fn to_number(self) -> u64 {
        self.into()
    }

    fn from_number(number: u64) -> u32 {
        number.try_into().expect("it lies between two u32s")
    }
}

impl Quantity for Span {
    fn to_number(self) -> u64 {
        self.as_micros()
    }

    fn from_number(number: u64) -> Span {
        Span::micros(number)
    }
}

impl<T: Quantity> Range<T> {
    pub fn uniform(self, rng: &mut Rng) -> T {
        T::from_number(rng.between(self.low.to_number(), self.high.to_number()))
    }

    /// Every order of magnitude is about as likely as any other.
    pub fn log_uniform(self, rng: &mut Rng) -> T {
        T::from_number(rng.log_uniform(self.low.to_number(), self.high.to_number()))
    }

    /// As [`Range::log_uniform`], but with this chance exactly the high end.
    pub fn often_high(self, percent: u32, rng: &mut Rng) -> T {
        if rng.percent(percent) { self.high } else { self.log_uniform(rng) }
    }

    /// The value in the range that is nearest to this one.
    pub fn clamp(self, value: T) -> T {
        T::from_number(value.to_number().clamp(self.low.to_number(), self.high.to_number()))
    }

    pub fn check(self, field: impl Display, min: T, max: T) -> Result<(), PlanError> {
        within(&field, self.low, min, max)?;
        within(&field, self.high, min, max)
    }
}

impl<'de, T: Quantity> Deserialize<'de> for Range<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Range<T>, D::Error> {
        let read = |value: &toml::Value| {
            T::deserialize(value.clone()).map_err(|error| D::Error::custom(error.message()))
        };
        let value = toml::Value::deserialize(deserializer)?;
        let (low, high) = match value.as_array().map(Vec::as_slice) {
            None => (read(&value)?, read(&value)?),
            Some([low, high]) => (read(low)?, read(high)?),
            Some(_) => return Err(D::Error::custom("write one value, or [low, high]")),
        };
        if low > high {
            return Err(D::Error::custom(format_args!("{low} is above {high}; write [low, high]")));
        }
        Ok(Range { low, high })
    }
}
