//! Ignored renewals hold reads up, so hunts excuse every lapse during them. Writes need no such excuse.

use crate::injected_bug::{InjectedBug, WithBug};
use crate::{plan, run};
use reprise::plan::Action;
use reprise::{Service, Tolerance};
use serde_json::json;

/// The store with no excuse. If `IS_LATE`, it takes too long to notice a failure.
#[derive(Default)]
struct Unexcused<const IS_LATE: bool>;

impl<const IS_LATE: bool> InjectedBug for Unexcused<IS_LATE> {
    const SETTINGS: &[(&str, u64)] = if IS_LATE {
        &[("silence_ms", 6_000), ("stall_ms", 6_000), ("slow_ms", 6_000)]
    } else {
        &[]
    };

    fn edit_service(service: Service) -> Service {
        let tolerance = |action: &Action| match action {
            Action::Buggify { .. } => Tolerance::Harmless,
            _ => Tolerance::Failure,
        };
        Service { tolerance, ..service }
    }
}

#[test]
fn writes_resume_in_time_after_a_failure_though_members_ignore_renewals() {
    let ignore = json!({ "buggify": { "site": "member.ignore_probe", "per_million": 300_000 } });
    for role in ["head", "tail"] {
        let mut plan = plan(json!([
            { "at": "0s", "lasts": "20s", "target": "all", "do": ignore },
            { "at": "5s", "lasts": "15s", "target": { "role": role }, "do": "pause" },
        ]));
        plan.workload.mix = [("set".into(), 1)].into();
        assert_eq!(run::<WithBug<Unexcused<false>>>(&plan).violation, None);
        let late = run::<WithBug<Unexcused<true>>>(&plan).violation.expect("the lapse is judged");
        assert!(late.symptom.starts_with("service stops for too long"), "{late:?}");
    }
}
