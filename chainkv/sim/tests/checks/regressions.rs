//! The plans that once broke the store. docs/bugs-found.md tells their stories.

#[test]
fn every_bug_that_was_found_stays_fixed() {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/regressions");
    assert!(reprise_sim::check_regressions::<chainkv_sim::ChainKv>(directory) > 0);
}
