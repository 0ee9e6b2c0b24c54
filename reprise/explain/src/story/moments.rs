//! The chosen events, put into words.

use super::plot::{Beat, Line, Plot, Role};
use crate::gather::{Excerpt, Link, MarkKind, Survey};
use crate::words::{self, count, join, roughly, shortened};
use reprise_plan::{Effect, EventKind, Span, TraceEvent};
use serde::Serialize;

/// A longer text is cut; the page and `replay` have the rest.
const LINE_LIMIT: usize = 240;
/// An event that is told in full lists no more effects than this.
const EFFECT_LIMIT: usize = 6;

/// What sort of moment it is, which decides its colour.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Tone {
    Evidence,
    Fault,
    Process,
    Plain,
    Detail,
}

/// One step of the story.
#[derive(Serialize)]
pub struct Moment {
    pub event: u64,
    pub at: Span,
    pub who: Vec<String>,
    /// The events of all but the first of them.
    pub echoes: Vec<u64>,
    pub tone: Tone,
    /// What happened.
    pub lines: Vec<String>,
    /// Particulars in smaller print: state changes, probes, the path that led here.
    pub notes: Vec<String>,
    /// The event and its causes, latest first, if it is evidence.
    pub chain: Vec<u64>,
}

pub fn tell(survey: &Survey, plot: &Plot<'_>, excerpt: &Excerpt) -> Vec<Moment> {
    let mut path_told = Vec::new();
    let mut moments: Vec<_> =
        plot.beats.iter().map(|beat| moment(survey, beat, excerpt, &mut path_told)).collect();
    for (kind, method) in
        [(EventKind::Connection, "describe_stream"), (EventKind::Message, "describe_message")]
    {
        let shows_bytes = |moment: &&mut Moment| {
            let event = excerpt.events.get(&moment.event).map(|seen| &seen.event);
            event.is_some_and(|event| event.kind == kind && is_raw(&event.detail))
                && moment.lines.iter().any(|line| line.contains("\\x"))
        };
        if let Some(first) = moments.iter_mut().find(shows_bytes) {
            first.notes.push(format!("System::{method} can put these bytes in words"));
        }
    }
    moments
}

fn is_raw(detail: &str) -> bool {
    detail.contains("\\x00") && !detail.contains(' ')
}

fn moment(survey: &Survey, beat: &Beat<'_>, excerpt: &Excerpt, path_told: &mut Vec<u64>) -> Moment {
    let texts = |wanted: fn(MarkKind) -> bool| {
        beat.lines.iter().filter(move |line| wanted(line.series.kind)).map(repeated)
    };
    let mut lines: Vec<String> = texts(|kind| !kind.is_detail()).collect();
    // A fault that ends a process has said so already, in better words.
    if let [fault, down] = &beat.lines[..]
        && matches!((fault.series.kind, down.series.kind), (MarkKind::Fault(_), MarkKind::Down))
        && excerpt.events.get(&beat.event).is_some_and(|seen| seen.event.kind == EventKind::Fault)
    {
        lines.pop();
    }
    let changes = texts(|kind| matches!(kind, MarkKind::Change | MarkKind::Fall));
    let probes = texts(|kind| kind == MarkKind::Probe).map(|probe| format!("[{probe}]"));
    let details = join(changes.chain(probes), "; ");
    let mut notes: Vec<String> = (!details.is_empty()).then_some(details).into_iter().collect();
    let mut tone = tone(beat);
    let mut chain = Vec::new();
    let event = excerpt.events.get(&beat.event).map(|seen| &seen.event);
    match event {
        Some(event) if beat.role != Role::Marked => {
            lines.insert(0, words::trigger(event));
            lines.extend(deeds(event, survey));
            let links = survey.links.chain(beat.event);
            chain = links.iter().map(|link| link.number).collect();
            let fresh = links.iter().take_while(|link| !path_told.contains(&link.number)).count();
            if fresh > 2 {
                notes.push(path(&links[..links.len().min(fresh + 1)]));
            }
            path_told.extend(&chain);
        }
        _ if lines.is_empty() => (lines, tone) = (std::mem::take(&mut notes), Tone::Detail),
        _ => {}
    }
    let mut actors = beat.actors.clone();
    actors.sort();
    let who = actors.iter().map(ToString::to_string).collect();
    Moment {
        event: beat.event,
        at: beat.at,
        who,
        echoes: beat.echoes.clone(),
        tone,
        lines,
        notes,
        chain,
    }
}

