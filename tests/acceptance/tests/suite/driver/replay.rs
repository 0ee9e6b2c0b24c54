//! A run is a function of its build and its plan, and of nothing else.

use crate::support::*;

#[test]
fn a_seed_gives_the_same_trace_and_violation_on_any_machine() {
    isolated(|t| {
        let buggy = t.build(Build::Two);
        let runs =
            Value::from_iter((0..12).map(|it| assert_same_everywhere(t, &format!("{it} {buggy}"))));
        assert_eq!(BTreeSet::from_iter(runs.each("file")).len(), 12);
        assert!([0, 1].iter().all(|&status| runs.list().iter().any(|it| it["status"] == status)));
        for crash in ["panic", "segfault", "recursion"] {
            t.file("p.toml", format!("settings.{crash} = 1"));
            let words = format!("1 {buggy} --profile=$PWD/p.toml");
            assert_eq!(assert_same_everywhere(t, &words)["status"], 1);
        }
    });
}

#[test]
fn results_and_shrunk_plans_do_not_depend_on_the_number_of_jobs() {
    isolated(|t| {
        let buggy = t.build(Build::Two);
        let [one, two, five] = [1, 2, 5].map(|jobs| {
            let hunt = t.reprise(1, format!("hunt {buggy} --seeds=0..600 -j{jobs}"));
            let failing = failing(t, "", "state");
            let shrink = |seed| t.reprise(1, format!("shrink {seed} {buggy} -j{jobs}"));
            let plans: Vec<_> = failing[..5].iter().map(|it| read(shrink(it)["plan"].text())).collect();
            let listed: Vec<_> = hunt["findings"].each("plan").into_iter().map(read).collect();
            json!({"failing": failing, "plans": plans, "listed": listed, "stats": hunt["stats"], "coverage": hunt["coverage"]})
        });
        assert_same(&two, &one);
        assert_same(&five, &one);
    });
}

#[test]
fn a_copy_of_the_state_needs_no_cargo_and_a_damaged_build_is_refused() {
    isolated(|t| {
        let (inside, patch) = (t.inside("tickets"), t.patch(Build::Common));
        let hunt = t
            .start_reprise(&inside, format!("hunt --optimised --patch={patch} --seeds=0..50 -j2"))
            .answer(1);
        let (finding, build) = (hunt["findings"][0]["id"].text(), hunt["build_id"].text());
        let here = fingerprint(t, "", finding);
        fs::rename("state", "a cópy").unwrap();
        let copy = "--state=\"$PWD/a cópy\"";
        let bare =
            |status, words: &str| t.start_reprise("-i", format!("{words} {copy}")).answer(status);
        assert_eq!(fingerprint(t, "-i", &format!("{finding} {copy}")), here);
        bare(1, &format!("explain {finding} -j2"));
        bare(1, &format!("hunt --build={} --seeds=0..50 -j2", &build[..8]));
        for listing in ["findings", "report hunt-1"] {
            bare(0, listing)["findings"].each("plan").into_iter().for_each(|plan| _ = read(plan));
        }

        let path = format!("a cópy/builds/{build}");
        let mut damaged = fs::read(&path).unwrap();
        let middle = damaged.len() / 2;
        damaged[middle] ^= 1;
        fs::remove_file(&path).unwrap();
        t.start_reprise(&inside, format!("replay {finding} {copy}")).answer(2);
        fs::write(&path, damaged).unwrap();
        t.run(format!("chmod 755 '{path}'"));
        t.start_reprise(&inside, format!("replay {finding} {copy}")).answer(2);
        t.start_reprise(&inside, format!("build --optimised --patch={patch} {copy}")).answer(0);
        assert_eq!(fingerprint(t, "-i", &format!("{finding} {copy}")), here);
    });
}

#[test]
fn an_edit_to_a_plan_takes_effect_and_disturbs_nothing_before_it() {
    isolated(|t| {
        let clean = t.build(Build::Clean);
        let events = |plan: &Value| {
            t.reprise(0, format!("replay {} {clean} --trace=trace", t.file("plan.json", plan)));
            read_events("trace")
        };
        for seed in 0..20 {
            let mut plan = t.reprise(0, format!("plan {seed} {clean}"));
            let before = events(&plan);
            let [as_plan, as_seed] = [format!("plan.json {clean}"), format!("{seed} {clean}")];
            assert_eq!(fingerprint(t, "", &as_plan), fingerprint(t, "", &as_seed));
            let crash = json!({"at": "15s", "lasts": "1s", "target": "all", "do": "crash"});
            plan["faults"].as_array_mut().unwrap().push(crash);
            let after = events(&plan);
            let (first, _) = after.iter().zip(&before).find(|(a, b)| a != b).expect("a change");
            let seconds = first["at"].text().trim_end_matches('s').parse::<f64>();
            assert!(seconds.is_ok_and(|it| it >= 15.0), "seed {seed} changed from {first}");
        }
    });
}
