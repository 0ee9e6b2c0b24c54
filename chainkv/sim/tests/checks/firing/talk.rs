//! Stores that say, or do, what their own knowledge contradicts.

use super::{fires, quiet, restarts, slow_return, snapshot, unloaded, with};
use crate::plan;
use crate::saboteur::Sabotage;
use chainkv_core::{Epoch, Fact, Message, Status};
use reprise_host::{Disk, Host, NodeId, Span};
use reprise_plan::Plan;
use serde_json::{Value, json};

/// A sabotage that edits the status in each heartbeat that is sent, given how many have been.
macro_rules! says {
    ($edit:expr) => {
        #[derive(Default)]
        struct Says(u32);
        impl Sabotage for Says {
            fn send(&mut self, mut message: Message) -> Option<Message> {
                if let Message::Heartbeat(status) = &mut message {
                    let edit: fn(&mut Status, u32) = $edit;
                    edit(status, self.0 / 4);
                    self.0 += 1;
                }
                Some(message)
            }
        }
    };
}

/// A sabotage that edits the status in each heartbeat that arrives.
macro_rules! mishears {
    ($edit:expr) => {
        #[derive(Default)]
        struct Mishears;
        impl Sabotage for Mishears {
            fn receive(
                &mut self,
                _: &mut dyn Host,
                from: NodeId,
                mut message: Message,
            ) -> Vec<(NodeId, Message)> {
                if let Message::Heartbeat(status) = &mut message {
                    let edit: fn(&mut Status) = $edit;
                    edit(status);
                }
                vec![(from, message)]
            }
        }
    };
}

#[test]
fn economy_catches_a_complaint_with_no_cause() {
    says!(|status, nth| status.content &= nth != 20);
    fires::<Says>(&quiet(), "economy", "a member complains of a sound chain");
}

#[test]
fn economy_catches_a_member_that_overlooks_a_silence() {
    says!(|status, nth| status.hears = if nth == 20 { Default::default() } else { status.hears });
    fires::<Says>(&quiet(), "economy", "a member is content with a broken chain");
}

#[test]
fn economy_catches_a_claim_to_be_level_before_any_copying() {
    says!(|status, _| status.level = true);
    fires::<Says>(&restarts(), "economy", "a node that knows better claims to be level");
}

#[test]
fn economy_catches_a_node_that_keeps_up_and_does_not_say_so() {
    says!(|status, nth| status.level &= nth > 3);
    fires::<Says>(&restarts(), "economy", "a node that keeps up stays out");
}

#[test]
fn economy_catches_a_proposal_with_too_few_voters() {
    mishears!(|status| status.voter |= !status.blank);
    let plan = plan(json!([
        { "at": "5s", "lasts": "9s", "target": { "nodes": [4] }, "do": "crash" },
        { "at": "5s", "lasts": "1s", "target": { "nodes": [1, 2] }, "do": "crash" },
    ]));
    fires::<Mishears>(&plan, "economy", "a node proposes with no quorum in sight");
}

#[test]
fn economy_catches_a_proposal_against_a_rival() {
    mishears!(|status| status.proposing = false);
    let loss = json!({ "loss": { "per_million": 1_000_000, "kind": "sealed" } });
    let plan = plan(json!([
        { "at": "5s", "lasts": "9s", "target": { "nodes": [4] }, "do": "crash" },
        { "at": "5s", "lasts": "4s", "target": "all", "do": loss },
    ]));
    fires::<Mishears>(&plan, "economy", "a node proposes against a known rival");
}

#[test]
fn economy_catches_an_outsider_that_breaks_a_chain() {
    mishears!(|status| status.content = false);
    fires::<Mishears>(&restarts(), "economy", "an outsider breaks a serving chain");
}

#[test]
fn economy_catches_a_head_that_sends_for_a_node_too_soon() {
    mishears!(|status| status.level = true);
    fires::<Mishears>(&slow_return(), "economy", "a member breaks a sound chain");
}