fn tone(beat: &Beat<'_>) -> Tone {
    let has = |wanted: fn(MarkKind) -> bool| beat.lines.iter().any(|l| wanted(l.series.kind));
    if beat.role == Role::Evidence {
        Tone::Evidence
    } else if has(|kind| matches!(kind, MarkKind::Fault(_) | MarkKind::FaultEnded(_))) {
        Tone::Fault
    } else if has(|kind| matches!(kind, MarkKind::Down | MarkKind::Boot)) {
        Tone::Process
    } else {
        Tone::Plain
    }
}

/// A line's text, saying so if it stands for many.
fn repeated(line: &Line<'_>) -> String {
    let text = shortened(&line.sighting.text, LINE_LIMIT);
    match (line.skipped, line.series.kind) {
        (0, _) | (_, MarkKind::Change | MarkKind::Fall) => text,
        (skipped, _) => format!("{text} (after {skipped} more like it)"),
    }
}

/// What an event did to its disk, and what it sent. If the evidence descends from one of its
/// messages, the others are left out.
fn deeds(event: &TraceEvent, survey: &Survey) -> Vec<String> {
    let chains = survey.evidence.iter().flat_map(|&event| survey.links.chain(event));
    let heirs: Vec<&Link> = chains.filter(|link| link.cause == Some(event.number)).collect();
    let visible = |effect: &&Effect| match effect {
        Effect::Sent { to, .. } => heirs.is_empty() || heirs.iter().any(|heir| heir.actor == *to),
        other => matches!(other, Effect::Disk(_)),
    };
    let effects: Vec<&Effect> = event.effects.iter().filter(visible).collect();
    let alike = effects.chunk_by(|a, b| message(a).is_some() && message(a) == message(b));
    let mut deeds: Vec<String> = alike.map(deed).collect();
    if deeds.len() > EFFECT_LIMIT {
        let middle = EFFECT_LIMIT / 2..deeds.len() - EFFECT_LIMIT / 2;
        let note = format!("↳ {}", count(middle.len(), "other effect"));
        deeds.splice(middle, [note]);
    }
    deeds
}

fn message(effect: &Effect) -> Option<String> {
    match effect {
        Effect::Sent { label, detail, .. } => Some(words::payload(label, detail)),
        _ => None,
    }
}

/// One effect, or one message to several receivers.
fn deed(alike: &[&Effect]) -> String {
    let receivers = alike.iter().filter_map(|effect| match effect {
        Effect::Sent { to, .. } => Some(to),
        _ => None,
    });
    let text = match message(alike[0]) {
        Some(message) => format!("↳ to {}: {message}", join(receivers, ",")),
        None => format!("↳ disk: {}", without_digest(&words::effect(alike[0]).1)),
    };
    shortened(&text, LINE_LIMIT)
}

/// A disk call without the `#1a2b3c4d` of its contents, which serves only to compare two runs.
fn without_digest(call: &str) -> String {
    let is_digest = |hex: &str| hex.bytes().all(|digit| digit.is_ascii_hexdigit());
    match call.rsplit_once(" #") {
        Some((start, rest)) if rest.get(..8).is_some_and(is_digest) => [start, &rest[8..]].concat(),
        _ => call.into(),
    }
}

/// A chain of causes on one line, earliest first, showing any long wait.
fn path(chain: &[&Link]) -> String {
    let mut text = String::from("path:");
    let mut previous: Option<&Link> = None;
    for &link in chain.iter().rev() {
        let gap = previous.map_or(Span::ZERO, |previous| link.at.saturating_sub(previous.at));
        if gap >= Span::millis(50) {
            text += &format!(" →({} later)", roughly(gap));
        } else if previous.is_some() {
            text += " →";
        }
        if previous.is_none_or(|previous| previous.actor != link.actor) {
            text += &format!(" {}", link.actor);
        }
        if link.kind == EventKind::Timer && &*link.label != "timer" {
            text += " timer";
        }
        text += &format!(" {}", shortened(&link.label, 40));
        previous = Some(link);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_call_loses_its_digest_and_keeps_its_error() {
        assert_eq!(without_digest("sync log #3052da8e"), "sync log");
        assert_eq!(without_digest("write to log #24bb51e0: full"), "write to log: full");
        assert_eq!(without_digest("begin to sync log #2"), "begin to sync log #2");
    }
}
