//! Disks that are short of room.

use crate::injected_bug::{Inbox, InjectedBug, WithBug};
use crate::{run, slow_copies};
use chainkv_core::{CheckEvent, Message};
use reprise::{Host, NodeId};
use serde_json::json;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};

/// The checkpoints that the sender wrote between the first request for a chunk and the last.
static WHILE_SENDING: AtomicUsize = AtomicUsize::new(0);
static CHECKPOINTS: AtomicUsize = AtomicUsize::new(0);
static BOOTS: AtomicUsize = AtomicUsize::new(0);
/// Held by the test that is using those.
static TURN: Mutex<()> = Mutex::new(());

fn take_turn() -> MutexGuard<'static, ()> {
    let turn = TURN.lock().unwrap();
    [&BOOTS, &CHECKPOINTS].iter().for_each(|count| count.store(0, Relaxed));
    turn
}

#[derive(Default)]
struct Counts {
    /// Since this process was first asked for a chunk.
    checkpoints: Option<usize>,
}

impl InjectedBug for Counts {
    fn receive(&mut self, _: &mut dyn Host, from: NodeId, mut message: Message) -> Inbox {
        // The head would slow the writes down for the copy, which would then outlast few checkpoints.
        if let Message::Heartbeat { status, .. } = &mut message {
            status.copy_rate = 0;
        }
        if let Message::SnapshotFetch { .. } = message {
            _ = WHILE_SENDING.fetch_max(*self.checkpoints.get_or_insert(0), Relaxed);
        }
        vec![(from, message)]
    }

    fn emit(&mut self, event: CheckEvent) -> Option<CheckEvent> {
        if let (CheckEvent::Checkpointed { .. }, Some(count)) = (&event, &mut self.checkpoints) {
            *count += 1;
        }
        BOOTS.fetch_add(usize::from(matches!(event, CheckEvent::Booted(_))), Relaxed);
        CHECKPOINTS
            .fetch_add(usize::from(matches!(event, CheckEvent::Checkpointed { .. })), Relaxed);
        Some(event)
    }
}

#[test]
fn a_slow_rebuild_fills_no_other_disk() {
    let _turn = take_turn();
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
    let checkpoints = WHILE_SENDING.load(Relaxed);
    assert!(checkpoints >= 20, "with only {checkpoints} checkpoints, no disk would have filled");
}

/// Nobody writes meanwhile, so the logs need no room.
#[test]
fn a_checkpoint_that_finds_the_disk_full_waits_for_room() {
    let _turn = take_turn();
    let early = json!({ "buggify": { "site": "checkpoint.early", "per_million": 1_000_000 } });
    let plan = crate::written_once(json!([
        { "at": "10s", "lasts": "10s", "target": "all", "do": early },
        { "at": "10s", "lasts": "15s", "target": "all", "do": "disk_full" },
    ]));
    assert_eq!(run::<WithBug<Counts>>(&plan).violation, None);
    let (boots, checkpoints) = (BOOTS.swap(0, Relaxed), CHECKPOINTS.swap(0, Relaxed));
    run::<WithBug<Counts>>(&crate::written_once(json!([])));
    assert_eq!((boots, checkpoints), (5, CHECKPOINTS.load(Relaxed) + 5));
}
