//! Whatever a recheck sees fail is a finding, and only `verify` makes a finding gone.

use crate::workdir::{Workdir, list, number, text};
use serde_json::Value;

const ALWAYS: &str = "0..10000/1/fresh_reads/stale/An old answer.";

/// A bug with that symptom which only this seed meets.
fn only(workdir: &Workdir, seed: u64) -> String {
    let lot = workdir.lot(seed);
    format!("{lot}..{}/1/fresh_reads/stale/An old answer.", lot + 1)
}

fn first_id(hunt: &Value) -> String {
    text(&hunt["findings"][0]["id"]).into()
}

fn listed(workdir: &Workdir, id: &str) -> Value {
    list(&workdir.json(0, "findings")["findings"]).iter().find(|it| it["id"] == id).unwrap().clone()
}

/// A build that has the bug less often, and passes both this plan and seed 0.
fn half_a_fix(workdir: &Workdir, plan: &str) -> String {
    let halves = (7..20).map(|one_in| ALWAYS.replace("/1/", &format!("/{one_in}/")));
    let passes = |words: String| workdir.run(&words).succeeded();
    let mut halves = halves.map(|bug| workdir.plant("half", &[&bug]));
    let is_lucky = |half: &String| {
        passes(format!("replay 0 {half}")) && passes(format!("replay {plan} --build ./half"))
    };
    halves.find(is_lucky).unwrap()
}

#[test]
fn a_few_failing_variations_are_a_finding_and_keep_the_old_one_from_being_gone() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    let found = workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1"));
    let (id, plan) = (first_id(&found), text(&found["findings"][0]["plan"]));
    let half = half_a_fix(&workdir, plan);

    let hunt = workdir.json(1, &format!("hunt {half} --seeds 0..1 -j1"));
    assert!(hunt["seeds_failed"] == 0 && hunt["rechecks"][0]["label"] != "gone", "{hunt:#}");
    assert_ne!(listed(&workdir, &id)["label"], "gone");
    workdir.json(1, &format!("replay {}", first_id(&hunt)));
}

/// Three open findings, whose bugs fail different lots.
fn with_three_findings() -> (Workdir, [&'static str; 3]) {
    let bugs = [
        "0..3000/1/fresh_reads/stale/An old answer.",
        "3000..6000/1/fresh_reads/lost/No answer.",
        "6000..10000/1/fresh_reads/wrong/A wrong answer.",
    ];
    let workdir = Workdir::new();
    let old = workdir.plant("old", &bugs);
    let found = workdir.json(1, &format!("hunt {old} --seeds 0..100 --no-shrink -j1"));
    assert_eq!(list(&found["findings"]).len(), 3);
    (workdir, bugs)
}

#[test]
fn a_hunt_for_the_first_bug_leaves_out_rechecks_only_once_it_fails() {
    let (workdir, bugs) = with_three_findings();
    let labels = |status, name, bugs: &[&str], options| {
        let build = workdir.plant(name, bugs);
        let hunt =
            workdir.json(status, &format!("hunt {build} --seeds 0..1 --no-shrink -j1 {options}"));
        assert!(list(&hunt["findings"]).iter().all(|it| it["label"] == "known"), "{hunt:#}");
        let mut labels =
            Vec::from_iter(list(&hunt["rechecks"]).iter().map(|it| text(&it["label"])));
        labels.sort_unstable();
        labels.join(" ")
    };
    assert_eq!(labels(1, "edited", &bugs, "--first"), "known not_run not_run");
    assert_eq!(labels(1, "edited", &bugs, ""), "known known known");
    for (name, bug) in ["a", "b", "c"].into_iter().zip(bugs) {
        assert!(labels(1, name, &[bug], "--first").starts_with("known not_"));
    }
    assert_eq!(labels(0, "fixed", &[], "--first"), ["not_reproduced"; 3].join(" "));
}

#[test]
fn a_new_hang_is_not_met_again_by_every_variation_of_an_old_finding() {
    let workdir = Workdir::new();
    workdir.profile("panic.toml", &["die_by_panic"]);
    workdir.profile("hang.toml", &["die_by_standstill"]);
    workdir.json(1, "hunt --build CLEAN --profile panic.toml --seeds 0..100 --first -j1");
    let hunt =
        workdir.json(1, "hunt --build CLEAN --profile hang.toml --seeds 0..1 --no-shrink -j1");
    assert_eq!(hunt["rechecks"][0]["remaining"][0]["variations"], 1);
}

#[test]
#[should_panic(expected = "rechecks ran past the budget")]
fn known_issue_no_limit_bounds_the_rechecks_of_open_findings() {
    let (workdir, _) = with_three_findings();
    let fixed = workdir.plant("fixed", &[]);
    let hunt = workdir.json(0, &format!("hunt {fixed} --blind --budget 0.001 -j1"));
    let runs: u64 = list(&hunt["rechecks"]).iter().map(|it| number(&it["rerun"])).sum();
    assert!(runs < 100, "rechecks ran past the budget");
}

fn verify(workdir: &Workdir, id: &str, build: &str) -> bool {
    workdir.run(&format!("verify {id} --build ./{build} -j2 --seeds 0")).succeeded()
}

#[test]
fn gone_is_a_fact_about_one_build() {
    let workdir = Workdir::new();
    let bug = only(&workdir, 0);
    let [buggy, edited] = ["buggy", "edited"].map(|name| workdir.plant(name, &[&bug]));
    let [elsewhere, later] = ["elsewhere", "later"].map(|name| workdir.plant(name, &[]));
    let id = first_id(&workdir.json(1, &format!("hunt {buggy} --seeds 0..1 -j1")));
    let hunt =
        |status, build: &str| workdir.json(status, &format!("hunt {build} --seeds 1..3 -j1"));

    for with_the_bug in [buggy, edited] {
        let fixed = hunt(0, &elsewhere);
        assert_eq!(fixed["earlier_findings"][0]["label"], "not_reproduced");
        assert_ne!(listed(&workdir, &id)["label"], "gone");
        assert!(verify(&workdir, &id, "elsewhere"));
        assert_eq!(listed(&workdir, &id)["gone_on"], fixed["build_id"]);
        // It is run again, but is no news.
        let quiet = hunt(0, &later);
        assert_eq!(
            (list(&quiet["rechecks"]).len(), list(&quiet["earlier_findings"]).len()),
            (1, 0)
        );
        // Its own seeds miss the bug.
        let back = hunt(1, &with_the_bug)["findings"][0].take();
        assert!(back["id"] == id && back["label"] == "known" && back["shrunk"] == true, "{back:#}");
        assert_ne!(listed(&workdir, &id)["label"], "gone");
        workdir.json(1, &format!("replay {} {with_the_bug}", text(&back["example_seed"])));
    }
}

#[test]
fn the_failures_of_every_campaign_are_run_again() {
    let workdir = Workdir::new();
    let (old, rest) =
        (workdir.plant("old", &[ALWAYS]), workdir.plant("rest", &[&only(&workdir, 15)]));
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..20 -j2")));
    workdir.json(1, &format!("hunt {old} --seeds 0..5 -j2"));

    assert!(!workdir.run(&format!("verify {id} --build ./rest -j2")).succeeded());
    let hunt = workdir.json(1, &format!("hunt {rest} --seeds 0..1 -j1"));
    assert_eq!(
        (number(&hunt["rechecks"][0]["rerun"]), text(&hunt["findings"][0]["example_seed"])),
        (20, "15")
    );
    assert_ne!(listed(&workdir, &id)["label"], "gone");
}

#[test]
fn a_failure_outside_the_sample_fails_the_hunt_and_keeps_the_finding_open() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    let found = workdir.json(1, &format!("hunt {old} --seeds 0..2110 -j2"));
    let (id, sample) = (first_id(&found), list(&found["findings"][0]["sample"]));
    let last = (0..2_110).rfind(|seed| !sample.contains(&format!("{seed}").into())).unwrap();
    let rest = workdir.plant("rest", &[&only(&workdir, last)]);
    let sound = workdir.json(0, &format!("hunt {} --seeds 0..1 -j2", workdir.plant("clean", &[])));
    assert_eq!(sound["rechecks"][0]["rerun"], 2_110);
    let hunt = workdir.json(1, &format!("hunt {rest} --seeds 0..1 -j1"));
    let example = text(&hunt["findings"][0]["example_seed"]).parse().unwrap();
    assert_eq!(workdir.lot(example), workdir.lot(last));
    assert!(!verify(&workdir, &id, "rest"));
    assert_ne!(listed(&workdir, &id)["label"], "gone");
}

