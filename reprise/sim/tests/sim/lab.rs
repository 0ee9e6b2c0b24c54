//! Runs a toy node under hand-written faults, and reads its story back from the trace.

use reprise::{
    Attempt, ClientEvent, Clients, Damage, Inspector, Observation, Profile, Search, Setup, Spec,
    Survival, System, Watcher,
};
use reprise_host::{Host, Node, NodeId, Span};
use reprise_plan::{
    Actor, Effect, Outcome, Plan, PlanError, SearchStep, Seed, Setting, TraceEvent, TraceOptions,
    Violation,
};
use serde_json::{Value, json};
use std::marker::PhantomData;

pub const NODES: u8 = 3;

/// The kinds of fault that are off by default are turned on, so that the tests meet every kind.
const PROFILE: &str = r#"
duration = "20s"
calm = "3s"
settings.width = [1, 64]
faults.echo.percent = 50
faults.lull.percent = 50
faults.freeze.percent = 50
faults.terminate.percent = 50
faults.read_error.percent = 50
faults.write_error.percent = 50
faults.few_descriptors.percent = 50
faults.spare.percent = 30
faults.load_disk.percent = 30
faults.reconfigure.percent = 30
faults.preempt.percent = 50
faults.thread_stall.percent = 50
faults.upgrade.percent = 50
faults.downgrade.percent = 50
"#;

/// A node, with whatever clients and checks its story needs.
pub trait Toy: Node + Sized + 'static {
    fn boot(node: NodeId, host: &mut dyn Host) -> Option<Self>;

    fn drive(_clients: &mut dyn Clients, _event: ClientEvent<'_>) {}

    fn observe(_world: &dyn Inspector, _seen: Observation<'_>) -> Result<(), Violation> {
        Ok(())
    }

    fn leads(&self) -> bool {
        false
    }
}

/// Three toy nodes, which claim to survive damage to any two disks.
pub struct Lab<T>(PhantomData<T>);

impl<T: Toy> System for Lab<T> {
    type Node = T;

    const RENAMED: &'static [(&'static str, &'static str)] =
        &[("primary", "leader"), ("uneven", "odd"), ("breadth", "width")];

    fn spec() -> Spec {
        Spec {
            name: "lab",
            nodes: NODES,
            roles: &["leader"],
            message_kinds: &["even", "odd"],
            operations: &["get", "set"],
            properties: &[("early", ""), ("late", ""), ("unbroken", "")],
            settings: vec![Setting { name: "width".into(), default: 4, min: 1, max: 64 }],
            reference_profile: PROFILE,
        }
    }

    fn machines() -> reprise::Machines {
        reprise::Machines { upgrades: 1, node_settings: &["width"], ..Default::default() }
    }

    fn runbook() -> &'static [reprise::Step] {
        use reprise::{Stage, Step, Whom};
        const STAGES: &[Stage] = &[Stage::Stop(Whom::Target), Stage::Wait(Span::millis(300))];
        &[Step { name: "restart", stages: STAGES, goes_back_to: None, must_finish: false }]
    }

    fn new(_: &Setup<'_>) -> Result<Self, PlanError> {
        Ok(Lab(PhantomData))
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<T> + 'static {
        T::boot
    }

    fn drive(
        &mut self,
        clients: &mut dyn Clients,
        event: ClientEvent<'_>,
    ) -> Result<(), Violation> {
        T::drive(clients, event);
        Ok(())
    }

    fn observe(&mut self, world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        T::observe(world, seen)
    }

    fn observe_replaced(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        T::observe(world, seen)
    }

    fn finish(&mut self, _: &dyn Inspector) -> Result<(), Violation> {
        Ok(())
    }

    fn survives(damage: &[Damage]) -> Survival {
        let intact = |node| damage.iter().all(|damage| damage.node != NodeId(node));
        if (0..NODES).any(intact) { Survival::Everything } else { Survival::Nothing }
    }

    fn has_role(node: &T, _: &str) -> bool {
        node.leads()
    }

    fn message_kind(bytes: &[u8]) -> Option<usize> {
        bytes.last().map(|digit| usize::from(digit % 2))
    }
}

/// Four seconds of faults and one of calm, with no load.
pub fn plan(faults: Value) -> Plan {
    let plan = json!({
        "luck": "1", "calm_at": "4s", "calm_for": "1s", "faults": faults,
        "workload": {
            "clients": 4, "mix": { "get": 1, "set": 1 }, "keys": 10, "key_skew": 1,
            "value_bytes_min": 1, "value_bytes_max": 8, "rate": 0,
        },
    });
    Plan::from_json(&plan.to_string()).unwrap()
}

