//! The check of `availability`: a system's stated limits, held against what its clients got.
//!
//! A limit alone would give false alarms, since a plan's delays, settings or load may be too much for
//! any system. So a run that exceeds one is compared with its *twins*: runs of the same plan that
//! differ only from the first fault on, under several lucks. It fails only if it is far worse than
//! each. Twins are made from the plan alone, so the verdict still depends on nothing else.
//!
//! `phases` finds when the limits hold, `lapses` measures, and `causes` words the symptom. See `journal/service-during-faults.md`.

mod causes;
mod lapses;
mod phases;

pub(crate) use phases::Struck;

use crate::luck::mix;
use crate::{AVAILABILITY, Operation, Service};
use causes::Cause;
use lapses::{Demand, Lapse};
use phases::Phase;
use reprise_plan::{
    Action, Fault, FaultKind, LuckChange, NodeId, Plan, Seed, Span, Target, Violation, Window,
};
use std::collections::BTreeSet;

/// The first has the run's own luck.
const TWINS: u64 = 3;
/// A run fails if its lapse is over this many times as long as each twin's.
const TIMES_WORSE: u64 = 3;

/// Runs a twin until some time, and gives its service unless it did not get that far.
pub(crate) type RunTwin<'a> = &'a mut dyn FnMut(&Plan, Span) -> Option<Service>;

#[derive(Clone, Copy)]
enum Rule {
    /// Operations of this kind do not stop for long.
    Stop(&'static str),
    /// Nor do they stay slow.
    Slowdown(&'static str),
    /// Load keeps no node from coming back.
    Rejoining,
}

/// How a twin differs from its run.
#[derive(Clone, Copy)]
enum Twin {
    NoFault,
    Dead,
    NoLoad,
}

/// One rule in one phase.
struct Case<'a> {
    plan: &'a Plan,
    service: &'a Service,
    phase: &'a Phase,
    rule: Rule,
}

/// Gives each way in which the run broke its limits to `report`, until that returns `true`.
pub(crate) fn check(
    plan: &Plan,
    struck: &[Struck],
    mut service: Service,
    run_twin: RunTwin<'_>,
    mut report: impl FnMut(Violation) -> bool,
) {
    let phases = phases::phases(plan, struck, &service);
    if phases.is_empty() {
        return;
    }
    service.operations.sort_by_key(|it| it.sent_at);
    let mut kinds = Vec::new();
    for Operation { kind, .. } in &service.operations {
        kinds.extend((!kinds.contains(kind)).then_some(*kind));
    }
    for phase in &phases {
        let rules = [Rule::Stop, Rule::Slowdown].map(|rule| kinds.iter().copied().map(rule));
        let mut rules = rules.into_iter().flatten().chain([Rule::Rejoining]);
        let case = |rule| Case { plan, service: &service, phase, rule };
        if rules.find_map(|rule| case(rule).judge(run_twin)).is_some_and(&mut report) {
            return;
        }
    }
}

impl Case<'_> {
    fn judge(&self, run_twin: RunTwin<'_>) -> Option<Violation> {
        let (limit, began) = (self.limit(), self.phase.episode.during.from);
        (self.during().until > self.during().from + limit).then_some(())?;
        let before = Window { from: began.saturating_sub(limit), until: began };
        let mut usual = self.demand(self.service, before).usual().unwrap_or_default();
        let (mut lapse, mut twins_worst) = (self.measure(self.service, usual), Span::ZERO);
        for luck in 0..TWINS {
            (lapse.length > self.allowed(twins_worst)).then_some(())?;
            let mut twin = run_twin(&self.twin_plan(luck), self.during().until)?;
            twin.operations.sort_by_key(|it| it.sent_at);
            usual = usual.max(self.demand(&twin, self.during()).usual().unwrap_or_default());
            twins_worst = twins_worst.max(self.measure(&twin, usual).length);
            lapse = self.measure(self.service, usual);
        }
        let is_far_worse = lapse.length > self.allowed(twins_worst);
        is_far_worse.then(|| self.violation(self.cause(run_twin, usual), lapse, twins_worst, usual))
    }

