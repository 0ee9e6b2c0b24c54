//! Reads what Rust and Go print about a panic.

use super::wording::{is_error, shape};

/// The symptom and the first line of a panic, if this line shows one. Where it may be data,
/// Go's stacks must follow on lines of their own, and Rust's words must be what a logger says.
/// A pipeline has added the first `prefix` bytes.
pub fn shown_by<'a>(
    earlier: &'a [String],
    line: &'a str,
    may_be_data: bool,
    prefix: usize,
) -> Option<(String, &'a str)> {
    let is_said = || !may_be_data || is_message(line) || is_message(&line[prefix..]);
    let first_line = |it: &str| {
        it.strip_prefix("fatal error: ")
            .map(shape)
            .or_else(|| panic_symptom(it).filter(|_| may_be_data))
    };
    before_stacks(earlier, &line[prefix..], first_line).or_else(|| {
        let is_enough = !may_be_data || reprise_linux::is_rust_panic(line);
        let symptom = is_enough.then(|| panic_symptom(line)).flatten();
        let symptom = symptom.or_else(|| recovered_panic_symptom(earlier, line));
        symptom.filter(|_| is_said()).zip(Some(line))
    })
}

/// Whether a line's mention of a panic has no words before it, or has a logger's level of trouble.
fn is_message(line: &str) -> bool {
    const STARTS: [&str; 4] = ["thread '", "panic", "goroutine ", "runtime.gopanic"];
    let is_trouble = |it: &str| is_error(it) || it.contains("WARN");
    if let Ok(serde_json::Value::Object(fields)) = serde_json::from_str(line) {
        let is_level = |name: &str| ["level", "lvl", "severity"].iter().any(|it| name.contains(it));
        return fields.keys().any(|name| is_level(&name.to_lowercase()));
    }
    let before = &line[..STARTS.iter().filter_map(|it| line.find(it)).min().unwrap_or_default()];
    shape(before).is_empty() || is_trouble(&before.replace('[', " ["))
}

/// What a line says of a panic, if it is the first of one: Rust's place, or Go's message.
fn panic_symptom(line: &str) -> Option<String> {
    // A panic hook may put these words in a log line of its own format.
    if let Some((_, place)) = line.split_once("panicked at ")
        && reprise_linux::is_rust_panic(line)
    {
        // The folder in which a dependency was unpacked differs from machine to machine.
        let place = place
            .split_once("/registry/src/")
            .and_then(|(_, it)| it.split_once('/'))
            .map_or(place, |(_, it)| it);
        let file_and_line: Vec<&str> = place.split(':').take(2).collect();
        return Some(format!("at {}", file_and_line.join(":")));
    }
    if let Some((_, rest)) = line.split_once("panic serving ") {
        // `net/http` names the client before the message.
        return Some(shape(rest.split_once(": ").map_or(rest, |(_, message)| message)));
    }
    // A logger's prefix ends with a time, a level or a bracket. After an ordinary word, as in
    // "on panic: restart", this is only prose.
    let ends_prefix =
        |it: char| it.is_ascii_digit() || it.is_ascii_uppercase() || "]:|".contains(it);
    let is_prefix = |before: &str| {
        before.is_empty()
            || before.ends_with('"')
            || before.ends_with([' ', '\t']) && before.trim_end().ends_with(ends_prefix)
    };
    let message = line.split_once("panic: ");
    let message =
        message.filter(|(before, after)| is_prefix(before) || after.starts_with("runtime error: "));
    message.map(|(_, message)| shape(message))
}

/// The symptom and the line of an error of Go's runtime, if this line begins its stacks. Any
/// program may word an error so, and only the stacks tell the two apart.
fn before_stacks<'a>(
    earlier: &'a [String],
    line: &str,
    symptom: impl Fn(&str) -> Option<String>,
) -> Option<(String, &'a str)> {
    const LINES_BETWEEN_MAX: usize = 8;
    (line == "runtime stack:" || line.starts_with("goroutine ") && line.ends_with("]:"))
        .then_some(())?;
    let mut recent = earlier.iter().rev().take(LINES_BETWEEN_MAX + 1);
    recent.find_map(|it| Some((symptom(it)?, it.as_str())))
}

