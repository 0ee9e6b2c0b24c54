//! The real address space that all nodes' processes share.
//!
//! A program's behaviour can depend on its addresses, so each node has its own *slots* at fixed
//! addresses, and an address space lives in one slot. Two kinds of address space need the same
//! addresses as another: a forked child, and a program that is linked at a fixed address. So the
//! writable pages of each slot are a [`Region`], and so are those of each such program.

use super::Module;
use super::copies::{Copies, FindAccess, Handling, Origin};
use super::fixed_code::FixedCode;
use super::links::{Links, TABLE_BYTES};
use super::region::{Member, Region};
use crate::loader::{Executable, RELAY_OFFSET};
use crate::slab::Slab;
use crate::sys::pages::{self, Access};
use crate::sys::switch::{Processor, Registers};
use crate::sys::{FIXED_END, GUEST_RANGE};
use rangemap::RangeSet;
use std::cell::{Cell, RefCell, RefMut};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

pub const SLOT_BYTES: u64 = 256 << 30;
/// A node that runs more programs than this at once takes other nodes' free slots.
const SLOTS_PER_NODE: usize = 8;
const SLOTS: usize = 16 * SLOTS_PER_NODE;
/// Offsets within a slot. Executables come first, and then their relays. Anonymous memory is mapped
/// a chunk at a time.
pub const ANONYMOUS: u64 = 4 << 30;
pub const CHUNK: u64 = 1 << 30;
/// The addresses below and above the arena's own. A chunk of them goes to the first family of processes
/// that asks. Allocators keep tags in bits 42 to 44, so the ranges differ in those.
pub const LENT: [Range<u64>; 2] = [GUEST_RANGE.start..16 << 40, 80 << 40..GUEST_RANGE.end];
/// AddressSanitizer's shadow reaches a little beyond the addresses that are lent.
const FIRST_SLOT: u64 = LENT[0].end + SLOT_BYTES;
pub const ALL_SLOTS: Range<u64> = FIRST_SLOT..FIRST_SLOT + SLOTS as u64 * SLOT_BYTES;
/// After the slots, each region has this much room for its frames.
const FRAME_BYTES: u64 = 16 << 30;
const CODE_PARKING: u64 = LENT[1].start - SLOT_BYTES;
const COPIES: u64 = LENT[1].start - (128 << 20);
const LINKS: u64 = COPIES - 2 * SPACES_MAX as u64 * TABLE_BYTES;
/// On all nodes together.
const SPACES_MAX: usize = 127;
/// Just above what programs themselves may need, and below what Linux allows.
const REAL_MAPPINGS_MAX: usize = 61_000;

pub type SpaceId = usize;

/// An address space's place in a region.
#[derive(Clone, Copy)]
pub struct Seat {
    /// The slots' regions come first, then those of executables with a fixed address, and last
    /// AddressSanitizer's.
    pub region: usize,
    pub member: Member,
}

#[derive(Clone, Copy)]
pub struct Seats {
    pub slot: Seat,
    fixed: Option<Seat>,
    /// That for all its other addresses, if it runs under AddressSanitizer.
    pub(super) sanitizer: Option<Seat>,
}

impl Seats {
    #[inline]
    pub fn at(&self, address: u64) -> Seat {
        match address {
            ..FIXED_END => self.fixed.unwrap_or(self.slot),
            _ => self.sanitizer.filter(|_| !ALL_SLOTS.contains(&address)).unwrap_or(self.slot),
        }
    }

    fn all(&self) -> impl Iterator<Item = Seat> + use<> {
        std::iter::once(self.slot).chain(self.fixed).chain(self.sanitizer)
    }
}

/// While it has no member, its anonymous memory is all zeros, and has no access.
#[derive(Clone, Default)]
struct Slot {
    anonymous_end: u64,
    /// The executables whose code is mapped, by base. The next boot can use them as they are.
    placed: Vec<(u64, Arc<Executable>)>,
    next_base: u64,
}

#[derive(Clone)]
struct Space {
    seats: Seats,
    /// The libraries that it has closed. Their code stays mapped for its relatives and for the next boot.
    unloaded: Vec<Module>,
    held_bytes: u64,
    real_mappings: usize,
}

struct State {
    slots: Vec<Slot>,
    regions: Vec<Region>,
    spaces: Slab<Space>,
    /// For each slot, the address space whose closed libraries are shut.
    shut_for: Vec<Option<SpaceId>>,
    fixed_code: FixedCode,
    copies: Copies,
    /// By [`links_of`].
    links: Slab<Links>,
}

