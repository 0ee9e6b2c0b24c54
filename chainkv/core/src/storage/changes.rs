//! The changes that one checkpoint will write. There may be millions, so nothing that a handler asks
//! of them reads them all.

use super::records::{Place, Records};
use crate::engine::{Change, RESERVED_KEYS};
use alloc::collections::BinaryHeap;
use alloc::vec::Vec;
use core::cmp::Reverse;
use core::hash::{BuildHasher, Hasher};
use foldhash::fast::FixedState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;

/// Keys are sorted in blocks of this many.
const BLOCK_KEYS: usize = 1_024;

#[derive(Default)]
pub(super) struct Changes {
    records: Records,
    /// Each key's latest record, and its number in `places`. Never iterated, so its order cannot leak into a run.
    numbers: HashTable<(Place, u32)>,
    hasher: FixedState,
    /// The same records, in the order in which the keys first changed.
    places: Vec<Place>,
    /// For each full block of those, their numbers in key order.
    orders: Vec<Vec<u32>>,
    /// How many of the clients' keys have a value.
    existing: i64,
}

/// Some of the keys, for a job.
pub(super) struct KeyList(Records, Vec<Place>);

impl KeyList {
    pub(super) fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.1.iter().map(|&place| self.0.key(place))
    }
}

#[inline]
fn hash(hasher: &FixedState, key: &[u8]) -> u64 {
    let mut hasher = hasher.build_hasher();
    hasher.write(key);
    hasher.finish()
}

impl Changes {
    pub(super) fn new(capacity: usize, hasher: FixedState) -> Changes {
        let (numbers, places) = (HashTable::with_capacity(capacity), Vec::with_capacity(capacity));
        Changes { numbers, places, hasher, ..Changes::default() }
    }

    pub(super) fn hasher(&self) -> FixedState {
        self.hasher.clone()
    }

    pub(super) fn len(&self) -> usize {
        self.places.len()
    }

    pub(super) fn existing(&self) -> i64 {
        self.existing
    }

    /// The keys that first changed after so many others had.
    pub(super) fn keys_after(&self, others: usize) -> KeyList {
        KeyList(self.records.clone(), self.places[others..].into())
    }

    #[inline]
    fn record(&self, number: u32) -> (&[u8], Option<&[u8]>) {
        self.records.get(self.places[number as usize])
    }

    /// The key's new value, if it has changed.
    #[inline]
    pub(super) fn get(&self, key: &[u8]) -> Option<Option<&[u8]>> {
        let is_it = |&(place, _): &(Place, u32)| self.records.key(place) == key;
        let &(place, _) = self.numbers.find(hash(&self.hasher, key), is_it)?;
        Some(self.records.get(place).1)
    }

    /// In no order.
    pub(super) fn iter(&self) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.places.iter().map(|&place| self.records.get(place))
    }

    /// Gives roughly how many more bytes the values take.
    #[inline]
    pub(super) fn put(&mut self, key: &[u8], value: Option<&[u8]>) -> usize {
        let Changes { records, numbers, hasher, places, .. } = self;
        let key_of = |&(place, _): &(Place, u32)| records.key(place);
        let rehash = |known: &(Place, u32)| hash(hasher, key_of(known));
        let entry = numbers.entry(hash(hasher, key), |known| key_of(known) == key, rehash);
        let (mut existed, mut added) = (false, value.map_or(0, <[u8]>::len));
        match entry {
            Entry::Occupied(known) => {
                let (place, number) = known.into_mut();
                existed = records.get(*place).1.is_some();
                // A hot key's room is used again.
                if records.replace(*place, value) {
                    added = 0;
                } else {
                    *place = records.add(key, value);
                    places[*number as usize] = *place;
                }
            }
            Entry::Vacant(entry) => {
                let place = records.add(key, value);
                entry.insert((place, places.len() as u32));
                places.push(place);
                if places.len().is_multiple_of(BLOCK_KEYS) {
                    self.orders.push(self.order_of_the_rest());
                }
            }
        }
        if !RESERVED_KEYS.contains(&key) {
            self.existing += i64::from(value.is_some()) - i64::from(existed);
        }
        added
    }

    /// The numbers that are not in `orders`, in key order.
    fn order_of_the_rest(&self) -> Vec<u32> {
        self.in_key_order((self.orders.len() * BLOCK_KEYS) as u32..self.len() as u32)
    }

    /// The sort is quick on numbers that come as long runs in that order.
    fn in_key_order(&self, numbers: impl Iterator<Item = u32>) -> Vec<u32> {
        let mut keys = Vec::from_iter(numbers.map(|number| (self.record(number).0, number)));
        keys.sort_by_key(|&(key, _)| key);
        keys.iter().map(|&(_, number)| number).collect()
    }

    /// All of them in key order, for a job.
    pub(super) fn sorted(&self) -> Vec<Change> {
        let blocks = self.orders.iter().flatten().copied().chain(self.order_of_the_rest());
        let numbers = self.in_key_order(blocks).into_iter();
        self.records.share(&Vec::from_iter(numbers.map(|number| self.places[number as usize])))
    }

    /// Visits the keys in order from `first` on, each with whether it exists, until `visit` answers false.
    pub(super) fn walk(&self, first: &[u8], mut visit: impl FnMut(&[u8], bool) -> bool) {
        let last_order = self.order_of_the_rest();
        let mut cursors = Vec::from_iter(self.orders.iter().chain([&last_order]).map(|order| {
            let passed = order.partition_point(|&number| self.record(number).0 < first);
            order[passed..].iter().map(|&number| self.record(number))
        }));
        let mut next = |block: usize| {
            let (key, value) = cursors[block].next()?;
            Some(Reverse((key, value.is_some(), block)))
        };
        let mut heads: BinaryHeap<_> = (0..=self.orders.len()).filter_map(&mut next).collect();
        while let Some(Reverse((key, exists, block))) = heads.pop()
            && visit(key, exists)
        {
            heads.extend(next(block));
        }
    }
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

#[test]
fn values_that_grow_and_shrink_are_kept_whole_beside_a_list_of_their_keys() {
    let (mut changes, mut model) = (Changes::default(), alloc::collections::BTreeMap::new());
    let mut lists = Vec::new();
    for step in 0..8 * BLOCK_KEYS {
        let key = alloc::format!("{}", step * step % 5_003).into_bytes();
        let length = if step % 500 == 1 { 100_000 } else { step % 37 };
        let value = (step % 5 > 0).then(|| alloc::vec![step as u8; length]);
        changes.put(&key, value.as_deref());
        assert_eq!(changes.get(&key), Some(value.as_deref()));
        model.insert(key, value);
        if step % 1_000 == 0 {
            lists.push((changes.keys_after(0), Vec::from_iter(model.keys().cloned())));
        }
    }
    let sorted = changes.sorted().into_iter();
    assert!(sorted.map(|(key, value)| (key.to_vec(), value.map(Vec::from))).eq(model));
    for (list, expected) in lists {
        let mut keys = Vec::from_iter(list.iter());
        keys.sort();
        assert_eq!(keys, expected);
    }
}
