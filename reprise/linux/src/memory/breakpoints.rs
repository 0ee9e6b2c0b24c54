//! One-byte traps in the programs' code, at which a `site_stall` waits for a thread.
//!
//! Relatives share their code, and so do all nodes that run a program with a fixed address. So any
//! process may meet a trap that it does not want. Whoever meets one takes it out, and those that
//! still want it put it back before they next run. No trap outlasts the process that set it.

use super::arena::SpaceId;
use super::{AddressSpace, SOURCE_BYTES_MAX};
use crate::loader::{Executable, TRAP};
use crate::sys::PAGE;
use crate::sys::pages::{self, Access};
use std::collections::BTreeMap;

/// The traps that are set, in all address spaces.
#[derive(Default)]
pub(super) struct Breakpoints {
    /// By address and file: the byte that each hides, and who set it.
    hidden: BTreeMap<(u64, *const Executable), (u8, SpaceId)>,
    /// How often code has changed in a way that may have taken one out.
    pub changes: u64,
}

fn byte_at(address: u64) -> u8 {
    let mut byte = [0];
    pages::read(address, &mut byte);
    byte[0]
}

fn write_code(address: u64, byte: u8) {
    let page = address / PAGE * PAGE;
    pages::protect(page..page + PAGE, Access::All);
    pages::write(address, &[byte]);
    pages::protect(page..page + PAGE, Access::Code);
}

impl AddressSpace {
    fn key_of(&self, address: u64) -> Option<(u64, *const Executable)> {
        Some((address, std::sync::Arc::as_ptr(&self.module_at(address)?.executable)))
    }

    /// While this stays the same, so do the traps and the code in which they may be wanted.
    pub fn breakpoint_version(&self) -> (SpaceId, u64) {
        (self.id, self.arena.breakpoints.borrow().changes)
    }

    pub fn note_change_of_code(&self) {
        self.arena.breakpoints.borrow_mut().changes += 1;
    }

    pub fn set_breakpoint(&self, address: u64) {
        let Some(key) = self.key_of(address) else { return };
        self.arena.activate(self.id);
        // A copy that was made earlier would not have it.
        self.arena.unlink(self.id, &(address.saturating_sub(SOURCE_BYTES_MAX as u64)..address + 1));
        let byte = byte_at(address);
        if byte != TRAP {
            self.arena.breakpoints.borrow_mut().hidden.insert(key, (byte, self.id));
            write_code(address, TRAP);
        }
    }

    /// Says whether there was one.
    pub fn remove_breakpoint(&self, address: u64) -> bool {
        let all = &self.arena.breakpoints;
        let removed = self.key_of(address).and_then(|key| all.borrow_mut().hidden.remove(&key));
        let Some((byte, _)) = removed else { return false };
        self.arena.activate(self.id);
        if byte_at(address) == TRAP {
            write_code(address, byte);
        }
        self.note_change_of_code();
        true
    }

    pub fn has_breakpoint_in(&self, bytes: std::ops::Range<u64>) -> bool {
        let hidden = &self.arena.breakpoints.borrow().hidden;
        let mut later = hidden.range((bytes.start, std::ptr::null())..);
        later.next().is_some_and(|((address, _), _)| *address < bytes.end)
    }

    pub(super) fn remove_own_breakpoints(&self) {
        let all = self.arena.breakpoints.borrow();
        let own = all.hidden.iter().filter(|(_, (_, setter))| *setter == self.id);
        let own = Vec::from_iter(own.map(|((address, _), _)| *address));
        drop(all);
        own.into_iter().for_each(|address| _ = self.remove_breakpoint(address));
        // Another address space may get its number.
        self.note_change_of_code();
    }
}
