//! Tries [`History`] on every pair of logs that a few chain changes can leave behind.
//!
//! Each log is a path in one tree of entries. Disks may be wiped, rolled back, copied or left off, so the
//! model lets any path be any node's log, and lets five nodes or a recovery go on from any path. A chain
//! change may stop once its log is picked, once its START is logged, or after any entry.
//!
//! Voters are assumed to do only what their quorum ensures: they pick a log of their series that ranks no
//! lower than its last commit, and no earlier chain of that series commits anything afterwards.

use super::{History, Mark};
use crate::{Chain, Entry, Epoch, Position, RequestId};
use alloc::vec::Vec;
use reprise_host::NodeId;

/// The log that ends with one entry of the tree.
struct Log {
    /// A bit for each of its entries, by their places in the tree.
    entries: u32,
    end: Mark,
    history: History,
    is_write: bool,
}

/// A chain's commit of a log.
struct Commit {
    /// The places in the tree of the chain's START, and of the last entry that it committed.
    start: usize,
    end: usize,
}

/// Whether a chain's START commits, how many writes it logs, and how many of those commit.
const OUTCOMES: [(bool, usize, usize); 4] =
    [(false, 0, 0), (true, 0, 0), (true, 1, 0), (true, 2, 1)];

#[derive(Default)]
struct Tree {
    logs: Vec<Log>,
    commits: Vec<Commit>,
    chains: u64,
    /// How often a write that the other log lacks was settled, and how often it was not.
    dropped: u64,
    kept: u64,
}

impl Tree {
    fn has(&self, log: usize, entry: usize) -> bool {
        self.logs[log].entries >> entry & 1 == 1
    }

    fn append(&mut self, parent: Option<usize>, entry: &Entry) -> usize {
        let place = self.logs.len();
        let parent = parent.map(|parent| &self.logs[parent]);
        let mut history = parent.map(|log| log.history.clone()).unwrap_or_default();
        let end = history.extend(parent.map(|log| log.end.position).unwrap_or_default(), entry);
        let entries = parent.map_or(0, |log| log.entries) | 1 << place;
        self.logs.push(Log { entries, end, history, is_write: entry.request().is_some() });
        place
    }

    fn commits_of(&self, series: Epoch) -> impl Iterator<Item = &Commit> {
        self.commits.iter().filter(move |commit| self.logs[commit.start].end.series == series)
    }

    fn voters_may_pick(&self, log: usize) -> bool {
        let Mark { series, position } = self.logs[log].end;
        self.commits_of(series).all(|commit| self.logs[commit.end].end.position <= position)
    }

    /// Tries each way to add so many `more` chains.
    fn grow(&mut self, more: u32) {
        if more == 0 {
            return self.check();
        }
        let (logs, commits) = (self.logs.len(), self.commits.len());
        // A cluster is founded once, since the series of two clusters have nothing in common.
        let parents = (0..logs).map(Some).chain((logs == 0).then_some(None));
        self.chains += 1;
        let epoch = Epoch { counter: self.chains, ..Epoch::default() };
        for (parent, by_voters) in parents.flat_map(|parent| [(parent, false), (parent, true)]) {
            if by_voters && !parent.is_some_and(|log| self.voters_may_pick(log)) {
                continue;
            }
            for (serves, logged, committed) in OUTCOMES {
                let chain = Chain { epoch, members: Vec::new(), by_voters };
                let start = self.append(parent, &Entry::Start(chain));
                (0..logged).for_each(|nth| _ = self.append(Some(start + nth), &write()));
                self.commits.extend(serves.then_some(Commit { start, end: start + committed }));
                self.grow(more - 1);
                self.logs.truncate(logs);
                self.commits.truncate(commits);
            }
        }
        self.chains -= 1;
    }

    /// The tree is judged when it is whole, so that later commits count against earlier answers.
    fn check(&mut self) {
        let places = 0..self.logs.len();
        for write in places.clone().filter(|&it| self.logs[it].is_write).collect::<Vec<_>>() {
            for theirs in places.clone() {
                self.check_history_alone(write, theirs);
                self.check_confirmed_end(write, theirs);
            }
        }
    }

    fn committers(&self, write: usize) -> impl Iterator<Item = &Commit> {
        self.commits_of(self.logs[write].end.series).filter(move |it| self.has(it.end, write))
    }

    fn check_history_alone(&mut self, write: usize, theirs: usize) {
        let is_settled = self.logs[theirs].history.settles(self.logs[write].end);
        if self.has(theirs, write) {
            assert!(is_settled, "a prefix is not replaced freely");
        } else if is_settled {
            assert!(self.committers(write).next().is_none(), "a committed write is overwritten");
            self.dropped += 1;
        } else {
            self.kept += 1;
        }
    }

    /// Whatever five disks say of their log, each member of a chain keeps what that chain committed.
    fn check_confirmed_end(&self, write: usize, theirs: usize) {
        for commit in self.committers(write).filter(|_| !self.has(theirs, write)) {
            let members_last = self.logs[commit.start.max(write)].end.position;
            let mut history = self.logs[theirs].history.clone();
            history.confirm(self.logs[theirs].end.position, members_last);
            assert!(!history.settles(self.logs[write].end), "a member's write is overwritten");
        }
    }
}

fn write() -> Entry {
    let request = RequestId { node: NodeId(0), session: 1, lane: 0, sequence: 1 };
    Entry::Request { request, commands: Vec::new() }
}

fn check_all_trees(chains: u32) {
    let mut tree = Tree::default();
    tree.grow(chains);
    assert!(tree.dropped > 0 && tree.kept > 0, "the model never made two logs differ");
}

#[test]
fn no_five_chains_let_a_committed_write_be_overwritten() {
    check_all_trees(5);
}

#[test]
fn only_the_oldest_series_are_forgotten_and_those_are_not_settled() {
    let mut history = History::default();
    let start = |counter| Position { epoch: Epoch { counter, ..Epoch::default() }, index: counter };
    let marks: Vec<Mark> = (1..=1_000).map(|counter| history.begin(start(counter))).collect();
    let (forgotten, known) = marks.split_at(marks.len() - super::SERIES_MAX);
    assert!(forgotten.iter().all(|&mark| !history.settles(mark)));
    assert!(known.iter().all(|&mark| history.settles(mark)));
}

/// Two nodes upgrade with the same log, but only the first still has the epoch of the last write in it.
#[test]
fn a_checkpoint_of_an_earlier_format_settles_only_what_leads_to_a_shared_start() {
    let at = |counter, index| Position { epoch: Epoch { counter, ..Epoch::default() }, index };
    let (mut ours, mut theirs) = (History::default(), History::default());
    let write = ours.begin(at(1, 10));
    theirs.begin(at(2, 12));
    theirs.complete_from(&ours);
    assert!(!theirs.settles(write));

    let chain = Chain { epoch: at(2, 11).epoch, members: Vec::new(), by_voters: false };
    ours.extend(at(1, 10), &Entry::Start(chain));
    theirs.complete_from(&ours);
    assert!(theirs.settles(write));
}
