//! One process's way into the directory tree. Each call is hashed, traced and open to faults in
//! the same way as a call on the flat directory.

use super::inode::{Inode, InodeKind};
use super::{Drive, Impact, Mount};
use crate::digest::hash_bytes;
use reprise_host::{Attributes, File, FileTree, Metadata, PathError};
use std::path::Path;
use std::sync::Arc;

/// Loaders and runtimes look for dozens of optional files in these places, and mostly find none.
const SYSTEM_PLACES: [&str; 4] = ["/lib", "/proc", "/sys", "/usr"];

pub(super) struct TreeMount(pub Arc<Mount>);

impl TreeMount {
    fn call<T>(
        &self,
        impact: Impact,
        verb: &str,
        paths: &[&str],
        work: impl FnOnce(&mut Drive) -> Result<T, PathError>,
    ) -> Result<T, PathError> {
        let describe = || format!("{verb} {}", paths.join(" to "));
        let traced_before = self.0.drive().report.traced.len();
        let result = self.0.call(impact, describe, |drive, content| {
            paths.iter().chain([&verb]).for_each(|word| content.add(hash_bytes(word.as_bytes())));
            work(drive)
        });
        if matches!(result, Err(PathError::NotFound))
            && impact == Impact::Read
            && SYSTEM_PLACES.iter().any(|place| Path::new(paths[0]).starts_with(place))
        {
            self.0.drive().report.traced.truncate(traced_before);
        }
        result
    }

    fn add(&self, drive: &mut Drive, path: &str, inode: Inode) -> Result<usize, PathError> {
        if drive.view().resolve(path).is_ok() {
            return Err(PathError::Exists);
        }
        drive.make_room(1, self.0.now())?;
        drive.view().add_at(path, inode)
    }
}

impl FileTree for TreeMount {
    fn stat(&self, path: &str) -> Result<Metadata, PathError> {
        self.call(Impact::Read, "look up", &[path], |drive| {
            let files = drive.view();
            files.resolve(path).map(|ino| files.metadata(ino))
        })
    }

    fn peek(&self, path: &str) -> Option<Metadata> {
        let mut drive = self.0.inspect();
        let files = drive.view();
        files.resolve(path).ok().map(|ino| files.metadata(ino))
    }

    fn free_bytes(&self) -> Option<u64> {
        self.0.inspect().free_bytes(self.0.now())
    }

    fn change_attributes(&self, inode: u64, change: &dyn Fn(&mut Attributes)) {
        change(self.0.inspect().view().attributes(inode));
    }

    fn peek_contents(&self, path: &str) -> Vec<u8> {
        self.0.inspect().view().contents_at(path)
    }

    fn install(&self, path: &str, is_directory: bool, attributes: Attributes) {
        self.0.inspect().view().install(path, is_directory, attributes);
    }

    fn install_link(&self, from: &str, to: &str) {
        self.0.inspect().view().install_link(from, to);
    }

    fn install_contents(&self, inode: u64, bytes: &[u8]) {
        self.0.inspect().view().install_contents(inode, bytes);
    }

    fn open(&self, path: &str) -> Result<Arc<dyn File>, PathError> {
        self.call(Impact::Read, "open", &[path], |drive| {
            let ino = drive.view().resolve(path)?;
            Ok(self.0.handle(drive, ino, path))
        })
    }

    fn create(&self, path: &str) -> Result<Arc<dyn File>, PathError> {
        self.call(Impact::SyncOrRename, "create", &[path], |drive| {
            let ino = self.add(drive, path, Inode::default())?;
            Ok(self.0.handle(drive, ino, path))
        })
    }

    fn make_directory(&self, path: &str) -> Result<(), PathError> {
        self.call(Impact::SyncOrRename, "make the directory", &[path], |drive| {
            self.add(drive, path, Inode::of_kind(InodeKind::Directory)).map(drop)
        })
    }

    fn remove_file(&self, path: &str) -> Result<(), PathError> {
        self.call(Impact::SyncOrRename, "remove", &[path], |drive| {
            drive.view().remove_at(path, false)
        })
    }

    fn remove_directory(&self, path: &str) -> Result<(), PathError> {
        self.call(Impact::SyncOrRename, "remove the directory", &[path], |drive| {
            drive.view().remove_at(path, true)
        })
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), PathError> {
        self.call(Impact::SyncOrRename, "rename", &[from, to], |drive| {
            drive.view().rename(from, to)
        })
    }

    fn link(&self, from: &str, to: &str) -> Result<(), PathError> {
        self.call(Impact::SyncOrRename, "link", &[from, to], |drive| drive.view().link(from, to))
    }

    fn list(&self, path: &str) -> Result<Vec<(String, Metadata)>, PathError> {
        self.call(Impact::Read, "list", &[path], |drive| drive.view().list(path))
    }
}
