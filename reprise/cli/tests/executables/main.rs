//! `--system`, as a user meets it, on a small C program with mistakes to order.

#[path = "../driver/workdir.rs"]
#[allow(dead_code, reason = "the driver's other tests use the rest")]
mod workdir;

mod assertions;
mod compose;
mod conversations;
mod dependencies;
mod diagnosis;
mod exits;
mod harnesses;
mod histories;
mod history_lines;
mod hooks;
mod known_bugs;
mod kubernetes;
mod lines;
mod looser_checks;
mod neighbours;
mod operators;
mod pace;
mod patches;
mod phases;
mod published;
mod races;
mod ready_made;
mod redis;
mod revisions;
mod rewriting;
mod roots;
mod s3;
mod sanitizers;
mod saved_data;
mod service;
mod steering;
mod stories;
mod supervision;
mod test_commands;
mod unused;
mod verdicts;

use reprise_farm::fixtures::own_address;
use serde_json::Value;
use std::io::{BufRead, BufReader};
use std::process::Command;
use std::sync::LazyLock;
use workdir::{Running, Workdir, list, number, text};

static RUNTIME: LazyLock<String> = LazyLock::new(|| workdir::path_of(&reprise_fixtures::RUNTIME));

const NODE: &str = r#"
[[node]]
program = "./store"
args = ["{name}.conf"]
text_files."n0.conf" = ""
"#;

/// A work directory with the store on it, and a file that describes it with these further lines.
fn workdir_with(lines: &str) -> Workdir {
    let workdir = Workdir::new();
    compile(&workdir, &["-o", "store"]);
    let profile = "[profile]\nduration = \"5s\"\ncalm = \"6s\"\n";
    workdir.write("reprise.toml", &format!("{NODE}{lines}\n{profile}"));
    workdir
}

fn compile(workdir: &Workdir, options: &[&str]) {
    compile_source(workdir, include_str!("store.c"), options);
}

fn compile_source(workdir: &Workdir, source: &str, options: &[&str]) {
    workdir.write("store.c", source);
    let mut cc = Command::new("cc");
    assert!(
        cc.arg("store.c").args(options).current_dir(workdir.path("")).status().unwrap().success()
    );
}

#[track_caller]
fn run(workdir: &Workdir, status: i32, words: &str) -> Value {
    run_here(workdir, status, &format!("{words} --system reprise.toml"))
}

/// The same, but it names no description.
#[track_caller]
fn run_here(workdir: &Workdir, status: i32, words: &str) -> Value {
    Running::start(&mut command(workdir, words)).finish().json(status)
}

fn command(workdir: &Workdir, words: &str) -> Command {
    let mut command = workdir.command(&format!("{words} --json"));
    command.env("REPRISE_RUNTIME", &*RUNTIME).env("PATH", "/usr/bin");
    command
}

/// Whether a short hunt passes.
fn passes(workdir: &Workdir) -> bool {
    let build = run(workdir, 0, "build")["build_id"].take();
    workdir
        .run(&format!("hunt --seeds 0..16 --jobs 1 --no-shrink --build {}", text(&build)))
        .succeeded()
}

/// That of the lowest failing seed. With several jobs, it would be of whichever seed failed soonest.
#[track_caller]
fn first_finding(workdir: &Workdir, status: i32) -> Value {
    list(&run(workdir, status, "hunt --seeds 0..200 --jobs 1 --first")["findings"])[0].clone()
}

#[test]
fn a_sound_program_passes_blind_and_guided_hunts() {
    let workdir = workdir_with("");
    assert_eq!(run(&workdir, 0, "hunt --seeds 0..100 --jobs 2")["seeds_checked"], 100);
    run(&workdir, 0, "hunt --guided --budget 1 --jobs 1");
    assert!(number(&run(&workdir, 0, "replay 1")["stats"]["writes_acked"]) > 50);
}

#[test]
fn a_line_that_an_exit_cuts_short_is_left_out_of_the_history() {
    run(&workdir_with("env.BUG = \"unfinished_line\""), 0, "replay 1");
}

