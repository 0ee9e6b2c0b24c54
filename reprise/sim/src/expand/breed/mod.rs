//! Short plans that are dense with faults, for a guided search.
//!
//! `patterns` and `schism` have the figures that they are made of, `mutation` makes a plan's
//! children, and `draws` has the small choices. All times are shares of a *beat*, the profile's
//! longest gap within an episode, which stands for the time that the system takes to react to a fault.

mod draws;
mod mutation;
mod patterns;
mod schism;

use super::Expansion;
use crate::profile::{Range, Rules};
use crate::{Condition, Dice};
use reprise_plan::{Action, Catalog, Fault, NodeId, Plan, Seed, Span, Target, Workload};

/// The most nodes that a system may have.
const NODES_MAX: usize = 16;
/// The share of patterns that are schisms. They are long, and on a branch would crowd out the rest.
const SCHISMS_IN_FRESH_PERCENT: u32 = 15;
const SCHISMS_IN_BRANCH_PERCENT: u32 = 5;

/// A point in a run, around which faults are placed.
#[derive(Clone, Copy)]
pub(crate) struct Moment {
    pub at: Span,
    /// Where something happened.
    pub node: NodeId,
    /// The probe that it hit, if that is what happened.
    pub probe: Option<usize>,
    /// Whether it was about to run a job, or to finish a sync.
    pub on_disk: bool,
    pub conditions: [Condition; NODES_MAX],
}

impl Moment {
    /// A moment at which nothing in particular is known to happen.
    pub fn plain(at: Span, node: NodeId) -> Moment {
        let conditions = Default::default();
        Moment { at, node, probe: None, on_disk: false, conditions }
    }
}

/// How an expedition makes its plans. Each style finds some bugs several times sooner than the other.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Style {
    /// Many faults of all kinds, loosely around the moment.
    Broad,
    /// Also blows at the very moment and the smallest sizes, with more of the parent kept.
    Pointed,
}

/// Makes one plan.
pub(crate) struct Breeder<'a> {
    swarm: Expansion<'a>,
    dice: Dice,
    style: Style,
    /// The kinds of fault that it may use.
    kinds: Vec<&'a str>,
    plan: Plan,
}

/// The time that the system is taken to need to react to a fault.
pub(crate) fn beat(rules: &Rules) -> Span {
    rules.aim.episode_gap.high.clamp(Span::millis(10), Span::secs(3_600))
}

impl<'a> Breeder<'a> {
    /// Starts from `parent`, or from new settings and a new workload.
    pub fn new(
        rules: &'a Rules,
        catalog: &'a Catalog,
        seed: Seed,
        style: Style,
        parent: Option<&Plan>,
    ) -> Self {
        let swarm = Expansion { rules, catalog, seed };
        let allowed = |kind: &str, percent| match &rules.only_faults {
            Some(kinds) => kinds.iter().any(|only| only == kind),
            None => percent > 0,
        };
        let kinds = swarm.kinds_where(allowed);
        let plan = parent.cloned().unwrap_or_else(|| swarm.empty_plan());
        let mut breeder = Breeder { dice: swarm.dice("breed", ""), swarm, style, kinds, plan };
        if parent.is_none() {
            rules.settings.keys().for_each(|name| breeder.vary_setting(name));
        }
        breeder
    }

    /// A plan that owes nothing to any other.
    pub fn fresh(mut self) -> Plan {
        // The very first start is a state that never comes back.
        let at = if self.dice.percent(4) { self.beats(0, 40) } else { self.beats(40, 120) };
        let moment = Moment::plain(at, self.any_node());
        if self.if_pointed(15) {
            self.use_smallest_sizes();
        }
        let count = self.dice.log_uniform(4, 40);
        self.add_patterns(&moment, count, SCHISMS_IN_FRESH_PERCENT);
        let sites = if self.dice.percent(35) { self.dice.log_uniform(1, 8) } else { 0 };
        for _ in 0..sites {
            if let Some(action) = self.buggify() {
                self.add(Span::ZERO, self.beat() * 100, Target::All, action);
            }
        }
        self.close(at)
    }

