//! Build IDs.

use crate::runner::BuildError;
use std::fmt;
use std::str::FromStr;

const DIGITS: usize = 32;

/// A hash of a build's executable, as 32 hex digits.
///
/// The executable is static, so nothing outside it can change a trace, and the ID needs no list
/// of things that might.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BuildId(String);

impl BuildId {
    /// The ID of an executable with these contents.
    pub fn of(executable: &[u8]) -> BuildId {
        BuildId::of_hash(blake3::hash(executable))
    }

    /// The same, for an executable that is not all in memory.
    pub fn of_stream(executable: impl std::io::Read) -> std::io::Result<BuildId> {
        Ok(BuildId::of_hash(blake3::Hasher::new().update_reader(executable)?.finalize()))
    }

    /// The same, for an executable with this hash.
    pub fn of_hash(hash: blake3::Hash) -> BuildId {
        BuildId(hash.to_hex()[..DIGITS].into())
    }

    /// All the digits.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The first 12 digits, which [`BuildCache::find`](crate::runner::BuildCache::find) accepts
    /// too.
    pub fn short(&self) -> &str {
        &self.0[..12]
    }
}

impl fmt::Display for BuildId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl FromStr for BuildId {
    type Err = BuildError;

    fn from_str(text: &str) -> Result<BuildId, BuildError> {
        if text.len() == DIGITS && text.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            Ok(BuildId(text.to_ascii_lowercase()))
        } else {
            Err(BuildError::Malformed(text.into()))
        }
    }
}

reprise_plan::serde_as_text!(BuildId);
