//! The guided search's signals, on the store.

use chainkv_sim::ChainKv;
use reprise::plan::{Plan, SearchStep, Seed};
use reprise::{Attempt, Profile, Search};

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
fn probes_and_sequences_each_steer_a_search_and_removed_signals_are_ignored() {
    let unsteered = steered_by("[]");
    assert!(steered_by("['probes']") != unsteered);
    assert!(steered_by("['sequences']") != unsteered);
    assert!(steered_by("['states', 'ignorance', 'echoes']") == unsteered);
}
