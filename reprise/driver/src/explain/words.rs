//! Small pieces of wording shared by the report, the page and the listing.

use reprise_plan::{Effect, EventKind, Fate, FileState, Note, Span, TraceEvent, UnsyncedChange};
use std::fmt::Display;

/// A time of day in the run, with all six decimals so that columns line up.
pub fn clock(time: Span) -> String {
    let micros = time.as_micros();
    format!("{}.{:06}s", micros / 1_000_000, micros % 1_000_000)
}

/// A log line without the date and time that begin it, since an event has its own.
pub fn without_time(line: &str) -> &str {
    let is_in_time = |one: char| one.is_ascii_digit() || "-/:.,TZ+ ".contains(one);
    let start = &line[..line.len() - line.trim_start_matches(is_in_time).len()];
    // It ends with the word that has the time of day.
    let end = start.rfind(':').and_then(|colon| Some(colon + start[colon..].find(' ')?));
    let has_date = start.matches(['-', '/']).count() >= 2;
    end.filter(|_| has_date).map_or(line, |end| line[end..].trim_start())
}

/// A length of time, to three significant digits.
pub fn roughly(span: Span) -> Span {
    let micros = span.as_micros();
    let unit = 10u64.pow(micros.checked_ilog10().unwrap_or(0).saturating_sub(2));
    Span::micros((micros + unit / 2) / unit * unit)
}

/// `1 fault`, `2 faults`.
pub fn count(number: usize, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

/// The items with `separator` between them.
pub fn join<T: Display>(items: impl IntoIterator<Item = T>, separator: &str) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}

/// Cuts `text` down to `limit` characters, and shows that it was cut.
pub fn shorten(text: &mut String, limit: usize) {
    if let Some((end, _)) = text.char_indices().nth(limit) {
        text.truncate(end);
        text.push('…');
        text.shrink_to_fit();
    }
}

/// A copy of `text` with at most `limit` characters.
pub fn shortened(text: &str, limit: usize) -> String {
    let mut text = text.to_owned();
    shorten(&mut text, limit);
    text
}

/// `text` without control characters, which could drive a terminal or reverse the direction of a
/// line.
pub fn printable(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for c in text.chars() {
        if c.is_control() || matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}') {
            safe.extend(c.escape_default());
        } else {
            safe.push(c);
        }
    }
    safe
}

/// A message's kind and payload, without the kind twice if the payload begins with it.
pub fn payload(label: &str, detail: &str) -> String {
    let repeats = detail.get(..label.len()).is_some_and(|start| start.eq_ignore_ascii_case(label));
    match (repeats, detail) {
        (true, _) => detail.into(),
        (false, "") => label.into(),
        // A message's kind and payload, without the kind twice if the payload begins with it. Bytes
        // on a connection are shown without a kind.
        (false, _) if label == "bytes" => detail.into(),
        (false, _) => format!("{label} {detail}"),
    }
}

/// The path of the call that a line about HTTP or gRPC begins with, such as `/k1` in `404 for GET /k1: {}`.
pub fn call_in(detail: &str) -> Option<&str> {
    let head = detail.split(": ").next()?.split("; ").next()?;
    head.rsplit(' ').next().filter(|path| path.starts_with('/'))
}

/// What set an event off, as a phrase that follows its actor's name.
pub fn trigger(event: &TraceEvent) -> String {
    let what = payload(&event.label, &event.detail);
    match (event.kind, event.from) {
        (EventKind::Message | EventKind::Connection, Some(from)) => format!("from {from}: {what}"),
        (EventKind::Boot, _) => "boots".into(),
        (EventKind::Timer, _) if event.label != "timer" => format!("timer {what}"),
        (EventKind::Arrival, _) => format!("issues {what}"),
        (EventKind::Fault, _) => format!("fault {what}"),
        _ => what,
    }
}

/// The name by which reports refer to the plan's fault with this index.
pub fn fault_name(index: usize) -> String {
    format!("F{}", index + 1)
}

/// A disk call without the `#1a2b3c4d` of its contents, which serves only to compare two runs.
pub fn without_digest(call: &str) -> String {
    let is_digest = |hex: &str| hex.bytes().all(|digit| digit.is_ascii_hexdigit());
    match call.rsplit_once(" #") {
        Some((start, rest)) if rest.get(..8).is_some_and(is_digest) => [start, &rest[8..]].concat(),
        _ => call.into(),
    }
}

