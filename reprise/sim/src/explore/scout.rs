//! Follows one run, and lists the features that it shows. A feature is a hash of something that
//! happened, free of times and node numbers, so that runs can be compared by them.

use super::gauges::Gauges;
use super::hearsay::Hearsay;
use crate::digest::hash_bytes;
use crate::expand::Moment;
use crate::luck::mix;
use crate::profile::Signal;
use crate::{Condition, Describe, Handler, StandIn, Survival, Watcher};
use reprise_plan::{Actor, Catalog, EventKind, NodeId, Plan, Span};

/// A run remembers this many of its features, so as to list each about once.
const REMEMBERED: usize = 8_192;

/// A feature, and where a run showed it.
pub(super) struct Sighting {
    pub signal: Signal,
    pub feature: u64,
    pub moment: Moment,
    /// The events that it took to get there.
    pub events: u64,
}

#[derive(Clone, Default)]
struct Node {
    /// Others took new roles while it was away, and it has taken none since.
    missed_a_change: bool,
    /// The event that started its process.
    booted: u64,
    /// The last thing that happened to it, and the last that a sync followed.
    latest: u64,
    latest_synced: u64,
    /// For each probe, when a hit will next be news, and how often one has been.
    probes: Vec<(Span, u32)>,
}

pub(super) struct Scout<'a> {
    supervisor: &'a mut dyn Watcher,
    signals: &'a [Signal],
    clients: u32,
    /// A probe is news after this long without it, and a message is stale after one or two.
    lull: Span,

    /// Rare states from which nothing can be learnt would otherwise get all the attention. So
    /// nothing counts until a client has heard from a node, or once the system may stop serving.
    is_serving: bool,
    may_stop: bool,
    present: Moment,
    events: u64,
    /// The first events of the last lull and of this one, and when this one ends.
    lulls: (u64, u64, Span),
    nodes: Vec<Node>,
    state: u64,
    gauges: Gauges,
    hearsay: Hearsay,
    /// For each probe, until when a hit echoes an earlier one, and how many nodes have had one.
    echoes: Vec<(Span, u64)>,
    /// The present handler's probes that were news. Its node can be described only once it returns.
    news: Vec<usize>,
    listed: Vec<u64>,
    pub sightings: Vec<Sighting>,
}

impl<'a> Scout<'a> {
    pub fn new(
        supervisor: &'a mut dyn Watcher,
        catalog: &Catalog,
        signals: &'a [Signal],
        plan: &Plan,
        lull: Span,
    ) -> Scout<'a> {
        let node = Node { probes: vec![(Span::ZERO, 0); catalog.probes.len()], ..Node::default() };
        Scout {
            supervisor,
            signals,
            clients: plan.workload.clients,
            lull,
            is_serving: false,
            may_stop: false,
            present: Moment::plain(Span::ZERO, NodeId(0)),
            events: 0,
            lulls: (0, 0, Span::ZERO),
            nodes: vec![node; catalog.nodes.into()],
            state: 0,
            gauges: Gauges::new(catalog.nodes),
            hearsay: Hearsay::new(catalog.nodes),
            echoes: vec![(Span::ZERO, 0); catalog.probes.len()],
            news: Vec::new(),
            listed: vec![0; REMEMBERED],
            sightings: Vec::new(),
        }
    }

    fn counts(&self, signal: Signal) -> bool {
        self.is_serving && !self.may_stop && self.signals.contains(&signal)
    }

    fn sight(&mut self, signal: Signal, feature: u64) {
        let key = mix(signal as u64, feature);
        if self.counts(signal)
            && std::mem::replace(&mut self.listed[key as usize % REMEMBERED], key) != key
        {
            let (moment, events) = (self.present, self.events);
            self.sightings.push(Sighting { signal, feature, moment, events });
        }
    }

    fn node(&mut self) -> &mut Node {
        &mut self.nodes[self.present.node.index()]
    }

    fn happened(&mut self, what: u64) {
        let before = std::mem::replace(&mut self.node().latest, what);
        self.sight(Signal::Sequences, mix(before, what));
    }

    /// A message that was sent long ago, or to an earlier process, is as good as a probe.
    fn receives(&mut self, handler: &Handler) {
        let sent = handler.cause.unwrap_or(handler.number);
        let outlived_a_process = sent < self.node().booted;
        if outlived_a_process || sent < self.lulls.0 {
            let what = mix(hash_bytes(handler.label.as_bytes()), outlived_a_process.into());
            if self.node().latest != what {
                self.sight(Signal::Probes, what);
                self.happened(what);
            }
        }
    }

    /// When a step is going round the nodes, some have taken it and the others have not.
    fn count_echo(&mut self, probe: usize) {
        let (until, hits) = &mut self.echoes[probe];
        if self.present.at >= *until {
            (*until, *hits) = (self.present.at + self.lull / 8, 0);
        }
        *hits += 1;
        if let hits @ 2.. = *hits {
            self.sight(Signal::Echoes, mix(probe as u64, hits));
        }
    }

    /// The same code is another matter on a node that is behind the others, or ahead of them.
    fn compare_nodes(&mut self, conditions: &[Condition], describe: Describe<'_>) {
        let (probes, Moment { at, node, .. }) = (std::mem::take(&mut self.news), self.present);
        if probes.is_empty() || !self.counts(Signal::Standings) || conditions[node.index()].down {
            return;
        }
        for other in (0..conditions.len() as u8).map(NodeId) {
            let is_due = other == node || self.gauges.read_at(other) + self.lull <= at;
            if is_due
                && !conditions[other.index()].down
                && let Some(description) = describe(other)
            {
                self.gauges.read(other, at, &description);
            }
        }
        let standings = self.gauges.standings(node);
        for probe in probes {
            self.present.probe = Some(probe);
            standings
                .iter()
                .for_each(|it| self.sight(Signal::Standings, mix(probe as u64, it.key())));
        }
        self.present.probe = None;
    }

    /// A node's abstract state. What one that is away believes makes no difference to the others.
    fn key(&self, node: usize) -> u64 {
        let condition @ Condition { roles, damage, .. } = self.present.conditions[node];
        let damage = damage.map_or(0, |kind| 1 + kind as u64);
        let roles = if condition.is_away() { u64::MAX } else { roles.into() };
        mix(roles, damage << 1 | u64::from(self.nodes[node].missed_a_change))
    }
}

