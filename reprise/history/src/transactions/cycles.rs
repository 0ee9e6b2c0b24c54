//! The cycles of dependencies that each level forbids, and how one is shown.

use super::dependencies::{Dependencies, Kind, Reason};
use super::tangles::{GaveUp, Tangle};
use crate::grammar::Verb;
use crate::graph::Graph;
use crate::history::CallId;
use crate::promises::Isolation;
use crate::report::{Anomaly, Checked, Failure, require};
use crate::run::Run;

/// Each transaction, with why it comes before the next.
pub type Cycle = Vec<(CallId, Reason)>;

/// A class of cycles. Each includes the ones before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    Writes,
    WritesAndReads,
    /// No two read-write dependencies in a row. Snapshot isolation forbids exactly these.
    NonAdjacent,
    AnyDependencies,
    WithRealTime,
}

/// Gives `Unchecked` if cycles that are not sought may hide one that is.
pub fn check(run: &Run, dependencies: &Dependencies, level: Isolation) -> Checked {
    let forbidden = Class::forbidden_at(level);
    // A history that passes costs one search. One that fails is named by its narrowest class.
    if graph(run, dependencies, forbidden).shortest_cycle().is_none() {
        return Ok(());
    }
    let (mut is_narrowest, mut has_given_up) = (true, false);
    for class in Class::ALL.into_iter().filter(|&class| class <= forbidden) {
        let (graph, copies) = (graph(run, dependencies, class), class.copies());
        let Some(hops) = graph.shortest_cycle() else { continue };
        let shortest = Cycle::from_iter(hops.iter().map(|hop| (hop.from / copies, hop.labels[0])));
        if std::mem::take(&mut is_narrowest) && run.seeks(name(&shortest)) {
            return Err(draw(run, name(&shortest), &shortest));
        } else if !class.names().iter().any(|name| run.seeks(name)) {
            continue;
        }
        let hops = graph.hops_on_cycles().map(|(from, to, why)| (from / copies, to / copies, why));
        let is_wanted = |cycle: &Cycle| Class::of(cycle) == class && run.seeks(name(cycle));
        match Tangle::new(hops).and_then(|tangle| tangle.find(is_wanted)) {
            Ok(Some(cycle)) => return Err(draw(run, name(&cycle), &cycle)),
            Ok(None) => {}
            Err(GaveUp) => has_given_up = true,
        }
    }
    require(!has_given_up, "the cycles of an ignored anomaly are too many to look through")
}

/// Takes out the dependencies that lie on forbidden cycles, so that the rest fit an order. Each group
/// has calls whose order is open. This gives `Unchecked` if one that it took out may bear on that.
pub fn take_out(
    run: &Run,
    dependencies: &mut Dependencies,
    level: Isolation,
    open_groups: impl Iterator<Item = Vec<CallId>>,
) -> Checked {
    let class = Class::forbidden_at(level);
    let mut every_order = graph(run, dependencies, class.max(Class::AnyDependencies));
    let mut junctions = Vec::new();
    for calls in open_groups {
        let junction = every_order.add_junction();
        for call in calls {
            every_order.add_edge(call, junction, None);
            every_order.add_edge(junction, call, None);
        }
        junctions.push(junction);
    }
    let on_one_cycle = graph(run, dependencies, class).on_one_cycle();
    let twins = |node| node * class.copies()..(node + 1) * class.copies();
    let taken = dependencies.edges.extract_if(.., |&mut (from, to, reason)| {
        reason.is_some() && twins(from).any(|from| twins(to).any(|to| on_one_cycle(from, to)))
    });
    let (taken, may_meet) = (Vec::from_iter(taken), every_order.on_one_cycle());
    require(
        !taken.iter().any(|&(from, ..)| junctions.iter().any(|&open| may_meet(from, open))),
        "an ignored cycle is next to writes whose order no read shows",
    )
}

const WRITE_CYCLE: &str = "write cycle (G0)";
const CIRCULAR_FLOW: &str = "circular information flow (G1c)";
const READ_SKEW: &str = "read skew (G-single)";
const LONG_FORK: &str = "long fork (G-nonadjacent)";
const WRITE_SKEW: &str = "write skew (G2-item)";
pub const REAL_TIME: &str = "real-time order";

impl Class {
    const ALL: [Class; 5] = [
        Class::Writes,
        Class::WritesAndReads,
        Class::NonAdjacent,
        Class::AnyDependencies,
        Class::WithRealTime,
    ];

    fn forbidden_at(level: Isolation) -> Class {
        match level {
            Isolation::ReadCommitted => Class::WritesAndReads,
            Isolation::SnapshotIsolation => Class::NonAdjacent,
            Isolation::Serializable => Class::AnyDependencies,
            Isolation::StrictSerializable => Class::WithRealTime,
        }
    }

