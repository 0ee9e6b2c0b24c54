//! Random searches for a plan with fewer faults, for failures that survive no plain removal.
//!
//! Deleting a fault changes all that follows it: which node leads, how full a log is, whether a
//! write is in flight. So a fault can seem necessary although the bug has nothing to do with it.
//! These searches delete faults and draw those circumstances anew, hundreds of times.

use super::faults::{Aim, as_it_struck};
use super::search::{Luck, Search, retry};
use super::time::ending;
use crate::triage::vary::{KeyedRng, add_bursts, renumber, vary};
use crate::triage::{TriageError, timeline};
use reprise_plan::{Burst, Fault, LuckChange, NodeId, Plan, Seed, Span, Window};

/// A suffix goes back at most this many faults.
const FAULTS_MAX: u64 = 8;
/// The load that may come before a suffix, to fill logs and caches.
const WARM_UP_LASTS: Span = Span::millis(500);
const WARM_UP_RATE_MAX: u64 = 4_000;
/// A suffix lasts no longer than this, or than a third of the run.
const SHORT: Span = Span::secs(30);
const AFTERMATH: Span = Span::secs(2);
/// The most quiet time that is kept on either side of a cut.
const MARGIN_MAX: Span = Span::secs(16);
const BATCH: u64 = 8;
/// In case candidates cost nothing, or the build refuses them all.
const ROUNDS_MAX: u64 = 1_024;

