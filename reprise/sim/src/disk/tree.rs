//! Nested directories and hard links, on top of the file system's one table of names.
//!
//! An entry's name in that table is its directory's inode number, a zero byte, and its own name.
//! So moving a directory is one change, as atomic as any other rename. A hard link is an inode of
//! its own that stands for another, so that every inode still has at most one name.

use super::FileSystem;
use super::filesystem::Ino;
use super::image::Image;
use super::inode::{Inode, InodeKind};
use super::names::{NameChange, Names};
use reprise_host::{Attributes, Metadata, PathError};
use reprise_plan::Fate;
use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::rc::Rc;

/// The root directory's name in the table.
const ROOT: &str = "\0";
/// Programs take inode zero to mean a deleted entry.
const FIRST_NUMBER: u64 = 2;

pub(super) fn entry_name(directory: Ino, leaf: &str) -> String {
    format!("{directory}\0{leaf}")
}

/// The directory and the last component of a name in the table, if it belongs to the tree.
pub(super) fn split_entry(name: &str) -> Option<(Ino, &str)> {
    let (directory, leaf) = name.split_once('\0')?;
    Some((directory.parse().ok()?, leaf))
}

impl Names {
    /// A name in the table as people should see it: the whole path, if it belongs to the tree.
    pub fn path_of(&self, name: &str) -> String {
        let (mut path, mut name) = (String::new(), name);
        while let Some((directory, leaf)) = split_entry(name) {
            path = format!("/{leaf}{path}");
            name = self.name(directory).unwrap_or("(a removed directory)");
        }
        match name {
            ROOT if path.is_empty() => "/".into(),
            ROOT => path,
            _ => format!("{name}{path}"),
        }
    }

    fn children(&self, directory: Ino) -> Vec<(Rc<str>, Ino)> {
        self.starting_with(&entry_name(directory, ""))
    }

    /// The inodes that have a path from the root.
    pub(super) fn reachable(&self) -> BTreeSet<Ino> {
        let root = self.file(ROOT);
        let (mut reachable, mut unvisited) = (BTreeSet::from_iter(root), Vec::from_iter(root));
        while let Some(directory) = unvisited.pop() {
            let children = self.children(directory).into_iter().map(|(_, ino)| ino);
            unvisited.extend(children.filter(|&ino| reachable.insert(ino)));
        }
        reachable
    }

    /// Forgets the entries that cannot be reached from the root, because a power loss took the
    /// name of a directory above them.
    pub(super) fn prune(&mut self) {
        let reachable = self.reachable();
        for (name, ino) in self.entries() {
            if split_entry(&name).is_some() && !reachable.contains(&ino) {
                self.forget(ino);
            }
        }
    }
}

impl FileSystem {
    /// A file system that durably holds these directories, which have no contents, and these files.
    pub fn with_tree(
        entries: &[crate::InitialEntry],
        settings: &BTreeMap<String, u64>,
    ) -> FileSystem {
        let mut files = FileSystem::default();
        if !entries.is_empty() {
            files.add(ROOT, Inode::of_kind(InodeKind::Directory));
        }
        for crate::InitialEntry { path, contents, has_settings } in entries {
            let parents = path.match_indices('/').map(|(end, _)| &path[..end]);
            for directory in parents.chain(contents.is_none().then_some(&**path)) {
                // Several entries may share a directory.
                let _ = files.add_at(directory, Inode::of_kind(InodeKind::Directory));
            }
            if let Some(contents) = contents {
                let mut image = Image::default();
                if *has_settings {
                    let text = String::from_utf8_lossy(contents);
                    image.write(0, crate::fill_in_settings(&text, settings).as_bytes());
                } else {
                    image.write(0, contents);
                }
                files.add_at(path, Inode::holding(image)).expect("initial paths do not clash");
            }
        }
        files.sync_names();
        files
    }

    /// The inode that holds the data, which for a hard link is another.
    pub(super) fn follow_link(&self, ino: Ino) -> Ino {
        match self.kind(ino) {
            InodeKind::LinkTo(file) => file,
            _ => ino,
        }
    }

