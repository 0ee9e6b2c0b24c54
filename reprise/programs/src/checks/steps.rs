//! Whether the steps of the runbook get done. See journal/steps-that-never-succeed.md.

use super::liveness::LIVENESS;
use crate::finally;
use crate::loaded::loaded;
use reprise::{BegunStep, FiredFault, Inspector, Span, Violation};
use reprise_plan::{Action, Catalog, FaultKind};
use std::collections::BTreeMap;

/// A tool that is interrupted after so long with no input has failed.
const SILENCE_MAX: Span = Span::secs(2);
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

/// When each step's tools last got input, by the step's place among those begun.
#[derive(Default)]
pub struct Tools(BTreeMap<usize, Span>);

impl Tools {
    pub fn note_input(&mut self, world: &dyn Inspector) {
        self.0.insert(world.begun_steps().len().saturating_sub(1), world.now());
    }

    /// Any one failure may be due to a fault, so it is the hunt that judges these.
    pub fn statistics(&self, world: &dyn Inspector) -> impl Iterator<Item = (String, u64)> {
        let is_harmless = |it: &FiredFault<'_>| {
            matches!(
                it.action.kind(),
                FaultKind::Operator
                    | FaultKind::Preempt
                    | FaultKind::ThreadStall
                    | FaultKind::AccessStall
            )
        };
        let first_harm =
            world.fired_faults().iter().filter(|it| !is_harmless(it)).map(|it| it.from).min();
        world.begun_steps().iter().enumerate().filter_map(move |(place, step)| {
            // A tool that keeps asking may rightly wait for something that never comes, such as an outage.
            let hangs = step.interrupted_tool.is_some_and(|(began, ended)| {
                self.0.get(&place).map_or(began, |&at| at.max(began)) + SILENCE_MAX <= ended
            });
            let kind = if step.has_succeeded {
                Catalog::FINISHED_STEP
            } else if !(step.has_failed || hangs)
                || loaded().description.may_not_reach.iter().any(|it| it == step.name)
            {
                return None;
            } else if first_harm.is_none_or(|harm| step.ended.is_some_and(|at| at < harm)) {
                Catalog::FAILED_STEP_ALONE
            } else {
                Catalog::FAILED_STEP
            };
            Some((format!("{kind}{}", step.name), 1))
        })
    }
}
