//! One node loses messages. `availability` holds each stop of writes to four seconds.

use crate::{plan, run};
use chainkv_sim::ChainKv;
use reprise::Span;
use reprise::plan::{Outcome, Seed};
use serde_json::{Value, json};

/// Loses this share of the messages that node 4 is sent: those of one kind, or of any.
fn inbound(percent: u32, kind: Option<&str>) -> (Value, Value) {
    let loss = json!({ "per_million": percent * 10_000, "to": { "nodes": [4] }, "kind": kind });
    (json!({ "all_but": { "nodes": [4] } }), loss)
}

fn play(losses: &[(Value, Value)], seconds: u64) -> Vec<Outcome> {
    let fault = |(from, loss): &(Value, Value)| json!({ "at": "5s", "lasts": format!("{seconds}s"), "target": from, "do": { "loss": loss } });
    let mut plan = plan(losses.iter().map(fault).collect());
    (plan.calm_at, plan.workload.clients, plan.workload.rate) = (Span::secs(seconds + 6), 40, 20);
    plan.workload.mix = [("set".into(), 1)].into();
    plan.settings.extend([("network_tail_us".into(), 2_000), ("sync_tail_us".into(), 5_000)]);
    let outcomes = (1..=8).map(|luck| {
        plan.luck = Seed(luck);
        let outcome = run::<ChainKv>(&plan);
        assert_eq!(outcome.violation, None, "under luck {luck}");
        outcome
    });
    outcomes.collect()
}

#[test]
fn nobody_waits_long_for_a_member_that_cannot_copy_the_log() {
    play(&[inbound(100, Some("append")), inbound(100, Some("fetched"))], 20);
}

#[test]
fn writes_go_on_without_a_member_that_can_send_no_entries() {
    for node in 0..5 {
        let loss =
            |kind| (json!({ "nodes": [node] }), json!({ "per_million": 1_000_000, "kind": kind }));
        play(&[loss("append"), loss("fetched")], 10);
    }
}

/// It misses one peer's heartbeats too, so it is the first to propose.
#[test]
fn a_proposer_that_cannot_copy_the_log_leaves_the_chain_to_others() {
    let deaf = (json!({ "nodes": [2] }), inbound(100, Some("heartbeat")).1);
    play(&[inbound(100, Some("append")), inbound(100, Some("fetched")), deaf], 20);
}

#[test]
fn a_node_that_loses_messages_stays_out_for_as_long_as_it_does() {
    let outbound = (json!({ "nodes": [4] }), json!({ "per_million": 300_000 }));
    for outcome in play(&[inbound(30, None), outbound], 300) {
        // It once changed 130 times.
        assert!(outcome.stats["chain_changes"] <= 30, "{:?}", outcome.stats);
    }
}

#[test]
fn a_proposer_that_hears_too_little_to_know_who_is_up_gives_way_too() {
    let deaf = (json!({ "nodes": [2, 3] }), inbound(100, Some("heartbeat")).1);
    let [append, fetched, sealed] =
        ["append", "fetched", "sealed"].map(|it| inbound(100, Some(it)));
    play(&[append, fetched, sealed, deaf], 20);
}
