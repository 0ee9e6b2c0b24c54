//! A hunt passes only if each failure has an excuse, and no excuse covers another bug.

use crate::workdir::{Workdir, list, number, text};
use reprise_campaign::{Batch, State};
use reprise_driver::runner::{BuildCache, Input, Runner};
use reprise_driver::triage::KnownBug;
use reprise_plan::{Plan, Seed};

const OLD: &str = "0..5000/1/fresh_reads/stale/A reply is old.";
const TWIN: &str = "5000..9000/1/fresh_reads/stale/A reply is old.";
const DECLARED: &str = "# declares the stale read of lot 0";
const IGNORING: &str = "# reference: report.ignore = [{property='liveness', symptom='stuck'}]";
const STUCK: &str = "0..10000/2/liveness/stuck/Nothing moves.";

/// The option that chooses one seed, which draws one of these lots.
fn one_of(workdir: &Workdir, lots: std::ops::Range<u64>) -> String {
    let seed = (0..).find(|&seed| lots.contains(&workdir.lot(seed))).unwrap();
    format!("--seeds {seed}..{}", seed + 1)
}

#[test]
fn declaring_an_old_bug_does_not_excuse_its_twin_though_that_is_met_first() {
    let workdir = Workdir::new();
    workdir.plant("base", &[OLD]);
    let gate = |name, bugs: &[&str], seeds: &str| {
        format!("hunt {} --base ./base {seeds} -j1 --state {name}.state", workdir.plant(name, bugs))
    };
    let failed =
        workdir.json(1, &gate("both", &[OLD, TWIN, DECLARED], &one_of(&workdir, 5000..9000)));
    assert!(
        failed["findings"][0]["origin"] == "introduced"
            && failed["findings"][0]["excuse"].is_null()
    );
    let passed = workdir.json(0, &gate("alone", &[OLD, DECLARED], "--seeds 0..20"));
    assert_eq!(passed["findings"][0]["excuse"], "inherited");
}

/// No run tells the twin from the declared bug, and a declaration has no build of its own that lacks it.
#[test]
fn a_perfect_twin_of_a_declared_bug_is_on_record_and_fails_the_hunt_once_that_is_fixed() {
    let workdir = Workdir::new();
    let head = workdir.plant("head", &[OLD, TWIN, DECLARED]);
    let passed = workdir.json(0, &format!("hunt {head} {} -j1", one_of(&workdir, 5000..9000)));
    assert!(text(&passed["findings"][0]["known_by"]).contains("leader.handed_out"));
    let fixed = workdir.plant("fixed", &[TWIN, DECLARED]);
    workdir.json(1, &format!("hunt {fixed} {} -j1", one_of(&workdir, 9000..10_000)));
}

#[test]
fn a_change_may_declare_a_bug_that_it_exposes() {
    let workdir = Workdir::new();
    workdir.plant("base", &[]);
    let head = workdir.plant("head", &[OLD, DECLARED]);
    let finding =
        &workdir.json(0, &format!("hunt {head} --base ./base --seeds 0..20 -j1"))["findings"][0];
    assert!(finding["origin"].is_null() && finding["excuse"] == "ignored", "{finding:#}");
}

#[test]
fn a_twin_that_the_gate_has_found_counts_until_it_is_fixed() {
    let workdir = Workdir::new();
    let base = workdir.plant("base", &[OLD, DECLARED]);
    let head = workdir.plant("head", &[OLD, TWIN, DECLARED]);
    let gate = workdir.json(1, &format!("hunt {head} --base ./base --seeds 0..20 -j1"));
    let (twin, quiet) = (text(&gate["findings"][0]["id"]), one_of(&workdir, 9000..10_000));
    for options in ["--base ./base", "", ""] {
        let again = workdir.json(1, &format!("hunt {head} {quiet} -j1 {options}"));
        assert_eq!(again["findings"][0]["id"], twin);
    }
    workdir.json(0, &format!("hunt {base} --seeds 0..20 -j1"));
}

