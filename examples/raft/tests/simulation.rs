//! The store under `cargo test`. Every property is checked throughout each run.

use reprise::test::{Simulation, Story, Target};

#[test]
fn random_faults_break_nothing() {
    let outcomes = Simulation::new().check_seeds(0..200);
    let total = |name: &str| outcomes.iter().map(|outcome| outcome.stats[name]).sum::<u64>();
    assert!(total("writes_acked") > 20_000 && total("crashes") > 400 && total("leaders") > 400);
}

#[test]
fn a_deposed_leader_catches_up_and_then_every_machine_loses_power() {
    let story = Story::new()
        .wait("2s")
        .partition("leader")
        .wait("8s")
        .heal()
        .wait("2s")
        .cut_power(Target::All)
        .wait("1s")
        .restart(Target::All)
        .wait("2s");
    let story = story.reaches("log.overwritten").reaches("snapshot.installed");
    Simulation::new().check_story(&story, 0..16);
}

#[test]
fn the_bugs_that_were_found_stay_fixed() {
    assert_eq!(Simulation::new().check_regressions("regressions"), 2);
}
