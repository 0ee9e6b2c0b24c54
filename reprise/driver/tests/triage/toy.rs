//! An oracle that works a run's result out from the plan, with no simulation.

use reprise_driver::runner::Run;
use reprise_driver::triage::{Oracle, Seeds, TriageError};
use reprise_plan::{
    Action, Burst, Catalog, Chance, Failure, FailureKind, Fault, FaultEffect, NodeId, Outcome,
    Pick, Plan, Seed, SiteInfo, Span, Target, TraceHash, Violation, Workload,
};
use std::sync::atomic::{AtomicUsize, Ordering};
use xxhash_rust::xxh3::xxh3_64;

const PROBES: [&str; 7] =
    ["checkpoint", "failover", "old_lease", "rejoined", "resent", "snapshot", "stalled"];
/// The time that even a correct toy needs to recover.
pub const RECOVERY: Span = Span::secs(20);
/// How long a storm lasts before it goes over the real limit.
const STORM_ROOM: Span = Span::secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// One time in three that node 0 is lost, by any means, a read is stale a second later.
    OldLease,
    /// A read is stale a second after node 0 crashes, if a node was wiped in the last ten seconds.
    BadSnapshot,
    /// A write is repeated if the acknowledgement that is sent every tenth of a second is lost
    /// while `set`s arrive. It needs `batch` to be above its default.
    LostAck,
    /// After a full disk, the toy never serves again.
    Stuck,
    /// Bit rot kills the run.
    Panic,
    /// A misdirected write breaks one of two properties, as luck has it.
    TwoFaced,
    /// As `OldLease`, by the same road, whenever a node was rolled back in the last ten seconds.
    /// Only its summary differs.
    Twin,
    /// A power loss on the leader loses a write, once a burst or 100 s of load has filled the log.
    /// Node 1 leads at first, and each clock step passes the lead on.
    Fussy,
    /// Duplicates multiply for as long as they are made.
    Storm,
    /// A read is stale if a disk stalls for longer than the timeout.
    Impatient,
    /// One failed sync in a thousand corrupts a value. Nobody notices until connections break.
    Latent,
}

type Times<T> = Vec<(Span, T)>;

pub struct Toy {
    catalog: Catalog,
    bugs: Vec<Bug>,
    pub jobs: usize,
    /// Changes every draw, as an edit to a real system does.
    pub edit: u64,
    pub timeout: Span,
    /// Under more background load than this, even a correct toy is late to recover.
    pub rate_max: u32,
    pub runs_left: AtomicUsize,
    /// How many runs were stopped at the real limit on events.
    pub storms: AtomicUsize,
}

impl Toy {
    pub fn with(bugs: &[Bug]) -> Toy {
        let site = |name: &str| SiteInfo { name: name.into(), location: String::new() };
        let catalog = Catalog {
            host_names: Vec::new(),
            assertions: Vec::new(),
            faults: None,
            package: None,
            system: "toy".into(),
            nodes: 3,
            roles: Vec::new(),
            node_settings: Vec::new(),
            runbook: Vec::new(),
            known_bugs: Vec::new(),
            message_kinds: vec!["append".into(), "ack".into()],
            operations: vec!["get".into(), "set".into()],
            properties: Vec::new(),
            settings: Vec::new(),
            probes: PROBES.map(site).into(),
            required_probes: Vec::new(),
            buggify_sites: Vec::new(),
        };
        Toy {
            catalog,
            bugs: bugs.into(),
            jobs: 1,
            edit: 0,
            rate_max: u32::MAX,
            timeout: Span::secs(4),
            runs_left: usize::MAX.into(),
            storms: 0.into(),
        }
    }

    pub fn failure(&self, plan: &Plan) -> Option<Failure> {
        self.run(plan).unwrap().failure
    }

    /// The truth, which no run reports.
    pub fn culprit(&self, plan: &Plan) -> Option<Bug> {
        let (_, failures) = self.history(plan, STORM_ROOM);
        failures.into_iter().min_by_key(|&(at, _)| at).map(|(_, bug)| bug)
    }

