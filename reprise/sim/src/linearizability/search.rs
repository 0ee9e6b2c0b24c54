//! The exhaustive search of Wing and Gong, with Lowe's cache of the configurations already visited.
//!
//! Two rules keep it narrow. A read that fits is taken at once, since waiting cannot help it. And a
//! configuration is skipped if the same state was reached using fewer optional operations.

use crate::linearizability::history::{NEVER, Tick};
use crate::linearizability::order::DeadEnd;
use crate::linearizability::{Cells, History, Key, Model, OpId};
use std::collections::{BTreeMap, BTreeSet};

/// An operation to be placed.
#[derive(Clone, Copy)]
pub(crate) struct Item {
    pub id: OpId,
    /// If not, it may be placed at any time after its call, or never.
    pub required: bool,
}

/// When a search tries an optional write. Either way it is exhaustive.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Optionals {
    /// Where its hint puts it. This is quickest if the hints are nearly right.
    Hinted,
    /// Once nothing else has worked, and never just to be overwritten. A state is then first reached
    /// with few of them, which saves visiting it again for each subset of those that nobody saw.
    Last,
}

pub(crate) enum Searched {
    Found(Vec<OpId>),
    /// There is no order. This one came furthest.
    Exhausted(DeadEnd),
    OutOfBudget,
}

/// Looks for an order of `items`, which are in the order of their calls, starting from `cells`.
/// Of each `pinned` pair, the second is placed only after the first.
pub(crate) fn search<M: Model>(
    history: &History<M>,
    items: impl Iterator<Item = Item>,
    pinned: &[(OpId, OpId)],
    cells: Cells<M::Value>,
    optionals: Optionals,
    budget: &mut u64,
) -> Searched {
    let mut search = Search::new(history, items, cells, optionals);
    for (first, second) in pinned {
        let find = |id| search.entries.binary_search_by_key(id, |entry| entry.id);
        if let (Ok(first), Ok(second)) = (find(first), find(second)) {
            search.entries[second].follows.push(first);
        }
    }
    let searched = search.run(*budget);
    *budget = budget.saturating_sub(search.steps);
    searched
}

struct Entry {
    id: OpId,
    called: Tick,
    /// [`NEVER`] if it is optional.
    deadline: Tick,
    /// Whether placing it can rule out an order. So it can for a read that some entry precedes.
    writes: bool,
    /// The entry before it in its stream, and any that are pinned before it.
    follows: Vec<usize>,
    /// The entry after which it can no longer be placed.
    precedes: Option<usize>,
    placed: bool,
}

/// The order in which to try entries: those put off come last, then by hint, then by urgency. The
/// last field is the entry.
type Rank = ((bool, u64), Tick, usize);

/// One placed entry, with what is needed to take it back.
struct Move {
    rank: Rank,
    mark: usize,
    opened: usize,
    fingerprint: u128,
}

/// A list of optional entries used up. Lists share their tails.
struct Spent {
    entry: usize,
    earlier: Option<usize>,
    on_path: bool,
}

struct Search<'a, M: Model> {
    history: &'a History<M>,
    optionals: Optionals,
    entries: Vec<Entry>,
    cells: Cells<M::Value>,
    path: Vec<Move>,
    /// The required entries that are not placed.
    deadlines: BTreeSet<(Tick, usize)>,
    /// How many entries were called before the first of those deadlines.
    opened: usize,
    /// Such entries that are not placed: reads, then writes.
    open: [BTreeSet<Rank>; 2],
    /// A hash of the cells and the placed required entries.
    fingerprint: u128,
    value_numbers: BTreeMap<M::Value, u32>,
    lists: Vec<Spent>,
    spent: Option<usize>,
    visited: BTreeSet<(u128, Option<usize>)>,
    steps: u64,
}

impl<'a, M: Model> Search<'a, M> {
    fn new(
        history: &'a History<M>,
        items: impl Iterator<Item = Item>,
        cells: Cells<M::Value>,
        optionals: Optionals,
    ) -> Self {
        let mut entries = Vec::new();
        let mut deadlines = BTreeSet::new();
        let mut last_in_stream = BTreeMap::new();
        for Item { id, required } in items {
            let (op, writes, at) = (history.op(id), history.writes(id), entries.len());
            if required {
                deadlines.insert((op.returned, at));
            } else if !writes || op.is_refused() {
                continue;
            }
            let stream = op.stream.filter(|_| required);
            let follows = Vec::from_iter(stream.and_then(|it| last_in_stream.insert(it, at)));
            let deadline = if required { op.returned } else { NEVER };
            let (called, precedes) = (op.called, None);
            entries.push(Entry { id, called, deadline, writes, follows, precedes, placed: false });
        }
        for at in 0..entries.len() {
            if let Some(id) = history.op(entries[at].id).before
                && let Ok(later) = entries.binary_search_by_key(&id, |entry| entry.id)
            {
                (entries[at].precedes, entries[later].writes) = (Some(later), true);
            }
        }
        Search {
            history,
            optionals,
            steps: entries.len() as u64,
            entries,
            cells,
            path: Vec::new(),
            deadlines,
            opened: 0,
            open: Default::default(),
            fingerprint: 0,
            value_numbers: BTreeMap::new(),
            lists: Vec::new(),
            spent: None,
            visited: BTreeSet::new(),
        }
    }

