//! Clients that exit with an error, and exceptions that nothing catches.

use crate::workdir::{Workdir, text};
use crate::{compile_source, run};
use serde_json::{Value, json};
use std::process::Command;

const MAY_EXIT: &str = "may_exit_with = [1]\n";
const PYTHON: &str = "/usr/bin/python3";

/// Prints its first argument, and then exits with its second, if it has one. With `SYNC` set, it
/// first waits for a sync to fail.
const SAY: &str = r#"
    #include <fcntl.h>
    #include <stdio.h>
    #include <stdlib.h>
    #include <unistd.h>
    int main(int count, char **arguments) {
        for (int file = creat("log", 0600); getenv("SYNC") && write(file, "x", 1) && !fsync(file);) usleep(50000);
        if (getenv("SYNC") || open("said", O_CREAT | O_EXCL, 0600) >= 0) {
            fprintf(stderr, "%s\n", arguments[1]);
            if (count > 2) return atoi(arguments[2]);
        }
        for (;; sleep(1)) dprintf(1, "history: 1 read k\nhistory: 1 ok nil\n");
    }"#;

const JAVA: &str = "Exception in thread \"pool 1\" java.lang.IllegalStateException: 7 < 9\n\
                    \tat java.base/java.util.Objects.check(Objects.java:1)\n\tat Bank.audit(Bank.java:12)";
const NODE: &str = "/app.js:2\n  throw new TypeError(n);\n  ^\n\nTypeError: 7\n    \
                    at audit (/app.js:2:9)\n    at node:internal/timers:581:17\n\nNode.js v20.19.2";

fn machine(kind: &str, program: &str, arguments: &[&str]) -> String {
    format!("[[{kind}]]\nprogram = \"{program}\"\nargs = {}\n", json!(arguments))
}

fn system(machines: &str, faults: &str) -> Workdir {
    let workdir = Workdir::new();
    compile_source(&workdir, SAY, &["-w", "-o", "say"]);
    let profile = "duration = \"2s\"\ncalm = \"8s\"\nfaults.sync_failure.every = \"200ms\"";
    workdir.write(
        "reprise.toml",
        &format!("{machines}\n[profile]\n{profile}\nonly_faults = [{faults}]"),
    );
    workdir
}

#[track_caller]
fn violation(machines: &str, status: i32) -> Value {
    run(&system(machines, ""), status, "replay 1")["violation"].clone()
}

#[test]
fn a_client_that_exits_with_an_error_is_a_finding_unless_it_may() {
    let node = machine("node", "./say", &["up"]);
    let machines = node.clone() + &machine("client", "./say", &["7 was given twice", "3"]);
    let found = violation(&machines, 1);
    assert_eq!(found["property"], "client_exit");
    assert_eq!(found["symptom"], "status 3 was given twice");
    violation(&(machines + "may_fail = true"), 0);

    let shell = |script| node.clone() + &machine("client", "/bin/sh", &["-ec", script]);
    assert_eq!(violation(&shell("(test 1 = 2); exit 0"), 1)["symptom"], "status 1");
    // What a child's status means is for its parent to say.
    violation(&shell("(test 1 = 2) || exit 0"), 0);
}

#[test]
fn a_node_may_exit_on_purpose_or_log_a_stack_but_may_not_leave_an_exception_uncaught() {
    let node = |arguments: &[&str]| machine("node", "./say", arguments) + MAY_EXIT;
    violation(&node(&["the lease is lost", "1"]), 0);
    violation(&node(&[JAVA.split_once("\" ").unwrap().1, "1"]), 0);
    let symptom = |arguments: &[&str]| violation(&node(arguments), 1)["symptom"].clone();
    assert_eq!(symptom(&[JAVA]), "java.lang.IllegalStateException at Bank.audit(Bank.java:12)");
    assert_eq!(symptom(&[NODE, "1"]), "TypeError at audit (/app.js:2:9)");
}

