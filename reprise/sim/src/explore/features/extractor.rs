//! Follows one run, and lists the features that it shows.

use super::line_shape::line_shape;
use super::margins::Margins;
use super::{Detail, Hit, RunFeatures};
use crate::digest::hash_bytes;
use crate::expand::{Moment, is_event};
use crate::explore::cues::Cue;
use crate::luck::mix;
use crate::profile::Signal;
use crate::{Answer, Condition, DiskPoint, Handler, OsShim, Rng, Survival, Watcher};
use reprise_plan::{Actor, Catalog, EventKind, FaultKind, NodeId, Plan, Span, Violation};
use rustc_hash::{FxHashMap, FxHashSet};
use std::borrow::Cow;

/// The senders of this many events are remembered. It bounds the memory.
const EVENTS_MAX: u64 = 1 << 17;
/// A sync or a rename for which the caller waits usually ends a large piece of work, such as a
/// checkpoint, that is only one event.
const EVENTS_PER_BLOCKING_CALL: u64 = 25;
/// An executable's events differ widely: a boot, or one under `access_stall`, may cost thousands.
const STEPS_PER_EVENT: u64 = 1_000;
/// With more faults than this, little of what happens during a step is due to it.
const REHEARSAL_FAULTS_MAX: usize = 5;
/// A census watches so many steps of the nodes' first lives between them, and a node's share in each later life.
const CENSUS_STEPS: u64 = 1 << 25;

#[derive(Clone, Default)]
struct Node {
    /// The event that started its process.
    booted: u64,
    /// Its steps that a census has watched since then.
    watched_steps: u64,
    /// Its latest marker or fault.
    latest: u64,
    /// For each marker, when it will next count, and how often it has.
    markers: FxHashMap<u64, (Span, u32)>,
}

pub(in crate::explore) struct Extractor<'a> {
    supervisor: &'a mut dyn Watcher,
    catalog: &'a Catalog,
    plan: &'a Plan,
    wanted: &'a [Signal],
    /// A bit for each signal that is wanted.
    signals: u32,
    probe_names: Vec<u64>,
    clients: u32,
    calm_at: Span,
    /// A marker counts again after this long without it, and a message is stale after one or two.
    idle_gap: Span,

    /// Features count only after a client has heard from a node, and only while the system must
    /// still serve. Otherwise the search would spend its time on rare states in which nothing can
    /// be checked.
    is_serving: bool,
    may_stop: bool,
    present: Moment,
    events: u64,
    blocking_calls: u64,
    steps: u64,
    /// The node whose event this is, if a census is watching it.
    watched: Option<NodeId>,
    /// When each event was, and on which node.
    history: Vec<(Span, NodeId)>,
    /// The first events of the last idle gap and of this one, and when this one ends.
    gaps: (u64, u64, Span),
    nodes: Vec<Node>,
    margins: Margins,
    /// The latest marker on any node, if no write has been acknowledged since.
    unacknowledged: Option<u64>,
    /// Whether the plan has few faults, and ends with a step of the runbook.
    is_rehearsal: bool,
    /// The step that is under way, and its target.
    step: Option<(&'static str, NodeId)>,
    /// The markers that a rehearsal has shown outside any step.
    usual_markers: FxHashSet<u64>,
    /// The disk calls of the present handler.
    disk_calls: Vec<u64>,
    listed: FxHashSet<u64>,
    seen: RunFeatures,
}

