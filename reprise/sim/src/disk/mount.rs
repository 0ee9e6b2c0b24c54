//! One process's handles on its drive.
//!
//! The `Disk` and `File` traits require handles that can be sent between threads. A simulation has
//! one thread, so instead of taking a lock the mount checks that it is on that thread. The atomics
//! here serve only as plain cells for frequently used values.

use super::drive::Pages;
use super::filesystem::Ino;
use super::inode::InodeKind;
use super::tree_mount::TreeMount;
use super::{Drive, Impact, SyncPoint};
use crate::digest::{Digest, hash_bytes};
use fragile::Fragile;
use reprise_host::{Disk, DiskError, File, FileTree, check_file_name};
use reprise_plan::Effect;
use std::cell::{RefCell, RefMut};
use std::fmt::Display;
use std::num::NonZeroU32;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

pub(crate) struct Mount {
    drive: Fragile<RefCell<Drive>>,
    /// How often the drive has been taken by anyone but a check.
    uses: AtomicU64,
    /// How many calls have been made for which the caller waits.
    calls: AtomicU64,
    /// The caller's time, which blocking calls advance.
    now: AtomicU64,
    /// The hash of the calls that the world has not yet collected; zero if there are none.
    digest: AtomicU64,
    /// Whether there is more to collect than that.
    has_report: AtomicBool,
    /// Set while [`Mount::begin_sync`] asks a handle which file it is.
    asking: AtomicBool,
    /// Set during [`Mount::unstalled`].
    unstalled: AtomicBool,
    /// The answer: an inode's number, its count of changes, the bounds of the pages to sync, and the
    /// handle's number.
    answer: [AtomicU64; 5],
}

impl Mount {
    pub fn new(drive: Drive) -> Arc<Mount> {
        Arc::new(Mount {
            drive: Fragile::new(RefCell::new(drive)),
            uses: AtomicU64::new(0),
            calls: AtomicU64::new(0),
            now: AtomicU64::new(0),
            digest: AtomicU64::new(0),
            has_report: AtomicBool::new(false),
            asking: AtomicBool::new(false),
            unstalled: AtomicBool::new(false),
            answer: Default::default(),
        })
    }

    pub fn directory(self: &Arc<Mount>) -> Arc<dyn Disk> {
        Arc::new(Directory(self.clone()))
    }

    pub fn tree(self: &Arc<Mount>) -> Arc<dyn FileTree> {
        Arc::new(TreeMount(self.clone()))
    }

    pub(super) fn handle(
        self: &Arc<Mount>,
        drive: &mut Drive,
        ino: Ino,
        name: &str,
    ) -> Arc<dyn File> {
        Arc::new(Handle::new(self, drive, ino, name))
    }

