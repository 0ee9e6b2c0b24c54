//! Plans on which a check once raised a false alarm. docs/bugs-found.md describes them.

#[test]
fn no_false_alarm_comes_back() {
    assert!(reprise::test::Simulation::new().check_regressions("regressions") > 0);
}
