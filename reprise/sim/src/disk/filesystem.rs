//! Inodes and their names. A change of name is volatile until it is synced.

use super::inode::{Inode, InodeKind};
use super::names::{NameChange, Names};
use super::tree::{entry_name, split_entry};
use reprise_host::DiskError;
use std::collections::BTreeMap;

/// An inode's number. Numbers are not reused.
pub(super) type Ino = usize;

/// A copy is cheap, since it shares its pages with the original.
#[derive(Clone, Default)]
pub(crate) struct FileSystem {
    pub(super) inodes: Vec<Option<Box<Inode>>>,
    /// By inode. A long run has thousands, and asks for the free space at each write.
    counted: Vec<Counted>,
    bytes_used: usize,
    /// Those that may have changed since they were counted, or that have unsynced changes.
    pub(super) touched: Vec<Ino>,
    pub(super) names: Names,
    pub(super) durable_names: Names,
    pub(super) unsynced: Vec<NameChange>,
    /// The syncs that belong to writes, as with `O_DSYNC`, and have not ended.
    pub owed_syncs: Vec<super::SyncPoint>,
    /// How many changes of name there have ever been.
    pub(super) name_changes: u64,
    /// See [`Inspector::durable_generation`](crate::Inspector::durable_generation).
    pub(super) generation: u64,
    /// See [`Condition::torn_write_kind`](crate::Condition::torn_write_kind).
    pub torn_write_kind: u32,
    /// How many handles other machines have on each inode. Those outlive this machine's processes.
    pub(super) visitors: BTreeMap<Ino, u32>,
    /// How often the whole contents have been replaced, which gives the inodes other numbers.
    pub(super) replacements: u32,
}

#[derive(Clone, Copy, Default)]
struct Counted {
    /// Its part of `bytes_used`.
    bytes: usize,
    is_touched: bool,
}

impl FileSystem {
    /// Must be called whenever an inode may gain or lose bytes, names, handles or unsynced changes.
    #[inline]
    pub(super) fn touch(&mut self, ino: Ino) {
        if !std::mem::replace(&mut self.counted[ino].is_touched, true) {
            self.touched.push(ino);
        }
    }

    /// Counts the touched inodes again, and keeps only those that have unsynced changes.
    pub(super) fn recount(&mut self) {
        let mut touched = std::mem::take(&mut self.touched);
        touched.retain(|&ino| {
            let bytes = self.bytes_of(ino);
            let is_touched =
                self.inodes[ino].as_ref().is_some_and(|inode| inode.unsynced_count() > 0);
            self.bytes_used = self.bytes_used + bytes - self.counted[ino].bytes;
            self.counted[ino] = Counted { bytes, is_touched };
            is_touched
        });
        self.touched = touched;
    }

    /// A file takes room while it is named or open.
    fn bytes_of(&self, ino: Ino) -> usize {
        let is_live =
            |inode: &&Inode| inode.handles + inode.links > 0 || self.names.name(ino).is_some();
        self.inodes[ino].as_deref().filter(is_live).map_or(0, |inode| inode.space.bytes())
    }

    pub(super) fn inode(&mut self, ino: Ino) -> &mut Inode {
        self.touch(ino);
        self.inodes[ino].as_mut().expect("an inode lives while it is named or open")
    }

    pub(super) fn find(&self, name: &str) -> Result<Ino, DiskError> {
        self.names.file(name).ok_or(DiskError::NotFound)
    }

    pub(super) fn create(&mut self, name: &str) -> Ino {
        if let Ok(old) = self.find(name) {
            self.set_name(old, None);
        }
        self.add(name, Inode::default())
    }

    pub(super) fn add(&mut self, name: &str, inode: Inode) -> Ino {
        self.counted.push(Counted::default());
        self.inodes.push(Some(Box::new(inode)));
        self.set_name(self.inodes.len() - 1, Some(name));
        self.inodes.len() - 1
    }

    pub(super) fn set_name(&mut self, ino: Ino, name: Option<&str>) {
        let (old_name, number) = (self.names.name(ino).map(Into::into), self.name_changes);
        let change = NameChange { ino, name: name.map(Into::into), old_name, number };
        self.name_changes += 1;
        self.names.apply(&change).into_iter().chain([ino]).for_each(|ino| self.touch(ino));
        self.unsynced.push(change);
    }

