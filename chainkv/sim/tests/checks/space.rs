//! A node that lends its state must not run out of disk for it.

use crate::saboteur::{Sabotage, Sabotaged};
use crate::{run, slow_copies};
use chainkv_core::Message;
use reprise_host::{Host, NodeId};
use serde_json::{Value, json};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// The size of the lender's file at the first request for a chunk, and at the last.
static SIZES: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

#[derive(Default)]
struct Weighs;

impl Sabotage for Weighs {
    fn receive(
        &mut self,
        host: &mut dyn Host,
        from: NodeId,
        message: Message,
    ) -> Vec<(NodeId, Message)> {
        if let Message::SnapshotFetch { .. } = message {
            host.errand(Box::new(|host| {
                let size = host.disk().open("state").and_then(|file| file.size()).unwrap();
                let _ = SIZES[0].compare_exchange(0, size, Relaxed, Relaxed);
                SIZES[1].store(size, Relaxed);
                Box::new(())
            }));
        }
        vec![(from, message)]
    }
}

/// The percentage by which the lender's file grows, over a rebuild that outlasts many checkpoints.
fn growth(more_faults: &[Value]) -> u64 {
    let wipe = json!({ "at": "60s", "lasts": "1s", "target": { "nodes": [4] }, "do": "wipe" });
    let faults = [&[wipe], more_faults].concat().into();
    let plan = slow_copies(faults, reprise_host::Span::secs(120));
    assert_eq!(run::<Sabotaged<Weighs>>(&plan).violation, None);
    let [first, last] = SIZES.each_ref().map(|size| size.swap(0, Relaxed));
    println!("the lender's file went from {first} to {last} bytes");
    (last - first) * 100 / first
}

#[test]
fn a_slow_rebuild_does_not_swell_the_lender() {
    assert!(growth(&[]) < 100);

    // It would, if the loan stayed on one checkpoint.
    let stays = json!({ "buggify": { "site": "snapshot.stays", "per_million": 1_000_000 } });
    assert!(growth(&[json!({ "at": "0s", "lasts": "120s", "target": "all", "do": stays })]) > 200);
}
