//! Merging, which keeps the runs few and drops what newer entries have replaced.
//!
//! Each level's target is `level_ratio` times smaller than the next one's, counted back from the
//! size of the last. Whatever is furthest over its target goes first: the fresh runs into the first
//! level, or one table of a level into the next. Entries only ever move to the next older run, so a
//! key's newer entry stays ahead of its older ones. Each stack of levels has its own targets.
//!
//! A step is cut into parts between the tables that it rewrites, and those can run side by side.

use crate::cursor::walk;
use crate::run::{Run, bytes_of};
use crate::stack::{Extent, Stack};
use crate::table::{BLOCK_BYTES, Table};
use crate::version::Version;
use crate::writer::Writer;
use crate::{Result, manifest};
use chainkv_core::engine::{LITTLE_DATA_BYTES, View};
use std::ops::Range;
use std::sync::Arc;

/// Checkpoints wait once there are this many more fresh runs than call for a merge.
const FRESH_SLACK: usize = 8;
/// A job begins no further step once it has merged this many times `checkpoint_bytes`.
const JOB_CHECKPOINTS: u64 = 4;
/// While the data fills from `TABLES_FEW` to `TABLES_MANY` tables, each has `table_bytes`.
const TABLES_FEW: u64 = 32;
const TABLES_MANY: u64 = 256;
/// The most parts of one step, and so the most cores that a merge takes.
const PARTS_MAX: usize = 4;

/// What one step merges.
pub enum Source {
    Fresh,
    Table { stack: Stack, level: usize, index: usize },
}

/// What is furthest over its target.
#[derive(Clone, Copy)]
enum Fullest {
    Fresh,
    Level(Stack, usize),
}

/// The tables whose entries go into a level. The newest comes first.
struct Upper<'a> {
    tables: &'a [Arc<Table>],
    /// The entries of any other are left out.
    stack: Stack,
    bytes: u64,
    /// The room that the step may take.
    room: u64,
}

/// The keys of one part of a step.
struct Part<'a> {
    lower: &'a [Arc<Table>],
    first: &'a [u8],
    /// The next part's first.
    end: Option<&'a [u8]>,
}

/// What a job has made.
pub struct Outcome {
    /// How many of the oldest fresh runs are now in the levels.
    pub fresh_merged: usize,
    pub levels: [Vec<Arc<Run>>; 2],
    /// If it ended by finding little waste, how many fresh runs it had left.
    pub surveyed: Option<usize>,
}

impl Version {
    pub fn needs_merge(&self) -> bool {
        self.fullest().is_some() || (self.may_have_waste && self.file_bytes() >= LITTLE_DATA_BYTES)
    }

    pub fn is_behind(&self) -> bool {
        self.fresh.len() >= self.fresh_target() + FRESH_SLACK
    }

    /// The room for one step, and for as many checkpoints as may be unmerged.
    pub fn room_to_keep(&self) -> u64 {
        let table_bytes = self.table_bytes(Stack::Ids).max(self.table_bytes(Stack::Data));
        let checkpoints = (self.fresh_target() + FRESH_SLACK) as u64;
        2 * self.ratio() * table_bytes + checkpoints * self.files.settings.checkpoint_bytes
    }

    /// One job's worth of steps.
    pub fn merge(mut self) -> Result<Outcome> {
        let fresh = self.fresh.len();
        let mut budget = JOB_CHECKPOINTS * self.files.settings.checkpoint_bytes;
        while budget > 0
            && let Some(source) = self.next_to_merge()?
        {
            // A merge that waited for room would free none, so a step is cut to half of what there is.
            let free = self.files.disk.free_bytes().unwrap_or(u64::MAX);
            let bytes = match source {
                Source::Fresh => self.merge_fresh(free / 2)?,
                Source::Table { stack, level, index } => {
                    self.merge_table(stack, level, index, free / 2)?
                }
            };
            // Only a commit frees what the step has replaced.
            let is_last = free.saturating_sub(bytes) < self.room_to_keep();
            budget = if is_last { 0 } else { budget.saturating_sub(bytes) };
            self.levels.iter_mut().for_each(|levels| levels.retain(|run| !run.tables.is_empty()));
            // A step may replace what the one before it wrote.
            self.files.remove_unneeded()?;
        }
        self.levels.iter().flatten().try_for_each(|run| manifest::write_list(&self.files, run))?;
        let surveyed = (budget > 0).then_some(self.fresh.len());
        Ok(Outcome { fresh_merged: fresh - self.fresh.len(), levels: self.levels, surveyed })
    }