#[test]
fn a_hunt_that_fails_anyway_runs_only_the_sample() {
    let workdir = Workdir::new();
    workdir.json(1, &format!("hunt {} --seeds 0..99 -j2", workdir.plant("old", &[ALWAYS])));
    let new = workdir.plant("new", &[&only(&workdir, 100).replace("stale", "lost")]);
    let hunt = workdir.json(1, &format!("hunt {new} --seeds 100..101 -j1"));
    assert!(hunt["rechecks"][0]["rerun"] == 32 && hunt["error"].is_null(), "{hunt:#}");
}

/// Finds a bug that all of 20 seeds meet, and verifies its fix. Gives the finding.
fn closed_finding(workdir: &Workdir) -> Value {
    let (old, _) = (workdir.plant("old", &[ALWAYS]), workdir.plant("clean", &[]));
    let found = workdir.json(1, &format!("hunt {old} --seeds 0..20 -j2"))["findings"][0].take();
    assert!(verify(workdir, text(&found["id"]), "clean"));
    found
}

#[test]
fn a_closed_bug_that_is_back_fails_a_hunt_though_its_shrunk_plan_passes() {
    let workdir = Workdir::new();
    let back = half_a_fix(&workdir, text(&closed_finding(&workdir)["plan"]));
    assert_eq!(workdir.json(1, &format!("hunt {back} --seeds 0..1 -j1"))["seeds_failed"], 0);
}

#[test]
fn a_hunt_fails_if_one_failure_of_a_closed_finding_is_back_though_its_build_is_missing() {
    let workdir = Workdir::new();
    closed_finding(&workdir);
    let old = workdir.json(0, "report")["build_id"].take();
    std::fs::remove_file(workdir.path(".reprise/builds").join(text(&old))).unwrap();
    let shift = "# draws a spare setting, which shifts the lot";
    let back = workdir.plant("back", &[shift, &only(&workdir, 15)]);
    workdir.json(1, &format!("hunt {back} --seeds 0..1 -j1"));
}

#[test]
fn a_pass_says_how_many_failures_of_a_closed_finding_it_has_run() {
    let workdir = Workdir::new();
    let (old, later) = (workdir.plant("old", &[ALWAYS]), workdir.plant("later", &[]));
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..50 -j2")));
    workdir.plant("clean", &[]);
    assert!(verify(&workdir, &id, "clean"));
    let whole = workdir.run(&format!("hunt {later} --seeds 0..1 -j1")).text(0);
    assert!(whole.contains("32 of 50 recorded failures were run here"), "{whole}");
    let brief = workdir.json(0, &format!("hunt {later} --blind --budget 0.001 -j1"));
    assert_eq!([&brief["rechecks"][0]["rerun"], &brief["rechecks"][0]["recorded"]], [1, 50]);
}

