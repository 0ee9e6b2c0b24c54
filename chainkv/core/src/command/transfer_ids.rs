//! Remembers the answer to each transfer or transaction that has an ID, so that a retry changes nothing.
//!
//! Each ID has one reserved key, which is written once and kept for good. So checkpoints, snapshots
//! and backups carry the IDs, and memory holds no more of them than of any other keys.
//!
//! The keys sort as the IDs do. An ID that begins with a time or a counter therefore comes after all
//! that are on disk: it is known to be new without a read, and no merge rewrites the older ones.

use super::{Keyspace, Reply, WHOLE, expiring_ids};
use crate::codec;
use crate::engine::{ID_KEYS, StorageError};
use alloc::vec::Vec;

/// What an ID was used for. A repeat must have the same.
#[derive(Clone, Copy)]
pub(super) enum Arguments<'a> {
    Transfer { from: &'a [u8], to: &'a [u8], amount: i64 },
    Transaction { commands: &'a [u8] },
}

/// A collision takes 2^80 trials.
pub(super) type Digest = [u8; 20];

impl Arguments<'_> {
    pub(super) fn encoded(self) -> Vec<u8> {
        let fields = match self {
            Arguments::Transfer { from, to, amount } => ((from, to), amount),
            // No transfer has an amount of zero, so neither can pass for a retry of the other.
            Arguments::Transaction { commands } => ((commands, &b""[..]), 0),
        };
        let mut bytes = Vec::new();
        codec::encode(&fields, &mut bytes);
        bytes
    }

    pub(super) fn digest(self) -> Digest {
        let hasher = blake2b_simd::Params::new().hash_length(size_of::<Digest>()).clone();
        hasher.hash(&self.encoded()).as_bytes().try_into().expect("the length that was asked for")
    }
}

/// Carries a command out, and appends its reply.
pub(super) type Execute<'a, K> = &'a dyn Fn(&mut K, &mut Vec<u8>) -> Result<(), StorageError>;

/// Its value is the digest of the arguments, and then the reply.
fn key(id: &[u8]) -> Vec<u8> {
    [ID_KEYS.start, id].concat()
}

/// Whether `test` holds of any key that [`once`] may read or write for this ID.
pub(super) fn any_key(id: &[u8], has_old_ids: bool, mut test: impl FnMut(&[u8]) -> bool) -> bool {
    test(&key(id))
        || if has_old_ids { expiring_ids::any_key(id, test) } else { test(expiring_ids::COUNT_KEY) }
}

/// Runs `execute` unless `id` is known, and appends the reply that the ID first got.
pub(super) fn once<K: Keyspace>(
    keys: &mut K,
    id: &[u8],
    arguments: Arguments<'_>,
    execute: Execute<'_, K>,
    replies: &mut Vec<u8>,
) -> Result<(), StorageError> {
    let (key, digest) = (key(id), arguments.digest());
    let answer_again = |record: &[u8]| match record.strip_prefix(&digest) {
        Some(first_reply) => replies.extend(first_reply),
        None => codec::encode(&Reply::IdReused, replies),
    };
    let is_known = keys.get(&key, WHOLE, |record| record.map(answer_again).is_some())?;
    if is_known || expiring_ids::answer_again(keys, id, arguments, replies)? {
        return Ok(());
    }
    let start = replies.len();
    execute(keys, replies)?;
    let reply = &replies[start..];
    keys.put(&key, Some(&[&digest, reply].concat()));
    Ok(())
}
