//! Makes the short plans of a guided search, which are dense with faults.
//!
//! `patterns` and `quorum_shift` add groups of related faults, `mutation` changes an existing plan,
//! `steps` goes on from one, and `draws` has the small choices. All times are multiples of the system's *reaction time*: how
//! long it takes to react to a fault, as given by the high end of the profile's `aim.episode_gap`.

mod backdrops;
mod choices;
mod draws;
mod moves;
mod mutation;
mod patterns;
mod quorum_shift;
mod reflexes;
mod shapes;
mod steps;

pub(crate) use steps::Stepper;

use super::Expansion;
use crate::profile::{Range, Rules};
use crate::validate::MIN_DIRECTED_INTERVAL;
use crate::{Condition, Rng};
use reprise_plan::{
    Action, Catalog, Fault, FaultKind, NodeId, Plan, ReadAfterWrite, Seed, Span, Workload,
};

/// The most nodes that a system may have.
const NODES_MAX: usize = reprise_host::MACHINES_MAX as usize;
/// The share of patterns that are quorum shifts. They are long, and in a mutation would crowd out
/// the rest.
const QUORUM_SHIFTS_IN_FRESH_PERCENT: u32 = 15;
const QUORUM_SHIFTS_IN_BRANCH_PERCENT: u32 = 5;
const FRESH_FAULTS_MAX: u32 = 40;
/// The last fault holds for at least this share of the reaction time before the calm ends it.
const LAST_FAULT_MIN_PERCENT: u32 = 40;
/// Among the plans that read their writes back, the shares that have each optional part.
const REPEATED_WRITES_PERCENT: u32 = 50;
const READ_ALL_PERCENT: u32 = 90;
pub(crate) const READ_BACK_KEYS_MAX: u32 = 64;

/// A point in a run, around which faults are placed.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub at: Span,
    /// Where something happened.
    pub node: NodeId,
    /// The probe that it hit, if that is what happened.
    pub probe: Option<usize>,
    pub conditions: [Condition; NODES_MAX],
    /// The latest node to answer a read without asking another, as the holder of a lease does.
    pub local_reader: Option<NodeId>,
    /// The kind of the latest message. In a settled system that is most often its heartbeat.
    pub latest_message: Option<&'static str>,
}

impl Moment {
    /// A moment at which nothing in particular is known to happen.
    pub fn plain(at: Span, node: NodeId) -> Moment {
        let conditions = Default::default();
        Moment { at, node, probe: None, conditions, local_reader: None, latest_message: None }
    }
}

/// Makes one plan.
pub(crate) struct Mutator<'a> {
    swarm: Expansion<'a>,
    /// The kinds of fault that it may use.
    kinds: Vec<FaultKind>,
    pub rng: Rng,
    pub plan: Plan,
}

/// How long the system needs to react to a fault: the high end of the profile's `aim.episode_gap`.
pub(crate) fn reaction_time(rules: &Rules) -> Span {
    rules.aim.episode_gap.high.clamp(Span::millis(10), Span::secs(3_600))
}

impl<'a> Mutator<'a> {
    /// Starts from `parent`, or from new settings, a new workload and no faults.
    pub fn new(rules: &'a Rules, catalog: &'a Catalog, seed: Seed, parent: Option<&Plan>) -> Self {
        let swarm = Expansion { rules, catalog, seed };
        let kinds = swarm.kinds_where(|kind, _| rules.allows(kind));
        let plan = parent.cloned().unwrap_or_else(|| swarm.empty_plan());
        let mut mutator = Mutator { rng: swarm.rng("mutate", ""), swarm, kinds, plan };
        if parent.is_none() {
            rules.settings.keys().for_each(|name| mutator.vary_setting(name));
            mutator.read_after_write_from(Span::ZERO);
        }
        mutator
    }

