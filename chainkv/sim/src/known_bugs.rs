//! The store's open bugs, which hunts list apart. `journal/declaring-the-stores-bugs.md` says why they
//! stay. When one is fixed, move its plan to `regressions`, and delete its entry.

use reprise::plan::{DeclaredBug, Plan};

const SLOW: &str = "service stays slow after";
const STOPS: &str = "service stops for too long after";
const LATE: &str = "service is back late after";
const STAYS_OUT: &str = "load keeps a node out after a failure, with";

/// Declares the bug that a plan in `known-bugs` shows, with each of these lapses after its fault. The
/// probe marks its cause, and a failure that does not reach that is reported.
macro_rules! bug {
    ($name:literal, $property:literal, $($cause:literal: [$($lapse:expr),+]),+; $probe:literal) => {{
        let mut symptoms = vec![$($(format!("{} {}", $lapse, $cause)),+),+];
        let plan = include_str!(concat!("../known-bugs/", $name, ".json"));
        DeclaredBug {
            name: $name.into(),
            reason: Plan::from_json(plan).expect("a test runs it").note,
            property: $property.into(),
            symptom: symptoms.remove(0),
            other_symptoms: symptoms,
            probes: vec![$probe.into()],
            plan: plan.into(),
        }
    }};
}

pub fn all() -> Vec<DeclaredBug> {
    vec![
        bug!("narrow-node-stays", "availability",
            "a narrow link": [SLOW, STOPS, LATE]; "health.keeps_a_full_link"),
        bug!("failure-on-a-thin-network", "availability",
            "a failure, with throttle everywhere": [STOPS, SLOW, LATE]; "health.blames_a_thin_network"),
        bug!("throttled-disk-sets-the-pace", "availability",
            "a throttled disk": [SLOW, LATE]; "health.tolerates_a_slower_node"),
        bug!("node-catches-up-slowly", "availability",
            "throttle everywhere": [STAYS_OUT], "disk_slow everywhere": [STAYS_OUT],
            "reorder everywhere": [STAYS_OUT], "repeated pauses": ["load keeps a node out after"];
            "pace.slows_writes"),
        bug!("merge-on-slow-disks-stops-service", "availability",
            "a failure, with disk_slow everywhere": [STOPS, LATE]; "merge.held_up_writes"),
    ]
}
