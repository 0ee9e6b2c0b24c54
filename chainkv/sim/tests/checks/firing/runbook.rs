//! The runbook's steps do their work, and the checks follow them.

use super::fires;
use crate::injected_bug::{Inbox, InjectedBug};
use crate::{plan, run};
use chainkv_core::{CheckEvent, Message};
use chainkv_sim::ChainKv;
use reprise::plan::Plan;
use reprise::{Host, Instant, NodeId, Span};
use serde_json::{Value, json};

fn fault(at: &str, lasts: &str, nodes: &[u8], action: Value) -> Value {
    json!({ "at": at, "lasts": lasts, "target": { "nodes": nodes }, "do": action })
}

fn step(at: &str, name: &str) -> Value {
    fault(at, "10s", &[0], json!({ "operator": name }))
}

/// Nodes 0 and 1 miss some writes, and are recovered with an emptied node 2.
fn recovery_without_the_chain() -> Plan {
    plan(json!([
        fault("2s", "4s", &[0, 1], json!({ "partition": {} })),
        fault("6s", "9s", &[3, 4], json!({ "partition": {} })),
        fault("6s", "10ms", &[2], json!("wipe")),
        step("6s", "recover"),
    ]))
}

fn counts(plan: &Plan) -> [u64; 3] {
    let outcome = run::<ChainKv>(plan);
    assert_eq!(outcome.violation, None);
    ["boots", "recoveries", "risky_recoveries"].map(|name| outcome.stats[name])
}

#[test]
fn each_step_does_its_work_and_only_two_may_lose_writes() {
    assert_eq!(counts(&plan(json!([step("5s", "restart")]))), [6, 0, 0]);
    assert_eq!(counts(&plan(json!([step("5s", "restart_all")]))), [10, 0, 0]);
    assert_eq!(counts(&plan(json!([step("5s", "replace")]))), [6, 0, 0]);
    assert_eq!(counts(&plan(json!([step("5s", "recover")]))), [5, 0, 0]);
    assert_eq!(counts(&plan(json!([step("5s", "recover_from_one")]))), [9, 1, 0]);
    assert_eq!(counts(&plan(json!([step("3s", "backup"), step("8s", "restore")])))[1..], [1, 1]);
    assert_eq!(counts(&recovery_without_the_chain())[1..], [1, 1]);
}

#[test]
fn a_chain_must_answer_a_backup_for_any_of_its_nodes() {
    #[derive(Default)]
    struct AnswersNoBackup;
    impl InjectedBug for AnswersNoBackup {
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if matches!(Message::decode(bytes), Some(Message::ReadDone { .. })) {
                bytes.clear();
            }
        }
    }
    for node in 0..5 {
        let plan = plan(json!([fault("8s", "10s", &[node], json!({ "operator": "backup" }))]));
        assert_eq!(run::<ChainKv>(&plan).violation, None);
        fires::<AnswersNoBackup>(&plan, "runbook", "backup fails with no fault");
    }
}

#[test]
fn a_backup_asks_every_node_to_lend_before_it_gives_up() {
    #[derive(Default)]
    struct OnlyFirstLends(bool);
    impl InjectedBug for OnlyFirstLends {
        fn before_boot(&mut self, me: NodeId, _: &dyn reprise::Disk) {
            self.0 = me == NodeId(0);
        }
        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if !self.0 && matches!(Message::decode(bytes), Some(Message::SnapshotLent { .. })) {
                bytes.clear();
            }
        }
    }
    let backup = fault("3s", "35s", &[0], json!({ "operator": "backup" }));
    let plan = Plan { calm_at: Span::secs(55), ..plan(json!([backup, step("40s", "restore")])) };
    let outcome = run::<crate::injected_bug::WithBug<OnlyFirstLends>>(&plan);
    assert_eq!((outcome.violation, outcome.stats["risky_recoveries"]), (None, 1));
}

#[test]
fn all_disks_but_the_last_intact_one_may_go_back() {
    let rollback = fault("10s", "1s", &[0, 1, 2, 3, 4], json!({ "rollback": { "by": "5s" } }));
    let outcome = run::<ChainKv>(&plan(json!([rollback])));
    assert_eq!((outcome.violation, outcome.faults[0].nodes.len()), (None, 4));
}

#[test]
fn a_recovery_may_not_drop_what_its_disks_had_committed() {
    #[derive(Default)]
    struct KeepsLess;
    impl InjectedBug for KeepsLess {
        fn emit(&mut self, mut event: CheckEvent) -> Option<CheckEvent> {
            if let CheckEvent::LineageBegun(lineage) = &mut event {
                lineage.fork.index /= 2;
            }
            Some(event)
        }
    }
    fires::<KeepsLess>(&recovery_without_the_chain(), "runbook", "recovery drops");
}

#[test]
fn an_accepted_loss_excuses_no_stale_read() {
    let mut plan = recovery_without_the_chain();
    plan.report.properties = vec!["linearizability".into()];
    fires::<super::CachesReads>(&plan, "linearizability", "");
}

#[test]
fn a_node_may_not_obey_an_order_that_it_refuses() {
    #[derive(Default)]
    struct DeniesOrders(bool);
    impl InjectedBug for DeniesOrders {
        fn emit(&mut self, event: CheckEvent) -> Option<CheckEvent> {
            self.0 |= matches!(event, CheckEvent::Ordered(_));
            Some(event)
        }

        fn reply(&mut self, bytes: &mut Vec<u8>) {
            if std::mem::take(&mut self.0) {
                *bytes = b"-ERR no\r\n".into();
            }
        }
    }
    fires::<DeniesOrders>(&recovery_without_the_chain(), "runbook", "recover denies");
}

#[test]
fn a_replaced_machine_is_checked_too() {
    /// Takes a lease from a round that never was, once it wakes from a long hang.
    #[derive(Default)]
    struct WakesWithLease(Option<Instant>);
    impl InjectedBug for WakesWithLease {
        fn receive(&mut self, host: &mut dyn Host, from: NodeId, message: Message) -> Inbox {
            let now = host.now();
            if self.0.replace(now).is_some_and(|then| now.since(then) > Span::secs(3)) {
                host.emit(&CheckEvent::LeaseGranted { round: u64::MAX });
            }
            vec![(from, message)]
        }
    }
    let spare =
        json!({ "spare": { "hangs_for": "5s", "stale_peers": "all", "stale_on_waking": true } });
    let found =
        fires::<WakesWithLease>(&plan(json!([fault("5s", "8s", &[4], spare)])), "lease", "");
    assert!(found.nodes[0] > NodeId(4));
}
