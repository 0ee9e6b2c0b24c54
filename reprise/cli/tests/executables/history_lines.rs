//! Whose call a line is, and lines that miss the history.

use crate::workdir::{Workdir, text};
use crate::{run, steering};
use serde_json::json;

/// A node that runs a shell script again and again.
fn system(script: &str, tables: &str) -> Workdir {
    let (workdir, args) = (Workdir::new(), json!(["-c", format!("while :; do {script}; done")]));
    let profile = "[profile]\nduration = '3s'\ncalm = '4s'";
    let file = format!("[[node]]\nprogram = 'sh'\nargs = {args}\n{profile}\n{tables}");
    workdir.write("reprise.toml", &file);
    workdir
}

#[test]
fn each_process_of_a_machine_has_its_own_ids_and_readers() {
    let overlapping = |value| {
        format!(
            "(echo history: 1 write k v; sleep 0.2; echo history: 1 ok) & sleep 0.1; \
             echo history: 1 read k; sleep 0.2; /bin/echo history: 1 ok {value}; wait"
        )
    };
    run(&system(&overlapping("v"), ""), 0, "replay 1");
    let stale = run(&system(&overlapping("nil"), ""), 1, "replay 1");
    assert_eq!(stale["violation"]["property"], "linearizability");

    let poll = "echo history: 1 poll l r; echo history: 1 ok $n";
    for (polls, status) in [(format!("({poll}); ({poll})"), 0), (format!("({poll}; {poll})"), 1)] {
        let script = format!(
            "n=$((n+1)); echo history: 1 publish l $n; echo history: 1 ok; {polls}; sleep 0.2"
        );
        let tables = "only_faults = ['pause']\n[promises]\nlogs = ['at_most_once']";
        run(&system(&script, tables), status, "replay 1");
    }
}

#[test]
fn an_operators_tool_has_its_own_ids_and_need_not_keep_calling() {
    let tables = |value| {
        format!(
            "only_faults = ['operator']\nfaults.operator = {{ every = '1s', lasts = '1s' }}\n\
             [[operator]]\nname = 'look'\nstages = [{{ beside = {{ program = 'sh', args = ['-c', \
             'echo history: 1 read k; echo history: 1 ok {value}'] }} }}]"
        )
    };
    for script in ["echo history: 1 read k; sleep 0.2; echo history: 1 ok nil", "sleep 1"] {
        for (value, status) in [("nil", 0), ("phantom", 1)] {
            run(&system(script, &tables(value)), status, "hunt --seeds 0..4 --jobs 1 --no-shrink");
        }
    }
}

#[test]
fn a_line_that_no_check_would_see_is_refused_unless_it_is_a_copy() {
    let reading = |result| system(&format!("echo history: 1 read k; {result}; sleep 0.2"), "");
    for start in ["INFO:root:history: ", "history:", ".history: ", " history: "] {
        let error = run(&reading(format!("echo '{start}1 ok 7'")), 2, "build")["error"].clone();
        assert!(text(&error).contains(&format!("n0 printed `{start}1 ok 7`")), "{error}");
    }
    for more in ["set -x", "echo INFO history: 1 ok nil", "echo undo history: 12 pages"] {
        run(&reading(format!("echo history: 1 ok nil; {more}")), 0, "replay 1");
    }
}

#[test]
fn a_users_checker_that_gets_no_call_is_no_pass() {
    let tables = "[promises]\nown_verbs = ['lock']\n[[finally]]\nprogram = 'true'";
    let error = run(&system("sleep 9", tables), 2, "build")["error"].clone();
    assert!(text(&error).contains("No call with one of `own_verbs` succeeded"), "{error}");
}

#[test]
fn a_client_that_does_not_flush_is_refused() {
    let script = "sleep 99 | while :; do echo history: 1 read k; exec 3<>/dev/tcp/10.0.0.1/5000; \
                  echo >&3; read <&3; echo history: 1 ok nil; read -t 0.01; done | sed";
    let build = |options, status| {
        let args = json!(["-c", format!("{script} {options} | cat")]);
        let client = format!("[[client]]\nprogram = 'bash'\nargs = {args}");
        let machines = steering::machine("node", "server", "-1") + &client;
        run(&steering::system(&machines, "duration = '1s'"), status, "build")["error"].clone()
    };
    build("-u ''", 0);
    assert!(text(&build("''", 2)).contains("n1 prints its history in batches"));
    let one_batch = "-u '' | { dd bs=16K count=1 iflag=fullblock status=none; sleep 99; }";
    assert!(text(&build(one_batch, 2)).contains("n1 prints its history in batches"));
}

#[test]
fn a_final_command_may_be_the_only_one_to_print_a_history() {
    let tables = "[[finally]]\nprogram = 'sh'\n\
                  args = ['-c', 'echo history: 1 read k; echo history: 1 ok nil']";
    run(&system("sleep 9", tables), 0, "hunt --seeds 0..4 --jobs 1 --no-shrink");
}

