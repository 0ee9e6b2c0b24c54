//! The real address space that all nodes' processes share.
//!
//! A program's behaviour can depend on its addresses, so each node has its own *slots* at fixed
//! addresses, and an address space lives in one slot. Two kinds of address space need the same
//! addresses as another: a forked child, and a program that is linked at a fixed address. They take
//! turns. The pages of the one that is not running are moved to its *parking area*.

use super::Module;
use super::copies::{Copies, Origin};
use super::fixed_code::FixedCode;
use crate::loader::{Executable, RELAY_OFFSET};
use crate::sys::GUEST_RANGE;
use crate::sys::pages::{self, Access};
use crate::sys::switch::Processor;
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

pub const SLOT_BYTES: u64 = 256 << 30;
/// How many different programs a node can run at once.
const SLOTS_PER_NODE: usize = 8;
const SLOTS: usize = 16 * SLOTS_PER_NODE;
/// Offsets within a slot. Executables come first, and then their relays. Anonymous memory is mapped
/// a chunk at a time.
const FIXED_PARKING: u64 = 2 << 30;
pub const ANONYMOUS: u64 = 4 << 30;
pub const CHUNK: u64 = 1 << 30;
/// The addresses below the slots. A chunk of them goes to the first family of processes that asks.
pub const LENT: Range<u64> = GUEST_RANGE.start..16 << 40;
const CODE_PARKING: u64 = GUEST_RANGE.end - SLOT_BYTES;
const COPIES: u64 = GUEST_RANGE.end - (32 << 20);

/// An address space. Its number is also that of its parking area.
pub type SpaceId = usize;

#[derive(Default)]
struct Slot {
    /// Whose pages are in place.
    occupant: Option<SpaceId>,
    /// The end of the anonymous memory that is mapped and that no parked address space holds.
    /// What the occupant does not have of it is all zeros, and has no access.
    mapped_end: u64,
    /// The executables whose code is mapped, by base. The next boot can use them as they are.
    placed: Vec<(u64, Arc<Executable>)>,
    next_base: u64,
}

#[derive(Clone)]
struct Space {
    slot: usize,
    /// The writable pages of its position-independent executables.
    data: Vec<Range<u64>>,
    anonymous_end: u64,
    /// The chunks that it has been lent.
    borrowed: Vec<u64>,
    fixed: Option<Arc<Executable>>,
    /// The libraries that it has closed. Their code stays mapped for its relatives and for the next boot.
    unloaded: Vec<Module>,
    /// Where the protection of its static data may change. Most kernels move pages of two kinds
    /// slowly, and an emulator gives them all the protection of the first.
    edges: BTreeSet<u64>,
    held_bytes: u64,
    real_mappings: usize,
}

struct State {
    slots: BTreeMap<usize, Slot>,
    spaces: Vec<Option<Space>>,
    /// Whose data is at the fixed addresses.
    fixed_occupant: Option<SpaceId>,
    fixed_code: FixedCode,
    copies: Copies,
}

static STATE: Mutex<State> = Mutex::new(State {
    slots: BTreeMap::new(),
    spaces: Vec::new(),
    fixed_occupant: None,
    fixed_code: FixedCode::new(CODE_PARKING..GUEST_RANGE.end - (2 << 30)),
    copies: Copies::new(COPIES..GUEST_RANGE.end),
});

/// One thread's exclusive use of the guests' addresses, for as long as it has any process.
pub struct Arena {
    pub processor: Processor,
    /// The address space that was last put in place.
    active: Cell<Option<SpaceId>>,
    state: RefCell<MutexGuard<'static, State>>,
}

fn slot_start(slot: usize) -> u64 {
    LENT.end + slot as u64 * SLOT_BYTES
}

/// How far a node's memory is moved up within its slot. Nodes that run the same program would
/// otherwise compete for the same few sets of the processor's TLB and branch predictors.
pub fn stagger(node: usize) -> u64 {
    node as u64 * 37 * crate::sys::PAGE
}

fn parking(space: SpaceId) -> u64 {
    slot_start(SLOTS + space)
}