#[test]
fn an_uncaught_exception_is_a_sound_answer_to_a_disk_that_fails() {
    let node = machine("node", "./say", &[NODE, "1"]) + "env.SYNC = \"yes\"";
    let replay = run(&system(&node, "\"sync_failure\""), 0, "replay 1");
    assert_ne!(replay["stats"]["exits"], 0);
}

#[test]
fn a_hunt_lists_logged_exceptions_and_fails_on_those_that_are_not_expected() {
    let node = machine("node", "./say", &[JAVA.split_once("\" ").unwrap().1]);
    let symptom = "java.lang.IllegalStateException at Bank.audit(Bank.java:12)";
    let summary = |lines: &str, hunt: &str| {
        let workdir = system(&format!("{lines}\n{node}"), "");
        run(&workdir, 0, &format!("hunt --jobs 1 {hunt}"));
        workdir.run("report").text(0)
    };
    assert!(summary("", "--seeds 0..2").contains(&format!("{symptom}, 2 times")));
    assert!(summary("", "--guided --budget 1").contains(symptom));
    let expected = "expected_exceptions = [\"IllegalStateException\"]";
    assert!(!summary(expected, "--seeds 0..2").contains(symptom));
    let others = "expected_exceptions = [\"IOException\"]\n";
    assert_eq!(violation(&format!("{others}{node}"), 1)["symptom"], symptom);
}

#[test]
fn pythons_uncaught_exceptions_are_told_from_those_that_it_logs() {
    check_python(&["-S", "/exits.py", "{way}"], 0);
}

#[test]
fn so_are_those_of_a_python_module() {
    check_python(&["-S", "-m", "exits", "{way}"], 10);
}

fn check_python(arguments: &[&str], first_way: usize) {
    let asked = Command::new(PYTHON)
        .args(["-c", "import os; print(os.path.dirname(os.__file__))"])
        .output();
    let library = String::from_utf8(asked.unwrap().stdout).unwrap();
    let machines = format!(
        "read_only = {{ {0:?} = {0:?}, \"/exits.py\" = \"exits.py\", \"/site-packages/framework.py\" = \"framework.py\" }}\n\
         settings.way = {{ default = 0, range = [0, 15], percent = 0 }}\n{1}env.PYTHONPATH = \"/\"",
        library.trim(),
        machine("node", PYTHON, arguments) + MAY_EXIT
    );
    let (workdir, source) = (system(&machines, ""), include_str!("exits.py"));
    workdir.write("exits.py", source);
    let framework = "import traceback\ndef serve(f):\n try: f()\n except: traceback.print_exc()\n";
    workdir.write("framework.py", framework);
    let build = run(&workdir, 0, "build");
    let line = source.lines().position(|line| line.contains("raise KeyError")).unwrap() + 1;
    let statuses = [0, 1, 1, 1, 1, 1, 1, 1, 1, 0, 0, 0, 0, 1, 1, 0];
    for (way, status) in statuses.into_iter().enumerate().skip(first_way) {
        workdir.write("way.toml", &format!("settings.way = {way}"));
        let words = format!("replay 1 --profile way.toml --build {}", text(&build["build_id"]));
        let symptom = workdir.json(status, &words)["violation"]["symptom"].clone();
        let expected = (status == 1).then(|| format!("KeyError at /exits.py:{line}"));
        assert_eq!(symptom, json!(expected), "way {way}");
    }
}

#[test]
fn a_death_that_is_logged_to_a_file_is_found_and_data_in_one_is_not() {
    let logging = |text: &str, status| {
        let script = r#"printf '%s\n' "$0" >>server.log; exec sleep 999"#;
        violation(&machine("node", "/bin/sh", &["-c", script, text]), status)["symptom"].clone()
    };
    assert_eq!(logging(JAVA, 1), "java.lang.IllegalStateException at Bank.audit(Bank.java:12)");
    assert_eq!(logging("panic: no key\n[signal]\n\ngoroutine 1 [running]:", 1), "no key");
    logging("set k\npanic: no key", 0);
    logging(JAVA.split_once("\" ").unwrap().1, 0);
}

