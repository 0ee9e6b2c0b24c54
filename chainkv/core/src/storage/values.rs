//! What lookups have found in a checkpoint. Of a long value, most commands need only the front.

use super::key::Key;
use bytes::Bytes;
use foldhash::fast::FixedState;

/// What a key in memory weighs beyond its bytes.
const KEY_WEIGHT: usize = 96;

/// It is never iterated to any effect.
pub(super) struct Values {
    map: hashbrown::HashMap<Key, Value, FixedState>,
    /// Roughly its size in bytes.
    pub(super) weight: usize,
}

struct Value {
    front: Option<Bytes>,
    /// How many bytes may be asked of it.
    covers: usize,
}

impl Values {
    pub(super) fn new(hasher: FixedState) -> Values {
        Values { map: hashbrown::HashMap::with_hasher(hasher), weight: 0 }
    }

    pub(super) fn clear(&mut self) {
        self.map.clear();
        self.weight = 0;
    }

    /// The key's value, if its first `bytes` bytes are known.
    pub(super) fn get(&self, key: &Key<&[u8]>, bytes: usize) -> Option<Option<&[u8]>> {
        self.map.get(key).filter(|it| it.covers >= bytes).map(|it| it.front.as_deref())
    }

    /// Keeps the first `bytes` bytes of a value, and gives how many that is.
    pub(super) fn insert(&mut self, key: Key, value: Option<Bytes>, bytes: usize) -> usize {
        let value = match value {
            Some(long) if long.len() > bytes => {
                Value { front: Some(Bytes::copy_from_slice(&long[..bytes])), covers: bytes }
            }
            whole => Value { front: whole, covers: usize::MAX },
        };
        let kept = value.front.as_ref().map_or(0, Bytes::len);
        self.put(key, value);
        kept
    }

    fn put(&mut self, key: Key, value: Value) {
        let key_weight = KEY_WEIGHT + key.len();
        let weight = |value: &Value| key_weight + value.front.as_ref().map_or(0, Bytes::len);
        self.weight += weight(&value);
        self.weight -= self.map.insert(key, value).as_ref().map_or(0, weight);
    }

    /// Takes values from a later checkpoint, in the place of its own for those keys.
    pub(super) fn replace(&mut self, newer: Values) {
        newer.map.into_iter().for_each(|(key, value)| self.put(key, value));
    }

    /// Adds values from the same checkpoint.
    pub(super) fn extend(&mut self, more: Values) {
        self.weight += more.weight;
        for (key, value) in more.map {
            if self.map.get(&key).is_none_or(|known| known.covers < value.covers) {
                self.map.insert(key, value);
            }
        }
    }
}
