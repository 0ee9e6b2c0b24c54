//! Injected bugs that `liveness` and `availability` must catch.

use super::{absence, fires, snapshot, unloaded, with};
use crate::injected_bug::{Inbox, InjectedBug};
use crate::{plan, run};
use chainkv_core::{Entry, Message, Status};
use reprise::plan::{Plan, Target};
use reprise::{Disk, File, Host, NodeId, Span};
use serde_json::{Value, json};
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
    // Sixteen chunks cross at once when all is calm.
    plan.workload.value_bytes_max = 2_000;
    let steady = run::<chainkv_sim::ChainKv>(&plan);
    assert!(steady.simulated > plan.calm_at + plan.calm_for);

    /// Asks for no more than the first few thousand bytes of a snapshot.
    #[derive(Default)]
    struct NeverFinishes(u64);
    impl InjectedBug for NeverFinishes {
        fn send(&mut self, message: Message) -> Option<Message> {
            let Message::SnapshotFetch { length, .. } = message else { return Some(message) };
            self.0 += length;
            (self.0 <= 5_000).then_some(message)
        }
    }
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
            self.0 += u32::from(matches!(message, Message::Heartbeat { .. }));
            let is_mute = (20..240).contains(&self.0) && matches!(message, Message::Seal { .. });
            (!is_mute).then_some(message)
        }
    }
    let mut plan = absence("26s");
    plan.calm_at = Span::secs(30);
    fires::<SendsNoSeals>(&absence("8s"), "availability", "service stops for too long");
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
            self.0 += u32::from(matches!(message, Message::Heartbeat { .. }));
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

/// All five crash, and an operator recovers with the first three before the others return.
fn forced_recovery(more_faults: &[Value]) -> Plan {
    let crash = |nodes: &[u8], lasts| json!({ "at": "5s", "lasts": lasts, "target": { "nodes": nodes }, "do": "crash" });
    let faults = [&[crash(&[0, 1, 2], "1s"), crash(&[3], "7s"), crash(&[4], "14s")], more_faults];
    let mut plan = with(plan(faults.concat().into()), &[("recover_every_ms", 2_000)]);
    plan.workload.rate = 20;
    plan
}

#[test]
fn liveness_catches_a_split_that_needs_no_operator() {
    /// Takes the heartbeats of a later lineage for those of an unrelated one.
    #[derive(Default)]
    struct FollowsNoRecovery(Option<Status>);
    impl InjectedBug for FollowsNoRecovery {
        fn send(&mut self, message: Message) -> Option<Message> {
            if let Message::Heartbeat { status, .. } = &message {
                self.0 = Some(*status);
            }
            Some(message)
        }

        fn receive(&mut self, _host: &mut dyn Host, from: NodeId, mut message: Message) -> Inbox {
            if let (Message::Heartbeat { status: peer, .. }, Some(own)) = (&mut message, &self.0)
                && own.last_position.index > 1
                && peer.lineage.id != own.lineage.id
            {
                let id = peer.lineage.id;
                peer.lineage = Default::default();
                peer.lineage.id = id;
            }
            vec![(from, message)]
        }
    }
    fires::<FollowsNoRecovery>(&forced_recovery(&[]), "liveness", "writes fail");
}

#[test]
fn a_store_must_recover_once_a_disk_of_another_recovery_is_set_aside() {
    /// Copies nothing to a blank disk.
    #[derive(Default)]
    struct StaysBlank(bool);
    impl InjectedBug for StaysBlank {
        fn send(&mut self, message: Message) -> Option<Message> {
            if let Message::Heartbeat { status, .. } = &message {
                self.0 = status.blank;
            }
            Some(message).filter(|it| !(self.0 && matches!(it, Message::Fetch { .. })))
        }
    }
    // Nobody hears of the lineage that node 0 begins, so a later order begins another.
    let loss = json!({ "per_million": 1_000_000, "kind": "heartbeat" });
    let mute =
        json!({ "at": "5s", "lasts": "25s", "target": { "nodes": [0] }, "do": { "loss": loss } });
    let mut plan = forced_recovery(&[mute]);
    plan.calm_at = Span::secs(30);
    let plan = with(plan, &[("force_every_ms", 7_000), ("recover_every_ms", 0)]);
    fires::<StaysBlank>(&plan, "liveness", "a node never rejoins the chain");
}

#[test]
fn liveness_catches_a_wait_that_status_does_not_name_or_names_falsely() {
    edits_replies!(NamesNone, |bytes| super::replace(
        bytes,
        "wait:blank_disks",
        "idle:blank_disks"
    ));
    edits_replies!(NamesAnother, |bytes| super::replace(
        bytes,
        "wait:blank_disks",
        "wait:only_copies"
    ));
    fires::<NamesNone>(&wipes(&["10s"; 3]), "liveness", "writes fail");
    fires::<NamesAnother>(&wipes(&["10s"; 3]), "liveness", "writes fail");
}

#[test]
fn time_limits_apply_again_once_a_forced_recovery_is_over() {
    /// Seals nobody for a while, from half a minute after it boots.
    #[derive(Default)]
    struct SendsNoSealsLater(u32);
    impl InjectedBug for SendsNoSealsLater {
        fn send(&mut self, message: Message) -> Option<Message> {
            self.0 += u32::from(matches!(message, Message::Heartbeat { .. }));
            let is_mute = (200..560).contains(&self.0) && matches!(message, Message::Seal { .. });
            (!is_mute).then_some(message)
        }
    }
    let crash = json!({ "at": "55s", "lasts": "20s", "target": { "nodes": [4] }, "do": "crash" });
    let mut plan = forced_recovery(&[crash]);
    plan.calm_at = Span::secs(80);
    fires::<SendsNoSealsLater>(&plan, "availability", "service stops for too long");
}

#[test]
fn an_exit_excuses_no_lapse_on_a_limited_disk_that_has_room() {
    /// Exits when it is first sealed, if it has run for some seconds.
    #[derive(Default)]
    struct ExitsWhenSealed(u32);
    impl InjectedBug for ExitsWhenSealed {
        fn receive(&mut self, host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
            self.0 += u32::from(matches!(message, Message::Heartbeat { .. }));
            if self.0 > 60 && matches!(message, Message::Seal { .. }) {
                host.exit(format_args!("the disk is full"));
                return Vec::new();
            }
            vec![(from, message)]
        }
    }
    let crash = json!({ "at": "10s", "lasts": "6s", "target": { "role": "tail" }, "do": "crash" });
    let plan = with(plan(json!([crash])), &[("disk_bytes", 100 << 20)]);
    fires::<ExitsWhenSealed>(&plan, "availability", "service stops for too long");
}
