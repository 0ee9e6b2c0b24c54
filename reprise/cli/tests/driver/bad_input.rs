//! Bad input gives status 2 and names the field. A work directory has no cargo, so wherever no
//! build is given, the complaint is known to have come before any compiling.

use crate::workdir::{Workdir, list, text};
use serde_json::json;

#[track_caller]
fn assert_refused(workdir: &Workdir, words: &str, naming: &str) {
    let reply = workdir.run(&format!("{words} --json"));
    let error = reply.json(2)["error"].clone();
    assert!(text(&error).contains(naming), "{words}: {error}");
    assert!(reply.errors().contains(naming), "{words}: {}", reply.errors());
}

#[test]
fn bad_arguments_are_named() {
    let workdir = Workdir::new();
    for (words, naming) in [
        ("replay 12x", "seed `12x`"),
        ("replay -1", "seed `-1`"),
        ("replay 18446744073709551616", "64-bit"),
        ("replay F-000000", "F-000000"),
        ("replay missing.json", "missing.json"),
        ("replay 1 --build 0123456789ab", "--build"),
        ("replay 1 --build CLEAN --trace missing/trace", "--trace"),
        ("hunt --seeds 5", "--seeds"),
        ("hunt --seeds 9..3", "--seeds"),
        ("hunt --seeds -1..3", "--seeds"),
        ("hunt --jobs 0", "--jobs"),
        ("hunt --budget -3", "--budget"),
        ("hunt --runs 0", "--runs"),
        ("hunt --runs -3", "--runs"),
        ("hunt --runs 3 --farm http://127.0.0.1:1", "--runs"),
        ("hunt --budget nan", "--budget"),
        ("hunt --patch missing.patch", "--patch"),
        ("hunt --profile missing.toml", "--profile"),
        ("hunt --resume", "--resume"),
        ("seeds hunt-7", "hunt-7"),
        ("seeds nonsense", "CAMPAIGN"),
        ("frolic", "frolic"),
    ] {
        assert_refused(&workdir, words, naming);
    }
}

#[test]
fn an_option_that_would_have_no_effect_is_refused() {
    let workdir = Workdir::new();
    workdir.json(0, "hunt --build CLEAN --seeds 0..1 -j1");
    for (words, naming) in [
        ("hunt --resume hunt-1 --system other.toml", "--system"),
        ("hunt --resume hunt-1 --optimised", "--optimised"),
        ("hunt --farm http://127.0.0.1:1 --detach --junit report.xml", "--junit"),
        ("hunt --farm http://127.0.0.1:1 --background --junit report.xml", "--junit"),
        ("zoo --check --apply-only", "--apply-only"),
        ("zoo --check --properties safety", "--properties"),
        ("zoo --apply-only --corpus kept", "--corpus"),
    ] {
        assert_refused(&workdir, words, naming);
    }
    let reply = workdir.run("hunt --build CLEAN --seeds 0..1 -j1 --corpus kept");
    assert!(reply.errors().contains("--corpus is ignored"), "{}", reply.errors());
}

#[test]
fn a_bad_profile_is_refused_and_leaves_no_campaign() {
    let workdir = Workdir::new();
    workdir.write("syntax.toml", "[workload]\nclients = four\n");
    assert_refused(&workdir, "hunt --profile syntax.toml", "clients");
    workdir.write("field.toml", "[workload]\ncustomers = 4\n");
    assert_refused(&workdir, "hunt --build CLEAN --profile field.toml", "customers");
    workdir.profile("setting.toml", &["bug_unheard_of"]);
    assert_refused(&workdir, "replay 1 --build CLEAN --profile setting.toml", "bug_unheard_of");
    assert!(list(&workdir.json(0, "campaigns")["campaigns"]).is_empty());
}

#[test]
fn a_bad_plan_is_refused() {
    let workdir = Workdir::new();
    let mut plan = workdir.json(0, "plan 1 --build CLEAN");
    plan["faults"] = json!([{ "at": "soon", "target": "all", "do": "crash" }]);
    workdir.write("time.json", &plan.to_string());
    assert_refused(&workdir, "replay time.json", "faults[0].at");
    plan["faults"] = json!([{ "at": "1s", "target": { "role": "emperor" }, "do": "crash" }]);
    workdir.write("role.json", &plan.to_string());
    assert_refused(&workdir, "replay role.json --build CLEAN", "faults[0].target");
}

#[test]
fn a_damaged_database_is_refused_and_left_as_it_is() {
    let workdir = Workdir::new();
    workdir.json(0, "campaigns");
    let damage = "not a database".repeat(100);
    workdir.write(".reprise/results.sqlite", &damage);
    assert_refused(&workdir, "hunt", "--state");
    assert_eq!(workdir.read(".reprise/results.sqlite"), damage);
}

#[test]
fn an_output_file_may_not_replace_the_plan_that_is_run() {
    let workdir = Workdir::new();
    let plan = workdir.json(0, "plan 1 --build CLEAN").to_string();
    workdir.write("plan.json", &plan);
    assert_refused(&workdir, "replay plan.json --build CLEAN --trace ./plan.json", "--trace");
    assert_refused(&workdir, "explain plan.json --build CLEAN --html plan.json", "--html");
    assert_eq!(workdir.read("plan.json"), plan);
}

#[test]
fn a_state_directory_may_hold_the_users_own_files() {
    let workdir = Workdir::new();
    std::fs::create_dir(workdir.path("builds")).unwrap();
    let files = ["builds/.gitignore", "results.lock"];
    files.iter().for_each(|name| workdir.write(name, "mine"));
    workdir.json(0, "hunt --build CLEAN --seeds 0..1 -j1 --state .");
    assert_eq!(files.map(|name| workdir.read(name)), ["mine"; 2]);
}
