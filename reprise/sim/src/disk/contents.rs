//! Read-only queries of what a disk holds, for explanations.

use super::FileSystem;
use super::filesystem::Ino;
use super::image::{Image, PAGE};
use super::inode::InodeKind;
use crate::annotate::Followed;
use reprise_host::NodeId;
use reprise_plan::FileState;
use std::collections::BTreeMap;

/// A page is searched together with this much of the one before, since a text may span both.
const OVERLAP: usize = 256;

/// The files of one disk that hold one followed text.
#[derive(Clone, Default)]
pub(crate) struct Holders {
    /// The page at which each has it, so that checking again is cheap.
    pages: BTreeMap<Ino, usize>,
    /// Their paths, and whether a power loss would leave the text there.
    files: Vec<(String, bool)>,
}

fn is_at(text: &Followed, image: &Image, page: usize) -> bool {
    let end = image.len().min((page + 1) * PAGE + 1);
    text.is_in(&image.to_vec((page * PAGE).saturating_sub(OVERLAP).min(end)..end))
}

impl FileSystem {
    /// Each named file's path, its name's inode, and the inode that has its data.
    fn named_files(&self) -> Vec<(String, Ino, Ino)> {
        let entries = self.names.entries().into_iter();
        let files = entries.filter(|&(_, ino)| self.kind(ino) != InodeKind::Directory);
        files.map(|(name, ino)| (self.names.path_of(&name), ino, self.follow_link(ino))).collect()
    }

    /// Brings `holders` up to date, and returns its files if they have changed. A file that did not
    /// hold the text before is searched only if `may_be_new`.
    pub fn find_holders(
        &mut self,
        text: &Followed,
        holders: &mut Holders,
        may_be_new: bool,
    ) -> Option<Vec<(String, bool)>> {
        if holders.pages.is_empty() && !may_be_new {
            return None;
        }
        let mut now = Holders::default();
        for (path, name, ino) in self.named_files() {
            let known = holders.pages.get(&ino).copied();
            if known.is_none() && !may_be_new {
                continue;
            }
            let has_durable_name = self.durable_names.name(name).is_some();
            let inode = self.inode(ino);
            let holds = |&page: &usize| is_at(text, inode.cache(), page);
            let anywhere = || inode.cache().used_pages().into_iter().find(holds);
            let Some(page) = known.filter(holds).or_else(anywhere) else { continue };
            let was_durable = holders.files.iter().any(|(old, durable)| *old == path && *durable);
            let is_durable =
                was_durable || has_durable_name && is_at(text, &inode.unwind().0, page);
            now.pages.insert(ino, page);
            now.files.push((path, is_durable));
        }
        let changed = (now.files != holders.files).then(|| now.files.clone());
        *holders = now;
        changed
    }

    /// Every file, in order of path.
    pub fn file_states(&mut self, node: NodeId, with_bytes: bool) -> Vec<FileState> {
        let mut files = self.named_files();
        // An installed file that has only been moved has no bytes on the disk.
        files.retain(|&(.., ino)| {
            let attributes = self.inode(ino).attributes;
            attributes.origin.is_none() || attributes.has_own_contents
        });
        files.sort();
        let state = |(path, name, ino): (String, Ino, Ino)| {
            let has_durable_name = self.durable_names.name(name) == self.names.name(name);
            let inode = self.inode(ino);
            let (cache, (device, changes)) = (inode.cache(), inode.unwind());
            let pages = if with_bytes { cache.used_pages() } else { Vec::new() };
            let bytes = |page: usize| cache.to_vec(page * PAGE..cache.len().min((page + 1) * PAGE));
            FileState {
                node,
                name: path,
                size: cache.len() as u64,
                synced_size: has_durable_name.then_some(device.len() as u64),
                unsynced_changes: changes.len(),
                pages: pages.into_iter().map(|page| ((page * PAGE) as u64, bytes(page))).collect(),
            }
        };
        files.into_iter().map(state).collect()
    }
}
