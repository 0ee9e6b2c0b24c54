//! A hunt passes only if it did what it was asked, and saw no failure that counts.

use crate::workdir::{Workdir, list, number, text, wait_until};
use nix::sys::signal::Signal::SIGTERM;

/// The elements inside a JUnit report's test cases, and how many cases passed.
fn junit(workdir: &Workdir) -> (Vec<String>, usize) {
    let xml = workdir.read("report.xml");
    let xml = roxmltree::Document::parse(&xml).unwrap();
    let cases = xml.descendants().filter(|node| node.has_tag_name("testcase"));
    let marks = cases.clone().flat_map(|case| case.children());
    let marks = marks.map(|mark| mark.tag_name().name().into()).filter(|name| name != "skipped");
    (marks.collect(), cases.filter(|case| !case.has_children()).count())
}

#[test]
fn a_hunt_that_reproduces_a_known_bug_fails_unless_it_was_told_to_leave_that_out() {
    let workdir = Workdir::new();
    let lot = workdir.lot(0);
    let bug = format!("{lot}..{}/1/fresh_reads/stale/An old answer.", lot + 1);
    let [old, new] = ["old", "new"].map(|name| workdir.plant_after_restart(name, &[&bug]));
    let found = workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1"));
    let id = text(&found["findings"][0]["id"]);

    let hunt = format!("hunt {new} --seeds 1..4 -j1 --junit report.xml");
    for _ in 0..2 {
        let again = workdir.json(1, &hunt);
        assert_eq!((number(&again["seeds_failed"]), text(&again["verdict"])), (0, "failed"));
        assert_eq!(junit(&workdir).0, ["failure"]);
    }
    workdir.json(0, &format!("{hunt} --ignore {id}"));
    workdir.json(0, &format!("{hunt} --properties liveness"));
    assert_eq!(junit(&workdir).0, [""; 0]);
}

#[test]
fn rechecks_leave_a_hunt_its_time_and_no_limit_is_too_small_for_one_run() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &["0..10000/1/fresh_reads/stale/An old answer."]);
    workdir.json(1, &format!("hunt {old} --seeds 0..200 -j2"));
    let new = workdir.plant("new", &[]);
    for limit in ["--seconds 0.001", "--budget 0.000001", "--guided --budget 0.000001"] {
        let hunt = workdir.json(0, &format!("hunt {new} {limit} -j1"));
        assert!(number(&hunt["seeds_checked"]) + number(&hunt["guided_runs"]) > 0, "{limit}");
    }
}

#[test]
fn a_hunt_that_is_stopped_or_cannot_start_is_an_error_in_junit_too() {
    let workdir = Workdir::new();
    let hunt =
        workdir.start("hunt --build CLEAN --seeds 0..1000000000 -j1 --junit report.xml --json");
    wait_until(|| workdir.json(0, "campaigns")["campaigns"][0]["seeds_checked"].as_u64() > Some(0));
    hunt.signal(SIGTERM);
    assert_eq!(hunt.finish().json(2)["verdict"], "incomplete");
    assert_eq!(junit(&workdir), (vec!["error".into()], 0));

    workdir.json(0, "hunt --build CLEAN --seeds 0..1 --junit report.xml");
    workdir.json(2, "hunt --build missing --junit report.xml");
    assert_eq!(junit(&workdir), (vec!["error".into()], 0));
}

#[test]
fn an_ignored_bug_does_not_make_unsupported_runs_a_finding() {
    let workdir = Workdir::new();
    let bugs = ["0..5000/1/fresh_reads/stale/Old.", "5000..10000/1/unsupported/long/Too long."];
    let hunt = format!("hunt {} --seeds 0..20 --no-shrink -j2", workdir.plant("both", &bugs));
    let found = workdir.json(1, &hunt);
    let [bug, _] = list(&found["findings"]) else { panic!("{found:#}") };
    let past = workdir.json(2, &format!("{hunt} --ignore {}", text(&bug["id"])));
    assert_eq!(past["verdict"], "unsupported");
}

