//! Sabotages that `economy` must catch.

use super::{absence, fires, quiet, restarts, unloaded, with};
use crate::plan;
use crate::saboteur::{Sabotage, encoded};
use chainkv_core::{Fact, Message, Status};
use reprise_host::{Disk, File, Host, NodeId, Span};
use reprise_plan::Plan;
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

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
    // Every few heartbeats, it seems to have restarted.
    says!(|status, nth| status.boot.0 ^= u64::from(nth % 5 == 0));
    fires::<Says>(&idle(), "economy", "a healthy chain keeps changing");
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

#[test]
fn economy_catches_log_that_is_pinned_with_no_loan() {
    #[derive(Default)]
    struct Pins;
    impl Sabotage for Pins {
        const SETTINGS: &[(&str, u64)] = &[("log_retain_bytes", 1 << 20)];
    }
    let sizes = [("segment_bytes", 1_024), ("checkpoint_bytes", 8_192), ("log_retain_bytes", 0)];
    fires::<Pins>(&with(quiet(), &sizes), "economy", "checkpointed log is never removed");
}

#[test]
fn economy_catches_a_stray_log_file() {
    #[derive(Default)]
    struct Litters(bool);
    impl Sabotage for Litters {
        fn sync(&mut self, disk: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
            if !std::mem::replace(&mut self.0, true) {
                disk.create("log.000000000000").unwrap();
            }
            file.clone()
        }
    }
    let sizes = [("segment_bytes", 1_024), ("checkpoint_bytes", 8_192), ("log_retain_bytes", 0)];
    fires::<Litters>(&with(quiet(), &sizes), "economy", "a stray log file");
}

/// Loses each message that fits a pattern, the first so many times that it is sent.
macro_rules! loses_first {
    ($times:literal, $pattern:pat, $plan:expr, $symptom:literal) => {{
        #[derive(Default)]
        struct LosesFirst(BTreeMap<Vec<u8>, u32>);
        impl Sabotage for LosesFirst {
            fn send(&mut self, message: Message) -> Option<Message> {
                if matches!(message, $pattern) {
                    let sent = self.0.entry(encoded(&message)).or_default();
                    *sent += 1;
                    return (*sent > $times).then_some(message);
                }
                Some(message)
            }
        }
        fires::<LosesFirst>(&$plan, "economy", $symptom);
    }};
}

#[test]
fn economy_catches_reads_that_depend_on_retrying() {
    loses_first!(1, Message::Read { .. }, idle(), "most reads are slow");
}

#[test]
fn economy_catches_catching_up_that_depends_on_retrying() {
    let plan = with(absence("6s"), &[("chunk_bytes", 1_024), ("checkpoint_bytes", 1 << 20)]);
    loses_first!(1, Message::Fetch { .. }, plan, "catching up waits for a timer");
}

#[test]
fn economy_catches_chain_changes_that_depend_on_retrying() {
    loses_first!(2, Message::Confirmed { .. }, restarts(), "chain changes are slow");
}

#[test]
fn economy_catches_sound_members_that_are_left_out() {
    /// While node 4 is away, node 2 neither proposes nor reports.
    #[derive(Default)]
    struct Shy {
        is_two: bool,
        hears_four: bool,
    }
    impl Sabotage for Shy {
        fn before_boot(&mut self, me: NodeId, _: &dyn Disk) {
            self.is_two = me == NodeId(2);
        }

        fn send(&mut self, message: Message) -> Option<Message> {
            if let Message::Heartbeat(status) | Message::Sealed(status) = &message {
                self.hears_four = status.hears.contains(NodeId(4));
            }
            let is_change = matches!(message, Message::Seal { .. } | Message::Sealed(_));
            (!self.is_two || self.hears_four || !is_change).then_some(message)
        }
    }
    fires::<Shy>(&restarts(), "economy", "sound members are left out");
}

#[test]
fn economy_catches_a_chain_that_changes_under_load() {
    // Now and then in its first twenty seconds, it seems to have restarted.
    says!(|status, nth| status.boot.0 ^= u64::from(nth < 40 && nth % 5 == 4));
    fires::<Says>(&quiet(), "economy", "the chain changes for no reason");
}

