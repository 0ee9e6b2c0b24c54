//! Resolving paths, and symbolic links.

use super::files::OpenFile;
use super::overlay::Place;
use super::paths::{OpenDirectory, REMOVED, errno};
use super::synthetic::{DEVICE_LINKS, ReadOnlyFile};
use super::{Kind, ObjectId};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, ProcEntry, fail};
use crate::memory::{from_bytes, raw_bytes};
use crate::root::LINKS_MAX;
use libc::{AT_FDCWD, S_IFLNK, S_IFMT};

const NAME_BYTES_MAX: usize = 255;

/// What a call does if the last name in its path is that of a symbolic link.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Last {
    Follow,
    Keep,
}

impl Kernel {
    /// Reads a path from the program, and resolves it from a directory's descriptor.
    pub fn path_at(&self, directory: i32, pointer: u64, last: Last) -> Result<String> {
        let path = self.memory().string(pointer)?;
        let start = match path.is_empty() || path.starts_with('/') || directory == AT_FDCWD {
            true => &self.process().directory,
            false => self.directory_of(directory)?,
        };
        self.resolve(start, &path, last)
    }

    /// The absolute path, free of links, that `path` names from a directory. Nothing need be there.
    pub fn resolve(&self, start: &str, path: &str, last: Last) -> Result<String> {
        if path.is_empty() {
            return Err(ENOENT);
        }
        let start = self.place(if path.starts_with('/') { "" } else { start });
        let reached = self.walk(start, path, last, &mut 0)?.path;
        Ok(if reached.is_empty() { "/".into() } else { reached })
    }

    fn walk(&self, mut at: Place, path: &str, last: Last, links: &mut u32) -> Result<Place> {
        let mut names = path.split('/').filter(|name| !name.is_empty()).peekable();
        while let Some(name) = names.next() {
            if name.len() > NAME_BYTES_MAX && raw_bytes(name).len() > NAME_BYTES_MAX {
                return Err(ENAMETOOLONG);
            } else if at.is_directory() == Some(false) {
                return Err(ENOTDIR);
            }
            self.check_permission(at.disk, libc::X_OK)?;
            let next = match name {
                "." => continue,
                ".." if at.is_directory().is_some()
                    || self.status_of_path(&at.path)?.is_directory() =>
                {
                    self.place(at.path.rsplit_once('/').unwrap_or_default().0)
                }
                ".." => return Err(ENOTDIR),
                _ => self.place_in(&at, name),
            };
            if next.is_directory().is_none()
                && at.beneath.is_some_and(|(id, _)| self.image.roots.leaves_out(id, name))
            {
                let whole = names.clone().fold(next.path.clone(), |path, it| path + "/" + it);
                self.io.left_out.set(Some(whole));
            }
            let follows = last == Last::Follow || names.peek().is_some();
            let Some(target) = follows.then(|| self.link_at(&next)).flatten() else {
                at = next;
                continue;
            };
            *links += 1;
            if *links > LINKS_MAX {
                return Err(ELOOP);
            }
            let start = if target.starts_with('/') { self.place("") } else { at };
            at = self.walk(start, &target, Last::Follow, links)?;
        }
        if path.ends_with('/') && at.is_directory() == Some(false) { Err(ENOTDIR) } else { Ok(at) }
    }

    /// The target, if a symbolic link is there.
    pub(super) fn link_at(&self, place: &Place) -> Option<String> {
        match (place.beneath, place.disk) {
            (Some((id, entry)), _) => {
                entry.is_link().then(|| from_bytes(self.image.roots.contents(id)))
            }
            (None, Some(file)) => (file.attributes.mode? & S_IFMT == S_IFLNK)
                .then(|| from_bytes(&self.io.tree.peek_contents(&place.path))),
            (None, None) if let Some(device) = place.path.strip_prefix("/dev/") => {
                let (_, number) = DEVICE_LINKS.into_iter().find(|&(name, _)| name == device)?;
                Some(format!("/proc/self/fd{number}"))
            }
            (None, None) => match self.proc_entry(&place.path)? {
                ProcEntry::Link(target) => Some(target),
                ProcEntry::Object(id) => self.path_of_object(id).map(String::from),
                _ => None,
            },
        }
    }

    /// The open object that a path in `/proc` stands for.
    pub(super) fn object_at(&self, path: &str) -> Option<ObjectId> {
        if let ProcEntry::Object(id) = self.proc_entry(path)? { Some(id) } else { None }
    }

    fn path_of_object(&self, id: ObjectId) -> Option<&str> {
        match &self.io.objects[id].kind {
            Kind::File(file) if self.io.tree.peek(&file.path)?.inode != file.inode => None,
            Kind::Directory(OpenDirectory { path, .. })
            | Kind::File(OpenFile { path, .. })
            | Kind::ReadOnly(ReadOnlyFile { path, .. }) => Some(path),
            _ => None,
        }
    }

    pub fn readlink(&mut self, directory: i32, pointer: u64, out: u64, room: u64) -> Answer {
        let path =
            self.path_at(directory, pointer, self.last_unless_slash(pointer, Last::Keep)?)?;
        let target = match (self.link_at(&self.place(&path)), self.object_at(&path)) {
            (Some(target), _) => target.replace(REMOVED, " (deleted)"),
            (None, Some(id)) => match &self.io.objects[id].kind {
                Kind::File(file) => format!("{} (deleted)", file.path),
                _ => "anon_inode:[simulated]".into(),
            },
            (None, None) => return fail(self.status_of_path(&path).err().unwrap_or(EINVAL)),
        };
        let target = raw_bytes(&target);
        let target = &target[..target.len().min(room as usize)];
        self.memory().write_bytes(out, target)?;
        Ok(target.len() as u64)
    }

    /// As on ext4, the target is saved together with the name.
    pub fn symlink(&mut self, target: u64, directory: i32, pointer: u64) -> Answer {
        let target = raw_bytes(&self.memory().string(target)?);
        let path = self.path_at(directory, pointer, Last::Keep)?;
        self.prepare_to_add(&path)?;
        if target.is_empty() || self.ends_with_slash(pointer)? && self.io.tree.peek(&path).is_none()
        {
            return fail(ENOENT);
        }
        let inode = self.io.tree.create(&path).map_err(errno)?.metadata().ok_or(EIO)?.inode;
        self.io.tree.install_contents(inode, &target);
        self.io.tree.change_attributes(inode, &|it| it.mode = Some(S_IFLNK | 0o777));
        self.touch(inode);
        self.touch_parent(&path);
        Ok(0)
    }

    /// Whether a path, as the program wrote it, can name only a directory.
    pub(super) fn ends_with_slash(&self, pointer: u64) -> Result<bool> {
        self.memory().string(pointer).map(|it| it.ends_with('/') || it.ends_with("/."))
    }

    /// A call that only looks follows a link whose name has a slash after it.
    pub(super) fn last_unless_slash(&self, pointer: u64, last: Last) -> Result<Last> {
        Ok(if last == Last::Keep && self.ends_with_slash(pointer)? { Last::Follow } else { last })
    }

    pub(super) fn directory_of(&self, descriptor: i32) -> Result<&str> {
        match &self.io.objects[self.object_of(descriptor)?].kind {
            Kind::Directory(directory) => Ok(&directory.path),
            _ => Err(ENOTDIR),
        }
    }
}
