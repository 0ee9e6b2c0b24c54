//! Permissions. A process owns all files, whichever user it runs as, so only the owner's bits count.

use crate::errno::{EACCES, EPERM, Result};
use crate::kernel::{Answer, Kernel, UNCHANGED, fail};
use libc::W_OK;
use reprise_host::Metadata;

/// `wanted` is made of `R_OK`, `W_OK` and `X_OK`.
pub(super) fn permit(mode: u32, wanted: i32) -> Result<()> {
    if wanted as u32 & !(mode >> 6) & 7 == 0 { Ok(()) } else { Err(EACCES) }
}

impl Kernel {
    /// The superuser may do anything but run a file that nobody may run.
    pub(super) fn permit(&self, mode: u32, wanted: i32) -> Result<()> {
        match self.is_privileged() {
            false => permit(mode, wanted),
            true if mode & libc::S_IFMT == libc::S_IFDIR || mode & 0o111 != 0 => Ok(()),
            true => permit(0o600, wanted),
        }
    }

    /// A file that does not exist is left for the call itself to refuse.
    pub(super) fn check_permission(&self, file: Option<Metadata>, wanted: i32) -> Result<()> {
        file.map_or(Ok(()), |file| self.permit(self.status_on_disk(file).mode, wanted))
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
        self.permit(self.status(directory, pointer, flags)?.mode, wanted)?;
        Ok(0)
    }

    /// `owners` are a user and a group. Minus one leaves either as it is.
    pub fn chown(&mut self, directory: i32, pointer: u64, owners: [u64; 2], flags: i32) -> Answer {
        self.status(directory, pointer, flags)?;
        let own = [self.user().id, self.user().group];
        let is_same =
            owners.iter().zip(own).all(|(&id, own)| [UNCHANGED, own].contains(&(id as u32)));
        if is_same || self.is_privileged() { Ok(0) } else { fail(EPERM) }
    }
}
