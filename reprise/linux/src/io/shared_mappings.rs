//! Files mapped into memory.
//!
//! A mapping is a copy of the file. For a shared mapping, the copy and the file are kept alike in
//! both directions. A write to the file is repeated in each mapping. A writable mapping's pages
//! are protected, and the first store to one makes it *watched*. Before each system call, and at
//! the end of each event, whatever has changed in the watched pages is written to the file. From
//! there on it is an unsynced write like any other: it survives a crash, but perhaps not a power loss.

use super::Kind;
use super::files::{errno, size_of};
use crate::errno::{EACCES, EINVAL, ENODEV, Result};
use crate::kernel::{Answer, GuestProcess, Kernel, Running, fail};
use crate::sys::PAGE;
use crate::sys::pages::Access;
use reprise_host::File;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// With more watched pages than this, comparing them costs more than protecting them again.
const WATCHED_MAX: usize = 32;

type Page = [u8; PAGE as usize];

pub(crate) struct SharedMapping {
    range: Range<u64>,
    file: Arc<dyn File>,
    inode: u64,
    /// The place in the file of the mapping's first byte.
    offset: u64,
    is_writable: bool,
    /// By address, each with the bytes that the file has there.
    watched: BTreeMap<u64, Box<Page>>,
}

impl SharedMapping {
    /// The same file, from the place that is mapped at `address` on.
    fn part(&self, address: u64, range: Range<u64>) -> SharedMapping {
        let offset = self.offset + (address - self.range.start);
        SharedMapping { range, file: self.file.clone(), offset, watched: BTreeMap::new(), ..*self }
    }

    pub fn moved_to(&self, range: Range<u64>) -> SharedMapping {
        self.part(self.range.start, range)
    }

    /// The addresses at which some bytes of the file are mapped.
    fn addresses_of(&self, bytes: Range<u64>) -> Range<u64> {
        let length = self.range.end - self.range.start;
        let address = |byte: u64| self.range.start + byte.saturating_sub(self.offset).min(length);
        address(bytes.start)..address(bytes.end)
    }

    fn watch(
        &mut self,
        process_memory: &mut crate::memory::AddressSpace,
        range: Range<u64>,
    ) -> bool {
        let (start, end) =
            (range.start.max(self.range.start) / PAGE * PAGE, range.end.min(self.range.end));
        let mut any_is_new = false;
        for page in (start..end).step_by(PAGE as usize).filter(|_| self.is_writable) {
            self.watched.entry(page).or_insert_with(|| {
                any_is_new = true;
                process_memory.unprotect(page..page + PAGE);
                Box::new(process_memory.read(page).expect("the page is mapped"))
            });
        }
        any_is_new
    }
}

impl Kernel {
    /// Fills a new mapping.
    pub fn map_file(
        &mut self,
        range: Range<u64>,
        descriptor: i32,
        offset: u64,
        is_shared: bool,
        protection: i32,
    ) -> Result<()> {
        let id = self.object_of(descriptor)?;
        let (access, mut bytes) = (self.io.objects[id].flags & libc::O_ACCMODE, Vec::new());
        let (length, writes) =
            ((range.end - range.start) as usize, protection & libc::PROT_WRITE != 0);
        match self.io.kind(id) {
            _ if access == libc::O_WRONLY || is_shared && writes && access != libc::O_RDWR => {
                return Err(EACCES);
            }
            Kind::File(file) if is_shared => {
                let (inode, file, is_writable) = (file.inode, file.handle.clone(), writes);
                return self.share(SharedMapping {
                    range,
                    file,
                    inode,
                    offset,
                    is_writable,
                    watched: BTreeMap::new(),
                });
            }
            Kind::File(file) => file.read(Some(offset), length, &mut bytes)?,
            Kind::ReadOnly(file) => file.read(Some(offset), length, &mut bytes),
            Kind::Zero => {}
            _ => return Err(ENODEV),
        }
        self.memory().write_bytes(range.start, &bytes)
    }

    pub fn share(&mut self, mapping: SharedMapping) -> Result<()> {
        let filled = mapping.addresses_of(0..size_of(&*mapping.file));
        let memory = &mut self.process_mut().memory;
        memory.unprotect(mapping.range.clone());
        // A large file is often mostly zeros, and those pages are better left untouched.
        let mut buffer = vec![0; (filled.end - filled.start).min(1 << 20) as usize];
        for start in filled.clone().step_by(1 << 20) {
            let piece = &mut buffer[..(filled.end - start).min(1 << 20) as usize];
            mapping.file.read(mapping.offset + (start - filled.start), piece).map_err(errno)?;
            for (page, bytes) in (start..).step_by(PAGE as usize).zip(piece.chunks(PAGE as usize)) {
                if bytes != &[0; PAGE as usize][..bytes.len()] {
                    memory.write_bytes(page, bytes)?;
                }
            }
        }
        if mapping.is_writable {
            memory.protect(mapping.range.clone(), Access::ReadAndRun);
        }
        self.process_mut().shared_mappings.push(mapping);
        Ok(())
    }

    /// The shared mapping that holds an address, from there on.
    pub fn shared_mapping_at(&self, address: u64) -> Option<SharedMapping> {
        let mapping =
            self.process().shared_mappings.iter().find(|it| it.range.contains(&address))?;
        Some(mapping.part(address, address..mapping.range.end))
    }

