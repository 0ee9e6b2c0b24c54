//! Verifies that every replica, in every life, executes each request at the same place in the log
//! and with the same replies; and that at the end, recovering each disk gives the same keys and
//! values. Only the tail's answers reach clients, so nothing else would notice the others' state.
//!
//! Once an operator has accepted a loss, each lineage has a history of its own, which begins with what it inherited.
//!
//! It does not check entries that are not committed, and disks that have fallen behind.

use super::Chains;
use super::lineages::Lineages;
use super::rising_map::RisingMap;
use crate::describe;
use crate::record::EventTime;
use bytes::Bytes;
use chainkv_core::{LineageId, Position, Recovered, RequestId};
use reprise::plan::Violation;
use reprise::{Inspector, NodeId, Span};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;

pub const PROPERTY: (&str, &str) =
    ("agreement", "Replicas execute the same requests once each, in one order, to the same state.");

pub type Contents = BTreeMap<Bytes, Bytes>;

#[derive(Default)]
pub struct Agreement {
    /// Until a loss is accepted, all lineages share that of `None`.
    histories: BTreeMap<Option<LineageId>, History>,
    may_branch: bool,
    /// The history that grew last, and when.
    latest: (Option<LineageId>, Span),
}

#[derive(Default)]
struct History {
    by_index: RisingMap<Execution>,
    /// By session and machine and lane, and then by sequence number.
    index_of: FxHashMap<(u64, u8, u8), RisingMap<u64>>,
}

#[derive(Clone, Copy)]
struct Execution {
    node: NodeId,
    request: RequestId,
    entry: (LineageId, Position),
    reply_hash: u64,
    moment: EventTime,
}

impl Agreement {
    /// An operator has accepted a loss. What all have executed so far is the history of this lineage.
    pub fn allow_branches(&mut self, current: LineageId) {
        let shared = self.histories.remove(&None);
        self.histories.extend(shared.map(|it| (Some(current), it)));
        (self.may_branch, self.latest.0) = (true, Some(current));
    }

    /// Whether the entry was a request's first appearance in the log.
    pub fn was_executed(&self, index: u64) -> bool {
        self.histories.get(&self.latest.0).is_some_and(|it| it.by_index.get(index).is_some())
    }

    /// When a request was last executed for the first time.
    pub fn executed_at(&self) -> Span {
        self.latest.1
    }

    pub fn applied(
        &mut self,
        world: &dyn Inspector,
        lineages: &Lineages,
        node: NodeId,
        request: RequestId,
        entry @ (lineage, position): (LineageId, Position),
        reply_hash: u64,
    ) -> Result<(), Violation> {
        let (key, moment) = (self.may_branch.then_some(lineage), EventTime::of(world));
        if key.is_some() && !self.histories.contains_key(&key) {
            self.histories.insert(key, self.inherited_by(lineage, lineages)?);
        }
        let execution = Execution { node, request, entry, reply_hash, moment };
        if self.histories.entry(key).or_default().add(position.index, execution)? {
            self.latest = (key, moment.at);
        }
        Ok(())
    }

    fn inherited_by(&self, lineage: LineageId, lineages: &Lineages) -> Result<History, Violation> {
        let mut history = History::default();
        for execution in self.histories.values().flat_map(|it| it.by_index.values()) {
            let (origin, position) = execution.entry;
            if lineages.has(lineage, origin, position) {
                history.add(position.index, *execution)?;
            }
        }
        Ok(history)
    }
}

impl History {
    fn lane(&mut self, request: RequestId) -> &mut RisingMap<u64> {
        self.index_of.entry((request.session, request.node.0, request.lane)).or_default()
    }

