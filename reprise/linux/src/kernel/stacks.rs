//! Describes threads: their call stacks, and what they wait for.

use super::{Kernel, ThreadId, Wait};
use crate::Stack;
use crate::loader::{Frame, Lines, Place};
use crate::memory::Module;
use syscalls::x86_64::Sysno;

const FRAMES_MAX: usize = 48;
/// A damaged stack may lead round in a circle.
const WHOLE_STACK_FRAMES_MAX: usize = 4096;
const CALLERS_MAX: usize = 3;
/// How the names of standard libraries' files start, and those of their functions.
const SYSTEM_FILES: [&str; 6] =
    ["libc.so", "libc.musl", "libpthread", "libstdc++", "libgcc", "ld-"];
/// The same libraries, and allocators, by their source files. An inlined function's name has no path.
const LIBRARY_SOURCES: &str = "/rustc/ /rust/deps/ /usr/include/ /deps/rustix- /deps/mio- \
    /deps/socket2- /deps/tokio-1. /deps/parking_lot /deps/lock_api- \
    /deps/libmimalloc- /deps/mimalloc- /deps/tikv-jemalloc";
const LIBRARY_NAMES: &str = "_ std:: core:: alloc:: rust_ rustix:: mio:: tokio:: parking_lot lock_api:: \
    pthread_ abort raise gsignal runtime. runtime/ syscall. internal/ os. sync. net. golang.org/x/sys \
    reprise_call reprise_host::";
/// The files that hold virtual machines, and the rest of Go's standard library.
const INTERPRETERS: [&str; 10] = [
    "libjvm",
    "libpython",
    "python",
    "libnode",
    "libruby",
    "beam.smp",
    "libperl",
    "perl",
    "php",
    "liblua",
];
const GO_PACKAGES: &str = "bufio bytes compress container context crypto encoding errors fmt hash io log \
    maps math mime net os path reflect regexp slices sort strconv strings sync time type unicode vendor";

impl Kernel {
    /// Each frame of a thread's stack, innermost first, as an address in an executable.
    pub fn frames(&self, id: ThreadId) -> impl Iterator<Item = (&Module, u64)> {
        self.unwind(id).take(FRAMES_MAX).map(|(module, place, _)| (module, place.address))
    }

    /// The current thread's whole stack, as [`Scheduling::note_stalled_stack`](reprise_host::Scheduling) takes it.
    pub(super) fn places_on_stack(&self) -> Vec<String> {
        let is_interpreter = |module: &Module| {
            INTERPRETERS.iter().any(|start| module.executable.name.starts_with(start))
        };
        if self.memory().has_generated_code() || self.memory().modules.iter().any(is_interpreter) {
            return vec!["?".into()];
        }
        let frames = self.unwind(self.current);
        frames
            .map(|(module, place, _)| format!("{}+{:#x}", module.executable.name, place.address))
            .collect()
    }

    /// The functions on a thread's whole stack, innermost first.
    pub fn functions(&self, id: ThreadId) -> impl Iterator<Item = String> {
        self.unwind(id).map(|(module, place, _)| module.executable.function_name(place.address))
    }

    /// The first thread of the running process.
    pub fn main_thread(&self) -> Option<ThreadId> {
        self.threads.iter().find(|(_, it)| it.tid == self.process().pid).map(|(id, _)| id)
    }

    /// Each frame, with the registers of its caller.
    pub(super) fn unwind(
        &self,
        id: ThreadId,
    ) -> impl Iterator<Item = (&Module, Place, Option<Frame>)> {
        let (registers, memory) =
            (&self.threads[id].registers, &self.processes[self.threads[id].process].memory);
        // A return address is that of the instruction after the call, which may be in another
        // function. The innermost address is exact, so it is adjusted to match.
        let rip = registers.rip.wrapping_add(1);
        let mut next = Some(Frame { rip, rsp: registers.rsp, rbp: registers.rbp });
        std::iter::from_fn(move || {
            let frame = next.take()?;
            let module = memory.module_at(frame.rip.wrapping_sub(1))?;
            let (executable, address) = (&module.executable, frame.rip - 1 - module.base);
            let mut places = self.places.borrow_mut();
            let known = places.entry((address, executable.original.as_ptr()));
            let place = *known.or_insert_with(|| executable.place_at(address));
            next = place.rule.and_then(|it| it.caller(frame, |at| memory.read(at).ok()));
            Some((module, place, next))
        })
        .take(WHOLE_STACK_FRAMES_MAX)
    }

    /// How many of a thread's frames lie wholly below a place on its stack.
    pub(super) fn frames_below(&self, id: ThreadId, place: u64) -> usize {
        self.unwind(id)
            .take(FRAMES_MAX)
            .take_while(|(.., caller)| caller.is_some_and(|it| it.rsp <= place))
            .count()
    }

    /// The function at an address in a thread's process.
    pub(super) fn function_at(&self, id: ThreadId, address: u64) -> Option<String> {
        let Module { executable, base, .. } =
            self.processes[self.threads[id].process].memory.module_at(address)?;
        let address = executable.original_address(address - base);
        executable.has_function_at(address).then(|| executable.function_name(address))
    }

    pub fn thread_name(&self, id: ThreadId) -> String {
        format!("{} ({})", self.threads[id].name, self.threads[id].ordinal)
    }

    /// A thread's stack, from symbols alone.
    pub fn stack(&self, id: ThreadId) -> Stack {
        self.describe_stack(id, true, |_, _| Vec::new())
    }

    /// The same for the current thread, if it only computes. A call that it has just made was a hook.
    pub(super) fn stack_of_computation(&self) -> Stack {
        self.describe_stack(self.current, false, |_, _| Vec::new())
    }

