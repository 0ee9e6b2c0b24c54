//! A hunt passes only if each failure has an excuse, and no excuse covers another bug.

use crate::workdir::{Workdir, list, text};
use reprise_driver::runner::{BuildCache, Input, Runner};
use reprise_driver::triage::{FailureType, KnownBug, Likeness};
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
fn a_twin_that_the_gate_has_found_counts_until_it_is_fixed_or_ignored_itself() {
    let workdir = Workdir::new();
    let base = workdir.plant("base", &[OLD, DECLARED]);
    let head = workdir.plant("head", &[OLD, TWIN, DECLARED]);
    let gate = workdir.json(1, &format!("hunt {head} --base ./base --seeds 0..20 -j1"));
    let (twin, quiet) = (text(&gate["findings"][0]["id"]), one_of(&workdir, 9000..10_000));
    for options in ["--base ./base", "", ""] {
        let again = workdir.json(1, &format!("hunt {head} {quiet} -j1 {options}"));
        assert_eq!(again["findings"][0]["id"], twin);
    }
    for options in ["--base ./base", ""] {
        workdir.json(0, &format!("hunt {head} --seeds 0..20 -j1 --ignore {twin} {options}"));
    }
    workdir.json(0, &format!("hunt {base} --seeds 0..20 -j1"));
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
        let mut run = |plan: &Plan| crashing.run(&Input::Plan(plan));
        let failure_type = FailureType::of(&run(&plan).unwrap().failure.unwrap());
        let bug = KnownBug::declared(&Plan { faults: Vec::new(), ..plan.clone() }, None, &probes);
        let likeness = KnownBug::examine(&[&bug], (&plan, &failure_type), &catalog, run).unwrap();
        let hits = sound.run(&Input::Plan(&plan)).unwrap().outcome.unwrap().probe_hits[place];
        assert_eq!(matches!(likeness, Likeness::Same(_)), hits > 0, "seed {seed}");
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
    workdir.json(0, &format!("{verify} --build ./fixed"));
}

#[test]
fn a_crash_has_the_probes_that_its_handler_reached_after_its_process_had_ended() {
    let workdir = Workdir::new();
    let mut runner = runner(&workdir, "late", &["# aborts once it has exited"]);
    let (catalog, run) = (runner.catalog().unwrap(), runner.run(&Input::seed(Seed(0), None)));
    let [probe] = run.unwrap().probes_at_death.unwrap()[..] else { panic!("not one probe") };
    assert_eq!(catalog.probes[probe].name, "lottery.restarted");
}
