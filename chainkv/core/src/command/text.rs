//! Commands as a person would type them into `redis-cli`, each on a line of its own.

use super::{Command, Condition};
use core::fmt::{self, Formatter};

/// A space, and then one argument.
struct Word<'a>(&'a [u8]);

impl fmt::Display for Word<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, " \"{}\"", self.0.escape_ascii())
    }
}

fn write_words<'a>(
    f: &mut Formatter<'_>,
    name: &str,
    words: impl IntoIterator<Item = &'a &'a [u8]>,
) -> fmt::Result {
    f.write_str(name)?;
    words.into_iter().try_for_each(|word| write!(f, "{}", Word(word)))?;
    writeln!(f)
}

/// Reads change nothing, and are left out.
impl fmt::Display for Command<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self {
            Command::Set { key, value, only_if } => {
                write!(f, "SET{}{}", Word(key), Word(value))?;
                match only_if {
                    Condition::Always => writeln!(f),
                    Condition::Missing => writeln!(f, " NX"),
                    Condition::Present => writeln!(f, " XX"),
                    Condition::Equals(old) => writeln!(f, " IFEQ{}", Word(old)),
                }
            }
            Command::SetMany(pairs) => {
                write_words(f, "MSET", pairs.iter().flat_map(|(key, value)| [key, value]))
            }
            Command::Delete(keys) => write_words(f, "DEL", keys),
            Command::Increment { key, by } => writeln!(f, "INCRBY{} {by}", Word(key)),
            Command::Transfer { from, to, amount } => {
                writeln!(f, "TRANSFER{}{} {amount}", Word(from), Word(to))
            }
            Command::TransferOnce { from, to, amount, id }
            | Command::ExpiringTransfer { from, to, amount, id }
            | Command::OldTransferOnce { from, to, amount, id } => {
                writeln!(f, "TRANSFER{}{} {amount} ID{}", Word(from), Word(to), Word(id))
            }
            Command::Transaction { id, commands }
            | Command::ExpiringTransaction { id, commands } => {
                write_words(f, if id.is_some() { "MULTI ID" } else { "MULTI" }, id)?;
                Command::parts(commands).try_for_each(|part| write!(f, "{part}"))?;
                writeln!(f, "EXEC")
            }
            Command::Get(_)
            | Command::GetMany(_)
            | Command::Exists(_)
            | Command::Scan { .. }
            | Command::Count
            | Command::ReplyLimit(_)
            | Command::LookedUp(_) => Ok(()),
        }
    }
}
