//! Variations of the plans of earlier bugs.

use crate::lab::{Lab, Toy};
use reprise::{Attempt, Inspector, Observation, Profile, Search};
use reprise_host::{Event, Host, Node, NodeId};
use reprise_plan::{Action, Burst, Plan, SearchStep, Seed, Span, Violation};
use serde_json::json;

const PROFILE: &str = "only_faults = ['crash', 'wipe', 'rollback', 'partition', 'lull']
    aim.episode_gap = ['1ms', '1s']
    faults.partition.lasts = ['10ms', '2s']";
/// No random plan restarts one node so often.
const BOOTS: u64 = 50;

/// Counts its boots in the length of a file. It breaks if it gets back a disk with the last of those, after
/// it has lost that disk.
struct Forgetful;

impl Toy for Forgetful {
    fn boot(_: NodeId, host: &mut dyn Host) -> Option<Forgetful> {
        let disk = host.disk();
        let file = disk.open("boots").or_else(|_| disk.create("boots")).ok()?;
        let boots = file.size().ok()?;
        file.write(boots, b"x").and_then(|()| file.sync()).and_then(|()| disk.sync()).ok()?;
        host.emit(&boots);
        Some(Forgetful)
    }

    fn observe(world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        let Observation::Emitted { node, event } = seen else { return Ok(()) };
        let was_wiped = |damage: &reprise::Damage| {
            damage.node == node && damage.kind == reprise::DamageKind::Wipe
        };
        match event.downcast_ref::<u64>() >= Some(&BOOTS) && world.damage().iter().any(was_wiped) {
            true => Err(Violation::new("unbroken", "a lost disk is back", "")),
            false => Ok(()),
        }
    }
}

impl Node for Forgetful {
    fn handle(&mut self, _: &mut dyn Host, _: Event<'_>) {}
}

/// It goes as far as losing the disk. Its partition is longer, and its load sharper, than the profile's.
fn precedent() -> Box<Plan> {
    let fault = |millis: u64, lasts: &str, action| json!({"at": format!("{millis}ms"), "lasts": lasts, "target": {"nodes": [0]}, "do": action});
    let mut faults = Vec::from_iter((1..=BOOTS).map(|nth| fault(nth * 80, "10ms", json!("crash"))));
    faults.extend([
        fault(5_000, "10ms", json!("wipe")),
        fault(1_000, "7s", json!({"partition": {}})),
    ]);
    let workload = json!({
        "clients": 4, "mix": {"set": 1}, "keys": 8, "key_skew": 1, "value_bytes_min": 8,
        "value_bytes_max": 16, "rate": 1_000, "only_during": [{"from": "2s", "until": "2100ms"}],
    });
    let plan = json!({"luck": "0", "calm_at": "9s", "calm_for": "1s", "workload": workload, "faults": faults});
    serde_json::from_value(plan).unwrap()
}

fn search() -> Search {
    let profile = Profile::parse::<Lab<Forgetful>>(PROFILE).unwrap();
    Search::new::<Lab<Forgetful>>(profile, Seed(0), &Default::default())
}

fn fails(search: &mut Search, step: SearchStep) -> bool {
    let mut prepared = search.prepare(step).unwrap();
    loop {
        match search.run::<Lab<Forgetful>>(prepared, &mut ()).unwrap() {
            Attempt::Again(again) => prepared = *again,
            Attempt::Finished(run) => return run.violation.is_some(),
        }
    }
}

#[test]
fn a_step_from_a_precedent_finds_a_sibling_that_the_search_alone_does_not() {
    let (mut alone, mut with_precedent) = (search(), search());
    assert!(!(0..600).any(|_| fails(&mut alone, SearchStep::Propose)));
    assert!(!fails(&mut with_precedent, SearchStep::Adopt(precedent())));
    assert!((0..600).any(|_| fails(&mut with_precedent, SearchStep::Vary(precedent()))));
}

#[test]
fn a_precedent_keeps_its_long_faults_and_its_lulls_within_the_profile() {
    let plan = search().prepare(SearchStep::Adopt(precedent())).unwrap().plan().clone();
    let total = |is_wanted: fn(&Action) -> bool| {
        let faults = plan.faults.iter().filter(|fault| is_wanted(&fault.action));
        faults.fold(0, |sum, fault| sum + fault.lasts.as_micros()) / 1_000
    };
    assert!((7_000..7_020).contains(&total(|action| matches!(action, Action::Partition { .. }))));
    assert_eq!(total(|action| matches!(action, Action::Lull { .. })), 8_900);
    assert_eq!(operations_within(&plan, 2_000..2_100), 100);
}

/// Those of all its bursts, to the nearest twenty. Each must lie within these milliseconds.
fn operations_within(plan: &Plan, millis: std::ops::Range<u64>) -> u64 {
    let (bursts, [from, until]) =
        (&plan.workload.bursts, [millis.start, millis.end].map(Span::millis));
    assert!(bursts.iter().all(|burst| from <= burst.at && burst.at + burst.lasts <= until));
    (bursts.iter().map(|burst| burst.operations()).sum::<u128>() as u64 + 10) / 20 * 20
}

#[test]
fn a_precedent_keeps_the_operations_of_load_that_the_profile_does_not_allow() {
    let fitted = |rate, bursts| {
        let mut plan = precedent();
        (plan.workload.only_during, plan.workload.rate, plan.workload.bursts) =
            (None, rate, bursts);
        search().prepare(SearchStep::Adopt(plan)).unwrap().plan().clone()
    };
    let long_burst = fitted(0, vec![Burst::new(Span::secs(3), Span::secs(1), 2_000)]);
    assert_eq!(operations_within(&long_burst, 3_000..4_000), 2_000);
    assert!(long_burst.faults.iter().any(|fault| matches!(fault.action, Action::Lull { .. })));

    let steady = fitted(300, Vec::new());
    let excess = u64::from(300 - steady.workload.rate) * 9;
    assert!(operations_within(&steady, 0..9_000).abs_diff(excess) <= 20);
}

#[test]
fn the_operations_that_a_profile_demands_do_not_crowd_out_a_precedents_own() {
    let profile =
        format!("{PROFILE}\nworkload.essential = ['get']\nworkload.mix = {{ get = 30, set = 20 }}");
    let profile = Profile::parse::<Lab<Forgetful>>(&profile).unwrap();
    let mut search = Search::new::<Lab<Forgetful>>(profile, Seed(0), &Default::default());
    let prepared = search.prepare(SearchStep::Adopt(precedent())).unwrap();
    let mix = &prepared.plan().workload.mix;
    assert!(mix["get"] > 0 && mix["set"] > 20 * mix["get"], "{mix:?}");
}

#[test]
fn every_variation_is_a_plan_that_the_profile_allows() {
    let mut search = search();
    for _ in 0..300 {
        let plan = search.prepare(SearchStep::Vary(precedent())).unwrap().plan().clone();
        let step = SearchStep::Replay(Box::new(plan.clone()), Default::default());
        assert_eq!(*search.prepare(step).unwrap().plan(), plan);
    }
}
