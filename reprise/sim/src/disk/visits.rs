//! One machine's use of another's disk, for a folder that they share. See journal/shared-folders.md.
//!
//! The machine that has the disk is the *keeper*. A visitor's calls are hashed, traced and cut off as
//! calls on its own disk are. Its changes are durable at once, since a program that stays up must not
//! lose its writes to another machine's power loss.

use super::drive::{Pages, extent, sync_error};
use super::filesystem::Ino;
use super::inode::{Inode, InodeKind};
use super::{FileSystem, Impact, Mount};
use crate::digest::{Digest, hash_bytes};
use fragile::Fragile;
use reprise_host::{Attributes, DiskError, File, FileTree, Metadata, NodeId, PathError};
use reprise_host::{inode_on, split_inode};
use std::cell::RefCell;
use std::fmt::Display;
use std::sync::Arc;

/// Holds a machine's present mount, which each of its processes has anew.
pub(crate) struct Bay(Fragile<RefCell<Arc<Mount>>>);

impl Bay {
    pub fn holding(mount: &Arc<Mount>) -> Arc<Bay> {
        Arc::new(Bay(Fragile::new(RefCell::new(mount.clone()))))
    }

    pub fn put(&self, mount: &Arc<Mount>) {
        self.0.get().replace(mount.clone());
    }

    pub fn visited_from(self: Arc<Bay>, own: &Arc<Mount>, keeper: NodeId) -> Arc<dyn FileTree> {
        assert!(!Arc::ptr_eq(&self.0.get().borrow(), own), "a machine cannot visit itself");
        Arc::new(Visit { bay: self, own: own.clone(), keeper })
    }
}

#[derive(Clone)]
struct Visit {
    bay: Arc<Bay>,
    /// The visitor's.
    own: Arc<Mount>,
    keeper: NodeId,
}

impl Visit {
    fn with_files<T>(&self, work: impl FnOnce(&mut FileSystem) -> T) -> T {
        work(&mut self.bay.0.get().borrow().drive().files)
    }

    /// A visitor that has been killed changes nothing more.
    fn call<T, E: Display + From<DiskError>>(
        &self,
        impact: Impact,
        describe: impl Fn() -> String,
        work: impl FnOnce(&mut FileSystem, &mut Digest) -> Result<T, E>,
    ) -> Result<T, E> {
        self.own.call(impact, describe, |own_drive, content| {
            if own_drive.is_cut() && impact > Impact::Read {
                return Err(sync_error().into());
            }
            self.with_files(|files| work(files, content))
        })
    }

    fn call_on_paths<T>(
        &self,
        impact: Impact,
        verb: &str,
        paths: &[&str],
        work: impl FnOnce(&mut FileSystem) -> Result<T, PathError>,
    ) -> Result<T, PathError> {
        let names = || Vec::from_iter(paths.iter().map(|path| self.name(path)));
        let describe = || format!("{verb} {}", names().join(" to "));
        self.call(impact, describe, |files, content| {
            paths.iter().chain([&verb]).for_each(|word| content.add(hash_bytes(word.as_bytes())));
            let result = work(files)?;
            for path in paths.iter().filter(|_| impact > Impact::Read) {
                let directory = files.resolve(path.rsplit_once('/').unwrap_or_default().0)?;
                files.save(directory);
            }
            Ok(result)
        })
    }

    fn name(&self, path: &str) -> String {
        format!("{}:{path}", self.keeper)
    }

    fn renumbered(&self, metadata: Metadata) -> Metadata {
        Metadata { inode: inode_on(self.keeper, metadata.inode), ..metadata }
    }

    fn handle(&self, files: &mut FileSystem, ino: Ino, path: &str) -> Arc<dyn File> {
        *files.visitors.entry(ino).or_default() += 1;
        let (visit, name) = (self.clone(), self.name(path));
        Arc::new(VisitedFile { visit, ino, name, replacements: files.replacements })
    }
}

fn keepers_number(inode: u64) -> u64 {
    split_inode(inode).expect("a visit gave this number").1
}

impl FileSystem {
    /// Makes a file's data durable, or a directory's entries, and its own name too.
    fn save(&mut self, ino: Ino) {
        if !self.is_directory(ino) {
            let changes = self.inode(ino).changes();
            self.inode(ino).sync(changes, Pages::ALL.bytes());
            self.generation += 1;
        }
        self.sync_entries(ino, u64::MAX, true);
    }
}

impl FileTree for Visit {
    fn stat(&self, path: &str) -> Result<Metadata, PathError> {
        self.call_on_paths(Impact::Read, "look up", &[path], |files| {
            files.resolve(path).map(|ino| self.renumbered(files.metadata(ino)))
        })
    }

    fn peek(&self, path: &str) -> Option<Metadata> {
        let found = self.with_files(|files| files.resolve(path).map(|ino| files.metadata(ino)));
        found.ok().map(|metadata| self.renumbered(metadata))
    }

    fn free_bytes(&self) -> Option<u64> {
        None
    }

    fn change_attributes(&self, inode: u64, change: &dyn Fn(&mut Attributes)) {
        self.with_files(|files| change(files.attributes(keepers_number(inode))));
    }

    fn peek_contents(&self, path: &str) -> Vec<u8> {
        self.with_files(|files| files.contents_at(path))
    }

    fn install(&self, path: &str, is_directory: bool, attributes: Attributes) {
        self.with_files(|files| files.install(path, is_directory, attributes));
    }

    fn install_contents(&self, inode: u64, bytes: &[u8]) {
        self.with_files(|files| files.install_contents(keepers_number(inode), bytes));
    }

