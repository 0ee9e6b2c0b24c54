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
        // A narrow link with a short queue drops packets, and never seems full.
        bug!("erratic-link-stays", "availability",
            "a node's erratic links": [SLOW, LATE], "one erratic link": [SLOW, LATE],
            "a narrow link": [SLOW, STOPS, LATE]; "health.overlooks_late_replies"),
        bug!("mute-sender-is-blamed-late", "availability",
            "blocked messages from a node": [LATE], "blocked messages to a node": [LATE],
            "blocked messages on one link": [LATE]; "proposal.after_stall"),
        bug!("slow-link-is-dropped-late", "availability",
            "a slow link": [LATE], "repeated pauses": [LATE], "blocked messages from a node": [LATE],
            "a failure, with throttle everywhere": [LATE]; "proposal.to_drop_slow_link"),
        bug!("throttled-disk-sets-the-pace", "availability",
            "a throttled disk": [SLOW, LATE]; "health.tolerates_a_slower_node"),
        bug!("busy-tail-excuses-its-slow-reads", "availability",
            "slow reads": [SLOW, STOPS, LATE], "a failure, with throttle everywhere": [SLOW];
            "health.excuses_a_slow_read"),
        bug!("slow-processor-sets-the-pace", "availability",
            "a slow processor": [SLOW, STOPS, LATE]; "health.tolerates_a_slower_node"),
        bug!("node-catches-up-slowly", "availability",
            "throttle everywhere": [STAYS_OUT], "disk_slow everywhere": [STAYS_OUT],
            "reorder everywhere": [STAYS_OUT], "repeated pauses": ["load keeps a node out after"];
            "pace.slows_writes"),
        bug!("proposers-compete-on-slow-disks", "availability",
            "disk_slow everywhere": [STAYS_OUT]; "proposal.overtaken"),
        bug!("merge-on-slow-disks-stops-service", "availability",
            "a failure, with disk_slow everywhere": [STOPS, LATE]; "merge.held_up_writes"),
        bug!("slow-processors-change-the-chain", "efficiency",
            "only cpu_slow everywhere": ["the chain changes with"];
            "health.blames_one_though_all_are_late"),
        bug!("slow-reads-change-the-chain", "efficiency",
            "only read_slow everywhere": ["the chain changes with"]; "health.times_a_read"),
        bug!("first-long-merge-drops-a-member", "efficiency",
            "only read_slow everywhere": ["the chain changes with"]; "proposal.to_drop_straggler"),
    ]
}