    pub fn drive(&self) -> RefMut<'_, Drive> {
        self.uses.store(self.uses() + 1, Relaxed);
        self.inspect()
    }

    #[inline]
    pub fn uses(&self) -> u64 {
        self.uses.load(Relaxed)
    }

    pub fn calls(&self) -> u32 {
        self.calls.load(Relaxed) as u32
    }

    /// The drive, for a caller that will change nothing.
    pub fn inspect(&self) -> RefMut<'_, Drive> {
        self.drive.get().borrow_mut()
    }

    #[inline]
    pub fn now(&self) -> u64 {
        self.now.load(Relaxed)
    }

    #[inline]
    pub fn set_now(&self, now: u64) {
        self.now.store(now, Relaxed);
    }

    /// The hash of the calls made since the last time, if any, and whether the drive also has a
    /// report.
    #[inline]
    pub fn take_digest(&self) -> Option<(u64, bool)> {
        let digest = self.digest.load(Relaxed);
        if digest == 0 {
            return None;
        }
        let has_report = self.has_report.load(Relaxed);
        self.digest.store(0, Relaxed);
        self.has_report.store(false, Relaxed);
        Some((digest, has_report))
    }

    /// Notes what a background sync of `file` must cover, and holds the file open for it.
    pub fn begin_sync(&self, file: &dyn File) -> SyncPoint {
        self.asking.store(true, Relaxed);
        let answered = file.sync().is_ok() && !self.asking.load(Relaxed);
        assert!(answered, "a process can only sync files that it opened on its own disk");
        let [ino, changes, first, end, handle] =
            self.answer.each_ref().map(|word| word.load(Relaxed));
        SyncPoint {
            ino: ino as Ino,
            changes,
            pages: Pages([first as u32, end as u32]),
            handle: NonZeroU32::new(handle as u32),
        }
    }

    /// Runs `calls` as background IO, whose disk calls are not blocked by a stall.
    #[inline]
    pub fn unstalled<T>(&self, calls: impl FnOnce() -> T) -> T {
        self.unstalled.store(true, Relaxed);
        let result = calls();
        self.unstalled.store(false, Relaxed);
        result
    }

    /// Makes one call. `work` returns the result, and a hash of all that went in and came out.
    #[inline]
    pub(super) fn call<T, E: Display + From<DiskError>>(
        &self,
        impact: Impact,
        describe: impl Fn() -> String,
        work: impl FnOnce(&mut Drive, &mut Digest) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut drive = self.drive();
        let before = self.now();
        drive.admit(impact);
        if impact == Impact::SyncOrRename && drive.reach_call(&describe) {
            self.has_report.store(true, Relaxed);
        }
        let waits = !self.unstalled.load(Relaxed);
        self.calls.store(self.calls.load(Relaxed) + u64::from(waits), Relaxed);
        if impact > Impact::Read && waits {
            self.set_now(drive.wait_out_stall(before));
        }
        self.record(&mut drive, before, impact, &describe, |drive, content| {
            drive.meet_errors(&describe)?;
            work(drive, content)
        })
    }

    /// Does the work of a call that began at `before`, and hashes and traces it.
    #[inline]
    fn record<T, E: Display>(
        &self,
        drive: &mut Drive,
        before: u64,
        impact: Impact,
        describe: impl Fn() -> String,
        work: impl FnOnce(&mut Drive, &mut Digest) -> Result<T, E>,
    ) -> Result<T, E> {
        let mut content = Digest(impact as u64);
        let result = work(drive, &mut content);

        let mut digest = Digest(self.digest.load(Relaxed));
        if !drive.is_cut() {
            if impact > Impact::Read {
                drive.last_change = self.now();
            }
            digest.add(content.0 ^ u64::from(result.is_ok()));
            if let Some(annotator) = &drive.instructions.tracing {
                let stack = annotator.stack();
                let failure = result.as_ref().err().map(|error| format!(": {error}"));
                let line = format!("{} #{:08x}", describe(), content.0 >> 32);
                drive.report.traced.push(Effect::Disk(line + &failure.unwrap_or_default()));
                let carried = drive.report.carried.take().map(|note| *note);
                drive.report.traced.extend(carried.into_iter().chain(stack));
            }
        }
        self.digest.store(digest.0 | 1, Relaxed);
        if self.now() != before
            && let Some((os_shim, dials)) = &drive.instructions.clocks
        {
            let (monotonic, wall) = dials.read(self.now());
            os_shim.set_clocks(monotonic, wall);
        }
        let report = &drive.report;
        if drive.is_cut() || self.now() != before || result.is_err() || report.stray_write.is_some()
        {
            self.has_report.store(true, Relaxed);
        }
        result
    }
}

struct Directory(Arc<Mount>);

impl Directory {
    fn handle(&self, drive: &mut Drive, ino: Ino, name: &str) -> Arc<dyn File> {
        let mut handle = Handle::new(&self.0, drive, ino, name);
        drive.handles_opened += 1;
        handle.number = NonZeroU32::new(drive.handles_opened);
        Arc::new(handle)
    }
}

impl Disk for Directory {
    fn create(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        check_file_name(name)?;
        self.0.call(
            Impact::SyncOrRename,
            || format!("create {name}"),
            |drive, content| {
                content.add(hash_bytes(name.as_bytes()));
                drive.take_descriptor(self.0.now())?;
                drive.make_room(1, self.0.now())?;
                let ino = drive.view().create(name);
                Ok(self.handle(drive, ino, name))
            },
        )
    }

    fn open(&self, name: &str) -> Result<Arc<dyn File>, DiskError> {
        check_file_name(name)?;
        self.0.call(
            Impact::Read,
            || format!("open {name}"),
            |drive, content| {
                content.add(hash_bytes(name.as_bytes()));
                drive.take_descriptor(self.0.now())?;
                let ino = drive.view().find(name)?;
                Ok(self.handle(drive, ino, name))
            },
        )
    }

    fn list(&self) -> Result<Vec<String>, DiskError> {
        self.0.call(
            Impact::Read,
            || "list".into(),
            |drive, content| {
                let names = drive.view().names.list();
                names.iter().for_each(|name| content.add(hash_bytes(name.as_bytes())));
                Ok(names)
            },
        )
    }

