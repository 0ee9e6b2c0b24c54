//! The operations on keys, and their replies, as the log and messages carry them.
//!
//! To add a command:
//!
//! 1. Add a variant to [`Command`], and an unused number to its `layout!`. Old logs hold these
//!    numbers, so never change one. Older nodes cannot decode the command, so raise `WIRE_VERSION`
//!    in `message.rs` and in the patches of `examples/chainkv/versions`. Even a read is logged in a
//!    transaction or after a write, so unless it is a scan, follow `storage/version.rs` too.
//! 2. In `gateway/request.rs`, parse it and list it in `COMMAND_NAMES`. Execute it in `execute.rs`.
//!    List a read in `is_read` and in `execute::read`. Only reads count against the limits on the
//!    size of replies.
//! 3. In `chainkv/sim`, add it to `model/command.rs` and follow the compiler. The compiler does not
//!    point at that file's `is_read`, at `finds` and `leaves` in `model/spec.rs`, or at `interpret`
//!    in `checks/replies.rs`.
//! 4. Make clients send it: add it to `OPERATIONS` and `command` in `workload/generator.rs`, and
//!    give it a weight in `reference.toml`. Then break the command on purpose, and see a hunt fail.
//!    Run `chainkv-sim`'s tests too: many send every operation, so their runs change.
//! 5. List it in `docs/chainkv/clients.md`.

mod execute;
pub(crate) mod expiring_ids;
mod text;
mod transfer_ids;

pub(crate) use execute::{
    Keyspace, LONG_BYTES, REMEMBERED_VALUES_BYTES, REPLIES_BYTES, VALUES_BYTES_MAX, WHOLE,
    bytes_read, integer, partial, read_some, write,
};

use crate::codec::{self, layout};
pub(crate) use crate::constants::RESERVED_PREFIX;
use alloc::vec::Vec;
use execute::INTEGER_BYTES;

/// The most keys in one command, and in a request of several.
pub(crate) const KEYS_MAX: usize = 512;

