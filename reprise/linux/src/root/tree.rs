//! A root that is being put together. It lies wholly in memory, so no path or link that is given to
//! it can lead to a file of this machine.

use super::{Entry, LINKS_MAX};
use crate::memory::from_bytes;
use std::collections::BTreeMap;

/// A file or a symbolic link, or a directory with all that is in it.
#[derive(Clone, Default)]
pub struct Branch {
    /// Its type, permissions and time.
    pub entry: Entry,
    /// A file's bytes, a link's target, or the sorted hashes of the names that a directory leaves out.
    pub contents: &'static [u8],
    /// A directory's entries, by name.
    pub children: BTreeMap<String, Branch>,
    /// The same for all the names of a file that has several, as a device and an inode are.
    pub identity: Option<[u64; 2]>,
}

impl Branch {
    /// One with this `st_mode`, and no time.
    pub fn new(mode: u32, contents: &'static [u8]) -> Branch {
        Branch { entry: Entry { mode, ..Entry::default() }, contents, ..Branch::default() }
    }

    /// An empty directory in which programs may write.
    pub fn directory() -> Branch {
        Branch::new(libc::S_IFDIR | 0o755, &[])
    }

    /// A file that programs may read and run, but not change.
    pub fn read_only(contents: &'static [u8]) -> Branch {
        let mut file = Branch::new(libc::S_IFREG | 0o555, contents);
        file.entry.is_read_only = true;
        file
    }

    /// Notes that a directory leaves out those of these names that it lacks.
    pub fn leave_out(&mut self, names: impl Iterator<Item = String>) {
        let lacking = names.filter(|name| !self.children.contains_key(name));
        let mut hashes = Vec::from_iter(lacking.map(|name| super::name_hash(&name)));
        hashes.sort();
        self.contents = hashes.concat().leak();
    }

    /// A symbolic link.
    pub fn link(target: &'static [u8]) -> Branch {
        Branch::new(libc::S_IFLNK | 0o777, target)
    }
}

/// Why a path has no place in a [`Tree`].
#[derive(Debug, thiserror::Error)]
pub enum TreeError {
    /// Its links form a loop.
    #[error("{0} leads through too many symbolic links")]
    Loop(String),
    /// It leads through a file.
    #[error("a file is in the way of {0}")]
    InsideFile(String),
}

/// A root that is being put together.
#[derive(Clone)]
pub struct Tree(pub Branch);

impl Default for Tree {
    fn default() -> Tree {
        Tree(Branch::directory())
    }
}

fn names(path: &str) -> impl DoubleEndedIterator<Item = &str> {
    path.split('/').filter(|name| !["", "."].contains(name))
}

impl Tree {
    /// What has this very path, with no link followed.
    pub fn get(&self, path: &str) -> Option<&Branch> {
        names(path).try_fold(&self.0, |directory, name| directory.children.get(name))
    }

    /// The same, to be changed.
    pub fn get_mut(&mut self, path: &str) -> Option<&mut Branch> {
        names(path).try_fold(&mut self.0, |directory, name| directory.children.get_mut(name))
    }

    /// Where a path leads, through every link. Nothing need be there.
    pub fn resolve(&mut self, path: &str) -> Result<String, TreeError> {
        self.resolve_with(path, &mut |_| None)
    }

    /// The same, but `supply` may give each thing on the way that the tree lacks.
    pub fn resolve_with(
        &mut self,
        path: &str,
        supply: &mut dyn FnMut(&str) -> Option<Branch>,
    ) -> Result<String, TreeError> {
        let (mut reached, mut links) = (String::new(), 0);
        let mut ahead = Vec::from_iter(names(path).rev().map(String::from));
        while let Some(name) = ahead.pop() {
            if name == ".." {
                reached.truncate(reached.rfind('/').unwrap_or(0));
                continue;
            }
            let next = format!("{reached}/{name}");
            if let Some(Branch { entry, children, .. }) = self.get_mut(&reached)
                && entry.is_directory()
                && !entry.is_read_only
                && !children.contains_key(&name)
            {
                children.extend(supply(&next).map(|branch| (name, branch)));
            }
            let Some(link) = self.get(&next).filter(|it| it.entry.is_link()) else {
                reached = next;
                continue;
            };
            links += 1;
            if links > LINKS_MAX {
                return Err(TreeError::Loop(path.into()));
            }
            if link.contents.starts_with(b"/") {
                reached.clear();
            }
            ahead.extend(names(&from_bytes(link.contents)).rev().map(String::from));
        }
        Ok(if reached.is_empty() { "/".into() } else { reached })
    }

    /// The directory to which a path leads, which is made if need be.
    pub fn directory(&mut self, path: &str) -> Result<&mut Branch, TreeError> {
        names(&self.resolve(path)?).try_fold(&mut self.0, |directory, name| {
            let next = directory.children.entry(name.into()).or_insert_with(Branch::directory);
            next.entry.is_directory().then_some(next).ok_or(TreeError::InsideFile(path.into()))
        })
    }

    /// Puts something in place of what has its name. Two directories are merged.
    pub fn put(&mut self, path: &str, branch: Branch) -> Result<(), TreeError> {
        let (directory, name) = path.rsplit_once('/').unwrap_or(("", path));
        let place = match name {
            "" | "." | ".." if branch.entry.is_directory() => self.directory(path)?,
            "" | "." | ".." => return Err(TreeError::InsideFile(path.into())),
            _ => self.directory(directory)?.children.entry(name.into()).or_default(),
        };
        merge(place, branch);
        Ok(())
    }
}

fn merge(below: &mut Branch, above: Branch) {
    if !(below.entry.is_directory() && above.entry.is_directory()) {
        return *below = above;
    }
    below.entry = above.entry;
    for (name, child) in above.children {
        merge(below.children.entry(name).or_default(), child);
    }
}
