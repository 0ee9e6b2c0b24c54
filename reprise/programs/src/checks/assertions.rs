//! Assertions in the local JSON format of the Antithesis SDKs.
//!
//! An SDK writes one line for each assertion when the program starts, with `hit` false, and one
//! more the first time that the assertion passes and the first time that it fails.

use super::violation_on;
use reprise::{Inspector, NodeId, Violation};
use serde::Deserialize;

/// A finding quotes this much of a line that cannot be read.
const QUOTED_CHARACTERS: usize = 500;

#[derive(Deserialize)]
struct Line {
    antithesis_assert: Assertion,
}

#[derive(Deserialize)]
pub struct Assertion {
    assert_type: Kind,
    pub message: String,
    pub hit: bool,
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
    pub fn parse(line: &str) -> serde_json::Result<Assertion> {
        serde_json::from_str(&quote_odd_numbers(line)).map(|line: Line| line.antithesis_assert)
    }

    /// Whether it ought to be reached and found true in some run, and so counts as a probe.
    pub fn is_probe(&self) -> bool {
        self.must_hit
    }

    /// Whether it has been reached and found true.
    pub fn is_met(&self) -> bool {
        self.hit && (self.condition || matches!(self.assert_type, Kind::Reachability))
    }

    fn is_broken(&self) -> bool {
        match self.assert_type {
            Kind::Always => self.hit && !self.condition,
            Kind::Sometimes => false,
            Kind::Reachability => self.hit && !self.must_hit,
        }
    }
}

/// Whether a line is the one that an SDK's `setup_complete` writes.
pub fn completes_setup(line: &str) -> bool {
    line.contains("\"antithesis_setup\"")
        && serde_json::from_str::<serde_json::Value>(&quote_odd_numbers(line))
            .is_ok_and(|line| line["antithesis_setup"]["status"] == "complete")
}

/// Python writes `NaN` and `Infinity` bare, which JSON does not allow. This makes strings of them.
fn quote_odd_numbers(line: &str) -> String {
    let (mut quoted, mut rest, mut in_string) = (String::new(), line, false);
    while let Some(first) = rest.chars().next() {
        let mut words = ["NaN", "Infinity", "-Infinity"].into_iter();
        if let Some(word) = words.find(|word| !in_string && rest.starts_with(word)) {
            quoted.extend(["\"", word, "\""]);
            rest = &rest[word.len()..];
            continue;
        }
        in_string ^= first == '"';
        let is_escape = rest.starts_with("\\\"") || rest.starts_with("\\\\");
        let (piece, later) = rest.split_at(if is_escape { 2 } else { first.len_utf8() });
        quoted.push_str(piece);
        rest = later;
    }
    quoted
}

/// The assertion in a line, if it holds one. The SDKs also write lines about themselves and about
/// the workload, and a process may end in the middle of a line. Any other line that cannot be read
/// might be a broken assertion, so the run cannot pass.
pub fn read(
    world: &dyn Inspector,
    node: NodeId,
    line: &str,
    is_whole: bool,
) -> Result<Option<Assertion>, Violation> {
    match Assertion::parse(line) {
        Err(error) if is_whole && line.contains("\"antithesis_assert\"") => {
            let summary = format!("{node} wrote an assertion that cannot be read: {error}.");
            let mut violation =
                Violation::new(Violation::UNSUPPORTED, "malformed assertion", summary);
            violation.evidence.push(line.chars().take(QUOTED_CHARACTERS).collect());
            Err(violation_on(world, node, violation))
        }
        parsed => Ok(parsed.ok()),
    }
}

/// Reports a broken assertion.
pub fn check(world: &dyn Inspector, node: NodeId, assertion: &Assertion) -> Result<(), Violation> {
    if !assertion.is_broken() {
        return Ok(());
    }
    let Assertion { message, location: Location { file, begin_line }, details, .. } = assertion;
    let summary = format!("{node} broke the assertion `{message}` at {file}:{begin_line}.");
    let mut violation = Violation::new(message, Violation::FAILED_ASSERTION, summary);
    violation.evidence.extend((!details.is_null()).then(|| format!("details: {details}")));
    Err(violation_on(world, node, violation))
}
