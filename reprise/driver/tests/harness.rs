//! The harness, on the testbed.

use reprise_driver::test::{Action, Chance, Pick, Simulation, Span, Story, Target};
use reprise_plan::Plan;
use std::panic::{UnwindSafe, catch_unwind};

fn testbed() -> Simulation {
    Simulation::new().package("reprise-testbed")
}

fn testbed_with(switch: &str) -> Simulation {
    testbed().profile(&format!("settings.{switch} = 1"))
}

fn complaint<T>(test: impl FnOnce() -> T + UnwindSafe) -> String {
    *catch_unwind(test).err().expect("the test should fail").downcast().unwrap()
}

/// The plan file that a report's replay command names.
fn saved_plan(report: &str) -> String {
    let command = report.lines().find(|line| line.contains("reprise replay ")).expect(report);
    shlex::split(command).unwrap().into_iter().find(|word| word.ends_with(".json")).unwrap()
}

fn read(plan: &str) -> Plan {
    Plan::from_json(&std::fs::read_to_string(plan).unwrap()).unwrap()
}

#[test]
fn a_correct_system_passes_and_its_outcomes_do_not_depend_on_the_cores() {
    let outcomes = testbed().check_seeds(0..20);
    assert_eq!(outcomes.len(), 20);
    assert_eq!(outcomes, testbed().jobs(1).check_seeds(0..20));
}

#[test]
fn a_failing_seed_is_shrunk_explained_and_fit_to_be_a_regression() {
    let report = complaint(|| testbed_with("bug_unsynced_directory").check_seeds(0..200));
    assert!(report.contains("VIOLATION") && report.contains("What happened"), "{report}");
    assert!(!report.contains('\x1b'), "{report}");
    let plan = saved_plan(&report);
    assert!(read(&plan).faults.len() <= 2, "{report}");

    let regressions = tempfile::tempdir().unwrap();
    std::fs::copy(&plan, regressions.path().join("lost-file.json")).unwrap();
    let again = complaint(|| testbed().check_regressions(regressions.path()));
    assert!(again.contains("lost-file.json under luck"), "{again}");

    let mut fixed = read(&plan);
    fixed.settings.remove("bug_unsynced_directory").unwrap();
    std::fs::write(regressions.path().join("lost-file.json"), fixed.to_json()).unwrap();
    assert_eq!(testbed().check_regressions(regressions.path()), 1);
}

#[test]
fn a_regression_that_no_longer_reaches_its_probe_proves_nothing() {
    let regressions = tempfile::tempdir().unwrap();
    let expecting = |probe: &str| {
        let plan = serde_json::json!({
            "expected": { "probes": [probe] },
            "luck": "1", "calm_at": "1s", "calm_for": "10s", "faults": [],
            "workload": {
                "clients": 2, "mix": { "take": 1 }, "keys": 1, "key_skew": 1, "rate": 20,
                "value_bytes_min": 0, "value_bytes_max": 0,
            },
        });
        std::fs::write(regressions.path().join("quiet.json"), plan.to_string()).unwrap();
        testbed().check_regressions(regressions.path())
    };
    assert_eq!(expecting("leader.handed_out"), 1);
    for probe in ["boot.torn_record", "a.deleted_probe"] {
        let report = complaint(|| expecting(probe));
        assert!(report.contains(&format!("quiet.json reaches {probe} under none")), "{report}");
    }
}

#[test]
fn nondeterminism_and_crashes_fail_a_test_as_they_would_a_hunt() {
    let report = complaint(|| testbed_with("leak_heap_address").check_seeds(0..4));
    assert!(report.contains("NONDETERMINISM"), "{report}");
    let report = complaint(|| testbed_with("die_by_abort").check_seeds(0..4));
    assert!(report.contains("CRASH"), "{report}");
}

