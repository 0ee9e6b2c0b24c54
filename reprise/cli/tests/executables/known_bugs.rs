//! A system declares the bugs that it is known to have.

use crate::workdir::{Workdir, list, text};
use crate::{first_finding, run, workdir_with};

const HUNT: &str = "hunt --seeds 0..40 --jobs 2";

/// The store with a bug, which its description declares.
fn declaring_its_bug() -> Workdir {
    let workdir = workdir_with("env.BUG = \"unsynced_rename\"");
    let found = first_finding(&workdir, 1);
    workdir.write("rename.json", &workdir.read(text(&found["plan"])));
    let declaration = format!(
        "[[known_bug]]\nname = 'rename'\nreason = 'Not yet.'\nplan = 'rename.json'\n\
         property = {}\nsymptom = {}\n",
        found["property"], found["symptom"]
    );
    workdir.write("reprise.toml", &(workdir.read("reprise.toml") + &declaration));
    std::fs::remove_dir_all(workdir.path(".reprise")).unwrap();
    workdir
}

fn edit(workdir: &Workdir, from: &str, to: &str) {
    workdir.write("reprise.toml", &workdir.read("reprise.toml").replace(from, to));
}

#[test]
fn a_declared_bug_is_listed_apart_and_its_declaration_is_reported_once_it_is_fixed() {
    let workdir = declaring_its_bug();
    let hunt = run(&workdir, 0, &format!("{HUNT} --first"));
    let [finding] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
    assert!(finding["declared_as"] == "rename" && finding["ignored"] == true);
    assert!(hunt["seeds_checked"] == 40 && hunt["known_bugs"][0]["not_reproduced"].is_null());

    edit(&workdir, "unsynced_rename", "none");
    assert!(run(&workdir, 0, HUNT)["known_bugs"][0]["not_reproduced"].is_string());
    assert!(workdir.run("report").text(0).contains("rename no longer reproduces"));
}

#[test]
fn a_declared_plan_that_fails_in_another_way_excuses_nothing() {
    let workdir = declaring_its_bug();
    edit(&workdir, "symptom = \"", "symptom = \"not ");
    assert_eq!(run(&workdir, 1, HUNT)["findings"][0]["ignored"], false);
}

#[test]
fn a_declaration_may_have_other_symptoms_and_must_name_probes_that_exist() {
    let workdir = declaring_its_bug();
    edit(&workdir, "symptom = ", "symptom = 'another'\nother_symptoms = [");
    workdir.write("reprise.toml", &format!("{}]\n", workdir.read("reprise.toml").trim_end()));
    assert_eq!(run(&workdir, 0, HUNT)["findings"][0]["declared_as"], "rename");

    workdir.write("reprise.toml", &(workdir.read("reprise.toml") + "probes = ['nowhere']\n"));
    assert!(run(&workdir, 2, HUNT)["error"].to_string().contains("the probe `nowhere`"));
}

/// A node with two bugs that break one assertion after any restart. The first, which is declared with
/// these probes, reaches `forgets` so many seconds earlier.
fn with_a_twin(probes: &str, seconds: &str) -> Workdir {
    let script = r#"say() {
            printf '{"antithesis_assert": {"assert_type": "%s", "message": "%s", "must_hit": true, "hit": %s, "condition": %s}}\n' \
                "$@" >>$ANTITHESIS_SDK_LOCAL_OUTPUT
        }
        say sometimes restarts false false; say sometimes forgets false false
        if [ -e started ]; then
            say sometimes restarts true true
            [ $1 = 1 ] || say sometimes forgets true true
            [ $2 = 0 ] || sleep $2
            say always remembers true false
        fi
        : >started; exec sleep 999"#;
    let plan = r#"{"luck": "0", "calm_at": "1s", "calm_for": "15s",
        "workload": {"clients": 1, "mix": {}, "keys": 1, "key_skew": 1, "value_bytes_min": 8, "value_bytes_max": 8, "rate": 0},
        "faults": [{"at": "300ms", "lasts": "1ms", "target": {"nodes": [0]}, "do": "crash"}]}"#;
    let description = format!(
        "tools = ['/usr/bin/sleep']
        settings.bug = {{ default = 0, range = [0, 1], percent = 100 }}
        [[node]]
        program = '/bin/sh'
        args = ['/node.sh', '{{bug}}', '{seconds}']
        [read_only]
        '/node.sh' = 'node.sh'
        [profile]
        duration = '2s'
        only_faults = ['crash']
        faults.crash = {{ every = '300ms', lasts = '1ms' }}
        [[known_bug]]
        name = 'forgets'
        reason = 'Not yet.'
        plan = 'plan.json'
        property = 'remembers'
        symptom = 'invariant broken'
        probes = {probes}"
    );
    let workdir = Workdir::new();
    workdir.write("node.sh", script);
    workdir.write("plan.json", plan);
    workdir.write("reprise.toml", &description);
    workdir
}

