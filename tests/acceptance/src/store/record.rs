//! What clients sent and got back.

pub use crate::support::redis::Reply;
use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use std::fmt;
use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::time::Instant;

/// One command, from just before it was sent until just after its reply was read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    /// Who sent it. A client has one connection at a time.
    pub client: usize,
    /// To which node.
    pub node: usize,
    /// The connection's read mode.
    pub mode: Mode,
    /// The command, as sent. A transaction is `MULTI` and then its commands, with `;` between them.
    pub words: Vec<String>,
    /// Microseconds into the audit.
    pub sent: i64,
    /// When the reply came, or the client gave up.
    pub ended: i64,
    /// `None` if the connection broke or the client gave up.
    pub reply: Option<Reply>,
}

/// How a connection's reads are served.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are the arguments of READMODE")]
pub enum Mode {
    Auto,
    Lease,
    ClockFree,
}

impl Mode {
    pub(crate) const ALL: [Mode; 3] = [Mode::Auto, Mode::Lease, Mode::ClockFree];
}

/// The families of keys. Each is used in a way that suits one check.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Family {
    /// `cell:GROUP:NAME`: shared by all clients and all commands, four keys to a group.
    Cell,
    /// `tally:CLIENT:N`: a counter that only one client adds to.
    Tally,
    /// `account:N`: money that is only ever moved.
    Account,
    /// `receipt:CLIENT:N`: written once, and read back now and then and at the end.
    Receipt,
}

impl Operation {
    pub(crate) fn verb(&self) -> &str {
        &self.words[0]
    }

    /// The first key.
    pub(crate) fn key(&self) -> &str {
        &self.words[if self.verb() == "MULTI" { 2 } else { 1 }]
    }

    /// The first key's name up to its last colon.
    pub(crate) fn group(&self) -> &str {
        self.key().rsplit_once(':').map_or("", |(group, _)| group)
    }

    pub(crate) fn family(&self) -> Family {
        match self.key().split(':').next() {
            Some("tally") => Family::Tally,
            Some("account") => Family::Account,
            Some("receipt") => Family::Receipt,
            _ => Family::Cell,
        }
    }

    pub(crate) fn is_read(&self) -> bool {
        matches!(self.verb(), "GET" | "MGET")
    }

    /// The first word of an error.
    pub(crate) fn error_code(&self) -> Option<&str> {
        let Some(Reply::Error(text)) = &self.reply else { return None };
        text.split(' ').next()
    }

    /// The reply, if the command was carried out.
    pub(crate) fn answer(&self) -> Option<&Reply> {
        self.reply.as_ref().filter(|_| self.error_code().is_none())
    }

    /// Whether this is a write that may take effect at any later time, or never.
    pub(crate) fn is_in_doubt(&self) -> bool {
        !self.is_read() && (self.reply.is_none() || self.error_code() == Some("UNKNOWN"))
    }

    /// Each key that a read named, with the value that it was given.
    pub(crate) fn values(&self) -> impl Iterator<Item = (&str, Option<&str>)> {
        let parts = match self.answer() {
            Some(Reply::Array(parts)) => parts.as_slice(),
            answer => answer.map_or(&[][..], std::slice::from_ref),
        };
        self.words[1..].iter().zip(parts).filter_map(|(key, part)| match part {
            Reply::Bulk(value) => Some((key.as_str(), value.as_deref())),
            _ => None,
        })
    }
}

impl fmt::Display for Operation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Operation { client, node, mode, .. } = self;
        let [sent, ended] = [self.sent, self.ended].map(|micros| micros as f64 / 1e6);
        let reply = self.reply.as_ref().map_or("nothing".into(), |reply| format!("{reply:?}"));
        write!(f, "`{:.80}` gave {reply:.160}", self.words.join(" "))?;
        write!(f, " (client {client}, node {node}, {mode:?}, {sent:.6} to {ended:.6} s)")
    }
}

/// The one clock that all clients read.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    /// A clock that reads zero now.
    pub fn start() -> Clock {
        Clock(Instant::now())
    }

    pub(crate) fn micros(self) -> i64 {
        self.0.elapsed().as_micros() as i64
    }
}

/// Writes a line of JSON for each operation.
pub(crate) fn save(record: &[Operation], path: &Path) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for operation in record {
        serde_json::to_writer(&mut file, operation)?;
        file.write_all(b"\n")?;
    }
    Ok(file.flush()?)
}

/// Reads a record that an audit kept.
pub fn load(path: &Path) -> Result<Vec<Operation>> {
    let load = || {
        let text = std::fs::read_to_string(path)?;
        let record: Vec<Operation> =
            serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>()?;
        let has_key =
            |it: &Operation| it.words.len() > 1 && it.words[..] != ["MULTI", &it.words[1]];
        anyhow::ensure!(record.iter().all(has_key), "a command has no key");
        Ok(record)
    };
    load().with_context(|| format!("cannot use {}", path.display()))
}