    /// The narrowest that has this cycle.
    fn of(cycle: &Cycle) -> Class {
        let kinds = cycle.iter().map(|(_, reason)| reason.kind);
        let pairs = kinds.clone().zip(kinds.cycle().skip(1));
        let classes = pairs.map(|pair| match pair {
            (Kind::WriteWrite, _) => Class::Writes,
            (Kind::WriteRead, _) => Class::WritesAndReads,
            (Kind::ReadWrite, Kind::ReadWrite) => Class::AnyDependencies,
            (Kind::ReadWrite | Kind::Conflict, _) => Class::NonAdjacent,
            (Kind::RealTime, _) => Class::WithRealTime,
        });
        classes.max().expect("a cycle has hops")
    }

    /// Those of its cycles that no narrower class has.
    fn names(self) -> &'static [&'static str] {
        match self {
            Class::Writes => &[WRITE_CYCLE],
            Class::WritesAndReads => &[CIRCULAR_FLOW],
            Class::NonAdjacent => &[READ_SKEW, LONG_FORK],
            Class::AnyDependencies => &[WRITE_SKEW],
            Class::WithRealTime => &[REAL_TIME],
        }
    }

    /// To rule out adjacent read-write edges, each node gets a twin. Such edges lead to the twin,
    /// and none leaves it.
    fn copies(self) -> usize {
        if self == Class::NonAdjacent { 2 } else { 1 }
    }
}

fn name(cycle: &Cycle) -> &'static str {
    let kinds = cycle.iter().map(|(_, reason)| reason.kind);
    let misses = kinds.filter(|kind| matches!(kind, Kind::ReadWrite | Kind::Conflict)).count();
    match Class::of(cycle) {
        Class::NonAdjacent if misses > 1 => LONG_FORK,
        class => class.names()[0],
    }
}

fn graph(run: &Run, dependencies: &Dependencies, class: Class) -> Graph<Reason> {
    let copies = class.copies();
    let calls = run.history.calls.len();
    let mut graph = Graph::new(calls * copies);
    for _ in calls * copies..dependencies.nodes * copies {
        graph.add_junction();
    }
    for &(from, to, reason) in &dependencies.edges {
        let (from, to) = (from * copies, to * copies);
        let ends: &[_] = match (class, reason.map(|it| it.kind)) {
            (Class::Writes, Some(Kind::WriteRead)) => &[],
            (Class::Writes | Class::WritesAndReads, Some(Kind::ReadWrite | Kind::Conflict)) => &[],
            (Class::NonAdjacent, Some(Kind::ReadWrite)) => &[(from, to + 1)],
            (Class::NonAdjacent, Some(_)) => &[(from, to), (from + 1, to)],
            (Class::NonAdjacent, None) => &[(from, to), (from + 1, to + 1)],
            _ => &[(from, to)],
        };
        ends.iter().for_each(|&(from, to)| graph.add_edge(from, to, reason));
    }
    if class == Class::WithRealTime {
        add_real_time(run, &mut graph);
    }
    graph
}

fn add_real_time(run: &Run, graph: &mut Graph<Reason>) {
    let mut calls = Vec::from_iter(run.calls(Verb::Txn));
    calls.sort_by_key(|&call| run.began(call));
    let suffixes = graph.add_suffixes(calls.iter().copied());
    for &call in &calls {
        let Some(ended) = run.confirmed[call] else { continue };
        if let Some(&later) = suffixes.get(calls.partition_point(|&it| run.began(it) < ended)) {
            graph.add_edge(
                call,
                later,
                Some(Reason { kind: Kind::RealTime, key: 0, witness: None }),
            );
        }
    }
}

pub fn draw(run: &Run, name: &'static str, cycle: &[(CallId, Reason)]) -> Failure {
    let mut calls = Vec::from_iter(cycle.iter().map(|it| it.0));
    let (mut evidence, mut witnesses, mut arrows) = (Vec::new(), Vec::new(), String::new());
    for (this, &(call, Reason { kind, key, witness })) in (1..).zip(cycle) {
        let (next, key) = (this % cycle.len() + 1, run.history.text(key));
        let (arrow, why) = match kind {
            Kind::WriteWrite => ("ww", format!("T{next} wrote `{key}` after T{this} did")),
            Kind::WriteRead => ("wr", format!("T{next} read what T{this} wrote to `{key}`")),
            Kind::ReadWrite | Kind::Conflict => {
                ("rw", format!("T{this} did not see what T{next} wrote to `{key}`"))
            }
            Kind::RealTime => ("rt", format!("T{this} ended before T{next} began")),
        };
        arrows += &format!("T{this} -{arrow}-> ");
        evidence.push(format!("T{this} at {}", run.history.describe(call)));
        evidence.push(format!("  {} {arrow}: {why}", if next == 1 { '↺' } else { '↓' }));
        if let Some(witness) = witness.map(|it| it as CallId).filter(|it| !calls.contains(it)) {
            calls.push(witness);
            witnesses
                .push(format!("The order of `{key}` shows at {}", run.history.describe(witness)));
        }
    }
    evidence.extend(witnesses);
    let summary =
        format!("Each of {} transactions must come before the next: {arrows}T1.", cycle.len());
    Failure::Broken(Box::new(Anomaly { property: "", name, summary, calls, evidence }))
}
