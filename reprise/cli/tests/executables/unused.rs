//! Input that reprise does not act on never ends in a pass.

use crate::workdir::{Workdir, text};
use crate::{compile_source, run};
use serde_json::json;

const HUNT: &str = "hunt --seeds 0..3 --jobs 1 --no-shrink";
const PROFILE: &str = "[profile]\nduration = '2s'\nonly_faults = ['crash']\n\
                       faults.crash = { every = '300ms', lasts = '1ms' }";

/// A node that runs a script and stays up. `tables` follow its own.
fn scripted(script: &str, tables: &str) -> Workdir {
    let workdir = Workdir::new();
    let args = json!(["-c", format!("{script}; exec sleep 999")]);
    workdir.write(
        "reprise.toml",
        &format!("[[node]]\nprogram = 'sh'\nargs = {args}\n{tables}\n{PROFILE}"),
    );
    workdir
}

fn add_line(workdir: &Workdir, line: &str) {
    workdir.write("reprise.toml", &format!("{line}\n{}", workdir.read("reprise.toml")));
}

/// Checks that a hunt names this input, and passes with the line that it proposes.
#[track_caller]
pub fn does_without(workdir: &Workdir, name: &str) {
    let line = format!("may_not_reach = [{name:?}]");
    let error = run(workdir, 2, HUNT)["error"].take();
    assert!(text(&error).contains(&line), "{error}");
    add_line(workdir, &line);
    run(workdir, 0, HUNT);
}

fn writes(record: serde_json::Value) -> String {
    format!("echo '{record}' >/dev/antithesis")
}

fn assertion(message: &str, hit: bool) -> String {
    writes(json!({ "antithesis_assert": {
        "assert_type": "always", "message": message, "must_hit": true, "hit": hit, "condition": hit,
    }}))
}

#[test]
fn an_sdk_that_does_not_list_its_assertions_needs_a_list() {
    let start = writes(json!({ "antithesis_sdk": { "language": { "name": "Python" } } }));
    let unlisted = format!("{start}; {}", assertion("it starts", true));
    does_without(&scripted(&unlisted, ""), "Python assertions");
    does_without(&scripted(&start, ""), "Python assertions");
    run(&scripted(&format!("{unlisted}; {}", assertion("it starts", false)), ""), 0, HUNT);

    for (list, status) in [("['it starts']", 0), ("['it starts', 'it adds up']", 2)] {
        let workdir = scripted(&unlisted, "");
        add_line(&workdir, &format!("must_reach = {list}"));
        let hunt = run(&workdir, status, HUNT);
        assert_eq!(hunt["error"].to_string().contains("`it adds up`"), status == 2, "{hunt}");
    }
}

#[test]
fn an_sdk_that_is_never_called_needs_a_list_too() {
    let jar = "text_files.'app.jar' = 'com/antithesis/sdk/Assert.class'";
    does_without(&scripted(":", jar), "Java assertions");
}

#[test]
fn hooks_and_records_that_nothing_reads_are_no_pass() {
    let record = writes(json!({ "antithesis_verdict": false }));
    does_without(&scripted(&format!("test -e once && {record}; :>once"), ""), "antithesis_verdict");
    does_without(&scripted("echo history: 1 read k >client.log", ""), "history of n0");
}

#[test]
fn a_key_that_has_no_effect_in_its_table_is_no_pass() {
    let step = "[[operator]]\nname = 'look'\n\
                stages = [{ beside = { program = 'true', ready_check = ['false'] } }]";
    does_without(&scripted(":", step), "operator.look.ready_check");
    does_without(
        &scripted(":", "[[finally]]\nprogram = 'true'\nupgrades = ['false']"),
        "finally.upgrades",
    );
}

#[test]
fn a_sanitizers_report_is_a_finding_wherever_it_goes() {
    let source = "#include <unistd.h>
        int main() { volatile int count = 2147483647; count += mkdir(\"once\", 0700) * STEP; pause(); }";
    for (step, keys, status) in
        [(-1, "", 1), (-1, "env.UBSAN_OPTIONS = 'log_path=/data/ub'", 1), (1, "", 0)]
    {
        let workdir = Workdir::new();
        let step = format!("-DSTEP={step}");
        compile_source(&workdir, source, &["-w", "-fsanitize=undefined", &step, "-o", "node"]);
        workdir.write("reprise.toml", &format!("[[node]]\nprogram = './node'\n{keys}\n{PROFILE}"));
        let symptom = run(&workdir, status, HUNT)["findings"][0]["symptom"].clone();
        assert_eq!(symptom == "undefined behaviour at store.c:2", status == 1, "{symptom}");
    }
}
