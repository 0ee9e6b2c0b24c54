//! Turns the nodes' statuses into *facts*, which name no node and hold no number, such as "down, and
//! ahead in `term`". The facts that hold when a run has come to rest are its *abstract state*.
//!
//! Probes tell what a run did. Facts tell what that has left behind, which is what a later fault
//! meets. A fact is a hash of its words, so it means the same in every process and build. `fields`
//! learns which are worth having. See journal/precedents-and-states.md.

mod fields;

pub(super) use fields::Fields;

use super::features::{Detail, Hit};
use crate::expand::{Moment, Nodes, Standing, is_event};
use crate::luck::mix;
use crate::profile::Signal;
use fields::{Class, Line, find, parse};
use reprise_plan::{NodeId, Plan, Span};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

/// Nodes are sampled at least this often, so a look that is due this early precedes its fault.
const LEAD: Span = Span::millis(60);
/// Later states cost too much to get back to, and owe too much to chance.
const FAULTS_MAX: usize = 24;
/// Each fault on the way to a state counts as this many events, so that plain ways win.
const EVENTS_PER_FAULT: u64 = 600;
/// Pairs grow as the square of this.
const FACTS_MAX: usize = 48;

/// The ways in which a fact can be about a field or a node.
#[derive(Clone, Copy)]
enum About {
    Value = 1,
    Ahead,
    Behind,
    Forgotten,
    Presence,
    Roles,
}

fn fact(about: About, subject: u64) -> u64 {
    mix(about as u64, subject)
}

/// The nodes that have each fact, and whether it would outlast their restart.
type Facts = BTreeMap<u64, (Nodes, bool)>;

/// The statuses just before a fault. A node that is down has the last that it showed.
struct Look {
    moment: Moment,
    statuses: Vec<Rc<[Line]>>,
    /// What it cost to get there, unless the run was not at rest.
    cost: Option<u64>,
}

/// Follows the statuses through one run.
pub(super) struct Trail {
    /// When to look, the last first. Each has the number of faults so far, if they have had time to act.
    due: Vec<(Span, Option<usize>)>,
    /// The nodes whose process has yet to show a status.
    booted: Nodes,
    latest: Vec<Rc<[Line]>>,
    /// Each such status, and the one before it.
    boots: Vec<[Rc<[Line]>; 2]>,
    looks: Vec<Look>,
}

impl Trail {
    /// A run is at rest once no fault has begun or ended for `rest`.
    pub fn new(plan: &Plan, nodes: u8, rest: Span) -> Trail {
        let faults = || plan.faults.iter().filter(|fault| is_event(fault));
        let changes = faults().flat_map(|fault| [fault.at, fault.at + fault.lasts]);
        let changes = BTreeSet::from_iter(changes.filter(|&at| at < plan.calm_at));
        let (mut due, mut since) = (Vec::new(), Span::ZERO);
        for at in changes.into_iter().chain([plan.calm_at]) {
            let count = faults().filter(|fault| fault.at < at).count();
            if at > since + LEAD && count <= FAULTS_MAX {
                due.push((at - LEAD, (at >= since + rest).then_some(count)));
            }
            since = at;
        }
        due.push(((plan.calm_at + plan.calm_for).saturating_sub(LEAD), None));
        due.reverse();
        let latest = vec![Rc::default(); nodes.into()];
        Trail { due, booted: 0, latest, boots: Vec::new(), looks: Vec::new() }
    }

    pub fn note_boot(&mut self, node: NodeId) {
        self.booted |= 1 << node.0;
    }

