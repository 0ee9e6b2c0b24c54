//! Aims a plan's faults at other calls. An edit that adds or removes calls, or a probe, moves a bug away
//! from the count at which a plan strikes, and no variation changes that count.

use super::comparison::Trial;
use crate::runner::Run;
use crate::triage::vary::call_counts;
use crate::triage::{Oracle, TriageError};
use reprise_plan::{Action, CrashPoint, Fault, Plan, Span, Target};
use std::ops::Range;

/// How far each pass of [`near_catches`] moves a count. A [`Sweep`] tries each count under one luck only, so
/// these give more tries to small moves, which are the likeliest.
const NEAR_REACHES: [u32; 2] = [8, 32];
const FAR_REACHES: [u32; 4] = [64, 32, 64, 256];
/// The calls that an edit adds take time, and a shrunk plan has none to spare before its calm.
const TIME_FOR_ADDED_CALLS: Span = Span::secs(1);
/// How long before a kill its handler may have begun, in milliseconds.
const LEADS: [u64; 4] = [0, 4, 32, 256];
/// How many crash points are tried from each such beginning.
const CRASH_POINTS: u32 = 32;

#[derive(Clone)]
pub(super) enum Place {
    /// What is added to these of the plan's counts of calls.
    Calls(Range<usize>, i32),
}

impl Place {
    pub fn aim(&self, mut plan: Plan) -> Plan {
        match self {
            Place::Calls(which, more) => (call_counts(&mut plan).take(which.end).skip(which.start))
                .for_each(|it| *it = it.saturating_add_signed(*more)),
        }
        plan
    }
}

/// Each of a plan's counts of calls alone, and then all together, with the largest among them.
pub(super) fn groups_of_counts(plan: &Plan) -> Vec<(Range<usize>, u32)> {
    let counts = Vec::from_iter(call_counts(&mut plan.clone()).map(|it| *it));
    let all = counts.iter().max().filter(|_| counts.len() > 1).map(|&it| (0..counts.len(), it));
    counts.iter().enumerate().map(|(index, &it)| (index..index + 1, it)).chain(all).collect()
}

/// A fault that strikes when and where it did in a run, but between two handlers.
pub(crate) fn timed(plan: &Plan, index: usize, run: &Run) -> Option<Fault> {
    let (effect, mut fault) =
        (run.outcome.as_ref()?.faults.get(index)?, plan.faults[index].clone());
    (fault.at, fault.on, fault.target) =
        (effect.struck?, None, Target::Nodes(effect.nodes.clone()));
    fault.crash_point.get_or_insert_default();
    if let Some(far_side) = fault.action.far_side_mut() {
        far_side.take_if(|it| names_the_prober(it));
    }
    Some(fault)
}

fn names_the_prober(target: &Target) -> bool {
    match target {
        Target::AnyOf(targets) => targets.iter().any(names_the_prober),
        Target::AllBut(target) => names_the_prober(target),
        _ => *target == Target::Prober,
    }
}

/// A kill at each crash point near where it fell in a run. These need neither a probe nor a call's name,
/// and do not count writes.
pub(super) fn at_crash_points(plan: &Plan, index: usize, run: &Run) -> Vec<Fault> {
    let kills = |it: &Fault| matches!(it.action, Action::Crash | Action::PowerLoss);
    let between = run.outcome.as_ref().and_then(|it| it.faults.get(index)?.between);
    let Some((kill, (fell, _))) = timed(plan, index, run).filter(kills).zip(between) else {
        return Vec::new();
    };
    let aimed = |(lead, skip)| {
        let unsynced = kill.crash_point.iter().flat_map(|it| it.unsynced.clone()).collect();
        let crash_point = Some(CrashPoint { unsynced, ..CrashPoint::after_calls(skip) });
        let at = fell.saturating_sub(Span::millis(lead)).max(plan.starts_at);
        Fault { at, crash_point, ..kill.clone() }
    };
    (0..CRASH_POINTS).flat_map(|skip| LEADS.map(|lead| (lead, skip))).map(aimed).collect()
}

pub(super) fn with_fault(plan: &Plan, index: usize, fault: Fault) -> Plan {
    let mut plan = plan.clone();
    plan.faults[index] = fault;
    plan
}

/// The catches, aimed at other calls, with the likeliest first. They keep their luck, so that a run is as
/// it was until it meets the edit.
pub(super) fn near_catches(trials: &[Trial]) -> impl Iterator<Item = Plan> {
    let catches = || trials.iter().filter(|it| it.is_catch());
    let shifted = move |reaches: &[u32]| {
        let groups = groups_of_counts(&trials[0].plan);
        let mut places = Vec::new();
        for &reach in reaches {
            for (which, most) in &groups {
                let shifts = (-(reach.min(*most) as i32)..0).rev().chain(1..=reach as i32);
                places.extend(shifts.map(|more| Place::Calls(which.clone(), more)));
            }
        }
        let catches = catches().cycle().skip(reaches.len());
        places.into_iter().zip(catches).map(|(place, catch)| place.aim(catch.plan.clone()))
    };
    let recounted = catches().take(1).flat_map(|Trial { plan, before, .. }| {
        (0..plan.faults.len()).flat_map(move |index| {
            let kills = before.iter().flat_map(move |old| at_crash_points(plan, index, &old.run));
            kills.map(move |kill| with_fault(plan, index, kill))
        })
    });
    shifted(&NEAR_REACHES).chain(recounted).chain(shifted(&FAR_REACHES))
}

/// One plan, with its faults aimed at every count of calls that a build's nodes get to in its run.
pub(super) struct Sweep {
    plan: Plan,
    /// Each group of counts, and what may be added to it.
    shifts: Vec<(Range<usize>, Range<i32>)>,
    /// About what all its runs take.
    pub events: u64,
}

impl Sweep {
    pub fn of(build: &dyn Oracle, plan: &Plan) -> Result<Sweep, TriageError> {
        let plan = Plan { calm_at: plan.calm_at + TIME_FOR_ADDED_CALLS, ..plan.clone() };
        let (mut shifts, mut events) = (Vec::new(), 0);
        for (which, most) in groups_of_counts(&plan) {
            let run = |more| build.run(&Place::Calls(which.clone(), more).aim(plan.clone()));
            // Once a count is more than its node gets to, every run is the one without that fault.
            let never = run(i32::MAX)?;
            let (mut reached, mut beyond) = (0, i32::MAX);
            while reached + 1 < beyond {
                let more = reached.midpoint(beyond).min(reached.saturating_mul(2).max(1));
                match run(more)?.trace_hash == never.trace_hash {
                    true => beyond = more,
                    false => reached = more,
                }
            }
            let range = -i32::try_from(most).unwrap_or(i32::MAX)..beyond;
            events += never.events.saturating_mul(range.len() as u64);
            shifts.push((which, range));
        }
        Ok(Sweep { plan, shifts, events })
    }

    pub fn len(&self) -> usize {
        self.shifts.iter().map(|(_, range)| range.len()).sum()
    }

    pub fn plans(&self) -> impl Iterator<Item = Plan> {
        self.shifts.iter().flat_map(|(which, range)| {
            range.clone().map(|more| Place::Calls(which.clone(), more).aim(self.plan.clone()))
        })
    }
}
