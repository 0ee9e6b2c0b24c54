//! A model's state, with an undo log for backtracking.

use crate::linearizability::Key;
use std::collections::BTreeMap;

/// A value for every key.
#[derive(Clone, Debug)]
pub struct Cells<V> {
    initial: V,
    values: Vec<V>,
    /// What each `set` replaced, oldest first.
    replaced: Vec<(Key, V)>,
}

impl<V: Clone> Cells<V> {
    /// Cells that all hold `initial`.
    pub fn new(initial: V) -> Cells<V> {
        Cells { initial, values: Vec::new(), replaced: Vec::new() }
    }

    /// What a key holds.
    pub fn get(&self, key: Key) -> &V {
        self.values.get(key as usize).unwrap_or(&self.initial)
    }

    /// Changes what a key holds.
    pub fn set(&mut self, key: Key, value: V) {
        if self.values.len() <= key as usize {
            self.values.resize(key as usize + 1, self.initial.clone());
        }
        let old = std::mem::replace(&mut self.values[key as usize], value);
        self.replaced.push((key, old));
    }

    /// The present, for [`Cells::rewind`].
    pub(crate) fn mark(&self) -> usize {
        self.replaced.len()
    }

    pub(crate) fn rewind(&mut self, mark: usize) {
        for (key, old) in self.replaced.drain(mark..).rev() {
            self.values[key as usize] = old;
        }
    }

    /// Whether `step` would succeed, and leave the same state, had nothing been set since `since`.
    /// The cells are left as they were.
    pub(crate) fn is_same_without(&mut self, since: usize, step: impl Fn(&mut Self) -> bool) -> bool
    where
        V: PartialEq,
    {
        let now = self.mark();
        let changes = |cells: &mut Self| {
            let changes = step(cells).then(|| {
                let changed =
                    cells.changed_since(since).filter(|(key, old)| old != cells.get(*key));
                BTreeMap::from_iter(changed.map(|&(key, _)| (key, cells.get(key).clone())))
            });
            cells.rewind(now);
            changes
        };
        let Some(with) = changes(self) else { return false };
        for at in (since..now).rev() {
            let (key, old) = self.replaced[at].clone();
            self.set(key, old);
        }
        changes(self) == Some(with)
    }

    /// Gives up the ability to rewind to any earlier mark.
    pub(crate) fn forget(&mut self) {
        self.replaced.clear();
    }

    /// Each key that was set since `mark`, once, with what it held then.
    pub(crate) fn changed_since(&self, mark: usize) -> impl Iterator<Item = &(Key, V)> {
        let changes = &self.replaced[mark..];
        let is_first = |&(at, (key, _)): &(usize, &(Key, V))| {
            changes[..at].iter().all(|(earlier, _)| earlier != key)
        };
        changes.iter().enumerate().filter(is_first).map(|(_, change)| change)
    }
}
