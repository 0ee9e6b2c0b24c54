//! Guided hunts, in which a seed is an expedition of many short runs.

use crate::desk::{Desk, list, number, text, wait_until};
use crate::stopping::give_an_end;
use nix::sys::signal::Signal::{SIGINT, SIGKILL};

/// A profile in which no expedition would end in any test's lifetime.
const ENDLESS: &str = "guided.events = 10000000000";

#[test]
fn a_guided_finding_is_a_plan_like_any_other() {
    let desk = Desk::new();
    let hunt = desk.json(1, "hunt --guided --build BUGGY --seeds 0..1000 --first --jobs 2");
    let [finding] = list(&hunt["findings"]) else { panic!("{hunt:#}") };
    assert_eq!(finding["property"], "fresh_reads");
    assert!(finding["shrunk"] == true && finding["replayed"] == true, "{finding:#}");
    let plan = text(&finding["plan"]);
    desk.json(1, &format!("replay {plan} --build BUGGY"));
    desk.json(0, &format!("replay {plan} --build CLEAN"));

    // The seed leads to its plan again, and that needs nothing else.
    let seed = text(&finding["example_seed"]);
    desk.write("whole.json", &desk.run(&format!("plan {seed} --guided --build BUGGY")).text(0));
    let [by_seed, by_plan] = [format!("{seed} --guided"), "whole.json".into()]
        .map(|subject| desk.json(1, &format!("replay {subject} --build BUGGY")));
    assert_eq!(by_seed["trace_hash"], by_plan["trace_hash"]);
    assert!(desk.run("seeds").errors().contains("replay SEED --guided"));

    // On two cores any early seed may be the first to fail, and a few need a third fault.
    let alone = Desk::new().json(1, "hunt --guided --build BUGGY --seeds 0..1000 --first --jobs 1");
    assert!(number(&alone["findings"][0]["faults_after"]) <= 2);
}

#[test]
fn a_sound_system_passes_its_expeditions_although_their_calm_is_cut_short() {
    let hunt = Desk::new().json(0, "hunt --guided --build CLEAN --seeds 0..8 --jobs 2");
    assert_eq!(hunt["seeds_checked"], 8);
    assert!(number(&hunt["guided_runs"]) > 500, "{hunt:#}");
}

#[test]
fn a_system_that_never_recovers_is_reported_with_the_whole_calm() {
    let desk = Desk::new();
    desk.profile("bug.toml", &["bug_no_resend"]);
    let words = "hunt --guided --build CLEAN --profile bug.toml --seeds 0..2 -j2 --no-shrink";
    let finding = &desk.json(1, words)["findings"][0];
    assert_eq!(finding["property"], "liveness");
    assert_eq!(desk.json(0, &format!("plan {}", text(&finding["id"])))["calm_for"], "3s");
}

#[test]
fn a_run_that_ends_the_expeditions_process_leaves_its_plan_behind() {
    let mishaps = [
        ("die_by_abort", "crash"),
        ("die_by_standstill", "hang"),
        ("leak_wall_clock", "nondeterminism"),
    ];
    for (mishap, kind) in mishaps {
        let desk = Desk::new();
        desk.profile("it.toml", &[mishap, "mishap_needs_restart"]);
        let words = "hunt --guided --build CLEAN --profile it.toml --seeds 0..1 --no-shrink";
        let finding = &desk.json(1, words)["findings"][0];
        assert_eq!(finding["kind"], kind);
        assert_eq!(
            desk.json(1, &format!("replay {}", text(&finding["id"])))["violation"]["kind"],
            kind
        );
    }
}

#[test]
fn state_that_outlives_a_run_keeps_an_expedition_from_passing() {
    let desk = Desk::new();
    desk.profile("it.toml", &["leak_static_counter"]);
    let hunt = desk.json(1, "hunt --guided --build CLEAN --profile it.toml --seeds 0..4 -j2");
    assert!(list(&hunt["findings"]).iter().all(|finding| finding["kind"] == "nondeterminism"));
}

#[test]
fn a_guided_hunt_that_is_killed_ends_like_an_undisturbed_one() {
    let (calm, stormy) = (Desk::new(), Desk::new());
    let words = "hunt --guided --build CLEAN --jobs 2 --seeds";
    let hunt = stormy.start(&format!("{words} 0..1000000000"));
    wait_until(|| stormy.json(0, "campaigns")["campaigns"][0]["seeds_checked"].as_u64() > Some(0));
    hunt.signal(SIGKILL);
    hunt.finish();

    let undisturbed = calm.start(&format!("{words} {} --json", give_an_end(&stormy, 40, 20)));
    let (resumed, undisturbed) =
        (stormy.json(0, "hunt --resume -j3"), undisturbed.finish().json(0));
    for field in ["guided", "seeds_checked", "guided_runs", "stats", "coverage"] {
        assert_eq!(resumed[field], undisturbed[field], "{field}");
    }
}

#[test]
fn standings_steer_a_long_expedition_the_same_way_every_time() {
    let desk = Desk::new();
    let long = "[guided]\nevents = 5000000\npointed_percent = 100";
    desk.write("with.toml", &format!("{long}\nsignals = ['standings']"));
    desk.write("without.toml", &format!("{long}\nsignals = []"));
    let words = "hunt --guided --build CLEAN --seeds 0..1 -j1 --json --profile";
    let hunts = ["with", "with", "without"].map(|it| desk.start(&format!("{words} {it}.toml")));
    let [first, second, unsteered] = hunts.map(|hunt| hunt.finish().json(0)["stats"].clone());
    assert_eq!(first, second);
    assert_ne!(first, unsteered);
}

#[test]
fn a_budget_calls_expeditions_off_and_does_not_count_them_as_checked() {
    let desk = Desk::new();
    desk.write("long.toml", ENDLESS);
    let hunt = desk.json(0, "hunt --guided --build CLEAN --profile long.toml --budget 1 --jobs 2");
    assert_eq!((text(&hunt["status"]), number(&hunt["seeds_checked"])), ("finished", 0));
    assert!(number(&hunt["guided_runs"]) > 0);
}

#[test]
fn ctrl_c_calls_expeditions_off() {
    let desk = Desk::new();
    desk.write("long.toml", ENDLESS);
    let hunt =
        desk.start("hunt --guided --build CLEAN --profile long.toml --seeds 0..2 -j2 --json");
    wait_until(|| desk.json(0, "campaigns")["campaigns"][0]["status"] == "running");
    wait_until(|| desk.build_processes() >= 2);
    hunt.signal(SIGINT);
    assert_eq!(hunt.finish().json(0)["status"], "stopped");
    wait_until(|| desk.build_processes() == 0);
}

#[test]
fn expeditions_use_only_the_faults_that_the_profile_allows() {
    let desk = Desk::new();
    desk.write("few.toml", "only_faults = ['pause', 'loss']");
    let hunt = desk.json(0, "hunt --guided --build CLEAN --profile few.toml --seeds 0..2 -j2");
    let fired = list(&hunt["coverage"]["faults"]).iter().filter(|kind| kind["total"] != 0);
    let mut fired: Vec<_> = fired.map(|kind| text(&kind["name"])).collect();
    fired.sort();
    assert_eq!(fired, ["loss", "pause"]);
}
