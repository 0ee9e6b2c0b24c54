//! The lines of source that a campaign's runs reached.

use reprise_driver::coverage::LineCoverage;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Lines in order, by file.
type Places = BTreeMap<String, Vec<u32>>;

/// A campaign's line coverage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lines {
    /// How many runs were made again.
    pub runs: u64,
    /// How many of each file's lines they reached, and how many it has. It is empty unless every line was
    /// watched.
    pub files: BTreeMap<String, (u32, u32)>,
    /// The other lines of those files. Earlier versions did not record them.
    #[serde(default)]
    pub unreached: Places,
    /// If there is a base.
    pub changed: Option<Untested>,
}

impl Lines {
    /// The most reference seeds that are run again. They are long, and much alike.
    pub const SEEDS_MAX: u64 = 32;

    /// Every line of a build, as far as it has been reached.
    pub fn whole(coverage: &LineCoverage) -> Lines {
        let mut lines = Lines { runs: coverage.runs, ..Lines::default() };
        for (file, all) in &coverage.files {
            let unreached = all.iter().filter(|(_, is_reached)| !**is_reached);
            let unreached = Vec::from_iter(unreached.map(|(&line, _)| line));
            lines
                .files
                .insert(file.clone(), ((all.len() - unreached.len()) as u32, all.len() as u32));
            lines.unreached.extend((!unreached.is_empty()).then(|| (file.clone(), unreached)));
        }
        lines
    }

    /// Whether it is still to be seen that some run reaches this line.
    pub fn lacks(&self, file: &str, line: u32) -> bool {
        let changed = self.changed.iter().map(|changed| &changed.unreached);
        changed.chain([&self.unreached]).any(|places| has(places, file, line))
    }

    /// Takes in more runs, which have `reached` some lines.
    pub fn add_runs(&mut self, runs: u64, reached: impl Fn(&str, u32) -> bool) {
        self.runs = self.runs.saturating_add(runs);
        let changed = self.changed.iter_mut().map(|changed| &mut changed.unreached);
        for places in changed.chain([&mut self.unreached]) {
            places.retain(|file, lines| {
                lines.retain(|&line| !reached(file, line));
                !lines.is_empty()
            });
        }
        for (file, (reached, all)) in &mut self.files {
            *reached = all.saturating_sub(self.unreached.get(file).map_or(0, Vec::len) as u32);
        }
    }

    /// The sums over all files, if every line was watched.
    pub fn totals(&self) -> Option<(u64, u64)> {
        let counts = self.files.values().map(|&(reached, all)| (reached.into(), all.into()));
        counts.reduce(|sum: (u64, u64), file| (sum.0 + file.0, sum.1 + file.1))
    }
}

/// What no run reached of a change.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Untested {
    /// How many of the changed lines have code.
    pub lines: usize,
    /// Those that no run reached, by file.
    pub unreached: Places,
    /// The changed files and functions of which the build has no code. Nothing in the simulation
    /// calls them, or else the compiler has left no trace of them.
    pub without_code: Vec<String>,
}

fn has(places: &Places, file: &str, line: u32) -> bool {
    places.get(file).is_some_and(|lines| lines.binary_search(&line).is_ok())
}

/// A share of the runs that are made again: every so many of the first seeds and of the corpus's plans.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CoverPart {
    /// The place of its first run.
    pub part: usize,
    /// How many shares there are.
    pub parts: usize,
    /// How many of the goal's seeds are run.
    pub seeds: u64,
    /// What is known so far. With nothing, every line is watched.
    pub known: Option<Lines>,
}
