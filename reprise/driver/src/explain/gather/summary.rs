//! The first pass: a summary of the whole run, small enough to hold whatever its length.

use super::{Highlight, HighlightKind, Links, Seen, UsageLog, field};
use crate::explain::{Case, Names, words};
use reprise_plan::{
    Action, Actor, Effect, EventKind, Fault, NodeId, Span, TraceEvent, UnsyncedChange,
};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

/// Of the repetitions in a [`Series`], this many are kept from each end.
const KEPT_AT_EACH_END: usize = 2;
/// An interval follows no more topics than this, in case every line logged is unique.
const SERIES_PER_INTERVAL: usize = 2_000;
/// A clock's skew is noted again once it has moved by this many microseconds.
const SKEW_STEP: u64 = 2_000;
/// A message that takes this long was held up somewhere.
const LATE: Span = Span::millis(100);
/// So many of a node's disk calls are remembered, to find those that made unsynced changes.
const DISK_CALLS_KEPT: usize = 2_000;
/// No more unsynced changes than this are kept, and the disks are listed no more often than this.
const UNSYNCED_MAX: usize = 2_000;
const DISK_LISTINGS_MAX: usize = 24;

/// One occurrence of a highlight.
pub struct Occurrence {
    pub event: u64,
    pub at: Span,
    /// Its place among the event's highlights.
    pub order: usize,
    pub text: String,
    pub source: Option<String>,
}

/// A change that a power loss met.
pub struct Unsynced {
    pub node: Actor,
    /// Its place among the changes that the power loss met on that node.
    pub place: u32,
    pub change: UnsyncedChange,
    /// The event that made it, and the call as it was worded then, before any rename.
    pub made: Option<u64>,
    pub made_by: String,
}

/// The repetitions of one topic by one actor in one interval. A new interval begins whenever a
/// fault starts or ends, a process dies or boots, or a piece of evidence arises.
pub struct Series {
    pub actor: Actor,
    pub kind: HighlightKind,
    pub topic: String,
    pub count: usize,
    /// The first and the last few.
    pub occurrences: Vec<Occurrence>,
}

/// What the trace shows of one of the plan's faults.
#[derive(Default)]
pub struct FaultTrack {
    hits_messages: bool,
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
        use Action::{Clog, Corrupt, Duplicate, Loss, Partition, Reorder, Swizzle, Throttle};
        let hits_messages = matches!(
            fault.action,
            Partition { .. }
                | Loss(_)
                | Duplicate(_)
                | Action::Echo { .. }
                | Reorder { .. }
                | Corrupt(_)
                | Clog(_)
                | Swizzle
                | Throttle(_)
        );
        FaultTrack { hits_messages, ..FaultTrack::default() }
    }
}

/// The history of one node.
#[derive(Default)]
pub struct NodeTrack {
    /// When it went down, why, and when it came back.
    pub outages: Vec<(Span, String, Option<Span>)>,
    /// Its roles from each time on.
    pub roles: Vec<(Span, String)>,
    /// Its wall clock's error in microseconds, from each time on.
    pub skew: Vec<(Span, i64)>,
    /// Its state at the point of failure.
    pub state: Rc<str>,
    /// Its latest calls that changed the disk, with their events.
    disk_calls: VecDeque<(u64, String)>,
}

/// All that the first pass learns.
pub struct Summary {
    pub names: Names,
    pub links: Links,
    /// Every highlight up to the point of failure.
    pub series: Vec<Series>,
    /// How often each topic came up, over all actors.
    pub totals: BTreeMap<(HighlightKind, String), usize>,
    pub faults: Vec<FaultTrack>,
    pub nodes: Vec<NodeTrack>,
    /// The events at which the evidence arose, in order.
    pub evidence: Vec<u64>,
    /// The event and time at which the failure was complete. What follows cannot have caused it.
    pub failure: (u64, Span),
    /// The last message of each kind to be delivered up to the point of failure, with its sender
    /// and receiver.
    pub last_messages: BTreeMap<String, String>,
    /// Where each followed text appears.
    pub usage_logs: Vec<UsageLog>,
    pub unsynced: Vec<Unsynced>,
    /// How many lines the event of the failure logged.
    pub last_logged: usize,
    /// The events in which a process ended or a disk was damaged.
    pub stops: Vec<u64>,
    visible_at: Option<Span>,
    interval: BTreeMap<(Actor, HighlightKind, String), usize>,
}