    pub(super) fn sync_names(&mut self) {
        self.sync_names_where(|_| true);
    }

    pub(super) fn sync_names_where(&mut self, is_covered: impl Fn(&NameChange) -> bool) {
        let mut touched = Vec::new();
        for change in self.unsynced.extract_if(.., |change| is_covered(change)) {
            touched.extend(self.durable_names.apply(&change));
            touched.push(change.ino);
        }
        self.generation += u64::from(!touched.is_empty());
        touched.into_iter().for_each(|ino| self.free_if_orphan(ino));
    }

    pub(super) fn close(&mut self, ino: Ino) {
        self.inode(ino).handles -= 1;
        self.free_if_orphan(ino);
    }

    /// Closes every handle, as when a process dies. The page cache is unchanged.
    pub fn close_all(&mut self) {
        self.inodes.iter_mut().flatten().for_each(|inode| inode.handles = 0);
        self.free_orphans();
    }

    pub(super) fn free_orphans(&mut self) {
        (0..self.inodes.len()).for_each(|ino| self.free_if_orphan(ino));
    }

    pub(super) fn free_if_orphan(&mut self, ino: Ino) {
        self.touch(ino);
        if self.inodes[ino].as_ref().is_some_and(|inode| inode.handles + inode.links == 0)
            && !self.visitors.contains_key(&ino)
            && self.durable_names.name(ino).is_none()
            && !self.unsynced.iter().any(|change| change.ino == ino)
            && let Some(InodeKind::LinkTo(file)) = self.inodes[ino].take().map(|inode| inode.kind)
        {
            self.inode(file).links -= 1;
            self.free_if_orphan(file);
        }
    }

    /// The room that is taken by the files that are named or open.
    pub(super) fn bytes_used(&mut self) -> usize {
        self.recount();
        let afresh = (0..self.inodes.len()).map(|ino| self.bytes_of(ino));
        debug_assert_eq!(self.bytes_used, afresh.sum::<usize>(), "an inode changed untouched");
        self.bytes_used
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn durable_files_from(&self, first: &str) -> Vec<String> {
        self.durable_names.list_from(first)
    }

    pub fn read_durable(&mut self, name: &str, offset: u64, into: &mut Vec<u8>) {
        if let Some(ino) = self.durable_names.file_again(name) {
            self.inode(ino).read_durable(offset as usize, into);
        }
    }

    /// This file system with every unsynced change lost.
    pub fn durable_copy(&mut self) -> FileSystem {
        let mut copy = FileSystem::default();
        let mut names = self.durable_names.clone();
        names.prune();
        let entries = names.entries();
        let numbers: BTreeMap<Ino, Ino> = entries.iter().map(|&(_, ino)| ino).zip(0..).collect();
        let mut copied = BTreeMap::new();
        for (name, ino) in entries {
            let name = match split_entry(&name) {
                Some((directory, leaf)) => entry_name(numbers[&directory], leaf),
                None => name.to_string(),
            };
            let first = *copied.entry(self.follow_link(ino)).or_insert(numbers[&ino]);
            let mut inode = match self.kind(ino) {
                InodeKind::Directory => Inode::of_kind(InodeKind::Directory),
                _ if first != numbers[&ino] => {
                    copy.inode(first).links += 1;
                    Inode::of_kind(InodeKind::LinkTo(first))
                }
                InodeKind::File | InodeKind::LinkTo(_) => {
                    let file = self.inode(self.follow_link(ino));
                    file.reverted_to(file.unwind().0)
                }
            };
            inode.attributes = self.inode(self.follow_link(ino)).attributes;
            copy.add(&name, inode);
        }
        copy.unsynced.clear();
        copy.durable_names = copy.names.clone();
        copy
    }

    /// Replaces the whole contents, for a wipe or a rollback.
    pub fn replace_with(&mut self, other: FileSystem) {
        *self = self.successor(other);
    }

    /// `other`, made fit to take this one's place before checks that have been following this one.
    pub fn successor(&self, other: FileSystem) -> FileSystem {
        FileSystem { generation: self.generation + 1, replacements: self.replacements + 1, ..other }
    }
}
