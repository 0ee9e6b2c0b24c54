//! A copy of a large state takes days, and must not be begun again without need.

use crate::injected_bug::{InjectedBug, WithBug};
use crate::{run, slow_copies};
use chainkv_core::CheckEvent;
use reprise::{Disk, NodeId, Span};
use serde_json::{Value, json};
use std::sync::Mutex;

/// How much of its snapshot the node had saved, each time that it saved some.
static SAVED: Mutex<Vec<u64>> = Mutex::new(Vec::new());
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
        if let CheckEvent::SnapshotSaved { bytes } = event
            && self.is_rebuilt
        {
            SAVED.lock().unwrap().push(bytes);
        }
        Some(event)
    }
}

/// Node 4 loses its disk, and these faults strike while it is being rebuilt under load.
fn is_rebuilt_once(interruptions: &[Value]) {
    let _turn = TURN.lock().unwrap();
    let wipe = json!({ "at": "40s", "lasts": "1s", "target": { "nodes": [4] }, "do": "wipe" });
    let outcome = run::<WithBug<RecordsProgress>>(&slow_copies(
        [&[wipe], interruptions].concat().into(),
        Span::secs(70),
    ));
    assert_eq!(outcome.violation, None);
    let saved = std::mem::take(&mut *SAVED.lock().unwrap());
    assert!(!saved.is_empty() && saved.is_sorted(), "the rebuild began again: {saved:?}");
}

fn fault(at: &str, lasts: &str, nodes: &[u8], action: Value) -> Value {
    json!({ "at": at, "lasts": lasts, "target": { "nodes": nodes }, "do": action })
}

#[test]
fn a_rebuild_survives_three_interruptions_of_its_own_node() {
    is_rebuilt_once(&[
        fault("44s", "1s", &[4], json!("crash")),
        fault("47s", "4s", &[4], json!("power_loss")),
        fault("53s", "12s", &[4], json!({ "partition": {} })),
    ]);
}

#[test]
fn a_rebuild_survives_a_restart_of_every_node() {
    is_rebuilt_once(&[fault("46s", "1s", &[0, 1, 2, 3, 4], json!("power_loss"))]);
}

/// A forced recovery puts every node in the chain, however far behind, and so does this buggify.
#[test]
fn a_rebuild_survives_the_loss_of_its_sender_and_being_put_in_a_chain() {
    let takes_all =
        json!({ "buggify": { "site": "chain.take_laggards", "per_million": 1_000_000 } });
    for crashed in 0..4 {
        is_rebuilt_once(&[fault("46s", "20s", &[crashed], json!("crash"))]);
        is_rebuilt_once(&[
            fault("46s", "20s", &[0, 1, 2, 3, 4], takes_all.clone()),
            fault("46s", "1s", &[crashed], json!("crash")),
        ]);
    }
}

/// The replies are kept under keys that no command names, and retries need them from the disk.
#[test]
fn a_rebuilt_node_has_the_long_replies_that_were_given_while_it_copied() {
    let plan = include_str!("../../../../zoo/snapshot-keeps-old-replies.plan.json");
    for luck in 0..4 {
        let mut plan: Value = serde_json::from_str(plan).unwrap();
        plan["luck"] = luck.to_string().into();
        let plan = reprise::plan::Plan::from_json(&plan.to_string()).unwrap();
        let outcome = run::<chainkv_sim::ChainKv>(&plan);
        assert_eq!(outcome.violation, None);
        assert!(outcome.stats["snapshots_installed"] > 0);
    }
}
