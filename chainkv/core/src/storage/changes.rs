//! The changes that one checkpoint will write. There may be millions, so nothing that a handler asks
//! of them passes over them all.

use super::key::Key;
use crate::engine::RESERVED_KEYS;
use alloc::borrow::ToOwned;
use alloc::collections::BinaryHeap;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::cmp::Reverse;
use foldhash::fast::FixedState;
use hashbrown::HashMap;

/// Keys are sorted, and shared with jobs, in blocks of this many.
const BLOCK_KEYS: usize = 1_024;

#[derive(Default)]
pub(super) struct Changes {
    /// Never iterated without sorting, so its order cannot leak into a run.
    values: HashMap<Key, Option<Vec<u8>>, FixedState>,
    keys: KeyList,
    /// For each full block of `keys`, its places in key order.
    orders: Vec<Vec<u16>>,
    /// How many of the clients' keys have a value.
    existing: i64,
}

/// Keys in the order in which each first changed. A copy shares them.
#[derive(Clone, Default)]
pub(super) struct KeyList {
    full: Vec<Arc<Vec<Key>>>,
    rest: Vec<Key>,
}

impl KeyList {
    pub(super) fn iter(&self) -> impl Iterator<Item = &Key> {
        self.full.iter().flat_map(|block| block.iter()).chain(&self.rest)
    }
}

impl Changes {
    pub(super) fn new(capacity: usize, hasher: FixedState) -> Changes {
        let values = HashMap::with_capacity_and_hasher(capacity, hasher);
        Changes { values, ..Changes::default() }
    }

    pub(super) fn hasher(&self) -> FixedState {
        self.values.hasher().clone()
    }

    pub(super) fn len(&self) -> usize {
        self.values.len()
    }

    pub(super) fn existing(&self) -> i64 {
        self.existing
    }

    pub(super) fn keys(&self) -> &KeyList {
        &self.keys
    }

    /// The key's new value, if it has changed.
    #[inline]
    pub(super) fn get(&self, key: &Key<&[u8]>) -> Option<Option<&[u8]>> {
        self.values.get(key).map(Option::as_deref)
    }

    /// In no order.
    pub(super) fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.values.iter().map(|(key, value)| (&**key, value.as_deref()))
    }

    /// Gives roughly how many more bytes the values take.
    #[inline]
    pub(super) fn put(&mut self, bytes: &[u8], value: Option<&[u8]>) -> usize {
        let key = Key::new(bytes);
        let existed = match (self.values.get_mut(&key), value) {
            // A hot key's buffer is used again.
            (Some(Some(old)), Some(new)) => {
                let added = new.len().saturating_sub(old.capacity());
                new.clone_into(old);
                return added;
            }
            (Some(old), _) => core::mem::replace(old, value.map(Vec::from)).is_some(),
            (None, _) => {
                let key = key.into_owned();
                self.values.insert(key.clone(), value.map(Vec::from));
                self.list(key);
                false
            }
        };
        if !RESERVED_KEYS.contains(&bytes) {
            self.existing += i64::from(value.is_some()) - i64::from(existed);
        }
        value.map_or(0, <[u8]>::len)
    }

    fn list(&mut self, key: Key) {
        let KeyList { full, rest } = &mut self.keys;
        rest.push(key);
        if rest.len() == BLOCK_KEYS {
            self.orders.push(order_of(rest));
            full.push(Arc::new(core::mem::replace(rest, Vec::with_capacity(BLOCK_KEYS))));
        }
    }

    /// Visits the keys in order from `first` on, each with whether it exists, until `visit` answers false.
    pub(super) fn walk(&self, first: &[u8], mut visit: impl FnMut(&[u8], bool) -> bool) {
        let (KeyList { full, rest }, last_order) = (&self.keys, order_of(&self.keys.rest));
        let blocks = full.iter().map(|block| &block[..]).zip(&self.orders);
        let mut cursors =
            Vec::from_iter(blocks.chain([(&rest[..], &last_order)]).map(|(block, order)| {
                let key = |&place: &u16| &*block[usize::from(place)];
                order[order.partition_point(|place| key(place) < first)..].iter().map(key)
            }));
        let mut next = |block: usize| Some(Reverse((cursors[block].next()?, block)));
        let mut heads: BinaryHeap<_> = (0..=full.len()).filter_map(&mut next).collect();
        while let Some(Reverse((key, block))) = heads.pop()
            && visit(key, self.get(&Key::new(key)).flatten().is_some())
        {
            heads.extend(next(block));
        }
    }
}

fn order_of(block: &[Key]) -> Vec<u16> {
    let mut order = Vec::from_iter(0..block.len() as u16);
    order.sort_unstable_by_key(|&place| &*block[usize::from(place)]);
    order
}

#[test]
fn a_walk_is_that_of_an_ordered_map() {
    let (mut changes, mut model) = (Changes::default(), alloc::collections::BTreeMap::new());
    for step in 0..5 * BLOCK_KEYS {
        let key = alloc::format!("{:1$}", step * 7_919 % 3_001, step % 2 * 20).into_bytes();
        changes.put(&key, (step % 3 > 0).then_some(b"v"));
        model.insert(key.clone(), step % 3 > 0);
        if step % 97 == 0 || changes.len() % BLOCK_KEYS == 0 {
            let mut expected = model.range(key.clone()..).map(|(key, &exists)| (&key[..], exists));
            changes.walk(&key, |key, exists| {
                assert_eq!(Some((key, exists)), expected.next());
                true
            });
            assert_eq!(expected.next(), None);
            assert_eq!(changes.existing(), model.values().filter(|&&it| it).count() as i64);
        }
    }
}
