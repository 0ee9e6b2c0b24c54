//! Injected bugs that `efficiency` must catch.

use super::{absence, fires, quiet, restarts, unloaded, with};
use crate::injected_bug::{Inbox, InjectedBug, encoded};
use crate::plan;
use chainkv_core::{BootId, Message, Status};
use reprise::plan::Plan;
use reprise::{Disk, Host, NodeId, Span};
use serde_json::json;
use std::collections::BTreeSet;

fn idle() -> Plan {
    let mut plan = unloaded();
    plan.calm_for = Span::secs(40);
    plan
}

#[test]
fn efficiency_catches_appends_that_wait_for_a_heartbeat() {
    #[derive(Default)]
    struct DelaysAppends(Vec<(NodeId, Message)>);
    impl InjectedBug for DelaysAppends {
        fn receive(&mut self, _: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
            match message {
                Message::Append { .. } => {
                    self.0.push((from, message));
                    vec![]
                }
                Message::Heartbeat { .. } => {
                    let held = self.0.extract_if(.., |(sender, _)| *sender == from);
                    held.chain([(from, message)]).collect()
                }
                _ => vec![(from, message)],
            }
        }
    }
    fires::<DelaysAppends>(&idle(), "efficiency", "every write is slow");
}

#[test]
fn efficiency_catches_a_chain_that_never_settles() {
    // Every few heartbeats, it seems to have restarted.
    edits_heartbeats!(|status, nth| status.boot.0 ^= u64::from(nth % 5 == 0));
    fires::<EditsHeartbeats>(&idle(), "efficiency", "a healthy chain keeps changing");
}

#[test]
fn efficiency_catches_reads_that_depend_on_retrying() {
    #[derive(Default)]
    struct LosesFirstReads(BTreeSet<Vec<u8>>);
    impl InjectedBug for LosesFirstReads {
        fn send(&mut self, message: Message) -> Option<Message> {
            let is_first =
                matches!(message, Message::Read { .. }) && self.0.insert(encoded(&message));
            // A gateway ignores this. With nothing in its place, the store would blame the tail's links.
            Some(if is_first {
                Message::Registered { boot: BootId(0), session: 0 }
            } else {
                message
            })
        }
    }
    fires::<LosesFirstReads>(&idle(), "efficiency", "most reads are slow");
}

#[test]
fn efficiency_catches_sound_members_that_are_left_out() {
    /// While node 4 is away, node 2 neither proposes nor reports.
    #[derive(Default)]
    struct IgnoresChainChanges {
        is_two: bool,
        hears_four: bool,
    }
    impl InjectedBug for IgnoresChainChanges {
        fn before_boot(&mut self, me: NodeId, _: &dyn Disk) {
            self.is_two = me == NodeId(2);
        }

        fn send(&mut self, message: Message) -> Option<Message> {
            if let Message::Heartbeat { status, .. } | Message::Sealed { status, .. } = &message {
                self.hears_four = status.hears.contains(NodeId(4));
            }
            let is_change = matches!(message, Message::Seal { .. } | Message::Sealed { .. });
            (!self.is_two || self.hears_four || !is_change).then_some(message)
        }
    }
    // Pings would end the chain before node 2 has missed node 4's heartbeats.
    let plan = with(restarts(), &[("slow_ms", 1_000)]);
    fires::<IgnoresChainChanges>(&plan, "efficiency", "sound members are left out");
}

#[test]
fn efficiency_catches_a_chain_that_changes_under_load() {
    // Now and then in its first twenty seconds, it seems to have restarted.
    edits_heartbeats!(|status, nth| status.boot.0 ^= u64::from(nth < 40 && nth % 5 == 4));
    fires::<EditsHeartbeats>(&quiet(), "efficiency", "the chain changes with no fault");
    let pause = json!([{ "at": "0s", "lasts": "1ms", "target": "all", "do": "pause" }]);
    fires::<EditsHeartbeats>(&plan(pause), "efficiency", "the chain changes for no reason");
}

#[test]
fn efficiency_catches_a_storm() {
    #[derive(Default)]
    struct Repeats;
    impl InjectedBug for Repeats {
        fn copies(&mut self, message: &Message) -> usize {
            if matches!(message, Message::Fetched { .. }) { 200 } else { 1 }
        }
    }
    fires::<Repeats>(&absence("3s"), "efficiency", "a storm of repeated messages");
}

#[test]
fn efficiency_catches_a_handler_that_uses_the_disk() {
    #[derive(Default)]
    struct BlocksOnDisk;
    impl InjectedBug for BlocksOnDisk {
        fn receive(&mut self, host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
            if let Message::Append { .. } = message {
                drop(host.disk().list());
            }
            vec![(from, message)]
        }
    }
    fires::<BlocksOnDisk>(&quiet(), "efficiency", "a handler waits for the disk");
}
