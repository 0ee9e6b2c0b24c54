//! The guided search's short runs, alone and mixed with reference seeds.

use crate::stopping::give_an_end;
use crate::workdir::{Workdir, list, number, text, wait_until};
use nix::sys::signal::Signal::{SIGINT, SIGKILL};

#[test]
fn a_guided_finding_is_a_plan_like_any_other() {
    let workdir = Workdir::new();
    let hunt = workdir.json(1, "hunt --guided --build BUGGY --seeds 0..1000 --first --jobs 2");
    let [finding] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
    assert_eq!(finding["property"], "fresh_reads");
    assert!(finding["shrunk"] == true && finding["replayed"] == true, "{finding:#}");
    let plan = text(&finding["plan"]);
    workdir.json(1, &format!("replay {plan} --build BUGGY"));
    workdir.json(0, &format!("replay {plan} --build CLEAN"));

    // The state directory has the plan of every failing short run, under the ID that is listed.
    let seed = text(&finding["example_seed"]);
    workdir
        .write("whole.json", &workdir.run(&format!("plan {seed} --guided --build BUGGY")).text(0));
    let [by_seed, by_plan] = [seed, "whole.json"]
        .map(|subject| workdir.json(1, &format!("replay {subject} --build BUGGY")));
    assert_eq!(by_seed["trace_hash"], by_plan["trace_hash"]);
    assert!(list(&workdir.json(0, "seeds")["failing"]).contains(&finding["example_seed"]));

    // On two cores any early seed may be the first to fail, and a few need a third fault.
    let alone =
        Workdir::new().json(1, "hunt --guided --build BUGGY --seeds 0..1000 --first --jobs 1");
    assert!(number(&alone["findings"][0]["faults_after"]) <= 2);
}

#[test]
fn a_sound_system_passes_its_short_runs_although_their_calm_is_cut_short() {
    let hunt = Workdir::new().json(0, "hunt --guided --build CLEAN --seeds 0..8 --jobs 2");
    assert_eq!(hunt["seeds_checked"], 8, "only reference seeds count");
    assert!(number(&hunt["guided_runs"]) > 500, "{hunt:#}");
}

#[test]
fn a_system_whose_checks_assert_that_it_has_recovered_is_given_the_whole_calm() {
    let workdir = Workdir::new();
    let build = workdir.plant("slow", &["# asserts a calm of 2 s"]);
    workdir.json(0, &format!("hunt --guided {build} --seeds 0..1 --first --no-shrink -j1"));
}

#[test]
fn the_seeds_that_are_named_are_checked_too() {
    let workdir = Workdir::new();
    let lot = workdir.lot(3);
    let build = workdir.plant("rare", &[&format!("{lot}..{}/1/fresh_reads/stale/Old.", lot + 1)]);
    let hunt = workdir.json(1, &format!("hunt --guided {build} --seeds 3..4 --no-shrink -j1"));
    assert!(hunt["seeds_checked"] == 1 && number(&hunt["guided_runs"]) > 150, "{hunt:#}");
    assert_eq!(workdir.json(0, "seeds")["failing"][0], "3");
}

#[test]
fn every_failing_short_run_is_stored_however_common_its_symptom() {
    let workdir = Workdir::new();
    let build = workdir.plant("always", &["0..10000/1/fresh_reads/stale/Old."]);
    let hunt = workdir.json(1, &format!("hunt --guided {build} --seeds 0..3 --no-shrink -j2"));
    assert!(
        number(&hunt["guided_runs"]) > 500 && hunt["guided_failed"] == hunt["guided_runs"],
        "{hunt:#}"
    );
    assert_eq!(
        list(&workdir.json(0, "seeds")["failing"]).len() as u64,
        number(&hunt["guided_runs"]) + 3
    );
}

#[test]
fn a_system_that_never_recovers_is_reported_with_the_whole_calm() {
    let workdir = Workdir::new();
    workdir.profile("bug.toml", &["bug_no_resend"]);
    let words = "hunt --guided --build CLEAN --profile bug.toml --seeds 0..2 -j2 --no-shrink";
    let finding = &workdir.json(1, words)["findings"][0];
    assert_eq!(finding["property"], "liveness");
    assert_eq!(workdir.json(0, &format!("plan {}", text(&finding["id"])))["calm_for"], "3s");
}

