//! Proposals that are needless, or badly made.

use crate::firing::{fires, quiet, restarts, slow_return, with};
use crate::plan;
use crate::saboteur::Sabotage;
use chainkv_core::{Epoch, Message, Status};
use reprise_host::{Host, NodeId, Span};
use serde_json::json;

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
