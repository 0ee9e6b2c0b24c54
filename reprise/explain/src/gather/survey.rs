//! The first pass: a summary of the whole run, small enough to hold whatever its length.

use super::{Links, Mark, MarkKind, Seen, field};
use crate::{Case, words};
use reprise_plan::{Action, Actor, EventKind, Fault, NodeId, Span};
use std::collections::BTreeMap;
use std::rc::Rc;

/// Of the repetitions in a [`Series`], this many are kept from each end.
const KEPT_AT_EACH_END: usize = 2;
/// A chapter follows no more topics than this, in case every line logged is unique.
const SERIES_PER_CHAPTER: usize = 2_000;
/// A clock's skew is noted again once it has moved by this many microseconds.
const SKEW_STEP: u64 = 2_000;

/// One occurrence of a mark.
pub struct Sighting {
    pub event: u64,
    pub at: Span,
    /// Its place among the event's marks.
    pub order: usize,
    pub text: String,
}

/// The repetitions of one topic by one actor in one chapter. A new chapter begins whenever a
/// fault starts or ends, a process dies or boots, or a piece of evidence arises.
pub struct Series {
    pub actor: Actor,
    pub kind: MarkKind,
    pub topic: String,
    pub count: usize,
    /// The first and the last few.
    pub sightings: Vec<Sighting>,
}

/// What the trace shows of one of the plan's faults.
#[derive(Default)]
pub struct FaultTrack {
    strikes_messages: bool,
    /// Its first event and that event's time.
    pub began: Option<(u64, Span)>,
    pub ended: Option<Span>,
    /// The nodes on which it showed.
    pub nodes: Vec<NodeId>,
    /// Every node's roles just before it began.
    pub roles: BTreeMap<NodeId, String>,
    /// How often it made each kind of difference.
    pub effects: BTreeMap<String, usize>,
}

impl FaultTrack {
    fn new(fault: &Fault) -> FaultTrack {
        use Action::{Clog, Corrupt, Duplicate, Loss, Partition, Reorder, Swizzle};
        let strikes_messages = matches!(
            fault.action,
            Partition { .. }
                | Loss(_)
                | Duplicate(_)
                | Reorder { .. }
                | Corrupt(_)
                | Clog(_)
                | Swizzle
        );
        FaultTrack { strikes_messages, ..FaultTrack::default() }
    }
}

/// The course of one node.
#[derive(Default)]
pub struct NodeTrack {
    /// When it went down, why, and when it came back.
    pub outages: Vec<(Span, String, Option<Span>)>,
    /// Its roles from each time on.
    pub roles: Vec<(Span, String)>,
    /// Its wall clock's error in microseconds, from each time on.
    pub skew: Vec<(Span, i64)>,
    /// Its state at the crux.
    pub state: Rc<str>,
}

/// All that the first pass learns.
pub struct Survey {
    pub links: Links,
    /// All that was marked up to the crux.
    pub series: Vec<Series>,
    /// How often each topic came up, over all actors.
    pub totals: BTreeMap<(MarkKind, String), usize>,
    pub faults: Vec<FaultTrack>,
    pub nodes: Vec<NodeTrack>,
    /// The events at which the evidence arose, in order.
    pub evidence: Vec<u64>,
    /// The event and time at which the failure was complete. What follows cannot have caused it.
    pub crux: (u64, Span),
    /// The last message of each kind to be delivered up to the crux, with its sender and receiver.
    pub last_messages: BTreeMap<String, String>,
    visible_at: Option<Span>,
    chapter: BTreeMap<(Actor, MarkKind, String), usize>,
}

