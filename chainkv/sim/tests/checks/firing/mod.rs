//! One sabotage for each way in which a check can fire, and one file for each property.

mod agreement;
mod durability;
mod economy;
mod lease;
mod linearizability;
mod liveness;
mod membership;
mod money;
mod replies;
mod settings;

pub use durability::SkipsSync;
pub use linearizability::CachesReads;

use crate::saboteur::{Sabotage, Sabotaged};
use crate::{plan, run};
use reprise_plan::{Plan, Violation};
use serde_json::json;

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
