//! Passes that remove whole faults.

use super::random::change_luck;
use super::same_bug::Strictness;
use super::search::{Luck, Search, retry};
use crate::triage::TriageError;
use crate::triage::vary::{KeyedRng, reroll, vary};
use reprise_plan::{Fault, Plan, Span, Target};
use std::ops::Range;

/// What may be spent, in whole runs, on finding a version of the plan that passes without any one
/// fault, and how many versions may be tried.
const PERTURB_RUNS: u64 = 40;
const PERTURB_VERSIONS: u64 = 1_024;
const PERTURB_BATCH: u64 = 8;
/// How long a trigger is left to wait for the hit that set it off.
const TRIGGER_LEAD: Span = Span::secs(1);

fn count(plan: &Plan) -> usize {
    plan.faults.len()
}

fn without(plan: &mut Plan, faults: Range<usize>) {
    plan.faults.drain(faults);
}

/// Drops the faults that made no difference, and puts the rest in the order in which they fired.
pub(super) fn drop_idle(search: &mut Search<'_>) -> Result<(), TriageError> {
    let ended = search.failed_run().run.simulated;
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
    /// Likewise, but at the time that it fired, with no trigger.
    RoleAndTime,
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
        (Aim::RoleAndTime, Some(role), _) => Target::Role(role.clone()),
        (Aim::Role, _, target) => target,
        _ => Target::Nodes(effect.nodes.clone()),
    };
    // Without its trigger, a fault has no prober to send to.
    if let Some(side) = fault.action.far_side_mut() {
        side.take_if(|side| names_prober(side));
    }
    fault
}

fn names_prober(target: &Target) -> bool {
    match target {
        Target::Prober => true,
        Target::AnyOf(targets) => targets.iter().any(names_prober),
        Target::AllBut(target) => names_prober(target),
        Target::All
        | Target::Nodes(_)
        | Target::Role(_)
        | Target::Replaced
        | Target::OldMachine(_) => false,
    }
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
/// run passes without each of them; it might instead show another failure.
pub(super) fn make_minimal(search: &mut Search<'_>) -> Result<bool, TriageError> {
    let (original, spent) = (search.plan().clone(), search.spent());
    let mut numbers = (0..PERTURB_VERSIONS).step_by(PERTURB_BATCH as usize);
    loop {
        let lesser: Vec<_> = (0..count(search.plan()))
            .map(|fault| search.edited(|plan| without(plan, fault..fault + 1)))
            .collect();
        if search.keep_first(lesser.clone(), Strictness::Lenient)?.is_some() {
            continue;
        }
        if !lesser.iter().any(|plan| search.fails_otherwise(plan)) {
            return Ok(true);
        }
        let base = if count(search.plan()) < count(&original) { search.plan() } else { &original };
        let base = base.clone();
        loop {
            let Some(first) = numbers.next().filter(|_| search.spent() < spent + PERTURB_RUNS)
            else {
                search.keep_first(vec![base], Strictness::Lenient)?;
                return Ok(false);
            };
            let versions = (first..first + PERTURB_BATCH).map(|it| perturbed(search, &base, it));
            if search.keep_first(versions.collect(), Strictness::Strict)?.is_some() {
                break;
            }
        }
    }
}

/// A perturbed plan, in which the other failure that masks this one may not occur. The mildest have
/// other luck only from some fault on.
fn perturbed(search: &Search<'_>, plan: &Plan, number: u64) -> Plan {
    let rng = &mut KeyedRng::new(plan.luck, number);
    match rng.below(4) {
        0 => reroll(plan, number),
        1 => vary(plan, search.catalog(), number),
        2 => retry(plan, number),
        _ => {
            let fault = &plan.faults[rng.below(count(plan) as u64) as usize];
            let at = fault.at + fault.lasts * rng.below(2);
            let mut plan = plan.clone();
            change_luck(&mut plan, at, rng);
            plan
        }
    }
}
