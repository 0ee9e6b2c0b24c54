//! Passes that make the run shorter.

use super::faults::{self, Aim};
use super::search::{Luck, Search};
use crate::triage::{TriageError, timeline};
use reprise_plan::{Plan, Span, Window};

/// The lengths to which stretches of time are cut, in the order in which they are tried.
const LENGTHS: [Span; 4] = [Span::secs(3), Span::secs(10), Span::secs(30), Span::secs(100)];
/// The time left for a system to start before the first fault.
const START_UP: Span = Span::secs(3);
/// How closely the moment of lasting harm is located.
const PRECISION: Span = Span::secs(1);

/// Stops faults and load just after the failure, or else a little later: the calm also ends
/// whatever faults were still at work.
pub(super) fn end_early(search: &mut Search<'_>) -> Result<(), TriageError> {
    let (at, noticed) = (search.failed_run().at(), search.failed_run().run.simulated);
    let ends = [at + Span::millis(20), noticed + Span::secs(2), noticed + Span::secs(20)];
    let earlier = ends.into_iter().filter(|&end| end + PRECISION < search.plan().calm_at);
    let candidates =
        earlier.map(|end| search.edited(|plan| timeline::calm_from(plan, round_up(end))));
    search.try_each(Luck::Same, candidates.collect()).map(drop)
}

/// If the failure shows only in the calm, looks for the much earlier moment of lasting harm.
pub(super) fn end_when_damaged(search: &mut Search<'_>) -> Result<(), TriageError> {
    let mut too_early = search.plan().starts_at;
    while search.failed_run().at() >= search.plan().calm_at
        && search.plan().calm_at > too_early + PRECISION
    {
        let middle = round_up((too_early + search.plan().calm_at) / 2);
        if !search.try_edit(Luck::Same, |plan| timeline::calm_from(plan, middle))? {
            too_early = middle;
        }
    }
    Ok(())
}

/// Tries the last seconds before the failure on their own, in a run that starts just before them.
/// Such runs are so cheap that each can be tried many times.
pub(super) fn skip_to_the_end(search: &mut Search<'_>) -> Result<(), TriageError> {
    let onset = search.onset();
    let length = onset.saturating_sub(search.plan().starts_at);
    let kept = LENGTHS.into_iter().filter(|&kept| (kept + START_UP) * 2 < length);
    let candidates = kept
        .flat_map(|kept| [Aim::Role, Aim::Node].map(|aim| ending(search, onset - kept, |_| aim)));
    search.try_each(Luck::Retry, candidates.collect())?;
    Ok(())
}

/// The best plan from `from` on. Its faults fire when they did, with no triggers to wait for.
pub(super) fn ending(search: &Search<'_>, from: Span, aim: impl Fn(usize) -> Aim) -> Plan {
    let clipped = |index: usize| {
        let mut fault = faults::as_it_struck(search, index, aim(index));
        let end = search.effect(index).and_then(|it| it.struck).unwrap_or(fault.at) + fault.lasts;
        fault.at = fault.at.max(from);
        if fault.on.is_none() {
            fault.lasts = end.saturating_sub(fault.at);
        }
        (end >= from).then_some(fault)
    };
    search.edited(|plan| {
        plan.faults = (0..plan.faults.len()).filter_map(clipped).collect();
        plan.starts_at = round_up(from.saturating_sub(START_UP));
        plan.luck_changes.iter_mut().for_each(|change| change.at = change.at.max(plan.starts_at));
        timeline::drop_load(plan, Window { from: Span::ZERO, until: plan.starts_at });
    })
}

/// Moves the run back to time zero, where it is easier to read.
pub(super) fn start_at_zero(search: &mut Search<'_>) -> Result<(), TriageError> {
    search.try_edit(Luck::Retry, timeline::rewind).map(drop)
}

/// Shortens the stretches in which no fault starts or ends, the longest first.
pub(super) fn close_gaps(search: &mut Search<'_>) -> Result<(), TriageError> {
    let mut uncuttable = 0;
    while let Some(&gap) = gaps(search).get(uncuttable) {
        let cut_to = |length: Span| {
            let gone = Window { from: gap.from + length / 2, until: gap.until - length / 2 };
            search.edited(|plan| timeline::cut(plan, gone))
        };
        let lengths = LENGTHS.into_iter().filter(|&length| length * 2 < gap.until - gap.from);
        // Those cuts keep the luck of what follows the gap. If the harm is done before the gap or
        // early in it, and only noticed after it, the luck of what comes before must be kept.
        let halved = [2, 4, 8].map(|share| {
            let length = gap.until - gap.from;
            let gone = Window { from: gap.from + length / share, until: gap.until - length / 16 };
            search.edited(|plan| timeline::cut_keeping_start(plan, gone))
        });
        let is_long = gap.until - gap.from > LENGTHS[2];
        let halved = halved.into_iter().rev().filter(|_| is_long).collect();
        if search.try_each(Luck::Retry, lengths.map(cut_to).collect())?.is_none()
            && search.try_each(Luck::Same, halved)?.is_none()
        {
            uncuttable += 1;
        }
    }
    Ok(())
}

fn gaps(search: &Search<'_>) -> Vec<Window> {
    let moments = moments(search);
    let mut gaps: Vec<_> =
        moments.array_windows().map(|&[from, until]| Window { from, until }).collect();
    gaps.sort_by_key(|gap| std::cmp::Reverse(gap.until - gap.from));
    gaps
}

/// The start of the run, the starts and ends of faults, and the calm, in order.
pub(super) fn moments(search: &Search<'_>) -> Vec<Span> {
    let plan = search.plan();
    let mut moments = vec![plan.starts_at, plan.calm_at];
    for (index, fault) in plan.faults.iter().enumerate() {
        let struck = search.effect(index).and_then(|effect| effect.struck).unwrap_or(fault.at);
        moments.extend([struck, struck + fault.lasts].map(|moment| moment.min(plan.calm_at)));
    }
    moments.sort_unstable();
    moments.dedup();
    moments
}

fn round_up(moment: Span) -> Span {
    Span::micros(moment.as_micros().next_multiple_of(Span::millis(10).as_micros()))
}
