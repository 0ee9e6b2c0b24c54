//! The IDs of campaigns and leases, and random keys.

use serde::{Deserialize, Serialize};
use std::fmt;
use std::str::FromStr;

/// A campaign's number on a farm, written as `farm-12`. Later ones are greater. It can also be read
/// from the campaign's [whole name](super::Status::name).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FarmId(pub u32);

/// Text that is not a [`FarmId`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("`{0}` does not name a campaign on a farm, as farm-12 would")]
pub struct ParseFarmIdError(String);

impl FarmId {
    /// The number in a name that has a nonce too.
    pub(crate) fn of_whole_name(name: &str) -> Option<FarmId> {
        split_name(name).1.and(name.parse().ok())
    }
}

impl FromStr for FarmId {
    type Err = ParseFarmIdError;

    fn from_str(text: &str) -> Result<FarmId, ParseFarmIdError> {
        let number = split_name(text).0.parse::<i32>().ok();
        let number = number.and_then(|number| number.try_into().ok());
        number.map(FarmId).ok_or_else(|| ParseFarmIdError(text.into()))
    }
}

/// The number in a campaign's name, and the nonce if the name has one.
pub(super) fn split_name(name: &str) -> (&str, Option<u32>) {
    let rest = name.strip_prefix("farm-").unwrap_or(name);
    let parts = rest.split_once('-').map(|(number, it)| (number, u32::from_str_radix(it, 16).ok()));
    parts.filter(|(_, nonce)| nonce.is_some()).unwrap_or((rest, None))
}

impl fmt::Display for FarmId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("farm-{}", self.0))
    }
}

reprise_plan::serde_as_text!(FarmId);

/// A lease's number. Work that is issued again gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeaseId(pub u64);

impl fmt::Display for LeaseId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Text that nobody else can guess: a token, a worker's identity or a submission's. It is left
/// out of debugging output.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(pub String);

impl Key {
    /// A fresh key of 128 bits.
    pub fn random() -> Key {
        let mut bytes = [0; 16];
        getrandom::fill(&mut bytes).expect("the kernel has randomness");
        Key(format!("{:032x}", u128::from_le_bytes(bytes)))
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}