#[test]
fn a_guided_hunt_follows_the_nodes_and_leaves_a_client_program_alone() {
    // This client prints its own history, so it needs a key of its own.
    let workdir = workdir_with(
        "env.BUG = \"unsynced_rename\"\n[[client]]\nprogram = \"./client\"\nargs = [\".\"]",
    );
    compile(&workdir, &["-DKEY=\"other\"", "-o", "client"]);
    let findings =
        run(&workdir, 1, "hunt --guided --first --budget 60 --jobs 1")["findings"].clone();
    assert_eq!(findings[0]["property"], "linearizability");
    workdir.run(&format!("explain {}", text(&findings[0]["id"]))).text(1);
}

#[test]
fn a_lost_write_is_shrunk_replayed_without_the_program_and_verified_after_its_fix() {
    let workdir = workdir_with("env.BUG = \"unsynced_rename\"");
    let finding = first_finding(&workdir, 1);
    assert_eq!(
        (text(&finding["property"]), number(&finding["faults_after"])),
        ("linearizability", 1)
    );
    let id = text(&finding["id"]);
    assert_eq!(run(&workdir, 1, &format!("verify {id}"))["verdict"], "not_fixed");

    std::fs::rename(workdir.path("store"), workdir.path("elsewhere")).unwrap();
    let evidence = workdir.json(1, &format!("replay {id}"))["violation"]["evidence"].to_string();
    assert!(evidence.contains("The disk model assumes"), "{evidence}");

    std::fs::rename(workdir.path("elsewhere"), workdir.path("store")).unwrap();
    workdir.write("reprise.toml", &workdir.read("reprise.toml").replace("unsynced_rename", "none"));
    assert_eq!(run(&workdir, 0, &format!("verify {id}"))["verdict"], "fixed");
}

/// A farm with one worker, and its address and token.
fn start_farm(workdir: &Workdir) -> (Running, Value) {
    let mut up = workdir.start(&format!("farm up --workers 1 --listen {} --json", own_address()));
    let mut ready = String::new();
    BufReader::new(up.0.as_mut().unwrap().stdout.take().unwrap()).read_line(&mut ready).unwrap();
    (up, serde_json::from_str(&ready).unwrap())
}

/// Hunts some seeds here and on a farm, and gives the property of the farm's first finding.
fn hunt_here_and_on_a_farm(bug: &str, seeds: &str, status: i32) -> Value {
    let workdir = workdir_with(&format!("env.BUG = \"{bug}\""));
    let (_up, farm) = start_farm(&workdir);

    let here = run(&workdir, status, &format!("hunt --seeds {seeds} --jobs 1 --no-shrink"));
    let (build, url) = (text(&here["build_id"]), text(&farm["url"]));
    let mut hunt = workdir
        .command(&format!("hunt --seeds {seeds} --no-shrink --build {build} --farm {url} --json"));
    let there =
        Running::start(hunt.env("REPRISE_TOKEN", text(&farm["token"]))).finish().json(status);
    assert_eq!(there["seeds_failed"], here["seeds_failed"]);

    // A colleague gets the build from the farm, and so replays it in the sandbox.
    let mut copy = workdir.command(&format!("report --state colleague --farm {url} --json"));
    Running::start(copy.env("REPRISE_TOKEN", text(&farm["token"]))).finish().json(0);
    let replay = format!("replay {}", text(&there["findings"][0]["id"]));
    workdir.json(status, &format!("{replay} --trace own"));
    workdir.json(status, &format!("{replay} --trace theirs --state colleague"));
    assert!(!workdir.read("own").is_empty() && workdir.read("own") == workdir.read("theirs"));
    there["findings"][0]["property"].clone()
}

#[test]
fn a_farm_finds_the_same_seeds_in_its_sandbox() {
    assert_eq!(hunt_here_and_on_a_farm("unsynced_rename", "0..40", 1), "linearizability");
}