    fn next_to_merge(&self) -> Result<Option<Source>> {
        Ok(match self.fullest() {
            Some(Fullest::Fresh) => Some(Source::Fresh),
            Some(Fullest::Level(stack, level)) => {
                Some(Source::Table { stack, level, index: self.cheapest_table(stack, level) })
            }
            None => self.most_hiding()?,
        })
    }

    fn ratio(&self) -> u64 {
        self.files.settings.level_ratio
    }

    fn fresh_target(&self) -> usize {
        self.ratio() as usize / 2
    }

    /// Little data gets smaller tables, since a step needs room for what it rewrites. Much data gets
    /// tables that grow in size as fast as in number, so that neither the files nor a step's length
    /// are in proportion to it: by default, 12 TB is 38,000 tables of 314 MB.
    fn table_bytes(&self, stack: Stack) -> u64 {
        let usual = self.files.settings.table_bytes;
        let data: u64 = self.runs_of(stack).map(|run| run.bytes).sum();
        let small = (data / TABLES_FEW).max(2 * BLOCK_BYTES).min(usual);
        (data / TABLES_MANY).saturating_mul(usual).isqrt().min(data / TABLES_MANY).max(small)
    }

    fn fullest(&self) -> Option<Fullest> {
        let mut worst = ((100 * self.fresh.len() / self.fresh_target()) as u64, Fullest::Fresh);
        for stack in Stack::ALL {
            let Some((last, upper)) = self.levels[stack as usize].split_last() else { continue };
            // A deletion is small, but is likely to free as much as the usual entry takes.
            let entry_bytes = last.entry_bytes();
            let mut target = last.bytes;
            for (level, run) in upper.iter().enumerate().rev() {
                target = (target / self.ratio()).max(1);
                let percent = 100 * (run.bytes + run.counts.deletions * entry_bytes) / target;
                if percent > worst.0 {
                    worst = (percent, Fullest::Level(stack, level));
                }
            }
        }
        (worst.0 >= 100).then_some(worst.1)
    }

    /// Merges the oldest fresh runs into each stack's first level, or into a new one if that has grown
    /// too large for them or for the `room`. Returns the bytes that it took in.
    fn merge_fresh(&mut self, room: u64) -> Result<u64> {
        let table_sizes = Stack::ALL.map(|stack| self.table_bytes(stack));
        let runs = self.fresh.split_off(self.fresh.len().saturating_sub(self.ratio() as usize));
        let tables: Vec<_> = runs.iter().flat_map(|run| run.tables.clone()).collect();
        let (ratio, mut bytes) = (self.ratio(), 0);
        for (stack, extent) in Stack::ALL.into_iter().zip(Stack::divide(&tables)?) {
            let Some(extent) = extent else { continue };
            let (levels, table_bytes) =
                (&mut self.levels[stack as usize], table_sizes[stack as usize]);
            let is_small = |run: &Arc<Run>| {
                let lower = bytes_of(&run.tables[rewritten(run, &extent, table_bytes)]);
                lower <= ratio * extent.bytes
                    && (lower == 0 || bytes + extent.bytes + lower <= room)
            };
            if !levels.first().is_some_and(is_small) {
                levels.insert(0, Arc::default());
            }
            let lower = rewritten(&levels[0], &extent, table_bytes);
            bytes += extent.bytes + bytes_of(&levels[0].tables[lower.clone()]);
            let upper = Upper { tables: &tables, stack, bytes: extent.bytes, room };
            self.merge_into(0, upper, lower, None, table_bytes)?;
        }
        Ok(bytes)
    }

    /// The table that rewrites least of the next level for its own size.
    fn cheapest_table(&self, stack: Stack, level: usize) -> usize {
        let levels = &self.levels[stack as usize];
        let (run, next) = (&levels[level], &levels[level + 1]);
        let cost = |&index: &usize| {
            let table = &run.tables[index];
            let overlap = next.overlap(&table.info.first, &table.info.last);
            100 * bytes_of(&next.tables[overlap]) / table.bytes()
        };
        (0..run.tables.len()).min_by_key(cost).expect("no run is empty")
    }

