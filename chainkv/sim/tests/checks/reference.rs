//! The reference profile does the work that a checked seed is defined to do.

use crate::{plan, run};
use chainkv_sim::ChainKv;
use reprise::plan::{Outcome, Seed};
use reprise::{Profile, Span, expand};
use serde_json::json;

#[test]
fn the_median_seed_passes_and_does_the_defined_work() {
    let profile = Profile::reference::<ChainKv>();
    let plans: Vec<_> = (0..21).map(|seed| expand::<ChainKv>(&profile, Seed(seed))).collect();
    for plan in &plans {
        assert_eq!(plan.calm_at + plan.calm_for, Span::secs(600));
        assert!(plan.workload.bursts.iter().filter(|burst| burst.rate == 60_000).count() >= 20);
    }
    let outcomes: Vec<Outcome> = plans.iter().map(run::<ChainKv>).collect();
    outcomes.iter().for_each(|outcome| assert_eq!(outcome.violation, None));
    let counts =
        |name: &str| outcomes.iter().map(|outcome| outcome.stats[name]).collect::<Vec<_>>();

    for (name, least) in [
        ("ops_ok", 30_000),
        ("writes_acked", 15_000),
        ("crashes", 5),
        ("chain_changes", 3),
        ("checkpoints", 1),
        ("log_trims", 1),
        ("catch_ups", 1),
    ] {
        let mut counts = counts(name);
        counts.sort_unstable();
        assert!(counts[counts.len() / 2] >= least, "{name}: {counts:?}");
    }
    for (part, whole) in [
        ("crashes_in_flight", "crashes"),
        ("chain_changes_in_flight", "chain_changes"),
        ("lease_reads", "reads_ok"),
    ] {
        let [some, all] = [part, whole].map(|name| counts(name).iter().sum::<u64>());
        assert!(some * 2 >= all, "{part}: {some} of {all}");
    }
    let with_snapshot = counts("snapshots_installed").into_iter().filter(|&count| count > 0);
    assert!(with_snapshot.count() * 10 >= outcomes.len());
}

#[test]
fn a_plan_shrunk_to_nothing_still_passes() {
    let mut plan = plan(json!([]));
    plan.calm_at = Span::ZERO;
    plan.workload.only_during = Some(Vec::new());
    assert_eq!(run::<ChainKv>(&plan).violation, None);
}

#[test]
fn after_every_disk_is_wiped_the_store_may_stop() {
    let plan = plan(json!([{ "at": "10s", "lasts": "1s", "target": "all", "do": "wipe" }]));
    let outcome = run::<ChainKv>(&plan);
    assert_eq!((outcome.violation, outcome.faults[0].nodes.len()), (None, 5));
}
