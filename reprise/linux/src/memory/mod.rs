//! A process's memory: its executables, stack, heap and mappings, and checked access to them.

mod access;
mod arena;
mod beyond_the_slot;
mod breakpoints;
mod code;
mod copies;
mod fixed_code;
mod links;
mod mappings;
mod marks;
mod ranges;
mod region;
mod sanitizer;
mod sharing;
mod strings;
mod usage;

pub(crate) use arena::{Arena, handle_fault};
pub(crate) use copies::{Handling, SOURCE_BYTES_MAX, may_access_shared_memory};
pub(crate) use mappings::Purpose;
pub use strings::{from_bytes, raw_bytes};

use crate::errno::{ENOMEM, Result};
use crate::loader::{Executable, owners};
use crate::sys::PAGE;
use crate::sys::pages::{self, Access};
use arena::{ANONYMOUS, CHUNK, SLOT_BYTES, Seats, SpaceId, stagger};
use mappings::Mappings;
use marks::Marks;
use ranges::Ranges;
use region::{Member, Region};
use reprise_host::Patches;
use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

/// Offsets within a slot. Nothing is mapped just below the main thread's stack.
pub(crate) const STACK_BYTES: u64 = 8 << 20;
const HEAP: u64 = ANONYMOUS + STACK_BYTES;
const MAPPINGS: u64 = ANONYMOUS + (1 << 30);

/// An executable or library in an address space.
#[derive(Clone)]
pub(crate) struct Module {
    pub base: u64,
    pub executable: Arc<Executable>,
}

impl Module {
    fn covers(&self, part: &Range<u64>, range: &Range<u64>) -> bool {
        self.base + part.start <= range.start && range.end <= self.base + part.end
    }
}

pub(crate) struct AddressSpace {
    arena: Rc<Arena>,
    id: SpaceId,
    slot: u64,
    seats: Seats,
    /// Whether it has been found to hold much memory.
    pub is_large: bool,
    /// Where the arguments start, where the environment starts, and where that ends.
    pub strings: [u64; 3],
    pub modules: Vec<Module>,
    /// The top of the main thread's stack, and the start of the heap.
    stack_top: u64,
    heap_end: u64,
    mappings: Mappings,
    pub marks: Marks,
    /// The pages of generated code that have been searched since they last changed, and those of
    /// them that must not run freely.
    searched: Ranges,
    doubtful: Ranges,
    /// It may depend on earlier runs, so it decides only what runs from copies.
    fetch_faults: u64,
    /// The end of the anonymous memory that the arena has given it.
    anonymous_end: u64,
    /// The pages that are really protected: stacks' guard pages, those of shared mappings, those
    /// that neither `mmap` nor `brk` has handed out, and those that the program has not asked to write.
    /// Each is a start and an end, and they are in order.
    protected: Vec<(u64, u64, Access)>,
    /// Where system calls have written to tracked pages, which raised no fault.
    pub tracked_writes: RefCell<Vec<Range<u64>>>,
}

impl AddressSpace {
    /// Whether it has code that came from no file.
    pub fn has_generated_code(&self) -> bool {
        self.searched.iter().any(|pages| self.module_at(pages.start).is_none())
    }

    pub fn new(node: usize) -> Result<AddressSpace> {
        let arena = Arena::acquire();
        let (id, slot) = arena.create(node).ok_or(ENOMEM)?;
        let stack_top = slot + HEAP + stagger(node);
        let mut space = AddressSpace {
            seats: arena.seats(id),
            arena,
            id,
            slot,
            is_large: false,
            strings: [0; 3],
            modules: Vec::new(),
            stack_top,
            heap_end: stack_top,
            mappings: Mappings::new(slot + MAPPINGS + stagger(node)..slot + SLOT_BYTES),
            anonymous_end: slot + ANONYMOUS,
            marks: Marks::default(),
            searched: Ranges::default(),
            doubtful: Ranges::default(),
            fetch_faults: 0,
            protected: Vec::new(),
            tracked_writes: RefCell::default(),
        };
        space.extend(slot + MAPPINGS);
        space.unprotect(slot + ANONYMOUS..stack_top);
        Ok(space)
    }

