//! The store's open bugs, as it declares them. If one stops showing and is not fixed, run
//! `cargo xtask replan`.

use crate::run;
use chainkv_sim::ChainKv;
use reprise::plan::{Plan, Seed};
use reprise::{Profile, System, catalog, expand};
use std::path::Path;

/// A plan that fails under a quarter of lucks passes under so many once in 10,000 times.
const LUCKS: u64 = 32;
/// Some bugs need races that no plan can decide, and show under only a few lucks in a hundred.
const LUCKS_IF_RARE: u64 = 1_024;

#[test]
fn each_declared_bug_still_shows_and_reaches_its_probes() {
    let probes = catalog::<ChainKv>().probes;
    for bug in ChainKv::known_bugs() {
        let plan = Plan::from_json(&bug.plan).unwrap();
        let mut runs =
            (0..LUCKS).map(|luck| run::<ChainKv>(&Plan { luck: Seed(luck), ..plan.clone() }));
        let shown = runs
            .find(|it| it.violation.iter().any(|it| bug.symptoms().any(|own| *own == it.symptom)));
        let shown = shown.unwrap_or_else(|| panic!("{} no longer shows", bug.name));
        for probe in &bug.probes {
            let place = probes.iter().position(|it| it.name == *probe).unwrap();
            assert!(shown.probe_hits[place] > 0, "{} does not reach {probe}", bug.name);
        }
    }
}

/// A hunt reports these, since declaring them would hide other bugs.
#[test]
fn each_undeclared_bug_still_shows() {
    assert_each_shows("undeclared", LUCKS);
}

#[test]
fn each_rare_bug_still_shows() {
    assert_each_shows("undeclared/rare", LUCKS_IF_RARE);
}

/// Each plan in the folder must fail as it expects, under its own luck or one of so many others.
fn assert_each_shows(folder: &str, lucks: u64) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("known-bugs").join(folder);
    let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.is_file()) {
        let plan = Plan::from_json(&std::fs::read_to_string(&path).unwrap()).unwrap();
        let is_shown = [plan.luck].into_iter().chain((0..lucks).map(Seed)).any(|luck| {
            let outcome = run::<ChainKv>(&Plan { luck, ..plan.clone() });
            let Some(violation) = outcome.violation else { return false };
            let slowness = ["availability", "efficiency", "liveness"];
            assert!(slowness.contains(&&*violation.property), "{path:?}: {violation:?}");
            plan.expected.ends_with(Some(&violation.into()))
        });
        assert!(is_shown, "{path:?} no longer shows {:?}", plan.expected);
    }
}

#[test]
fn the_reference_profile_ignores_no_symptom() {
    assert_eq!(expand::<ChainKv>(&Profile::reference::<ChainKv>(), Seed(0)).report.ignore, []);
}

/// So no wrong answer or lasting outage is ever put down to one, nor what a plain failure or no fault leads to.
#[test]
fn only_slowness_with_a_named_cause_is_declared() {
    for bug in ChainKv::known_bugs() {
        assert!(["availability", "efficiency"].contains(&&*bug.property), "{}", bug.name);
        let is_vague = |it: &&String| it.ends_with("a failure") || it.ends_with("no fault");
        assert_eq!(bug.symptoms().find(is_vague), None);
    }
}
