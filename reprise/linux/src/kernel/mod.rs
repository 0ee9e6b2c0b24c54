//! One node's kernel: its processes and threads, and the system calls that concern them.
//!
//! Threads are coroutines. During one event of the simulator, the runnable ones run one at a time
//! until all of them wait, and no simulated time passes meanwhile. A system call that must wait
//! returns [`Stop::Wait`], and is made again from the start when its thread is woken.

mod access_stalls;
mod address_hints;
mod approximations;
mod arguments;
mod census;
mod code_reads;
mod cpuid;
mod deadlock;
mod debugger;
mod dispatch;
mod exec;
mod futex;
mod generated_code;
mod hangs;
pub(crate) mod hooks;
mod memory_limits;
mod mmap;
mod observation;
mod polling;
mod posix_timers;
mod priorities;
mod proc_machine;
mod proc_tasks;
mod processes;
mod programs;
mod robust_mutexes;
mod scheduler;
mod shared_sites;
mod short_sleeps;
mod signal_frames;
mod signals;
mod site_stalls;
mod split_updates;
mod stacks;
mod stopping;
mod system_info;
pub(crate) mod tester_calls;
mod time;
mod users;
mod vfork;
mod ways_out;
mod workers;

pub(crate) use cpuid::check_processor;
pub(crate) use proc_machine::{ProcEntry, is_missing_from_proc};
pub use programs::interpreter_of;
pub(crate) use programs::{FIRST_LINE_BYTES_MAX, Runnable};
pub use signals::signal_number;
pub(crate) use stacks::is_runtime;
pub(crate) use system_info::{MEMORY_BYTES, PROCESSORS};
pub(crate) use time::{Clock, NEVER, Timer, timespec};
pub(crate) use users::UNCHANGED;
pub use users::User;

use crate::errno::{Errno, Result};
use crate::io::{Descriptor, Io, ObjectId, SharedMapping};
use crate::loader::Lines;
use crate::memory::{AddressSpace, Arena};
use crate::slab::Slab;
use crate::sys::switch::Registers;
use crate::{Command, EntryId, Image, Report, Stack};
use reprise_host::{Host, Machine, NodeId, Patches};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::rc::Rc;

/// Places in [`Kernel::threads`] and [`Kernel::processes`]. Programs see other numbers.
pub(crate) type ThreadId = usize;
pub(crate) type ProcessId = usize;

/// The process that the node started. The node's life ends with it.
const MAIN: ProcessId = 0;

pub(crate) struct Kernel {
    pub image: Image,
    pub root: EntryId,
    first_user: User,
    patches: Patches,
    /// The search for reads of those.
    read_watch: code_reads::ReadWatch,
    pub node: NodeId,
    pub hostname: String,
    pub cluster: Rc<crate::Cluster>,
    pub processes: Slab<GuestProcess>,
    pub threads: Slab<Box<Thread>>,
    pub io: Io,
    pub clock: Clock,
    /// How many nanoseconds a thread may be late after a wait.
    pub lateness_max: u64,
    /// The thread that is running, and its process.
    pub current: ThreadId,
    pub current_process: ProcessId,
    scheduler: scheduler::Scheduler,
    /// Present while an `access_stall` fault is in force, or a thread that it stopped has yet to run.
    watching: Option<Box<access_stalls::Watching>>,
    site_stalls: site_stalls::SiteStalls,
    census: census::Census,
    /// Children that have ended, and that their parents have yet to wait for.
    zombies: Vec<processes::Zombie>,
    /// Each process that was started from outside, beside the main one.
    spawned: BTreeMap<ProcessId, crate::Spawn>,
    next_tid: u32,
    threads_started: u32,
    /// Set once the node is to run no further.
    is_halted: bool,
    /// The signal by which a fault has asked it to stop, if one has.
    stop_signal: Option<i32>,
    /// False if it ignored that signal, and so has not begun to stop.
    has_taken_stop_signal: bool,
    /// The latest feature that was refused in the hope that the program does without, and when.
    refused: Option<processes::Refusal>,
    missed_hint: Option<address_hints::MissedHint>,
    /// Each process's ID, with a hash of each hook that it has reached.
    reached_hooks: rustc_hash::FxHashSet<(u32, u64)>,
    /// Decides the order in which directories list their names.
    pub listing_seed: u64,
    /// A hash of the present event's system calls.
    digest: u64,
    /// The debug information that has been read, by the address of its file's bytes.
    debug_info: RefCell<BTreeMap<*const u8, Option<Lines>>>,
    /// Those that walks of stacks have met, by address and file. Each sync walks one.
    places: RefCell<BTreeMap<(u64, *const u8), crate::loader::Place>>,
    arena: Rc<Arena>,
}