    fn extend(&mut self, end: u64) {
        let added = self.anonymous_end..self.anonymous_end.max(end.next_multiple_of(CHUNK));
        self.arena.extend(self.seats.slot, added.end);
        self.anonymous_end = added.end;
        self.record_protection(added, Access::None);
    }

    /// Puts the pages in place, so that the process can run.
    #[inline]
    pub fn enter(&self) {
        self.arena.enter(self.id);
    }

    /// Acts on the region in which it has an address.
    #[inline]
    fn in_region<T>(&self, address: u64, act: impl FnOnce(&mut Region, Member) -> T) -> T {
        if address < self.slot + ANONYMOUS {
            self.arena.activate(self.id);
        }
        let seat = self.seats.at(address);
        act(&mut self.arena.region(seat), seat.member)
    }

    pub fn stack_top(&self) -> u64 {
        self.stack_top
    }

    /// Maps an executable, and returns its base.
    pub fn load(&mut self, executable: &Arc<Executable>, patches: Patches) -> Result<u64> {
        let base = self.arena.place(self.id, executable).ok_or(ENOMEM)?;
        self.seats = self.arena.seats(self.id);
        let data = base + executable.writable.start..base + executable.writable.end;
        self.in_region(data.start, |region, member| {
            region.reset(member, data, &executable.data, Access::All, pages::clear)
        });
        executable.choose_patches(base, patches);
        executable.set_traps(base);
        self.note_change_of_code();
        for pages in &executable.executable_pages {
            self.marks.runnable.set(base + pages.start..base + pages.end, true);
        }
        if executable.runs_its_stack {
            self.marks.runnable.set(self.slot + ANONYMOUS..self.stack_top, true);
        }
        self.modules.push(Module { base, executable: executable.clone() });
        Ok(base)
    }

    /// Takes away all access to the library that starts at an address. It is mapped afresh if it is loaded again.
    pub fn unload(&mut self, start: u64) {
        let is_it =
            |it: &Module| !it.executable.is_fixed && it.base + it.executable.span.start == start;
        let Some(index) = self.modules.iter().position(is_it) else { return };
        self.remove_own_breakpoints();
        let module = self.modules.remove(index);
        let (base, Executable { span, writable, .. }) = (module.base, &*module.executable);
        self.marks.forget(&(base + span.start..base + span.end));
        self.arena.unlink(self.id, &(base + span.start..base + span.end));
        self.protect(base + writable.start..base + writable.end, Access::None);
        self.arena.unload(self.id, module);
    }

    pub fn module_at(&self, address: u64) -> Option<&Module> {
        self.modules
            .iter()
            .find(|it| it.covers(&it.executable.span, &(address..address.saturating_add(1))))
    }

    /// The anonymous memory that may hold data.
    fn used(&self) -> Vec<Range<u64>> {
        let stack_and_heap = self.slot + ANONYMOUS..self.heap_end.next_multiple_of(PAGE);
        std::iter::once(stack_and_heap).chain(self.mappings.accessible()).collect()
    }

    /// The size of the modules, stack, heap and mappings, whether or not they have been touched.
    pub fn mapped_bytes(&self, with_reserved: bool) -> u64 {
        let mappings =
            self.mappings.parts(0..u64::MAX, |it| with_reserved || it != Purpose::Reserved);
        let modules = self.modules.iter().map(|it| it.executable.span.clone());
        let heap = self.stack_top - STACK_BYTES..self.heap_end;
        modules.chain([heap]).chain(mappings).map(|it| it.end - it.start).sum()
    }

    pub fn fork(&mut self) -> Result<AddressSpace> {
        let id = self.arena.fork(self.id, self.pages_to_share().iter()).ok_or(ENOMEM)?;
        let mut child = AddressSpace {
            arena: self.arena.clone(),
            id,
            seats: self.arena.seats(id),
            modules: self.modules.clone(),
            mappings: self.mappings.clone(),
            marks: self.marks.clone(),
            searched: self.searched.clone(),
            doubtful: self.doubtful.clone(),
            protected: self.protected.clone(),
            tracked_writes: RefCell::default(),
            ..*self
        };
        let wiped = child.mappings.parts(0..u64::MAX, |it| it == Purpose::WipedOnFork);
        wiped.into_iter().for_each(|part| child.discard(part));
        Ok(child)
    }