#[test]
fn a_later_verify_that_sees_the_bug_on_the_same_build_reopens_its_finding() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1")));
    let others = if workdir.lot(0) < 5_000 { "5000..10000" } else { "0..5000" };
    workdir.plant("half", &[&ALWAYS.replace("0..10000", others)]);
    assert!(verify(&workdir, &id, "half"));
    assert_eq!(listed(&workdir, &id)["label"], "gone");
    assert!(!workdir.run(&format!("verify {id} --build ./half --seeds 64 -j2")).succeeded());
    assert_ne!(listed(&workdir, &id)["label"], "gone");
}

#[test]
fn verify_runs_more_recorded_failures_than_it_would_fresh_seeds() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1500 -j2")));
    workdir.plant("clean", &[]);
    let all = workdir.json(0, &format!("verify {id} --build ./clean -j2"));
    assert_eq!((number(&all["seeds"]), number(&all["failures_not_rerun"])), (1_500 + 1_024, 0));
    let some = workdir.json(0, &format!("verify {id} --build ./clean -j2 --seeds 20"));
    assert_eq!((number(&some["seeds"]), number(&some["failures_not_rerun"])), (1_500 + 20, 0));
}

#[test]
fn verify_runs_the_plan_that_a_seed_had_when_it_failed() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..20 -j2")));
    let shift = "# draws a spare setting, which shifts the lot";
    let rest = workdir.plant("rest", &[shift, &only(&workdir, 15)]);
    workdir.json(0, &format!("replay 15 {rest}"));
    assert!(!verify(&workdir, &id, "rest"));
    workdir.plant("clean", &[shift]);
    assert!(verify(&workdir, &id, "clean"));
}

/// Makes a finding whose first plan a second hunt has replaced. Gives its ID, and the options for the
/// build `rest`, which fails that plan and none of the finding's seeds.
fn with_a_replaced_plan(workdir: &Workdir) -> (String, String) {
    let old = workdir.plant("old", &[ALWAYS]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1")));
    // Shrinking keeps a seed's lot, and nothing else tells plans apart here.
    edit_results(
        workdir,
        "UPDATE findings SET finding = json_set(finding, '$.plan.settings.lot', 0)",
    );
    let first = ALWAYS.replace("0..10000", "0..1");
    let both = workdir.plant("both", &[&first, &only(workdir, 1)]);
    assert_eq!(first_id(&workdir.json(1, &format!("hunt {both} --seeds 1..2 -j1"))), id);
    (id, workdir.plant("rest", &[&first]))
}

#[test]
fn verify_runs_the_earlier_plans_of_a_finding() {
    let workdir = Workdir::new();
    let (id, _) = with_a_replaced_plan(&workdir);
    assert!(!verify(&workdir, &id, "rest"));
    workdir.plant("clean", &[]);
    assert!(verify(&workdir, &id, "clean"));
}

#[test]
fn a_recheck_runs_the_first_plan_of_a_finding() {
    let workdir = Workdir::new();
    let (id, rest) = with_a_replaced_plan(&workdir);
    assert_eq!(first_id(&workdir.json(1, &format!("hunt {rest} --seeds 2..3 -j1"))), id);
}

#[test]
fn a_recheck_runs_the_plan_that_a_seed_had_when_it_failed() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    workdir.json(1, &format!("hunt {old} --seeds 0..20 -j2"));
    let shift = "# draws a spare setting, which shifts the lot";
    let rest = workdir.plant("rest", &[shift, &only(&workdir, 15)]);
    let hunt = workdir.json(1, &format!("hunt {rest} --seeds 0..1 -j1"));
    // Seed 15 passes on this build, so it must not be given as the example.
    workdir.json(1, &format!("replay {} {rest}", text(&hunt["findings"][0]["example_seed"])));
}

#[test]
fn seeds_that_fail_on_many_builds_do_not_crowd_an_older_failure_out_of_a_recheck() {
    let workdir = Workdir::new();
    for (name, seeds) in [("a", "14..16"), ("b", "0..12"), ("c", "0..12"), ("d", "0..12")] {
        workdir.json(1, &format!("hunt {} --seeds {seeds} -j2", workdir.plant(name, &[ALWAYS])));
    }
    let rest = workdir.plant("rest", &[&only(&workdir, 15)]);
    assert_eq!(
        workdir.json(1, &format!("hunt {rest} --seeds 0..1 -j1"))["rechecks"][0]["rerun"],
        14
    );
}

#[test]
fn no_fix_is_accepted_while_a_build_that_failed_is_missing() {
    let workdir = Workdir::new();
    let [old, edited] = ["old", "edited"].map(|name| workdir.plant(name, &[ALWAYS]));
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..3 -j1")));
    workdir.json(1, &format!("hunt {edited} --seeds 3..4 -j1"));
    edit_results(
        &workdir,
        r#"UPDATE campaigns SET build = '"00000000' || substr(build, 10) WHERE id = 1"#,
    );
    workdir.plant("clean", &[]);
    let verified = workdir.json(3, &format!("verify {id} --build ./clean -j2 --seeds 0"));
    assert_eq!(verified["failures_not_rerun"], 3);
}