#[test]
fn a_32_bit_call_from_generated_code_is_unsupported_in_a_farms_sandbox_too() {
    assert_eq!(hunt_here_and_on_a_farm("generated_32_bit_call", "0..10", 2), "unsupported");
}

#[test]
fn crashes_panics_and_broken_assertions_are_findings() {
    for (bug, kind, property) in [
        ("segfault", "crash", "program_crash"),
        ("panic", "crash", "program_panic"),
        ("logged_panic", "crash", "program_panic"),
        ("assertion", "violation", "the store starts empty"),
    ] {
        let finding = first_finding(&workdir_with(&format!("env.BUG = \"{bug}\"")), 1);
        assert_eq!((text(&finding["kind"]), text(&finding["property"])), (kind, property));
    }
}

#[test]
fn a_program_that_takes_too_much_memory_is_named_by_its_node_and_not_by_the_simulators_code() {
    let workdir = workdir_with("env.BUG = \"memory\"");
    let hunt = run(&workdir, 1, "hunt --seeds 0..200 --jobs 1 --blind --first --no-shrink");
    let finding = &hunt["findings"][0];
    assert!(text(&finding["symptom"]).starts_with("took too much memory in node"), "{finding:#}");
    assert!(text(&finding["summary"]).contains("n0's handler"), "{finding:#}");
}

#[test]
fn an_endless_loop_at_the_start_does_not_hang_the_build() {
    run(&workdir_with("env.BUG = \"endless_loop\""), 0, "build");
}

#[test]
fn a_loop_that_only_the_watchdog_can_stop_does_not_hang_the_build() {
    run(&workdir_with("env.BUG = \"counting_loop\""), 0, "build");
}

#[test]
fn an_empty_loop_is_a_hang_of_the_program_that_needs_no_faults() {
    let finding = first_finding(&workdir_with("env.BUG = \"endless_loop\""), 1);
    assert_eq!((text(&finding["kind"]), text(&finding["property"])), ("hang", "program_hang"));
    assert_eq!(finding["faults_after"], 0);
}

#[test]
fn a_bug_that_needs_a_setting_is_found_and_explained_with_the_programs_own_lines() {
    let workdir = workdir_with(
        "env.BUG = \"mode {mode}\"\n[settings]\nmode = { default = 0, range = [1, 2] }",
    );
    compile(&workdir, &["-g", "-o", "store"]);
    let finding = first_finding(&workdir, 1);
    let plan: Value = serde_json::from_str(&workdir.read(text(&finding["plan"]))).unwrap();
    assert_eq!(plan["settings"]["mode"], 2);

    let explanation = workdir.run(&format!("explain {} --full", text(&finding["id"]))).text(1);
    let renaming =
        include_str!("store.c").lines().position(|line| line.contains("rename(")).unwrap();
    assert!(explanation.contains(&format!("store.c:{} in main", renaming + 1)), "{explanation}");
}

#[test]
fn a_program_is_blamed_for_running_a_command_that_is_installed_nowhere() {
    let workdir = Workdir::new();
    let source = r#"int main() { execl("/bin/gone", "gone", 0); perror("gone"); return 1; }"#;
    compile_source(&workdir, source, &["-w", "-o", "guest"]);
    workdir.write("reprise.toml", "[[node]]\nprogram = './guest'");
    let error = run(&workdir, 2, "build")["error"].to_string();
    assert!(error.contains("gone: No such file") && !error.contains("not emulate"), "{error}");
}

#[test]
fn an_unsupported_call_is_neither_a_pass_nor_a_bug() {
    for bug in ["unsupported", "32_bit_call"] {
        let finding = first_finding(&workdir_with(&format!("env.BUG = \"{bug}\"")), 2);
        assert_eq!(finding["kind"], "unsupported");
    }
}

#[test]
fn an_unsupported_call_does_not_hide_a_wrong_read_that_came_before_it() {
    let finding = first_finding(&workdir_with("env.BUG = \"wrong_read_then_unsupported\""), 1);
    assert_eq!(finding["property"], "linearizability");
}

