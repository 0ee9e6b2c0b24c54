//! Plans on which a check once raised a false alarm, or that showed a bug too rarely for the zoo.
//! journal/bugs/early-bugs.md and the journal describe them.

#[test]
fn no_false_alarm_comes_back() {
    assert!(reprise::test::Simulation::new().check_regressions("regressions") > 0);
}
