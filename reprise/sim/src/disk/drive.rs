//! A file system with latency and faults. It also decides at which disk call a process dies.
//!
//! A file handle has no access to the [`World`](crate::world::World). So the world sets
//! [`Instructions`] here before a handler runs, and collects a [`Report`] afterwards.

use super::filesystem::Ino;
use super::image::PAGE;
use super::inode::InodeKind;
use super::page_cache::PageCache;
use super::{FileSystem, StrayWrite};
use crate::OsShim;
use crate::annotate::Annotator;
use crate::clock::Dials;
use crate::limits::Limit;
use crate::luck::{Draws, Latency, mix};
use reprise_host::DiskError;
use reprise_plan::Effect;
use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;

/// No file may be longer, so that a wild offset is an error and not an allocation.
const MAX_FILE_BYTES: u64 = 16 << 30;

#[derive(Default)]
pub(crate) struct Drive {
    /// What is really on the disk.
    pub files: FileSystem,
    /// A handler cannot be stopped halfway, so once its process is dead, the rest of it and the
    /// destructors run against this throwaway copy.
    scratch_copy: Option<FileSystem>,
    /// When the dead process first waited. Time passes for it from then on, but not for the machine.
    pub first_dead_wait: Option<u64>,
    /// When the latest change or sync was done.
    pub last_change: u64,
    /// How many handles that remember a failed sync the process has opened.
    pub(super) handles_opened: u32,
    /// How many it had opened when each file's sync last failed.
    opened_at_failure: BTreeMap<Ino, u32>,
    pub device_faults: DeviceFaults,
    pub instructions: Instructions,
    pub report: Report,
}

/// The faults in force on the device, which outlive a process. A fault is named by its index in the
/// plan.
#[derive(Default)]
pub(crate) struct DeviceFaults {
    pub luck: u64,
    pub latency: Latency,
    pub draws: Draws,
    pub read_latency: Latency,
    pub read_draws: Draws,
    pub page_cache: PageCache,
    /// The fault, and when it ends.
    pub stall: Option<(usize, u64)>,
    pub limits: super::limits::DriveLimits,
    pub stalls_block_writes: bool,
    /// Whether a sync in the directory tree makes the synced file's own path durable too.
    pub sync_keeps_name: bool,
    /// The most that its files may hold, if there is a limit.
    pub capacity: Option<u64>,
    pub full: Option<Limit>,
    pub failing_sync: Option<usize>,
    pub failing_read: Option<usize>,
    pub failing_write: Option<usize>,
    /// The I/O errors that wait for particular calls.
    pub aimed_errors: Vec<(reprise_plan::FaultKind, super::AwaitedCall)>,
    /// The kills that do.
    pub aimed_kills: Vec<super::AwaitedCall>,
    pub misdirecting: Option<usize>,
    /// Whether a watcher wants [`Report::points`].
    pub reports_points: bool,
}

#[derive(Default)]
pub(crate) struct Instructions {
    /// Present if calls are to be traced.
    pub tracing: Option<Annotator>,
    /// The process dies after this many more calls.
    pub calls_left: Option<u32>,
    /// The process dies after this many more calls of at least this impact.
    pub dies_within: Option<(Impact, u32)>,
    /// The process will be killed at this time, so a handler's call that blocks until then never
    /// returns.
    pub killed_at: Option<u64>,
    /// The same for the job that is running, if one is.
    pub job_killed_at: Option<u64>,
    /// A kill that waits for a call of this process alone, which is a tool.
    pub awaited_call: Option<super::crash_points::AwaitedCall>,
    /// Present if the process can read its clocks without a host call, and so must see them move in a wait.
    pub clocks: Option<(&'static dyn OsShim, Dials)>,
}

#[derive(Default)]
pub(crate) struct Report {
    pub calls: u32,
    pub traced: Vec<Effect>,
    /// The note on the bytes of the call that is being made.
    pub(super) carried: Option<Box<Effect>>,
    /// Faults that made a difference, and how.
    pub effects: Vec<(usize, &'static str)>,
    pub stray_write: Option<(usize, StrayWrite)>,
    /// The fault whose crash point has cut the process off.
    pub reached_crash_point: Option<usize>,
    pub points: Vec<crate::DiskPoint>,
}

/// How much a call changes.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub(crate) enum Impact {
    Read,
    Write,
    /// A sync, or a change of name.
    SyncOrRename,
}

/// The changes that a sync covers: to one file's data or, for a directory, to names.
#[derive(Clone, Copy)]
pub(crate) struct SyncPoint {
    pub(super) ino: Ino,
    pub(super) changes: u64,
    pub(super) pages: Pages,
    /// Its handle's number, if that fails for good once any sync of its file fails while it is open.
    /// Those of the real host do: Linux tells each open handle, and each remembers.
    pub(super) handle: Option<NonZeroU32>,
}

/// The first of some pages of a file, and the one after the last.
#[derive(Clone, Copy)]
pub(super) struct Pages(pub [u32; 2]);

impl Pages {
    pub const ALL: Pages = Pages([0, u32::MAX]);

