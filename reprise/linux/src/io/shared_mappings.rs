//! Files mapped into memory.
//!
//! A mapping is a copy of the file. For a shared mapping, the copy and the file are kept alike in
//! both directions. A write to the file is repeated in each mapping. The pages are protected, and
//! the first store to a writable one makes it *watched*. Before each system call, before another
//! process runs, and at the end of each event, whatever has changed in the watched pages is written
//! to the file. From there on it is an unsynced write like any other: it survives a crash, but
//! perhaps not a power loss.
//!
//! A process may map one page twice. While one copy is watched the others are *hidden*, so that an
//! access to them faults and brings them up to date.
//!
//! The pages of a private mapping follow the file in the same way, until they can be stored to.

use super::Kind;
use super::files::{OpenFile, errno, size_of};
use crate::errno::{EACCES, EINVAL, ENODEV, ENOMEM, Result};
use crate::kernel::{Answer, GuestProcess, Kernel, ProcessId, Running, fail};
use crate::memory::{AddressSpace, Purpose};
use crate::root::EntryId;
use crate::sys::PAGE;
use crate::sys::pages::Access;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// With more watched pages than this, comparing them costs more than protecting them again.
const WATCHED_MAX: usize = 32;

type Page = [u8; PAGE as usize];
/// The registers with which an instruction runs, its own address among them.
pub(super) type Instruction = [u64; 17];

pub(crate) struct SharedMapping {
    range: Range<u64>,
    /// Its offset is the place in the file of the mapping's first byte.
    file: OpenFile,
    /// The file's size. The pages after the one that holds its end cannot be accessed.
    size: u64,
    /// What the program has asked for: `None`, `Read` or `All`.
    allowed: Access,
    is_private: bool,
    /// Whether stores may reach the file, which must have been opened for writing.
    may_be_writable: bool,
    /// By address, each with the bytes that the file has there.
    watched: BTreeMap<u64, Box<Page>>,
    hidden: BTreeSet<u64>,
}

/// What an access to a protected page of a shared mapping comes to, unless it is simply forbidden.
pub(crate) enum MappingFault {
    /// The instruction can be tried again.
    Resolved,
    /// The page lies past the end of the file, or is a hole for which the disk has no room.
    NoPage,
    Unsupported(&'static str),
}

fn overlap(a: &Range<u64>, b: &Range<u64>) -> Range<u64> {
    a.start.max(b.start)..a.end.min(b.end)
}

impl SharedMapping {
    /// An attachment of System V memory.
    pub(super) fn of_segment(range: Range<u64>, file: OpenFile, writes: bool) -> SharedMapping {
        SharedMapping {
            range,
            size: file.size(),
            file,
            allowed: if writes { Access::All } else { Access::Read },
            is_private: false,
            may_be_writable: writes,
            watched: BTreeMap::new(),
            hidden: BTreeSet::new(),
        }
    }

    pub(super) fn inode(&self) -> u64 {
        self.file.inode
    }

    /// Its pages, if the file's first byte is at this address, or was before it was unmapped.
    pub(super) fn pages_if_based_at(&self, address: u64) -> Option<Range<u64>> {
        (self.range.start.checked_sub(self.file.offset) == Some(address))
            .then(|| self.range.clone())
    }

    fn offset_of(&self, address: u64) -> u64 {
        self.file.offset + (address - self.range.start)
    }

    /// The same file, from the place that is mapped at `address` on.
    fn part(&self, address: u64, range: Range<u64>) -> SharedMapping {
        let file = OpenFile { offset: self.offset_of(address), ..self.file.clone() };
        SharedMapping { range, file, watched: BTreeMap::new(), hidden: BTreeSet::new(), ..*self }
    }

    pub fn moved_to(&self, range: Range<u64>) -> SharedMapping {
        self.part(self.range.start, range)
    }

    /// The addresses at which some bytes of the file are mapped.
    fn addresses_of(&self, bytes: Range<u64>) -> Range<u64> {
        let length = self.range.end - self.range.start;
        let address = |it: u64| self.range.start + it.saturating_sub(self.file.offset).min(length);
        address(bytes.start)..address(bytes.end)
    }

