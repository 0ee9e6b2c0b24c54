//! The default hunt finds races between any two accesses to memory, and passes their correct twins.

use crate::workdir::{Running, Workdir, list, text};
use crate::{run, start_farm};
use serde_json::Value;
use std::process::Command;

/// A work directory in which a file of `races/` has been compiled to `guest`.
fn compiled(file: &str) -> Workdir {
    let workdir = Workdir::new();
    let source = format!("{}/tests/executables/races/{file}", env!("CARGO_MANIFEST_DIR"));
    workdir.write(file, &std::fs::read_to_string(source).unwrap());
    compile(&workdir, file);
    workdir
}

fn compile(workdir: &Workdir, file: &str) {
    let line = match file.rsplit_once('.').unwrap() {
        ("sqlite", _) => "cc -O2 -g -o guest $0 -lsqlite3",
        (_, "c") => "cc -O2 -g -w -o guest $0",
        (_, "cpp") => "c++ -O2 -g -std=c++17 -o guest $0",
        (_, "rs") => "rustc -O -g -C panic=abort -o guest $0",
        _ => "go build -o guest $0",
    };
    let mut shell = Command::new("sh");
    assert!(
        shell.args(["-c", line, file]).current_dir(workdir.path("")).status().unwrap().success()
    );
}

fn describe(workdir: &Workdir, arguments: &[&str]) {
    workdir
        .write("reprise.toml", &format!("[[node]]\nprogram = \"./guest\"\nargs = {arguments:?}\n"));
}

fn first_finding(workdir: &Workdir) -> Value {
    run(workdir, 1, "hunt --jobs 2 --first --budget 600 --no-shrink")["findings"][0].clone()
}

fn are_found_and_their_twins_pass(file: &str, races: &[&str]) {
    for race in races {
        let workdir = compiled(file);
        describe(&workdir, &[race, "fixed"]);
        run(&workdir, 0, "hunt --jobs 2 --budget 4");
        describe(&workdir, &[race]);
        assert_eq!(first_finding(&workdir)["kind"], "crash", "{race}");
    }
}

#[test]
fn races_between_plain_loads_and_stores_are_found() {
    are_found_and_their_twins_pass("plain.c", &["lost_update", "two_stops", "early_publication"]);
}

#[test]
fn a_race_within_one_instruction_is_found() {
    are_found_and_their_twins_pass("plain.c", &["one_instruction", "one_processor", "one_thread"]);
}

#[test]
fn races_around_locks_and_exchanges_are_found() {
    are_found_and_their_twins_pass("plain.c", &["check_then_act", "aba"]);
}

#[test]
fn races_between_processes_are_found() {
    are_found_and_their_twins_pass("plain.c", &["shared_memory", "shared_file"]);
}

#[test]
fn a_kill_between_two_stores_to_a_mapped_file_is_found() {
    are_found_and_their_twins_pass("plain.c", &["torn_record"]);
}

#[test]
fn races_among_other_work_are_found_in_cpp() {
    are_found_and_their_twins_pass("queue.cpp", &["ring", "settings", "lost_wakeup"]);
}

#[test]
fn races_are_found_in_go() {
    are_found_and_their_twins_pass("races.go", &["watermark", "map"]);
}

#[test]
fn a_broken_lock_in_safe_rust_is_found() {
    are_found_and_their_twins_pass("lock.rs", &["lock"]);
}

