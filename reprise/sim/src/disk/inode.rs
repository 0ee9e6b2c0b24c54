//! One file's contents, and which of its changes are not synced yet.
//!
//! The inode stores the contents that reads see, with an undo record for each unsynced change. So a
//! write costs one copy and a sync none, and the durable contents are computed only when needed.

use super::image::Image;
use super::space::Space;
use std::ops::Range;
use std::rc::Rc;

#[derive(Clone, Default)]
pub(super) struct Inode {
    cache: Image,
    /// Oldest first.
    unsynced: Vec<Undo>,
    /// How many changes have ever been made.
    changes: u64,
    /// What the device holds, kept only while a failed sync has left the cache out of step with it.
    device: Option<Image>,
    pub space: Space,
    pub handles: u32,
    pub kind: InodeKind,
    /// How many hard links stand for it.
    pub links: u32,
    pub attributes: reprise_host::Attributes,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum InodeKind {
    #[default]
    File,
    Directory,
    /// A further name for this file.
    LinkTo(super::filesystem::Ino),
}

#[derive(Clone)]
enum Undo {
    /// `old` is what was overwritten, and so is `None` for an append.
    Write {
        number: u64,
        range: Range<usize>,
        old: Option<Rc<[u8]>>,
        old_len: usize,
        is_mapped: bool,
    },
    Resize {
        number: u64,
        before: Image,
    },
}

impl Undo {
    /// How many changes came before it. The pieces of one write share a number.
    fn number(&self) -> u64 {
        let (Undo::Write { number, .. } | Undo::Resize { number, .. }) = self;
        *number
    }

    fn old_len(&self) -> usize {
        match self {
            Undo::Write { old_len, .. } => *old_len,
            Undo::Resize { before, .. } => before.len(),
        }
    }
}

/// A change, in the form that can be made again.
pub(super) enum Change {
    /// One that `is_mapped` stands for stores to memory, and may span bytes that they left alone.
    Write {
        offset: usize,
        bytes: Vec<u8>,
        is_mapped: bool,
    },
    Resize(usize),
}

impl Change {
    /// What a write does to some bytes, if anything.
    fn within(&self, range: Range<usize>) -> Option<Change> {
        let &Change::Write { offset, ref bytes, is_mapped } = self else { return None };
        let (start, end) = (range.start.max(offset), range.end.min(offset + bytes.len()));
        let piece = || bytes[start - offset..end - offset].to_vec();
        (start < end).then(|| Change::Write { offset: start, bytes: piece(), is_mapped })
    }

    pub fn apply(&self, image: &mut Image) {
        match self {
            Change::Write { offset, bytes, .. } => image.write(*offset, bytes),
            Change::Resize(len) => image.resize(*len),
        }
    }
}

impl Inode {
    /// A file with nothing unsynced.
    pub fn holding(image: Image) -> Inode {
        Inode::default().reverted_to(image)
    }

    /// A file with nothing unsynced, in the room that this one has for those contents.
    pub fn reverted_to(&self, image: Image) -> Inode {
        Inode { space: self.space.for_contents(&image), cache: image, ..Inode::default() }
    }

    pub fn of_kind(kind: InodeKind) -> Inode {
        Inode { kind, ..Inode::default() }
    }

    /// Replaces the contents with `image` and these unsynced changes to it, each with its number.
    pub(super) fn rebuild(
        &mut self,
        image: Image,
        changes: impl IntoIterator<Item = (u64, Change)>,
    ) {
        let (count, space) = (self.changes, std::mem::take(&mut self.space));
        (self.cache, self.unsynced) = (image, Vec::new());
        for (number, change) in changes {
            self.changes = number;
            match change {
                Change::Write { offset, bytes, is_mapped } => self.put(offset, &bytes, is_mapped),
                Change::Resize(len) => self.resize(len),
            }
        }
        (self.changes, self.space) = (count, space);
    }

    fn numbered(&self, changes: Vec<Change>) -> Vec<(u64, Change)> {
        self.unsynced.iter().map(Undo::number).zip(changes).collect()
    }

    fn next_number(&mut self) -> u64 {
        self.changes += 1;
        self.changes - 1
    }

    pub fn cache(&self) -> &Image {
        &self.cache
    }

    /// How many changes have ever been made. A sync begun now covers that many.
    pub fn changes(&self) -> u64 {
        self.changes
    }

    pub fn unsynced_count(&self) -> usize {
        self.unsynced.len()
    }

    /// The lowest offset at which an unsynced write has replaced synced bytes.
    pub fn first_overwritten(&self) -> Option<usize> {
        let synced_len = self.unsynced.first()?.old_len();
        let starts = self.unsynced.iter().filter_map(|undo| match undo {
            Undo::Write { range, .. } => Some(range.start),
            Undo::Resize { .. } => None,
        });
        starts.min().filter(|&start| start < synced_len)
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        self.put(offset, bytes, false);
    }

    pub fn put(&mut self, offset: usize, bytes: &[u8], is_mapped: bool) {
        if bytes.is_empty() {
            return;
        }
        let (range, old_len) = (offset..offset + bytes.len(), self.cache.len());
        let old = self.cache.give_up(offset..range.end.min(old_len));
        let number = self.next_number();
        self.space.take(range.clone());
        self.unsynced.push(Undo::Write { number, range, old, old_len, is_mapped });
        self.cache.write(offset, bytes);
    }

    pub fn resize(&mut self, len: usize) {
        let number = self.next_number();
        self.unsynced.push(Undo::Resize { number, before: self.cache.clone() });
        if len < self.cache.len() {
            self.space.release(len..usize::MAX);
        }
        self.cache.resize(len);
    }

