//! All that one run sent and received, at 40 bytes an operation.

use super::mix::{key_name, stamp_of};
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;

/// One GET or SET. Times are microseconds on the generator's monotonic clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Access {
    /// The key's number.
    pub key: u32,
    /// The node that was asked.
    pub node: u8,
    /// Whether it is a SET.
    pub is_write: bool,
    /// How it ended.
    pub outcome: Outcome,
    /// Names the value written or read: the run in the upper half, the write in the lower.
    pub stamp: u64,
    /// When it should have been sent, from which latency counts. Negative in the read-back.
    pub due: i64,
    /// Just before it was sent.
    pub sent: i64,
    /// Just after its reply was read, or when the client gave up.
    pub ended: i64,
}

/// How an operation ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It was carried out.
    Done,
    /// The store said that it had no effect.
    Refused,
    /// The store said that it does not know, or said nothing.
    Unknown,
    /// A read found no such key, though all were preloaded.
    Missing,
    /// A value that nobody wrote under this key, or a reply that does not fit the command.
    Garbled,
}

/// The record of one run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tape {
    /// Tells this run's values from those that were there before.
    pub run: u32,
    /// The Unix time, in microseconds, of time zero. Only for matching outages with faults.
    pub unix_zero: i64,
    /// When the offering of operations began and ended.
    pub span: (i64, i64),
    /// How many fell due, whether or not they could be sent.
    pub offered: u64,
    /// In no particular order.
    pub accesses: Vec<Access>,
}

impl Access {
    pub(super) fn read(key: u32, due: i64) -> Access {
        let outcome = Outcome::Unknown;
        Access { key, node: 0, is_write: false, outcome, stamp: 0, due, sent: 0, ended: 0 }
    }

    pub(super) fn write(key: u32, stamp: u64, due: i64) -> Access {
        Access { is_write: true, stamp, ..Access::read(key, due) }
    }

    /// Notes what a read found.
    pub(super) fn found(&mut self, value: Option<&[u8]>) {
        (self.outcome, self.stamp) = match value.map(|value| stamp_of(self.key, value)) {
            Some(Some(stamp)) => (Outcome::Done, stamp),
            Some(None) => (Outcome::Garbled, 0),
            None => (Outcome::Missing, 0),
        };
    }

    /// Whether it got a reply that can be judged.
    pub fn is_answered(&self) -> bool {
        !matches!(self.outcome, Outcome::Refused | Outcome::Unknown)
    }
}

impl fmt::Display for Access {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Access { node, outcome, stamp, .. } = self;
        let [sent, ended] = [self.sent, self.ended].map(|micros| micros as f64 / 1e6);
        let (verb, key) = (if self.is_write { "SET" } else { "GET" }, key_name(self.key));
        write!(f, "{verb} {key} {stamp:x} ({outcome:?}, node {node}, {sent:.6} to {ended:.6} s)")
    }
}

impl Tape {
    /// Writes it in postcard's format.
    pub fn save(&self, path: &Path) -> Result<()> {
        let save =
            || anyhow::Ok(postcard::to_io(self, BufWriter::new(File::create(path)?))?.flush()?);
        save().with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads what [`Tape::save`] wrote.
    pub fn load(path: &Path) -> Result<Tape> {
        let load = || anyhow::Ok(postcard::from_bytes(&std::fs::read(path)?)?);
        load().with_context(|| format!("cannot use {} as a tape", path.display()))
    }
}