    /// Merges a table into the next level. Returns the bytes that it took in.
    fn merge_table(&mut self, stack: Stack, level: usize, index: usize, room: u64) -> Result<u64> {
        let [run, next] =
            [level, level + 1].map(|level| self.levels[stack as usize][level].clone());
        let (tables, table_bytes) = (&run.tables[index..=index], self.table_bytes(stack));
        let mut lower = rewritten(&next, &Extent::of(tables), table_bytes);

        // A sparse table may span any number of others. It is then merged a part at a time.
        // The first of those may be only a neighbour, so it takes two to make progress.
        let fitting = room.saturating_sub(bytes_of(tables)) / table_bytes;
        let end = lower.start + fitting.clamp(2, 2 * self.ratio()) as usize;
        let last_key = (end < lower.end).then(|| &next.tables[end - 1].info.last[..]);
        lower.end = lower.end.min(end);

        let upper = Upper { tables, stack, bytes: bytes_of(tables), room };
        let bytes = upper.bytes + bytes_of(&next.tables[lower.clone()]);
        let rest = if lower.is_empty() && tables[0].info.counts.deletions == 0 {
            self.levels[stack as usize][level + 1] = next.replace(lower, tables);
            Vec::new()
        } else {
            self.merge_into(level + 1, upper, lower, last_key, table_bytes)?
        };
        self.levels[stack as usize][level] = run.replace(index..index + 1, &rest);
        Ok(bytes)
    }

    /// Merges `upper` with the tables `lower` of a level. Returns tables of the entries after
    /// `last_key`, which it leaves out.
    fn merge_into(
        &mut self,
        level: usize,
        upper: Upper<'_>,
        lower: Range<usize>,
        last_key: Option<&[u8]>,
        table_bytes: u64,
    ) -> Result<Vec<Arc<Table>>> {
        let levels = &mut self.levels[upper.stack as usize];
        let (run, is_last) = (&levels[level], level + 1 == levels.len());
        let (files, parts) = (&self.files, upper.divide(&run.tables[lower.clone()], table_bytes));
        let made = files.cores.run(&parts, |part| {
            // Equal shares leave no tiny table at the end. Their number is mostly rounded down, since
            // some entries replace others, and tables of different parts are never joined.
            let bytes = upper.bytes / parts.len() as u64 + bytes_of(part.lower);
            let share = bytes / ((bytes + table_bytes / 4) / table_bytes).max(1);
            let [mut merged, mut rest] = [share, u64::MAX].map(|bytes| Writer::new(files, bytes));
            walk(upper.tables.chunks(1).chain([part.lower]), part.first, |(key, value), _| {
                if part.end.is_some_and(|end| key >= end) {
                    return Ok(false);
                } else if Stack::of(key) != upper.stack {
                    // Other keys go on after the IDs.
                    return Ok(upper.stack == Stack::Data);
                } else if last_key.is_some_and(|last| key > last) {
                    rest.add((key, value))?;
                } else if value.is_some() || !is_last {
                    merged.add((key, value))?;
                }
                Ok(true)
            })?;
            Ok((merged.finish()?, rest.finish()?))
        })?;
        let (merged, rest): (Vec<_>, Vec<_>) = made.into_iter().unzip();
        levels[level] = run.replace(lower, &merged.concat());
        Ok(rest.concat())
    }
}

impl Upper<'_> {
    /// Cuts its merge with `lower` into parts of at least a table's size. Where room is short there is only
    /// one, since parts that each found room for their next write could together take the log's.
    fn divide<'a>(&self, lower: &'a [Arc<Table>], table_bytes: u64) -> Vec<Part<'a>> {
        let has_room = self.bytes + bytes_of(lower) <= self.room;
        let most = if has_room { PARTS_MAX.min(lower.len()) } else { 1 };
        let count = most.min((bytes_of(lower) / table_bytes) as usize).max(1);
        let start = |part: usize| part * lower.len() / count;
        let first_key = |part| lower.get(start(part)).map(|table| &table.info.first[..]);
        let part = |part| Part {
            lower: &lower[start(part)..start(part + 1)],
            first: first_key(part).filter(|_| part > 0).unwrap_or(self.stack.first_key()),
            end: first_key(part + 1),
        };
        (0..count).map(part).collect()
    }
}

/// The tables of a run that merging `upper` into it replaces. A small neighbour is among them, or
/// keys that come in order would leave ever more small files.
fn rewritten(run: &Run, upper: &Extent, table_bytes: u64) -> Range<usize> {
    let Range { start, end } = run.overlap(&upper.first, &upper.last);
    let small = |it: Option<&Arc<Table>>| it.is_some_and(|it| it.bytes() < table_bytes / 2);
    start - usize::from(small(run.tables[..start].last()))
        ..end + usize::from(small(run.tables.get(end)))
}
