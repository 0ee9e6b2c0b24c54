//! Reduces a failing plan to what its failure needs.
//!
//! The passes come in three stages:
//!
//! 1. Make runs cheap, by cutting off what comes after the failure and long before it.
//! 2. Remove faults. Load and fault windows are left generous, so that the failure survives the
//!    changes of schedule that each removal causes.
//! 3. Thin what is left, down to single messages and operations. That makes the plan easy to read
//!    but fragile, so it comes last.

mod choices;
mod faults;
mod load;
mod random;
mod runaway;
mod same_bug;
mod search;
mod sites;
mod time;
mod walk;
mod weaken;

pub(crate) use runaway::{is_growth, is_runaway};

use crate::triage::{Oracle, TriageError};
use reprise_plan::{Failure, Plan};
use search::Search;
use std::time::Duration;

/// Most bugs need no more faults than this. More are worth a random search for fewer.
const FEW_FAULTS: usize = 2;
/// With more than this, that search comes before any are removed one by one.
const MANY_FAULTS: usize = 10;
/// What that early search may cost between two successes, in whole runs.
const EARLY_SEARCH_RUNS: u64 = 30;
/// What the later one may, for each fault beyond the few. A plan is less likely to need all its
/// faults, the more it has.
const SEARCH_RUNS_PER_FAULT: u64 = 12;
const SEARCH_RUNS_MAX: u64 = 100;
/// How often the later search starts again from a more robust plan, without any success between.
const RESTARTS_MAX: usize = 2;

/// What [`shrink`] made of a plan.
#[derive(Clone, Debug)]
pub struct Shrunk {
    /// The smallest failing plan that it found.
    pub plan: Plan,
    /// How that fails.
    pub failure: Failure,
    /// Whether nothing more could be removed: the search came to its end, and the run passes
    /// without any one of the remaining faults. If not, shrinking stopped early.
    pub minimal: bool,
    /// The number of runs that one job would have made.
    pub runs: usize,
    /// The CPU time of all the runs.
    pub cpu: Duration,
    /// The runs that had to wait for one another, and their CPU time. Idle cores take that long.
    pub serial: (usize, Duration),
    /// The plan before it was thinned, which is likelier to fail under other luck.
    pub(crate) unthinned: Plan,
    /// The original plan, without only its idle faults and all that came after the failure.
    pub(crate) trimmed: Plan,
}

/// Shrinks a failing plan. If the oracle is stopped midway, the result is the best so far.
pub fn shrink(oracle: &dyn Oracle, plan: &Plan) -> Result<Shrunk, TriageError> {
    shrink_within(oracle, plan, u64::MAX)
}

/// The same, but it gives up after about so many events.
pub(crate) fn shrink_within(
    oracle: &dyn Oracle,
    plan: &Plan,
    events_max: u64,
) -> Result<Shrunk, TriageError> {
    let mut search = Search::start(oracle, &Plan { recorded: None, ..plan.clone() })?;
    search.work_max = events_max;
    let (mut trimmed, mut unthinned, mut was_cut_short) = (None, None, false);
    let finished = (|| {
        trim(&mut search)?;
        trimmed = Some(search.plan().clone());
        make_cheap(&mut search)?;
        find_faults(&mut search)?;
        // The random search cannot try every subset of many faults, so such a plan is not called
        // minimal.
        was_cut_short = search.is_out_of_budget() || search.plan().faults.len() > MANY_FAULTS;
        unthinned = Some(search.plan().clone());
        thin(&mut search)
    })();
    let finished = search.prove().and(finished).and_then(|()| faults::make_minimal(&mut search));
    let minimal = match finished {
        Err(TriageError::Stopped) => false,
        other => other? && !was_cut_short,
    };
    Ok(Shrunk {
        plan: search.plan().clone(),
        failure: search.failed_run().failure.clone(),
        minimal,
        runs: search.runs,
        cpu: search.cpu,
        serial: search.serial,
        trimmed: trimmed.unwrap_or_else(|| search.plan().clone()),
        unthinned: unthinned.unwrap_or_else(|| search.plan().clone()),
    })
}

fn trim(search: &mut Search<'_>) -> Result<(), TriageError> {
    choices::drop_late(search)?;
    time::end_early(search)?;
    search.try_without_calm()?;
    time::end_when_damaged(search)?;
    faults::drop_idle(search)
}

fn make_cheap(search: &mut Search<'_>) -> Result<(), TriageError> {
    search.fix_key_probes();
    time::skip_to_the_end(search)?;
    time::end_early(search)?;
    load::drop_late(search)?;
    while search.plan().faults.len() > MANY_FAULTS
        && random::fewer_faults(search, EARLY_SEARCH_RUNS)?
    {
        time::end_early(search)?;
    }
    Ok(())
}

fn find_faults(search: &mut Search<'_>) -> Result<(), TriageError> {
    faults::aim_by_role(search)?;
    faults::remove(search)?;
    if sites::name(search)? {
        faults::remove(search)?;
    }
    time::end_early(search)?;
    load::drop_early(search)?;
    time::close_gaps(search)?;
    remove_faults_at_random(search)?;
    loop {
        let before = search.plan().faults.len();
        faults::remove(search)?;
        faults::remove_singly(search)?;
        weaken::reset_settings(search)?;
        let changed = weaken::simplify_faults(search)?;
        time::end_early(search)?;
        time::close_gaps(search)?;
        if !changed && search.plan().faults.len() == before {
            return time::start_at_zero(search);
        }
    }
}

/// Removes faults that seem necessary only because the run depends on their side effects.
fn remove_faults_at_random(search: &mut Search<'_>) -> Result<(), TriageError> {
    let mut restarts = 0;
    while search.plan().faults.len() > FEW_FAULTS {
        let before = search.plan().faults.len();
        let allowance = SEARCH_RUNS_MAX.min(SEARCH_RUNS_PER_FAULT * (before - FEW_FAULTS) as u64);
        if !random::fewer_faults(search, allowance)? {
            restarts += 1;
            if restarts > RESTARTS_MAX || !random::more_robust(search, allowance / 2)? {
                break;
            }
        }
        time::end_early(search)?;
        faults::remove(search)?;
        time::skip_to_the_end(search)?;
        time::close_gaps(search)?;
        if search.plan().faults.len() < before {
            restarts = 0;
        }
    }
    Ok(())
}

fn thin(search: &mut Search<'_>) -> Result<(), TriageError> {
    time::end_early(search)?;
    time::end_when_damaged(search)?;
    sites::name(search)?;
    weaken::narrow_faults(search)?;
    load::thin(search)?;
    choices::thin(search)
}
