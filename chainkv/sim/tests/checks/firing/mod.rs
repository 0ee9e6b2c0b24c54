//! One injected bug for each way in which a check can fire, and one file for each property.

/// An injected bug that edits the status in each heartbeat that is sent, given how many have been.
macro_rules! edits_heartbeats {
    ($edit:expr) => {
        #[derive(Default)]
        struct EditsHeartbeats(u32);
        impl InjectedBug for EditsHeartbeats {
            fn send(&mut self, mut message: Message) -> Option<Message> {
                if let Message::Heartbeat { status, .. } = &mut message {
                    let edit: fn(&mut Status, u32) = $edit;
                    edit(status, self.0 / 4);
                    self.0 += 1;
                }
                Some(message)
            }
        }
    };
}

/// Defines an injected bug that edits the bytes sent to clients.
macro_rules! edits_replies {
    ($name:ident, |$bytes:ident| $edit:expr) => {
        #[derive(Default)]
        struct $name;
        impl InjectedBug for $name {
            fn reply(&mut self, $bytes: &mut Vec<u8>) {
                $edit
            }
        }
    };
}

/// Defines an injected bug that edits or drops the messages sent to peers.
macro_rules! edits_sent {
    ($name:ident, |$message:pat_param| $edit:expr) => {
        #[derive(Default)]
        struct $name;
        impl InjectedBug for $name {
            fn send(&mut self, $message: Message) -> Option<Message> {
                $edit
            }
        }
    };
}

mod agreement;
mod clients;
mod durability;
mod efficiency;
mod lease;
mod linearizability;
mod liveness;
mod membership;
mod money;
mod replies;
mod resource_limits;
mod runbook;

pub use durability::SkipsSync;
pub use linearizability::CachesReads;

use crate::injected_bug::{InjectedBug, WithBug};
use crate::{plan, run, slow_copies};
use reprise::Span;
use reprise::plan::{Plan, Violation};
use serde_json::json;

/// Settings under which every tail reads by its lease alone.
const LOCAL_READS: &[(&str, u64)] = &[("never_frozen_percent", 100)];

/// The plan must pass on the real store, and break this property under the injected bug.
#[track_caller]
fn fires<S: InjectedBug>(plan: &Plan, property: &str, symptom: &str) -> Violation {
    assert_eq!(run::<chainkv_sim::ChainKv>(plan).violation, None);
    let violation = run::<WithBug<S>>(plan).violation.expect("the check should have fired");
    println!("{violation:#?}");
    assert!(violation.property == property && violation.symptom.starts_with(symptom));
    violation
}

fn quiet() -> Plan {
    plan(json!([]))
}

fn quick_restart() -> Plan {
    plan(json!([{ "at": "10s", "lasts": "10ms", "target": { "nodes": [1] }, "do": "crash" }]))
}

fn unloaded() -> Plan {
    let mut plan = quiet();
    plan.workload.only_during = Some(Vec::new());
    plan
}

fn with(mut plan: Plan, settings: &[(&str, u64)]) -> Plan {
    plan.settings.extend(settings.iter().map(|&(name, value)| (name.into(), value)));
    plan
}

/// Node 4 is down for so long, and then has much to copy.
fn absence(lasts: &str) -> Plan {
    plan(json!([{ "at": "2s", "lasts": lasts, "target": { "nodes": [4] }, "do": "crash" }]))
}

/// Node 4 loses its disk, and needs a snapshot that outlasts many checkpoints.
fn snapshot() -> Plan {
    let wipe = json!({ "at": "20s", "lasts": "1s", "target": { "nodes": [4] }, "do": "wipe" });
    slow_copies(json!([wipe]), Span::secs(40))
}

/// Node 4 restarts every twelve seconds.
fn restarts() -> Plan {
    let restart = |nth: u64| {
        let at = format!("{}s", 12 * nth);
        json!({ "at": at, "lasts": "3s", "target": { "nodes": [4] }, "do": "crash" })
    };
    let mut plan = plan((1..=9).map(restart).collect());
    (plan.calm_at, plan.workload.rate) = (Span::secs(120), 5);
    plan
}

fn replace(bytes: &mut Vec<u8>, old: &str, new: &str) {
    *bytes = String::from_utf8_lossy(bytes).replace(old, new).into_bytes();
}