/// A plan with one fault on node 0, from 1 s to 2 s.
pub fn one_fault(action: Value) -> Plan {
    plan(json!([{ "at": "1s", "lasts": "1s", "target": { "nodes": [0] }, "do": action }]))
}

pub fn ms(millis: u64) -> Span {
    Span::millis(millis)
}

pub struct Story {
    pub outcome: Outcome,
    pub events: Vec<TraceEvent>,
    /// How often the run started again.
    pub restarts: usize,
}

#[derive(Default)]
struct TraceCollector {
    events: Vec<TraceEvent>,
    /// How many events came before the latest provisional ones.
    settled: usize,
    restarts: usize,
}

impl Watcher for TraceCollector {
    fn trace_options(&self) -> Option<TraceOptions> {
        Some(TraceOptions { states: true, ..TraceOptions::default() })
    }

    fn traced(&mut self, event: TraceEvent) {
        self.events.push(event);
    }

    fn set_provisional(&mut self, _: bool) {
        self.settled = self.events.len();
    }

    fn restarting(&mut self) {
        self.events.truncate(self.settled);
        self.restarts += 1;
    }
}

/// Runs a plan with tracing, and checks that it runs the same without.
pub fn tell<T: Toy>(plan: &Plan) -> Story {
    let mut collector = TraceCollector::default();
    let outcome = reprise::run::<Lab<T>>(plan, &mut collector).unwrap();
    assert_eq!(reprise::run::<Lab<T>>(plan, &mut ()).unwrap(), outcome);
    assert!(collector.events.iter().map(|event| event.number).eq(0..outcome.events));
    Story { outcome, events: collector.events, restarts: collector.restarts }
}

/// The first failure of a search and of seeds, taken in turn as the default hunt takes them. The
/// profile has the given lines, and the time scale of a toy.
pub fn hunt<S: System>(profile: &str, runs: u64) -> Option<(Plan, Violation)> {
    let profile = format!("aim.episode_gap = ['1ms', '500ms']\nbursts.count = 0\n{profile}");
    let profile = Profile::parse::<S>(&profile).unwrap();
    let mut search = Search::new::<S>(profile.clone(), Seed(0), &Default::default());
    (0..runs).find_map(|run| {
        if run % 50 == 49 {
            let plan = reprise::expand::<S>(&profile, Seed(run));
            return reprise::run::<S>(&plan, &mut ()).unwrap().violation.map(|it| (plan, it));
        }
        let mut prepared = search.prepare(SearchStep::Propose).expect("every plan is valid");
        let plan = prepared.plan().clone();
        loop {
            match search.run::<S>(prepared, &mut ()).expect("every plan is valid") {
                Attempt::Again(again) => prepared = *again,
                Attempt::Finished(run) => break run.violation.map(|it| (plan, it)),
            }
        }
    })
}

impl Story {
    /// What an actor logged after `prefix`, with the time at which that handler began.
    pub fn lines(&self, actor: Actor, prefix: &str) -> Vec<(Span, String)> {
        let events = self.events.iter().filter(|event| event.actor == actor);
        let effects =
            events.flat_map(|event| event.effects.iter().map(|effect| (event.at, effect)));
        let logged = |(at, effect): (Span, &Effect)| match effect {
            Effect::Log(line) => Some((at, line.strip_prefix(prefix)?.trim().to_string())),
            _ => None,
        };
        effects.filter_map(logged).collect()
    }

    pub fn said(&self, node: u8, prefix: &str) -> Vec<(Span, String)> {
        self.lines(Actor::Node(NodeId(node)), prefix)
    }

    /// The numbers that a node logged after `prefix`.
    pub fn numbers(&self, node: u8, prefix: &str) -> Vec<(Span, i64)> {
        let lines = self.said(node, prefix).into_iter();
        lines.filter_map(|(at, line)| Some((at, line.parse().ok()?))).collect()
    }

    /// How many such lines a node logged between two times in milliseconds.
    pub fn count(&self, node: u8, prefix: &str, from: u64, until: u64) -> usize {
        self.said(node, prefix).iter().filter(|(at, _)| (ms(from)..ms(until)).contains(at)).count()
    }
}

/// Logs a line from a toy.
#[macro_export]
macro_rules! say {
    ($host:expr, $($words:tt)*) => {
        $host.log(reprise_host::Level::Info, format_args!($($words)*))
    };
}
