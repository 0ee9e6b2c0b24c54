//! What the driver and a build's process say to each other. Only those two need this.
//!
//! The driver starts `BUILD serve VARIANT`, with a socket as its standard input and the
//! [`recorder`](crate::recorder) as its standard output. The build moves both out of the system's
//! reach and says [`Reply::Ready`]. Each [`Request`] is then a line of JSON, answered by any
//! number of trace events, a line each, and one line that holds [`REPLY_MARK`] and a [`Reply`].

use crate::script::{Cue, Scene};
use crate::{
    Catalog, GuidedRun, News, Outcome, Plan, PlanError, SearchStep, Seed, Shares, TraceOptions,
};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::ops::Range;
use std::time::Duration;

pub use reprise_host::Patches;

/// Raised whenever older drivers could no longer understand a build.
pub const VERSION: u32 = 2;
/// The oldest version that a driver still understands.
pub const VERSION_MIN: u32 = 1;

/// The last bytes of a build that holds executables. It needs more of a sandbox than others do.
pub const EXECUTABLES_MARK: &[u8; 16] = b"reprise bundle 1";

/// Where a build finds `/dev/null` already open, if it may open no file itself.
pub const NOTHING_DESCRIPTOR: i32 = 3;

/// The driver writes this illegal opcode over each instruction whose result depends on the
/// processor. The next byte is that instruction's number.
pub const UNPORTABLE_OPCODE: u8 = 0x06;

/// The first byte of a reply's line.
pub const REPLY_MARK: u8 = b'=';

/// The trace events after this line are provisional, since the run may start again. They stand once
/// [`RELEASE_LINE`] or the reply follows.
pub const HOLD_LINE: &[u8] = b"hold\n";
/// The provisional events stand.
pub const RELEASE_LINE: &[u8] = b"release\n";
/// The provisional events are void, and others follow in their place.
pub const DISCARD_LINE: &[u8] = b"discard\n";

