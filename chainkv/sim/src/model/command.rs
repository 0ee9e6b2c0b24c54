//! What clients ask, and what they are told.

use super::{Key, Keys, Space, Value};
use std::fmt;

/// One operation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    /// `GET`.
    Get(Key),
    /// `MGET`.
    GetMany(Keys),
    /// `EXISTS`.
    Exists(Keys),
    /// `SET`, with or without a condition.
    Set(Key, Value, Condition),
    /// `MSET`, with values by [`Value::for_key`].
    SetMany(Keys, Value),
    /// `DEL`.
    Delete(Keys),
    /// `INCR`, `INCRBY` or `DECRBY`.
    Add(Key, i64),
    /// `TRANSFER`, from the first key to the second.
    Transfer(Key, Key, i64, Option<TransferId>),
}

/// The `ID` of a transfer. The low 20 bits count a run's IDs, and the rest are random.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TransferId(pub u32);

impl TransferId {
    /// The ID with this number.
    pub fn new(number: u32, random: u32) -> TransferId {
        TransferId(random << 20 | number)
    }

    /// Where the model remembers it.
    pub fn key(self) -> Key {
        Key::new(Space::TransferId, self.0 % (1 << 20))
    }
}

/// When a `SET` takes effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition {
    /// Always.
    Always,
    /// `XX`.
    Present,
    /// `IFEQ`, or `NX` if the value is nil.
    Holds(Value),
}

/// One word of a command.
#[derive(Clone, Copy)]
pub enum Word {
    /// A verb or an option.
    Plain(&'static str),
    /// A key.
    Key(Key),
    /// A value or an amount.
    Value(Value),
}

impl Command {
    /// Whether it can never change anything.
    pub fn is_read(&self) -> bool {
        matches!(self, Command::Get(_) | Command::GetMany(_) | Command::Exists(_))
    }

    /// The keys that it names.
    pub fn keys(&self) -> Keys {
        match *self {
            Command::Get(key) | Command::Set(key, ..) | Command::Add(key, _) => {
                Keys::from_iter([key])
            }
            Command::Transfer(from, to, ..) => Keys::from_iter([from, to]),
            Command::GetMany(keys)
            | Command::Exists(keys)
            | Command::SetMany(keys, _)
            | Command::Delete(keys) => keys,
        }
    }

    /// The commands, one for each key, that mean the same in a transaction, if there are such.
    pub fn parts(&self) -> Option<impl Iterator<Item = Command> + use<>> {
        let (keys, value) = match *self {
            Command::GetMany(keys) => (keys, None),
            Command::SetMany(keys, value) => (keys, Some(value)),
            _ => return None,
        };
        Some((0..keys.len()).map(move |nth| match value {
            Some(value) => Command::Set(keys[nth], value.for_key(nth), Condition::Always),
            None => Command::Get(keys[nth]),
        }))
    }

    /// Visits its words in order.
    pub fn words(&self, mut visit: impl FnMut(Word)) {
        visit(Word::Plain(match *self {
            Command::Get(_) => "GET",
            Command::GetMany(_) => "MGET",
            Command::Exists(_) => "EXISTS",
            Command::Set(..) => "SET",
            Command::SetMany(..) => "MSET",
            Command::Delete(_) => "DEL",
            Command::Add(_, 1) => "INCR",
            Command::Add(_, ..=0) => "DECRBY",
            Command::Add(..) => "INCRBY",
            Command::Transfer(..) => "TRANSFER",
        }));
        for (nth, &key) in self.keys().iter().enumerate() {
            visit(Word::Key(key));
            if let Command::Set(_, value, _) | Command::SetMany(_, value) = *self {
                visit(Word::Value(value.for_key(nth)));
            }
        }
        match *self {
            Command::Set(_, _, Condition::Present) => visit(Word::Plain("XX")),
            Command::Set(_, _, Condition::Holds(Value::Nil)) => visit(Word::Plain("NX")),
            Command::Set(_, _, Condition::Holds(old)) => {
                visit(Word::Plain("IFEQ"));
                visit(Word::Value(old));
            }
            Command::Add(_, 1) => {}
            Command::Add(_, amount) | Command::Transfer(_, _, amount, _) => {
                visit(Word::Value(Value::Integer(amount.abs())));
            }
            _ => {}
        }
        if let Command::Transfer(.., Some(id)) = *self {
            visit(Word::Plain("ID"));
            visit(Word::Value(Value::Integer(id.0.into())));
        }
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut words = Vec::new();
        self.words(|word| {
            words.push(match word {
                Word::Plain(text) => text.into(),
                Word::Key(key) => key.to_string(),
                Word::Value(value) => value.to_string(),
            });
        });
        f.write_str(&words.join(" "))
    }
}

/// The answer to a command that was carried out.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    /// `+OK`.
    Ok,
    /// A bulk string or nil.
    Value(Value),
    /// An array of them.
    Values(Box<[Value]>),
    /// An integer.
    Integer(i64),
    /// Arithmetic met text.
    NotAnInteger,
    /// Arithmetic left the range of 64 bits.
    Overflow,
    /// A transfer's ID was first used with another amount.
    IdReused,
}

impl fmt::Display for Reply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Reply::Ok => f.write_str("OK"),
            Reply::Value(value) => write!(f, "{value}"),
            Reply::Values(values) => {
                write!(
                    f,
                    "[{}]",
                    values.iter().map(Value::to_string).collect::<Vec<_>>().join(", ")
                )
            }
            Reply::Integer(number) => write!(f, "{number}"),
            Reply::NotAnInteger => f.write_str("error: not an integer"),
            Reply::Overflow => f.write_str("error: overflow"),
            Reply::IdReused => f.write_str("error: ID reused"),
        }
    }
}
