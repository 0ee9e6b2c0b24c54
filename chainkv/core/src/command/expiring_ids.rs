//! The IDs of disk formats 1 to 4, which expired. Today's commands look them up, and add none.
//!
//! IDs were hashed into a fixed number of buckets, one key each. Adding a record to a bucket dropped
//! that bucket's expired records. A record whose bucket was full, or whose reply was long, got a key
//! of its own. Each replica deleted those when it liked, so an expired one must count as missing.
//!
//! A command in a log of those formats keeps its meaning, since other replicas have executed it.

use super::transfer_ids::{Arguments, Digest, Execute};
use super::{Command, Keyspace, RESERVED_PREFIX, Reply, WHOLE};
use crate::codec::{self, Decode, Encode, layout};
use crate::engine::{Keys, StorageError};
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use xxhash_rust::xxh3::xxh3_64;

/// An ID expired once this many newer ones had been recorded here.
const IDS_KEPT: u64 = 100_000_000;

/// An ID counts once more for each this many bytes of its reply, so that the count bounds the space.
const REPLY_BYTES_PER_ID: usize = 1 << 10;

/// The longest reply in a bucket. Every transfer's fits.
const BUCKET_REPLY_BYTES_MAX: usize = 64;

/// The key that holds how many IDs have been recorded here. Without it, there are none.
pub(crate) const COUNT_KEY: &[u8] = RESERVED_PREFIX;

/// Three bytes of an ID's hash pick its bucket, so a bucket holds about six records when full.
type BucketKey = [u8; RESERVED_PREFIX.len() + 3];

/// IDs that were not chosen to collide fill fewer than one bucket in a million million.
const BUCKET_RECORDS_MAX: usize = 32;

struct Record<'a> {
    id: &'a [u8],
    /// How many IDs were recorded before this one.
    number: u64,
    arguments: Hash,
    /// Encoded.
    reply: &'a [u8],
}

/// A hash of the accounts and the amount, or of a transaction's commands.
#[derive(PartialEq)]
enum Hash {
    /// Format 1's, for which a client can find a collision in seconds.
    Xxh3(u64),
    Blake2(Digest),
}

impl Hash {
    fn of(arguments: Arguments<'_>, is_format_1: bool) -> Hash {
        match is_format_1 {
            true => Hash::Xxh3(xxh3_64(&arguments.encoded())),
            false => Hash::Blake2(arguments.digest()),
        }
    }
}

impl Record<'_> {
    fn answer_again(&self, arguments: Arguments<'_>, replies: &mut Vec<u8>) {
        match self.arguments == Hash::of(arguments, matches!(self.arguments, Hash::Xxh3(_))) {
            true => replies.extend(self.reply),
            false => codec::encode(&Reply::IdReused, replies),
        }
    }
}

/// Marks a record that has a BLAKE2 hash. One of format 1 begins with its ID's length, never zero.
const BLAKE2_MARK: &[u8] = &[0];

impl Encode for Record<'_> {
    fn put(&self, buffer: &mut Vec<u8>) {
        let front = (self.id, self.number);
        match self.arguments {
            Hash::Xxh3(hash) => (front, hash).put(buffer),
            Hash::Blake2(hash) => {
                buffer.extend(BLAKE2_MARK);
                (front, hash).put(buffer);
            }
        }
        buffer.extend(self.reply);
    }
}

impl<'a> Decode<'a> for Record<'a> {
    fn take(bytes: &mut &'a [u8]) -> Option<Record<'a>> {
        let is_marked = bytes.strip_prefix(BLAKE2_MARK).map(|rest| *bytes = rest).is_some();
        let (id, number) = codec::take(bytes)?;
        let arguments = match is_marked {
            true => Hash::Blake2(bytes.split_off(..size_of::<Digest>())?.try_into().ok()?),
            false => Hash::Xxh3(codec::take(bytes)?),
        };
        Some(Record { id, number, arguments, reply: Reply::take_whole(bytes)? })
    }
}

/// A bucket that format 1 overfilled. Its records cannot move to keys of their own, since a command
/// may write only keys that it names. So they are sorted once, to be searched where they lie.
struct SortedBucket<'a> {
    /// Zero. Any other bucket begins with the number of its records, and is never empty.
    tag: u8,
    /// The highest number of a record. They all expire with that one.
    latest: u64,
    /// Where each record begins, in four bytes, in order of their IDs.
    offsets: &'a [u8],
    records: &'a [u8],
}

