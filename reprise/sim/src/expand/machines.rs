//! Draws the faults that set a machine apart from its node, and the faults that must go with them.

use super::{Expansion, rounded};
use crate::Rng;
use crate::profile::FaultRule;
use reprise_plan::{Action, Fault, FaultKind, NodeId, Span, Target};

impl Expansion<'_> {
    /// New values for some of the settings in which nodes may differ.
    pub(super) fn reconfigure(&self, rng: &mut Rng) -> Action {
        let varied = self.rules.settings.iter().filter(|(_, rule)| rule.percent != Some(0));
        let mut rules: Vec<_> =
            varied.filter(|(name, _)| self.catalog.node_settings.contains(name)).collect();
        rng.shuffle(&mut rules);
        rules.truncate(1 + rng.below(rules.len() as u64) as usize);
        let values = rules.into_iter().map(|(name, rule)| {
            (
                name.clone(),
                if rng.percent(25) { rule.range.low } else { rule.range.often_high(33, rng) },
            )
        });
        Action::Reconfigure(values.collect())
    }

    pub(super) fn step(&self, rng: &mut Rng) -> Action {
        let weight = |name| self.rules.aim.steps.get(name).map_or(1, |&weight| weight as usize);
        let steps = self.catalog.runbook.iter();
        let steps =
            Vec::from_iter(steps.flat_map(|(name, _)| std::iter::repeat_n(name, weight(name))));
        Action::Operator(rng.pick(&steps).expect("the profile was checked").to_string())
    }

    /// Often about half of the peers stay with the old machine, so that each side may have a quorum.
    pub(super) fn spare(&self, rule: &FaultRule, rng: &mut Rng) -> Action {
        let mut peers: Vec<NodeId> = (0..self.catalog.nodes).map(NodeId).collect();
        rng.shuffle(&mut peers);
        let count = if rng.percent(70) {
            peers.len() / 2
        } else {
            rng.below(peers.len() as u64 + 1) as usize
        };
        peers.truncate(count);
        peers.sort();
        Action::Spare {
            hangs_for: rounded(self.length(rule.by, rng)),
            stale_peers: (count > 0 && rng.percent(70)).then_some(Target::Nodes(peers)),
            stale_clients: rng.percent(70),
            stale_on_waking: rng.percent(50),
        }
    }

    /// The faults that make the most of this one, given the plan's others: a disk must have been
    /// saved to be loaded, and a backup made to be restored.
    pub(super) fn companions(&self, fault: &Fault, others: &[Fault]) -> Vec<Fault> {
        let rng = &mut self.rng("companion", &fault.salt.to_string());
        let is_done = |action: &_| others.iter().any(|it| it.action == *action && it.at < fault.at);
        let mut companions = match &fault.action {
            Action::LoadDisk(image) => {
                let ages = self.rules.faults[&FaultKind::LoadDisk].by;
                let at = fault.at - rounded(ages.log_uniform(rng)).min(fault.at * 2 / 3);
                vec![Fault::timed(at, Span::ZERO, Target::All, Action::SaveDisk(image.clone()))]
            }
            Action::Spare { .. } if fault.on.is_none() => return self.around_spare(fault, rng),
            Action::Operator(step) => {
                let step = self.catalog.runbook.iter().find(|(name, _)| name == step);
                let Some((_, Some(needed))) = step else { return Vec::new() };
                let at = rounded(fault.at * rng.between(30, 95) / 100);
                let lasts = self.rules.faults[&FaultKind::Operator].lasts.high;
                vec![Fault::timed(at, lasts, self.one_node(rng), Action::Operator(needed.clone()))]
            }
            _ => Vec::new(),
        };
        companions.retain(|it| !is_done(&it.action));
        companions
    }

    /// Two machines of one node do most harm on two sides of a partition. And connections break when
    /// an address moves; a peer that kept its own would never meet the other machine.
    fn around_spare(&self, fault: &Fault, rng: &mut Rng) -> Vec<Fault> {
        let Action::Spare { stale_peers, hangs_for, stale_on_waking, .. } = &fault.action else {
            unreachable!("it is a spare")
        };
        let split_at = fault.at + if *stale_on_waking { *hangs_for } else { Span::micros(1) };
        let mut faults = Vec::new();
        if let Some(peers) = stale_peers
            && self.rules.allows(FaultKind::Partition)
            && rng.percent(60)
        {
            let side = Target::AnyOf(vec![peers.clone(), Target::Replaced]);
            let cut = Action::Partition { from: None, one_way: false, clients: false };
            let lasts = self.rules.faults[&FaultKind::Partition].lasts.clamp(fault.lasts);
            faults.push(Fault::timed(split_at, lasts, side, cut));
        }
        if self.rules.allows(FaultKind::BreakConnections) && rng.percent(75) {
            let moves = [fault.at.saturating_sub(Span::micros(1)), split_at];
            faults.extend(moves.into_iter().take(1 + usize::from(*stale_on_waking)).map(|at| {
                Fault::timed(at, Span::ZERO, fault.target.clone(), Action::BreakConnections)
            }));
        }
        faults
    }
}
