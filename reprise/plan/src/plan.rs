//! A plan: everything that decides a run, apart from the build.

use crate::{Expected, Fault, FaultKind, Reporting, Seed, Span, TraceHash, Workload};
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::collections::BTreeMap;

/// A complete description of one run. A seed expands into a plan; people and the shrinker edit it.
///
/// A run has two phases. Faults strike until `calm_at`, when all remaining faults end and every
/// node is started. The system then has the *calm*, of length `calm_for`, to show that it has
/// recovered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Plan {
    /// A remark for readers. It has no effect on the run.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub note: String,
    /// What its runs should show, if it is kept as a test. It has no effect on the run.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub expected: Expected,
    /// The seed from which every random choice in the run is derived.
    pub luck: Seed,
    /// Replacements for `luck` from given times on, in order of time. The run is unchanged before
    /// each.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub luck_changes: Vec<LuckChange>,
    /// When the nodes first boot. Random choices depend on the absolute time, so a run that starts
    /// late makes the same choices as the end of a long run, at a fraction of the cost.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub starts_at: Span,
    /// When faults stop.
    pub calm_at: Span,
    /// The length of the fault-free phase, whose end is the liveness deadline.
    pub calm_for: Span,
    /// The settings, of the simulator and of the system, that differ from their defaults.
    #[serde(default)]
    pub settings: BTreeMap<String, u64>,
    /// Which violations the run reports, if not all.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub report: Reporting,
    /// The variant of the profile that it was drawn from, if any. A search keeps the plan within that.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub variant: String,
    /// The settings that the profile gives to every seed. The shrinker leaves these as they are.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fixed_settings: Vec<String>,
    /// Those of [`Plan::PLAIN_FAULTS`] that the profile rules out. A correct system may fail under
    /// them, so the shrinker and `verify` add none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub forbidden_faults: Vec<FaultKind>,
    /// Whether to do even the damage that the system does not claim to survive. It need then only stay
    /// correct, and may stop serving.
    #[serde(default, skip_serializing_if = "crate::fault::is_default")]
    pub beyond_budget: bool,
    /// What clients do.
    pub workload: Workload,
    /// What goes wrong. A fault's random choices do not depend on its place in this list.
    pub faults: Vec<Fault>,
    /// What a story does besides.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub script: Option<Box<crate::script::Script>>,
    /// How the plan ran when it was saved. It has no effect on the run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub recorded: Option<RecordedRun>,
}

/// What a replay of a saved plan is compared with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RecordedRun {
    /// The build that ran the plan.
    pub build_id: String,
    /// A hash of the rest of the plan, which shows whether it has been edited since.
    pub plan_hash: String,
    /// The hash of the run.
    pub trace_hash: TraceHash,
    /// The number of events in the run.
    pub events: u64,
    /// How it ended, which the hash does not cover. Older plans leave this out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub ending: Option<Ending>,
}

/// A run's verdict, as far as every replay must repeat it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    /// It passed.
    Passed,
    /// A handler used up its CPU time.
    Spin,
    /// An executable did.
    ProgramHang,
    /// It failed in another way, of which this is a hash.
    Failed(TraceHash),
}

/// A new seed for all random choices from some moment on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LuckChange {
    /// When it takes over.
    pub at: Span,
    /// The new key.
    pub luck: Seed,
}

/// A plan or profile that cannot be run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("field `{field}`: {problem}")]
pub struct PlanError {
    /// The path to the field, such as `faults[3].at`.
    pub field: String,
    /// What is wrong with it, and what would be right.
    pub problem: String,
}

impl PlanError {
    /// An error about one field.
    pub fn new(field: impl ToString, problem: impl ToString) -> PlanError {
        PlanError { field: field.to_string(), problem: problem.to_string() }
    }
}

impl Plan {
    /// The kinds of fault that the driver may put into a plan which has none of them.
    pub const PLAIN_FAULTS: [FaultKind; 6] = [
        FaultKind::Crash,
        FaultKind::PowerLoss,
        FaultKind::Pause,
        FaultKind::Partition,
        FaultKind::Loss,
        FaultKind::ClockOffset,
    ];

    /// Reads a plan. Only the build can tell whether its names and numbers make sense.
    pub fn from_json(text: &str) -> Result<Plan, PlanError> {
        let mut json = serde_json::Deserializer::from_str(text);
        let plan = serde_path_to_error::deserialize(&mut json)
            .map_err(|error| PlanError::new(error.path(), error.inner()))?;
        json.end().map_err(|error| PlanError::new(".", error))?;
        Ok(plan)
    }

    /// The plan without the fields that only the driver reads, which older builds would refuse.
    pub fn for_build(&self) -> Cow<'_, Plan> {
        if self.variant.is_empty()
            && self.fixed_settings.is_empty()
            && self.forbidden_faults.is_empty()
            && self.recorded.is_none()
            && self.expected == Expected::default()
        {
            return Cow::Borrowed(self);
        }
        let (variant, fixed_settings, forbidden_faults, recorded, expected) = Default::default();
        let plan = self.clone();
        Cow::Owned(Plan { variant, fixed_settings, forbidden_faults, recorded, expected, ..plan })
    }

    /// Whether its story runs [alone](crate::script::Script::alone).
    pub fn is_story_alone(&self) -> bool {
        self.script.as_ref().is_some_and(|script| script.alone)
    }

    /// Writes the plan for people to read and edit.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a plan is plain data") + "\n"
    }
}
