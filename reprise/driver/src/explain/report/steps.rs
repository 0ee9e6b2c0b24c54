//! The chosen events, put into words.

use super::selection::{Line, Role, Selected, Selection};
use crate::explain::Case;
use crate::explain::gather::{Excerpt, HighlightKind, Link, Notes, Seen, Summary};
use crate::explain::words::{self, clock, count, roughly, shortened};
use reprise_plan::{Actor, Effect, EventKind, Span};
use serde::Serialize;

/// A longer text is cut; the page and `replay` have the rest.
const LINE_LIMIT: usize = 240;
/// An event that is shown in full lists no more effects than this.
const EFFECT_LIMIT: usize = 8;
/// The share of a step's weight that an ordinary change to the disk has.
const ROUTINE_SHARE: f64 = 0.15;

/// What sort of step it is, which decides its colour.
#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Tone {
    Evidence,
    Fault,
    Process,
    Plain,
    Detail,
}

/// One event of the report.
#[derive(Serialize)]
pub struct Step {
    pub event: u64,
    pub at: Span,
    pub who: Vec<String>,
    /// The events of all but the first of them.
    pub repeats: Vec<u64>,
    pub tone: Tone,
    /// How much it matters. A short report shows the heaviest.
    pub weight: f64,
    pub lines: Vec<StepLine>,
    /// The event and its causes, latest first, if it is evidence.
    pub chain: Vec<u64>,
}

/// One thing that happened in a step.
#[derive(Serialize)]
pub struct StepLine {
    pub text: String,
    /// Whether it is a detail that is shown less prominently: a change of state, a probe or a
    /// cause.
    pub is_detail: bool,
    /// Its share of the step's weight, from 0 to 1.
    pub share: f64,
    /// Where in the source it happened, innermost call first.
    pub places: Vec<String>,
}

impl StepLine {
    fn new(text: String, share: f64) -> StepLine {
        StepLine { text: shortened(&text, LINE_LIMIT), is_detail: false, share, places: Vec::new() }
    }

    fn detail(text: String, share: f64) -> StepLine {
        StepLine { text, is_detail: true, share, places: Vec::new() }
    }
}

pub fn steps(
    case: &Case<'_>,
    summary: &Summary,
    selection: &Selection<'_>,
    excerpt: &Excerpt,
) -> Vec<Step> {
    let mut shown_causes = Vec::new();
    let step = |it| step(case, summary, it, excerpt, &mut shown_causes);
    let mut steps: Vec<Step> = selection.chosen.iter().map(step).collect();
    for (kind, method) in
        [(EventKind::Connection, "describe_stream"), (EventKind::Message, "describe_message")]
    {
        let shows_bytes = |step: &&mut Step| {
            let event = excerpt.events.get(&step.event).map(|seen| &seen.event);
            event.is_some_and(|event| event.kind == kind && is_raw(&event.detail))
                && step.lines.iter().any(|line| !line.is_detail && line.text.contains("\\x"))
        };
        if let Some(first) = steps.iter_mut().find(shows_bytes) {
            let advice = format!("System::{method} can put these bytes in words");
            first.lines.push(StepLine::detail(advice, 0.5));
        }
    }
    steps
}

fn is_raw(detail: &str) -> bool {
    detail.contains("\\x00") && !detail.contains(' ')
}

fn step(
    case: &Case<'_>,
    summary: &Summary,
    selected: &Selected<'_>,
    excerpt: &Excerpt,
    shown_causes: &mut Vec<u64>,
) -> Step {
    let (mut lines, mut tone, mut chain) =
        (marked_lines(case, selected), tone(selected), Vec::new());
    match excerpt.events.get(&selected.event) {
        Some(seen) if selected.role != Role::Marked => {
            lines.retain(|line| line.text != "boots");
            lines.insert(0, StepLine::new(trigger(summary, seen), 1.0));
            lines.extend(effects(summary, seen, selected.role));
            let links = summary.links.chain(selected.event);
            chain = links.iter().map(|link| link.number).collect();
            let fresh =
                links.iter().take_while(|link| !shown_causes.contains(&link.number)).count();
            if fresh > 2 {
                let text = path(&links[..links.len().min(fresh + 1)], summary, excerpt);
                let share = if selected.role == Role::WrongAnswer { 0.5 } else { 0.02 };
                lines.push(StepLine::detail(text, share));
            }
            shown_causes.extend(&chain);
        }
        seen => {
            if lines.iter().all(|line| line.is_detail) {
                tone = Tone::Detail;
            }
            let has_cause = |it: &&Seen| it.event.from.is_some() && selected.actors.len() == 1;
            let trigger = seen.filter(has_cause).map(|seen| trigger(summary, seen));
            let trigger = trigger.filter(|it| lines.iter().all(|line| !line.text.contains(it)));
            let text = trigger.map(|it| shortened(&format!("handling {it}"), LINE_LIMIT));
            lines.extend(text.map(|text| StepLine::detail(text, 0.2)));
        }
    }
    let mut actors = selected.actors.clone();
    actors.sort();
    Step {
        event: selected.event,
        at: selected.at,
        who: actors.iter().map(ToString::to_string).collect(),
        repeats: selected.repeats.clone(),
        tone,
        weight: selected.weight(),
        lines,
        chain,
    }
}

