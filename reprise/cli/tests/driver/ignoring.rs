//! `--ignore` leaves out one bug, and no other that has its symptom.

use crate::workdir::{Workdir, list, number, text};
use serde_json::Value;

/// Either of these gives a stale peek. The second does so about ten times as often.
const LATE_COPY: &str = "bug_late_copy";
const UNSYNCED: &str = "bug_unsynced_directory";
const HUNT: &str = "hunt --build CLEAN --profile bugs.toml --properties fresh_reads -j2";

/// Finds the bug that a setting turns on, and gives the option that ignores it.
fn find_and_ignore(workdir: &Workdir, bug: &str, options: &str) -> String {
    workdir.profile("bugs.toml", &[bug]);
    let found = workdir.json(1, &format!("{HUNT} --seeds 0..200 {options}"));
    format!("--ignore {}", text(&found["findings"][0]["id"]))
}

fn fails_with(workdir: &Workdir, finding: &Value, bug: &str) -> bool {
    let mut plan: Value = serde_json::from_str(&workdir.read(text(&finding["plan"]))).unwrap();
    for setting in [LATE_COPY, UNSYNCED] {
        plan["settings"][setting] = u64::from(setting == bug).into();
    }
    workdir.write("one.json", &plan.to_string());
    !workdir.run("replay one.json --build CLEAN").succeeded()
}

#[test]
fn a_second_bug_with_the_ignored_symptom_is_a_finding_and_the_first_alone_passes() {
    let searches = ["--seeds 200..400", "--seeds 200..203 --guided --isolated"];
    for (known, other, options) in [(UNSYNCED, LATE_COPY, ""), (LATE_COPY, UNSYNCED, "--no-shrink")]
    {
        for search in searches {
            let workdir = Workdir::new();
            let hunt = format!("{HUNT} {search} {}", find_and_ignore(&workdir, known, options));
            let hunt = hunt.replace("-j2", "-j1");
            let alone = workdir.json(0, &hunt);
            assert!(number(&alone["ignored_alike"]) > 0);

            workdir.profile("bugs.toml", &[known, other]);
            let both = workdir.json(1, &hunt);
            let new = &both["findings"][0];
            assert!(new["label"] == "new" && new["symptom"] == "stale peek", "{new:#}");
            assert!(new["shrunk"] == true && new["set_apart"].is_string(), "{new:#}");
            let plan = workdir.read(text(&new["plan"]));
            let faults = serde_json::from_str::<Value>(&plan).unwrap()["faults"].to_string();
            assert_eq!(faults.contains("power_loss"), other == UNSYNCED, "{plan}");
            assert!(new["replayed"] == true && !fails_with(&workdir, new, known), "{plan}");
            workdir.json(0, &format!("{hunt} --ignore {}", text(&new["id"])));
        }
    }
}

#[test]
fn a_rare_bug_is_found_although_the_ignored_one_fails_most_seeds() {
    let workdir = Workdir::new();
    let flood = "[faults]\npower_loss = { percent = 100, every = ['200ms', '400ms'] }";
    workdir.profile("bugs.toml", &[UNSYNCED]);
    workdir.write("bugs.toml", &format!("{}{flood}", workdir.read("bugs.toml")));
    let hunt = format!("{HUNT} --seeds 0..300");
    let found = workdir.json(1, &hunt);
    assert!(number(&found["seeds_failed"]) > 200, "{found:#}");
    let id = text(&found["findings"][0]["id"]);
    workdir.json(0, &format!("{hunt} --ignore {id}"));

    let hunt = hunt.replace("CLEAN", "BUGGY");
    let both = workdir.json(1, &format!("{hunt} --ignore {id}"));
    let [rare, ignored] = list(&both["findings"]) else { panic!("{both:#}") };
    assert!(ignored["id"] == id && ignored["ignored"] == true, "{ignored:#}");
    workdir.json(1, &format!("replay {} --build BUGGY", text(&rare["plan"])));
    workdir.json(0, &format!("replay {} --build CLEAN", text(&rare["plan"])));

    // It is now an open finding like any other, which a hunt need not meet again.
    let again = workdir.json(1, &format!("{} --ignore {id}", hunt.replace("0..300", "0..1")));
    assert!(again["findings"][0]["id"] == rare["id"] && again["findings"][0]["label"] == "known");
}

#[test]
fn other_words_are_another_bug_and_words_alone_are_no_receipt() {
    let workdir = Workdir::new();
    let known = "0..5000/1/fresh_reads/stale/A cached reply was trusted.";
    let other = "5000..10000/1/fresh_reads/stale/Recovery skipped one segment.";
    let plain = format!("hunt {} --seeds 0..20 -j2", workdir.plant("one", &[known]));
    let hunt = format!("{plain} --ignore {}", text(&workdir.json(1, &plain)["findings"][0]["id"]));
    let alone = workdir.json(2, &format!("{hunt} --junit report.xml"));
    assert!(number(&alone["ignored_undecided"]) >= number(&alone["seeds_failed"]));
    assert!(workdir.read("report.xml").contains("is undecided"));

    workdir.plant("two", &[known, other]);
    let both = workdir.json(1, &hunt.replace("./one", "./two"));
    assert_eq!(both["findings"][0]["summary"], "Recovery skipped one segment.");
    assert_eq!(both["seeds_ignored"], alone["seeds_failed"]);
    assert_eq!(number(&both["findings"][0]["seeds"]), 20 - number(&alone["seeds_failed"]));

    let line = text(&alone["shortfall"]).split('`').find(|part| part.starts_with("report.ignore"));
    workdir.write("lots.toml", &format!("{}\n{}", workdir.read("lots.toml"), line.unwrap()));
    workdir.json(0, &plain);
}