    /// Ends the faults a little after the last has begun, and not before `earliest`.
    fn close(mut self, earliest: Span) -> Plan {
        self.plan.faults.sort_by_key(|fault| fault.at);
        let latest = self.plan.faults.last().map_or(earliest, |fault| fault.at.max(earliest));
        self.plan.calm_at = latest + self.beats(25, 100);
        self.plan
    }

    /// True with this chance in a hundred, but only in the pointed style.
    fn if_pointed(&mut self, percent: u32) -> bool {
        self.style == Style::Pointed && self.dice.percent(percent)
    }

    fn beat(&self) -> Span {
        beat(self.swarm.rules)
    }

    /// Some paths are taken in a short run only if several sizes are tiny at once.
    fn use_smallest_sizes(&mut self) {
        let settings = self.swarm.rules.settings.iter();
        let smallest = settings.filter_map(|(name, rule)| Some((name.clone(), rule.guided?.low)));
        self.plan.settings.extend(smallest);
    }

    /// Sets a setting afresh. Limits are where bugs live, so nearly half of the draws are at one.
    fn vary_setting(&mut self, name: &str) {
        let (rule, dice) = (&self.swarm.rules.settings[name], &mut self.dice);
        let range = rule.guided.unwrap_or(rule.range);
        self.plan.settings.remove(name);
        if dice.percent(rule.percent.unwrap_or(100)) {
            let value = if dice.percent(20) { range.low } else { range.often_high(25, dice) };
            self.plan.settings.insert(name.into(), value);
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
        let (rules, mut dice) = (self.rules, self.dice("patterns", ""));
        let kinds = self.kinds_where(|kind, percent| self.uses(kind, percent));
        for _ in 0..rules.aim.patterns.uniform(&mut dice) {
            let (swarm, kinds, dice) = (*self, kinds.clone(), Dice::new(dice.roll()));
            let mut breeder =
                Breeder { swarm, dice, style: Style::Broad, kinds, plan: self.empty_plan() };
            let last = rules.duration.as_micros() - 1;
            let at = super::rounded(Span::micros(breeder.dice.between(last / 100, last)));
            let moment = Moment::plain(at, breeder.any_node());
            breeder.add_long_pattern(&moment);
            let Plan { faults, workload, .. } = breeder.plan;
            plan.faults.extend(faults.into_iter().filter(|fault| fault.at < rules.duration));
            plan.workload.bursts.extend(workload.bursts.iter().filter(|it| it.at < rules.duration));
        }
        plan.workload.bursts.sort_by_key(|burst| burst.at);
    }

    /// The kinds of fault, buggify among them, that pass a test of name and share of seeds.
    fn kinds_where(&self, test: impl Fn(&str, u32) -> bool) -> Vec<&'a str> {
        let shares = self.rules.faults.iter().map(|(kind, rule)| (kind.as_str(), rule.percent));
        let shares = shares.chain([("buggify", self.rules.buggify.percent)]);
        shares.filter(|&(kind, percent)| test(kind, percent)).map(|(kind, _)| kind).collect()
    }

    fn empty_plan(&self) -> Plan {
        Plan {
            note: String::new(),
            luck: self.seed,
            luck_changes: Vec::new(),
            starts_at: Span::ZERO,
            calm_at: Span::ZERO,
            calm_for: self.rules.calm,
            settings: Default::default(),
            fixed_settings: self.rules.fixed_settings(),
            recorded: None,
            report: self.rules.report.clone(),
            workload: self.light_workload(),
            faults: Vec::new(),
        }
    }

    /// Background load alone. So few operations meet only if they have few keys.
    fn light_workload(&self) -> Workload {
        let workload = self.workload(&[]);
        let fewer = Range { high: workload.keys, ..self.rules.workload.keys };
        let keys = fewer.log_uniform(&mut self.dice("workload", "fewer_keys"));
        Workload { keys, bursts: Vec::new(), ..workload }
    }
}

/// Buggify windows colour a run, and are not events in it.
fn is_event(fault: &Fault) -> bool {
    !matches!(fault.action, Action::Buggify { .. })
}