    /// What the device holds, and the unsynced changes in order.
    pub fn unwind(&self) -> (Image, Vec<Change>) {
        let (image, changes) = self.unwind_cache();
        (self.device.clone().unwrap_or(image), changes)
    }

    /// What reads would see without the unsynced changes, and those changes in order.
    fn unwind_cache(&self) -> (Image, Vec<Change>) {
        let mut image = self.cache.clone();
        let undo = |undo: &Undo| match undo {
            Undo::Write { range, old, old_len, is_mapped, .. } => {
                let bytes = image.to_vec(range.clone());
                old.iter().for_each(|old| image.overwrite(range.start, old));
                image.resize(*old_len);
                Change::Write { offset: range.start, bytes, is_mapped: *is_mapped }
            }
            Undo::Resize { before, .. } => {
                Change::Resize(std::mem::replace(&mut image, before.clone()).len())
            }
        };
        let mut changes: Vec<Change> = self.unsynced.iter().rev().map(undo).collect();
        changes.reverse();
        (image, changes)
    }

    /// Appends the durable bytes from `offset` on.
    pub fn read_durable(&self, offset: usize, into: &mut Vec<u8>) {
        let len = self.unsynced.first().map_or(self.cache.len(), Undo::old_len);
        let appends = |undo: &Undo| matches!(undo, Undo::Write { range, .. } if range.start >= len);
        if self.device.is_none() && self.unsynced.iter().all(appends) {
            self.cache.append_to(offset..len, into);
        } else {
            let (device, _) = self.unwind();
            device.append_to(offset..device.len(), into);
        }
    }

    /// Moves to the front of the unsynced changes what a sync covers: of the first `changes`, those
    /// of length, and the pieces of writes that lie in `bytes`. Returns how many that makes.
    fn bring_forward(&mut self, changes: u64, bytes: Range<usize>) -> usize {
        let count = self.unsynced.partition_point(|undo| undo.number() < changes);
        let is_covered = |undo: &Undo| match undo {
            Undo::Write { range, .. } => bytes.start <= range.start && range.end <= bytes.end,
            Undo::Resize { .. } => true,
        };
        if self.unsynced[..count].iter().all(is_covered) {
            return count;
        }
        let (image, changes) = self.unwind_cache();
        let mut earlier = self.numbered(changes);
        let later = earlier.split_off(count);
        let (mut covered, mut left) = (Vec::new(), Vec::<(u64, Change)>::new());
        for (number, change) in earlier {
            if let Change::Resize(len) = change {
                // What it cut off must not come back when the earlier writes are made after it.
                left = left.iter().filter_map(|(n, it)| Some((*n, it.within(0..len)?))).collect();
                covered.push((number, change));
            } else {
                let piece = |range| Some((number, change.within(range)?));
                covered.extend(piece(bytes.clone()));
                left.extend([0..bytes.start, bytes.end..usize::MAX].into_iter().filter_map(piece));
            }
        }
        let count = covered.len();
        self.rebuild(image, covered.into_iter().chain(left).chain(later));
        count
    }

    /// Makes the first `changes` durable within some bytes. Returns whether that did more than grow
    /// the file.
    pub fn sync(&mut self, changes: u64, bytes: Range<usize>) -> bool {
        let count = self.bring_forward(changes, bytes);
        let Some(len) = self.unsynced[..count].first().map(Undo::old_len) else { return false };
        let len_after =
            |index: usize| self.unsynced.get(index + 1).map_or(self.cache.len(), Undo::old_len);
        let mut rewrote =
            self.unsynced[..count].iter().enumerate().any(|(index, undo)| match undo {
                Undo::Write { range, .. } => range.start < len,
                Undo::Resize { .. } => len_after(index) < len,
            });
        if self.device.is_some() {
            let (mut device, changes) = self.unwind();
            changes[..count].iter().for_each(|change| change.apply(&mut device));
            self.device = Some(device);
            rewrote = true;
        }
        self.unsynced.drain(..count);
        rewrote
    }

    /// Marks the first `changes` clean without writing their data. As on Linux, the length is
    /// kept apart from the data, and a later sync still makes it durable.
    pub fn fail_sync(&mut self, changes: u64, bytes: Range<usize>) {
        let count = self.bring_forward(changes, bytes);
        let (mut device, changes) = self.unwind();
        for change in changes[..count].iter().filter(|change| matches!(change, Change::Resize(_))) {
            change.apply(&mut device);
        }
        self.device = Some(device);
        self.unsynced.drain(..count);
        self.resize(self.cache.len());
    }

    pub fn drop_cache(&mut self) {
        if self.device.is_none() {
            return;
        }
        let (device, changes) = self.unwind();
        self.device = None;
        self.rebuild(device, self.numbered(changes));
    }

    /// Damages bytes on the medium: in the current contents and in every undo record.
    pub fn corrupt_bytes(&mut self, offset: usize, bytes: &[u8]) {
        for image in std::iter::once(&mut self.cache).chain(&mut self.device) {
            image.overwrite(offset, bytes);
        }
        for undo in &mut self.unsynced {
            match undo {
                Undo::Resize { before, .. } => before.overwrite(offset, bytes),
                Undo::Write { old: None, .. } => {}
                Undo::Write { range, old: Some(old), .. } => {
                    let end = (range.start + old.len()).min(offset + bytes.len());
                    for position in range.start.max(offset)..end {
                        Rc::make_mut(old)[position - range.start] = bytes[position - offset];
                    }
                }
            }
        }
    }
}
