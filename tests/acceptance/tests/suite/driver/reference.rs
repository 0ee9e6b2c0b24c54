//! The tester on chainkv itself: what a reference seed is, and what it finds.

use crate::support::*;

#[test]
fn a_bug_that_is_not_in_the_zoo_is_found_shrunk_replayed_and_its_fix_verified() {
    isolated(|t| {
        let [buggy, clean] = [Build::ChainkvLongLease, Build::Chainkv].map(|it| t.build(it));
        let [_, id] = ["", "--guided"].map(|search| {
            let limits = "--seeds=0..100000 --first --budget=120 -j2";
            let found = &t.reprise(1, format!("hunt {buggy} {search} {limits}"))["findings"][0];
            assert!(["lease", "linearizability"].contains(&found["property"].text()), "{found}");
            t.reprise(0, format!("replay {} {clean}", found["plan"]));
            assert_minimal(t, &found["plan"], &buggy);
            assert_eq!(
                assert_same_everywhere(t, &format!("{} {buggy}", found["plan"]))["status"],
                1
            );
            found["id"].clone()
        });
        t.reprise(1, format!("explain {id} --html=page.html -j2"));
        t.reprise(1, format!("verify {id} {buggy} -j2"));
        assert_eq!(t.reprise(0, format!("verify {id} {clean} --seeds=20 -j2"))["verdict"], "fixed");
    });
}

#[test]
fn a_leak_that_soon_settles_is_found_and_named() {
    isolated(|t| {
        let hunt = t.reprise(1, format!("hunt {} --seeds=0..8 -j2", t.build(Build::ChainkvLeak)));
        assert_eq!(hunt["findings"].each("kind"), ["nondeterminism"]);
        assert!(hunt["findings"][0]["symptom"].text().contains("HIGHEST"), "{hunt}");
    });
}

#[test]
fn the_readmes_example_finds_and_shrinks_its_bug() {
    isolated(|t| {
        let readme = read(format!("{ROOT}/README.md"));
        let example = regex::Regex::new(r"reprise (hunt [^#`\n]*--patch [^#`\n]*)").unwrap();
        let words = format!("{} -j2", &example.captures(&readme).expect("an example")[1]);
        let patch = words.split(' ').find(|word| word.ends_with(".patch")).unwrap();
        let patch = read(format!("{ROOT}/{patch}"));
        let found = &t.start_reprise("-C \"$ROOT\"", words).answer(1)["findings"][0];
        let breaks = patch.lines().find_map(|line| line.strip_prefix("Breaks: ")).unwrap();
        assert!(breaks.split(", ").any(|it| found["property"] == it), "not its bug: {found}");
        assert!(found["faults_after"].count() <= 5, "it was not shrunk: {found}");
    });
}

fn median(mut numbers: Vec<u64>) -> u64 {
    numbers.sort();
    numbers[numbers.len() / 2]
}

/// The answers of `reprise COMMAND SEED` on chainkv.
fn for_seeds(t: &Case, command: &str, seeds: std::ops::Range<u64>) -> Vec<Value> {
    let (clean, seeds) = (t.build(Build::Chainkv), Vec::from_iter(seeds));
    let ask = |seed: &u64| t.reprise(0, format!("{command} {seed} {clean}"));
    together(seeds.chunks(seeds.len() / 4), |some| Vec::from_iter(some.iter().map(ask))).concat()
}

