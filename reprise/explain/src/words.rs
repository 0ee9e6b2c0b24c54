//! Small pieces of wording shared by the story, the page and the listing.

use reprise_plan::{Effect, EventKind, Span, TraceEvent};
use std::fmt::Display;

/// A time of day in the run, with all six decimals so that columns line up.
pub fn clock(time: Span) -> String {
    let micros = time.as_micros();
    format!("{}.{:06}s", micros / 1_000_000, micros % 1_000_000)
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

/// `text` with nothing left in it that could command a terminal or reverse the line.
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
        // What a connection carries speaks for itself.
        (false, _) if label == "bytes" => detail.into(),
        (false, _) => format!("{label} {detail}"),
    }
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

/// The name by which stories refer to the plan's fault with this index.
pub fn fault_name(index: usize) -> String {
    format!("F{}", index + 1)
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
    fn text_is_cut_between_characters() {
        assert_eq!(shortened("ääää", 2), "ää…");
        assert_eq!(shortened("ää", 2), "ää");
    }
}
