//! Ways to look inside a system of executables that has failed.

use crate::ready_made::over_http;
use crate::run;
use crate::steering::{machine, system};
use serde_json::json;

const POWER_LOSSES: &str = "only_faults = [\"power_loss\"]\nfaults.power_loss.every = \"1s\"";

#[test]
fn a_liveness_finding_says_where_each_thread_waits() {
    let server = machine("node", "server", "-1") + "env.SULKS = \"yes\"\n";
    let workdir = system(&(server + &machine("client", "device", "")), POWER_LOSSES);
    let found = run(&workdir, 1, "replay 1")["violation"].clone();
    assert_eq!(found["property"], "liveness");
    let expected = "n0 thread guest (0) waits in accept on descriptor 3 with no timeout: accept < serve < main";
    assert!(found["evidence"].to_string().contains(expected), "{found:#}");
}

#[test]
fn the_plan_that_a_hunt_prints_is_explained_on_its_own_build() {
    let server = machine("node", "server", "-1") + "env.SULKS = \"yes\"\n";
    let workdir = system(&(server + &machine("client", "device", "")), POWER_LOSSES);
    let hunt = run(&workdir, 1, "hunt --seeds 1..2 --jobs 1 --no-shrink");
    let plan = hunt["findings"][0]["plan"].as_str().unwrap();
    let story = workdir.run(&format!("explain {plan} --no-shrink")).text(1);
    assert!(story.contains("liveness"), "{story}");
    assert!(story.contains(&hunt["build_id"].as_str().unwrap()[..12]), "{story}");
}

#[test]
fn a_wrong_reply_is_followed_into_its_server_whose_log_can_be_read() {
    let workdir = over_http("no_sync");
    let file = workdir.read("reprise.toml").replace("[[node]]", "[[node]]\nhostname = 'vault'");
    workdir.write("reprise.toml", &file);
    let hunt = run(&workdir, 1, "hunt --seeds 0..10 --jobs 1 --first");
    let id = hunt["findings"][0]["id"].as_str().unwrap();

    let story = workdir.run(&format!("explain {id}")).text(1);
    let story = Vec::from_iter(story.split_whitespace()).join(" ");
    let key = story.split_once("reply to `read ").unwrap().1.split('`').next().unwrap();
    let (request, reply) = (format!(": GET /{key} "), format!(" for GET /{key}: "));
    for words in ["vault answered at", "having finished", "It had restarted", &request, &reply] {
        assert!(story.contains(words), "{words}: {story}");
    }
    assert!(!story.contains("HTTP/1"), "{story}");

    let log = workdir.run(&format!("replay {id} --logs --node vault")).text(1);
    assert!(log.matches("vault [starts]").count() >= 2 && log.contains("vault [down: "), "{log}");
    assert!(log.contains("vault listening, quietly\n"), "{log}");
    let verbose = workdir.run(&format!("replay {id} --logs --env LEVEL=loudly"));
    assert!(verbose.text(1).contains("listening, loudly"));
    assert!(verbose.errors().contains("ends as it does without"), "{}", verbose.errors());
}