#[test]
fn a_race_shrinks_to_its_line_and_only_a_true_fix_is_verified() {
    let workdir = compiled("plain.c");
    describe(&workdir, &["lost_update"]);
    workdir.write("no-sites.toml", "faults.site_stall.percent = 0");
    let hunt = "hunt --jobs 1 --first --runs 2000 --profile no-sites.toml";
    let finding = run(&workdir, 1, hunt)["findings"][0].take();
    let plan: Value = serde_json::from_str(
        &std::fs::read_to_string(workdir.path(text(&finding["plan"]))).unwrap(),
    )
    .unwrap();
    let [fault] = list(&plan["faults"]) else { panic!("{plan:#}") };
    let [site] = list(&fault["do"]["access_stall"]["sites"]) else { panic!("{plan:#}") };
    assert!(text(site).starts_with("lost_update+0x"), "{site}");

    let (id, source) = (text(&finding["id"]), workdir.read("plain.c"));
    let line = 1 + source.lines().position(|it| it.contains("plain = plain + 1")).unwrap();
    let story = workdir.run(&format!("explain {id}")).text(1);
    let names_it = |it: &str| {
        it.contains("thread guest (")
            && it.contains(&format!("plain.c:{line} in lost_update stalled"))
    };
    assert!(story.lines().any(names_it), "{story}");

    // This edit only moves the instructions.
    workdir.write("plain.c", &source.replace("begun++;", "begun++, getpid(), getppid();"));
    compile(&workdir, "plain.c");
    assert_eq!(run(&workdir, 1, &format!("verify {id}"))["verdict"], "not_fixed");
    describe(&workdir, &["lost_update", "fixed"]);
    assert_eq!(run(&workdir, 0, &format!("verify {id}"))["verdict"], "fixed");
}

/// Only a stall at a site, and a kill, can show its bug.
const SITES_AND_KILLS: &str = "only_faults = ['site_stall', 'crash']";

#[test]
fn a_kill_during_a_stall_shrinks_to_its_line_and_only_a_true_fix_is_verified() {
    let workdir = compiled("applied.c");
    workdir.write("sites.toml", SITES_AND_KILLS);
    let hunt = "hunt --jobs 1 --first --runs 300 --profile sites.toml";
    describe(&workdir, &["fixed"]);
    run(&workdir, 0, hunt);
    describe(&workdir, &[]);
    let id = run(&workdir, 1, hunt)["findings"][0]["id"].take();
    let (id, source) = (text(&id), workdir.read("applied.c"));

    let story = workdir.run(&format!("explain {id}")).text(1);
    assert!(story.contains("the next thread of n0 to reach"), "{story}");
    let names_it = |line: &str| line.contains("at applied.c:") && line.contains("stalled for");
    assert!(story.lines().any(names_it), "{story}");

    let verdict_with = |source: String, status| {
        workdir.write("applied.c", &source);
        compile(&workdir, "applied.c");
        run(&workdir, status, &format!("verify {id}"))["verdict"].take()
    };
    // These edits only move the instructions, and only rename their functions.
    let moved = source
        .replace("{ checked++;", "{ getpid(), checked++;")
        .replace("is_fixed = count", "getpid(), getppid(), is_fixed = count");
    assert_eq!(verdict_with(moved, 1), "not_fixed");
    let renamed = source
        .replace("check_change", "check")
        .replace("int main(", "__attribute__((noinline)) int serve(")
        + "int main(int count, char **arguments) { return serve(count, arguments); }";
    assert_eq!(verdict_with(renamed, 1), "not_fixed");
    // This one moves the race into a new function, and both of the old ones still run.
    let [start, end] =
        ["state.number++;", "state.applied++;"].map(|step| source.find(step).unwrap());
    let race = source[start..end].replace("check_change();", "checked++;");
    let change =
        format!("__attribute__((noinline)) void change(void) {{ {race} state.applied++; }}\n");
    let refactored = format!(
        "{}change(), check_change(), checked++;{}",
        &source[..start],
        &source[end..].replacen("state.applied++;", "", 1)
    );
    assert_eq!(
        verdict_with(refactored.replace("int main(", &(change + "int main(")), 1),
        "not_fixed"
    );
    describe(&workdir, &["fixed"]);
    assert_eq!(verdict_with(source, 0), "fixed");
}

/// A plan that stalls a thread at a site, and then kills its node.
fn stall_and_kill(site: &str) -> String {
    format!(
        r#"{{"luck": "0", "calm_at": "2s", "calm_for": "1s",
        "workload": {{"clients": 1, "mix": {{}}, "keys": 1, "key_skew": 1, "value_bytes_min": 8, "value_bytes_max": 8, "rate": 0}},
        "faults": [{{"at": "1s", "lasts": "121ms", "target": "all", "do": {{"site_stall": "{site}"}}}},
                   {{"at": "1s", "on": {{"after": "site_stall", "delay": "120ms"}}, "target": "prober", "do": "crash", "crash_point": {{}}}}]}}"#
    )
}