    pub fn holding(bytes: Range<u64>) -> Pages {
        let pages = [bytes.start / PAGE as u64, bytes.end.div_ceil(PAGE as u64)];
        Pages(pages.map(|page| page.try_into().unwrap_or(u32::MAX)))
    }

    pub fn bytes(self) -> Range<usize> {
        self.0[0] as usize * PAGE..self.0[1] as usize * PAGE
    }
}

impl SyncPoint {
    pub fn digest(self) -> u64 {
        (self.ino as u64) << 40 ^ self.changes
    }
}

impl Drive {
    pub fn holding(files: FileSystem) -> Drive {
        Drive { files, ..Drive::default() }
    }

    /// From here on, nothing that the process does reaches the real disk.
    pub fn cut(&mut self) {
        crate::afterlife::note_death();
        self.scratch_copy.get_or_insert_with(|| self.files.clone());
    }

    pub fn is_cut(&self) -> bool {
        self.scratch_copy.is_some()
    }

    /// Detaches the dead process, and returns the drive for the next process.
    pub fn hand_over(&mut self) -> Drive {
        self.cut();
        let mut next = Drive::holding(std::mem::take(&mut self.files));
        next.device_faults = std::mem::take(&mut self.device_faults);
        next.files.close_all();
        next
    }

    /// The files as the process sees them.
    pub(super) fn view(&mut self) -> &mut FileSystem {
        self.scratch_copy.as_mut().unwrap_or(&mut self.files)
    }

    /// Counts a call that is about to be made. The process may die here.
    pub(super) fn admit(&mut self, impact: Impact) {
        if let Some(annotator) = self.instructions.tracing.as_ref().filter(|_| !self.is_cut()) {
            self.report.traced.extend((annotator.log_source)());
        }
        let spent = |left: &mut u32| left.checked_sub(1).map(|fewer| *left = fewer).is_none();
        let dies_within =
            self.instructions.dies_within.as_mut().filter(|(least, _)| impact >= *least);
        if self.instructions.calls_left.as_mut().is_some_and(spent)
            || dies_within.is_some_and(|(_, left)| spent(left))
        {
            self.cut();
        }
        self.report.calls = self.report.calls.saturating_add(u32::from(!self.is_cut()));
    }

    /// Notes which followed texts a read or a write carries.
    #[inline]
    pub(super) fn note_bytes(&mut self, bytes: &[u8]) {
        if let Some(annotator) = &self.instructions.tracing {
            self.report.carried = annotator.carries(bytes).map(Box::new);
        }
    }

    /// The stall that is in force, and when it ends.
    pub fn stall(&self, now: u64) -> Option<(usize, u64)> {
        self.device_faults.stall.filter(|&(_, until)| now < until)
    }

    /// On some disks a stall blocks even a change that only goes to the cache, as when a file
    /// system is frozen or its journal is full. Waits for such a stall to end, and returns the time
    /// afterwards.
    #[inline]
    pub(super) fn wait_out_stall(&mut self, now: u64) -> u64 {
        let is_held_up = self.device_faults.stalls_block_writes && self.stall(now).is_some();
        if is_held_up && !self.is_cut() { self.wait(now, 0, "a write stalled") } else { now }
    }

    /// Waits for a sync, and returns the time afterwards.
    pub(super) fn block(&mut self, now: u64) -> u64 {
        if self.is_cut() {
            self.first_dead_wait.get_or_insert(now);
            return now + self.device_faults.latency.typical.max(1);
        }
        let DeviceFaults { luck, latency, draws, .. } = &mut self.device_faults;
        let mut takes = latency.draw(draws.next(*luck, now));
        if let Some((longer, fault)) = self.device_faults.limits.begin_sync(now) {
            takes += longer;
            self.report.effects.push((fault, "a sync was slow"));
        }
        self.wait(now, takes, "a sync stalled")
    }

