//! Calls that take paths.

use super::files::OpenFile;
use super::overlay::split;
use super::stat::{inode_number, number_in_root};
use super::synthetic::{ReadOnlyFile, Synthetic};
use super::{Kind, Last};
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Stop, fail, is_missing_from_proc};
use crate::memory::raw_bytes;
use libc::{AT_FDCWD, O_ACCMODE, O_CREAT, O_DIRECTORY, O_EXCL, O_RDONLY, O_TMPFILE, O_TRUNC};
use libc::{O_CLOEXEC, O_NOFOLLOW, O_PATH};
use reprise_host::{File, PathError};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Ends the path of a directory that has been removed, so that nothing else can have that path.
pub(super) const REMOVED: char = '\0';

pub(super) struct OpenDirectory {
    pub path: String,
    /// A directory such as `/proc` is not on the disk.
    pub handle: Option<Arc<dyn File>>,
    /// Each entry's name, inode and mode, as of the first reading.
    pub entries: Option<Vec<(String, u64, u32)>>,
    pub position: u64,
}

pub(super) fn errno(error: PathError) -> Errno {
    match error {
        PathError::NotFound => ENOENT,
        PathError::Exists => EEXIST,
        PathError::NotDirectory => ENOTDIR,
        PathError::IsDirectory => EISDIR,
        PathError::NotEmpty => ENOTEMPTY,
        PathError::Invalid => EINVAL,
        PathError::Disk(error) => super::files::errno(error),
    }
}

/// What a look-up found. A disk that fails must not pass for one that lacks the name.
pub(super) fn found<T>(result: std::result::Result<T, PathError>) -> Result<Option<T>> {
    match result {
        Err(error @ PathError::Disk(_)) => Err(errno(error)),
        result => Ok(result.ok()),
    }
}

/// The absolute path that `path` names from a directory.
pub(super) fn join(directory: &str, path: &str) -> String {
    let start = if path.starts_with('/') { "" } else { directory };
    let mut joined = String::new();
    for name in start.split('/').chain(path.split('/')) {
        match name {
            "" | "." => {}
            ".." => joined.truncate(joined.rfind('/').unwrap_or(0)),
            _ => joined.extend(["/", name]),
        }
    }
    if joined.is_empty() { "/".into() } else { joined }
}

impl Kernel {
    /// The path of a name that is to be made, changed or removed.
    fn name_at(&self, (directory, pointer): (i32, u64)) -> Result<String> {
        self.path_at(directory, pointer, Last::Keep)
    }

    /// Fails unless something has this path.
    fn require(&self, path: &str) -> Result<()> {
        if self.place(path).is_directory().is_some() {
            Ok(())
        } else {
            self.status_of_path(path).map(drop)
        }
    }