pub(crate) struct GuestProcess {
    pub pid: u32,
    pub parent: Option<ProcessId>,
    /// Its parent has ended. `parent` is then the main process, which is told nothing of it.
    is_orphan: bool,
    /// The ordinal of the thread that is its parent.
    parent_thread: Option<u32>,
    /// The signal that it is to get when that ends, or zero.
    parent_death_signal: i32,
    /// By `CLOCK_BOOTTIME`.
    started_at: u64,
    /// That of all the threads that it has had.
    cpu_time: u64,
    group: u32,
    pub session: u32,
    /// The child of `vfork` that has its memory.
    borrower: Option<ProcessId>,
    pub memory: AddressSpace,
    pub descriptors: Slab<Descriptor>,
    pub directory: String,
    pub program: String,
    pub arguments: Vec<String>,
    pub umask: u32,
    credentials: users::Credentials,
    pub shared_mappings: Vec<SharedMapping>,
    usage: memory_limits::Usage,
    signals: signals::ProcessSignals,
    alarm: Timer,
    /// The soft and the hard limit of each resource.
    pub limits: [[u64; 2]; 16],
    /// What `prctl` has set that makes no difference here, by the option that sets it.
    preferences: BTreeMap<i32, u64>,
}

pub(crate) struct Thread {
    registers: Registers,
    pub process: ProcessId,
    tid: u32,
    /// How many threads the node started before it.
    pub ordinal: u32,
    name: String,
    /// What it waits for, unless it is runnable.
    pub wait: Option<Wait>,
    wakes_at: u64,
    /// The system call that it is in the middle of.
    pub call: Option<Unfinished>,
    /// Whether a `site_stall` has stopped it just as it began one.
    is_before_call: bool,
    /// The descriptor on which that call has waited, and its object. The call keeps that open, and
    /// goes on using it, even if another thread closes the descriptor.
    pub held: Option<(i32, ObjectId)>,
    /// Present if it is one of the kernel's workers.
    pub work: Option<Box<crate::io::Work>>,
    /// The head of its list of robust mutexes.
    robust_list: u64,
    /// The futex that is cleared and woken when it exits.
    clear_on_exit: u64,
    signals: signals::ThreadSignals,
    priorities: priorities::Priorities,
    /// What it has been charged while it was busy, and a little for each reading of this.
    cpu_time: u64,
    /// How many time slices, and how many yields, it has used since it last waited for something.
    busy_slices: u32,
    yields: u32,
    /// What `busy_slices` was when it last asked for the time.
    slice_of_last_reading: u32,
    /// The simulated nanoseconds that it has spent in a loop with no way out.
    looping_nanos: u64,
    computation: hangs::Computation,
    early_load: Option<Box<split_updates::EarlyLoad>>,
}

impl Thread {
    /// Whether the system call that it has just made is `sched_yield`.
    fn is_yielding(&self) -> bool {
        self.registers.rax == libc::SYS_sched_yield as u64
    }

    fn is_at_hook(&self) -> bool {
        self.registers.rax as u32 == reprise_host::tester::HOOK_CALL
    }

    /// Its integer registers and the address of its instruction.
    pub fn general_registers(&mut self) -> [u64; 17] {
        let [registers @ .., _flags] = self.registers.in_signal_order().map(|it| *it);
        registers
    }
}

/// What a system call keeps from one try to the next.
#[derive(Default)]
pub(crate) struct Unfinished {
    deadline: Option<u64>,
    /// The clock, and the time on it, for which the deadline stands.
    absolute_time: Option<(i32, u64)>,
    /// How many bytes it has written so far.
    pub progress: usize,
    /// The clock's reading when its timeout is over, if the deadline has been rounded.
    ends_at_reading: u64,
    /// The file lock that it waits for.
    pub wanted_lock: Option<crate::io::Lock>,
    /// The result that whoever woke it has decided.
    pub answer: Option<Result<u64>>,
}

