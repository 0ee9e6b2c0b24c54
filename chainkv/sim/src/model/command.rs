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
    /// A transaction with an ID, which adds to a counter and then reads it.
    AddOnce(Key, i64, TransferId),
    /// `TRANSFER`, from the first key to the second. With `None` it is never repeated, and is sent
    /// under an ID that the model need not remember.
    Transfer(Key, Key, i64, Option<TransferId>),
}

/// The `ID` of a transfer or a transaction. The low 20 bits count a run's IDs, and the rest are random.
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
            Command::Get(key)
            | Command::Set(key, ..)
            | Command::Add(key, _)
            | Command::AddOnce(key, ..) => Keys::from_iter([key]),
            Command::Transfer(from, to, ..) => Keys::from_iter([from, to]),
            Command::GetMany(keys)
            | Command::Exists(keys)
            | Command::SetMany(keys, _)
            | Command::Delete(keys) => keys,
        }
    }

    /// The ID under which it may be repeated, and its amount. Clients reuse an ID only on the same
    /// keys, so the amount tells its uses apart.
    pub fn id(&self) -> Option<(TransferId, i64)> {
        match *self {
            Command::Transfer(.., amount, Some(id)) | Command::AddOnce(_, amount, id) => {
                Some((id, amount))
            }
            _ => None,
        }
    }

    /// The commands that stand for it in a transaction.
    pub fn parts(&self) -> Vec<Command> {
        match *self {
            Command::GetMany(keys) => keys.iter().copied().map(Command::Get).collect(),
            Command::SetMany(keys, value) => {
                let set = |(nth, &key)| Command::Set(key, value.for_key(nth), Condition::Always);
                keys.iter().enumerate().map(set).collect()
            }
            // Many reads make a long reply, which a store may keep in another way.
            Command::AddOnce(key, amount, id) => {
                let reads = vec![Command::Get(key); [0, 1, 1, 16][id.0 as usize >> 30]];
                [vec![Command::Add(key, amount)], reads].concat()
            }
            whole => vec![whole],
        }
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
            Command::Add(..) | Command::AddOnce(..) => "INCRBY",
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
            Command::AddOnce(_, amount, _) => visit(Word::Value(Value::Integer(amount))),
            Command::Add(_, amount) | Command::Transfer(_, _, amount, _) => {
                visit(Word::Value(Value::Integer(amount.abs())));
            }
            _ => {}
        }
        if let Some((id, _)) = self.id() {
            visit(Word::Plain("ID"));
            visit(Word::Value(Value::Integer(id.0.into())));
        }
    }
}

impl fmt::Display for Command {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut words =
            Vec::from_iter(matches!(self, Command::AddOnce(..)).then(|| "MULTI".into()));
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
