//! The plans that once broke the store. docs/bugs-found.md tells their stories.

#[test]
fn every_bug_that_was_found_stays_fixed() {
    assert!(reprise::test::Simulation::new().check_regressions("regressions") > 0);
}
