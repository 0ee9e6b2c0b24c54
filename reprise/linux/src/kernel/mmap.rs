//! The system calls that manage memory.

use super::memory_limits::OVER_CAPACITY;
use super::{Answer, Running, Stop, fail, unsupported};
use crate::errno::{EEXIST, EFAULT, EINVAL, ENOMEM, Result};
use crate::memory::Purpose;
use crate::sys::PAGE;
use crate::sys::pages::Access;
use libc::{MAP_ANONYMOUS, MAP_FIXED, MAP_FIXED_NOREPLACE, MAP_SHARED, MAP_STACK};
use std::ops::Range;

/// Linux would grant it, so a program has no reason to cope with a refusal.
pub(super) const FOREIGN_ADDRESS: &str = "a fixed address that the simulator keeps for other uses";
const OVERHANG: &str = "more than the first 32 GiB of a huge reservation";
const SHARED_CODE: &str = "code in anonymous memory that processes share";

pub(super) fn pages(start: u64, length: u64) -> Result<Range<u64>> {
    let end = length.checked_next_multiple_of(PAGE).and_then(|length| start.checked_add(length));
    if start.is_multiple_of(PAGE) { Ok(start..end.ok_or(ENOMEM)?) } else { Err(EINVAL) }
}

fn access_of(protection: u64) -> Access {
    match protection as i32 {
        libc::PROT_NONE => Access::None,
        protection if protection & libc::PROT_WRITE == 0 => Access::Read,
        _ => Access::All,
    }
}