    fn draw(&self, plan: &Plan, at: Span) -> u64 {
        xxh3_64(format!("{} {at} {}", reprise_plan::salted(plan.luck.0), self.edit).as_bytes())
    }

    /// The acknowledgements that a fault loses.
    fn lost(&self, plan: &Plan, fault: &Fault) -> Vec<Span> {
        let Action::Loss(pick) = &fault.action else { return Vec::new() };
        let period = Span::millis(100).as_micros();
        let phase = self.draw(plan, Span::ZERO) % period;
        let first = fault.at.as_micros().saturating_sub(phase).next_multiple_of(period) + phase;
        let sent = (first..(fault.at + fault.lasts).min(plan.calm_at).as_micros())
            .step_by(period as usize)
            .map(Span::micros);
        sent.filter(|_| pick.kind.as_ref().is_none_or(|kind| kind == "ack"))
            .filter(|&at| self.draw(plan, at) % 1_000_000 < pick.per_million.0.into())
            .collect()
    }

    /// Everything that would happen if no failure ended the run: probes, and then failures.
    fn history(&self, plan: &Plan, room: Span) -> (Times<&str>, Times<Bug>) {
        let second = Span::secs(1);
        let mut probes: Vec<_> = (1..20).map(|n| (second * 37 * n, "checkpoint")).collect();
        let mut failures = Vec::new();
        for fault in plan.faults.iter().filter(|fault| fault.at < plan.calm_at) {
            let (at, hits_first) = (fault.at, nodes(fault).contains(&NodeId(0)));
            match fault.action {
                Action::Crash | Action::Pause | Action::Partition { .. } if hits_first => {
                    probes.extend([(at + second / 2, "failover"), (at + fault.lasts, "rejoined")]);
                    let follows = |kind: &str| {
                        let recent =
                            |other: &&Fault| (other.at..other.at + second * 10).contains(&at);
                        plan.faults
                            .iter()
                            .filter(recent)
                            .any(|other| other.action.kind().name() == kind)
                    };
                    if follows("rollback") {
                        probes.push((at + second * 3 / 4, "old_lease"));
                        failures.push((at + second, Bug::Twin));
                    } else if fault.action == Action::Crash && follows("wipe") {
                        probes.push((at + second * 3 / 4, "snapshot"));
                        failures.push((at + second, Bug::BadSnapshot));
                    } else if self.draw(plan, at).is_multiple_of(3) {
                        probes.push((at + second * 3 / 4, "old_lease"));
                        failures.push((at + second, Bug::OldLease));
                    }
                }
                Action::DiskFull => {
                    probes.push((at, "stalled"));
                    failures.push((plan.calm_at + plan.calm_for, Bug::Stuck));
                }
                Action::DiskStall if self.bugs.contains(&Bug::Impatient) => {
                    let due = at + self.timeout;
                    if due < (at + fault.lasts).min(plan.calm_at) {
                        probes.push((due, "stalled"));
                        failures.push((due, Bug::Impatient));
                    }
                }
                Action::MisdirectedWrite => failures.push((at, Bug::TwoFaced)),
                Action::PowerLoss => {
                    let steps =
                        |it: &&Fault| it.at < at && it.action.kind().name() == "clock_break";
                    let leader = NodeId((1 + plan.faults.iter().filter(steps).count() as u8) % 3);
                    let is_full = at > plan.starts_at + second * 100
                        || plan
                            .workload
                            .bursts
                            .iter()
                            .any(|it| (plan.starts_at..at).contains(&it.at));
                    if is_full && nodes(fault) == [leader] {
                        failures.push((at, Bug::Fussy));
                    }
                }
                Action::Duplicate(_) => {
                    failures.extend((fault.lasts >= room).then_some((at + room, Bug::Storm)));
                }
                Action::SyncFailure if self.draw(plan, at).is_multiple_of(1_000) => {
                    let reveals = |it: &&Fault| it.action == Action::BreakConnections && it.at > at;
                    failures
                        .extend(plan.faults.iter().filter(reveals).map(|it| (it.at, Bug::Latent)));
                }
                Action::BitRot => failures.push((at, Bug::Panic)),
                _ => {}
            }
            for at in self.lost(plan, fault) {
                probes.push((at, "resent"));
                let workload = &plan.workload;
                let loaded = workload.only_during.as_ref();
                if loaded.is_none_or(|windows| windows.iter().any(|window| window.contains(at)))
                    && !workload.skip_operations.contains(&"set".into())
                    && workload.skip_clients.len() < workload.clients as usize
                    && plan.settings.contains_key("batch")
                {
                    failures.push((at, Bug::LostAck));
                }
            }
        }
        failures.retain(|(_, bug)| self.bugs.contains(bug));
        if plan.calm_for < RECOVERY || plan.workload.rate > self.rate_max {
            failures.push((plan.calm_at + plan.calm_for, Bug::Stuck));
        }
        (probes, failures)
    }
}