/// Whether each finding is ignored.
fn ignored(workdir: &Workdir) -> Vec<bool> {
    let hunt = run(workdir, 1, "hunt --seeds 0..16 --jobs 1 --no-shrink");
    list(&hunt["findings"]).iter().map(|it| it["ignored"] == true).collect()
}

#[test]
fn a_failure_that_misses_any_of_the_declared_probes_is_reported() {
    for probes in ["['forgets']", "['restarts', 'forgets']"] {
        assert_eq!(ignored(&with_a_twin(probes, "0.01")), [false, true], "{probes}");
    }
}

#[test]
fn a_probe_counts_if_the_run_fails_straight_after_it() {
    let ignored = ignored(&with_a_twin("['forgets']", "0"));
    assert!(ignored.contains(&true), "the declaration excuses nothing");
}

#[test]
fn a_declaration_with_no_probe_needs_those_that_its_plan_always_reaches() {
    assert_eq!(ignored(&with_a_twin("[]", "0.01")), [false, true]);

    let alone = with_a_twin("[]", "0.01");
    let by_chance = "[ $(od -An -N1 -tu1 /dev/urandom) -lt 64 ]";
    alone.write("node.sh", &alone.read("node.sh").replace("[ $1 = 1 ]", by_chance));
    edit(&alone, "tools = [", "tools = ['/usr/bin/od', ");
    assert_eq!(run(&alone, 0, HUNT)["findings"][0]["declared_as"], "forgets");
}

/// The two bugs give the very same runs.
#[test]
fn a_perfect_twin_in_programs_that_have_no_probes_shows_once_the_declared_bug_is_fixed() {
    let workdir = with_a_twin("[]", "0.01");
    let script = workdir.read("node.sh").replace("say sometimes", ":");
    workdir.write("node.sh", &script);
    assert_eq!(run(&workdir, 0, HUNT)["findings"][0]["known_by"], "its wording; a restart");
    workdir.write("node.sh", &script.replace("say always", "[ $1 = 0 ] || say always"));
    assert_eq!(run(&workdir, 1, HUNT)["findings"][0]["ignored"], false);
}

#[test]
fn ignoring_a_bug_that_needs_no_fault_does_not_hide_one_that_misses_its_probe() {
    let script = r#"say() {
            printf '{"antithesis_assert": {"assert_type": "%s", "message": "%s", "must_hit": true, "hit": %s, "condition": %s}}\n' \
                "$@" >>$ANTITHESIS_SDK_LOCAL_OUTPUT
        }
        say sometimes forgets false false; say always remembers true true
        case $1$((SRANDOM % 4)) in
            10) say sometimes forgets true true; say always remembers true false;;
            TWIN) say always remembers true false;;
        esac
        exec sleep 999"#;
    let description = "tools = ['/usr/bin/sleep']
        settings.bug = { default = 0, range = [0, 1], percent = 100 }
        [[node]]
        program = '/bin/bash'
        args = ['/node.sh', '{bug}']
        [read_only]
        '/node.sh' = 'node.sh'
        [profile]
        duration = '1s'
        only_faults = ['partition']";
    let workdir = Workdir::new();
    workdir.write("node.sh", script);
    workdir.write("reprise.toml", description);
    let hunt = format!("{HUNT} --ignore {}", text(&run(&workdir, 1, HUNT)["findings"][0]["id"]));
    assert_eq!(run(&workdir, 0, &hunt)["ignored_undecided"], 0);
    workdir.write("node.sh", &script.replace("TWIN", "11"));
    let twin = run(&workdir, 1, &hunt)["findings"][0].take();
    assert!(text(&twin["set_apart"]).contains("forgets"), "{twin:#}");
}

#[test]
fn a_probe_that_only_tells_how_early_the_declared_plan_fails_is_not_needed() {
    let workdir = with_a_twin("[]", "0.01");
    let script = workdir.read("node.sh").replace("[ $1 = 1 ]", "[ -e snapshot ]");
    workdir.write("node.sh", &script.replace(": >started;", ": >started; sleep 5; : >snapshot;"));
    edit(&workdir, "duration = '2s'", "duration = '30s'");
    edit(&workdir, "every = '300ms'", "every = '10s'");
    assert_eq!(run(&workdir, 0, HUNT)["findings"][0]["declared_as"], "forgets");
}
