//! What each command does. Every replica must reach the same result from the same log.

use super::transfer_ids::{self, Arguments, Execute};
use super::{Command, Condition, Reply, expiring_ids};
use crate::codec;
use crate::engine::StorageError;
use alloc::vec::Vec;
use core::cell::LazyCell;

/// A request's reads stop once their replies are this long. A few bytes can ask for a long value,
/// and a node that is busy copying those seems dead.
pub(crate) const REPLIES_BYTES: usize = 1 << 20;
/// Replies of this size count as long, and are rate limited.
pub(crate) const LONG_BYTES: usize = REPLIES_BYTES / 2;
/// One command cannot be answered in parts, so it is allowed more.
pub(crate) const VALUES_BYTES_MAX: usize = 4 << 20;
/// The most bytes of values that a transaction with an ID may read, since its reply is stored.
pub(crate) const REMEMBERED_VALUES_BYTES: usize = 64 << 10;

/// Asks for all of a value.
pub(crate) const WHOLE: usize = usize::MAX;
/// One more than the longest integer has, so this much of a longer value is no integer either.
pub(super) const INTEGER_BYTES: usize = 21;

/// Keys and their values.
pub(crate) trait Keyspace {
    /// Passes a key's value to `look`. It may be cut short anywhere after the first `bytes` bytes.
    fn get<T>(
        &self,
        key: &[u8],
        bytes: usize,
        look: impl FnOnce(Option<&[u8]>) -> T,
    ) -> Result<T, StorageError>;

    /// Whether it has had to make up an answer, which is then worthless.
    fn has_missed(&self) -> bool {
        false
    }

    /// Sets a key's value, or with `None` deletes it.
    fn put(&mut self, key: &[u8], value: Option<&[u8]>);
}

/// The replies to the first of these reads, and to as many more as begin within `limit` bytes.
pub(crate) fn read_some(
    keys: &impl Keyspace,
    commands: &[u8],
    limit: usize,
) -> Result<Vec<u8>, StorageError> {
    let (mut replies, mut fitted) = (Vec::with_capacity(256), true);
    for (answered, command) in (0..).zip(Command::decode_all(commands)) {
        if replies.len() > limit || !fitted {
            return Ok(partial(answered, &replies));
        }
        let before = replies.len();
        fitted = read(keys, &command, &mut replies)?;
        if keys.has_missed() {
            return Ok(partial(answered, &replies[..before]));
        }
    }
    Ok(replies)
}

/// Appends the reply to a command that only reads. Any other command gets none. Answers
/// false if the reply is a refusal of too much.
fn read(
    keys: &impl Keyspace,
    command: &Command<'_>,
    replies: &mut Vec<u8>,
) -> Result<bool, StorageError> {
    let reply_with_value = |key: &[u8], replies: &mut Vec<u8>| {
        keys.get(key, WHOLE, |value| {
            codec::encode(&value.map_or(Reply::Nil, Reply::Value), replies);
            value.map_or(0, <[u8]>::len)
        })
    };
    match command {
        Command::Get(key) => _ = reply_with_value(key, replies)?,
        Command::GetMany(wanted) => {
            let (before, mut values_bytes) = (replies.len(), 0);
            codec::encode(&Reply::Array(wanted.len() as u32), replies);
            for key in wanted {
                values_bytes += reply_with_value(key, replies)?;
                if values_bytes >= VALUES_BYTES_MAX {
                    replies.truncate(before);
                    codec::encode(&Reply::TooMuchRead, replies);
                    return Ok(false);
                }
            }
        }
        Command::Exists(wanted) => {
            let mut present = 0;
            for key in wanted {
                present += i64::from(holds(keys, key, Condition::Present)?);
            }
            codec::encode(&Reply::Integer(present), replies);
        }
        _ => {}
    }
    Ok(true)
}