#[test]
fn economy_catches_a_laggard_that_proposes() {
    /// Leaves proposing to node 4 for as long as that has no vote.
    #[derive(Default)]
    struct Hasty;
    impl Sabotage for Hasty {
        const SETTINGS: &[(&str, u64)] = &[("join_lag_entries", 100_000)];

        fn receive(
            &mut self,
            _: &mut dyn Host,
            from: NodeId,
            mut message: Message,
        ) -> Vec<(NodeId, Message)> {
            if let Message::Heartbeat(status) = &mut message {
                status.proposing |= from == NodeId(4) && !status.voter;
            }
            vec![(from, message)]
        }
    }
    // The chain breaks while node 4 is back, but can copy nothing.
    let loss = json!({ "loss": { "per_million": 1_000_000, "kind": "fetch" } });
    let plan = plan(json!([
        { "at": "2s", "lasts": "6s", "target": { "nodes": [4] }, "do": "crash" },
        { "at": "7s", "lasts": "6s", "target": "all", "do": loss },
        { "at": "10s", "lasts": "10ms", "target": { "nodes": [3] }, "do": "crash" },
    ]));
    fires::<Hasty>(&with(plan, &[("join_lag_entries", 0)]), "economy", "a laggard proposes");
}

#[test]
fn economy_catches_a_report_to_the_wrong_proposer() {
    /// Takes the first seal of each epoch for another node's.
    #[derive(Default)]
    struct Confuses(Epoch);
    impl Sabotage for Confuses {
        fn receive(
            &mut self,
            _: &mut dyn Host,
            from: NodeId,
            message: Message,
        ) -> Vec<(NodeId, Message)> {
            let is_first = matches!(message, Message::Seal { epoch }
                if std::mem::replace(&mut self.0, epoch) != epoch);
            vec![(NodeId((from.0 + u8::from(is_first)) % 5), message)]
        }
    }
    fires::<Confuses>(&quiet(), "economy", "a report goes to the wrong proposer");
}

#[test]
fn economy_catches_a_chunk_that_is_skipped() {
    #[derive(Default)]
    struct Skips(bool);
    impl Sabotage for Skips {
        fn send(&mut self, mut message: Message) -> Option<Message> {
            if let Message::SnapshotFetch { number: number @ 3, .. } = &mut message {
                *number += u64::from(!std::mem::replace(&mut self.0, true));
            }
            Some(message)
        }
    }
    fires::<Skips>(&snapshot(), "economy", "a chunk of a snapshot is skipped");
}

/// Sends each heartbeat twice, or else each chunk of a snapshot.
#[derive(Default)]
struct Doubles<const HEARTBEATS: bool>;

impl<const HEARTBEATS: bool> Sabotage for Doubles<HEARTBEATS> {
    fn copies(&mut self, message: &Message) -> usize {
        match message {
            Message::Heartbeat(_) if HEARTBEATS => 2,
            Message::SnapshotChunk { .. } if !HEARTBEATS => 2,
            _ => 1,
        }
    }
}

#[test]
fn economy_catches_messages_that_are_sent_twice() {
    fires::<Doubles<true>>(&quiet(), "economy", "heartbeats come too often");
    fires::<Doubles<false>>(&snapshot(), "economy", "a chunk is sent unasked");
}

/// Confirms no epoch with an odd counter, or else none with an even one.
#[derive(Default)]
struct Balks<const PARITY: u64>;

impl<const PARITY: u64> Sabotage for Balks<PARITY> {
    fn send(&mut self, message: Message) -> Option<Message> {
        let balks = matches!(message, Message::Confirmed { epoch } if epoch.counter % 2 == PARITY);
        (!balks).then_some(message)
    }
}

#[test]
fn proposals_that_come_to_nothing_are_caught() {
    let mut plan = restarts();
    plan.faults.iter_mut().for_each(|fault| fault.lasts = Span::secs(7));
    fires::<Balks<0>>(&plan, "economy", "proposals come to nothing");
    fires::<Balks<1>>(&quiet(), "liveness", "an order to recover comes to nothing");
}

