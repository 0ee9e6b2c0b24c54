//! From a failing seed to a verified fix.

use crate::workdir::{CLEAN, RAFT_REPLIES_EARLY, REPRISE, Running, Workdir, list, number, text};
use serde_json::Value;

fn first_finding(workdir: &Workdir) -> Value {
    workdir.json(1, "hunt --build BUGGY --seeds 0..1000000 --first --jobs 1")["findings"][0].take()
}

#[test]
fn a_seed_shrinks_to_the_same_minimal_plan_on_one_core_and_on_three() {
    let workdir = Workdir::new();
    let finding = first_finding(&workdir);
    let shrink = format!("shrink {} --build BUGGY", text(&finding["example_seed"]));
    let shrunk = workdir.json(1, &format!("{shrink} --jobs 1 --out one.json"));
    workdir.json(1, &format!("{shrink} --jobs 3 --out three.json"));
    assert_eq!(workdir.read("one.json"), workdir.read("three.json"));
    assert!(number(&shrunk["faults_after"]) < number(&shrunk["faults_before"]));

    let plan: Value = serde_json::from_str(&workdir.read("one.json")).unwrap();
    workdir.json(1, "replay one.json --build BUGGY");
    for fault in 0..list(&plan["faults"]).len() {
        let mut lesser = plan.clone();
        lesser["faults"].as_array_mut().unwrap().remove(fault);
        workdir.write("lesser.json", &lesser.to_string());
        workdir.json(0, "replay lesser.json --build BUGGY");
    }
}

#[test]
fn a_setting_that_the_profile_fixes_stays_although_the_failure_does_not_need_it() {
    let workdir = Workdir::new();
    workdir.write("slow.toml", "[settings]\nread_latency_us = 77\n");
    let options = "--build BUGGY --profile slow.toml --jobs 1";
    let hunt = workdir.json(1, &format!("hunt {options} --seeds 0..1000000 --first"));
    let plan: Value =
        serde_json::from_str(&workdir.read(text(&hunt["findings"][0]["plan"]))).unwrap();
    assert_eq!(plan["settings"]["read_latency_us"], 77);
}

#[test]
fn a_passing_seed_leaves_nothing_to_shrink() {
    assert_eq!(Workdir::new().json(0, "shrink 1 --build CLEAN")["plan"], Value::Null);
}

#[test]
fn a_fix_is_verified_against_the_old_build_and_saved_as_a_regression() {
    let workdir = Workdir::new();
    let finding = first_finding(&workdir);
    let id = text(&finding["id"]);
    let unfixed = workdir.json(1, &format!("verify {id} --build BUGGY --jobs 2"));
    assert!(unfixed["verdict"] == "not_fixed" && unfixed["fixed"] == false, "{unfixed:#}");
    workdir.json(1, &format!("replay {} --build BUGGY", text(&unfixed["failing_plan"])));

    let fixed = workdir.json(0, &format!("verify {id} --build CLEAN --jobs 2 --save regressions"));
    assert!(fixed["verdict"] == "fixed" && fixed["fixed"] == true, "{fixed:#}");
    assert!(number(&fixed["before"]["failed"]) >= 20 && number(&fixed["runs"]) > 100);
    workdir.json(1, &format!("replay regressions/{id}.json --build BUGGY"));
    workdir.json(0, &format!("replay regressions/{id}.json --build CLEAN"));
}

#[test]
fn verify_goes_on_where_it_was_stopped_and_comes_to_the_same_verdict() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &["0..10000/2/fresh_reads/stale/An old answer."]);
    let id = workdir.json(1, &format!("hunt {old} --seeds 0..40 -j1"))["findings"][0]["id"].take();
    workdir.plant("clean", &[]);
    let verify = format!("verify {} --build ./clean --seeds 512 -j1", text(&id));
    let kept = workdir.path(&format!(".reprise/verify/{}.runs", text(&id)));
    let whole = workdir.json(0, &verify);
    assert!(!kept.exists());

    let stopped = workdir.json(3, &format!("{verify} --budget 0.02"));
    let resumed = workdir.json(0, &verify);
    let [first, rest, all] =
        [&stopped, &resumed, &whole].map(|answer| number(&answer["runs_made"]));
    assert!(first > 0 && first + rest <= all, "{first} + {rest} of {all}");
    for field in ["verdict", "comparison", "runs"] {
        assert_eq!(resumed[field], whole[field]);
    }
    assert!(number(&whole["comparison"]["before_only"]) >= 20, "{whole:#}");
}

#[test]
fn a_looser_check_is_no_fix_unless_the_user_vouches_for_it() {
    let workdir = Workdir::new();
    let id = first_finding(&workdir)["id"].take();
    std::fs::copy(&*CLEAN, workdir.path("looser")).unwrap();
    workdir.edit_source("looser", "ticket < floor", "ticket+9<floor");

    let verify = format!("verify {} --build ./looser --seeds 0 -j2", text(&id));
    assert_eq!(workdir.json(3, &verify)["changed_check"], "`check` in tests/testbed/src/system.rs");
    workdir.json(125, &format!("{verify} --bisect"));
    workdir.json(0, &format!("{verify} --trust-check"));
}

