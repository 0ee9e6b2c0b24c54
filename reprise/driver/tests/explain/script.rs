//! Traces written by hand, of an imaginary register with a primary and two backups.

use reprise_driver::explain::{Case, Explanation, Length, Options, Replayer, explain};
use reprise_plan::{
    Actor, Catalog, Effect, EventKind, Failure, Fate, FileState, NodeId, Note, Plan, Setting,
    SiteInfo, Span, TraceEvent, TraceHash, TraceOptions, UnsyncedChange, Violation,
};
use serde_json::json;
use std::convert::Infallible;

pub const fn node(number: u8) -> Actor {
    Actor::Node(NodeId(number))
}

/// A run that is being written down. Events must be added in order of time.
pub struct Script {
    pub catalog: Catalog,
    pub plan: Plan,
    pub events: Vec<TraceEvent>,
    pub failure: Option<Failure>,
    now: Span,
    cut_off: Option<Actor>,
}

impl Script {
    /// Three nodes that have just booted.
    pub fn new(faults: serde_json::Value) -> Script {
        let site = SiteInfo { name: "lease.renewed".into(), location: "src/lease.rs:40".into() };
        let catalog = Catalog {
            host_names: Vec::new(),
            assertions: Vec::new(),
            faults: None,
            package: None,
            system: "register".into(),
            nodes: 3,
            roles: vec!["primary".into()],
            node_settings: Vec::new(),
            runbook: Vec::new(),
            known_bugs: Vec::new(),
            message_kinds: vec!["Ping".into(), "Put".into()],
            operations: vec!["get".into(), "set".into()],
            properties: vec![("freshness".into(), "A read sees every finished write.".into())],
            settings: vec![Setting { name: "lease_ms".into(), default: 1000, min: 1, max: 9000 }],
            probes: vec![site],
            required_probes: Vec::new(),
            buggify_sites: Vec::new(),
        };
        let workload = json!({"clients": 2, "mix": {"get": 1, "set": 1}, "keys": 1, "key_skew": 1,
            "value_bytes_min": 1, "value_bytes_max": 1, "rate": 5});
        let plan = json!({"luck": "1", "calm_at": "20s", "calm_for": "10s", "faults": faults,
            "settings": {"lease_ms": 4000}, "workload": workload});
        let plan = Plan::from_json(&plan.to_string()).unwrap();
        let mut script = Script {
            catalog,
            plan,
            events: Vec::new(),
            failure: None,
            now: Span::ZERO,
            cut_off: None,
        };
        for number in 0..3 {
            let roles = if number == 0 { "primary" } else { "backup" };
            script.event(node(number), EventKind::Boot, "boot").log("opened an empty store");
            script.state(roles, 1, 0);
        }
        script
    }

    pub fn event(&mut self, actor: Actor, kind: EventKind, label: &str) -> &mut Script {
        self.now += Span::micros(150);
        self.events.push(TraceEvent {
            number: self.events.len() as u64,
            at: self.now,
            actor,
            kind,
            label: label.into(),
            detail: String::new(),
            from: None,
            cause: None,
            skew: if actor == node(0) { -300_000 } else { 0 },
            effects: Vec::new(),
            state: None,
            hash: TraceHash(0),
        });
        self
    }

    pub fn last(&mut self) -> &mut TraceEvent {
        self.events.last_mut().unwrap()
    }

    pub fn effect(&mut self, effect: Effect) -> &mut Script {
        self.last().effects.push(effect);
        self
    }

    pub fn log(&mut self, line: &str) -> &mut Script {
        self.effect(Effect::Log(line.into()))
    }

    pub fn state(&mut self, roles: &str, term: u32, value: u32) -> &mut Script {
        self.last().state = Some(format!("roles: {roles}\nterm: {term}\nx: {value}"));
        self
    }

    /// The last event sends a message, and the next handles it unless the first fault loses it.
    pub fn send(&mut self, to: Actor, label: &str, detail: &str) -> &mut Script {
        let (from, cause) = (self.last().actor, self.last().number);
        self.effect(Effect::Sent { to, label: label.into(), detail: detail.into(), bytes: vec![] });
        let between_nodes = matches!((from, to), (Actor::Node(_), Actor::Node(_)));
        if between_nodes && [Some(from), Some(to)].contains(&self.cut_off) {
            return self.effect(Effect::Fault { index: 0, what: "lost".into() });
        }
        let kind = if between_nodes { EventKind::Message } else { EventKind::Connection };
        let event = self.event(to, kind, label).last();
        (event.from, event.cause, event.detail) = (Some(from), Some(cause), detail.into());
        self
    }

