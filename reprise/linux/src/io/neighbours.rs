//! What the kernels of machines that share folders see of each other. A file in such a folder has
//! one *common number* on all of them.

use super::locks::Lock;
use super::unix_sockets::SharedListener;
use crate::kernel::Kernel;
use reprise_host::{NodeId, inode_on, split_inode};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

/// The part of a kernel that others can reach. It ends with the kernel, and so do its locks.
pub(crate) struct Neighbour {
    pub machine: NodeId,
    pub(super) locks: RefCell<Vec<Lock>>,
    /// By the common number of their files.
    pub(super) listeners: RefCell<BTreeMap<u64, SharedListener>>,
    /// The shared files that it has mapped, each with the bytes that others have changed since.
    pub(super) mapped: RefCell<BTreeMap<u64, Option<Range<u64>>>>,
}

impl Neighbour {
    pub fn new(machine: NodeId) -> Neighbour {
        let (locks, listeners, mapped) = Default::default();
        Neighbour { machine, locks, listeners, mapped }
    }
}

impl Kernel {
    /// The other kernels that run.
    pub(super) fn neighbours(&self) -> impl Iterator<Item = Rc<Neighbour>> {
        self.cluster.kernels().into_iter().filter(|other| !Rc::ptr_eq(other, &self.io.public))
    }

    /// A file's common number, if it was found in a shared folder.
    pub(super) fn common_number(&self, path: &str, inode: u64) -> Option<u64> {
        self.io.mounts.is_shared(path).then(|| self.as_common(inode))
    }

    fn as_common(&self, inode: u64) -> u64 {
        if split_inode(inode).is_some() { inode } else { inode_on(self.node, inode) }
    }

    /// Tells the machines that have a file mapped of a change to its size, or to these bytes.
    pub(super) fn announce_change(&self, inode: u64, bytes: Range<u64>) {
        if self.io.mounts.shares_nothing() {
            return;
        }
        for neighbour in self.neighbours() {
            if let Some(changed) = neighbour.mapped.borrow_mut().get_mut(&self.as_common(inode)) {
                let earlier = changed.take().unwrap_or(bytes.clone());
                *changed = Some(earlier.start.min(bytes.start)..earlier.end.max(bytes.end));
            }
        }
    }

    /// Brings the mappings of shared files up to date. One machine runs at a time, and writes its
    /// stores back before it stops, so mappings are as coherent as on one host.
    pub fn take_neighbours_changes(&mut self) {
        if self.io.mounts.shares_nothing() {
            return;
        }
        let public = self.io.public.clone();
        for (&common, changed) in public.mapped.borrow_mut().iter_mut() {
            let own = split_inode(common).filter(|(keeper, _)| *keeper == self.node);
            let inode = own.map_or(common, |(_, inode)| inode);
            let Some(bytes) = changed.take() else { continue };
            let Some(file) = self.mapped_files(inode).next().cloned() else { continue };
            let size = file.size();
            let mut found = vec![0; size.min(bytes.end).saturating_sub(bytes.start) as usize];
            if found.is_empty() || file.handle.read(bytes.start, &mut found).is_ok() {
                self.update_own_mappings(inode, size, bytes.start, &found);
            } else {
                *changed = Some(bytes);
            }
        }
    }
}