#[test]
fn a_run_that_ends_the_searchs_process_leaves_its_plan_behind() {
    let defects = [
        ("die_by_abort", "crash"),
        ("die_by_standstill", "hang"),
        ("leak_wall_clock", "nondeterminism"),
    ];
    for (defect, kind) in defects {
        let workdir = Workdir::new();
        workdir.profile("it.toml", &[defect, "defect_needs_restart"]);
        let words =
            "hunt --guided --build CLEAN --profile it.toml --seeds 0..1 --no-shrink --first";
        let finding = &workdir.json(1, words)["findings"][0];
        assert_eq!(finding["kind"], kind);
        assert_eq!(
            workdir.json(1, &format!("replay {}", text(&finding["id"])))["violation"]["kind"],
            kind
        );
    }
}

#[test]
fn state_that_outlives_a_run_keeps_a_search_from_passing() {
    let workdir = Workdir::new();
    workdir.profile("it.toml", &["leak_static_counter"]);
    let hunt = workdir.json(1, "hunt --guided --build CLEAN --profile it.toml --seeds 0..4 -j2");
    assert!(list(&hunt["findings"]).iter().all(|finding| finding["kind"] == "nondeterminism"));
}

#[test]
fn a_guided_hunt_that_is_killed_is_resumed_to_its_end_with_each_failure_listed_once() {
    let workdir = Workdir::new();
    let hunt =
        workdir.start("hunt --guided --build BUGGY --jobs 2 --no-shrink --seeds 0..1000000000");
    wait_until(|| workdir.json(0, "campaigns")["campaigns"][0]["seeds_failed"].as_u64() > Some(0));
    hunt.signal(SIGKILL);
    hunt.finish();
    let before = workdir.json(0, "seeds")["failing"].clone();

    give_an_end(&workdir, 4, 4);
    let resumed = workdir.json(1, "hunt --resume -j3");
    assert_eq!(resumed["status"], "finished");
    let after = workdir.json(0, "seeds")["failing"].clone();
    assert!(list(&before).iter().all(|id| list(&after).contains(id)));
    assert!(list(&after).windows(2).all(|pair| pair[0] != pair[1]));
    assert_eq!(list(&after).len() as u64, number(&resumed["seeds_failed"]));
}

#[test]
fn one_core_makes_the_same_search_from_the_same_seed_and_corpus() {
    let workdir = Workdir::new();
    workdir.write("with.toml", "");
    workdir.write("without.toml", "guided.signals = []");
    let words = "hunt --guided --isolated --build CLEAN --seeds 0..8 -j1 --json --profile";
    let hunts = ["with", "with", "without"].map(|it| workdir.start(&format!("{words} {it}.toml")));
    let [first, second, unsteered] = hunts.map(|hunt| hunt.finish().json(0)["coverage"].clone());
    assert_eq!(first, second);
    assert_ne!(first, unsteered);
}

#[test]
fn a_hunt_for_the_first_failure_begins_with_short_runs_and_pays_their_time_back() {
    let brief = Workdir::new().json(0, "hunt --build CLEAN --first --budget 0.5 --jobs 1");
    assert!(number(&brief["guided_runs"]) > 0 && brief["seeds_checked"] == 1, "{brief:#}");

    let hunt = Workdir::new().json(0, "hunt --build CLEAN --first --budget 3 --jobs 1");
    let [all, guided] = ["cpu_seconds", "guided_cpu_seconds"].map(|it| hunt[it].as_f64().unwrap());
    assert!(guided < 0.92 * all, "{guided} of {all} core-seconds went to short runs");
}

#[test]
fn a_plain_hunt_mixes_both_kinds_of_run_even_on_one_core() {
    let hunt = Workdir::new().json(0, "hunt --build CLEAN --budget 2 --jobs 1");
    let [all, guided] = ["cpu_seconds", "guided_cpu_seconds"].map(|it| hunt[it].as_f64().unwrap());
    assert!(number(&hunt["seeds_checked"]) > 0 && number(&hunt["guided_runs"]) > 0, "{hunt:#}");
    assert!(guided < 0.92 * all, "{guided} of {all} core-seconds went to short runs");
    assert!(number(&hunt["guided_second_runs"]) >= number(&hunt["guided_runs"]) / 128);

    for blind in ["--blind --budget 0.2", "--seeds 0..3"] {
        assert_eq!(
            Workdir::new().json(0, &format!("hunt --build CLEAN {blind}"))["guided_runs"],
            0
        );
    }
}

