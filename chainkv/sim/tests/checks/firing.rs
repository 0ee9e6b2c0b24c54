//! One sabotage for each way in which a check can fire.

use crate::saboteur::{Sabotage, Sabotaged, encoded};
use crate::{plan, run};
use chainkv_core::{Batch, Entry, Fact, Message, ReadId, segment_number};
use reprise_host::{Disk, File, Host, NodeId, Span};
use reprise_plan::{Plan, Violation};
use serde_json::json;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The plan must pass on the real store, and break this property under the sabotage.
#[track_caller]
fn fires<S: Sabotage>(plan: &Plan, property: &str, symptom: &str) -> Violation {
    assert_eq!(run::<chainkv_sim::ChainKv>(plan).violation, None);
    let violation = run::<Sabotaged<S>>(plan).violation.expect("the check should have fired");
    println!("{violation:#?}");
    assert!(violation.property == property && violation.symptom.starts_with(symptom));
    violation
}

fn quiet() -> Plan {
    plan(json!([]))
}

fn crash_of(role: &str) -> Plan {
    plan(json!([{ "at": "10s", "lasts": "4s", "target": { "role": role }, "do": "crash" }]))
}

/// The gateway answers every tenth read as it first answered the same question.
#[derive(Default)]
pub struct CachesReads {
    asked: BTreeMap<ReadId, Vec<u8>>,
    answers: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Sabotage for CachesReads {
    fn send(&mut self, message: Message) -> Option<Message> {
        if let Message::Read { read, commands, .. } = &message {
            self.asked.insert(*read, commands.clone());
        }
        Some(message)
    }

    fn receive(
        &mut self,
        _: &mut dyn Host,
        from: NodeId,
        mut message: Message,
    ) -> Vec<(NodeId, Message)> {
        if let Message::ReadDone { read, replies, .. } = &mut message {
            let first = self.answers.entry(self.asked[read].clone()).or_insert(replies.clone());
            if read.number % 10 == 0 {
                *replies = first.clone();
            }
        }
        vec![(from, message)]
    }
}

#[test]
fn linearizability_catches_a_cached_read() {
    let violation = fires::<CachesReads>(&quiet(), "linearizability", "stale read");
    assert!((2..=6).contains(&violation.evidence.len()) && violation.at.is_some());
}

#[test]
fn linearizability_catches_a_refusal_of_a_write_that_took_effect() {
    #[derive(Default)]
    struct Denies;
    impl Sabotage for Denies {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if bytes.len() == 7 && bytes.starts_with(b":") && bytes[4] == b'7' {
                *bytes = b"-UNAVAILABLE\r\n".into();
            }
        }
    }
    fires::<Denies>(&quiet(), "linearizability", "refused write took effect");
}

#[derive(Default)]
pub struct SkipsSync;

impl Sabotage for SkipsSync {
    fn sync(&mut self, disk: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
        if file.size().unwrap() < 5_000 { file.clone() } else { disk.open("state").unwrap() }
    }
}

#[test]
fn durability_catches_a_missing_sync_with_no_fault_at_all() {
    fires::<SkipsSync>(&quiet(), "durability", "acknowledged but on no disk");
}

#[test]
fn durability_catches_one_replica_that_does_not_sync() {
    #[derive(Default)]
    struct OneSkipsSync(bool);
    impl Sabotage for OneSkipsSync {
        fn before_boot(&mut self, me: NodeId, _: &dyn Disk) {
            self.0 = me == NodeId(2);
        }

        fn sync(&mut self, disk: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
            if self.0 { SkipsSync.sync(disk, file) } else { file.clone() }
        }
    }
    let violation =
        fires::<OneSkipsSync>(&quiet(), "durability", "acknowledged before it was synced");
    assert_eq!(violation.nodes[0], NodeId(2));
}

/// The newest log file's number, handle and bytes.
fn last_segment(disk: &dyn Disk) -> Option<(u64, Arc<dyn File>, Vec<u8>)> {
    let name = disk.list().unwrap().into_iter().rfind(|name| segment_number(name).is_some())?;
    let file = disk.open(&name).unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read(0, &mut bytes).unwrap();
    Some((segment_number(&name)?, file, bytes))
}

fn quick_restart() -> Plan {
    plan(json!([{ "at": "10s", "lasts": "10ms", "target": { "nodes": [1] }, "do": "crash" }]))
}

#[test]
fn durability_catches_a_recovery_that_cuts_off_good_entries() {
    #[derive(Default)]
    struct CutsLog;
    impl Sabotage for CutsLog {
        fn before_boot(&mut self, _: NodeId, disk: &dyn Disk) {
            if let Some((number, file, bytes)) = last_segment(disk) {
                file.resize(Batch::decode(&bytes, number, 0).unwrap().1 as u64).unwrap();
            }
        }
    }
    fires::<CutsLog>(&quick_restart(), "durability", "acknowledged write erased at boot");
}

