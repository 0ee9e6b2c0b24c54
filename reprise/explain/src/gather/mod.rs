//! The two passes over a trace.

mod excerpt;
mod links;
mod mark;
mod survey;

pub use excerpt::Excerpt;
pub use links::{Link, Links};
pub use mark::{Mark, MarkKind};
pub use survey::{FaultTrack, Series, Sighting, Survey};

use crate::Case;
use crate::words::{join, shorten};
use reprise_plan::{Actor, Effect, HandlerInfo, TraceEvent, TraceHash};
use std::collections::BTreeMap;
use std::rc::Rc;

/// No text from a build is kept at more than this many characters.
const TEXT_LIMIT: usize = 1_000;
/// A state has several lines, so it may be longer.
const STATE_LIMIT: usize = 4_000;

/// An event, with its actor's state on either side of it.
pub struct Seen {
    /// The event, less its `state`.
    pub event: TraceEvent,
    pub before: Rc<str>,
    pub after: Rc<str>,
}

/// Makes one pass. A handler that never returned is not in the trace, so it is added at the end.
pub fn read<E>(
    case: &Case<'_>,
    trace: &mut impl FnMut(&mut dyn FnMut(TraceEvent)) -> Result<(), E>,
    mut each: impl FnMut(Seen),
) -> Result<(), E> {
    let mut states: BTreeMap<Actor, Rc<str>> = BTreeMap::new();
    let mut take = |mut event: TraceEvent| {
        trim(&mut event);
        let state = states.entry(event.actor).or_default();
        let before = state.clone();
        // A node that is down has no state, but its last is still worth knowing.
        if let Some(changed) = event.state.take().filter(|state| !state.is_empty()) {
            *state = changed.into();
        }
        each(Seen { event, before, after: state.clone() });
    };
    let mut fatal = case.failure.and_then(|failure| failure.handler.as_ref()).map(unfinished);
    trace(&mut |event| {
        fatal.take_if(|fatal| fatal.number <= event.number);
        if let Some(fatal) = fatal.as_mut().filter(|fatal| fatal.cause == Some(event.number)) {
            recover_payload(fatal, &event);
        }
        take(event);
    })?;
    fatal.into_iter().for_each(take);
    Ok(())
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
            Effect::FaultEnded(_) => {}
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
