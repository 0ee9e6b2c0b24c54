//! What the page's scripts are given. Times are in microseconds.

use crate::explain::gather::{Excerpt, Link, Notes, Seen, Summary};
use crate::explain::report::Report;
use crate::explain::words;
use reprise_plan::{Actor, Effect, EventKind, FileState, NodeId, Span};
use serde::Serialize;
use std::collections::BTreeMap;

/// A message may be on its way for this long.
const IN_FLIGHT: Span = Span::millis(100);
/// A drifting clock has many samples of skew, which are thinned to about this many.
const SKEW_SAMPLES: usize = 1_500;
/// A listing of the disks has no more files than this.
const FILES_MAX: usize = 400;

#[derive(Serialize)]
pub struct Page<'a> {
    report: &'a Report,
    /// The number of events in the whole run, and the time of the last.
    total: usize,
    end: u64,
    nodes: Vec<Node<'a>>,
    events: Vec<Event<'a>>,
    /// The lines of all states. Events refer to them by index, since few change at a time.
    lines: Vec<&'a str>,
    /// Stretches whose events were left out: from, until, and how many.
    gaps: Vec<(u64, u64, usize)>,
    disks: Vec<Listing<'a>>,
}

/// Every node's files after one event.
#[derive(Serialize)]
struct Listing<'a> {
    event: u64,
    /// The node that a fault stopped in that event, if one did, and the fault's kind.
    who: Option<String>,
    label: &'a str,
    files: Vec<File<'a>>,
}

#[derive(Serialize)]
struct File<'a> {
    node: String,
    name: &'a str,
    size: u64,
    state: String,
}

#[derive(Serialize)]
struct Node<'a> {
    outages: Vec<(u64, Option<u64>)>,
    roles: Vec<(u64, &'a str)>,
    skew: Vec<(u64, i64)>,
}

#[derive(Serialize)]
struct Event<'a> {
    n: u64,
    at: u64,
    who: String,
    kind: EventKind,
    label: &'a str,
    text: String,
    skew: i64,
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<Reference>,
    effects: Vec<PageEffect>,
    state: Vec<usize>,
    /// The lines of `state` that this event changed.
    changed: Vec<usize>,
}

/// Another event, which may not be on the page.
#[derive(Serialize)]
struct Reference {
    n: u64,
    at: u64,
    who: String,
}

#[derive(Serialize)]
struct PageEffect {
    verb: &'static str,
    text: String,
    /// The event that handled the message.
    #[serde(skip_serializing_if = "Option::is_none")]
    arrives: Option<Reference>,
    /// The node that never got it.
    #[serde(skip_serializing_if = "Option::is_none")]
    lost: Option<String>,
    /// Where in the source it happened, innermost call first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    places: Vec<String>,
}