#[test]
fn without_the_old_build_a_pass_is_inconclusive() {
    let (workdir, elsewhere) = (Workdir::new(), Workdir::new());
    let plan =
        std::fs::read_to_string(workdir.path(text(&first_finding(&workdir)["plan"]))).unwrap();
    elsewhere.write("plan.json", &plan);
    let passed = elsewhere.json(3, "verify plan.json --build CLEAN --variations 64 --jobs 2");
    assert!(passed["verdict"] == "inconclusive" && passed["fixed"] == false, "{passed:#}");
    elsewhere.json(3, "verify plan.json --build CLEAN --variations 4 --jobs 2 --save kept.json");
    assert!(!elsewhere.path("kept.json").exists());
    elsewhere.json(125, "verify plan.json --bisect");
}

#[test]
fn saving_a_plan_destroys_no_other() {
    let workdir = Workdir::new();
    let plan = workdir.read(text(&first_finding(&workdir)["plan"]));
    workdir.write("plan.json", &plan);
    // A file that is written in place is lost if the disk is full, and shows by its other name.
    std::fs::hard_link(workdir.path("plan.json"), workdir.path("former.json")).unwrap();
    workdir.json(1, "shrink plan.json --build BUGGY --out plan.json --jobs 2");
    assert!(workdir.read("plan.json") != plan && workdir.read("former.json") == plan);

    std::fs::create_dir(workdir.path("regressions")).unwrap();
    workdir.write("regressions/plan.json", "another bug's");
    let fixed =
        workdir.json(0, "verify plan.json --build CLEAN --jobs 2 --seeds 8 --save regressions");
    assert_eq!(workdir.read("regressions/plan.json"), "another bug's");
    workdir.json(1, &format!("replay {} --build BUGGY", text(&fixed["saved"])));
}

#[test]
fn a_finding_is_tried_on_its_own_package_and_on_no_other_system() {
    let workdir = Workdir::new();
    let finding = first_finding(&workdir);
    let (id, plan) = (text(&finding["id"]), workdir.path(text(&finding["plan"])));
    // This workspace's default package is the store's, which would refuse the plan.
    for words in [
        &["verify", id, "--seeds=8"][..],
        &["replay", id, "--tree"],
        &["replay", plan.to_str().unwrap()],
    ] {
        let mut command = std::process::Command::new(REPRISE);
        command.args(words).arg("--json").arg("--state").arg(workdir.path(".reprise"));
        Running::start(command.stdout(std::process::Stdio::piped())).finish().json(0);
    }
    for command in ["verify", "replay"] {
        let refused = workdir.json(2, &format!("{command} {id} --build {}", *RAFT_REPLIES_EARLY));
        assert!(text(&refused["error"]).contains("is of the system"), "{refused}");
    }
}

#[test]
fn a_plan_cannot_name_a_file_to_be_run() {
    let workdir = Workdir::new();
    workdir.write("server.log", &format!("#!/bin/sh\n: >{}\n", workdir.path("ran").display()));
    let recorded = serde_json::json!({
        "build_id": "./server.log", "plan_hash": "0", "trace_hash": "0", "events": 1
    });
    for (field, value) in [("note", "on build ./server.log".into()), ("recorded", recorded)] {
        let mut plan = workdir.json(0, "plan 1 --build CLEAN");
        plan[field] = value;
        workdir.write("bug.json", &plan.to_string());
        let reply = workdir.run("verify bug.json --build CLEAN --variations 4 --seeds 2 --json");
        assert!(!workdir.path("ran").exists(), "{field}");
        reply.json(3);
    }
}

#[test]
fn a_plan_says_which_faults_its_profile_forbids() {
    let workdir = Workdir::new();
    workdir.write("only.toml", "only_faults = ['pause', 'loss']\nfaults.crash.percent = 100");
    let plan = workdir.json(0, "plan 1 --build CLEAN --profile only.toml");
    let forbidden = ["crash", "power_loss", "partition", "clock_offset"];
    assert_eq!(plan["forbidden_faults"], serde_json::json!(forbidden));
}

#[test]
fn a_shrunk_plan_does_not_depend_on_the_cores_and_a_budget_leaves_one_that_still_fails() {
    let workdir = Workdir::new();
    let hunt = workdir.json(1, "hunt --build BUGGY --seeds 0..100 --no-shrink -j2");
    let id = text(&hunt["findings"][0]["id"]);
    let shrunk = |options: &str| workdir.json(1, &format!("shrink {id} {options}"));
    let (one, many, cut) = (shrunk("-j1"), shrunk("-j16"), shrunk("-j1 --budget 0.000001"));
    assert_eq!((&one["plan"], &one["runs"]), (&many["plan"], &many["runs"]));
    assert!(many["serial_runs"].as_u64() < one["serial_runs"].as_u64());
    assert!(one["minimal"] == true && cut["minimal"] == false);
    workdir.json(1, &format!("replay {} --build BUGGY", text(&cut["plan"])));
    let explained = workdir.json(1, &format!("explain {id} --full --budget 0.000001"));
    assert_eq!(explained["shrinking_stopped_early"], true);
}
