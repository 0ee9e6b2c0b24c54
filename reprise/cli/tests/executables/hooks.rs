//! `buggify!`, `sometimes!`, `always!` and `margin!` in executables, from Rust, C, C++ and Go.

use crate::unused::does_without;
use crate::workdir::{Workdir, list, number, text};
use crate::{compile_source, run};
use serde_json::{Value, json};
use std::process::Command;

const PROFILE: &str = "[profile]\nduration = '2s'\ncalm = '2s'\nonly_faults = ['crash', 'buggify']\n\
                       faults.crash = { every = '300ms', lasts = '1ms' }\n\
                       buggify = { percent = 80, sites_percent = 80, per_million = 300000 }";
const HUNT: &str = "hunt --seeds 0..30 --jobs 1";

fn describe(workdir: &Workdir, program: &str, mistake: &str) {
    let node = format!("[[node]]\nprogram = '{program}'\nargs = ['{mistake}']");
    workdir.write("reprise.toml", &format!("name = 'hooked'\n{node}\n{PROFILE}"));
}

fn succeed(workdir: &Workdir, command: &mut Command) {
    assert!(command.current_dir(workdir.path("")).status().unwrap().success());
}

fn c_node(options: &[&str]) -> Workdir {
    let workdir = Workdir::new();
    workdir.write("reprise.h", include_str!("../../../host/hooks/reprise.h"));
    let strict = ["-O2", "-s", "-Wall", "-Wextra", "-Werror", "-o", "node"];
    compile_source(&workdir, include_str!("hooks.c"), &[&strict, options].concat());
    workdir
}

/// In how many seeds of a hunt a site fired, or a probe was hit.
#[track_caller]
fn seeds_with(hunt: &Value, table: &str, name: &str) -> u64 {
    let row = list(&hunt["coverage"][table]).iter().find(|row| row["name"] == name);
    number(&row.unwrap_or_else(|| panic!("{name} is not in {:#}", hunt["coverage"]))["seeds"])
}

/// Checks a node that is written like the one in hooks.c, whose source file has this name.
#[track_caller]
fn is_swarmed_shrunk_and_reported(workdir: &Workdir, program: &str, source: &str) {
    describe(workdir, program, "none");
    let hunt = run(workdir, 0, HUNT);
    let fired = seeds_with(&hunt, "buggify_sites", "flush.comes_early");
    assert!((1..30).contains(&fired), "{fired}");
    assert_eq!(seeds_with(&hunt, "probes", "flush.was_early"), fired);
    assert_eq!(seeds_with(&hunt, "probes", "a flush has work"), 30);
    assert_eq!(seeds_with(&hunt, "buggify_sites", "never.asked"), 0);
    assert_eq!(seeds_with(&hunt, "probes", "never.reached"), 0);
    assert_eq!(seeds_with(&hunt, "probes", "never.checked"), 0);

    describe(workdir, program, "early");
    let finding = run(workdir, 1, &format!("{HUNT} --first"))["findings"][0].take();
    assert_eq!(finding["property"], "a flush has work");
    assert!(text(&finding["summary"]).contains(source), "{finding:#}");
    let plan: Value = serde_json::from_str(&workdir.read(text(&finding["plan"]))).unwrap();
    let [fault] = list(&plan["faults"]) else { panic!("{plan:#}") };
    assert_eq!(fault["do"]["buggify"]["site"], "flush.comes_early");
}

#[test]
fn the_hooks_of_a_stripped_c_program_work() {
    is_swarmed_shrunk_and_reported(&c_node(&["-DREPRISE_HOOKS"]), "./node", "store.c:");
}

#[test]
fn the_hooks_of_a_cpp_program_work() {
    let workdir = c_node(&[]);
    let options = ["-O2", "-Wall", "-Werror", "-DREPRISE_HOOKS", "-xc++", "store.c", "-o", "node"];
    succeed(&workdir, Command::new("c++").args(options));
    is_swarmed_shrunk_and_reported(&workdir, "./node", "store.c:");
}

#[test]
fn the_hooks_of_a_go_program_work() {
    let workdir = Workdir::new();
    std::fs::create_dir(workdir.path("reprise")).unwrap();
    workdir.write("reprise/reprise.go", include_str!("../../../host/hooks/reprise.go"));
    workdir.write("main.go", include_str!("hooks.go"));
    workdir.write("go.mod", "module node\ngo 1.19\n");
    let mut go = Command::new("go");
    succeed(&workdir, go.args(["build", "-buildvcs=false"]).env("CGO_ENABLED", "0"));
    is_swarmed_shrunk_and_reported(&workdir, "./node", "main.go:");
}

