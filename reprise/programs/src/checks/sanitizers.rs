//! Reads the reports of sanitizers and of Go's race detector. A program may live on after one.

use super::wording::shape;

/// What a line says of a bug, if it is the first of such a report.
pub fn symptom(line: &str) -> Option<String> {
    undefined_behaviour(line).or_else(|| named_by_its_tool(line)).or_else(|| {
        // Go prints this alone on its line.
        line.ends_with("WARNING: DATA RACE").then(|| "data race".into())
    })
}

/// Why a build cannot run, if these lines show a sanitizer that the simulator has no room for.
pub fn refusal(evidence: &[String]) -> Option<String> {
    let tools =
        [("ThreadSanitizer", ["__tsan", "libtsan"]), ("MemorySanitizer", ["__msan", "libmsan"])];
    let is_named = |sign: &str| evidence.iter().any(|line| line.contains(sign));
    let (tool, _) = tools
        .into_iter()
        .find(|(tool, signs)| is_named(tool) || signs.iter().any(|sign| is_named(sign)))?;
    Some(format!(
        "a build with {tool} cannot run, since it needs the program at addresses that all machines \
         would share; build without it, or with AddressSanitizer"
    ))
}

/// UndefinedBehaviorSanitizer prints `FILE:LINE:COLUMN: runtime error: WHAT`. With no debug
/// information for a check, its place is `<unknown>` or `(FILE+OFFSET)`.
fn undefined_behaviour(line: &str) -> Option<String> {
    let (before, _) = line.split_once(": runtime error: ")?;
    let place = before.rsplit(' ').next()?;
    let mut parts = place.split(':');
    let file = parts.next()?;
    let place = match parts.next() {
        Some(number) if number.parse::<u32>().is_ok() && is_c_source(file) => {
            format!("{file}:{number}")
        }
        None if place == "<unknown>" || place.contains("+0x") => "an unknown place".into(),
        _ => return None,
    };
    Some(format!("undefined behaviour at {place}"))
}

/// Interpreters word a script's errors in the same way.
fn is_c_source(file: &str) -> bool {
    const EXTENSIONS: &str = "c cc cpp cxx c++ h hh hpp hxx inc inl ipp tcc def m mm l y";
    match file.rsplit('/').next().and_then(|name| name.rsplit_once('.')) {
        Some((_, extension)) => EXTENSIONS.split(' ').any(|it| it.eq_ignore_ascii_case(extension)),
        // The headers of C++ have none.
        None => file.contains("/include/"),
    }
}

/// The others print `ERROR: AddressSanitizer: WHAT`, or the same with `WARNING`.
fn named_by_its_tool(line: &str) -> Option<String> {
    let (before, what) = line.split_once("Sanitizer: ")?;
    let (level, tool) = before.rsplit_once(": ")?;
    let is_report = level.ends_with("ERROR") || level.ends_with("WARNING");
    let is_tool = !tool.is_empty() && tool.chars().all(|letter| letter.is_ascii_alphabetic());
    // This is no word on the program, but on a tool that could not start.
    let has_failed = ["failed to", "unexpected memory"].iter().any(|it| what.starts_with(it));
    let what = what.split(" on ").next()?.split(" (").next()?;
    (is_report && is_tool && !has_failed).then(|| format!("{tool}Sanitizer: {}", shape(what)))
}

#[test]
fn a_report_is_named_without_its_numbers_and_prose_is_none() {
    for (line, expected) in [
        (
            "a.c:11:16: runtime error: signed integer overflow",
            Some("undefined behaviour at a.c:11"),
        ),
        (
            "db: src/a.cc:2: runtime error: division by zero",
            Some("undefined behaviour at src/a.cc:2"),
        ),
        (
            "==7==ERROR: LeakSanitizer: detected memory leaks",
            Some("LeakSanitizer: detected memory leaks"),
        ),
        ("WARNING: ThreadSanitizer: data race (pid=7)", Some("ThreadSanitizer: data race")),
        ("WARNING: DATA RACE", Some("data race")),
        ("script.lua:3: runtime error: no such key", None),
        ("request 7: runtime error: no such key", None),
        ("built with AddressSanitizer: no", None),
    ] {
        assert_eq!(symptom(line).as_deref(), expected, "{line}");
    }
}
