//! Antithesis's test templates.

use crate::run;
use crate::steering::{machine, system};
use crate::workdir::{Workdir, list, number, text};
use std::collections::BTreeSet;
use std::sync::LazyLock;

const CLIENT: &str = r#"
[[client]]
program = "/bin/sh"
args = ["-c", """sleep 1; : >set_up
echo '{"antithesis_setup": {"status": "complete"}}' >>$ANTITHESIS_OUTPUT_DIR/sdk.jsonl; exec sleep 9999"""]
"#;

/// Each fails if it runs at a time when its kind must not.
const COMMANDS: [(&str, &str); 10] = [
    ("a/first_one", "test -e set_up; test ! -e first; sleep 1; : >first"),
    ("a/first_two", "test -e set_up; test ! -e first; : >first"),
    (
        "a/parallel_driver_p",
        "test -e first; : >p.$$; sleep 0.3; test ! -e alone; test ! -e single; rm p.$$",
    ),
    ("a/serial_driver_s", "test ! -e alone; : >alone; sleep 0.3; test ! -e p.*; rm alone"),
    (
        "a/singleton_driver_s",
        "test -e first; test ! -e single; : >single; : >alone; sleep 20; rm alone",
    ),
    ("a/anytime_a", "test -e first; test ! -e last"),
    ("a/eventually_e", "test ! -e last; : >last; sleep 30; test ! -e single || test -e alone"),
    ("a/finally_f", "test ! -e last; : >last; test ! -e alone; test ! -e p.*"),
    ("a/helper_h", "false"),
    ("b/parallel_driver_p", "test -e set_up; test ! -e first"),
];

fn with_commands<'a>(commands: impl IntoIterator<Item = (&'a str, String)>) -> Workdir {
    let shared = "read_only.\"/opt/antithesis/test/v1\" = \"v1\"\n";
    let machines = [shared, &machine("node", "server", "-1"), CLIENT].concat();
    let workdir = system(&machines, "duration = \"3s\"");
    for (name, script) in commands {
        std::fs::create_dir_all(workdir.path(&format!("v1/{name}")).parent().unwrap()).unwrap();
        workdir.write(&format!("v1/{name}"), &script);
    }
    workdir
}

#[test]
fn each_kind_of_command_runs_when_it_should_and_its_status_is_a_verdict() {
    let hunt = "hunt --seeds 0..40 --jobs 2 --no-shrink";
    let scripts = COMMANDS.map(|(name, script)| (name, format!("#!/bin/sh -e\n{script}\n")));
    let workdir = with_commands(scripts.clone());
    run(&workdir, 0, hunt);
    assert!(number(&run(&workdir, 0, "replay 1")["stats"]["test_commands"]) > 0);

    for broken in [&[1, 4, 9][..], &[2, 3], &[0, 5], &[6, 7]] {
        let mut scripts = scripts.clone();
        broken.iter().for_each(|&it| scripts[it].1 += "exit 3");
        let findings = run(&with_commands(scripts), 1, hunt)["findings"].clone();
        assert_eq!(
            BTreeSet::from_iter(list(&findings).iter().map(|it| text(&it["symptom"]).to_owned())),
            BTreeSet::from_iter(broken.iter().map(|&it| format!("{} status 3", COMMANDS[it].0)))
        );
    }
}

#[test]
fn dozens_of_commands_can_run_at_once() {
    let script = "#!/bin/sh\n: >p.$$; set -- p.*; [ $# -lt 24 ] || exit 24; sleep 60; rm p.$$";
    let workdir = with_commands([("a/parallel_driver_p", script.to_string())]);
    let mut plan = run(&workdir, 0, "plan 1");
    plan["faults"] = serde_json::json!([]);
    for (more, status) in [(0, 0), (48, 1)] {
        plan["settings"]["more_test_commands"] = more.into();
        workdir.write("plan.json", &plan.to_string());
        let violation = run(&workdir, status, "replay plan.json")["violation"].take();
        assert_eq!(
            violation["symptom"] == "a/parallel_driver_p status 24",
            more > 0,
            "{violation}"
        );
    }
}

