//! Assertions in the local JSON format of the Antithesis SDKs.
//!
//! An SDK writes one line for each assertion when the program starts, with `hit` false, and one
//! more the first time that the assertion passes and the first time that it fails.

use super::violation_on;
use reprise::{Inspector, NodeId, Violation};
use serde::Deserialize;

/// The SDKs write to the file that this variable names, and the simulator offers it as a device.
pub const VARIABLE: (&str, &str) = ("ANTITHESIS_SDK_LOCAL_OUTPUT", "/dev/antithesis");

#[derive(Deserialize)]
struct Line {
    antithesis_assert: Assertion,
}

#[derive(Deserialize)]
pub struct Assertion {
    assert_type: Kind,
    pub message: String,
    hit: bool,
    must_hit: bool,
    condition: bool,
    #[serde(default)]
    pub location: Location,
    #[serde(default)]
    details: serde_json::Value,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Always,
    Sometimes,
    /// `Reachable` if it must be hit, and otherwise `Unreachable`.
    Reachability,
}

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Location {
    pub file: String,
    pub begin_line: u32,
}

impl Assertion {
    /// The SDKs also write lines about themselves and about the workload, which are not assertions.
    pub fn parse(line: &str) -> Option<Assertion> {
        serde_json::from_str(line).ok().map(|line: Line| line.antithesis_assert)
    }

    /// Whether it ought to be reached and found true in some run, and so counts as a probe.
    pub fn is_probe(&self) -> bool {
        self.must_hit
    }

    fn is_broken(&self) -> bool {
        match self.assert_type {
            Kind::Always => self.hit && !self.condition,
            Kind::Sometimes => false,
            Kind::Reachability => self.hit && !self.must_hit,
        }
    }
}

/// Reports a broken assertion, or else gives the name of the probe that the line hits, if any.
pub fn check(world: &dyn Inspector, node: NodeId, line: &str) -> Result<Option<String>, Violation> {
    let Some(assertion) = Assertion::parse(line) else { return Ok(None) };
    if !assertion.is_broken() {
        let is_true = assertion.condition || matches!(assertion.assert_type, Kind::Reachability);
        return Ok((assertion.hit && is_true).then_some(assertion.message));
    }
    let Assertion { message, location: Location { file, begin_line }, details, .. } = assertion;
    let summary = format!("{node} broke the assertion `{message}` at {file}:{begin_line}.");
    let mut violation = Violation::new(&message, Violation::FAILED_ASSERTION, summary);
    violation.evidence.extend((!details.is_null()).then(|| format!("details: {details}")));
    Err(violation_on(world, node, violation))
}
