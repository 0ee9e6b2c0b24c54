//! The names that a build understands: its roles, messages, settings, probes and so on.

use serde::{Deserialize, Serialize};

/// The names that a build's plans and outcomes may use. Sites are sorted by name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The system's name.
    pub system: String,
    /// The number of nodes.
    pub nodes: u8,
    /// The roles at which faults can be aimed.
    pub roles: Vec<String>,
    /// The kinds of message between nodes.
    pub message_kinds: Vec<String>,
    /// The kinds of client operation.
    pub operations: Vec<String>,
    /// Each property's name, with what it promises in one sentence.
    pub properties: Vec<(String, String)>,
    /// The simulator's settings and the system's.
    pub settings: Vec<Setting>,
    /// The `sometimes!` sites.
    pub probes: Vec<SiteInfo>,
    /// The `buggify!` sites.
    pub buggify_sites: Vec<SiteInfo>,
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
