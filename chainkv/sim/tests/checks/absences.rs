//! The log that is kept for a node that is away.

use crate::{plan, run};
use chainkv_sim::ChainKv;
use reprise::Span;
use serde_json::json;

/// A scale model of an hour at full load, which fills 660 of the 768 log files that are kept. Each
/// other node restarts meanwhile, and so reads most of those only after it has booted.
#[test]
fn a_node_that_was_away_for_hundreds_of_log_files_needs_no_rebuild() {
    let crash = |node: u8, at: u32, lasts: &str| json!({ "at": format!("{at}s"), "lasts": lasts, "target": { "nodes": [node] }, "do": "crash" });
    let restarts = (0..4).map(|node| crash(node, 70 + 8 * u32::from(node), "1s"));
    let mut plan = plan(restarts.chain([crash(4, 5, "100s")]).collect());
    (plan.calm_at, plan.workload.rate) = (Span::secs(110), 60);
    let mut rebuilds = |kept_files: u64| {
        let sizes = [("segment_bytes", 1_024), ("log_retain_bytes", 1_024 * kept_files)];
        plan.settings.extend(sizes.map(|(name, value)| (name.into(), value)));
        let outcome = run::<ChainKv>(&plan);
        assert_eq!(outcome.violation, None);
        outcome.stats["snapshots_installed"]
    };
    assert_eq!([rebuilds(768), rebuilds(200)], [0, 1]);
}
