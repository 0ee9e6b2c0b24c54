//! Line coverage: which lines of a system's source some runs reach.
//!
//! The runs are made again on the very build that was hunted, in processes that trap the first time
//! that they enter each line's code. So a hunt pays nothing for it, nothing is compiled again, and
//! executables are covered as handlers are. See journal/line-coverage.md.

mod line_table;

use crate::runner::{Build, Code, Input, RunError, Runner};
use line_table::{Line, Row};
use object::{Object, ObjectSegment};
use std::collections::{BTreeMap, HashMap};
use std::fmt::Write;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Mutex, PoisonError};

/// The lines that have code in a build, and whether each has been reached.
pub struct LineCoverage {
    build: Build,
    /// For the build's own file, or else for each executable and library in it.
    tables: Vec<Vec<Row>>,
    /// By source file and line.
    pub files: BTreeMap<String, BTreeMap<u32, bool>>,
    /// How many runs have been watched to their end.
    pub runs: u64,
}

impl LineCoverage {
    /// The lines of a build, of which none has been reached yet.
    pub fn of(build: &Build) -> Result<LineCoverage, RunError> {
        let unreadable = |error: &dyn std::error::Error| {
            RunError::Process(format!("cannot read {}: {error}", build.path().display()))
        };
        let bytes = std::fs::read(build.path()).map_err(|it| unreadable(&it))?;
        let file = object::File::parse(&*bytes).map_err(|it| unreadable(&it))?;
        let guest = |place: std::ops::Range<u64>| {
            let length = place.end.checked_sub(place.start)?;
            file.segments().find_map(|it| it.data_range(place.start, length).ok()?)
        };
        let guests = Runner::new(build).guest_files()?;
        let mut tables = match guests.is_empty() {
            true => vec![line_table::read(&bytes)],
            false => {
                guests.into_iter().map(|it| line_table::read(guest(it).unwrap_or(&[]))).collect()
            }
        };
        let sources = build.sources();
        let sources = HashMap::<_, Vec<_>>::from_iter(
            sources.iter().map(|(name, text)| (name.as_str(), text.lines().collect())),
        );
        let text = |(file, line): &Line| sources.get(&**file)?.get(*line as usize - 1).copied();
        for row in tables.iter_mut().flatten() {
            row.lines.retain(|line| text(line).is_none_or(does_something));
        }
        let mut files = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (file, line) in tables.iter().flatten().flat_map(|row| &row.lines) {
            files.entry(file).or_default().insert(*line, false);
        }
        let files = files.into_iter().map(|(name, lines)| (name.to_string(), lines)).collect();
        Ok(LineCoverage { build: build.clone(), tables, files, runs: 0 })
    }

    /// Makes runs on `jobs` cores, and marks the `wanted` lines that they reach. It ends early once
    /// none is left, or `stop` is set.
    pub fn replay(
        &mut self,
        inputs: &[Input<'_>],
        wanted: impl Fn(&str, u32) -> bool + Sync,
        (jobs, stop): (usize, &AtomicBool),
    ) -> Result<(), RunError> {
        /// Each new process watches only what the others have not reached yet.
        const RUNS_PER_PROCESS: usize = 16;
        let (runner, next) = (&Runner::new(&self.build), AtomicUsize::new(0));
        let (build, shared) = (runner.build(), Mutex::new(self));
        let lock = || shared.lock().unwrap_or_else(PoisonError::into_inner);
        let take = || inputs.get(next.fetch_add(1, Relaxed)).filter(|_| !stop.load(Relaxed));
        let work = || {
            while let Some(first) = take() {
                let watched = lock().unreached_code(&wanted);
                if watched.iter().all(Vec::is_empty) {
                    break;
                }
                let inputs = [first].into_iter().chain(std::iter::from_fn(take)).copied();
                let (ran, runs) =
                    Runner::new(build).watch(watched, inputs.take(RUNS_PER_PROCESS))?;
                lock().mark(&ran, runs);
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let threads = Vec::from_iter((0..jobs).map(|_| scope.spawn(work)));
            threads.into_iter().try_for_each(|it| it.join().expect("replaying does not panic"))
        })
    }

    /// As an lcov tracefile, in which each line counts 0 or 1.
    pub fn lcov(&self) -> String {
        let mut text = String::new();
        for (file, lines) in &self.files {
            _ = writeln!(text, "SF:{}", file.replace(['\n', '\r'], " "));
            for (line, &is_reached) in lines {
                _ = writeln!(text, "DA:{line},{}", u8::from(is_reached));
            }
            let reached = lines.values().filter(|&&is_reached| is_reached).count();
            _ = writeln!(text, "LF:{}\nLH:{reached}\nend_of_record", lines.len());
        }
        text
    }

    fn unreached_code(&self, wanted: impl Fn(&str, u32) -> bool) -> Code {
        let is_open = |(file, line): &Line| !self.files[&**file][line] && wanted(file, *line);
        let ranges = |table: &Vec<Row>| {
            let rows = table.iter().filter(|row| row.lines.iter().any(is_open));
            rows.map(|row| row.range.clone()).collect()
        };
        self.tables.iter().map(ranges).collect()
    }

    fn mark(&mut self, ran: &Code, runs: u64) {
        self.runs += runs;
        for (table, ranges) in self.tables.iter().zip(ran) {
            for range in ranges {
                let later = &table[table.partition_point(|row| row.range.end <= range.start)..];
                let rows = later.iter().take_while(|row| row.range.start < range.end);
                for (file, line) in rows.flat_map(|row| &row.lines) {
                    self.files.get_mut(&**file).expect("every file is listed").insert(*line, true);
                }
            }
        }
    }
}

/// Whether a line of Rust is more than a bracket or a function's header. The only code of those may be
/// for unwinding, which would make them seem unreached.
fn does_something(line: &str) -> bool {
    let is_header = line.split_whitespace().any(|word| word == "fn") && line.ends_with(['(', '{']);
    line.contains(char::is_alphanumeric) && !is_header
}