#[test]
fn no_hunt_passes_while_a_build_that_failed_is_missing() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    let found = workdir.json(1, &format!("hunt {old} --seeds 0..20 -j2"));
    std::fs::remove_file(workdir.path(".reprise/builds").join(text(&found["build_id"]))).unwrap();
    let shift = "# draws a spare setting, which shifts the lot";
    let rest = workdir.plant("rest", &[shift, &only(&workdir, 15)]);
    let hunt = format!("hunt {rest} --seeds 0..1 -j1");
    assert!(text(&workdir.json(2, &hunt)["error"]).contains("is missing"));
    let ignoring = format!("{hunt} --ignore {}", first_id(&found));
    workdir.json(0, &ignoring);
    workdir.json(0, &format!("plan 0 {old}"));
    workdir.json(1, &ignoring);
}

#[test]
fn a_fix_of_layout_4_counts_as_it_did() {
    let workdir = Workdir::new();
    std::fs::create_dir(workdir.path(".reprise")).unwrap();
    // Of its two findings that were verified, the one with the symptom `lost` has come back since.
    edit_results(&workdir, include_str!("layout-4-fixes.sql"));
    let findings = workdir.json(0, "findings")["findings"].take();
    let labels = list(&findings).iter().map(|it| (text(&it["symptom"]), text(&it["label"])));
    assert_eq!(Vec::from_iter(labels), [("lost", "known"), ("stale", "gone")]);
}

#[test]
fn a_fix_of_layout_5_counts_as_it_did() {
    let workdir = Workdir::new();
    std::fs::create_dir(workdir.path(".reprise")).unwrap();
    // Both its findings were verified, and the one with the symptom `lost` has come back since.
    edit_results(&workdir, include_str!("layout-5-fixes.sql"));
    let findings = workdir.json(0, "findings")["findings"].take();
    let labels = list(&findings).iter().map(|it| (text(&it["symptom"]), text(&it["label"])));
    assert_eq!(Vec::from_iter(labels), [("lost", "known"), ("stale", "gone")]);
}

#[test]
fn a_fix_that_makes_some_seeds_nondeterministic_is_no_fix() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[&only(&workdir, 0)]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1")));
    workdir.plant("leaky", &["# some lots read an address"]);
    let verified = workdir.json(1, &format!("verify {id} --build ./leaky -j2"));
    assert_eq!(verified["violation"]["kind"], "nondeterminism");
}

/// Makes the build `./other`, whose system has the testbed's name.
fn plant_in_another_package(workdir: &Workdir, bugs: &[&str]) {
    workdir.plant("other", bugs);
    let (mut other, name) =
        (std::fs::read(workdir.path("other")).unwrap(), br#""[package]":"reprise"#);
    let start = other.windows(name.len()).rposition(|it| it == name).unwrap();
    other[start + name.len() - 7..][..7].copy_from_slice(b"another");
    std::fs::write(workdir.path("other"), other).unwrap();
}

#[test]
fn two_packages_with_one_system_name_and_one_symptom_have_a_finding_each() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1")));
    plant_in_another_package(&workdir, &[ALWAYS]);
    assert_ne!(first_id(&workdir.json(1, "hunt --build ./other --seeds 0..1 -j1")), id);
}

#[test]
fn a_build_of_another_package_proves_nothing_although_its_system_has_the_same_name() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1")));
    plant_in_another_package(&workdir, &[]);
    for command in ["verify", "replay"] {
        let refused = workdir.json(2, &format!("{command} {id} --build ./other"));
        assert!(text(&refused["error"]).contains("another-testbed"), "{refused:#}");
    }
    let hunt = workdir.json(0, "hunt --build ./other --seeds 0..1 -j1");
    assert!(list(&hunt["rechecks"]).is_empty(), "{hunt:#}");
    assert_ne!(listed(&workdir, &id)["label"], "gone");
}

/// Verifies the fix of a bug that such a hunt also saw, on a build with a setting that others lack.
fn verify_without_a_setting(hunt: &str, status: i32) -> Value {
    let workdir = Workdir::new();
    workdir.plant("spare", &["# draws a spare setting", ALWAYS]);
    workdir.write("spare.toml", "duration = '1s'\nsettings.spare = 7");
    let plain = format!("hunt {} --seeds 0..1 -j1", workdir.plant("old", &[ALWAYS]));
    let id = first_id(&workdir.json(1, &plain));
    for words in [format!("hunt --build ./spare --no-shrink -j1 {hunt}"), plain] {
        assert_eq!(first_id(&workdir.json(1, &words)), id);
    }
    workdir.plant("new", &[]);
    workdir.json(status, &format!("verify {id} --build ./new --seeds 0 -j2"))
}

#[test]
fn no_fix_is_accepted_while_the_build_refuses_a_recorded_failures_profile() {
    let verified = verify_without_a_setting("--profile spare.toml --seeds 0..3", 3);
    assert_eq!(verified["failures_not_rerun"], 3);
}