    fn links_to(&mut self, file: Ino) -> Vec<Ino> {
        let count = self.inode(file).links as usize;
        let is_link = |inode: &Inode| inode.kind == InodeKind::LinkTo(file);
        let later = file..self.inodes.len();
        later.filter(|&it| self.inodes[it].as_deref().is_some_and(is_link)).take(count).collect()
    }

    pub(super) fn kind(&self, ino: Ino) -> InodeKind {
        self.inodes[ino].as_ref().expect("an inode lives while it is named or open").kind
    }

    pub(super) fn is_directory(&self, ino: Ino) -> bool {
        self.kind(ino) == InodeKind::Directory
    }

    /// The inode that has this very name.
    fn entry(&self, path: &str) -> Result<Ino, PathError> {
        let root = self.names.file(ROOT).ok_or(PathError::NotFound)?;
        path.split('/').filter(|leaf| !leaf.is_empty()).try_fold(root, |directory, leaf| {
            if !self.is_directory(directory) {
                return Err(PathError::NotDirectory);
            }
            self.names.file(&entry_name(directory, leaf)).ok_or(PathError::NotFound)
        })
    }

    pub(super) fn resolve(&self, path: &str) -> Result<Ino, PathError> {
        self.entry(path).map(|ino| self.follow_link(ino))
    }

    /// The name in the table that a path would have. The root has no such name.
    fn name_for(&self, path: &str) -> Result<Option<String>, PathError> {
        let Some((parent, leaf)) = path.trim_end_matches('/').rsplit_once('/') else {
            return Ok(None);
        };
        let directory = self.entry(parent)?;
        let name = self.is_directory(directory).then(|| entry_name(directory, leaf));
        name.map(Some).ok_or(PathError::NotDirectory)
    }

    pub(super) fn metadata(&mut self, ino: Ino) -> Metadata {
        let ino = self.follow_link(ino);
        let size = self.inode(ino).cache().len() as u64;
        let all = self.links_to(ino).into_iter().chain([ino]);
        let links = all.filter(|&it| self.names.name(it).is_some()).count() as u32;
        let (is_directory, attributes) = (self.is_directory(ino), self.inode(ino).attributes);
        let room = self.inode(ino).space.bytes() as u64;
        Metadata { inode: ino as u64 + FIRST_NUMBER, is_directory, size, room, links, attributes }
    }

    /// A file's bytes, or none if nothing has this path.
    pub(super) fn contents_at(&mut self, path: &str) -> Vec<u8> {
        let Ok(ino) = self.resolve(path) else { return Vec::new() };
        let contents = self.inode(ino).cache();
        contents.to_vec(0..contents.len())
    }

    /// `number` is the inode's number in its [`Metadata`].
    pub(super) fn attributes(&mut self, number: u64) -> &mut Attributes {
        &mut self.inode((number - FIRST_NUMBER) as Ino).attributes
    }

    pub(super) fn add_at(&mut self, path: &str, inode: Inode) -> Result<Ino, PathError> {
        let name = self.name_for(path)?.filter(|name| self.names.file(name).is_none());
        Ok(self.add(&name.ok_or(PathError::Exists)?, inode))
    }

    /// See [`FileTree::install`](reprise_host::FileTree::install).
    pub(super) fn install(&mut self, path: &str, is_directory: bool, attributes: Attributes) {
        let mut inode =
            Inode::of_kind(if is_directory { InodeKind::Directory } else { InodeKind::File });
        inode.attributes = attributes;
        let ino = self.add_at(path, inode).expect("the name is free, and its directory exists");
        self.sync_names_where(|change| change.ino == ino);
    }

    pub(super) fn install_link(&mut self, from: &str, to: &str) {
        let ino = self.inodes.len();
        self.link(from, to).expect("the name is free, and its directory exists");
        self.sync_names_where(|change| change.ino == ino);
    }

    pub(super) fn install_contents(&mut self, number: u64, bytes: &[u8]) {
        let mut image = Image::default();
        image.write(0, bytes);
        let inode = self.inode((number - FIRST_NUMBER) as Ino);
        inode.rebuild(image, []);
        inode.space.take(0..bytes.len());
        self.generation += 1;
    }