    /// Ten rounds of heartbeats a second.
    pub fn idle_until(&mut self, time: Span) -> &mut Script {
        while self.now + Span::millis(100) < time {
            for number in 0..3 {
                self.now += Span::millis(33);
                self.event(node(number), EventKind::Timer, "heartbeat");
                self.effect(Effect::Probe("lease.renewed".into()));
                self.send(node((number + 1) % 3), "Ping", "");
            }
        }
        self.now = self.now.max(time);
        self
    }

    pub fn explain(&self) -> Explanation {
        let Ok(explanation) = self.explain_with(&mut &*self);
        explanation
    }

    pub fn explain_with<R: Replayer>(&self, replayer: &mut R) -> Result<Explanation, R::Error> {
        let case = Case {
            catalog: &self.catalog,
            plan: &self.plan,
            failure: self.failure.as_ref(),
            outcome: None,
            usual: &[],
            origin: "seed 1",
            replay: "reprise replay 1",
        };
        explain(&case, &Options::default(), replayer)
    }

    /// The report as it is printed to a pipe.
    pub fn text(&self) -> String {
        anstream::adapter::strip_str(&self.explain().text(100, Length::Full)).to_string()
    }
}

/// A script is one run, so every variation of its plan fails in the same way, except the one that
/// keeps the rename of [`lost_write`].
impl Replayer for &Script {
    type Error = Infallible;

    fn trace(
        &mut self,
        plan: &Plan,
        _: &TraceOptions,
        each: &mut dyn FnMut(TraceEvent),
    ) -> Result<(), Infallible> {
        for mut event in self.events.iter().cloned() {
            if keeps_rename(plan) && event.effects == [Effect::Log("found no store".into())] {
                (event.effects, event.hash) = (vec![Effect::Log("found x".into())], TraceHash(1));
            }
            if keeps_rename(plan) || *plan == self.plan {
                each(event);
            }
        }
        Ok(())
    }

    fn run_some(&mut self, plans: &[&Plan]) -> Vec<Result<Option<Failure>, Infallible>> {
        vec![Ok(self.failure.clone().filter(|_| !keeps_rename(plans[0])))]
    }

    fn source(&self, file: &str) -> Option<String> {
        let lines = (1..60).map(|line| format!("line {line} of {}\n", self.catalog.system));
        (file == "src/store.rs").then(|| lines.collect())
    }
}

fn keeps_rename(plan: &Plan) -> bool {
    plan.faults.iter().any(|fault| fault.keeps == [1])
}

/// The primary is cut off at `start`, is replaced, and still serves a read.
pub fn stale_read(start: Span) -> Script {
    let mut script = Script::new(json!([
        {"at": start, "on": {"probe": "lease.renewed", "after_calls": 2}, "lasts": "5s",
            "target": {"nodes": [0]}, "do": {"partition": {}}},
        {"at": start, "lasts": "500ms", "target": {"nodes": [2]}, "do": "power_loss"},
        {"at": "0s", "on": {"probe": "never"}, "target": "prober", "do": "wipe"},
    ]));
    script.plan.calm_at = start + Span::secs(20);
    script.idle_until(start).event(Actor::World, EventKind::Fault, "partition");
    script.effect(Effect::Fault { index: 0, what: "n0 is cut off".into() }).cut_off = Some(node(0));
    script.event(node(2), EventKind::Fault, "power_loss");
    script.effect(Effect::Fault { index: 1, what: "power is cut".into() });
    script.effect(Effect::Down("power loss".into())).now += Span::millis(500);
    script.event(node(2), EventKind::Boot, "boot").log("recovered term 1").state("backup", 1, 0);
    for round in 1..=9 {
        script.idle_until(start + Span::millis(500 + 150 * round));
        script.event(node(1), EventKind::Timer, "watch").log(&format!("n0 missed ping {round}"));
    }
    script.event(node(1), EventKind::Timer, "election").log("takes over in term 2");
    script.effect(Effect::Probe("takeover.without_waiting".into())).state("primary", 2, 0);
    script.send(node(2), "Term", "2").log("follows n1").state("backup", 2, 0);

    script.idle_until(start + Span::millis(2500)).event(
        Actor::Client(0),
        EventKind::Arrival,
        "set",
    );
    script.send(node(1), "bytes", "SET x 7").state("primary", 2, 7).send(node(2), "Put", "x=7");
    script.effect(Effect::Disk("sync store".into())).state("backup", 2, 7);
    let written =
        script.send(node(1), "PutOk", "").send(Actor::Client(0), "bytes", "OK").last().number;

    script.idle_until(start + Span::secs(3)).event(Actor::Client(1), EventKind::Arrival, "get");
    script.send(node(0), "bytes", "GET x").effect(Effect::Probe("read.under_lease".into()));
    let read = script.send(Actor::Client(1), "bytes", "0").last().number;
    let at = script.now;
    script.idle_until(start + Span::secs(4)).event(node(0), EventKind::Timer, "lease");
    script.log("steps down, too late to matter");

    let mut violation = Violation::new("freshness", "stale read", "x read as 0 after 7 was saved.");
    violation.evidence = vec!["c0  SET x 7  → OK".into(), "c1  GET x    → 0".into()];
    (violation.nodes, violation.events, violation.at) =
        (vec![NodeId(0)], vec![written, read], Some(at));
    script.failure = Some(violation.into());
    script
}

