//! What a node needs in order to schedule a program's threads. Only the simulator offers it.

use crate::{Instant, Span, WallTime};
use alloc::string::String;
use alloc::vec::Vec;
use core::ops::Range;
use serde::{Deserialize, Serialize};

/// The part of a [`Machine`](crate::Machine) that a thread scheduler uses. None of these calls is a
/// point at which a process can be killed or paused, and none appears in a trace by itself.
pub trait Scheduling {
    /// Both clocks, or `None` once a fault has killed the process.
    fn clocks(&mut self) -> Option<(Instant, WallTime)>;

    /// How long the machine has been suspended, in all. The monotonic clock leaves that out.
    fn time_suspended(&self) -> Span;

    /// 64 random bits with which to choose among threads.
    fn scheduling_luck(&mut self) -> u64;

    /// At which preemption point from now, counting from one, a `preempt` or `thread_stall` fault
    /// next strikes. It is `u64::MAX` if none is in force. Ask again in each event, and after each
    /// strike.
    fn points_until_preemption(&mut self) -> u64;

    /// Strikes at that point, and says how long the running thread must stop for. Zero means that
    /// it only lets another run first, and `None` that it runs on.
    fn preempt(&mut self, another_is_runnable: bool, thread: &dyn Fn() -> String) -> Option<Span>;

    /// The `access_stall` fault that is in force. Of several, it is the one that began last.
    fn access_stall(&mut self) -> Option<AccessStall>;

    /// The sites that such a fault, or a `site_stall`, names.
    fn named_sites(&self, fault: usize) -> &[String];

    /// Strikes at a site, and says how long the running thread must stop for. `luck` decides that.
    fn stall_at(
        &mut self,
        fault: usize,
        site: String,
        luck: u64,
        thread: &dyn Fn() -> String,
    ) -> Span;

    /// Tells the guided search that threads communicate through the instruction at a site. It
    /// is *contested* if, while a thread was stopped there, another used the same word, and one of the
    /// two accesses was a store. So no lock kept them apart.
    fn found_shared_site(&mut self, site: &str, is_contested: bool);

    /// The `site_stall` faults that wait for one of this machine's threads, oldest first.
    fn awaited_sites(&self) -> &[usize];

    /// 64 random bits that stay the same for as long as one of those waits.
    fn luck_of_site(&self, fault: usize) -> u64;

    /// Strikes with one of those, and says how long the running thread must stop for.
    fn reach_awaited_site(&mut self, fault: usize, thread: &dyn Fn() -> String) -> Span;

    /// Says through which code the thread came there: each frame as `FILE+0xADDRESS`, innermost first.
    fn note_stalled_stack(&mut self, fault: usize, stack: Vec<String>);

    /// Tells the guided search of a site that a thread has reached. `name` gives nothing for a site
    /// that is not worth a stall.
    fn visited_site(&mut self, visit: Visit, name: &dyn Fn() -> Option<String>);

    /// Tells it of a function that is on the stack of a call which syncs or renames a file.
    fn storing_through(&mut self, function: &str);

    /// Tells the guided search what an event has cost, in steps of a few real nanoseconds each.
    fn computed(&mut self, steps: u64);

    /// Adds something that the program did to the run's hash.
    fn add_to_hash(&mut self, word: u64);

    /// Whether this event is being traced or searched for features.
    fn interest(&self) -> Interest;

    /// Adds a line to the trace.
    fn trace(&mut self, line: String);

    /// How many effects the trace of this event has so far.
    fn traced_effects(&self) -> usize;

    /// Says which lines of the program, innermost first, made the sends and disk calls that were
    /// traced after the first `earlier` effects.
    fn trace_callers(&mut self, earlier: usize, callers: &dyn Fn() -> Vec<String>);

    /// Passes a line that the program printed to the trace and to the guided search. The trace gets
    /// what `readable` makes of it.
    fn printed(&mut self, line: &str, readable: fn(&str) -> String);

    /// Tells the guided search that the program made a rare system call. `site` is a hash of the
    /// call and of the functions on the stack.
    fn reached_call_site(&mut self, site: u64);
}

/// A fault that stops threads just before they use memory that they share.
#[derive(Clone, Copy, Debug)]
pub struct AccessStall {
    /// Its place in the plan.
    pub fault: usize,
    /// The key of its luck on this machine.
    pub key: u64,
    /// The simulator's time, which no clock fault affects.
    pub now: Span,
    /// How many instructions it chooses each second.
    pub per_second: u32,
}

