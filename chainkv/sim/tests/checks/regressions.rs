//! Plans on which a check once raised a false alarm, and those of open bugs. docs/bugs-found.md
//! describes them.

use crate::run;
use chainkv_sim::ChainKv;
use reprise::plan::{Plan, Seed};

#[test]
fn no_false_alarm_comes_back() {
    assert!(reprise::test::Simulation::new().check_regressions("regressions") > 0);
}

/// Each plan is expected to fail, but only for want of service. Once its bug is fixed, it belongs in
/// the zoo proper, with a patch that undoes the fix.
#[test]
fn open_bugs_still_show() {
    for file in std::fs::read_dir("../../zoo/open").unwrap() {
        let path = file.unwrap().path();
        let plan = Plan::from_json(&std::fs::read_to_string(&path).unwrap()).unwrap();
        let violation = (1..=8)
            .find_map(|luck| run::<ChainKv>(&Plan { luck: Seed(luck), ..plan.clone() }).violation);
        let property = violation.map(|it| it.property);
        assert_eq!(property.as_deref(), Some("liveness"), "{}", path.display());
    }
}