#[test]
fn a_story_fires_when_it_says() {
    let story = Story::new().wait("1s").partition(1).wait("500ms").crash("leader").wait("1s");
    let story = story.heal().restart("leader").wait("2s").reaches("boot.recovered");
    for outcome in testbed().check_story(&story, 0..4) {
        let [partition, crash] = &outcome.faults[..] else { panic!("{:?}", outcome.faults) };
        assert_eq!((&*partition.kind, partition.struck), ("partition", Some(Span::secs(1))));
        assert!(partition.between.is_none_or(|(_, last)| last <= Span::millis(2_500)));
        assert!((Span::millis(1_500)..Span::millis(1_600)).contains(&crash.struck.unwrap()));
        // The story, and then the profile's calm.
        assert_eq!(outcome.simulated, Span::millis(4_500 + 3_000));
    }
}

#[test]
fn a_story_asks_and_waits() {
    let story = Story::new().ask("leader", "t", [1]).until(2, "written", "1");
    let story =
        story.cut_power(Target::All).wait("1s").restart(Target::All).until(0, "written", "1");
    testbed().alone().check_story(&story.clone().ask(0, "t", [2]), 0..8);

    let told = |story: Story| complaint(|| testbed().alone().check_story(&story, 0..1));
    let report = told(story.clone().ask(0, "t", [1]));
    assert!(report.contains(r"got `\x02") && report.contains("Replay it"), "{report}");
    assert!(told(story.clone().until(1, "written", "2")).contains("has not shown `written: 2`"));
    assert!(told(story.clone().pause(0).ask(0, "t", [2])).contains("got ``"));
    let broken = testbed_with("bug_unsynced_directory").alone().expect_failure();
    broken.check_story(&story.ask(0, "t", [2]), 0..8);
}

#[test]
fn a_live_story_sees_the_run_that_its_plan_replays() {
    let mut story = testbed().alone().begin_story(3);
    for ticket in 1..=3 {
        let pause = story.inject(1, Action::Pause);
        let connection = story.send(0, "t");
        story.until(|story| story.field(2, "written") == ticket.to_string());
        story.wait(Span::secs(1));
        assert!(story.received(connection).bytes.is_empty());
        story.end(pause);
        assert_eq!(story.await_reply(connection, |it| it.len() == 4), [ticket, 0, 0, 0]);
    }
    let copy = story.load_files(2, story.files(1));
    assert_eq!(story.field(2, "written"), "");
    story.end(copy);
    assert_eq!(story.field(2, "written"), "3");
    let outcome = story.finish();
    assert!(outcome.faults.iter().all(|fault| fault.count == 1), "{:?}", outcome.faults);
    assert!(outcome.probe_hits.contains(&3) && outcome.stats["boots"] == 4, "{outcome:?}");
}

#[test]
fn the_systems_checks_run_beside_a_story_that_waits() {
    let story = Story::new().until(0, "written", "2").ask(1, "p", "").wait("100ms");
    let story = story
        .cut_power(Target::All)
        .wait("1s")
        .restart(Target::All)
        .wait("2s")
        .until(0, "waiting", "0");
    testbed().check_story(&story, 0..4);
    let report = complaint(|| testbed_with("bug_unsynced_directory").check_story(&story, 0..4));
    assert!(report.contains("shrunk"), "{report}");
}

#[test]
fn a_failing_story_shrinks_to_the_steps_that_matter() {
    let echo = Action::Duplicate(Pick { per_million: Chance(1_000), ..Pick::ALL });
    let story = Story::new().wait("1s").pause(2).wait("200ms").resume(2);
    let story = story.inject(1, echo).wait("1s").repair(1);
    let story = story.when("leader.handed_out").cut_power(Target::All).wait("1s");
    testbed().check_story(&story, 0..8);

    let report = complaint(|| testbed_with("bug_unsynced_directory").check_story(&story, 0..8));
    let faults = read(&saved_plan(&report)).faults;
    assert!(matches!(&faults[..], [fault] if fault.action == Action::PowerLoss), "{report}");
}

