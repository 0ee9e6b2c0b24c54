//! Verifies that a node tries for `request_timeout_ms` before it gives up on a command.
//!
//! It leaves alone writes through a machine that has restarted, since a late registration by the
//! earlier process ends the session of the present one.

use super::troubles::has_fired;
use super::{SETTINGS, Scene};
use reprise_linearizability::{OpId, Outcome};
use reprise_plan::Violation;

/// `op` has failed well within the timeout.
pub fn check(Scene { world, record, chains, .. }: &Scene<'_>, op: OpId) -> Result<(), Violation> {
    let details = record.details(op);
    let may_have_lost_session = matches!(record.history.outcome(op), Outcome::Unknown)
        && chains.has_been_down(details.node);
    if may_have_lost_session || has_fired(*world, "gateway.time_out_early", details.called.at) {
        return Ok(());
    }
    let (command, took) = (record.history.input(op), world.now().saturating_sub(details.called.at));
    let summary = format!("{} gave up on {command} after only {took}", details.node);
    Err(record.cite(&[op], Violation::new(SETTINGS.0, "a command is given up too soon", summary)))
}