    /// Lets the program store to shared mappings in a range, after an `mprotect`.
    pub fn allow_stores(&mut self, range: Range<u64>) {
        let GuestProcess { shared_mappings, memory, .. } = self.process_mut();
        for mapping in shared_mappings
            .iter_mut()
            .filter(|it| it.range.start < range.end && range.start < it.range.end)
        {
            if !std::mem::replace(&mut mapping.is_writable, true) {
                memory.protect(mapping.range.clone(), Access::ReadAndRun);
            }
        }
    }

    /// Ends the sharing of a range. Its changes were written back before the present system call.
    pub fn forget_shared_mappings(&mut self, range: Range<u64>) {
        let mappings = &mut self.process_mut().shared_mappings;
        let overlapping: Vec<_> = mappings
            .extract_if(.., |it| it.range.start < range.end && range.start < it.range.end)
            .collect();
        for mut mapping in overlapping {
            for rest in [mapping.range.start..range.start, range.end..mapping.range.end] {
                if !rest.is_empty() {
                    let watched = mapping.watched.extract_if(rest.clone(), |_, _| true).collect();
                    mappings.push(SharedMapping { watched, ..mapping.part(rest.start, rest) });
                }
            }
        }
    }

    /// Lets the current process change these bytes. Says whether any of them were protected.
    pub fn begin_watching(&mut self, range: Range<u64>) -> bool {
        let GuestProcess { shared_mappings, memory, .. } = self.process_mut();
        let any_is_new =
            shared_mappings.iter_mut().fold(false, |any, it| it.watch(memory, range.clone()) | any);
        self.io.watches_pages |= any_is_new;
        any_is_new
    }

    /// Repeats a write to a file in its mappings.
    pub(super) fn update_mappings(&mut self, inode: u64, start: u64, bytes: &[u8]) {
        for (_, GuestProcess { shared_mappings, memory, .. }) in self.processes.iter_mut() {
            for mapping in shared_mappings.iter_mut().filter(|it| it.inode == inode) {
                let range = mapping.addresses_of(start..start + bytes.len() as u64);
                if range.is_empty() {
                    continue;
                }
                let skipped = mapping.offset.saturating_sub(start) as usize;
                self.io.watches_pages |= mapping.watch(memory, range.clone());
                let written = memory.write_bytes(
                    range.start,
                    &bytes[skipped..][..(range.end - range.start) as usize],
                );
                written.expect("the pages are mapped and watched");
                for (&page, known) in
                    mapping.watched.range_mut(range.start / PAGE * PAGE..range.end)
                {
                    **known = memory.read(page).expect("the page is mapped");
                }
            }
        }
    }

    /// Zeroes what a truncation has cut off, in case the file grows again.
    pub(super) fn clear_mappings(&mut self, inode: u64, bytes: Range<u64>) {
        let is_mapped =
            |(_, it): (_, &GuestProcess)| it.shared_mappings.iter().any(|it| it.inode == inode);
        if !bytes.is_empty() && self.processes.iter().any(is_mapped) {
            self.update_mappings(inode, bytes.start, &vec![0; (bytes.end - bytes.start) as usize]);
        }
    }

    /// Writes to their files whatever has changed in the watched pages.
    #[inline]
    pub fn write_back_mappings(&mut self) {
        if self.io.watches_pages {
            self.write_back_watched_pages();
        }
    }

    #[inline(never)]
    fn write_back_watched_pages(&mut self) {
        let (mut changes, mut any_is_watched) = (Vec::new(), false);
        for (_, GuestProcess { shared_mappings, memory, .. }) in self.processes.iter_mut() {
            for mapping in shared_mappings {
                for (&address, known) in &mut mapping.watched {
                    let page: Page = memory.read(address).expect("the page is mapped");
                    if page != **known {
                        let differs = |index: &usize| page[*index] != known[*index];
                        let first = (0..page.len()).find(differs).unwrap_or(0);
                        let end = (0..page.len()).rfind(differs).unwrap_or(0) + 1;
                        let start = mapping.offset + (address - mapping.range.start) + first as u64;
                        changes.push((
                            mapping.file.clone(),
                            mapping.inode,
                            start,
                            page[first..end].to_vec(),
                        ));
                        **known = page;
                    }
                }
                if mapping.watched.len() > WATCHED_MAX {
                    mapping.watched.clear();
                    memory.protect(mapping.range.clone(), Access::ReadAndRun);
                }
                any_is_watched |= !mapping.watched.is_empty();
            }
        }
        self.io.watches_pages = any_is_watched;
        for (file, inode, start, mut bytes) in changes {
            // A store beyond the end of the file is lost. One within it cannot fail, since it only
            // reaches the page cache, so a `write_error` fault that meets it is spent in vain.
            bytes.truncate(size_of(&*file).saturating_sub(start) as usize);
            if !bytes.is_empty() && (0..2).any(|_| file.write(start, &bytes).is_ok()) {
                self.update_mappings(inode, start, &bytes);
            }
        }
    }
}

impl Running<'_> {
    /// It syncs the whole file, which is more than Linux promises.
    pub fn msync(&mut self, address: u64, flags: i32) -> Answer {
        match self.shared_mapping_at(address) {
            _ if !address.is_multiple_of(PAGE) => fail(EINVAL),
            Some(mapping) if flags & libc::MS_SYNC != 0 => self.sync_and_answer(&mapping.file, 0),
            _ => Ok(0),
        }
    }
}
