//! The ready-made checks of replicas, against a primary that copies each write to one backup.

use reprise::registers::{self, Op, RegisterClients, Reply, Request, Value};
use reprise::replicas::{DURABLE_WRITES, DurableWrites, EQUAL_STATE, hash_items};
use reprise::*;
use reprise_plan::{Plan, SearchStep, Seed};
use std::collections::BTreeMap;
use std::sync::Arc;

const FLAWS: [&str; 4] = ["none", "backup_skips_swaps", "backup_never_syncs", "backup_overwrites"];
const PRIMARY: NodeId = NodeId(0);

struct Replica {
    is_primary: bool,
    flaw: &'static str,
    inbox: Inbox,
    log: Arc<dyn File>,
    applied: u64,
    registers: BTreeMap<u32, Value>,
}

impl Replica {
    fn apply(&mut self, op: Op) -> Value {
        let end = if self.flaw == "backup_overwrites" { 0 } else { self.log.size().unwrap() };
        self.log.write(end, &encode(&op)).unwrap();
        if self.flaw != "backup_never_syncs" {
            self.log.sync().unwrap();
        }
        self.applied += 1;
        match (self.flaw, op) {
            ("backup_skips_swaps", Op::Swap { .. }) => 0,
            _ => op.apply(self.registers.entry(op.key()).or_default()),
        }
    }
}

impl Node for Replica {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        match event {
            Event::Received { conn, bytes } => {
                for Request { op, .. } in self.inbox.feed(conn, bytes).unwrap() {
                    match self.is_primary {
                        true => host.send(NodeId(1), &encode(&(op, conn.0, self.apply(op)))),
                        false => {
                            host.write(conn, &encode(&Reply::Refused { leader: Some(PRIMARY) }))
                        }
                    }
                }
            }
            Event::Message { bytes, .. } => {
                let (op, conn, output): (Op, u64, Value) = decode(bytes).unwrap();
                if self.is_primary {
                    return host.write(ConnId(conn), &encode(&Reply::Done(output)));
                }
                self.apply(op);
                host.send(PRIMARY, bytes);
            }
            _ => {}
        }
    }
}

struct Pair(&'static str, RegisterClients);

impl System for Pair {
    type Node = Replica;

    fn spec() -> Spec {
        Spec {
            name: "pair",
            nodes: 2,
            operations: registers::OPERATIONS,
            properties: &[
                registers::LINEARIZABILITY,
                registers::LIVENESS,
                EQUAL_STATE,
                DURABLE_WRITES,
            ],
            settings: vec![Setting { name: "flaw".into(), default: 0, min: 0, max: 3 }],
            reference_profile: "duration = '5s'\ncalm = '3s'\nonly_faults = ['clog']\n\
                bursts.count = 0\nload_windows.percent = 0\naim.episode_gap = '200ms'\n\
                workload = { keys = 3, rate = 5, omit_percent = 0 }\n\
                settings.network_reorders.percent = 0\nfaults.clog.every = '2s'",
            ..Spec::default()
        }
    }

    fn new(setup: &Setup<'_>) -> Result<Pair, PlanError> {
        let clients = RegisterClients::new(setup, 2).expecting_copies(2);
        Ok(Pair(FLAWS[setup.settings["flaw"] as usize], clients))
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Replica> + 'static {
        let flaw = self.0;
        move |node, host| {
            let (is_primary, log) = (node == PRIMARY, host.disk().create("log").ok()?);
            host.disk().sync().ok()?;
            let (flaw, (inbox, registers)) =
                (if is_primary { "none" } else { flaw }, Default::default());
            Some(Replica { is_primary, flaw, inbox, log, applied: 0, registers })
        }
    }

    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent) -> Result<(), Violation> {
        self.1.drive(clients, &event);
        Ok(())
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        self.1.check(world)
    }

    fn log_position(node: &Replica) -> Option<u64> {
        Some(node.applied)
    }

    fn state_hash(node: &Replica) -> u64 {
        hash_items(&node.registers)
    }
}

fn profile(flaw: &str, more: &str) -> Profile {
    let flaw = FLAWS.iter().position(|&known| known == flaw).unwrap();
    Profile::parse::<Pair>(&format!("settings.flaw = {flaw}\n{more}")).unwrap()
}

