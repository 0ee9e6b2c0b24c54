//! Verifies that, between the end of the faults and the deadline, all five nodes come back into
//! one chain, and writes, clock-free reads and lease reads then succeed through each. Also that
//! every command is answered, if only by an error, even during faults, unless one keeps its own node
//! from its client.
//!
//! It is checked only from what clients see: replies, and each node's `CHAINKV STATUS`. The
//! deadline is postponed while those show progress.
//!
//! It does not check progress while faults last. A command that the plan's own delays leave no time
//! for need only be answered. A store that has lost every copy of its data must wait for a person,
//! and its nodes need only run and give their status. Any other must recover, if need be after the
//! simulated operator has ended a wait that the nodes report and that `waits.rs` allows.

use super::{Chains, Pace};
use crate::record::Record;
use crate::workload::{Goal, Workload};
use chainkv_core::{NODES, ReadMode, Wait};
use reprise::linearizability::OpId;
use reprise::plan::Violation;
use reprise::{Inspector, NodeId, Span};
use std::mem::discriminant;

pub const PROPERTY: (&str, &str) =
    ("liveness", "Once faults stop, all five nodes serve reads and writes again by the deadline.");

/// Allows for slow clocks, late timers, a slow disk and the network's tail.
const ANSWER_SLACK: Span = Span::secs(5);

/// A command has waited this long for its turn's answer, on a connection that no fault has touched. It
/// is `op`, unless the history has no place for it.
pub fn check_answered(
    record: &Record,
    (node, op): (NodeId, Option<OpId>),
    waited: Span,
    pace: &Pace,
) -> Result<(), Violation> {
    let timeout = pace.timeout;
    // A command and its reply may each come in two parts.
    if waited <= timeout + ANSWER_SLACK.max(pace.network_worst * 4 + Span::secs(2)) {
        return Ok(());
    }
    let (symptom, command) = match op.map(|op| record.history.input(op)) {
        Some(read) if read.is_read() => ("read never answered", read.to_string()),
        Some(write) => ("write never answered", write.to_string()),
        None => ("command never answered", "a command that names no key".into()),
    };
    let summary =
        format!("{node} has not answered {command} in {waited}; its timeout is {timeout}");
    let broken = Violation { nodes: vec![node], ..Violation::new(PROPERTY.0, symptom, summary) };
    Err(record.cite(op.as_slice(), broken))
}

pub fn check_recovered(
    world: &dyn Inspector,
    record: &Record,
    chains: &Chains,
    workload: &Workload,
    are_disks_small: bool,
) -> Result<(), Violation> {
    let Some(goal) = workload.recovery_client.unmet() else { return Ok(()) };
    // A copy on a blank disk may be a part of the data, so even `recover` refuses it.
    let has_only_copies = chains.may_lack_all_disks() && workload.operator.sees_only_blank_disks();
    let had_data =
        workload.has_begun() || workload.operator.reported_wait() == Some(Wait::OnlyCopies);
    // Nobody makes room on a disk that the data has outgrown, but a majority of others must serve.
    // `room.rs` checks that it has.
    let full = if are_disks_small { workload.operator.full_disks().count() } else { 0 };
    let lacks_room = full > NODES / 2 || (full > 0 && goal == Goal::WholeChain);
    let excuses = [
        (!chains.has_survivor(), "no recovery, since every copy was lost"),
        (has_only_copies && had_data, "no recovery, since only blank disks have copies"),
        (lacks_room, "no recovery, since the data has outgrown a disk"),
    ];
    if let Some((_, reason)) = excuses.iter().find(|(applies, _)| *applies) {
        world.note_excuse(reason);
        return check_running(workload);
    }
    let alike = |other: Goal| match (goal, other) {
        (Goal::Read(_, mode), Goal::Read(_, other)) => mode == other,
        _ => discriminant(&goal) == discriminant(&other),
    };
    let unmet: Vec<_> =
        workload.recovery_client.goals().iter().filter(|(other, _)| alike(*other)).collect();
    let through = if unmet.len() == NODES { "every node" } else { "some nodes" };
    let symptom = match goal {
        _ if !workload.has_begun() => "first boot never ends".into(),
        Goal::Write(_) if workload.operator.sees_whole_chain() => {
            format!("writes fail through {through} of a whole chain")
        }
        Goal::Write(_) => format!("writes fail through {through}, and no whole chain forms"),
        Goal::Read(_, ReadMode::Lease) => format!("lease reads fail through {through}"),
        Goal::Read(..) => format!("clock-free reads fail through {through}"),
        Goal::WholeChain => "a node never rejoins the chain".into(),
        Goal::ReadBack(_) => "keys cannot be read back".into(),
    };
    let mut summary = format!("by the deadline, {symptom}; {}", chains.describe());
    if let Some(wait) = workload.operator.reported_wait() {
        summary += &format!("; the nodes wait for a person ({})", wait.name());
    }
    let attempts: Vec<OpId> =
        unmet.iter().filter_map(|(_, attempt)| *attempt).take(NODES).collect();
    let mut violation = record.cite(&attempts, Violation::new(PROPERTY.0, &symptom, summary));
    if goal == Goal::WholeChain {
        violation.nodes = workload.operator.non_members().collect();
    }
    violation.events.extend(chains.current().map(|(_, created)| created.event));
    Err(violation)
}

fn check_running(workload: &Workload) -> Result<(), Violation> {
    let nodes: Vec<_> = workload.operator.silent_nodes().collect();
    if nodes.is_empty() {
        return Ok(());
    }
    let summary = format!("{nodes:?} have given no status since the faults stopped");
    Err(Violation { nodes, ..Violation::new(PROPERTY.0, "a node never runs again", summary) })
}