    /// Reads the statuses that are due at this moment, which took `events` to reach. Without
    /// those, it is no state to come back to.
    pub fn sample(
        &mut self,
        now: &Moment,
        events: Option<u64>,
        status: &dyn Fn(NodeId) -> Option<String>,
    ) {
        let due = std::iter::from_fn(|| self.due.pop_if(|(at, _)| *at <= now.at)).last();
        for (node, latest) in (0..).map(NodeId).zip(&mut self.latest) {
            let has_booted = self.booted >> node.0 & 1 == 1;
            let is_wanted = (has_booted || due.is_some()) && !now.conditions[node.index()].down;
            let Some(text) = is_wanted.then(|| status(node)).flatten() else { continue };
            let before = std::mem::replace(latest, parse(&text).into());
            self.boots.extend(has_booted.then(|| [latest.clone(), before]));
            self.booted &= !(1 << node.0);
        }
        if let Some((_, faults)) = due {
            let cost =
                events.zip(faults).map(|(events, count)| events + count as u64 * EVENTS_PER_FAULT);
            self.looks.push(Look { moment: *now, statuses: self.latest.clone(), cost });
        }
    }

    /// Teaches `fields`, and gives the features of the states at which the run rested.
    pub fn finish(self, fields: &mut Fields) -> Vec<Hit> {
        self.boots.iter().for_each(|[status, before]| fields.note_boot(status, before));
        if self.due.is_empty() {
            fields.note_end(&self.latest);
        }
        let (mut hits, mut listed) = (Vec::new(), BTreeSet::new());
        for (number, look) in self.looks.iter().enumerate() {
            let Some(events) = look.cost else { continue };
            let (facts, standing) = look.read(&self.looks[..number], fields);
            let (moment, detail) = (look.moment, Detail::State(Rc::new(standing)));
            let new = features(&facts, look.statuses.len()).filter(|&hash| listed.insert(hash));
            hits.extend(new.map(|feature| Hit {
                signal: Signal::Facts,
                feature,
                moment,
                detail: detail.clone(),
                events,
            }));
        }
        hits
    }
}

impl Look {
    fn read(&self, earlier: &[Look], fields: &Fields) -> (Facts, Standing) {
        let (mut facts, mut witnesses) = (Facts::new(), BTreeMap::new());
        let mut add = |fact, nodes: Nodes, is_durable| {
            facts.entry(fact).or_insert((0, is_durable)).0 |= nodes;
        };
        let mut counters = BTreeSet::new();
        for (node, (status, condition)) in
            self.statuses.iter().zip(self.moment.conditions).enumerate()
        {
            let presence = u64::from(condition.down) + u64::from(condition.is_away());
            add(fact(About::Presence, presence), 1 << node, true);
            add(fact(About::Roles, condition.roles.into()), 1 << node, false);
            for line in status.iter() {
                let Some((class, is_durable)) = fields.class(line.field) else { continue };
                let value = if class == Class::Flag { line.numbers[0] } else { 0 };
                if is_durable || !condition.down {
                    let words = mix(mix(line.field, line.words), value);
                    add(fact(About::Value, words), 1 << node, is_durable);
                }
                counters.extend((class == Class::Counter).then_some((line.field, is_durable)));
            }
        }
        for (field, is_durable) in counters {
            let mut values = Vec::from_iter(self.values(field).map(|(_, value)| value));
            values.sort_unstable();
            let (middle, most) = (values[values.len() / 2], values[values.len() - 1]);
            let behind = self.values(field).filter(|(_, value)| *value < middle);
            let behind = behind.fold(0, |nodes, (node, _)| nodes | node);
            add(fact(About::Ahead, field), self.above(field, middle), is_durable);
            add(fact(About::Behind, field), behind, is_durable);
            if !is_durable {
                continue;
            }
            if earlier.iter().any(|look| look.above(field, most) != 0) {
                add(fact(About::Forgotten, field), (1 << self.statuses.len()) - 1, true);
            }
            for &known in values.iter().filter(|&&value| value < most) {
                let nodes = self.above(field, known);
                let before = earlier.iter().rfind(|look| look.above(field, known) & nodes == 0);
                witnesses.insert(nodes, before.map_or(Span::ZERO, |look| look.moment.at));
            }
        }
        facts.retain(|_, (nodes, _)| *nodes != 0);
        let classes = BTreeSet::from_iter(facts.values().map(|&(nodes, _)| nodes));
        let is_some = |nodes: &Nodes| (nodes.count_ones() as usize) < self.statuses.len();
        let classes = classes.into_iter().filter(is_some).collect();
        (facts, Standing { classes, witnesses: witnesses.into_iter().collect() })
    }