impl Oracle for Toy {
    fn catalog(&self) -> &Catalog {
        &self.catalog
    }

    fn jobs(&self) -> usize {
        self.jobs
    }

    fn run(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.run_within(plan, STORM_ROOM)
    }

    fn run_with_tight_limits(&self, plan: &Plan) -> Result<Run, TriageError> {
        self.run_within(plan, STORM_ROOM / 8)
    }
}

impl Toy {
    fn run_within(&self, plan: &Plan, room: Span) -> Result<Run, TriageError> {
        let spend = |left: usize| left.checked_sub(1);
        self.runs_left
            .fetch_update(Ordering::SeqCst, Ordering::SeqCst, spend)
            .map_err(|_| TriageError::Stopped)?;
        let (probes, failures) = self.history(plan, room);
        let violation_of = |(at, bug)| {
            let (property, symptom) = match bug {
                Bug::OldLease | Bug::BadSnapshot | Bug::Twin | Bug::Impatient => {
                    ("linearizability", "stale read")
                }
                Bug::LostAck => ("linearizability", "repeated write"),
                Bug::TwoFaced if self.draw(plan, at).is_multiple_of(2) => ("durability", "lost"),
                Bug::TwoFaced => ("agreement", "logs differ"),
                Bug::Stuck => ("liveness", "no writes"),
                Bug::Fussy | Bug::Latent => ("durability", "lost"),
                Bug::Storm => ("event_storm", "appends without end"),
                Bug::Panic => ("panic", "bad page"),
            };
            let summary = match bug {
                Bug::Twin => "an older disk was read",
                _ => "a value is not the latest",
            };
            Violation { at: Some(at), ..Violation::new(property, symptom, summary) }
        };
        let is_reported = |&failure: &(Span, Bug)| {
            let it = violation_of(failure);
            plan.report.selects(&it) && !plan.report.ignores(&it.property, &it.symptom)
        };
        let first = failures.into_iter().filter(is_reported).min_by_key(|&(at, _)| at);
        let end = first.map_or(plan.calm_at + plan.calm_for, |(at, _)| at);
        let violation = first.map(violation_of);
        let hits =
            |name| probes.iter().filter(move |it| it.1 == name && it.0 <= end).map(|it| it.0);
        let effect = |fault: &Fault| {
            let struck = Some(fault.at).filter(|&at| at <= end && at < plan.calm_at);
            let mut times = match fault.action {
                Action::Loss(_) => self.lost(plan, fault),
                _ => struck.into_iter().collect(),
            };
            times.retain(|&at| at <= end);
            FaultEffect {
                sites: Vec::new(),
                stack: Vec::new(),
                roles: Vec::new(),
                kind: fault.action.kind().name().into(),
                struck,
                nodes: nodes(fault),
                count: times.len() as u32,
                between: times.first().copied().zip(times.last().copied()),
            }
        };
        let (trace_hash, events) = (TraceHash(0), end.as_micros() / 1_000);
        let outcome = Outcome {
            trace_hash,
            events,
            simulated: end,
            violation: violation.clone(),
            stats: Default::default(),
            probe_hits: PROBES.map(|name| hits(name).count() as u32).into(),
            ignored: None,
            also_ignored: Vec::new(),
            checks: None,
            departures: Vec::new(),
            cut_short: false,
            turns: Vec::new(),
            probe_last_hit: PROBES.map(|name| hits(name).max()).into(),
            faults: plan.faults.iter().map(effect).collect(),
        };
        let kind = match first {
            Some((_, Bug::Panic)) => FailureKind::Crash,
            Some((_, Bug::Storm)) => FailureKind::Hang,
            _ => FailureKind::Violation,
        };
        if kind == FailureKind::Hang && room == STORM_ROOM {
            self.storms.fetch_add(1, Ordering::SeqCst);
        }
        Ok(Run {
            failure: violation.map(|violation| Failure { kind, ..violation.into() }),
            probes_at_death: None,
            outcome: (kind == FailureKind::Violation).then_some(outcome),
            trace_hash,
            events,
            simulated: end,
            replayed: false,
            cpu: Default::default(),
            slowest: Default::default(),
            peak_memory: 0,
        })
    }
}

