//! A highlight is something in an event that a report might mention, such as a log line or a fault.

use super::{Seen, field, fields};
use crate::explain::words::{fault_name, payload, without_time};
use reprise_plan::{Effect, EventKind};
use std::cell::Cell;
use std::cmp::Ordering;

/// What sort of thing a [`Highlight`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HighlightKind {
    /// The plan's fault with this index started or made a difference.
    Fault(usize),
    FaultEnded(usize),
    Down,
    Boot,
    Log,
    /// A message arrived long after it was sent, and changed the node's state.
    LateMessage,
    /// A field of the node's state changed. A counter that rises is routine, and gives no
    /// highlight.
    Change,
    /// A counter in the node's state went down.
    Fall,
    Probe,
}

/// One thing that might be mentioned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Highlight {
    pub kind: HighlightKind,
    /// What this has in common with its repetitions: a field's name, or a line without numbers.
    pub topic: String,
    pub text: String,
    /// The `file:line` of a log line.
    pub source: Option<String>,
}

impl Highlight {
    /// The highlights of an event, in the order in which they happened. `hits_messages` tells the
    /// faults whose effects are about the message sent just before.
    pub fn all(seen: &Seen, hits_messages: impl Fn(usize) -> bool) -> Vec<Highlight> {
        let mut highlights = Vec::new();
        let source = Cell::new(None);
        let mut add = |kind, topic, text| {
            highlights.push(Highlight { kind, topic, text, source: source.take() })
        };
        let event = &seen.event;
        if event.kind == EventKind::Boot {
            add(HighlightKind::Boot, String::new(), "boots".into());
        }
        let mut previous = None;
        for (place, effect) in event.effects.iter().enumerate() {
            match effect {
                // The evidence quotes those of a history's lines that matter.
                Effect::Log(line) if line.starts_with("history: ") => {}
                Effect::Log(line) => {
                    source.set(seen.notes.get(&place).and_then(|it| it.sources.first().cloned()));
                    let line = without_time(line);
                    add(HighlightKind::Log, shape(line), line.into());
                }
                Effect::Probe(name) => add(HighlightKind::Probe, name.clone(), name.clone()),
                Effect::Down(why) => {
                    add(HighlightKind::Down, shape(why), format!("goes down: {why}"))
                }
                Effect::FaultEnded(index) => {
                    let text = format!("{} ends", fault_name(*index));
                    add(HighlightKind::FaultEnded(*index), String::new(), text);
                }
                Effect::Fault { index, what } => {
                    let (kind, text) =
                        (HighlightKind::Fault(*index), fault_name(*index) + ": " + what);
                    match previous.filter(|_| hits_messages(*index)) {
                        Some(&Effect::Sent { to, ref label, ref detail, .. }) => {
                            let text =
                                format!("{text} (sending to {to}: {})", payload(label, detail));
                            let verb = shape(what.split(' ').next().unwrap_or(what));
                            add(kind, format!("{label} {verb}"), text);
                        }
                        _ => add(kind, shape(what), text),
                    }
                }
                _ => {}
            }
            previous = Some(effect);
        }
        if seen.before != seen.after && !seen.before.is_empty() {
            for (name, new) in fields(&seen.after).filter(|(name, _)| !name.is_empty()) {
                let old = field(&seen.before, name).unwrap_or("");
                let text = || format!("{name}: {} → {}", or_none(old), or_none(new));
                match counter_moves(old, new) {
                    Some(Ordering::Greater) => add(HighlightKind::Fall, name.into(), text()),
                    // For a restarted process, only the state that it has lost is worth showing.
                    None if old != new && event.kind != EventKind::Boot => {
                        add(HighlightKind::Change, name.into(), text());
                    }
                    _ => {}
                }
            }
        }
        highlights
    }
}

impl HighlightKind {
    /// Whether it is a detail, such as a probe or a change of state, and not a log line or a fault.
    pub fn is_detail(self) -> bool {
        matches!(self, HighlightKind::Change | HighlightKind::Fall | HighlightKind::Probe)
    }
}

/// How `old` compares with `new`, if they first differ in a number that counts something: one
/// that is not a flag, nor part of a name such as `n2`.
fn counter_moves(old: &str, new: &str) -> Option<Ordering> {
    let same = old.chars().zip(new.chars()).take_while(|(a, b)| a == b);
    let lead =
        old[..same.map(|(c, _)| c.len_utf8()).sum()].trim_end_matches(|c: char| c.is_ascii_digit());
    let number = |text: &str| {
        let word = text.get(lead.len()..)?.split(|c: char| !c.is_alphanumeric()).next()?;
        word.parse::<u64>().ok()
    };
    let (old, new) = (number(old)?, number(new)?);
    (!lead.ends_with(char::is_alphabetic) && old.max(new) > 1).then(|| old.cmp(&new))
}

fn or_none(value: &str) -> &str {
    if value.is_empty() { "none" } else { value }
}

/// A line with every word that holds a digit masked, so that its repetitions compare equal.
fn shape(line: &str) -> String {
    let blur = |word| if str::contains(word, char::is_numeric) { "…" } else { word };
    let mut words: Vec<&str> = line.split_whitespace().map(blur).collect();
    words.dedup();
    words.truncate(12);
    words.join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_are_told_from_flags_and_names() {
        assert_eq!(counter_moves("9", "10"), Some(Ordering::Less));
        assert_eq!(counter_moves("e1#120", "e1#12"), Some(Ordering::Greater));
        for (old, new) in [("1", "0"), ("n1>n2", "n1>n3"), ("idle", "busy"), ("", "7")] {
            assert_eq!(counter_moves(old, new), None, "{old} to {new}");
        }
    }

    #[test]
    fn lines_that_differ_only_in_numbers_have_one_shape() {
        assert_eq!(shape("chain [n0, n1] at 3.9f2c"), shape("chain [n2, n3, n4] at 12.77aa"));
        assert_ne!(shape("lease granted by n1"), shape("lease refused by n1"));
    }
}
