//! A hunt does not pass unless it has hit each SDK assertion that must be hit.

use crate::workdir::{Running, Workdir, text};
use crate::{run, start_farm};
use serde_json::json;

const HUNT: &str = "hunt --seeds 0..4 --jobs 1";

/// A shell command that writes what an SDK would.
fn line(kind: &str, must_hit: bool, hit: bool, condition: bool) -> String {
    let fields = json!({
        "assert_type": kind, "message": "it adds up", "must_hit": must_hit, "hit": hit,
        "condition": condition,
    });
    format!("echo '{}' >$ANTITHESIS_SDK_LOCAL_OUTPUT", json!({ "antithesis_assert": fields }))
}

/// A node that runs one command at its first start, and another at its second, after a crash.
fn system(settings: &str, first: &str, second: &str) -> Workdir {
    let script = format!(
        "if [ ! -e a ]; then :>a; {first}; elif [ ! -e b ]; then :>b; {second}; fi; exec sleep 999"
    );
    let workdir = Workdir::new();
    let file = format!(
        "{settings}\nread_only = {{ \"/usr/bin/sleep\" = \"/bin/sleep\" }}\n\
         [[node]]\nprogram = \"/bin/sh\"\nargs = {}\n[profile]\nduration = \"2s\"\n\
         only_faults = [\"crash\"]\nfaults.crash = {{ every = \"300ms\", lasts = \"1ms\" }}",
        json!(["-c", script])
    );
    workdir.write("reprise.toml", &file);
    workdir
}

#[test]
fn an_assertion_that_must_be_hit_needs_one_run_in_which_it_holds() {
    for kind in ["always", "sometimes", "reachability"] {
        let [declared, met] = [false, true].map(|it| line(kind, true, it, it));
        let hunt = run(&system("", &declared, ":"), 2, HUNT);
        assert!(text(&hunt["error"]).contains("`it adds up`"), "{hunt}");
        run(&system("", &declared, &met), 0, HUNT);
        run(&system("", &declared, &format!("{met}; exit")), 0, HUNT);
        run(&system("may_not_reach = [\"it adds up\"]", &declared, ":"), 0, HUNT);
    }
    for kind in ["always", "reachability"] {
        run(&system("", &line(kind, false, false, false), ":"), 0, HUNT);
    }
}

#[test]
fn a_change_that_puts_one_assertion_out_of_reach_does_not_pass_against_its_base() {
    let [unmet, met] = [false, true].map(|it| line("sometimes", true, true, it));
    let other = met.replace("it adds up", "it starts");
    let base = system("", &format!("{other}; {met}"), ":");
    let hunt = format!("{HUNT} --base {}", text(&run(&base, 0, "build")["path"]));
    run(&base, 0, &hunt);
    let hunt = run(&system("", &format!("{other}; {unmet}"), ":"), 2, &hunt);
    assert!(text(&hunt["error"]).contains("`it adds up`"), "{hunt}");
}

#[test]
fn an_assertion_that_only_a_fault_brings_to_light_must_be_hit_too() {
    let [unmet, met] = [false, true].map(|it| line("sometimes", true, true, it));
    run(&system("", ":", &unmet), 2, HUNT);
    run(&system("", ":", &format!("{unmet}; {met}")), 0, HUNT);
}

#[test]
fn a_search_for_the_first_failure_must_hit_every_assertion_too() {
    let [declared, met] = [false, true].map(|it| line("always", true, it, it));
    let (first, other) = (format!("{HUNT} --first"), met.replace("it adds up", "another"));
    run(&system("", &declared, &other), 2, HUNT);
    run(&system("", &declared, &other), 2, &first);
    let hunt = run(&system("may_not_reach = [\"it adds up\"]", &declared, &other), 0, &first);
    assert_eq!(hunt["never_fired"]["probes"], json!(["it adds up"]));
    run(&system("", &declared, ":"), 2, &first);
}

#[test]
fn junit_and_a_farm_agree_on_whether_an_assertion_was_hit() {
    let [declared, met] = [false, true].map(|it| line("always", true, it, it));
    for (second, status) in [(":", 2), (&met, 0)] {
        let workdir = system("", &declared, second);
        let here = run(&workdir, status, &format!("{HUNT} --junit here.xml"));
        let (_up, farm) = start_farm(&workdir);
        let (build, url) = (text(&here["build_id"]), text(&farm["url"]));
        let words = format!("hunt --seeds 0..4 --build {build} --farm {url} --junit there.xml");
        let mut hunt = workdir.command(&format!("{words} --json"));
        Running::start(hunt.env("REPRISE_TOKEN", text(&farm["token"]))).finish().json(status);
        for report in ["here.xml", "there.xml"].map(|it| workdir.read(it)) {
            let has_error = report.contains("errors=\"1\"") && report.contains("it adds up");
            assert_eq!(has_error, status == 2, "{report}");
        }
    }
}

#[test]
fn deleting_a_broken_assertion_that_need_not_be_hit_is_no_fix() {
    for kind in ["reachability", "always"] {
        let [declared, broken] = [false, true].map(|hit| line(kind, false, hit, false));
        let buggy = system("", &declared, &broken);
        let id = run(&buggy, 1, HUNT)["findings"][0]["id"].take();
        for (first, status) in [(":", 3), (&declared, 0)] {
            buggy.write("reprise.toml", &system("", first, ":").read("reprise.toml"));
            run(&buggy, status, &format!("verify {} --seeds 0 --jobs 2", text(&id)));
        }
    }
}
