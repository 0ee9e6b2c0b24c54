//! The guided search's signals, on the store.

use chainkv_sim::ChainKv;
use reprise::plan::{GuidedRun, Plan, SearchStep, Seed};
use reprise::{Attempt, Profile, Search, System, catalog};
use std::collections::BTreeSet;

/// Whether the run failed with a declared bug's symptom, and reached all of that bug's probes.
fn is_declared(run: &GuidedRun) -> bool {
    let probes = catalog::<ChainKv>().probes;
    let has_reached = |name: &String| {
        probes.iter().zip(&run.probe_hits).any(|(probe, &hits)| probe.name == *name && hits > 0)
    };
    ChainKv::known_bugs().iter().any(|bug| {
        let has_symptom = |own: &String| run.violation.iter().any(|it| it.symptom == *own);
        bug.symptoms().any(has_symptom) && bug.probes.iter().all(has_reached)
    })
}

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
                Attempt::Finished(run) => {
                    let violation = run.violation.as_ref().filter(|_| !is_declared(&run));
                    break assert_eq!(violation, None, "{}", plan.to_json());
                }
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

#[test]
fn a_search_draws_on_every_shipped_profile_unless_the_user_limits_the_runs() {
    let variants = |profile: &str| -> BTreeSet<String> {
        let profile = Profile::parse::<ChainKv>(profile).unwrap();
        let mut search = Search::new::<ChainKv>(profile, Seed(0), &Default::default());
        let mut next = || search.prepare(SearchStep::Propose).unwrap().plan().variant.clone();
        (0..10_000).map(|_| next()).filter(|name| !name.is_empty()).collect()
    };
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/profiles")).unwrap();
    let names = files.map(|it| it.unwrap().file_name().to_str().unwrap().replace(".toml", ""));
    assert_eq!(
        variants("name = 'mine'"),
        names.chain(["operators", "service"].map(String::from)).collect()
    );
    assert_eq!(variants("faults.freeze.percent = 0"), BTreeSet::new());
}