    /// The longest lapse that passes, given the twins' longest.
    fn allowed(&self, twins: Span) -> Span {
        match self.rule {
            Rule::Stop(_) | Rule::Slowdown(_) => self.limit().max(twins * TIMES_WORSE),
            // The twins show how much there is to copy, which no stated time can cover.
            Rule::Rejoining => self.limit() + twins * TIMES_WORSE,
        }
    }

    fn limit(&self) -> Span {
        let (limits, faulty) = (self.service.limits, self.phase.episode.faulty().len().into());
        match self.rule {
            Rule::Stop(_) => limits.stops_for * faulty,
            Rule::Slowdown(_) => limits.slow_for * faulty,
            Rule::Rejoining => limits.rejoins_in * faulty,
        }
    }

    fn during(&self) -> Window {
        let (Window { from, until }, ended) = (self.phase.during, self.phase.episode.during.until);
        match self.rule {
            Rule::Stop(_) => {
                Window { from, until: until.min(ended + self.service.limits.rejoins_in) }
            }
            // A system may slow its clients down for a node that is catching up.
            Rule::Slowdown(_) => Window { from, until: until.min(ended) },
            Rule::Rejoining => Window { from: ended, until },
        }
    }

    fn demand(&self, service: &Service, during: Window) -> Demand {
        let kind = if let Rule::Stop(kind) | Rule::Slowdown(kind) = self.rule { kind } else { "" };
        Demand::new(service, self.phase, kind, during)
    }

    fn measure(&self, service: &Service, usual: Span) -> Lapse {
        let demand = self.demand(service, self.during());
        match self.rule {
            Rule::Stop(_) => demand.stop(self.limit()),
            Rule::Slowdown(_) => demand.slowdown(self.limit(), usual, service.limits.slow_by),
            Rule::Rejoining => lapses::absence(service, self.phase),
        }
    }

    fn twin(&self) -> Twin {
        match self.rule {
            // A dead twin would excuse a system that is slow to get over a plain crash.
            Rule::Stop(_) if self.phase.shortage.is_none() => Twin::NoFault,
            Rule::Stop(_) | Rule::Slowdown(_) => Twin::Dead,
            Rule::Rejoining => Twin::NoLoad,
        }
    }

    fn twin_plan(&self, luck: u64) -> Plan {
        let (mut twin, episode) = (self.plan.clone(), &self.phase.episode);
        let Window { from, until } = episode.during;
        let others = (0..).zip(&self.plan.faults).filter(|(it, _)| !episode.faults.contains(it));
        let others = others.map(|(_, fault)| fault.clone());
        let mut differs_from = from;
        match self.twin() {
            Twin::NoFault => twin.faults = others.collect(),
            Twin::Dead => {
                let faulty = Target::Nodes(episode.faulty().iter().collect());
                let death = Fault::timed(from, until - from, faulty, Action::Crash);
                twin.faults = others.chain([death]).collect();
                // A load that keeps to one node must not die with it, or the twin would have less to do.
                let is_dead = |node: &NodeId| episode.faulty().contains(*node);
                let survivor = (0..).map(NodeId).find(|node| !is_dead(node));
                let shapes =
                    twin.workload.bursts.iter_mut().filter_map(|burst| burst.shape.as_mut());
                for shape in shapes.filter(|shape| shape.node.as_ref().is_some_and(is_dead)) {
                    shape.node = survivor;
                }
            }
            Twin::NoLoad => {
                let whole = vec![Window { from: Span::ZERO, until }];
                for window in twin.workload.only_during.get_or_insert(whole) {
                    (window.from, window.until) = (window.from.min(until), window.until.min(until));
                }
                differs_from = until;
            }
        }
        if luck > 0 {
            twin.luck_changes.retain(|change| change.at < differs_from);
            let luck = Seed(mix(twin.luck.0, luck));
            twin.luck_changes.push(LuckChange { at: differs_from, luck });
        }
        twin
    }