#[test]
fn a_later_bug_that_looks_just_like_the_ignored_one_is_a_finding_until_it_is_gone() {
    let workdir = Workdir::new();
    let known = "0..5000/1/fresh_reads/stale/A cached reply was trusted.";
    let hunt = |name, more| {
        format!("hunt {} --seeds 0..9 -j2", workdir.plant_after_restart(name, &[known, more]))
    };
    let id = workdir.json(1, &hunt("one", "# alone"))["findings"][0]["id"].take();
    let ignoring = |name, more| format!("{} --ignore {}", hunt(name, more), text(&id));
    workdir.json(0, &ignoring("edited", "# alone"));

    let other = known.replace("0..5000", "5000..10000");
    let both = ignoring("two", &other);
    let twin = workdir.json(1, &both)["findings"][0].take();
    assert!(twin["origin"] == "undecided" && twin["comparison"]["failed_on_base"] == 0, "{twin:#}");
    workdir.json(0, &format!("replay {} --build ./one", text(&twin["plan"])));
    assert_eq!(workdir.json(0, "report")["verdict"], "failed");
    assert_eq!(workdir.json(1, &both)["findings"][0]["id"], twin["id"]);
    workdir.json(0, &format!("{} --ignore {}", ignoring("three", &other), text(&twin["id"])));
    workdir.json(0, &ignoring("fixed", "# alone"));
}

/// No run tells the two apart, and no build has only the first.
#[test]
fn a_perfect_twin_in_the_first_build_prevents_fixed_and_shows_once_the_ignored_bug_is_gone() {
    let workdir = Workdir::new();
    let lots = [0, 1].map(|seed| workdir.lot(seed));
    let [known, other] = lots.map(|it| format!("{it}..{}/1/fresh_reads/stale/It is old.", it + 1));
    let hunt =
        format!("hunt {} -j2 --seeds", workdir.plant_after_restart("both", &[&known, &other]));
    let id = workdir.json(1, &format!("{hunt} 0..1"))["findings"][0]["id"].take();
    let both = workdir.json(0, &format!("{hunt} 1..2 --ignore {}", text(&id)));
    assert_eq!(both["findings"][0]["known_by"], "its wording; a restart");

    let fixed = workdir.plant_after_restart("fixed", &[&other]);
    let verified = workdir.run(&format!("verify {} --build ./fixed --seeds 0 -j2", text(&id)));
    assert!([1, 3].contains(&verified.status()), "{}", verified.errors());
    workdir.json(1, &format!("hunt {fixed} -j2 --seeds 2..3"));
}

#[test]
fn an_ignored_failure_that_cannot_be_compared_with_the_first_build_is_no_pass() {
    let workdir = Workdir::new();
    let [accepted, refused] =
        [false, true].map(|is| (0..).find(|&it| (workdir.lot(it) % 10 == 3) == is).unwrap());
    let hunt = |name, rule, seed| {
        let build =
            workdir.plant_after_restart(name, &[rule, "0..10000/1/fresh_reads/stale/It is old."]);
        format!("hunt {build} -j2 --no-shrink --seeds {seed}..{}", seed + 1)
    };
    let found =
        workdir.json(1, &hunt("first", "# refuses short runs of every tenth lot", accepted));
    let later = |seed| {
        format!(
            "{} --ignore {}",
            hunt("later", "# runs all", seed),
            text(&found["findings"][0]["id"])
        )
    };
    workdir.json(0, &later(accepted));
    let first = workdir.path(&format!(".reprise/builds/{}", text(&found["build_id"])));
    std::fs::rename(&first, workdir.path("kept")).unwrap();
    assert!(text(&workdir.json(2, &later(accepted))["shortfall"]).contains("not been compared"));
    std::fs::rename(workdir.path("kept"), &first).unwrap();
    assert_eq!(workdir.json(1, &later(refused))["findings"][0]["origin"], "undecided");
}

/// A common twin of the rare bug would give the very same runs.
#[test]
fn an_ignored_bug_that_becomes_far_likelier_is_not_called_introduced() {
    for before in [20, 50] {
        let workdir = Workdir::new();
        let hunt = |name, one_in| {
            let bug = format!("0..10000/{one_in}/fresh_reads/stale/It is old.");
            format!("hunt {} -j2 --seeds", workdir.plant_after_restart(name, &[&bug]))
        };
        let rare = workdir.json(1, &format!("{} 0..200", hunt("rare", before)));
        let later =
            format!("{} 0..9 --ignore {}", hunt("common", 1), text(&rare["findings"][0]["id"]));
        let listed = workdir.json(1, &later)["findings"][0].take();
        // It is listed for a veto, or for missing a probe that its few failures had in common.
        let misses_a_probe = text(&listed["set_apart"]).contains("it does not reach");
        let origin = listed["origin"].as_str();
        assert_eq!(origin, (!misses_a_probe).then_some("undecided"), "{listed:#}");
    }
}

