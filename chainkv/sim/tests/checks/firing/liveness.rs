//! Injected bugs that `liveness` and `availability` must catch.

use super::{absence, fires, snapshot, unloaded};
use crate::injected_bug::InjectedBug;
use crate::{plan, run};
use chainkv_core::{Entry, Message};
use reprise::plan::{Plan, Target};
use reprise::{Disk, File, NodeId, Span};
use serde_json::json;
use std::sync::Arc;

fn crash_of(role: &str) -> Plan {
    plan(json!([{ "at": "10s", "lasts": "4s", "target": { "role": role }, "do": "crash" }]))
}

#[test]
fn liveness_catches_a_node_that_never_catches_up() {
    edits_sent!(NeverFetches, |message| {
        Some(message).filter(|message| !matches!(message, Message::Fetch { .. }))
    });
    let mut plan = crash_of("tail");
    plan.settings.insert("join_lag_entries".into(), 0);
    fires::<NeverFetches>(&plan, "liveness", "a node never rejoins the chain");
}

#[test]
fn a_steady_copy_may_outlast_the_deadline_but_one_that_gets_no_further_may_not() {
    let mut plan = snapshot();
    (plan.calm_at, plan.calm_for) = (Span::secs(21), Span::secs(8));
    let steady = run::<chainkv_sim::ChainKv>(&plan);
    assert!(steady.simulated > plan.calm_at + plan.calm_for);

    // Asks for no more than the first few thousand bytes of a snapshot.
    edits_sent!(NeverFinishes, |message| {
        Some(message)
            .filter(|it| !matches!(it, Message::SnapshotFetch { after } if after.bytes > 5_000))
    });
    fires::<NeverFinishes>(&plan, "liveness", "a node never rejoins the chain");
}

#[test]
fn liveness_catches_a_gateway_that_cannot_write_even_with_no_load() {
    edits_sent!(DropsWrites, |message| {
        match message {
            Message::Submit { entry: Entry::Request { .. }, .. } => None,
            other => Some(other),
        }
    });
    fires::<DropsWrites>(&unloaded(), "liveness", "writes fail through some nodes");
}

#[test]
fn liveness_catches_a_command_that_is_never_answered() {
    edits_replies!(DropsReadReplies, |bytes| {
        if bytes.starts_with(b"$9\r\n") || bytes.starts_with(b"$-1\r\n") {
            bytes.clear();
        }
    });
    fires::<DropsReadReplies>(&unloaded(), "liveness", "read never answered");
}

#[test]
fn availability_catches_a_node_that_waits_for_its_disk_in_a_handler() {
    #[derive(Default)]
    struct SyncsInline;
    impl InjectedBug for SyncsInline {
        fn sync(&mut self, disk: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
            disk.sync().unwrap();
            file.clone()
        }
    }
    let stall =
        json!({ "at": "5s", "lasts": "3s", "target": { "nodes": [1] }, "do": "disk_stall" });
    fires::<SyncsInline>(&plan(json!([stall])), "availability", "a running node falls silent");
}

#[test]
fn availability_catches_a_chain_that_waits_for_a_dead_member() {
    /// Seals nobody from its third second to its thirtieth.
    #[derive(Default)]
    struct SendsNoSeals(u32);
    impl InjectedBug for SendsNoSeals {
        fn send(&mut self, message: Message) -> Option<Message> {
            self.0 += u32::from(matches!(message, Message::Heartbeat(_)));
            let is_mute = (20..240).contains(&self.0) && matches!(message, Message::Seal { .. });
            (!is_mute).then_some(message)
        }
    }
    let mut plan = absence("26s");
    plan.calm_at = Span::secs(30);
    fires::<SendsNoSeals>(&plan, "availability", "one failure stops writes for too long");
    plan.faults[0].target = Target::Nodes(vec![NodeId(3), NodeId(4)]);
    fires::<SendsNoSeals>(&plan, "availability", "writes stop though a quorum is well");
}

#[test]
fn liveness_catches_a_command_that_is_never_answered_during_a_fault() {
    edits_replies!(DropsErrors, |bytes| {
        if bytes.starts_with(b"-UN") {
            bytes.clear();
        }
    });
    let mut plan = absence("16s");
    plan.faults[0].target = Target::Nodes(vec![NodeId(2), NodeId(3), NodeId(4)]);
    // The store is back long before the calm, so no command sent then times out.
    plan.calm_at = Span::secs(30);
    let violation = fires::<DropsErrors>(&plan, "liveness", "");
    assert!(violation.symptom.ends_with("never answered"));
}

fn wipes(times: &[&str]) -> Plan {
    let wipe = |(node, at)| json!({ "at": at, "lasts": "1s", "target": { "nodes": [node] }, "do": "wipe" });
    plan(times.iter().enumerate().map(wipe).collect())
}

#[test]
fn a_store_must_recover_from_three_wipes_while_a_copy_survives() {
    edits_sent!(NeverFetches, |message| {
        Some(message).filter(|message| !matches!(message, Message::Fetch { .. }))
    });
    // It needs no help if they are far apart, and an operator's order if they are not.
    for times in [["4s", "10s", "16s"], ["10s"; 3]] {
        fires::<NeverFetches>(&wipes(&times), "liveness", "writes fail");
    }
}

#[test]
fn a_store_that_has_lost_every_copy_may_stop_but_its_nodes_must_run() {
    #[derive(Default)]
    struct GivesNoStatus(u32);
    impl InjectedBug for GivesNoStatus {
        fn send(&mut self, message: Message) -> Option<Message> {
            self.0 += u32::from(matches!(message, Message::Heartbeat(_)));
            Some(message)
        }

        /// Only blank nodes that have been up for five seconds.
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if self.0 > 40 && String::from_utf8_lossy(bytes).contains("blank:1") {
                bytes.clear();
            }
        }
    }
    fires::<GivesNoStatus>(&wipes(&["10s"; 5]), "liveness", "a node never runs again");
}