fn nodes(fault: &Fault) -> Vec<NodeId> {
    match &fault.target {
        Target::Nodes(nodes) => nodes.clone(),
        _ => (0..3).map(NodeId).collect(),
    }
}

pub fn fault(at_secs: u64, node: u8, action: Action) -> Fault {
    let (at, target) = (Span::secs(at_secs), Target::Nodes(vec![NodeId(node)]));
    Fault {
        at,
        on: None,
        lasts: Span::secs(5),
        target,
        action,
        salt: 0,
        crash_point: None,
        keeps: Vec::new(),
    }
}

pub fn loss(per_million: u32) -> Action {
    Action::Loss(Pick { per_million: Chance(per_million), ..Pick::ALL })
}

/// Ten minutes of load and thirty everyday faults, and then the `extra` ones.
pub fn plan(seed: u64, extra: impl IntoIterator<Item = Fault>) -> Plan {
    let everyday = (0..30).map(|index| {
        let draw = xxh3_64(format!("{} {index}", reprise_plan::salted(seed)).as_bytes());
        let partition = Action::Partition { from: None, one_way: false, clients: true };
        let actions = [Action::Crash, Action::Pause, partition, Action::Swizzle, Action::DiskStall];
        fault(draw % 550, (draw >> 16) as u8 % 3, actions[(draw >> 32) as usize % 5].clone())
    });
    let burst = |index| Burst::new(Span::secs(25) * index, Span::millis(20), 60_000);
    Plan {
        note: String::new(),
        expected: Default::default(),
        luck: Seed(seed),
        luck_changes: Vec::new(),
        script: None,
        beyond_budget: false,
        report: Default::default(),
        starts_at: Span::ZERO,
        calm_at: Span::secs(570),
        calm_for: Span::secs(30),
        settings: [("batch", 9), ("cache", 2), ("window", 5)].map(|(k, v)| (k.into(), v)).into(),
        variant: String::new(),
        fixed_settings: Vec::new(),
        forbidden_faults: Vec::new(),
        recorded: None,
        workload: Workload {
            clients: 8,
            skip_clients: Vec::new(),
            mix: [("get".into(), 1), ("set".into(), 1)].into(),
            skip_operations: Vec::new(),
            keys: 10,
            key_skew: 1,
            zipf: false,
            hot_keys_move_every: Span::ZERO,
            value_bytes_min: 1,
            value_bytes_max: 8,
            rate: 50,
            bursts: (1..20).map(burst).collect(),
            only_during: None,
            read_after_write: None,
            visit: None,
            environment: Default::default(),
            choices: Default::default(),
        },
        faults: everyday.chain(extra).collect(),
    }
}

/// A plan with what [`Bug::BadSnapshot`] needs.
pub fn wipe_then_crash(seed: u64) -> Plan {
    plan(seed, [fault(100, 2, Action::Wipe), fault(107, 0, Action::Crash)])
}

/// Seeds of which none is a recorded failure.
pub fn fresh(plans: Vec<Plan>) -> Seeds<impl Iterator<Item = Plan>, impl Iterator<Item = Plan>> {
    Seeds { recorded: std::iter::empty(), fresh: plans.into_iter() }
}
