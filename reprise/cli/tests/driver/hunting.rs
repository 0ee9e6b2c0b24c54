//! What a hunt checks, and what it reports.

use crate::workdir::{Workdir, list, number, text};
use serde_json::{Value, json};

#[test]
fn a_clean_hunt_reports_its_work_and_what_never_fired() {
    let workdir = Workdir::new();
    let hunt = workdir.json(0, "hunt --build CLEAN --seeds 0x10..0x74 --jobs 2");
    assert_eq!((number(&hunt["seeds_checked"]), number(&hunt["seeds_failed"])), (100, 0));
    assert_eq!((&hunt["findings"], text(&hunt["status"])), (&json!([]), "finished"));
    for cost in ["cpu_seconds", "slowest_run_ms", "peak_memory_bytes"] {
        assert!(hunt[cost].as_f64().unwrap() > 0.0, "{cost}");
    }
    assert!((0x10..0x74).contains(&text(&hunt["peak_memory_seed"]).parse().unwrap()));
    let never = list(&hunt["never_fired"]["faults"]);
    assert!(never.contains(&json!("wipe")) && !never.contains(&json!("crash")));
    assert!(list(&hunt["coverage"]["buggify_sites"]).iter().all(|site| site["seeds"] != 0));

    assert_eq!(workdir.json(0, &format!("report {}", text(&hunt["campaign"]))), hunt);
    let summary = workdir.run("report --full").text(0);
    for expected in ["No failure in 100 checked seeds", "writes_acked", "boot.recovered", "never:"]
    {
        assert!(summary.contains(expected), "{summary}");
    }
}

#[test]
fn the_results_of_a_hunt_are_those_of_replaying_each_seed() {
    let workdir = Workdir::new();
    workdir.profile("bug.toml", &["bug_unsynced_directory"]);
    let hunt =
        workdir.json(1, "hunt --build CLEAN --profile bug.toml --seeds 0..31 -j2 --no-shrink");

    let replay =
        |seed| workdir.run(&format!("replay {seed} --build CLEAN --profile bug.toml --json"));
    let failing = workdir.json(0, "seeds hunt-1")["failing"].clone();
    let status = |seed: u64| list(&failing).contains(&json!(seed.to_string())).into();
    let replays: Vec<Value> = (0..31).map(|seed| replay(seed).json(status(seed))).collect();
    assert!((1..31).contains(&list(&failing).len()));
    assert_eq!(hunt["seeds_failed"], list(&failing).len());

    let mut done: Vec<_> = replays.iter().map(|run| number(&run["stats"]["ops_ok"])).collect();
    done.sort_unstable();
    assert_eq!(hunt["stats"]["ops_ok"]["total"], done.iter().sum::<u64>());
    assert_eq!(hunt["stats"]["ops_ok"]["median"], done[15]);
}

#[test]
fn an_example_that_is_not_shrunk_is_the_lowest_seed_with_any_number_of_jobs() {
    let workdir = Workdir::new();
    let buggy = workdir.plant("buggy", &["0..10000/1/fresh_reads/stale/Stale."]);
    for jobs in [1, 2, 4, 8] {
        let hunt = format!("hunt {buggy} --seeds 0..8 --no-shrink -j{jobs} --state state-{jobs}");
        assert_eq!(workdir.json(1, &hunt)["findings"][0]["example_seed"], "0", "-j{jobs}");
    }
}

#[test]
fn fresh_seeds_differ_each_time_and_a_limit_ends_the_hunt() {
    let workdir = Workdir::new();
    let timed = workdir.json(0, "hunt --build CLEAN --seconds 0.3 --jobs 1");
    let paid = workdir.json(0, "hunt --build CLEAN --budget 0.3 --jobs 1");
    assert_ne!(timed["first_seed"], paid["first_seed"]);
    assert!(timed["elapsed_seconds"].as_f64().unwrap() >= 0.3);
    assert!(paid["cpu_seconds"].as_f64().unwrap() >= 0.3);
}

#[test]
fn a_hunt_for_so_many_runs_makes_exactly_those_and_the_same_ones_each_time() {
    for (search, seeds, short_runs) in [("", 2, 248), ("--guided", 0, 250), ("--blind", 250, 0)] {
        let hunt = || {
            let workdir = Workdir::new();
            workdir.write("brief.toml", "duration = \"2s\"");
            let words = format!("hunt --build CLEAN --profile brief.toml --runs 250 -j1 {search}");
            workdir.json(0, &words)
        };
        let (first, second) = (hunt(), hunt());
        assert!(first["seeds_checked"] == seeds && first["guided_runs"] == short_runs, "{first:#}");
        assert_eq!(first["first_seed"], "0");
        for counts in ["stats", "coverage"] {
            assert_eq!(first[counts], second[counts], "{search}");
        }
    }
}