/// The function or the file that a site names, and its offset there. Generated code has no name.
pub fn split_site(site: &str) -> Option<(&str, u64)> {
    let (name, offset) = site.rsplit_once("+0x")?;
    Some((name, u64::from_str_radix(offset, 16).ok()?))
}

/// The system calls before which a `site_stall` can stop a thread.
pub const IO_CALLS: [&str; 24] = [
    "connect",
    "fdatasync",
    "fsync",
    "ftruncate",
    "link",
    "linkat",
    "msync",
    "openat",
    "pread64",
    "pwrite64",
    "pwritev",
    "read",
    "readv",
    "recvfrom",
    "recvmsg",
    "rename",
    "renameat",
    "renameat2",
    "sendmsg",
    "sendto",
    "unlink",
    "unlinkat",
    "write",
    "writev",
];

/// Where a `site_stall` stops a thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StallSite<'a> {
    /// `FUNCTION+0xOFFSET`: the instruction that has this byte of a function or a file.
    Instruction(&'a str, u64),
    /// `FUNCTION+*`: one of a function's accesses to memory, which luck picks.
    Function(&'a str),
    /// `*+*`: an access to memory anywhere in the program's own code, which luck picks.
    AnyInstruction,
    /// `CALL`: one of the [`IO_CALLS`], from anywhere. `CALL#STACK` adds a hash of the calling functions.
    Call(&'a str, Option<u32>),
    /// `*`: any of those calls.
    AnyCall,
}

impl<'a> StallSite<'a> {
    /// Reads a site as a plan spells it.
    pub fn parse(site: &'a str) -> Option<StallSite<'a>> {
        if let Some((name, offset)) = split_site(site) {
            return (!name.is_empty()).then_some(StallSite::Instruction(name, offset));
        }
        if site == "*+*" {
            return Some(StallSite::AnyInstruction);
        } else if let Some(name) = site.strip_suffix("+*") {
            return (!name.is_empty()).then_some(StallSite::Function(name));
        }
        let (call, stack) = match site.split_once('#') {
            Some((call, stack)) => (call, Some(u32::from_str_radix(stack, 16).ok()?)),
            None if site == "*" => return Some(StallSite::AnyCall),
            None => (site, None),
        };
        IO_CALLS.contains(&call).then_some(StallSite::Call(call, stack))
    }

    /// The site of this sort that names no code, so that no edit can move a race away from it.
    pub fn anywhere(self) -> &'static str {
        match self {
            StallSite::Call(..) | StallSite::AnyCall => "*",
            _ => "*+*",
        }
    }

    /// The nearest site that outlasts a small edit, unless this one does.
    pub fn in_any_build(self) -> Option<String> {
        match self {
            StallSite::Instruction(name, _) => Some(alloc::format!("{name}+*")),
            StallSite::Call(call, Some(_)) => Some(call.into()),
            _ => None,
        }
    }
}

/// A function of an executable or a library, as `verify` compares it with those of another build.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FunctionShape {
    /// The last part of its file's path.
    pub file: String,
    /// That file's place among the build's.
    pub file_number: usize,
    /// Its addresses in that file.
    pub code: Range<u64>,
    /// A hash of its code, which stays the same when it or anything that it uses moves.
    pub shape: u64,
    /// The addresses at which a stall can make a difference, in order, if they were asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sites: Vec<u64>,
}

/// A thread's visit to a [`StallSite`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Visit {
    /// The same for each visit to that site, on any node that runs the same files.
    pub key: u64,
    /// Whether the node keeps coming back to it.
    pub is_steady: bool,
    /// Whether it is an atomic instruction, such as one that takes a lock.
    pub is_atomic: bool,
    /// Whether threads have been seen to communicate through it.
    pub is_shared: bool,
    /// Whether it has used a writable mapping of a file, or memory that processes share.
    pub is_mapped: bool,
}

/// What is being collected from an event, so that a node can skip work whose result is not needed.
/// It must not change the node's behaviour.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interest {
    /// The event is being traced.
    pub trace: bool,
    /// The trace is to say where the event's sends and disk calls were made.
    pub callers: bool,
    /// The trace is to list every system call.
    pub system_calls: bool,
    /// A guided search collects features from the run.
    pub features: bool,
    /// It also wants the sites that threads [visit](Scheduling::visited_site).
    pub sites: bool,
}