impl Unfinished {
    pub fn has_deadline(&self) -> bool {
        self.deadline.is_some()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wait {
    /// It is runnable in the program's eyes, but has no processor for a while.
    Descheduled,
    Sleep,
    Futex {
        address: u64,
        bits: u32,
    },
    Object(ObjectId),
    /// A change in any file lock.
    Lock,
    /// A change in any object.
    AnyObject,
    /// The end of a sync. A signal does not interrupt this, or the next.
    Sync,
    /// A child made by `vfork` to exit or to run another program.
    Vfork(ProcessId),
    Child,
    Signal,
}

/// Why a system call has no ordinary result.
pub(crate) enum Stop {
    Error(Errno),
    /// Try again when this happens, or at the call's deadline.
    Wait(Wait),
    /// The thread is gone, or its registers have been replaced.
    NoReturn,
    /// The simulator does not emulate the call with this argument.
    Unsupported(String),
    /// As `Unsupported`, but some real kernels refuse it too, so programs usually cope.
    Refused(Errno),
}

pub(crate) type Answer = std::result::Result<u64, Stop>;

impl From<Errno> for Stop {
    fn from(error: Errno) -> Stop {
        Stop::Error(error)
    }
}

pub(crate) fn fail<T>(error: Errno) -> std::result::Result<T, Stop> {
    Err(Stop::Error(error))
}

pub(crate) fn unsupported<T>(argument: impl ToString) -> std::result::Result<T, Stop> {
    Err(Stop::Unsupported(argument.to_string()))
}

/// A kernel with its host, for the length of one event.
pub(crate) struct Running<'a> {
    pub kernel: &'a mut Kernel,
    pub host: &'a mut dyn Host,
}

impl Deref for Running<'_> {
    type Target = Kernel;

    fn deref(&self) -> &Kernel {
        self.kernel
    }
}

impl DerefMut for Running<'_> {
    fn deref_mut(&mut self) -> &mut Kernel {
        self.kernel
    }
}

#[inline]
pub(crate) fn machine(host: &mut dyn Host) -> &mut dyn Machine {
    host.machine().expect("executables run only in the simulator")
}

impl Kernel {
    pub fn new(image: &Image, node: NodeId, command: &Command, host: &mut dyn Host) -> Kernel {
        let luck = host.random();
        machine(host).allow_resident_bytes(memory_limits::RESIDENT_BYTES_MAX);
        Kernel {
            image: image.clone(),
            patches: image.fewest(machine(host).patches()),
            read_watch: code_reads::ReadWatch::new(machine(host).patches()),
            node,
            hostname: command.hostname.clone(),
            cluster: command.cluster.clone(),
            root: command.root,
            first_user: command.user,
            processes: Slab::default(),
            threads: Slab::default(),
            io: Io::new(machine(host), node, command, image, luck),
            clock: Clock::default(),
            lateness_max: 0,
            current: 0,
            current_process: MAIN,
            scheduler: scheduler::Scheduler::default(),
            watching: None,
            site_stalls: Default::default(),
            census: Default::default(),
            zombies: Vec::new(),
            spawned: BTreeMap::new(),
            // Five digits always, so that a program's output keeps its length from run to run.
            next_tid: 10_000 + (luck % 20_000) as u32,
            listing_seed: luck,
            threads_started: 0,
            is_halted: false,
            stop_signal: None,
            has_taken_stop_signal: false,
            refused: None,
            missed_hint: None,
            reached_hooks: Default::default(),
            digest: 0,
            debug_info: RefCell::default(),
            places: RefCell::default(),
            arena: Arena::acquire(),
        }
    }

    #[inline]
    pub fn thread(&mut self) -> &mut Thread {
        &mut self.threads[self.current]
    }

    #[inline]
    pub fn process(&self) -> &GuestProcess {
        &self.processes[self.current_process]
    }

    #[inline]
    pub fn process_mut(&mut self) -> &mut GuestProcess {
        &mut self.processes[self.current_process]
    }

    #[inline]
    pub fn memory(&self) -> &AddressSpace {
        &self.process().memory
    }

    /// The state of the system call that is being made.
    #[inline]
    pub fn call(&mut self) -> &mut Unfinished {
        self.thread().call.get_or_insert_default()
    }

    /// Has that call tried again then, even if what it waits for has not happened.
    pub fn try_again_after(&mut self, nanos: u64) {
        self.call().deadline = Some(self.clock.monotonic + nanos);
    }

    #[inline]
    pub fn hash(&mut self, word: u64) {
        self.digest = (self.digest.rotate_left(23) ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }
}

impl Running<'_> {
    #[inline]
    pub fn machine(&mut self) -> &mut dyn Machine {
        machine(self.host)
    }

    /// Fills a buffer from the simulator's keyed randomness.
    pub fn fill_with_random(&mut self, buffer: &mut [u8]) {
        let seed = self.host.random();
        for (index, chunk) in buffer.chunks_mut(8).enumerate() {
            let word = xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), seed);
            chunk.copy_from_slice(&word.to_le_bytes()[..chunk.len()]);
        }
    }

    /// Tells the checks why the node runs no further.
    fn halt(&mut self, report: &Report) {
        self.flush_output();
        self.is_halted = true;
        self.host.emit(report);
    }

    fn halt_as_unsupported(&mut self, call: String, stack: Stack) {
        self.halt(&Report::Unsupported { call, stack, then: None });
    }
}