    /// Where the pages that the file has end.
    fn accessible_end(&self) -> u64 {
        self.addresses_of(0..self.size.next_multiple_of(PAGE)).end
    }

    fn is_writable(&self) -> bool {
        self.allowed == Access::All
    }

    fn access(&self) -> Access {
        if self.is_writable() { Access::Tracked } else { self.allowed }
    }

    pub fn purpose(&self) -> Purpose {
        match (self.is_private, self.is_writable()) {
            (false, _) => Purpose::SharedFile,
            (true, false) => Purpose::File,
            (true, true) => Purpose::WritableFile,
        }
    }

    /// Makes no page watched or hidden. Any changes must have been written back.
    fn protect(&mut self, memory: &mut AddressSpace) {
        self.watched.clear();
        self.hidden.clear();
        memory.protect(self.range.start..self.accessible_end(), self.access());
        memory.protect(self.accessible_end()..self.range.end, Access::None);
    }

    /// The same, but leaves its other pages alone. Code there would have to be searched and copied again.
    fn protect_pages_in_use(&mut self, memory: &mut AddressSpace) {
        let pages = std::mem::take(&mut self.watched).into_keys();
        let pages = pages.chain(std::mem::take(&mut self.hidden));
        for page in pages.filter(|&it| it < self.accessible_end()) {
            memory.protect(page..page + PAGE, self.access());
        }
    }

    /// Gives the copy what the file now has at some mapped addresses.
    fn update(&mut self, memory: &AddressSpace, address: u64, bytes: &[u8]) {
        memory.overwrite(address, bytes);
        let range = address..address + bytes.len() as u64;
        for (&page, known) in self.watched.range_mut(address / PAGE * PAGE..range.end) {
            let part = overlap(&range, &(page..page + PAGE));
            let length = (part.end - part.start) as usize;
            known[(part.start - page) as usize..][..length]
                .copy_from_slice(&bytes[(part.start - address) as usize..][..length]);
        }
    }

    fn follow_size(&mut self, memory: &mut AddressSpace, size: u64) {
        let (old_end, was_longer) = (self.accessible_end(), self.size > size);
        self.size = size;
        let end = self.accessible_end();
        if end > old_end {
            memory.protect(old_end..end, self.access());
        } else if was_longer {
            // What has been cut off reads as zeros if the file grows again.
            self.watched.retain(|&page, _| page < end);
            memory.withdraw(end..old_end);
            let tail = self.addresses_of(size..size.next_multiple_of(PAGE));
            if !tail.is_empty() {
                self.update(memory, tail.start, &vec![0; (tail.end - tail.start) as usize]);
            }
        }
    }

    /// The addresses that may differ from the file. A page's changes make one write, since Linux
    /// too writes them to the disk together.
    fn changes(&self, memory: &AddressSpace) -> Vec<Range<u64>> {
        let in_page = |address: u64, known: &Page| {
            (!memory.holds(address, known)).then(|| {
                let page: Page = memory.read(address).expect("the page is mapped");
                let differs = |index: &usize| page[*index] != known[*index];
                let first = (0..page.len()).find(differs).unwrap_or(0) as u64;
                address + first..address + (0..page.len()).rfind(differs).unwrap_or(0) as u64 + 1
            })
        };
        let by_stores = self.watched.iter().filter_map(|(&page, known)| in_page(page, known));
        let by_calls = memory.tracked_writes.borrow();
        let by_calls = by_calls.iter().map(|it| overlap(it, &self.range));
        by_calls.filter(|it| !it.is_empty()).chain(by_stores).collect()
    }
}

impl GuestProcess {
    /// Gives a child that has a copy of this process's memory its shared mappings too.
    pub fn share_mappings_with(&self, child: &mut GuestProcess) {
        for mapping in &self.shared_mappings {
            let mut mapping = mapping.moved_to(mapping.range.clone());
            mapping.protect(&mut child.memory);
            child.shared_mappings.push(mapping);
        }
    }