    fn run(&mut self, budget: u64) -> Searched {
        let mut furthest: Option<(Tick, DeadEnd)> = None;
        // The move just taken back, if the search is returning to a place.
        let mut tried: Option<Rank> = None;
        while self.steps < budget {
            let Some(&(deadline, due)) = self.deadlines.first() else {
                return Searched::Found(self.order());
            };
            self.open_until(deadline);
            let moved = match tried {
                None => self.is_new_place() && (self.place(false, None) || self.place(true, None)),
                Some(rank) => self.entries[rank.2].writes && self.place(true, Some(rank)),
            };
            if moved {
                tried = None;
                continue;
            }
            if furthest.as_ref().is_none_or(|(reached, _)| *reached < deadline) {
                self.steps += self.path.len() as u64 / 16;
                furthest = Some((
                    deadline,
                    DeadEnd { prefix: self.order(), culprit: self.entries[due].id },
                ));
            }
            tried = self.take_back();
            if tried.is_none() {
                return Searched::Exhausted(furthest.expect("it was set just above").1);
            }
        }
        Searched::OutOfBudget
    }

    fn order(&self) -> Vec<OpId> {
        self.path.iter().map(|made| self.entries[made.rank.2].id).collect()
    }

    fn rank(&self, at: usize) -> Rank {
        let entry = &self.entries[at];
        let is_late = self.optionals == Optionals::Last && entry.deadline == NEVER;
        ((is_late, self.history.op(entry.id).hint.unwrap_or(u64::MAX)), entry.deadline, at)
    }

    fn open_until(&mut self, deadline: Tick) {
        while let Some(entry) = self.entries.get(self.opened).filter(|e| e.called < deadline) {
            let rank = self.rank(self.opened);
            self.open[usize::from(entry.writes)].insert(rank);
            self.opened += 1;
            self.steps += 1;
        }
    }

    fn is_new_place(&mut self) -> bool {
        let same_state = (self.fingerprint, None)..=(self.fingerprint, Some(usize::MAX));
        'visits: for &(_, mut list) in self.visited.range(same_state) {
            while let Some(link) = list.map(|at| &self.lists[at]).filter(|link| !link.on_path) {
                self.steps += 1;
                // One that can no longer be placed is as good as used up.
                let entry = &self.entries[link.entry];
                if !entry.placed && entry.precedes.is_none_or(|later| !self.entries[later].placed) {
                    continue 'visits;
                }
                list = link.earlier;
            }
            return false;
        }
        // Charged for its memory as much as for its time.
        self.steps += 8;
        self.visited.insert((self.fingerprint, self.spent))
    }

    /// Places the best-ranked open read or write that fits, among those ranked after `after`.
    fn place(&mut self, writes: bool, after: Option<Rank>) -> bool {
        let mark = self.cells.mark();
        let from =
            after.map_or(((false, 0), 0, 0), |(hint, deadline, at)| (hint, deadline, at + 1));
        let last_optional = self.path.last().filter(|made| made.rank.0.0).map(|made| made.mark);
        let fitting = self.open[usize::from(writes)].range(from..).find(|rank| {
            let entry = &self.entries[rank.2];
            self.steps += 1;
            self.cells.rewind(mark);
            entry.follows.iter().all(|&before| self.entries[before].placed)
                && entry.precedes.is_none_or(|later| !self.entries[later].placed)
                && last_optional.is_none_or(|since| {
                    !self.cells.is_same_without(since, |cells| self.history.fits(entry.id, cells))
                })
                && self.history.fits(entry.id, &mut self.cells)
        });
        let Some(&rank) = fitting else {
            self.cells.rewind(mark);
            return false;
        };
        self.path.push(Move { rank, mark, opened: self.opened, fingerprint: self.fingerprint });
        self.open[usize::from(writes)].remove(&rank);
        let entry = &mut self.entries[rank.2];
        entry.placed = true;
        if self.deadlines.remove(&(entry.deadline, rank.2)) {
            self.fingerprint ^= scatter(Key::MAX, rank.2 as u32);
        } else {
            self.lists.push(Spent { entry: rank.2, earlier: self.spent, on_path: true });
            self.spent = Some(self.lists.len() - 1);
        }
        for (key, old) in self.cells.changed_since(mark) {
            for value in [old, self.cells.get(*key)] {
                let unused = self.value_numbers.len() as u32;
                let number = *self.value_numbers.entry(value.clone()).or_insert(unused);
                self.fingerprint ^= scatter(*key, number);
            }
        }
        self.steps += 4;
        true
    }

    fn take_back(&mut self) -> Option<Rank> {
        let Move { rank, mark, opened, fingerprint } = self.path.pop()?;
        for at in opened..self.opened {
            let rank = self.rank(at);
            self.open[usize::from(self.entries[at].writes)].remove(&rank);
        }
        (self.opened, self.fingerprint) = (opened, fingerprint);
        self.cells.rewind(mark);
        let entry = &mut self.entries[rank.2];
        entry.placed = false;
        self.open[usize::from(entry.writes)].insert(rank);
        if entry.deadline == NEVER {
            let link = &mut self.lists[self.spent.expect("placing it began a list")];
            link.on_path = false;
            self.spent = link.earlier;
        } else {
            self.deadlines.insert((entry.deadline, rank.2));
        }
        Some(rank)
    }
}

/// 128 well-mixed bits for a pair of numbers: enough that no two places share a fingerprint.
fn scatter(high: u32, low: u32) -> u128 {
    let mix = |bits: u64| {
        let bits = bits.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        bits ^ (bits >> 31)
    };
    let first = mix(u64::from(high) << 32 | u64::from(low));
    u128::from(first) << 64 | u128::from(mix(first))
}
