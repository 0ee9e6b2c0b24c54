//! `stat` and its relatives.

use super::synthetic::Synthetic;
use super::tmpfs::is_in_memory;
use super::{Kind, ObjectId};
use crate::errno::{EROFS, Result};
use crate::kernel::{Answer, Kernel, MEMORY_BYTES, fail, timespec};
use libc::{S_IFCHR, S_IFDIR, S_IFIFO, S_IFMT, S_IFREG, S_IFSOCK};
use reprise_host::{Attributes, Metadata};
use xxhash_rust::xxh3::xxh3_64;

const BLOCK_BYTES: u64 = 4_096;
const DISK_BYTES: u64 = 256 << 30;
const OWNER: u64 = crate::kernel::USER_ID;

#[derive(Default)]
pub(super) struct Status {
    /// 1 for the simulated disk, 3 for files in memory, and 2 for everything else.
    device: u64,
    inode: u64,
    pub mode: u32,
    size: u64,
    modified: u64,
    links: u64,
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
            modified: 0,
            links: 1,
        }
    }
}

impl Kernel {
    pub(super) fn record_creation(&mut self, metadata: Option<Metadata>, mode: u32) {
        let new = Attributes {
            mode: Some(mode & !self.process().umask),
            modified: Some(self.clock.wall()),
        };
        if let Some(metadata) = metadata {
            self.io.tree.change_attributes(metadata.inode, &|it| *it = new);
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
            inode: metadata.inode + 1,
            mode: if mode & S_IFMT == 0 { kind | mode } else { mode },
            size: if metadata.is_directory { BLOCK_BYTES } else { metadata.size },
            modified: attributes.modified.unwrap_or(self.clock.wall_at_boot()),
            links: metadata.links.into(),
        }
    }

    pub(super) fn status_of_path(&self, path: &str) -> Result<Status> {
        match self.synthetic(path) {
            Some(Synthetic::File(file)) => {
                Ok(Status::synthetic(path, S_IFREG | 0o555, file.size()))
            }
            Some(Synthetic::Device(_)) => Ok(Status::synthetic(path, S_IFCHR | 0o666, 0)),
            directory => match self.io.tree.stat(path) {
                Ok(metadata) => Ok(self.status_on_disk(metadata)),
                Err(_) if directory.is_some() => Ok(Status::synthetic(path, S_IFDIR | 0o555, 0)),
                Err(error) => Err(super::paths::errno(error)),
            },
        }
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
            Kind::ReadOnly(file) => Status::synthetic(&file.path, S_IFREG | 0o555, file.size()),
            _ if object.socket.is_some() => other(S_IFSOCK | 0o777),
            Kind::Channel(_) => other(S_IFIFO | 0o600),
            // Standard output is like a terminal, so that C programs flush each line of it.
            Kind::Output(_) | Kind::Null | Kind::Zero | Kind::Random => other(S_IFCHR | 0o666),
            _ => other(0o600),
        })
    }

    /// A null or empty path means the descriptor itself, if `AT_EMPTY_PATH` is among the flags.
    pub(super) fn status(&self, directory: i32, pointer: u64, flags: i32) -> Result<Status> {
        let is_empty = pointer == 0 || self.memory().read::<u8>(pointer)? == 0;
        match directory {
            _ if !is_empty || flags & libc::AT_EMPTY_PATH == 0 => {
                self.status_of_path(&self.path_at(directory, pointer)?)
            }
            libc::AT_FDCWD => self.status_of_path(&self.process().directory),
            _ => self.status_of_object(self.object_of(directory)?),
        }
    }

    fn status_unless_null(&self, directory: i32, pointer: u64) -> Result<Status> {
        self.status(directory, pointer, if pointer == 0 { libc::AT_EMPTY_PATH } else { 0 })
    }

    pub fn stat(&mut self, directory: i32, pointer: u64, out: u64, flags: i32) -> Answer {
        // glibc takes a character device with this number for a pseudo-terminal.
        const TERMINAL: u64 = 136 << 8;
        let Status { device, inode, mode, size, modified, links } =
            self.status(directory, pointer, flags)?;
        let special = if mode & S_IFMT == S_IFCHR { TERMINAL } else { 0 };
        let (owner_and_mode, blocks) =
            (OWNER << 32 | u64::from(mode), size.next_multiple_of(BLOCK_BYTES) / 512);
        self.memory().write(
            out,
            [device, inode, links, owner_and_mode, OWNER, special, size, BLOCK_BYTES, blocks],
        )?;
        self.memory().write(out + 72, [timespec(modified); 3])?;
        Ok(0)
    }

    pub fn statx(&mut self, directory: i32, pointer: u64, flags: i32, out: u64) -> Answer {
        const ALL_FIELDS: u64 = 0xfff;
        let Status { device, inode, mode, size, modified, links } =
            self.status(directory, pointer, flags)?;
        let (mut record, blocks) = ([0u64; 32], size.next_multiple_of(BLOCK_BYTES) / 512);
        let start = [
            BLOCK_BYTES << 32 | ALL_FIELDS,
            0,
            OWNER << 32 | links,
            u64::from(mode) << 32 | OWNER,
            inode,
            size,
            blocks,
        ];
        record[..7].copy_from_slice(&start);
        record[8..16].copy_from_slice([timespec(modified); 4].as_flattened());
        record[17] = device << 32;
        self.memory().write(out, record)?;
        Ok(0)
    }

    pub fn statfs(&mut self, directory: i32, pointer: u64, out: u64) -> Answer {
        const EXT4: u64 = 0xef53;
        const TMPFS: u64 = 0x0102_1994;
        let (kind, bytes, free) = match self.status_unless_null(directory, pointer)?.device {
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
    ) -> Answer {
        let status = self.status_unless_null(directory, pointer)?;
        let modified = match unit {
            _ if times == 0 => self.clock.wall(),
            None => self.memory().read::<[u64; 2]>(times)?[1].saturating_mul(1_000_000_000),
            Some(unit) => match self.memory().read::<[i64; 4]>(times)?[3] {
                libc::UTIME_OMIT => status.modified,
                libc::UTIME_NOW => self.clock.wall(),
                _ => self.read_time(times + 16, unit)?,
            },
        };
        if status.device != 2 {
            self.io.tree.change_attributes(status.inode - 1, &|it| it.modified = Some(modified));
        }
        Ok(0)
    }

    pub fn chmod(&mut self, directory: i32, pointer: u64, permissions: u32) -> Answer {
        let Status { device: 1 | 3, inode, mode, .. } =
            self.status_unless_null(directory, pointer)?
        else {
            // Pipes and sockets are the program's own, but nobody else can reach them.
            return if pointer == 0 { Ok(0) } else { fail(EROFS) };
        };
        let mode = Some(mode & S_IFMT | permissions & 0o7777);
        self.io.tree.change_attributes(inode - 1, &|it| it.mode = mode);
        Ok(0)
    }
}