    /// Each range at which it shares a file, with the inode and the offset of its first byte.
    pub fn shared_files(&self) -> impl Iterator<Item = (Range<u64>, u64, u64)> {
        let shared = self.shared_mappings.iter().filter(|it| !it.is_private);
        shared.map(|it| (it.range.clone(), it.file.inode, it.file.offset))
    }

    /// Whether it can store to an address through which another process could see that.
    pub fn shares_writable_memory_at(&self, address: u64) -> bool {
        let mut mappings = self.shared_mappings.iter();
        mappings.any(|it| !it.is_private && it.is_writable() && it.range.contains(&address))
            || self.memory.marks.shared.contains(address)
    }

    /// The inode and the offset of the byte that is shared at an address.
    pub fn shared_byte(&self, address: u64) -> Option<(u64, u64)> {
        let (range, inode, offset) = self.shared_files().find(|it| it.0.contains(&address))?;
        Some((inode, offset + (address - range.start)))
    }

    /// Makes ordinary memory of the pages of private mappings that can be stored to.
    fn detach_private_pages(&mut self) {
        let writable = self.shared_mappings.iter().filter(|it| it.is_private && it.is_writable());
        let ranges = writable.map(|it| it.range.start..it.accessible_end());
        for range in Vec::from_iter(ranges.filter(|it| !it.is_empty())) {
            self.take_shared_mappings(&range);
            self.memory.unprotect(range);
        }
    }

    /// Splits the shared mappings at the ends of a range, and takes those inside it out. Their
    /// changes were written back before the present system call.
    pub fn take_shared_mappings(&mut self, range: &Range<u64>) -> Vec<SharedMapping> {
        let mappings = &mut self.shared_mappings;
        let mut taken: Vec<_> =
            mappings.extract_if(.., |it| !overlap(&it.range, range).is_empty()).collect();
        for mapping in &mut taken {
            for rest in [mapping.range.start..range.start, range.end..mapping.range.end] {
                if !rest.is_empty() {
                    let watched = mapping.watched.extract_if(rest.clone(), |_, _| true).collect();
                    mappings.push(SharedMapping { watched, ..mapping.part(rest.start, rest) });
                }
            }
            let inside = overlap(&mapping.range, range);
            *mapping = mapping.part(inside.start, inside);
        }
        taken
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
        allowed: Access,
    ) -> Result<()> {
        let id = self.opened_object(descriptor)?;
        let access = self.io.objects[id].flags & libc::O_ACCMODE;
        let (length, writes) = ((range.end - range.start) as usize, allowed == Access::All);
        let following = |file: OpenFile, size| SharedMapping {
            range: range.clone(),
            size,
            file: OpenFile { offset, ..file },
            allowed,
            is_private: !is_shared,
            may_be_writable: is_shared && access == libc::O_RDWR,
            watched: BTreeMap::new(),
            hidden: BTreeSet::new(),
        };
        let may_change = |&entry: &EntryId| !self.image.roots.entry(entry).is_read_only;
        let bytes = match &self.io.objects[id].kind {
            _ if access == libc::O_WRONLY || is_shared && writes && access != libc::O_RDWR => {
                return Err(EACCES);
            }
            Kind::File(file) => return self.share(following(file.clone(), file.size())),
            Kind::ReadOnly(file)
                if let Some(entry) = file.entry.filter(may_change)
                    && !file.is_code() =>
            {
                return self.share(following(self.open_in_root(entry), file.size()));
            }
            Kind::ReadOnly(file) => file.part(offset, length),
            Kind::Zero => Default::default(),
            _ => return Err(ENODEV),
        };
        self.processes[self.current_process].memory.write_bytes(range.start, &bytes)?;
        self.process_mut().memory.set_access(range, allowed);
        Ok(())
    }

