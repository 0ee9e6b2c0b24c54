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

mod slow {
    use super::*;
    use crate::workdir::Workdir;
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn a_thousand_workers_send_half_a_million_failures_while_some_and_a_coordinator_are_killed() {
        let workdir = Workdir::new();
        let bugs =
            ["0..1/20/fresh_reads/rare/It is stale.", "1..2/1/fresh_reads/flood/It is lost."];
        workdir.plant("build", &bugs);
        std::fs::set_permissions(workdir.path("build"), PermissionsExt::from_mode(0o755)).unwrap();
        let load = Load {
            program: REPRISE.into(),
            coordinators: 2,
            stand_ins: 1000,
            users: 2,
            time: Duration::from_secs(20),
            seed_time: Duration::from_millis(120),
            round_trip: Duration::from_millis(1),
            faults_with: Some(workdir.path("build")),
            seed: 1,
        };
        let outcome = load.flood("settings.lot = 1", 500_000);
        println!("{outcome:#?}");
        assert!(outcome.problems.is_empty() && outcome.failures_checked > 600_000);
        assert!(outcome.refusals.is_empty(), "exchanges were refused");
        assert!((1..512).contains(&outcome.coordinator_mib), "a coordinator took too much memory");
        // A hunt waits 20 s for each lease in a row that is lost with its worker.
        let is_served = |time: &Duration| *time < Duration::from_secs(90);
        assert!(outcome.visits.len() >= 2 && outcome.visits.iter().all(is_served));
    }
}
