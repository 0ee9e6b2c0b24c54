//! Remembers the answer to each transfer or transaction that has an ID, so that a retry changes nothing.
//!
//! The records live in the keyspace under a reserved prefix, so checkpoints, snapshots and backups
//! carry them. IDs are hashed into a fixed number of buckets, one key each. Adding a record to a
//! bucket drops that bucket's expired records, which bounds the space without a sweep.
//!
//! Every transfer reads and rewrites its bucket, and clients can choose IDs that share one. So a
//! record whose bucket is full, or whose reply is long, gets a key of its own. That counts as missing
//! once it has expired, so each replica may delete it whenever it likes, which its checkpoints do.

use super::{Keyspace, RESERVED_PREFIX, Reply, WHOLE};
use crate::codec::{self, Decode, Encode, layout};
use crate::engine::{Change, Keys, StorageError, View};
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

/// An ID is remembered until at least this many newer IDs have been recorded. Retention is a count
/// and not a time, so that neither an outage nor a wrong clock can expire an ID.
const IDS_KEPT: u64 = 100_000_000;

/// An ID counts once more for each this many bytes of its reply, so that the count bounds the space.
const REPLY_BYTES_PER_ID: usize = 1 << 10;

/// The longest reply in a bucket. Every transfer's fits.
const BUCKET_REPLY_BYTES_MAX: usize = 64;

/// The key that holds how many IDs have ever been recorded.
pub(crate) const COUNT_KEY: &[u8] = RESERVED_PREFIX;

/// The key that holds where this replica's search for expired records goes on.
const SWEEP_KEY: &[u8] = b"\xffchainkv:sweep";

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
    Blake2([u8; BLAKE2_BYTES]),
}

/// A collision takes 2^80 trials.
const BLAKE2_BYTES: usize = 20;

impl Hash {
    fn of(arguments: &[u8], is_format_1: bool) -> Hash {
        if is_format_1 {
            return Hash::Xxh3(xxh3_64(arguments));
        }
        let hash = blake2b_simd::Params::new().hash_length(BLAKE2_BYTES).hash(arguments);
        Hash::Blake2(hash.as_bytes().try_into().expect("the length that was asked for"))
    }