/// What to run.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject<'a> {
    /// A seed, and a profile's text unless it is the reference profile.
    Seed(Seed, Option<Cow<'a, str>>),
    /// A plan.
    Plan(Box<Cow<'a, Plan>>),
}

/// A job for a build.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request<'a> {
    /// Describe yourself.
    Catalog,
    /// Give the plan.
    Expand(Subject<'a>),
    /// Give the plan with no more in it than this profile, or else the reference profile, allows.
    /// Earlier builds refuse this.
    Fit(Box<Cow<'a, Plan>>, Option<Cow<'a, str>>),
    /// Run the plan.
    Run(Subject<'a>, Tracing, Limits),
    /// Make one short run of a guided search. Its specialist's name, if it has one, and then its plan
    /// are sent, as lines of JSON, just before it runs, so that the driver has them whatever the run
    /// does to the process.
    Search {
        /// Seeds the search. Only a process's first step reads this and the next two fields.
        seed: Seed,
        /// A profile's text, unless it is the reference profile.
        profile: Option<Cow<'a, str>>,
        /// The shares with which an earlier search ended.
        shares: Shares,
        /// What other processes have done.
        #[serde(default)]
        news: News,
        /// Where the plan comes from.
        step: SearchStep,
        /// What the run may use.
        limits: Limits,
    },
    /// Begin the plan's run as a story's, which halts at once with a [`Reply::Scene`].
    Tell(Box<Cow<'a, Plan>>, Limits),
    /// Go on from a scene. Without a cue, end the run there.
    Cue(Option<Cue>),
    /// Run the start of the plan with a chosen heap layout, and exit.
    Try(Subject<'a>, Tracing, Limits, Trial),
    /// Say which of these variables have changed since the process started.
    #[serde(rename = "residue")]
    LeakedStatics(Vec<Variable>),
    /// Run the plan with these variables reset to their initial values, and then restore them. That
    /// may break what they point to, so the process must not be used afterwards. As in a trial, the
    /// flight recorder has each event from the first attempt that got so far.
    RunWithout(Subject<'a>, Limits, Vec<Variable>),
    /// Say where the build holds executables and libraries.
    GuestFiles,
    /// From now on, note which of these ranges of code run. There is a list for each guest file, or
    /// else one for the build's own. The reply is [`Reply::Ran`].
    Watch(Vec<Vec<Range<u64>>>),
    /// Say which of them have run since the last such reply.
    Ran,
    /// Describe the functions of the executables and libraries, with the sites of those that have these shapes.
    Functions(Vec<u64>),
}

/// The conditions of an experiment into why two runs differed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Trial {
    /// Stop after this event.
    pub last_event: u64,
    /// Stop at this allocation, counting from zero.
    pub last_allocation: Option<u64>,
    /// This many allocations start full of ones, and all later ones full of zeros.
    pub dirty_allocations: u64,
    /// Reverse the order of the addresses of all small blocks.
    pub mirrored: bool,
}

/// A static or thread-local variable, as the executable's symbol table has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Variable {
    /// Whether each thread has its own.
    pub thread_local: bool,
    /// Its address in the executable file, or among a thread's variables.
    pub offset: u64,
    /// Its size in bytes.
    pub size: u64,
}

/// The length of the table by which the driver tells a build where its generators are.
pub const GENERATOR_TABLE_WORDS: usize = 1 + 3 * Variable::TABLE_ROWS;

impl Variable {
    /// How many variables a table holds.
    pub const TABLE_ROWS: usize = 256;

    /// The table: a count, and three words for each variable. `None` if there are too many.
    pub fn to_table(variables: &[Variable]) -> Option<[u64; GENERATOR_TABLE_WORDS]> {
        let rows = variables.iter().flat_map(|it| [it.thread_local.into(), it.offset, it.size]);
        let words: Vec<u64> = [variables.len() as u64].into_iter().chain(rows).collect();
        let mut table = [0; GENERATOR_TABLE_WORDS];
        table.get_mut(..words.len())?.copy_from_slice(&words);
        Some(table)
    }

    /// The variables in a table. `None` if its count is out of range, as it is until it is filled.
    pub fn from_table([count, rows @ ..]: &[u64; GENERATOR_TABLE_WORDS]) -> Option<Vec<Variable>> {
        let rows = rows.as_chunks().0.get(..*count as usize)?;
        let read =
            |&[local, offset, size]: &[u64; 3]| Variable { thread_local: local != 0, offset, size };
        Some(rows.iter().map(read).collect())
    }
}

/// Whether a run is traced.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tracing {
    /// It is only hashed.
    Off,
    /// Every event is described and then dropped, which shows that tracing changes nothing.
    Discard,
    /// These events are sent.
    Send(TraceOptions),
}

/// Begins the last line of a panic's [`CrashReport::detail`], and is followed by its file and line.
pub const RAISED_AT: &str = "\nraised at ";
/// Comes just before [`RAISED_AT`], with the column. Earlier builds leave it out.
pub const IN_COLUMN: &str = "\nin column ";
/// Begins the [`CrashReport::detail`] of a run that filled the build's heap. The limit follows.
pub const ALLOCATED_OVER: &str = "allocated more than ";
/// Ends the [`CrashReport::detail`] of an allocation that is too large whatever else is live.
pub const AT_ONCE: &str = "\nat once";

/// What one run may use before it is stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Live heap bytes. They are counted as requested, so the limit is the same on every machine.
    pub memory_bytes: u64,
    /// Bytes written to standard output and standard error.
    pub output_bytes: u64,
    /// The work of one handler, as the CPU time that ordinary code would need for it.
    pub handler_cpu_ms: u64,
    /// The share of the events that the build allows a plan of this length and load.
    pub events_percent: u64,
    /// What the counted run showed, with [`Counting::Done`].
    #[serde(default)]
    pub precedent: Precedent,
    /// How the limit on work is applied.
    #[serde(default)]
    pub counting: Counting,
    /// Which patches executables have.
    #[serde(default)]
    pub patches: Patches,
    /// Turns [`Patches::Noting`] into [`Patches::NotingBriefly`], which an older build does not know.
    #[serde(default)]
    pub notes_briefly: bool,
}

impl Limits {
    /// The CPU time after which a run is given up, if it goes on one counted handler or on
    /// executables' long computations.
    pub fn computing_cpu_max(&self) -> Duration {
        Duration::from_millis(self.handler_cpu_ms.saturating_mul(48).max(60_000))
    }

    /// The same for one event whose work is not being counted.
    pub fn event_cpu_max(&self) -> Duration {
        self.computing_cpu_max() / 4
    }
}

/// Whether a handler's work is counted, which gives the same verdict on every machine.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Counting {
    /// CPU time stands for it, so a [`Cause::Spin`] is only a suspicion.
    #[default]
    Never,
    /// A handler that may be near the limit ends the run with [`Cause::Slow`].
    OnDemand,
    /// It is counted. The process can make no other run.
    Now,
    /// It has been counted, and the [`Precedent`] is the verdict.
    Done {
        /// What the counted run took on this machine.
        cpu_ms: u64,
    },
}

/// The verdict of a plan's counted run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Precedent {
    /// It is not known.
    #[default]
    None,
    /// No handler used up its CPU time.
    InTime,
    /// The handler of this event did. Zero also stands for the setup.
    SpunAt(u64),
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            memory_bytes: 1 << 30,
            output_bytes: 64 << 20,
            handler_cpu_ms: 5_000,
            events_percent: 100,
            precedent: Precedent::None,
            counting: Counting::Never,
            patches: Patches::All,
            notes_briefly: false,
        }
    }
}

