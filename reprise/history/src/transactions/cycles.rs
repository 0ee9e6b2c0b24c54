//! The cycles of dependencies that each level forbids, and how one is shown.

use super::dependencies::{Dependencies, Kind, Reason};
use crate::grammar::Verb;
use crate::graph::Graph;
use crate::history::CallId;
use crate::promises::Isolation;
use crate::report::{Anomaly, Checked, Failure};
use crate::run::Run;

/// Each transaction, with why it comes before the next.
type Cycle = Vec<(CallId, Reason)>;

/// A class of cycles. Each includes the ones before it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Class {
    Writes,
    WritesAndReads,
    /// No two read-write dependencies in a row. Snapshot isolation forbids exactly these.
    NonAdjacent,
    AnyDependencies,
    WithRealTime,
}

/// Takes out the dependencies that form cycles which are not sought.
pub fn check(run: &Run, dependencies: &mut Dependencies, level: Isolation) -> Checked {
    let forbidden = match level {
        Isolation::ReadCommitted => Class::WritesAndReads,
        Isolation::SnapshotIsolation => Class::NonAdjacent,
        Isolation::Serializable => Class::AnyDependencies,
        Isolation::StrictSerializable => Class::WithRealTime,
    };
    // A history that passes costs one search. One that fails is named by its narrowest class.
    if graph(run, dependencies, forbidden).shortest_cycle().is_none() {
        return Ok(());
    }
    let narrower =
        [Class::Writes, Class::WritesAndReads, Class::NonAdjacent, Class::AnyDependencies];
    for class in narrower.into_iter().filter(|&it| it < forbidden).chain([forbidden]) {
        let (graph, copies) = (graph(run, dependencies, class), class.copies());
        let Some(hops) = graph.shortest_cycle() else { continue };
        let cycle = Cycle::from_iter(hops.iter().map(|hop| (hop.from / copies, hop.labels[0])));
        let name = name(class, &cycle);
        if run.seeks(name) {
            return Err(draw(run, name, &cycle));
        }
        let (on_one_cycle, twins) = (graph.on_one_cycle(), |it| it * copies..(it + 1) * copies);
        dependencies.edges.retain(|&(from, to, reason)| {
            reason.is_none() || !twins(from).any(|from| twins(to).any(|to| on_one_cycle(from, to)))
        });
    }
    Ok(())
}

impl Class {
    /// To rule out adjacent read-write edges, each node gets a twin. Such edges lead to the twin,
    /// and none leaves it.
    fn copies(self) -> usize {
        if self == Class::NonAdjacent { 2 } else { 1 }
    }
}

fn name(class: Class, cycle: &Cycle) -> &'static str {
    let misses = cycle
        .iter()
        .filter(|(_, reason)| matches!(reason.kind, Kind::ReadWrite | Kind::Conflict))
        .count();
    match class {
        Class::Writes => "write cycle (G0)",
        Class::WritesAndReads => "circular information flow (G1c)",
        Class::NonAdjacent if misses == 1 => "read skew (G-single)",
        Class::NonAdjacent => "long fork (G-nonadjacent)",
        Class::AnyDependencies => "write skew (G2-item)",
        Class::WithRealTime => "real-time order",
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