/// Describes one node, whose seeds are too short and too plain to show a race.
fn describe_with_plain_seeds(workdir: &Workdir, node: &str) {
    let profile = "only_faults = ['crash']\nduration = '1s'\ncalm = '1s'";
    workdir.write("reprise.toml", &format!("[[node]]\n{node}\n[profile]\n{profile}"));
}

/// Makes the first source's build the old one, and returns what gives the verdict on an edited one.
fn verifier<'a>(
    workdir: &'a Workdir,
    source: &str,
    compile_line: &'a str,
) -> impl Fn(&str, i32) -> Value + use<'a> {
    let build = move |source: &str| {
        workdir.write("edited.c", source);
        let mut shell = Command::new("sh");
        let shell = shell.args(["-c", compile_line]).current_dir(workdir.path(""));
        assert!(shell.status().unwrap().success());
        run(workdir, 0, "build")["build_id"].take()
    };
    let before = build(source);
    run(workdir, 1, "replay plan.json");
    move |source, status| {
        build(source);
        run(workdir, status, &format!("verify plan.json --before {}", text(&before)))["verdict"]
            .take()
    }
}

#[test]
fn taking_the_io_out_of_a_window_is_no_fix_even_without_symbols() {
    let workdir = compiled("applied.c");
    describe_with_plain_seeds(&workdir, "program = './guest'");
    workdir.write("plan.json", &stall_and_kill("write"));
    let logs = r#"{ write(1, "\n", 1); }"#;
    let source = workdir.read("applied.c").replace("{ checked++; }", logs);
    let verdict_with = verifier(&workdir, &source, "cc -O2 -w -s -o guest edited.c");
    assert_eq!(verdict_with(&source.replace("check_change();", ""), 1), "not_fixed");
    assert_eq!(verdict_with(&source.replace("count > 1", "1"), 0), "fixed");

    // This edit changes data, and no code.
    let quiet = |source: &str, level| {
        source.replace("check_change();", "if (verbose) check_change();").replace(
            "static int file;",
            &format!("static int file;\nvolatile int verbose __attribute__((section(\".data\"))) = {level};"),
        )
    };
    let verdict_with = verifier(&workdir, &quiet(&source, 1), "cc -O2 -w -s -o guest edited.c");
    assert_eq!(verdict_with(&quiet(&source, 0), 1), "not_fixed");
}

#[test]
fn turning_to_another_function_with_the_same_race_is_no_fix() {
    let workdir = compiled("applied.c");
    describe_with_plain_seeds(&workdir, "program = './guest'");
    workdir.write("plan.json", &stall_and_kill("write"));
    let source = workdir.read("applied.c");
    let [start, end] =
        ["state.number++;", "state.applied++;"].map(|step| source.find(step).unwrap());
    let race = &source[start..end];
    let ways = format!(
        "void loud(void) {{ {} state.applied++; }}\nvoid quiet(void) {{ {} state.applied++; }}\nint main(",
        race.replace("check_change();", "write(1, \"\\n\", 1);"),
        race.replace("check_change();", ""),
    );
    let source =
        source.replace(&format!("{race}state.applied++;"), "loud();").replace("int main(", &ways);
    let verdict_with = verifier(&workdir, &source, "cc -w -o guest edited.c");
    assert_eq!(verdict_with(&source.replace("loud();", "quiet();"), 1), "not_fixed");
}

#[test]
fn a_true_fix_is_verified_in_a_program_with_many_busy_functions() {
    let workdir = compiled("applied.c");
    describe_with_plain_seeds(&workdir, "program = './guest'");
    workdir.write("plan.json", &stall_and_kill("check_change+0x0"));
    let functions = (0..1500).map(|n| format!("void f{n}(void) {{ checked += {n}; }}\n"));
    let calls = String::from_iter((0..1500).map(|n| format!("f{n}();")));
    let busy = format!(
        "{}void *busy(void *unused) {{ for (;; usleep(100000)) {{ {calls} }} }}\nint main(",
        String::from_iter(functions)
    );
    let source = workdir.read("applied.c").replace("int main(", &busy).replace(
        "pthread_create(",
        "pthread_create(&(pthread_t){0}, NULL, busy, NULL), pthread_create(",
    );
    let verdict_with = verifier(&workdir, &source, "cc -w -o guest edited.c");
    assert_eq!(verdict_with(&source.replace("check_change();", ""), 1), "not_fixed");
    assert_eq!(verdict_with(&source.replace("count > 1", "1"), 0), "fixed");
}