impl Summary {
    pub fn new(case: &Case<'_>, follow: &[String]) -> Summary {
        let mut evidence = Vec::new();
        if let Some(failure) = case.failure {
            evidence.extend(&failure.events);
            evidence.extend(failure.handler.as_ref().map(|handler| handler.number));
        }
        evidence.sort_unstable();
        evidence.dedup();
        Summary {
            names: Names::of(case.catalog),
            links: Links::default(),
            series: Vec::new(),
            totals: BTreeMap::new(),
            faults: case.plan.faults.iter().map(FaultTrack::new).collect(),
            nodes: (0..case.catalog.nodes).map(|_| NodeTrack::default()).collect(),
            evidence,
            failure: (0, Span::ZERO),
            last_messages: BTreeMap::new(),
            usage_logs: follow.iter().map(|text| UsageLog::new(text)).collect(),
            unsynced: Vec::new(),
            last_logged: 0,
            stops: Vec::new(),
            visible_at: case.failure.and_then(|failure| failure.at),
            interval: BTreeMap::new(),
        }
    }

    pub fn add(&mut self, seen: &Seen) {
        let event = &seen.event;
        self.links.add(event);
        let mut highlights =
            Highlight::all(seen, |index| self.faults.get(index).is_some_and(|it| it.hits_messages));
        if let Some(sent) = self.late_since(event).filter(|_| seen.before != seen.after) {
            let delay = words::roughly(event.at - sent);
            let text = format!("after {delay} on its way, {}", words::trigger(event));
            let (kind, topic) = (HighlightKind::LateMessage, event.label.clone());
            highlights.insert(0, Highlight { kind, topic, text, source: None });
        }
        let mut turning_point = self.evidence.binary_search(&event.number).is_ok();
        for highlight in &highlights {
            turning_point |= self.track(seen, highlight);
        }
        let before_failure = self.visible_at.is_none_or(|at| event.at <= at)
            || self.evidence.last().is_some_and(|&last| event.number <= last);
        self.follow_node(seen, before_failure);
        if turning_point {
            self.interval.clear();
        }
        if before_failure {
            self.failure = (event.number, event.at);
            let logs = highlights
                .iter()
                .filter(|it| matches!(it.kind, HighlightKind::Log | HighlightKind::Down));
            self.last_logged = logs.count();
            self.usage_logs
                .iter_mut()
                .enumerate()
                .for_each(|(index, usage_log)| usage_log.add(index, seen));
            self.follow_disk(event);
            if event.kind == EventKind::Message {
                let text = format!("{} {}", event.actor, words::trigger(event));
                self.last_messages.insert(event.label.clone(), text);
            }
            for (order, highlight) in highlights.into_iter().enumerate() {
                self.note(seen, order, highlight);
            }
        }
    }

    /// Ends the pass. The event in which a check fired is evidence, even if the check cites others.
    pub fn finish(&mut self, case: &Case<'_>) {
        if let Some(last) = self.links.all().last().filter(|_| case.failure.is_some())
            && last.number == self.failure.0
            && last.actor != Actor::World
            && self.evidence.last() < Some(&last.number)
        {
            self.evidence.push(last.number);
        }
    }

    /// When an event's message was sent, if that was long before it arrived.
    pub fn late_since(&self, event: &TraceEvent) -> Option<Span> {
        let sent = self.links.get(event.cause.filter(|_| event.from.is_some())?)?.at;
        (event.at >= sent + LATE).then_some(sent)
    }

    /// The events after which the disks are worth listing: on either side of the latest faults that
    /// stopped a node, and at the failure.
    pub fn disk_events(&self) -> Vec<u64> {
        let stops = self.stops.iter().rev().flat_map(|&event| [event, event.saturating_sub(1)]);
        [self.failure.0].into_iter().chain(stops).take(DISK_LISTINGS_MAX).collect()
    }