#[test]
fn a_twin_that_the_gate_has_found_can_be_ignored_by_its_own_name() {
    let workdir = Workdir::new();
    workdir.plant_after_restart("base", &[OLD]);
    let head = workdir.plant_after_restart("head", &[OLD, TWIN]);
    let hunt = format!("hunt {head} --seeds 0..20 -j1");
    let gate = workdir.json(1, &format!("{hunt} --base ./base"));
    let twin = text(&gate["findings"][0]["id"]);
    for options in ["--base ./base", ""] {
        workdir.json(0, &format!("{hunt} --ignore {twin} {options}"));
    }
}

/// A bug like `OLD` that fails one in so many runs of these lots.
fn stale(lots: &str, one_in: u64) -> String {
    OLD.replace("0..5000/1", &format!("{lots}/{one_in}"))
}

#[test]
fn a_twin_that_is_gone_fails_no_hunt_though_the_old_bug_fails_some_of_its_plans() {
    let workdir = Workdir::new();
    let hunt = |name, one_in, twin: &str| {
        let bugs = [&stale("0..1000", 1), &stale("1000..10000", one_in), twin, DECLARED];
        format!("hunt {} --seeds 0..20 -j2", workdir.plant(name, &bugs))
    };
    let base = hunt("base", 3, "# no twin");
    let gate = workdir.json(1, &format!("{} --base ./base", hunt("head", 3, TWIN)));
    for one_in in [4, 5, 7] {
        workdir.json(0, &hunt("fixed", one_in, "# no twin"));
        let edited = workdir.json(1, &hunt("edited", one_in, TWIN));
        assert_eq!(edited["findings"][0]["id"], gate["findings"][0]["id"]);
    }
    workdir.json(0, &base);

    // Near the twin's plan this build's old bug is four times as likely, which a twin would explain as well.
    let likelier = workdir.json(1, &hunt("likelier", 2, "# no twin"))["findings"][0].take();
    let counts = ["failed", "failed_on_base"].map(|name| number(&likelier["comparison"][name]));
    assert!(likelier["comparison"]["doubt"] == "base_fails_too", "{likelier:#}");
    assert!(likelier["origin"] == "undecided" && counts[0] > 3 * counts[1], "{likelier:#}");
}

/// Hunts a build with these bugs, and gives the options of a gate that ignores what that finds.
fn gate_ignoring(workdir: &Workdir, bugs: &[&str], options: &str) -> String {
    let found = workdir.json(1, &format!("hunt {} {options} -j2", workdir.plant("first", bugs)));
    format!("--base ./base --seeds 0..20 -j2 --ignore {}", text(&found["findings"][0]["id"]))
}

#[test]
fn a_plain_hunt_of_a_change_does_not_make_an_ignored_finding_excuse_its_twin() {
    for options in ["--seeds 0..20", "--seeds 0..20 --no-shrink"] {
        let workdir = Workdir::new();
        let gate = gate_ignoring(&workdir, &[OLD], options);
        workdir.plant("base", &[OLD, "# edited"]);
        let head = workdir.plant("head", &[OLD, TWIN]);
        workdir.json(1, &format!("hunt {head} {} -j2", one_of(&workdir, 5000..9000)));
        let failed = workdir.json(1, &format!("hunt {head} {gate}"));
        assert_eq!(failed["findings"][0]["origin"], "introduced");
    }
}

#[test]
fn an_ignored_finding_whose_plan_is_refused_excuses_its_own_failures_but_not_its_twin() {
    let workdir = Workdir::new();
    let gate = gate_ignoring(&workdir, &[OLD, "# draws a spare setting"], "--seeds 0..20");
    workdir.plant("base", &[OLD]);
    workdir.json(0, &format!("hunt {} {gate}", workdir.plant("harmless", &[OLD, "# edited"])));
    let failed = workdir.json(1, &format!("hunt {} {gate}", workdir.plant("head", &[OLD, TWIN])));
    assert_eq!(failed["findings"][0]["origin"], "introduced");
}

