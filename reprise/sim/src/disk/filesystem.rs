//! One flat directory, whose changes are volatile until it is synced.

use super::inode::Inode;
use super::names::{NameChange, Names};
use reprise_host::DiskError;

/// An inode's number. Numbers are not reused.
pub(super) type Ino = usize;

/// A copy is cheap, since it shares its pages with the original.
#[derive(Clone, Default)]
pub(crate) struct FileSystem {
    pub(super) inodes: Vec<Option<Box<Inode>>>,
    pub(super) names: Names,
    pub(super) durable_names: Names,
    pub(super) unsynced: Vec<NameChange>,
    /// See [`Inspector::durable_generation`](crate::Inspector::durable_generation).
    pub(super) generation: u64,
    /// See [`Condition::scar`](crate::Condition::scar).
    pub scar: u32,
}

impl FileSystem {
    pub(super) fn inode(&mut self, ino: Ino) -> &mut Inode {
        self.inodes[ino].as_mut().expect("an inode lives while it is named or open")
    }

    pub(super) fn find(&self, name: &str) -> Result<Ino, DiskError> {
        self.names.file(name).ok_or(DiskError::NotFound)
    }

    pub(super) fn create(&mut self, name: &str) -> Ino {
        if let Ok(old) = self.find(name) {
            self.set_name(old, None);
        }
        self.inodes.push(Some(Box::default()));
        self.set_name(self.inodes.len() - 1, Some(name));
        self.inodes.len() - 1
    }

    pub(super) fn set_name(&mut self, ino: Ino, name: Option<&str>) {
        let change = NameChange { ino, name: name.map(Into::into) };
        self.names.apply(&change);
        self.unsynced.push(change);
    }

    pub(super) fn sync_names(&mut self) {
        self.generation += u64::from(!self.unsynced.is_empty());
        let mut touched = Vec::new();
        for change in self.unsynced.drain(..) {
            touched.extend(self.durable_names.apply(&change));
            touched.push(change.ino);
        }
        touched.into_iter().for_each(|ino| self.free_if_orphan(ino));
    }

    pub(super) fn close(&mut self, ino: Ino) {
        self.inode(ino).handles -= 1;
        self.free_if_orphan(ino);
    }

    /// What a process's death does: the cache stays as it is.
    pub fn close_all(&mut self) {
        self.inodes.iter_mut().flatten().for_each(|inode| inode.handles = 0);
        self.free_orphans();
    }

    pub(super) fn free_orphans(&mut self) {
        (0..self.inodes.len()).for_each(|ino| self.free_if_orphan(ino));
    }

    fn free_if_orphan(&mut self, ino: Ino) {
        if self.inodes[ino].as_ref().is_some_and(|inode| inode.handles == 0)
            && self.durable_names.name(ino).is_none()
            && !self.unsynced.iter().any(|change| change.ino == ino)
        {
            self.inodes[ino] = None;
        }
    }

    /// The total length of the files that are named or open.
    pub(super) fn bytes_used(&self) -> usize {
        let live = |(ino, inode): (Ino, &Option<Box<Inode>>)| {
            let inode = inode.as_ref()?;
            (inode.handles > 0 || self.names.name(ino).is_some()).then(|| inode.cache().len())
        };
        self.inodes.iter().enumerate().filter_map(live).sum()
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
        for (name, ino) in self.durable_names.entries() {
            copy.names.apply(&NameChange { ino: copy.inodes.len(), name: Some(name) });
            copy.inodes.push(Some(Box::new(Inode::holding(self.inode(ino).unwind().0))));
        }
        copy.durable_names = copy.names.clone();
        copy
    }

    /// Swaps the medium for another.
    pub fn replace_with(&mut self, other: FileSystem) {
        *self = FileSystem { generation: self.generation + 1, ..other };
    }
}