    /// Waits for any of these bytes that are not in memory, and returns the time afterwards.
    #[inline]
    pub(super) fn fetch(&mut self, ino: Ino, bytes: Range<u64>, now: u64) -> u64 {
        if self.is_cut() {
            return now;
        }
        let DeviceFaults { luck, read_latency, read_draws, page_cache, limits, .. } =
            &mut self.device_faults;
        let missing =
            if page_cache.touch(ino, bytes.clone()) { 0 } else { bytes.end - bytes.start };
        let mut takes =
            if missing > 0 { read_latency.draw(read_draws.next(mix(*luck, 1), now)) } else { 0 };
        if let Some((longer, fault)) = limits.begin_read(missing as usize, now) {
            takes += longer;
            self.report.effects.push((fault, "a read was slow"));
        }
        if takes == 0 {
            return now;
        }
        self.wait(now, takes, "a read stalled")
    }

    fn wait(&mut self, now: u64, takes: u64, if_stalled: &'static str) -> u64 {
        let stall = self.stall(now);
        self.report.effects.extend(stall.map(|(fault, _)| (fault, if_stalled)));
        let done = stall.map_or(now, |(_, until)| until) + takes;
        let Instructions { killed_at, job_killed_at, .. } = self.instructions;
        if job_killed_at.or(killed_at).is_some_and(|killed_at| killed_at <= done) {
            self.cut();
            return now;
        }
        done
    }

    /// The name of the file that a sync concerns, for traces.
    pub fn name_of(&self, point: SyncPoint) -> String {
        let names = &self.files.names;
        names.path_of(names.name(point.ino).unwrap_or("a removed file"))
    }

    /// Ends a sync, and lets go of the handle that it held.
    pub fn finish_sync(&mut self, point: SyncPoint) -> Result<(), DiskError> {
        let last_failed = self.opened_at_failure.get(&point.ino);
        if point.handle.zip(last_failed).is_some_and(|(handle, &last)| handle.get() <= last) {
            self.view().close(point.ino);
            return Err(sync_error());
        }
        let failure = if self.is_cut() { None } else { self.device_faults.failing_sync.take() };
        self.report.effects.extend(failure.map(|fault| (fault, "a sync failed")));
        self.opened_at_failure.extend(failure.map(|_| (point.ino, self.handles_opened)));
        let keeps_name = self.device_faults.sync_keeps_name;
        let files = self.view();
        let is_this = |it: &SyncPoint| {
            (it.ino, it.pages.0) == (point.ino, point.pages.0) && it.changes <= point.changes
        };
        files.owed_syncs.retain(|owed| !is_this(owed));
        if files.kind(point.ino) == InodeKind::Directory {
            if failure.is_none() {
                files.sync_entries(point.ino, point.changes, keeps_name);
            }
        } else if failure.is_some() {
            files.inode(point.ino).fail_sync(point.changes, point.pages.bytes());
            files.generation += 1;
        } else {
            let rewrote = files.inode(point.ino).sync(point.changes, point.pages.bytes());
            files.generation += u64::from(rewrote);
            if keeps_name {
                files.sync_entries(point.ino, u64::MAX, true);
            }
        }
        files.close(point.ino);
        failure.map_or(Ok(()), |_| Err(sync_error()))
    }

    /// Ends the syncs that a dead process had to finish before it could die.
    pub fn finish_owed_syncs(&mut self) {
        // A failure is kept for a process that can be told of it.
        let failure = self.device_faults.failing_sync.take();
        for point in std::mem::take(&mut self.files.owed_syncs) {
            self.files.touch(point.ino);
            if let Some(inode) = &mut self.files.inodes[point.ino] {
                inode.handles += 1;
                self.finish_sync(point).expect("no fault waits");
            }
        }
        self.device_faults.failing_sync = failure;
    }

    /// Fails if a fault waits for this kind of call.
    #[inline]
    pub(super) fn fail_once(
        &mut self,
        waiting: impl FnOnce(&mut DeviceFaults) -> &mut Option<usize>,
        what: &'static str,
    ) -> Result<(), DiskError> {
        let is_alive = !self.is_cut();
        let Some(fault) = waiting(&mut self.device_faults).take_if(|_| is_alive) else {
            return Ok(());
        };
        self.report.effects.push((fault, what));
        Err(sync_error())
    }

    /// Makes the disk full: files can grow only into space that the system frees from now on.
    pub fn fill(&mut self, fault: usize, until: u64) {
        let until = self.device_faults.full.map_or(until, |full| full.until.max(until));
        self.device_faults.full =
            Some(Limit { fault, until, amount: self.files.bytes_used() as u64 });
    }

    /// Refuses if the disk cannot take `growth` more bytes.
    pub(super) fn make_room(&mut self, growth: u64, now: u64) -> Result<(), DiskError> {
        let overflows = |capacity| growth > 0 && self.files.bytes_used() as u64 + growth > capacity;
        if self.device_faults.capacity.is_some_and(overflows) && !self.is_cut() {
            return Err(DiskError::Full);
        }
        self.keep_within_room(growth, now)?;
        match self.device_faults.full {
            Some(full) if growth > 0 && now < full.until && !self.is_cut() => {
                if growth <= full.amount.saturating_sub(self.files.bytes_used() as u64) {
                    return Ok(());
                }
                self.report.effects.push((full.fault, "the disk was full"));
                Err(DiskError::Full)
            }
            _ => Ok(()),
        }
    }

