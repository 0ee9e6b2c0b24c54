//! Explanations of real runs, and looking inside a replay.

use crate::workdir::{RAFT_REPLIES_EARLY, Workdir, list, number, text};
use reprise_plan::TraceEvent;
use std::os::unix::fs::symlink;

/// The lowest seed that fails with this switch of the testbed on, under the profile `bug.toml`.
fn failing_seed(workdir: &Workdir, switch: &str) -> String {
    workdir.profile("bug.toml", &[switch]);
    let hunt = "hunt --build CLEAN --profile bug.toml --seeds 0..100000 --first --no-shrink -j1";
    text(&workdir.json(1, hunt)["findings"][0]["example_seed"]).into()
}

#[test]
fn a_seed_is_shrunk_and_explained_and_its_replay_command_repeats_that_very_run() {
    let workdir = Workdir::new();
    let seed = failing_seed(&workdir, "bug_unsynced_directory");
    let explain = format!("explain {seed} --profile bug.toml --build CLEAN -j2");
    let shrunk = workdir.json(1, &format!("{explain} --html page.html"));
    let report = &shrunk["report"];
    assert!(list(&report["steps"]).iter().any(|step| step["tone"] == "evidence"));
    assert!(report["setting"].to_string().contains("bug_unsynced_directory=1 (default 0)"));
    assert!(workdir.read("page.html").contains(text(&report["promise"])));

    let replay = text(&report["replay"]).strip_prefix("reprise ").unwrap();
    assert_eq!(workdir.json(1, replay)["trace_hash"], shrunk["trace_hash"]);
    let whole = workdir.json(1, &format!("{explain} --no-shrink"));
    let plain = workdir.json(1, &format!("replay {seed} --profile bug.toml --build CLEAN"));
    assert_eq!(whole["trace_hash"], plain["trace_hash"]);
}

#[test]
fn one_command_finds_shrinks_and_explains() {
    let workdir = Workdir::new();
    workdir.profile("bug.toml", &["bug_unsynced_directory"]);
    let hunt = "hunt --build CLEAN --profile bug.toml --seeds 0..100000 --first --explain -j2";
    let hunt = workdir.json(1, hunt);
    let replay = workdir.json(1, &format!("replay {}", text(&hunt["findings"][0]["id"])));
    assert_eq!(hunt["explanation"]["trace_hash"], replay["trace_hash"]);
}

#[test]
fn crashes_hangs_and_nondeterminism_end_at_the_handler_to_blame() {
    for (switch, kind) in [
        ("die_by_panic", "CRASH"),
        ("die_by_standstill", "HANG"),
        ("leak_wall_clock", "NONDETERMINISM"),
        ("leak_static_counter", "NONDETERMINISM"),
    ] {
        let workdir = Workdir::new();
        let seed = failing_seed(&workdir, switch);
        let explain = format!("explain {seed} --profile bug.toml --build CLEAN --no-shrink");
        let report = workdir.run(&explain).text(1);
        assert!(report.starts_with(kind) && report.contains("\n► "), "{report}");
        assert!(!report.contains('\u{1b}'), "a pipe gets no colours");
    }
}

#[test]
fn a_pass_is_explained_as_a_pass() {
    assert!(Workdir::new().run("explain 1 --build CLEAN").text(0).starts_with("No failure"));
}

#[test]
fn replay_lists_just_the_events_asked_for() {
    let workdir = Workdir::new();
    workdir.run("replay 1 --build CLEAN --trace all").text(0);
    let parse = |line: &str| serde_json::from_str::<TraceEvent>(line).unwrap();
    let wanted: Vec<String> = (workdir.read("all").lines().map(parse))
        .filter(|event| event.actor.to_string() == "n1")
        .filter(|event| (1_000_000..2_000_000).contains(&event.at.as_micros()))
        .map(|event| format!("#{}", event.number))
        .collect();

    let listing = workdir.run("replay 1 --build CLEAN --node n1 --from 1s --until 2s").text(0);
    let numbers = listing.lines().filter_map(|line| line.split_whitespace().nth(1));
    let listed: Vec<&str> = numbers.filter(|word| word.starts_with('#')).collect();
    assert!(!wanted.is_empty());
    assert_eq!(listed, wanted);
}

