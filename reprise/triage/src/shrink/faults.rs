//! Passes that remove whole faults.

use super::likeness::Rigour;
use super::search::{Luck, Search};
use crate::TriageError;
use crate::vary::reroll;
use reprise_plan::{Fault, Plan, Span, Target};
use std::ops::Range;

/// How many other lucks are tried when removing a fault uncovers some other failure.
const RESETTLE_LUCKS: u64 = 24;
const RESETTLE_ROUNDS: u64 = 4;
/// How long a trigger is left to wait for the hit that set it off.
const TRIGGER_LEAD: Span = Span::secs(1);

fn count(plan: &Plan) -> usize {
    plan.faults.len()
}

fn without(plan: &mut Plan, faults: Range<usize>) {
    plan.faults.drain(faults);
}

/// Drops the faults that made no difference, and puts the rest in the order in which they struck.
pub(super) fn drop_idle(search: &mut Search<'_>) -> Result<(), TriageError> {
    let ended = search.incident().run.simulated;
    let keep = |keep_harmless: bool| {
        let struck = |(index, fault): (usize, &Fault)| match search.effect(index) {
            Some(effect) if effect.count == 0 && !keep_harmless => None,
            Some(effect) => Some((effect.struck?, fault.clone())),
            None => (fault.at <= ended).then(|| (fault.at, fault.clone())),
        };
        let mut faults: Vec<_> =
            search.plan().faults.iter().enumerate().filter_map(struck).collect();
        faults.sort_by_key(|&(struck, _)| struck);
        search.edited(|plan| plan.faults = faults.into_iter().map(|(_, fault)| fault).collect())
    };
    search.try_each(Luck::Same, vec![keep(false), keep(true)])?;
    Ok(())
}

/// How a fault names a node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Aim {
    /// By the role that it had, if that is known.
    Role,
    /// By number.
    Node,
}

/// One of the best plan's faults, made independent of the faults before it: either by role and
/// trigger, or by node and time.
pub(super) fn as_it_struck(search: &Search<'_>, index: usize, aim: Aim) -> Fault {
    let mut fault = search.plan().faults[index].clone();
    let Some((effect, struck)) = search.effect(index).and_then(|it| Some((it, it.struck?))) else {
        return fault;
    };
    if aim == Aim::Role && fault.on.is_some() {
        let delay = fault.on.as_ref().map_or(Span::ZERO, |trigger| trigger.delay);
        fault.at = fault.at.max(struck.saturating_sub(delay + TRIGGER_LEAD));
        return fault;
    }
    (fault.at, fault.on) = (struck, None);
    fault.target = match (aim, effect.roles.first(), fault.target) {
        (_, _, Target::All) => Target::All,
        (Aim::Role, Some(role), Target::Nodes(_)) => Target::Role(role.clone()),
        (Aim::Role, _, target) => target,
        (Aim::Node, ..) => Target::Nodes(effect.nodes.clone()),
    };
    fault
}

/// Aims faults at the roles that their nodes had. Which node has which role depends on earlier
/// faults, so those could not go while later ones named nodes by number.
pub(super) fn aim_by_role(search: &mut Search<'_>) -> Result<(), TriageError> {
    // A role that several nodes share may pick another, so each role stands or falls alone.
    for role in &search.catalog().roles {
        let aimed = search.edited(|plan| {
            for (index, fault) in plan.faults.iter_mut().enumerate() {
                let held = search.effect(index).and_then(|effect| effect.roles.first());
                if held == Some(role) && matches!(fault.target, Target::Nodes(_)) {
                    fault.target = Target::Role(role.clone());
                }
            }
        });
        search.try_each(Luck::Same, vec![aimed])?;
    }
    Ok(())
}

/// Removes faults in ever smaller groups.
pub(super) fn remove(search: &mut Search<'_>) -> Result<(), TriageError> {
    search.reduce(1, count, without)
}

/// Removes faults one by one, with retries.
pub(super) fn remove_singly(search: &mut Search<'_>) -> Result<(), TriageError> {
    search.sweep(Luck::Retry, 1, count, without)
}

/// Removes faults until every one that remains is needed, whatever that costs. Returns whether the
/// run passes without each of them; it might instead show another bug.
pub(super) fn make_minimal(search: &mut Search<'_>) -> Result<bool, TriageError> {
    let mut rounds = 0..RESETTLE_ROUNDS;
    loop {
        let lesser: Vec<_> = (0..count(search.plan()))
            .map(|fault| search.edited(|plan| without(plan, fault..fault + 1)))
            .collect();
        if search.keep_first(lesser.clone(), Rigour::Lenient)?.is_some() {
            continue;
        }
        if !lesser.iter().any(|plan| search.fails_otherwise(plan)) {
            return Ok(true);
        }
        // Under other luck, the other failure may stay out of the way.
        let lucks = (0..RESETTLE_LUCKS).map(|number| reroll(search.plan(), number)).collect();
        if rounds.next().is_none() || search.try_each(Luck::Same, lucks)?.is_none() {
            return Ok(false);
        }
    }
}
