//! Draws the times and the targets of a seed's faults.
//!
//! Deep bugs need several things to go wrong together, which faults spread evenly over ten minutes
//! almost never do. So most faults come in *episodes*: each fault follows the start or the end of
//! an earlier one, often on the same node, or waits for a probe that the earlier one may cause.

use super::{Expansion, rounded};
use crate::Rng;
use crate::profile::Range;
use reprise_plan::{Action, Fault, FaultKind, NodeId, Span, Target, Trigger};

/// The chances that a fault in an episode is of the last one's kind, strikes an earlier one's
/// victim, and follows its end instead of its start.
const SAME_KIND_PERCENT: u32 = 20;
const SAME_VICTIM_PERCENT: u32 = 45;
const AFTER_END_PERCENT: u32 = 35;
/// The chance that a triggered fault strikes the node that hit the probe.
const PROBER_PERCENT: u32 = 70;

/// What later faults of an episode need to know of an earlier one.
struct EarlierFault {
    at: Span,
    lasts: Span,
    victim: Target,
}

impl Expansion<'_> {
    pub(super) fn schedule(&self) -> Vec<Fault> {
        let (aim, mut rng) = (&self.rules.aim, self.rng("schedule", ""));
        let mut kinds = self.kinds();
        rng.shuffle(&mut kinds);

        let mut faults: Vec<Fault> = Vec::new();
        let mut episode: Vec<EarlierFault> = Vec::new();
        while !kinds.is_empty() {
            if !rng.percent(aim.episode_percent) {
                episode.clear();
            }
            let last_kind = faults.last().map(|fault| fault.action.kind());
            let again = kinds.iter().position(|&kind| Some(kind) == last_kind);
            let again = again.filter(|_| !episode.is_empty() && rng.percent(SAME_KIND_PERCENT));
            let kind = kinds.remove(again.unwrap_or(kinds.len() - 1));

            let earlier = if rng.percent(70) { episode.last() } else { rng.pick(&episode) };
            let on = if rng.percent(aim.probe_percent) { self.trigger(&mut rng) } else { None };
            let at = self.moment(earlier, on.is_some(), &mut rng);
            let victim = match earlier {
                Some(earlier) if rng.percent(SAME_VICTIM_PERCENT) => earlier.victim.clone(),
                _ => self.one_node(&mut rng),
            };
            let aimed_at = match on {
                Some(_) if rng.percent(PROBER_PERCENT) => Target::Prober,
                _ => victim.clone(),
            };

            let rule = &self.rules.faults[&kind];
            let lasts = rounded(self.length(rule.lasts, &mut rng));
            let (target, action) = self.action(kind, rule, aimed_at, &mut rng);
            episode.push(EarlierFault { at, lasts, victim });
            let salt = 1 + rng.below(9_999) as u32;
            let crash_point = self.call_to_fail(kind, salt);
            let fault = Fault { on, salt, crash_point, ..Fault::timed(at, lasts, target, action) };
            faults.extend(self.companions(&fault, &faults));
            faults.push(fault);
        }
        faults
    }

    /// One entry for each fault that this seed will have.
    fn kinds(&self) -> Vec<FaultKind> {
        let used = self.rules.faults.iter().filter(|(kind, rule)| self.uses(**kind, rule.percent));
        used.flat_map(|(&kind, rule)| {
            let mut rng = self.rng("count", kind.name());
            let every = rule.every.log_uniform(&mut rng).as_micros();
            let count = (self.rules.duration.as_micros() + rng.below(every)) / every;
            std::iter::repeat_n(kind, count as usize)
        })
        .collect()
    }

    fn moment(&self, earlier: Option<&EarlierFault>, triggered: bool, rng: &mut Rng) -> Span {
        let last = self.rules.duration.as_micros() - 1;
        let follow = |earlier: &EarlierFault| {
            let wait = if rng.percent(AFTER_END_PERCENT) { earlier.lasts } else { Span::ZERO };
            // A trigger must be in place before the system reacts to the earlier fault.
            let gap =
                if triggered { Span::ZERO } else { self.length(self.rules.aim.episode_gap, rng) };
            earlier.at + wait + rounded(gap)
        };
        match earlier.map(follow) {
            Some(at) if at.as_micros() <= last => at,
            // The cluster's first boot happens only once, so some faults aim at it.
            _ if rng.percent(3) => {
                rounded(Span::micros(rng.log_uniform(last / 10_000, last / 100)))
            }
            _ => rounded(Span::micros(rng.between(last / 100, last))),
        }
    }

    /// Log-uniform draws alone would mostly be too short to outlast any timeout, so some come from
    /// the top thirtyfold of the range.
    pub(super) fn length(&self, range: Range<Span>, rng: &mut Rng) -> Span {
        let low = if rng.percent(50) { range.low } else { range.low.max(range.high / 30) };
        Range { low, ..range }.log_uniform(rng)
    }

    pub(super) fn trigger(&self, rng: &mut Rng) -> Option<Trigger> {
        let probe = rng.pick(&self.catalog.probes)?.name.clone();
        let after_calls = if rng.percent(25) { 0 } else { rng.log_uniform(1, 40) as u32 };
        let delay = if rng.percent(75) { 0 } else { rng.log_uniform(100, 500_000) };
        Some(Trigger {
            probe,
            after_calls,
            delay: rounded(Span::micros(delay)),
            ..Trigger::default()
        })
    }

    /// A node, by role or by number.
    pub(super) fn one_node(&self, rng: &mut Rng) -> Target {
        let chosen = &self.rules.aim.roles;
        match rng.pick(if chosen.is_empty() { &self.catalog.roles } else { chosen }) {
            Some(role) if rng.percent(self.rules.aim.role_percent) => Target::Role(role.clone()),
            _ => Target::Nodes(vec![NodeId(rng.below(self.catalog.nodes.into()) as u8)]),
        }
    }
}

/// The share of seeds with upgrades in which the first of them rolls through the cluster.
const ROLLING_PERCENT: u32 = 60;

impl Expansion<'_> {
    /// Usually turns the first upgrade into a rolling upgrade of every node. Upgrades of random
    /// nodes rarely reach all of them, which is when many systems start to use a new format.
    pub(super) fn roll_first_upgrade(&self, faults: &mut Vec<Fault>) {
        let mut rng = self.rng("rolling_upgrade", "");
        let first = faults.iter().position(|fault| fault.action == Action::Upgrade);
        let Some(first) = first.filter(|_| rng.percent(ROLLING_PERCENT)) else { return };
        let first = faults.remove(first);
        let mut nodes: Vec<NodeId> = (0..self.catalog.nodes).map(NodeId).collect();
        rng.shuffle(&mut nodes);
        let start = first.at.min(self.rules.duration / 2);
        let longest_gap = (self.rules.duration - start).as_micros() / nodes.len() as u64;
        let gap = rounded(Span::micros(rng.between(longest_gap / 4, longest_gap)));
        faults.extend((0..).zip(nodes).map(|(turn, node)| Fault {
            at: start + gap * turn,
            on: None,
            lasts: first.lasts.min(gap / 2),
            target: Target::Nodes(vec![node]),
            ..first.clone()
        }));
    }
}