#[test]
fn a_failure_does_not_end_the_search() {
    for switches in [&["bug_no_resend"][..], &["die_by_abort", "defect_needs_restart"]] {
        let workdir = Workdir::new();
        workdir.profile("it.toml", switches);
        let words = "hunt --guided --build CLEAN --profile it.toml --seeds 0..1 --no-shrink";
        let hunt = workdir.json(1, words);
        assert!(number(&hunt["guided_failed"]) > 1, "{switches:?}: {}", hunt["guided_failed"]);
        assert!(number(&hunt["guided_runs"]) > 150 && number(&hunt["corpus"]["added"]) > 0);
    }
}

#[test]
fn ctrl_c_keeps_the_short_runs_that_were_made() {
    let workdir = Workdir::new();
    let hunt = workdir.start("hunt --guided --build CLEAN --seeds 0..1000000000 -j2 --json");
    wait_until(|| workdir.json(0, "campaigns")["campaigns"][0]["status"] == "running");
    wait_until(|| number(&workdir.json(0, "report")["corpus"]["added"]) > 0);
    hunt.signal(SIGINT);
    let stopped = hunt.finish().json(2);
    assert_eq!(stopped["status"], "stopped");
    assert!(list(&stopped["coverage"]["probes"]).iter().any(|probe| probe["total"] != 0));
    wait_until(|| workdir.build_processes() == 0);

    let next =
        workdir.json(1, "hunt --guided --build BUGGY --seeds 0..1000 --first --no-shrink -j1");
    assert!(number(&next["corpus"]["compared"]) + number(&next["guided_failed"]) > 0);
}

#[test]
fn short_runs_use_only_the_faults_that_the_profile_allows() {
    let workdir = Workdir::new();
    workdir.write("few.toml", "only_faults = ['pause', 'loss']");
    let hunt = workdir.json(0, "hunt --guided --build CLEAN --profile few.toml --seeds 0..2 -j2");
    let fired = list(&hunt["coverage"]["faults"]).iter().filter(|kind| kind["total"] != 0);
    let mut fired: Vec<_> = fired.map(|kind| text(&kind["name"])).collect();
    fired.sort();
    assert_eq!(fired, ["loss", "pause"]);
}

#[test]
fn a_variant_with_a_longer_calm_is_given_that() {
    let workdir = Workdir::new();
    let build = workdir.plant("slow", &["# lot 7 asserts a calm of 30 s"]);
    let variant = "[variants.slow]\nshare = 20\ncalm = '40s'\nsettings.lot = 7";
    workdir
        .write("lots.toml", &format!("duration = '1s'\ncalm = '10s'\nsettings.lot = 1\n{variant}"));
    assert!(workdir.json(0, &format!("plan 0 {build}"))["variant"].is_null());
    workdir.json(0, &format!("hunt --guided {build} --seeds 0..1 --first --no-shrink -j1"));
}

#[test]
fn a_hunt_lists_withheld_damage_and_what_would_fail_with_it_and_still_passes() {
    let workdir = Workdir::new();
    workdir.write("wipes.toml", "only_faults = ['wipe']");
    let answer = workdir.json(0, "hunt --build CLEAN --profile wipes.toml --runs 1200 --jobs 1");
    let gaps = &answer["gaps"];
    assert_eq!(gaps["withheld"][0]["reason"], "wipe", "{gaps}");
    assert!(number(&gaps["withheld"][0]["runs"]) > 100, "{gaps}");
    assert!((1..=24).contains(&number(&gaps["runs_beyond_budget"])), "{gaps}");

    let beyond = &gaps["beyond_claim"][0];
    let replay = workdir.json(1, &format!("replay {} --build CLEAN", text(&beyond["plan"])));
    assert!(text(&beyond["reason"]).ends_with(text(&replay["violation"]["symptom"])), "{replay}");
    let report = workdir.run("report --full").text(0);
    assert!(report.contains(text(&beyond["reason"])), "{report}");
}
