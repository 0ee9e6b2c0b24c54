//! Copying that is needless, skipped or broken off, and messages that come twice.

use crate::firing::{fires, quiet, restarts, slow_return, snapshot};
use crate::saboteur::Sabotage;
use chainkv_core::{Message, Status};
use reprise_host::{Host, NodeId};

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