#[test]
fn with_bisect_whatever_cannot_be_judged_is_skipped() {
    let workdir = Workdir::new();
    let build = workdir.plant("long", &["0..10000/1/unsupported/long/Too long."]);
    let hunt = format!("hunt {build} --seeds 0..1 --no-shrink");
    for words in [&format!("replay 1 {build}"), &hunt, "verify plan.json --variations many"] {
        workdir.json(2, words);
        workdir.json(125, &format!("{words} --bisect"));
    }
}

#[test]
fn a_hunt_that_is_killed_leaves_no_earlier_junit_report_in_place() {
    let workdir = Workdir::new();
    workdir.json(0, "hunt --build CLEAN --seeds 0..1 -j1 --junit report.xml");
    let hunt = workdir.start("hunt --build CLEAN --seeds 0..1000000000 -j1 --junit report.xml");
    wait_until(|| workdir.json(0, "campaigns")["campaigns"][1]["status"] == "running");
    drop(hunt);
    assert!(workdir.read("report.xml").contains("<error"));
}

#[test]
fn a_hunt_whose_every_run_ends_at_an_ignored_failure_does_not_pass() {
    for bug in ["# even lots panic at boot", "# even lots fail an assertion at boot"] {
        let workdir = Workdir::new();
        let hunt = format!("hunt {} --no-shrink -j1", workdir.plant("build", &[bug]));
        let found = workdir.json(1, &format!("{hunt} --seeds 0..20"));
        let hunt = format!("{hunt} --ignore {}", text(&found["findings"][0]["id"]));
        // A panic is known by its place. An assertion that fails with no fault has only its words.
        let some = workdir
            .json(if bug.contains("panic") { 0 } else { 2 }, &format!("{hunt} --seeds 0..20"));
        assert!(some["shortfall"].is_null() || text(&some["shortfall"]).contains("is undecided"));

        workdir.write("lots.toml", "duration = \"1s\"\nsettings.lot = 2");
        for mode in ["--blind", "--guided"] {
            let nothing =
                workdir.json(2, &format!("{hunt} --seeds 0..1 {mode} --junit report.xml"));
            assert!(text(&nothing["shortfall"]).contains("tested little"), "{nothing:#}");
            assert_eq!(junit(&workdir), (vec!["error".into()], 0));
        }
    }
}

#[test]
fn a_few_runs_that_escape_an_ignored_panic_do_not_pass_a_hunt() {
    let workdir = Workdir::new();
    let build = workdir.plant("build", &["# nearly all lots panic at boot"]);
    let hunt = format!("hunt {build} --no-shrink -j2 --seeds");
    let id = workdir.json(1, &format!("{hunt} 0..200"))["findings"][0]["id"].take();
    // Just under a tenth of these seeds escape.
    let failing = workdir.json(0, "seeds")["failing"].take();
    let escapes = |seed: &u64| !list(&failing).contains(&seed.to_string().into());
    let mut windows = (0..190).map(|start| start..start + 11);
    let seeds = windows.find(|seeds| seeds.clone().filter(escapes).count() == 1).unwrap();
    let little = workdir.json(2, &format!("{hunt} {seeds:?} --ignore {}", text(&id)));
    assert_eq!(little["runs_cut_short"], 10, "{little:#}");
}

#[test]
fn short_runs_do_not_pass_a_hunt_whose_seeds_all_end_at_an_ignored_panic() {
    let workdir = Workdir::new();
    let seed = (0..).find(|&seed| workdir.lot(seed).is_multiple_of(2)).unwrap();
    let build = workdir.plant("build", &["# even lots panic at boot"]);
    let hunt = format!("hunt {build} --no-shrink -j1 --seeds {seed}..{}", seed + 1);
    let id = workdir.json(1, &hunt)["findings"][0]["id"].take();
    let little = workdir.json(2, &format!("{hunt} --guided --ignore {}", text(&id)));
    assert!(text(&little["shortfall"]).contains("1 of 1 seed"), "{little:#}");
}