/// Boxed, because a run that changes a static variable is made once more, in case that is a leak.
static STATE: LazyLock<Mutex<Box<State>>> = LazyLock::new(|| {
    let fixed_code = FixedCode::new(CODE_PARKING..LENT[1].start - (2 << 30));
    let rooms = (slot_start(SLOTS)..).step_by(FRAME_BYTES as usize).map(|it| it..it + FRAME_BYTES);
    Mutex::new(Box::new(State {
        slots: vec![Slot::default(); SLOTS],
        regions: rooms.take(SLOTS + fixed_code.capacity() + 1).map(Region::new).collect(),
        spaces: Slab::default(),
        shut_for: vec![None; SLOTS],
        fixed_code,
        copies: Copies::new(COPIES..LENT[1].start),
        links: Slab::default(),
    }))
});

thread_local!(static HELD: RefCell<Weak<Arena>> = const { RefCell::new(Weak::new()) });

/// One thread's exclusive use of the guests' addresses, for as long as it has any process.
pub struct Arena {
    pub processor: Processor,
    pub(super) breakpoints: RefCell<super::breakpoints::Breakpoints>,
    /// The address space whose code was last put in place, and the one that last ran.
    active: Cell<Option<SpaceId>>,
    entered: Cell<Option<SpaceId>>,
    state: RefCell<MutexGuard<'static, Box<State>>>,
}

/// The numbers of an address space's links: those between plain copies, and between watched ones.
fn links_of(id: SpaceId) -> [usize; 2] {
    [2 * id, 2 * id + 1]
}

fn slot_start(slot: usize) -> u64 {
    FIRST_SLOT + slot as u64 * SLOT_BYTES
}

/// How far a node's memory is moved up within its slot. Nodes that run the same program would
/// otherwise compete for the same few sets of the processor's TLB and branch predictors.
pub fn stagger(node: usize) -> u64 {
    node as u64 * 37 * crate::sys::PAGE
}

