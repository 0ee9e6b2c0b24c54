//! Each kind of promise, and final commands, on stores that are right or have one bug.

use crate::workdir::{Running, Workdir, list, number, text};
use crate::{compile_source, first_finding, run, start_farm};

const BUG: &str = "env.BUG = 'yes'";
const DELIVERY: &str = "['at_least_once', 'at_most_once', 'ordered']\nconverge_within = '1s'";
const OWN: &str =
    "own_verbs = ['push', 'dump']\n[[finally]]\nprogram = './histories'\nargs = ['check']";

fn system(mode: &str, node: &str, promises: &str) -> Workdir {
    let workdir = Workdir::new();
    compile_source(&workdir, include_str!("histories.c"), &["-w", "-O1", "-o", "histories"]);
    let description = format!(
        "finish_within = '20s'\nrecover_within = '30s'\n\
         [[node]]\nprogram = './histories'\nargs = ['{mode}']\n{node}\n\
         [profile]\nduration = '4s'\ncalm = '4s'\nonly_faults = ['power_loss']\n\
         faults.power_loss = {{ every = '1s', lasts = '10ms' }}\n[promises]\n{promises}\n"
    );
    workdir.write("reprise.toml", &description);
    workdir
}

#[track_caller]
fn passes(workdir: &Workdir) {
    assert_eq!(run(workdir, 0, "hunt --seeds 0..20 --jobs 1")["seeds_checked"], 20);
}

#[track_caller]
fn refusal(mode: &str, promises: &str) -> String {
    text(&run(&system(mode, "", promises), 2, "hunt --seeds 0..1 --jobs 1")["error"]).into()
}

/// Gives the explanation of the bug.
#[track_caller]
fn only_the_bug_fails(mode: &str, promise: &str, symptom: &str, faults: u64) -> String {
    let promises = format!("{mode} = {promise}");
    let sound = system(mode, "", &promises);
    passes(&sound);
    run(&sound, 0, "hunt --guided --budget 1 --jobs 1");
    let workdir = system(mode, BUG, &promises);
    let found = first_finding(&workdir, 1);
    let seen = (text(&found["property"]), text(&found["symptom"]), number(&found["faults_after"]));
    assert_eq!(seen, (mode, symptom, faults));
    workdir.run(&format!("explain {}", text(&found["id"]))).text(1).to_string()
}

#[test]
fn write_skew_is_drawn_and_is_allowed_by_snapshot_isolation() {
    let explained = only_the_bug_fails("transactions", "'serializable'", "write skew (G2-item)", 0);
    for part in ["T1 -rw-> T2 -rw-> T1", "called `txn read", "rw: T2 did not see what T1 wrote"] {
        assert!(explained.contains(part), "{explained}");
    }
    passes(&system("transactions", BUG, "transactions = 'snapshot_isolation'"));
}

#[test]
fn a_ledger_must_apply_a_retried_transfer_once() {
    let ledger = "{ accounts = 2, opening_balance = 99999 }";
    let explained = only_the_bug_fails("ledger", ledger, "lost or repeated transfer", 0);
    assert!(explained.contains("called `transfer"), "{explained}");
}

#[test]
fn a_set_must_keep_its_items() {
    only_the_bug_fails("sets", "['fresh']", "lost item", 1);
}

#[test]
fn a_queue_must_deliver_its_items() {
    passes(&system("queues", "", &format!("queues = {DELIVERY}")));
    only_the_bug_fails("queues", "['at_least_once']\nconverge_within = '1s'", "lost item", 1);
}

#[test]
fn a_log_must_deliver_its_items() {
    only_the_bug_fails("logs", DELIVERY, "lost item", 1);
}

#[test]
fn a_replica_may_lag_but_not_for_the_writer() {
    let promise = "['read_your_writes', 'monotonic_reads', 'convergence']\nconverge_within = '1s'";
    only_the_bug_fails("registers", promise, "own write missed", 0);
    assert_eq!(first_finding(&system("registers", "", ""), 1)["property"], "linearizability");
}

#[test]
fn only_writes_within_the_stated_window_may_be_lost() {
    for (mode, promise, property) in
        [("sets", "sets = ['fresh']", "sets"), ("keys", "", "linearizability")]
    {
        let losing = |window| system(mode, BUG, &format!("{promise}\nmay_lose = {window}"));
        passes(&losing("{ within = '5s', of = ['power_loss'] }"));
        for window in ["{ within = '10ms' }", "{ within = '5s', of = ['crash'] }"] {
            assert_eq!(first_finding(&losing(window), 1)["property"], property);
        }
    }
}

#[test]
fn the_calm_is_lengthened_for_a_final_read_and_none_is_no_pass() {
    let converging = |within| format!("sets = ['convergence']\nconverge_within = '{within}'");
    assert_eq!(
        run(&system("sets", "", &converging("6s")), 0, "replay 1")["simulated_seconds"],
        12.0
    );
    assert!(refusal("sets", &converging("60s")).contains("there was no final read"));
    assert!(refusal("unread", "sets = ['fresh']").contains("no set was read"));
}

#[test]
fn a_wrong_description_is_refused_with_its_remedy() {
    for (promises, remedy) in [
        ("", "under [promises], add a line such as sets = "),
        ("transactions = 'repeatable_read'", "snapshot_isolation"),
        ("set = ['fresh']", "`sets`"),
        ("sets = ['convergence']", "converge_within = "),
        ("may_lose = { within = '1s', of = ['power_cut'] }", "power_loss"),
        ("may_lose.within = '1s'\n[redis]", "a [[client]] that prints its history"),
        ("own_verbs = ['push']", "add a [[finally]] command"),
        (&format!("{OWN}\nmay_fail = true"), "must succeed"),
    ] {
        let error = refusal("sets", promises);
        assert!(error.contains(remedy), "{promises}: {error}");
    }
}