    pub fn rules(&self) -> &'a Rules {
        self.swarm.rules
    }

    /// Fills a new plan with patterns of faults.
    pub fn fresh(mut self) -> Plan {
        // The cluster's first boot happens only once, so some plans aim at it.
        let at = if self.rng.percent(4) { self.reaction_times(0, 40) } else { self.warm_up() };
        let moment = Moment::plain(at, self.any_node());
        let count = self.rng.log_uniform(4, FRESH_FAULTS_MAX.into());
        self.add_patterns(&moment, count, QUORUM_SHIFTS_IN_FRESH_PERCENT);
        self.add_backdrop();
        self.close(moment.at)
    }

    /// When a new plan's first fault comes.
    pub fn warm_up(&mut self) -> Span {
        self.reaction_times(40, 120)
    }

    /// Sets the start of the calm to a little after the last fault has begun, and not before
    /// `earliest`.
    pub fn close(mut self, earliest: Span) -> Plan {
        self.steer(earliest);
        self.plan.faults.sort_by_key(|fault| fault.at);
        let latest = self.plan.faults.last().map_or(earliest, |fault| fault.at.max(earliest));
        self.plan.calm_at = latest + self.reaction_times(LAST_FAULT_MIN_PERCENT.into(), 110);
        self.plan
    }

    pub fn reaction_time(&self) -> Span {
        reaction_time(self.swarm.rules)
    }

    /// Sets a setting afresh. Many bugs need a setting at a limit, so nearly half of the draws are.
    pub fn vary_setting(&mut self, name: &str) {
        let (rule, rng) = (&self.swarm.rules.settings[name], &mut self.rng);
        let range = rule.guided.unwrap_or(rule.range);
        self.plan.settings.remove(name);
        self.plan.settings.extend(rule.otherwise.map(|value| (name.into(), value)));
        if rng.percent(rule.percent.unwrap_or(100)) {
            let value = if rng.percent(20) { range.low } else { range.often_high(25, rng) };
            self.plan.settings.insert(name.into(), value);
        }
    }

    /// Puts most delays back to their defaults, where the profile allows that, since systems promise
    /// most under those. Of the other settings, this share is kept. Nothing is read back.
    pub fn make_well(&mut self, kept_percent: u32) {
        let Plan { settings, fixed_settings, workload, .. } = &mut self.plan;
        settings.retain(|name, _| {
            let percent = if crate::settings::is_delay(name) { 15 } else { kept_percent };
            fixed_settings.contains(name) || self.rng.percent(percent)
        });
        workload.read_after_write = None;
    }

    /// Has the plan read its writes back through every node from `from` on, unless it already does.
    /// The run before that is unchanged.
    ///
    /// The search prefers cheap plans, so it would otherwise come to mutate only plans without this
    /// load, and reach broken states that no client looks at.
    pub fn read_after_write_from(&mut self, from: Span) {
        if self.plan.workload.read_after_write.is_some_and(|load| load.from <= from) {
            return;
        }
        let is_on = self.rng.percent(self.swarm.rules.guided.read_after_write_percent);
        self.plan.workload.read_after_write = is_on.then(|| ReadAfterWrite {
            from,
            keys: self.rng.log_uniform(1, READ_BACK_KEYS_MAX.into()) as u32,
            write_every: self.perhaps_interval(REPEATED_WRITES_PERCENT, 4, 30),
            writes_for: self.reaction_times(25, 100),
            poll_every: self.perhaps_interval(100, 2, 10),
            read_all: self.rng.percent(READ_ALL_PERCENT),
        });
    }

    /// With this chance an interval for directed load, in hundredths of the reaction time; else
    /// zero.
    pub fn perhaps_interval(&mut self, percent: u32, low: u64, high: u64) -> Span {
        match self.rng.percent(percent) {
            true => self.reaction_times(low, high).max(MIN_DIRECTED_INTERVAL),
            false => Span::ZERO,
        }
    }
}

impl<'a> Expansion<'a> {
    /// Adds the profile's number of patterns to a seed's plan, each at a time of its own. A profile
    /// that lists its kinds of fault gets those at its own rates, and nothing else.
    pub(super) fn add_patterns(&self, plan: &mut Plan) {
        if self.rules.only_faults.is_some() {
            return;
        }
        let (rules, mut rng) = (self.rules, self.rng("patterns", ""));
        let kinds = self.kinds_where(|kind, percent| self.uses(kind, percent));
        for _ in 0..rules.aim.patterns.uniform(&mut rng) {
            let (swarm, kinds, rng) = (*self, kinds.clone(), Rng::new(rng.next_u64()));
            let mut mutator = Mutator { swarm, rng, kinds, plan: self.empty_plan() };
            let last = rules.duration.as_micros() - 1;
            let at = super::rounded(Span::micros(mutator.rng.between(last / 100, last)));
            let moment = Moment::plain(at, mutator.any_node());
            mutator.add_long_pattern(&moment);
            let Plan { faults, workload, .. } = mutator.plan;
            plan.faults.extend(faults.into_iter().filter(|fault| fault.at < rules.duration));
            plan.workload.bursts.extend(workload.bursts.iter().filter(|it| it.at < rules.duration));
        }
        plan.workload.bursts.sort_by_key(|burst| burst.at);
    }

    /// The kinds of fault, buggify among them, that pass a test of name and share of seeds.
    fn kinds_where(&self, test: impl Fn(FaultKind, u32) -> bool) -> Vec<FaultKind> {
        let shares = self.rules.faults.iter().map(|(&kind, rule)| (kind, rule.percent));
        let shares = shares.chain([(FaultKind::Buggify, self.rules.buggify.percent)]);
        shares.filter(|&(kind, percent)| test(kind, percent)).map(|(kind, _)| kind).collect()
    }

    fn empty_plan(&self) -> Plan {
        Plan {
            note: String::new(),
            expected: Default::default(),
            luck: self.seed,
            luck_changes: Vec::new(),
            script: None,
            beyond_budget: false,
            starts_at: Span::ZERO,
            calm_at: Span::ZERO,
            calm_for: self.rules.calm,
            settings: Default::default(),
            variant: self.rules.variant.clone(),
            fixed_settings: self.rules.fixed_settings(),
            forbidden_faults: self.rules.forbidden_faults(),
            recorded: None,
            report: self.rules.report.clone(),
            workload: self.light_workload(),
            faults: Vec::new(),
        }
    }

    /// Background load with no bursts. It uses few keys, or its few operations would never
    /// conflict.
    fn light_workload(&self) -> Workload {
        let workload = self.workload(&[]);
        let fewer = Range { high: workload.keys, ..self.rules.workload.keys };
        let keys = fewer.log_uniform(&mut self.rng("workload", "fewer_keys"));
        Workload { keys, bursts: Vec::new(), ..workload }
    }
}

/// A buggify window or an echo is in force for a long time, and saving a disk changes nothing. So
/// none of them is an event in the run.
pub(crate) fn is_event(fault: &Fault) -> bool {
    !matches!(fault.action, Action::Buggify { .. } | Action::Echo { .. } | Action::SaveDisk(_))
}
