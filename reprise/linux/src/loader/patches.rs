//! The bytes that the rewriter writes over a program's code.
//!
//! No analysis can tell every address that a program may jump to, or every byte that it may read.
//! So a patch is made to be safe where the rewriter has guessed wrong.
//!
//! - **Jumps.** Every byte of a patch but the first is a [`TRAP`], even the four that are its jump's
//!   distance. That one distance leads to the patch's *relay*, which jumps on to the stub. A thread
//!   that lands inside a patch traps, and is sent to the same instruction in the stub.
//! - **Reads.** A patch that never runs may lie in a table of constants. So before a program is
//!   blamed, its run is made again with only the patches that ran. See [`Patches`]. If the program
//!   was seen to read one of those, no run can show what it would have done.

use super::Executable;
use super::elf::{Elf, Layout};
use super::rewrite::{is_system_call, reaches_the_world};
use crate::sys::PAGE;
use crate::sys::pages::{self, Access};
use reprise_host::Patches;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

/// No instruction starts with this byte, so it raises SIGILL.
pub(crate) const TRAP: u8 = 0x60;
pub(super) const JUMP_BYTES: u64 = 5;
/// How far a relay lies after the start of its patch.
pub(crate) const RELAY_OFFSET: u64 = JUMP_BYTES + u32::from_le_bytes([TRAP; 4]) as u64;

