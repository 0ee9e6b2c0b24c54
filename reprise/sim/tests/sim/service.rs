//! The check of service during faults, and the kit's shaped clients, on a toy store.

use crate::lab::{ms, plan};
use reprise::registers::{self, RegisterClients, Reply, Request};
use reprise::{
    ClientEvent, Clients, ConnId, Event, Host, Inspector, Instant, Node, NodeId, PlanError,
    Service, ServiceLimits, Setting, Setup, Span, Spec, System, Tolerance, Violation, decode,
    encode,
};
use reprise_plan::{Action, IgnoredSymptom, Outcome, Plan};
use serde_json::{Value, json};
use std::collections::BTreeMap;

/// Every key holds zero. A node says so once `awaited` of its two peers have echoed the request,
/// not counting one that has been silent for longer than its `patience_ms`.
struct Echoes {
    me: NodeId,
    awaited: u64,
    patience: Span,
    heard: [Instant; 3],
    echoes: BTreeMap<u64, u64>,
}

impl Node for Echoes {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Received { conn, bytes } if decode::<Request>(bytes).is_some() => {
                for step in 1..3 {
                    host.send(NodeId((self.me.0 + step) % 3), &encode(&(self.me, conn.0)));
                }
            }
            Event::Message { from, bytes } => match decode::<(NodeId, u64)>(bytes) {
                Some((asker, conn)) if asker == self.me => {
                    *self.echoes.entry(conn).or_default() += 1;
                    let now = host.now();
                    self.heard[from.index()] = now;
                    let other = self.heard[3 - self.me.index() - from.index()];
                    if self.echoes[&conn] == self.awaited || now.since(other) > self.patience {
                        host.write(ConnId(conn), &encode(&Reply::Done(0)));
                    }
                }
                _ => host.send(from, bytes),
            },
            _ => {}
        }
    }
}

struct Store(RegisterClients, u64, Span);

impl System for Store {
    type Node = Echoes;

    fn spec() -> Spec {
        Spec {
            nodes: 3,
            operations: &registers::OPERATIONS[..1],
            properties: &[reprise::AVAILABILITY, registers::LIVENESS],
            settings: vec![
                Setting { name: "awaited".into(), default: 1, min: 1, max: 2 },
                Setting { name: "patience_ms".into(), default: 9_000, min: 1, max: 9_000 },
            ],
            ..Spec::default()
        }
    }

    fn new(setup: &Setup<'_>) -> Result<Store, PlanError> {
        Ok(Store(
            RegisterClients::new(setup, 3),
            setup.settings["awaited"],
            ms(setup.settings["patience_ms"]),
        ))
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Echoes> + 'static {
        let Store(_, awaited, patience) = *self;
        move |me, host| {
            Some(Echoes { me, awaited, patience, heard: [host.now(); 3], echoes: BTreeMap::new() })
        }
    }

    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent) -> Result<(), Violation> {
        self.0.drive(clients, &event);
        Ok(())
    }

    fn finish(&mut self, _: &dyn Inspector) -> Result<(), Violation> {
        Ok(())
    }

    fn service(&self) -> Option<Service> {
        let limits = ServiceLimits {
            faulty_nodes: 1,
            stops_for: ms(800),
            slow_for: ms(800),
            slow_by: ms(20),
            rejoins_in: ms(500),
        };
        let tolerance = |action: &Action| match action {
            Action::DiskFull => Tolerance::Excuse,
            Action::DiskSlow { .. } => Tolerance::Shortage,
            _ => Tolerance::Failure,
        };
        Some(Service::new(limits, tolerance, self.0.operations()))
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        stats.insert("sent".into(), self.0.operations().len() as u64);
    }
}

/// Four clients that keep to node 0.
fn loaded(awaited: u64, faults: &[Value]) -> Plan {
    let mut plan = plan(faults.into());
    let shape = json!({ "clients": 4, "depth": 2, "keys": 9, "value_bytes": 8, "node": 0 });
    let bursts = json!([{ "at": "0s", "lasts": "4s", "rate": 40, "shape": shape }]);
    plan.workload.bursts = serde_json::from_value(bursts).unwrap();
    plan.workload.mix = [("read".into(), 1)].into();
    let settings = [("awaited", awaited), ("stream_split_percent", 0), ("network_tail_us", 0)];
    plan.settings = settings.map(|(name, value)| (name.into(), value)).into();
    plan
}

fn fault(at: &str, lasts: &str, node: u8, action: Value) -> Value {
    json!({ "at": at, "lasts": lasts, "target": { "nodes": [node] }, "do": action })
}

fn run(plan: &Plan) -> Outcome {
    reprise::run::<Store>(plan, &mut ()).unwrap()
}

/// How a store fails that waits for both peers. One that waits for either must pass.
fn symptom(faults: &[Value]) -> Option<String> {
    assert_eq!(run(&loaded(1, faults)).violation, None);
    run(&loaded(2, faults)).violation.map(|it| it.symptom)
}

fn death() -> Value {
    fault("1s", "3s", 2, json!("crash"))
}