#[test]
fn the_hooks_of_an_optimised_rust_program_work_and_no_hunt_passes_without_them() {
    let workdir = Workdir::new();
    let host = concat!(env!("CARGO_MANIFEST_DIR"), "/../host");
    workdir.write(
        "Cargo.toml",
        &format!(
            "package = {{ name = 'node', version = '0.1.0', edition = '2024' }}\n\
             bin = [{{ name = 'node', path = 'node.rs' }}]\n\
             dependencies.reprise-host.path = {host:?}\n\
             profile.release = {{ lto = true, strip = true }}\n[workspace]"
        ),
    );
    workdir.write("Cargo.lock", include_str!("../../../../Cargo.lock"));
    workdir.write("node.rs", include_str!("hooks_node.rs"));
    let mut cargo = Command::new(env!("CARGO"));
    cargo.args(["build", "--quiet", "--release", "--offline", "--target-dir", "target"]);
    succeed(&workdir, &mut cargo);
    let production = std::fs::read(workdir.path("target/release/node")).unwrap();
    let holds = |name: &str| production.windows(name.len()).any(|bytes| bytes == name.as_bytes());
    assert!(!["flush.comes_early", "flush.was_early", "ticks_to_wrap"].into_iter().any(holds));
    describe(&workdir, "target/release/node", "early");
    does_without(&workdir, "buggify!");

    succeed(&workdir, cargo.args(["--features", "reprise-host/simulation"]));
    is_swarmed_shrunk_and_reported(&workdir, "target/release/node", "node.rs:");
}

#[test]
fn no_hunt_passes_a_c_program_whose_sites_are_compiled_out() {
    let workdir = c_node(&[]);
    describe(&workdir, "./node", "early");
    does_without(&workdir, "buggify!");
}

#[test]
fn outside_the_simulator_a_broken_invariant_stops_the_program() {
    for options in [&[][..], &["-DREPRISE_HOOKS"]] {
        let workdir = c_node(options);
        workdir.write("begun", "");
        let mut node = Command::new(workdir.path("node"));
        let output = node.arg("window").current_dir(workdir.path("")).output().unwrap();
        assert!(!output.status.success());
        assert_eq!(output.stderr, b"invariant broken: updates are whole\n");
    }
}

#[test]
fn a_kill_that_waits_for_a_probe_falls_before_the_next_call() {
    let workdir = c_node(&["-DREPRISE_HOOKS"]);
    describe(&workdir, "./node", "window");
    let mut plan = run(&workdir, 0, "plan 0");
    let on = json!({ "probe": "update.begun" });
    plan["faults"] =
        json!([{ "at": "1s", "on": on, "lasts": "1ms", "target": "prober", "do": "crash" }]);
    workdir.write("plan.json", &plan.to_string());
    assert_eq!(run(&workdir, 1, "replay plan.json")["violation"]["property"], "updates are whole");
}

#[test]
fn a_probe_that_must_be_reached_keeps_a_hunt_from_passing() {
    let workdir = c_node(&["-DREPRISE_HOOKS"]);
    describe(&workdir, "./node", "none");
    let description = workdir.read("reprise.toml");
    workdir.write("reprise.toml", &format!("must_reach = ['never.reached']\n{description}"));
    assert!(text(&run(&workdir, 2, HUNT)["error"]).contains("never.reached"));
}

#[test]
fn a_hunt_that_never_makes_a_clients_check_is_no_pass() {
    let workdir = c_node(&["-DREPRISE_HOOKS"]);
    let script = "/node & v=0; while sleep 0.3; do v=$((v+1)); \
                  printf \"history: 1 %s\\n\" \"write k $v\" ok \"read k\" \"ok $v\"; done";
    let system = format!(
        "read_only.'/node' = 'node'\n[[node]]\nprogram = 'sleep'\nargs = ['999']\n\
         [[client]]\nprogram = 'sh'\nargs = ['-c', '{script}']\n{PROFILE}"
    );
    for (exempt, status) in [("'updates are whole'", 2), ("'never.checked'", 0)] {
        workdir.write("reprise.toml", &format!("may_not_reach = [{exempt}]\n{system}"));
        let hunt = run(&workdir, status, "hunt --seeds 0..3 --jobs 1");
        assert!(status == 0 || text(&hunt["error"]).contains("never.checked"), "{hunt:#}");
    }
}

