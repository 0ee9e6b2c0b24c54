//! `stat` and its relatives.

use super::synthetic::{ReadOnlyFile, Synthetic};
use super::tmpfs::is_in_memory;
use super::{Kind, Last, ObjectId};
use crate::errno::{EROFS, Result};
use crate::kernel::{Answer, Kernel, MEMORY_BYTES, fail, timespec};
use crate::root::EntryId;
use libc::{S_IFCHR, S_IFDIR, S_IFIFO, S_IFMT, S_IFREG, S_IFSOCK};
use reprise_host::{Attributes, Metadata};
use xxhash_rust::xxh3::xxh3_64;

const BLOCK_BYTES: u64 = 4_096;
const DISK_BYTES: u64 = 256 << 30;

/// The disk's own inodes have lower numbers.
pub(super) fn number_in_root(id: EntryId) -> u64 {
    (1 << 30) + u64::from(id)
}

/// The number that programs see, which stays the same when the disk adopts an entry of the root.
pub(super) fn inode_number(metadata: Metadata) -> u64 {
    metadata.attributes.origin.map_or(metadata.inode + 1, number_in_root)
}

/// Where a change of a file's mode or time goes.
#[derive(Default)]
enum Keeper {
    Inode(u64),
    /// The disk must first adopt what has this path.
    Root(String),
    #[default]
    Nobody,
}

#[derive(Default)]
pub(super) struct Status {
    /// 1 for the simulated disk, 3 for files in memory, and 2 for everything else.
    device: u64,
    inode: u64,
    pub mode: u32,
    size: u64,
    /// How many bytes it takes on the disk.
    room: u64,
    modified: u64,
    links: u64,
    keeper: Keeper,
}

impl Status {
    pub fn is_directory(&self) -> bool {
        self.mode & S_IFMT == S_IFDIR
    }

    fn synthetic(name: &str, mode: u32, size: u64) -> Status {
        Status {
            device: 2,
            inode: xxh3_64(name.as_bytes()) >> 16,
            mode,
            size,
            room: 0,
            modified: 0,
            links: 1,
            keeper: Keeper::Nobody,
        }
    }
}

impl Kernel {
    pub(super) fn record_creation(&mut self, path: &str, metadata: Option<Metadata>, mode: u32) {
        let new = Attributes {
            mode: Some(mode & !self.process().umask),
            modified: Some(self.clock.wall()),
            ..Attributes::default()
        };
        if let Some(metadata) = metadata {
            self.io.tree.change_attributes(metadata.inode, &|it| *it = new);
        }
        self.touch_parent(path);
    }

    /// Notes that a name has been made or removed.
    pub(super) fn touch_parent(&mut self, path: &str) {
        if let Some(parent) = path.rsplit_once('/').and_then(|(it, _)| self.io.tree.peek(it)) {
            self.touch(parent.inode);
        }
    }

    pub(super) fn touch(&mut self, inode: u64) {
        self.io.tree.change_attributes(inode, &|it| it.modified = Some(self.clock.wall()));
    }

    /// A file that the disk started with is private to its owner, as the strictest programs demand.
    pub(super) fn status_on_disk(&self, metadata: Metadata) -> Status {
        let attributes = metadata.attributes;
        let (kind, private) =
            if metadata.is_directory { (S_IFDIR, 0o700) } else { (S_IFREG, 0o600) };
        let mode = attributes.mode.unwrap_or(private);
        Status {
            device: if is_in_memory(metadata.inode) { 3 } else { 1 },
            inode: inode_number(metadata),
            keeper: Keeper::Inode(metadata.inode),
            mode: if mode & S_IFMT == 0 { kind | mode } else { mode },
            size: if metadata.is_directory { BLOCK_BYTES } else { metadata.size },
            room: if metadata.is_directory { BLOCK_BYTES } else { metadata.room },
            modified: attributes.modified.unwrap_or(self.clock.wall_at_boot()),
            links: metadata.links.into(),
        }
    }

    fn status_in_root(&self, id: EntryId, path: &str) -> Status {
        let entry = self.image.roots.entry(id);
        let size = match entry.is_directory() {
            true => BLOCK_BYTES,
            false => self.image.roots.contents(id).len() as u64,
        };
        let adopted = self.io.tree.peek(path).filter(|it| it.attributes.origin == Some(id));
        let keeper = match adopted {
            _ if entry.is_read_only => Keeper::Nobody,
            Some(adopted) => return Status { size, room: size, ..self.status_on_disk(adopted) },
            None => Keeper::Root(path.into()),
        };
        let (inode, mode, modified) = (number_in_root(id), entry.mode, entry.modified);
        let links = self.image.roots.links(id).into();
        Status { device: 1, inode, mode, size, room: size, modified, links, keeper }
    }

