//! Repeating a run, here or elsewhere, and with the right build.

use crate::workdir::{Running, Workdir, text};
use nix::sys::signal::{SigSet, SigmaskHow};
use reprise_plan::{Plan, Span, TraceEvent, TraceHash};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::process::Command;

#[test]
fn a_seed_and_its_saved_plan_leave_the_same_trace_in_any_directory() {
    let (here, there) = (Workdir::new(), Workdir::new());
    let by_seed = here.json(0, "replay 0x2a --build CLEAN --trace trace");
    there.write("plan.json", &here.run("plan 42 --build CLEAN").text(0));
    let by_plan = there.json(0, "replay plan.json --build CLEAN --trace trace");
    assert_eq!(by_seed, by_plan);
    assert!(by_seed["violation"].is_null() && by_seed["simulated_seconds"].as_f64() > Some(0.0));

    let trace = here.read("trace");
    assert!(trace == there.read("trace"));
    let events: Vec<TraceEvent> =
        trace.lines().map(|it| serde_json::from_str(it).unwrap()).collect();
    assert!(events.iter().zip(0..).all(|(event, number)| event.number == number));
    assert_eq!(by_seed["events"], events.len());
    assert_ne!(here.json(0, "replay 43 --build CLEAN")["trace_hash"], by_seed["trace_hash"]);
}

#[test]
fn a_copied_state_directory_is_all_that_a_replay_needs() {
    let (here, there) = (Workdir::new(), Workdir::new());
    here.profile("bug.toml", &["bug_no_resend"]);
    let hunt = here.json(1, "hunt --build CLEAN --profile bug.toml --seeds 0..100000 --first -j2");
    let id = text(&hunt["findings"][0]["id"]);
    let original = here.json(1, &format!("replay {id}"));

    let mut copy = Command::new("cp");
    assert!(
        copy.arg("-r")
            .arg(here.path(".reprise"))
            .arg(there.path("copy"))
            .status()
            .unwrap()
            .success()
    );
    drop(here);
    assert_eq!(there.json(1, &format!("replay {id} --state copy")), original);

    // The profile's file is gone too, but `seeds` knows of a copy.
    let seeds = there.run("seeds --state copy");
    let (advice, failing) = (seeds.errors(), seeds.text(0));
    let command = advice.split_once("reprise ").unwrap().1;
    there.json(1, &command.replace("SEED", failing.lines().next().unwrap()));
}

#[test]
fn a_finding_keeps_to_its_own_build_unless_asked() {
    let workdir = Workdir::new();
    let hunt = workdir.json(1, "hunt --build BUGGY --seeds 0..1000000 --first --jobs 2");
    let replay = format!("replay {}", text(&hunt["findings"][0]["id"]));
    assert_eq!(workdir.json(1, &replay)["build_id"], hunt["build_id"]);

    let other = workdir.run(&format!("{replay} --build CLEAN --json"));
    assert_ne!(other.json(0)["build_id"], hunt["build_id"]);
    assert!(other.errors().contains("was found on build"));

    let own = workdir.path(&format!(".reprise/builds/{}", text(&hunt["build_id"])));
    let mut bytes = std::fs::read(&own).unwrap();
    std::fs::remove_file(&own).unwrap();
    assert!(text(&workdir.json(2, &replay)["error"]).contains("needs its own build"));
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(&own, bytes).unwrap();
    assert!(text(&workdir.json(2, &replay)["error"]).contains("damaged"));
}

#[test]
fn a_crash_is_the_same_whatever_signals_the_caller_has_blocked() {
    let workdir = Workdir::new();
    for defect in ["die_by_stack_overflow", "die_by_deadlock", "leak_wall_clock"] {
        workdir.profile("defect.toml", &[defect]);
        let hunt =
            workdir.json(1, "hunt --build CLEAN --profile defect.toml --first --no-shrink -j1");
        let seed = text(&hunt["findings"][0]["example_seed"]);
        let replay = format!("replay {seed} --build CLEAN --profile defect.toml");
        let plain = workdir.json(1, &replay);

        // Children inherit the mask of the thread that starts them.
        let before = SigSet::all().thread_swap_mask(SigmaskHow::SIG_SETMASK).unwrap();
        let masked = workdir.json(1, &replay);
        before.thread_set_mask().unwrap();
        for field in ["trace_hash", "violation"] {
            assert_eq!(masked[field], plain[field], "{defect}");
        }
    }
}

#[test]
fn the_state_directory_need_not_be_named_in_text() {
    let workdir = Workdir::new();
    let mut command = workdir.command("replay 42 --build CLEAN --json --state");
    let odd = Running::start(command.arg(OsStr::from_bytes(b"caf\xe9"))).finish().json(0);
    assert_eq!(odd["trace_hash"], workdir.json(0, "replay 42 --build CLEAN")["trace_hash"]);
}

#[test]
fn a_replay_that_differs_from_the_recorded_run_is_an_error_until_the_plan_is_edited() {
    let workdir = Workdir::new();
    let hunt = workdir.json(1, "hunt --build BUGGY --seeds 0..1000000 --first --jobs 2");
    let mut plan = Plan::from_json(&workdir.read(text(&hunt["findings"][0]["plan"]))).unwrap();
    workdir.write("plan.json", &plan.to_json());
    let replayed = workdir.json(1, "replay plan.json --build BUGGY");
    assert_eq!(replayed["recorded_trace_hash"], replayed["trace_hash"]);

    let seed = workdir
        .json(1, &format!("replay {} --build BUGGY", text(&hunt["findings"][0]["example_seed"])));
    assert_eq!(seed["recorded_trace_hash"], seed["trace_hash"]);

    // The same plan and build, as another processor might have recorded them.
    plan.recorded.as_mut().unwrap().trace_hash = TraceHash(0xabc);
    workdir.write("plan.json", &plan.to_json());
    for command in ["replay plan.json --trace trace", "explain plan.json"] {
        let refusal = workdir.json(2, &format!("{command} --build BUGGY"));
        let error = text(&refusal["error"]);
        assert!(
            error.contains("0000000000000abc") && error.contains(text(&replayed["trace_hash"]))
        );
    }
    assert!(!workdir.read("trace").is_empty());

    assert!(workdir.json(0, "replay plan.json --build CLEAN")["recorded_trace_hash"].is_null());
    plan.calm_for += Span::secs(1);
    workdir.write("plan.json", &plan.to_json());
    assert!(workdir.json(1, "replay plan.json --build BUGGY")["recorded_trace_hash"].is_null());
}

#[test]
fn a_long_replay_makes_its_two_runs_side_by_side() {
    let workdir = Workdir::new();
    workdir.write("long.toml", "duration = '3600s'\n[workload]\nclients = 200\nrate = 10000\n");
    let mut command = workdir.command("replay 1 --build CLEAN --profile long.toml");
    let _replay = crate::workdir::Running::start(&mut command);
    crate::workdir::wait_until(|| workdir.build_processes() == 2);
}
