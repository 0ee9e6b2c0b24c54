//! A test that fails prints the shrunk schedule, and a command that replays it.

use reprise::test::{Simulation, Story, Target};

#[test]
fn survives_random_faults() {
    Simulation::new().check_seeds(0..200);
}

#[test]
fn survives_a_power_cut() {
    let story = Story::new()
        .wait("2s")
        .cut_power(Target::All)
        .wait("1s")
        .restart(Target::All)
        .wait("2s")
        .reaches("boot.recovered");
    Simulation::new().check_story(&story, 0..20);
}

#[test]
fn old_bugs_stay_fixed() {
    Simulation::new().check_regressions("regressions");
}
