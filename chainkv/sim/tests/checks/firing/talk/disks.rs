//! Nodes that hide what their disks are doing.

use crate::firing::{fires, unloaded};
use crate::plan;
use crate::saboteur::Sabotage;
use chainkv_core::{Epoch, Fact, Message, Status};
use reprise_host::{Disk, Host, NodeId};
use reprise_plan::Plan;
use serde_json::{Value, json};

/// Node 4 comes back to a disk with this fault, just after it has booted.
fn returns_to(fault: Value) -> Plan {
    plan(json!([
        { "at": "2s", "lasts": "3s", "target": { "nodes": [4] }, "do": "crash" },
        { "at": "5.1s", "lasts": "8s", "target": { "nodes": [4] }, "do": fault },
    ]))
}

#[test]
fn economy_catches_a_node_that_understates_its_syncs() {
    says!(|status, _| status.sync_ms /= 2);
    let slow = json!({ "disk_slow": { "by": "100ms" } });
    fires::<Says>(&returns_to(slow), "economy", "a node understates its syncs");
}

#[test]
fn economy_catches_a_node_that_overstates_its_syncs() {
    says!(|status, _| status.sync_ms += 1);
    fires::<Says>(&unloaded(), "economy", "a node overstates its syncs");
}

#[test]
fn economy_catches_a_node_with_a_slow_disk_that_asks_to_join() {
    says!(|status, _| status.level |= status.sync_ms > 600);
    let slow = json!({ "disk_slow": { "by": "700ms" } });
    fires::<Says>(&returns_to(slow), "economy", "a node with a slow disk asks to join");
}

#[test]
fn economy_catches_a_proposer_that_seals_others_before_itself() {
    /// Takes its own report for granted, at the first message after it has proposed.
    #[derive(Default)]
    struct Jumps {
        me: u8,
        status: Status,
        proposed: Option<Epoch>,
    }
    impl Sabotage for Jumps {
        fn before_boot(&mut self, me: NodeId, _: &dyn Disk) {
            self.me = me.0;
        }

        fn announce(&mut self, fact: Fact) -> Option<Fact> {
            if let Fact::Proposed { epoch, is_forced: false } = fact {
                self.proposed = Some(epoch);
            }
            Some(fact)
        }

        fn send(&mut self, message: Message) -> Option<Message> {
            if let Message::Heartbeat(status) = message {
                self.status = status;
            }
            Some(message)
        }

        fn receive(
            &mut self,
            _: &mut dyn Host,
            from: NodeId,
            message: Message,
        ) -> Vec<(NodeId, Message)> {
            let own = |promised| Message::Sealed(Status { promised, ..self.status });
            let report = self.proposed.take().map(|epoch| (NodeId(self.me), own(epoch)));
            report.into_iter().chain([(from, message)]).collect()
        }
    }
    let stall =
        json!({ "at": "5s", "lasts": "8s", "target": { "role": "head" }, "do": "disk_stall" });
    fires::<Jumps>(&plan(json!([stall])), "economy", "a node with a stuck disk proposes");
}