#[test]
fn durability_catches_by_real_recovery_what_following_the_log_cannot() {
    #[derive(Default)]
    struct Scribbles;
    impl Sabotage for Scribbles {
        fn sync(&mut self, _: &dyn Disk, file: &Arc<dyn File>) -> Arc<dyn File> {
            if file.size().unwrap() > 2_000 {
                file.write(20, b"scribble").unwrap();
            }
            file.clone()
        }
    }
    fires::<Scribbles>(&quiet(), "durability", "intact disk cannot be recovered");
}

#[test]
fn money_catches_a_balance_that_is_off() {
    #[derive(Default)]
    struct Embezzles;
    impl Sabotage for Embezzles {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if bytes.starts_with(b"*4\r\n$3\r\n") && (b'2'..=b'9').contains(&bytes[8]) {
                bytes[8] -= 1;
            }
        }
    }
    fires::<Embezzles>(&quiet(), "money", "money destroyed");
}

#[test]
fn agreement_catches_replicas_that_reply_differently() {
    #[derive(Default)]
    struct Differs(u64);
    impl Sabotage for Differs {
        fn before_boot(&mut self, me: NodeId, _: &dyn Disk) {
            self.0 = u64::from(me == NodeId(3));
        }

        fn announce(&mut self, mut fact: Fact) -> Option<Fact> {
            if let Fact::Applied { reply_hash, index: 100.., .. } = &mut fact {
                *reply_hash ^= self.0;
            }
            Some(fact)
        }
    }
    fires::<Differs>(&quiet(), "agreement", "replies differ");
}

#[test]
fn agreement_catches_a_snapshot_with_a_key_that_no_client_reads() {
    #[derive(Default)]
    struct AddsKey;
    impl Sabotage for AddsKey {
        fn send(&mut self, mut message: Message) -> Option<Message> {
            if let Message::SnapshotChunk { changes, last: Some(_), .. } = &mut message {
                changes.push(("stowaway".into(), Some("1".into())));
            }
            Some(message)
        }
    }
    let mut plan =
        plan(json!([{ "at": "15s", "lasts": "1s", "target": { "nodes": [4] }, "do": "wipe" }]));
    let small = [("checkpoint_bytes", 2_048), ("segment_bytes", 2_048), ("log_retain_bytes", 0)];
    plan.settings.extend(small.map(|(name, value)| (name.into(), value)));
    fires::<AddsKey>(&plan, "agreement", "recovered states differ");
}

#[test]
fn lease_catches_a_tail_that_ignores_skew() {
    #[derive(Default)]
    struct TrustsClocks;
    impl Sabotage for TrustsClocks {
        fn receive(
            &mut self,
            host: &mut dyn Host,
            from: NodeId,
            mut message: Message,
        ) -> Vec<(NodeId, Message)> {
            if let Message::Probed { wall, .. } = &mut message {
                *wall = host.wall_time();
            }
            vec![(from, message)]
        }
    }
    let plan = plan(json!([{
        "at": "10s", "lasts": "3s", "target": { "role": "head" },
        "do": { "clock_break": { "micros": 2_000_000 } },
    }]));
    fires::<TrustsClocks>(&plan, "lease", "lease granted despite skew");
}

#[test]
fn lease_catches_a_lease_that_lasts_too_long() {
    #[derive(Default)]
    struct SlowClocks;
    impl Sabotage for SlowClocks {
        fn clock_percents(&self) -> (u64, i64) {
            (50, 50)
        }
    }
    let plan = plan(json!([{
        "at": "10s", "lasts": "3s", "target": "all",
        "do": { "loss": { "per_million": 1_000_000, "kind": "probed" } },
    }]));
    fires::<SlowClocks>(&plan, "lease", "lease read after the lease expired");
}

#[test]
fn lease_catches_a_new_chain_that_starts_before_the_old_lease_has_ended() {
    /// Its clock leaps when a chain of four is confirmed, so it does not wait.
    #[derive(Default)]
    struct Impatient(u64);
    impl Sabotage for Impatient {
        fn send(&mut self, message: Message) -> Option<Message> {
            if matches!(&message, Message::Confirm { chain, .. } if chain.members.len() < 5) {
                self.0 = 50;
            }
            Some(message)
        }

        fn clock_percents(&self) -> (u64, i64) {
            (100 + self.0, 100)
        }
    }
    // The tail is taken for dead and hears nothing of it, but renews its lease until the seal.
    let lose = |kind, from, to| {
        let loss = json!({ "per_million": 1_000_000, "kind": kind, "to": to });
        json!({ "at": "10s", "lasts": "4s", "target": from, "do": { "loss": loss } })
    };
    let (tail, all) = (&json!({ "role": "tail" }), &json!("all"));
    let mut plan = plan(json!([
        lose("heartbeat", tail, all),
        lose("heartbeat", all, tail),
        lose("seal", all, tail),
    ]));
    fires::<Impatient>(&plan, "lease", "lease outlived its chain");
    plan.workload.only_during = Some(Vec::new());
    fires::<Impatient>(&plan, "lease", "lease outlived its chain");
}

