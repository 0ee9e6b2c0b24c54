//! Notices an edit that has changed only what a check demands, where the check's own source does not show it.
//!
//! A fix changes what the system does. Suppose that the new build sends and writes just what the old one did, at
//! the same times, in every run that showed the bug. Then it may pass only because it judges those runs otherwise.
//! That is likely if the judge is a client program, or if the edit touches something that could be the check's
//! limit. Any other such edit has changed state that only the check reads. See journal/changed-checks.md.

use super::changed_check::changed_input;
use crate::runner::{Build, Input, RunError, Runner};
use reprise_plan::{
    Actor, Effect, Failure, FailureKind, IgnoredSymptom, Plan, Reporting, TraceEvent, TraceOptions,
};
use std::hash::{DefaultHasher, Hash, Hasher};

/// Whether the second build may have only a looser check. The `catches` are plans that show `bug` on the first.
pub fn has_same_conduct(
    bug: &Failure,
    catches: &[Plan],
    builds: [&Build; 2],
) -> Result<bool, RunError> {
    let [mut old, mut new] = builds.map(Runner::new);
    let servers = old.catalog()?.nodes;
    let is_clients = !bug.nodes.is_empty() && bug.nodes.iter().all(|node| node.0 >= servers);
    let has_changed_input = || {
        let [before, after] = builds.map(Build::sources);
        // Nothing follows a server's crash, so a fix of that may change no conduct either.
        bug.kind == FailureKind::Violation && changed_input(bug, &before, &after).is_some()
    };
    if catches.is_empty() || !(is_clients || has_changed_input()) {
        return Ok(false);
    }
    for plan in catches {
        // A fix of a server's state may show only later, so its runs go on past the violation.
        let plan = if is_clients { plan.clone() } else { ignoring(bug, plan) };
        let mut before = conduct(&mut old, &plan)?;
        // The old run may end in the middle of its last event. If that is a server's, a fix may act only there.
        let ends_in_server =
            matches!(before.pop(), Some((Actor::Node(node), _)) if node.0 < servers);
        if ends_in_server || !conduct(&mut new, &plan)?.starts_with(&before) {
            return Ok(false);
        }
    }
    Ok(true)
}

fn ignoring(bug: &Failure, plan: &Plan) -> Plan {
    let mut ignore = plan.report.ignore.clone();
    ignore.push(IgnoredSymptom { property: bug.property.clone(), symptom: bug.symptom.clone() });
    Plan { report: Reporting { ignore, ..plan.report.clone() }, ..plan.clone() }
}

/// Who handled each event of a run, and a hash of what it did. What programs print is left out, since that is
/// how their checks complain.
fn conduct(runner: &mut Runner, plan: &Plan) -> Result<Vec<(Actor, u64)>, RunError> {
    let mut hashes = Vec::new();
    let options = TraceOptions { bytes: true, ..TraceOptions::default() };
    runner.trace(&Input::Plan(plan), &options, |event: TraceEvent| {
        let mut hasher = DefaultHasher::new();
        (event.at, event.kind).hash(&mut hasher);
        for effect in &event.effects {
            if matches!(effect, Effect::Sent { .. } | Effect::Disk(_)) {
                effect.hash(&mut hasher);
            }
        }
        hashes.push((event.actor, hasher.finish()));
    })?;
    Ok(hashes)
}