impl<'a> Page<'a> {
    pub fn new(report: &'a Report, summary: &'a Summary, excerpt: &'a Excerpt) -> Page<'a> {
        let links = summary.links.all();
        let end = links.last().map_or(Span::ZERO, |link| link.at);
        let mut deliveries: BTreeMap<u64, Vec<&Link>> = BTreeMap::new();
        for link in links {
            let delivery = matches!(link.kind, EventKind::Message | EventKind::Connection);
            if let Some(cause) = link.cause.filter(|c| delivery && excerpt.events.contains_key(c)) {
                deliveries.entry(cause).or_default().push(link);
            }
        }
        // A node that was paused to the end has not lost what still waits for it.
        let mut last_heard = BTreeMap::new();
        for link in links.iter().filter(|link| link.at + IN_FLIGHT < end) {
            last_heard.insert(link.actor, link.at);
        }
        for (node, track) in (0..).map(NodeId).zip(&summary.nodes) {
            if track.outages.last().is_some_and(|outage| outage.2.is_none()) {
                last_heard.insert(Actor::Node(node), end);
            }
        }
        let mut lines = Lines::default();
        let events = excerpt.events.values().map(|seen @ Seen { event, before, after, .. }| {
            let changed = after.lines().filter(|line| !before.lines().any(|old| old == *line));
            Event {
                n: event.number,
                at: event.at.as_micros(),
                who: event.actor.to_string(),
                kind: event.kind,
                label: &event.label,
                text: words::trigger(event),
                skew: event.skew,
                cause: event.cause.and_then(|cause| summary.links.get(cause)).map(Reference::to),
                effects: effects_of(
                    seen,
                    deliveries.remove(&event.number).unwrap_or_default(),
                    &last_heard,
                ),
                changed: changed.map(|line| lines.index(line)).collect(),
                state: after.lines().map(|line| lines.index(line)).collect(),
            }
        });
        let events = events.collect();
        let nodes = summary.nodes.iter().map(|track| {
            let outages = track.outages.iter();
            let skew = track.skew.iter().step_by(track.skew.len() / SKEW_SAMPLES + 1);
            Node {
                outages: outages.map(|o| (o.0.as_micros(), o.2.map(Span::as_micros))).collect(),
                roles: track.roles.iter().map(|(at, roles)| (at.as_micros(), &**roles)).collect(),
                skew: skew.map(|(at, skew)| (at.as_micros(), *skew)).collect(),
            }
        });
        Page {
            report,
            total: links.len(),
            end: end.as_micros(),
            nodes: nodes.collect(),
            events,
            lines: lines.list,
            gaps: gaps(links, excerpt),
            disks: listings(summary, excerpt),
        }
    }
}

impl Reference {
    fn to(link: &Link) -> Reference {
        Reference { n: link.number, at: link.at.as_micros(), who: link.actor.to_string() }
    }
}

/// An event's effects, with each message matched to the event that handled it.
fn effects_of(
    Seen { event, notes, .. }: &Seen,
    mut deliveries: Vec<&Link>,
    last_heard: &BTreeMap<Actor, Span>,
) -> Vec<PageEffect> {
    let describe = |(index, effect)| {
        let (verb, text) = words::effect(effect);
        let places = notes.get(&index).map(Notes::places).unwrap_or_default();
        PageEffect { verb, text: words::without_digest(&text), arrives: None, lost: None, places }
    };
    let mut effects: Vec<PageEffect> = event.effects.iter().enumerate().map(describe).collect();
    // Of two like messages of which one arrived, the one that a fault affected is the lost one.
    let struck = |index: usize| matches!(event.effects.get(index + 1), Some(Effect::Fault { .. }));
    let mut order: Vec<usize> = (0..effects.len()).collect();
    order.sort_by_key(|&index| struck(index));
    for index in order {
        let Effect::Sent { to, label, .. } = &event.effects[index] else { continue };
        // Bytes on a connection are split and joined on the way, so they cannot be counted.
        let between_nodes = matches!((event.actor, to), (Actor::Node(_), Actor::Node(_)));
        let matches =
            |link: &&Link| link.actor == *to && (!between_nodes || *link.label == **label);
        let found = deliveries.iter().position(matches);
        let corrupted = || deliveries.iter().position(|l| struck(index) && l.actor == *to);
        let overdue = last_heard.get(to).is_some_and(|&heard| event.at + IN_FLIGHT < heard);
        match found.or_else(corrupted) {
            Some(found) => effects[index].arrives = Some(Reference::to(deliveries.remove(found))),
            None if between_nodes && (struck(index) || overdue) => {
                effects[index].lost = Some(to.to_string());
            }
            None => {}
        }
    }
    effects
}

fn listings<'a>(summary: &'a Summary, excerpt: &'a Excerpt) -> Vec<Listing<'a>> {
    let file = |it: &'a FileState| File {
        node: it.node.to_string(),
        name: &it.name,
        size: it.size,
        state: words::durability(it),
    };
    let listing = |(&event, files): (&u64, &'a Vec<FileState>)| {
        let link = summary.links.get(event)?;
        let who = summary.stops.contains(&event).then(|| link.actor.to_string());
        Some(Listing {
            event,
            who,
            label: &link.label,
            files: files.iter().take(FILES_MAX).map(file).collect(),
        })
    };
    excerpt.disks.iter().filter_map(listing).collect()
}

fn gaps(links: &[Link], excerpt: &Excerpt) -> Vec<(u64, u64, usize)> {
    let kept = |link: &Link| excerpt.events.contains_key(&link.number);
    let runs = links.chunk_by(|a, b| kept(a) == kept(b)).filter(|run| !kept(&run[0]));
    runs.map(|run| (run[0].at.as_micros(), run[run.len() - 1].at.as_micros(), run.len())).collect()
}

#[derive(Default)]
struct Lines<'a> {
    list: Vec<&'a str>,
    indices: BTreeMap<&'a str, usize>,
}

impl<'a> Lines<'a> {
    fn index(&mut self, line: &'a str) -> usize {
        *self.indices.entry(line).or_insert_with(|| {
            self.list.push(line);
            self.list.len() - 1
        })
    }
}