    fn install_link(&self, from: &str, to: &str) {
        self.with_files(|files| files.install_link(from, to));
    }

    fn open(&self, path: &str) -> Result<Arc<dyn File>, PathError> {
        self.call_on_paths(Impact::Read, "open", &[path], |files| {
            files.resolve(path).map(|ino| self.handle(files, ino, path))
        })
    }

    fn create(&self, path: &str) -> Result<Arc<dyn File>, PathError> {
        self.call_on_paths(Impact::SyncOrRename, "create", &[path], |files| {
            files.add_at(path, Inode::default()).map(|ino| self.handle(files, ino, path))
        })
    }

    fn make_directory(&self, path: &str) -> Result<(), PathError> {
        self.call_on_paths(Impact::SyncOrRename, "make the directory", &[path], |files| {
            files.add_at(path, Inode::of_kind(InodeKind::Directory)).map(drop)
        })
    }

    fn remove_file(&self, path: &str) -> Result<(), PathError> {
        let remove = |files: &mut FileSystem| files.remove_at(path, false);
        self.call_on_paths(Impact::SyncOrRename, "remove", &[path], remove)
    }

    fn remove_directory(&self, path: &str) -> Result<(), PathError> {
        let remove = |files: &mut FileSystem| files.remove_at(path, true);
        self.call_on_paths(Impact::SyncOrRename, "remove the directory", &[path], remove)
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), PathError> {
        let rename = |files: &mut FileSystem| files.rename(from, to);
        self.call_on_paths(Impact::SyncOrRename, "rename", &[from, to], rename)
    }

    fn link(&self, from: &str, to: &str) -> Result<(), PathError> {
        self.call_on_paths(Impact::SyncOrRename, "link", &[from, to], |files| files.link(from, to))
    }

    fn list(&self, path: &str) -> Result<Vec<(String, Metadata)>, PathError> {
        let entries =
            self.call_on_paths(Impact::Read, "list", &[path], |files| files.list(path))?;
        Ok(entries.into_iter().map(|(name, found)| (name, self.renumbered(found))).collect())
    }
}

struct VisitedFile {
    visit: Visit,
    ino: Ino,
    name: String,
    /// The file is gone once its disk has been wiped or rolled back, and so counts more of these.
    replacements: u32,
}

impl VisitedFile {
    fn exists(&self, files: &FileSystem) -> bool {
        files.replacements == self.replacements
    }

    fn call<T>(
        &self,
        impact: Impact,
        describe: impl Fn() -> String,
        work: impl FnOnce(&mut Inode, &mut Digest) -> Result<T, DiskError>,
    ) -> Result<T, DiskError> {
        self.visit.call(impact, describe, |files, content| {
            self.exists(files).then_some(()).ok_or_else(sync_error)?;
            content.add(self.ino as u64);
            let result = work(files.inode(self.ino), content)?;
            if impact > Impact::Read {
                files.save(self.ino);
            }
            Ok(result)
        })
    }
}

impl File for VisitedFile {
    fn size(&self) -> Result<u64, DiskError> {
        self.metadata().map(|metadata| metadata.size).ok_or_else(sync_error)
    }

    fn metadata(&self) -> Option<Metadata> {
        let found = |files: &mut FileSystem| self.exists(files).then(|| files.metadata(self.ino));
        self.visit.with_files(found).map(|metadata| self.visit.renumbered(metadata))
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        let length = buffer.len() as u64;
        let describe = || format!("read {length} bytes of {} at {offset}", self.name);
        self.call(Impact::Read, describe, |inode, content| {
            if offset.saturating_add(length) > inode.cache().len() as u64 {
                return Err(DiskError::PastEnd);
            }
            inode.cache().read(offset as usize, buffer);
            content.add(offset ^ length << 32);
            Ok(())
        })
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        let describe = || format!("write {} bytes to {} at {offset}", bytes.len(), self.name);
        self.call(Impact::Write, describe, |inode, content| {
            content.add(offset ^ hash_bytes(bytes));
            inode.write(extent(offset, bytes.len() as u64)?.start, bytes);
            Ok(())
        })
    }

    fn write_some_to_sync(&self, offset: u64, bytes: &[u8]) -> Result<usize, DiskError> {
        self.write_some(offset, bytes)
    }

    fn store(&self, offset: u64, bytes: &[u8]) {
        if self.visit.own.inspect().is_cut() {
            return;
        }
        self.visit.with_files(|files| {
            if self.exists(files) {
                files.inode(self.ino).write(offset as usize, bytes);
                files.save(self.ino);
            }
        });
    }

    fn resize(&self, size: u64) -> Result<(), DiskError> {
        let describe = || format!("resize {} to {size}", self.name);
        self.call(Impact::Write, describe, |inode, content| {
            content.add(size);
            inode.resize(extent(0, size)?.end);
            Ok(())
        })
    }

    /// This saves what the keeper has written.
    fn sync(&self) -> Result<(), DiskError> {
        self.call(Impact::SyncOrRename, || format!("sync {}", self.name), |_, _| Ok(()))
    }

    fn drop_cache(&self) -> Result<(), DiskError> {
        Ok(())
    }
}

impl Drop for VisitedFile {
    fn drop(&mut self) {
        self.visit.with_files(|files| {
            if self.exists(files) {
                let count = files.visitors.remove(&self.ino).expect("the handle was counted");
                files.visitors.extend((count > 1).then_some((self.ino, count - 1)));
                files.free_if_orphan(self.ino);
            }
        });
    }
}