#[test]
fn the_median_reference_seed_does_the_work_that_is_promised() {
    isolated(|t| {
        let clean = t.build(Build::Chainkv);
        let summary = &t.reprise(0, format!("hunt {clean} --seeds=5000..5101 -j4"))["stats"];
        let runs = for_seeds(t, "replay", 5000..5101);
        assert!(runs.iter().all(|run| run["simulated_seconds"].as_f64() >= Some(600.0)));
        for (name, least) in [
            ("ops_ok", 30_000),
            ("writes_acked", 15_000),
            ("crashes", 5),
            ("chain_changes", 3),
            ("checkpoints", 1),
            ("log_trims", 1),
            ("catch_ups", 1),
            ("bursts", 20),
        ] {
            let counts: Vec<_> = runs.iter().map(|run| run["stats"][name].count()).collect();
            assert_eq!(summary[name]["total"], counts.iter().sum::<u64>());
            let (median, said) = (median(counts), summary[name]["median"].count());
            assert!(median >= least, "the median of {name} is {median}");
            assert!(99 * median <= 100 * said && said <= median, "{name}: {said}, but {median}");
        }
        for name in ["crashes", "chain_changes"] {
            let in_flight = summary[format!("{name}_in_flight")]["total"].count();
            assert!(2 * in_flight >= summary[name]["total"].count(), "{name}: {in_flight}");
        }
        let bursts = |plan: &Value| {
            let all = plan["workload"]["bursts"].list().iter();
            all.filter(|burst| burst["rate"].count() >= 60_000).count() as u64
        };
        assert!(median(for_seeds(t, "plan", 5000..5101).iter().map(bursts).collect()) >= 20);

        // The trace confirms a count that the build reports.
        let run = t.reprise(0, format!("replay 5000 {clean} --trace=trace"));
        t.run(r#"grep '"boot"' trace >boots"#);
        fs::remove_file("trace").unwrap();
        let boots = read_events("boots").into_iter().filter(|event| event["kind"] == "boot");
        let nodes: Vec<_> = boots.map(|event| event["actor"]["node"].count()).collect();
        assert_eq!(run["stats"]["boots"], nodes.len());
        assert_eq!(BTreeSet::from_iter(nodes).len(), 5);
    });
}

#[test]
fn chainkv_leaves_the_same_trace_on_any_machine() {
    isolated(|t| {
        let clean = t.build(Build::Chainkv);
        together([(20, 1..5), (30, 5000..5002)], |(seconds, seeds)| {
            t.file(&format!("{seconds}.toml"), format!("duration = '{seconds}s'"));
            for seed in seeds {
                assert_same_everywhere(t, &format!("{seed} {clean} --profile=$PWD/{seconds}.toml"));
            }
        });
    });
}

#[test]
fn three_seeds_in_ten_have_slow_disks_and_clients_feel_them() {
    isolated(|t| {
        let plans = for_seeds(t, "plan", 0..500);
        let slow = plans.iter().filter(|it| it["faults"].to_string().contains("disk_slow")).count();
        let blocked = plans.iter().filter(|it| it["settings"]["stalls_block_writes"] == 1).count();
        // Each range is four standard deviations to either side.
        assert!((110..=190).contains(&slow), "{slow} seeds of 500 have slow disks");
        assert!((205..=295).contains(&blocked), "in {blocked} of 500, a stall blocks writes");

        let clean = t.build(Build::Chainkv);
        let quiet = "duration = '20s'\nonly_faults = []\nbursts.count = 0\nsiege.percent = 0
            workload = { clients = 1, rate = 1, mix = { set = 1 } }
            settings = { network_tail_us = 2000, sync_tail_us = 5000, stall_ms = 2000 }";
        let mut plan =
            t.reprise(0, format!("plan 0 {clean} --profile={}", t.file("p.toml", quiet)));
        for millis in [0, 100, 200] {
            let slow = json!({"disk_slow": {"by": format!("{millis}ms")}});
            let fault = json!({"at": "5s", "lasts": "10s", "target": "all", "do": slow});
            plan["faults"] = if millis == 0 { json!([]) } else { json!([fault]) };
            let stats =
                &t.reprise(0, format!("replay {} {clean}", t.file("plan.json", &plan)))["stats"];
            // The members' syncs overlap, so a write waits for one sync or two.
            let waited = stats["longest_wait_ms"].count();
            assert!((millis..=2 * millis + 300).contains(&waited), "{millis} ms cost {waited}");
            assert_eq!(stats["chain_changes"], 0);
        }
    });
}

#[test]
fn the_tester_knows_nothing_of_the_store_and_this_suite_links_neither() {
    isolated(|t| {
        let listing = t.run("-C \"$ROOT\" cargo metadata --no-deps --format-version=1");
        for package in serde_json::from_str::<Value>(&listing).unwrap()["packages"].list() {
            let name = package["name"].text();
            for ours in package["dependencies"].list().iter().filter(|it| it["path"].is_string()) {
                assert_ne!(name, "acceptance");
                assert!(!name.starts_with("reprise") || !ours["name"].text().contains("chainkv"));
            }
        }
        let is_no_std = |line: &str| line.starts_with("#![") && line.contains("no_std");
        for folder in ["reprise/host", "chainkv/core"] {
            assert!(read(format!("{ROOT}/{folder}/src/lib.rs")).lines().any(is_no_std), "{folder}");
        }
        t.start_reprise("-C \"$ROOT\"", "zoo --apply-only").answer(0);
    });
}
