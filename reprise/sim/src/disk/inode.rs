//! One file's contents, and which of its changes are not synced yet.
//!
//! The inode stores the contents that reads see, with an undo record for each unsynced change. So a
//! write costs one copy and a sync none, and the durable contents are computed only when needed.

use super::image::Image;
use std::ops::Range;
use std::rc::Rc;

#[derive(Clone, Default)]
pub(super) struct Inode {
    cache: Image,
    /// Oldest first.
    unsynced: Vec<Undo>,
    /// How many changes came before those.
    settled: u64,
    /// What the device holds, kept only while a failed sync has left the cache out of step with it.
    device: Option<Image>,
    pub handles: u32,
    pub kind: InodeKind,
    /// How many hard links stand for it.
    pub links: u32,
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
        range: Range<usize>,
        old: Option<Rc<[u8]>>,
        old_len: usize,
    },
    Resize {
        before: Image,
    },
}

impl Undo {
    fn old_len(&self) -> usize {
        match self {
            Undo::Write { old_len, .. } => *old_len,
            Undo::Resize { before } => before.len(),
        }
    }
}

/// A change, in the form that can be made again.
pub(super) enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

impl Change {
    pub fn apply(&self, image: &mut Image) {
        match self {
            Change::Write { offset, bytes } => image.write(*offset, bytes),
            Change::Resize(len) => image.resize(*len),
        }
    }
}

impl Inode {
    /// A file with nothing unsynced.
    pub fn holding(image: Image) -> Inode {
        Inode { cache: image, ..Inode::default() }
    }

    pub fn of_kind(kind: InodeKind) -> Inode {
        Inode { kind, ..Inode::default() }
    }

    /// Replaces the contents, and forgets what was unsynced.
    pub fn reset_to(&mut self, image: Image) {
        (self.cache, self.unsynced, self.device) = (image, Vec::new(), None);
    }

    pub fn cache(&self) -> &Image {
        &self.cache
    }

    /// How many changes have ever been made. A sync begun now covers that many.
    pub fn changes(&self) -> u64 {
        self.settled + self.unsynced.len() as u64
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
        if bytes.is_empty() {
            return;
        }
        let (range, old_len) = (offset..offset + bytes.len(), self.cache.len());
        let old = self.cache.give_up(offset..range.end.min(old_len));
        self.unsynced.push(Undo::Write { range, old, old_len });
        self.cache.write(offset, bytes);
    }

    pub fn resize(&mut self, len: usize) {
        self.unsynced.push(Undo::Resize { before: self.cache.clone() });
        self.cache.resize(len);
    }

    /// What the device holds, and the unsynced changes in order.
    pub fn unwind(&self) -> (Image, Vec<Change>) {
        let mut image = self.cache.clone();
        let undo = |undo: &Undo| match undo {
            Undo::Write { range, old, old_len } => {
                let bytes = image.to_vec(range.clone());
                old.iter().for_each(|old| image.overwrite(range.start, old));
                image.resize(*old_len);
                Change::Write { offset: range.start, bytes }
            }
            Undo::Resize { before } => {
                Change::Resize(std::mem::replace(&mut image, before.clone()).len())
            }
        };
        let mut changes: Vec<Change> = self.unsynced.iter().rev().map(undo).collect();
        changes.reverse();
        (self.device.clone().unwrap_or(image), changes)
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

    fn count_unsynced_among(&self, changes: u64) -> usize {
        changes.saturating_sub(self.settled) as usize
    }

    fn settle(&mut self, count: usize) {
        self.unsynced.drain(..count);
        self.settled += count as u64;
    }

    /// Makes the first `changes` durable. Returns whether that did more than grow the file.
    pub fn sync(&mut self, changes: u64) -> bool {
        let count = self.count_unsynced_among(changes);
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
        self.settle(count);
        rewrote
    }

    /// Marks the first `changes` clean without writing their data. As on Linux, the length is
    /// kept apart from the data, and a later sync still makes it durable.
    pub fn fail_sync(&mut self, changes: u64) {
        let count = self.count_unsynced_among(changes);
        let (mut device, changes) = self.unwind();
        for change in changes[..count].iter().filter(|change| matches!(change, Change::Resize(_))) {
            change.apply(&mut device);
        }
        self.device = Some(device);
        self.settle(count);
        self.resize(self.cache.len());
    }

    pub fn drop_cache(&mut self) {
        if self.device.is_none() {
            return;
        }
        let (device, changes) = self.unwind();
        self.reset_to(device);
        for change in changes {
            match change {
                Change::Write { offset, bytes } => self.write(offset, &bytes),
                Change::Resize(len) => self.resize(len),
            }
        }
    }

    /// Damages bytes on the medium: in the current contents and in every undo record.
    pub fn corrupt_bytes(&mut self, offset: usize, bytes: &[u8]) {
        for image in std::iter::once(&mut self.cache).chain(&mut self.device) {
            image.overwrite(offset, bytes);
        }
        for undo in &mut self.unsynced {
            match undo {
                Undo::Resize { before } => before.overwrite(offset, bytes),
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
