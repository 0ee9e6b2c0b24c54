//! The guided search's signals that need a system whose roles change.

use chainkv_sim::ChainKv;
use reprise_plan::{Plan, Seed};
use reprise_sim::{Expedition, Profile};

/// The first plans of an expedition that could be branches.
fn steered_by(signals: &str) -> Vec<Plan> {
    let profile = Profile::parse::<ChainKv>(&format!("guided.signals = {signals}")).unwrap();
    let mut expedition = Expedition::new::<ChainKv>(profile, Seed(0));
    let plans = std::iter::from_fn(|| {
        expedition.advance::<ChainKv>(&mut ()).unwrap();
        expedition.next_plan().cloned()
    });
    let plans: Vec<_> = plans.skip(100).take(10).collect();
    assert_eq!(expedition.logbook().sum.violation, None);
    plans
}

#[test]
fn ignorance_and_echoes_each_steer_an_expedition() {
    let unsteered = steered_by("[]");
    assert!(steered_by("['ignorance']") != unsteered);
    assert!(steered_by("['echoes']") != unsteered);
}
