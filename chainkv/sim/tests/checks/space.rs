//! A node that sends its state must not run out of disk for it.

use crate::injected_bug::{Inbox, InjectedBug, WithBug};
use crate::{run, slow_copies};
use chainkv_core::{CheckEvent, Message};
use reprise::{Host, NodeId};
use serde_json::json;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The checkpoints that the sender wrote between the first request for a chunk and the last.
static CHECKPOINTS: AtomicU64 = AtomicU64::new(0);
static BOOTS: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
struct Counts {
    /// Since this process was first asked for a chunk.
    checkpoints: Option<u64>,
}

impl InjectedBug for Counts {
    fn receive(&mut self, _: &mut dyn Host, from: NodeId, mut message: Message) -> Inbox {
        // The head would slow the writes down for the copy, which would then outlast few checkpoints.
        if let Message::Heartbeat(status) = &mut message {
            status.copy_rate = 0;
        }
        if let Message::SnapshotFetch { .. } = message {
            CHECKPOINTS.fetch_max(*self.checkpoints.get_or_insert(0), Relaxed);
        }
        vec![(from, message)]
    }

    fn emit(&mut self, event: CheckEvent) -> Option<CheckEvent> {
        if let (CheckEvent::Checkpointed { .. }, Some(count)) = (&event, &mut self.checkpoints) {
            *count += 1;
        }
        BOOTS.fetch_add(matches!(event, CheckEvent::Booted(_)).into(), Relaxed);
        Some(event)
    }
}

#[test]
fn a_slow_rebuild_fills_no_other_disk() {
    let wipe = json!({ "at": "60s", "lasts": "1s", "target": { "nodes": [4] }, "do": "wipe" });
    // The data grows too, so this is too little for the loan and all the log that follows it.
    let nearly_full = json!({
        "at": "60s", "lasts": "60s", "target": { "nodes": [0, 1, 2, 3] },
        "do": { "disk_nearly_full": { "room_percent": 200 } },
    });
    let mut plan = slow_copies(json!([wipe, nearly_full]), reprise::Span::secs(120));
    plan.settings.extend([("table_bytes".into(), 2_048), ("reports_free_space".into(), 1)]);
    assert_eq!(run::<WithBug<Counts>>(&plan).violation, None);
    assert_eq!(BOOTS.load(Relaxed), 6, "a node has exited");
    let checkpoints = CHECKPOINTS.load(Relaxed);
    assert!(checkpoints >= 20, "with only {checkpoints} checkpoints, no disk would have filled");
}
