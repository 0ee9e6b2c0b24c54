//! Plans on which a check once raised a false alarm, or that showed a bug too rarely for the zoo.
//! docs/bugs-found.md and the journal describe them.

#[test]
fn no_false_alarm_comes_back() {
    assert!(reprise::test::Simulation::new().check_regressions("regressions") > 0);
}

/// The known issue review-493.
#[test]
#[should_panic(expected = "no whole chain forms")]
fn a_chain_forms_though_only_one_recovered_disk_is_left() {
    reprise::test::Simulation::new().check_regressions("known-issues");
}
