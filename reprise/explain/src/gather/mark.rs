//! The things in an event that a story might mention.

use super::{Seen, field, fields};
use crate::words::{fault_name, payload};
use reprise_plan::{Effect, EventKind};

/// What sort of thing a [`Mark`] is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MarkKind {
    /// The plan's fault with this index started or made a difference.
    Fault(usize),
    FaultEnded(usize),
    Down,
    Boot,
    Log,
    /// A field of the node's state changed.
    Change,
    Probe,
}

/// One thing that might be mentioned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mark {
    pub kind: MarkKind,
    /// What this has in common with its repetitions: a field's name, or a line without numbers.
    pub topic: String,
    pub text: String,
}

impl Mark {
    /// The marks of an event, in the order in which they happened.
    pub fn all(seen: &Seen) -> Vec<Mark> {
        let mut marks = Vec::new();
        let mut add = |kind, topic, text| marks.push(Mark { kind, topic, text });
        let event = &seen.event;
        if event.kind == EventKind::Boot {
            add(MarkKind::Boot, String::new(), "boots".into());
        }
        let mut previous = None;
        for effect in &event.effects {
            match effect {
                Effect::Log(line) => add(MarkKind::Log, shape(line), line.clone()),
                Effect::Probe(name) => add(MarkKind::Probe, name.clone(), name.clone()),
                Effect::Down(why) => add(MarkKind::Down, shape(why), format!("goes down: {why}")),
                Effect::FaultEnded(index) => {
                    let text = format!("{} ends", fault_name(*index));
                    add(MarkKind::FaultEnded(*index), String::new(), text);
                }
                Effect::Fault { index, what } => {
                    let (kind, text) = (MarkKind::Fault(*index), fault_name(*index) + ": " + what);
                    match previous {
                        Some(&Effect::Sent { to, ref label, ref detail }) => {
                            let text = format!("{text} (to {to}: {})", payload(label, detail));
                            add(kind, label.clone(), text);
                        }
                        _ => add(kind, shape(what), text),
                    }
                }
                Effect::Sent { .. } | Effect::Disk(_) | Effect::Call(_) => {}
            }
            previous = Some(effect);
        }
        // A new process has no earlier state to differ from.
        if event.kind != EventKind::Boot && seen.before != seen.after {
            for (name, new) in fields(&seen.after).filter(|(name, _)| !name.is_empty()) {
                let old = field(&seen.before, name);
                if old != Some(new) {
                    let text = format!("{name}: {} → {}", or_none(old), or_none(Some(new)));
                    add(MarkKind::Change, name.into(), text);
                }
            }
        }
        marks
    }
}

fn or_none(value: Option<&str>) -> &str {
    value.filter(|value| !value.is_empty()).unwrap_or("none")
}

/// A line with every word that holds a digit left out, so that its repetitions compare equal.
fn shape(line: &str) -> String {
    let words = line.split(|c: char| !c.is_alphanumeric());
    let plain = words.filter(|word| !word.is_empty() && !word.contains(char::is_numeric));
    plain.take(12).collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::shape;

    #[test]
    fn lines_that_differ_only_in_numbers_have_one_shape() {
        assert_eq!(shape("chain [n0, n1] at 3.9f2c"), shape("chain [n2, n3, n4] at 12.77aa"));
        assert_ne!(shape("lease granted by n1"), shape("lease refused by n1"));
    }
}