    /// Moves the end of the heap if it can, and returns where that is.
    pub fn set_break(&mut self, end: u64) -> u64 {
        if (self.stack_top..=self.slot + MAPPINGS).contains(&end) {
            let (old, new) = (self.heap_end.next_multiple_of(PAGE), end.next_multiple_of(PAGE));
            if new < old {
                self.marks.forget(&(new..old));
                self.withdraw(new..old);
            } else {
                self.unprotect(old..new);
            }
            self.heap_end = end;
        }
        self.heap_end
    }

    /// Maps zeros, at the hinted address if that is free.
    pub fn map(&mut self, hint: u64, length: u64, purpose: Purpose) -> Result<u64> {
        let start = self.mappings.find_room(hint, length).ok_or(ENOMEM)?;
        self.map_at(start..start + length, purpose)?;
        Ok(start)
    }

    /// Replaces whatever is there with zeros. Reserved pages and stacks have no access at first.
    pub fn map_at(&mut self, range: Range<u64>, purpose: Purpose) -> Result<()> {
        if !self.mappings.may_hold(&range) {
            return Err(ENOMEM);
        }
        if !self.mappings.borrowed.contains(range.start) {
            self.extend(range.end);
        }
        self.stop_sharing(&range);
        // Free pages have no access, and each change of that walks all their page tables.
        let is_shut = matches!(purpose, Purpose::Reserved | Purpose::Stack);
        let access = if is_shut { Access::None } else { Access::All };
        self.mappings.remove(range.clone()).into_iter().for_each(|it| self.clear(it, access));
        self.protect(range.clone(), access);
        self.marks.forget(&range);
        self.mappings.insert(range, purpose);
        Ok(())
    }

    pub fn is_on_main_stack(&self, range: &Range<u64>) -> bool {
        self.slot + ANONYMOUS <= range.start && range.end <= self.stack_top
    }

    /// Makes some pages of the main stack as they were before their first use.
    pub fn reset_stack(&mut self, range: Range<u64>) {
        self.marks.forget(&range);
        self.clear(range, Access::All);
    }

    /// Whether `mmap` has handed this page out.
    pub fn is_mapped(&self, page: u64) -> bool {
        !self.mappings.parts(page..page.saturating_add(PAGE), |_| true).is_empty()
    }

    /// The start of a range, up to the first hole in the heap, or page that `mmap` could have handed out and has not.
    pub fn before_hole(&self, range: &Range<u64>) -> Range<u64> {
        if !self.mappings.may_hold(range) {
            let holes = self.marks.holes.iter().filter(|it| it.end > range.start);
            return range.start
                ..holes.fold(range.end, |end, it| end.min(it.start.max(range.start)));
        }
        let parts = self.mappings.parts(range.clone(), |_| true).into_iter().rev();
        range.start..parts.fold(range.start, |end, it| if it.start == end { it.end } else { end })
    }

    /// Whether a range starts in the program's files, stack or heap, or lies where `mmap` may map.
    pub fn owns(&self, range: &Range<u64>) -> bool {
        self.mappings.may_hold(range)
            || (self.slot + ANONYMOUS..self.heap_end).contains(&range.start)
            || self.module_at(range.start).is_some()
    }

    pub fn is_free(&self, range: &Range<u64>) -> bool {
        self.mappings.is_free(range)
    }

    /// Whether an address is one that `mmap` or `brk` could have handed out, and that is not mapped.
    pub fn is_unmapped(&self, address: u64) -> bool {
        self.is_free(&(address..address.saturating_add(1)))
            || self.marks.holes.contains(address)
            || (self.heap_end.next_multiple_of(PAGE)..self.slot + MAPPINGS).contains(&address)
    }

    pub fn unmap(&mut self, range: Range<u64>) {
        self.stop_sharing(&range);
        self.marks.forget(&range);
        let heap =
            range.start.max(self.stack_top)..range.end.min(self.heap_end.next_multiple_of(PAGE));
        if !heap.is_empty() {
            self.withdraw(heap.clone());
            self.marks.holes.set(heap, true);
        }
        self.mappings.remove(range).into_iter().for_each(|part| self.withdraw(part));
    }

