//! Sabotages that `settings` must catch. Most are the real store, with other settings than the plan's.

use super::{absence, fires, quiet, snapshot, with};
use crate::plan;
use crate::saboteur::Sabotage;
use chainkv_core::{Fact, Message, Status};
use reprise_host::{Host, NodeId};
use serde_json::json;

/// The plan sets `name` to one value, and the store goes by another.
macro_rules! ignoring {
    ($plan:expr, $name:literal = $told:expr => $used:expr, $symptom:literal) => {{
        #[derive(Default)]
        struct Ignores;
        impl Sabotage for Ignores {
            const SETTINGS: &[(&str, u64)] = &[($name, $used)];
        }
        fires::<Ignores>(&with($plan, &[($name, $told)]), "settings", $symptom);
    }};
}

#[test]
fn settings_catches_a_window_that_is_one_too_wide() {
    let mut plan = quiet();
    plan.workload.rate = 1_000;
    ignoring!(plan, "window_entries" = 1 => 2, "too many entries are uncommitted");
}

#[test]
fn settings_catches_chunks_of_the_wrong_size() {
    ignoring!(absence("3s"), "chunk_bytes" = 256 => 1_024, "a message is too long");
    ignoring!(absence("3s"), "chunk_bytes" = 4_096 => 256, "a copy comes in small pieces");
}

#[test]
fn settings_catches_checkpoints_of_the_wrong_size() {
    ignoring!(quiet(), "checkpoint_bytes" = 1_024 => 4_096, "a checkpoint comes too late");
    ignoring!(quiet(), "checkpoint_bytes" = 4_096 => 1 << 20, "a checkpoint comes too late");
    ignoring!(quiet(), "checkpoint_bytes" = 16_384 => 4_096, "a checkpoint comes too soon");

    let mut plan = quiet();
    plan.workload.keys = 2_000;
    ignoring!(plan, "checkpoint_keys" = 16 => 100, "a checkpoint comes too late");
}

#[test]
fn settings_catches_log_files_of_the_wrong_size() {
    let often = || with(quiet(), &[("checkpoint_bytes", 4_096), ("segment_bytes", 2_048)]);
    ignoring!(often(), "segment_bytes" = 2_048 => 8_192, "a log file is too long");
    ignoring!(often(), "segment_bytes" = 8_192 => 2_048, "a log file is closed too soon");
    ignoring!(often(), "log_retain_bytes" = 32_768 => 0, "too little log is kept");
}

#[test]
fn settings_catches_a_snapshot_that_is_gathered_without_limit() {
    let mut plan = plan(json!([
        { "at": "15s", "target": { "nodes": [4] }, "do": "wipe" },
        { "at": "15.1s", "lasts": "2s", "target": { "nodes": [4] }, "do": "job_stall" },
    ]));
    (plan.workload.keys, plan.workload.mix) = (4_000, [("increment".into(), 1)].into());
    let sizes = [("segment_bytes", 1_024), ("log_retain_bytes", 0), ("chunk_bytes", 256)];
    let plan = with(with(plan, &sizes), &[("checkpoint_bytes", 4_096)]);
    ignoring!(plan, "checkpoint_keys" = 16 => 10_000, "a snapshot piles up in memory");
}

#[test]
fn settings_catches_a_command_that_is_given_up_early() {
    let cut = json!([{ "at": "5s", "lasts": "5s", "target": "all", "do": { "partition": {} } }]);
    ignoring!(plan(cut), "request_timeout_ms" = 4_000 => 1_000, "a command is given up too soon");
}

#[test]
fn settings_catches_a_laggard_that_everyone_must_wait_for() {
    // A restart changes the chain just as node 3 has come back, and has much to copy.
    let plan = plan(json!([
        { "at": "2s", "lasts": "12s", "target": { "nodes": [3] }, "do": "crash" },
        { "at": "14s", "lasts": "10ms", "target": { "role": "middle" }, "do": "crash" },
    ]));
    let plan = with(plan, &[("chunk_bytes", 256), ("network_latency_us", 10_000)]);
    ignoring!(plan, "join_lag_entries" = 0 => 100_000, "a laggard is put in the chain");
}

#[test]
fn settings_catches_a_member_that_was_known_to_be_cut_off() {
    /// Reports that it hears nobody, and takes the others to hear whom their heartbeats said.
    #[derive(Default)]
    struct Careless([Status; 5]);
    impl Sabotage for Careless {
        fn send(&mut self, mut message: Message) -> Option<Message> {
            if let Message::Sealed(status) = &mut message {
                status.hears = Status::default().hears;
            }
            Some(message)
        }

        fn receive(
            &mut self,
            _: &mut dyn Host,
            from: NodeId,
            mut message: Message,
        ) -> Vec<(NodeId, Message)> {
            match &mut message {
                Message::Heartbeat(status) => self.0[from.index()] = *status,
                Message::Sealed(status) => status.hears = self.0[from.index()].hears,
                _ => {}
            }
            vec![(from, message)]
        }
    }
    fires::<Careless>(&absence("3s"), "settings", "a node that is cut off");
}

#[test]
fn settings_catches_a_batch_that_overfills_a_log_file() {
    // What waits while the disks are stalled is then written at once.
    let mut plan =
        plan(json!([{ "at": "400ms", "lasts": "600ms", "target": "all", "do": "disk_stall" }]));
    (plan.workload.clients, plan.workload.rate) = (64, 200);
    plan = with(plan, &[("lanes", 64), ("checkpoint_bytes", 8_192)]);
    ignoring!(plan, "segment_bytes" = 1_024 => 65_536, "a batch is longer than a log file");
}

#[test]
fn settings_catches_memory_that_grows_while_nodes_catch_up() {
    /// Owns up to more than the real store holds.
    #[derive(Default)]
    struct Swells<const WHAT: char>(u64);
    impl<const WHAT: char> Sabotage for Swells<WHAT> {
        fn announce(&mut self, mut fact: Fact) -> Option<Fact> {
            let size = match (&mut fact, WHAT) {
                (Fact::Congested { unapplied_bytes, .. }, 'l') => unapplied_bytes,
                (Fact::Lending { checkpoints, .. }, 's') => checkpoints,
                (Fact::Lending { chunks, .. }, 'c') => chunks,
                _ => return Some(fact),
            };
            self.0 += 1_000;
            *size += self.0;
            Some(fact)
        }
    }
    let stall = json!({ "at": "2s", "lasts": "9s", "target": { "nodes": [2] }, "do": "job_stall" });
    let congested = with(plan(json!([stall])), &[("checkpoint_bytes", 2_048)]);
    fires::<Swells<'l'>>(&congested, "settings", "log piles up in memory");
    fires::<Swells<'s'>>(&snapshot(), "settings", "a loan piles up in memory");
    fires::<Swells<'c'>>(&snapshot(), "settings", "a loan piles up in memory");
}

#[test]
fn settings_catches_a_loan_that_stays_on_one_checkpoint() {
    #[derive(Default)]
    struct Stays;
    impl Sabotage for Stays {
        fn misfires(&mut self, site: &str) -> bool {
            site == "snapshot.stays"
        }
    }
    fires::<Stays>(&snapshot(), "settings", "a loan never moves on");
}

#[test]
fn settings_catches_checkpoints_that_are_written_in_the_wrong_way() {
    let often = || with(quiet(), &[("checkpoint_bytes", 4_096)]);
    ignoring!(often(), "background_bytes" = 1 << 30 => 0, "a small store starts needless jobs");
    ignoring!(often(), "background_bytes" = 0 => 1 << 30, "a large checkpoint is written at one");
}