#[test]
fn a_search_for_the_first_bug_goes_on_past_unsupported_runs_which_junit_calls_errors() {
    let workdir = workdir_with("env.BUG = \"mostly_unsupported\"");
    let hunt = run(&workdir, 1, "hunt --seeds 0..400 --jobs 1 --first --junit report.xml");
    let [bug, unsupported] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
    assert!(bug["property"] == "program_crash" && bug["shrunk"] == true, "{bug:#}");
    assert_eq!(unsupported["kind"], "unsupported");
    assert!(number(&hunt["seeds_checked"]) < 400);

    let report = workdir.read("report.xml");
    for part in [r#"failures="1" errors="1" skipped="0""#, r#"<error type="unsupported""#] {
        assert!(report.contains(part), "{report}");
    }
}

#[test]
fn generated_code_reads_the_simulated_cycle_counter() {
    run(&workdir_with("env.BUG = \"generated_rdtsc\""), 0, "hunt --seeds 0..10 --jobs 1");
}

#[test]
fn generated_code_sees_the_virtual_processor() {
    run(&workdir_with("env.BUG = \"generated_cpuid\""), 0, "replay 1");
}

#[test]
fn an_upgrade_that_cannot_read_the_old_format_fails_to_start() {
    let workdir = workdir_with("env.BUG = \"format\"\nupgrades = [\"./newer\"]");
    compile(&workdir, &["-DFORMAT='2'", "-o", "newer"]);
    let finding = first_finding(&workdir, 1);
    assert_eq!(finding["property"], "failed_start");
    let plan: Value = serde_json::from_str(&workdir.read(text(&finding["plan"]))).unwrap();
    assert_eq!(
        list(&plan["faults"]).iter().map(|it| text(&it["do"])).collect::<Vec<_>>(),
        ["upgrade"]
    );
}

#[test]
fn the_build_id_covers_the_programs_and_the_files_but_not_their_place() {
    let id = |workdir: &Workdir| run(workdir, 0, "build")["build_id"].clone();
    let [workdir, twin] = ["", ""].map(|_| workdir_with("files.\"/etc/motd\" = \"motd\""));
    [&workdir, &twin].iter().for_each(|workdir| workdir.write("motd", "hello"));
    assert_eq!(id(&workdir), id(&twin));
    workdir.write("motd", "goodbye");
    assert_ne!(id(&workdir), id(&twin));
    workdir.write("motd", "hello");
    compile(&workdir, &["-O2", "-o", "store"]);
    assert_ne!(id(&workdir), id(&twin));
}

#[test]
fn a_bad_file_is_refused_before_the_hunt_with_what_to_do() {
    let workdir = workdir_with("");
    compile(&workdir, &["-shared", "-fPIC", "-o", "libgone.so"]);
    compile(&workdir, &["-o", "needy", "-L.", "-Wl,--no-as-needed", "-lgone"]);
    workdir.write("script", "#!/bin/gone\n");
    for (from, to, naming) in [
        ("./store", "./needy", "needs the library libgone.so"),
        ("./store", "./missing", "cannot read"),
        ("./store", "./store.c", "cannot run"),
        ("./store", "./script", "needs the interpreter \"/bin/gone\""),
        ("./store", "store-in-no-path", "is in PATH"),
        ("args", "arguments", "unknown field `arguments`"),
        ("{name}.conf", "other.conf", "usage: store CONFIGURATION"),
        ("{name}.conf", "{nmae}.conf", "{nmae} in `args` is not a placeholder"),
        ("[[node]]", "[[client]]", "at least one [[node]]"),
        ("[[node]]", "profile.faults.flood.percent = 1\n[[node]]", "profile.faults.flood"),
        ("[[node]]", "settings.size = { default = 1, range = [1, 2] }\n[[node]]", "never used"),
        ("[[node]]", "build = \"exit 3\"\n[[node]]", "`build` command failed"),
    ] {
        workdir.write("reprise.toml", &NODE.replace(from, to));
        let error = run(&workdir, 2, "hunt")["error"].clone();
        assert!(text(&error).contains(naming), "{to}: {error}");
    }
}