/// The primary confirms a write before it has synced the directory, and then loses power.
pub fn lost_write() -> Script {
    let cut = json!({"at": "2s", "lasts": "100ms", "target": {"nodes": [0]}, "do": "power_loss"});
    let mut script = Script::new(json!([cut]));
    let stored = |files: &[(&str, bool)]| Effect::Stored {
        text: 0,
        files: files.iter().map(|&(name, is_durable)| (name.into(), is_durable)).collect(),
    };
    let file = |name: &str, size, synced_size| {
        let (node, name, pages) = (NodeId(0), name.into(), Vec::new());
        Effect::File(FileState { node, name, size, synced_size, unsynced_changes: 0, pages })
    };
    script.idle_until(Span::secs(1)).event(Actor::Client(0), EventKind::Arrival, "set");
    script.send(node(0), "bytes", "SET x v7001").effect(Effect::Disk("create new".into()));
    script.effect(Effect::Disk("write 5 bytes to new at 0".into()));
    script.effect(Effect::Note(Note::Carries(vec![0])));
    script.effect(Effect::Disk("rename new to store".into())).log("saved x");
    script.effect(Effect::Note(Note::Source("src/store.rs:31".into())));
    script.effect(stored(&[("store", false)])).send(Actor::Client(0), "bytes", "OK");
    let written = script.last().number;

    script.idle_until(Span::secs(2)).effect(file("store", 5, None));
    script.event(node(0), EventKind::Fault, "power_loss");
    for (file, call, fate) in
        [("new", "create new", Fate::Kept), ("store", "rename new to store", Fate::Dropped)]
    {
        let (file, call) = (file.into(), call.into());
        script.effect(Effect::Unsynced(UnsyncedChange { fault: 0, file, call, fate }));
    }
    script.effect(Effect::Fault { index: 0, what: "n0 lost power".into() });
    script.effect(Effect::Down("power loss".into())).effect(stored(&[])).effect(file(
        "new",
        0,
        Some(0),
    ));
    script.event(node(0), EventKind::Boot, "boot").log("found no store");
    script.event(Actor::Client(1), EventKind::Arrival, "get").send(node(0), "bytes", "GET x");
    let read = script.send(Actor::Client(1), "bytes", "nil").last().number;

    let mut violation = Violation::new("freshness", "lost write", "v7001 was saved, and is gone.");
    (violation.nodes, violation.events) = (vec![NodeId(0)], vec![written, read]);
    script.failure = Some(violation.into());
    script
}

/// [`stale_read`], with `attack` wherever a build chooses the text.
pub fn hostile(attack: &str) -> Script {
    let mut script = stale_read(Span::secs(2));
    script.catalog.system = attack.into();
    script.catalog.properties = vec![(attack.into(), attack.into())];
    let failure = script.failure.as_mut().unwrap();
    for text in [&mut failure.property, &mut failure.symptom, &mut failure.summary] {
        *text = attack.into();
    }
    failure.evidence.push(attack.into());
    for event in &mut script.events {
        (event.label, event.detail) = (attack.into(), attack.into());
        if event.state.is_some() {
            event.state = Some(format!("roles: {attack}\n{attack}: {attack}"));
            event.effects.extend([Effect::Log(attack.into()), Effect::Probe(attack.into())]);
        }
    }
    script
}