    /// Notes the unsynced changes that a power loss met, and the events that made them.
    fn follow_disk(&mut self, event: &TraceEvent) {
        let Actor::Node(node) = event.actor else { return };
        let Some(track) = self.nodes.get_mut(node.index()) else { return };
        let is_fault = |effect: &Effect| matches!(effect, Effect::Fault { .. });
        if event.kind == EventKind::Fault && event.effects.iter().any(is_fault) {
            self.stops.push(event.number);
        }
        let mut met = Vec::new();
        for effect in &event.effects {
            match effect {
                Effect::Disk(call) if !call.starts_with("read") => {
                    if track.disk_calls.len() == DISK_CALLS_KEPT {
                        track.disk_calls.pop_front();
                    }
                    track.disk_calls.push_back((event.number, words::without_digest(call)));
                }
                Effect::Unsynced(change) => met.push(change.clone()),
                _ => {}
            }
        }
        met.truncate(UNSYNCED_MAX - self.unsynced.len());
        // Both lists are in order of time, so of several equal changes the last has the last call.
        let first = self.unsynced.len();
        for (place, change) in met.into_iter().enumerate().rev() {
            // A file keeps the name that it was opened by, so a write may name another.
            let (start, end) =
                change.call.split_once(&format!(" {} ", change.file)).unwrap_or_default();
            let is_it = |(_, call): &(u64, String)| {
                *call == change.call
                    || start.starts_with("write") && call.starts_with(start) && call.ends_with(end)
            };
            let found = track.disk_calls.iter().rposition(is_it);
            let (made, made_by) = found.and_then(|it| track.disk_calls.remove(it)).unzip();
            let (node, place, made_by) = (event.actor, place as u32, made_by.unwrap_or_default());
            self.unsynced.insert(first, Unsynced { node, place, change, made, made_by });
        }
    }

    /// Follows faults and outages, and tells whether the highlight begins an interval.
    fn track(&mut self, seen: &Seen, highlight: &Highlight) -> bool {
        let event = &seen.event;
        match highlight.kind {
            HighlightKind::Fault(index) => {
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
                    *fault.effects.entry(highlight.topic.clone()).or_default() += 1;
                }
                begins
            }
            HighlightKind::FaultEnded(index) => {
                if let Some(fault) = self.faults.get_mut(index) {
                    fault.ended = Some(event.at);
                }
                true
            }
            HighlightKind::Down => {
                if let Some(node) = self.node(event.actor) {
                    node.outages.push((event.at, highlight.text.clone(), None));
                }
                true
            }
            HighlightKind::Boot => {
                if let Some(outage) = self.node(event.actor).and_then(|n| n.outages.last_mut()) {
                    outage.2.get_or_insert(event.at);
                }
                true
            }
            _ => false,
        }
    }

    fn follow_node(&mut self, seen: &Seen, before_failure: bool) {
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
        if before_failure {
            node.state = seen.after.clone();
        }
    }

    fn node(&mut self, actor: Actor) -> Option<&mut NodeTrack> {
        match actor {
            Actor::Node(node) => self.nodes.get_mut(node.index()),
            Actor::Client(_) | Actor::World => None,
        }
    }

    fn note(
        &mut self,
        seen: &Seen,
        order: usize,
        Highlight { kind, topic, text, source }: Highlight,
    ) {
        let event = &seen.event;
        let key = (event.actor, kind, topic);
        let index = match self.interval.get(&key) {
            Some(&index) => index,
            None if self.interval.len() >= SERIES_PER_INTERVAL => return,
            None => {
                let (actor, topic) = (event.actor, key.2.clone());
                self.series.push(Series { actor, kind, topic, count: 0, occurrences: Vec::new() });
                self.interval.insert(key.clone(), self.series.len() - 1);
                self.series.len() - 1
            }
        };
        *self.totals.entry((kind, key.2)).or_default() += 1;
        let series = &mut self.series[index];
        series.count += 1;
        if series.occurrences.len() == 2 * KEPT_AT_EACH_END {
            series.occurrences.remove(KEPT_AT_EACH_END);
        }
        series.occurrences.push(Occurrence {
            event: event.number,
            at: event.at,
            order,
            text,
            source,
        });
    }
}
