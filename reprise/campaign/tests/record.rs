//! The database's own guarantees, whoever writes to it.

use reprise_campaign::{Batch, CampaignId, Error, Example, Finding, Goal, Grouping, State};
use reprise_driver::runner::Run;
use reprise_plan::{Catalog, Seed, Span, TraceHash, Violation};
use std::time::Duration;

fn catalog() -> Catalog {
    let empty = r#"{ "system": "toy", "nodes": 1, "roles": [], "message_kinds": [], "operations": [],
                     "properties": [], "settings": [], "probes": [], "buggify_sites": [] }"#;
    serde_json::from_str(empty).unwrap()
}

fn begin(state: &State) -> CampaignId {
    let (build, goal) = ("ab".repeat(16).parse().unwrap(), Goal::new("0..100000".parse().unwrap()));
    state.create_campaign(&build, &catalog(), &goal).unwrap().id
}

/// The results of these seeds, of which the odd ones fail.
fn batch(seeds: impl IntoIterator<Item = u64>) -> Batch {
    let (mut batch, catalog) = (Batch::default(), catalog());
    for seed in seeds {
        let run = Run {
            failure: (seed % 2 == 1)
                .then(|| Violation::new("evenness", "odd", "It is odd.").into()),
            outcome: None,
            probes_at_death: None,
            trace_hash: TraceHash(seed),
            events: 0,
            simulated: Span::ZERO,
            replayed: true,
            cpu: Duration::from_secs(1),
            slowest: Duration::ZERO,
            peak_memory: 0,
        };
        batch.add(&catalog, Seed(seed), run);
    }
    batch
}

#[test]
fn a_batch_that_repeats_a_seed_is_refused_whole() {
    let directory = tempfile::tempdir().unwrap();
    let state = State::open(directory.path()).unwrap();
    let campaign = begin(&state);
    state.record(campaign, &batch([0, 1, 4])).unwrap();
    let before = state.totals(campaign).unwrap();

    let error = state.record(campaign, &batch([2, 3, 4])).unwrap_err();
    assert!(matches!(error, Error::Repeated(_, Seed(4))), "{error}");
    assert_eq!(state.totals(campaign).unwrap(), before);
    assert_eq!(state.checked(campaign).unwrap(), [0..2, 4..5].into());
    assert_eq!(state.failing_seeds(campaign).unwrap(), [Seed(1)]);
}

#[test]
fn a_mass_leaves_one_range_and_a_small_row_for_each_failure() {
    let directory = tempfile::tempdir().unwrap();
    let state = State::open(directory.path()).unwrap();
    let campaign = begin(&state);
    for thousand in (0..100).rev() {
        state.record(campaign, &batch(thousand * 1_000..(thousand + 1) * 1_000)).unwrap();
    }
    assert_eq!(state.checked(campaign).unwrap().len(), 1);
    assert_eq!(state.failing_seeds(campaign).unwrap().len(), 50_000);
    drop(state);
    let bytes = directory.path().join("results.sqlite").metadata().unwrap().len();
    assert!(bytes / 50_000 < 50, "{bytes}");
}

#[test]
fn the_example_of_a_range_is_its_lowest_seed_in_whatever_order_failures_come() {
    let directory = tempfile::tempdir().unwrap();
    let state = State::open(directory.path()).unwrap();
    let campaign = state.campaign(begin(&state)).unwrap();
    let mut grouping = Grouping::new(campaign.build_id, &campaign.goal, Vec::new());
    for seed in [5, 1, 3] {
        state.record(campaign.id, &batch([seed])).unwrap();
        grouping.add(batch([seed]));
    }
    let findings = grouping.findings(|seed| Ok::<_, Error>(Finding::missing_plan(seed))).unwrap();
    assert_eq!(findings[0].0.example_seed, Seed(1));

    // A resumed hunt goes on from this.
    let database = rusqlite::Connection::open(directory.path().join("results.sqlite")).unwrap();
    let saved: String =
        database.query_one("SELECT example FROM classes", [], |row| row.get(0)).unwrap();
    assert_eq!(serde_json::from_str::<Example>(&saved).unwrap().seed, Seed(1));
}
