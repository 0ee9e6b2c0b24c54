//! Splits a history into parts that share no key. It is linearizable only if each part is.

use crate::linearizability::search::Item;
use crate::linearizability::{History, Key, Model, OpId};
use std::collections::BTreeMap;

/// The operations on a set of keys that multi-key operations tie together.
#[derive(Default)]
pub(crate) struct Part {
    /// In the order of their calls. Refused ones are kept, to explain failures.
    pub ops: Vec<OpId>,
    /// Those with an output, in the order of their returns.
    pub returns: Vec<OpId>,
}

impl Part {
    pub fn items<M: Model>(&self, history: &History<M>) -> impl Iterator<Item = Item> {
        self.ops.iter().map(|&id| Item { id, required: history.op(id).output().is_some() })
    }

    pub fn join<M: Model>(history: &History<M>, parts: impl Iterator<Item = Part>) -> Part {
        let mut whole = Part::default();
        for part in parts {
            whole.ops.extend(part.ops);
            whole.returns.extend(part.returns);
        }
        whole.ops.sort_unstable();
        whole.returns.sort_unstable_by_key(|&id| history.op(id).returned);
        whole
    }
}

pub(crate) fn parts<M: Model>(history: &History<M>) -> Vec<Part> {
    let mut sets = KeySets::default();
    let first_keys: Vec<Option<Key>> = history
        .ids()
        .map(|id| {
            let mut first = None;
            history.accesses(id, |access| sets.join(*first.get_or_insert(access.key), access.key));
            first
        })
        .collect();
    let mut part_of = |id: OpId| first_keys[id.0 as usize].map(|key| sets.root(key));
    let mut parts = BTreeMap::<Option<Key>, Part>::new();
    for id in history.ids() {
        parts.entry(part_of(id)).or_default().ops.push(id);
    }
    for &id in &history.returns {
        parts.entry(part_of(id)).or_default().returns.push(id);
    }
    parts.into_values().collect()
}

/// Union-find.
#[derive(Default)]
pub(crate) struct KeySets {
    parents: Vec<Key>,
}

impl KeySets {
    pub fn root(&mut self, mut key: Key) -> Key {
        self.parents.extend(self.parents.len() as Key..=key);
        while self.parents[key as usize] != key {
            let grandparent = self.parents[self.parents[key as usize] as usize];
            self.parents[key as usize] = grandparent;
            key = grandparent;
        }
        key
    }

    pub fn join(&mut self, a: Key, b: Key) {
        let (a, b) = (self.root(a), self.root(b));
        self.parents[a.max(b) as usize] = a.min(b);
    }
}
