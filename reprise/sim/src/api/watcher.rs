//! Callbacks through which the code that starts a run can observe it: for tracing, for crash
//! reports and for the guided search.

use crate::{Answer, OsShim, Survival};
use reprise_host::{NodeId, Span};
use reprise_plan::script::{Cue, Scene};
use reprise_plan::{Actor, Effect, EventKind, TraceEvent, TraceHash, TraceOptions};

/// Observes a run. Nothing that it does changes the run.
pub trait Watcher {
    /// What to trace, asked once at the start. By default nothing is.
    fn trace_options(&self) -> Option<TraceOptions> {
        None
    }

    /// The shim that answers simulated OS calls, asked for once at the start.
    fn os_shim(&self) -> Option<&'static dyn OsShim> {
        None
    }

    /// Called before every handler, so that a supervisor knows which one died or spun.
    fn entering(&mut self, _handler: &Handler) {}

    /// Where a traced run finds lines that were logged through `log` or `tracing`.
    fn log_source(&self) -> LogSource {
        Vec::new
    }

    /// Where a traced run finds the stack, for [`TraceOptions::stacks`].
    fn stack_source(&self) -> StackSource {
        Vec::new
    }

    /// Called after each handler that the trace options select.
    fn traced(&mut self, _event: TraceEvent) {}

    /// Says whether the events that are traced from now on are provisional. Those that are still
    /// provisional when the run ends stand too.
    fn set_provisional(&mut self, _is_provisional: bool) {}

    /// Called when the run starts again, because a kill fell while a handler or job was waiting.
    /// The provisional events are void, and tracing resumes in their place. All other calls begin
    /// anew from the first event.
    fn restarting(&mut self) {}

    /// Whether the plan's story is still being told, and not replayed.
    fn tells_story(&self) -> bool {
        false
    }

    /// Shows the teller a scene. Without a cue in return, such a run ends.
    fn cue(&mut self, _scene: Scene) -> Option<Cue> {
        None
    }

    /// Called before every handler of a twin: a further run, with which the finished one's service is
    /// compared. Nothing else is told of those.
    fn comparing(&mut self) {}

    /// Whether to call the methods below, asked once at the start.
    fn wants_samples(&self) -> bool {
        false
    }

    /// Called when a node hits the probe with this place in the catalog. Answering `true` asks for
    /// a sample as soon as the handler returns.
    fn probed(&mut self, _node: NodeId, _probe: usize) -> bool {
        false
    }

    /// Memory that outlives a crash, in which the run marks the probes that it reaches.
    #[doc(hidden)]
    fn probe_marks(&self) -> &'static [std::sync::atomic::AtomicU64] {
        &[]
    }

    /// Called with each line that a node logs through its host. The answer is as for a probe.
    fn logged(&mut self, _node: NodeId, _line: std::fmt::Arguments<'_>) -> bool {
        false
    }

    /// Called when an executable makes a rare system call, with a hash of the call and its callers.
    /// The answer is as for a probe.
    fn called(&mut self, _node: NodeId, _site: u64) -> bool {
        false
    }

    /// Called when an executable's threads are first seen to communicate through an instruction,
    /// and when they are seen to [contest](reprise_host::Scheduling::found_shared_site) it.
    fn shared(&mut self, _node: NodeId, _site: &str, _is_contested: bool) {}

    /// Called when bytes of this [kind](reprise_plan::is_stream_kind) have gone from one node to another
    /// over TCP, with when they were sent and when they arrived.
    fn streamed(&mut self, _ends: [NodeId; 2], _kind: &str, _times: [Span; 2]) {}

    /// Whether to call [`Watcher::visited`] in this event of this machine, which makes it much slower.
    fn wants_visits(&self, _machine: NodeId) -> bool {
        false
    }

    /// Called when an executable's thread [visits a site](reprise_host::Scheduling::visited_site).
    fn visited(&mut self, _visit: reprise_host::Visit, _name: &dyn Fn() -> Option<String>) {}

    /// Called in the same events with functions that are [storing](reprise_host::Scheduling::storing_through).
    fn storing(&mut self, _function: &str) {}

    /// Called with what an executable's event has [cost](reprise_host::Scheduling::computed).
    fn computed(&mut self, _steps: u64) {}

    /// Called with each node's state between handlers: after each fault and boot, and periodically.
    fn sampled(&mut self, _nodes: &[Condition], _survival: Survival) {}

    /// The step of the runbook that is now under way, with its target.
    fn operating(&mut self, _step: Option<(&'static str, NodeId)>) {}

    /// Called when a node with unsynced changes reaches a point at which a power loss could strike.
    fn reached(&mut self, _node: NodeId, _point: DiskPoint) {}

    /// Called when a client reports that an operation has succeeded.
    fn answered(&mut self, _answer: Answer) {}

    /// Called at the end with the first violation of each property that the plan does not report.
    fn left_out(&mut self, _violation: reprise_plan::Violation) {}

    /// Called with each margin that the system has reported, once the handler has returned.
    fn margin(&mut self, _name: &'static str, _value: u64) {}
}

/// The moment before a sync ends or a name changes.
#[derive(Clone, Debug)]
pub struct DiskPoint {
    /// When it is. For a call, that is when its handler or job began.
    pub at: Span,
    /// The call, as [`CrashPoint::before`](reprise_plan::CrashPoint::before) load windows it.
    /// `None` at the end of a background sync.
    pub call: Option<String>,
    /// Whether it is a sync.
    pub is_sync: bool,
    /// How many changes are unsynced.
    pub unsynced: usize,
    /// A hash of the call and of what is unsynced, free of sizes and sequence numbers.
    pub shape: u64,
}

/// A node's state, in terms that mean the same for every system.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Condition {
    /// A bit for each of the first 32 of [`Spec::roles`](crate::Spec::roles) that it has.
    pub roles: u32,
    /// It has no process.
    pub down: bool,
    /// Its process is paused or suspended.
    pub stopped: bool,
    /// A partition or a swizzle targets it.
    pub cut_off: bool,
    /// A rough classification of what the last power loss did to its unsynced writes. Zero if no
    /// power loss has harmed its disk.
    pub torn_write_kind: u32,
}

impl Condition {
    /// Whether it is down, stopped or cut off.
    pub fn is_away(self) -> bool {
        self.down || self.stopped || self.cut_off
    }
}

/// Gives the lines that were logged since it was last called.
pub type LogSource = fn() -> Vec<Effect>;

/// Gives the addresses of the calls that are under way, innermost first.
pub type StackSource = fn() -> Vec<u64>;

/// Watches nothing.
impl Watcher for () {}

/// A handler that is about to run. The fields are those of its [`TraceEvent`].
#[derive(Clone, Copy, Debug)]
pub struct Handler {
    /// Its place in the run.
    pub number: u64,
    /// When it begins.
    pub at: Span,
    /// How much longer than its plan the run has become, through its set-up and a lengthened calm.
    pub overtime: Span,
    /// Whose it is.
    pub actor: Actor,
    /// What sets it off.
    pub kind: EventKind,
    /// The message's kind, timer's name or fault's kind.
    pub label: &'static str,
    /// The event that caused it.
    pub cause: Option<u64>,
    /// The hash of the run so far.
    pub hash: TraceHash,
}
