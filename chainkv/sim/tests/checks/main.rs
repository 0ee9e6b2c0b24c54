//! Tests of the checks themselves, each of which must catch a store that breaks its promise, and
//! scripted scenarios for the real store.

mod absences;
mod copies;
mod firing;
mod good_histories;
mod guided;
mod hints;
mod ignored_renewals;
mod injected_bug;
mod known_bugs;
mod leaving;
mod limits;
mod lossy;
mod order;
mod overload;
mod porcupine;
mod reference;
mod regressions;
mod scrubbing;
mod settings;
mod slow_disks;
mod space;
mod stories;
mod stuck_disks;

use reprise::System;
use reprise::plan::{Outcome, Plan};
use serde_json::{Value, json};

/// Twenty seconds of every kind of operation on a few keys, with these faults.
fn plan(faults: Value) -> Plan {
    let mix: Value =
        chainkv_sim::ChainKv::spec().operations.iter().map(|&name| (name, 1)).collect();
    let plan = json!({
        "luck": "1", "calm_at": "20s", "calm_for": "30s", "faults": faults,
        "workload": {
            "clients": 8, "mix": mix, "keys": 16, "key_skew": 2, "rate": 100,
            "value_bytes_min": 9, "value_bytes_max": 40,
        },
    });
    Plan::from_json(&plan.to_string()).unwrap()
}

fn run<S: System>(plan: &Plan) -> Outcome {
    reprise::run::<S>(plan, &mut ()).unwrap()
}

/// A plan in which a returning node needs a snapshot, and copying it outlasts many checkpoints.
fn slow_copies(mut faults: Value, calm_at: reprise::Span) -> Plan {
    let one_at_a_time =
        json!({ "buggify": { "site": "snapshot.slowly", "per_million": 1_000_000 } });
    let slowly =
        json!({ "at": "0s", "lasts": calm_at.to_string(), "target": "all", "do": one_at_a_time });
    faults.as_array_mut().unwrap().push(slowly);
    let mut plan = plan(faults);
    plan.calm_at = calm_at;
    (plan.workload.keys, plan.workload.key_skew, plan.workload.value_bytes_max) = (2_000, 1, 200);
    let settings = [
        ("checkpoint_bytes", 4_096),
        ("segment_bytes", 4_096),
        ("log_retain_bytes", 0),
        ("chunk_bytes", 256),
        ("network_latency_us", 30_000),
    ];
    plan.settings.extend(settings.map(|(name, value)| (name.into(), value)));
    plan
}

/// A minute in which clients only write, and only in the first six seconds.
fn written_once(faults: Value) -> Plan {
    let plan = json!({
        "luck": "1", "calm_at": "60s", "calm_for": "30s", "faults": faults,
        "workload": {
            "clients": 8, "mix": { "set": 1 }, "keys": 500, "key_skew": 1, "rate": 0,
            "value_bytes_min": 100, "value_bytes_max": 100,
            "bursts": [{ "at": "3s", "lasts": "3s", "rate": 300 }],
        },
    });
    Plan::from_json(&plan.to_string()).unwrap()
}