    /// The subtlest of the faults that the lapse needs, which is the likeliest to have gone unnoticed. A
    /// symptom that named them all would split one bug into a finding for each fault that came with it.
    fn cause(&self, run_twin: RunTwin<'_>, usual: Span) -> String {
        let faults = &self.phase.episode.faults;
        let cause_of =
            |fault: usize| Cause::of(&self.plan.faults[fault].action, &self.phase.episode);
        let causes = BTreeSet::from_iter(faults.iter().map(|&it| cause_of(it)));
        let mut is_needed = |cause: &&Cause| {
            let mut plan = self.plan.clone();
            let is_left_out = |it: &usize| faults.contains(it) && cause_of(*it) <= **cause;
            let kept = (0..).zip(&self.plan.faults).filter(|(it, _)| !is_left_out(it));
            plan.faults = kept.map(|(_, fault)| fault.clone()).collect();
            causes.last() == Some(cause)
                || run_twin(&plan, self.during().until).is_none_or(|mut twin| {
                    twin.operations.sort_by_key(|it| it.sent_at);
                    self.measure(&twin, usual).length <= self.limit()
                })
        };
        let cause = *causes.iter().find(|it| is_needed(it)).expect("an episode has faults");
        // Where every link is narrow, most faults look alike to the system. No other shortage hides a cause.
        let hides = |&shortage: &FaultKind| {
            cause == Cause::Failure
                || (shortage == FaultKind::Throttle && cause > Cause::ErraticNode)
        };
        match self.phase.shortage.filter(hides) {
            Some(shortage) => format!("a failure, with {shortage} everywhere"),
            None => cause.words().into(),
        }
    }

    fn violation(&self, cause: String, lapse: Lapse, twins_worst: Span, usual: Span) -> Violation {
        let episode = &self.phase.episode;
        let (Lapse { from, until, length }, limit) = (lapse, self.limit());
        // The kind of operation is no part of the symptom, since one bug mostly harms them all.
        let (symptom, what) = match self.rule {
            // A system that acts late has another bug than one that does not act.
            Rule::Stop(kind) | Rule::Slowdown(kind) if length < limit * 4 / 3 => {
                ("service is back late after", format!("{kind} stopped or were slow for {length}"))
            }
            Rule::Stop(kind) => {
                ("service stops for too long after", format!("{kind} stopped for {length}"))
            }
            Rule::Slowdown(kind) => {
                ("service stays slow after", format!("{kind} were slow for {length}"))
            }
            Rule::Rejoining => {
                ("load keeps a node out after", format!("some node stayed out for {length}"))
            }
        };
        let nodes: Vec<_> = episode.faulty().iter().collect();
        let faulty = nodes.iter().map(ToString::to_string).collect::<Vec<_>>().join(" and ");
        let summary = format!(
            "faults struck only {faulty}, yet {what} between {from} and {until}; the limit is {limit}"
        );
        let twin = match self.twin() {
            Twin::NoFault => "without those faults".into(),
            Twin::Dead => format!("with {faulty} simply dead"),
            Twin::NoLoad => "with no load after those faults".into(),
        };
        let mut evidence =
            vec![format!("{twin}, that lasted at most {twins_worst} under {TWINS} lucks")];
        if let Rule::Slowdown(_) = self.rule {
            evidence.push(format!("most failed, or took far longer than the usual {usual}"));
        }

        let asked = self.demand(self.service, Window { from, until }).operations;
        let mut shown = vec![0, asked.len() / 2, asked.len().saturating_sub(1)];
        shown.dedup();
        let shown = || shown.iter().filter_map(|&nth| asked.get(nth));
        evidence.extend(shown().map(describe));
        let symptom = format!("{symptom} {cause}");
        Violation {
            evidence,
            nodes,
            events: shown().map(|it| it.event).collect(),
            at: Some(until),
            ..Violation::new(AVAILABILITY.0, &symptom, summary)
        }
    }
}

fn describe(operation: &Operation) -> String {
    let Operation { kind, node, sent_at, ended_at, has_succeeded, .. } = operation;
    let to = node.map_or(String::new(), |node| format!(" to {node}"));
    let ending = match ended_at {
        Some(at) if *has_succeeded => format!("succeeded at {at}"),
        Some(at) => format!("failed at {at}"),
        None => "was never answered".into(),
    };
    format!("one of the {kind} was sent{to} at {sent_at}, and {ending}")
}