    pub(super) fn link(&mut self, from: &str, to: &str) -> Result<(), PathError> {
        let file = self.resolve(from)?;
        if self.is_directory(file) {
            return Err(PathError::IsDirectory);
        }
        self.add_at(to, Inode::of_kind(InodeKind::LinkTo(file)))?;
        self.inode(file).links += 1;
        Ok(())
    }

    /// Refuses unless a file, or an empty directory, may take the name that `ino` has.
    fn check_replaceable(&self, ino: Ino, by_directory: bool) -> Result<(), PathError> {
        match (self.is_directory(ino), by_directory) {
            (true, false) => Err(PathError::IsDirectory),
            (false, true) => Err(PathError::NotDirectory),
            (true, true) if !self.names.children(ino).is_empty() => Err(PathError::NotEmpty),
            _ => Ok(()),
        }
    }

    pub(super) fn remove_at(&mut self, path: &str, directory: bool) -> Result<(), PathError> {
        let ino = self.entry(path)?;
        self.check_replaceable(ino, directory)?;
        self.name_for(path)?.ok_or(PathError::Invalid)?;
        self.set_name(ino, None);
        Ok(())
    }

    pub(super) fn rename(&mut self, from: &str, to: &str) -> Result<(), PathError> {
        let (ino, name) = (self.entry(from)?, self.name_for(to)?.ok_or(PathError::Invalid)?);
        if to.strip_prefix(from.trim_end_matches('/')).is_some_and(|rest| rest.starts_with('/')) {
            return Err(PathError::Invalid);
        }
        if let Some(replaced) = self.names.file(&name) {
            if self.follow_link(replaced) == self.follow_link(ino) {
                return Ok(());
            }
            self.check_replaceable(replaced, self.is_directory(ino))?;
        }
        self.set_name(ino, Some(&name));
        Ok(())
    }

    pub(super) fn list(&mut self, path: &str) -> Result<Vec<(String, Metadata)>, PathError> {
        let directory = self.entry(path)?;
        if !self.is_directory(directory) {
            return Err(PathError::NotDirectory);
        }
        let prefix = entry_name(directory, "").len();
        let children = self.names.children(directory).into_iter();
        Ok(children.map(|(name, ino)| (name[prefix..].into(), self.metadata(ino))).collect())
    }

    /// Makes durable the changes of name, among the first `changes`, that a sync of `ino` covers.
    ///
    /// For a directory, those are the changes to its entries. With `keeps_name`, as on ext4, XFS
    /// and btrfs, they also include whatever gave `ino` its paths. Either way, a change takes with
    /// it the earlier changes to the same inode or name, without which it would make no sense.
    pub(super) fn sync_entries(&mut self, ino: Ino, changes: u64, keeps_name: bool) {
        if self.unsynced.is_empty() || !(keeps_name || self.is_directory(ino)) {
            return;
        }
        let (mut inodes, mut names) = (BTreeSet::new(), BTreeSet::new());
        let mut on_paths =
            if keeps_name { [self.links_to(ino), vec![ino]].concat() } else { vec![] };
        while let Some(ancestor) = on_paths.pop() {
            inodes.insert(ancestor);
            on_paths.extend(self.names.name(ancestor).and_then(split_entry).map(|it| it.0));
        }
        let is_inside = |name: &str| split_entry(name).is_some_and(|(parent, _)| parent == ino);
        let mut covered = BTreeSet::new();
        for change in self.unsynced.iter().rev().filter(|change| change.number < changes) {
            let touched = || change.old_name.iter().chain(&change.name).cloned();
            if inodes.contains(&change.ino)
                || touched().any(|name| is_inside(&name) || names.contains(&name))
            {
                covered.insert(change.number);
                inodes.insert(change.ino);
                names.extend(touched());
            }
        }
        let fate =
            |it: &NameChange| if covered.contains(&it.number) { Fate::Kept } else { Fate::Dropped };
        let mut fates = Vec::from_iter(self.unsynced.iter().map(fate));
        self.keep_moved_files_reachable(&mut fates);
        let kept = self.unsynced.iter().zip(fates).filter(|(_, fate)| *fate == Fate::Kept);
        covered.extend(kept.map(|(change, _)| change.number));
        self.sync_names_where(|change| covered.contains(&change.number));
    }
}
