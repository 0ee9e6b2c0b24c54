use crate::lab::{Lab, plan};
use crate::ticker::Ticker;
use reprise::{Profile, expand, run};
use reprise_plan::{Action, FaultKind, Plan, Seed, Span};
use serde_json::{Value, json};

type Toy = Lab<Ticker>;

#[test]
fn a_bad_plan_names_the_field() {
    let blamed = |pointer: &str, value: Value| {
        let good = plan(json!([{ "at": "1s", "target": "all", "do": "crash" }]));
        let mut json = serde_json::to_value(good).unwrap();
        let (parent, key) = pointer.rsplit_once('/').unwrap();
        json.pointer_mut(parent).unwrap()[key] = value;
        let outcome =
            Plan::from_json(&json.to_string()).and_then(|plan| run::<Toy>(&plan, &mut ()));
        outcome.unwrap_err().field
    };
    for (pointer, value, field) in [
        ("/calm_at", json!("18000000000000s"), "calm_at"),
        ("/settings/depth", json!(1), "settings.depth"),
        ("/settings/width", json!(65), "settings.width"),
        (
            "/luck_changes",
            json!([{ "at": "2s", "luck": "1" }, { "at": "1s", "luck": "2" }]),
            "luck_changes[1].at",
        ),
        ("/workload/clients", json!(0), "workload.clients"),
        ("/workload/rate", json!(4_000_000_000u32), "workload.rate"),
        ("/workload/value_bytes_min", json!(9), "workload.value_bytes_min"),
        ("/workload/mix/put", json!(1), "workload.mix.put"),
        ("/faults/0/lasts", json!("18000000000000s"), "faults[0].lasts"),
        ("/faults/0/on", json!({ "probe": "nowhere" }), "faults[0].on.probe"),
        ("/faults/0/target", json!("prober"), "faults[0].target"),
        ("/faults/0/target", json!({ "nodes": [3] }), "faults[0].target"),
        ("/faults/0/target", json!({ "all_but": { "role": "king" } }), "faults[0].target"),
        (
            "/faults/0/do",
            json!({ "loss": { "per_million": 2000000 } }),
            "faults[0].do.loss.per_million",
        ),
        (
            "/faults/0/do",
            json!({ "clog": { "per_million": 1, "kind": "x" } }),
            "faults[0].do.clog.kind",
        ),
        (
            "/faults/0/do",
            json!({ "buggify": { "site": "x", "per_million": 1 } }),
            "faults[0].do.buggify.site",
        ),
        (
            "/faults/0/do",
            json!({ "clock_drift": { "per_million": 20000 } }),
            "faults[0].do.clock_drift.per_million",
        ),
        (
            "/faults/0/do",
            json!({ "clock_break": { "micros": i64::MIN } }),
            "faults[0].do.clock_break.micros",
        ),
    ] {
        assert_eq!(blamed(pointer, value), field);
    }
}

#[test]
fn a_bad_profile_names_the_field() {
    for (text, field) in [
        ("durration = \"1s\"", "durration"),
        ("duration = 600", "duration"),
        ("duration = 600s", "duration"),
        ("duration = \"0s\"", "duration"),
        ("workload = 3", "workload"),
        ("workload.clients = [9, 2]", "workload.clients"),
        ("workload.clients = -1", "workload.clients"),
        ("workload.keys = [1, 2, 3]", "workload.keys"),
        ("workload.mix = { put = 1 }", "workload.mix.put"),
        ("workload.mix = { get = 0 }", "workload.mix"),
        ("bursts.lasts = \"100000s\"", "bursts.rate"),
        ("settings.width = 65", "settings.width"),
        ("settings.depth = { range = 1 }", "settings.depth"),
        ("only_faults = [\"flood\"]", "only_faults[0]"),
        ("faults.flood.percent = 1", "faults.flood"),
        ("faults.crash.by = \"1s\"", "faults.crash.by"),
        ("faults.crash.percent = 101", "faults.crash.percent"),
        ("faults.crash.every = \"0s\"", "faults.crash.every"),
        ("buggify.sites.nowhere = 5", "buggify.sites.nowhere"),
    ] {
        assert_eq!(Profile::parse::<Toy>(text).unwrap_err().field, field, "{text}");
    }
}