#[test]
fn a_users_checker_gives_the_same_verdicts_here_and_in_a_farms_sandbox() {
    passes(&system("own", "", OWN));
    let workdir = system("own", BUG, OWN);
    let found = first_finding(&workdir, 1);
    let seen = (text(&found["property"]), text(&found["symptom"]), number(&found["faults_after"]));
    assert_eq!(seen, ("final_check", "status 3 item is gone", 1));
    run(&workdir, 0, "hunt --seeds 0..8 --jobs 1 --properties liveness --state other");

    let here = run(&workdir, 1, "hunt --seeds 0..8 --jobs 1 --no-shrink");
    std::fs::remove_file(workdir.path("histories")).unwrap();
    let (_up, farm) = start_farm(&workdir);
    let (build, url) = (text(&here["build_id"]), text(&farm["url"]));
    let mut hunt = workdir
        .command(&format!("hunt --seeds 0..8 --no-shrink --build {build} --farm {url} --json"));
    let there = Running::start(hunt.env("REPRISE_TOKEN", text(&farm["token"]))).finish().json(1);
    assert_eq!(there["seeds_failed"], here["seeds_failed"]);
    assert_eq!(there["findings"][0]["property"], "final_check");
}

fn finally(args: &str) -> String {
    format!("\n[[finally]]\nprogram = './histories'\nargs = [{args}]")
}

#[test]
fn final_commands_take_turns_after_the_clients_have_stopped() {
    let client = "[[client]]\nprogram = './histories'\nargs = ['sets']";
    let promises = format!("sets = ['fresh']\n{OWN}{}\ncount = 2", finally("'sleep', '3'"));
    let workdir = system("own", client, &promises);
    run(&workdir, 0, "replay 1 --trace trace");
    let trace = workdir.read("trace");
    let mark = |line: &str| ["add s", "begun", "done"].into_iter().find(|it| line.contains(it));
    let mut marks = Vec::from_iter(trace.lines().filter_map(mark));
    marks.dedup();
    assert_eq!(marks, ["add s", "begun", "done", "begun", "done"]);
}

#[test]
fn a_final_command_may_make_the_final_read_but_must_end() {
    let workdir = system("unread", "", &format!("sets = ['fresh']{}", finally("'final_read'")));
    let hunt = run(&workdir, 1, "hunt --seeds 0..2 --jobs 1 --no-shrink");
    assert_eq!(list(&hunt["findings"])[0]["symptom"], "lost item");
    let error = refusal("sets", &format!("sets = ['fresh']{}", finally("'sleep', '21'")));
    assert!(error.contains("raise `finish_within`"), "{error}");
}

/// A description whose nodes forget their keys when they restart. `first` runs before a node first reads.
fn forgetful(top: &str, first: &str, node: &str, fault: &str) -> Workdir {
    let workdir = Workdir::new();
    let script = format!(
        "v=nil; test -e mark || {{ : >mark; {first}; }}; echo up; \
         while :; do echo history: 1 read {{name}}; echo history: 1 ok $v; sleep 2; done"
    );
    let description = format!(
        "{top}\n[[node]]\nprogram = 'sh'\nargs = ['-c', '{script}']\n{node}\n\
         [profile]\nduration = '4s'\ncalm = '16s'\nonly_faults = ['{fault}']\n\
         faults.{fault} = {{ every = '3s', lasts = '10ms' }}"
    );
    workdir.write("reprise.toml", &description);
    workdir
}

const WRITE: &str = "echo history: 1 write {name} 1; echo history: 1 ok; v=1";

#[test]
fn a_window_of_loss_reaches_into_the_set_up_only_as_far_as_it_says() {
    let waiting = |seconds| {
        let first = format!("{WRITE}; sleep {seconds}");
        forgetful("promises.may_lose.within = '6s'", &first, "ready = 'up'", "crash")
    };
    passes(&waiting(1));
    assert_eq!(first_finding(&waiting(7), 1)["property"], "linearizability");
}

#[test]
fn the_restart_that_finishes_an_upgrade_has_a_window_of_loss() {
    let top = "finish_upgrades = true\nwarm_up = '0s'\npromises.may_lose.within = '1s'";
    // The first success makes the system ready, so the write comes just before the calm.
    let first = format!("echo history: 1 read k; echo history: 1 ok nil; sleep 3.8; {WRITE}");
    passes(&forgetful(top, &first, "count = 3\nupgrades = ['bash']", "upgrade"));
}

#[test]
fn each_of_many_small_tables_must_be_read_back() {
    let script = r#"while sleep 0.5; do
        for table in g h i j k l m n o; do
            echo "history: 1 write app:$table:1 a"; echo history: 1 ok
            case $table in $0) echo "history: 1 read app:$table:1"; echo history: 1 ok a; esac
        done
    done"#;
    for (read, status) in [("?", 0), ("[g-n]", 2)] {
        let (workdir, args) = (Workdir::new(), serde_json::json!(["-c", script, read]));
        let profile = "[profile]\nduration = '1s'\ncalm = '2s'\nonly_faults = []";
        workdir
            .write("reprise.toml", &format!("[[node]]\nprogram = 'sh'\nargs = {args}\n{profile}"));
        let error = run(&workdir, status, "hunt --seeds 0..2 --jobs 1")["error"].to_string();
        assert_eq!(error.contains("`app*o*`"), status == 2, "{error}");
    }
}
