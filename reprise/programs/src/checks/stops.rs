//! Whether nodes stop when they are asked to. See journal/proof-of-success.md.
//!
//! A server may wait for its clients, so those are sent away half way to SIGKILL. It must end once it
//! has then had as long again with no fault, and SIGKILL waits for that. A crash may still cut a stop
//! short, so a hunt also demands that some stop of that program succeeds.

use super::violation_on;
use crate::loaded::loaded;
use reprise::{FiredFault, Inspector, NodeId, Span, Violation};
use reprise_plan::{Catalog, FaultKind};
use std::collections::BTreeMap;

/// The setting that makes SIGKILL wait until a stop can be judged.
pub const AWAIT_STOPS: &str = "await_stops";

/// So many times a node is looked at before SIGKILL is due. A paused node misses its looks.
const LOOKS: u64 = 32;
/// A node that has had so many has had all its time, since the last coincides with SIGKILL.
const ALL_LOOKS: u64 = LOOKS - 1;

#[derive(Default)]
pub struct Stops {
    stopping: BTreeMap<NodeId, Stop>,
    pub statistics: BTreeMap<String, u64>,
}

#[derive(Default)]
struct Stop {
    looks: u64,
    /// What its threads waited for at the end.
    threads: Vec<String>,
}

impl Stop {
    /// Whether it has had half of `kill_after` with no client and no fault.
    fn is_overdue(&self, world: &dyn Inspector) -> bool {
        let half_way = world.now().saturating_sub(loaded().description.kill_after / 2);
        let holds_it_up = |fault: &FiredFault<'_>| {
            let asks_to_stop =
                matches!(fault.action.kind(), FaultKind::Terminate | FaultKind::Operator);
            !asks_to_stop && fault.until >= half_way
        };
        self.looks >= ALL_LOOKS && !world.fired_faults().iter().any(holds_it_up)
    }
}

pub fn look_every() -> Span {
    (loaded().description.kill_after / LOOKS).max(Span::micros(1))
}

/// The file name of a node's program, unless that need not stop.
fn judged_program(node: NodeId) -> Option<&'static str> {
    let description = &loaded().description;
    let program = description.machines[node.index()].programs[0].rsplit('/').next()?;
    description.may_not_reach.iter().all(|name| name != program).then_some(program)
}

impl Stops {
    /// Notes that a node is still stopping, and says whether its clients are to be sent away.
    pub fn look(&mut self, node: NodeId, threads: impl FnOnce() -> Vec<String>) -> bool {
        let stop = self.stopping.entry(node).or_default();
        stop.looks += 1;
        if stop.looks >= ALL_LOOKS {
            stop.threads = threads();
        }
        stop.looks > LOOKS / 2
    }

    /// Whether a run that ended now would not show how a stop turns out.
    pub fn is_undecided(&self) -> bool {
        !self.stopping.is_empty()
    }

    /// Whether SIGKILL would now end a stop that might be a hang, and that faults might excuse.
    pub fn needs_time(&self, world: &dyn Inspector, node: NodeId) -> bool {
        let stop = self.stopping.get(&node).filter(|_| judged_program(node).is_some());
        stop.is_some_and(|stop| !stop.is_overdue(world))
    }

    /// Called when a node's process ends by itself.
    pub fn finish(&mut self, node: NodeId, was_asked: bool) {
        let was_stopping = self.stopping.remove(&node).is_some();
        if let Some(program) = judged_program(node).filter(|_| was_asked || was_stopping) {
            self.statistics.insert(format!("{}{program}", Catalog::FINISHED_STOP), 1);
        }
    }

    /// Called when a node's process is gone. Gives a violation if it had hung as it stopped.
    pub fn cut_short(&mut self, world: &dyn Inspector, node: NodeId) -> Option<Violation> {
        let stop = self.stopping.remove(&node)?;
        let program = judged_program(node).filter(|_| stop.looks > LOOKS / 2)?;
        let kill_after = loaded().description.kill_after;
        if !stop.is_overdue(world) {
            self.statistics.insert(format!("{}{program}", Catalog::FAILED_STOP), 1);
            return None;
        }
        let summary = format!(
            "{node} had not ended {kill_after} after it was asked to stop, although it had no fault \
             and no client for half of that time. If it needs longer, raise `kill_after`. If it \
             need not stop, add `may_not_reach = [{program:?}]`."
        );
        let hang =
            Violation::new(Violation::PROGRAM_HANG, &format!("{program} does not stop"), summary);
        Some(violation_on(world, node, Violation { evidence: stop.threads, ..hang }))
    }
}
