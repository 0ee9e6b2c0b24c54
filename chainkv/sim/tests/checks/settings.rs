//! Documented settings that no check of a hunt watches. Each test also runs a store that goes by
//! another value than the plan's, to show that the test would notice.

use crate::injected_bug::{InjectedBug, WithBug};
use crate::{plan, run, slow_copies};
use chainkv_core::{CheckEvent, Entry, Message};
use reprise::{Disk, NodeId, Span};
use serde_json::json;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};

/// The most bytes of commands that a message held before its last entry, which may overshoot. The
/// first is for the chain's messages, and the second for those to a node that is catching up.
static LONGEST: [AtomicUsize; 2] = [const { AtomicUsize::new(0) }; 2];

#[derive(Default)]
struct ChunkBytes<const BYTES: u64>;

impl<const BYTES: u64> InjectedBug for ChunkBytes<BYTES> {
    const SETTINGS: &[(&str, u64)] = &[("chunk_bytes", BYTES)];

    fn send(&mut self, message: Message) -> Option<Message> {
        if let Message::Append { entries, .. } | Message::Fetched { entries, .. } = &message {
            let bytes = entries.iter().rev().skip(1).map(|entry| match entry {
                Entry::Request { commands, .. } => commands.len(),
                Entry::Start(_) | Entry::Register(_) => 0,
            });
            let kind = usize::from(matches!(message, Message::Fetched { .. }));
            LONGEST[kind].fetch_max(bytes.sum(), Relaxed);
        }
        Some(message)
    }
}

#[test]
fn a_message_of_entries_is_cut_off_at_chunk_bytes() {
    // Lost messages are sent again together, and the restarted node has much log to fetch.
    let loss = json!({ "loss": { "per_million": 200_000 } });
    let mut plan = plan(json!([
        { "at": "3s", "lasts": "5s", "target": "all", "do": loss },
        { "at": "10s", "lasts": "5s", "target": { "nodes": [4] }, "do": "crash" },
    ]));
    (plan.workload.rate, plan.workload.clients) = (1_000, 32);
    plan.settings.insert("chunk_bytes".into(), 256);
    let longest = || LONGEST.each_ref().map(|bytes| bytes.swap(0, Relaxed));

    assert_eq!(run::<WithBug<ChunkBytes<256>>>(&plan).violation, None);
    assert_eq!(longest().map(|bytes| bytes <= 256), [true; 2]);
    run::<WithBug<ChunkBytes<4_096>>>(&plan);
    assert_eq!(longest().map(|bytes| bytes <= 256), [false; 2]);
}

#[derive(Default)]
struct RequestTimeout<const MILLIS: u64>;

impl<const MILLIS: u64> InjectedBug for RequestTimeout<MILLIS> {
    const SETTINGS: &[(&str, u64)] = &[("request_timeout_ms", MILLIS)];
}

#[test]
fn no_command_is_given_up_in_an_outage_shorter_than_request_timeout_ms() {
    let stall = json!({ "at": "5s", "lasts": "3s", "target": "all", "do": "disk_stall" });
    let mut plan = plan(json!([stall]));
    plan.settings.insert("request_timeout_ms".into(), 4_250);
    let given_up = |outcome: reprise::plan::Outcome| {
        outcome.stats["ops_refused"] + outcome.stats["ops_unknown"] - outcome.stats["ops_abandoned"]
    };

    assert_eq!(given_up(run::<WithBug<RequestTimeout<4_250>>>(&plan)), 0);
    assert!(given_up(run::<WithBug<RequestTimeout<2_125>>>(&plan)) > 0);
}

/// Whether node 4 is part of the way through a snapshot.
static IS_REBUILDING: AtomicBool = AtomicBool::new(false);
/// Whether a chain was picked meanwhile without that node, and whether one was picked with it.
static PICKED: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];

#[derive(Default)]
struct JoinLag {
    is_rebuilt: bool,
}

impl InjectedBug for JoinLag {
    fn before_boot(&mut self, me: NodeId, _: &dyn Disk) {
        self.is_rebuilt = me == NodeId(4);
        if self.is_rebuilt {
            IS_REBUILDING.store(false, Relaxed);
        }
    }

    fn send(&mut self, message: Message) -> Option<Message> {
        if self.is_rebuilt && matches!(message, Message::SnapshotFetch { .. }) {
            IS_REBUILDING.store(true, Relaxed);
        }
        if let Message::Confirm { chain, .. } = &message
            && IS_REBUILDING.load(Relaxed)
        {
            let has_it = chain.members.iter().any(|member| member.node == NodeId(4));
            PICKED[usize::from(has_it)].store(true, Relaxed);
        }
        Some(message)
    }

    fn emit(&mut self, event: CheckEvent) -> Option<CheckEvent> {
        if self.is_rebuilt && matches!(event, CheckEvent::SnapshotInstalled) {
            IS_REBUILDING.store(false, Relaxed);
        }
        Some(event)
    }
}

/// A chain that took the node in could not start until the rebuild had ended.
#[test]
fn a_new_chain_does_not_wait_for_a_node_that_lacks_over_join_lag_entries() {
    let faults = json!([
        { "at": "40s", "lasts": "1s", "target": { "nodes": [4] }, "do": "wipe" },
        { "at": "46s", "lasts": "20s", "target": { "nodes": [0] }, "do": "crash" },
    ]);
    let mut plan = slow_copies(faults, Span::secs(70));
    plan.settings.insert("join_lag_entries".into(), 256);

    assert_eq!(run::<WithBug<JoinLag>>(&plan).violation, None);
    assert_eq!(PICKED.each_ref().map(|it| it.swap(false, Relaxed)), [true, false]);
    plan.settings.insert("join_lag_entries".into(), 1_000_000);
    run::<WithBug<JoinLag>>(&plan);
    assert!(PICKED[1].load(Relaxed));
}
