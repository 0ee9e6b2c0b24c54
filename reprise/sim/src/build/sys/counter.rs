//! Runs this thread from the [`Translator`]'s copies of its code, until its work reaches a limit.

use crate::build::counting::{DIRECT_TRAP, INDIRECT_TRAP, SEARCH_SHARE, Translator, Variables};
use libc::{REG_RAX, REG_RCX, REG_RIP, greg_t};
use std::cell::RefCell;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

/// If this fills up, counting ends, and the run can only pass or run out of time.
const MEMORY_BYTES: usize = 128 << 20;
/// The copies must reach the executable's variables with 32 bits.
const DISTANCE_MAX: u64 = 1 << 30;

/// The work done, less the limit.
static COUNTER: AtomicI64 = AtomicI64::new(0);
static LIMIT: AtomicI64 = AtomicI64::new(0);
/// Where the copies keep `rax`, `rcx` and `rdx` while they use those.
static SAVED: [AtomicI64; 3] = [const { AtomicI64::new(0) }; 3];

thread_local! {
    static TRANSLATOR: RefCell<Option<Translator<'static>>> = const { RefCell::new(None) };
}

/// What an illegal instruction meant.
pub(super) enum Trap {
    /// It was not the translator's.
    Foreign,
    /// The thread can go on.
    Handled,
    /// The limit is reached. The thread is back in its own code.
    OverLimit,
}

/// Counts this thread's work for the rest of its life. If no memory can be had, nothing is counted.
pub fn begin_counting(limit: u64) {
    let Some(memory) = map_near_executable() else { return };
    let address = |variable: &AtomicI64| variable.as_ptr().expose_provenance() as u64;
    let [rax, rcx, rdx] = SAVED.each_ref().map(address);
    let variables = Variables { counter: address(&COUNTER), rax, rcx, rdx };
    TRANSLATOR.set(Some(Translator::new(memory, variables)));
    // The copies look only at the counter's highest byte.
    LIMIT.store(limit.min(1 << 55).cast_signed(), Relaxed);
    count_from_zero();
    enter();
}

#[inline]
pub fn count_from_zero() {
    COUNTER.store(-LIMIT.load(Relaxed), Relaxed);
}

/// Leaves only the work that the search for a loop may take.
pub(super) fn count_search() {
    COUNTER.store(-LIMIT.load(Relaxed) / SEARCH_SHARE.cast_signed(), Relaxed);
}

/// Sends a thread that a signal has interrupted in its own code back to the copies, if it has any.
pub(super) fn return_to_copies(registers: &mut [greg_t]) {
    let at = &mut registers[REG_RIP as usize];
    let block = TRANSLATOR.with_borrow_mut(|it| it.as_mut()?.block(*at as u64, &read));
    *at = block.map_or(*at, u64::cast_signed);
}

fn read(address: u64) -> u8 {
    // SAFETY: this reads only code that the thread is about to run, or that lies on a path on from that.
    unsafe { (address as *const u8).read_volatile() }
}

/// Whether work is being counted, and only a sixteenth of the limit is left.
pub fn is_short_of_work() -> bool {
    let limit = LIMIT.load(Relaxed);
    limit > 0 && COUNTER.load(Relaxed) > -limit / 16
}

// SAFETY: the signal's handler goes on at the `ret`, or at a copy of it.
#[unsafe(naked)]
extern "C" fn enter() {
    std::arch::naked_asm!(".byte {}", "ret", const DIRECT_TRAP)
}

fn map_near_executable() -> Option<&'static mut [u8]> {
    let near = COUNTER.as_ptr().addr() as u64;
    let steps = (1..DISTANCE_MAX / MEMORY_BYTES as u64).map(|it| it * MEMORY_BYTES as u64);
    let mut hints = steps.flat_map(|it| [near.wrapping_sub(it), near + it]);
    let access = libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: a mere hint replaces no mapping, and the new one is either kept for ever or unused.
    hints.find_map(|hint| unsafe {
        let start = libc::mmap((hint & !0xfff) as *mut _, MEMORY_BYTES, access, flags, -1, 0);
        if (start.addr() as u64).abs_diff(near) <= DISTANCE_MAX {
            return Some(std::slice::from_raw_parts_mut(start.cast(), MEMORY_BYTES));
        }
        libc::munmap(start, MEMORY_BYTES);
        None
    })
}

/// Takes the limit as reached, if a signal has interrupted a copy at this address. The thread then
/// leaves the copies at their next exit, unless it was just adding to the counter.
pub(super) fn use_up_limit(at: u64) -> bool {
    let is_in_copy =
        TRANSLATOR.with_borrow(|it| it.as_ref().and_then(|it| it.offset(at)).is_some());
    if is_in_copy {
        COUNTER.store(0, Relaxed);
    }
    is_in_copy
}

/// Handles a SIGILL that interrupted these registers.
pub(super) fn on_trap(registers: &mut [greg_t]) -> Trap {
    TRANSLATOR.with_borrow_mut(|translator| {
        let Some(translator) = translator else { return Trap::Foreign };
        let [rip, rax, rcx] = [REG_RIP, REG_RAX, REG_RCX].map(|name| name as usize);
        let at = registers[rip] as u64;
        let target = match translator.offset(at).map(|_| read(at)) {
            None if at == enter as *const () as u64 => at + 1,
            Some(DIRECT_TRAP) => {
                registers[rcx] = SAVED[1].load(Relaxed);
                u64::from_le_bytes(std::array::from_fn(|index| read(at + 1 + index as u64)))
            }
            Some(INDIRECT_TRAP) => {
                registers[rcx] = SAVED[1].load(Relaxed);
                std::mem::replace(&mut registers[rax], SAVED[0].load(Relaxed)) as u64
            }
            _ => return Trap::Foreign,
        };
        registers[rip] = target as greg_t;
        if COUNTER.load(Relaxed) >= 0 {
            return Trap::OverLimit;
        }
        if let Some(block) = translator.block(target, &read) {
            if read(at) == DIRECT_TRAP {
                translator.link(at, block);
            }
            registers[rip] = block as greg_t;
        }
        Trap::Handled
    })
}
