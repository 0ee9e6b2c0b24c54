//! Edits to a plan that the driver's variations do not make.
//!
//! Those give faults more room, which is what most races need. A bug that only just
//! crosses a limit needs a narrower link, a longer delay or more load instead.

use fastrand::Rng;
use reprise_plan::{Burst, Catalog, Fault, NodeId, Plan, Span, Target, Window};
use serde_json::Value;

/// No number moves further than this factor from the saved plan's, so the situation stays the same.
const FACTOR_MAX: u64 = 3;
/// The numbers under these keys are names, and not amounts.
const NAMES: [&str; 4] = ["nodes", "old_machine", "salt", "skip_clients"];
/// The time that a system gets to recover before a plan's faults are repeated.
const REST: Span = Span::secs(20);

/// `plan` with one amount scaled, wherever it has that amount under the same key. The build may
/// refuse the result.
pub fn nudge(plan: &Plan, saved: &Plan, rng: &mut Rng) -> Plan {
    let [mut json, saved] = [plan, saved].map(|plan| serde_json::json!(plan));
    let mut found = Vec::new();
    for part in ["/faults", "/workload", "/settings"] {
        amounts(&json, part.into(), &mut found);
    }
    let fixed = Vec::from_iter(plan.fixed_settings.iter().map(|name| format!("/settings/{name}")));
    found.retain(|(pointer, _)| !fixed.contains(pointer));
    let Some((chosen, old)) = rng.choice(&found) else { return plan.clone() };

    let percent = rng.u64(110..=200);
    let mut new = if rng.bool() {
        old.saturating_mul(percent).div_ceil(100)
    } else {
        old.saturating_mul(100) / percent
    };
    if let Some(original) = saved.pointer(chosen).and_then(amount) {
        new = new.clamp(original.div_ceil(FACTOR_MAX), original.saturating_mul(FACTOR_MAX));
    }
    let key = chosen.rsplit('/').next();
    for (pointer, _) in found.iter().filter(|(at, it)| it == old && at.rsplit('/').next() == key) {
        let value = json.pointer_mut(pointer).expect("it was found there");
        *value = if value.is_string() { Span::micros(new).to_string().into() } else { new.into() };
    }
    serde_json::from_value(json).unwrap_or_else(|_| plan.clone())
}

/// Adds the JSON pointer and the size of each amount at or under `pointer`.
fn amounts(plan: &Value, pointer: String, found: &mut Vec<(String, u64)>) {
    match plan.pointer(&pointer) {
        Some(Value::Object(fields)) => {
            for key in fields.keys().filter(|key| !NAMES.contains(&key.as_str())) {
                amounts(plan, format!("{pointer}/{key}"), found);
            }
        }
        Some(Value::Array(items)) => {
            (0..items.len()).for_each(|index| amounts(plan, format!("{pointer}/{index}"), found));
        }
        leaf => found.extend(leaf.and_then(amount).map(|size| (pointer, size))),
    }
}

/// A number, or a time in microseconds, unless it is zero.
fn amount(value: &Value) -> Option<u64> {
    let time = || Some(value.as_str()?.parse::<Span>().ok()?.as_micros());
    value.as_u64().or_else(time).filter(|&size| size > 0)
}

/// `plan` with another node or role in place of one that its faults name. Luck decides which node
/// has which role, so a fault that names the wrong one of the two mostly misses.
pub fn retarget(plan: &Plan, catalog: &Catalog, rng: &mut Rng) -> Plan {
    let roles = catalog.roles.iter().cloned().map(Target::Role);
    let nodes = (0..catalog.nodes).map(|node| Target::Nodes(vec![NodeId(node)]));
    let single = Vec::from_iter(roles.chain(nodes));
    let mut edited = plan.clone();
    let mut ends = Vec::new();
    for Fault { target, action, .. } in &mut edited.faults {
        ends.push(target);
        ends.extend(action.far_side_mut().and_then(Option::as_mut));
    }
    ends.retain(|end| single.contains(end));
    let old = rng.choice(&ends).map(|end| Target::clone(end));
    let new = rng.choice(&single).expect("a system has nodes");
    for end in ends.into_iter().filter(|end| Some(&**end) == old.as_ref()) {
        *end = new.clone();
    }
    edited
}

/// `plan` with its faults and its load so many times over, and a rest between them.
pub fn repeated(plan: &Plan, times: u64) -> Plan {
    let period = plan.calm_at + REST;
    let mut whole = Plan { calm_at: period * (times - 1) + plan.calm_at, ..plan.clone() };
    whole.faults.clear();
    whole.workload.bursts.clear();
    whole.workload.only_during.iter_mut().for_each(Vec::clear);
    for start in (0..times).map(|number| period * number) {
        // The calm ended whatever was still going on.
        let moved =
            |at: Span, lasts: Span| (start + at, lasts.min(plan.calm_at.saturating_sub(at)));
        for fault in plan.faults.iter().filter(|fault| fault.at < plan.calm_at) {
            let (at, lasts) = moved(fault.at, fault.lasts);
            whole.faults.push(Fault { at, lasts, ..fault.clone() });
        }
        for burst in plan.workload.bursts.iter().filter(|burst| burst.at < plan.calm_at) {
            let (at, lasts) = moved(burst.at, burst.lasts);
            whole.workload.bursts.push(Burst { at, lasts, ..*burst });
        }
        for Window { from, until } in plan.workload.only_during.iter().flatten() {
            let window = Window { from: start + *from, until: start + *until };
            whole.workload.only_during.get_or_insert_default().push(window);
        }
    }
    whole
}