#[test]
fn no_hunt_passes_while_its_build_refuses_the_plans_of_an_open_finding() {
    let workdir = Workdir::new();
    let seed = (0..).find(|&seed| workdir.lot(seed) % 10 == 3).unwrap();
    let old = workdir.plant("old", &[&only(&workdir, seed)]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds {seed}..{} -j1", seed + 1)));
    let picky = workdir.plant("picky", &["# refuses short runs of every tenth lot"]);
    let hunt = format!("hunt {picky} --seeds 40..41 -j1");
    assert_eq!(workdir.json(2, &hunt)["rechecks"][0]["label"], "not_run");
    workdir.json(0, &format!("{hunt} --ignore {id}"));
    workdir.plant("clean", &[]);
    workdir.json(0, &format!("verify {id} --build ./clean --seeds 0 -j2"));
    workdir.json(0, &hunt);
}

#[test]
fn a_recorded_short_run_is_run_without_a_setting_that_the_build_has_lost() {
    let verified = verify_without_a_setting("--profile lots.toml --guided --seeds 0..1", 0);
    assert!(number(&verified["seeds"]) > 2 && verified["failures_not_rerun"] == 0, "{verified:#}");
}

#[test]
fn a_build_that_has_shown_a_finding_is_never_called_fixed() {
    let workdir = Workdir::new();
    let rare = workdir.plant("rare", &[&only(&workdir, 0)]);
    let common = workdir.plant("common", &[ALWAYS]);
    let id = first_id(&workdir.json(1, &format!("hunt {rare} --seeds 0..1 -j1")));
    assert_eq!(first_id(&workdir.json(1, &format!("hunt {common} --seeds 1..2 -j1"))), id);
    let verified = workdir.json(1, &format!("verify {id} --build ./rare --seeds 0 -j2"));
    workdir.json(1, &format!("replay {} --build ./rare", text(&verified["failing_plan"])));
}

#[test]
fn ignoring_a_fixed_bug_hides_no_short_run_that_has_its_symptom() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[&only(&workdir, 0)]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1")));
    let others = if workdir.lot(0) < 5_000 { "5000..10000" } else { "0..5000" };
    let new = workdir.plant("new", &[&ALWAYS.replace("0..10000", others)]);
    let hunt = workdir
        .json(1, &format!("hunt {new} --guided --first --budget 20 --no-shrink -j1 --ignore {id}"));
    assert!(number(&hunt["guided_failed"]) > 0 && hunt["guided_failures_ignored"] == 0, "{hunt:#}");
}

#[test]
fn a_bug_in_other_words_does_not_take_a_fixed_bugs_id() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &["0..10000/1/fresh_reads/stale/A cached reply was trusted."]);
    let new = workdir.plant("new", &["0..10000/1/fresh_reads/stale/Recovery skipped one segment."]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..5 -j1")));
    let hunt = workdir.json(1, &format!("hunt {new} --seeds 0..5 -j1 --ignore {id}"));
    assert!(first_id(&hunt) != id && hunt["findings"][0]["label"] == "new", "{hunt:#}");
}

#[test]
fn a_bug_that_reaches_other_probes_does_not_take_a_fixed_bugs_id() {
    let workdir = Workdir::new();
    let [old, edited] =
        ["old", "edited"].map(|it| workdir.plant(it, &["# after a restart with a probe", ALWAYS]));
    let new = workdir.plant("new", &["# after a restart", ALWAYS]);
    let crashes = "only_faults = ['crash']\nfaults.crash.every = ['100ms', '200ms']";
    workdir.write("lots.toml", &format!("{}\n{crashes}", workdir.read("lots.toml")));
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..20 -j2")));
    workdir.json(0, &format!("hunt {edited} --seeds 0..20 -j2 --ignore {id}"));
    let hunt = workdir.json(1, &format!("hunt {new} --seeds 0..20 -j2 --ignore {id}"));
    assert!(first_id(&hunt) != id && hunt["findings"][0]["label"] == "new", "{hunt:#}");
}

/// Records `two panics` as an earlier version would have: as one finding, with no site.
fn record_panics_without_a_site(workdir: &Workdir) -> String {
    let old = workdir.plant("old", &["# two panics"]);
    let found = workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1"));
    let symptom = text(&found["findings"][0]["symptom"]);
    let site = &symptom[symptom.rfind(", site ").unwrap()..];
    let record = rusqlite::Connection::open(workdir.path(".reprise/results.sqlite")).unwrap();
    record.execute("UPDATE findings SET finding = replace(finding, ?, '')", [site]).unwrap();
    first_id(&found)
}

#[test]
fn panics_that_an_earlier_version_merged_are_told_apart_and_one_keeps_the_id() {
    for name in ["old", "edited"] {
        let workdir = Workdir::new();
        let id = record_panics_without_a_site(&workdir);
        let build = workdir.plant(name, &["# two panics"]);
        let hunt = workdir.json(1, &format!("hunt {build} --seeds 0..20 --no-shrink -j1"));
        let [one, other] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
        assert!((one["id"] == id) != (other["id"] == id), "{hunt:#}");
    }
}

#[test]
fn a_panic_that_an_earlier_version_recorded_can_be_ignored() {
    let workdir = Workdir::new();
    let id = record_panics_without_a_site(&workdir);
    let edited = workdir.plant("edited", &["# two panics"]);
    // Its only run ends at that panic, so the hunt has shown nothing else.
    let hunt = workdir.json(2, &format!("hunt {edited} --seeds 0..1 -j1 --ignore {id}"));
    assert!(hunt["seeds_ignored"] == 1 && hunt["verdict"] == "incomplete", "{hunt:#}");
}

#[test]
fn a_profile_ignores_a_symptom_as_the_option_does() {
    let workdir = Workdir::new();
    let build = workdir.plant("old", &[ALWAYS]);
    let ignore = "report.ignore = [{ property = 'fresh_reads', symptom = 'stale' }]";
    workdir.write("lots.toml", &format!("{}\n{ignore}", workdir.read("lots.toml")));
    let hunt = workdir.json(0, &format!("hunt {build} --seeds 0..5 --first --no-shrink -j1"));
    assert_eq!(hunt["seeds_ignored"], 5);
    workdir.json(1, &format!("replay {}", first_id(&hunt)));
}

