//! What a process tells the system's checks, through `Instruments::emit`.

use crate::Reply;
use std::cell::Cell;
use std::fmt;
use std::rc::Weak;

/// Something that a process did, or that happened to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Report {
    /// It printed a line.
    Line {
        /// Where it printed the line.
        stream: Stream,
        /// The line, without its line break.
        text: String,
        /// False if the process ended before it printed the line break.
        is_whole: bool,
        /// The ID of the process that ended the line, if it is whole.
        process: Option<u32>,
        /// Whose words it seems to be.
        origin: Origin,
        /// What is known of that process. It is empty if the line is not whole.
        writer: Writer,
    },
    /// It has looked in vain for a path that leads through a name which its root leaves out.
    LeftOut {
        /// The absolute path.
        path: String,
    },
    /// The emulation has just differed from Linux, in a way that could make a correct program fail.
    Departed {
        /// A few words that name the difference.
        name: &'static str,
        /// A sentence that explains it.
        reason: String,
    },
    /// It has read bytes that another machine sent. This is reported at most ten times a second.
    Received(Reply),
    /// A [spawned](crate::Spawn) command has read bytes from a socket, whichever machine sent them.
    CommandReceived {
        /// The tag that it was given.
        tag: u32,
        /// How they begin.
        reply: Reply,
    },
    /// It has asked the tester for a choice.
    Chose,
    /// A [spawned](crate::Spawn) command has ended.
    CommandEnded {
        /// The tag that it was given.
        tag: u32,
        /// Its exit status, or 128 and the number of the signal that ended it.
        code: u8,
    },
    /// The line that it has just printed begins the message of a Rust panic. It may live on.
    Panicked {
        /// The thread that panicked.
        stack: Stack,
    },
    /// The line that it has just printed begins the traceback of a Python exception that nothing
    /// caught. It may live on.
    Uncaught,
    /// The line that it has just printed begins a traceback, and Python's script has ended, though
    /// not by `sys.exit`. So that may be a `sys.excepthook`'s report of the script's end.
    AfterScript {
        /// The interpreter's arguments.
        arguments: Vec<String>,
    },
    /// It is Python, and is about to exit because of an exception, whatever it has printed.
    EndedByException,
    /// It exited. The node's supervisor will start it again.
    Exited {
        /// The exit status.
        code: u8,
        /// Whether a `terminate` fault had sent it SIGTERM before.
        terminated: bool,
    },
    /// A signal ended it. The node's supervisor will start it again.
    Killed {
        /// The signal, such as `SIGSEGV`.
        signal: &'static str,
        /// Whether the signal was the SIGTERM of a `terminate` fault, and so is not a crash.
        terminated: bool,
        /// The thread that raised the signal, at its first fault.
        stack: Stack,
    },
    /// A process that it started died of a fault or an abort. The others run on.
    ChildCrashed {
        /// The signal, such as `SIGSEGV`.
        signal: &'static str,
        /// The thread that raised the signal, at its first fault.
        stack: Stack,
    },
    /// Some of its threads wait for each other, and nothing can wake them.
    Deadlock {
        /// The threads that wait.
        stacks: Vec<Stack>,
    },
    /// It has taken a request to stop, and now all its threads wait for what cannot come.
    StuckStopping {
        /// Those threads.
        stacks: Vec<Stack>,
    },
    /// A thread has computed for as long as the simulator allows, and nothing shows whether it
    /// would stop. The run is neither a pass nor a bug.
    StillComputing {
        /// That thread.
        stack: Stack,
    },
    /// A thread is in a loop that has no way out, or that only repeats itself.
    Hung {
        /// That thread.
        stack: Stack,
    },
    /// It needs something that the simulator does not emulate. The process runs no further, and
    /// the run is neither a pass nor a bug.
    Unsupported {
        /// The system call, with the argument that is to blame if there is one.
        call: String,
        /// The caller.
        stack: Stack,
        /// If the call was only refused, how the process then failed.
        then: Option<Box<Report>>,
    },
}

/// Emitted when a thread has run for long with no system call. It may yet end, or turn out to be a
/// hang, so a run must not pass while it goes on.
#[derive(Clone, Debug)]
pub struct LongComputation {
    /// That thread, early in the computation.
    pub stack: Stack,
    /// It may be polling for work, which is no fault if something else shows that the system serves.
    pub may_be_idle: bool,
    pub(crate) is_awaited: Weak<Cell<bool>>,
}

impl LongComputation {
    /// False once the thread has made a system call or is gone. One that may be idle also ends when
    /// it is seen to do jobs, and any other when it is seen to wait.
    pub fn goes_on(&self) -> bool {
        self.is_awaited.strong_count() > 0
    }

    /// Says that the run goes on only for its sake, so that it is worth watching closely.
    pub fn await_end(&self) {
        self.is_awaited.upgrade().inspect(|it| it.set(true));
    }
}

/// Lines that start with this belong to the history.
pub const HISTORY_PREFIX: &str = "history: ";

/// The process that has printed a line.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Writer {
    /// The tag of the [spawned](crate::Spawn) command that it is part of.
    pub command: Option<u32>,
    /// What its session last read from another machine, or from any socket if it is a command.
    pub reply: Option<Reply>,
}

/// What is known of where a line's words come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    /// Nothing.
    Unknown,
    /// The process has read them, from a file or the network.
    Quoted,
    /// They were a line in a pipe.
    Piped {
        /// How many bytes have been put before them since.
        prefix: usize,
    },
    /// They tell of a Rust panic, and a thread is panicking.
    Panic,
}

/// Where a line was printed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stream {
    /// Standard output.
    Stdout,
    /// Standard error.
    Stderr,
    /// Wherever an Antithesis SDK writes its assertions. Each record counts as a line.
    Sdk,
    /// Either output of a [spawned](crate::Spawn) command that is kept out of the log.
    Captured,
    /// The same, for a command of the user's, which may run at the same time.
    Visitor,
    /// A file that seems to be a log, or to which an output has been redirected.
    File,
}

/// A thread's call stack.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stack {
    /// The thread's name and number, such as `flusher (3)`.
    pub thread: String,
    /// Innermost first. They hold no absolute addresses.
    pub frames: Vec<Frame>,
}

/// One call on a stack.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// The function's name, or else its file and offset.
    pub function: String,
    /// Its `file:line`, if the program has debug information.
    pub source: Option<String>,
    /// Whether it is part of a standard library or a well-known runtime.
    pub is_library: bool,
}

impl Stack {
    /// The innermost function that is the program's own, by which to group failures.
    pub fn culprit(&self) -> &str {
        let own = self.frames.iter().find(|frame| !frame.is_library);
        own.or(self.frames.first()).map_or("?", |frame| &frame.function)
    }
}

/// Of each run of library frames, only the one that the program's own code called is shown.
impl fmt::Display for Stack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "thread {}", self.thread)?;
        let has_own_code = self.frames.iter().any(|frame| !frame.is_library);
        for (index, frame) in self.frames.iter().enumerate() {
            let is_called_by_own_code = self.frames.get(index + 1).is_some_and(|it| !it.is_library);
            match (frame.is_library, &frame.source) {
                (true, _) if has_own_code && !is_called_by_own_code => {}
                (false, Some(source)) => write!(f, "\n    {} at {source}", frame.function)?,
                _ => write!(f, "\n    {}", frame.function)?,
            }
        }
        Ok(())
    }
}
