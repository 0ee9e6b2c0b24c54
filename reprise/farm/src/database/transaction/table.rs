//! An in-memory copy of some rows, which tracks those that must be written back.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::{Deref, DerefMut};

pub struct Table<K, V> {
    read: BTreeMap<K, V>,
    rows: BTreeMap<K, V>,
}

impl<K: Copy + Ord, V: Clone + PartialEq> Table<K, V> {
    pub fn new() -> Table<K, V> {
        Table { read: BTreeMap::new(), rows: BTreeMap::new() }
    }

    /// Takes in rows from the database, apart from those that it has had already.
    pub fn load(&mut self, rows: impl IntoIterator<Item = (K, V)>) {
        for (key, row) in rows {
            if let Entry::Vacant(vacant) = self.read.entry(key) {
                vacant.insert(row.clone());
                self.rows.insert(key, row);
            }
        }
    }

    pub fn has_changed(&self, key: K) -> bool {
        self.read.get(&key) != self.rows.get(&key)
    }

    /// The rows that are new or different.
    pub fn changed(&self) -> impl Iterator<Item = (K, &V)> {
        self.rows.iter().map(|(&key, row)| (key, row)).filter(|&(key, _)| self.has_changed(key))
    }

    /// The rows that are gone, as they were.
    pub fn removed(&self) -> impl Iterator<Item = (K, &V)> {
        self.read.iter().map(|(&key, row)| (key, row)).filter(|(key, _)| !self.contains_key(key))
    }

    /// A row that must be there.
    pub fn row(&mut self, key: K) -> &mut V {
        self.rows.get_mut(&key).expect("the transaction has read every row that it refers to")
    }
}

impl<K, V> Deref for Table<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &BTreeMap<K, V> {
        &self.rows
    }
}

impl<K, V> DerefMut for Table<K, V> {
    fn deref_mut(&mut self) -> &mut BTreeMap<K, V> {
        &mut self.rows
    }
}