    pub fn share(&mut self, mut mapping: SharedMapping) -> Result<()> {
        if let Some(common) = self.common_number(&mapping.file.path, mapping.file.inode) {
            self.io.public.mapped.borrow_mut().entry(common).or_default();
        }
        let filled = mapping.addresses_of(0..mapping.size);
        let memory = &mut self.process_mut().memory;
        memory.unprotect(mapping.range.clone());
        // A large file is often mostly zeros, and those pages are better left untouched.
        let mut buffer = vec![0; (filled.end - filled.start).min(1 << 20) as usize];
        for start in filled.clone().step_by(1 << 20) {
            let piece = &mut buffer[..(filled.end - start).min(1 << 20) as usize];
            mapping.file.handle.read(mapping.offset_of(start), piece).map_err(errno)?;
            for (page, bytes) in (start..).step_by(PAGE as usize).zip(piece.chunks(PAGE as usize)) {
                if bytes != &[0; PAGE as usize][..bytes.len()] {
                    memory.write_bytes(page, bytes)?;
                }
            }
        }
        mapping.protect(memory);
        self.io.has_writable_mappings |= mapping.is_writable() && mapping.may_be_writable;
        self.process_mut().shared_mappings.push(mapping);
        self.process_mut().detach_private_pages();
        Ok(())
    }

    /// What each mapping of an inode, in any process, has open.
    pub(super) fn mapped_files(&mut self, inode: u64) -> impl Iterator<Item = &mut OpenFile> {
        let mappings = self.processes.iter_mut().flat_map(|(_, it)| &mut it.shared_mappings);
        mappings.map(|it| &mut it.file).filter(move |it| it.inode == inode)
    }

    /// The shared mapping that holds an address, from there on.
    pub fn shared_mapping_at(&self, address: u64) -> Option<SharedMapping> {
        let mapping =
            self.process().shared_mappings.iter().find(|it| it.range.contains(&address))?;
        Some(mapping.part(address, address..mapping.range.end))
    }

    /// `mprotect`, for the pages in a range that follow a file.
    pub fn protect_mapped_files(&mut self, range: Range<u64>, allowed: Access) -> Result<()> {
        let (process, mut result, mut reaches_file) = (self.process_mut(), Ok(()), false);
        for mut mapping in process.take_shared_mappings(&range) {
            if allowed == Access::All && !mapping.is_private && !mapping.may_be_writable {
                result = Err(EACCES);
            } else {
                mapping.allowed = allowed;
            }
            reaches_file |= mapping.is_writable() && mapping.may_be_writable;
            mapping.protect(&mut process.memory);
            process.shared_mappings.push(mapping);
        }
        process.detach_private_pages();
        self.io.has_writable_mappings |= reaches_file;
        result
    }

    /// Ends the sharing of a range.
    pub fn forget_shared_mappings(&mut self, range: Range<u64>) {
        self.process_mut().take_shared_mappings(&range);
    }

    /// Handles the current thread's access to a protected address, if a shared mapping explains it.
    pub fn fault_in_mapping(&mut self, address: u64) -> Option<MappingFault> {
        let instruction = self.thread().general_registers();
        let GuestProcess { shared_mappings, memory, .. } = self.process_mut();
        let place = shared_mappings.iter().position(|it| it.range.contains(&address))?;
        let (mapping, page) = (&mut shared_mappings[place], address / PAGE * PAGE);
        if mapping.allowed == Access::None {
            return None;
        }
        if page >= mapping.accessible_end() {
            return Some(MappingFault::NoPage);
        }
        let Ok(known) = memory.read(page) else {
            return Some(self.reveal_hidden_pages(instruction));
        };
        if !mapping.is_writable() || mapping.watched.contains_key(&page) {
            return None;
        }
        let (inode, offset) = (mapping.file.inode, mapping.offset_of(page));
        if mapping.file.handle.reserve(offset..mapping.size.min(offset + PAGE)).is_err() {
            return Some(MappingFault::NoPage);
        }
        mapping.watched.insert(page, Box::new(known));
        memory.unprotect(page..page + PAGE);
        for other in shared_mappings.iter_mut().filter(|it| it.file.inode == inode) {
            let copy = other.addresses_of(offset..offset + PAGE);
            if !copy.is_empty() && copy.start != page {
                other.hidden.insert(copy.start);
                memory.protect(copy, Access::None);
            }
        }
        self.io.last_tracked_store = Some(instruction);
        Some(MappingFault::Resolved)
    }