/// Executes a logged request's commands in order, and appends their replies. Returns how many it
/// executed, which is all of them unless a [`Command::ReplyLimit`] stopped it.
pub(crate) fn write(
    keys: &mut impl Keyspace,
    commands: &[u8],
    replies: &mut Vec<u8>,
) -> Result<u32, StorageError> {
    let (mut may_read, mut executed) = (true, 0);
    let reply_limit = LazyCell::new(|| {
        Command::decode_all(commands).find_map(|command| match command {
            Command::ReplyLimit(bytes) => Some(bytes as usize),
            _ => None,
        })
    });
    for command in Command::decode_all(commands) {
        executed += 1;
        match command {
            Command::ReplyLimit(_) | Command::LookedUp(_) => return Ok(executed - 1),
            _ if command.is_read()
                && let Some(limit) = *reply_limit =>
            {
                if replies.len() > limit || !may_read {
                    *replies = partial(executed - 1, replies);
                    return Ok(executed - 1);
                }
                may_read = read(keys, &command, replies)?;
            }
            // Format 2 logged a transaction as its bare commands, and counted the replies' encoding.
            _ if command.is_read() => {
                read_if_it_fits(keys, &command, &mut may_read, replies, |all| {
                    all.len() <= REPLIES_BYTES
                })?;
            }
            _ => change(keys, command, replies)?,
        }
    }
    Ok(executed)
}

/// A read in a transaction. Every replica keeps those replies for a retry, and cannot answer in
/// parts. So once they no longer fit, this read and all later ones are refused.
fn read_if_it_fits(
    keys: &impl Keyspace,
    command: &Command<'_>,
    may_read: &mut bool,
    replies: &mut Vec<u8>,
    fit: impl FnOnce(&[u8]) -> bool,
) -> Result<(), StorageError> {
    if *may_read {
        let before = replies.len();
        *may_read = read(keys, command, replies)? && fit(replies);
        if *may_read {
            return Ok(());
        }
        replies.truncate(before);
        replies.shrink_to_fit();
    }
    codec::encode(&Reply::TooMuchRead, replies);
    Ok(())
}

/// Executes a command that is not a read, and appends its reply.
fn change<K: Keyspace>(
    keys: &mut K,
    command: Command<'_>,
    replies: &mut Vec<u8>,
) -> Result<(), StorageError> {
    let reply = match command {
        Command::Set { key, value, only_if } => {
            if holds(keys, key, only_if)? {
                keys.put(key, Some(value));
                Reply::Ok
            } else {
                Reply::Nil
            }
        }
        Command::SetMany(pairs) => {
            for (key, value) in pairs {
                keys.put(key, Some(value));
            }
            Reply::Ok
        }
        Command::Delete(names) => delete(keys, &names)?,
        Command::Increment { key, by } => increment(keys, key, by)?,
        Command::Transfer { from, to, amount } => transfer(keys, from, to, amount)?,
        Command::TransferOnce { from, to, amount, id }
        | Command::ExpiringTransfer { from, to, amount, id }
        | Command::OldTransferOnce { from, to, amount, id } => {
            let transfer = |keys: &mut K, replies: &mut Vec<u8>| {
                change(keys, Command::Transfer { from, to, amount }, replies)
            };
            let arguments = Arguments::Transfer { from, to, amount };
            return once(keys, &command, id, arguments, &transfer, replies);
        }
        Command::Transaction { id, commands } | Command::ExpiringTransaction { id, commands } => {
            let Some(id) = id else { return transact(keys, commands, REPLIES_BYTES, replies) };
            let transact = |keys: &mut K, replies: &mut Vec<u8>| {
                transact(keys, commands, REMEMBERED_VALUES_BYTES, replies)
            };
            let arguments = Arguments::Transaction { commands };
            return once(keys, &command, id, arguments, &transact, replies);
        }
        Command::Get(_)
        | Command::GetMany(_)
        | Command::Exists(_)
        | Command::ReplyLimit(_)
        | Command::LookedUp(_)
        | Command::Scan { .. }
        | Command::Count => unreachable!("it changes nothing"),
    };
    codec::encode(&reply, replies);
    Ok(())
}

/// Executes a command unless its ID is known, by the rule of the format that logged it.
fn once<K: Keyspace>(
    keys: &mut K,
    command: &Command<'_>,
    id: &[u8],
    arguments: Arguments<'_>,
    execute: Execute<'_, K>,
    replies: &mut Vec<u8>,
) -> Result<(), StorageError> {
    if command.has_expiring_id() {
        let is_format_1 = matches!(command, Command::OldTransferOnce { .. });
        return expiring_ids::once(keys, id, is_format_1, arguments, execute, replies);
    }
    transfer_ids::once(keys, id, arguments, execute, replies)
}

