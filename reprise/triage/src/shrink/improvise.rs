//! Short runs that tell the end of a long one in their own way.
//!
//! Some failures survive no cut, because their last faults rely on what minutes of history have
//! left: which node leads, how full a log is, whether a write is in flight. A short run costs a
//! hundredth as much, so it pays to try hundreds in which those things are dealt anew.

use super::faults::Aim;
use super::search::{Luck, Search};
use super::time::ending;
use crate::TriageError;
use crate::timeline;
use crate::vary::{Draws, add_bursts, renumber, vary};
use reprise_plan::{Burst, NodeId, Plan, Span, Window};

/// An ending goes back at most this many faults.
const FAULTS_MAX: u64 = 8;
/// The load that may come before an ending, to fill logs and caches.
const WARM_UP_LASTS: Span = Span::millis(500);
const WARM_UP_RATE_MAX: u64 = 4_000;
/// An ending lasts no longer than this, or than a third of the run.
const SHORT: Span = Span::secs(30);
const AFTERMATH: Span = Span::secs(2);
const BATCH: u64 = 32;
/// In case endings cost nothing, or the build refuses them all.
const BATCHES_MAX: u64 = 64;

/// Tries endings until one fails, or until they have cost this many whole runs. Says whether one did.
pub(super) fn improvise(search: &mut Search<'_>, whole_runs: u64) -> Result<bool, TriageError> {
    let (start, first) = (search.spent(), search.runs as u64);
    for batch in 0..BATCHES_MAX {
        let numbers = (0..BATCH).map(|number| first + batch * BATCH + number);
        let candidates = numbers.filter_map(|number| improvised(search, number)).collect();
        if search.try_each(Luck::Same, candidates)?.is_some() {
            return Ok(true);
        }
        if search.spent() >= start + whole_runs {
            break;
        }
    }
    Ok(false)
}

fn improvised(search: &Search<'_>, number: u64) -> Option<Plan> {
    let (best, onset) = (search.plan(), search.onset());
    let draws = &mut Draws::new(best.luck, number);
    let struck = |index| search.effect(index).map_or(Some(best.faults[index].at), |it| it.struck);
    let mut times: Vec<_> = (0..best.faults.len()).filter_map(struck).collect();
    times.retain(|&at| at <= onset);
    times.sort_unstable();
    let back = 1 + draws.below(FAULTS_MAX.min(times.len() as u64)) as usize;
    let from = times.get(times.len().checked_sub(back)?)?.saturating_sub(draws.span(Span::secs(8)));
    if onset.saturating_sub(from) > SHORT.max(onset.saturating_sub(best.starts_at) / 3) {
        return None;
    }

    let aims = [Aim::Role, Aim::RoleAndTime, Aim::Node];
    let (usual, mixed) = (draws.below(3), draws.one_in(2));
    let aims: Vec<_> = best
        .faults
        .iter()
        .map(|_| aims[if mixed { draws.below(3) } else { usual } as usize])
        .collect();
    let mut plan = ending(search, from, |index| aims[index]);
    // The best plan may have had to run on long after its failure.
    timeline::calm_from(&mut plan, best.calm_at.min(onset + AFTERMATH));
    if plan.faults.len() >= best.faults.len() {
        return None;
    }
    let mut nodes: Vec<_> = (0..search.catalog().nodes).map(NodeId).collect();
    nodes.sort_by_cached_key(|_| draws.roll());
    plan.faults.iter_mut().for_each(|fault| renumber(fault, &|node| nodes[node.index()]));
    if draws.one_in(2) {
        let at = from.saturating_sub(WARM_UP_LASTS).max(plan.starts_at);
        let rate = 1 + draws.below(WARM_UP_RATE_MAX) as u32;
        plan.workload.bursts.push(Burst { at, lasts: WARM_UP_LASTS, rate });
    }
    if draws.one_in(2) {
        add_bursts(&mut plan, draws);
    }
    if draws.one_in(2) {
        plan = vary(&plan, search.catalog(), number);
        // Load in the calm is the dearest part of a short run.
        if best.workload.only_during.is_some() && search.incident().at() < best.calm_at {
            let calm = Window { from: plan.calm_at, until: plan.calm_at + plan.calm_for };
            timeline::drop_load(&mut plan, calm);
        }
    }
    Some(plan)
}
