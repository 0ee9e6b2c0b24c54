//! Injected bugs that `agreement` must catch.

use super::{fires, quiet};
use crate::injected_bug::InjectedBug;
use crate::plan;
use chainkv_core::{CheckEvent, Settings};
use reprise::{Disk, NodeId};
use serde_json::json;
use std::sync::Arc;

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
fn agreement_catches_a_checkpoint_with_a_key_that_no_client_reads() {
    #[derive(Default)]
    struct AddsKey;
    impl InjectedBug for AddsKey {
        fn edit_disk(me: NodeId, disk: Arc<dyn Disk>) {
            let mut engine = chainkv_engine::open(disk, "state", &Settings::default(), 1).unwrap();
            let summary = engine.view().summary().to_vec();
            if me == NodeId(4) && !summary.is_empty() {
                engine.checkpoint(vec![("stowaway".into(), Some("1".into()))], &summary).unwrap();
            }
        }
    }
    let plan =
        plan(json!([{ "at": "15s", "lasts": "1s", "target": { "nodes": [4] }, "do": "crash" }]));
    fires::<AddsKey>(&plan, "agreement", "recovered states differ");
}
