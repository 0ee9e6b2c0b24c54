//! Assertions in the local JSON format of the Antithesis SDKs.
//!
//! An SDK writes one line for each assertion when the program starts, with `hit` false, and one
//! more the first time that the assertion passes and the first time that it fails.

use super::liveness::LIVENESS;
use super::violation_on;
use crate::unused::UnusedInput;
use reprise::{Inspector, NodeId, Violation};
use reprise_host::tester::HookKind;
use reprise_linux::HookCall;
use reprise_plan::FailureKind;
use serde::Deserialize;
use serde_json::value::RawValue;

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
    // These are only quoted, so nothing in them may keep the assertion from being judged.
    location: Option<Box<RawValue>>,
    details: Option<Box<RawValue>>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    Always,
    Sometimes,
    /// `Reachable` if it must be hit, and otherwise `Unreachable`.
    Reachability,
}

impl Assertion {
    pub fn parse(line: &str) -> serde_json::Result<Assertion> {
        serde_json::from_str(&as_strict_json(line)).map(|line: Line| line.antithesis_assert)
    }

    /// A `sometimes!` or an `always!` that a program has reached.
    pub fn of_hook(hook: &HookCall, holds: bool) -> Assertion {
        let location = serde_json::json!({ "file": hook.file, "begin_line": hook.line });
        Assertion {
            assert_type: if hook.kind == HookKind::Always { Kind::Always } else { Kind::Sometimes },
            message: hook.name.clone(),
            hit: true,
            must_hit: true,
            condition: holds,
            location: serde_json::value::to_raw_value(&location).ok(),
            details: None,
        }
    }

    /// Its file and line.
    pub fn location(&self) -> (String, u32) {
        let given = self.location.as_ref().and_then(|it| serde_json::from_str(it.get()).ok());
        let given: serde_json::Value = given.unwrap_or_default();
        let (file, line) = (given["file"].as_str(), given["begin_line"].as_u64());
        (file.unwrap_or_default().into(), line.unwrap_or_default() as u32)
    }

    /// Whether it ought to be reached and found true in some run, and so counts as a probe.
    pub fn is_probe(&self) -> bool {
        self.must_hit
    }

    /// Whether it has been reached and found true.
    pub fn is_met(&self) -> bool {
        self.hit && (self.condition || matches!(self.assert_type, Kind::Reachability))
    }

