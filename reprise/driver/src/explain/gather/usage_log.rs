//! Every place where one followed text appears: in operations, messages, disk calls and files.

use super::Seen;
use crate::explain::followed::mentions;
use crate::explain::words::{self, join, shortened};
use reprise_plan::{Actor, Effect, EventKind, Span};
use serde::Serialize;
use std::collections::{BTreeMap, VecDeque};

/// Of each actor's uses, the first few and the last so many are kept.
const FIRST_KEPT: usize = 8;
const LAST_KEPT: usize = 150;
/// So many sends are remembered, to recognise the events that receive them.
const IN_FLIGHT_MAX: usize = 4_096;
const TEXT_LIMIT: usize = 200;

/// What an actor did with the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verb {
    Received,
    Sent,
    /// It was sent, and a fault then hit the message.
    Hit,
    Wrote,
    Read,
    /// Another disk call, on a file that is itself followed.
    Disk,
    Logged,
    /// A file that holds it would now survive a power loss.
    Synced,
    /// A file no longer holds it, though another does.
    Dropped,
    /// No file on the node holds it any longer.
    Lost,
}

/// One appearance.
#[derive(Clone, Debug)]
pub struct Use {
    pub event: u64,
    pub at: Span,
    pub actor: Actor,
    pub verb: Verb,
    /// The other end of a message.
    pub peer: Option<Actor>,
    /// The message's kind, or the file.
    pub object: String,
    /// The whole message, call or line.
    pub text: String,
}

/// The appearances of one text.
pub struct UsageLog {
    pub text: String,
    /// How many there were, including those that were not kept.
    pub count: usize,
    uses: BTreeMap<Actor, VecDeque<Use>>,
    /// The files of each node that hold it, and whether they would survive a power loss.
    pub files: BTreeMap<Actor, Vec<(String, bool)>>,
    /// The sending event, receiver and description of recent messages that carry it.
    in_flight: VecDeque<(u64, Actor, String)>,
}

impl UsageLog {
    pub fn new(text: &str) -> UsageLog {
        let (uses, files, in_flight) = Default::default();
        UsageLog { text: text.into(), count: 0, uses, files, in_flight }
    }

    /// Those that were kept, in order.
    pub fn uses(&self) -> Vec<&Use> {
        let mut uses: Vec<&Use> = self.uses.values().flatten().collect();
        uses.sort_by_key(|it| it.event);
        uses
    }

    /// Takes in an event. `index` is this text's place among those that are followed.
    pub fn add(&mut self, index: usize, seen: &Seen) {
        let event = &seen.event;
        // A stream may be split or joined on the way, and is then described differently.
        let is_it = |(sent, to, detail): &(u64, Actor, String)| {
            (Some(*sent), *to) == (event.cause, event.actor)
                && (*detail == event.detail || event.kind != EventKind::Message)
        };
        if event.from.is_some()
            && !event.detail.is_empty()
            && (mentions(&event.detail, &self.text) || self.in_flight.iter().rev().any(is_it))
        {
            self.note(seen, Verb::Received, event.from, &event.label, &words::trigger(event));
        }
        for (place, effect) in event.effects.iter().enumerate() {
            let carries = seen.notes.get(&place).is_some_and(|it| it.carries.contains(&index));
            match effect {
                Effect::Sent { to, label, detail, .. }
                    if carries || mentions(detail, &self.text) =>
                {
                    let mut text = format!("to {to}: {}", words::payload(label, detail));
                    let mut verb = Verb::Sent;
                    if let Some(Effect::Fault { index, what }) = event.effects.get(place + 1) {
                        text = format!("{}: {what}, {text}", words::fault_name(*index));
                        verb = Verb::Hit;
                    }
                    self.note(seen, verb, Some(*to), label, &text);
                    if self.in_flight.len() == IN_FLIGHT_MAX {
                        self.in_flight.pop_front();
                    }
                    self.in_flight.push_back((event.number, *to, detail.clone()));
                }
                Effect::Disk(call) => {
                    let call = words::without_digest(call);
                    // The description has the form "write 9 bytes to FILE at 0".
                    let file = call.split(' ').nth(4).unwrap_or_default();
                    if carries {
                        let verb = if call.starts_with("read") { Verb::Read } else { Verb::Wrote };
                        self.note(seen, verb, None, file, &call);
                    } else if call.split(' ').any(|word| word == self.text && !is_number(word)) {
                        let verb = call.split(' ').next().unwrap_or_default();
                        self.note(seen, Verb::Disk, None, verb, &call);
                    }
                }
                Effect::Log(line) if mentions(line, &self.text) => {
                    self.note(seen, Verb::Logged, None, "", line);
                }
                Effect::Stored { text, files } if *text == index => self.store(seen, files),
                _ => {}
            }
        }
    }

    fn store(&mut self, seen: &Seen, files: &[(String, bool)]) {
        let before = self.files.insert(seen.event.actor, files.to_vec()).unwrap_or_default();
        for (name, _) in files.iter().filter(|file| file.1 && !before.contains(file)) {
            self.note(seen, Verb::Synced, None, name, &format!("it is now durable in {name}"));
        }
        // A rename takes a text from one name to another, and removes it from nowhere.
        if files.len() < before.len() {
            let gone = before.iter().filter(|old| files.iter().all(|new| new.0 != old.0));
            let gone = join(gone.map(|file| &file.0), ", ");
            let verb = if files.is_empty() { Verb::Lost } else { Verb::Dropped };
            self.note(seen, verb, None, &gone, &format!("it is no longer in {gone}"));
        }
    }

    fn note(&mut self, seen: &Seen, verb: Verb, peer: Option<Actor>, object: &str, text: &str) {
        let (event, at, actor) = (seen.event.number, seen.event.at, seen.event.actor);
        let uses = self.uses.entry(actor).or_default();
        if uses.len() == FIRST_KEPT + LAST_KEPT {
            uses.remove(FIRST_KEPT);
        }
        let (object, text) = (shortened(object, 60), shortened(text, TEXT_LIMIT));
        uses.push_back(Use { event, at, actor, verb, peer, object, text });
        self.count += 1;
    }
}

fn is_number(word: &str) -> bool {
    word.bytes().all(|byte| byte.is_ascii_digit())
}