    /// The same with source lines and inlined functions, which is too slow for an untraced run.
    pub fn detailed_stack(&self, id: ThreadId) -> Stack {
        let mut lines = self.debug_info.borrow_mut();
        self.describe_stack(id, true, |module, address| {
            let file = module.executable.original;
            let lines = lines.entry(file.as_ptr()).or_insert_with(|| Lines::read(file));
            lines.as_ref().map(|lines| lines.functions_at(address)).unwrap_or_default()
        })
    }

    /// The innermost lines of the program's own on a thread's stack, as `FILE:LINE in FUNCTION`.
    pub fn callers(&self, id: ThreadId) -> Vec<String> {
        let frames = self.detailed_stack(id).frames.into_iter().filter(|frame| !frame.is_library);
        let places =
            frames.filter_map(|it| Some(format!("{} in {}", it.source?, short_name(&it.function))));
        let mut places = Vec::from_iter(places);
        // Dependencies have absolute paths, and may go many calls deep. The innermost says enough of those.
        if let Some(own @ 1..) = places.iter().position(|place| !place.starts_with('/')) {
            places.drain(1..own);
        }
        places.truncate(CALLERS_MAX);
        places
    }

    /// The current thread, and the line of the program's own at which it is.
    pub(super) fn describe_place(&self) -> String {
        let thread = self.thread_name(self.current);
        match self.callers(self.current).first() {
            Some(place) => format!("thread {thread} at {place}"),
            None => format!("thread {thread} in {}", self.stack(self.current).culprit()),
        }
    }

    /// The stack of a thread that is in Rust's panic hook, from where it panicked. That need not be
    /// the thread which prints the message, since a hook may hand it to a logger.
    pub fn panicking_stack(&self) -> Option<Stack> {
        let hook = |stack: &Stack| {
            stack.frames.iter().position(|it| it.function.contains("panic_with_hook"))
        };
        let (id, _) = self.threads.iter().find(|(id, _)| hook(&self.stack(*id)).is_some())?;
        let mut stack = self.detailed_stack(id);
        stack.frames.drain(..hook(&stack)?);
        Some(stack)
    }

    fn describe_stack(
        &self,
        id: ThreadId,
        may_be_in_call: bool,
        mut details: impl FnMut(&Module, u64) -> Vec<(Option<String>, Option<String>)>,
    ) -> Stack {
        let mut frames = Vec::new();
        for (module, address) in self.frames(id) {
            let (executable, mut functions) = (&module.executable, details(module, address));
            // The outermost is not inlined, and its symbol has the fullest name.
            let source = functions.pop().and_then(|(_, source)| source);
            functions.push((Some(executable.function_name(address)), source));
            let is_system = SYSTEM_FILES.iter().any(|start| executable.name.starts_with(start));
            // A static program has its C library's wrappers inside it.
            let is_wrapper = may_be_in_call
                && frames.is_empty()
                && module
                    .executable
                    .is_after_system_call(self.threads[id].registers.rip - module.base);
            frames.extend(functions.into_iter().filter_map(|(function, source)| {
                let function = function?;
                let is_library =
                    is_system || is_wrapper || is_library(&function, source.as_deref());
                Some(crate::Frame { function, source, is_library })
            }));
        }
        Stack { thread: self.thread_name(id), frames }
    }

    /// What a thread waits for, in words that follow its name.
    pub fn describe_wait(&self, id: ThreadId) -> String {
        let thread = &self.threads[id];
        let call = thread.call.as_ref().and_then(|_| Sysno::new(thread.registers.rax as usize));
        let Some((wait, call)) = thread.wait.zip(call) else { return "is running".into() };
        let object = match (wait, thread.held) {
            (Wait::Object(_), Some((descriptor, _))) => format!(" on descriptor {descriptor}"),
            (Wait::Lock, _) => " for a file lock".into(),
            _ => String::new(),
        };
        let limit = if thread.wakes_at == super::NEVER { " with no timeout" } else { "" };
        format!("waits in {}{object}{limit}", call.name())
    }

    pub fn describe(&self) -> String {
        let count = |test: fn(Wait) -> bool| {
            self.threads.iter().filter(|(_, thread)| thread.wait.is_some_and(test)).count()
        };
        format!(
            "processes: {}\nthreads: {}\nthreads syncing: {}",
            self.processes.iter().count(),
            self.threads.iter().count(),
            count(|wait| wait == Wait::Sync),
        )
    }
}

fn is_library(function: &str, source: Option<&str>) -> bool {
    let name = function.trim_start_matches(['<', '&']).trim_start_matches("dyn ");
    LIBRARY_NAMES.split(' ').any(|start| name.starts_with(start))
        || source.is_some_and(|it| LIBRARY_SOURCES.split(' ').any(|start| it.starts_with(start)))
}

/// Whether a function of a file belongs to a language, and not to a program. Nearly every stall in one
/// has the same effect as a stall in its caller.
pub(crate) fn is_runtime(file: &str, function: &str) -> bool {
    let package = function.split(['.', '/']).next().unwrap_or_default();
    SYSTEM_FILES.iter().chain(&INTERPRETERS).any(|start| file.starts_with(start))
        || is_library(function, None)
        || function.contains('.') && GO_PACKAGES.split(' ').any(|known| known == package)
}

/// A function's own name, after that of its type or module: `File::sync`.
fn short_name(function: &str) -> String {
    let Some((owner, name)) = function.rsplit_once("::").filter(|_| !function.ends_with('>'))
    else {
        return function.into();
    };
    let owner = owner.split(" as ").next().unwrap_or_default().trim_start_matches('<');
    match owner.split(['<', '>']).next().and_then(|path| path.rsplit("::").next()) {
        Some(owner) if !owner.is_empty() && !function.contains('(') => format!("{owner}::{name}"),
        _ => function.into(),
    }
}
