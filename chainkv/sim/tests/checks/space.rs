//! A node that sends its state must not run out of disk for it.

use crate::injected_bug::{Inbox, InjectedBug, WithBug};
use crate::{run, slow_copies};
use chainkv_core::{CheckEvent, Message};
use reprise::{Host, NodeId};
use serde_json::json;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// The size of the sender's file at the first request for a chunk, and at the last.
static SIZES: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
/// The checkpoints that the sender wrote between the two.
static CHECKPOINTS: AtomicU64 = AtomicU64::new(0);

#[derive(Default)]
struct RecordsFileSize {
    /// Since this process was first asked for a chunk.
    checkpoints: Option<u64>,
}

impl InjectedBug for RecordsFileSize {
    fn receive(&mut self, host: &mut dyn Host, from: NodeId, mut message: Message) -> Inbox {
        // The head would slow the writes down for the copy, which would then outlast few checkpoints.
        if let Message::Heartbeat(status) = &mut message {
            status.copy_rate = 0;
        }
        if let Message::SnapshotFetch { .. } = message {
            CHECKPOINTS.fetch_max(*self.checkpoints.get_or_insert(0), Relaxed);
            host.spawn_io(Box::new(|host| {
                let size = host.disk().open("state").and_then(|file| file.size()).unwrap();
                let _ = SIZES[0].compare_exchange(0, size, Relaxed, Relaxed);
                SIZES[1].store(size, Relaxed);
                Box::new(())
            }));
        }
        vec![(from, message)]
    }

    fn emit(&mut self, event: CheckEvent) -> Option<CheckEvent> {
        if let (CheckEvent::Checkpointed { .. }, Some(count)) = (&event, &mut self.checkpoints) {
            *count += 1;
        }
        Some(event)
    }
}

/// The percentage by which the sender's file grows, over a rebuild that outlasts many checkpoints.
fn growth() -> u64 {
    let wipe = json!({ "at": "60s", "lasts": "1s", "target": { "nodes": [4] }, "do": "wipe" });
    let plan = slow_copies(json!([wipe]), reprise::Span::secs(120));
    assert_eq!(run::<WithBug<RecordsFileSize>>(&plan).violation, None);
    let [first, last] = SIZES.each_ref().map(|size| size.swap(0, Relaxed));
    println!("the sender's file went from {first} to {last} bytes");
    let checkpoints = CHECKPOINTS.load(Relaxed);
    assert!(checkpoints >= 20, "with only {checkpoints} checkpoints, no file would have swollen");
    (last - first) * 100 / first
}

#[test]
fn a_slow_rebuild_does_not_swell_the_sender() {
    assert!(growth() < 100);
}