#[test]
fn a_profile_with_old_names_means_the_same_as_one_with_the_new() {
    let expanded = |text| expand::<Toy>(&Profile::parse::<Toy>(text).unwrap(), Seed(1));
    let old =
        "spells.percent = 0\nsiege.percent = 100\naim.roles = ['primary']\nsettings.breadth = 9";
    let new = "load_windows.percent = 0\nlong_fault.percent = 100\naim.roles = ['leader']\nsettings.width = 9";
    assert_eq!(expanded(old), expanded(new));
    assert_ne!(expanded(old), expanded(""));
}

#[test]
fn a_plan_with_old_names_runs_like_one_with_the_new() {
    let outcome = |role, kind, setting: &str| {
        let loss = json!({ "loss": { "per_million": 500_000, "kind": kind, "to": { "all_but": { "role": role } } } });
        let mut plan = plan(json!([{ "at": "1s", "lasts": "1s", "target": "all", "do": loss }]));
        plan.settings.insert(setting.into(), 9);
        run::<Toy>(&plan, &mut ()).unwrap()
    };
    let old = outcome("primary", "uneven", "breadth");
    assert!(old.faults[0].count > 0);
    assert_eq!(old, outcome("leader", "odd", "width"));
}

#[test]
fn every_kind_of_fault_has_defaults() {
    for kind in FaultKind::ALL.iter().filter(|&&kind| kind != FaultKind::Buggify) {
        let profile = Profile::parse::<Toy>(&format!("faults.{kind}.percent = 1"));
        assert!(profile.is_ok(), "add `{kind}` under [faults] in src/profile/defaults.toml");
    }
}

#[test]
fn a_short_profile_changes_only_what_it_mentions() {
    let text = "only_faults = [\"pause\"]\nfaults.pause.every = \"2s\"\nworkload.mix = { set = 1 }";
    let plan = expand::<Toy>(&Profile::parse::<Toy>(text).unwrap(), Seed(1));
    let reference = expand::<Toy>(&Profile::reference::<Toy>(), Seed(1));
    assert!(
        plan.faults.len() == 10 && plan.faults.iter().all(|fault| fault.action == Action::Pause)
    );
    assert!(plan.workload.mix.keys().eq(["set"]));
    assert_eq!((plan.calm_at, &plan.settings), (Span::secs(20), &reference.settings));
}

#[test]
fn each_seed_leaves_some_kinds_of_fault_out_and_each_kind_is_in_some_seeds() {
    let profile = Profile::parse::<Toy>(
        "duration = \"600s\"\nfaults.access_stall.percent = 50\nfaults.site_stall.percent = 50",
    )
    .unwrap();
    let plans: Vec<Plan> = (0..200).map(|seed| expand::<Toy>(&profile, Seed(seed))).collect();
    let has = |plan: &Plan, kind| plan.faults.iter().any(|fault| fault.action.kind() == kind);
    for &kind in FaultKind::ALL {
        let seeds = plans.iter().filter(|plan| has(plan, kind)).count();
        assert!((20..195).contains(&seeds), "{kind} is in {seeds} seeds");
    }
    assert!(plans.iter().any(|plan| plan.workload.mix.len() == 1));
}

#[test]
fn profiles_at_the_limits_give_plans_that_run() {
    let extremes = |lasts: &str| {
        let mut text = String::from("duration = \"2s\"\ncalm = \"0s\"\nbursts.count = 0\n");
        for kind in FaultKind::ALL.iter().filter(|&&kind| kind != FaultKind::Buggify) {
            text += &format!("faults.{kind}.every = \"2s\"\n");
        }
        for kind in ["crash", "pause", "suspend", "duplicate", "swizzle", "clock_drift"] {
            text += &format!("faults.{kind}.lasts = \"{lasts}\"\n");
        }
        for kind in ["reorder", "rollback", "clock_offset", "clock_break"] {
            text += &format!("faults.{kind}.by = \"{lasts}\"\n");
        }
        text
    };
    for text in [extremes("0s"), extremes("864000s"), "duration = \"1ms\"".into()] {
        let profile = Profile::parse::<Toy>(&text).unwrap();
        for seed in (0..50).map(Seed) {
            assert_eq!(
                run::<Toy>(&expand::<Toy>(&profile, seed), &mut ()).unwrap().violation,
                None
            );
        }
    }
}