    /// `mprotect`, for all but shared mappings. Reserved pages may be used once they have any access.
    pub fn set_access(&mut self, range: Range<u64>, access: Access) {
        if access != Access::None {
            self.mappings.change(range.clone(), Purpose::Reserved, Purpose::Data);
        }
        if access == Access::All {
            self.mappings.change(range.clone(), Purpose::File, Purpose::WritableFile);
        }
        let data = self
            .modules
            .iter()
            .map(|it| it.base + it.executable.writable.start..it.base + it.executable.writable.end);
        let others = data.chain(Some(self.slot + ANONYMOUS..self.heap_end.next_multiple_of(PAGE)));
        let others = Vec::from_iter(
            others
                .map(|it| it.start.max(range.start)..it.end.min(range.end))
                .filter(|it| !it.is_empty()),
        );
        for part in self.mappings.private_in(range).into_iter().chain(others) {
            self.protect(part, access);
        }
    }

    /// Changes the purpose of the pages in a range that have one purpose.
    pub fn change_purpose(&mut self, range: Range<u64>, from: Purpose, to: Purpose) {
        self.mappings.change(range, from, to);
    }

    pub fn has_pages_for(&self, purpose: Purpose, range: Range<u64>) -> bool {
        !self.mappings.parts(range, |it| it == purpose).is_empty()
    }

    /// Whether some of a range belongs to an executable or library, but not to its writable data.
    pub fn has_constants_in(&self, range: &Range<u64>) -> bool {
        self.module_at(range.start).is_some_and(|it| !it.covers(&it.executable.writable, range))
    }

    /// Zeroes the private anonymous pages in a range. Others would read the same afterwards.
    pub fn discard(&mut self, range: Range<u64>) {
        let heap = range.start.max(self.slot + ANONYMOUS)
            ..range.end.min(self.heap_end.next_multiple_of(PAGE));
        let anonymous = Ranges::from_iter(self.mappings.anonymous_in(range));
        for part in anonymous.without(&self.marks.shared).iter().chain([heap]) {
            if !part.is_empty() {
                let protected = Vec::from_iter(self.protected_pages(part.clone()));
                self.clear(part, Access::All);
                protected.into_iter().for_each(|(pages, access)| self.protect(pages, access));
            }
        }
    }

    /// The low half of the stack pointer of the thread that last locked the mutex at this address.
    pub fn last_taker(&self, mutex: u64) -> Option<u32> {
        self.modules.iter().find_map(|module| {
            let entry = owners::entry(module.base + module.executable.owners?, mutex);
            let [stack_pointer, address]: [u32; 2] = self.read(entry).ok()?;
            (address == mutex as u32).then_some(stack_pointer)
        })
    }

    /// Copies whole pages that are about to be unmapped onto a new mapping.
    pub fn copy_pages(&mut self, from: Range<u64>, to: u64) {
        self.unprotect(from.clone());
        let mut bytes = [0; PAGE as usize];
        self.in_region(to, |region, member| {
            let filled = region.not_zero(member, from.clone());
            for page in filled.into_iter().flat_map(|it| it.step_by(PAGE as usize)) {
                region.read(member, page, &mut bytes);
                region.write(member, to + (page - from.start), &bytes, false);
            }
        });
        // Unmapping leaves reserved pages as they are.
        self.protect(from, Access::None);
    }

    /// Makes an overflow of the thread stack that holds this address fault.
    pub fn guard_stack(&mut self, address: u64) {
        if let Some(start) = self.mappings.start_of_stack(address)
            && self.protection_in(&(start..start + PAGE)).is_none()
        {
            self.protect(start..start + PAGE, Access::None);
        }
    }

    pub fn protect(&mut self, range: Range<u64>, access: Access) {
        if range.is_empty() {
            return;
        }
        self.protect_really(range.clone(), access);
        while let Some((start, end, old)) = self.protection_in(&range) {
            self.protected.remove(self.protected.partition_point(|it| it.0 < start));
            self.record_protection(start..range.start, old);
            self.record_protection(range.end..end, old);
        }
        self.searched.set(range.clone(), false);
        self.doubtful.set(range.clone(), false);
        self.arena.unlink(self.id, &range);
        if access != Access::All {
            self.record_protection(range, access);
        }
    }