    pub fn open(&mut self, directory: i32, pointer: u64, flags: i32, mode: u32) -> Answer {
        let is_path = flags & O_PATH != 0;
        let flags =
            if is_path { flags & (O_PATH | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC) } else { flags };
        if flags & O_CREAT != 0 && self.ends_with_slash(pointer)? {
            return fail(EISDIR);
        }
        let writes = flags & O_ACCMODE != O_RDONLY;
        let is_exclusive = flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL;
        let last = if is_exclusive || flags & O_NOFOLLOW != 0 { Last::Keep } else { Last::Follow };
        let path = self.path_at(directory, pointer, self.last_unless_slash(pointer, last)?)?;
        if flags & O_TMPFILE == O_TMPFILE {
            return Err(Stop::Refused(EOPNOTSUPP));
        }
        if is_exclusive && self.link_at(&self.place(&path)).is_some() {
            return fail(EEXIST);
        }
        if let Some(id) = self.object_at(&path) {
            return match &self.io.objects[id].kind {
                Kind::Directory(_) => self.add_descriptor(id, 0, flags & O_CLOEXEC != 0),
                _ if flags & O_DIRECTORY != 0 => fail(ENOTDIR),
                Kind::File(it) => {
                    let file = OpenFile { offset: 0, ..it.clone() };
                    if flags & O_TRUNC != 0 {
                        self.resize(&*file.handle, 0)?;
                    }
                    self.open_object(Kind::File(file), flags)
                }
                _ => self.add_descriptor(id, 0, flags & O_CLOEXEC != 0),
            };
        }
        let found = self.synthetic(&path);
        let changes = writes || flags & O_TRUNC != 0;
        if changes && !matches!(found, Some(Synthetic::Device(_))) {
            self.io.mounts.require_writable(&path)?;
        }
        let synthetic = match found {
            Some(Synthetic::Directory) => {
                // One that may yet get new names needs a handle through which to sync them.
                let beneath = self.place(&path).beneath;
                if beneath.is_some_and(|(_, it)| self.permit(it.mode, libc::W_OK).is_ok()) {
                    self.adopt(&path);
                }
                Some(())
            }
            Some(_) if is_exclusive => return fail(EEXIST),
            Some(_) if flags & O_DIRECTORY != 0 => return fail(ENOTDIR),
            Some(Synthetic::Device(kind)) => return self.open_object(kind, flags),
            // Another machine may write to a shared file while this one has it open.
            Some(Synthetic::File(file)) if changes || self.is_shared_data(&file) => {
                file.entry.ok_or(EROFS)?;
                self.take_contents(&path)?;
                None
            }
            Some(Synthetic::File(file)) => {
                if !is_path {
                    self.check_opening(self.status_of_read_only(&file).mode, flags)?;
                }
                return self.open_object(Kind::ReadOnly(self.with_code(file)?), flags);
            }
            None => None,
        };
        let handle = match self.io.tree.open(&path) {
            Ok(_) if is_exclusive => return fail(EEXIST),
            Ok(handle) if is_path => Some(handle),
            Ok(handle) => {
                self.check_opening(self.status_on_disk(handle.metadata().ok_or(EIO)?).mode, flags)?;
                Some(handle)
            }
            Err(_) if synthetic.is_some() && self.io.tree.peek(&path).is_none() => None,
            Err(PathError::NotFound) if flags & O_CREAT != 0 => {
                self.prepare_to_add(&path)?;
                let handle = self.io.tree.create(&path).map_err(errno)?;
                self.record_creation(&path, handle.metadata(), mode & 0o7777);
                Some(handle)
            }
            Err(PathError::NotFound) if is_missing_from_proc(&path) => {
                return Err(Stop::Refused(ENOENT));
            }
            Err(error) => return fail(errno(error)),
        };
        let file = handle.as_ref().and_then(|it| it.metadata()).filter(|it| !it.is_directory);
        let kind = match (handle, file) {
            (_, Some(_)) if flags & O_DIRECTORY != 0 => return fail(ENOTDIR),
            (Some(handle), Some(metadata)) => {
                if flags & O_TRUNC != 0 {
                    self.resize(&*handle, 0)?;
                }
                let (inode, failures) = (metadata.inode, self.sync_failures(metadata.inode));
                Kind::File(OpenFile { handle, inode, offset: 0, path, failures })
            }
            _ if writes || flags & O_CREAT != 0 => return fail(EISDIR),
            (handle, _) => {
                Kind::Directory(OpenDirectory { path, handle, entries: None, position: 0 })
            }
        };
        self.open_object(kind, flags)
    }

    /// Programs and libraries are left in their root, since only there can they be run.
    fn is_shared_data(&self, file: &ReadOnlyFile) -> bool {
        self.io.mounts.is_shared(&file.path) && *file.part(0, 4) != object::elf::ELFMAG
    }

    fn check_opening(&self, mode: u32, flags: i32) -> Result<()> {
        let reads = if flags & O_ACCMODE == libc::O_WRONLY { 0 } else { libc::R_OK };
        let writes = if flags & (O_ACCMODE | O_TRUNC) == O_RDONLY { 0 } else { libc::W_OK };
        match mode & libc::S_IFMT {
            libc::S_IFDIR if writes != 0 => Err(EISDIR),
            libc::S_IFLNK if flags & O_DIRECTORY != 0 => Err(ENOTDIR),
            libc::S_IFLNK => Err(ELOOP),
            libc::S_IFSOCK => self.permit(mode, reads | writes).and(Err(ENXIO)),
            _ => self.permit(mode, reads | writes),
        }
    }

    pub fn memfd_create(&mut self, name: u64, flags: u32) -> Answer {
        let path = format!("/memfd:{}", self.memory().string(name)?);
        let handle = self.io.volatile.files.unnamed_file();
        let inode = handle.metadata().ok_or(EIO)?.inode;
        let closes = if flags & libc::MFD_CLOEXEC != 0 { O_CLOEXEC } else { 0 };
        let failures = self.sync_failures(inode);
        self.open_object(
            Kind::File(OpenFile { handle, inode, offset: 0, path, failures }),
            libc::O_RDWR | closes,
        )
    }