#[test]
fn the_largest_seeds_are_recorded_like_any_others() {
    let workdir = Workdir::new();
    workdir.profile("panic.toml", &["die_by_panic"]);
    for first in [u64::MAX / 2 - 1, u64::MAX - 4] {
        let seeds = format!("{first}..{}", first + 4);
        workdir.json(
            1,
            &format!("hunt --build CLEAN --profile panic.toml --no-shrink --seeds {seeds}"),
        );
        let expected: Vec<_> = (first..first + 4).map(|seed| seed.to_string()).collect();
        assert_eq!(workdir.json(0, "seeds")["failing"], json!(expected));
    }
}

#[test]
fn several_drivers_share_one_state_directory() {
    let workdir = Workdir::new();
    let hunt = "hunt --build BUGGY --seeds 0..300 --jobs 1 --no-shrink --json";
    let drivers: Vec<_> = (0..4).map(|_| workdir.start(hunt)).collect();
    let hunts: Vec<_> = drivers.into_iter().map(|driver| driver.finish().json(1)).collect();

    assert_eq!(list(&workdir.json(0, "campaigns")["campaigns"]).len(), 4);
    let failing = |hunt: &Value| workdir.json(0, &format!("seeds {}", text(&hunt["campaign"])));
    for hunt in &hunts {
        assert_eq!((number(&hunt["seeds_checked"]), &hunt["stats"]), (300, &hunts[0]["stats"]));
        assert_eq!(failing(hunt)["failing"], failing(&hunts[0])["failing"]);
    }
}

#[test]
fn a_clean_hunt_ends_with_about_ten_lines() {
    let report = Workdir::new().run("hunt --build CLEAN --budget 0.5 --jobs 1").text(0);
    assert!(report.lines().count() <= 12, "{report}");
    for words in ["checked", "short runs", "not reached", "No failure", "hunt --budget"] {
        assert!(report.contains(words), "{words}: {report}");
    }
}

#[test]
fn a_junit_report_fails_for_each_finding_and_passes_for_each_property_that_held() {
    let workdir = Workdir::new();
    let hunt =
        workdir.json(1, "hunt --build BUGGY --seeds 0..300 --no-shrink -j2 --junit report.xml");
    let xml = workdir.read("report.xml");
    let xml = roxmltree::Document::parse(&xml).unwrap();
    let cases = xml.descendants().filter(|node| node.has_tag_name("testcase"));
    let (failed, passed): (Vec<_>, Vec<_>) = cases.partition(|case| case.has_children());
    let [failed, passed] = [failed, passed].map(|cases| {
        Vec::from_iter(cases.iter().map(|case| case.attribute("name").unwrap().to_string()))
    });
    assert_eq!(failed, Vec::from_iter(list(&hunt["findings"]).iter().map(|it| text(&it["id"]))));
    assert!(passed.contains(&"liveness".into()) && !passed.contains(&"fresh_reads".into()));
}

#[test]
fn only_faults_that_the_profile_allows_are_named_as_not_reached() {
    let workdir = Workdir::new();
    let never = |profile: &str| {
        workdir.write("own.toml", &format!("duration = \"3s\"\n{profile}"));
        let hunt = workdir.json(0, "hunt --build CLEAN --profile own.toml --seeds 0..20 -j2");
        hunt["never_fired"]["faults"].clone()
    };
    let rare = "faults.wipe.every = \"200000s\"\nfaults.crash.every = \"1s\"";
    assert_eq!(never(&format!("only_faults = [\"crash\", \"wipe\"]\n{rare}")), json!(["wipe"]));
    assert_eq!(never("only_faults = []"), json!([]));
}

#[test]
fn a_limit_ends_shrinking_too() {
    for limit in ["--budget 0.000001", "--seconds 0.000001"] {
        let workdir = Workdir::new();
        let build = workdir.plant("build", &["0..10000/1/fresh_reads/stale/An old answer."]);
        let hunt = workdir.json(1, &format!("hunt {build} --seeds 0..100000 {limit} -j1"));
        assert!(
            hunt["shrink_cpu_seconds"] == 0.0 && hunt["findings"][0]["minimal"] == false,
            "{hunt:#}"
        );
        workdir.json(1, &format!("replay {}", text(&hunt["findings"][0]["id"])));
    }
}

#[test]
fn a_small_budget_is_not_spent_on_starting_jobs() {
    // Each job begins its first seed at once, before any cost is known.
    let workdir = Workdir::new();
    workdir.profile("slow.toml", &["die_by_deadlock"]);
    let hunt =
        "hunt --build CLEAN --profile slow.toml --blind --no-shrink --budget 0.001 --jobs 16";
    assert_eq!(workdir.json(1, hunt)["seeds_checked"], 1);
}