#[test]
fn the_findings_of_an_earlier_version_are_listed_replayed_and_rechecked() {
    let workdir = Workdir::new();
    std::fs::create_dir(workdir.path(".reprise")).unwrap();
    let record = rusqlite::Connection::open(workdir.path(".reprise/results.sqlite")).unwrap();
    record
        .execute_batch(concat!("PRAGMA foreign_keys = OFF;", include_str!("layout-3.sql")))
        .unwrap();
    let labels = || ["F-318d8c", "F-544d7c"].map(|id| listed(&workdir, id)["label"].clone());
    assert_eq!(labels(), ["known", "gone"]);
    assert_eq!(workdir.json(0, "report hunt-2")["verdict"], "failed");

    let back = workdir.plant("back", &["5000..10000/1/liveness/stuck/No progress."]);
    workdir.json(1, "replay F-544d7c --build ./back");
    workdir.json(1, &format!("hunt {back} --seeds 0..1 --no-shrink -j1"));
    assert!(matches!(labels().each_ref().map(text), [_, "new" | "known"]));
}

/// The hunts are those that `farm/tests/database/layout-8-rechecks/make` makes.
#[test]
fn hunts_that_only_a_recheck_failed_keep_their_verdicts_in_the_next_layout() {
    let workdir = Workdir::new();
    std::fs::create_dir(workdir.path(".reprise")).unwrap();
    edit_results(&workdir, include_str!("layout-3-rechecks.sql"));
    let reports = [1, 2, 3, 4].map(|number| workdir.json(0, &format!("report hunt-{number}")));
    let verdicts = reports.each_ref().map(|it| text(&it["verdict"]));
    assert_eq!(verdicts, ["failed", "failed", "passed", "failed"]);
    let labels = list(&reports[0]["findings"]).iter().map(|it| {
        format!("{} is {}", text(&it["symptom"]), text(&listed(&workdir, text(&it["id"]))["label"]))
    });
    assert_eq!(Vec::from_iter(labels), ["lost is gone", "stale is known"]);
}

#[test]
fn a_failure_that_needs_what_the_profile_no_longer_allows_is_no_new_finding() {
    const NARROWER: &str = "# needs a spare setting of 10";
    let workdir = Workdir::new();
    let old = workdir.plant("old", &["# draws a spare setting", ALWAYS]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1")));
    let narrower = workdir.plant("narrower", &[NARROWER]);
    workdir.json(1, &format!("replay {id} {narrower}"));
    workdir.json(0, &format!("hunt {narrower} --seeds 1..2 -j1"));
    assert_ne!(listed(&workdir, &id)["label"], "gone");
    workdir.json(3, &format!("verify {id} --build ./narrower -j2"));

    let buggy = workdir.plant("buggy", &[NARROWER, ALWAYS]);
    workdir.json(1, &format!("verify {id} --build ./buggy -j2"));
    let hunt = workdir.json(1, &format!("hunt {buggy} --seeds 1..2 -j1"));
    assert_eq!((list(&hunt["findings"]).len(), first_id(&hunt)), (1, id));
}

#[test]
fn verify_runs_the_failing_short_runs_of_a_hunt_that_was_given_no_seeds() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --guided --first -j1")));
    let run = text(&workdir.json(0, "seeds")["failing"][0]).to_owned();
    workdir.plant("clean", &[]);
    let verify = format!("verify {id} --build ./clean -j2 --seeds 0");
    workdir.json(0, &verify);

    // Its ID, taken for a seed, would still give a plan.
    edit_results(&workdir, "DELETE FROM plans");
    for words in [verify, format!("replay {run} --build ./clean")] {
        assert!(text(&workdir.json(2, &words)["error"]).contains("lacks"), "{words}");
    }
}

fn edit_results(workdir: &Workdir, statements: &str) {
    let results = rusqlite::Connection::open(workdir.path(".reprise/results.sqlite")).unwrap();
    results.execute_batch(statements).unwrap();
}

#[test]
fn failures_that_a_killed_hunt_had_yet_to_list_are_run_again() {
    // It had listed only its first failure, or none at all.
    let one = "UPDATE findings SET seeds = substr(seeds, 1, 8),
               finding = json_set(finding, '$.seeds', 1) WHERE campaign = 2";
    for listed_so_far in [one, "DELETE FROM findings WHERE campaign = 2"] {
        for is_verified in [true, false] {
            let workdir = Workdir::new();
            let (old, rest) =
                (workdir.plant("old", &[ALWAYS]), workdir.plant("rest", &[&only(&workdir, 15)]));
            let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1")));
            workdir.json(1, &format!("hunt {old} --seeds 10..20 -j2"));
            edit_results(&workdir, listed_so_far);
            edit_results(&workdir, "UPDATE campaigns SET finished = FALSE WHERE id = 2");
            if listed_so_far == one {
                // So it is while the hunt still runs.
                let seeds = workdir.json(0, &format!("seeds hunt-2 --finding {id}"));
                assert_eq!(list(&seeds["failing"]).len(), 10);
            }
            if is_verified {
                let verify = format!("verify {id} --build ./rest -j2 --seeds 0 --json");
                assert!(!workdir.run(&verify).succeeded());
            } else {
                workdir.json(1, &format!("hunt {rest} --seeds 0..1 -j1"));
            }
        }
    }
}

