//! Finding space that small entries hide.
//!
//! A level is merged when it outgrows its target, which bounds what it hides only if its entries are as
//! long as those that they replace. A few deletions of long values would never be merged. So after each
//! checkpoint a job looks at evenly spread bytes of the tables, and at what has replaced them.

use crate::Result;
use crate::block::{Block, entry_bytes};
use crate::files::{Pointer, ToDisk};
use crate::filter::Fingerprint;
use crate::merge::Source;
use crate::run::Run;
use crate::stack::Stack;
use crate::table::{Partition, Table};
use crate::version::Version;
use bytes::Bytes;
use chainkv_core::engine::LITTLE_DATA_BYTES;
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// One sample is taken for each this many bytes, up to the most. Those tell the waste to about 2%.
const SAMPLE_BYTES: u64 = 512 << 10;
const SAMPLES_MAX: u64 = 256;
/// With more waste than this part of the tables, they take over 1.2 times the data.
const WASTE_DIVISOR: u64 = 6;

/// A table, by its run's place among those that may have other keys than IDs, and its own within that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Place {
    run: usize,
    table: usize,
}

impl Version {
    /// If there is too much waste, the table that hides most of it beyond its own weight.
    /// IDs are never replaced, so their levels are not looked at.
    pub fn most_hiding(&self) -> Result<Option<Source>> {
        let runs = Vec::from_iter(self.runs_of(Stack::Data));
        let bytes: u64 = runs.iter().map(|run| run.bytes).sum();
        let Some(oldest) = runs.last().filter(|_| bytes >= LITTLE_DATA_BYTES) else {
            return Ok(None);
        };
        let samples = (bytes / SAMPLE_BYTES).min(SAMPLES_MAX);
        let stride = bytes / samples;
        let offset_of =
            |it: u64| it * stride + xxh3_64_with_seed(&it.to_le_bytes(), bytes) % stride;
        let (mut offsets, mut start) = ((0..samples).map(offset_of).peekable(), 0);
        let (mut wasted, mut hiders) = (0, BTreeMap::<Place, u64>::new());
        for (age, run) in runs.iter().enumerate() {
            for table in &run.tables {
                while let Some(offset) = offsets.next_if(|&it| it < start + table.bytes()) {
                    let (key, length) = entry_at(table, offset - start)?;
                    let newer = runs[..age].iter().map(|run| &***run);
                    if let Some((hider, value)) = replacement(newer, &key)? {
                        wasted += 1;
                        let mut weight = entry_bytes((&key, value.as_deref()));
                        // Only a level's deletions weigh more than they take.
                        if value.is_none() && hider.run >= self.fresh.len() {
                            weight += oldest.entry_bytes();
                        }
                        if 2 * length > 3 * weight {
                            *hiders.entry(hider).or_default() += 1;
                        }
                    }
                }
                start += table.bytes();
            }
        }
        let worst = hiders.into_iter().max_by_key(|&(_, hidden)| hidden).map(|(place, _)| place);
        let source = |Place { run, table }| match run.checked_sub(self.fresh.len()) {
            None => Source::Fresh,
            Some(level) => Source::Table { stack: Stack::Data, level, index: table },
        };
        Ok(worst.filter(|_| wasted > samples / WASTE_DIVISOR).map(source))
    }
}

/// The key and the length of the entry at about this offset. These reads would only flush the cache.
fn entry_at(table: &Table, offset: u64) -> Result<(Vec<u8>, u64)> {
    let read = |at| table.file.read(at).map(Block::new);
    let ends_after = |at: Pointer| at.offset + at.length > offset;
    let first = |block: &Block, is_it: &mut dyn FnMut(usize) -> bool| {
        (0..block.count).find(|&at| is_it(at)).unwrap_or(block.count - 1)
    };
    let top = read(table.info.top)?;
    let partition = |at| top.child::<Partition>(at);
    let index = read(partition(first(&top, &mut |at| ends_after(partition(at).filter))).index)?;
    let block: Pointer = index.child(first(&index, &mut |at| ends_after(index.child(at))));
    let (data, mut end) = (read(block)?, block.offset);
    let entry = data.entry(first(&data, &mut |at| {
        end += entry_bytes(data.entry(at));
        end > offset
    }));
    Ok((entry.0.into(), entry_bytes(entry)))
}

/// The key's oldest entry in these runs, and where it is.
fn replacement<'a>(
    runs: impl DoubleEndedIterator<Item = &'a Run> + ExactSizeIterator,
    key: &[u8],
) -> Result<Option<(Place, Option<Bytes>)>> {
    for (age, run) in runs.enumerate().rev() {
        if let Some(value) = run.get::<ToDisk>(key, Fingerprint::of(key), false)? {
            let place = Place { run: age, table: run.overlap(key, key).start };
            return Ok(Some((place, value)));
        }
    }
    Ok(None)
}
