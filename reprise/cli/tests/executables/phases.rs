//! Faults begin when the system is ready, and a slow recovery is given time.

use crate::workdir::{Workdir, list, number, text};
use crate::{compile_source, run};
use serde_json::Value;

fn machine(kind: &str, name: &str, seconds: u32) -> String {
    format!("[[{kind}]]\nprogram = \"./phases\"\nargs = [\"{name}\", \"{seconds}\"]\n")
}

/// Every seed of this system has several faults of one kind.
fn system(machines: &str, fault: &str) -> Workdir {
    let workdir = Workdir::new();
    compile_source(&workdir, include_str!("phases.c"), &["-w", "-o", "phases"]);
    let profile = format!(
        "duration = \"4s\"\ncalm = \"12s\"\nonly_faults = [\"{fault}\"]\n\
         faults.{fault} = {{ every = \"500ms\", lasts = \"10ms\" }}"
    );
    workdir.write("reprise.toml", &format!("{machines}\n[profile]\n{profile}\n"));
    workdir
}

#[track_caller]
fn hunt(machines: &str, status: i32) -> Value {
    run(&system(machines, "crash"), status, "hunt --seeds 0..6 --jobs 1 --no-shrink")
}

#[track_caller]
fn symptom(machines: &str) -> String {
    let hunt = hunt(machines, 1);
    let [found] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
    assert_eq!(hunt["seeds_failed"], 6);
    text(&found["symptom"]).into()
}

#[test]
fn every_fault_comes_after_the_system_is_ready_however_it_says_so() {
    let node = |seconds| machine("node", "fragile", seconds);
    for machines in [
        node(6) + "env.SDK = \"yes\"\n",
        // This set-up outlasts the plan of the trial run.
        node(50) + "env.SDK = \"yes\"\n",
        node(50) + "env.SDK = \"yes\"\nenv.SILENT = \"yes\"\n",
        node(6) + "count = 2\nready = \"listening\"\n",
        machine("client", "command", 7) + "sets_up = true\n" + &node(6),
        "warm_up = \"7s\"\n".to_string() + &node(6),
    ] {
        hunt(&machines, 0);
        assert_eq!(symptom(&(machines + "env.BUG = \"yes\"")), "a later restart");
    }
}

#[test]
fn a_system_that_never_gets_ready_does_not_pass() {
    let node = machine("node", "fragile", 1);
    for (machines, naming) in [
        (node.clone() + "ready = \"open\"", "n0 has not printed `open`"),
        ("setup_complete = true\n".to_string() + &node, "no program has called `setup_complete`"),
    ] {
        let refusal = hunt(&machines, 2);
        assert!(text(&refusal["error"]).contains(naming), "{refusal}");
    }

    // Here the trial run gets ready.
    let slow = node.replace("\"1\"", "\"{wait}\"")
        + "ready = \"listening\"\n[settings]\nwait = { default = 1, range = [1, 999], percent = 0 }";
    let workdir = system(&slow, "crash");
    workdir.write("slow.toml", "settings.wait = 999");
    let words = "hunt --seeds 0..2 --jobs 1 --profile slow.toml";
    for (more, status) in [("--properties linearizability --state other", 2), ("", 1)] {
        let hunt = run(&workdir, status, &format!("{words} {more}"));
        assert_eq!(hunt["findings"][0]["symptom"], "never ready", "{hunt:#}");
    }
}

#[test]
fn a_slow_start_loses_few_faults_and_its_findings_shrink_and_replay() {
    let failed = |seconds| {
        let workdir = system(&machine("node", "loses_writes", seconds), "power_loss");
        let hunt = run(&workdir, 1, "hunt --seeds 0..40 --jobs 2");
        assert_eq!(hunt["findings"][0]["faults_after"], 1);
        workdir.run(&format!("explain {}", text(&hunt["findings"][0]["id"]))).text(1);
        number(&hunt["seeds_failed"])
    };
    assert!(failed(8) * 5 >= failed(0) * 4);
}

#[test]
fn some_faults_still_strike_a_slow_first_start() {
    let workdir = system(&machine("node", "breaks_while_starting", 8), "crash");
    let hunt = run(&workdir, 1, "hunt --seeds 0..60 --jobs 2 --no-shrink");
    assert_eq!(hunt["findings"][0]["symptom"], "SIGABRT in main");
}

#[test]
fn a_slow_recovery_passes_and_only_such_a_run_is_longer() {
    let length = |seconds| {
        let workdir = system(&machine("node", "recovers", seconds), "crash");
        run(&workdir, 0, "replay 1")["simulated_seconds"].as_f64().unwrap()
    };
    assert_eq!([length(0), length(20), length(150)], [16.0, 28.0, 196.0]);
}

#[test]
fn a_system_that_stays_stuck_fails_however_long_the_calm_becomes() {
    assert_eq!(symptom(&machine("node", "recovers", 100_000)), "no calls");
    let promise = "recover_within = \"15s\"\n".to_string();
    assert_eq!(symptom(&(promise + &machine("node", "recovers", 20))), "no calls");

    // These stop making the calls that fail while the calm is lengthened.
    assert_eq!(symptom(&machine("node", "gives_up", 15)), "writes stuck");
    let machines = machine("node", "serves", 0) + &machine("client", "runs_out_of_attempts", 20);
    assert!(text(&hunt(&machines, 2)["error"]).contains("n1 had no call succeed"));
}