#[test]
fn running_a_failed_gate_again_does_not_accept_the_bug() {
    let workdir = Workdir::new();
    let hunt = format!(
        "hunt {} --seeds 0..20 -j2",
        workdir.plant_after_restart("head", &[&stale("0..10000", 1)])
    );
    let first = workdir.json(1, &hunt)["findings"][0]["id"].take();
    workdir.plant_after_restart("base", &[&stale("0..10000", 12)]);
    let gate = format!("{hunt} --base ./base --ignore {}", text(&first));
    let blamed = [(); 2].map(|()| workdir.json(1, &gate)["findings"][0].take());
    assert!(blamed.iter().all(|finding| finding["comparison"]["doubt"] == "base_fails_too"));
    workdir.json(0, &format!("{gate} --ignore {}", text(&blamed[1]["id"])));
}

#[test]
fn the_gate_compares_a_failure_that_only_a_recheck_had() {
    let workdir = Workdir::new();
    workdir.plant("base", &[OLD, DECLARED]);
    let hunt = format!("hunt {} -j1", workdir.plant("head", &[OLD, TWIN, DECLARED]));
    workdir.json(0, &format!("{hunt} {}", one_of(&workdir, 5000..9000)));
    workdir.json(1, &format!("{hunt} --base ./base {}", one_of(&workdir, 9000..10_000)));
}

#[test]
fn an_inherited_mismatch_hides_no_twin_of_a_declared_bug() {
    let (workdir, leak) = (Workdir::new(), "# some lots read an address");
    let leaks = |lot| lot >= 5000 && lot % 20 == 7;
    let seed = (0..).find(|&seed| leaks(workdir.lot(seed))).unwrap();
    let twin = TWIN.replace("9000", "10000");
    workdir.plant("base", &[OLD, DECLARED, leak]);
    for (new, status) in [("# harmless", 0), (&twin, 1)] {
        let head = workdir.plant("head", &[OLD, DECLARED, leak, new]);
        let seeds = format!("--seeds {seed}..{} --state {status}", seed + 1);
        workdir.json(status, &format!("hunt {head} --base ./base {seeds} -j1"));
    }
}

#[test]
fn runs_with_no_verdict_are_not_inherited_and_ignoring_them_all_is_no_pass() {
    let (workdir, hard) = (Workdir::new(), "0..10000/1/unsupported/long/Too long.");
    workdir.plant("base", &[hard]);
    let hunt = format!("hunt {} --seeds 0..9 --no-shrink -j1", workdir.plant("head", &[hard]));
    let gate = workdir.json(2, &format!("{hunt} --base ./base"));
    assert_eq!(gate["verdict"], "unsupported");
    workdir.json(2, &format!("{hunt} --ignore {}", text(&gate["findings"][0]["id"])));
}

#[test]
fn a_rare_run_with_no_verdict_holds_up_a_change_only_if_it_may_hide_a_new_bug() {
    let workdir = Workdir::new();
    let lots = format!("{}..{}", workdir.lot(0), workdir.lot(0) + 1);
    let hard = format!("{lots}/1/unsupported/long/Too long.");
    let head = workdir.plant("head", &[&hard]);
    for (on_base, status) in [(&*hard, 0), ("# nothing", 2)] {
        workdir.plant("base", &[on_base]);
        let gate = format!("hunt {head} --base ./base --seeds 0..60 --no-shrink -j2 --junit j.xml");
        workdir.json(status, &format!("{gate} --state {status}"));
        assert_eq!(workdir.read("j.xml").contains("<error"), status == 2);
    }
}

#[test]
fn a_run_that_loses_its_verdict_after_a_violation_needs_only_that_ones_receipt() {
    let workdir = Workdir::new();
    let hard = "0..5000/1/unsupported/long/Too long.";
    let head = workdir.plant("head", &[OLD, hard]);
    for (on_base, status) in [(OLD, 0), (&*OLD.replace("0..5000", "2500..10000"), 1)] {
        workdir.plant("base", &[on_base, hard]);
        workdir
            .json(status, &format!("hunt {head} --base ./base --seeds 0..20 -j2 --state {status}"));
    }
}