#[test]
fn a_template_that_cannot_work_is_refused() {
    let (driver, script) = ("a/anytime_a", "#!/bin/sh\n");
    for (commands, naming) in [
        (
            &[(driver, script), ("a/paralel_driver_p", script)][..],
            "paralel_driver_p would never run",
        ),
        (&[(driver, "true")], "begin a script with `#!`"),
        (&[("a/finally_f", script)], "add a driver"),
        (&[("anytime_a", script)], "no test command would run"),
        (&[(driver, script), ("a/finally_f", "#!/bin/sh\nsleep 999")], "raise `finish_within`"),
    ] {
        let workdir = with_commands(commands.iter().map(|&(name, it)| (name, it.into())));
        let error = run(&workdir, 2, "build")["error"].clone();
        assert!(text(&error).contains(naming), "{error}");
    }
    let workdir = with_commands([(driver, script.into())]);
    workdir.write("reprise.toml", &workdir.read("reprise.toml").replace("9999", "1"));
    assert!(text(&run(&workdir, 2, "build")["error"]).contains("sleep infinity"));
}

const HUNT: &str = "hunt --seeds 0..6 --jobs 1 --no-shrink";
/// It succeeds if the server gives a reply that is no error.
const REQUEST: &str =
    "(exec 3<>/dev/tcp/10.0.0.1/5000; echo >&3; read -t 1 <&3; [[ $REPLY == [!-]* ]])";
/// It tolerates errors, and reaches an assertion after any other reply.
static ASK: LazyLock<String> = LazyLock::new(|| {
    let fields =
        r#""assert_type":"always","message":"served","must_hit":true,"hit":true,"condition":true"#;
    format!(r#"{REQUEST} && echo '{{"antithesis_assert":{{{fields}}}}}' >/dev/antithesis; true"#)
});

fn hunt_with_only(name: &str, after_restart: &str, status: i32) -> serde_json::Value {
    run(&restarting(&[(name, &ASK)], after_restart), status, HUNT)
}

/// A system with these commands, and a node that runs this after a restart.
fn restarting(commands: &[(&str, &str)], after_restart: &str) -> Workdir {
    let workdir =
        with_commands(commands.iter().map(|&(name, it)| (name, format!("#!/bin/bash\n{it}\n"))));
    let node = format!(
        "[[node]]\nprogram = 'sh'\nargs = ['-c', 'test -e mark && {after_restart}; : >mark; \
                        exec /guest server -1']\n"
    );
    let description = workdir.read("reprise.toml").replace(&machine("node", "server", "-1"), &node);
    let (machines, _) = description.split_once("[profile]").unwrap();
    let profile = "[profile]\nduration = '3s'\ncalm = '4s'\nonly_faults = ['crash']\n\
                   faults.crash = { every = '1s', lasts = '10ms' }";
    workdir.write(
        "reprise.toml",
        &format!("recover_within = '8s'\nread_only.'/guest' = 'guest'\n{machines}{profile}"),
    );
    workdir
}

#[test]
fn with_no_last_command_the_drivers_must_be_served_again() {
    hunt_with_only("a/parallel_driver_p", "true", 0);
    let hunt = hunt_with_only("a/parallel_driver_p", "sleep 9999", 1);
    assert_eq!(hunt["findings"][0]["symptom"], "no replies");
}

#[test]
fn with_no_last_command_a_singleton_must_be_served_again() {
    for recovery in ["true", "sleep 6"] {
        hunt_with_only("a/singleton_driver_s", recovery, 0);
    }
    let hunt = hunt_with_only("a/singleton_driver_s", "sleep 9999", 1);
    assert_eq!(hunt["findings"][0]["symptom"], "no replies");
}

#[test]
fn a_singleton_is_not_blamed_for_being_run_again() {
    for (again, status) in [("kill -ABRT $$", 2), ("echo 'panic: twice'", 0)] {
        let script = format!("mkdir once || {again}; {}", *ASK);
        let hunt = run(&restarting(&[("a/singleton_driver_s", &script)], "true"), status, HUNT);
        assert!(list(&hunt["findings"]).is_empty(), "{hunt}");
    }
}

#[test]
fn drivers_on_a_node_must_be_served_again_even_if_its_crash_cancels_the_last_command() {
    let driver = format!("{}; sleep 0.3", *ASK);
    for last in ["a/helper_h", "a/finally_f"] {
        for (recovery, status) in [("true", 0), ("sleep 9999", 1)] {
            let workdir = restarting(&[("a/serial_driver_s", &driver), (last, "true")], recovery);
            crate::roots::shell(
                &workdir,
                "mkdir -p root/opt/antithesis/test; chmod +x v1/a/*; cp -r v1 root/opt/antithesis/test
                cp --parents -L guest /bin/sh /bin/bash /bin/sleep $(ldd /bin/bash | grep -o '/[^ ]*') root",
            );
            let file = workdir.read("reprise.toml").replace(CLIENT, "");
            let (_, node) = file.split_once("[[node]]").unwrap();
            workdir.write(
                "reprise.toml",
                &format!("recover_within = '8s'\nwarm_up = '1s'\n[[node]]\nroot = 'root'{node}"),
            );
            run(&workdir, status, HUNT);
        }
    }
}

/// It gives errors for as many seconds as its second argument says.
const SERVER: &str = r#"#include <netinet/in.h>
    int main(int count, char **words) {
        int listener = socket(AF_INET, SOCK_STREAM, 0), until = time(0) + atoi(words[2]);
        setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, 4), signal(13, 1);
        bind(listener, &(struct sockaddr_in){AF_INET, htons(5000)}, 16), listen(listener, 9);
        for (int peer;; close(peer))
            peer = accept(listener, 0, 0), read(peer, &count, 1), dprintf(peer, time(0) < until ? "-LOADING\n" : "+OK\n");
    }"#;

