//! Finds out whether a program reads the bytes that the rewriter has patched, as a self-test does.
//!
//! A run with [`Patches::Noting`] comes before any program is blamed. Its threads run from
//! [watched copies](crate::memory), which change nothing that they can see. The run after it has as
//! few patches as it can, and is a departure if one that was read is still among them.

use super::Running;
use crate::Report;
use crate::sys::PAGE;
use crate::sys::switch::{Exit, LOG_ENTRIES};
use reprise_host::Patches;

/// So many accesses are watched in each life of a node. A self-test comes at the start, and this is
/// enough for one of many megabytes.
const ACCESSES_MAX: u64 = 1 << 26;
/// With [`Patches::NotingBriefly`], only so many of them follow each load of a program or a library.
const ACCESSES_PER_LOAD: u64 = 1 << 23;

/// How many accesses are watched.
pub(super) struct ReadWatch {
    per_load: u64,
    left: u64,
    spent: u64,
}

impl ReadWatch {
    pub fn new(patches: Patches) -> ReadWatch {
        let per_load = match patches {
            Patches::Noting => ACCESSES_MAX,
            Patches::NotingBriefly => ACCESSES_PER_LOAD,
            _ => 0,
        };
        ReadWatch { per_load, left: 0, spent: 0 }
    }

    /// Called when a program or a library is loaded.
    pub fn renew(&mut self) {
        self.left = self.per_load.min(ACCESSES_MAX.saturating_sub(self.spent));
    }
}

impl Running<'_> {
    /// As [`Running::run_guest`], and notes the patches that it reads or the sites that it visits, if this run
    /// is for that.
    #[inline(always)]
    pub(super) fn run_noting_reads(&mut self) -> Exit {
        if self.reads_log() { self.watch_reads() } else { self.run_guest() }
    }

    #[inline(always)]
    fn reads_log(&self) -> bool {
        self.read_watch.left > 0 || self.is_taking_census()
    }

    #[cold]
    fn watch_reads(&mut self) -> Exit {
        self.arena.processor.open_log(LOG_ENTRIES);
        loop {
            if let Err(exit) = self.run_to_access() {
                self.note_logged_reads(LOG_ENTRIES);
                return exit.unwrap_or_else(|| self.run_guest());
            }
            if self.arena.processor.room_in_log() > 0 {
                continue; // It has met an alarm that a fault has left set.
            }
            self.note_logged_reads(LOG_ENTRIES);
            if !self.reads_log() {
                self.leave_copy(Exit::Unlinked);
                return self.run_guest();
            }
            self.arena.processor.open_log(LOG_ENTRIES);
        }
    }

    /// Looks through what has been logged since there was room for so many accesses.
    pub(super) fn note_logged_reads(&mut self, room: u64) {
        const CACHED_PAGES: usize = 64;
        self.count_logged_sites(room);
        if self.read_watch.left == 0 {
            return;
        }
        let left = self.arena.processor.room_in_log();
        self.read_watch.left = self.read_watch.left.saturating_sub(room - left);
        self.read_watch.spent += room - left;
        let mut data_pages = [0; CACHED_PAGES];
        for access in (left + 1..=room).map(|place| self.arena.processor.logged(place)) {
            let page = access.address / PAGE;
            let cached = &mut data_pages[page as usize % CACHED_PAGES];
            if *cached == page {
                continue;
            } else if !self.memory().marks.runnable.contains(access.address) {
                *cached = page;
            } else if let Some(module) = self.memory().module_at(access.address) {
                let start = access.address - module.base;
                module.executable.note_read(start..start + u64::from(access.width));
                if self
                    .memory()
                    .has_breakpoint_in(access.address..access.address + u64::from(access.width))
                {
                    module.executable.note_read_breakpoint();
                }
            }
        }
    }

    /// Called as a node boots.
    pub fn report_misleading_patches(&mut self) {
        if !matches!(self.patches, Patches::Noted | Patches::Needed) {
            return;
        }
        let Some(file) = self.image.code.values().find(|it| it.misleads(self.patches)) else {
            return;
        };
        let reason =
            format!("A program reads code of {} that the simulator must rewrite.", file.name);
        self.host.emit(&Report::Departed { name: "data among a program's instructions", reason });
    }
}
