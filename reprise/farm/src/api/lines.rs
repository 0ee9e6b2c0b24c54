//! The lines of source that a campaign's runs reached. Its submitter works them out, since only they
//! have the base's sources.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A campaign's line coverage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lines {
    /// How many runs were made again.
    pub runs: u64,
    /// How many of each file's lines they reached, and how many it has. It is empty unless every line was
    /// watched.
    pub files: BTreeMap<String, (u32, u32)>,
    /// If there is a base.
    pub changed: Option<Untested>,
}

impl Lines {
    /// The sums over all files, if every line was watched.
    pub fn totals(&self) -> Option<(u64, u64)> {
        let counts = self.files.values().map(|&(reached, all)| (reached.into(), all.into()));
        counts.reduce(|sum: (u64, u64), file| (sum.0 + file.0, sum.1 + file.1))
    }
}

/// What no run reached of a change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Untested {
    /// How many of the changed lines have code.
    pub lines: usize,
    /// Those that no run reached, by file.
    pub unreached: BTreeMap<String, Vec<u32>>,
    /// The changed files and functions of which the build has no code. Nothing in the simulation
    /// calls them, or else the compiler has left no trace of them.
    pub without_code: Vec<String>,
}