    /// Whether it is a `sometimes`. The other kinds may well hold after an error too.
    pub fn is_sometimes(&self) -> bool {
        matches!(self.assert_type, Kind::Sometimes)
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
    #[derive(Deserialize)]
    struct Line {
        antithesis_setup: Setup,
    }
    #[derive(Deserialize)]
    struct Setup {
        status: String,
    }
    line.contains("\"antithesis_setup\"")
        && serde_json::from_str(&as_strict_json(line))
            .is_ok_and(|line: Line| line.antithesis_setup.status == "complete")
}

/// The language of an SDK, if this is the record with which it starts.
pub fn announced_language(line: &str) -> Option<String> {
    let record: serde_json::Value = serde_json::from_str(line).ok()?;
    record["antithesis_sdk"]["language"]["name"].as_str().map(String::from)
}

/// A record of a kind that reprise does not know. A later SDK may have a verdict in one.
pub fn unknown_record(line: &str) -> Option<UnusedInput> {
    /// Guidance only steers a search, and a warning is about an assertion's details.
    const KNOWN: [&str; 5] = ["assert", "guidance", "sdk", "setup", "warning"];
    let rest = line.strip_prefix('{')?.trim_start().strip_prefix("\"antithesis_")?;
    let (kind, _) = rest.split_once('"').filter(|(kind, _)| !KNOWN.contains(kind))?;
    Some(UnusedInput::new(format!("antithesis_{kind}"), "reprise does not know such records"))
}

/// Whether a line of a log is a record, as it is if an SDK's file is standard output.
pub fn is_record(line: &str) -> bool {
    line.strip_prefix('{').is_some_and(|it| it.trim_start().starts_with("\"antithesis_"))
}

/// Python writes `NaN` and `Infinity` bare, and half of a surrogate pair for a byte that is not UTF-8.
/// A script may leave a tab in a string. This makes plain text of all those.
fn as_strict_json(line: &str) -> String {
    const ESCAPE_BYTES: usize = 6;
    let unit = |text: &str| u16::from_str_radix(text.strip_prefix(r"\u")?.get(..4)?, 16).ok();
    let (mut strict, mut rest, mut in_string) = (String::new(), line, false);
    while let Some(first) = rest.chars().next() {
        let mut words = ["NaN", "Infinity", "-Infinity"].into_iter();
        if let Some(word) = words.find(|word| !in_string && rest.starts_with(word)) {
            strict.extend(["\"", word, "\""]);
            rest = &rest[word.len()..];
            continue;
        } else if in_string && first < ' ' {
            strict += &format!(r"\u{:04x}", u32::from(first));
            rest = &rest[1..];
            continue;
        }
        in_string ^= first == '"';
        let bytes = match unit(rest) {
            Some(0xd800..0xdc00) if matches!(unit(&rest[ESCAPE_BYTES..]), Some(0xdc00..0xe000)) => {
                2 * ESCAPE_BYTES
            }
            Some(0xd800..0xe000) => {
                strict.push('\\');
                ESCAPE_BYTES
            }
            _ if rest.starts_with("\\\"") || rest.starts_with(r"\\") => 2,
            _ => first.len_utf8(),
        };
        strict += &rest[..bytes];
        rest = &rest[bytes..];
    }
    strict
}

/// Whether enough of a record was written to show an assertion that may be broken.
fn may_be_broken(start: &str) -> bool {
    let start = String::from_iter(start.split_whitespace());
    let has = |field| start.contains(field);
    (has(r#""condition":false"#) || has(r#""must_hit":false"#) && has(r#":"reachability""#))
        && has(r#""hit":true"#)
        && !has(r#""assert_type":"sometimes""#)
}

/// The assertion in a record, if it holds one. The SDKs also write records about themselves and about
/// the workload, and a process or the run may end in the middle of one. Any other that cannot be read
/// might be a broken assertion, so the run cannot pass.
pub fn read(
    world: &dyn Inspector,
    node: NodeId,
    line: &str,
    is_whole: bool,
) -> Result<Option<Assertion>, Violation> {
    let error = match Assertion::parse(line) {
        Ok(assertion) => return Ok(Some(assertion)),
        Err(error) => error,
    };
    let name = if error.is_data() { "\"antithesis_assert\"" } else { "antithesis_assert" };
    if !line.contains(name) || !is_whole && !may_be_broken(line) {
        return Ok(None);
    }
    let summary = format!("{node} wrote an assertion that cannot be read: {error}.");
    let mut violation = Violation::new(Violation::UNSUPPORTED, "malformed assertion", summary);
    violation.evidence.push(line.chars().take(QUOTED_CHARACTERS).collect());
    Err(violation_on(world, node, violation))
}

/// Reports a broken assertion.
pub fn check(world: &dyn Inspector, node: NodeId, assertion: &Assertion) -> Result<(), Violation> {
    if !assertion.is_broken() {
        return Ok(());
    }
    let (Assertion { message, details, .. }, (file, line)) = (assertion, assertion.location());
    let summary = format!("{node} broke the assertion `{message}` at {file}:{line}.");
    let mut violation = Violation::new(message, Violation::FAILED_ASSERTION, summary);
    // A message must not pass for one of the tester's own verdicts.
    if violation.kind() != FailureKind::Violation || message == LIVENESS.0 {
        violation.property = format!("assertion {message}");
    }
    violation.evidence.extend(details.as_ref().map(|details| format!("details: {details}")));
    Err(violation_on(world, node, violation))
}
