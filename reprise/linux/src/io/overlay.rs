//! A machine's disk, laid over its root.
//!
//! To a program, the root is what the disk held at first. But nothing is put on the disk until it is
//! about to change. It is then *adopted*: it gets an inode, durably and unseen by faults, which
//! stands for the root's entry. That inode gets contents of its own when a file is opened for
//! writing, or when a directory is to lose one of the root's names. So every change is an ordinary
//! change to the disk, and a power loss undoes it as it would any other.
//!
//! All the names of a file are adopted at once, while they are still where the root has them.

use super::files::OpenFile;
use super::paths::errno;
use super::stat::number_in_root;
use super::synthetic::ReadOnlyFile;
use super::{Kind, ObjectId};
use crate::errno::{EEXIST, EROFS, Result};
use crate::kernel::Kernel;
use crate::root::{Entry, EntryId};
use reprise_host::{Attributes, Metadata};

/// What the disk and the root have at a path.
#[derive(Clone)]
pub(super) struct Place {
    /// Empty for the top directory.
    pub path: String,
    pub disk: Option<Metadata>,
    /// The entry whose contents show there. For a directory, the disk's show too.
    pub beneath: Option<(EntryId, Entry)>,
}

impl Place {
    /// Whether it is a directory, if anything is there.
    pub fn is_directory(&self) -> Option<bool> {
        self.disk.map(|it| it.is_directory).or(self.beneath.map(|(_, it)| it.is_directory()))
    }
}

/// A path's directory, and its last name.
pub(super) fn split(path: &str) -> (&str, &str) {
    path.rsplit_once('/').unwrap_or_default()
}

impl Kernel {
    fn place_over(&self, path: String, inherited: Option<EntryId>) -> Place {
        let disk = self.io.tree.peek(&path);
        let with_entry = |id| (id, self.image.roots.entry(id));
        let beneath = match disk {
            None => inherited.map(with_entry),
            Some(it) if it.attributes.has_own_contents => None,
            // The root's own directory comes first, since a tool may bring another root to a disk.
            Some(it) => (inherited.map(with_entry))
                .filter(|(_, entry)| it.is_directory && entry.is_directory())
                .or(it.attributes.origin.map(with_entry)),
        };
        Place { path, disk, beneath }
    }

    pub(super) fn place_in(&self, directory: &Place, name: &str) -> Place {
        let path = [&directory.path, "/", name].concat();
        let of_directory =
            || directory.beneath.and_then(|(id, _)| self.image.roots.child(id, name));
        let inherited = self.io.mounts.contents_at(&path).unwrap_or_else(of_directory);
        self.place_over(path, inherited)
    }

    /// `path` has been resolved, as every path in this module has.
    pub(super) fn place(&self, path: &str) -> Place {
        let top = self.place_over(String::new(), Some(self.root));
        path.split('/').filter(|it| !it.is_empty()).fold(top, |at, name| self.place_in(&at, name))
    }

    /// Makes sure that what is at a path, if anything, has an inode on the disk.
    pub(super) fn adopt(&self, path: &str) -> Option<Metadata> {
        let place = self.place(path);
        if place.disk.is_some() || place.beneath.is_none() {
            return place.disk;
        }
        self.adopt(split(path).0);
        self.tie_to_root(&place);
        self.io.tree.peek(path)
    }

    /// Has an inode stand for the root's entry, wherever it may be moved.
    fn tie_to_root(&self, place: &Place) {
        let Some((id, Entry { mode, modified, .. })) = place.beneath else { return };
        let origin = Some(id);
        match place.disk {
            Some(disk) => self.io.tree.change_attributes(disk.inode, &|it| it.origin = origin),
            None => {
                let (mode, modified) = (Some(mode), Some(modified));
                let attributes = Attributes { mode, modified, origin, has_own_contents: false };
                self.io.tree.install(&place.path, place.is_directory() == Some(true), attributes);
                if self.image.roots.links(id) > 1 {
                    self.adopt_other_names(id, &place.path);
                }
            }
        }
    }

    fn adopt_linked_files_below(&self, path: &str) {
        let roots = &self.image.roots;
        let directory =
            path.split('/').skip(1).try_fold(self.root, |at, name| roots.child(at, name));
        let directory = directory.filter(|_| !self.io.mounts.is_shared(path));
        for (rest, _) in directory.map(|it| roots.linked_files(it)).unwrap_or_default() {
            self.adopt(&format!("{path}{rest}"));
        }
    }