#[test]
fn a_test_that_would_prove_nothing_fails() {
    let told = |story: Story| complaint(|| testbed().check_story(&story, 0..2));
    let cases = [
        (told(Story::new().wait("1s").wipe(0)), "the wipe at 1s never fired"),
        (told(Story::new().wait("1s").reaches("boot.recovered")), "no run reached"),
        (told(Story::new().wait("1s").reaches("boot.typo")), "no probe `boot.typo`"),
        (told(Story::new().wait("1s").when("boot.recovered")), "no fault follows"),
        (told(Story::new().crash("king")), "use one of: leader, follower"),
        (complaint(|| Story::new().crash(0).restart(1)), "nothing to restart"),
        (complaint(|| testbed().check_seeds(5..5)), "holds no seed"),
        (complaint(|| testbed().check_regressions("nowhere")), "nowhere"),
        (complaint(|| testbed().profile("duraton = 1").check_seeds(0..1)), "duraton"),
    ];
    for (complaint, expected) in cases {
        assert!(complaint.contains(expected), "{complaint}");
    }
}

#[test]
fn only_a_failing_run_satisfies_a_test_that_expects_one() {
    testbed_with("die_by_abort").expect_failure().check_seeds(0..4);
    let passed = complaint(|| testbed().expect_failure().check_seeds(0..2));
    assert!(passed.contains("every run passed"), "{passed}");
    let outdated = testbed_with("die_by_abort").patch("Cargo.toml").expect_failure();
    assert!(complaint(|| outdated.check_seeds(0..4)).contains("does not apply"));
}

#[test]
fn a_storys_fault_strikes_before_its_next_step() {
    let first = || Story::new().ask(0, "t", [1]).wait("1s");
    for story in [first().crash(0), first().cut_power(0), first().pause(0)] {
        for seed in 0..8 {
            let asks_the_absent = story.clone().ask(0, "t", [2]);
            testbed().alone().expect_failure().check_story(&asks_the_absent, seed..seed + 1);
        }
        for outcome in testbed().alone().check_story(&story, 0..8) {
            let fault = &outcome.faults[0];
            assert_eq!(fault.between.map(|it| it.0), fault.struck);
        }
    }
}

#[test]
fn a_pause_holds_a_node_that_has_yet_to_boot() {
    let crashed = || Story::new().wait("1s").crash(0);
    for paused in [
        Story::new().pause(0),
        crashed().restart(0).pause(0),
        crashed().wait("1s").restart(0).pause(0),
        crashed().pause(0).wait("1s").restart(0),
    ] {
        let paused = paused.wait("2s");
        testbed().alone().expect_failure().check_story(&paused.clone().ask(0, "t", [1]), 0..1);
        testbed().alone().check_story(&paused.resume(0).ask(0, "t", [1]), 0..1);
    }
}

#[test]
fn a_live_story_that_would_prove_nothing_fails() {
    let told = |story: &Story| {
        let mut live = testbed().begin_story(1);
        live.tell(story);
        live
    };
    let start = || Story::new().wait("1s");
    for (story, expected) in [
        (start().wipe(0), "the wipe at 1s never fired"),
        (start().reaches("boot.recovered"), "no run reached"),
        (start().reaches("boot.typo"), "no probe `boot.typo`"),
    ] {
        for complaint in [complaint(|| told(&story).finish()), complaint(|| drop(told(&story)))] {
            assert!(complaint.contains(expected), "{complaint}");
        }
    }
    told(&start().crash(0).wait("1s").restart(0).reaches("boot.recovered")).finish();
}

#[test]
fn a_disk_error_has_fired_only_if_a_call_failed() {
    let story = Story::new().wait("1s").inject(1, Action::SyncFailure);
    let idle = complaint(|| testbed().alone().check_story(&story, 0..1));
    assert!(idle.contains("no such call followed"), "{idle}");
    testbed().alone().check_story(&story.ask(0, "t", "").wait("1s"), 0..1);
}