    pub(super) fn status_of_read_only(&self, file: &ReadOnlyFile) -> Status {
        match file.entry {
            Some(id) => self.status_in_root(id, &file.path),
            // Go reads `/etc/hosts` again only if its time or its length has changed.
            None => Status {
                modified: self.cluster.moves() * 1_000_000_000,
                ..Status::synthetic(&file.path, S_IFREG | 0o444, file.size())
            },
        }
    }

    pub(super) fn status_of_path(&self, path: &str) -> Result<Status> {
        if (path.starts_with("/proc/") || path.starts_with("/dev/"))
            && let place = self.place(path)
            && let (None, Some(target)) = (place.disk, self.link_at(&place))
        {
            return Ok(Status::synthetic(path, libc::S_IFLNK | 0o777, target.len() as u64));
        } else if let Some(id) = self.object_at(path) {
            return self.status_of_object(id);
        }
        Ok(match self.synthetic(path) {
            Some(Synthetic::File(file)) => self.status_of_read_only(&file),
            Some(Synthetic::Device(_)) => Status::synthetic(path, S_IFCHR | 0o666, 0),
            Some(Synthetic::Directory) if self.io.tree.peek(path).is_none() => {
                match self.place(path).beneath {
                    Some((id, _)) => self.status_in_root(id, path),
                    None => Status::synthetic(path, S_IFDIR | 0o555, 0),
                }
            }
            _ => self.status_on_disk(self.io.tree.stat(path).map_err(super::paths::errno)?),
        })
    }

    fn status_of_object(&self, id: ObjectId) -> Result<Status> {
        let other = |mode: u32| Status {
            device: 2,
            inode: id as u64 + 1,
            mode,
            links: 1,
            ..Status::default()
        };
        let object = &self.io.objects[id];
        Ok(match &object.kind {
            Kind::File(file) => {
                file.handle.metadata().map(|it| self.status_on_disk(it)).unwrap_or_default()
            }
            Kind::Directory(directory) => {
                match directory.handle.as_ref().and_then(|it| it.metadata()) {
                    Some(metadata) => self.status_on_disk(metadata),
                    None => self.status_of_path(&directory.path)?,
                }
            }
            Kind::ReadOnly(file) => self.status_of_read_only(file),
            _ if object.socket.is_some() => other(S_IFSOCK | 0o777),
            Kind::Channel(_) => other(S_IFIFO | 0o600),
            // Standard output is like a terminal, so that C programs flush each line of it.
            Kind::Output(_)
            | Kind::Null
            | Kind::Zero
            | Kind::Full
            | Kind::Random
            | Kind::Choices => other(S_IFCHR | 0o666),
            _ => other(0o600),
        })
    }

    /// A number that all of a file's objects share, whichever device has it.
    pub(super) fn inode_of(&self, id: ObjectId) -> u64 {
        self.status_of_object(id).map_or(!(id as u64), |it| it.device << 56 | it.inode)
    }

    /// A null or empty path means the descriptor itself, if `AT_EMPTY_PATH` is among the flags.
    pub(super) fn status(&self, directory: i32, pointer: u64, flags: i32) -> Result<Status> {
        let is_empty = pointer == 0 || self.memory().read::<u8>(pointer)? == 0;
        match directory {
            _ if !is_empty || flags & libc::AT_EMPTY_PATH == 0 => {
                let last =
                    if flags & libc::AT_SYMLINK_NOFOLLOW == 0 { Last::Follow } else { Last::Keep };
                let last = self.last_unless_slash(pointer, last)?;
                self.status_of_path(&self.path_at(directory, pointer, last)?)
            }
            libc::AT_FDCWD => self.status_of_path(&self.process().directory),
            _ => self.status_of_object(self.object_of(directory)?),
        }
    }

    fn status_unless_null(&self, directory: i32, pointer: u64, flags: i32) -> Result<Status> {
        self.status(directory, pointer, if pointer == 0 { libc::AT_EMPTY_PATH } else { flags })
    }

    /// Says whether the file is one whose attributes can change.
    fn change_attributes(&self, file: &Status, change: &dyn Fn(&mut Attributes)) -> bool {
        let inode = match &file.keeper {
            Keeper::Inode(inode) => Some(*inode),
            Keeper::Root(path) => self.adopt(path).map(|it| it.inode),
            Keeper::Nobody => None,
        };
        inode.inspect(|&inode| self.io.tree.change_attributes(inode, change)).is_some()
    }