#[test]
fn replay_prints_states_at_an_event_or_a_time() {
    let workdir = Workdir::new();
    workdir.run("replay 1 --build CLEAN --trace all --states --node 0").text(0);
    let all = workdir.read("all");
    let events = all.lines().map(|line| serde_json::from_str::<TraceEvent>(line).unwrap());
    let changed = events.filter(|event| event.state.as_ref().is_some_and(|it| !it.is_empty()));
    let event = changed.take(5).last().unwrap();
    for point in [event.number.to_string(), event.at.to_string()] {
        let states =
            workdir.run(&format!("replay 1 --build CLEAN --state-at {point} --node 0")).text(0);
        let state = event.state.as_ref().unwrap().trim_end().replace('\n', "\n  ");
        assert!(
            states.contains(&format!("\nn0\n  {state}\n")) && !states.contains("\nn1"),
            "{states}"
        );
    }
}

#[test]
fn a_place_that_is_not_in_the_run_is_refused() {
    let workdir = Workdir::new();
    let events = number(&workdir.json(0, "replay 1 --build CLEAN")["events"]);
    for (options, complaint) in [
        ("--node 9".into(), "--node: there is no n9"),
        ("--from 2s --until 1s".into(), "--until"),
        ("--state-at soon".into(), "like 12.5s"),
        (format!("--state-at {events}"), "there is no event"),
        (format!("--debug-at {events}"), "there is no event"),
        ("--debug-at 5".into(), "cannot start gdb"),
    ] {
        let reply = workdir.run(&format!("replay 1 --build CLEAN {options}"));
        reply.text(2);
        assert!(reply.errors().contains(complaint), "{options}: {}", reply.errors());
    }
}

#[test]
fn gdb_stops_in_the_chosen_events_handler() {
    let workdir = Workdir::new();
    let path = std::env::var_os("PATH").unwrap();
    let gdb = std::env::split_paths(&path).map(|folder| folder.join("gdb")).find(|it| it.exists());
    symlink(gdb.expect("this test needs `gdb` on PATH"), workdir.path("gdb")).unwrap();
    workdir.run("replay 1 --build CLEAN --trace all").text(0);
    let all = workdir.read("all");
    let mut events = all.lines().map(|line| serde_json::from_str::<TraceEvent>(line).unwrap());
    let event = events.find(|event| event.kind == reprise_plan::EventKind::Message).unwrap().number;

    // With nothing to read, gdb leaves once it has stopped.
    let reply = workdir.run(&format!("replay 1 --build CLEAN --debug-at {event}"));
    let session = reply.text(0) + &reply.errors();
    assert!(session.contains(&format!("About to run event {event},")), "{session}");
    assert!(session.contains("handle () at tests/testbed/src/"), "{session}");
}

#[test]
fn a_failure_is_not_inevitable_until_the_fault_that_causes_it_has_fired() {
    let workdir = Workdir::new();
    let seed = failing_seed(&workdir, "bug_unsynced_directory");
    let explain = format!("explain {seed} --profile bug.toml --build CLEAN -j2 --full");
    let report = &workdir.json(1, &explain)["report"];
    let time = |value| text(value).parse::<reprise_plan::Span>().unwrap();
    let (odds, last_fault) = (&report["odds"], list(&report["faults"]).last().unwrap());
    assert!(time(&odds["inevitable_from"]) > time(&last_fault["at"]), "{odds}");
    let [first, .., last] = list(&odds["points"]) else { panic!("{odds}") };
    assert_eq!((&first["left_alone"], &last["left_alone"]), (&0.into(), &odds["branches"]));

    assert!(workdir.run(&explain).text(1).contains("When it became inevitable"));
    assert!(workdir.json(1, &format!("{explain} --no-probability"))["report"]["odds"].is_null());
}

#[test]
fn a_power_cut_lists_its_unsynced_changes_and_says_which_the_failure_needs() {
    let workdir = Workdir::new();
    let seed = failing_seed(&workdir, "bug_unsynced_directory");
    let explain = format!("explain {seed} --profile bug.toml --build CLEAN -j2");
    let report = &workdir.json(1, &explain)["report"];
    let mut changes = list(&report["faults"]).iter().flat_map(|fault| list(&fault["changes"]));
    let needed = changes.find(|change| change["needed"] == true).expect("one change is to blame");
    assert!(
        text(&needed["call"]).starts_with("create ") && needed["fate"] == "dropped",
        "{needed}"
    );
    assert!(text(&report["comparison"]["heading"]).contains("survives"), "{report}");
    assert_eq!(&workdir.json(1, &explain.replace("-j2", "-j1"))["report"], report);

    let screen = workdir.run(&explain).text(1);
    assert!(screen.lines().count() <= 50 && screen.contains("the failure needs this"), "{screen}");
    // The work directory has no source near, so these lines came with the build.
    let full = workdir.run(&format!("{explain} --full --no-probability")).text(1);
    assert!(
        full.lines().any(|line| line.starts_with("  >") && line.contains(".create(")),
        "{full}"
    );
}