#[test]
fn pythons_own_handler_hides_no_uncaught_exception() {
    let python = |script: &str, status| {
        let script = format!(
            "import os, sys, time\nos.path.exists('said') and time.sleep(999)\nos.mkdir('said')\n{script}"
        );
        violation(&(machine("node", PYTHON, &["-S", "-c", &script]) + MAY_EXIT), status)["symptom"]
            .clone()
    };
    let hook = |body| format!("import traceback\nsys.excepthook = lambda *it: {body}\n[][0]");
    let to_file = "traceback.print_exception(*it, file=open('errors', 'a', 1))";
    assert_eq!(python(&hook(to_file), 1), "IndexError at <string>:6");
    assert_eq!(python(&hook("print('oh dear')"), 1), "uncaught exception");
    for on_purpose in ["sys.exit(1)", "sys.exit('the lease is lost')", "os._exit(1)"] {
        python(on_purpose, 0);
    }
}

const RUST: &str = "thread 'main' panicked at src/main.rs:2:5:\nsync failed";

#[test]
fn an_excused_failure_is_not_blamed_when_its_log_is_copied_but_is_when_it_happens_again() {
    for (words, after_restart, status) in [
        (RUST, "cat run.log >>all.log", 0),
        (RUST, "cat run.log | sed 's/^/old run: /' >>all.log", 0),
        (RUST, r#"while IFS= read -r line; do echo "$line"; done <run.log"#, 0),
        (JAVA, "cat run.log >>all.log", 0),
        (NODE, "tail run.log", 0),
        (RUST, r#"cat run.log >>all.log; test -s run.log && echo "$0" >>all.log"#, 1),
    ] {
        let script =
            format!(r#": >>run.log; {after_restart}; SYNC=yes exec /say "$0" 1 2>run.log"#);
        let node = "read_only.'/say' = 'say'\n".to_owned()
            + &machine("node", "sh", &["-c", &script, words]);
        let replay = run(&system(&node, "\"sync_failure\""), status, "replay 1");
        assert!(replay["stats"]["exits"].as_u64() > Some(0), "{replay}");
    }
}

#[test]
fn a_panic_is_no_quotation_because_its_message_was_read() {
    let script = r#"echo the third record >wal.log; read it <wal.log; echo "$0 $it" >>server.log; sleep 999"#;
    violation(
        &machine("node", "sh", &["-c", script, "Exception in thread \"main\" BadRecord:"]),
        1,
    );
}

#[test]
fn a_stored_value_may_quote_a_panic_or_an_exception() {
    let record = json!({ "op": "put", "value": RUST }).to_string();
    let script = r#"printf '%s\n' "$0" >>wal.log; exec sleep 999"#;
    violation(&machine("node", "/bin/sh", &["-c", script, &record]), 0);
    violation(&machine("node", "/bin/sh", &["-c", script, RUST]), 1);

    let store = "import socket, sys, time\n\
                 server = socket.create_server(('', 5000))\n\
                 socket.create_connection(('127.0.0.1', 5000)).sendall(sys.argv[1].encode())\n\
                 open('wal.log', 'ab', 0).write(server.accept()[0].recv(999) + b'\\n')\n\
                 time.sleep(999)";
    violation(&machine("node", PYTHON, &["-S", "-c", store, &format!("{RUST}\n{JAVA}")]), 0);
}

#[test]
fn a_nodes_error_status_is_a_finding_whatever_it_logged_unless_it_is_listed() {
    let script = "import os, sys, time\nos.path.exists('said') and time.sleep(999)\nos.mkdir('said')\n\
                  sys.excepthook = lambda *it: os._exit(os.write(2, b'oh dear'))\n[][0]";
    let node = machine("node", PYTHON, &["-S", "-c", script]);
    let found = violation(&node, 1);
    assert_eq!(found["property"], "node_exit");
    assert!(text(&found["summary"]).contains("`may_exit_with = [7]`"), "{found}");
    violation(&format!("{node}may_exit_with = [1]"), 1);
    violation(&format!("{node}may_exit_with = [1, 7]"), 0);
}

#[test]
fn an_uncaught_exception_has_its_symptom_whatever_a_pipeline_puts_before_it() {
    let python = "Exception in thread Thread-1:\nTraceback (most recent call last):\n  \
                  File \"a.py\", line 2, in run\nKeyError: 1";
    let go = "fatal error: concurrent map writes\n\ngoroutine 1 [running]:";
    let (caught, stored) = (python.split_once('\n').unwrap().1, format!("put job:7 {JAVA}"));
    for (words, status) in [(python, 1), (go, 1), (JAVA, 1), (NODE, 1), (caught, 0), (&stored, 0)] {
        let symptom = |filter| {
            let script = format!(r#"echo "$0" 2>&1 | {filter}; sleep 999"#);
            violation(&machine("node", "sh", &["-c", &script, words]), status)["symptom"].clone()
        };
        let plain = symptom("cat >>server.log");
        for filter in ["sed 's/^/server: /' >>server.log", "sed 's/^/[7] /' | sed 's/^/one /'"] {
            assert_eq!(symptom(filter), plain, "{filter}");
        }
    }
}

#[test]
fn a_pipelines_prefix_hides_no_logged_exception() {
    let script = r#"echo "$0" 2>&1 | sed 's/^/server: /' >>server.log; sleep 999"#;
    let node = machine("node", "sh", &["-c", script, JAVA.split_once("\" ").unwrap().1]);
    let strict = format!("expected_exceptions = []\n{node}");
    violation(&strict.replace("server: ", ""), 1);
    violation(&strict, 1);
}

#[test]
fn a_logged_value_is_not_blamed_although_it_came_through_a_pipe() {
    let script = r#"it=$(echo "$0"); echo "put job:7 $it" >>server.log; sleep 999"#;
    let node = |script: &str| machine("node", "sh", &["-c", script, JAVA.lines().next().unwrap()]);
    assert!(crate::passes(&system(&node(&script.replace(r#"$(echo "$0")"#, "$0")), "")));
    assert!(crate::passes(&system(&node(script), "")), "the value was blamed");
}

#[test]
fn a_panic_counts_whatever_a_pipeline_puts_before_it() {
    for (words, filter, status) in [
        (RUST, "sed 's/^/server: /'", 1),
        (RUST, r#"while read -r it; do echo "Wed UTC $it"; done | sed 's/^/one /'"#, 1),
        ("panic: lost\n\ngoroutine 1 [running]:", "sed 's/^/server: /'", 1),
        (&format!("put job:7 {RUST}"), "sed 's/^/server: /'", 0),
    ] {
        let script = format!(r#"echo "$0" | {filter} >>server.log; sleep 999"#);
        violation(&machine("node", "sh", &["-c", &script, words]), status);
    }
}

#[test]
fn a_traceback_keeps_a_last_line_that_names_what_was_read() {
    let script = r#"echo the third record >wal.log; read it <wal.log
        echo "$0 $it" >>server.log; echo INFO serving >>server.log; sleep 999"#;
    let trace = "Traceback (most recent call last):\n  File \"a.py\", line 2, in f\nValueError:";
    let node = machine("node", "sh", &["-c", script, trace]);
    violation(&format!("expected_exceptions = ['ValueError']\n{node}"), 0);
    let found = violation(&format!("expected_exceptions = ['OSError']\n{node}"), 1);
    assert_eq!(found["symptom"], "ValueError at a.py:2");
}
