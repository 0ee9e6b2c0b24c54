//! Injected bugs that `agreement` must catch.

use super::{fires, quiet};
use crate::injected_bug::InjectedBug;
use crate::plan;
use chainkv_core::{CheckEvent, Message};
use reprise::{Disk, NodeId};
use serde_json::json;

#[test]
fn agreement_catches_replicas_that_reply_differently() {
    #[derive(Default)]
    struct RepliesDiffer(u64);
    impl InjectedBug for RepliesDiffer {
        fn before_boot(&mut self, me: NodeId, _: &dyn Disk) {
            self.0 = u64::from(me == NodeId(3));
        }

        fn emit(&mut self, mut event: CheckEvent) -> Option<CheckEvent> {
            if let CheckEvent::Applied { reply_hash, index: 100.., .. } = &mut event {
                *reply_hash ^= self.0;
            }
            Some(event)
        }
    }
    fires::<RepliesDiffer>(&quiet(), "agreement", "replies differ");
}

#[test]
fn agreement_catches_a_snapshot_with_a_key_that_no_client_reads() {
    edits_sent!(AddsKey, |mut message| {
        if let Message::SnapshotChunk {
            chunk: chainkv_core::Chunk { changes, summary: Some(_), .. },
            ..
        } = &mut message
        {
            changes.push(("stowaway".into(), Some("1".into())));
        }
        Some(message)
    });
    let mut plan =
        plan(json!([{ "at": "15s", "lasts": "1s", "target": { "nodes": [4] }, "do": "wipe" }]));
    let small = [("checkpoint_bytes", 2_048), ("segment_bytes", 2_048), ("log_retain_bytes", 0)];
    plan.settings.extend(small.map(|(name, value)| (name.into(), value)));
    fires::<AddsKey>(&plan, "agreement", "recovered states differ");
}