    fn protect_really(&self, range: Range<u64>, access: Access) {
        if !range.is_empty() {
            self.arena.limit_mappings(self.seats.at(range.start));
            self.in_region(range.start, |region, member| region.protect(member, range, access));
        }
    }

    /// What the program may do with a page, if it may touch it at all.
    pub fn access_at(&self, page: u64) -> Access {
        match self.protection_in(&(page..page + PAGE)) {
            Some((.., access)) => access,
            None if self.has_constants_in(&(page..page + PAGE)) => Access::Read,
            None => Access::All,
        }
    }

    fn record_protection(&mut self, range: Range<u64>, access: Access) {
        if !range.is_empty() {
            let place = self.protected.partition_point(|it| it.0 < range.start);
            match self.protected[..place].last_mut() {
                // A mapped file may grow a page at a time.
                Some((_, end, same)) if (*end, *same) == (range.start, access) => *end = range.end,
                _ => self.protected.insert(place, (range.start, range.end, access)),
            }
        }
    }

    pub fn unprotect(&mut self, range: Range<u64>) {
        self.protect(range, Access::All);
    }

    #[inline]
    fn protection_in(&self, range: &Range<u64>) -> Option<(u64, u64, Access)> {
        let after = self.protected.partition_point(|it| it.0 < range.end);
        let (start, end, access) = *self.protected[..after].last()?;
        (end > range.start && !range.is_empty()).then_some((start, end, access))
    }

    /// The protected pages that hold some of these bytes.
    #[inline]
    fn protected_pages(&self, bytes: Range<u64>) -> impl Iterator<Item = (Range<u64>, Access)> {
        let before = &self.protected[..self.protected.partition_point(|it| it.0 < bytes.end)];
        let overlapping = before.iter().rev().take_while(move |it| it.1 > bytes.start);
        overlapping.map(move |&(start, end, access)| {
            (
                start.max(bytes.start / PAGE * PAGE)..end.min(bytes.end.next_multiple_of(PAGE)),
                access,
            )
        })
    }

    /// Writes mapped bytes whatever their protection. Says whether any were tracked.
    #[inline]
    pub fn overwrite(&self, address: u64, bytes: &[u8]) -> bool {
        let protected = || self.protected_pages(address..address + bytes.len() as u64);
        let is_protected = protected().next().is_some();
        self.in_region(address, |region, member| {
            region.write(member, address, bytes, is_protected)
        });
        if !is_protected {
            return false;
        }
        // Code must be searched or copied again before it runs.
        self.arena.unlink(self.id, &(address / PAGE * PAGE..address + bytes.len() as u64));
        protected().for_each(|(pages, access)| self.protect_really(pages, access));
        protected().any(|(_, access)| access == Access::Tracked)
    }

    /// Zeroes whole mapped pages, and protects them. A large process gives them back to the real machine.
    fn clear(&mut self, range: Range<u64>, access: Access) {
        let give_back = |range| pages::map(range, Access::All, None);
        let clear = if self.is_large { give_back } else { pages::clear };
        self.in_region(range.start, |it, member| {
            it.reset(member, range.clone(), &[], access, clear)
        });
        self.protect(range, access);
    }

    /// Zeroes whole mapped pages, and takes all access to them away.
    pub fn withdraw(&mut self, range: Range<u64>) {
        self.clear(range, Access::None);
    }
}

impl Drop for AddressSpace {
    fn drop(&mut self) {
        self.remove_own_breakpoints();
        // Static data is made ready by the next program that has it.
        if self.arena.region(self.seats.slot).count() == 1 {
            self.protected.clear();
            self.stop_sharing(&(0..u64::MAX));
            self.used().into_iter().for_each(|range| self.clear(range, Access::All));
            self.protect_really(self.slot + ANONYMOUS..self.anonymous_end, Access::None);
        }
        self.arena.destroy(self.id);
    }
}
