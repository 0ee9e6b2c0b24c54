//! Sabotages that `economy` must catch.

use super::{fires, quiet, unloaded};
use crate::saboteur::Sabotage;
use chainkv_core::{Fact, Message};
use reprise_host::{Host, NodeId, Span};
use reprise_plan::Plan;
use std::collections::BTreeSet;

fn idle() -> Plan {
    let mut plan = unloaded();
    plan.calm_for = Span::secs(40);
    plan
}

#[test]
fn economy_catches_appends_that_wait_for_a_heartbeat() {
    #[derive(Default)]
    struct Dawdles(Vec<(NodeId, Message)>);
    impl Sabotage for Dawdles {
        fn receive(
            &mut self,
            _: &mut dyn Host,
            from: NodeId,
            message: Message,
        ) -> Vec<(NodeId, Message)> {
            match message {
                Message::Append { .. } => {
                    self.0.push((from, message));
                    vec![]
                }
                Message::Heartbeat(_) => self.0.drain(..).chain([(from, message)]).collect(),
                _ => vec![(from, message)],
            }
        }
    }
    fires::<Dawdles>(&idle(), "economy", "every write is slow");
}

#[test]
fn economy_catches_acknowledgements_that_depend_on_resending() {
    #[derive(Default)]
    struct LosesFirstAcks(BTreeSet<u64>);
    impl Sabotage for LosesFirstAcks {
        fn send(&mut self, message: Message) -> Option<Message> {
            let is_first = matches!(message, Message::Ack { index, .. } if self.0.insert(index));
            (!is_first).then_some(message)
        }
    }
    fires::<LosesFirstAcks>(&idle(), "economy", "every write takes too many messages");
}

#[test]
fn economy_catches_a_chain_that_never_settles() {
    /// Every few heartbeats, seems to have restarted.
    #[derive(Default)]
    struct Flickers(u32);
    impl Sabotage for Flickers {
        fn send(&mut self, mut message: Message) -> Option<Message> {
            if let Message::Heartbeat(status) = &mut message {
                self.0 += 1;
                status.boot.0 ^= u64::from(self.0 % 20 < 4);
            }
            Some(message)
        }
    }
    fires::<Flickers>(&idle(), "economy", "a healthy chain keeps changing");
}

#[test]
fn economy_catches_a_log_that_outlasts_its_checkpoints() {
    /// Claims checkpoints from before it has them, so the log that they cover stays.
    #[derive(Default)]
    struct Hoards;
    impl Sabotage for Hoards {
        fn announce(&mut self, fact: Fact) -> Option<Fact> {
            Some(match fact {
                Fact::Checkpointed { index } => Fact::Checkpointed { index: index + 1_000 },
                other => other,
            })
        }
    }
    let mut plan = quiet();
    let sizes = [("segment_bytes", 1_024), ("checkpoint_bytes", 8_192)];
    let keeping = [("log_retain_bytes", 0), ("log_pin_bytes", 0)];
    plan.settings.extend(sizes.into_iter().chain(keeping).map(|(name, to)| (name.into(), to)));
    fires::<Hoards>(&plan, "economy", "checkpointed log is never removed");
}