/// Executes a transaction that may read `limit` bytes of values, and appends its reply.
fn transact(
    keys: &mut impl Keyspace,
    commands: &[u8],
    limit: usize,
    replies: &mut Vec<u8>,
) -> Result<(), StorageError> {
    codec::encode(&Reply::Array(Command::parts(commands).count() as u32), replies);
    let (mut may_read, mut values_bytes) = (true, 0);
    for command in Command::parts(commands) {
        if !command.is_read() {
            change(keys, command, replies)?;
            continue;
        }
        let before = replies.len();
        read_if_it_fits(keys, &command, &mut may_read, replies, |all| {
            for part in Reply::decode_all(&all[before..]) {
                values_bytes += if let Reply::Value(value) = part { value.len() } else { 0 };
            }
            values_bytes <= limit
        })?;
    }
    Ok(())
}

/// At most about how much a logged request has read to give these replies. It reads no more after a
/// refusal.
pub(crate) fn bytes_read(replies: &[u8]) -> usize {
    let was_refused = Reply::decode_all(replies).any(|reply| matches!(reply, Reply::TooMuchRead));
    replies.len() + if was_refused { VALUES_BYTES_MAX } else { 0 }
}

/// Marks `replies` as those of only the first `executed` commands of a request.
pub(crate) fn partial(executed: u32, replies: &[u8]) -> Vec<u8> {
    let mut marked = Vec::new();
    codec::encode(&Reply::Partial(executed), &mut marked);
    marked.extend_from_slice(replies);
    marked
}

fn holds(keys: &impl Keyspace, key: &[u8], condition: Condition<'_>) -> Result<bool, StorageError> {
    let bytes = condition.bytes_read();
    match condition {
        Condition::Always => Ok(true),
        Condition::Missing => keys.get(key, bytes, |value| value.is_none()),
        Condition::Present => keys.get(key, bytes, |value| value.is_some()),
        Condition::Equals(expected) => keys.get(key, bytes, |value| value == Some(expected)),
    }
}

fn delete(keys: &mut impl Keyspace, names: &[&[u8]]) -> Result<Reply<'static>, StorageError> {
    let mut deleted = 0;
    for key in names {
        if holds(keys, key, Condition::Present)? {
            keys.put(key, None);
            deleted += 1;
        }
    }
    Ok(Reply::Integer(deleted))
}

fn increment(
    keys: &mut impl Keyspace,
    key: &[u8],
    by: i64,
) -> Result<Reply<'static>, StorageError> {
    let Some(old) = counter(keys, key)? else { return Ok(Reply::NotAnInteger) };
    let Some(new) = old.checked_add(by) else { return Ok(Reply::Overflow) };
    set_counter(keys, key, new);
    Ok(Reply::Integer(new))
}

fn transfer(
    keys: &mut impl Keyspace,
    from: &[u8],
    to: &[u8],
    amount: i64,
) -> Result<Reply<'static>, StorageError> {
    let Some((payer, payee)) = counter(keys, from)?.zip(counter(keys, to)?) else {
        return Ok(Reply::NotAnInteger);
    };
    if payer < amount {
        return Ok(Reply::Integer(0));
    }
    if from != to {
        let Some((payer, payee)) = payer.checked_sub(amount).zip(payee.checked_add(amount)) else {
            return Ok(Reply::Overflow);
        };
        set_counter(keys, from, payer);
        set_counter(keys, to, payee);
    }
    Ok(Reply::Integer(1))
}

/// A key's value as a number: zero if it is missing, `None` if it is something else.
fn counter(keys: &impl Keyspace, key: &[u8]) -> Result<Option<i64>, StorageError> {
    keys.get(key, INTEGER_BYTES, |value| value.map_or(Some(0), integer))
}

fn set_counter(keys: &mut impl Keyspace, key: &[u8], value: i64) {
    keys.put(key, Some(itoa::Buffer::new().format(value).as_bytes()));
}

/// Parses an integer as strictly as Redis does: no plus sign, spaces or leading zeros.
pub(crate) fn integer(text: &[u8]) -> Option<i64> {
    let (sign, digits) = match text {
        b"0" => return Some(0),
        [b'1'..=b'9', ..] => (1, text),
        [b'-', b'1'..=b'9', ..] => (-1, &text[1..]),
        _ => return None,
    };
    digits.iter().try_fold(0_i64, |number, digit| {
        let digit = digit.is_ascii_digit().then(|| i64::from(digit - b'0'))?;
        number.checked_mul(10)?.checked_add(sign * digit)
    })
}
