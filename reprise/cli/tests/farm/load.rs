//! A small farm under load, in which everything fails. `reprise/farm/examples/load.rs` runs a large one.

use crate::workdir::{BUGGY, REPRISE};
use reprise_farm::fixtures::Load;
use std::time::Duration;

#[test]
fn faults_in_workers_coordinators_the_database_and_the_store_lose_and_double_no_failing_seed() {
    let load = Load {
        program: REPRISE.into(),
        coordinators: 2,
        stand_ins: 100,
        users: 12,
        time: Duration::from_secs(20),
        seed_time: Duration::from_millis(300),
        round_trip: Duration::from_millis(1),
        faults_with: Some(BUGGY.as_str().into()),
        seed: 1,
    };
    let outcome = load.run();
    assert!(outcome.problems.is_empty() && outcome.failures_checked > 100, "{outcome:#?}");
}