    /// Returns whether this is the entry's first execution.
    fn add(&mut self, index: u64, again: Execution) -> Result<bool, Violation> {
        let Execution { node, request, reply_hash, .. } = again;
        let (symptom, earlier_index) = match self.by_index.get(index) {
            Some(first) if first.request != request => ("logs diverge", index),
            Some(first) if first.reply_hash != reply_hash => ("replies differ", index),
            Some(_) => return Ok(false),
            None => match self.lane(request).add(request.sequence, index) {
                Some(&earlier) => ("request executed twice", earlier),
                None => {
                    self.by_index.add(index, again);
                    return Ok(true);
                }
            },
        };
        let first = *self.by_index.get(earlier_index).expect("it was executed");
        let both = [(earlier_index, first), (index, again)];
        let line =
            |(index, Execution { node, request, reply_hash, moment, .. }): (u64, Execution)| {
                let (request, at) = (describe::request(request), moment.at);
                format!(
                    "{node} executed {request} as #{index} at {at}, with replies {reply_hash:016x}"
                )
            };
        let summary = format!("{node}'s execution of #{index} contradicts {}'s", both[0].1.node);
        let mut nodes = vec![both[0].1.node, node];
        nodes.dedup();
        Err(Violation {
            evidence: both.map(line).into(),
            events: both.map(|(_, execution)| execution.moment.event).into(),
            nodes,
            ..Violation::new(PROPERTY.0, symptom, summary)
        })
    }
}

/// Compares the disks that are in the current epoch, at the last entry that all of them hold.
/// Returns what they agree on.
pub fn check_contents(
    chains: &Chains,
    mut disks: Vec<(NodeId, Recovered)>,
) -> Result<Option<(NodeId, Contents)>, Violation> {
    let epoch = chains.current().map(|(chain, _)| chain.epoch);
    let newest_checkpoint = disks.iter().map(|(_, disk)| disk.checkpoint.index).max().unwrap_or(0);
    disks.retain(|(_, disk)| {
        Some(disk.last_position.epoch) == epoch && disk.last_position.index >= newest_checkpoint
    });
    let index = disks.iter().map(|(_, disk)| disk.last_position.index).min().unwrap_or(0);
    let mut agreed: Option<(NodeId, Contents)> = None;
    for (node, disk) in disks {
        let contents = match disk.contents_at(index) {
            Ok(contents) => contents,
            Err(_) if chains.may_be_corrupt(node) => continue,
            Err(error) => {
                let summary =
                    format!("{node}'s disk recovers, but its keys cannot be read: {error}");
                let broken = Violation::new(PROPERTY.0, "state unreadable", summary);
                return Err(Violation { nodes: vec![node], ..broken });
            }
        };
        match &agreed {
            Some(first) if first.1 != contents => {
                return Err(differ(index, first, &(node, contents)));
            }
            Some(_) => {}
            None => agreed = Some((node, contents)),
        }
    }
    Ok(agreed)
}

fn differ(index: u64, a: &(NodeId, Contents), b: &(NodeId, Contents)) -> Violation {
    let only_in_b = b.1.keys().filter(|&key| !a.1.contains_key(key));
    let keys: Vec<_> =
        a.1.keys().filter(|&key| a.1.get(key) != b.1.get(key)).chain(only_in_b).collect();
    let line = |key: &&Bytes| {
        let [here, there] = [a, b].map(|(_, contents)| {
            contents.get(*key).map_or("missing".into(), |value| describe::text(value))
        });
        format!("{} is {here} on {}, and {there} on {}", describe::text(key), a.0, b.0)
    };
    let summary =
        format!("after entry #{index}, {} and {} differ in {} keys", a.0, b.0, keys.len());
    Violation {
        evidence: keys.iter().take(4).map(line).collect(),
        nodes: vec![a.0, b.0],
        ..Violation::new(PROPERTY.0, "recovered states differ", summary)
    }
}

#[test]
fn a_request_may_be_executed_again_only_if_the_recovery_dropped_it() {
    let (parent, child) = (LineageId(2), LineageId(3));
    let at = |index| Position { index, ..Position::default() };
    let execution = |lineage, index| Execution {
        node: NodeId(0),
        request: RequestId { node: NodeId(0), session: 1, lane: 0, sequence: 1 },
        entry: (lineage, at(index)),
        reply_hash: 0,
        moment: EventTime { at: Span::ZERO, event: 0 },
    };
    for (kept, is_allowed) in [(at(4), true), (at(5), false)] {
        let (mut agreement, mut lineages) = (Agreement::default(), Lineages::default());
        let (epoch, at, may_lose, has_rival) = Default::default();
        lineages
            .forks
            .insert(child, super::lineages::Fork { parent, kept, epoch, at, may_lose, has_rival });
        agreement.histories.entry(None).or_default().add(5, execution(parent, 5)).unwrap();
        let mut history = agreement.inherited_by(child, &lineages).unwrap();
        assert_eq!(history.add(7, execution(child, 7)).is_ok(), is_allowed);
    }
}