    fn reveal_hidden_pages(&mut self, instruction: Instruction) -> MappingFault {
        self.write_back_mappings();
        // One that has just hidden the page itself would fault on one copy or the other for ever.
        if self.io.last_tracked_store.take() == Some(instruction) {
            return MappingFault::Unsupported("an instruction that uses two mappings of one page");
        }
        MappingFault::Resolved
    }

    /// Brings a file's mappings up to date after a change of its size, or a write of these bytes.
    pub(super) fn update_mappings(&mut self, inode: u64, size: u64, start: u64, bytes: &[u8]) {
        let has_only_resized = bytes.is_empty();
        let changed =
            if has_only_resized { size..u64::MAX } else { start..start + bytes.len() as u64 };
        self.announce_change(inode, changed);
        self.update_own_mappings(inode, size, start, bytes);
    }

    pub(super) fn update_own_mappings(&mut self, inode: u64, size: u64, start: u64, bytes: &[u8]) {
        for (_, process) in self.processes.iter_mut() {
            let GuestProcess { shared_mappings, memory, .. } = process;
            for mapping in shared_mappings.iter_mut().filter(|it| it.file.inode == inode) {
                mapping.follow_size(memory, size);
                let range = mapping.addresses_of(start..start + bytes.len() as u64);
                if !range.is_empty() {
                    let skipped = mapping.file.offset.saturating_sub(start) as usize;
                    let bytes = &bytes[skipped..][..(range.end - range.start) as usize];
                    mapping.update(memory, range.start, bytes);
                }
            }
            process.detach_private_pages();
        }
    }

    /// Writes to their files whatever the current process has changed in its shared mappings. Any
    /// other process had that done when it last ran.
    #[inline]
    pub fn write_back_mappings(&mut self) {
        if self.io.has_writable_mappings {
            self.write_back_mappings_of(self.current_process);
        }
    }

    #[inline(never)]
    fn write_back_mappings_of(&mut self, id: ProcessId) {
        let Some(GuestProcess { shared_mappings, memory, .. }) = self.processes.get_mut(id) else {
            return;
        };
        let has_hidden_pages = shared_mappings.iter().any(|it| !it.hidden.is_empty());
        let mut changes = Vec::new();
        for mapping in shared_mappings {
            for range in mapping.changes(memory) {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                memory.read_bytes(range.start, &mut bytes).expect("the pages are mapped");
                if !mapping.watched.is_empty() {
                    mapping.update(memory, range.start, &bytes);
                }
                let OpenFile { handle, inode, .. } = &mapping.file;
                changes.push((handle.clone(), *inode, mapping.offset_of(range.start), bytes));
            }
            if mapping.watched.len() > WATCHED_MAX {
                mapping.protect(memory);
            } else if has_hidden_pages {
                mapping.protect_pages_in_use(memory);
            }
        }
        memory.tracked_writes.get_mut().clear();
        for (file, inode, start, mut bytes) in changes {
            // A store to the rest of the file's last page is lost.
            let size = size_of(&*file);
            bytes.truncate(size.saturating_sub(start) as usize);
            if !bytes.is_empty() {
                file.store(start, &bytes);
                self.touch(inode);
                self.update_mappings(inode, size, start, &bytes);
            }
        }
    }
}

impl Running<'_> {
    pub fn msync(&mut self, range: Range<u64>, flags: i32) -> Answer {
        const MODES: i32 = libc::MS_SYNC | libc::MS_ASYNC;
        if flags & !(MODES | libc::MS_INVALIDATE) != 0 || flags & MODES == MODES {
            return fail(EINVAL);
        }
        if !range.is_empty() && self.memory().is_free(&range) {
            return fail(ENOMEM);
        }
        let part = |mapping: &SharedMapping| {
            let inside = Some(overlap(&mapping.range, &range)).filter(|it| !it.is_empty())?;
            let bytes = mapping.offset_of(inside.start)..mapping.offset_of(inside.end);
            mapping.may_be_writable.then(|| mapping.file.sync_of(Some(bytes)))
        };
        let mappings = self.process().shared_mappings.iter().filter(|_| flags & libc::MS_SYNC != 0);
        self.sync_and_answer(mappings.filter_map(part).collect(), 0)
    }
}