    fn rename(&self, from: &str, to: &str) -> Result<(), DiskError> {
        check_file_name(from).and(check_file_name(to))?;
        self.0.call(
            Impact::SyncOrRename,
            || format!("rename {from} to {to}"),
            |drive, content| {
                content.add(hash_bytes(from.as_bytes()));
                content.add(hash_bytes(to.as_bytes()));
                let files = drive.view();
                files.find(from).map(|ino| files.set_name(ino, Some(to)))
            },
        )
    }

    fn remove(&self, name: &str) -> Result<(), DiskError> {
        check_file_name(name)?;
        self.0.call(
            Impact::SyncOrRename,
            || format!("remove {name}"),
            |drive, content| {
                content.add(!hash_bytes(name.as_bytes()));
                let files = drive.view();
                files.find(name).map(|ino| files.set_name(ino, None))
            },
        )
    }

    fn sync(&self) -> Result<(), DiskError> {
        self.0.call(
            Impact::SyncOrRename,
            || "sync the directory".into(),
            |drive, _| {
                self.0.set_now(drive.block(self.0.now()));
                drive.fail_once(|it| &mut it.failing_sync, "a sync failed")?;
                drive.view().sync_names();
                Ok(())
            },
        )
    }

    /// Asking is not a point at which faults fall.
    fn free_bytes(&self) -> Option<u64> {
        self.0.inspect().free_bytes(self.0.now())
    }
}

struct Handle {
    mount: Arc<Mount>,
    ino: Ino,
    /// The name by which it was opened, and that name's hash.
    name: String,
    key: u64,
    /// What a sync through it saves.
    pages: Pages,
    /// See [`SyncPoint::handle`].
    number: Option<NonZeroU32>,
}

impl Handle {
    fn new(mount: &Arc<Mount>, drive: &mut Drive, ino: Ino, name: &str) -> Handle {
        drive.view().inode(ino).handles += 1;
        let (mount, key) = (mount.clone(), hash_bytes(name.as_bytes()));
        Handle { mount, ino, name: name.into(), key, pages: Pages::ALL, number: None }
    }

    fn sync_point(&self, drive: &mut Drive) -> SyncPoint {
        let name_changes = drive.view().name_changes;
        let inode = drive.view().inode(self.ino);
        inode.handles += 1;
        let is_directory = inode.kind == InodeKind::Directory;
        SyncPoint {
            ino: self.ino,
            changes: if is_directory { name_changes } else { inode.changes() },
            pages: self.pages,
            handle: self.number,
        }
    }
}

impl File for Handle {
    fn size(&self) -> Result<u64, DiskError> {
        self.mount.call(
            Impact::Read,
            || format!("measure {}", self.name),
            |drive, content| {
                let size = drive.view().inode(self.ino).cache().len() as u64;
                content.add(self.key ^ size);
                Ok(size)
            },
        )
    }