    fn owners(&self) -> [u64; 2] {
        [self.user().id.into(), self.user().group.into()]
    }

    pub fn stat(&mut self, directory: i32, pointer: u64, out: u64, flags: i32) -> Answer {
        // glibc takes a character device with this number for a pseudo-terminal.
        const TERMINAL: u64 = 136 << 8;
        let Status { device, inode, mode, size, room, modified, links, .. } =
            self.status(directory, pointer, flags)?;
        let special = if mode & S_IFMT == S_IFCHR { TERMINAL } else { 0 };
        let [user, group] = self.owners();
        let (owner_and_mode, blocks) =
            (user << 32 | u64::from(mode), room.next_multiple_of(BLOCK_BYTES) / 512);
        self.memory().write(
            out,
            [device, inode, links, owner_and_mode, group, special, size, BLOCK_BYTES, blocks],
        )?;
        self.memory().write(out + 72, [timespec(modified); 3])?;
        Ok(0)
    }

    pub fn statx(&mut self, directory: i32, pointer: u64, flags: i32, out: u64) -> Answer {
        // As on a file system that keeps no times of birth. The time of the last change is none.
        const BASIC_FIELDS: u64 = 0x7ff;
        let Status { device, inode, mode, size, room, modified, links, .. } =
            self.status(directory, pointer, flags)?;
        let (mut record, blocks) = ([0u64; 32], room.next_multiple_of(BLOCK_BYTES) / 512);
        let [user, group] = self.owners();
        let start = [
            BLOCK_BYTES << 32 | BASIC_FIELDS,
            0,
            user << 32 | links,
            u64::from(mode) << 32 | group,
            inode,
            size,
            blocks,
        ];
        record[..7].copy_from_slice(&start);
        record[8..16].copy_from_slice([timespec(modified); 4].as_flattened());
        record[10..12].fill(0);
        record[17] = device << 32;
        self.memory().write(out, record)?;
        Ok(0)
    }

    pub fn statfs(&mut self, directory: i32, pointer: u64, out: u64) -> Answer {
        const EXT4: u64 = 0xef53;
        const TMPFS: u64 = 0x0102_1994;
        let (kind, bytes, free) = match self.status_unless_null(directory, pointer, 0)?.device {
            3 => (TMPFS, MEMORY_BYTES / 2, None),
            _ => (EXT4, DISK_BYTES, self.io.tree.free_bytes()),
        };
        let (blocks, inodes) = (bytes / BLOCK_BYTES, 1 << 24);
        let free = (free.unwrap_or(u64::MAX) / BLOCK_BYTES).min(blocks / 8 * 7);
        self.memory().write(
            out,
            [
                kind,
                BLOCK_BYTES,
                blocks,
                free,
                free,
                inodes,
                inodes / 2,
                1,
                255,
                BLOCK_BYTES,
                0x20,
                0,
                0,
                0,
                0,
            ],
        )?;
        Ok(0)
    }

    /// Sets the time of modification, which stands for all three. The second of two times at
    /// `times` gives it, each with a fraction in this many nanoseconds, or without one.
    pub fn set_times(
        &mut self,
        directory: i32,
        pointer: u64,
        times: u64,
        unit: Option<u64>,
        flags: i32,
    ) -> Answer {
        let status = self.status_unless_null(directory, pointer, flags)?;
        let modified = match unit {
            _ if times == 0 => self.clock.wall(),
            None => self.memory().read::<[u64; 2]>(times)?[1].saturating_mul(1_000_000_000),
            Some(unit) => match self.memory().read::<[i64; 4]>(times)?[3] {
                libc::UTIME_OMIT => status.modified,
                libc::UTIME_NOW => self.clock.wall(),
                _ => self.read_time(times + 16, unit)?,
            },
        };
        self.change_attributes(&status, &|it| it.modified = Some(modified));
        Ok(0)
    }

    pub fn chmod(&mut self, directory: i32, pointer: u64, permissions: u32) -> Answer {
        let status = self.status_unless_null(directory, pointer, 0)?;
        let mode = Some(status.mode & S_IFMT | permissions & 0o7777);
        let is_changed = self.change_attributes(&status, &|it| it.mode = mode);
        // Pipes and sockets are the program's own, but nobody else can reach them.
        if is_changed || pointer == 0 { Ok(0) } else { fail(EROFS) }
    }
}
