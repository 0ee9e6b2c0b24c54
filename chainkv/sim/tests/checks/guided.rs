//! The guided search's signals that need a system whose roles change.

use chainkv_sim::ChainKv;
use reprise_plan::{Plan, SearchStep, Seed};
use reprise_sim::{Attempt, Profile, Search};

/// The first plans of a search that could be mutations.
fn steered_by(signals: &str) -> Vec<Plan> {
    let profile = Profile::parse::<ChainKv>(&format!("guided.signals = {signals}")).unwrap();
    let mut search = Search::new::<ChainKv>(profile, Seed(0), &Default::default());
    let plans = std::iter::repeat_with(|| {
        let mut prepared = search.prepare(SearchStep::Propose).unwrap();
        let plan = prepared.plan().clone();
        loop {
            match search.run::<ChainKv>(prepared, &mut ()).unwrap() {
                Attempt::Again(again) => prepared = *again,
                Attempt::Finished(run) => break assert_eq!(run.violation, None),
            }
        }
        plan
    });
    plans.skip(101).take(10).collect()
}

#[test]
fn stale_views_and_the_same_probe_across_nodes_each_steer_a_search() {
    let unsteered = steered_by("[]");
    assert!(steered_by("['stale_view']") != unsteered);
    assert!(steered_by("['echoes']") != unsteered);
}