pub(super) fn map_without_access(range: Range<u64>) {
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

/// Called by the signal handler when a guest faults. Says whether the instruction should simply be
/// tried again, because only taking turns stood in its way.
// The caller has just changed the base of thread-local storage, unknown to the compiler.
#[inline(never)]
pub fn handle_fault(address: u64) -> bool {
    let arena = HELD.with_borrow(Weak::upgrade).expect("a guest is running");
    let id = arena.entered.get().expect("a guest is running");
    let seat = arena.seats(id).at(address);
    arena.limit_mappings(seat);
    arena.region(seat).handle_fault(address)
}

impl Arena {
    /// The calling thread's arena. It waits until no other thread has one.
    pub fn acquire() -> Rc<Arena> {
        HELD.with_borrow_mut(|held| {
            held.upgrade().unwrap_or_else(|| {
                let state = RefCell::new(STATE.lock().unwrap_or_else(PoisonError::into_inner));
                let (active, entered, breakpoints) = Default::default();
                let arena = Rc::new(Arena {
                    processor: Processor::claim(),
                    breakpoints,
                    active,
                    entered,
                    state,
                });
                *held = Rc::downgrade(&arena);
                arena
            })
        })
    }

    #[inline]
    fn state(&self) -> RefMut<'_, State> {
        RefMut::map(self.state.borrow_mut(), |it| &mut ***it)
    }

    #[inline]
    pub(super) fn region(&self, seat: Seat) -> RefMut<'_, Region> {
        RefMut::map(self.state(), |it| &mut it.regions[seat.region])
    }

    pub(super) fn seats(&self, id: SpaceId) -> Seats {
        self.state().spaces[id].seats
    }

    /// Called before a change of protection. Scattered open pages must not use up Linux's mappings.
    pub(super) fn limit_mappings(&self, seat: Seat) {
        let regions = &mut self.state().regions;
        if regions[seat.region].real.count() > REAL_MAPPINGS_MAX / regions.len()
            && regions.iter().map(|it| it.real.count()).sum::<usize>() > REAL_MAPPINGS_MAX
        {
            regions[..SLOTS].iter_mut().for_each(Region::shut_all);
        }
    }

    /// An empty address space in the node's first free slot, and that slot's address.
    pub fn create(&self, node: usize) -> Option<(SpaceId, u64)> {
        let mut state = self.state();
        let own = node * SLOTS_PER_NODE..((node + 1) * SLOTS_PER_NODE).min(SLOTS);
        let slot = own.chain((0..SLOTS).rev()).find(|&slot| state.regions[slot].count() == 0)?;
        (state.spaces.iter().count() < SPACES_MAX).then_some(())?;
        let seat = Seat { region: slot, member: state.regions[slot].join() };
        state.slots[slot].next_base = slot_start(slot) + stagger(node);
        let id = state.spaces.insert(Space {
            seats: Seats { slot: seat, fixed: None, sanitizer: None },
            unloaded: Vec::new(),
            held_bytes: 0,
            real_mappings: 0,
        });
        Some((id, slot_start(slot)))
    }

    /// Puts an address space's code and constants in place, as any use of its memory needs.
    #[inline]
    pub fn activate(&self, id: SpaceId) {
        if self.active.replace(Some(id)) != Some(id) {
            self.put_code_in_place(id);
        }
    }

    fn put_code_in_place(&self, id: SpaceId) {
        let State { regions, spaces, shut_for, fixed_code, .. } = &mut *self.state();
        let Space { seats, unloaded, .. } = &spaces[id];
        let earlier = shut_for[seats.slot.region].replace(id);
        if earlier != Some(id) {
            earlier.iter().flat_map(|&other| &spaces[other].unloaded).for_each(reopen);
            unloaded.iter().for_each(shut);
        }
        if let Some(seat) = seats.fixed {
            fixed_code.put_in_place(seat.region - SLOTS, &regions[SLOTS..]);
        }
    }

    /// Puts its data in place too, so that it can run.
    #[inline]
    pub fn enter(&self, id: SpaceId) {
        self.activate(id);
        if self.entered.replace(Some(id)) != Some(id) {
            self.seats(id).all().for_each(|seat| self.region(seat).enter(seat.member));
        }
    }

    pub fn forget_what_is_in_place(&self) {
        self.active.set(None);
        self.entered.set(None);
    }

    /// Sends a thread to a copy of `code`, which is where it stands, if one can be made.
    pub(super) fn enter_copy(
        &self,
        id: SpaceId,
        registers: &mut Registers,
        code: &[u8],
        handling: Handling,
        find: FindAccess<'_>,
    ) -> Option<()> {
        let id = links_of(id)[usize::from(handling == Handling::Watched)];
        let State { copies, links, .. } = &mut *self.state();
        if copies.make_room() {
            *links = Slab::default();
        }
        let entrance = copies.get(registers.rip, code, handling, find)?;
        if links.get(id).is_none() {
            links.put(id, Links::new(LINKS + id as u64 * TABLE_BYTES, copies.unlinked()));
        }
        links[id].add(registers.rip, entrance);
        self.processor.enter_copy(registers, entrance, links[id].table);
        Some(())
    }

    /// Makes copies ask the simulator again before they jump to some pages.
    pub(super) fn unlink(&self, id: SpaceId, range: &Range<u64>) {
        for id in links_of(id) {
            self.state().links.get_mut(id).into_iter().for_each(|it| it.remove(range));
        }
    }

    /// What an address stands for, if it is in such a copy.
    pub fn origin_of(&self, address: u64) -> Option<Origin> {
        self.state().copies.origin(address)
    }

    pub fn note_held_bytes(&self, id: SpaceId, bytes: u64) {
        self.state().spaces[id].held_bytes = bytes;
    }

    pub fn held_bytes(&self) -> u64 {
        self.state().spaces.iter().map(|(_, space)| space.held_bytes).sum()
    }

    /// Records how many real mappings an address space takes, and returns how many all of them do.
    pub fn note_real_mappings(&self, id: SpaceId, count: usize) -> usize {
        let spaces = &mut self.state().spaces;
        spaces[id].real_mappings = count;
        spaces.iter().map(|(_, space)| space.real_mappings).sum()
    }

    /// Makes sure that a slot's anonymous memory is mapped up to the end of a chunk.
    pub(super) fn extend(&self, Seat { region: slot, .. }: Seat, end: u64) {
        let mut state = self.state();
        let added = state.slots[slot].anonymous_end.max(slot_start(slot) + ANONYMOUS)..end;
        if !added.is_empty() {
            map_without_access(added.clone());
            state.regions[slot].real.note(added, Access::None);
            state.slots[slot].anonymous_end = end;
        }
    }

    /// Adds chunks to a slot's region, unless another slot has any. Says whether so.
    pub(super) fn lend(&self, Seat { region: slot, .. }: Seat, chunks: &[u64]) -> bool {
        let regions = &mut self.state().regions;
        let holder = |&chunk: &u64| {
            regions.iter().position(|region| region.has_any_of(chunk..chunk + CHUNK))
        };
        let is_free = chunks.iter().filter_map(holder).all(|it| it == slot);
        for &at in chunks {
            if is_free && regions[slot].real.at(at).is_none() {
                map_without_access(at..at + CHUNK);
                regions[slot].real.note(at..at + CHUNK, Access::None);
            }
        }
        is_free
    }

    /// Gives an address space a seat, with nothing mapped, in the region that all those under
    /// AddressSanitizer take turns in.
    pub(super) fn seat_sanitizer(&self, id: SpaceId) -> Seats {
        let State { regions, spaces, .. } = &mut *self.state();
        let (place, region) = (regions.len() - 1, regions.last_mut().expect("there are regions"));
        let member = region.join();
        for range in region.real.ranges() {
            region.reset(member, range, &[], Access::None, pages::clear);
        }
        spaces[id].seats.sanitizer = Some(Seat { region: place, member });
        self.forget_what_is_in_place();
        spaces[id].seats
    }

    /// Adds a range to that region, unless a slot has borrowed some of it. Says whether so.
    pub(super) fn lend_to_sanitizer(&self, range: &Range<u64>) -> bool {
        let regions = &mut self.state().regions;
        let (region, others) = regions.split_last_mut().expect("there are regions");
        if others.iter().any(|other| other.has_any_of(range.clone())) {
            return false;
        }
        let present = RangeSet::from_iter(region.real.parts(range.clone()).map(|part| part.0));
        for gap in present.gaps(range) {
            map_without_access(gap.clone());
            region.real.note(gap, Access::None);
        }
        true
    }

    /// Maps an executable, and returns its base, unless there is no room. Its static data has yet to
    /// be reset.
    pub fn place(&self, id: SpaceId, executable: &Arc<Executable>) -> Option<u64> {
        let State { slots, regions, spaces, fixed_code, .. } = &mut *self.state();
        let (seats, Executable { span, writable, .. }) = (&mut spaces[id].seats, &**executable);
        if executable.is_fixed {
            seats.fixed.is_none().then_some(())?;
            let region = SLOTS + fixed_code.number_of(executable, &mut regions[SLOTS..]);
            fixed_code.put_in_place(region - SLOTS, &regions[SLOTS..]);
            seats.fixed = Some(Seat { region, member: regions[region].join() });
            self.forget_what_is_in_place();
            return Some(0);
        }
        let limit = slot_start(seats.slot.region) + RELAY_OFFSET;
        let (slot, real) = (&mut slots[seats.slot.region], &mut regions[seats.slot.region].real);
        let base = Some(slot.next_base).filter(|base| base + span.end <= limit)?;
        slot.next_base += span.end;
        if !slot.placed.iter().any(|(at, it)| *at == base && Arc::ptr_eq(it, executable)) {
            slot.placed.retain(|(at, it)| at + it.span.end <= base || base + span.end <= *at);
            slot.placed.push((base, executable.clone()));
            executable.map(base);
            let data = base + writable.start..base + writable.end;
            if !data.is_empty() {
                map_without_access(data.clone());
            }
            real.forget(base..base + span.end);
            real.note(data, Access::None);
        }
        Some(base)
    }

    /// Shuts a library's code and constants whenever this address space is in place.
    pub fn unload(&self, id: SpaceId, module: Module) {
        self.activate(id);
        shut(&module);
        self.state().spaces[id].unloaded.push(module);
    }

    /// Copies an address space, apart from some ranges that the two are to share.
    pub fn fork(&self, id: SpaceId, shared: impl Iterator<Item = Range<u64>>) -> Option<SpaceId> {
        self.activate(id);
        let State { regions, spaces, .. } = &mut *self.state();
        (spaces.iter().count() < SPACES_MAX).then_some(())?;
        let mut child = spaces[id].clone();
        let Seats { slot, fixed, sanitizer } = &mut child.seats;
        slot.member = regions[slot.region].fork(slot.member, shared);
        for seat in fixed.iter_mut().chain(sanitizer) {
            seat.member = regions[seat.region].fork(seat.member, []);
        }
        self.forget_what_is_in_place();
        Some(spaces.insert(child))
    }

    /// Ends an address space. The last of a slot must have zeroed and shut its anonymous memory.
    pub fn destroy(&self, id: SpaceId) {
        self.activate(id);
        let State { regions, spaces, shut_for, links, .. } = &mut *self.state();
        let Space { seats, unloaded, .. } = spaces[id].clone();
        links_of(id).into_iter().for_each(|it| _ = links.remove(it));
        spaces.remove(id);
        unloaded.iter().for_each(reopen);
        shut_for[seats.slot.region] = None;
        seats.all().for_each(|seat| regions[seat.region].leave(seat.member));
        let everything = FIXED_END..u64::MAX;
        let lent = LENT.map(|range| (seats.slot, range)).into_iter();
        for (seat, range) in lent.chain(seats.sanitizer.map(|seat| (seat, everything))) {
            let region = &mut regions[seat.region];
            if region.count() == 0 {
                region.real.parts(range.clone()).for_each(|(borrowed, _)| pages::unmap(borrowed));
                region.real.forget(range);
            }
        }
        self.forget_what_is_in_place();
    }
}
