//! Remembers the answer to each `TRANSFER ... ID id`, so that a retry moves no money.
//!
//! The records live in the keyspace under a reserved prefix, so checkpoints, snapshots and backups
//! carry them. IDs are hashed into a fixed number of buckets, one key each. Adding a record to a
//! bucket drops that bucket's expired records, which bounds the space without a sweep.

use super::{Keyspace, RESERVED_PREFIX, Reply};
use crate::codec::{self, layout};
use crate::engine::StorageError;
use alloc::vec::Vec;
use xxhash_rust::xxh3::xxh3_64;

/// An ID is remembered until at least this many newer IDs have been recorded. Retention is a count
/// and not a time, so that neither an outage nor a wrong clock can expire an ID.
const IDS_KEPT: u64 = 100_000_000;

/// The key that holds how many IDs have ever been recorded.
pub(super) const COUNT_KEY: &[u8] = RESERVED_PREFIX;

/// Three bytes of an ID's hash pick its bucket, so a bucket holds about six records when full.
type BucketKey = [u8; RESERVED_PREFIX.len() + 3];

struct Record<'a> {
    id: &'a [u8],
    /// How many IDs were recorded before this one.
    number: u64,
    /// A hash of the accounts and the amount.
    arguments: u64,
    reply: Reply<'a>,
}

layout!(struct Record<'a> { id, number, arguments, reply });

pub(super) fn bucket_key(id: &[u8]) -> BucketKey {
    let mut key = BucketKey::default();
    let (prefix, bucket) = key.split_at_mut(RESERVED_PREFIX.len());
    prefix.copy_from_slice(RESERVED_PREFIX);
    bucket.copy_from_slice(&xxh3_64(id).to_le_bytes()[..3]);
    key
}

/// Runs `transfer` unless `id` is known, and appends the reply that the ID first got.
pub(super) fn once<K: Keyspace>(
    keys: &mut K,
    id: &[u8],
    arguments: ((&[u8], &[u8]), i64),
    transfer: impl FnOnce(&mut K) -> Result<Reply<'static>, StorageError>,
    replies: &mut Vec<u8>,
) -> Result<(), StorageError> {
    let mut buffer = Vec::new();
    codec::encode(&arguments, &mut buffer);
    let (key, arguments) = (bucket_key(id), xxh3_64(&buffer));
    let bucket = keys.get(&key, |bucket| bucket.map(Vec::from))?;
    let mut records: Vec<Record<'_>> = bucket.as_deref().map_or(Vec::new(), decode);
    if let Some(first) = records.iter().find(|record| record.id == id) {
        let reply = if first.arguments == arguments { first.reply } else { Reply::IdReused };
        codec::encode(&reply, replies);
        return Ok(());
    }
    let number: u64 = keys.get(COUNT_KEY, |count| count.map_or(0, decode))?;
    let reply = transfer(keys)?;
    codec::encode(&reply, replies);

    records.retain(|record| number - record.number <= IDS_KEPT);
    records.push(Record { id, number, arguments, reply });
    store(keys, &key, &records, &mut buffer);
    store(keys, COUNT_KEY, &(number + 1), &mut buffer);
    Ok(())
}

fn decode<'a, T: codec::Decode<'a>>(bytes: &'a [u8]) -> T {
    codec::decode(bytes).expect("clients cannot write reserved keys")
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
        once(keys, &id.to_le_bytes(), ((b"a", b"b"), 5), transfer, &mut Vec::new()).unwrap();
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