layout!(struct SortedBucket<'a> { tag, latest, offsets, records } if |bucket| bucket.tag == 0);

impl<'a> SortedBucket<'a> {
    fn store(keys: &mut impl Keyspace, key: &[u8], bucket: &mut [Record<'_>]) {
        bucket.sort_unstable_by_key(|record| record.id);
        let (mut offsets, mut records) = (Vec::new(), Vec::new());
        for record in &*bucket {
            offsets.extend((records.len() as u32).to_le_bytes());
            codec::encode(record, &mut records);
        }
        let latest = bucket.iter().map(|record| record.number).max().unwrap_or(0);
        let sorted = SortedBucket { tag: 0, latest, offsets: &offsets, records: &records };
        store(keys, key, &sorted);
    }

    /// An ordinary bucket with just the record of `id`, if that is here.
    fn excerpt(&self, id: &[u8]) -> Option<Vec<u8>> {
        let at = |offset: &[u8; 4]| -> Option<Record<'a>> {
            codec::take(&mut self.records.get(u32::from_le_bytes(*offset) as usize..)?)
        };
        let (offsets, mut bucket) = (self.offsets.as_chunks().0, Vec::new());
        let place = offsets.binary_search_by_key(&Some(id), |it| at(it).map(|it| it.id)).ok()?;
        codec::encode(&&[at(&offsets[place])?][..], &mut bucket);
        Some(bucket)
    }
}

/// Whether the record with this number may be forgotten, once `count` IDs have been recorded.
fn is_expired(number: u64, count: u64) -> bool {
    count.saturating_sub(number) > IDS_KEPT
}

fn bucket_key(id: &[u8]) -> BucketKey {
    let mut key = BucketKey::default();
    let (prefix, bucket) = key.split_at_mut(RESERVED_PREFIX.len());
    prefix.copy_from_slice(RESERVED_PREFIX);
    bucket.copy_from_slice(&xxh3_64(id).to_le_bytes()[..3]);
    key
}

fn own_key(id: &[u8]) -> Vec<u8> {
    [RESERVED_PREFIX, b"id:", id].concat()
}

/// Whether `test` holds of any key that [`once`] may read or write for this ID.
pub(super) fn any_key(id: &[u8], test: impl FnMut(&[u8]) -> bool) -> bool {
    [&bucket_key(id)[..], COUNT_KEY, &own_key(id)].into_iter().any(test)
}

/// Appends the reply that `id` first got, if an earlier format recorded it. Gives whether one did.
pub(super) fn answer_again(
    keys: &mut impl Keyspace,
    id: &[u8],
    arguments: Arguments<'_>,
    replies: &mut Vec<u8>,
) -> Result<bool, StorageError> {
    if keys.get(COUNT_KEY, WHOLE, |count| count.is_none())? {
        return Ok(false);
    }
    let mut logged = Vec::new();
    let arguments = match arguments {
        Arguments::Transfer { .. } => arguments,
        Arguments::Transaction { commands } => {
            Command::parts(commands).for_each(|part| codec::encode(&as_it_was(part), &mut logged));
            Arguments::Transaction { commands: &logged }
        }
    };
    let stored = Stored::read(keys, id)?;
    Ok(stored.records_unless_known(keys, id, false, arguments, replies).is_none())
}

/// A part of a transaction, as it was logged and hashed when its ID was recorded.
fn as_it_was(part: Command<'_>) -> Command<'_> {
    match part {
        Command::TransferOnce { from, to, amount, id } => {
            Command::ExpiringTransfer { from, to, amount, id }
        }
        other => other,
    }
}

/// The values of an ID's keys.
struct Stored {
    /// `None` if it cannot be decoded.
    count: Option<u64>,
    own: Option<Vec<u8>>,
    /// Of one that was overfilled, only this ID's record.
    bucket: Option<Vec<u8>>,
    was_overfilled: bool,
}

impl Stored {
    fn read(keys: &impl Keyspace, id: &[u8]) -> Result<Stored, StorageError> {
        let read = |key: &[u8]| keys.get(key, WHOLE, |value| value.map(Vec::from));
        let (own, count) = (read(&own_key(id))?, decode::<u64>(&read(COUNT_KEY)?));
        let (bucket, was_overfilled) = keys.get(&bucket_key(id), WHOLE, |value| {
            match value.and_then(codec::decode::<SortedBucket<'_>>) {
                Some(sorted) if is_expired(sorted.latest, count.unwrap_or(0)) => (None, false),
                Some(sorted) => (sorted.excerpt(id), true),
                None => (value.map(Vec::from), false),
            }
        })?;
        Ok(Stored { count, own, bucket, was_overfilled })
    }

    /// Gives the bucket's records and the next number, or else appends the reply to a repeat.
    fn records_unless_known(
        &self,
        keys: &mut impl Keyspace,
        id: &[u8],
        is_format_1: bool,
        arguments: Arguments<'_>,
        replies: &mut Vec<u8>,
    ) -> Option<(Vec<Record<'_>>, u64)> {
        let [bucket, own] = [&self.bucket, &self.own].map(decode::<Vec<Record<'_>>>);
        // The upgrade has refused other bytes. A panic here would come again on every node and boot.
        let (Some(mut records), Some(own), Some(count)) = (bucket, own, self.count) else {
            codec::encode(&Reply::NotAnInteger, replies);
            return None;
        };
        if !is_format_1 && records.len() > BUCKET_RECORDS_MAX {
            SortedBucket::store(keys, &bucket_key(id), &mut records);
        }
        let own = own.iter().filter(|record| !is_expired(record.number, count));
        if let Some(first) = records.iter().chain(own).find(|record| record.id == id) {
            first.answer_again(arguments, replies);
            return None;
        }
        Some((records, count))
    }
}

/// Runs `execute` unless `id` is known, and appends the reply that the ID first got.
pub(super) fn once<K: Keyspace>(
    keys: &mut K,
    id: &[u8],
    is_format_1: bool,
    arguments: Arguments<'_>,
    execute: Execute<'_, K>,
    replies: &mut Vec<u8>,
) -> Result<(), StorageError> {
    let stored = Stored::read(keys, id)?;
    let unknown = stored.records_unless_known(keys, id, is_format_1, arguments, replies);
    let Some((mut records, number)) = unknown else { return Ok(()) };
    let start = replies.len();
    execute(keys, replies)?;
    if keys.get(COUNT_KEY, WHOLE, |count| count.and_then(codec::decode) > Some(number))? {
        // Transfers within it have recorded IDs of their own, so what was read above is outdated.
        let reply = replies.split_off(start);
        let repeat = |_: &mut K, replies: &mut Vec<u8>| {
            replies.extend(&reply);
            Ok(())
        };
        return once(keys, id, is_format_1, arguments, &repeat, replies);
    }
    let reply = &replies[start..];

    records.retain(|record| !is_expired(record.number, number));
    let record = Record { id, number, arguments: Hash::of(arguments, is_format_1), reply };
    let is_full = stored.was_overfilled || (!is_format_1 && records.len() >= BUCKET_RECORDS_MAX);
    if is_full || reply.len() > BUCKET_REPLY_BYTES_MAX {
        store(keys, &own_key(id), &&[record][..]);
    } else {
        records.push(record);
        store(keys, &bucket_key(id), &records);
    }
    let weight = 1 + (reply.len() / REPLY_BYTES_PER_ID) as u64;
    store(keys, COUNT_KEY, &number.saturating_add(weight));
    Ok(())
}

/// The reserved keys in a checkpoint of format 1 that hold something other than these records.
pub(crate) fn other_reserved_keys(view: &dyn Keys) -> Result<BTreeSet<Vec<u8>>, StorageError> {
    let (mut others, mut count, mut recorded) = (BTreeSet::new(), None, None);
    view.scan(RESERVED_PREFIX, &mut |key, value| {
        let records: Vec<Record<'_>> = codec::decode(value).unwrap_or_default();
        if key == COUNT_KEY {
            count = Some(codec::decode::<u64>(value).and_then(|count| count.checked_sub(1)));
        } else if !records.is_empty() && records.iter().all(|it| bucket_key(it.id) == key) {
            recorded = records.iter().map(|record| record.number).max().max(recorded);
        } else if key.starts_with(RESERVED_PREFIX) {
            others.insert(key.to_vec());
        }
        key.starts_with(RESERVED_PREFIX)
    })?;
    // Many short values would pass for a count, but the latest record never expires.
    if count.is_some_and(|latest| latest.is_none() || latest != recorded) {
        others.insert(COUNT_KEY.into());
    }
    Ok(others)
}

/// A missing value counts as none, or as zero.
fn decode<'a, T: Decode<'a> + Default>(value: &'a Option<Vec<u8>>) -> Option<T> {
    value.as_deref().map_or(Some(T::default()), codec::decode)
}

fn store(keys: &mut impl Keyspace, key: &[u8], value: &impl Encode) {
    let mut bytes = Vec::new();
    codec::encode(value, &mut bytes);
    keys.put(key, Some(&bytes));
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloc::collections::BTreeMap;

    type Keys = BTreeMap<Vec<u8>, Vec<u8>>;

    impl Keyspace for Keys {
        fn get<T>(
            &self,
            key: &[u8],
            _bytes: usize,
            f: impl FnOnce(Option<&[u8]>) -> T,
        ) -> Result<T, StorageError> {
            Ok(f(BTreeMap::get(self, key).map(Vec::as_slice)))
        }

        fn put(&mut self, key: &[u8], value: Option<&[u8]>) {
            self.insert(key.into(), value.unwrap().into());
        }
    }

    fn is_executed(keys: &mut Keys, id: u32) -> bool {
        let execute = |keys: &mut Keys, replies: &mut Vec<u8>| {
            Keyspace::put(keys, b"executed", Some(b""));
            codec::encode(&Reply::Integer(1), replies);
            Ok(())
        };
        let arguments = Arguments::Transfer { from: b"a", to: b"b", amount: 5 };
        once(keys, &id.to_le_bytes(), false, arguments, &execute, &mut Vec::new()).unwrap();
        keys.remove(&b"executed"[..]).is_some()
    }

    #[test]
    fn an_old_log_expires_ids_exactly_as_its_program_did() {
        let bucket = |id: u32| bucket_key(&id.to_le_bytes());
        let mut neighbours = (1..).filter(|&id| bucket(id) == bucket(0));
        let keys = &mut Keys::new();
        assert!(is_executed(keys, 0));

        store(keys, COUNT_KEY, &IDS_KEPT);
        assert!(is_executed(keys, neighbours.next().unwrap()));
        assert!(!is_executed(keys, 0));

        assert!(is_executed(keys, neighbours.next().unwrap()));
        assert!(is_executed(keys, 0));
    }

    fn encoded(commands: &[Command<'_>]) -> Vec<u8> {
        let mut bytes = Vec::new();
        commands.iter().for_each(|command| codec::encode(command, &mut bytes));
        bytes
    }

    fn replies_to(keys: &mut Keys, command: Command<'_>) -> Vec<u8> {
        let mut replies = Vec::new();
        crate::command::write(keys, &encoded(&[command]), &mut replies).unwrap();
        replies
    }

    #[test]
    fn a_transaction_from_an_old_log_gets_its_first_answer_when_it_is_sent_again() {
        // A short reply is in a bucket, and a long one has a key of its own.
        for memo_bytes in [1, 100] {
            let keys = &mut Keys::from([(b"a".into(), b"9".into())]);
            keys.insert(b"memo".into(), alloc::vec![b'v'; memo_bytes]);
            let (from, to, amount, id) = (b"a", b"b", 2, b"inner");
            let transfer = Command::TransferOnce { from, to, amount, id };
            let old_transfer = Command::ExpiringTransfer { from, to, amount, id };
            let [old, same, other] =
                [(old_transfer, b"memo"), (transfer.clone(), b"memo"), (transfer.clone(), b"more")]
                    .map(|(transfer, read)| encoded(&[transfer, Command::Get(read)]));
            let id = Some(&b"outer"[..]);
            let first = replies_to(keys, Command::ExpiringTransaction { id, commands: &old });
            let before = keys.clone();
            assert_eq!(before[&b"b"[..]], b"2");

            assert_eq!(replies_to(keys, Command::Transaction { id, commands: &same }), first);
            for (command, reply) in [
                (Command::Transaction { id, commands: &other }, Reply::IdReused),
                (transfer, Reply::Integer(1)),
            ] {
                assert!(Reply::decode_all(&replies_to(keys, command)).eq([reply]));
            }
            assert_eq!(*keys, before);
        }
    }
}