    fn adopt_other_names(&self, file: EntryId, adopted: &str) {
        let is_free = |it: Place| it.disk.is_none() && it.beneath.is_some_and(|(id, _)| id == file);
        let all = self.io.linked_files.get_or_init(|| self.image.roots.linked_files(self.root));
        for (path, id) in all {
            if *id == file && is_free(self.place(path)) {
                self.adopt(split(path).0);
                self.io.tree.install_link(adopted, path);
            }
        }
    }

    /// Puts on the disk the bytes of a file, or the names in a directory.
    pub(super) fn take_contents(&mut self, path: &str) -> Result<()> {
        let Some((id, entry)) = self.place(path).beneath else { return Ok(()) };
        if entry.is_read_only {
            return Err(EROFS);
        }
        let inode = self.adopt(path).expect("the root has it").inode;
        if entry.is_directory() {
            let directory = self.place(path);
            for (name, _) in self.image.roots.children(id) {
                self.tie_to_root(&self.place_in(&directory, &name));
            }
        } else {
            self.io.tree.install_contents(inode, self.image.roots.contents(id));
            self.move_readers(id, inode, path)?;
        }
        self.io.tree.change_attributes(inode, &|it| it.has_own_contents = true);
        Ok(())
    }

    fn readers_of(&self, entry: EntryId) -> Vec<ObjectId> {
        self.io
            .objects
            .find_all(|it| matches!(&it.kind, Kind::ReadOnly(it) if it.entry == Some(entry)))
    }

    /// Those who have a file open or mapped already must see what is written to it.
    fn move_readers(&mut self, entry: EntryId, inode: u64, path: &str) -> Result<()> {
        let readers = self.readers_of(entry);
        if readers.is_empty() && self.mapped_files(number_in_root(entry)).next().is_none() {
            return Ok(());
        }
        let handle = self.io.tree.open(path).map_err(errno)?;
        for file in self.mapped_files(number_in_root(entry)) {
            (file.handle, file.inode) = (handle.clone(), inode);
        }
        for reader in readers {
            let (handle, failures) = (handle.clone(), self.sync_failures(inode));
            let kind = self.io.kind(reader);
            if let Kind::ReadOnly(ReadOnlyFile { path, offset, .. }) = kind {
                let (offset, path) = (*offset, std::mem::take(path));
                *kind = Kind::File(OpenFile { handle, inode, offset, path, failures });
            }
        }
        Ok(())
    }

    /// Readies the disk for a call that needs a name to be free, and checks its permission.
    pub(super) fn prepare_to_add(&self, path: &str) -> Result<()> {
        if self.synthetic(path).is_some() {
            return Err(EEXIST);
        }
        // A read-only mount keeps its modes, so those do not refuse the call.
        let is_mount = |(_, it): (_, Entry)| it.is_read_only && it.mode & 0o200 != 0;
        if self.place(split(path).0).beneath.is_some_and(is_mount)
            && self.io.tree.peek(path).is_none()
        {
            return Err(EROFS);
        }
        if self.io.tree.peek(path).is_none() {
            self.io.mounts.require_writable(path)?;
        }
        self.adopt(split(path).0);
        self.check_naming_if(path, false)
    }

    /// Readies the disk for a call that takes a name from whatever has it.
    pub(super) fn prepare_to_move(&mut self, path: &str) -> Result<()> {
        let (directory, name) = split(path);
        self.io.mounts.require_movable(path)?;
        if self.place(path).beneath.is_some_and(|(_, it)| it.is_read_only) {
            return Err(EROFS);
        }
        self.adopt_linked_files_below(path);
        self.adopt(directory);
        match self.place(directory).beneath.and_then(|(id, _)| self.image.roots.child(id, name)) {
            Some(_) => self.take_contents(directory),
            None => Ok(()),
        }
    }

    /// The same, if a directory must be empty for that.
    pub(super) fn prepare_to_remove(&mut self, path: &str) -> Result<()> {
        self.prepare_to_move(path)?;
        match self.place(path).beneath {
            // An open file of the root is known by its path.
            Some((id, entry)) if entry.is_directory() || !self.readers_of(id).is_empty() => {
                self.take_contents(path)
            }
            _ => Ok(()),
        }
    }
}