impl<'a> Extractor<'a> {
    pub fn new(
        supervisor: &'a mut dyn Watcher,
        catalog: &'a Catalog,
        signals: &'a [Signal],
        plan: &'a Plan,
        idle_gap: Span,
    ) -> Extractor<'a> {
        let faults = || plan.faults.iter().filter(|it| is_event(it));
        Extractor {
            supervisor,
            catalog,
            plan,
            wanted: signals,
            signals: signals.iter().fold(0, |bits, &signal| bits | 1 << signal as u32),
            probe_names: catalog.probes.iter().map(|it| hash_bytes(it.name.as_bytes())).collect(),
            clients: plan.workload.clients,
            calm_at: plan.calm_at,
            idle_gap,
            // A system with no operations makes its own load, and may have no client at all.
            is_serving: catalog.operations.is_empty(),
            may_stop: false,
            present: Moment::plain(Span::ZERO, NodeId(0)),
            events: 0,
            blocking_calls: 0,
            steps: 0,
            watched: None,
            history: Vec::new(),
            gaps: (0, 0, Span::ZERO),
            nodes: vec![Node::default(); catalog.nodes.into()],
            margins: Margins::new(catalog.nodes),
            unacknowledged: None,
            step: None,
            is_rehearsal: faults().count() <= REHEARSAL_FAULTS_MAX
                && faults().next_back().is_some_and(|it| it.action.kind() == FaultKind::Operator),
            usual_markers: FxHashSet::default(),
            disk_calls: Vec::new(),
            listed: FxHashSet::with_capacity_and_hasher(2_048, Default::default()),
            seen: RunFeatures::default(),
        }
    }

    /// Has it list the sites that threads visit.
    pub fn list_visits(&mut self, is_wanted: bool) {
        self.seen.visits = is_wanted.then(Default::default);
    }

    /// What the run has cost so far, in events.
    pub fn cost(&self) -> u64 {
        self.events + self.blocking_calls * EVENTS_PER_BLOCKING_CALL + self.steps / STEPS_PER_EVENT
    }

    pub fn finish(self) -> RunFeatures {
        RunFeatures { cost: self.cost(), settled: Some(self.present), ..self.seen }
    }

    /// Decides whether a census is to watch this event.
    fn choose_watched(&mut self, handler: &Handler) {
        self.watched = None;
        let Actor::Node(machine) = handler.actor else { return };
        let count = self.nodes.len() as u64;
        let Some(node) = self.nodes.get_mut(machine.index()) else { return };
        if handler.kind == EventKind::Boot {
            node.watched_steps = 0;
        }
        // The first start runs much code that never runs again, and no fault strikes in the calm.
        let is_watched = self.is_serving
            && (self.idle_gap..self.calm_at).contains(&handler.at)
            && node.watched_steps * count < CENSUS_STEPS;
        self.watched = is_watched.then_some(machine);
    }

    fn is_node(&self, machine: NodeId) -> bool {
        machine.index() < self.nodes.len()
    }

    fn counts(&self, signal: Signal) -> bool {
        self.is_serving && !self.may_stop && self.signals & 1 << signal as u32 != 0
    }

    fn hit(&mut self, signal: Signal, feature: u64) {
        self.hit_with(signal, feature, Detail::None);
    }

    fn hit_with(&mut self, signal: Signal, feature: u64, detail: Detail) {
        if self.counts(signal) && self.listed.insert(mix(signal as u64, feature)) {
            let (moment, events) = (self.present, self.cost());
            self.seen.hits.push(Hit { signal, feature, moment, detail, events });
        }
    }

    /// Distances within about a fifth of each other are one feature.
    fn hit_margin(&mut self, measure: u64, distance: u64) {
        let shift = distance.checked_ilog2().unwrap_or(0).saturating_sub(2);
        let distance = distance >> shift << shift;
        self.hit_with(
            Signal::Margins,
            mix(measure, distance),
            Detail::Margin { measure, distance },
        );
    }

    fn node(&mut self) -> &mut Node {
        &mut self.nodes[self.present.node.index()]
    }

    fn condition(&self) -> Condition {
        self.present.conditions[self.present.node.index()]
    }

    fn happened(&mut self, what: u64) {
        let before = std::mem::replace(&mut self.node().latest, what);
        self.hit(Signal::Sequences, mix(before, what));
    }

    /// How often the marker has counted, if it does now. It does if its node has not had it lately.
    fn count_marker(&mut self, marker: u64) -> Option<u32> {
        let (now, idle_gap) = (self.present.at, self.idle_gap);
        let (counts_from, count) = self.node().markers.entry(marker).or_default();
        (std::mem::replace(counts_from, now + idle_gap) <= now).then_some(())?;
        *count += 1;
        Some(*count)
    }

    /// Returns whether the marker counts.
    fn mark(&mut self, marker: u64) -> bool {
        let (Some(count), now) = (self.count_marker(marker), self.present.at) else { return false };
        // The first and the second occurrence of a marker on a node are different features.
        if count <= 2 {
            self.hit(Signal::Probes, mix(marker, count.into()));
        }
        if self.is_rehearsal && self.is_serving && now < self.calm_at {
            self.mark_step(marker);
        }
        self.happened(marker);
        self.unacknowledged = Some(marker);
        true
    }

    fn mark_step(&mut self, marker: u64) {
        match self.step {
            Some((step, target)) if !self.usual_markers.contains(&marker) => {
                let feature = mix(hash_bytes(step.as_bytes()), marker);
                self.hit_with(Signal::Steps, feature, Detail::Step { step, target });
            }
            _ => _ = self.usual_markers.insert(marker),
        }
    }

    /// A kind of message is another feature for each pair of roles.
    fn hit_message(
        &mut self,
        from: NodeId,
        hash: u64,
        sent_at: Span,
        kind: impl FnOnce() -> Cow<'static, str>,
    ) {
        let sender = self.present.conditions[from.index()].roles;
        let feature = mix(hash, u64::from(sender) << 32 | u64::from(self.condition().roles));
        if !self.listed.contains(&mix(Signal::Messages as u64, feature)) {
            self.hit_with(
                Signal::Messages,
                feature,
                Detail::Message { from, kind: kind(), sent_at },
            );
        }
    }

    fn receives(&mut self, handler: &Handler) {
        let (sent, kind) = (handler.cause.unwrap_or(handler.number), handler.label);
        let kind_hash = hash_bytes(kind.as_bytes());
        self.present.latest_message = Some(kind);
        self.margins.received_message(self.present.node, handler.at);
        let outlived_a_process = sent < self.node().booted;
        let is_stale = outlived_a_process || sent < self.gaps.0;
        if let Some(&(sent_at, from)) = self.history.get(sent as usize) {
            self.hit_message(from, kind_hash ^ u64::from(is_stale), sent_at, || kind.into());
        }
        if is_stale {
            self.mark(mix(kind_hash, outlived_a_process.into()));
        } else if self.mark(kind_hash) && self.catalog.message_kinds.iter().any(|it| it == kind) {
            self.seen.cues.push(Cue::Message(kind.into()));
        }
    }

    /// Marks each node that has gained roles, unless it is away.
    fn note_role_changes(&mut self, before: &[Condition], now: &[Condition]) {
        for (node, (before, now)) in (0..).map(NodeId).zip(before.iter().zip(now)) {
            let gained = now.roles & !before.roles;
            if gained != 0 && !before.down && !now.is_away() {
                self.present.node = node;
                self.mark(gained.into());
            }
        }
    }
}

