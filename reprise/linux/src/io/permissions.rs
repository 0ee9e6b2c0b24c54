//! Permissions. Every process runs as one user without privileges, who owns all files, so only the
//! owner's bits count.

use crate::errno::{EACCES, EPERM, Result};
use crate::kernel::{Answer, Kernel, USER_ID, fail};
use libc::{W_OK, X_OK};
use reprise_host::Metadata;

/// `wanted` is made of `R_OK`, `W_OK` and `X_OK`.
pub(super) fn permit(mode: u32, wanted: i32) -> Result<()> {
    if wanted as u32 & !(mode >> 6) & 7 == 0 { Ok(()) } else { Err(EACCES) }
}

impl Kernel {
    /// A file that does not exist is left for the call itself to refuse.
    pub(super) fn check_permission(&self, file: Option<Metadata>, wanted: i32) -> Result<()> {
        file.map_or(Ok(()), |file| permit(self.status_on_disk(file).mode, wanted))
    }

    /// Whether the directories on the way from `start` to an absolute path may be searched.
    pub(super) fn check_search(&self, start: &str, path: &str) -> Result<()> {
        let directories = path.match_indices('/').map(|(end, _)| &path[..end]);
        let is_above_start =
            |it: &&str| start.strip_prefix(it).is_some_and(|it| it.starts_with('/'));
        directories.filter(|it| !is_above_start(it)).try_for_each(|directory| {
            let found = self.io.tree.peek(directory).filter(|it| it.is_directory);
            self.check_permission(found, X_OK)
        })
    }

    /// Whether the directory that holds a path lets that name be made or removed.
    pub(super) fn check_naming(&self, path: &str) -> Result<()> {
        let parent = path.rsplit_once('/').and_then(|(parent, _)| self.io.tree.peek(parent));
        self.check_permission(parent.filter(|it| it.is_directory), W_OK)
    }

    /// The same, but only if the name is taken or free as the call needs. Otherwise that is the error.
    pub(super) fn check_naming_if(&self, path: &str, exists: bool) -> Result<()> {
        if self.io.tree.peek(path).is_some() == exists { self.check_naming(path) } else { Ok(()) }
    }

    pub fn access(&mut self, directory: i32, pointer: u64, wanted: i32, flags: i32) -> Answer {
        permit(self.status(directory, pointer, flags)?.mode, wanted)?;
        Ok(0)
    }

    /// `owners` are a user and a group. Minus one leaves either as it is.
    pub fn chown(&mut self, directory: i32, pointer: u64, owners: [u64; 2], flags: i32) -> Answer {
        self.status(directory, pointer, flags)?;
        let is_same = |id: &u64| [u32::MAX, USER_ID as u32].contains(&(*id as u32));
        if owners.iter().all(is_same) { Ok(0) } else { fail(EPERM) }
    }
}
