//! What a power loss does to unsynced changes: each is kept, dropped or torn.

use super::FileSystem;
use super::image::{Image, PAGE};
use super::inode::Change;
use super::names::{NameChange, Names};
use super::tree::split_entry;
use crate::Rng;
use reprise_plan::Fate;
use std::rc::Rc;

pub(super) const SECTOR: usize = 512;
pub(super) const HEADER_SECTORS: usize = 32;

/// Chooses what happens to each of a sequence of changes. Regular outcomes, such as losing all of
/// them, are chosen on purpose, since independent draws would almost never give them.
fn fates(count: usize, rng: &mut Rng) -> Vec<Fate> {
    let (style, cut) = (rng.below(10), rng.below(count as u64) as usize);
    let fate = |index: usize| match style {
        0 => Fate::Kept,
        1 | 2 => Fate::Dropped,
        3..=5 if index == cut => Fate::Torn,
        3 if index > cut => Fate::Dropped,
        3..=5 => Fate::Kept,
        _ => [Fate::Kept, Fate::Dropped, Fate::Torn][rng.below(3) as usize],
    };
    (0..count).map(fate).collect()
}

/// What a disk rules out at a power loss. By default, nothing.
#[derive(Clone, Copy, Default)]
pub(crate) struct DiskPromises {
    /// If over 1, each aligned block of this size gets all of its part of a write, or none.
    pub tear_bytes: usize,
    /// Such a block that gets a write also gets every earlier one, as it does from a page cache.
    /// This is a setting only of a system that declares it.
    pub blocks_keep_order: bool,
    /// A change of name survives only with all earlier ones, as in a journal. Likewise.
    pub names_keep_order: bool,
    /// Each byte is afterwards either old or new.
    pub no_garbage: bool,
    /// A write that grows a file either does so whole, data included, or leaves the length alone.
    pub atomic_length: bool,
}

/// The plan's instructions for one power loss, and a record of the changes that it affected.
#[derive(Default)]
pub(crate) struct PowerCut<'a> {
    /// A [`CrashPoint::unsynced`](reprise_plan::CrashPoint).
    pub chosen: &'a [Fate],
    /// A [`Fault::keeps`](reprise_plan::Fault).
    pub keeps: &'a [u32],
    /// If present, this receives each change's file, call and fate.
    pub met: Option<Vec<(String, String, Fate)>>,
    pub count: u32,
    pub promises: DiskPromises,
}

impl PowerCut<'_> {
    /// The fate of the next change. `describe` gives its file, and the call that made it.
    fn settle(&mut self, drawn: Fate, describe: impl FnOnce() -> (String, String)) -> Fate {
        let fate = if self.keeps.contains(&self.count) { Fate::Kept } else { drawn };
        self.count += 1;
        if let Some(met) = &mut self.met {
            let (file, call) = describe();
            met.push((file, call, fate));
        }
        fate
    }
}

/// A name that is taken anew must first have been given up. Otherwise its old file would lose it
/// without getting its new one, which is half a rename.
fn keep_renames_that_free_names(changes: &[NameChange], fates: &mut [Fate]) {
    let mut taken = Vec::new();
    for (change, fate) in changes.iter().zip(fates).rev() {
        let Some(name) = &change.name else { continue };
        if change.old_name.as_ref().is_some_and(|old| taken.contains(&old)) {
            *fate = Fate::Kept;
        }
        taken.extend((*fate == Fate::Kept).then_some(name));
    }
}

/// A write to a page that a truncation has freed goes to a new block. It cannot land in the old file.
fn keep_truncations_that_free_pages(changes: &[Change], fates: &mut [Fate]) {
    let mut written_until = 0;
    for (change, fate) in changes.iter().zip(fates).rev() {
        match change {
            Change::Write { offset, bytes, .. } if *fate != Fate::Dropped => {
                written_until = written_until.max(offset + bytes.len());
            }
            Change::Resize(size) if size.next_multiple_of(PAGE) < written_until => {
                *fate = Fate::Kept
            }
            _ => {}
        }
    }
}

