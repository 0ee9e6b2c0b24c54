//! A machine's one tree of files: its disk, `/dev/shm`, and the folders that it shares with others.

use super::tmpfs::{MOUNT_POINT, Tmpfs, is_in_memory, is_within};
use crate::errno::{EROFS, EXDEV, Errno};
use crate::{EntryId, Image};
use reprise_host::{Attributes, File, FileTree, Machine, Metadata, NodeId, PathError, split_inode};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

/// A folder or a file that lies on some machine's disk, and where this machine sees it.
#[derive(Clone, Debug)]
pub struct Mount {
    /// Where this machine sees it.
    pub place: String,
    /// The machine whose disk has it, which may be this one.
    pub keeper: NodeId,
    /// Where that has it.
    pub keepers_place: String,
    /// The root that has its first contents, and their path there.
    pub contents: (EntryId, String),
    /// Whether other machines use it too.
    pub is_shared: bool,
    /// Whether this machine cannot change it.
    pub is_read_only: bool,
}

pub(super) struct Mounts {
    disk: Arc<dyn FileTree>,
    memory: Arc<Tmpfs>,
    /// A system that starts with files at the mount point has that directory on its disk.
    has_memory: bool,
    /// Each with its first contents, and before any that it lies within.
    table: Vec<(Mount, Option<EntryId>)>,
    /// The disks of their keepers, other than this machine.
    disks: BTreeMap<NodeId, Arc<dyn FileTree>>,
}

impl Mounts {
    pub fn new(
        machine: &mut dyn Machine,
        node: NodeId,
        memory: Arc<Tmpfs>,
        mounts: &[Mount],
        image: &Image,
    ) -> Mounts {
        let with_contents = |mount: &Mount| {
            let (root, path) = &mount.contents;
            let entry =
                path.split('/').skip(1).try_fold(*root, |at, name| image.roots.child(at, name));
            (mount.clone(), entry)
        };
        let mut table = Vec::from_iter(mounts.iter().map(with_contents));
        table.sort_by_key(|(mount, _)| Reverse(mount.place.len()));
        let keepers = mounts.iter().map(|mount| mount.keeper).filter(|&keeper| keeper != node);
        let disks = keepers.map(|keeper| (keeper, machine.files_of(keeper))).collect();
        let disk = machine.files();
        Mounts { has_memory: disk.peek(MOUNT_POINT).is_none(), disk, memory, table, disks }
    }

    fn holding(&self, path: &str) -> Option<&Mount> {
        self.table.iter().map(|(mount, _)| mount).find(|mount| is_within(path, &mount.place))
    }

    #[inline]
    pub fn shares_nothing(&self) -> bool {
        self.table.is_empty()
    }

    pub fn is_shared(&self, path: &str) -> bool {
        self.holding(path).is_some_and(|mount| mount.is_shared)
    }

    /// What was there at first, if something is mounted at this very path.
    #[inline]
    pub fn contents_at(&self, path: &str) -> Option<Option<EntryId>> {
        self.table.iter().find(|(mount, _)| mount.place == path).map(|&(_, contents)| contents)
    }

    pub fn require_writable(&self, path: &str) -> Result<(), Errno> {
        if self.holding(path).is_some_and(|mount| mount.is_read_only) { Err(EROFS) } else { Ok(()) }
    }

    /// Fails if a name cannot be taken away, since something is mounted at it or below it.
    pub fn require_movable(&self, path: &str) -> Result<(), Errno> {
        let is_busy = self.table.iter().any(|(mount, _)| is_within(&mount.place, path));
        if is_busy { Err(Errno(libc::EBUSY)) } else { self.require_writable(path) }
    }

    /// Fails unless a file at one path could get the other as a name. The name of a mount itself
    /// belongs to what lies around it.
    pub fn require_one_file_system(&self, from: &str, to: &str) -> Result<(), Errno> {
        let [first, second] = [from, to].map(|path| {
            let around = self.holding(super::overlay::split(path).0);
            (is_within(path, MOUNT_POINT), around.map(|mount| &mount.place))
        });
        if first == second { Ok(()) } else { Err(EXDEV) }
    }

    fn disk_of(&self, keeper: NodeId) -> &dyn FileTree {
        &**self.disks.get(&keeper).unwrap_or(&self.disk)
    }

    fn with_inode(&self, inode: u64) -> &dyn FileTree {
        match split_inode(inode) {
            _ if is_in_memory(inode) => &*self.memory,
            Some((keeper, _)) => self.disk_of(keeper),
            None => &*self.disk,
        }
    }

    /// Makes a call on the tree that has a path, with the path that it has there.
    #[inline]
    fn at<T>(&self, path: &str, call: impl FnOnce(&dyn FileTree, &str) -> T) -> T {
        match self.holding(path) {
            Some(Mount { place, keeper, keepers_place, .. }) => {
                call(self.disk_of(*keeper), &[keepers_place, &path[place.len()..]].concat())
            }
            None if self.has_memory && is_within(path, MOUNT_POINT) => call(&*self.memory, path),
            None => call(&*self.disk, path),
        }
    }

    fn at_both<T>(
        &self,
        [from, to]: [&str; 2],
        call: impl FnOnce(&dyn FileTree, &str, &str) -> T,
    ) -> T {
        self.at(from, |tree, from| self.at(to, |_, to| call(tree, from, to)))
    }
}

/// The caller makes sure that two paths are on one file system.
impl FileTree for Mounts {
    fn stat(&self, path: &str) -> Result<Metadata, PathError> {
        self.at(path, |tree, path| tree.stat(path))
    }

    fn peek(&self, path: &str) -> Option<Metadata> {
        self.at(path, |tree, path| tree.peek(path))
    }

    fn peek_contents(&self, path: &str) -> Vec<u8> {
        self.at(path, |tree, path| tree.peek_contents(path))
    }

    fn open(&self, path: &str) -> Result<Arc<dyn File>, PathError> {
        self.at(path, |tree, path| tree.open(path))
    }

    fn create(&self, path: &str) -> Result<Arc<dyn File>, PathError> {
        self.at(path, |tree, path| tree.create(path))
    }

    fn make_directory(&self, path: &str) -> Result<(), PathError> {
        self.at(path, |tree, path| tree.make_directory(path))
    }

    fn remove_file(&self, path: &str) -> Result<(), PathError> {
        self.at(path, |tree, path| tree.remove_file(path))
    }

    fn remove_directory(&self, path: &str) -> Result<(), PathError> {
        self.at(path, |tree, path| tree.remove_directory(path))
    }

    fn list(&self, path: &str) -> Result<Vec<(String, Metadata)>, PathError> {
        self.at(path, |tree, path| tree.list(path))
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), PathError> {
        self.at_both([from, to], |tree, from, to| tree.rename(from, to))
    }

    fn link(&self, from: &str, to: &str) -> Result<(), PathError> {
        self.at_both([from, to], |tree, from, to| tree.link(from, to))
    }

    fn free_bytes(&self) -> Option<u64> {
        self.disk.free_bytes()
    }

    fn change_attributes(&self, inode: u64, change: &dyn Fn(&mut Attributes)) {
        self.with_inode(inode).change_attributes(inode, change);
    }

    fn install(&self, path: &str, is_directory: bool, attributes: Attributes) {
        self.at(path, |tree, path| tree.install(path, is_directory, attributes));
    }

    fn install_link(&self, from: &str, to: &str) {
        self.at_both([from, to], |tree, from, to| tree.install_link(from, to));
    }

    fn install_contents(&self, inode: u64, bytes: &[u8]) {
        self.with_inode(inode).install_contents(inode, bytes);
    }
}
