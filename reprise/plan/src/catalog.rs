//! The names that a build understands: its roles, messages, settings, probes and so on.

use crate::FaultKind;
use serde::{Deserialize, Serialize};

/// The names that a build's plans and outcomes may use. Sites are sorted by name.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The system's name.
    pub system: String,
    /// The number of nodes.
    pub nodes: u8,
    /// The host name of each node, and then of each machine that runs a client program. Handlers have none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub host_names: Vec<String>,
    /// The roles at which faults can be aimed.
    pub roles: Vec<String>,
    /// The kinds of message between nodes.
    pub message_kinds: Vec<String>,
    /// The kinds of client operation.
    pub operations: Vec<String>,
    /// Each property's name, with what it promises in one sentence.
    pub properties: Vec<(String, String)>,
    /// The names of its assertions, such as `always!`, and the terms of those and of its properties, each as
    /// `property: term`. They have no bearing on any plan.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub assertions: Vec<String>,
    /// The simulator's settings and the system's.
    pub settings: Vec<Setting>,
    /// Those of them in which nodes may differ.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub node_settings: Vec<String>,
    /// The steps of its runbook, each with the step that must have been done before it, if any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub runbook: Vec<(String, Option<String>)>,
    /// The `sometimes!` sites.
    pub probes: Vec<SiteInfo>,
    /// The names of those probes that some run must hit for a hunt to pass.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub required_probes: Vec<String>,
    /// The `buggify!` sites.
    pub buggify_sites: Vec<SiteInfo>,
    /// The bugs that the system is known to have. A campaign's record leaves them out.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub known_bugs: Vec<DeclaredBug>,
    /// The kinds of fault that are turned on: in a build's answer by the reference profile, and in
    /// a campaign's record by that campaign's profile.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub faults: Option<FaultChoice>,
    /// In a campaign's record, the package of its build, if that names one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub package: Option<String>,
}

impl Catalog {
    /// Whether the system has a probe of this name.
    pub fn has_probe(&self, name: &str) -> bool {
        self.probes.iter().any(|probe| probe.name == name)
    }

    /// A required probe that a run comes across, and that the catalog lacks, is counted as a
    /// statistic whose name has this before its own.
    pub const LATE_PROBE: &str = "assertion: ";
    /// An exception that a program logged, and that is no finding, is counted in the same way.
    pub const LOGGED_EXCEPTION: &str = "logged exception: ";
    /// So is a run in which the runbook's step with that name began, and did not succeed.
    pub const FAILED_STEP: &str = "step failed: ";
    /// And one in which that step succeeded.
    pub const FINISHED_STEP: &str = "step succeeded: ";
    /// A run in which the program with that name was killed, long after it was asked to stop.
    pub const FAILED_STOP: &str = "did not stop: ";
    /// One in which it stopped when asked.
    pub const FINISHED_STOP: &str = "stopped: ";
    /// A run that wrote keys with that start, and read none of them afterwards.
    pub const UNREAD_KEYS: &str = "keys not read: ";
    /// One that did read one.
    pub const READ_KEYS: &str = "keys read: ";
    /// A run that did without some of what the user gave. A name, `: ` and the reason follow.
    pub const UNUSED_INPUT: &str = "not acted on: ";

    /// A run in which the fault budget withheld that damage.
    pub const WITHHELD: &str = "withheld: ";
    /// One in which a check let something pass, for that reason.
    pub const EXCUSED: &str = "excused: ";
    /// The whole name for a run that came to its end, but whose history may have a violation behind an
    /// ignored one.
    pub const UNCHECKED_HISTORY: &str =
        "excused: other violations in the history, which an ignored one may hide";

    /// Whether a statistic is one of those kinds, which count in short runs too.
    pub fn is_coverage(stat: &str) -> bool {
        [
            Self::LATE_PROBE,
            Self::LOGGED_EXCEPTION,
            Self::FAILED_STEP,
            Self::FINISHED_STEP,
            Self::FAILED_STOP,
            Self::FINISHED_STOP,
            Self::UNREAD_KEYS,
            Self::READ_KEYS,
            Self::UNUSED_INPUT,
            Self::WITHHELD,
            Self::EXCUSED,
        ]
        .iter()
        .any(|it| stat.starts_with(it))
    }

    /// Whether both may describe one system. Two packages can give theirs the same name.
    pub fn is_of_same_system(&self, other: &Catalog) -> bool {
        let packages = self.package.as_ref().zip(other.package.as_ref());
        self.system == other.system && packages.is_none_or(|(own, other)| own == other)
    }
}

/// A bug that a system is known to have, and that every hunt lists apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeclaredBug {
    /// Its name. A bug that several kinds of fault lead to is declared once for each under the same name.
    pub name: String,
    /// Why it is not fixed.
    pub reason: String,
    /// As in [`Failure::property`](crate::Failure).
    pub property: String,
    /// As in [`Failure::symptom`](crate::Failure). Any other failure of the plan is another bug.
    pub symptom: String,
    /// Other symptoms of that property which it sometimes has instead.
    #[serde(default)]
    pub other_symptoms: Vec<String>,
    /// The probes that mark its cause. A failure that misses any of them is another bug's. A violation
    /// needs at least one, which its plan reaches only with its faults, except in executables, whose
    /// probes are learnt from the plan if none is named.
    #[serde(default)]
    pub probes: Vec<String>,
    /// The JSON text of a shrunk plan that shows it.
    pub plan: String,
}

impl DeclaredBug {
    /// All its symptoms.
    pub fn symptoms(&self) -> impl Iterator<Item = &String> {
        [&self.symptom].into_iter().chain(&self.other_symptoms)
    }

    /// Whether a failure has its property and one of its symptoms.
    pub fn has_symptom_of(&self, failure: &crate::Failure) -> bool {
        self.property == failure.property && self.symptoms().any(|it| *it == failure.symptom)
    }
}

/// The fields of a profile that turn kinds of fault on and off.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FaultChoice {
    /// Its `only_faults`, which overrides `sometimes`. Names are text, since builds may know others.
    pub only: Option<Vec<String>>,
    /// The kinds whose `percent` is not zero.
    pub sometimes: Vec<String>,
}

impl FaultChoice {
    /// Whether any run may have this kind.
    pub fn allows(&self, kind: FaultKind) -> bool {
        self.only.as_ref().unwrap_or(&self.sometimes).iter().any(|name| name == kind.name())
    }
}

/// A number that plans may change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Setting {
    /// Its name, ending in its unit.
    pub name: String,
    /// Its value in a plan that does not mention it.
    pub default: u64,
    /// The least legal value.
    pub min: u64,
    /// The greatest legal value.
    pub max: u64,
}

/// A marked place in the system's code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteInfo {
    /// Its name.
    pub name: String,
    /// Its file and line.
    pub location: String,
}