/// The greatest length up to `limit` that a file has had. A write takes it through every length on
/// the way, as its blocks are written back, but a resize is one step in the file system's journal.
fn length_once_had(changes: &[Change], durable_len: usize, limit: usize) -> usize {
    let mut len = durable_len;
    let mut greatest = durable_len;
    for change in changes {
        let (least, most) = match change {
            Change::Write { offset, bytes, .. } => (len, len.max(offset + bytes.len())),
            Change::Resize(size) => (*size, *size),
        };
        if least <= limit {
            greatest = greatest.max(most.min(limit));
        }
        len = most;
    }
    greatest
}

fn describe_name_change(names: &Names, change: &NameChange) -> (String, String) {
    let path = |name: &Option<Rc<str>>| name.as_deref().map(|name| names.path_of(name));
    match (path(&change.old_name), path(&change.name)) {
        (Some(old), Some(new)) => (new.clone(), format!("rename {old} to {new}")),
        (None, Some(new)) => (new.clone(), format!("create {new}")),
        (old, None) => {
            (old.clone().unwrap_or_default(), format!("remove {}", old.unwrap_or_default()))
        }
    }
}

fn describe_change(path: String, change: &Change) -> (String, String) {
    let call = match change {
        Change::Write { offset, bytes, .. } => {
            format!("write {} bytes to {path} at {offset}", bytes.len())
        }
        Change::Resize(size) => format!("resize {path} to {size}"),
    };
    (path, call)
}

impl FileSystem {
    /// Keeps the changes of name up to the first that is lost, and any that a synced or a kept one follows.
    fn keep_names_in_order(&self, fates: &mut [Fate], keeps: &[u32]) {
        let count = fates.len();
        let is_lost = |&index: &usize| {
            fates[index] != Fate::Kept
                && self.name_changes - self.unsynced[index].number == (count - index) as u64
                && !keeps.iter().any(|&kept| (index..count).contains(&(kept as usize)))
        };
        let (kept, lost) = fates.split_at_mut((0..count).find(is_lost).unwrap_or(count));
        kept.fill(Fate::Kept);
        lost.fill(Fate::Dropped);
    }

    /// A file that had a durable path, and still has a path, must be left with one. So a move may need
    /// the directory that it went into, and the removal of a directory needs the moves out of it.
    pub(super) fn keep_moved_files_reachable(&self, fates: &mut [Fate]) {
        let directory = |name: &Option<Rc<str>>| Some(split_entry(name.as_ref()?)?.0);
        let mut moves =
            self.unsynced.iter().filter_map(|it| directory(&it.old_name).zip(directory(&it.name)));
        if moves.all(|(from, to)| from == to) {
            return;
        }
        let owed = &self.durable_names.reachable() & &self.names.reachable();
        loop {
            let mut names = self.durable_names.clone();
            let kept = self.unsynced.iter().zip(&*fates).filter(|(_, fate)| **fate == Fate::Kept);
            kept.for_each(|(change, _)| _ = names.apply(change));
            let stranded = &owed - &names.reachable();
            let mut needed = stranded.clone();
            let mut unvisited = Vec::from_iter(stranded);
            while let Some(ino) = unvisited.pop() {
                let parent = names.name(ino).and_then(split_entry).map(|it| it.0);
                unvisited.extend(parent.filter(|&it| needed.insert(it)));
            }
            let is_wanted = |&index: &usize| {
                fates[index] != Fate::Kept && needed.contains(&self.unsynced[index].ino)
            };
            let Some(index) = (0..fates.len()).find(is_wanted) else { return };
            fates[index] = Fate::Kept;
            keep_renames_that_free_names(&self.unsynced, fates);
        }
    }