#[test]
fn lease_catches_a_round_that_one_answer_completes() {
    #[derive(Default)]
    struct OneForAll;
    impl Sabotage for OneForAll {
        fn receive(
            &mut self,
            _: &mut dyn Host,
            from: NodeId,
            message: Message,
        ) -> Vec<(NodeId, Message)> {
            match message {
                Message::Probed { .. } => {
                    (0..5).map(|node| (NodeId(node), message.clone())).collect()
                }
                _ => vec![(from, message)],
            }
        }
    }
    fires::<OneForAll>(&quiet(), "lease", "lease granted from an incomplete round");
}

#[test]
fn lease_catches_a_lease_read_that_passes_for_clock_free() {
    #[derive(Default)]
    struct Pretends;
    impl Sabotage for Pretends {
        fn announce(&mut self, fact: Fact) -> Option<Fact> {
            Some(match fact {
                Fact::ReadServed { read, .. } => Fact::ReadServed { read, leased: false },
                other => other,
            })
        }
    }
    fires::<Pretends>(&quiet(), "lease", "clock-free read without a fresh round");
}

#[test]
fn membership_catches_a_restarted_node_that_answers_for_its_predecessor() {
    #[derive(Default)]
    struct AnswersAnyProbe;
    impl Sabotage for AnswersAnyProbe {
        fn receive(
            &mut self,
            host: &mut dyn Host,
            from: NodeId,
            message: Message,
        ) -> Vec<(NodeId, Message)> {
            let Message::Probe { epoch, round } = message else { return vec![(from, message)] };
            let wall = host.wall_time();
            host.send(from, &encoded(&Message::Probed { epoch, round, wall }));
            vec![]
        }
    }
    let plan = plan(
        json!([{ "at": "10s", "lasts": "10ms", "target": { "role": "middle" }, "do": "crash" }]),
    );
    fires::<AnswersAnyProbe>(&plan, "membership", "answered");
}

#[test]
fn membership_catches_a_node_that_ruins_its_own_disk() {
    #[derive(Default)]
    struct LosesCheckpoint;
    impl Sabotage for LosesCheckpoint {
        fn before_boot(&mut self, _: NodeId, disk: &dyn Disk) {
            disk.remove("state").ok();
        }
    }
    fires::<LosesCheckpoint>(&quick_restart(), "membership", "intact disk declared damaged");
}

#[test]
fn liveness_catches_a_node_that_never_catches_up() {
    #[derive(Default)]
    struct NeverFetches;
    impl Sabotage for NeverFetches {
        fn send(&mut self, message: Message) -> Option<Message> {
            Some(message).filter(|message| !matches!(message, Message::Fetch { .. }))
        }
    }
    let mut plan = crash_of("tail");
    plan.settings.insert("join_lag_entries".into(), 0);
    fires::<NeverFetches>(&plan, "liveness", "a node never rejoins the chain");
}

#[test]
fn liveness_catches_a_gateway_that_cannot_write_even_with_no_load() {
    #[derive(Default)]
    struct DropsWrites;
    impl Sabotage for DropsWrites {
        fn send(&mut self, message: Message) -> Option<Message> {
            match message {
                Message::Submit(Entry::Request { .. }) => None,
                other => Some(other),
            }
        }
    }
    let mut plan = quiet();
    plan.workload.only_during = Some(Vec::new());
    fires::<DropsWrites>(&plan, "liveness", "writes fail through some nodes");
}

#[test]
fn liveness_catches_a_command_that_is_never_answered() {
    #[derive(Default)]
    struct Sulks;
    impl Sabotage for Sulks {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if bytes.starts_with(b"$9\r\n") || bytes.starts_with(b"$-1\r\n") {
                bytes.clear();
            }
        }
    }
    let mut plan = quiet();
    plan.workload.only_during = Some(Vec::new());
    fires::<Sulks>(&plan, "liveness", "read never answered");
}

#[test]
fn replies_catches_a_value_with_a_damaged_byte() {
    #[derive(Default)]
    struct Garbles;
    impl Sabotage for Garbles {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if bytes.starts_with(b"$12\r\nv") {
                bytes[16] ^= 1;
            }
        }
    }
    fires::<Garbles>(&quiet(), "replies", "value that nobody wrote");
}

#[test]
fn replies_catches_a_status_with_the_wrong_role() {
    #[derive(Default)]
    struct Boasts;
    impl Sabotage for Boasts {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if let Some(at) = bytes.windows(9).position(|line| line == b"role:tail") {
                bytes[at..at + 9].copy_from_slice(b"role:head");
            }
        }
    }
    fires::<Boasts>(&quiet(), "replies", "status contradicts itself");
}

fn idle() -> Plan {
    let mut plan = quiet();
    plan.workload.only_during = Some(Vec::new());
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
