//! Remembers the instructions through which an executable's threads have communicated in any run.

use crate::Rng;
use std::collections::BTreeSet;

/// It bounds the memory.
const SITES_MAX: usize = 20_000;

#[derive(Default)]
pub(super) struct SharedSites {
    /// All of them, and those that have been contested.
    lists: [Vec<String>; 2],
    known: BTreeSet<(bool, String)>,
    /// How many plans have been made to look for some.
    pub searches: u64,
}

impl SharedSites {
    pub fn add(&mut self, sites: Vec<(String, bool)>) {
        for (site, is_contested) in sites {
            let list = &mut self.lists[usize::from(is_contested)];
            if list.len() < SITES_MAX && self.known.insert((is_contested, site.clone())) {
                list.push(site);
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.known.is_empty()
    }

    /// Up to `count` of them. They are contested ones if that is asked for, and there are any.
    pub fn pick(&self, count: u64, contested: bool, rng: &mut Rng) -> Vec<String> {
        let list = &self.lists[usize::from(contested && !self.lists[1].is_empty())];
        let picked = BTreeSet::from_iter((0..count).filter_map(|_| rng.pick(list)));
        picked.into_iter().cloned().collect()
    }
}
