//! Helpers that draw the parts of a short plan: durations, targets and actions.

use super::{Moment, Mutator, is_event};
use crate::expand::rounded;
use crate::profile::{FaultRule, Range};
use reprise_plan::{
    Action, Burst, Chance, CrashPoint, Fault, FaultKind, NodeId, Span, Target, Trigger,
};

impl<'a> Mutator<'a> {
    /// A random time from `low` to `high` percent of the system's reaction time to a fault.
    pub fn reaction_times(&mut self, low: u64, high: u64) -> Span {
        let (low, high) = (self.reaction_time() * low / 100, self.reaction_time() * high / 100);
        rounded(Range { low, high }.log_uniform(&mut self.rng))
    }

    /// A uniformly random time from `low` to `high` percent of `span`.
    pub fn share_of(&mut self, span: Span, low: u64, high: u64) -> Span {
        rounded(span * self.rng.between(low, high) / 100)
    }

    pub fn salt(&mut self) -> u32 {
        1 + self.rng.below(9_999) as u32
    }

    /// Adds a timed fault, within the profile's limits for its kind.
    pub fn add(&mut self, at: Span, lasts: Span, target: Target, action: Action) {
        self.add_on(at, None, lasts, target, action);
    }

    pub fn add_on(
        &mut self,
        at: Span,
        on: Option<Trigger>,
        mut lasts: Span,
        target: Target,
        mut action: Action,
    ) {
        if let Some(rule) = self.swarm.rules.faults.get(&action.kind()) {
            lasts = rule.lasts.clamp(lasts);
            rule.conform(&mut action);
        }
        let salt = self.salt();
        let crash_point = self.swarm.call_to_fail(action.kind(), salt);
        let fault = Fault { on, salt, crash_point, ..Fault::timed(at, lasts, target, action) };
        self.plan.faults.extend(self.swarm.companions(&fault, &self.plan.faults));
        self.plan.faults.push(fault);
    }

    /// Adds a crash, a power loss or an I/O error that strikes at an exact point.
    pub fn add_at_crash_point(
        &mut self,
        (at, lasts): (Span, Span),
        target: Target,
        action: Action,
        point: CrashPoint,
    ) {
        self.add(at, lasts, target, action);
        self.plan.faults.last_mut().expect("it was just added").crash_point = Some(point);
    }

    /// Takes the timed faults that began before `at` and were still in force after `since`, and
    /// makes most of them end at `end`.
    pub fn hand_over(&mut self, since: Span, at: Span, end: Span) {
        for fault in self.plan.faults.iter_mut().filter(|it| is_event(it) && it.on.is_none()) {
            if fault.at < at && since < fault.at + fault.lasts && self.rng.percent(72) {
                let rule = &self.swarm.rules.faults[&fault.action.kind()];
                fault.lasts = rule.lasts.clamp(end - fault.at);
            }
        }
    }

    /// Perhaps adds a brief burst or a longer window of load that covers `at`, `odds` times as
    /// readily as usual.
    pub fn add_load(&mut self, at: Span, odds: u32) {
        let (bursts, load_windows) = (&self.swarm.rules.bursts, &self.swarm.rules.load_windows);
        if bursts.count.high > 0 && self.rng.percent(12 * odds) {
            let brief = Range { low: bursts.lasts.low / 50, high: bursts.lasts.high / 4 };
            let lasts = brief.log_uniform(&mut self.rng);
            let at = at.saturating_sub(self.share_of(lasts, 10, 100));
            let rate = bursts.rate.log_uniform(&mut self.rng);
            self.plan.workload.bursts.push(Burst::new(at, lasts, rate));
        }
        if load_windows.percent > 0 && self.rng.percent(15 * odds) {
            let lengths = Range { low: load_windows.lasts.low / 8, ..load_windows.lasts };
            let lasts = rounded(lengths.log_uniform(&mut self.rng));
            let at = at.saturating_sub(self.share_of(lasts, 0, 50));
            let rate = load_windows.rate.log_uniform(&mut self.rng);
            self.add_window(Burst::new(at, lasts, rate));
        }
    }

    /// Adds the part of a load window that follows those it overlaps. Together they would be more
    /// load than the profile asks the system to bear.
    pub fn add_window(&mut self, Burst { at, lasts, rate, .. }: Burst) {
        let (all, end) = (&mut self.plan.workload.bursts, at + lasts);
        let most = self.swarm.rules.load_windows.rate.high;
        let others = all.iter().filter(|it| it.rate <= most && it.at < end);
        let at = others.map(|it| it.at + it.lasts).fold(at, Span::max);
        all.extend((at < end).then(|| Burst::new(at, end - at, rate)));
    }