    pub fn truncate(&mut self, pointer: u64, size: u64) -> Answer {
        let path = self.path_at(AT_FDCWD, pointer, Last::Follow)?;
        self.io.mounts.require_writable(&path)?;
        self.take_contents(&path)?;
        let file = self.io.tree.open(&path).map_err(errno)?;
        self.check_permission(file.metadata().filter(|it| !it.is_directory), libc::W_OK)?;
        self.resize(&*file, super::files::supported_size(size)?)?;
        Ok(0)
    }

    pub fn mkdir(&mut self, directory: i32, pointer: u64, mode: u32) -> Answer {
        let path = self.name_at((directory, pointer))?;
        self.prepare_to_add(&path)?;
        self.io.tree.make_directory(&path).map_err(errno)?;
        self.record_creation(&path, self.io.tree.stat(&path).ok(), mode & 0o1777);
        Ok(0)
    }

    pub fn unlink(&mut self, directory: i32, pointer: u64, flags: i32) -> Answer {
        let path = self.name_at((directory, pointer))?;
        if flags != 0 && self.memory().string(pointer)?.rsplit('/').next() == Some(".") {
            return fail(EINVAL);
        }
        self.prepare_to_remove(&path)?;
        self.check_naming_if(&path, true)?;
        match flags & libc::AT_REMOVEDIR {
            0 => self.io.tree.remove_file(&path).map_err(errno)?,
            _ => self.io.tree.remove_directory(&path).map_err(errno)?,
        }
        self.touch_parent(&path);
        if flags & libc::AT_REMOVEDIR != 0 {
            self.follow_move(&path, &format!("{path}{REMOVED}"));
        }
        Ok(0)
    }

    pub fn rename(&mut self, from: (i32, u64), to: (i32, u64), flags: u32) -> Answer {
        let needs_directory = self.ends_with_slash(to.1)?;
        let from = self.name_at(from)?;
        self.require(split(&from).0)?;
        let to = self.name_at(to)?;
        self.io.mounts.require_one_file_system(&from, &to)?;
        self.prepare_to_move(&from)?;
        self.prepare_to_remove(&to)?;
        if let Some(moved) = self.io.tree.peek(&from) {
            if needs_directory && !moved.is_directory {
                return fail(ENOTDIR);
            }
            self.check_naming(&from).and(self.check_naming(&to))?;
        }
        if flags & !libc::RENAME_NOREPLACE != 0 {
            return Err(Stop::Refused(EINVAL));
        }
        let [moved, replaced] = [&from, &to].map(|it| self.io.tree.peek(it));
        if moved.is_some() && flags != 0 && found(self.io.tree.stat(&to))?.is_some() {
            return fail(EEXIST);
        }
        if moved.is_some() && from.strip_prefix(&to).is_some_and(|rest| rest.starts_with('/')) {
            return fail(ENOTEMPTY);
        }
        self.io.tree.rename(&from, &to).map_err(errno)?;
        if moved != replaced {
            self.touch_parent(&from);
            self.touch_parent(&to);
            if replaced.is_some_and(|it| it.is_directory) {
                self.follow_move(&to, &format!("{to}{REMOVED}"));
            }
            self.follow_move(&from, &to);
        }
        Ok(0)
    }

    /// Open directories and working directories are known by their paths, so those follow.
    fn follow_move(&mut self, from: &str, to: &str) {
        let open = self.io.objects.iter_mut().filter_map(|(_, object)| match &mut object.kind {
            Kind::Directory(OpenDirectory { path, .. })
            | Kind::File(OpenFile { path, .. })
            | Kind::ReadOnly(ReadOnlyFile { path, .. }) => Some(path),
            _ => None,
        });
        for path in open.chain(self.processes.iter_mut().map(|(_, it)| &mut it.directory)) {
            if path.strip_prefix(from).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
            {
                path.replace_range(..from.len(), to);
            }
        }
    }