#[test]
fn errors_do_not_show_that_drivers_are_served_again() {
    for driver in ["a/parallel_driver_p", "a/singleton_driver_s"] {
        for (seconds, status) in [(5, 0), (9999, 1)] {
            let workdir = restarting(&[(driver, &ASK)], &format!("exec /guest loads {seconds}"));
            crate::compile_source(&workdir, SERVER, &["-w", "-o", "guest"]);
            let symptom = run(&workdir, status, HUNT)["findings"][0]["symptom"].clone();
            assert_eq!(symptom == "no replies", status == 1, "{driver}");
        }
    }
}

#[test]
fn drivers_that_assert_nothing_prove_no_recovery_but_a_ready_check_does() {
    let check = format!("ready_check = ['bash', '-c', '{REQUEST}']\n[[client]]");
    for driver in ["a/parallel_driver_p", "a/singleton_driver_s"] {
        for (seconds, status) in [(5, 0), (9999, 1)] {
            let recovery = format!("exec /guest loads {seconds}");
            let workdir = restarting(&[(driver, &format!("{REQUEST}; true"))], &recovery);
            crate::compile_source(&workdir, SERVER, &["-w", "-o", "guest"]);
            let error = run(&workdir, 2, HUNT)["error"].to_string();
            assert!(error.contains("`ready_check = [...]`"), "{error}");

            let file = workdir.read("reprise.toml");
            workdir.write("reprise.toml", &file.replace("[[client]]", &check));
            let symptom = run(&workdir, status, HUNT)["findings"][0]["symptom"].clone();
            assert_eq!(symptom == "not ready again", status == 1, "{driver}");
        }
    }
}

#[test]
fn each_of_the_several_runs_of_a_trial_may_fork() {
    let forks = || "#!/bin/sh\n(sleep 1); true".to_string();
    run(
        &with_commands([("a/parallel_driver_p", forks()), ("b/serial_driver_s", forks())]),
        0,
        "build",
    );
}