impl Space {
    /// Its pages in the slot and those that it was lent, each range with the address at which it is parked.
    fn ranges(&self, id: SpaceId) -> impl Iterator<Item = (Range<u64>, u64)> {
        let start = slot_start(self.slot);
        let chunks = (start + ANONYMOUS..self.anonymous_end).step_by(CHUNK as usize);
        let all = self
            .data
            .iter()
            .flat_map(|data| self.pieces(data))
            .chain(chunks.map(|at| at..at + CHUNK));
        let borrowed = (1..)
            .zip(&self.borrowed)
            .map(move |(count, &at)| (at..at + CHUNK, parking(id + 1) - count * CHUNK));
        all.map(move |range| (range.clone(), parking(id) + (range.start - start))).chain(borrowed)
    }

    fn fixed_ranges(&self, id: SpaceId) -> impl Iterator<Item = (Range<u64>, u64)> {
        let pieces = self.fixed.iter().flat_map(|it| self.pieces(&it.writable));
        pieces.map(move |piece| (piece.clone(), parking(id) + FIXED_PARKING + piece.start))
    }

    fn pieces(&self, data: &Range<u64>) -> impl Iterator<Item = Range<u64>> + use<'_> {
        let (mut start, ends) =
            (data.start, self.edges.range(data.clone()).copied().chain([data.end]));
        ends.map(move |end| std::mem::replace(&mut start, end)..end).filter(|it| !it.is_empty())
    }
}

fn park((range, parked): (Range<u64>, u64)) {
    pages::relocate(range, parked);
}

fn unpark((range, parked): (Range<u64>, u64)) {
    pages::relocate(parked..parked + (range.end - range.start), range.start);
}

fn map_without_access(range: Range<u64>) {
    // Linux joins the parts of a mapping again only if it was written before it was split.
    pages::map(range.clone(), Access::All, None);
    pages::write(range.start, &[0]);
    pages::protect(range, Access::None);
}

fn shut(module: &Module) {
    let Executable { span, writable, .. } = &*module.executable;
    for part in [span.start..writable.start, writable.end..span.end] {
        pages::protect(module.base + part.start..module.base + part.end, Access::None);
    }
}

fn reopen(module: &Module) {
    module.executable.let_code_run(module.base);
}

impl State {
    fn space(&mut self, id: SpaceId) -> &mut Space {
        self.spaces[id].as_mut().expect("the address space exists")
    }

    fn slot_of(&mut self, id: SpaceId) -> &mut Slot {
        let slot = self.space(id).slot;
        self.slots.entry(slot).or_default()
    }

    fn add(&mut self, space: Space) -> Option<SpaceId> {
        let id = self.spaces.iter().position(Option::is_none).unwrap_or(self.spaces.len());
        if parking(id) >= CODE_PARKING {
            return None;
        }
        self.spaces.resize(self.spaces.len().max(id + 1), None);
        self.spaces[id] = Some(space);
        Some(id)
    }

    fn users(&self, slot: usize) -> usize {
        self.spaces.iter().flatten().filter(|space| space.slot == slot).count()
    }

    /// Says whether the address space's data has yet to be put there.
    fn take_fixed_addresses(&mut self, id: SpaceId) -> bool {
        let earlier = self.fixed_occupant.replace(id);
        if let Some(other) = earlier.filter(|&other| other != id) {
            self.space(other).fixed_ranges(other).for_each(park);
        }
        if let Some(executable) = self.space(id).fixed.clone() {
            self.fixed_code.put_in_place(&executable);
        }
        earlier != Some(id)
    }
}

impl Arena {
    /// The calling thread's arena. It waits until no other thread has one.
    pub fn acquire() -> Rc<Arena> {
        thread_local!(static HELD: RefCell<Weak<Arena>> = const { RefCell::new(Weak::new()) });
        HELD.with_borrow_mut(|held| {
            held.upgrade().unwrap_or_else(|| {
                let state = RefCell::new(STATE.lock().unwrap_or_else(PoisonError::into_inner));
                let arena =
                    Rc::new(Arena { processor: Processor::claim(), active: None.into(), state });
                *held = Rc::downgrade(&arena);
                arena
            })
        })
    }