#[test]
fn the_hooks_of_a_later_version_are_known_and_those_of_an_unseen_program_are_no_pass() {
    let workdir = c_node(&["-DREPRISE_HOOKS"]);
    let later = include_str!("hooks.c").replace("never.asked", "only.in_version_2");
    compile_source(&workdir, &later, &["-DREPRISE_HOOKS", "-o", "later"]);
    let node = "[[node]]\nprogram = './node'\nupgrades = ['./later']";
    workdir.write("reprise.toml", &format!("{node}\n{PROFILE}"));
    assert_eq!(seeds_with(&run(&workdir, 0, HUNT), "buggify_sites", "only.in_version_2"), 0);

    let script = "test -e booted && exec /later; : >booted; exec /node";
    let files = "read_only = { '/node' = 'node', '/later' = 'later' }";
    let node = format!("{files}\n[[node]]\nprogram = 'sh'\nargs = ['-c', '{script}']");
    workdir.write("reprise.toml", &format!("{node}\n{PROFILE}"));
    does_without(&workdir, "only.in_version_2");
}

#[test]
fn the_search_keeps_a_run_for_its_margin() {
    let workdir = c_node(&["-DREPRISE_HOOKS"]);
    let [steady, varied] = ["none", "varied_margin"].map(|mistake| {
        let node = format!("[[node]]\nprogram = './node'\nargs = ['{mistake}']");
        let profile = "[profile]\nduration = '1s'\ncalm = '1s'\nonly_faults = ['preempt']";
        workdir.write("reprise.toml", &format!("{node}\n{profile}"));
        let hunt = format!("hunt --guided --runs 60 --jobs 1 --state {mistake}");
        number(&run(&workdir, 0, &hunt)["corpus"]["added"])
    });
    assert!(varied >= steady + 10, "{steady} and {varied}");
}

#[test]
fn few_variations_tell_a_fix_behind_a_site_from_a_looser_or_deleted_invariant() {
    let workdir = c_node(&["-DREPRISE_HOOKS"]);
    describe(&workdir, "./node", "early");
    let finding = run(&workdir, 1, &format!("{HUNT} --first"))["findings"][0].take();
    let verify = format!("verify {} --variations 32 --seeds 8 --jobs 2", text(&finding["id"]));
    let check = r#"REPRISE_ALWAYS(!is_early || strcmp(mistake, "early"), "a flush has work");"#;
    for looser in ["", r#"REPRISE_ALWAYS(count > 0, "a flush has work");"#] {
        let source = include_str!("hooks.c").replace(check, looser);
        compile_source(&workdir, &source, &["-DREPRISE_HOOKS", "-o", "looser"]);
        describe(&workdir, "./looser", "early");
        assert_eq!(run(&workdir, 3, &verify)["verdict"], "inconclusive");
    }
    describe(&workdir, "./node", "none");
    let verified = run(&workdir, 0, &verify);
    assert!(number(&verified["before"]["failed"]) >= 8, "{verified:#}");
}

/// A node of hooked_loops.c, which runs the function with this name.
fn looping(function: &str, rest: &str) -> Workdir {
    let workdir = Workdir::new();
    workdir.write("reprise.h", include_str!("../../../host/hooks/reprise.h"));
    let options =
        ["-O2", "-DREPRISE_HOOKS", &format!("-DLOOP={function}"), "-pthread", "-o", "node"];
    compile_source(&workdir, include_str!("hooked_loops.c"), &options);
    let profile = "[profile]\nduration = '2s'\ncalm = '2s'\nonly_faults = []";
    workdir.write("reprise.toml", &format!("[[node]]\nprogram = './node'\n{rest}\n{profile}"));
    workdir
}

#[test]
fn an_endless_loop_is_a_hang_although_it_has_hooks() {
    for function in ["count_for_ever", "count_beside_a_timer", "follow_a_ring", "await_a_site"] {
        let violation = run(&looping(function, ""), 1, "replay 1")["violation"].take();
        assert_eq!(violation["property"], "program_hang", "{function}");
        assert_eq!(violation["symptom"], format!("in {function}"));
    }
}

#[test]
fn a_loop_with_hooks_that_may_never_end_is_no_pass() {
    let error = run(&looping("poll_beside_a_timer", ""), 2, "replay 1").to_string();
    assert!(error.contains("still computing"), "{error}");
}

#[test]
fn a_loop_with_hooks_is_no_hang_if_it_ends_or_only_a_site_keeps_it_going() {
    let replay = run(&looping("check_many_records", ""), 0, "replay 1");
    assert_eq!(replay["simulated_seconds"], 4.0);

    let workdir = looping("retry_while_told", "");
    workdir.write("long.story", "wait 1s\nbuggify attempt.fails all\nwait 3s");
    run(&workdir, 0, "test long.story --seeds 0..1");
}
