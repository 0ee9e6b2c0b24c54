//! Finds the stretches of a run for which a system's limits hold.
//!
//! An *episode* is a series of faults that began when the system was well, with no time between them
//! to get well again. It counts while all its faults can be put down to a few nodes, whatever their
//! kinds and times. Each new fault begins a *phase*, unless it only repeats the last after a moment.
//! The limits apply to each phase.

use crate::world::NodeSet;
use crate::{Service, Tolerance};
use reprise_plan::{Action, FaultKind, Plan, Span, Window};

/// A fault that has struck.
#[derive(Clone, Copy)]
pub(crate) struct Struck {
    /// Its place in the plan.
    pub index: usize,
    pub nodes: NodeSet,
    /// The other ends of the links that it affects, if any.
    pub far_side: NodeSet,
    pub during: Window,
    /// When it first and last made a difference.
    pub effects: Option<(Span, Span)>,
}

pub(super) struct Phase {
    pub during: Window,
    /// A shortage on too many nodes to do without, which was there before the episode.
    pub shortage: Option<FaultKind>,
    pub episode: Episode,
}

#[derive(Clone)]
pub(super) struct Episode {
    /// From the start of its first fault to the end of its last.
    pub during: Window,
    /// Their places in the plan.
    pub faults: Vec<usize>,
    /// The nodes at which the links end that they affect.
    pub receivers: NodeSet,
    /// The few nodes that were parted from others which lost their clients too.
    cut_off: NodeSet,
    /// Each set of few enough nodes without which no fault would be left.
    culprits: Vec<NodeSet>,
    /// The same for only those faults that either of two ends would explain.
    link_culprits: Vec<NodeSet>,
}

/// Those of the sets that have no other within them.
fn least(sets: &[NodeSet]) -> impl Iterator<Item = NodeSet> {
    let is_least = |nodes: &NodeSet| {
        sets.iter().all(|other| other == nodes || other.without(*nodes).len() > 0)
    };
    sets.iter().copied().filter(is_least)
}

/// Each set with each of the sides, as far as those have few enough nodes.
fn widen(sets: &mut Vec<NodeSet>, sides: &[NodeSet], nodes_max: u32) {
    for earlier in std::mem::take(sets) {
        for side in sides {
            let both: NodeSet = earlier.iter().chain(side.iter()).collect();
            if both.len() <= nodes_max && !sets.contains(&both) {
                sets.push(both);
            }
        }
    }
}

impl Episode {
    /// The fewest nodes that the system could do without.
    pub fn faulty(&self) -> NodeSet {
        self.culprits.iter().copied().min_by_key(|nodes| nodes.len()).unwrap_or_default()
    }

    /// Whether other nodes than those would explain the faults as well.
    pub fn is_ambiguous(&self) -> bool {
        least(&self.culprits).count() > 1
    }

    /// Every node that it might rightly do without. That includes either end of a bad link, even if
    /// one end has had another fault: a system cannot know that the two go together.
    pub fn suspects(&self) -> NodeSet {
        let can_spare =
            |ends: &NodeSet| self.culprits.iter().any(|&it| ends.without(it).len() == 0);
        let sets = least(&self.culprits).chain(least(&self.link_culprits).filter(can_spare));
        sets.chain([self.cut_off]).flat_map(|nodes| nodes.iter()).collect()
    }

    fn add(&mut self, fault: &Struck, sides: &[NodeSet], nodes_max: u32) {
        self.during.until = self.during.until.max(fault.during.until);
        self.faults.push(fault.index);
        self.receivers = self.receivers.iter().chain(fault.far_side.iter()).collect();
        widen(&mut self.culprits, sides, nodes_max);
        if sides.len() > 1 {
            widen(&mut self.link_culprits, sides, nodes_max);
        }
    }
}

impl Struck {
    /// Its nodes, and its far side. A node has no link to itself, so a lone one is not at both ends.
    fn ends(&self) -> [NodeSet; 2] {
        let end = |own: NodeSet, other: NodeSet| {
            if other.len() == 1 && own != other { own.without(other) } else { own }
        };
        [end(self.nodes, self.far_side), end(self.far_side, self.nodes)]
    }

