//! Reading the lines that programs log.

use serde_json::{Map, Value};

const MESSAGE_FIELDS: [&str; 2] = ["message", "msg"];
const LEVEL_FIELDS: [&str; 2] = ["level", "severity"];
/// A trace already says when a line was printed, and by which machine.
const REDUNDANT_FIELDS: [&str; 7] = ["time", "timestamp", "ts", "pid", "node", "host", "hostname"];

/// A line as a person would want to read it. One that is a JSON object with a message becomes its
/// level, its message and its other short fields. Any other line loses only its colours.
pub fn readable_line(line: &str) -> String {
    let fields = line.starts_with('{').then(|| serde_json::from_str(line).ok()).flatten();
    fields.and_then(unpack).unwrap_or_else(|| anstream::adapter::strip_str(line).to_string())
}

fn unpack(mut fields: Map<String, Value>) -> Option<String> {
    let text = |value: Value| value.as_str().map_or_else(|| value.to_string(), String::from);
    let mut take = |names: [&str; 2]| names.iter().find_map(|it| fields.remove(*it)).map(text);
    let message = take(MESSAGE_FIELDS)?.replace('\n', " ");
    let level = take(LEVEL_FIELDS).filter(|level| !level.eq_ignore_ascii_case("info"));
    let others = (fields.into_iter())
        .filter(|(name, _)| !REDUNDANT_FIELDS.contains(&name.as_str()))
        .map(|(name, value)| format!("{name}={}", text(value)))
        // Such as a backtrace.
        .filter(|field| !field.contains('\n'));
    Some(level.into_iter().chain([message]).chain(others).collect::<Vec<_>>().join(" "))
}

/// Whether a line reports a Rust panic, as the standard hook does or as a logging hook would.
pub fn is_rust_panic(line: &str) -> bool {
    let place = line.split_once("panicked at ").and_then(|(_, rest)| rest.split_once(':'));
    place.is_some_and(|(file, rest)| {
        file.ends_with(".rs") && rest.starts_with(|it: char| it.is_ascii_digit())
    })
}

#[cfg(test)]
mod tests {
    use super::readable_line;

    #[test]
    fn a_json_line_is_reduced_to_what_the_trace_does_not_say() {
        let line = r#"{"ts":17,"level":"warn","msg":"slow disk","took":"2s","stack":"a\nb"}"#;
        assert_eq!(readable_line(line), "warn slow disk took=2s");
        assert_eq!(readable_line("\x1b[33m WARN\x1b[0m slow\tdisk"), " WARN slow\tdisk");
        for other in ["{broken", r#"{"count":1}"#, "plain words"] {
            assert_eq!(readable_line(other), other);
        }
    }
}