#[test]
fn a_trace_lists_system_calls_if_asked() {
    let workdir = system(&machine("node", "server", "-1"), "only_faults = []");
    for (option, is_listed) in [("--syscalls", true), ("", false)] {
        run(&workdir, 0, &format!("replay 1 --trace trace {option}"));
        let trace = workdir.read("trace");
        assert_eq!(trace.contains(r#"mkdir(\"started\", 448,"#), is_listed, "{trace}");
        assert_eq!(trace.contains("= ENOENT"), is_listed);
    }
}

#[test]
fn a_failed_start_is_named_by_its_first_error_that_a_good_start_lacks() {
    let script = "echo '[ERROR] no huge pages'; echo 'no error so far'
        if test -e started; then echo '[ERROR] page 7 is torn'; echo '[ERROR] Aborting'; exit 1; fi
        : >started; exec guest server -1";
    let machines = format!("[[node]]\nprogram = \"/bin/sh\"\nargs = {}\n", json!(["-c", script]));
    let crashes = POWER_LOSSES.replace("power_loss", "crash");
    let workdir = system(&(machines + &machine("node", "member", "")), &crashes);
    assert_eq!(run(&workdir, 1, "replay 1")["violation"]["symptom"], "ERROR page is torn");
}

#[test]
fn if_no_line_looks_like_an_error_its_explanation_begins_with_the_last() {
    let script = "if test -e started; then for n in 1 2 3 4 5 6 7 8; do echo loading; done
        echo 'make a backup'; exit 1; fi; : >started; exec guest server -1";
    let machines = format!("[[node]]\nprogram = \"/bin/sh\"\nargs = {}\n", json!(["-c", script]));
    let crashes = POWER_LOSSES.replace("power_loss", "crash");
    let workdir = system(&(machines + &machine("node", "member", "")), &crashes);
    let evidence = run(&workdir, 1, "replay 1")["violation"]["evidence"][0].take();
    assert_eq!(evidence, "n0's last line: make a backup");
}

#[test]
fn a_command_sees_a_node_as_it_is_at_an_event() {
    let machines = format!("tools = [\"/usr/bin/ls\"]\n{}", machine("node", "member", "n1"));
    let workdir = system(&machines, "only_faults = []");
    let build = run(&workdir, 0, "replay 1 --trace trace")["build_id"].clone();
    let event = workdir.read("trace").lines().position(|it| it.contains("n1 leads")).unwrap();
    let visit = |event: usize, command: &str, status| {
        let options = format!("--build {} --node n0 --exec-at {event}", build.as_str().unwrap());
        workdir.run(&format!("replay 1 --json {options} -- {command}")).json(status)
    };
    assert_eq!(visit(event - 1, "guest status", 0)["output"], json!(["role:standby"]));
    assert_eq!(visit(event, "ls /data", 0)["output"], json!(["leads"]));
    assert!(visit(event, "psql", 2)["error"].to_string().contains("list the program in `tools`"));
}

#[test]
fn a_command_outlasts_a_failure_and_the_end_of_its_run() {
    for (failure, output, end) in [
        ("echo 'panic: lost'", json!(["before", "after"]), "exited with status 0"),
        (":", json!(["before", "after"]), "exited with status 0"),
        ("kill -SEGV $$", json!(["before"]), "was killed"),
    ] {
        let args = json!(["-c", format!("sleep 1; sleep 1; {failure}; sleep 999")]);
        let workdir =
            system(&format!("[[node]]\nprogram = 'sh'\nargs = {args}\n"), "only_faults = []");
        let build = run(&workdir, 0, "build")["build_id"].take();
        let words =
            format!("replay 1 --json --build {} --node n0 --exec-at 1 --", build.as_str().unwrap());
        let mut command = workdir.command(&words);
        command.args(["sh", "-c", "echo before; sleep 60; echo after"]);
        let visit = crate::workdir::Running::start(&mut command).finish().json(0);
        assert!(visit["output"] == output && visit["summary"].to_string().contains(end), "{visit}");
    }
}

#[test]
fn a_machine_that_waits_for_another_starts_while_a_command_runs() {
    let machines = "tools = ['bash']\n\
        [[node]]\nprogram = 'sh'\nargs = ['-c', 'sleep 1; echo up; sleep 999']\nready = 'up'\n\
        [[node]]\nprogram = '/usr/bin/python3'\nafter = ['n0']\nargs = ['-S', '-c', \
        'import socket, time; it = socket.create_server((\"\", 5000)); time.sleep(999)']\n";
    let workdir = system(machines, "only_faults = []");
    let build = run(&workdir, 0, "build")["build_id"].take();
    let words =
        format!("replay 1 --json --build {} --node n0 --exec-at 3 --", build.as_str().unwrap());
    let mut command = workdir.command(&words);
    command.args(["bash", "-c", "sleep 5; : </dev/tcp/10.0.0.2/5000 && echo reached"]);
    let visit = crate::workdir::Running::start(&mut command).finish().json(0);
    assert_eq!(visit["output"], json!(["reached"]));
}