/// Its log lines and faults, one a line, and then its changes of state and probes together.
fn marked_lines(case: &Case<'_>, selected: &Selected<'_>) -> Vec<StepLine> {
    let heaviest = selected.lines.iter().map(|line| line.weight).fold(f64::MIN_POSITIVE, f64::max);
    let has = |kind| selected.lines.iter().any(|line| line.series.kind == kind);
    let is_killed = has(HighlightKind::Down)
        && selected.lines.iter().any(|line| matches!(line.series.kind, HighlightKind::Fault(_)));
    let (mut lines, mut details) = (Vec::new(), StepLine::detail(String::new(), 0.0));
    for line in &selected.lines {
        let (text, share) = (repeated(line), line.weight / heaviest);
        match line.series.kind {
            // The fault that ended the process has said so already, in better words.
            HighlightKind::Down if is_killed => {}
            HighlightKind::Probe | HighlightKind::Change | HighlightKind::Fall => {
                let mut sites = case.catalog.probes.iter();
                let site = sites.find(|it| it.name == line.series.topic);
                let is_probe = line.series.kind == HighlightKind::Probe;
                details.places.extend(site.filter(|_| is_probe).map(|it| it.location.clone()));
                details.text += if details.text.is_empty() { "" } else { "; " };
                details.text += &if is_probe { format!("[{text}]") } else { text };
                details.share = details.share.max(share);
            }
            _ => {
                let places = line.occurrence.source.iter().cloned().collect();
                lines.push(StepLine { places, ..StepLine::new(text, share) });
            }
        }
    }
    // Of many lines in one event, the last usually states the outcome.
    let logged = lines.iter_mut().skip(1).rev();
    logged.zip(0..).for_each(|(line, later)| line.share *= 0.9 * 0.7f64.powi(later));
    lines.extend((!details.text.is_empty()).then_some(details));
    lines
}

/// What set an event off, with the time of sending if a message was long on its way.
fn trigger(summary: &Summary, seen: &Seen) -> String {
    let event = &seen.event;
    let text = words::trigger(event);
    let Some((from, rest)) = text.split_once(':').filter(|_| event.from.is_some()) else {
        return text;
    };
    let from = summary.names.put_into(from);
    match summary.late_since(event) {
        Some(sent) => format!("{from}, sent at {}:{rest}", clock(sent)),
        None => format!("{from}:{rest}"),
    }
}

fn tone(selected: &Selected<'_>) -> Tone {
    let has =
        |wanted: fn(HighlightKind) -> bool| selected.lines.iter().any(|l| wanted(l.series.kind));
    if selected.role == Role::Evidence {
        Tone::Evidence
    } else if has(|kind| matches!(kind, HighlightKind::Fault(_) | HighlightKind::FaultEnded(_))) {
        Tone::Fault
    } else if has(|kind| matches!(kind, HighlightKind::Down | HighlightKind::Boot)) {
        Tone::Process
    } else {
        Tone::Plain
    }
}

/// A line's text, saying so if it stands for many.
fn repeated(line: &Line<'_>) -> String {
    let text = shortened(&line.occurrence.text, LINE_LIMIT);
    match (line.skipped, line.series.kind) {
        (0, _) | (_, HighlightKind::Change | HighlightKind::Fall) => text,
        (skipped, _) => format!("{text} (after {skipped} more like it)"),
    }
}