#[test]
fn a_disk_is_listed_and_exported_as_it_was_at_an_event() {
    let workdir = Workdir::new();
    let replay = "replay 1 --build CLEAN --node n0 --disk-at 200";
    let listing = workdir.run(&format!("{replay} --export disks")).text(0);
    let mut words = listing.lines().nth(1).unwrap().split_whitespace();
    let (size, name): (usize, _) = (words.next().unwrap().parse().unwrap(), words.next().unwrap());
    let bytes = std::fs::read(workdir.path("disks/n0").join(name)).unwrap();
    assert!(bytes.len() == size && bytes.iter().any(|&byte| byte != 0), "{listing}");
    assert!(!workdir.path("disks/n1").exists());
    workdir.run(&format!("{replay} --export disks")).text(2);
}

#[test]
fn a_lost_write_is_followed_through_messages_and_files_that_do_not_describe_it() {
    let workdir = Workdir::new();
    let build = &*RAFT_REPLIES_EARLY;
    let plan =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/raft/zoo/reply-before-sync.plan.json");
    workdir.run(&format!("replay {plan} --build {build} --trace all")).text(1);
    let trace = workdir.read("all");
    let value = &trace[trace.rfind(" = 7000").expect("a client wrote") + " = ".len()..][..9];

    let report =
        &workdir.json(1, &format!("explain {plan} --build {build} --follow {value}"))["report"];
    let history = &report["histories"][0];
    let rows = history["rows"].to_string();
    assert!(
        rows.contains("Append from") && rows.contains("wrote log") && rows.contains("LOST"),
        "{rows}"
    );
    assert!(text(&history["difference"]).contains("lost it at"), "{history}");
}

#[test]
fn a_fault_that_the_simulator_withheld_is_told_as_that() {
    let workdir = Workdir::new();
    let mut plan = workdir.json(0, "plan 1 --build CLEAN");
    // The testbed does not claim to survive a wipe.
    plan["faults"] = serde_json::json!([
        { "at": "1s", "lasts": "10ms", "target": { "nodes": [1] }, "do": "wipe" },
        { "at": "2s", "lasts": "10ms", "target": { "nodes": [1] }, "do": "crash" },
    ]);
    workdir.write("plan.json", &plan.to_string());
    let explained = workdir.json(0, "explain plan.json --build CLEAN");
    let [wipe, crash] = list(&explained["report"]["faults"]) else { panic!("{explained:#}") };
    assert!(
        text(&wipe["text"]).starts_with("withheld") && text(&crash["text"]).starts_with("crash")
    );
}

#[test]
fn a_fault_that_is_aimed_at_its_prober_is_explained() {
    let workdir = Workdir::new();
    let bug = ["# after a restart", "0..10000/1/fresh_reads/stale/An old answer."];
    let mut plan = workdir.json(0, &format!("plan 1 {}", workdir.plant("build", &bug)));
    plan["faults"] = serde_json::json!([{
        "at": "0s", "on": {"probe": "leader.handed_out"}, "lasts": "50ms", "target": "prober", "do": "crash",
    }]);
    workdir.write("plan.json", &plan.to_string());
    let explained = workdir.json(1, "explain plan.json --build ./build --full --no-probability");
    assert!(explained["report"].to_string().contains("Without F1"), "{explained:#}");
}

#[test]
fn every_output_says_that_shrinking_stopped_early() {
    let workdir = Workdir::new();
    let build = workdir.plant("build", &["0..10000/1/fresh_reads/stale/An old answer."]);
    let found = workdir.json(1, &format!("hunt {build} --seeds 0..1 -j1"));
    let id = text(&found["findings"][0]["id"]);
    let says_so = |output: String| {
        Vec::from_iter(output.split_whitespace()).join(" ").contains("shrinking stopped early")
    };
    let outputs = || {
        workdir.run("report --junit report.xml");
        [workdir.run(&format!("explain {id}")).text(1), workdir.read("report.xml")].map(says_so)
    };
    assert_eq!(outputs(), [false; 2]);
    let record = rusqlite::Connection::open(workdir.path(".reprise/results.sqlite")).unwrap();
    let stop_early = "UPDATE findings SET finding = json_set(finding, '$.minimal', json('false'))";
    record.execute(stop_early, []).unwrap();
    assert_eq!(outputs(), [true; 2]);
}
