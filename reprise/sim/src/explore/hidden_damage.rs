//! Follows up violations of properties that the hunt leaves out.
//!
//! Two replicas that differ, or a write that is on too few disks, harm no client until the wrong
//! replica has to answer. A check of the nodes sees that long before, so its violation is the best
//! lead that a search can have. The run is kept up to there, and then made to depend on the damage.

use super::feature_map::{Entry, OVERHEAD};
use super::specialists::{self, Context};
use crate::Rng;
use crate::expand::{Moment, Mutator};
use reprise_plan::{FaultKind, Plan, Span, Target};
use std::collections::BTreeMap;

/// So many runs are remembered for each symptom.
const RUNS_MAX: usize = 12;
/// A run that follows a lead mostly shows it again. Only this share of those is remembered.
const FOLLOWERS_PERCENT: u32 = 10;
/// The share of turns that a new lead gets. It is half that once it has had `TRIES_AT_HALF`, and
/// ever less later, since some damage never reaches a client.
const FIRST_PERCENT: u64 = 70;
const TRIES_AT_HALF: u64 = 100;
/// A follow-up keeps real damage. If it shows none, the lead may only have been due to a short calm.
const TRIES_IF_VANISHED: u64 = 10;
/// The share of follow-ups that only restart nodes and take them away. Specialists make the rest.
const DEPEND_PERCENT: u32 = 50;

#[derive(Default)]
pub(super) struct Leads {
    by_symptom: BTreeMap<u64, Lead>,
    /// The symptom that had the latest turn.
    latest: u64,
    /// Other processes follow the same leads, so many times for each time that this one does.
    pub runs_elsewhere: u64,
}

#[derive(Default)]
struct Lead {
    runs: Vec<Entry>,
    tries: u64,
}

impl Leads {
    /// Takes a run with this symptom. It `is_new` unless it was itself made to follow a lead. Gives its
    /// place among the first such runs, if it is one of them.
    pub fn add(&mut self, symptom: u64, run: Entry, is_new: bool, rng: &mut Rng) -> Option<u64> {
        let runs = &mut self.by_symptom.entry(symptom).or_default().runs;
        (is_new || runs.is_empty() || rng.percent(FOLLOWERS_PERCENT)).then_some(())?;
        runs.push(run);
        if runs.len() <= RUNS_MAX {
            return Some(runs.len() as u64);
        }
        runs.swap_remove(rng.below(RUNS_MAX as u64) as usize);
        None
    }

    /// Charges for the latest follow-up, which cost as much as `tries` usual runs and showed `leads`.
    pub fn charge(&mut self, tries: u64, leads: &[(u64, Moment)]) {
        let has_vanished = leads.iter().all(|&(symptom, _)| symptom != self.latest);
        let more = tries.saturating_sub(1) + if has_vanished { TRIES_IF_VANISHED } else { 0 };
        self.by_symptom
            .entry(self.latest)
            .and_modify(|lead| lead.tries += more * (1 + self.runs_elsewhere));
    }

    /// A run to follow up, if it is the turn of one.
    pub fn next(&mut self, rng: &mut Rng) -> Option<Entry> {
        let (&symptom, lead) = self.by_symptom.iter_mut().min_by_key(|(_, lead)| lead.tries)?;
        self.latest = symptom;
        let half = TRIES_AT_HALF;
        if rng.below(100 * (half + lead.tries)) >= FIRST_PERCENT * half {
            return None;
        }
        lead.tries += 1 + self.runs_elsewhere;
        let drawn = [(); 2].map(|()| rng.below(lead.runs.len() as u64) as usize);
        let cost = |it: &Entry| (4 + it.mutations) * (OVERHEAD + it.events);
        let place = drawn.into_iter().min_by_key(|&place| cost(&lead.runs[place]))?;
        lead.runs[place].mutations += 1;
        Some(lead.runs[place].clone())
    }
}

/// Makes a plan from the context's lead.
pub(super) fn propose(context: &mut Context<'_>) -> Option<Plan> {
    if !context.rng.percent(DEPEND_PERCENT) {
        return context.rng.pick(&specialists::FOLLOWING_LEADS)?(context);
    }
    let entry = context.rare_feature()?;
    let (mut mutator, mut moment) = (context.mutate(&entry), entry.moment);
    if mutator.rng.percent(50) {
        moment.at += mutator.reaction_times(0, 60);
    }
    mutator.keep_until(moment.at);
    moment.at += Span::micros(1);
    let end = depend_on_node(&mut mutator, &moment);
    Some(mutator.close(end))
}

/// Restarts nodes and takes others away, until the moment's node is likely to have answered from
/// what it holds. Returns when the last step begins.
pub(super) fn depend_on_node(mutator: &mut Mutator<'_>, moment: &Moment) -> Span {
    use FaultKind::{Crash, Lull, Partition, PowerLoss, Wipe};
    let (mut at, mut next) = (moment.at, moment.at);
    for _ in 0..mutator.rng.log_uniform(1, 4) {
        at = next;
        mutator.hand_over(at, at, at);
        // A violation may name the sound node of two.
        let kept = if mutator.rng.percent(75) { moment.node } else { mutator.any_node() };
        let (away, rest) = mutator.minority_without(kept);
        if let Some(action) = mutator.plain(&[PowerLoss, PowerLoss, Crash])
            && mutator.rng.percent(if at == moment.at { 60 } else { 30 })
        {
            let targets = [Target::All, Target::Nodes(rest), Target::Nodes(vec![kept])];
            let target = targets[mutator.rng.below(3) as usize].clone();
            let lasts = mutator.reaction_times(0, 5);
            mutator.add(at, lasts, target, action);
            mutator.drop_unsynced(90);
        }
        let lasts = mutator.reaction_times(50, 130);
        if let Some(action) = mutator.plain(&[Partition, Partition, Crash, Wipe])
            && !away.is_empty()
        {
            let lasts = if action.kind() == Wipe { lasts / 50 } else { lasts };
            mutator.add(at, lasts, Target::Nodes(away), action);
        }
        next += lasts;
    }
    // A write would cover the damage up.
    if let Some(lull) = mutator.plain(&[Lull]).filter(|_| mutator.rng.percent(50)) {
        let lasts = mutator.share_of(next - moment.at, 30, 150);
        mutator.add(moment.at, lasts, Target::All, lull);
    }
    at
}