    /// The time in which it may have held something up, if it did.
    fn disturbs(&self, action: &Action) -> Option<Window> {
        let Window { from, until } = self.during;
        let until = until.max(self.effects.map_or(until, |(_, last)| last));
        Some(match action {
            Action::Buggify { .. } => self.effects.map(|(from, until)| Window { from, until })?,
            Action::Reorder { by, .. } => Window { from, until: until + *by },
            Action::Duplicate(_) => Window { from, until: until + until.saturating_sub(from) },
            _ => Window { from, until },
        })
    }
}

pub(super) fn phases(plan: &Plan, struck: &[Struck], service: &Service) -> Vec<Phase> {
    let (nodes_max, recovery) = (service.limits.faulty_nodes.into(), service.limits.rejoins_in);
    let mut failures = Vec::new();
    let mut others: Vec<_> = service.excused.iter().map(|&during| (during, None)).collect();
    for fault in struck {
        let action = &plan.faults[fault.index].action;
        let Some(during) = fault.disturbs(action) else { continue };
        let is_few = |side: &NodeSet| (1..=nodes_max).contains(&side.len());
        let mut sides = fault.ends().to_vec();
        let mut cut_off = NodeSet::default();
        if let Action::Partition { clients: true, .. } = action {
            // Doing without the far side would not give the target its clients back, but no system can know.
            cut_off = sides.pop().filter(is_few).unwrap_or_default();
            sides[0] = fault.nodes;
        }
        sides.retain(is_few);
        match ((service.tolerance)(action), sides.is_empty()) {
            (Tolerance::Harmless, _) => {}
            (Tolerance::Failure | Tolerance::Shortage, false) => {
                failures.push((Struck { during, ..*fault }, sides, cut_off))
            }
            (Tolerance::Shortage, true) => {
                // One that follows another of its kind at once only makes that longer.
                let lacks = Some(action.kind());
                match others.iter_mut().find(|it| it.1 == lacks && it.0.until >= during.from) {
                    Some((earlier, _)) => earlier.until = earlier.until.max(during.until),
                    None => others.push((during, lacks)),
                }
            }
            (Tolerance::Failure | Tolerance::Excuse, _) => others.push((during, None)),
        }
    }
    failures.sort_by_key(|(fault, ..)| fault.during.from);

    // A fault that comes back within a moment has left the system no time to take its node back.
    let goes_on = |nth: usize| {
        let Some([(last, ..), (next, ..)]) = failures.get(nth.max(1) - 1..=nth) else {
            return false;
        };
        let what = |it: &Struck| (it.nodes, it.far_side, &plan.faults[it.index].action);
        what(last) == what(next) && next.during.from < last.during.until + service.limits.slow_by
    };

    let (mut phases, mut latest, mut from) = (Vec::new(), None::<Episode>, Span::ZERO);
    for (nth, (fault, sides, cut_off)) in failures.iter().enumerate() {
        latest.take_if(|episode| episode.during.until + recovery <= fault.during.from);
        let episode = latest.get_or_insert_with(|| Episode {
            during: fault.during,
            faults: Vec::new(),
            receivers: NodeSet::default(),
            cut_off: NodeSet::default(),
            culprits: vec![NodeSet::default()],
            link_culprits: vec![NodeSet::default()],
        });
        episode.add(fault, sides, nodes_max);
        episode.cut_off = episode.cut_off.iter().chain(cut_off.iter()).collect();
        if !goes_on(nth) {
            from = fault.during.from;
        }
        if goes_on(nth + 1) {
            continue;
        }

        let began = episode.during.from;
        let next = failures.get(nth + 1).map_or(plan.calm_at, |(it, ..)| it.during.from);
        let (mut until, mut shortage) = (next.min(plan.calm_at), None);
        for &(other, lacks) in others.iter().filter(|(it, _)| it.until + recovery > began) {
            let is_background = lacks.is_some() && other.from < began;
            until = until.min(if is_background { other.until } else { other.from });
            shortage = shortage.or(lacks.filter(|_| is_background));
        }
        let was_well = !service.degraded.iter().any(|it| it.from < began && began < it.until);
        if was_well && from < until && !episode.culprits.is_empty() {
            let (during, episode) = (Window { from, until }, episode.clone());
            phases.push(Phase { during, shortage, episode });
        }
    }
    phases
}
