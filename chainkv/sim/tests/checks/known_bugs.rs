//! The store's open bugs. When one is fixed, move its plan to `regressions`, and stop ignoring it.

use crate::run;
use chainkv_sim::ChainKv;
use reprise::plan::{Plan, Seed};
use reprise::{Profile, expand};
use std::collections::BTreeSet;

#[test]
fn the_profile_ignores_just_the_symptoms_that_the_known_bugs_still_show() {
    let ignored = expand::<ChainKv>(&Profile::reference::<ChainKv>(), Seed(0)).report.ignore;
    let mut unshown: BTreeSet<String> = ignored.into_iter().map(|it| it.symptom).collect();
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/known-bugs")).unwrap() {
        let plan =
            Plan::from_json(&std::fs::read_to_string(file.unwrap().path()).unwrap()).unwrap();
        let [known] = &plan.report.ignore[..] else { panic!("no one symptom: {}", plan.note) };
        let shows =
            |luck| run::<ChainKv>(&Plan { luck: Seed(luck), ..plan.clone() }).ignored.is_some();
        assert!((0..32).any(shows), "this no longer shows: {}", plan.note);
        assert!(unshown.remove(&known.symptom), "the profile does not ignore {}", known.symptom);
    }
    assert_eq!(unshown, BTreeSet::new());
}