/// The `file:line` places in a text, such as `src/log.rs:12`.
pub fn places(text: &str) -> Vec<(&str, usize)> {
    const SOURCES: [&str; 7] = ["rs", "c", "cc", "cpp", "h", "hpp", "go"];
    let words = text.split(|c: char| c.is_whitespace() || "()[]`'\",".contains(c));
    let places = words.filter_map(|word| {
        let mut parts = word.split(':');
        let (file, line) = (parts.next()?, parts.next()?.trim_end_matches('.').parse().ok()?);
        (SOURCES.contains(&file.rsplit_once('.')?.1) && line > 0).then_some((file, line))
    });
    places.collect()
}

/// An unsynced change and what became of it.
pub fn unsynced(change: &UnsyncedChange) -> String {
    let fate = match change.fate {
        Fate::Kept => "kept",
        Fate::Dropped => "lost",
        Fate::Torn => "torn",
    };
    format!("{fate}: {}", change.call)
}

/// How much of a file a power loss could take.
pub fn durability(file: &FileState) -> String {
    match (file.synced_size, file.unsynced_changes) {
        (None, _) => "its name is not synced".into(),
        (Some(_), 0) => "synced".into(),
        (Some(size), changes) => {
            format!("{}; {size} bytes synced", count(changes, "unsynced change"))
        }
    }
}

/// An effect as a short heading and the rest.
pub fn effect(effect: &Effect) -> (&'static str, String) {
    match effect {
        Effect::Sent { to, label, detail, .. } => {
            ("send", format!("to {to}: {}", payload(label, detail)))
        }
        Effect::Disk(call) => ("disk", call.clone()),
        Effect::Call(call) => ("call", call.clone()),
        Effect::Log(line) => ("log", line.clone()),
        Effect::Probe(name) => ("probe", name.clone()),
        Effect::Fault { index, what } => ("fault", format!("{}: {what}", fault_name(*index))),
        Effect::FaultEnded(index) => ("fault", format!("{} ends", fault_name(*index))),
        Effect::Down(reason) => ("down", reason.clone()),
        Effect::Note(Note::Source(place)) => ("", format!("at {place}")),
        Effect::Note(_) | Effect::Stored { .. } => ("", String::new()),
        Effect::Unsynced(change) => ("disk", unsynced(change)),
        Effect::File(file) => ("file", format!("{} has {} bytes", file.name, file.size)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lengths_of_time_are_rounded_to_three_digits() {
        let rounded = [0, 7, 1_234, 2_999_600].map(|micros| roughly(Span::micros(micros)));
        assert_eq!(join(rounded, " "), "0s 7us 1.23ms 3s");
    }

    #[test]
    fn a_line_loses_the_time_that_begins_it_and_nothing_else() {
        assert_eq!(without_time("2020-01-01T00:00:01.25Z  TRACE raft: up"), "TRACE raft: up");
        assert_eq!(without_time("2020/01/01 00:00:01 3 nodes are up"), "3 nodes are up");
        for kept in ["10.0.0.1:80 is down", "1-2-3 go", "2020-01-01T00:00:01Z"] {
            assert_eq!(without_time(kept), kept);
        }
    }

    #[test]
    fn a_disk_call_loses_its_digest_and_keeps_its_error() {
        assert_eq!(without_digest("sync log #3052da8e"), "sync log");
        assert_eq!(without_digest("write to log #24bb51e0: full"), "write to log: full");
        assert_eq!(without_digest("begin to sync log #2"), "begin to sync log #2");
    }

    #[test]
    fn places_in_the_source_are_found_in_any_text() {
        let text = "panicked at src/log.rs:12:5, from (db/wal.cc:7). n0:3 at 10.0.0.1:80";
        assert_eq!(places(text), [("src/log.rs", 12), ("db/wal.cc", 7)]);
    }

    #[test]
    fn text_is_cut_between_characters() {
        assert_eq!(shortened("ääää", 2), "ää…");
        assert_eq!(shortened("ää", 2), "ää");
    }
}