    /// An empty address space in the node's first free slot, and that slot's address.
    pub fn create(&self, node: usize) -> Option<(SpaceId, u64)> {
        let mut state = self.state.borrow_mut();
        let mut slots = node * SLOTS_PER_NODE..((node + 1) * SLOTS_PER_NODE).min(SLOTS);
        let slot = slots.find(|&slot| state.users(slot) == 0)?;
        let start = slot_start(slot);
        let id = state.add(Space {
            slot,
            data: Vec::new(),
            anonymous_end: 0,
            borrowed: Vec::new(),
            fixed: None,
            unloaded: Vec::new(),
            edges: BTreeSet::new(),
            held_bytes: 0,
            real_mappings: 0,
        })?;
        let slot = state.slot_of(id);
        (slot.occupant, slot.next_base) = (Some(id), start + stagger(node));
        slot.mapped_end = slot.mapped_end.max(start + ANONYMOUS);
        state.space(id).anonymous_end = start + ANONYMOUS;
        Some((id, start))
    }

    /// Puts an address space's pages at their own addresses. Says whether another was active before.
    #[inline]
    pub fn activate(&self, id: SpaceId) -> bool {
        let is_change = self.active.replace(Some(id)) != Some(id);
        if is_change {
            self.move_in(id);
        }
        is_change
    }

    /// Where an address of a parked address space's slot really is.
    pub fn parked_address(&self, id: SpaceId, address: u64) -> u64 {
        parking(id) + (address - slot_start(self.state.borrow_mut().space(id).slot))
    }

    fn move_in(&self, id: SpaceId) {
        let mut state = self.state.borrow_mut();
        let earlier = state.slot_of(id).occupant.replace(id);
        if earlier != Some(id) {
            if let Some(other) = earlier {
                state.space(other).ranges(other).for_each(park);
                state.space(other).unloaded.iter().for_each(reopen);
            }
            state.space(id).unloaded.iter().for_each(shut);
            state.space(id).ranges(id).for_each(unpark);
            state.slot_of(id).mapped_end = state.space(id).anonymous_end;
        }
        if state.space(id).fixed.is_some() && state.take_fixed_addresses(id) {
            state.space(id).fixed_ranges(id).for_each(unpark);
        }
    }

    /// Where a copy of the first instructions of some code is, if one can be made.
    pub fn copy_of(&self, address: u64, code: &[u8]) -> Option<u64> {
        self.state.borrow_mut().copies.get(address, code)
    }

    /// What an address stands for, if it is in such a copy.
    pub fn origin_of(&self, address: u64) -> Option<Origin> {
        self.state.borrow().copies.origin(address)
    }

    pub fn split_at(&self, id: SpaceId, edges: [u64; 2]) {
        self.state.borrow_mut().space(id).edges.extend(edges);
    }

    pub fn note_held_bytes(&self, id: SpaceId, bytes: u64) {
        self.state.borrow_mut().space(id).held_bytes = bytes;
    }

    pub fn held_bytes(&self) -> u64 {
        self.state.borrow().spaces.iter().flatten().map(|space| space.held_bytes).sum()
    }

    /// Records how many real mappings an address space takes, and returns how many all of them do.
    pub fn note_real_mappings(&self, id: SpaceId, count: usize) -> usize {
        let mut state = self.state.borrow_mut();
        state.space(id).real_mappings = count;
        state.spaces.iter().flatten().map(|space| space.real_mappings).sum()
    }

    /// Makes sure that anonymous memory is mapped up to `end`. Returns the pages that this adds,
    /// which have no access yet.
    pub fn extend(&self, id: SpaceId, end: u64) -> Range<u64> {
        self.activate(id);
        let (mut state, end) = (self.state.borrow_mut(), end.next_multiple_of(CHUNK));
        let space = state.space(id);
        let added = space.anonymous_end..space.anonymous_end.max(end);
        space.anonymous_end = added.end;
        let slot = state.slot_of(id);
        if slot.mapped_end < end {
            map_without_access(slot.mapped_end..end);
            slot.mapped_end = end;
        }
        added
    }

    /// Maps chunks for the active address space, unless one of another slot has any. Says whether so.
    pub fn lend(&self, id: SpaceId, chunks: &[u64]) -> bool {
        let mut state = self.state.borrow_mut();
        let slot = state.space(id).slot;
        let strangers = state.spaces.iter().flatten().filter(|it| it.slot != slot);
        let is_free = !strangers.flat_map(|it| &it.borrowed).any(|it| chunks.contains(it));
        if is_free {
            chunks.iter().for_each(|&at| map_without_access(at..at + CHUNK));
            state.space(id).borrowed.extend(chunks);
        }
        is_free
    }