    /// Drops, reorders and tears unsynced changes, and empties the cache. Returns how many changes
    /// did not survive whole.
    pub fn lose_power(&mut self, cut: &mut PowerCut<'_>, rng: &mut Rng) -> usize {
        let (chosen, promises) = (cut.chosen, cut.promises);
        let mut rest = chosen.iter().chain(chosen.last().into_iter().cycle()).copied();
        let mut fates = |count, rng: &mut Rng| match chosen {
            [] => fates(count, rng),
            _ => rest.by_ref().take(count).collect(),
        };
        let (mut harmed, mut torn_write_kind) = (0, 0);
        let mut name_fates = fates(self.unsynced.len(), rng);
        for &kept in cut.keeps {
            name_fates.get_mut(kept as usize).into_iter().for_each(|fate| *fate = Fate::Kept);
        }
        if promises.names_keep_order {
            self.keep_names_in_order(&mut name_fates, cut.keeps);
        }
        keep_renames_that_free_names(&self.unsynced, &mut name_fates);
        self.keep_moved_files_reachable(&mut name_fates);
        for (change, fate) in self.unsynced.iter().zip(name_fates) {
            let fate = if fate == Fate::Torn { Fate::Dropped } else { fate };
            match cut.settle(fate, || describe_name_change(&self.names, change)) {
                Fate::Kept => drop(self.durable_names.apply(change)),
                Fate::Dropped | Fate::Torn => harmed += 1,
            }
        }
        self.unsynced.clear();
        self.durable_names.prune();
        let names_before = std::mem::replace(&mut self.names, self.durable_names.clone());
        self.free_orphans();

        for (ino, inode) in self.inodes.iter_mut().enumerate() {
            let Some(inode) = inode else { continue };
            let path = || {
                let name = names_before.name(ino).or(self.names.name(ino));
                name.map_or("a removed file".into(), |name| names_before.path_of(name))
            };
            let (mut device, changes) = inode.unwind();
            let (durable_len, mut has_lost_growth) = (device.len(), false);
            let mut resized_to = 0;
            let is_ordered = promises.blocks_keep_order && promises.tear_bytes > 1;
            let mut cache = (is_ordered && !changes.is_empty()).then(|| device.clone());
            let mut fates = fates(changes.len(), rng);
            if is_ordered {
                keep_truncations_that_free_pages(&changes, &mut fates);
            }
            for (change, fate) in changes.iter().zip(fates) {
                let drawn = match change {
                    // Nor may a later write leave a hole where an earlier one was dropped.
                    Change::Write { offset, bytes, .. }
                        if promises.atomic_length && offset + bytes.len() > device.len() =>
                    {
                        let is_whole = fate == Fate::Kept && !has_lost_growth;
                        has_lost_growth |= !is_whole;
                        if is_whole { Fate::Kept } else { Fate::Dropped }
                    }
                    Change::Resize(_) if fate == Fate::Torn => Fate::Dropped,
                    _ => fate,
                };
                let fate = cut.settle(drawn, || describe_change(path(), change));
                if let (&Change::Write { offset, ref bytes, is_mapped }, Fate::Torn, Fate::Kept) =
                    (change, drawn, fate)
                {
                    // Make the same draws as for a torn write, so that the later changes are not
                    // affected.
                    tear(&mut device.clone(), offset, bytes, is_mapped, promises, rng);
                }
                harmed += usize::from(fate != Fate::Kept);
                if let (Change::Write { offset, .. }, Fate::Dropped | Fate::Torn) = (change, fate) {
                    torn_write_kind =
                        torn_write_kind.max(torn_write_kind_of(*offset, durable_len, fate));
                }
                let widened = cache.as_mut().and_then(|cache| {
                    change.apply(cache);
                    whole_blocks(change, cache, device.len(), promises.tear_bytes)
                });
                let change = widened.as_ref().unwrap_or(change);
                let len = device.len();
                match (change, fate) {
                    (_, Fate::Kept) => change.apply(&mut device),
                    (&Change::Write { offset, ref bytes, is_mapped }, Fate::Torn) => {
                        tear(&mut device, offset, bytes, is_mapped, promises, rng);
                    }
                    _ => {}
                }
                match *change {
                    Change::Resize(size) => resized_to = size,
                    Change::Write { .. } if device.len() <= len => {}
                    // A store to memory never makes a file longer.
                    Change::Write { is_mapped: true, .. } => device.resize(len),
                    // A write into the room that a resize made cannot leave a part of that room.
                    Change::Write { .. } => device.resize(device.len().max(resized_to)),
                }
            }
            // The data may have reached the device without the new length.
            if device.len() > durable_len
                && chosen.is_empty()
                && !promises.atomic_length
                && rng.percent(10)
            {
                let (whole, short) =
                    (device.len(), rng.between(durable_len as u64, device.len() as u64));
                let short = short
                    - (short % promises.tear_bytes.max(1) as u64).min(short - durable_len as u64);
                let short = length_once_had(&changes, durable_len, short as usize);
                let describe =
                    || (path(), format!("growth of {} from {short} to {whole} bytes", path()));
                if cut.settle(Fate::Dropped, describe) != Fate::Kept {
                    harmed += usize::from(short < whole);
                    device.resize(short);
                }
            }
            let kept = (inode.kind, inode.links, inode.attributes);
            **inode = inode.reverted_to(device);
            (inode.kind, inode.links, inode.attributes) = kept;
        }
        self.generation += 1;
        if harmed > 0 {
            self.torn_write_kind = torn_write_kind << 2 | harmed.min(3) as u32;
        }
        harmed
    }
}