/// The end of a build's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply<'a> {
    /// The process has started.
    Ready {
        /// Its [`VERSION`].
        version: u32,
    },
    /// The catalog.
    Catalog(Catalog),
    /// The plan.
    Plan(Plan),
    /// The plan or profile makes no sense to this build.
    Refused(PlanError),
    /// The run reached its end or a violation.
    Finished {
        /// How it ended.
        outcome: Outcome,
        /// It changed a static or thread-local word that no earlier run had changed.
        #[serde(rename = "left_residue")]
        leaked_statics: bool,
        /// Runs have left so much in the process's heap that it should make no more.
        #[serde(default)]
        is_cluttered: bool,
        /// The process's CPU time since it started.
        cpu_micros: u64,
    },
    /// A short run of a guided search reached its end or a violation.
    Searched {
        /// What it showed.
        run: Box<GuidedRun>,
        /// The process's CPU time since it started.
        cpu_micros: u64,
    },
    /// A story's run has halted, and waits for a [`Request::Cue`].
    Scene(Scene),
    /// A [`Trial`] has gone as far as it was meant to, and the process is about to exit.
    Stopped {
        /// How many allocations it made.
        allocations: u64,
        /// The stack, as in a [`CrashReport`].
        frames: Cow<'a, [u64]>,
        /// The process's CPU time since it started.
        cpu_micros: u64,
    },
    /// For each variable asked about, whether it has changed.
    #[serde(rename = "residue")]
    LeakedStatics(Vec<bool>),
    /// The addresses of those files in the build.
    GuestFiles(Vec<Range<u64>>),
    /// For each file, the watched code that has newly run.
    Ran(Vec<Vec<Range<u64>>>),
    /// Those functions.
    Functions(Vec<crate::FunctionShape>),
    /// The process is about to exit. The recorder says in which handler.
    Died(CrashReport<'a>),
}

/// The detail of a [`Cause::Capacity`] if the machine refused memory that the run was allowed.
pub const REFUSED_MEMORY: &str = "more memory than this machine gives it";

/// Why a process is about to exit. The fields borrow, because a crashing process cannot trust its
/// heap.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CrashReport<'a> {
    /// What ended it.
    pub cause: Cause,
    /// The panic's message, the call that was trapped or the limit that was passed.
    pub detail: Cow<'a, str>,
    /// The stack, innermost first, as addresses in the executable file.
    pub frames: Cow<'a, [u64]>,
    /// For a [`Cause::Spin`], the instructions of the innermost call that never returned. `frames`
    /// then begins with its caller.
    #[serde(default)]
    pub looping: Cow<'a, [u64]>,
    /// The end of what the run printed.
    pub output: Cow<'a, [u8]>,
    /// The process's CPU time since it started.
    pub cpu_micros: u64,
    /// What part the code of dead processes has had in the run.
    #[serde(default)]
    pub dead_code: DeadCode,
}

/// A killed process's handler runs on to its end, and then its destructors run. A real machine does
/// neither, so this says what they may have had to do with a crash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeadCode {
    /// All of it has returned.
    #[default]
    Returned,
    /// Some of it has panicked or been jumped out of, and so may have left a lock behind.
    LeftEarly,
    /// It is what crashed.
    Running,
}

impl CrashReport<'_> {
    /// What to tell the user if a run of executables filled the build's heap. Their own memory is
    /// not in that heap, so they are not to blame.
    pub fn full_heap_advice(&self) -> Option<String> {
        let limit = self.detail.strip_prefix(ALLOCATED_OVER)?.trim_end_matches(AT_ONCE);
        (self.cause == Cause::Memory).then(|| {
            format!(
                "The run filled the simulator's own heap of {limit}, which holds all machines' \
                 files and the data in transit. This is not a bug in the program. Try a shorter \
                 run, less load, smaller files or fewer machines."
            )
        })
    }
}

/// What ends a run early.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// A panic.
    Panic,
    /// A bad memory access.
    Segfault,
    /// An abort, or another fatal signal.
    Signal,
    /// The stack ran out.
    StackOverflow,
    /// A call to `exit`.
    Exit,
    /// It passed [`Limits::memory_bytes`].
    Memory,
    /// It needed more memory than the simulator or the machine can hold, which is no bug.
    Capacity,
    /// It passed [`Limits::output_bytes`].
    Output,
    /// It passed [`Limits::handler_cpu_ms`].
    Spin,
    /// A handler's work must be counted. This is no verdict; see [`Counting::OnDemand`].
    Slow,
    /// It was given up for its CPU time, which shows no bug. See [`Limits::computing_cpu_max`].
    OutOfTime,
    /// A handler waited for another thread, and there is none.
    Blocked,
    /// Events kept coming while simulated time stood still.
    Standstill,
    /// There were far more events than the plan's length and load can explain.
    Storm,
    /// It made a forbidden OS call.
    Leak(Leak),
}

/// A source of nondeterminism that a run is not allowed to use.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Leak {
    /// A real clock or the processor's cycle counter.
    Clock,
    /// The operating system's randomness, which also keys `HashMap` and `HashSet`.
    Entropy,
    /// A thread.
    Thread,
    /// A real file.
    File,
    /// A real socket or name lookup.
    Socket,
    /// An environment variable, or a fact about the machine.
    Environment,
    /// The process's ID, or another process.
    Process,
    /// A wait in real time.
    Sleep,
    /// A mathematical function whose last digit depends on the processor. Only older builds trap
    /// these.
    FloatingPoint,
    /// An instruction whose result depends on the processor. The report's detail is its number.
    Instruction,
    /// Any other system call.
    SystemCall,
}