#[test]
fn taking_the_io_out_of_a_window_in_a_script_is_no_fix() {
    let workdir = Workdir::new();
    let build_with = |step: &str| {
        let script = format!(
            "import _thread, os, time\nbegun = ended = 0\ndef step(): {step}\n\
             def check():\n while begun == ended: time.sleep(0.053)\n os.abort()\n\
             _thread.start_new_thread(check, ())\n\
             while True: time.sleep(0.1); begun += 1; step(); ended += 1"
        );
        let node = format!("program = '/usr/bin/python3'\nargs = ['-S', '-c', {script:?}]");
        describe_with_plain_seeds(&workdir, &node);
        run(&workdir, 0, "build")["build_id"].take()
    };
    let before = build_with("os.write(1, b'.')");
    workdir.write("plan.json", &stall_and_kill("write"));
    run(&workdir, 1, "replay plan.json");
    build_with("pass");
    let verify = format!("verify plan.json --before {}", text(&before));
    assert_eq!(run(&workdir, 3, &verify)["verdict"], "inconclusive");
}

#[test]
fn taking_the_io_out_of_a_window_is_no_fix_under_an_interpreter_that_has_no_known_name() {
    let workdir = compiled("interpreter.c");
    let build_with = |script: &str| {
        describe_with_plain_seeds(&workdir, &format!("program = './guest'\nargs = [{script:?}]"));
        run(&workdir, 0, "build")["build_id"].take()
    };
    let before = build_with("sleep begin write end");
    workdir.write("plan.json", &stall_and_kill("write"));
    run(&workdir, 1, "replay plan.json");
    build_with("sleep write begin end");
    let verify = format!("verify plan.json --before {}", text(&before));
    assert_eq!(run(&workdir, 3, &verify)["verdict"], "inconclusive");
}

#[test]
fn a_farms_sandbox_lists_sites_and_stalls_at_them() {
    let workdir = compiled("applied.c");
    workdir.write("sites.toml", SITES_AND_KILLS);
    describe(&workdir, &[]);
    let (_up, farm) = start_farm(&workdir);
    let options = "--first --no-shrink --seeds 0..4 --guided --profile sites.toml --json";
    let build = run(&workdir, 0, "build")["build_id"].take();
    let line = format!("hunt {options} --build {} --farm {}", text(&build), text(&farm["url"]));
    let found = Running::start(workdir.command(&line).env("REPRISE_TOKEN", text(&farm["token"])));
    assert_eq!(found.finish().json(1)["findings"][0]["kind"], "crash");
}

#[test]
fn a_power_loss_just_as_a_client_is_answered_is_found() {
    let workdir = compiled("answers.c");
    let try_with = |arguments: &[&str], status| {
        let machines = format!(
            "[[node]]\nprogram = './guest'\nargs = {arguments:?}\n\
             [[client]]\nprogram = './guest'\nargs = ['client']\n[promises]\ntransactions = 'serializable'\n"
        );
        let profile = "only_faults = ['power_loss']\nguided.shares.broken_promises = 100";
        workdir.write("reprise.toml", &format!("{machines}[profile]\n{profile}"));
        run(&workdir, status, "replay plan.json");
        run(&workdir, status, "hunt --jobs 1 --guided --runs 150 --first --no-shrink");
    };
    let plan = r#"{"luck": "0", "calm_at": "4s", "calm_for": "15s",
        "workload": {"clients": 1, "mix": {}, "keys": 1, "key_skew": 1, "value_bytes_min": 8, "value_bytes_max": 8, "rate": 0},
        "faults": [{"at": "1.5s", "on": {"after": "answer", "delay": "4ms"}, "target": "prober", "do": "power_loss",
                    "crash_point": {"unsynced": ["dropped"]}}]}"#;
    workdir.write("plan.json", plan);
    try_with(&["fixed"], 0);
    try_with(&[], 1);
}

