//! A copy of a large state takes hours, and must not be begun again without need.

use crate::injected_bug::{InjectedBug, WithBug};
use crate::{run, slow_copies};
use chainkv_core::CheckEvent;
use reprise::{Disk, NodeId, Span};
use serde_json::{Value, json};
use std::sync::Mutex;

/// Whose snapshot the node was copying, and how much of it it had saved, each time that it saved some.
static SAVED: Mutex<Vec<(NodeId, u64)>> = Mutex::new(Vec::new());
/// Held by the test that is using that.
static TURN: Mutex<()> = Mutex::new(());

#[derive(Default)]
struct RecordsProgress {
    is_rebuilt: bool,
}

impl InjectedBug for RecordsProgress {
    fn before_boot(&mut self, me: NodeId, _: &dyn Disk) {
        self.is_rebuilt = me == NodeId(4);
    }

    fn emit(&mut self, event: CheckEvent) -> Option<CheckEvent> {
        if let CheckEvent::SnapshotSaved { lender, bytes } = event
            && self.is_rebuilt
        {
            SAVED.lock().unwrap().push((lender, bytes));
        }
        Some(event)
    }
}

/// Node 4 loses its disk, and these faults strike while it is being rebuilt under load. It may go back
/// once, and only if it was copying from a node that has `restarted`, and so lost its loan.
fn is_rebuilt(interruptions: &[Value], restarted: &[u8]) -> Vec<(NodeId, u64)> {
    let _turn = TURN.lock().unwrap();
    let wipe = json!({ "at": "40s", "lasts": "1s", "target": { "nodes": [4] }, "do": "wipe" });
    let mut plan = slow_copies([&[wipe], interruptions].concat().into(), Span::secs(70));
    // Some tables are then whole before the first interruption, and not all are merged away by then.
    let sizes = [("table_bytes", 2_048), ("checkpoint_bytes", 32_768)];
    plan.settings.extend(sizes.map(|(name, value)| (name.into(), value)));
    let outcome = run::<WithBug<RecordsProgress>>(&plan);
    assert_eq!(outcome.violation, None);
    let saved = std::mem::take(&mut *SAVED.lock().unwrap());
    let setbacks: Vec<_> = saved.windows(2).filter(|it| it[1].1 < it[0].1).collect();
    let is_excused = setbacks.iter().all(|it| restarted.contains(&it[0].0.0));
    assert!(saved.len() > 20 && setbacks.len() <= 1 && is_excused, "it began again: {saved:?}");
    saved
}

fn fault(at: &str, lasts: &str, nodes: &[u8], action: Value) -> Value {
    json!({ "at": at, "lasts": lasts, "target": { "nodes": nodes }, "do": action })
}

#[test]
fn a_rebuild_survives_three_interruptions_of_its_own_node() {
    is_rebuilt(
        &[
            fault("44s", "1s", &[4], json!("crash")),
            fault("47s", "4s", &[4], json!("power_loss")),
            fault("53s", "12s", &[4], json!({ "partition": {} })),
        ],
        &[],
    );
}

#[test]
fn a_rebuild_survives_a_restart_of_every_node() {
    let all = [0, 1, 2, 3, 4];
    let saved = is_rebuilt(&[fault("46s", "1s", &all, json!("power_loss"))], &all);
    let (lender, first_table) = saved[0];
    let has_kept_tables = saved[1..].iter().all(|it| it.0 == lender && it.1 > first_table);
    assert!(has_kept_tables, "it began from nothing: {saved:?}");
}

/// A forced recovery puts every node in the chain, however far behind, and so does this buggify.
#[test]
fn a_rebuild_survives_the_loss_of_its_sender_and_being_put_in_a_chain() {
    let takes_all =
        json!({ "buggify": { "site": "chain.take_laggards", "per_million": 1_000_000 } });
    for crashed in 0..4 {
        is_rebuilt(&[fault("46s", "20s", &[crashed], json!("crash"))], &[crashed]);
        is_rebuilt(
            &[
                fault("46s", "20s", &[0, 1, 2, 3, 4], takes_all.clone()),
                fault("46s", "1s", &[crashed], json!("crash")),
            ],
            &[crashed],
        );
    }
}

/// The replies are kept under keys that no command names, and retries need them from the disk.
#[test]
fn a_rebuilt_node_has_the_long_replies_that_were_given_while_it_copied() {
    let plan = include_str!("../../regressions/long-replies-are-given-during-a-rebuild.json");
    for luck in 0..4 {
        let mut plan: Value = serde_json::from_str(plan).unwrap();
        plan["luck"] = luck.to_string().into();
        let plan = reprise::plan::Plan::from_json(&plan.to_string()).unwrap();
        let outcome = run::<chainkv_sim::ChainKv>(&plan);
        assert_eq!(outcome.violation, None);
        assert!(outcome.stats["snapshots_installed"] > 0);
    }
}
