//! Parses a request's words into a command.

use super::access::{Login, USER};
use super::resp::{NOT_AN_INTEGER, OVERFLOW};
use crate::command::{KEYS_MAX, integer};
use crate::{BootId, Command, Condition, LineageId, ReadMode};
use alloc::string::{String, ToString};
use alloc::vec::Vec;

const VALUE_BYTES_MAX: usize = 64 << 10;
const ID_BYTES_MAX: usize = 128;
/// Matching takes time in proportion to a pattern's length times a key's.
const PATTERN_BYTES_MAX: usize = 256;
/// The keys that one `SCAN` looks at, without a `COUNT` and at most. Each page costs the tail a
/// pass over its unsaved changes, so Redis's default of 10 would be wasteful.
const SCAN_KEYS: u32 = 1_000;
const SCAN_KEYS_MAX: i64 = 10_000;

/// For `COMMAND LIST` and `COMMAND COUNT`.
pub(super) const COMMAND_NAMES: &str = "auth chainkv client command config dbsize decr decrby del \
    discard echo exec exists get hello id incr incrby info mget mset multi ping quit readmode scan \
    select set transfer";

pub(super) enum Request<'a> {
    /// For the chain.
    Data(Command<'a>),
    /// For the chain too, once the gateway has worked out where the page begins.
    Scan {
        cursor: u64,
        count: u32,
        pattern: &'a [u8],
    },
    Count,
    /// For this node alone.
    Local(Local<'a>),
}

impl Request<'_> {
    /// Whether it needs no password.
    pub(super) fn is_open_to_all(&self) -> bool {
        matches!(self, Request::Local(Local::Auth(_) | Local::Hello { .. } | Local::Quit))
    }
}

pub(super) enum Local<'a> {
    Ping,
    Echo(&'a [u8]),
    Auth(Login<'a>),
    Hello {
        version: Option<i64>,
        login: Option<Login<'a>>,
    },
    ReadMode(ReadMode),
    Status,
    /// `INFO REPLICATION`, in which some libraries look for a server that takes writes.
    Replication,
    CommandCount,
    CommandList,
    Recover(Vec<BootId>),
    Keep(LineageId, BootId),
    Restart,
    Quit,
    /// A command that client libraries send when they connect, and that only needs an `OK`.
    NoOp,
    /// A question about Redis's own configuration or commands.
    Introspection,
    /// One such question that `redis-benchmark` needs answered: a setting's name and value.
    RedisSetting([&'static str; 2]),
    Multi(Option<&'a [u8]>),
    /// The other way to give a transaction its ID, for libraries that send `MULTI` themselves.
    Id(&'a [u8]),
    Exec,
    Discard,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum BadRequest {
    #[error("ERR unknown command '{0}', or the wrong number of arguments for it")]
    Unknown(String),
    /// The first command of redis-benchmark's that chainkv lacks.
    #[error(
        "ERR unknown command 'LPUSH'; chainkv has no lists. Give redis-benchmark -t ping,set,get,incr,mset"
    )]
    List,
    #[error("ERR syntax error; write {0}")]
    Syntax(&'static str),
    #[error("{NOT_AN_INTEGER}")]
    NotAnInteger,
    #[error("{OVERFLOW}")]
    Overflow,
    #[error("ERR the amount must be positive")]
    Amount,
    #[error("ERR a key or value may have at most {VALUE_BYTES_MAX} bytes")]
    TooLong,
    #[error("ERR a command may name at most {KEYS_MAX} keys")]
    TooManyKeys,
    #[error("ERR an ID must have from 1 to {ID_BYTES_MAX} bytes")]
    IdLength,
    #[error(
        "ERR TRANSFER needs an ID, so that a retry cannot pay twice; write TRANSFER from to amount \
         ID id, with a new id, such as a UUID, for each payment"
    )]
    NoId,
    #[error("ERR keys that begin with \\xffchainkv: are reserved")]
    ReservedKey,
    #[error(
        "ERR invalid cursor; it works only on the process that gave it, and may expire once its connection has closed or moved on, so start again from 0"
    )]
    Cursor,
}

/// `has_id` says whether the request is part of a transaction that has an ID.
pub(super) fn interpret<'a>(
    name: &[u8],
    arguments: &[&'a [u8]],
    has_id: bool,
) -> Result<Request<'a>, BadRequest> {
    let mut buffer = [0; 16];
    let keyword = uppercase(name, &mut buffer);
    // However wrong its ID is, the transaction must begin, or its commands would run without it.
    if let (b"MULTI", [option, id @ ..]) = (keyword, arguments)
        && option.eq_ignore_ascii_case(b"ID")
    {
        return Ok(Request::Local(Local::Multi(Some(if let [id] = id { id } else { b"" }))));
    }
    if arguments.iter().any(|argument| argument.len() > VALUE_BYTES_MAX) {
        return Err(BadRequest::TooLong);
    }
    if let Some(command) = data_command(keyword, arguments)? {
        if command.key_count() > KEYS_MAX {
            return Err(BadRequest::TooManyKeys);
        } else if command.names_reserved_key() {
            return Err(BadRequest::ReservedKey);
        } else if matches!(command, Command::Transfer { .. }) && !has_id {
            return Err(BadRequest::NoId);
        }
        return Ok(Request::Data(command));
    }
    match (keyword, arguments) {
        (b"SCAN", [cursor, options @ ..]) => return scan(cursor, options),
        (b"DBSIZE", []) => return Ok(Request::Count),
        (b"LPUSH", _) => return Err(BadRequest::List),
        _ => {}
    }
    let unknown = || BadRequest::Unknown(name[..name.len().min(32)].escape_ascii().to_string());
    local_command(keyword, arguments)?.map(Request::Local).ok_or_else(unknown)
}