/// One atomic operation.
#[derive(Clone, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Command<'a> {
    /// `GET`.
    Get(&'a [u8]),
    /// `MGET`.
    GetMany(Vec<&'a [u8]>),
    /// `EXISTS`.
    Exists(Vec<&'a [u8]>),
    /// `SET`.
    Set { key: &'a [u8], value: &'a [u8], only_if: Condition<'a> },
    /// `MSET`.
    SetMany(Vec<(&'a [u8], &'a [u8])>),
    /// `DEL`.
    Delete(Vec<&'a [u8]>),
    /// `INCR`, `INCRBY`, `DECR` and `DECRBY`.
    Increment { key: &'a [u8], by: i64 },
    /// A `TRANSFER` that its transaction's ID covers, or one with no ID in a log of format 2.
    Transfer { from: &'a [u8], to: &'a [u8], amount: i64 },
    /// `TRANSFER` with an `ID`.
    TransferOnce { from: &'a [u8], to: &'a [u8], amount: i64, id: &'a [u8] },
    /// The same in a log of formats 2 to 4, whose IDs expired.
    ExpiringTransfer { from: &'a [u8], to: &'a [u8], amount: i64, id: &'a [u8] },
    /// The same in a log of format 1, which put no bound on a bucket of IDs.
    OldTransferOnce { from: &'a [u8], to: &'a [u8], amount: i64, id: &'a [u8] },
    /// Not a client's command, and has no reply. It ends a logged request whose reads are not part
    /// of a transaction: execution stops at the first read that follows this many bytes of replies.
    ReplyLimit(u32),
    /// Not a client's command either, and comes last. It has the values that the request's gateway found for
    /// the others' keys, which change no result; see `storage/read_once.rs`.
    LookedUp(&'a [u8]),
    /// One page of `SCAN`: those of the next `count` keys, starting at `from`, that match.
    Scan { from: &'a [u8], count: u32, pattern: &'a [u8] },
    /// `DBSIZE`.
    Count,
    /// `MULTI` to `EXEC`, with the encoded commands between them. Its reply is an array of theirs.
    Transaction { id: Option<&'a [u8]>, commands: &'a [u8] },
    /// The same in a log of format 3 or 4, whose IDs expired.
    ExpiringTransaction { id: Option<&'a [u8]>, commands: &'a [u8] },
}

layout!(enum Command<'a> {
    0: Get(key),
    1: GetMany(keys),
    2: Exists(keys),
    3: Set { key, value, only_if },
    4: SetMany(pairs),
    5: Delete(keys),
    6: Increment { key, by },
    7: Transfer { from, to, amount },
    8: OldTransferOnce { from, to, amount, id },
    9: ReplyLimit(bytes),
    10: Scan { from, count, pattern },
    11: Count,
    12: ExpiringTransfer { from, to, amount, id },
    13: ExpiringTransaction { id, commands },
    14: TransferOnce { from, to, amount, id },
    15: Transaction { id, commands },
    16: LookedUp(found),
});

/// When a `SET` takes effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Condition<'a> {
    /// Always.
    Always,
    /// `NX`: if the key is missing.
    Missing,
    /// `XX`: if it is present.
    Present,
    /// `IFEQ`: if it has this value.
    Equals(&'a [u8]),
}

layout!(enum Condition<'a> { 0: Always, 1: Missing, 2: Present, 3: Equals(old) });

impl Condition<'_> {
    /// How much of a value decides it.
    fn bytes_read(self) -> usize {
        if let Condition::Equals(expected) = self { expected.len() + 1 } else { 0 }
    }
}

/// A command's reply, or one part of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    /// Done.
    Ok,
    /// No value, or a condition that did not hold.
    Nil,
    /// A count or a counter.
    Integer(i64),
    /// A key's value.
    Value(&'a [u8]),
    /// This many parts follow, which belong to this reply.
    Array(u32),
    /// The key holds something other than an integer. Nothing changed.
    NotAnInteger,
    /// The result would not fit in 64 bits. Nothing changed.
    Overflow,
    /// The values are too long for one reply, or for a logged request's replies to be remembered.
    TooMuchRead,
    /// Not a reply, but comes before them: only so many of a request's commands were executed.
    Partial(u32),
    /// The ID belongs to another transfer or transaction. Nothing changed.
    IdReused,
    /// The key at which a `SCAN` goes on, unless it is complete.
    Cursor(Option<&'a [u8]>),
}

layout!(enum Reply<'a> {
    0: Ok,
    1: Nil,
    2: Integer(number),
    3: Value(value),
    4: Array(parts),
    5: NotAnInteger,
    6: Overflow,
    7: TooMuchRead,
    8: Partial(commands),
    9: IdReused,
    10: Cursor(next),
});

impl<'a> Command<'a> {
    /// The commands of a request.
    pub fn decode_all(mut bytes: &'a [u8]) -> impl Iterator<Item = Command<'a>> {
        core::iter::from_fn(move || codec::take(&mut bytes))
    }

    /// Whether `bytes` hold nothing but commands that this version could have logged.
    pub(crate) fn can_all_be_logged(bytes: &'a [u8]) -> bool {
        Command::are_all(bytes, |command| match command {
            Command::Transaction { commands, .. }
            | Command::ExpiringTransaction { commands, .. } => {
                Command::are_all(commands, Command::can_be_part)
            }
            _ => !command.is_scan(),
        })
    }

    fn are_all(mut bytes: &'a [u8], test: impl Fn(&Command<'a>) -> bool) -> bool {
        while !bytes.is_empty() {
            if !codec::take(&mut bytes).is_some_and(|command| test(&command)) {
                return false;
            }
        }
        true
    }

    fn can_be_part(&self) -> bool {
        let is_transaction =
            matches!(self, Command::Transaction { .. } | Command::ExpiringTransaction { .. });
        !is_transaction
            && !matches!(self, Command::ReplyLimit(_) | Command::LookedUp(_))
            && !self.is_scan()
    }

    /// Whether an earlier format logged it, with an ID that `expiring_ids.rs` records.
    fn has_expiring_id(&self) -> bool {
        matches!(
            self,
            Command::OldTransferOnce { .. }
                | Command::ExpiringTransfer { .. }
                | Command::ExpiringTransaction { id: Some(_), .. }
        )
    }

    /// The commands of a transaction. None is a transaction itself, whatever a peer has sent.
    pub fn parts(commands: &'a [u8]) -> impl Iterator<Item = Command<'a>> {
        Command::decode_all(commands).filter(Command::can_be_part)
    }

    pub(crate) fn is_read(&self) -> bool {
        matches!(self, Command::Get(_) | Command::GetMany(_) | Command::Exists(_)) || self.is_scan()
    }

    /// Whether it reads a range of keys. Such a command is alone in its request, and is never
    /// logged.
    pub(crate) fn is_scan(&self) -> bool {
        matches!(self, Command::Scan { .. } | Command::Count)
    }

    /// Whether `test` holds of any key whose value the command may have to know, and of how
    /// many of that value's bytes. `has_old_ids` is false if `expiring_ids.rs` is known to have none.
    pub(crate) fn any_key_read(
        &self,
        has_old_ids: bool,
        mut test: impl FnMut(&[u8], usize) -> bool,
    ) -> bool {
        match self {
            Command::Set { only_if: Condition::Always, .. }
            | Command::SetMany(_)
            | Command::ReplyLimit(_)
            | Command::LookedUp(_) => false,
            Command::Scan { .. } | Command::Count => false,
            Command::Get(key) => test(key, WHOLE),
            Command::GetMany(keys) => keys.iter().any(|key| test(key, WHOLE)),
            Command::Exists(keys) | Command::Delete(keys) => keys.iter().any(|key| test(key, 0)),
            Command::Set { key, only_if, .. } => test(key, only_if.bytes_read()),
            Command::Increment { key, .. } => test(key, INTEGER_BYTES),
            Command::Transfer { from, to, .. } => {
                test(from, INTEGER_BYTES) || test(to, INTEGER_BYTES)
            }
            Command::TransferOnce { from, to, id, .. }
            | Command::ExpiringTransfer { from, to, id, .. }
            | Command::OldTransferOnce { from, to, id, .. } => {
                test(from, INTEGER_BYTES)
                    || test(to, INTEGER_BYTES)
                    || self.any_key_of_id(id, has_old_ids, |key| test(key, WHOLE))
            }
            Command::Transaction { id, commands }
            | Command::ExpiringTransaction { id, commands } => {
                let test: &mut dyn FnMut(&[u8], usize) -> bool = &mut test;
                id.is_some_and(|id| self.any_key_of_id(id, has_old_ids, |key| test(key, WHOLE)))
                    || Command::parts(commands)
                        .any(|part| part.any_key_read(has_old_ids, &mut *test))
            }
        }
    }

    fn any_key_of_id(&self, id: &[u8], has_old_ids: bool, test: impl FnMut(&[u8]) -> bool) -> bool {
        match self.has_expiring_id() {
            true => expiring_ids::any_key(id, test),
            false => transfer_ids::any_key(id, has_old_ids, test),
        }
    }

    /// Visits every key that the command may change.
    pub(crate) fn for_each_key_written(&self, mut visit: impl FnMut(&[u8])) {
        match self {
            Command::Set { key, .. } => visit(key),
            Command::SetMany(pairs) => pairs.iter().for_each(|(key, _)| visit(key)),
            Command::Transaction { id, commands }
            | Command::ExpiringTransaction { id, commands } => {
                let visit: &mut dyn FnMut(&[u8]) = &mut visit;
                Command::parts(commands).for_each(|part| part.for_each_key_written(&mut *visit));
                if let Some(id) = id {
                    self.any_key_of_id(id, true, |key| {
                        visit(key);
                        false
                    });
                }
            }
            _ if self.is_read() => {}
            // The other writes change only keys that they have read.
            _ => {
                self.any_key_read(true, |key, _| {
                    visit(key);
                    false
                });
            }
        }
    }

    /// Whether it names a key that clients may not use.
    pub(crate) fn names_reserved_key(&self) -> bool {
        let is_reserved = |key: &[u8]| key.starts_with(RESERVED_PREFIX);
        match self {
            Command::Set { key, .. } => is_reserved(key),
            Command::SetMany(pairs) => pairs.iter().any(|(key, _)| is_reserved(key)),
            Command::TransferOnce { from, to, .. }
            | Command::ExpiringTransfer { from, to, .. }
            | Command::OldTransferOnce { from, to, .. } => is_reserved(from) || is_reserved(to),
            Command::Transaction { commands, .. }
            | Command::ExpiringTransaction { commands, .. } => {
                Command::parts(commands).any(|part| part.names_reserved_key())
            }
            _ => self.any_key_read(false, |key, _| is_reserved(key)),
        }
    }

    /// The number of keys, which bounds the size of the reply.
    pub(crate) fn key_count(&self) -> usize {
        match self {
            Command::Get(_) | Command::Set { .. } | Command::Increment { .. } => 1,
            Command::Transfer { .. }
            | Command::TransferOnce { .. }
            | Command::ExpiringTransfer { .. }
            | Command::OldTransferOnce { .. } => 2,
            Command::GetMany(keys) | Command::Exists(keys) | Command::Delete(keys) => keys.len(),
            Command::SetMany(pairs) => pairs.len(),
            Command::ReplyLimit(_) | Command::LookedUp(_) => 0,
            Command::Transaction { id, commands }
            | Command::ExpiringTransaction { id, commands } => {
                let keys = Command::parts(commands).map(|part| part.key_count());
                keys.sum::<usize>() + usize::from(id.is_some())
            }
            // As many as a request may have, so that it shares its request with no other command.
            Command::Scan { .. } | Command::Count => KEYS_MAX,
        }
    }
}

impl<'a> Reply<'a> {
    /// Moves past a [`Reply::Partial`], if there is one, and gives its count.
    pub(crate) fn take_partial(bytes: &mut &'a [u8]) -> Option<u32> {
        let mut rest = *bytes;
        let Reply::Partial(answered) = codec::take(&mut rest)? else { return None };
        *bytes = rest;
        Some(answered)
    }

    /// Moves past one command's reply, and gives all its parts, still encoded.
    pub(crate) fn take_whole(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
        let (all, mut parts_left) = (*bytes, 1_u64);
        while parts_left > 0 {
            parts_left -= 1;
            if let Reply::Array(parts) = codec::take(bytes)? {
                parts_left += u64::from(parts);
            }
        }
        Some(&all[..all.len() - bytes.len()])
    }

    /// The parts of a request's replies.
    pub fn decode_all(mut bytes: &'a [u8]) -> impl Iterator<Item = Reply<'a>> {
        core::iter::from_fn(move || codec::take(&mut bytes))
    }
}