    fn make_room_in(&mut self, ino: Ino, bytes: Range<usize>, now: u64) -> Result<(), DiskError> {
        let growth = self.view().inode(ino).space.lacking(bytes);
        self.make_room(growth as u64, now)
    }

    pub(super) fn reserve(
        &mut self,
        ino: Ino,
        bytes: Range<u64>,
        now: u64,
    ) -> Result<(), DiskError> {
        let bytes = extent(bytes.start, bytes.end - bytes.start)?;
        if self.view().inode(ino).space.writable(bytes.clone()) < bytes.len() {
            self.make_room_in(ino, bytes.clone(), now)?;
        }
        self.view().inode(ino).space.reserve(bytes);
        Ok(())
    }

    /// Takes room for what it adds.
    pub(super) fn resize(&mut self, ino: Ino, len: u64, now: u64) -> Result<(), DiskError> {
        let old_len = self.view().inode(ino).cache().len() as u64;
        let added = extent(old_len, len.saturating_sub(old_len))?;
        self.make_room_in(ino, added.clone(), now)?;
        self.view().inode(ino).space.reserve(added);
        self.resize_sparsely(ino, len)
    }

    pub(super) fn resize_sparsely(&mut self, ino: Ino, len: u64) -> Result<(), DiskError> {
        self.view().inode(ino).resize(extent(0, len)?.end);
        Ok(())
    }

    pub(super) fn write(
        &mut self,
        ino: Ino,
        offset: u64,
        bytes: &[u8],
        now: u64,
    ) -> Result<(), DiskError> {
        self.fail_once(|it| &mut it.failing_write, "a write failed")?;
        if bytes.is_empty() {
            return Ok(());
        }
        let range = extent(offset, bytes.len() as u64)?;
        let room = self.make_room_in(ino, range.clone(), now);
        if room.is_err() {
            let fits = self.view().inode(ino).space.writable(range).min(bytes.len() - 1);
            self.view().inode(ino).write(offset as usize, &bytes[..fits]);
            return room;
        }
        self.put(ino, offset, bytes, false, now);
        Ok(())
    }

    /// Writes as many of the bytes as there is room for, and fails only if that is none.
    pub(super) fn write_some(
        &mut self,
        ino: Ino,
        offset: u64,
        bytes: &[u8],
        now: u64,
    ) -> Result<usize, DiskError> {
        self.fail_once(|it| &mut it.failing_write, "a write failed")?;
        if bytes.is_empty() {
            return Ok(0);
        }
        let range = extent(offset, bytes.len() as u64)?;
        let mut count = self.view().inode(ino).space.writable(range.clone());
        if count < bytes.len() {
            match self.make_room_in(ino, range, now) {
                Ok(()) => count = bytes.len(),
                Err(error) if count == 0 => return Err(error),
                Err(_) => {}
            }
        }
        self.put(ino, offset, &bytes[..count], false, now);
        Ok(count)
    }

    /// Makes a write for which there is room.
    pub(super) fn put(&mut self, ino: Ino, offset: u64, bytes: &[u8], is_mapped: bool, now: u64) {
        let offset = offset as usize;
        if !self.is_cut()
            && let Some(fault) = self.device_faults.misdirecting.take()
        {
            let old = self.files.inode(ino).cache().to_vec(offset..offset + bytes.len());
            self.report.stray_write =
                Some((fault, StrayWrite { ino, offset, old, new: bytes.into() }));
        }
        if !self.is_cut() {
            self.device_faults.limits.wrote(bytes.len(), now);
            self.device_faults.page_cache.touch(ino, offset as u64..(offset + bytes.len()) as u64);
        }
        self.view().inode(ino).put(offset, bytes, is_mapped);
    }

    pub(super) fn drop_cache(&mut self, ino: Ino) {
        if !self.is_cut() {
            self.device_faults.page_cache.forget_file(ino);
        }
        self.view().inode(ino).drop_cache();
    }
}

/// Some bytes of a file, unless no file can have them.
pub(super) fn extent(offset: u64, len: u64) -> Result<Range<usize>, DiskError> {
    let end = offset.checked_add(len).filter(|&end| end <= MAX_FILE_BYTES);
    Ok(offset as usize..end.ok_or(DiskError::Full)? as usize)
}

pub(crate) fn sync_error() -> DiskError {
    DiskError::Io("input/output error".into())
}
