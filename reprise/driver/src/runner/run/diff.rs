//! Showing one event as it went in two runs.

use super::recording::Step;
use reprise_plan::recorder::digest;
use reprise_plan::{Effect, Note, TraceEvent};

const EFFECTS_SHOWN: usize = 3;
/// The width of a shown line.
const LINE_CHARS: usize = 160;
/// How much of a long line is kept from its start, and from just before the first difference.
const CONTEXT_CHARS: usize = 40;
const BYTES_SHOWN: usize = 16;

/// One event, as it went in two runs.
pub fn show_both(one: &TraceEvent, other: &TraceEvent) -> Vec<String> {
    if one.detail != other.detail {
        return both_sides([one, other].map(|event| format!("handled {}", event.detail)));
    }
    let mut lines = Vec::from_iter(handled(one));
    let same = one.effects.iter().zip(&other.effects).take_while(|(a, b)| a == b).count();
    if one.effects == other.effects {
        lines.push(format!("both: {}", excerpt(&listed(&one.effects), 0)));
        lines.push("what differed is in bytes that the trace does not spell out".into());
        lines.extend(both_sides([one, other].map(|event| format!("hash {}", event.hash))));
    } else if let Some(bytes) = show_bytes(one.effects.get(same), other.effects.get(same)) {
        lines.extend(bytes);
    } else {
        let before = one.effects[..same].last().map(|effect| excerpt(&describe(effect), 0));
        lines.extend(before.map(|effect| format!("both: {effect}")));
        lines.extend(both_sides([one, other].map(|event| listed(&event.effects[same..]))));
    }
    lines
}

/// For two sends that read alike, the bytes in which they differ.
fn show_bytes(one: Option<&Effect>, other: Option<&Effect>) -> Option<Vec<String>> {
    let (Effect::Sent { bytes: ours, .. }, Effect::Sent { bytes: theirs, .. }) = (one?, other?)
    else {
        return None;
    };
    let send = Some(describe(one?)).filter(|send| Some(send) == other.map(describe).as_ref())?;
    let same = ours.iter().zip(theirs).take_while(|(a, b)| a == b).count();
    let mut lines = vec![format!("both: {}", excerpt(&send, 0))];
    lines.extend(both_sides([ours, theirs].map(|bytes| {
        let shown = bytes[same..].iter().take(BYTES_SHOWN);
        let shown: String = shown.map(|byte| format!(" {byte:02x}")).collect();
        let more = if bytes.len() > same + BYTES_SHOWN { " …" } else { "" };
        format!("sent that in {} bytes; from offset {same}:{shown}{more}", bytes.len())
    })));
    Some(lines)
}

/// `seen` is the one way that the event went in reruns, and `next` is what each of the original
/// runs went on to.
pub fn show_unrepeated(
    seen: Option<&TraceEvent>,
    next: &[Option<Step>; 2],
    reruns: usize,
) -> Vec<String> {
    let mut lines = Vec::from_iter(seen.and_then(handled));
    lines.push(format!("the difference did not recur in {reruns} traced reruns; at first:"));
    lines.extend(both_sides(next.each_ref().map(|next| {
        let Some(Step { handler, digest: after }) = next else { return "ended there".into() };
        match seen.filter(|event| digest(event.hash) == *after) {
            Some(event) => format!("{}; then came {handler}", listed(&event.effects)),
            None => format!("did something that left digest {after:08x}; then came {handler}"),
        }
    })));
    lines
}

fn handled(event: &TraceEvent) -> Option<String> {
    (!event.detail.is_empty()).then(|| format!("both handled: {}", excerpt(&event.detail, 0)))
}

pub fn both_sides([one, other]: [String; 2]) -> Vec<String> {
    let same = one.chars().zip(other.chars()).take_while(|(a, b)| a == b).count();
    vec![
        format!("one side:   {}", excerpt(&one, same)),
        format!("other side: {}", excerpt(&other, same)),
    ]
}

/// Keeps the start, which says what the line is about, and what lies around character `focus`.
fn excerpt(text: &str, focus: usize) -> String {
    let skip = focus.saturating_sub(2 * CONTEXT_CHARS);
    let mut rest = text.chars();
    let start: String = rest.by_ref().take(CONTEXT_CHARS).collect();
    let around: String = rest.by_ref().skip(skip).take(LINE_CHARS - CONTEXT_CHARS).collect();
    let dots = |needed| if needed { "…" } else { "" };
    format!("{start}{}{around}{}", dots(skip > 0), dots(rest.next().is_some()))
}

fn listed(effects: &[Effect]) -> String {
    match effects {
        [] => "did nothing more".into(),
        _ => effects.iter().take(EFFECTS_SHOWN).map(describe).collect::<Vec<_>>().join("; "),
    }
}

fn describe(effect: &Effect) -> String {
    match effect {
        Effect::Sent { to, label, detail, .. } if detail.starts_with(label) => {
            format!("sent to {to}: {detail}")
        }
        Effect::Sent { to, label, detail, .. } => format!("sent to {to}: {label} {detail}"),
        Effect::Disk(call) | Effect::Call(call) => call.clone(),
        Effect::Log(line) => format!("logged: {line}"),
        Effect::Probe(name) => format!("hit probe {name}"),
        Effect::Fault { what, .. } => what.clone(),
        Effect::FaultEnded(index) => format!("fault {index} ended"),
        Effect::Note(Note::Source(place)) => format!("at {place}"),
        Effect::Unsynced(change) => format!("{:?}: {}", change.fate, change.call),
        Effect::Note(_) | Effect::Stored { .. } | Effect::File(_) => format!("{effect:?}"),
        Effect::Down(reason) => format!("went down: {reason}"),
    }
}

#[test]
fn a_long_line_keeps_its_start_and_its_difference() {
    let line = |word| format!("sent to n1: {} {word} {}", "é".repeat(500), "z".repeat(500));
    for (shown, word) in both_sides([line("one"), line("two")]).iter().zip(["one", "two"]) {
        assert!(shown.contains("sent to n1: é") && shown.contains(&format!("é {word} z")));
        assert!(shown.chars().count() < LINE_CHARS + 20, "{shown}");
    }
}