/// Go code that recovers from a panic logs it in words of its own, but usually with the stack. That
/// has a frame of the runtime's, or at least follows some mention of a panic.
fn recovered_panic_symptom(earlier: &[String], line: &str) -> Option<String> {
    let has_frame = line.contains("runtime.gopanic")
        || ["panic({0x", "panic(0x"].iter().any(|frame| line.contains(frame));
    if !(has_frame || line.contains("goroutine ") && line.contains(" [running")) {
        return None;
    }
    let words = |line: &str| {
        let line = line.split("goroutine ").next()?;
        let start = line.to_ascii_lowercase().find("panic")?;
        Some(shape(&line[start..]))
    };
    let lines = earlier.iter().map(String::as_str).chain([line]);
    lines.rev().take(2).find_map(words).or(has_frame.then(|| "recovered".into()))
}

#[cfg(test)]
mod tests {
    use super::{panic_symptom, recovered_panic_symptom, shown_by};

    #[test]
    fn among_data_a_panic_counts_only_as_a_loggers_message() {
        let rust = "thread 'main' panicked at src/main.rs:2:5:";
        for words in [rust, r"panic: no\ngoroutine 1 [running]:"] {
            for (form, counts) in [
                ("@", true),
                ("2025-01-01T00:00:07Z @", true),
                ("[00:00:07][app][ERROR] worker: @", true),
                (r#"{"fields":{"message":"@"},"level":"ERROR"}"#, true),
                (r#"{"op":"put","value":"ERROR @"}"#, false),
                ("put job:7 @", false),
            ] {
                let line = form.replace('@', words);
                assert_eq!(shown_by(&[], &line, true, 0).is_some(), counts, "{line}");
            }
        }
    }

    #[test]
    fn a_panic_is_known_by_its_place_in_rust_and_by_its_message_in_go() {
        let rust =
            "thread 'main' (7) panicked at /x/registry/src/index-1f/log-0.4/src/lib.rs:12:5:";
        assert_eq!(panic_symptom(rust).unwrap(), "at log-0.4/src/lib.rs:12");
        let logged = r#"{"level":"WARN","message":"panicked at src/pool.rs:7:9:\nno answer"}"#;
        assert_eq!(panic_symptom(logged).unwrap(), "at src/pool.rs:7");
        assert_eq!(panic_symptom("panic: index 7 out of range").unwrap(), "index out of range");
        assert_eq!(panic_symptom("nothing panicked at all"), None);
    }

    #[test]
    fn a_go_panic_is_found_inside_a_log_line_but_not_in_prose() {
        for line in [
            "2025/01/01 00:00:00 http: panic serving 10.0.0.2:40000: no such bucket",
            "2025/01/01 00:00:00 panic: no such bucket",
            "[worker] ERROR panic: no such bucket",
            r#"{"msg":"panic: no such bucket"}"#,
        ] {
            assert_eq!(panic_symptom(line).as_deref(), Some("no such bucket"), "{line}");
        }
        for line in ["on panic: restart", "Options { panic: false }", "exit_on_panic: true"] {
            assert_eq!(panic_symptom(line), None, "{line}");
        }
        let fault = "worker 3 recovered from panic: runtime error: index out of range [7]";
        assert_eq!(panic_symptom(fault).unwrap(), "runtime error index out of range");
        let after = |earlier: &str, line| recovered_panic_symptom(&[earlier.into()], line);
        let (header, frame) = ("goroutine 7 [running]:", "panic({0x6b2f40?, 0xc000012345?})");
        assert_eq!(after("recovered from a PANIC in job 3", header).unwrap(), "PANIC in job");
        assert!(after("the handler failed", frame).is_some());
        assert_eq!(after("stacks, as requested", header), None);
    }
}
