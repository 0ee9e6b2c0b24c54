//! Resets the variables in which libraries keep their random state, such as `rand`'s thread-local
//! generator and the keys of `HashMap`.
//!
//! Left alone, that state would pass from one run to the next, and from one node to another. So the
//! variables are reset to their initial values, and the library seeds them again from the simulated
//! entropy. Only the symbol table has their addresses, so the driver writes those into the
//! executable after linking.
//!
//! The system's other thread-locals are reset between runs, as if each run had a thread of its own.
//! One that is filled on first use would otherwise draw hash keys or entropy in the first run alone.

use super::image::executable;
use libc::c_void;
use reprise_plan::protocol::{GENERATOR_TABLE_WORDS, Variable};
use std::cell::Cell;

/// The driver finds this by the name of its section.
#[used]
#[unsafe(link_section = ".reprise_generators")]
static TABLE: [u64; GENERATOR_TABLE_WORDS] = [u64::MAX; GENERATOR_TABLE_WORDS];

/// The same, for the thread-locals that are no generators.
#[used]
#[unsafe(link_section = ".reprise_thread_locals")]
static OTHERS_TABLE: [u64; GENERATOR_TABLE_WORDS] = [u64::MAX; GENERATOR_TABLE_WORDS];

pub type Destructor = unsafe extern "C" fn(*mut c_void);

struct Generator {
    start: *mut u8,
    initial: Box<[u8]>,
    thread_local: bool,
    is_hash_keys: bool,
    /// What the thread would have called at its end.
    destructor: Cell<Option<(Destructor, *mut c_void)>>,
}

thread_local! {
    /// Leaked, since a destructor for this would be registered through [`adopt_destructor`].
    static GENERATORS: Cell<Option<&'static [Generator]>> = const { Cell::new(None) };
    static OTHERS: Cell<&'static [Generator]> = const { Cell::new(&[]) };
}

/// Finds the generators' variables. Call it on a new thread, before any of the system's code runs.
pub fn find_generators() {
    let Some(generators) = locate(&TABLE) else { return };
    OTHERS.set(locate(&OTHERS_TABLE).unwrap_or_default());
    draw_hash_keys();
    generators.iter_mut().for_each(|it| it.is_hash_keys = it.read() != it.initial);
    GENERATORS.set(Some(generators));
    renew_generators(Scope::Handler);
    super::diverted::link();
}

/// Gives this thread's hash maps their keys, so that making one is not trapped. Among executables every
/// such map is the simulator's, as in a library that puts their messages in words.
pub fn draw_hash_keys() {
    #[expect(clippy::disallowed_types, reason = "it is made only for its effect on the keys")]
    std::hint::black_box(std::hash::RandomState::new());
}

/// The variables in a table, or `None` if the driver has not filled it in.
fn locate(table: &[u64; GENERATOR_TABLE_WORDS]) -> Option<&'static mut [Generator]> {
    // SAFETY: the table is readable. The compiler must not assume that it holds what the source
    // says.
    let table = unsafe { std::ptr::from_ref(table).read_volatile() };
    let image = executable();
    let locate = |Variable { thread_local, offset, size }| {
        let base = if thread_local { image.dlpi_tls_data as u64 } else { image.dlpi_addr };
        let start = (base + offset) as *mut u8;
        // SAFETY: the driver took this span from the symbol table.
        let initial = unsafe { std::slice::from_raw_parts(start, size as usize) }.into();
        Generator { start, initial, thread_local, is_hash_keys: false, destructor: Cell::new(None) }
    };
    Some(Vec::from_iter(Variable::from_table(&table)?.into_iter().map(locate)).leak())
}

impl Generator {
    /// Destroys its value as the thread's end would, and gives it the bytes that it began with.
    ///
    /// # Safety
    /// Nothing borrows the variable.
    unsafe fn renew(&self) {
        // SAFETY: the caller promised that, and the driver took this span from the symbol table.
        unsafe {
            if let Some((destroy, value)) = self.destructor.take() {
                destroy(value);
            }
            self.start.copy_from(self.initial.as_ptr(), self.initial.len());
        }
    }

    fn read(&self) -> Box<[u8]> {
        // SAFETY: the driver took this span from the symbol table.
        unsafe { std::slice::from_raw_parts(self.start, self.initial.len()) }.into()
    }
}

/// Runs `code`, after which the next hash map gets the keys that it would have got without it.
pub fn keeping_hash_keys(code: impl FnOnce()) {
    let mut generators = GENERATORS.get().unwrap_or_default().iter();
    let Some(keys) = generators.find(|it| it.is_hash_keys) else { return code() };
    // The allocator may be what is being initialised.
    let mut saved = [0; 64];
    let saved = &mut saved[..keys.initial.len()];
    // SAFETY: the keys are plain numbers in a `Cell`.
    unsafe {
        keys.start.copy_to(saved.as_mut_ptr(), saved.len());
        code();
        keys.start.copy_from(saved.as_ptr(), saved.len());
    }
}

pub fn knows_generators() -> bool {
    GENERATORS.get().is_some()
}

/// What is beginning or ending.
#[derive(Clone, Copy, PartialEq)]
pub enum Scope {
    /// Statics are set back too, now that no node can be holding a reference to one.
    Run,
    Handler,
}

/// Sets the generators back. None of the system's code may be running.
pub fn renew_generators(scope: Scope) {
    if scope == Scope::Run {
        // A destructor may use a thread-local that has been renewed already, so there are as many
        // rounds as POSIX gives a thread.
        const ROUNDS: usize = 4;
        // SAFETY: nothing borrows a thread-local between runs.
        (0..ROUNDS).flat_map(|_| OTHERS.get()).for_each(|other| unsafe { other.renew() });
    }
    for generator in GENERATORS.get().unwrap_or_default() {
        if generator.thread_local || scope == Scope::Run {
            // SAFETY: nothing borrows a thread-local between handlers, nor a static between runs.
            unsafe { generator.renew() };
        }
    }
}

/// Takes charge of a thread-local's destructor, if it is one that gets renewed, and says so.
pub fn adopt_destructor(destroy: Destructor, value: *mut c_void) -> bool {
    let holds = |it: &&Generator| value.addr().wrapping_sub(it.start.addr()) < it.initial.len();
    let generator = GENERATORS.get().unwrap_or_default().iter().chain(OTHERS.get()).find(holds);
    generator.inspect(|generator| generator.destructor.set(Some((destroy, value)))).is_some()
}
