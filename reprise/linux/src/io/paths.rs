//! Calls that take paths. There are no symbolic links, so a path is resolved as text.

use super::Kind;
use super::files::OpenFile;
use super::synthetic::Synthetic;
use super::tmpfs::require_one_file_system;
use crate::errno::*;
use crate::kernel::{Answer, Kernel, Stop, fail};
use crate::memory::raw_bytes;
use libc::{AT_FDCWD, O_ACCMODE, O_CREAT, O_DIRECTORY, O_EXCL, O_RDONLY, O_TMPFILE, O_TRUNC};
use reprise_host::{File, Metadata, PathError};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const NAME_BYTES_MAX: usize = 255;

pub(super) struct OpenDirectory {
    pub path: String,
    /// A directory that only the image has is not on the disk.
    pub handle: Option<Arc<dyn File>>,
    /// Each entry's name and inode and whether it is a directory, as of the first reading.
    pub entries: Option<Vec<(String, u64, bool)>>,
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
    /// Reads a path from the program, and resolves it from a directory's descriptor.
    pub fn path_at(&self, directory: i32, pointer: u64) -> Result<String> {
        let path = self.memory().string(pointer)?;
        if path
            .split('/')
            .any(|name| name.len() > NAME_BYTES_MAX && raw_bytes(name).len() > NAME_BYTES_MAX)
        {
            return Err(ENAMETOOLONG);
        }
        let start = match path.as_str() {
            "" => return Err(ENOENT),
            _ if path.starts_with('/') || directory == AT_FDCWD => &self.process().directory,
            _ => self.directory_of(directory)?,
        };
        // What the text drops must be a directory all the same.
        let is_directory =
            |path| self.status_of_path(&join(start, path)).map(|it| it.is_directory());
        for (end, _) in path.match_indices("/..") {
            if matches!(path.as_bytes().get(end + 3), None | Some(b'/'))
                && end > 0
                && !is_directory(&path[..end])?
            {
                return Err(ENOTDIR);
            }
        }
        if (path.ends_with('/') || path.ends_with("/.")) && is_directory(&path) == Ok(false) {
            return Err(ENOTDIR);
        }
        let joined = join(start, &path);
        self.check_search(if path.starts_with('/') { "" } else { start }, &joined)?;
        Ok(joined)
    }

    /// Whether a path, as the program wrote it, can name only a directory.
    fn ends_with_slash(&self, pointer: u64) -> Result<bool> {
        self.memory().string(pointer).map(|it| it.ends_with('/') || it.ends_with("/."))
    }

    fn directory_of(&self, descriptor: i32) -> Result<&str> {
        match &self.io.objects[self.object_of(descriptor)?].kind {
            Kind::Directory(directory) => Ok(&directory.path),
            _ => Err(ENOTDIR),
        }
    }

    /// The same, for a path that is to be changed.
    fn path_on_disk(&self, (directory, pointer): (i32, u64)) -> Result<String> {
        let path = self.path_at(directory, pointer)?;
        if self.image.file(&path).is_some() { Err(EROFS) } else { Ok(path) }
    }