/// Makes one numbered candidate from the best plan, if the draw gives one.
type Generator = fn(&Search<'_>, u64) -> Option<Plan>;

const GENERATORS: [Generator; 4] = [suffix, without_middle, without_some, near_miss];

/// Tries candidates with fewer faults until one fails, or until they have cost this many whole
/// runs. Says whether one failed. Each generator gets an equal share of the work.
pub(super) fn fewer_faults(search: &mut Search<'_>, whole_runs: u64) -> Result<bool, TriageError> {
    let (start, first) = (search.spent(), search.runs as u64 * BATCH);
    let mut work = [0; GENERATORS.len()];
    for round in 0..ROUNDS_MAX {
        if search.spent() >= start + whole_runs || search.is_out_of_budget() {
            break;
        }
        let next = (0..work.len()).min_by_key(|&index| work[index]).expect("there are generators");
        let numbers = (0..BATCH).map(|number| first + round * BATCH + number);
        let candidates = numbers.filter_map(|number| GENERATORS[next](search, number));
        let candidates = candidates.filter(|it| it.faults.len() < search.plan().faults.len());
        let before = search.work();
        if search.try_each(Luck::Same, candidates.collect())?.is_some() {
            return Ok(true);
        }
        work[next] += (search.work() - before).max(search.least_work() * BATCH);
    }
    Ok(false)
}

/// Looks for a variation that fails under other luck. It is likelier than the best plan to go on
/// failing without one of its faults. Says whether it found one.
pub(super) fn more_robust(search: &mut Search<'_>, whole_runs: u64) -> Result<bool, TriageError> {
    let (start, first) = (search.spent(), search.runs as u64 * BATCH);
    for round in 0..ROUNDS_MAX {
        if search.spent() >= start + whole_runs || search.is_out_of_budget() {
            break;
        }
        let numbers = (0..BATCH).map(|number| first + round * BATCH + number);
        let candidates = numbers.map(|number| varied(search, search.plan(), number)).collect();
        if search.try_each(Luck::Same, candidates)?.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The run up to some fault, exactly as it was, and then at once the faults that came last.
///
/// This is for corruption that is noticed late. The early faults do the harm, which depends on
/// their luck. The last ones only bring it to light, as by making the corrupt node answer a read.
fn without_middle(search: &Search<'_>, number: u64) -> Option<Plan> {
    let (best, times) = (search.plan(), fault_times(search));
    let rng = &mut KeyedRng::new(best.luck, number);
    let last_kept = rng.below(times.len().checked_sub(1)? as u64) as usize;
    let removable = (times.len() - last_kept - 1) as u64;
    let resumed = times.len() - rng.below(removable.min(FAULTS_MAX / 2)) as usize;
    let (first_gone, last_gone) = (*times.get(last_kept + 1)?, times[resumed - 1]);
    // The harm may come long after the fault that leads to it.
    let quiet = Span::micros(rng.below((first_gone - times[last_kept]).as_micros()));
    let from = first_gone.min(times[last_kept] + MARGIN_MAX + quiet);
    let resumes_at = times.get(resumed).copied().unwrap_or(search.onset());
    let until = resumes_at.saturating_sub(rng.span(MARGIN_MAX)).max(from);

    let aims = random_aims(best, rng);
    let kept = |index: usize| match struck(search, index)? {
        at if at < first_gone => Some(best.faults[index].clone()),
        at if at > last_gone => Some(as_it_struck(search, index, aims[index])),
        // A fault that is still at work when the failure shows may be what shows it.
        at if at + best.faults[index].lasts > resumes_at && number.is_multiple_of(2) => {
            Some(as_it_struck(search, index, Aim::Node))
        }
        _ => None,
    };
    let mut plan = search.edited(|it| it.faults = (0..it.faults.len()).filter_map(kept).collect());
    timeline::cut_keeping_start(&mut plan, Window { from, until });
    plan.calm_at += rng.span(MARGIN_MAX);
    if rng.one_in(3) {
        shuffle_nodes(search, &mut plan, from, rng);
    }
    change_luck(&mut plan, from, rng);
    Some(plan)
}

/// The best plan without a few faults from anywhere, and with some circumstance drawn anew.
fn without_some(search: &Search<'_>, number: u64) -> Option<Plan> {
    let best = search.plan();
    let rng = &mut KeyedRng::new(best.luck, !number);
    let mut faults: Vec<(usize, Fault)> = best.faults.iter().cloned().enumerate().collect();
    if rng.one_in(2) {
        let aims = random_aims(best, rng);
        faults.iter_mut().for_each(|(at, fault)| *fault = as_it_struck(search, *at, aims[*at]));
    }
    let mut first_gone = best.calm_at;
    while !faults.is_empty() {
        let (index, fault) = faults.remove(rng.below(faults.len() as u64) as usize);
        first_gone = first_gone.min(struck(search, index).unwrap_or(fault.at));
        if !rng.one_in(3) {
            break;
        }
    }
    let mut plan = search.edited(|it| it.faults = faults.into_iter().map(|it| it.1).collect());
    if rng.one_in(4) {
        shuffle_nodes(search, &mut plan, first_gone, rng);
    }
    match rng.below(4) {
        0 => plan = retry(&plan, rng.below(BATCH * BATCH)),
        1 => change_luck(&mut plan, first_gone, rng),
        _ => plan = varied(search, &plan, number),
    }
    Some(plan)
}

/// A small change to a plan that had fewer faults and broke the same property in another way.
///
/// One bug often has several symptoms, and small plans may seldom give the one that must be kept.
/// Which symptom shows depends on details, such as what was in flight when a fault fired.
fn near_miss(search: &Search<'_>, number: u64) -> Option<Plan> {
    let rng = &mut KeyedRng::new(search.plan().luck, number.rotate_left(32));
    let choice = rng.below(search.near_misses().len() as u64) as usize;
    // A near miss may have been a trial run with its calm cut short.
    let calm_for = search.plan().calm_for;
    let mut plan = Plan { calm_for, ..search.near_misses().nth(choice)?.clone() };
    let fault = plan.faults.get(rng.below(plan.faults.len() as u64) as usize)?;
    let shortly_before = fault.at.saturating_sub(rng.span(Span::millis(100)));
    change_luck(&mut plan, shortly_before, rng);
    if rng.one_in(4) {
        add_bursts(&mut plan, rng);
    }
    Some(plan)
}

/// The last few faults on their own, in a run that starts just before them.
fn suffix(search: &Search<'_>, number: u64) -> Option<Plan> {
    let (best, onset) = (search.plan(), search.onset());
    let rng = &mut KeyedRng::new(best.luck, number);
    let times = fault_times(search);
    let back = 1 + rng.below(FAULTS_MAX.min(times.len() as u64)) as usize;
    let from = times.get(times.len().checked_sub(back)?)?.saturating_sub(rng.span(Span::secs(8)));
    if onset.saturating_sub(from) > SHORT.max(onset.saturating_sub(best.starts_at) / 3) {
        return None;
    }

    let aims = random_aims(best, rng);
    let mut plan = ending(search, from, |index| aims[index]);
    // The best plan may have had to run on long after its failure.
    timeline::calm_from(&mut plan, best.calm_at.min(onset + AFTERMATH));
    shuffle_nodes(search, &mut plan, Span::ZERO, rng);
    if rng.one_in(2) {
        let at = from.saturating_sub(WARM_UP_LASTS).max(plan.starts_at);
        let rate = 1 + rng.below(WARM_UP_RATE_MAX) as u32;
        plan.workload.bursts.push(Burst::new(at, WARM_UP_LASTS, rate));
    }
    if rng.one_in(2) {
        add_bursts(&mut plan, rng);
    }
    if rng.one_in(2) {
        plan = varied(search, &plan, number);
        // Load in the calm is the most expensive part of a short run.
        if best.workload.only_during.is_some() && search.failed_run().at() < best.calm_at {
            let calm = Window { from: plan.calm_at, until: plan.calm_at + plan.calm_for };
            timeline::drop_load(&mut plan, calm);
        }
    }
    Some(plan)
}

/// A variation with no more background load than the plan, since variations of variations would
/// otherwise overload even a correct system.
fn varied(search: &Search<'_>, plan: &Plan, number: u64) -> Plan {
    let mut varied = vary(plan, search.catalog(), number);
    varied.workload.rate = plan.workload.rate;
    varied
}

/// A run that crashed does not say when its faults fired, so they are taken to be on time.
fn struck(search: &Search<'_>, index: usize) -> Option<Span> {
    search.effect(index).map_or(Some(search.plan().faults[index].at), |effect| effect.struck)
}

/// When the faults before the failure fired, in order.
fn fault_times(search: &Search<'_>) -> Vec<Span> {
    let faults = 0..search.plan().faults.len();
    let mut times: Vec<_> = faults.filter_map(|index| struck(search, index)).collect();
    times.retain(|&at| at <= search.onset());
    times.sort_unstable();
    times
}

/// A way of naming its nodes for each fault: the same for all, or each its own.
fn random_aims(plan: &Plan, rng: &mut KeyedRng) -> Vec<Aim> {
    let aims = [Aim::Role, Aim::RoleAndTime, Aim::Node];
    let (usual, mixed) = (rng.below(3), rng.one_in(2));
    plan.faults.iter().map(|_| aims[if mixed { rng.below(3) } else { usual } as usize]).collect()
}

/// Renumbers the nodes of the faults that start at `from` or later.
fn shuffle_nodes(search: &Search<'_>, plan: &mut Plan, from: Span, rng: &mut KeyedRng) {
    let mut nodes: Vec<_> = (0..search.catalog().nodes).map(NodeId).collect();
    nodes.sort_by_cached_key(|_| rng.roll());
    for fault in plan.faults.iter_mut().filter(|fault| fault.at >= from) {
        renumber(fault, &nodes);
    }
}

/// Gives the run other luck from `at` on.
pub(super) fn change_luck(plan: &mut Plan, at: Span, rng: &mut KeyedRng) {
    let at = at.max(plan.starts_at);
    plan.luck_changes.retain(|change| change.at < at);
    plan.luck_changes.push(LuckChange { at, luck: Seed(rng.roll()) });
}