/// Whether a transaction is open after this request, given whether one was before.
pub(super) fn is_in_transaction_after(words: &[&[u8]], was_open: bool) -> bool {
    match words.split_first().map(|(name, arguments)| interpret(name, arguments, false)) {
        Some(Ok(Request::Local(Local::Multi(_)))) => true,
        Some(Ok(Request::Local(Local::Exec | Local::Discard | Local::Quit))) => false,
        _ => was_open,
    }
}

fn data_command<'a>(
    name: &[u8],
    arguments: &[&'a [u8]],
) -> Result<Option<Command<'a>>, BadRequest> {
    let number = |word| integer(word).ok_or(BadRequest::NotAnInteger);
    let keys = || arguments.to_vec();
    let increment = |key, by| Command::Increment { key, by };
    Ok(Some(match (name, arguments) {
        (b"GET", &[key]) => Command::Get(key),
        (b"MGET", [_, ..]) => Command::GetMany(keys()),
        (b"EXISTS", [_, ..]) => Command::Exists(keys()),
        (b"SET", &[key, value, ref options @ ..]) => {
            Command::Set { key, value, only_if: condition(options)? }
        }
        (b"MSET", [_, _, ..]) if arguments.len().is_multiple_of(2) => {
            let pairs = arguments.as_chunks().0.iter();
            Command::SetMany(pairs.map(|&[key, value]| (key, value)).collect())
        }
        (b"DEL", [_, ..]) => Command::Delete(keys()),
        (b"INCR", &[key]) => increment(key, 1),
        (b"DECR", &[key]) => increment(key, -1),
        (b"INCRBY", &[key, by]) => increment(key, number(by)?),
        (b"DECRBY", &[key, by]) => {
            increment(key, number(by)?.checked_neg().ok_or(BadRequest::Overflow)?)
        }
        (b"TRANSFER", &[from, to, amount, ref options @ ..]) => match (number(amount)?, options) {
            (..=0, _) => return Err(BadRequest::Amount),
            (amount, []) => Command::Transfer { from, to, amount },
            (amount, &[option, id]) if option.eq_ignore_ascii_case(b"ID") => {
                Command::TransferOnce { from, to, amount, id: check_id(id)? }
            }
            _ => return Err(BadRequest::Syntax("TRANSFER from to amount ID id")),
        },
        _ => return Ok(None),
    }))
}

pub(super) fn check_id(id: &[u8]) -> Result<&[u8], BadRequest> {
    if (1..=ID_BYTES_MAX).contains(&id.len()) { Ok(id) } else { Err(BadRequest::IdLength) }
}

fn scan<'a>(cursor: &[u8], mut options: &[&'a [u8]]) -> Result<Request<'a>, BadRequest> {
    let cursor = integer(cursor).and_then(|it| it.try_into().ok()).ok_or(BadRequest::Cursor)?;
    let (mut count, mut pattern) = (SCAN_KEYS, &b"*"[..]);
    let usage = "SCAN cursor [MATCH pattern of up to 256 bytes] [COUNT positive number]";
    while !options.is_empty() {
        let (&[option, value], rest) =
            options.split_first_chunk().ok_or(BadRequest::Syntax(usage))?;
        match (uppercase(option, &mut [0; 16]), integer(value)) {
            (b"MATCH", _) if value.len() <= PATTERN_BYTES_MAX => pattern = value,
            (b"COUNT", Some(wanted @ 1..)) => count = wanted.min(SCAN_KEYS_MAX) as u32,
            _ => return Err(BadRequest::Syntax(usage)),
        }
        options = rest;
    }
    Ok(Request::Scan { cursor, count, pattern })
}

