//! Looks for a cycle of one kind among cycles of other kinds, which are ignored.
//!
//! Such cycles may share transactions and dependencies, so none can be set aside. Finding a long fork
//! among read skews is NP-complete. So this tries every cycle, and says so if it gives up.

use super::cycles::Cycle;
use super::dependencies::Reason;
use crate::history::CallId;
use std::collections::BTreeMap;

/// The search gives up after following so many dependencies.
const WORK_MAX: usize = 2_000_000;

/// There are too many cycles to try.
pub struct GaveUp;

/// The transactions that lie on cycles.
pub struct Tangle {
    /// For each, those that must come after it, with the most basic reason.
    later: BTreeMap<CallId, BTreeMap<CallId, Reason>>,
    work: usize,
}

/// How a search among the cycles up to some length has ended.
enum Searched {
    Found(Cycle),
    AllCycles,
    ShortCycles,
}

impl Tangle {
    /// Each hop leads from one transaction to another.
    pub fn new(hops: impl Iterator<Item = (CallId, CallId, Reason)>) -> Result<Tangle, GaveUp> {
        let mut tangle = Tangle { later: BTreeMap::new(), work: 0 };
        for (from, to, reason) in hops {
            tangle.count_step()?;
            let known = tangle.later.entry(from).or_default().entry(to).or_insert(reason);
            if reason.kind < known.kind {
                *known = reason;
            }
        }
        Ok(tangle)
    }

    /// A short cycle that is wanted, and that passes no transaction twice.
    pub fn find(mut self, is_wanted: impl Fn(&Cycle) -> bool) -> Result<Option<Cycle>, GaveUp> {
        let mut length_max = 2;
        loop {
            match self.search(length_max, &is_wanted)? {
                Searched::Found(cycle) => return Ok(Some(cycle)),
                Searched::AllCycles => return Ok(None),
                Searched::ShortCycles => length_max *= 2,
            }
        }
    }

    /// Follows every path from each transaction, through those with higher numbers.
    fn search(
        &mut self,
        length_max: usize,
        is_wanted: impl Fn(&Cycle) -> bool,
    ) -> Result<Searched, GaveUp> {
        let mut searched = Searched::AllCycles;
        for start in Vec::from_iter(self.later.keys().copied()) {
            let (mut path, mut last, mut least) = (Cycle::new(), start, start);
            loop {
                self.count_step()?;
                let Some((&next, &reason)) = self.later[&last].range(least..).next() else {
                    let Some((previous, _)) = path.pop() else { break };
                    (last, least) = (previous, last + 1);
                    continue;
                };
                path.push((last, reason));
                self.work += path.len();
                if next == start && is_wanted(&path) {
                    return Ok(Searched::Found(path));
                }
                let is_new = path.iter().all(|&(call, _)| call != next);
                if is_new && path.len() < length_max {
                    (last, least) = (next, start);
                    continue;
                } else if is_new {
                    searched = Searched::ShortCycles;
                }
                path.pop();
                least = next + 1;
            }
        }
        Ok(searched)
    }

    fn count_step(&mut self) -> Result<(), GaveUp> {
        self.work += 1;
        if self.work < WORK_MAX { Ok(()) } else { Err(GaveUp) }
    }
}