    fn metadata(&self) -> Option<reprise_host::Metadata> {
        Some(self.mount.inspect().view().metadata(self.ino))
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) -> Result<(), DiskError> {
        let len = buffer.len() as u64;
        let describe = || format!("read {len} bytes of {} at {offset}", self.name);
        self.mount.call(Impact::Read, describe, |drive, content| {
            content.add(self.key ^ offset);
            drive.fail_once(|it| &mut it.failing_read, "a read failed")?;
            let cache = drive.view().inode(self.ino).cache();
            if len == 0 {
                return Ok(());
            } else if offset.saturating_add(len) > cache.len() as u64 {
                return Err(DiskError::PastEnd);
            }
            cache.read(offset as usize, buffer);
            drive.note_bytes(buffer);
            self.mount.set_now(drive.fetch(self.ino, offset..offset + len, self.mount.now()));
            // The bytes were hashed when they were written, and every fault since is hashed too.
            content.add(len);
            Ok(())
        })
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> Result<(), DiskError> {
        let describe = || format!("write {} bytes to {} at {offset}", bytes.len(), self.name);
        self.mount.call(Impact::Write, describe, |drive, content| {
            content.add(self.key ^ offset);
            content.add(hash_bytes(bytes));
            drive.note_bytes(bytes);
            drive.write(self.ino, offset, bytes, self.mount.now())
        })
    }

    fn write_some(&self, offset: u64, bytes: &[u8]) -> Result<usize, DiskError> {
        let describe = || format!("write {} bytes to {} at {offset}", bytes.len(), self.name);
        self.mount.call(Impact::Write, describe, |drive, content| {
            content.add(self.key ^ offset);
            content.add(hash_bytes(bytes));
            drive.note_bytes(bytes);
            let count = drive.write_some(self.ino, offset, bytes, self.mount.now())?;
            if count < bytes.len() {
                self.mount.has_report.store(true, Relaxed);
            }
            Ok(count)
        })
    }

    fn write_some_to_sync(&self, offset: u64, bytes: &[u8]) -> Result<usize, DiskError> {
        let count = self.write_some(offset, bytes)?;
        let mut drive = self.mount.drive();
        if !drive.is_cut() {
            let (ino, changes) = (self.ino, drive.files.inode(self.ino).changes());
            let pages = Pages::holding(offset..offset + count as u64);
            drive.files.owed_syncs.push(SyncPoint { ino, changes, pages, handle: None });
        }
        Ok(count)
    }

    fn store(&self, offset: u64, bytes: &[u8]) {
        let describe = || format!("write {} bytes to {} at {offset}", bytes.len(), self.name);
        let work = |drive: &mut Drive, content: &mut Digest| {
            content.add(self.key ^ offset);
            content.add(hash_bytes(bytes));
            drive.note_bytes(bytes);
            drive.put(self.ino, offset, bytes, true, self.mount.now());
            Ok::<(), std::convert::Infallible>(())
        };
        let mount = &*self.mount;
        let Ok(()) = mount.record(&mut mount.drive(), mount.now(), Impact::Write, describe, work);
    }

    fn part(&self, bytes: Range<u64>) -> Option<Arc<dyn File>> {
        self.mount.drive().view().inode(self.ino).handles += 1;
        let (mount, name) = (self.mount.clone(), self.name.clone());
        Some(Arc::new(Handle { mount, name, pages: Pages::holding(bytes), ..*self }))
    }

    fn resize(&self, size: u64) -> Result<(), DiskError> {
        let describe = || format!("resize {} to {size}", self.name);
        self.mount.call(Impact::Write, describe, |drive, content| {
            content.add(self.key ^ size);
            drive.resize(self.ino, size, self.mount.now())
        })
    }

    fn resize_sparsely(&self, size: u64) -> Result<(), DiskError> {
        let describe = || format!("resize {} to {size}", self.name);
        self.mount.call(Impact::Write, describe, |drive, content| {
            content.add(self.key ^ size);
            drive.resize_sparsely(self.ino, size)
        })
    }

    fn reserve(&self, bytes: Range<u64>) -> Result<(), DiskError> {
        let (mut drive, now) = (self.mount.drive(), self.mount.now());
        let describe = || {
            format!("reserve {} bytes of {} at {}", bytes.end - bytes.start, self.name, bytes.start)
        };
        drive.reserve(self.ino, bytes.clone(), now).or_else(|error| {
            self.mount.record(&mut drive, now, Impact::Write, describe, |_, _| Err(error))
        })
    }

    fn release(&self, bytes: Range<u64>) {
        let bytes = bytes.start as usize..bytes.end as usize;
        self.mount.drive().view().inode(self.ino).space.release(bytes);
    }

    fn sync(&self) -> Result<(), DiskError> {
        let mount = &*self.mount;
        if mount.asking.load(Relaxed) {
            let point = self.sync_point(&mut mount.drive());
            let [first, end] = point.pages.0.map(u64::from);
            let handle = point.handle.map_or(0, NonZeroU32::get);
            let words = [point.ino as u64, point.changes, first, end, handle.into()];
            mount.answer.iter().zip(words).for_each(|(cell, word)| cell.store(word, Relaxed));
            mount.asking.store(false, Relaxed);
            return Ok(());
        }
        mount.call(
            Impact::SyncOrRename,
            || format!("sync {}", self.name),
            |drive, content| {
                content.add(self.key);
                mount.set_now(drive.block(mount.now()));
                let point = self.sync_point(drive);
                drive.finish_sync(point)
            },
        )
    }

    fn drop_cache(&self) -> Result<(), DiskError> {
        let describe = || format!("drop the cache of {}", self.name);
        self.mount.call(Impact::Read, describe, |drive, content| {
            content.add(!self.key);
            drive.drop_cache(self.ino);
            Ok(())
        })
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.mount.drive().view().close(self.ino);
    }
}