#[test]
fn short_runs_do_not_make_up_for_seeds_with_no_verdict() {
    let workdir = Workdir::new();
    let hard = format!("{}..{}/1/unsupported/long/Too long.", workdir.lot(0), workdir.lot(0) + 1);
    let [head, _] = ["head", "base"].map(|name| workdir.plant(name, &[&hard]));
    workdir.write("lots.toml", &workdir.read("lots.toml").replace("1s", "300s"));
    let gate = format!("hunt {head} --base ./base --seeds 0..40 --guided --no-shrink -j1");
    workdir.json(2, &gate);
}

#[test]
fn the_reference_profile_leaves_out_a_symptom_beside_declarations_and_in_a_gate() {
    let workdir = Workdir::new();
    workdir.plant("base", &[]);
    for (bugs, options) in [
        (&[IGNORING, STUCK][..], "--state plain"),
        (&[IGNORING, OLD, STUCK, DECLARED], "--state declared"),
        (&[IGNORING, STUCK], "--base ./base"),
    ] {
        let hunt = format!("hunt {} --seeds 0..20 --no-shrink -j1", workdir.plant("head", bugs));
        let passed = workdir.json(0, &format!("{hunt} {options}"));
        assert!(list(&passed["findings"]).iter().any(|it| it["symptom"] == "stuck"));
    }
    workdir.write("own.toml", "duration = '1s'\nreport.ignore = []");
    workdir.json(1, "hunt --build ./head --profile own.toml --seeds 0..20 --no-shrink -j1");
}

#[test]
fn junit_has_no_case_for_a_property_that_the_reference_profile_leaves_out() {
    let workdir = Workdir::new();
    let build = workdir.plant("head", &["# reference: report.properties = ['liveness']", OLD]);
    workdir.json(0, &format!("hunt {build} --seeds 0..9 -j1 --junit j.xml"));
    let report = workdir.read("j.xml");
    assert!(report.contains("liveness") && !report.contains("fresh_reads"), "{report}");
}

fn runner(workdir: &Workdir, name: &str, bugs: &[&str]) -> Runner {
    workdir.plant(name, bugs);
    Runner::new(&BuildCache::new(workdir.path(".reprise")).import(&workdir.path(name)).unwrap())
}

#[test]
fn a_declared_crash_excuses_only_the_crashes_that_reach_its_probe() {
    let workdir = Workdir::new();
    let mut sound = runner(&workdir, "sound", &["# with a probe"]);
    let mut crashing = runner(&workdir, "crashing", &["# two panics, with a probe"]);
    let (catalog, probes) = (sound.catalog().unwrap(), ["lottery.restarted".to_string()]);
    let place = catalog.probes.iter().position(|it| it.name == probes[0]).unwrap();
    let reached = Vec::from_iter((0..20).map(|seed| {
        let plan = sound.expand(Seed(seed), None).unwrap();
        let run = crashing.run(&Input::Plan(&plan)).unwrap();
        let bug = KnownBug::declared(&Plan { faults: Vec::new(), ..plan.clone() }, None, &probes);
        let hits = sound.run(&Input::Plan(&plan)).unwrap().outcome.unwrap().probe_hits[place];
        assert_eq!(bug.receipt(&catalog, &plan, &run).is_ok(), hits > 0, "seed {seed}");
        hits > 0
    }));
    assert!(reached.contains(&true) && reached.contains(&false));
}