#[test]
fn a_store_must_do_without_a_node_that_is_dead_or_slow() {
    assert_eq!(symptom(&[death()]).unwrap(), "service stops for too long after a failure");
    let slow = json!({ "reorder": { "pick": { "per_million": 1_000_000 }, "by": "300ms" } });
    let slow = fault("1s", "3s", 2, slow);
    let impatient = |awaited, fault: &Value| {
        let mut plan = loaded(awaited, std::slice::from_ref(fault));
        plan.settings.insert("patience_ms".into(), 200);
        run(&plan).violation.map(|it| it.symptom)
    };
    assert_eq!((impatient(2, &death()), impatient(1, &slow)), (None, None));
    assert_eq!(impatient(2, &slow).unwrap(), "service stays slow after a node's erratic links");
    assert_eq!(symptom(&[fault("1s", "200ms", 2, json!("crash"))]), None);
}

#[test]
fn faults_of_any_kinds_and_times_are_one_failure_if_one_node_explains_them() {
    let inbound = json!({ "loss": { "per_million": 1_000_000, "to": { "nodes": [2] } } });
    let faults = [fault("900ms", "50ms", 2, json!("pause")), fault("1001ms", "3s", 0, inbound)];
    assert_eq!(
        symptom(&faults).unwrap(),
        "service stops for too long after blocked messages to a node"
    );
}

#[test]
fn a_symptom_names_its_cause_though_all_disks_are_slow() {
    let slow = json!({ "disk_slow": { "by": "50ms" } });
    let slow = json!({ "at": "100ms", "lasts": "4s", "target": "all", "do": slow });
    let pick = json!({ "per_million": 1_000_000 });
    let link = json!({ "reorder": { "pick": pick, "by": "300ms", "at_least": "300ms" } });
    let mut plan = loaded(2, &[slow, fault("1s", "3s", 2, link)]);
    plan.settings.insert("patience_ms".into(), 200);
    assert_eq!(run(&plan).violation.unwrap().symptom, "service stays slow after a slow link");
}

#[test]
fn nodes_that_lose_their_clients_are_faulty_themselves() {
    let cut = json!({ "partition": { "from": { "nodes": [2] }, "clients": true } });
    assert_eq!(symptom(&[fault("1s", "3s", 0, cut.clone())]), None);
    let two = json!({ "at": "1s", "lasts": "3s", "target": { "nodes": [0, 1] }, "do": cut });
    assert_eq!(symptom(&[two]), None);
}

#[test]
fn a_symptom_names_no_fault_that_the_lapse_does_without() {
    let idle = fault("990ms", "3s", 2, json!({ "cpu_slow": { "by": "50us" } }));
    assert_eq!(symptom(&[idle, death()]).unwrap(), "service stops for too long after a failure");
}

#[test]
fn a_node_that_runs_for_only_a_moment_at_a_time_is_one_failure() {
    let paused_for = |awaited, lasts| {
        let starts = (0..15).map(|nth| format!("{}ms", 1_000 + nth * 200));
        let pauses = Vec::from_iter(starts.map(|at| fault(&at, lasts, 2, json!("pause"))));
        let mut plan = loaded(awaited, &pauses);
        plan.settings.insert("patience_ms".into(), 250);
        run(&plan).violation.map(|it| it.symptom)
    };
    assert_eq!(paused_for(2, "196ms").unwrap(), "service stays slow after repeated pauses");
    assert_eq!((paused_for(1, "196ms"), paused_for(2, "100ms")), (None, None));
}

#[test]
fn nothing_is_promised_until_a_store_has_got_over_faults_beyond_its_limits() {
    for (node, action) in [(1, json!("pause")), (2, json!("disk_full"))] {
        assert_eq!(symptom(&[fault("700ms", "10ms", node, action.clone()), death()]), None);
        assert!(symptom(&[fault("200ms", "10ms", node, action), death()]).is_some());
    }
}

#[test]
fn a_twin_excuses_what_the_plans_own_delays_cause() {
    let mut plan = loaded(2, &[death()]);
    plan.settings.insert("network_latency_us".into(), 400_000);
    let outcome = run(&plan);
    assert!(outcome.violation.is_none() && outcome.stats["twins"] > 0, "{outcome:?}");
    assert_eq!(run(&loaded(1, &[death()])).stats["twins"], 0);
}

#[test]
fn twins_leave_a_run_as_it_was_and_their_verdict_is_filtered_like_any_other() {
    let mut plan = loaded(2, &[death()]);
    let failed = run(&plan);
    let Violation { property, symptom, .. } = failed.violation.clone().unwrap();
    plan.report.ignore = vec![IgnoredSymptom { property, symptom }];
    assert_eq!((run(&plan).violation, run(&plan).ignored), (None, failed.violation));
    plan.report.properties = vec!["liveness".into()];
    let unjudged = run(&plan);
    assert!(unjudged.ignored.is_none() && !unjudged.stats.contains_key("twins"));
    assert_eq!((unjudged.trace_hash, unjudged.events), (failed.trace_hash, failed.events));
}

#[test]
fn a_shaped_client_sends_a_pipeline_only_once_its_last_is_over() {
    assert_eq!(run(&loaded(1, &[])).stats["sent"], 4 * 40 * 2);
    // After the first second, each of four clients times out twice a second at most.
    assert!(run(&loaded(2, &[death()])).stats["sent"] <= (40 + 3 * 4 * 2) * 2);
}

#[test]
fn a_shape_that_makes_no_sense_is_refused() {
    let mut plan = loaded(1, &[]);
    plan.workload.bursts[0].shape.as_mut().unwrap().node = Some(NodeId(3));
    let error = reprise::run::<Store>(&plan, &mut ()).unwrap_err();
    assert_eq!(error.field, "workload.bursts[0].shape.node");
}