const READ: &str = "echo history: 1 read k; echo history: 1 ok nil; sleep 0.2";
const CRASHES: &str = "only_faults = ['crash']\nfaults.crash = { every = '1s', lasts = '10ms' }";
const HUNT: &str = "hunt --seeds 0..6 --jobs 1 --no-shrink";

/// A node that does this after every other start, and then reads.
fn after_restart(script: &str) -> Workdir {
    system(&format!("if rm mark; then {script}; fi; : >mark; while :; do {READ}; done"), CRASHES)
}

#[test]
fn a_line_that_no_check_would_see_is_no_pass_after_a_fault_either() {
    let stray = after_restart("echo wait... history: 1 read x; echo wait... history: 1 ok nil");
    assert_eq!(run(&stray, 2, HUNT)["findings"][0]["symptom"], "malformed history");
    let same_words = after_restart("echo history: 1 read x; echo wait... history: 1 ok nil");
    assert_eq!(run(&same_words, 2, HUNT)["findings"][0]["symptom"], "malformed history");
    let copies = "for it in 'read k' 'ok nil'; do echo INFO history: 1 $it; sleep 0.2; \
                  echo history: 1 $it; done";
    run(&system(copies, CRASHES), 0, HUNT);
}

#[test]
fn a_fatal_error_is_a_panic_only_with_the_stacks_of_go() {
    let exiting = after_restart("echo fatal error: stale lock; exit 1");
    let file = exiting.read("reprise.toml");
    exiting.write("reprise.toml", &file.replace("[[node]]", "[[node]]\nmay_exit_with = [1]"));
    run(&exiting, 0, HUNT);
    let go = "echo fatal error: concurrent map writes; echo; echo 'goroutine 7 [running]:'; exit 2";
    assert_eq!(run(&after_restart(go), 1, HUNT)["findings"][0]["symptom"], "concurrent map writes");
}

#[test]
fn writes_that_nobody_reads_are_no_pass() {
    let writer = system("echo history: 1 write k v; echo history: 1 ok; sleep 0.2", "");
    assert!(text(&run(&writer, 2, "build")["error"]).contains("no read succeeded"));
}

#[test]
fn words_that_are_not_utf8_stay_apart() {
    for (read, status) in [(350, 0), (351, 1)] {
        let script = format!(
            r"printf 'history: 1 %b\n' 'write k \0350' ok 'read k' 'ok \0{read}'; sleep 0.2"
        );
        run(&system(&script, ""), status, "replay 1");
    }
}

#[test]
fn a_long_line_is_not_cut() {
    let script = r"printf 'history: 1 read k\nhistory: 1 ok %1200000s' ''; echo nil; sleep 1";
    run(&system(script, "only_faults = []"), 0, "replay 1");
}

#[test]
fn a_childs_unfinished_line_is_not_completed_by_its_parent() {
    let script = format!("(echo history: 2 read k; printf 'history: 2 ok n'); echo again; {READ}");
    run(&system(&script, ""), 0, "replay 1");
}

#[test]
fn a_hunt_must_read_back_each_kind_of_key_that_it_writes() {
    let write =
        |key: &str| format!("echo history: 1 write {key} v; echo history: 1 ok; sleep 0.1; ");
    let read = |key: &str| format!("echo history: 1 read {key}; echo history: 1 ok v; ");
    let hunt = |script: String, status| {
        let workdir = system(&format!("n=$((n+1)); {script}{READ}"), "");
        run(&workdir, status, "hunt --seeds 0..3 --jobs 1")["error"].to_string()
    };
    assert!(hunt(write("x"), 2).contains("was read after it was written"));
    let both = write("x") + &read("x") + &write("order:$n");
    assert!(hunt(both.clone(), 2).contains("`order*`"));
    hunt(both + &read("order:1"), 0);

    let shared = write("app:acct:1") + &read("app:acct:1") + &write("app:audit:$n");
    assert!(hunt(shared.clone(), 2).contains("`app*audit*`"));
    hunt(shared + &read("app:audit:1"), 0);
    let part = write("order:$n") + &write("order:$n:state") + &read("order:1:state");
    assert!(hunt(part, 2).contains("`order*`"));

    let with_id = |id: &str| write("order:Q${n}Z") + &write(id) + &read("order:Q1Z");
    hunt(with_id("order:$(tr -dc A-Z </dev/urandom | head -c 9)"), 0);
    assert!(hunt(with_id("order:QZZ"), 2).contains("`order*QZZ*`"));
    let tables = ('g'..='o').map(|it| format!("app:{it}:1")).map(|it| write(&it) + &read(&it));
    let audits = (0..8).map(|it| write(&format!("app:audit:{it}")));
    assert!(hunt(tables.chain(audits).collect(), 2).contains("`app*audit*`"));
}