    /// Each node that has the field, with its numbers.
    fn values(&self, field: u64) -> impl Iterator<Item = (Nodes, fields::Numbers)> {
        let statuses = self.statuses.iter().enumerate();
        statuses.filter_map(move |(node, status)| Some((1 << node, find(status, field)?.numbers)))
    }

    fn above(&self, field: u64, known: fields::Numbers) -> Nodes {
        self.values(field).filter(|(_, value)| *value > known).fold(0, |all, (node, _)| all | node)
    }
}

/// Each fact with how many nodes have it. And each pair of durable facts, with whether most nodes have
/// them, and whether any has both. Pairs of other facts are mostly noise.
fn features(facts: &Facts, nodes: usize) -> impl Iterator<Item = u64> {
    let singles = facts.iter().map(|(&fact, (holders, _))| mix(fact, holders.count_ones().into()));
    let durable = facts.iter().filter(|(_, (_, is_durable))| *is_durable).take(FACTS_MAX);
    let durable = durable.map(move |(&fact, &(holders, _))| {
        (mix(fact, (holders.count_ones() as usize * 2 > nodes).into()), holders)
    });
    let pairs = durable.clone().enumerate().flat_map(move |(place, (one, holders))| {
        let others = durable.clone().take(place);
        others.map(move |(other, own)| mix(mix(one, other), (holders & own != 0).into()))
    });
    singles.chain(pairs)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a run shows whose three nodes have these terms at 10 s, at 20 s and at 30 s.
    fn hits(terms: [[u64; 3]; 3]) -> Vec<Hit> {
        let plan = r#"{"luck": "0", "calm_at": "30s", "calm_for": "1s", "workload": {"clients": 1,
            "mix": {}, "keys": 1, "key_skew": 1, "value_bytes_min": 8, "value_bytes_max": 8, "rate": 0},
            "faults": [{"at": "10s", "lasts": "10s", "target": "all", "do": "crash"}]}"#;
        let status = |term: u64| Rc::<[Line]>::from(parse(&format!("term: {term}")));
        let mut fields = Fields::default();
        fields.note_boot(&status(0), &[]);
        fields.note_boot(&status(5), &status(5));
        (0..30).for_each(|_| fields.note_end(&[status(5), status(5)]));
        let mut trail = Trail::new(&Plan::from_json(plan).unwrap(), 3, Span::secs(1));
        for (seconds, terms) in [10, 20, 30].into_iter().zip(terms) {
            let now = Moment::plain(Span::secs(seconds) - LEAD, NodeId(0));
            trail.sample(&now, Some(0), &|node| Some(format!("term: {}", terms[node.index()])));
        }
        trail.finish(&mut fields)
    }

    fn features_of(terms: [[u64; 3]; 3]) -> BTreeSet<u64> {
        hits(terms).iter().map(|hit| hit.feature).collect()
    }

    #[test]
    fn a_state_names_no_node_and_no_number_but_tells_who_is_ahead_and_what_is_forgotten() {
        let ahead = features_of([[2, 2, 2], [3, 2, 2], [3, 3, 3]]);
        assert_eq!(ahead, features_of([[7, 7, 7], [7, 7, 90], [95, 95, 95]]));
        assert!(!ahead.is_empty() && ahead.is_superset(&features_of([[2, 2, 2]; 3])));
        assert_ne!(ahead, features_of([[2, 2, 2], [3, 3, 2], [3, 3, 3]]));
        assert!(features_of([[2, 2, 2], [3, 2, 2], [2, 2, 2]]).len() > ahead.len());
    }

    #[test]
    fn a_state_names_the_only_nodes_that_know_something_and_when_they_did_not() {
        let last = hits([[2, 2, 2], [2, 2, 2], [3, 2, 3]]).pop().unwrap();
        let Detail::State(standing) = last.detail else { panic!("it is a fact") };
        assert_eq!(standing.witnesses, [(0b101, Span::secs(20) - LEAD)]);
        assert_eq!(standing.classes, [0b010]);
    }
}
