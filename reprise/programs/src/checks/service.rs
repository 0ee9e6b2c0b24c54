//! The `[service]` table: what a system promises while a few of its nodes are faulty.

use crate::loaded::loaded;
use reprise::plan::{Action, FaultKind};
use reprise::{Operation, Service, ServiceLimits, Span, Tolerance};
use serde::{Deserialize, Serialize};

/// Its fields are those of [`ServiceLimits`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Promise {
    stops_for: Span,
    slow_for: Option<Span>,
    slow_by: Option<Span>,
    rejoins_in: Option<Span>,
    faulty_nodes: Option<u8>,
    /// The kinds of fault under which the limits hold.
    faults: Option<Vec<FaultKind>>,
}

/// Any replicated system has to get over these.
const USUAL_FAULTS: &[FaultKind] = &[FaultKind::Crash, FaultKind::PowerLoss, FaultKind::Pause];
const LONGEST: Span = Span::secs(86_400);

impl Promise {
    fn limits(&self) -> ServiceLimits {
        ServiceLimits {
            faulty_nodes: self.faulty_nodes.unwrap_or(1),
            stops_for: self.stops_for,
            slow_for: self.slow_for.unwrap_or(self.stops_for),
            slow_by: self.slow_by.unwrap_or(Span::millis(200)),
            rejoins_in: self.rejoins_in.unwrap_or(Span::secs(30)),
        }
    }

    /// What is wrong with it, in a system of so many nodes.
    pub fn problem(&self, nodes: usize) -> Option<&'static str> {
        let ServiceLimits { faulty_nodes, stops_for, slow_for, slow_by, rejoins_in } =
            self.limits();
        if !(1..nodes).contains(&faulty_nodes.into()) {
            Some("`faulty_nodes` in [service] must be at least 1, and leave a node to serve")
        } else if stops_for.max(slow_for).max(slow_by).max(rejoins_in) > LONGEST {
            Some("the times in [service] can be a day at most")
        } else {
            None
        }
    }

    pub fn service(&self, operations: Vec<Operation>) -> Service {
        Service::new(self.limits(), tolerance, operations)
    }
}

fn tolerance(action: &Action) -> Tolerance {
    let stated = loaded().description.service.as_ref().and_then(|it| it.faults.as_deref());
    match action.kind() {
        kind if stated.unwrap_or(USUAL_FAULTS).contains(&kind) => Tolerance::Failure,
        FaultKind::Preempt | FaultKind::ClockDrift | FaultKind::SaveDisk => Tolerance::Harmless,
        _ => Tolerance::Excuse,
    }
}