#[test]
fn verify_runs_the_failures_that_remained_as_its_finding() {
    let workdir = Workdir::new();
    workdir.json(1, &format!("hunt {} --seeds 0..20 -j2", workdir.plant("old", &[ALWAYS])));
    let other = |seed| only(&workdir, seed).replace("stale", "lost");
    let second = workdir.plant("second", &[&other(3), &other(15)]);
    let hunt = workdir.json(1, &format!("hunt {second} --seeds 100..101 -j1"));
    let shown = text(&hunt["findings"][0]["example_seed"]);
    workdir.plant("half", &[&other(if shown == "3" { 15 } else { 3 })]);
    workdir.plant("clean", &[]);
    let verify = |build| format!("verify {} --build ./{build} -j2 --seeds 0", first_id(&hunt));
    assert!(!workdir.run(&verify("half")).succeeded());
    assert!(workdir.run(&verify("clean")).succeeded());
}

#[test]
fn a_finding_is_not_gone_if_a_failed_assertion_ends_a_recorded_failure() {
    let workdir = Workdir::new();
    let odd = (0..).find(|&seed| workdir.lot(seed) % 2 == 1).unwrap();
    let old = workdir.plant("old", &[ALWAYS]);
    workdir.json(1, &format!("hunt {old} --seeds 0..20 -j2"));
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds {odd}..{} -j1", odd + 1)));
    let new = workdir.plant("new", &["# even lots fail an assertion at boot"]);
    let hunt = workdir.json(1, &format!("hunt {new} --seeds {odd}..{} -j1", odd + 1));
    assert_eq!(hunt["rechecks"][0]["label"], "not_reproduced", "{hunt:#}");
    assert!(!verify(&workdir, &id, "new"));
    assert_ne!(listed(&workdir, &id)["label"], "gone");
}

#[test]
fn every_open_finding_is_rechecked_however_many_there_are() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    workdir.json(1, &format!("hunt {old} --seeds 0..1 --no-shrink -j1"));
    let copies =
        "WITH RECURSIVE numbers (n) AS (SELECT 1 UNION SELECT n + 1 FROM numbers WHERE n < 69)
        INSERT INTO findings SELECT campaign, json_quote('F-' || n),
            json_set(finding, '$.id', 'F-' || n), seeds FROM findings, numbers";
    edit_results(&workdir, copies);
    let hunt = workdir.json(0, &format!("hunt {} --seeds 0..1 -j2", workdir.plant("new", &[])));
    assert_eq!(list(&hunt["rechecks"]).len(), 70);
}

#[test]
fn a_finding_is_not_gone_if_verify_did_not_know_of_all_its_failures() {
    let workdir = Workdir::new();
    let (old, _) = (workdir.plant("old", &[ALWAYS]), workdir.plant("new", &[]));
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1")));
    assert!(verify(&workdir, &id, "new"));
    assert_eq!(listed(&workdir, &id)["label"], "gone");

    // The first hunt has gone on since.
    let longer = "UPDATE campaigns SET finished = FALSE, goal = json_set(goal, '$.seeds', '0..2')";
    edit_results(&workdir, &format!("{longer} WHERE id = 1"));
    workdir.json(1, "hunt --resume hunt-1 -j1");
    assert_ne!(listed(&workdir, &id)["label"], "gone");
    assert!(verify(&workdir, &id, "new"));
    assert_eq!(listed(&workdir, &id)["label"], "gone");
}

#[test]
fn a_finding_is_not_gone_while_a_failure_that_remained_as_it_still_fails() {
    let workdir = Workdir::new();
    workdir.json(1, &format!("hunt {} --seeds 0..20 -j2", workdir.plant("old", &[ALWAYS])));
    let other = |seed| only(&workdir, seed).replace("stale", "lost");
    let second = workdir.plant("second", &[&other(3), &other(15)]);
    let hunt = workdir.json(1, &format!("hunt {second} --seeds 100..101 -j1"));
    let (id, shown) = (first_id(&hunt), text(&hunt["findings"][0]["example_seed"]));
    let half = workdir.plant("half", &[&other(if shown == "3" { 15 } else { 3 })]);
    workdir.json(1, &format!("hunt {half} --seeds 100..101 -j1"));
    assert_ne!(listed(&workdir, &id)["label"], "gone");
    workdir.json(0, &format!("hunt {} --seeds 100..101 -j1", workdir.plant("clean", &[])));
    assert!(verify(&workdir, &id, "clean"));
    assert_eq!(listed(&workdir, &id)["label"], "gone");
}

#[test]
fn a_short_run_whose_plan_is_missing_is_not_rechecked_as_a_seed() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[ALWAYS]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --guided --first -j1")));
    edit_results(&workdir, "DELETE FROM plans");
    let hunt = workdir.json(2, &format!("hunt {} --seeds 0..1 -j1", workdir.plant("clean", &[])));
    assert_eq!(hunt["rechecks"][0]["rerun"], 0);
    assert_ne!(listed(&workdir, &id)["label"], "gone");
}

#[test]
fn a_resumed_hunt_rechecks_a_finding_that_a_later_hunt_has_seen() {
    let workdir = Workdir::new();
    let bug = only(&workdir, 0);
    let [old, edited] = ["old", "edited"].map(|name| workdir.plant(name, &[&bug]));
    for (build, seeds) in [(&old, "0..1"), (&edited, "1..2"), (&old, "0..1")] {
        workdir.json(1, &format!("hunt {build} --seeds {seeds} -j1"));
    }
    // The second was stopped before its recheck.
    edit_results(&workdir, "DELETE FROM rechecks WHERE campaign = 2");
    edit_results(&workdir, "UPDATE campaigns SET finished = FALSE WHERE id = 2");
    workdir.json(1, "hunt --resume hunt-2 -j1");
}