#[test]
fn economy_catches_a_member_that_never_resends() {
    #[derive(Default)]
    struct SendsOnce(BTreeSet<(u64, u64)>);
    impl Sabotage for SendsOnce {
        fn send(&mut self, message: Message) -> Option<Message> {
            let is_repeat = matches!(&message, Message::Append { epoch, after, .. }
                if !self.0.insert((epoch.counter, after.index)));
            (!is_repeat).then_some(message)
        }
    }
    let loss = json!({ "loss": { "per_million": 1_000_000, "kind": "append" } });
    let plan = plan(json!([{ "at": "5s", "lasts": "100ms", "target": "all", "do": loss }]));
    fires::<SendsOnce>(&plan, "economy", "lost entries are not resent");
}

/// Handles each message of one kind many times.
#[derive(Default)]
struct Echoes<const PROBES: bool>;

impl<const PROBES: bool> Sabotage for Echoes<PROBES> {
    fn receive(
        &mut self,
        _: &mut dyn Host,
        from: NodeId,
        message: Message,
    ) -> Vec<(NodeId, Message)> {
        let times = match message {
            Message::Probe { .. } if PROBES => 20,
            _ => 1,
        };
        vec![(from, message); times]
    }

    /// A lender reads its log once for all the repeats that come meanwhile, so it is the answer
    /// that must be repeated.
    fn copies(&mut self, message: &Message) -> usize {
        if !PROBES && matches!(message, Message::Fetched { .. }) { 200 } else { 1 }
    }
}

#[test]
fn economy_catches_chatter_and_storms() {
    fires::<Echoes<true>>(&idle(), "economy", "an idle store chatters");
    fires::<Echoes<false>>(&absence("3s"), "economy", "a storm of repeated messages");
}

#[test]
fn economy_catches_a_laggard_that_claims_to_be_level() {
    /// Says so as soon as it has begun to copy.
    #[derive(Default)]
    struct Boasts(bool);
    impl Sabotage for Boasts {
        fn send(&mut self, mut message: Message) -> Option<Message> {
            match &mut message {
                Message::Fetch { .. } => self.0 = true,
                Message::Heartbeat(status) => status.level |= self.0,
                _ => {}
            }
            Some(message)
        }
    }
    let mut plan = with(restarts(), &[("chunk_bytes", 256), ("network_latency_us", 10_000)]);
    plan.workload.rate = 150;
    plan.faults.iter_mut().for_each(|fault| fault.lasts = Span::secs(8));
    fires::<Boasts>(&plan, "economy", "a laggard claims to be level");
}

#[test]
fn economy_catches_entries_that_are_resent_at_once() {
    /// Sends each message of entries twice, in the first seconds.
    #[derive(Default)]
    struct Stutters(u32);
    impl Sabotage for Stutters {
        fn copies(&mut self, message: &Message) -> usize {
            self.0 += 1;
            1 + usize::from(self.0 < 500 && matches!(message, Message::Append { .. }))
        }
    }
    fires::<Stutters>(&quiet(), "economy", "entries are resent at once");
}

/// Looks at its directory, either in the handler or in an errand, whenever entries arrive.
#[derive(Default)]
struct Rummages<const IN_HANDLER: bool>;

impl<const IN_HANDLER: bool> Sabotage for Rummages<IN_HANDLER> {
    fn receive(
        &mut self,
        host: &mut dyn Host,
        from: NodeId,
        message: Message,
    ) -> Vec<(NodeId, Message)> {
        match message {
            Message::Append { .. } if IN_HANDLER => drop(host.disk().list()),
            Message::Append { .. } => host.errand(Box::new(|host| {
                drop(host.disk().list());
                Box::new(())
            })),
            _ => {}
        }
        vec![(from, message)]
    }
}

#[test]
fn economy_catches_needless_disk_work() {
    fires::<Rummages<true>>(&quiet(), "economy", "a handler waits for the disk");
    fires::<Rummages<false>>(&idle(), "economy", "every write takes too much disk work");
}