#[test]
fn explain_gives_the_line_of_a_stall_however_often_it_is_repeated() {
    let workdir = compiled("plain.c");
    describe(&workdir, &["lost_update", "fixed"]);
    let plan = r#"{"luck": "0", "calm_at": "3s", "calm_for": "15s",
        "workload": {"clients": 1, "mix": {}, "keys": 1, "key_skew": 1, "value_bytes_min": 8, "value_bytes_max": 8, "rate": 0},
        "faults": [{"at": "1s", "lasts": "1s", "target": "all", "do": {"access_stall": {"per_second": 1000, "by": "1ms"}}}]}"#;
    workdir.write("plan.json", plan);
    let build = run(&workdir, 0, "build")["build_id"].take();
    let story = workdir.run(&format!("explain plan.json --build {}", text(&build))).text(0);
    let names_it = |it: &str| it.contains("at plain.c:") && it.contains("in lost_update stalled");
    assert!(story.lines().any(names_it), "{story}");
}

#[test]
fn stalls_fall_at_the_same_places_in_a_farms_sandbox_and_on_an_emulated_older_processor() {
    for (file, race) in
        [("queue.cpp", "ring"), ("races.go", "watermark"), ("plain.c", "shared_memory")]
    {
        let workdir = compiled(file);
        describe(&workdir, &[race]);
        workdir.write("stalls.toml", "only_faults = [\"access_stall\"]");
        let seeds = "hunt --seeds 0..12 --profile stalls.toml --no-shrink";
        let here = run(&workdir, 1, &format!("{seeds} --jobs 2"));
        let (build, (_up, farm)) = (text(&here["build_id"]), start_farm(&workdir));
        let mut hunt = workdir
            .command(&format!("{seeds} --build {build} --farm {} --json", text(&farm["url"])));
        let there =
            Running::start(hunt.env("REPRISE_TOKEN", text(&farm["token"]))).finish().json(1);
        assert_eq!(there["seeds_failed"], here["seeds_failed"], "{race}");

        let seed = text(&here["findings"][0]["example_seed"]);
        let replay = format!("replay {seed} --profile stalls.toml --build {build} --json --trace");
        workdir.run(&format!("{replay} native")).json(1);
        let mut emulated = workdir.command(&format!("{replay} emulated"));
        emulated.env("PATH", std::env::var_os("PATH").unwrap());
        Running::start(emulated.env("REPRISE_EMULATOR", "qemu-x86_64 -cpu Westmere"))
            .finish()
            .json(1);
        assert!(workdir.read("native").contains("stalled for"), "{race}");
        assert!(workdir.read("native") == workdir.read("emulated"), "{race}");
    }
}

mod slow {
    use super::*;

    /// Debian 12 has SQLite 3.40.1.
    #[test]
    fn sqlites_lost_commits_are_found() {
        let workdir = compiled("sqlite.c");
        describe(&workdir, &["fixed"]);
        run(&workdir, 0, "hunt --jobs 2 --budget 60");
        describe(&workdir, &[]);
        let finding = first_finding(&workdir);
        assert!(
            ["linearizability", "program_crash"].contains(&text(&finding["property"])),
            "{finding:#}"
        );
    }

    #[test]
    fn stalling_the_holder_of_a_spin_lock_costs_little() {
        let workdir = super::compiled("spin_lock.c");
        let [stalled, preempted] = ["access_stall", "preempt"].map(|fault| {
            let profile = format!("only_faults = ['{fault}']\nduration = '2s'\ncalm = '1s'");
            workdir.write(
                "reprise.toml",
                &format!("[[node]]\nprogram = './guest'\n[profile]\n{profile}"),
            );
            crate::run(&workdir, 0, "hunt --seeds 0..4 --jobs 2")["cpu_seconds"].as_f64().unwrap()
        });
        assert!(stalled < 10.0 * preempted, "stalls are dear: {stalled} s against {preempted}");
    }
}
