//! Whether the steps of the runbook get done. See journal/steps-that-never-succeed.md.

use super::liveness::LIVENESS;
use crate::finally;
use crate::loaded::loaded;
use reprise::{BegunStep, FiredFault, Inspector, Span, Violation};
use reprise_plan::{Action, Catalog};

/// The calm may become this long for a recovery that is repeated, whatever `recover_within` says.
pub const REPEAT_WITHIN: Span = Span::secs(240);

/// Whether the run must go on for the last step, or for a node that is stopping. Final commands are
/// owed a system that has been left alone since `settled_by`, since they may try only once.
pub fn need_time(world: &dyn Inspector, settled_by: Span) -> bool {
    let has_last_commands =
        finally::commands().next().is_some() || !loaded().description.test_commands.is_empty();
    let is_late = |step: &BegunStep| step.ended.is_none_or(|at| at > settled_by);
    let stops_late = |it: &FiredFault<'_>| *it.action == Action::Terminate && it.until > settled_by;
    check_finished(world).is_err()
        || has_last_commands
            && (world.begun_steps().last().is_some_and(is_late)
                || world.fired_faults().iter().any(stops_late))
}

/// A step that must finish may hold a node down for ever while the others serve.
pub fn check_finished(world: &dyn Inspector) -> Result<(), Violation> {
    let Some(&BegunStep { name, node, is_repeated: true, ended: None, .. }) =
        world.begun_steps().last()
    else {
        return Ok(());
    };
    let summary = format!(
        "The step `{name}` for {node} must finish, but has not by {}. If it needs longer, raise \
         `recover_within`.",
        world.now()
    );
    let violation = Violation::new(LIVENESS.0, &format!("step {name} never finishes"), summary);
    Err(Violation { nodes: vec![node], ..violation })
}

/// Any one step may fail for a fault, so it is the hunt that demands a success of each that began.
pub fn statistics(world: &dyn Inspector) -> impl Iterator<Item = (String, u64)> {
    world.begun_steps().iter().filter_map(|step| {
        let is_exempt = loaded().description.may_not_reach.iter().any(|name| name == step.name);
        let kind = if step.has_succeeded { Catalog::FINISHED_STEP } else { Catalog::FAILED_STEP };
        (step.has_succeeded || !is_exempt).then(|| (format!("{kind}{}", step.name), 1))
    })
}
