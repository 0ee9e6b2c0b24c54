//! The ready-made clients and checks, against one node that keeps its registers in memory.

use reprise::registers::{self, Op, RegisterClients, Reply, Request, Value};
use reprise::*;
use reprise_plan::{Outcome, Plan, ReadAfterWrite, Seed};
use std::collections::BTreeMap;

const FLAWS: [&str; 6] = [
    "none",
    "ignores_some_writes",
    "applies_refused_writes",
    "never_reads",
    "slow",
    "one_on_each_key",
];

/// A protocol of the store's own, in which every byte of a frame is inverted.
fn inverted(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| !byte).collect()
}

struct Store {
    flaw: &'static str,
    dialect: fn(&[u8]) -> Vec<u8>,
    inbox: Inbox,
    registers: BTreeMap<u32, Value>,
}

impl Node for Store {
    fn handle(&mut self, host: &mut dyn Host, event: Event<'_>) {
        let Event::Received { conn, bytes } = event else { return };
        for Request { id, op } in self.inbox.feed(conn, &(self.dialect)(bytes)).unwrap() {
            if self.flaw == "slow" {
                (0..4).for_each(|_| host.disk().sync().unwrap());
            }
            let register = self.registers.entry(op.key()).or_default();
            let flaw = match (self.flaw, op.key()) {
                ("one_on_each_key", 0) => "ignores_some_writes",
                ("one_on_each_key", 1) if id > 200 => "applies_refused_writes",
                (flaw, _) => flaw,
            };
            let reply = match (flaw, op, id % 8) {
                ("ignores_some_writes", Op::Write { .. }, 0) => Reply::Done(0),
                ("applies_refused_writes", Op::Write { .. }, 0) => {
                    op.apply(register);
                    Reply::Refused { leader: None }
                }
                ("never_reads", Op::Read { .. }, _) => continue,
                _ => Reply::Done(op.apply(register)),
            };
            host.write(conn, &(self.dialect)(&encode(&reply)));
        }
    }
}