    pub fn link(&mut self, from: (i32, u64), to: (i32, u64), flags: i32) -> Answer {
        let needs_directory = self.ends_with_slash(to.1)?;
        let last = if flags & libc::AT_SYMLINK_FOLLOW != 0 { Last::Follow } else { Last::Keep };
        let from = self.path_at(from.0, from.1, last)?;
        self.require(&from)?;
        let to = self.name_at(to)?;
        if self.place(&to).is_directory().is_some() {
            return fail(EEXIST);
        }
        if needs_directory {
            return fail(ENOENT);
        }
        self.require(split(&to).0)?;
        self.prepare_to_add(&to)?;
        self.io.mounts.require_one_file_system(&from, &to)?;
        if self.io.mounts.contents_at(&from).is_some() {
            return fail(EXDEV);
        }
        self.take_contents(&from)?;
        match self.io.tree.link(&from, &to) {
            Err(PathError::IsDirectory) => fail(EPERM),
            Err(error) => fail(errno(error)),
            Ok(()) => {
                self.touch_parent(&to);
                Ok(0)
            }
        }
    }

    /// A null path means the directory's descriptor itself.
    pub fn chdir(&mut self, directory: i32, pointer: u64) -> Answer {
        let path = if pointer == 0 {
            self.directory_of(directory)?.into()
        } else {
            self.path_at(directory, pointer, Last::Follow)?
        };
        if !self.status_of_path(&path)?.is_directory() {
            return fail(ENOTDIR);
        }
        self.check_permission(self.io.tree.peek(&path), libc::X_OK)?;
        self.process_mut().directory = path;
        Ok(0)
    }

    pub fn getcwd(&mut self, out: u64, room: u64) -> Answer {
        if self.process().directory.ends_with(REMOVED) {
            return fail(ENOENT);
        }
        let path = [raw_bytes(&self.process().directory), vec![0]].concat();
        if path.len() as u64 > room {
            return fail(ERANGE);
        }
        self.memory().write_bytes(out, &path)?;
        Ok(path.len() as u64)
    }

    fn list(&self, path: &str) -> Result<Vec<(String, u64, u32)>> {
        let (place, roots) = (self.place(path), &self.image.roots);
        let mut entries = Vec::new();
        if place.disk.is_some() {
            for (name, it) in found(self.io.tree.list(path))?.unwrap_or_default() {
                entries.push((name, inode_number(it), self.status_on_disk(it).mode));
            }
        }
        for (name, id) in place.beneath.map(|(id, _)| roots.children(id)).unwrap_or_default() {
            entries.push((name, number_in_root(id), roots.entry(id).mode));
        }
        entries.extend([".", ".."].map(|name| (name.into(), 1, libc::S_IFDIR)));
        for name in self.synthetic_entries(path) {
            let mode = self.status_of_path(&join(path, &name))?.mode;
            entries.push((name, 1, mode));
        }
        entries.sort_by(|a, b| a.0.cmp(&b.0));
        entries.dedup_by(|a, b| a.0 == b.0);
        // ext4 lists names by a hash of them.
        if !path.starts_with("/proc") {
            let hash = |name: &str| xxh3_64_with_seed(name.as_bytes(), self.listing_seed);
            entries
                .sort_by_cached_key(|(name, ..)| (name != "." && name != "..").then(|| hash(name)));
        }
        Ok(entries)
    }

    pub fn getdents(&mut self, descriptor: i32, out: u64, room: u32) -> Answer {
        const HEADER_BYTES: usize = 19;
        let id = self.object_of(descriptor)?;
        let Kind::Directory(directory) = &self.io.objects[id].kind else { return fail(ENOTDIR) };
        let fresh = directory.entries.is_none().then(|| self.list(&directory.path)).transpose()?;
        let Kind::Directory(OpenDirectory { entries, position, .. }) = self.io.kind(id) else {
            return fail(ENOTDIR);
        };
        let mut records = Vec::new();
        for (name, inode, mode) in
            entries.get_or_insert(fresh.unwrap_or_default()).iter().skip(*position as usize)
        {
            let name = raw_bytes(name);
            let (start, length) =
                (records.len(), (HEADER_BYTES + name.len() + 1).next_multiple_of(8));
            if start + length > room as usize {
                if start == 0 {
                    return fail(EINVAL);
                }
                break;
            }
            *position += 1;
            records.extend(inode.to_le_bytes().into_iter().chain(position.to_le_bytes()));
            records.extend((length as u16).to_le_bytes());
            records.push((mode >> 12) as u8);
            records.extend(name);
            records.resize(start + length, 0);
        }
        self.memory().write_bytes(out, &records)?;
        Ok(records.len() as u64)
    }
}
