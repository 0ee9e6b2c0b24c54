//! The store under `cargo test`. Every property is checked throughout each run.

use reprise::test::Simulation;

#[test]
fn random_faults_break_nothing() {
    let outcomes = Simulation::new().check_seeds(0..100);
    let total = |name: &str| outcomes.iter().map(|outcome| outcome.stats[name]).sum::<u64>();
    assert!(total("writes_acked") > 10_000 && total("crashes") > 200);
}