/// A write with the rest of its first and last blocks, as the cache held them. It makes the file no
/// longer than the write itself does.
fn whole_blocks(change: &Change, cache: &Image, len: usize, block: usize) -> Option<Change> {
    let &Change::Write { offset, ref bytes, is_mapped } = change else { return None };
    let (start, end) = (offset - offset % block, offset + bytes.len());
    let end = end.next_multiple_of(block).min(len.max(end));
    // Beyond the end of a file that was cut short, its last block holds zeros.
    let mut bytes = cache.to_vec(start..end.min(cache.len()));
    bytes.resize(end - start, 0);
    Some(Change::Write { offset: start, bytes, is_mapped })
}

/// Classifies a write that did not survive whole. Writes near the start of a file, where headers
/// are, get classes of their own.
fn torn_write_kind_of(offset: usize, durable_len: usize, fate: Fate) -> u32 {
    let place = match offset {
        _ if offset >= durable_len => 0,
        _ if offset.is_multiple_of(SECTOR) => 1 + HEADER_SECTORS.saturating_sub(offset / SECTOR),
        _ => 1,
    };
    (place as u32) << 1 | u32::from(fate == Fate::Torn)
}

/// Makes part of a write. Nothing outside its range is touched.
fn tear(
    device: &mut Image,
    offset: usize,
    bytes: &[u8],
    is_mapped: bool,
    promises: DiskPromises,
    rng: &mut Rng,
) {
    if promises.tear_bytes > 1 {
        let mut start = 0;
        while start < bytes.len() {
            let end = ((offset + start + 1).next_multiple_of(promises.tear_bytes) - offset)
                .min(bytes.len());
            if rng.percent(50) {
                device.write(offset + start, &bytes[start..end]);
            }
            start = end;
        }
        return;
    }
    // The length may have reached the device without the data.
    if rng.percent(50) {
        device.resize(device.len().max(offset + bytes.len()));
    }
    if rng.percent(30) {
        return device.write(offset, &bytes[..rng.below(bytes.len() as u64) as usize]);
    }
    let mut start = 0;
    while start < bytes.len() {
        let end = (start + SECTOR - (offset + start) % SECTOR).min(bytes.len());
        let split = rng.between(start as u64, end as u64 - 1) as usize;
        match rng.below(8) {
            0..=2 => device.write(offset + start, &bytes[start..end]),
            3 | 4 => {}
            5 => device.write(offset + start, &bytes[start..split]),
            6 => device.write(offset + split, &bytes[split..end]),
            _ if promises.no_garbage => {}
            _ => {
                let mut sector = bytes[start..end].to_vec();
                let old = device.to_vec(offset + start..offset + end);
                for (byte, old) in sector.iter_mut().zip(old).skip(split - start) {
                    let garbage = rng.next_u64() as u8;
                    // The program may never have stored to a mapped byte that is as it was.
                    if !is_mapped || *byte != old {
                        *byte = garbage;
                    }
                }
                device.write(offset + start, &sector);
            }
        }
        start = end;
    }
}