    fn matches(&self, arguments: &[u8]) -> bool {
        *self == Hash::of(arguments, matches!(self, Hash::Xxh3(_)))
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
            true => Hash::Blake2(bytes.split_off(..BLAKE2_BYTES)?.try_into().ok()?),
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
        store(keys, key, &sorted, &mut Vec::new());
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

/// Carries a command out, and appends its reply.
type Execute<'a, K> = &'a dyn Fn(&mut K, &mut Vec<u8>) -> Result<(), StorageError>;

/// Runs `execute` unless `id` is known, and appends the reply that the ID first got. A command that
/// format 1 logged keeps its meaning, since other replicas have already executed it.
pub(super) fn once<K: Keyspace>(
    keys: &mut K,
    id: &[u8],
    is_format_1: bool,
    request: ((&[u8], &[u8]), i64),
    execute: Execute<'_, K>,
    replies: &mut Vec<u8>,
) -> Result<(), StorageError> {
    let mut buffer = Vec::new();
    codec::encode(&request, &mut buffer);
    let (key, own_key) = (bucket_key(id), own_key(id));
    let read = |key: &[u8]| keys.get(key, WHOLE, |value| value.map(Vec::from));
    let (own, count) = (read(&own_key)?, decode::<u64>(&read(COUNT_KEY)?));
    let is_kept = |number| !is_expired(number, count.unwrap_or(0));
    let (bucket, was_overfilled) =
        keys.get(&key, WHOLE, |value| match value.and_then(codec::decode::<SortedBucket<'_>>) {
            Some(sorted) if is_kept(sorted.latest) => (sorted.excerpt(id), true),
            Some(_) => (None, false),
            None => (value.map(Vec::from), false),
        })?;
    let decoded = (decode::<Vec<Record<'_>>>(&bucket), decode::<Vec<Record<'_>>>(&own), count);
    // The upgrade has refused other bytes. A panic here would come again on every node and boot.
    let (Some(mut records), Some(own), Some(number)) = decoded else {
        codec::encode(&Reply::NotAnInteger, replies);
        return Ok(());
    };
    let is_bounded = !is_format_1;
    let is_overfilled = is_bounded && records.len() > BUCKET_RECORDS_MAX;
    if is_overfilled {
        SortedBucket::store(keys, &key, &mut records);
    }
    let own = own.iter().filter(|record| is_kept(record.number));
    if let Some(first) = records.iter().chain(own).find(|record| record.id == id) {
        match first.arguments.matches(&buffer) {
            true => replies.extend(first.reply),
            false => codec::encode(&Reply::IdReused, replies),
        }
        return Ok(());
    }
    let (arguments, start) = (Hash::of(&buffer, is_format_1), replies.len());
    execute(keys, replies)?;
    if keys.get(COUNT_KEY, WHOLE, |count| count.and_then(codec::decode) > Some(number))? {
        // Transfers within it have recorded IDs of their own, so what was read above is outdated.
        let reply = replies.split_off(start);
        let repeat = |_: &mut K, replies: &mut Vec<u8>| {
            replies.extend(&reply);
            Ok(())
        };
        return once(keys, id, is_format_1, request, &repeat, replies);
    }
    let reply = &replies[start..];

    records.retain(|record| is_kept(record.number));
    let record = Record { id, number, arguments, reply };
    let is_full = was_overfilled || (is_bounded && records.len() >= BUCKET_RECORDS_MAX);
    if is_full || reply.len() > BUCKET_REPLY_BYTES_MAX {
        store(keys, &own_key, &&[record][..], &mut buffer);
    } else {
        records.push(record);
        store(keys, &key, &records, &mut buffer);
    }
    let weight = 1 + (reply.len() / REPLY_BYTES_PER_ID) as u64;
    store(keys, COUNT_KEY, &number.saturating_add(weight), &mut buffer);
    Ok(())
}

/// Whether any record can have expired, given the value of [`COUNT_KEY`].
pub(crate) fn has_expired_any(count: &[u8]) -> bool {
    codec::decode(count).is_some_and(|count| is_expired(0, count))
}

/// Looks at the next `limit` records that have their own keys. Gives the changes that delete those
/// that have expired by `count`, and that note where to go on.
pub(crate) fn sweep(
    view: &dyn View,
    count: &[u8],
    limit: usize,
) -> Result<Vec<Change>, StorageError> {
    let (count, prefix) = (codec::decode(count).unwrap_or(0), own_key(b""));
    let first = view.get(SWEEP_KEY)?;
    let (mut changes, mut seen, mut next) = (Vec::new(), 0, None);
    view.scan(first.as_deref().unwrap_or(&prefix), &mut |key, value| {
        if !key.starts_with(&prefix) {
            return false;
        } else if seen == limit {
            next = Some(Bytes::copy_from_slice(key));
            return false;
        }
        seen += 1;
        let records: Vec<Record<'_>> = codec::decode(value).unwrap_or_default();
        // The prefix alone is the key of a bucket.
        if key != prefix && records.iter().all(|record| is_expired(record.number, count)) {
            changes.push((Bytes::copy_from_slice(key), None));
        }
        true
    })?;
    changes.extend((next != first).then(|| (Bytes::from_static(SWEEP_KEY), next)));
    Ok(changes)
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

fn store(keys: &mut impl Keyspace, key: &[u8], value: &impl Encode, buffer: &mut Vec<u8>) {
    buffer.clear();
    codec::encode(value, buffer);
    keys.put(key, Some(buffer));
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
        once(keys, &id.to_le_bytes(), false, ((b"a", b"b"), 5), &execute, &mut Vec::new()).unwrap();
        keys.remove(&b"executed"[..]).is_some()
    }

    #[test]
    fn an_id_outlives_the_promised_number_of_newer_ones_and_then_makes_room() {
        let bucket = |id: u32| bucket_key(&id.to_le_bytes());
        let mut neighbours = (1..).filter(|&id| bucket(id) == bucket(0));
        let keys = &mut Keys::new();
        assert!(is_executed(keys, 0));

        store(keys, COUNT_KEY, &IDS_KEPT, &mut Vec::new());
        assert!(is_executed(keys, neighbours.next().unwrap()));
        assert!(!is_executed(keys, 0));

        assert!(is_executed(keys, neighbours.next().unwrap()));
        assert!(is_executed(keys, 0));
    }
}