#[test]
fn a_run_is_counted_under_each_ignored_symptom_that_it_shows() {
    let workdir = Workdir::new();
    let bugs = ["0..10000/1/fresh_reads/stale/Old.", "0..5000/1/fresh_reads/made up/Invented."];
    let hunt = format!(
        "hunt {} --seeds 0..20 --no-shrink -j2",
        workdir.plant_after_restart("both", &bugs)
    );
    let first = &workdir.json(1, &hunt)["findings"][0];
    let hunt = format!("{hunt} --ignore {}", text(&first["id"]));
    let second = &workdir.json(1, &hunt)["findings"][0];
    let both = workdir.json(0, &format!("{hunt} --ignore {}", text(&second["id"])));
    let counts = |it: &serde_json::Value| (text(&it["id"]).to_owned(), number(&it["seeds"]));
    let listed = Vec::from_iter(list(&both["findings"]).iter().map(counts));
    assert_eq!(listed, [counts(first), counts(second)]);
    assert_eq!([&both["seeds_failed"], &both["seeds_ignored"]], [20, 20]);
    let seeds = |campaign: &str| {
        workdir.json(0, &format!("seeds {campaign} --finding {}", text(&second["id"])))["failing"]
            .take()
    };
    assert_eq!(seeds("3"), seeds("2"));
}

#[test]
fn with_bisect_a_commit_that_fails_by_another_bug_is_skipped() {
    let workdir = Workdir::new();
    let buggy = workdir.plant("buggy", &["0..10000/1/fresh_reads/stale/Stale."]);
    let hunt = workdir.json(1, &format!("hunt {buggy} --seeds 0..1 --no-shrink"));
    workdir.plant("earlier", &["# two panics"]);
    let verify = format!("verify {} -j2 --seeds 0", text(&hunt["findings"][0]["id"]));
    workdir.json(1, &format!("{verify} --build ./earlier"));
    workdir.json(125, &format!("{verify} --build ./earlier --bisect"));
    workdir.json(1, &format!("{verify} --build ./buggy --bisect"));
}

#[test]
fn with_bisect_a_commit_whose_bug_has_the_symptom_in_other_words_is_skipped() {
    let workdir = Workdir::new();
    let [bug, other] = ["A cached reply was trusted.", "Recovery skipped one segment."]
        .map(|words| format!("0..10000/1/fresh_reads/stale/{words}"));
    let buggy = workdir.plant("buggy", &[&bug]);
    let hunt = workdir.json(1, &format!("hunt {buggy} --seeds 0..1 --no-shrink"));
    let verify = format!("verify {} -j2 --seeds 0 --bisect", text(&hunt["findings"][0]["id"]));
    workdir.plant("earlier", &[&other]);
    workdir.json(125, &format!("{verify} --build ./earlier"));
    workdir.plant("both", &[&bug.replace("/1/", "/3/"), &other]);
    workdir.json(1, &format!("{verify} --build ./both"));
}

#[test]
fn with_bisect_a_commit_from_before_the_check_was_reworded_is_bad() {
    let workdir = Workdir::new();
    let buggy =
        workdir.plant("buggy", &["0..10000/2/fresh_reads/stale/A cached reply was trusted."]);
    let hunt = workdir.json(1, &format!("hunt {buggy} --seeds 0..9 --no-shrink"));
    let verify = format!("verify {} -j2 --seeds 0 --bisect", text(&hunt["findings"][0]["id"]));
    for (one_in, status) in [(2, 1), (1, 125), (4, 125)] {
        workdir.plant("earlier", &[&format!("0..10000/{one_in}/fresh_reads/stale/It is too old.")]);
        workdir.json(status, &format!("{verify} --variations 256 --build ./earlier"));
    }
}
