//! Remembers the answer to each `TRANSFER ... ID id`, so that a retry moves no money.
//!
//! The records live in the keyspace under a reserved prefix, so checkpoints, snapshots and backups
//! carry them. IDs are hashed into a fixed number of buckets, one key each. Adding a record to a
//! bucket drops that bucket's expired records, which bounds the space without a sweep.
//!
//! Every transfer reads and rewrites its bucket, and clients can choose IDs that share one. So a
//! record whose bucket is full gets a key of its own, and is kept for good.

use super::{Keyspace, RESERVED_PREFIX, Reply, WHOLE};
use crate::codec::{self, layout};
use crate::engine::{StorageError, View};
use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use xxhash_rust::xxh3::xxh3_64;

/// An ID is remembered until at least this many newer IDs have been recorded. Retention is a count
/// and not a time, so that neither an outage nor a wrong clock can expire an ID.
const IDS_KEPT: u64 = 100_000_000;

/// The key that holds how many IDs have ever been recorded.
const COUNT_KEY: &[u8] = RESERVED_PREFIX;

/// Three bytes of an ID's hash pick its bucket, so a bucket holds about six records when full.
type BucketKey = [u8; RESERVED_PREFIX.len() + 3];

/// IDs that were not chosen to collide fill fewer than one bucket in a million million.
const BUCKET_RECORDS_MAX: usize = 32;

struct Record<'a> {
    id: &'a [u8],
    /// How many IDs were recorded before this one.
    number: u64,
    /// A hash of the accounts and the amount.
    arguments: u64,
    reply: Reply<'a>,
}

layout!(struct Record<'a> { id, number, arguments, reply });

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

/// Runs `transfer` unless `id` is known, and appends the reply that the ID first got.
pub(super) fn once<K: Keyspace>(
    keys: &mut K,
    id: &[u8],
    is_bounded: bool,
    arguments: ((&[u8], &[u8]), i64),
    transfer: impl FnOnce(&mut K) -> Result<Reply<'static>, StorageError>,
    replies: &mut Vec<u8>,
) -> Result<(), StorageError> {
    let mut buffer = Vec::new();
    codec::encode(&arguments, &mut buffer);
    let (key, arguments) = (bucket_key(id), xxh3_64(&buffer));
    let own_key = own_key(id);
    let read = |key: &[u8]| keys.get(key, WHOLE, |value| value.map(Vec::from));
    let (bucket, own, count) = (read(&key)?, read(&own_key)?, read(COUNT_KEY)?);
    let decoded = (decode::<Vec<Record<'_>>>(&bucket), decode::<Vec<_>>(&own), decode(&count));
    // The upgrade has refused other bytes. A panic here would come again on every node and boot.
    let (Some(mut records), Some(own), Some::<u64>(number)) = decoded else {
        codec::encode(&Reply::NotAnInteger, replies);
        return Ok(());
    };
    if let Some(first) = records.iter().chain(&own).find(|record| record.id == id) {
        let reply = if first.arguments == arguments { first.reply } else { Reply::IdReused };
        codec::encode(&reply, replies);
        return Ok(());
    }
    let reply = transfer(keys)?;
    codec::encode(&reply, replies);

    records.retain(|record| number.saturating_sub(record.number) <= IDS_KEPT);
    let record = Record { id, number, arguments, reply };
    if is_bounded && records.len() >= BUCKET_RECORDS_MAX {
        store(keys, &own_key, &&[record][..], &mut buffer);
    } else {
        records.push(record);
        store(keys, &key, &records, &mut buffer);
    }
    store(keys, COUNT_KEY, &number.saturating_add(1), &mut buffer);
    Ok(())
}

/// The reserved keys in a checkpoint of format 1 that hold something other than these records.
pub(crate) fn other_reserved_keys(view: &dyn View) -> Result<BTreeSet<Vec<u8>>, StorageError> {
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
fn decode<'a, T: codec::Decode<'a> + Default>(value: &'a Option<Vec<u8>>) -> Option<T> {
    value.as_deref().map_or(Some(T::default()), codec::decode)
}

fn store(keys: &mut impl Keyspace, key: &[u8], value: &impl codec::Encode, buffer: &mut Vec<u8>) {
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
        let mut executed = false;
        let transfer = |_: &mut Keys| {
            executed = true;
            Ok(Reply::Integer(1))
        };
        once(keys, &id.to_le_bytes(), true, ((b"a", b"b"), 5), transfer, &mut Vec::new()).unwrap();
        executed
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