#[test]
fn deleting_the_broken_assertion_is_no_fix() {
    let workdir = Workdir::new();
    let buggy = workdir.plant("buggy", &["# even lots fail an assertion at boot"]);
    let found = workdir.json(1, &format!("hunt {buggy} --seeds 0..9 -j1"));
    let verify = format!("verify {} -j2", text(&found["findings"][0]["id"]));
    workdir.plant("fixed", &[]);
    let (mut executable, name) = (std::fs::read(workdir.path("fixed")).unwrap(), b"lottery.ready");
    while let Some(start) = executable.windows(name.len()).position(|it| it == name) {
        executable[start] = b'p';
    }
    std::fs::write(workdir.path("unchecked"), executable).unwrap();
    assert!(
        workdir.run(&format!("{verify} --build ./unchecked")).text(3).contains("lottery.ready")
    );
    workdir.json(125, &format!("{verify} --build ./unchecked --bisect --seeds 0 --variations 256"));
    workdir.json(0, &format!("{verify} --build ./fixed"));
}

#[test]
fn changing_the_broken_assertions_condition_is_no_fix() {
    let workdir = Workdir::new();
    let buggy = workdir.plant("buggy", &["# even lots fail an assertion at boot"]);
    let found = workdir.json(1, &format!("hunt {buggy} --seeds 0..9 -j1"));
    workdir.plant("weaker", &[]);
    let (mut executable, condition) = (std::fs::read(workdir.path("weaker")).unwrap(), b"!asserts");
    let start = executable.windows(condition.len()).position(|it| it == condition).unwrap();
    executable[start..][..condition.len()].copy_from_slice(b"lot >= 0");
    std::fs::write(workdir.path("weaker"), executable).unwrap();
    let verify = format!("verify {} -j2 --build ./weaker", text(&found["findings"][0]["id"]));
    let answer = workdir.run(&format!("{verify} --seeds 0 --variations 256")).text(3);
    assert!(answer.contains("!asserts"), "{answer}");
}

#[test]
fn deleting_the_assert_that_panicked_is_no_fix() {
    let workdir = Workdir::new();
    let buggy = workdir.plant("buggy", &["# even lots panic at boot"]);
    let found = workdir.json(1, &format!("hunt {buggy} --seeds 0..9 -j1"));
    let verify = format!("verify {} -j2 --seeds 0", text(&found["findings"][0]["id"]));
    workdir.plant("fixed", &[]);
    std::fs::copy(workdir.path("fixed"), workdir.path("unchecked")).unwrap();
    workdir.edit_source("unchecked", "assert!(!panics", "//");
    assert!(workdir.run(&format!("{verify} --build ./unchecked")).text(3).contains("`assert!`"));
    workdir.json(125, &format!("{verify} --build ./unchecked --bisect"));
    workdir.json(0, &format!("{verify} --build ./fixed"));
}

#[test]
fn a_crash_has_the_probes_that_its_handler_reached_after_its_process_had_ended() {
    let workdir = Workdir::new();
    let mut runner = runner(&workdir, "late", &["# follows a bad pointer once it has exited"]);
    let (catalog, run) = (runner.catalog().unwrap(), runner.run(&Input::seed(Seed(0), None)));
    let [probe] = run.unwrap().probes_at_death.unwrap()[..] else { panic!("not one probe") };
    assert_eq!(catalog.probes[probe].name, "lottery.restarted");
}

/// The status of a gate after a finding with three failures, the first of which is its example. The one at the
/// place `old` fails on both builds, and the one at `new` only on the change, in other words.
fn gate_with_recorded_failures(old: u64, new: Option<u64>) -> i32 {
    let workdir = Workdir::new();
    // Variations favour the ends of the range.
    let is_inner = |seed| (100..9_900).contains(&workdir.lot(seed));
    let start = (0..).find(|&seed| (seed..seed + 3).all(is_inner)).unwrap();
    let bug = |place: u64, summary: &str| {
        let lot = workdir.lot(start + place);
        format!("{lot}..{}/1/fresh_reads/stale/{summary}", lot + 1)
    };
    let first = workdir.plant("first", &["0..10000/1/fresh_reads/stale/It is old."]);
    workdir.json(1, &format!("hunt {first} --seeds {start}..{} -j1", start + 3));
    let old = bug(old, "It is old.");
    let new = new.map(|place| bug(place, "A cache has kept a reply for too long."));
    workdir.plant("base", &[&old]);
    let head = workdir.plant("head", &Vec::from_iter(new.as_deref().into_iter().chain([&*old])));
    workdir.run(&format!("hunt {head} --seeds 900..901 --base ./base -j2")).status()
}