    pub fn open(&mut self, directory: i32, pointer: u64, flags: i32, mode: u32) -> Answer {
        let is_path = flags & libc::O_PATH != 0;
        let flags =
            if is_path { flags & (libc::O_PATH | O_DIRECTORY | libc::O_CLOEXEC) } else { flags };
        if flags & O_CREAT != 0 && self.ends_with_slash(pointer)? {
            return fail(EISDIR);
        }
        let (path, writes) = (self.path_at(directory, pointer)?, flags & O_ACCMODE != O_RDONLY);
        let is_exclusive = flags & (O_CREAT | O_EXCL) == O_CREAT | O_EXCL;
        if flags & O_TMPFILE == O_TMPFILE {
            return Err(Stop::Refused(EOPNOTSUPP));
        }
        let synthetic = match self.synthetic(&path) {
            Some(Synthetic::Directory) => Some(()),
            Some(_) if is_exclusive => return fail(EEXIST),
            Some(_) if flags & O_DIRECTORY != 0 => return fail(ENOTDIR),
            Some(Synthetic::Device(kind)) => return self.open_object(kind, flags),
            Some(Synthetic::File(_)) if writes || flags & O_TRUNC != 0 => return fail(EROFS),
            Some(Synthetic::File(file)) => return self.open_object(Kind::ReadOnly(file), flags),
            None => None,
        };
        let handle = match self.io.tree.open(&path) {
            Ok(_) if is_exclusive => return fail(EEXIST),
            Ok(handle) if is_path => Some(handle),
            Ok(handle) => {
                self.check_opening(handle.metadata().ok_or(EIO)?, flags)?;
                Some(handle)
            }
            Err(_) if synthetic.is_some() => None,
            Err(PathError::NotFound) if flags & O_CREAT != 0 => {
                self.check_naming(&path)?;
                let handle = self.io.tree.create(&path).map_err(errno)?;
                self.record_creation(handle.metadata(), mode & 0o7777);
                Some(handle)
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

    fn check_opening(&self, file: Metadata, flags: i32) -> Result<()> {
        let reads = if flags & O_ACCMODE == libc::O_WRONLY { 0 } else { libc::R_OK };
        let writes = if flags & (O_ACCMODE | O_TRUNC) == O_RDONLY { 0 } else { libc::W_OK };
        if file.is_directory && writes != 0 {
            return Err(EISDIR);
        }
        self.check_permission(Some(file), reads | writes)?;
        let is_socket = self.status_on_disk(file).mode & libc::S_IFMT == libc::S_IFSOCK;
        if is_socket { Err(ENXIO) } else { Ok(()) }
    }

    /// A file without a name stands in for one in memory.
    pub fn memfd_create(&mut self, flags: u32) -> Answer {
        let path = format!("/.memfd-{}-{}", self.process().pid, self.clock.wall());
        let handle = self.io.tree.create(&path).map_err(errno)?;
        self.io.tree.remove_file(&path).map_err(errno)?;
        let inode = handle.metadata().ok_or(EIO)?.inode;
        let closes = if flags & libc::MFD_CLOEXEC != 0 { libc::O_CLOEXEC } else { 0 };
        let failures = self.sync_failures(inode);
        self.open_object(
            Kind::File(OpenFile { handle, inode, offset: 0, path, failures }),
            libc::O_RDWR | closes,
        )
    }

    pub fn truncate(&mut self, pointer: u64, size: u64) -> Answer {
        let file = self.io.tree.open(&self.path_on_disk((AT_FDCWD, pointer))?).map_err(errno)?;
        self.check_permission(file.metadata().filter(|it| !it.is_directory), libc::W_OK)?;
        self.resize(&*file, super::files::supported_size(size)?)?;
        Ok(0)
    }

    pub fn mkdir(&mut self, directory: i32, pointer: u64, mode: u32) -> Answer {
        let path = self.path_on_disk((directory, pointer))?;
        self.check_naming_if(&path, false)?;
        self.io.tree.make_directory(&path).map_err(errno)?;
        self.record_creation(self.io.tree.stat(&path).ok(), mode & 0o1777);
        Ok(0)
    }

    pub fn unlink(&mut self, directory: i32, pointer: u64, flags: i32) -> Answer {
        let path = self.path_on_disk((directory, pointer))?;
        if flags != 0 && self.memory().string(pointer)?.rsplit('/').next() == Some(".") {
            return fail(EINVAL);
        }
        self.check_naming_if(&path, true)?;
        match flags & libc::AT_REMOVEDIR {
            0 => self.io.tree.remove_file(&path).map_err(errno)?,
            _ => self.io.tree.remove_directory(&path).map_err(errno)?,
        }
        Ok(0)
    }

    pub fn rename(&mut self, from: (i32, u64), to: (i32, u64), flags: u32) -> Answer {
        let needs_directory = self.ends_with_slash(to.1)?;
        let (from, to) = (self.path_on_disk(from)?, self.path_on_disk(to)?);
        require_one_file_system(&from, &to)?;
        if let Some(moved) = self.io.tree.peek(&from) {
            if needs_directory && !moved.is_directory {
                return fail(ENOTDIR);
            }
            self.check_naming(&from).and(self.check_naming(&to))?;
        }
        if flags & !libc::RENAME_NOREPLACE != 0 {
            return Err(Stop::Refused(EINVAL));
        }
        if flags != 0 && found(self.io.tree.stat(&to))?.is_some() {
            return fail(EEXIST);
        }
        self.io.tree.rename(&from, &to).map_err(errno)?;
        // Open directories and working directories are known by their paths, so those follow.
        let open = self.io.objects.iter_mut().filter_map(|(_, object)| match &mut object.kind {
            Kind::Directory(OpenDirectory { path, .. }) | Kind::File(OpenFile { path, .. }) => {
                Some(path)
            }
            _ => None,
        });
        for path in open.chain(self.processes.iter_mut().map(|(_, it)| &mut it.directory)) {
            if path.strip_prefix(&from).is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
            {
                path.replace_range(..from.len(), &to);
            }
        }
        Ok(0)
    }

    pub fn link(&mut self, from: (i32, u64), to: (i32, u64)) -> Answer {
        let needs_directory = self.ends_with_slash(to.1)?;
        let (from, to) = (self.path_on_disk(from)?, self.path_on_disk(to)?);
        if needs_directory && self.io.tree.peek(&to).is_none() {
            return fail(ENOENT);
        }
        self.check_naming_if(&to, false)?;
        require_one_file_system(&from, &to)?;
        match self.io.tree.link(&from, &to) {
            Err(PathError::IsDirectory) => fail(EPERM),
            result => result.map(|()| 0).map_err(|error| errno(error).into()),
        }
    }

    pub fn readlink(&mut self, directory: i32, pointer: u64, out: u64, room: u64) -> Answer {
        let path = self.path_at(directory, pointer)?;
        let descriptor = path.strip_prefix("/proc/self/fd/").and_then(|it| it.parse().ok());
        let target = match descriptor.map(|it| self.object_of(it)) {
            Some(id) => match &self.io.objects[id.or(Err(ENOENT))?].kind {
                Kind::Directory(OpenDirectory { path, .. }) | Kind::File(OpenFile { path, .. }) => {
                    path
                }
                _ => "anon_inode:[simulated]",
            },
            None if path == "/proc/self/exe" => &self.process().program,
            None => return self.access(directory, pointer, 0, 0).and(fail(EINVAL)),
        };
        let target = raw_bytes(target);
        let target = &target[..target.len().min(room as usize)];
        self.memory().write_bytes(out, target)?;
        Ok(target.len() as u64)
    }

    /// A null path means the directory's descriptor itself.
    pub fn chdir(&mut self, directory: i32, pointer: u64) -> Answer {
        let path = if pointer == 0 {
            self.directory_of(directory)?.into()
        } else {
            self.path_at(directory, pointer)?
        };
        if !self.status_of_path(&path)?.is_directory() {
            return fail(ENOTDIR);
        }
        self.check_permission(self.io.tree.peek(&path), libc::X_OK)?;
        self.process_mut().directory = path;
        Ok(0)
    }

    pub fn getcwd(&mut self, out: u64, room: u64) -> Answer {
        let path = [raw_bytes(&self.process().directory), vec![0]].concat();
        if path.len() as u64 > room {
            return fail(ERANGE);
        }
        self.memory().write_bytes(out, &path)?;
        Ok(path.len() as u64)
    }

    fn list(&self, path: &str) -> Result<Vec<(String, u64, bool)>> {
        let on_disk = found(self.io.tree.list(path))?.unwrap_or_default();
        let mut entries: Vec<_> =
            on_disk.into_iter().map(|(name, it)| (name, it.inode + 1, it.is_directory)).collect();
        let others = self.image.list(path).chain([(".", true), ("..", true)]);
        entries.extend(others.map(|(name, is_directory)| (name.into(), 1, is_directory)));
        entries.extend(self.synthetic_entries(path).into_iter().map(|name| (name, 1, false)));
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
        for (name, inode, is_directory) in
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
            records.push(if *is_directory { libc::DT_DIR } else { libc::DT_REG });
            records.extend(name);
            records.resize(start + length, 0);
        }
        self.memory().write_bytes(out, &records)?;
        Ok(records.len() as u64)
    }
}
