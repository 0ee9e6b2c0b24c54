//! What a search keeps of the plan of an earlier bug.

use super::timeline;
use reprise_plan::Plan;

/// The plan's faults, load and settings, from time zero on. A story's requests mean nothing in a run that
/// has been varied.
pub fn as_precedent(mut plan: Plan) -> Plan {
    if plan.starts_at > reprise_plan::Span::ZERO {
        timeline::rewind(&mut plan);
    }
    plan.workload.visit = None;
    let (note, expected, report, script, recorded) = Default::default();
    Plan { note, expected, report, script, recorded, ..plan }
}