#[test]
fn each_failure_of_a_recheck_needs_a_receipt_of_its_own() {
    for (old, new, status) in [(1, Some(2), 1), (2, Some(1), 1), (1, Some(0), 1), (1, None, 0)] {
        assert_eq!(gate_with_recorded_failures(old, new), status, "{old} {new:?}");
    }
}

#[test]
fn a_gate_runs_the_recorded_failures_of_a_bug_that_is_still_there() {
    assert_eq!([Some(1), None].map(|new| gate_with_recorded_failures(0, new)), [1, 0]);
}

/// A state directory with over 100 failures of one finding, whose plans take far more than one record holds.
/// Returns the options of a hunt that meets no failure itself.
fn record_many_failures(workdir: &Workdir) -> String {
    let first = workdir.plant("first", &["0..9900/1/fresh_reads/stale/It is old."]);
    let crashes = "faults.crash = { percent = 100, every = '10ms', lasts = '1ms' }";
    workdir.write("large.toml", &format!("{}\n{crashes}", workdir.read("lots.toml")));
    let first = first.replace("lots.toml", "large.toml");
    workdir.json(1, &format!("hunt {first} --seeds 0..150 --no-shrink -j2"));
    format!("--profile large.toml {} -j2", one_of(workdir, 9_900..10_000))
}

#[test]
fn a_gate_runs_every_recorded_failure_unless_its_base_has_answered_for_it() {
    let workdir = Workdir::new();
    let options = record_many_failures(&workdir);
    let lot = (130..).map(|seed| workdir.lot(seed)).find(|lot| (100..9_900).contains(lot)).unwrap();
    let bug = |lots: std::ops::Range<u64>, words| format!("{lots:?}/1/fresh_reads/stale/{words}");
    let [below, above] = [0..lot, lot + 1..9_900].map(|lots| bug(lots, "It is old."));
    let new = bug(lot..lot + 1, "A cache has kept a reply for too long.");
    let gate = |status, base: &str, bugs: &[&str]| {
        workdir.plant("head", bugs);
        workdir.json(status, &format!("hunt --build ./head --base ./{base} {options}"))
    };
    assert_eq!(gate(0, "first", &[&below, &above])["rechecks"][0]["rerun"], 0);
    workdir.plant("base", &[&below, &above]);
    let all = gate(0, "base", &[&below, &above])["rechecks"][0].take();
    assert!(all["rerun"] == all["recorded"] && number(&all["rerun"]) > 100, "{all:#}");
    assert_eq!(gate(1, "base", &[&below, &above, &new])["findings"][0]["origin"], "introduced");
}

/// A farm keeps a recheck's plans in its one record, which has a limit.
#[test]
fn a_gate_is_undecided_if_the_plans_of_a_rechecks_failures_were_not_kept() {
    let workdir = Workdir::new();
    let options = record_many_failures(&workdir);
    let _ = ["base", "head"]
        .map(|name| workdir.plant(name, &["0..9900/1/fresh_reads/stale/It is old."]));
    workdir.json(0, &format!("hunt --build ./head --base ./base {options}"));

    let (state, gate) =
        (State::open(&workdir.path(".reprise")).unwrap(), "hunt-2".parse().unwrap());
    let mut rechecks = state.rechecks(gate).unwrap();
    assert!(!std::mem::take(&mut rechecks[0].remaining[0].stored).is_empty());
    state.record(gate, &Batch { rechecks, ..Batch::default() }).unwrap();
    std::fs::remove_file(workdir.path(".reprise/campaigns/hunt-2/rounds")).unwrap();
    let resumed = workdir.json(1, "hunt --resume hunt-2 -j2");
    assert_eq!(resumed["findings"][0]["comparison"]["doubt"], "not_kept");
}
