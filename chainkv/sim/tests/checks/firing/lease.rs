//! Injected bugs that `lease` must catch.

use super::{LOCAL_READS, fires, quiet, with};
use crate::injected_bug::{Inbox, InjectedBug};
use crate::plan;
use chainkv_core::{CheckEvent, Message};
use reprise::{Host, NodeId};
use serde_json::json;

#[test]
fn lease_catches_a_tail_that_ignores_skew() {
    #[derive(Default)]
    struct TrustsClocks;
    impl InjectedBug for TrustsClocks {
        fn receive(&mut self, host: &mut dyn Host, from: NodeId, mut message: Message) -> Inbox {
            if let Message::Renewed { wall, .. } = &mut message {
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
    impl InjectedBug for SlowClocks {
        fn clock_percents(&self) -> (u64, i64) {
            (50, 50)
        }
    }
    let plan = plan(json!([{
        "at": "10s", "lasts": "3s", "target": "all",
        "do": { "loss": { "per_million": 1_000_000, "kind": "renewed" } },
    }]));
    fires::<SlowClocks>(&with(plan, LOCAL_READS), "lease", "lease read after the lease expired");
}

#[test]
fn lease_catches_a_new_chain_that_starts_before_the_old_lease_has_ended() {
    /// Its clock leaps when a chain of four is confirmed, so it does not wait.
    #[derive(Default)]
    struct SkipsLeaseWait(u64);
    impl InjectedBug for SkipsLeaseWait {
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
    let plan = plan(json!([
        lose("heartbeat", tail, all),
        lose("heartbeat", all, tail),
        lose("seal", all, tail),
    ]));
    let mut plan = with(plan, LOCAL_READS);
    fires::<SkipsLeaseWait>(&plan, "lease", "lease outlived its chain");
    plan.workload.only_during = Some(Vec::new());
    fires::<SkipsLeaseWait>(&plan, "lease", "lease outlived its chain");
}

#[test]
fn lease_catches_a_tail_that_reads_alone_and_denies_it() {
    edits_sent!(Denies, |mut message| {
        if let Message::Renew { reads_alone, .. } = &mut message {
            *reads_alone = false;
        }
        Some(message)
    });
    fires::<Denies>(
        &with(quiet(), LOCAL_READS),
        "lease",
        "lease read that no later chain waits for",
    );
}

#[test]
fn lease_catches_a_round_that_one_answer_completes() {
    #[derive(Default)]
    struct CountsOneAnswerForAll;
    impl InjectedBug for CountsOneAnswerForAll {
        fn receive(&mut self, _: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
            match message {
                Message::Renewed { .. } => {
                    (0..5).map(|node| (NodeId(node), message.clone())).collect()
                }
                _ => vec![(from, message)],
            }
        }
    }
    fires::<CountsOneAnswerForAll>(&quiet(), "lease", "lease granted from an incomplete round");
}

#[test]
fn lease_catches_a_lease_read_that_passes_for_clock_free() {
    #[derive(Default)]
    struct HidesLeaseReads;
    impl InjectedBug for HidesLeaseReads {
        fn emit(&mut self, event: CheckEvent) -> Option<CheckEvent> {
            Some(match event {
                CheckEvent::ReadServed { read, .. } => {
                    CheckEvent::ReadServed { read, leased: false, after_round: true }
                }
                other => other,
            })
        }
    }
    let plan = with(quiet(), LOCAL_READS);
    fires::<HidesLeaseReads>(&plan, "lease", "clock-free read without a fresh round");
}