    /// Maps an executable with fresh data, and returns its base, unless there is no room.
    pub fn place(&self, id: SpaceId, executable: &Arc<Executable>) -> Option<u64> {
        self.activate(id);
        let mut state = self.state.borrow_mut();
        let Executable { span, writable, .. } = &**executable;
        if executable.is_fixed {
            state.space(id).fixed.is_none().then_some(())?;
            state.space(id).fixed = Some(executable.clone());
            state.take_fixed_addresses(id);
            if !writable.is_empty() {
                pages::map(writable.clone(), Access::All, None);
                pages::write(writable.start, &executable.data);
            }
            return Some(0);
        }
        let limit = slot_start(state.space(id).slot) + RELAY_OFFSET;
        let slot = state.slot_of(id);
        let base = Some(slot.next_base).filter(|base| base + span.end <= limit)?;
        let data = base + writable.start..base + writable.end;
        slot.next_base += span.end;
        if slot.placed.iter().any(|(at, it)| *at == base && Arc::ptr_eq(it, executable)) {
            pages::protect(data.clone(), Access::All);
            let given = (executable.data.len() as u64) & !4095;
            pages::clear((data.start + given).min(data.end)..data.end);
        } else {
            slot.placed.retain(|(at, it)| at + it.span.end <= base || base + span.end <= *at);
            slot.placed.push((base, executable.clone()));
            executable.map(base);
            if !data.is_empty() {
                pages::map(data.clone(), Access::All, None);
            }
        }
        pages::write(data.start, &executable.data);
        state.space(id).data.extend(Some(data).filter(|data| !data.is_empty()));
        Some(base)
    }

    /// Shuts a library's code and constants whenever this address space is in place.
    pub fn unload(&self, id: SpaceId, module: Module) {
        self.activate(id);
        shut(&module);
        self.state.borrow_mut().space(id).unloaded.push(module);
    }

    /// Copies an address space. `used` are the ranges of anonymous memory that may hold data.
    pub fn fork(&self, id: SpaceId, used: &[Range<u64>]) -> Option<SpaceId> {
        self.activate(id);
        let mut state = self.state.borrow_mut();
        let space = state.space(id).clone();
        let child = state.add(space.clone())?;
        for (range, at) in space.ranges(child) {
            pages::map(at..at + (range.end - range.start), Access::All, None);
            let parts = space
                .data
                .iter()
                .chain(used)
                .map(|it| it.start.max(range.start)..it.end.min(range.end));
            for part in parts.filter(|it| !it.is_empty()) {
                pages::copy_touched(part.clone(), at + (part.start - range.start));
            }
        }
        for (range, at) in space.fixed_ranges(child) {
            pages::map(at..at + (range.end - range.start), Access::All, None);
            pages::copy_touched(range, at);
        }
        // An executable that only one of them loads from now on is not in place for the other.
        state.slot_of(id).placed.clear();
        Some(child)
    }

    /// Ends an address space. `clear` must zero its anonymous memory, if the slot is left empty.
    pub fn destroy(&self, id: SpaceId, clear: impl FnOnce()) {
        let mut state = self.state.borrow_mut();
        let slot = state.space(id).slot;
        let (is_last, was_parked) =
            (state.users(slot) == 1, state.slot_of(id).occupant != Some(id));
        let space = state.space(id).clone();
        let anonymous = slot_start(slot) + ANONYMOUS..space.anonymous_end;
        if is_last && was_parked {
            // A forked relative left its own static data here.
            state.slot_of(id).placed.clear();
        } else if is_last {
            clear();
            pages::protect(anonymous, Access::None);
        } else if !was_parked {
            // Its relatives' pages may not cover all of these.
            state.slot_of(id).mapped_end = anonymous.start;
            pages::unmap(anonymous);
        }
        let discard = |(range, parked): (Range<u64>, u64)| {
            pages::unmap(parked..parked + (range.end - range.start));
        };
        match state.fixed_occupant.take_if(|it| *it == id) {
            Some(_) => space.fixed_ranges(id).for_each(|(range, _)| pages::unmap(range)),
            None => space.fixed_ranges(id).for_each(discard),
        }
        space.ranges(id).filter(|_| was_parked).for_each(discard);
        space.borrowed.iter().filter(|_| !was_parked).for_each(|&at| pages::unmap(at..at + CHUNK));
        space.unloaded.iter().filter(|_| !was_parked).for_each(reopen);
        state.slot_of(id).occupant.take_if(|it| *it == id);
        state.spaces[id] = None;
        self.active.set(None);
    }
}