#[test]
fn liveness_catches_a_stall_that_is_borne_too_long() {
    #[derive(Default)]
    struct Indulges;
    impl Sabotage for Indulges {
        const SETTINGS: &[(&str, u64)] = &[("stall_ms", 20_000)];
    }
    for (role, fault) in [("middle", "disk_stall"), ("middle", "job_stall"), ("head", "job_stall")]
    {
        let stall = json!({ "at": "2s", "lasts": "9s", "target": { "role": role }, "do": fault });
        let plan = with(plan(json!([stall])), &[("checkpoint_bytes", 2_048)]);
        fires::<Indulges>(&plan, "liveness", "a stalled chain is not noticed");
    }
}

#[test]
fn replies_catches_an_outsider_that_denies_the_chain() {
    #[derive(Default)]
    struct Denies;
    impl Sabotage for Denies {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            super::replace(bytes, "serving:1\r\nrole:outsider", "serving:0\r\nrole:outsider");
        }
    }
    let plan = with(slow_return(), &[("patrol", 1)]);
    fires::<Denies>(&plan, "replies", "status denies a serving chain");
}

#[test]
fn economy_catches_a_proposer_that_does_not_wait() {
    #[derive(Default)]
    struct Hurries(bool);
    impl Sabotage for Hurries {
        fn misfires(&mut self, site: &str) -> bool {
            site == "proposal.no_grace" && !std::mem::replace(&mut self.0, true)
        }
    }
    fires::<Hurries>(&restarts(), "economy", "a proposer does not wait for a node");
}

#[test]
fn economy_catches_a_node_that_asks_for_what_it_has() {
    mishears!(|status| status.rank.index += u64::from(status.content));
    let mut plan = restarts();
    plan.workload.only_during = Some(Vec::new());
    fires::<Mishears>(&plan, "economy", "a node asks for what it has");
}

#[test]
fn economy_catches_an_outsider_that_sits_idle() {
    /// Sends none of its first requests.
    #[derive(Default)]
    struct Idles(u32);
    impl Sabotage for Idles {
        fn send(&mut self, message: Message) -> Option<Message> {
            let is_request = matches!(message, Message::Fetch { .. });
            self.0 += u32::from(is_request);
            (!is_request || self.0 > 12).then_some(message)
        }
    }
    fires::<Idles>(&slow_return(), "economy", "an outsider does not catch up");
}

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

#[test]
fn economy_catches_a_lender_that_ends_a_loan_in_use() {
    /// Takes one request for a chunk for that of another loan.
    #[derive(Default)]
    struct Forgets(bool);
    impl Sabotage for Forgets {
        fn receive(
            &mut self,
            _: &mut dyn Host,
            from: NodeId,
            mut message: Message,
        ) -> Vec<(NodeId, Message)> {
            if let Message::SnapshotFetch { loan, number: 3 } = &mut message {
                *loan ^= u64::from(!std::mem::replace(&mut self.0, true));
            }
            vec![(from, message)]
        }
    }
    fires::<Forgets>(&snapshot(), "economy", "a loan ends while it is in use");
}

#[test]
fn economy_catches_a_borrower_that_gives_up_for_no_reason() {
    /// Changes its source once, after a few chunks.
    #[derive(Default)]
    struct Fidgets {
        chunks: u32,
        has_changed: bool,
    }
    impl Sabotage for Fidgets {
        fn send(&mut self, message: Message) -> Option<Message> {
            self.chunks += u32::from(matches!(message, Message::SnapshotFetch { .. }));
            Some(message)
        }

        fn misfires(&mut self, site: &str) -> bool {
            let is_due = site == "copy.change_source" && self.chunks > 5;
            is_due && !std::mem::replace(&mut self.has_changed, true)
        }
    }
    fires::<Fidgets>(&snapshot(), "economy", "a snapshot is given up for no reason");
}
