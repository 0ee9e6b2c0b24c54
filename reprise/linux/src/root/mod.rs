//! Roots: the installed files that lie beneath a machine's disk.
//!
//! A [`Tree`] is a root that is being put together. A [`Table`] holds a build's finished roots, and
//! is read in place, so that a run pays only for the files that it uses.

mod table;
mod tree;

pub use table::Table;
pub use tree::{Branch, Tree, TreeError};

/// How many symbolic links one path may lead through, as on Linux.
pub(crate) const LINKS_MAX: u32 = 40;

/// The number of a file, directory or symbolic link among all the roots of a build. The names of
/// one file have one number.
pub type EntryId = u32;

/// What a root records about a file, directory or symbolic link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Entry {
    /// Its type and permissions, as in `st_mode`.
    pub mode: u32,
    /// By the wall clock, in nanoseconds.
    pub modified: u64,
    /// Whether no program can change or remove it.
    pub is_read_only: bool,
}

impl Entry {
    /// Whether it is a directory.
    pub fn is_directory(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFDIR
    }

    /// Whether it is a symbolic link.
    pub fn is_link(&self) -> bool {
        self.mode & libc::S_IFMT == libc::S_IFLNK
    }
}

/// The roots of a build.
pub trait Roots: Send + Sync {
    /// What is recorded about an entry.
    fn entry(&self, id: EntryId) -> Entry;

    /// A file's bytes, or a link's target.
    fn contents(&self, id: EntryId) -> &'static [u8];

    /// What has this name in a directory.
    fn child(&self, directory: EntryId, name: &str) -> Option<EntryId>;

    /// All that is in a directory.
    fn children(&self, directory: EntryId) -> Vec<(String, EntryId)>;

    /// How many names a file has in its root.
    fn links(&self, id: EntryId) -> u32;

    /// The files anywhere below a directory that have several names, each with its path from there.
    fn linked_files(&self, directory: EntryId) -> Vec<(String, EntryId)>;

    /// Whether the directory from which this one was gathered had that name too.
    fn leaves_out(&self, _directory: EntryId, _name: &str) -> bool {
        false
    }
}

/// What stands for a name that a directory leaves out. A build does not disclose the name itself.
fn name_hash(name: &str) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes()).to_le_bytes()
}