/// What an event did to its disk, and what it sent. Those effects weigh most that carry a followed
/// text, that the evidence descends from, or that a power loss later undid.
fn effects(summary: &Summary, seen: &Seen, role: Role) -> Vec<StepLine> {
    let event = &seen.event;
    let chains = summary.evidence.iter().flat_map(|&event| summary.links.chain(event));
    let next: Vec<Actor> =
        chains.filter(|link| link.cause == Some(event.number)).map(|link| link.actor).collect();
    let undone = summary.unsynced.iter().filter(|it| it.made == Some(event.number));
    let undone: Vec<&str> = undone.map(|it| &*it.made_by).collect();

    let mut lines: Vec<StepLine> = Vec::new();
    for (place, effect) in event.effects.iter().enumerate() {
        let notes = seen.notes.get(&place);
        let carries = if notes.is_some_and(|it| !it.carries.is_empty()) { 0.5 } else { 0.0 };
        let (text, share): (String, f64) = match effect {
            Effect::Sent { to, label, detail, .. } => {
                let share = if next.contains(to) {
                    0.9
                } else if role == Role::Data {
                    0.75
                } else if next.is_empty() {
                    0.3
                } else {
                    0.05
                };
                let to = summary.names.actor(*to);
                (format!("↳ to {to}: {}", words::payload(label, detail)), share)
            }
            Effect::Disk(call) => {
                let call = words::without_digest(call);
                let share = match call.split(' ').next().unwrap_or_default() {
                    _ if undone.contains(&&*call) || call.contains(": ") => 0.9,
                    "rename" | "remove" | "resize" | "create" if role == Role::Data => 0.8,
                    "read" | "open" | "measure" | "list" | "drop" => 0.01,
                    _ => ROUTINE_SHARE,
                };
                (format!("↳ disk: {call}"), share)
            }
            _ => continue,
        };
        let places = notes.map(Notes::places).unwrap_or_default();
        let line = StepLine { places, ..StepLine::new(text, share.max(carries)) };
        match lines.last_mut().zip(line.text.split_once(": ")) {
            // One message to several nodes.
            Some((last, (to, what))) if is_same_message(&last.text, to, what) => {
                last.text = last.text.replacen(": ", &format!(",{}: ", &to["↳ to ".len()..]), 1);
                last.share = last.share.max(line.share);
            }
            _ => lines.push(line),
        }
    }
    let mut lines = merge_routine_writes(lines);
    let left_out = lines.len().saturating_sub(EFFECT_LIMIT);
    for _ in 0..left_out {
        let lightest = (0..lines.len()).min_by(|&a, &b| lines[a].share.total_cmp(&lines[b].share));
        lines.remove(lightest.expect("there are more lines than the limit"));
    }
    let rest = format!("↳ {}", count(left_out, "other effect"));
    lines.extend((left_out > 0).then(|| StepLine::detail(rest, 0.01)));
    lines
}

/// A storage engine may write dozens of pages for one commit, all from one place.
fn merge_routine_writes(lines: Vec<StepLine>) -> Vec<StepLine> {
    let file_of = |line: &StepLine| {
        let write =
            line.text.strip_prefix("↳ disk: write ").filter(|_| line.share <= ROUTINE_SHARE)?;
        Some(write.split_once(" bytes to ")?.1.rsplit_once(" at ")?.0.to_owned())
    };
    let mut merged = Vec::new();
    let mut lines = lines.into_iter().peekable();
    while let Some(mut line) = lines.next() {
        let file = file_of(&line);
        let is_alike =
            |next: &StepLine| file.is_some() && file_of(next) == file && next.places == line.places;
        let more = std::iter::from_fn(|| lines.next_if(is_alike)).count();
        if more > 0 {
            line.text += &format!(", and {} there", count(more, "more write"));
        }
        merged.push(line);
    }
    merged
}

fn is_same_message(earlier: &str, to: &str, what: &str) -> bool {
    [earlier, to].iter().all(|it| it.starts_with("↳ to n"))
        && earlier.split_once(": ").is_some_and(|(_, earlier)| earlier == what)
}

/// A chain of causes on one line, earliest first, showing any long wait.
fn path(mut chain: &[&Link], summary: &Summary, excerpt: &Excerpt) -> String {
    let names = &summary.names;
    // What a client program did before it made its request is of no interest.
    if let Some(request) = chain[1..].iter().position(|link| names.is_client(link.actor))
        && names.are_of_executables()
    {
        chain = &chain[..request + 2];
    }
    let mut text = String::from("causes:");
    let mut previous: Option<&Link> = None;
    for &link in chain.iter().rev() {
        let gap = previous.map_or(Span::ZERO, |previous| link.at.saturating_sub(previous.at));
        if gap >= Span::millis(50) {
            text += &format!(" →({} later)", roughly(gap));
        } else if previous.is_some() {
            text += " →";
        }
        if previous.is_none_or(|previous| previous.actor != link.actor) {
            text += &format!(" {}", names.actor(link.actor));
        }
        if link.kind == EventKind::Timer && &*link.label != "timer" {
            text += " timer";
        }
        let detail = excerpt.events.get(&link.number).map(|seen| &*seen.event.detail);
        // A call of HTTP or gRPC is named before its body.
        let call = detail.and_then(|detail| detail.split(": ").next());
        let call = call.filter(|call| names.are_of_executables() && call.contains('/'));
        text += &format!(" {}", shortened(call.unwrap_or(&link.label), 40));
        previous = Some(link);
    }
    text
}
