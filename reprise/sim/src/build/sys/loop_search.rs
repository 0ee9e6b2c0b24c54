//! Finds the function that holds an endless loop.
//!
//! Where a signal interrupts the loop is a matter of chance, but which calls never return is not. So
//! the innermost call's return is diverted to a trap, and then its caller's, until one does not
//! come. That call is stepped through, as by a debugger's `next`. Its instructions let the driver
//! tell the function with the loop from those that were inlined into it, and around it.

use super::image::{FRAMES_MAX, executable, visit_stack};
use libc::{REG_EFL, REG_RIP, REG_RSP, greg_t};
use std::cell::RefCell;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

const STEPS_MAX: u32 = 5_000;
const INSTRUCTIONS_MAX: usize = 512;
const INSTRUCTION_BYTES_MAX: u64 = 15;
const TRAP_FLAG: greg_t = 0x100;

static IS_SEARCHING: AtomicBool = AtomicBool::new(false);
static HAS_HANDLER_RETURNED: AtomicBool = AtomicBool::new(false);
static NEW_STEPS: AtomicU64 = AtomicU64::new(0);

thread_local! {
    static SEARCH: RefCell<Option<Search>> = const { RefCell::new(None) };
}

pub struct Search {
    load_address: u64,
    /// The stack when the search began, as for a crash report.
    frames: [u64; FRAMES_MAX],
    /// Where each of those calls is returned to.
    returns: [Option<Return>; FRAMES_MAX],
    depth: usize,
    /// How many of them have returned since.
    returned: usize,
    /// What the next has been seen to execute, as addresses in the executable file.
    instructions: [u64; INSTRUCTIONS_MAX],
    seen: usize,
    steps: u32,
    /// The instruction and the stack pointer before the latest step.
    before: (u64, u64),
    /// The call that is being stepped over.
    call: Option<Return>,
}

/// A return address, and its place on the stack.
#[derive(Clone, Copy)]
struct Return {
    place: u64,
    address: u64,
}

impl Return {
    /// # Safety
    /// `place` lies in this thread's stack.
    unsafe fn at(place: u64) -> Return {
        // SAFETY: the caller promised this.
        Return { place, address: unsafe { (place as *const u64).read_volatile() } }
    }

    /// # Safety
    /// The call has not returned yet.
    unsafe fn divert(self) {
        // SAFETY: the place still holds a return address, which `Search::step` makes good.
        unsafe { (self.place as *mut u64).write_volatile(trap as *const () as u64) };
    }
}

// SAFETY: it is never called, and the signal's handler moves the thread elsewhere.
#[unsafe(naked)]
extern "C" fn trap() {
    std::arch::naked_asm!("int3", "ud2")
}

#[inline]
pub fn is_searching_for_loop() -> bool {
    IS_SEARCHING.load(Relaxed)
}

/// Whether a search lets the thread run on from these registers, and does not step through it.
pub(super) fn awaits_return(registers: &[greg_t]) -> bool {
    is_searching_for_loop() && registers[REG_EFL as usize] & TRAP_FLAG == 0
}

/// The search then names no function, since the only loop that is left is the simulator's own.
pub fn note_handler_returned() {
    HAS_HANDLER_RETURNED.store(true, Relaxed);
}

/// How many steps the search has made since this was last called. Each costs a signal.
pub fn take_search_steps() -> u64 {
    NEW_STEPS.swap(0, Relaxed)
}

/// Begins the search, from the handler of a signal that interrupted these registers. The thread
/// must not unwind or finish its run afterwards. Returns false if its stack cannot be read.
pub(super) fn begin(registers: &mut [greg_t]) -> bool {
    let mut search = Search {
        load_address: executable().dlpi_addr,
        frames: [0; FRAMES_MAX],
        returns: [None; FRAMES_MAX],
        depth: 0,
        returned: 0,
        instructions: [0; INSTRUCTIONS_MAX],
        seen: 0,
        steps: 0,
        before: (0, 0),
        call: None,
    };
    visit_stack(&mut |frame| {
        if search.depth > 0 || frame.is_interrupted {
            search.frames[search.depth] = frame.instruction().wrapping_sub(search.load_address);
            // SAFETY: the unwinder has just read the return address from there.
            let found = (search.depth > 0).then(|| unsafe { Return::at(frame.stack_pointer - 8) });
            search.returns[search.depth] = found.filter(|it| it.address == frame.resumes_at);
            search.depth += 1;
        }
        search.depth < FRAMES_MAX
    });
    if search.depth > 1 {
        search.watch_next_call();
        search.step(registers);
        SEARCH.set(Some(search));
        IS_SEARCHING.store(true, Relaxed);
    }
    is_searching_for_loop()
}

/// Handles a SIGTRAP. Returns false if no search caused it.
pub(super) fn on_trap(registers: &mut [greg_t]) -> bool {
    let was_stepping = registers[REG_EFL as usize] & TRAP_FLAG != 0;
    registers[REG_EFL as usize] &= !TRAP_FLAG;
    let step = |search: &RefCell<Option<Search>>| {
        search.try_borrow_mut().ok()?.as_mut().map(|search| search.step(registers))
    };
    (is_searching_for_loop() && SEARCH.with(step).is_some()) || was_stepping
}

pub fn end_search_for_loop() -> Option<Search> {
    IS_SEARCHING.swap(false, Relaxed).then(|| SEARCH.take())?
}

impl Search {
    /// The calls around the loop, and its instructions. With no loop, the stack when the search began.
    pub fn callers_and_loop(&self) -> (&[u64], &[u64]) {
        match HAS_HANDLER_RETURNED.load(Relaxed) {
            true => (&self.frames[..self.depth], &[]),
            false => (&self.frames[self.returned + 1..self.depth], self.instructions()),
        }
    }

    fn instructions(&self) -> &[u64] {
        &self.instructions[..self.seen]
    }

    fn awaited(&self) -> Option<Return> {
        *self.returns.get(self.returned + 1)?
    }

    fn watch_next_call(&mut self) {
        (self.seen, self.steps, self.call) = (0, 0, None);
        // SAFETY: calls return from the innermost outwards.
        self.awaited().into_iter().for_each(|it| unsafe { it.divert() });
    }

    fn step(&mut self, registers: &mut [greg_t]) {
        let [mut at, stack] = [REG_RIP, REG_RSP].map(|name| registers[name as usize] as u64);
        let (last, last_stack) = self.before;
        if at.wrapping_sub(trap as *const () as u64) <= 1 {
            if let Some(call) = self.call.take() {
                at = call.address;
            } else if let Some(awaited) = self.awaited() {
                at = awaited.address;
                self.returned += 1;
                self.watch_next_call();
            }
            registers[REG_RIP as usize] = at as greg_t;
        } else if stack + 8 == last_stack {
            // SAFETY: the step has just pushed this word.
            let pushed = unsafe { Return::at(stack) };
            if (last + 1..=last + INSTRUCTION_BYTES_MAX).contains(&pushed.address) {
                self.call = Some(pushed);
                // SAFETY: the call has only just been made.
                return unsafe { pushed.divert() };
            }
        }

        let instruction = at.wrapping_sub(self.load_address);
        if self.seen < INSTRUCTIONS_MAX && !self.instructions().contains(&instruction) {
            self.instructions[self.seen] = instruction;
            self.seen += 1;
        }
        (self.before, self.steps) = ((at, stack), self.steps + 1);
        if self.steps < STEPS_MAX {
            NEW_STEPS.fetch_add(1, Relaxed);
            registers[REG_EFL as usize] |= TRAP_FLAG;
        }
    }
}