fn symptom(flaw: &str) -> Option<String> {
    let plan = expand::<Pair>(&profile(flaw, "only_faults = []"), Seed(1));
    let violation = run::<Pair>(&plan, &mut ()).unwrap().violation?;
    Some(format!("{}: {}", violation.property, violation.symptom))
}

#[test]
fn each_check_sees_damage_that_no_client_can() {
    assert_eq!(symptom("none"), None);
    assert_eq!(symptom("backup_skips_swaps").unwrap(), "equal_state: contradiction");
    assert_eq!(symptom("backup_never_syncs").unwrap(), "durable_writes: confirmed too early");
    assert_eq!(symptom("backup_overwrites").unwrap(), "durable_writes: copies were lost");
}

/// Of a search's first runs, which all pass, how many go back to an earlier one. No specialist that
/// would do so has a share.
fn follow_ups(flaw: &str) -> usize {
    let more = "report.properties = ['linearizability']\nguided.signals = ['call_sites']";
    let mut search = Search::new::<Pair>(profile(flaw, more), Seed(0), &Default::default());
    let mut lucks = Vec::new();
    for _ in 0..40 {
        let prepared = search.prepare(SearchStep::Propose).unwrap();
        let Plan { luck, .. } = *prepared.plan();
        let attempt = search.run::<Pair>(prepared, &mut ()).unwrap();
        assert!(matches!(attempt, Attempt::Finished(run) if run.violation.is_none()));
        lucks.push(luck);
    }
    (0..lucks.len()).filter(|&run| lucks[..run].contains(&lucks[run])).count()
}

#[test]
fn a_check_that_is_left_out_fails_no_run_but_steers_the_search() {
    assert_eq!(follow_ups("none"), 0);
    assert!(follow_ups("backup_skips_swaps") > 10);
    assert!(follow_ups("backup_never_syncs") > 10);
}

#[test]
fn a_profiles_percent_overrides_the_only_faults_beneath_it() {
    let seeds_with = |more: &str, kind: &str| {
        let plans = (0..40).map(|seed| expand::<Pair>(&profile("none", more), Seed(seed)));
        plans.filter(|plan| plan.faults.iter().any(|it| it.action.kind().name() == kind)).count()
    };
    let pauses = |percent| format!("faults.pause = {{ percent = {percent}, every = '100ms' }}");
    assert_eq!(seeds_with(&pauses(100), "pause"), 40);
    assert!((5..35).contains(&seeds_with(&pauses(50), "pause")));
    assert_eq!(seeds_with(&pauses(100), "crash"), 0);
    assert_eq!(seeds_with(&(pauses(100) + "\nonly_faults = []"), "pause"), 0);
    assert_eq!(seeds_with("faults.clog.percent = 0", "clog"), 0);
}

/// A client whose first write is stored but goes unanswered. Its later ones are confirmed, though
/// they are never stored.
struct Forger(DurableWrites, Value);

impl System for Forger {
    type Node = Replica;

    fn spec() -> Spec {
        Pair::spec()
    }

    fn new(_: &Setup<'_>) -> Result<Forger, PlanError> {
        Ok(Forger(DurableWrites::new(2, 2), 0))
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Replica> + 'static {
        |_, host| {
            let log = host.disk().create("log").ok()?;
            log.write(0, b"value 0;").and_then(|()| log.sync()).ok()?;
            host.disk().sync().ok()?;
            let (inbox, registers) = Default::default();
            Some(Replica { is_primary: false, flaw: "none", inbox, log, applied: 0, registers })
        }
    }

    fn drive(&mut self, clients: &mut dyn Clients, _: ClientEvent) -> Result<(), Violation> {
        if clients.now() < Span::secs(1) {
            return Ok(());
        }
        let value = format!("value {};", self.1);
        self.0.sent(clients, 0, value.as_bytes());
        self.1 += 1;
        if self.1 == 1 { Ok(()) } else { self.0.confirmed(clients, 0, value.as_bytes()) }
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        self.0.check(world)
    }
}

#[test]
fn an_unanswered_write_does_not_stand_in_for_all_later_ones() {
    let plan = expand::<Pair>(&profile("none", "only_faults = []"), Seed(1));
    let violation = run::<Forger>(&plan, &mut ()).unwrap().violation;
    assert_eq!(violation.unwrap().symptom, "confirmed too early");
}
