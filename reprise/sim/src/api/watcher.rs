//! How whoever starts a run follows it.

use reprise_host::Span;
use reprise_plan::{Actor, EventKind, TraceEvent, TraceHash, TraceOptions};

/// Follows a run. Nothing that it does changes the run.
pub trait Watcher {
    /// What to trace, asked once at the start. By default nothing is.
    fn trace_options(&self) -> Option<TraceOptions> {
        None
    }

    /// Called before every handler, so that a supervisor knows which one died or spun.
    fn entering(&mut self, _handler: &Handler) {}

    /// Called after each handler that the trace options select.
    fn traced(&mut self, _event: TraceEvent) {}
}

/// Watches nothing.
impl Watcher for () {}

/// A handler that is about to run. The fields are those of its [`TraceEvent`].
#[derive(Clone, Copy, Debug)]
pub struct Handler {
    /// Its place in the run.
    pub number: u64,
    /// When it begins.
    pub at: Span,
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