    /// A trigger on this probe, or on any.
    pub fn trigger(&mut self, probe: Option<usize>) -> Option<Trigger> {
        let Some(probe) = probe else { return self.swarm.trigger(&mut self.rng) };
        let probe = self.swarm.catalog.probes[probe].name.clone();
        Some(Trigger { probe, after_calls: self.calls(), ..Trigger::default() })
    }

    pub fn calls(&mut self) -> u32 {
        match self.rng.below(4) {
            0 => 0,
            1 => self.rng.between(1, 30) as u32,
            _ => self.rng.log_uniform(1, 40) as u32,
        }
    }

    pub fn nodes(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..self.swarm.catalog.nodes).map(NodeId)
    }

    pub fn any_node(&mut self) -> NodeId {
        NodeId(self.rng.below(self.swarm.catalog.nodes.into()) as u8)
    }

    /// One node or a few that have something in common: what was done to them, or a role.
    pub fn victims(&mut self, moment: &Moment, single_percent: u32) -> Vec<NodeId> {
        let (catalog, rng) = (self.swarm.catalog, &mut self.rng);
        let everyone = || (0..catalog.nodes).map(NodeId);
        let struck: Vec<_> = (self.plan.faults.iter())
            .filter_map(|it| if let Target::Nodes(nodes) = &it.target { Some(nodes) } else { None })
            .collect();
        let mut pool: Vec<NodeId> = match rng.below(5) {
            0 => vec![moment.node],
            1 => rng.pick(&struck).map_or(Vec::new(), |&nodes| nodes.clone()),
            2 => {
                let lately = &struck[struck.len().saturating_sub(rng.between(1, 4) as usize)..];
                everyone().filter(|node| lately.iter().all(|nodes| !nodes.contains(node))).collect()
            }
            3 => {
                let role = 1 << rng.below(catalog.roles.len().min(32) as u64);
                everyone()
                    .filter(|node| moment.conditions[node.index()].roles & role != 0)
                    .collect()
            }
            _ => Vec::new(),
        };
        if pool.is_empty() {
            pool = everyone().collect();
        }
        rng.shuffle(&mut pool);
        let most = pool.len().min(usize::from(catalog.nodes).div_ceil(2)) as u64;
        let count = if rng.percent(single_percent) { 1 } else { rng.between(most.min(2), most) };
        pool.truncate(count as usize);
        pool.sort();
        pool
    }

    /// The largest minority that leaves out `node`, and the other nodes.
    pub fn minority_without(&mut self, node: NodeId) -> (Vec<NodeId>, Vec<NodeId>) {
        let mut nodes: Vec<NodeId> = self.nodes().collect();
        self.rng.shuffle(&mut nodes);
        nodes.sort_by_key(|&other| other == node);
        let mut rest = nodes.split_off((nodes.len() - 1) / 2);
        rest.sort();
        (nodes, rest)
    }

    /// Victims that are most often one node.
    pub fn target(&mut self, moment: &Moment) -> Target {
        Target::Nodes(self.victims(moment, 70))
    }

    /// One of these kinds, if any may be used. A kind that is listed twice is twice as likely.
    pub fn one_of(&mut self, kinds: &[FaultKind]) -> Option<FaultKind> {
        let usable: Vec<_> = kinds.iter().filter(|kind| self.kinds.contains(kind)).collect();
        self.rng.pick(&usable).map(|&&kind| kind)
    }

    /// An action of one of these kinds, in the form that affects only its target.
    pub fn plain(&mut self, kinds: &[FaultKind]) -> Option<Action> {
        Some(match self.one_of(kinds)? {
            FaultKind::Partition => {
                Action::Partition { from: None, one_way: false, clients: false }
            }
            kind => self.of_kind(kind, Target::All).1,
        })
    }

    /// A fault of this kind that concerns `victims`.
    pub fn of_kind(&mut self, kind: FaultKind, victims: Target) -> (Target, Action) {
        self.swarm.action(kind, &self.swarm.rules.faults[&kind], victims, &mut self.rng)
    }

    /// Draws an action's chance and delay again, from the upper parts of their ranges, and has it
    /// strike messages of every kind.
    pub fn strengthen(&mut self, action: &mut Action) {
        let rule = &self.swarm.rules.faults[&action.kind()];
        if let Some(pick) = action.pick_mut() {
            pick.per_million.0 = match self.rng.percent(30) {
                true => rule.per_million.high,
                false => pick.per_million.0.max(rule.per_million.uniform(&mut self.rng)),
            };
            pick.kind = None;
        }
        if let Action::Reorder { by, .. }
        | Action::DiskSlow { by }
        | Action::ReadSlow { by }
        | Action::CpuSlow { by } = action
        {
            let upper = Range { low: rule.by.low.max(rule.by.high / 16), ..rule.by };
            *by = rounded(upper.log_uniform(&mut self.rng));
        }
    }

    /// Draws an action's delay or rate again, from the milder half of its range.
    pub fn soften(&mut self, action: &mut Action) {
        let (rule, rng) = (&self.swarm.rules.faults[&action.kind()], &mut self.rng);
        let middle = |low: u64, high: u64| low.max(1).saturating_mul(high).isqrt().clamp(low, high);
        if let Some((rate, range)) = action.rate_mut().zip(rule.bytes_per_second) {
            *rate = Range { low: middle(range.low, range.high), ..range }.log_uniform(rng);
        } else if let Action::Reorder { by, .. }
        | Action::DiskSlow { by }
        | Action::ReadSlow { by }
        | Action::CpuSlow { by } = action
        {
            let high = Span::micros(middle(rule.by.low.as_micros(), rule.by.high.as_micros()));
            *by = rounded(Range { low: rule.by.low.max(high / 8), high }.log_uniform(rng));
        }
    }

    /// Usually makes a rollback go back to the time of an earlier fault, so that the node forgets
    /// what followed it.
    pub fn aim_rollback(&mut self, action: &mut Action, at: Span) {
        let earlier = |fault: &&Fault| Span::ZERO < fault.at && fault.at < at;
        let earlier: Vec<_> = self.plan.faults.iter().filter(earlier).collect();
        if let Action::Rollback { by } = action
            && let Some(fault) = self.rng.pick(&earlier).filter(|_| self.rng.percent(70))
        {
            *by = at - fault.at;
        }
    }

    /// Any fault that concerns `victims`, and how long it lasts.
    pub fn any_fault(&mut self, victims: Target) -> Option<(Span, Target, Action)> {
        if self.rng.percent(10)
            && let Some(action) = self.buggify()
        {
            let target = if self.rng.percent(50) { Target::All } else { victims };
            return Some((self.lasts(FaultKind::Buggify), target, action));
        }
        let rules = &self.swarm.rules.faults;
        let weigh = |&kind: &FaultKind| Some((kind, self.weight(kind, rules.get(&kind)?)));
        // An `access_stall` makes its nodes several times dearer to run, so it is left to its specialist.
        let cheap = self.kinds.iter().filter(|&&kind| kind != FaultKind::AccessStall);
        let weights: Vec<_> = cheap.filter_map(weigh).collect();
        let mut ticket = self.rng.below(weights.iter().map(|(_, weight)| weight).sum());
        let (kind, _) = weights.into_iter().find(|&(_, weight)| {
            let rest = ticket.checked_sub(weight);
            ticket = rest.unwrap_or(0);
            rest.is_none()
        })?;
        let (target, action) = self.of_kind(kind, victims);
        Some((self.lasts(kind), target, action))
    }

    /// How likely a kind is. The square root gives rare kinds more weight than a seed does, and a
    /// random factor makes each plan favour some kinds.
    fn weight(&self, kind: FaultKind, rule: &FaultRule) -> u64 {
        let seeds = u64::from(rule.percent.max(1));
        let usual = seeds * 100_000_000_000 / rule.every.high.as_micros().max(1);
        let mut rng = self.swarm.rng("favour", kind.name());
        if rng.percent(30) { 1 } else { (usual.isqrt() + 1) * (100 << rng.below(4)) }
    }

    pub fn lasts(&mut self, kind: FaultKind) -> Span {
        let Some(rule) = self.swarm.rules.faults.get(&kind) else {
            return self.reaction_times(10, 400);
        };
        let range = Range { high: rule.lasts.clamp(self.reaction_time() * 4), ..rule.lasts };
        rounded(self.swarm.length(range, &mut self.rng))
    }

    pub fn buggify(&mut self) -> Option<Action> {
        let (rules, sites) = (&self.swarm.rules.buggify, &self.swarm.catalog.buggify_sites);
        let site =
            self.rng.pick(sites).filter(|_| self.kinds.contains(&FaultKind::Buggify))?.name.clone();
        let chance = rules.chances(&site).often_high(60, &mut self.rng);
        (chance > 0).then_some(Action::Buggify { site, per_million: Chance(chance) })
    }
}