/// With more nodes than one, each still keeps registers of its own.
struct Unreplicated<const INVERTS: bool, const NODES: u8 = 1>(&'static str, RegisterClients);

impl<const INVERTS: bool, const NODES: u8> System for Unreplicated<INVERTS, NODES> {
    type Node = Store;

    fn spec() -> Spec {
        Spec {
            name: "lone",
            nodes: NODES,
            operations: registers::OPERATIONS,
            properties: &[registers::LINEARIZABILITY, registers::LIVENESS],
            settings: vec![Setting { name: "flaw".into(), default: 0, min: 0, max: 5 }],
            reference_profile: "duration = '20s'\ncalm = '3s'\nonly_faults = ['pause']\n\
                bursts.count = 0\nworkload = { keys = 3, omit_percent = 0 }\n\
                faults.pause = { every = '5s', lasts = '700ms' }",
            ..Spec::default()
        }
    }

    fn new(setup: &Setup<'_>) -> Result<Self, PlanError> {
        let mut clients = RegisterClients::new(setup, NODES);
        if INVERTS {
            clients = clients
                .speaking(|request| inverted(&encode(request)), |bytes| decode(&inverted(bytes)));
        }
        Ok(Unreplicated(FLAWS[setup.settings["flaw"] as usize], clients))
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<Store> + 'static {
        let flaw = self.0;
        let dialect = if INVERTS { inverted } else { <[u8]>::to_vec };
        move |_, _| {
            Some(Store { flaw, dialect, inbox: Inbox::default(), registers: BTreeMap::new() })
        }
    }

    fn drive(&mut self, clients: &mut dyn Clients, event: ClientEvent) -> Result<(), Violation> {
        self.1.drive(clients, &event);
        Ok(())
    }

    fn last_progress(&self) -> Option<Span> {
        self.1.last_progress()
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        self.1.check(world)
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        self.1.stats(stats);
    }
}

fn run<const INVERTS: bool>(flaw: &str) -> impl Iterator<Item = Outcome> {
    let flaw = FLAWS.iter().position(|&known| known == flaw).unwrap();
    (0..8).map(move |seed| {
        let mut plan = reprise::expand::<Unreplicated<INVERTS>>(
            &reprise::Profile::reference::<Unreplicated<INVERTS>>(),
            Seed(seed),
        );
        plan.settings.insert("flaw".into(), flaw as u64);
        reprise::run::<Unreplicated<INVERTS>>(&plan, &mut ()).unwrap()
    })
}

#[test]
fn a_sound_store_passes_with_no_hints_although_requests_time_out() {
    let outcomes: Vec<Outcome> = run::<false>("none").collect();
    assert!(outcomes.iter().any(|outcome| outcome.stats["ops_unanswered"] > 0));
    for outcome in outcomes {
        assert_eq!(outcome.violation, None);
        assert!(outcome.stats["writes_acked"] > 20);
    }
}

#[test]
fn the_final_reads_do_not_swamp_a_slow_store_with_many_keys() {
    type Lone = Unreplicated<false>;
    let mut plan = reprise::expand::<Lone>(&reprise::Profile::reference::<Lone>(), Seed(0));
    plan.settings = [("flaw".into(), 4)].into();
    (plan.workload.keys, plan.workload.rate, plan.faults) = (2_000, 1, Vec::new());
    let outcome = reprise::run::<Lone>(&plan, &mut ()).unwrap();
    assert_eq!((outcome.violation, outcome.stats["ops_unanswered"]), (None, 0));
    assert!(outcome.stats["ops_ok"] > 2_000);
}

#[test]
fn each_flaw_breaks_its_property() {
    for (flaw, property) in [
        ("ignores_some_writes", "linearizability"),
        ("applies_refused_writes", "linearizability"),
        ("never_reads", "liveness"),
    ] {
        for outcome in run::<false>(flaw) {
            assert_eq!(
                outcome.violation.map(|it| it.property).as_deref(),
                Some(property),
                "{flaw}"
            );
        }
    }
}

#[test]
fn the_clients_can_speak_a_stores_own_protocol() {
    for outcome in run::<true>("none") {
        assert_eq!(outcome.violation, None);
        assert!(outcome.stats["writes_acked"] > 20);
    }
}

#[test]
fn reads_after_writes_reach_a_node_that_ordinary_load_never_asks() {
    type Pair = Unreplicated<false, 2>;
    let profile = "workload.clients = 1\nfaults.pause.lasts = '10ms'";
    let profile = reprise::Profile::parse::<Pair>(profile).unwrap();
    let mut plan = reprise::expand::<Pair>(&profile, Seed(0));
    plan.settings.clear();
    let violation = |plan: &Plan| reprise::run::<Pair>(plan, &mut ()).unwrap().violation;
    assert_eq!(violation(&plan), None);

    let (never, read_all) = (Span::ZERO, false);
    plan.workload.read_after_write = Some(ReadAfterWrite {
        from: Span::ZERO,
        keys: 1,
        write_every: never,
        writes_for: never,
        poll_every: never,
        read_all,
    });
    assert_eq!(violation(&plan).unwrap().property, "linearizability");
}

#[test]
fn a_calm_in_which_no_store_could_recover_is_refused_unless_liveness_is_left_out() {
    let parse = reprise::Profile::parse::<Unreplicated<false>>;
    for calm in ["0s", "1ms", "1s"] {
        assert_eq!(parse(&format!("calm = '{calm}'")).unwrap_err().field, "calm");
    }
    assert!(parse("calm = '0s'\nreport.properties = ['linearizability']").is_ok());
    assert!(parse("calm = '3s'").is_ok());
}

#[test]
fn of_a_hundred_million_keys_those_that_were_written_are_read_back() {
    type Lone = Unreplicated<false>;
    let profile = reprise::Profile::parse::<Lone>("workload.keys = 100000000").unwrap();
    let mut plan = reprise::expand::<Lone>(&profile, Seed(0));
    (plan.workload.key_skew, plan.workload.zipf) = (1, false);
    let mut outcome = |flaw| {
        plan.settings = [("flaw".into(), flaw)].into();
        reprise::run::<Lone>(&plan, &mut ()).unwrap()
    };
    assert_eq!(outcome(0).violation, None);
    let ignores_writes = FLAWS.iter().position(|&it| it == "ignores_some_writes").unwrap();
    assert_eq!(outcome(ignores_writes as u64).violation.unwrap().property, "linearizability");
}

#[test]
fn an_ignored_violation_hides_no_later_one() {
    type Lone = Unreplicated<false>;
    let mut plan = reprise::expand::<Lone>(&reprise::Profile::reference::<Lone>(), Seed(0));
    (plan.settings, plan.workload.rate) = ([("flaw".into(), 5)].into(), 100);
    while let Some(Violation { property, symptom, .. }) =
        reprise::run::<Lone>(&plan, &mut ()).unwrap().violation
    {
        plan.report.ignore.push(reprise_plan::IgnoredSymptom { property, symptom });
    }
    let later = &plan.report.ignore[1..];
    assert!(later.iter().any(|it| it.symptom == "refused write took effect"), "{:?}", plan.report);
}

#[test]
fn a_run_that_ignores_a_violation_of_linearizability_is_not_checked_to_its_end_and_says_so() {
    type Lone = Unreplicated<false>;
    let mut plan = reprise::expand::<Lone>(&reprise::Profile::reference::<Lone>(), Seed(0));
    let is_unchecked = |outcome: &reprise_plan::Outcome| {
        let is_told = outcome.stats.keys().any(|name| name.contains("an ignored one may hide"));
        assert_eq!(is_told, outcome.cut_short);
        is_told
    };
    (plan.settings, plan.workload.rate) = ([("flaw".into(), 5)].into(), 100);
    let mut outcome = reprise::run::<Lone>(&plan, &mut ()).unwrap();
    assert!(!is_unchecked(&outcome));
    while let Some(Violation { property, symptom, .. }) = outcome.violation {
        plan.report.ignore.push(reprise_plan::IgnoredSymptom { property, symptom });
        outcome = reprise::run::<Lone>(&plan, &mut ()).unwrap();
    }
    assert!(is_unchecked(&outcome));

    plan.settings.insert("flaw".into(), 0);
    assert!(!is_unchecked(&reprise::run::<Lone>(&plan, &mut ()).unwrap()));
}
