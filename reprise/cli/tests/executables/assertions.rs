//! A hunt does not pass unless it has hit each SDK assertion that must be hit.

use crate::workdir::{Running, Workdir, list, text};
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
fn a_search_goes_past_a_common_failure_and_finds_the_one_that_it_hides() {
    let common = line("always", true, true, false);
    let hidden = common.replace("it adds up", "it survives a restart");
    let workdir = system("", &common, &format!("{common}; {hidden}"));
    let hunt = "hunt --guided --runs 60 --jobs 1 --no-shrink";
    let properties = |hunt: &str| {
        let findings = run(&workdir, 1, hunt)["findings"].take();
        let properties =
            list(&findings).iter().map(|finding| text(&finding["property"]).to_owned());
        Vec::from_iter(std::collections::BTreeSet::from_iter(properties))
    };
    workdir.write("never.toml", "guided.goes_past_after = 0");
    assert_eq!(properties(&format!("{hunt} --profile never.toml")), ["it adds up"]);
    assert_eq!(properties(hunt), ["it adds up", "it survives a restart"]);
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

/// A record of an `always` with these further fields.
fn record(condition: bool, more: &str) -> String {
    let fields = r#""assert_type":"always","message":"it adds up","must_hit":true,"hit":true"#;
    format!(r#"{{"antithesis_assert":{{{fields},"condition":{condition}{more}}}}}"#)
}

#[track_caller]
fn violation(keys: &str, script: &str, status: i32) -> serde_json::Value {
    let workdir = system("", ":", script);
    let file = workdir.read("reprise.toml").replace("[profile]", &format!("{keys}\n[profile]"));
    workdir.write("reprise.toml", &file);
    run(&workdir, status, "replay 1")["violation"].clone()
}

#[track_caller]
fn writing(script: &str, status: i32) -> serde_json::Value {
    violation("", &format!("exec >/dev/antithesis; {script}"), status)
}

#[test]
fn assertions_are_read_wherever_the_sdks_variables_lead() {
    let (file, folder) = ("ANTITHESIS_SDK_LOCAL_OUTPUT", "ANTITHESIS_OUTPUT_DIR");
    for (keys, script) in [
        (format!("env.{folder} = '/out'"), format!("echo $R >${folder}/sdk.jsonl")),
        (format!("env.{file} = 'own.json'"), format!("echo $R >${file}")),
        (format!("env.{file} = '/dev/null'"), format!("echo $R >${file}")),
        (format!("env.{file} = '/dev/stdout'"), format!("echo $R >${file}")),
        (String::new(), format!("{file}=/data/own sh -c 'echo $R >${file}'")),
    ] {
        let keys = format!("{keys}\nenv.R = '{}'", record(false, ""));
        assert_eq!(violation(&keys, &script, 1)["property"], "it adds up", "{script}");
    }
}

#[test]
fn a_record_needs_no_line_end_and_an_unfinished_one_hides_no_failure() {
    let [sound, broken] = [true, false].map(|it| record(it, r#","details":"\"}}\\""#));
    let found = writing(&format!("printf %s '{sound}{broken}'"), 1);
    assert_eq!(found["property"], "it adds up");
    writing(&format!("printf %s '{}'; exit", &sound[..sound.len() - 1]), 0);
    let unfinished = format!("printf %s '{}' >/dev/antithesis", &broken[..broken.len() - 1]);
    assert_eq!(writing(&format!("{unfinished}; exit"), 2)["symptom"], "malformed assertion");
    let refusal = run(&system("", &unfinished, ":"), 2, "build");
    assert!(text(&refusal["error"]).contains("cannot be read"), "{refusal}");
}

#[test]
fn nothing_that_is_only_quoted_keeps_an_assertion_from_being_judged() {
    let deep = format!("{}{}", "[".repeat(200), "]".repeat(200));
    let more = format!(r#","location":null,"details":["\udcff\ud83d\ude00{}",1e999,{deep}]"#, '\t');
    writing(&format!("printf '%s\\n' '{}'", record(true, &more)), 0);
    violation(
        "",
        &format!("printf '%s\\n' '{}'", record(false, &more).replace("up", r"\udcff")),
        1,
    );
    writing(&format!("printf '{}\\n'", record(false, r#","details":"%2000000s""#)), 1);
    let named = record(false, "").replace("it adds up", "unsupported");
    assert_eq!(writing(&format!("echo '{named}'"), 1)["property"], "assertion unsupported");
}

#[test]
fn short_runs_count_an_assertion_that_only_a_fault_brings_to_light() {
    let [unmet, met] = [false, true].map(|it| line("sometimes", true, true, it));
    let hunt = "hunt --guided --budget 1 --jobs 1";
    assert!(text(&run(&system("", ":", &unmet), 2, hunt)["error"]).contains("`it adds up`"));
    run(&system("", ":", &format!("{unmet}; {met}")), 0, hunt);
}

#[test]
fn faults_wait_for_a_late_set_up_although_the_program_hides_the_sdks_name() {
    let late = r#"sleep 50; it=thesis; echo "{\"anti${it}_setup\":{\"status\":\"complete\"}}" 3>done >/dev/anti$it"#;
    run(&system("not_placeholders = ['it']", late, "test -e done || kill -ABRT $$"), 0, HUNT);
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

/// The command that verifies the first finding of a hunt.
fn verify_first(workdir: &Workdir) -> String {
    format!(
        "verify {} --seeds 0 --variations 64 --jobs 2",
        text(&run(workdir, 1, HUNT)["findings"][0]["id"])
    )
}

#[test]
fn putting_a_broken_assertion_out_of_reach_is_no_fix_and_nor_is_a_bisection() {
    let [declared, met] = [false, true].map(|it| line("always", true, it, it));
    let workdir = system("", &declared, &line("always", true, true, false));
    let verify = verify_first(&workdir);
    for (second, flag, status, is_gone) in
        [(":", "", 3, false), (&met, "--bisect", 0, false), (&met, "", 0, true)]
    {
        workdir.write("reprise.toml", &system("", &declared, second).read("reprise.toml"));
        run(&workdir, status, format!("{verify} {flag}").trim());
        assert_eq!(workdir.json(0, "findings")["findings"][0]["label"] == "gone", is_gone);
    }
}

#[test]
fn weakening_a_broken_promise_is_no_fix() {
    let loses = "while :; do i=$(od -An -N8 -tx8 /dev/urandom); \
                 printf 'history: 1 add s %s\\nhistory: 1 ok\\n' $i; \
                 printf 'history: 1 members s\\nhistory: 1 ok\\n'; sleep 0.5; done";
    let workdir = system("promises.sets = ['fresh']", ":", ":");
    let file = workdir.read("reprise.toml").replace("exec sleep 999", &loses.replace('\\', "\\\\"));
    let file = file.replace("read_only = {", "read_only = { '/usr/bin/od' = '/bin/od',");
    workdir.write("reprise.toml", &file);
    let verify = verify_first(&workdir);
    workdir.write("reprise.toml", &file.replace("['fresh']", "[]"));
    assert!(run(&workdir, 3, &verify)["before"]["failed"].as_u64().unwrap() >= 20);
}

#[test]
fn withholding_the_fault_that_shows_a_bug_is_no_fix() {
    let keeps = "while :; do echo history: 1 read k; read v <k || v=nil; echo history: 1 ok $v; \
                 [ $v = a ] || { echo history: 1 write k a; echo a >k; echo history: 1 ok; }; \
                 sleep 0.1; done";
    let workdir = system("damaged_disks = 1", ":", ":");
    let file =
        workdir.read("reprise.toml").replace("crash", "wipe").replace("exec sleep 999", keeps);
    workdir.write("reprise.toml", &file);
    let verify = verify_first(&workdir);
    workdir.write("reprise.toml", &file.replace("damaged_disks = 1", ""));
    assert!(run(&workdir, 3, &verify)["before"]["failed"].as_u64().unwrap() >= 20);
}

/// A node that serves while it runs this command, and hides a `setup_complete` that comes late.
fn serving_before_its_set_up(meanwhile: &str) -> Workdir {
    let late = r#"sleep 100; it=thesis; echo "{\"anti${it}_setup\":{\"status\":\"complete\"}}" 3>done >/dev/anti$it"#;
    let workdir = system("not_placeholders = ['it']", late, "test -e done || kill -ABRT $$");
    let serve = format!(
        "{meanwhile} & (while :; do echo history: 1 read k; echo history: 1 ok nil; sleep 1; done) &"
    );
    let file = workdir.read("reprise.toml");
    workdir
        .write("reprise.toml", &file.replace("if [ ! -e a ]", &format!("{serve} if [ ! -e a ]")));
    workdir
}

#[test]
fn faults_wait_for_a_hidden_set_up_although_the_system_serves_early() {
    run(&serving_before_its_set_up(":"), 0, HUNT);
}

#[test]
fn a_busy_system_is_not_blamed_for_faults_that_strike_before_its_hidden_set_up() {
    const ONE_SEED: &str = "hunt --seeds 0..1 --jobs 1 --no-shrink";
    let workdir = serving_before_its_set_up("/busy");
    crate::compile_source(&workdir, "int main() { for (;;) usleep(800); }", &["-w", "-o", "busy"]);
    let file =
        workdir.read("reprise.toml").replace("read_only = {", "read_only = { '/busy' = 'busy',");
    for own_condition in ["", "warm_up = '100ms'\n"] {
        workdir.write("reprise.toml", &format!("{own_condition}{file}"));
        let doubted = &run(&workdir, 2, ONE_SEED)["findings"][0];
        assert!(text(&doubted["summary"]).contains("`setup_complete = true`"), "{doubted}");
    }

    workdir.write("reprise.toml", &format!("setup_complete = true\n{file}"));
    run(&workdir, 0, ONE_SEED);
    workdir.write("reprise.toml", &file.replace("it=thesis", "it=dote"));
    assert_eq!(run(&workdir, 1, ONE_SEED)["findings"][0]["property"], "program_crash");
}