impl Watcher for Extractor<'_> {
    fn os_shim(&self) -> Option<&'static dyn OsShim> {
        self.supervisor.os_shim()
    }

    fn comparing(&mut self) {
        self.supervisor.comparing();
    }

    fn restarting(&mut self) {
        self.supervisor.restarting();
        let supervisor = std::mem::replace(&mut self.supervisor, Box::leak(Box::new(())));
        let lists_visits = self.seen.visits.is_some();
        *self = Extractor::new(supervisor, self.catalog, self.wanted, self.plan, self.idle_gap);
        self.list_visits(lists_visits);
    }

    fn entering(&mut self, handler: &Handler) {
        self.supervisor.entering(handler);
        (self.events, self.present.at) = (handler.number, handler.at);
        if self.seen.visits.is_some() {
            self.choose_watched(handler);
        }
        if self.signals == 0 {
            return;
        }
        self.disk_calls.clear();
        if handler.at >= self.gaps.2 {
            self.gaps = (self.gaps.1, handler.number, handler.at + self.idle_gap);
        }
        // A machine that runs a client program counts as a client.
        let actor = match handler.actor {
            Actor::Node(machine) if !self.is_node(machine) => Actor::Client(0),
            actor => actor,
        };
        if let Actor::Node(node) = actor {
            self.present.node = node;
        }
        if handler.number < EVENTS_MAX {
            self.history.push((handler.at, self.present.node));
        }
        let node = match actor {
            Actor::Node(node) => node,
            Actor::Client(client) if client < self.clients => {
                return self.is_serving |= handler.kind == EventKind::Connection;
            }
            _ => return,
        };
        match handler.kind {
            EventKind::Boot => {
                self.node().booted = handler.number;
                self.margins.booted(node);
                self.mark(hash_bytes(handler.label.as_bytes()));
            }
            EventKind::Fault => self.happened(hash_bytes(handler.label.as_bytes())),
            EventKind::Message => self.receives(handler),
            _ => {}
        }
    }

    fn wants_samples(&self) -> bool {
        self.signals != 0
    }

    fn probed(&mut self, node: NodeId, probe: usize) -> bool {
        if !self.is_node(node) {
            return false;
        }
        self.present.probe = Some(probe);
        let counts = self.mark(self.probe_names[probe]);
        self.present.probe = None;
        self.seen.cues.extend(counts.then_some(Cue::Probe(probe)));
        counts
    }

    fn logged(&mut self, node: NodeId, line: std::fmt::Arguments<'_>) -> bool {
        self.is_node(node) && self.mark(line_shape(line))
    }

    fn called(&mut self, node: NodeId, site: u64) -> bool {
        self.is_node(node) && self.counts(Signal::CallSites) && self.mark(site)
    }

    fn shared(&mut self, node: NodeId, site: &str, is_contested: bool) {
        if self.is_node(node) {
            self.seen.sites.push((site.into(), is_contested));
        }
    }

    /// These kinds are guesses, and some are only data, so they are no markers for other features.
    fn streamed(&mut self, [from, to]: [NodeId; 2], kind: &str, [sent_at, at]: [Span; 2]) {
        if self.is_node(from) && self.is_node(to) {
            (self.present.node, self.present.at) = (to, at);
            let hash = hash_bytes(kind.as_bytes());
            self.hit_message(from, hash, sent_at, || kind.to_owned().into());
            if self.count_marker(hash).is_some() {
                self.seen.cues.push(Cue::Message(kind.to_owned().into()));
            }
        }
    }

    fn wants_visits(&self, machine: NodeId) -> bool {
        self.watched == Some(machine)
    }

    fn visited(&mut self, visit: reprise_host::Visit, name: &dyn Fn() -> Option<String>) {
        if let Some(visits) = &mut self.seen.visits {
            visits.add(visit, self.present.at, name);
        }
    }

    fn storing(&mut self, function: &str) {
        if let Some(visits) = &mut self.seen.visits {
            visits.storing.insert(crate::explore::census::package_of(function).into());
        }
    }

    fn computed(&mut self, steps: u64) {
        self.steps += steps;
        if let Some(node) = self.watched {
            self.nodes[node.index()].watched_steps += steps;
        }
    }

    fn reached(&mut self, node: NodeId, point: DiskPoint) {
        if !self.is_node(node) {
            return;
        }
        if point.is_sync {
            self.margins.synced(node, point.at);
        }
        let name = point.call.as_ref().map_or(0, |call| hash_bytes(call.as_bytes()));
        let skip = self.disk_calls.iter().filter(|&&earlier| earlier == name).count() as u32;
        self.disk_calls.push(name);
        self.blocking_calls += u64::from(point.call.is_some());
        if point.at >= self.calm_at {
            return;
        }
        (self.present.at, self.present.node) = (point.at, node);
        // A disk call is a different feature during recovery, and on a disk that a power loss has
        // harmed.
        let is_booting = self.node().booted == self.events;
        let feature = mix(
            point.shape,
            u64::from(self.condition().torn_write_kind) << 1 | u64::from(is_booting),
        );
        let detail = Detail::Disk { before: point.call, skip, unsynced: point.unsynced };
        self.hit_with(Signal::CrashPoints, feature, detail);
    }

    fn answered(&mut self, answer: Answer) {
        self.is_serving = true;
        if !answer.is_write {
            if self.margins.answered_read(answer) {
                self.present.local_reader = Some(answer.node);
            }
            return;
        }
        self.present.node = answer.node;
        let copies = self.margins.synced_copies(answer) as u64;
        let marker = self.unacknowledged.take().unwrap_or(0);
        if self.present.at < self.calm_at {
            self.hit(Signal::Acknowledgements, mix(marker, copies));
        }
        for node in (0..self.nodes.len() as u8).map(NodeId) {
            self.present.node = node;
            let condition @ Condition { stopped, cut_off, .. } = self.condition();
            if condition.is_away()
                && let Some(margin) = self.margins.stale_read_margin(node, answer, self.present.at)
                && !condition.down
            {
                self.hit_margin(u64::from(stopped) << 1 | u64::from(cut_off), margin.as_micros());
            }
        }
    }

    fn left_out(&mut self, Violation { property, symptom, at, nodes, .. }: Violation) {
        // That is no hidden damage, and is mostly due to the search's short calm.
        if property == crate::registers::LIVENESS.0 {
            return;
        }
        let symptom = mix(hash_bytes(property.as_bytes()), hash_bytes(symptom.as_bytes()));
        let nodes: Vec<_> = nodes.into_iter().filter(|&node| self.is_node(node)).collect();
        let node = *Rng::new(self.events).pick(&nodes).unwrap_or(&self.present.node);
        // Damage that the final checks find has been there since the system recovered.
        let at = at.unwrap_or(self.present.at).min(self.calm_at + self.idle_gap * 16);
        self.seen.leads.push((symptom, Moment { at, node, ..self.present }));
    }

    fn margin(&mut self, name: &'static str, value: u64) {
        self.hit_margin(hash_bytes(name.as_bytes()), value);
    }

    fn operating(&mut self, step: Option<(&'static str, NodeId)>) {
        self.step = step;
    }

    fn sampled(&mut self, conditions: &[Condition], survival: Survival) {
        self.may_stop |= survival != Survival::Everything;
        let before = self.present.conditions;
        self.present.conditions[..conditions.len()].copy_from_slice(conditions);
        self.note_role_changes(&before, conditions);
    }
}

#[test]
fn what_executables_compute_adds_to_the_cost_of_a_run() {
    let plan = r#"{"luck": "0", "calm_at": "1s", "calm_for": "1s", "faults": [], "workload": {"clients": 1,
        "mix": {}, "keys": 1, "key_skew": 1, "value_bytes_min": 8, "value_bytes_max": 8, "rate": 0}}"#;
    let (plan, catalog, mut nobody) = (Plan::from_json(plan).unwrap(), Catalog::default(), ());
    let mut extractor = Extractor::new(&mut nobody, &catalog, &[], &plan, Span::ZERO);
    (0..3).for_each(|_| extractor.computed(STEPS_PER_EVENT));
    assert_eq!(extractor.cost(), 3);
}
