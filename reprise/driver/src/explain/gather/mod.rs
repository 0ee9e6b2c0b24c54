//! The two passes over a trace.

mod excerpt;
mod highlight;
mod links;
mod summary;
mod usage_log;

pub use excerpt::Excerpt;
pub use highlight::{Highlight, HighlightKind};
pub use links::{Link, Links};
pub use summary::{FaultTrack, Occurrence, Series, Summary};
pub use usage_log::{UsageLog, Use, Verb};

use crate::explain::words::{join, shorten, shortened};
use crate::explain::{Case, Replayer};
use crate::runner::Frame;
use reprise_plan::{Actor, Effect, HandlerInfo, Note, TraceEvent, TraceHash, TraceOptions};
use std::collections::BTreeMap;
use std::rc::Rc;

/// No text from a build is kept at more than this many characters.
const TEXT_LIMIT: usize = 1_000;
/// A state has several lines, so it may be longer.
const STATE_LIMIT: usize = 4_000;
/// The innermost caller is often a helper, so a few more are shown.
const CALLERS_MAX: usize = 3;

/// An event, with its actor's state on either side of it.
pub struct Seen {
    /// The event, less its `state` and its notes.
    pub event: TraceEvent,
    /// The notes on its effects, by each effect's index.
    pub notes: BTreeMap<usize, Notes>,
    pub before: Rc<str>,
    pub after: Rc<str>,
}

/// All the [`Note`]s on one effect.
#[derive(Default)]
pub struct Notes {
    pub carries: Vec<usize>,
    /// The places that the build itself gave, innermost call first.
    pub sources: Vec<String>,
    pub stack: Vec<u64>,
    /// The system's own calls on the stack, once they have been looked up.
    pub callers: Vec<Frame>,
}

impl Notes {
    /// Where in the source the effect happened, innermost call first.
    pub fn places(&self) -> Vec<String> {
        let callers = self.callers.iter().take(CALLERS_MAX);
        let callers = callers.map(|it| format!("{} in {}", it.place(), it.function));
        self.sources.iter().take(CALLERS_MAX).cloned().chain(callers).collect()
    }
}

/// Makes one pass. A handler that never returned is not in the trace, so it is added at the end.
pub fn read<R: Replayer>(
    case: &Case<'_>,
    options: &TraceOptions,
    replayer: &mut R,
    mut each: impl FnMut(Seen),
) -> Result<(), R::Error> {
    let mut states: BTreeMap<Actor, Rc<str>> = BTreeMap::new();
    let mut take = |mut event: TraceEvent| {
        let notes = take_notes(&mut event.effects);
        trim(&mut event);
        let state = states.entry(event.actor).or_default();
        let before = state.clone();
        // A node that is down has no state, but its last is still worth knowing.
        if let Some(changed) = event.state.take().filter(|state| !state.is_empty()) {
            *state = changed.into();
        }
        each(Seen { event, notes, before, after: state.clone() });
    };
    let mut fatal = case.failure.and_then(|failure| failure.handler.as_ref()).map(unfinished);
    replayer.trace(case.plan, options, &mut |event| {
        fatal.take_if(|fatal| fatal.number <= event.number);
        if let Some(fatal) = fatal.as_mut().filter(|fatal| fatal.cause == Some(event.number)) {
            recover_payload(fatal, &event);
        }
        take(event);
    })?;
    fatal.into_iter().for_each(take);
    Ok(())
}

fn take_notes(effects: &mut Vec<Effect>) -> BTreeMap<usize, Notes> {
    let mut all: BTreeMap<usize, Notes> = BTreeMap::new();
    for effect in std::mem::take(effects) {
        let Effect::Note(note) = effect else {
            effects.push(effect);
            continue;
        };
        let notes = all.entry(effects.len().saturating_sub(1)).or_default();
        match note {
            Note::Carries(texts) => notes.carries = texts,
            Note::Source(place) => notes.sources.push(shortened(&place, TEXT_LIMIT)),
            Note::Stack(stack) => notes.stack = stack,
        }
    }
    all
}

fn unfinished(handler: &HandlerInfo) -> TraceEvent {
    TraceEvent {
        number: handler.number,
        at: handler.at,
        actor: handler.actor,
        kind: handler.kind,
        label: handler.label.clone(),
        detail: String::new(),
        from: None,
        cause: handler.cause,
        skew: 0,
        effects: Vec::new(),
        state: None,
        hash: TraceHash(0),
    }
}

/// Only its sender knows what the message that a fatal handler got said.
fn recover_payload(fatal: &mut TraceEvent, cause: &TraceEvent) {
    let candidates = cause.effects.iter().filter_map(|effect| match effect {
        Effect::Sent { to, label, detail, .. } if *to == fatal.actor && *label == fatal.label => {
            Some(detail)
        }
        _ => None,
    });
    let candidates: Vec<_> = candidates.collect();
    if !candidates.is_empty() {
        (fatal.from, fatal.detail) = (Some(cause.actor), join(candidates, " OR "));
    }
}

fn trim(event: &mut TraceEvent) {
    shorten(&mut event.detail, TEXT_LIMIT);
    if let Some(state) = &mut event.state {
        shorten(state, STATE_LIMIT);
    }
    for effect in &mut event.effects {
        match effect {
            Effect::Sent { detail: text, .. }
            | Effect::Fault { what: text, .. }
            | Effect::Disk(text)
            | Effect::Call(text)
            | Effect::Log(text)
            | Effect::Probe(text)
            | Effect::Down(text) => shorten(text, TEXT_LIMIT),
            _ => {}
        }
    }
}

/// The `name: value` lines of a state. A line without a name is all value.
pub fn fields(state: &str) -> impl Iterator<Item = (&str, &str)> {
    state.lines().map(|line| line.split_once(':').map_or(("", line), |(n, v)| (n, v.trim())))
}

/// The value of one field of a state.
pub fn field<'a>(state: &'a str, name: &str) -> Option<&'a str> {
    fields(state).find(|(candidate, _)| *candidate == name).map(|(_, value)| value)
}