fn condition<'a>(options: &[&'a [u8]]) -> Result<Condition<'a>, BadRequest> {
    let Some((option, rest)) = options.split_first() else { return Ok(Condition::Always) };
    match (uppercase(option, &mut [0; 16]), rest) {
        (b"NX", []) => Ok(Condition::Missing),
        (b"XX", []) => Ok(Condition::Present),
        (b"IFEQ", &[expected]) => Ok(Condition::Equals(expected)),
        _ => Err(BadRequest::Syntax("SET key value [NX | XX | IFEQ old]")),
    }
}

fn local_command<'a>(name: &[u8], arguments: &[&'a [u8]]) -> Result<Option<Local<'a>>, BadRequest> {
    let mut buffer = [0; 16];
    let first = uppercase(arguments.first().copied().unwrap_or_default(), &mut buffer);
    Ok(Some(match (name, first, arguments) {
        (b"PING", _, []) => Local::Ping,
        (b"PING" | b"ECHO", _, &[text]) => Local::Echo(text),
        (b"AUTH", _, &[password]) => Local::Auth(Login { user: USER, password }),
        (b"AUTH", _, &[user, password]) => Local::Auth(Login { user, password }),
        (b"HELLO", ..) => hello(arguments)?,
        (b"READMODE", b"AUTO", [_]) => Local::ReadMode(ReadMode::Auto),
        (b"READMODE", b"LEASE", [_]) => Local::ReadMode(ReadMode::Lease),
        (b"READMODE", b"CLOCKFREE", [_]) => Local::ReadMode(ReadMode::ClockFree),
        (b"READMODE", ..) => return Err(BadRequest::Syntax("READMODE AUTO | LEASE | CLOCKFREE")),
        (b"INFO", b"REPLICATION", [_]) => Local::Replication,
        (b"INFO", ..) | (b"CHAINKV", b"STATUS", [_]) => Local::Status,
        (b"CHAINKV", b"RESTART", [_]) => Local::Restart,
        (b"CHAINKV", b"KEEP", [_, lineage, boot]) => {
            let ids = boot_id(lineage).zip(boot_id(boot));
            let (BootId(lineage), boot) = ids.ok_or(BadRequest::Syntax("IDs in hexadecimal"))?;
            Local::Keep(LineageId(lineage), boot)
        }
        (b"CHAINKV", b"RECOVER", [_, ids @ ..]) => {
            let boots = ids.iter().map(|id| boot_id(id)).collect::<Option<_>>();
            Local::Recover(boots.ok_or(BadRequest::Syntax("boot IDs in hexadecimal"))?)
        }
        // A web page can make a browser post commands to a local port.
        (b"QUIT", _, []) | (b"POST" | b"HOST:", ..) => Local::Quit,
        (b"CLIENT", b"SETINFO" | b"SETNAME", _) | (b"SELECT", b"0", [_]) => Local::NoOp,
        (b"CONFIG", b"GET", [_, b"save"]) => Local::RedisSetting(["save", ""]),
        (b"CONFIG", b"GET", [_, b"appendonly"]) => Local::RedisSetting(["appendonly", "yes"]),
        (b"MULTI", _, []) => Local::Multi(None),
        (b"ID", _, &[id]) => Local::Id(id),
        (b"EXEC", _, []) => Local::Exec,
        (b"DISCARD", _, []) => Local::Discard,
        (b"COMMAND", b"COUNT", [_]) => Local::CommandCount,
        (b"COMMAND", b"LIST", [_]) => Local::CommandList,
        (b"COMMAND", ..) | (b"CONFIG", b"GET", _) => Local::Introspection,
        _ => return Ok(None),
    }))
}

fn hello<'a>(arguments: &[&'a [u8]]) -> Result<Local<'a>, BadRequest> {
    let version = arguments.first().map(|version| integer(version).unwrap_or(0));
    let (mut options, mut login) = (arguments.get(1..).unwrap_or_default(), None);
    while let Some((option, rest)) = options.split_first() {
        options = match (uppercase(option, &mut [0; 16]), rest) {
            (b"AUTH", &[user, password, ref rest @ ..]) => {
                login = Some(Login { user, password });
                rest
            }
            (b"SETNAME", [_, rest @ ..]) => rest,
            _ => return Err(BadRequest::Syntax("HELLO [2 | 3 [AUTH default password]]")),
        };
    }
    Ok(Local::Hello { version, login })
}

fn boot_id(word: &[u8]) -> Option<BootId> {
    u64::from_str_radix(str::from_utf8(word).ok()?, 16).ok().map(BootId)
}

/// `word` in capitals, or nothing if it is too long to be a keyword.
fn uppercase<'a>(word: &[u8], buffer: &'a mut [u8; 16]) -> &'a [u8] {
    let Some(keyword) = buffer.get_mut(..word.len()) else { return &[] };
    keyword.copy_from_slice(word);
    keyword.make_ascii_uppercase();
    keyword
}
