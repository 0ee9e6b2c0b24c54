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
    pub who: String,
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
    plot.beats.iter().map(|beat| moment(survey, beat, excerpt, &mut path_told)).collect()
}

fn moment(survey: &Survey, beat: &Beat<'_>, excerpt: &Excerpt, path_told: &mut Vec<u64>) -> Moment {
    let texts = |wanted: fn(MarkKind) -> bool| {
        beat.lines.iter().filter(move |line| wanted(line.series.kind)).map(repeated)
    };
    let mut lines: Vec<String> =
        texts(|kind| !matches!(kind, MarkKind::Change | MarkKind::Probe)).collect();
    let changes = texts(|kind| kind == MarkKind::Change);
    let probes = texts(|kind| kind == MarkKind::Probe).map(|probe| format!("[{probe}]"));
    let details = join(changes.chain(probes), "; ");
    let mut notes: Vec<String> = (!details.is_empty()).then_some(details).into_iter().collect();
    let mut tone = tone(beat);
    let mut chain = Vec::new();
    let event = excerpt.events.get(&beat.event).map(|seen| &seen.event);
    match event {
        Some(event) if beat.role != Role::Marked => {
            lines.insert(0, words::trigger(event));
            lines.extend(deeds(event));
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
    let who = join(actors, ",");
    Moment { event: beat.event, at: beat.at, who, tone, lines, notes, chain }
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
        (0, _) | (_, MarkKind::Change) => text,
        (skipped, _) => format!("{text} (after {skipped} more like it)"),
    }
}

/// What an event sent and did to its disk.
fn deeds(event: &TraceEvent) -> Vec<String> {
    let visible = |effect: &&Effect| matches!(effect, Effect::Sent { .. } | Effect::Disk(_));
    let deeds = event.effects.iter().filter(visible).map(words::effect);
    let mut deeds: Vec<String> =
        deeds.map(|(verb, rest)| shortened(&format!("↳ {verb} {rest}"), LINE_LIMIT)).collect();
    if deeds.len() > EFFECT_LIMIT {
        let middle = EFFECT_LIMIT / 2..deeds.len() - EFFECT_LIMIT / 2;
        let note = format!("↳ {}", count(middle.len(), "other effect"));
        deeds.splice(middle, [note]);
    }
    deeds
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
