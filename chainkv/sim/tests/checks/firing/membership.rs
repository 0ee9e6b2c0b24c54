//! Injected bugs that `membership` must catch.

use super::{fires, quick_restart};
use crate::injected_bug::{Inbox, InjectedBug, encoded};
use crate::plan;
use chainkv_core::Message;
use reprise::{Disk, Host, NodeId};
use serde_json::json;

#[test]
fn membership_catches_a_restarted_node_that_answers_for_its_predecessor() {
    #[derive(Default)]
    struct AnswersAnyRenewal;
    impl InjectedBug for AnswersAnyRenewal {
        fn receive(&mut self, host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
            let Message::Renew { epoch, round, .. } = message else { return vec![(from, message)] };
            let wall = host.wall_time();
            host.send(from, &encoded(&Message::Renewed { epoch, round, wall }));
            vec![]
        }
    }
    let plan = plan(
        json!([{ "at": "10s", "lasts": "10ms", "target": { "role": "middle" }, "do": "crash" }]),
    );
    fires::<AnswersAnyRenewal>(&plan, "membership", "answered");
}

#[test]
fn membership_catches_a_node_that_ruins_its_own_disk() {
    #[derive(Default)]
    struct LosesCheckpoint;
    impl InjectedBug for LosesCheckpoint {
        fn before_boot(&mut self, _: NodeId, disk: &dyn Disk) {
            disk.remove("state").ok();
        }
    }
    fires::<LosesCheckpoint>(&quick_restart(), "membership", "intact disk declared damaged");
}

#[test]
fn membership_catches_a_confirmation_of_an_epoch_that_was_not_promised() {
    edits_sent!(ConfirmsWrongEpoch, |mut message| {
        if let Message::Confirmed { epoch } = &mut message {
            epoch.counter -= 1;
        }
        Some(message)
    });
    fires::<ConfirmsWrongEpoch>(&super::quiet(), "membership", "confirmed another promise");
}