impl Watcher for Scout<'_> {
    fn stand_in(&self) -> Option<&'static dyn StandIn> {
        self.supervisor.stand_in()
    }

    fn entering(&mut self, handler: &Handler) {
        self.supervisor.entering(handler);
        self.events = handler.number;
        let present = &mut self.present;
        present.at = handler.at;
        if handler.at >= self.lulls.2 {
            self.lulls = (self.lulls.1, handler.number, handler.at + self.lull);
            self.hearsay.lull_ended();
        }
        match handler.actor {
            Actor::Node(node) => present.node = node,
            Actor::Client(client) if client < self.clients => {
                return self.is_serving |= handler.kind == EventKind::Connection;
            }
            _ => return,
        }
        let sent_in = handler.cause.filter(|_| handler.kind == EventKind::Message);
        self.hearsay.handles(present.node, handler.number, sent_in);
        match handler.kind {
            EventKind::Boot => self.node().booted = handler.number,
            EventKind::Fault => {
                if matches!(handler.label, "wipe" | "rollback") {
                    self.hearsay.forgets(present.node);
                }
                self.happened(hash_bytes(handler.label.as_bytes()));
            }
            EventKind::Message => self.receives(handler),
            EventKind::Job => {
                present.on_disk = true;
                let scar = present.conditions[present.node.index()].scar;
                // Errands are many, and one of them would otherwise always be the first.
                self.sight(Signal::Disks, mix(scar.into(), hash_bytes(handler.label.as_bytes())));
            }
            EventKind::Synced => {
                present.on_disk = true;
                let after = self.node().latest;
                if std::mem::replace(&mut self.node().latest_synced, after) != after {
                    self.sight(Signal::Sequences, after);
                }
            }
            _ => {}
        }
        self.present.on_disk = false;
    }

    fn surveys(&self) -> bool {
        !self.signals.is_empty()
    }

    fn probed(&mut self, _node: NodeId, probe: usize) -> bool {
        let (now, lull) = (self.present.at, self.lull);
        let (news_from, count) = &mut self.node().probes[probe];
        if std::mem::replace(news_from, now + lull) > now {
            return false;
        }
        *count += 1;
        let count = *count;
        self.present.probe = Some(probe);
        // A node that has been somewhere before is in another position from one that has not.
        if count <= 2 {
            self.sight(Signal::Probes, mix(probe as u64, count.into()));
        }
        if let Some(ignorance) = self.hearsay.ignorance(self.present.node) {
            self.sight(Signal::Ignorance, mix(probe as u64, ignorance.key()));
        }
        self.count_echo(probe);
        self.happened(probe as u64);
        self.news.push(probe);
        self.present.probe = None;
        true
    }

    fn surveyed(&mut self, conditions: &[Condition], survival: Survival, describe: Describe<'_>) {
        self.may_stop |= survival != Survival::Everything;
        self.compare_nodes(conditions, describe);
        let before = self.present.conditions;
        let changed = |&node: &usize| before[node] != conditions[node];
        let Some(changed) = (0..conditions.len()).find(changed) else { return };
        self.present.conditions[..conditions.len()].copy_from_slice(conditions);

        let took_a_role = |node: usize| {
            let (before, now) = (before[node], conditions[node]);
            now.roles & !before.roles != 0 && !before.down && !now.is_away()
        };
        let any_did = (0..conditions.len()).any(took_a_role);
        for (index, node) in self.nodes.iter_mut().enumerate() {
            node.missed_a_change |= any_did && conditions[index].is_away();
            if took_a_role(index) {
                node.missed_a_change = false;
                self.hearsay.took_a_role(NodeId(index as u8));
            }
        }
        // A sum is the same whichever node is which.
        let state = (0..conditions.len()).fold(0u64, |sum, node| sum.wrapping_add(self.key(node)));
        if std::mem::replace(&mut self.state, state) != state {
            self.present.node = NodeId(changed as u8);
            self.sight(Signal::States, state);
        }
    }
}