#[test]
fn a_bug_that_several_families_of_fault_reach_is_listed_for_each_and_passes_once_all_are_ignored() {
    let workdir = Workdir::new();
    workdir.profile("bug.toml", &["bug_no_resend"]);
    let mut hunt = "hunt --build CLEAN --profile bug.toml --seeds 0..200 -j2".to_string();
    let mut answer = workdir.json(1, &hunt);
    while answer["verdict"] == "failed" {
        hunt += &format!(" --ignore {}", text(&answer["findings"][0]["id"]));
        let reply = workdir.run(&format!("{hunt} --json"));
        answer = reply.json(reply.status());
        // Each listing must be for a family that no earlier one has.
        let report = workdir.run("report").text(0);
        let filters = report.split("known by its wording; ").skip(1);
        let families =
            Vec::from_iter(filters.filter_map(|filter| filter.split([';', '\n']).next()));
        let (last, earlier) = families.split_last().unwrap();
        assert!(!earlier.contains(last) && families.len() <= 3, "{families:?}");
    }
    assert!(answer["verdict"] == "passed" && number(&answer["ignored_alike"]) > 50, "{answer}");
}

/// Plants a build in which every restart gives a stale peek, in the late copy's own words.
fn plant_a_common_twin(workdir: &Workdir, late_copy: &Value) -> String {
    let bug = format!("0..10000/1/fresh_reads/stale peek/{}", text(&late_copy["summary"]));
    workdir.plant("twin", &["# after a restart", &bug]);
    HUNT.replace("CLEAN", "./twin") + " --seeds 0..200"
}

fn find_the_late_copy(workdir: &Workdir) -> Value {
    workdir.plant("first", &[]);
    workdir.profile("bugs.toml", &[LATE_COPY]);
    workdir.json(1, &(HUNT.replace("CLEAN", "./first") + " --seeds 0..200"))["findings"][0].take()
}

#[test]
fn a_new_and_common_bug_is_not_taken_for_another_way_to_the_ignored_one() {
    let workdir = Workdir::new();
    let known = find_the_late_copy(&workdir);
    let hunt = plant_a_common_twin(&workdir, &known);
    let both = workdir.json(1, &format!("{hunt} --ignore {}", text(&known["id"])));
    assert!(
        text(&both["findings"][0]["set_apart"]).ends_with("it does not reach follower.late_copy"),
        "{:#}",
        both["findings"][0]
    );
}

#[test]
fn bugs_that_were_told_apart_stay_apart() {
    let workdir = Workdir::new();
    let hunt = plant_a_common_twin(&workdir, &find_the_late_copy(&Workdir::new()));
    let first = |options: &str| {
        text(&workdir.json(1, &format!("{hunt} {options}"))["findings"][0]["id"]).to_owned()
    };
    workdir.profile("bugs.toml", &[]);
    let common = first("");
    workdir.profile("bugs.toml", &[LATE_COPY]);
    let rare = first(&format!("--ignore {common}"));

    workdir.json(1, &format!("{hunt} --ignore {rare}"));
    assert_eq!(first(""), common);
    workdir.json(0, &format!("{hunt} --ignore {common} --ignore {rare}"));
}

#[test]
fn a_common_bug_that_was_in_the_findings_own_build_is_not_ignored_with_it() {
    let workdir = Workdir::new();
    let hunt = plant_a_common_twin(&workdir, &find_the_late_copy(&Workdir::new()));
    let profile = format!("[settings]\n{LATE_COPY} = 1");
    let no_restarts = "only_faults = ['duplicate', 'reorder']";
    workdir.write("bugs.toml", &format!("{no_restarts}\n{profile}"));
    let hunt = format!("{hunt} --ignore {}", text(&workdir.json(1, &hunt)["findings"][0]["id"]));
    workdir.json(0, &hunt);

    workdir.write("bugs.toml", &profile);
    let listed = workdir.json(1, &hunt)["findings"][0].take();
    assert!(
        text(&listed["set_apart"]).ends_with("it does not reach follower.late_copy"),
        "{listed:#}"
    );
}

#[test]
fn the_short_runs_that_were_left_out_are_listed_and_replay() {
    let workdir = Workdir::new();
    let ignore = find_and_ignore(&workdir, UNSYNCED, "");
    let report = workdir.run(&format!("{HUNT} --seeds 200..201 --guided {ignore}")).text(0);
    let command =
        report.lines().find_map(|it| it.strip_suffix("# the failures that were left out"));
    let listed = workdir.json(0, command.unwrap().trim().trim_start_matches("reprise"));
    let short_run = text(list(&listed["failing"]).last().unwrap());
    workdir.json(1, &format!("replay {short_run} --guided --build CLEAN"));
}