impl Survey {
    pub fn new(case: &Case<'_>) -> Survey {
        let mut evidence = Vec::new();
        if let Some(failure) = case.failure {
            evidence.extend(&failure.events);
            evidence.extend(failure.handler.as_ref().map(|handler| handler.number));
        }
        evidence.sort_unstable();
        evidence.dedup();
        Survey {
            links: Links::default(),
            series: Vec::new(),
            totals: BTreeMap::new(),
            faults: case.plan.faults.iter().map(FaultTrack::new).collect(),
            nodes: (0..case.catalog.nodes).map(|_| NodeTrack::default()).collect(),
            evidence,
            crux: (0, Span::ZERO),
            last_messages: BTreeMap::new(),
            visible_at: case.failure.and_then(|failure| failure.at),
            chapter: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, seen: &Seen) {
        let event = &seen.event;
        self.links.add(event);
        let marks =
            Mark::all(seen, |index| self.faults.get(index).is_some_and(|it| it.strikes_messages));
        let mut turning_point = self.evidence.binary_search(&event.number).is_ok();
        for mark in &marks {
            turning_point |= self.track(seen, mark);
        }
        let before_crux = self.visible_at.is_none_or(|at| event.at <= at)
            || self.evidence.last().is_some_and(|&last| event.number <= last);
        self.follow_node(seen, before_crux);
        if turning_point {
            self.chapter.clear();
        }
        if before_crux {
            self.crux = (event.number, event.at);
            if event.kind == EventKind::Message {
                let text = format!("{} {}", event.actor, words::trigger(event));
                self.last_messages.insert(event.label.clone(), text);
            }
            for (order, mark) in marks.into_iter().enumerate() {
                self.note(seen, order, mark);
            }
        }
    }

    /// Ends the pass. The event in which a check fired is evidence, even if the check cites others.
    pub fn finish(&mut self, case: &Case<'_>) {
        if let Some(last) = self.links.all().last().filter(|_| case.failure.is_some())
            && last.number == self.crux.0
            && last.actor != Actor::World
            && self.evidence.last() < Some(&last.number)
        {
            self.evidence.push(last.number);
        }
    }

    /// Follows faults and outages, and tells whether the mark begins a chapter.
    fn track(&mut self, seen: &Seen, mark: &Mark) -> bool {
        let event = &seen.event;
        match mark.kind {
            MarkKind::Fault(index) => {
                let Some(fault) = self.faults.get_mut(index) else { return false };
                let begins = fault.began.is_none();
                if begins {
                    fault.began = Some((event.number, event.at));
                    let roles = self.nodes.iter().map(|node| node.roles.last());
                    let roles = (0..).map(NodeId).zip(roles);
                    fault.roles = roles.filter_map(|(n, r)| Some((n, r?.1.clone()))).collect();
                }
                if let Actor::Node(node) = event.actor
                    && !fault.nodes.contains(&node)
                {
                    fault.nodes.push(node);
                }
                if event.kind != EventKind::Fault && !begins {
                    *fault.effects.entry(mark.topic.clone()).or_default() += 1;
                }
                begins
            }
            MarkKind::FaultEnded(index) => {
                if let Some(fault) = self.faults.get_mut(index) {
                    fault.ended = Some(event.at);
                }
                true
            }
            MarkKind::Down => {
                if let Some(node) = self.node(event.actor) {
                    node.outages.push((event.at, mark.text.clone(), None));
                }
                true
            }
            MarkKind::Boot => {
                if let Some(outage) = self.node(event.actor).and_then(|n| n.outages.last_mut()) {
                    outage.2.get_or_insert(event.at);
                }
                true
            }
            MarkKind::Log | MarkKind::Change | MarkKind::Fall | MarkKind::Probe => false,
        }
    }

    fn follow_node(&mut self, seen: &Seen, before_crux: bool) {
        let event = &seen.event;
        let Some(node) = self.node(event.actor) else { return };
        let down = node.outages.last().is_some_and(|outage| outage.2.is_none());
        let roles = if down { "" } else { field(&seen.after, "roles").unwrap_or("") };
        if node.roles.last().map_or("", |(_, roles)| roles) != roles {
            node.roles.push((event.at, roles.into()));
        }
        if node.skew.last().is_none_or(|(_, skew)| skew.abs_diff(event.skew) >= SKEW_STEP) {
            node.skew.push((event.at, event.skew));
        }
        if before_crux {
            node.state = seen.after.clone();
        }
    }

    fn node(&mut self, actor: Actor) -> Option<&mut NodeTrack> {
        match actor {
            Actor::Node(node) => self.nodes.get_mut(node.index()),
            Actor::Client(_) | Actor::World => None,
        }
    }

    fn note(&mut self, seen: &Seen, order: usize, Mark { kind, topic, text }: Mark) {
        let event = &seen.event;
        let key = (event.actor, kind, topic);
        let index = match self.chapter.get(&key) {
            Some(&index) => index,
            None if self.chapter.len() >= SERIES_PER_CHAPTER => return,
            None => {
                let (actor, topic) = (event.actor, key.2.clone());
                self.series.push(Series { actor, kind, topic, count: 0, sightings: Vec::new() });
                self.chapter.insert(key.clone(), self.series.len() - 1);
                self.series.len() - 1
            }
        };
        *self.totals.entry((kind, key.2)).or_default() += 1;
        let series = &mut self.series[index];
        series.count += 1;
        if series.sightings.len() == 2 * KEPT_AT_EACH_END {
            series.sightings.remove(KEPT_AT_EACH_END);
        }
        series.sightings.push(Sighting { event: event.number, at: event.at, order, text });
    }
}