impl Running<'_> {
    pub(super) fn mmap(
        &mut self,
        [hint, length, protection, flags, descriptor, offset]: [u64; 6],
    ) -> Answer {
        let (has, descriptor) = (|flag: i32| flags & flag as u64 != 0, descriptor as i32);
        let length = pages(offset, length).map(|it| it.end - it.start)?;
        if length == 0 {
            return fail(EINVAL);
        }
        // The dynamic linker's first call for a library lays out the whole of the rewritten copy,
        // so its later calls, for each segment, have nothing to do.
        if has(MAP_FIXED) && self.memory().module_at(hint).is_some() {
            let is_linkers = self.is_called_by_linker();
            return if is_linkers { Ok(hint) } else { unsupported("MAP_FIXED over static data") };
        }
        if !has(MAP_ANONYMOUS)
            && let Some(library) = self.library_to_load(descriptor)?
        {
            let patches = self.patches;
            self.read_watch.renew();
            return Ok(self.process_mut().memory.load(&library, patches)? + library.span.start);
        }

        let access = access_of(protection);
        let fixed_at = has(MAP_FIXED | MAP_FIXED_NOREPLACE).then_some(hint);
        if has(MAP_ANONYMOUS)
            && let Some(start) =
                self.process_mut().memory.map_for_sanitizer(fixed_at, length, access)
        {
            return start.or_else(|_| unsupported(FOREIGN_ADDRESS));
        }
        let purpose = match access {
            _ if !has(MAP_ANONYMOUS) && has(MAP_SHARED) && self.is_on_disk(descriptor) => {
                Purpose::SharedFile
            }
            Access::All if !has(MAP_ANONYMOUS) => Purpose::WritableFile,
            _ if !has(MAP_ANONYMOUS) => Purpose::File,
            _ if has(MAP_STACK) => Purpose::Stack,
            Access::None => Purpose::Reserved,
            _ => Purpose::Data,
        };
        let memory = &mut self.process_mut().memory;
        memory.borrow(hint..hint.saturating_add(length), has(MAP_FIXED_NOREPLACE));
        if purpose == Purpose::Reserved
            && !has(MAP_FIXED | MAP_FIXED_NOREPLACE | MAP_SHARED)
            && let Some(start) = memory.reserve_with_overhang(length)
        {
            self.note_placement(hint, start..start + length);
            return Ok(start);
        }
        let start = if has(MAP_FIXED | MAP_FIXED_NOREPLACE) {
            let range = pages(hint, length)?;
            if !has(MAP_FIXED) && !self.memory().is_free(&range) {
                return if self.is_foreign(&range) {
                    Err(Stop::Refused(EEXIST))
                } else {
                    fail(EEXIST)
                };
            }
            self.note_use_of(hint);
            self.forget_shared_mappings(range.clone());
            let memory = &mut self.process_mut().memory;
            if has(MAP_ANONYMOUS) && memory.is_on_main_stack(&range) {
                memory.reset_stack(range);
            } else if memory.map_at(range, purpose).is_err() {
                return unsupported(FOREIGN_ADDRESS);
            }
            hint
        } else {
            let hint = hint / PAGE * PAGE;
            // Linux has far more addresses to give, though not the memory to fill them.
            let needs_memory = access == Access::All
                && purpose != Purpose::SharedFile
                && !has(libc::MAP_NORESERVE);
            let lack = if needs_memory { Stop::Error } else { Stop::Refused };
            let start = self.process_mut().memory.map(hint, length, purpose).map_err(lack)?;
            self.note_placement(hint, start..start + length);
            start
        };
        let (is_shared_memory, marks) = (
            has(MAP_SHARED) && (has(MAP_ANONYMOUS) || self.is_zeros(descriptor)),
            &mut self.process_mut().memory.marks,
        );
        marks.shared.set(start..start + length, is_shared_memory);
        marks.runnable.set(start..start + length, protection as i32 & libc::PROT_EXEC != 0);
        if access == Access::All {
            self.note_mapping(length);
        }
        if has(MAP_ANONYMOUS) {
            self.process_mut().memory.protect(start..start + length, access);
        } else if !self.map_ring(descriptor, offset, start..start + length)?
            && let Err(error) =
                self.map_file(start..start + length, descriptor, offset, has(MAP_SHARED), access)
        {
            self.process_mut().memory.unmap(start..start + length);
            return fail(error);
        }
        Ok(start)
    }

    pub(super) fn brk(&mut self, end: u64) -> Answer {
        let old = self.process_mut().memory.set_break(0);
        let new = self.process_mut().memory.set_break(end);
        self.note_mapping(new.saturating_sub(old));
        Ok(new)
    }

    pub(super) fn munmap(&mut self, start: u64, length: u64) -> Answer {
        let range = pages(start, length)?;
        if self.memory().module_at(start).is_some() {
            if !self.is_called_by_linker() {
                return unsupported("a program's own pages");
            }
            self.process_mut().memory.unload(start);
        }
        self.note_release_of(start);
        self.forget_shared_mappings(range.clone());
        let memory = &mut self.process_mut().memory;
        // The stack would grow over those addresses again.
        if memory.is_on_main_stack(&range) {
            memory.reset_stack(range)
        } else {
            memory.unmap(range)
        }
        Ok(0)
    }

    pub(super) fn mprotect(&mut self, start: u64, length: u64, protection: u64) -> Answer {
        let (asked, access) = (pages(start, length)?, access_of(protection));
        let range = self.memory().before_hole(&asked);
        self.note_use_of(start);
        if access != Access::None && self.memory().marks.overhang.overlaps(&asked) {
            return unsupported(OVERHANG);
        }
        if self.memory().marks.dropped.overlaps(&range) {
            return unsupported(OVER_CAPACITY);
        }
        if protection as i32 & libc::PROT_EXEC != 0 && self.memory().has_shared(&range) {
            return unsupported(SHARED_CODE);
        }
        // The dynamic linker shuts a whole library, and expects to map its segments over that.
        if access == Access::None
            && self.memory().module_at(start).is_some()
            && self.is_called_by_linker()
        {
            return Ok(0);
        }
        if access != Access::Read && self.memory().has_constants_in(&range) {
            return unsupported("another protection for code or constants");
        }
        if access == Access::All {
            self.note_mapping(length);
        }
        self.process_mut()
            .memory
            .marks
            .runnable
            .set(range.clone(), protection as i32 & libc::PROT_EXEC != 0);
        self.process_mut().memory.set_access(range.clone(), access);
        self.protect_mapped_files(range.clone(), access)?;
        if range == asked { Ok(0) } else { fail(ENOMEM) }
    }

    pub(super) fn mremap(&mut self, [start, old, new, flags, target, _]: [u64; 6]) -> Answer {
        let (old, new, flags) = (pages(start, old)?, pages(start, new)?, flags as i32);
        let (length, is_fixed) = (new.end - new.start, flags & libc::MREMAP_FIXED != 0);
        if old.is_empty() || new.is_empty() {
            return fail(EINVAL);
        }
        if !self.memory().is_mapped(start) {
            return fail(EFAULT);
        }
        if new.end <= old.end && !is_fixed {
            return self.munmap(new.end, old.end - new.end).map(|_| start);
        }
        if new.end > old.end && self.memory().before_hole(&old) != old {
            return fail(EFAULT);
        }
        let shared = self.shared_mapping_at(start);
        let purpose = shared.as_ref().map_or(Purpose::Data, |it| it.purpose());
        let memory = &mut self.process_mut().memory;
        if memory.has_pages_for(Purpose::WritableFile, old.clone()) {
            return unsupported("a writable copy of a file");
        }
        if memory.marks.overhang.overlaps(&old) {
            return unsupported(OVERHANG);
        }
        if memory.has_shared(&old) {
            return unsupported("anonymous memory that processes share");
        }
        if memory.marks.dropped.overlaps(&old) {
            return unsupported(OVER_CAPACITY);
        }
        if shared.is_none() && memory.has_pages_for(Purpose::File, old.clone()) {
            return unsupported("a read-only file of the build");
        }
        let access = memory.access_at(start);
        let moved_to = if is_fixed {
            if memory.map_at(pages(target, length)?, purpose).is_err() {
                return unsupported(FOREIGN_ADDRESS);
            }
            target
        } else if memory.is_free(&(old.end..new.end)) {
            memory.map_at(old.end..new.end, purpose).map(|()| start)?
        } else if flags & libc::MREMAP_MAYMOVE != 0 {
            memory.map(0, length, purpose)?
        } else {
            return fail(ENOMEM);
        };
        let moved = moved_to..moved_to + length;
        memory.marks.copy(start, &moved);
        if let Some(mapping) = shared {
            self.forget_shared_mappings(old.clone());
            self.share(mapping.moved_to(moved))?;
        } else {
            if moved_to != start {
                memory.copy_pages(start..old.end.min(new.end), moved_to);
            }
            if access != Access::All {
                memory.protect(moved, access);
            }
        }
        self.note_mapping(new.end.saturating_sub(old.end));
        if moved_to != start {
            self.process_mut().memory.unmap(old);
        }
        Ok(moved_to)
    }

    pub(super) fn madvise(&mut self, start: u64, length: u64, advice: i32) -> Answer {
        let range = pages(start, length)?;
        let memory = &mut self.process_mut().memory;
        if !range.is_empty() && memory.is_free(&range) {
            return fail(ENOMEM);
        }
        match advice {
            libc::MADV_DONTNEED if memory.has_pages_for(Purpose::WritableFile, range.clone()) => {
                return unsupported("MADV_DONTNEED on a writable copy of a file");
            }
            libc::MADV_DONTNEED
                if memory.module_at(start).is_some() && !memory.has_constants_in(&range) =>
            {
                return unsupported("MADV_DONTNEED on static data");
            }
            libc::MADV_DONTNEED => {
                memory.discard(range);
                self.note_mapping(length);
            }
            // Linux frees these pages when memory is short, so they must not count as held.
            libc::MADV_FREE if memory.is_large && !memory.marks.shared.contains(start) => {
                memory.discard(range);
                self.note_mapping(length);
            }
            libc::MADV_DONTFORK | libc::MADV_DOFORK => {
                memory.marks.not_inherited.set(range, advice == libc::MADV_DONTFORK)
            }
            libc::MADV_REMOVE => {
                let files = [Purpose::File, Purpose::SharedFile, Purpose::WritableFile];
                let has_backing = memory.marks.shared.overlaps(&range)
                    || memory.module_at(start).is_some()
                    || files.into_iter().any(|it| memory.has_pages_for(it, range.clone()));
                return if has_backing { unsupported("MADV_REMOVE") } else { fail(EINVAL) };
            }
            libc::MADV_WIPEONFORK if memory.marks.shared.overlaps(&range) => return fail(EINVAL),
            libc::MADV_WIPEONFORK => {
                memory.change_purpose(range, Purpose::Data, Purpose::WipedOnFork)
            }
            libc::MADV_KEEPONFORK => {
                memory.change_purpose(range, Purpose::WipedOnFork, Purpose::Data)
            }
            // The rest that Linux 5.10 knows are hints.
            0..=3 | 8 | 12..=17 | 20 | 21 => {}
            _ => return fail(EINVAL),
        }
        Ok(0)
    }

    /// Every page is said to be in memory.
    pub(super) fn mincore(&mut self, start: u64, length: u64, out: u64) -> Answer {
        let range = pages(start, length)?;
        if !self.memory().is_mapped(start) {
            self.memory().read::<u8>(start).or(Err(ENOMEM))?;
        }
        self.memory()
            .write_bytes(out, &vec![1; ((range.end - range.start) / PAGE).min(1 << 26) as usize])?;
        Ok(0)
    }
}