/// Whether these bytes are a patch that leads to a relay.
pub(crate) fn is_patch(bytes: [u8; JUMP_BYTES as usize]) -> bool {
    matches!(bytes, [0xe8 | 0xe9, TRAP, TRAP, TRAP, TRAP])
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Kind {
    Jump(u32),
    /// It takes the place of a call, so that the callee returns to the program's own code.
    Call(u32),
    /// There was no room for a jump to this stub.
    Trap(u32),
    /// The same in a loop that does nothing but wait.
    TrapWhileWaiting(u32),
    /// It takes the place of a short jump that is of no use here.
    Nothing,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Patch {
    start: u32,
    length: u8,
    kind: Kind,
    /// It is known only in a run with [`Patches::Noting`].
    has_run: AtomicBool,
    /// A bit for each of its bytes that such a run has read as data. The last stands for any further ones.
    #[serde(skip)]
    bytes_read: AtomicU32,
}

impl Patch {
    pub fn write(memory: &mut Layout, range: Range<u64>, kind: Kind) -> Patch {
        let (start, length) = (range.start as u32, (range.end - range.start) as u8);
        let patch = Patch { start, length, kind, has_run: false.into(), bytes_read: 0.into() };
        memory.get_mut(range).copy_from_slice(&patch.bytes());
        patch
    }

    pub fn range(&self) -> Range<u64> {
        self.start.into()..u64::from(self.start) + u64::from(self.length)
    }

    fn bit_of(&self, address: u64) -> u32 {
        1 << (address - self.range().start).min(u64::from(u32::BITS - 1))
    }

    /// The addresses at which the bytes that it covers read as a system call that nothing would trap.
    fn open_calls(&self, original: &[u8]) -> Vec<u64> {
        let pairs = self.range().zip(original.windows(2));
        let calls =
            pairs.filter(|(_, pair)| !crate::sys::traps::has_backstop() && is_system_call(pair));
        calls.map(|(address, _)| address).collect()
    }

    /// Whether a run with this choice of patches must have it.
    fn must_stay(&self, original: &[u8], choice: Patches) -> bool {
        self.has_run.load(Relaxed)
            && (choice != Patches::Needed
                || reaches_the_world(original)
                || !self.open_calls(original).is_empty())
    }

    fn bytes(&self) -> Vec<u8> {
        let mut bytes = match self.kind {
            Kind::Jump(_) => vec![0xe9],
            Kind::Call(_) => vec![0xe8],
            Kind::Trap(_) | Kind::TrapWhileWaiting(_) => vec![],
            Kind::Nothing => vec![0x66, 0x90],
        };
        bytes.resize(self.length.into(), TRAP);
        bytes
    }
}

/// Where the relays of some patches lie. The patches are in order.
pub(super) fn relay_range(patches: &[Patch]) -> Option<Range<u64>> {
    let (first, last) = (patches.first()?.range().start, patches.last()?.range().start);
    Some(first + RELAY_OFFSET..last + RELAY_OFFSET + JUMP_BYTES)
}

/// Gives the bytes of that range from some address on.
pub(super) fn fill_with_relays(patches: &[Patch], start: u64, buffer: &mut [u8]) {
    buffer.fill(TRAP);
    let place = |patch: &Patch| patch.range().start + RELAY_OFFSET;
    let [first, last] = [start - JUMP_BYTES, start + buffer.len() as u64]
        .map(|address| patches.partition_point(|it| place(it) < address));
    for patch in &patches[first..last] {
        if let Kind::Jump(target) | Kind::Call(target) = patch.kind {
            let [a, b, c, d] =
                target.wrapping_sub((place(patch) + JUMP_BYTES) as u32).to_le_bytes();
            super::contents::paste((place(patch), &[0xe9, a, b, c, d]), start, buffer);
        }
    }
}

/// What an illegal instruction in a patch means.
pub(crate) enum Landing {
    /// The thread can go on at this address.
    GoOn(u64),
    /// The same, and it is only waiting for another thread.
    GoOnWaiting(u64),
    /// The program has jumped into the middle of an instruction that was moved.
    InsideAnInstruction,
}

impl Executable {
    /// Handles an illegal instruction at an address, if a patch covers that.
    pub fn land_in_patch(&self, base: u64, address: u64) -> Option<Landing> {
        if self.remove_trap(base, address) {
            return Some(Landing::GoOn(address));
        }
        let patches = &self.stubs.patches;
        let before = &patches[..patches.partition_point(|it| u64::from(it.start) <= address)];
        let patch = before.last().filter(|it| it.range().contains(&address))?;
        patch.has_run.store(true, Relaxed);
        Some(match patch.kind {
            _ if address != patch.range().start => self
                .stubs
                .covered_instruction(address)
                .map_or(Landing::InsideAnInstruction, Landing::GoOn),
            Kind::Trap(stub) => Landing::GoOn(stub.into()),
            Kind::TrapWhileWaiting(stub) => Landing::GoOnWaiting(stub.into()),
            // It trapped only so as to be noted.
            _ => {
                let page = address / PAGE * PAGE;
                self.change_code(base, patch.range(), || self.put(base, patch));
                // The thread has just run this page, and protecting all of them again is slow.
                if patch.range().end <= page + PAGE && !self.doubtful_pages.contains(&page) {
                    pages::protect(base + page..base + page + PAGE, Access::Code);
                } else {
                    self.let_code_run(base);
                }
                Landing::GoOn(address)
            }
        })
    }

    /// Where the instruction that began at an address now runs, if a thread can wait there.
    pub(super) fn runs_at(&self, address: u64) -> Option<u64> {
        let patches = &self.stubs.patches;
        let before = &patches[..patches.partition_point(|patch| patch.range().start <= address)];
        match before.last().filter(|patch| patch.range().contains(&address)) {
            None => Some(address),
            Some(patch) if address != patch.range().start => {
                self.stubs.covered_instruction(address)
            }
            Some(patch) => match patch.kind {
                Kind::Jump(stub) | Kind::Trap(stub) | Kind::TrapWhileWaiting(stub) => {
                    Some(stub.into())
                }
                Kind::Call(_) | Kind::Nothing => None,
            },
        }
    }

    /// Changes the patches of a copy that has just been mapped. The change may outlast the run.
    pub fn choose_patches(&self, base: u64, choice: Patches) {
        if choice == Patches::All {
            return;
        }
        let Ok(elf) = Elf::parse(self.original) else { return };
        for section in elf.code() {
            let Some(original) = elf.bytes_at(&section) else { continue };
            let patches = self.stubs.patches.iter().filter(|it| section.contains(&it.start.into()));
            let covered_by = |patch: &Patch| {
                &original[(patch.range().start - section.start) as usize..][..patch.length.into()]
            };
            self.change_code(base, section.clone(), || {
                if choice != Patches::Noting {
                    pages::write(base + section.start, original);
                }
                for patch in patches {
                    if patch.must_stay(covered_by(patch), choice) {
                        self.put(base, patch);
                    } else if choice == Patches::Noting {
                        pages::write(base + patch.range().start, &[TRAP]);
                    } else {
                        // A run that goes another way must not make a real system call there.
                        for address in patch.open_calls(covered_by(patch)) {
                            pages::write(base + address, &[TRAP]);
                        }
                    }
                }
            });
        }
        self.let_code_run(base);
    }

    /// Notes that the program has read some bytes as data.
    pub fn note_read(&self, bytes: Range<u64>) {
        let patches = &self.stubs.patches;
        let before = &patches[..patches.partition_point(|it| it.range().start < bytes.end)];
        for patch in before.iter().rev().take_while(|it| it.range().end > bytes.start) {
            let read = patch.range().filter(|address| bytes.contains(address));
            patch.bytes_read.fetch_or(read.fold(0, |bits, at| bits | patch.bit_of(at)), Relaxed);
        }
    }

    /// Whether a byte that the program has read differs from its file's even with this choice.
    pub fn misleads(&self, choice: Patches) -> bool {
        let mut read = self.stubs.patches.iter().filter(|it| it.bytes_read.load(Relaxed) != 0);
        read.any(|patch| {
            let elf = Elf::parse(self.original).ok();
            let Some(original) = elf.and_then(|it| it.bytes_at(&patch.range())) else {
                return true;
            };
            let was_read =
                |&address: &u64| patch.bytes_read.load(Relaxed) & patch.bit_of(address) != 0;
            patch.must_stay(original, choice) || patch.open_calls(original).iter().any(was_read)
        })
    }

    fn put(&self, base: u64, patch: &Patch) {
        pages::write(base + patch.range().start, &patch.bytes());
    }

    /// The pages are left writable. Code that the program can change itself is left alone.
    pub(super) fn change_code(&self, base: u64, range: Range<u64>, change: impl FnOnce()) {
        if range.end <= self.writable.start || self.writable.end <= range.start {
            let (start, end) = (range.start / PAGE * PAGE, range.end.next_multiple_of(PAGE));
            pages::protect(base + start..base + end, Access::All);
            change();
        }
    }
}