#[test]
fn a_hunt_rechecks_what_its_build_has_shown_under_another_profile() {
    let workdir = Workdir::new();
    let old = workdir.plant("old", &[&only(&workdir, 0)]);
    let id = first_id(&workdir.json(1, &format!("hunt {old} --seeds 0..1 -j1")));
    let hunt = "hunt --build ./old --profile other.toml --seeds 1..2 -j1 --junit report.xml";

    // No run of this profile draws a lot, so none can meet the bug.
    workdir.write("other.toml", "duration = '2s'");
    let apart = workdir.json(0, hunt)["earlier_findings"][0].take();
    assert!(apart["id"] == id && apart["label"] == "outside_profile", "{apart:#}");
    assert!(workdir.read("report.xml").contains(&format!("{id}\"><skipped")));
    assert!(workdir.run("report").text(0).contains(&format!("outside this profile\n  {id}")));

    workdir.write("other.toml", &workdir.read("lots.toml").replace("1s", "2s"));
    assert_eq!(first_id(&workdir.json(1, hunt)), id);
}

#[test]
fn a_finding_that_is_outside_the_profile_still_has_its_failures_within_it_run() {
    let workdir = Workdir::new();
    let night = "duration = '1s'\nsettings.lot = { range = [3000777, 3000777], percent = 100 }";
    workdir.write("night.toml", night);
    let at_night = |name: &str| {
        workdir.json(1, &format!("hunt --build ./{name} --profile night.toml --seeds 0..50 -j2"))
    };
    let old = workdir.plant("old", &[&ALWAYS.replace("0..", "1..")]);
    at_night("old");
    let found = workdir.json(1, &format!("hunt {old} --seeds 0..200 -j2"));
    let sample = list(&found["findings"][0]["sample"]);
    let last = (0..200).rfind(|seed| !sample.contains(&format!("{seed}").into())).unwrap();
    let (nightly, usual) = (ALWAYS.replace("0..10000", "777..778"), only(&workdir, last));
    for (name, bugs, status) in [("apart", &[&*nightly][..], 0), ("rest", &[&nightly, &usual], 1)] {
        let build = workdir.plant(name, bugs);
        at_night(name);
        workdir.json(status, &format!("hunt {build} --seeds 0..1 -j2"));
    }
}

#[test]
fn a_known_failure_of_another_profile_is_run_only_as_fitted_to_this_one() {
    for (needs, status) in [("# no fault", 1), ("# after a restart", 0)] {
        let workdir = Workdir::new();
        let hunt = workdir.plant("old", &[needs, &only(&workdir, 0)]);
        let hunt = format!("hunt {hunt} --no-shrink -j1");
        let lots = workdir.read("lots.toml");
        let crashes = "faults.crash = { percent = 100, every = '200ms', lasts = '50ms' }";
        workdir.write("lots.toml", &format!("{lots}\n{crashes}"));
        workdir.json(1, &format!("{hunt} --seeds 0..1"));

        workdir.write("lots.toml", &format!("{lots}\nonly_faults = ['pause']"));
        let next = workdir.json(status, &format!("{hunt} --seeds 1..2"));
        if status == 1 {
            let plan: Value =
                serde_json::from_str(&workdir.read(text(&next["findings"][0]["plan"]))).unwrap();
            assert!(!plan["faults"].to_string().contains("crash"), "{plan:#}");
        } else {
            let apart = &next["rechecks"][0];
            assert!(apart["label"] == "outside_profile" && apart["rerun"] == 0, "{apart:#}");
        }
    }
}

#[test]
fn an_old_bug_that_happens_to_fail_its_twins_plan_fails_no_hunt() {
    assert_eq!(hunt_once_the_twin_is_gone(20), (0, "inherited".into()));
}

/// The old bug has become 500 times as likely, and a twin that was only made rarer would give the same runs.
#[test]
fn a_twin_that_is_gone_is_undecided_while_the_old_bug_is_far_likelier_than_on_the_base() {
    assert_eq!(hunt_once_the_twin_is_gone(10_000), (1, "undecided".into()));
}

/// Its status and its first finding's origin. On the base, one in so many of the twin's lots failed.
fn hunt_once_the_twin_is_gone(one_in_on_base: u64) -> (i32, String) {
    let workdir = Workdir::new();
    let hunt = |name, one_in| {
        let bugs = [("0..5000", 1), ("5000..10000", one_in)]
            .map(|(lots, one_in)| format!("{lots}/{one_in}/fresh_reads/stale/A reply is old."));
        let bugs = [&*bugs[0], &bugs[1], "# declares the stale read of lot 0"];
        format!("hunt {} --seeds 0..9 -j2", workdir.plant(name, &bugs))
    };
    let [_, head, later] = [hunt("base", one_in_on_base), hunt("head", 1), hunt("later", 20)];
    workdir.json(1, &format!("{head} --base ./base"));
    // The twin is given one of its failing plans that the old bug's rare half will fail too.
    let rare = workdir.plant("rare", &["5000..10000/20/fresh_reads/stale/A reply is old."]);
    let rare = workdir
        .json(1, &format!("hunt {rare} --seeds 0..999 --first --no-shrink -j1 --state other"));
    let plan = workdir.read(text(&rare["findings"][0]["plan"])).replace('\'', "''");
    let edit = format!("json_set(finding, '$.plan', json('{plan}'))");
    edit_results(&workdir, &format!("UPDATE findings SET finding = {edit}"));
    let reply = workdir.run(&format!("{later} --json"));
    (reply.status(), text(&reply.json(reply.status())["findings"][0]["origin"]).into())
}
