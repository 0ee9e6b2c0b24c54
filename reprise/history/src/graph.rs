//! Graphs of what must come before what, and their shortest cycles.
//!
//! Many relations here join all of one group to all of another, as real time does. A *junction* is
//! a node that stands for such a bundle, so that the graph stays linear in size. A path through
//! junctions is one hop, and a hop from a node to itself is no cycle.

use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, EdgeIndex, NodeIndex};
use petgraph::visit::EdgeRef;
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::VecDeque;
use std::collections::hash_map::Entry;

/// Once a cycle is known, the search for a shorter one ends after following this many edges.
const SEARCH_EDGES_MAX: usize = 2_000_000;

/// Each node says whether it is a junction.
#[derive(Clone)]
pub struct Graph<Label>(DiGraph<bool, Option<Label>>);

/// The step from one node of a cycle to the next.
pub struct Hop<Label> {
    pub from: usize,
    /// Those of the edges on the way.
    pub labels: Vec<Label>,
}

/// A node, and whether the path to it has passed an ordinary node besides its start.
type State = (NodeIndex, bool);

impl<Label: Copy> Graph<Label> {
    /// A graph with this many ordinary nodes.
    pub fn new(nodes: usize) -> Self {
        let mut graph = Graph(DiGraph::with_capacity(nodes, nodes));
        for _ in 0..nodes {
            graph.add_node();
        }
        graph
    }

    pub fn add_node(&mut self) -> usize {
        self.0.add_node(false).index()
    }

    pub fn add_junction(&mut self) -> usize {
        self.0.add_node(true).index()
    }

    /// Gives for each of the nodes a junction that leads to it and to all after it.
    pub fn add_suffixes(&mut self, nodes: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut junctions = Vec::new();
        for node in nodes {
            let junction = self.add_junction();
            self.add_edge(junction, node, None);
            if let Some(&previous) = junctions.last() {
                self.add_edge(previous, junction, None);
            }
            junctions.push(junction);
        }
        junctions
    }

    pub fn add_edge(&mut self, from: usize, to: usize, label: Option<Label>) {
        self.0.add_edge(NodeIndex::new(from), NodeIndex::new(to), label);
    }

    /// The groups of nodes that cycles join.
    fn components(&self) -> Vec<Vec<NodeIndex>> {
        let mut components = kosaraju_scc(&self.0);
        components.retain(|nodes| nodes.iter().filter(|&&it| !self.0[it]).count() > 1);
        components
    }

    /// Tells whether two nodes lie on one cycle.
    pub fn on_one_cycle(&self) -> impl Fn(usize, usize) -> bool + use<Label> {
        let mut groups = vec![None; self.0.node_count()];
        for (number, nodes) in self.components().into_iter().enumerate() {
            nodes.iter().for_each(|node| groups[node.index()] = Some(number));
        }
        move |one, other| groups[one].is_some() && groups[one] == groups[other]
    }

    /// Each hop that lies on a cycle, with the label of its first edge.
    pub fn hops_on_cycles(&self) -> impl Iterator<Item = (usize, usize, Label)> {
        let on_one_cycle = self.on_one_cycle();
        self.0.edge_references().flat_map(move |first| {
            let (from, mut hops) = (first.source(), Vec::new());
            let Some(label) = first.weight().filter(|_| !self.0[from]) else { return hops };
            let (mut waiting, mut reached) = (vec![first.target()], FxHashSet::default());
            while let Some(node) = waiting.pop() {
                if node == from || !on_one_cycle(from.index(), node.index()) {
                    continue;
                } else if !self.0[node] {
                    hops.push((from.index(), node.index(), label));
                } else if reached.insert(node) {
                    waiting.extend(self.0.neighbors(node));
                }
            }
            hops
        })
    }

    /// Finds a cycle if there is any. It has the fewest hops, unless the search for that is long.
    pub fn shortest_cycle(&self) -> Option<Vec<Hop<Label>>> {
        let mut components = self.components();
        components.sort_by_key(|nodes| (nodes.len(), nodes.iter().min().copied()));
        let mut is_candidate = vec![false; self.0.node_count()];
        let (mut best, mut work) = (None::<Vec<_>>, 0);
        for mut nodes in components {
            nodes.sort_unstable();
            nodes.iter().for_each(|node| is_candidate[node.index()] = true);
            for &start in nodes.iter().filter(|&&it| !self.0[it]) {
                let limit = best.as_ref().map_or(usize::MAX, Vec::len);
                if limit == 2 || best.is_some() && work > SEARCH_EDGES_MAX {
                    return best;
                }
                best = self.cycle_through(start, &is_candidate, limit, &mut work).or(best);
                is_candidate[start.index()] = false;
            }
            nodes.iter().for_each(|node| is_candidate[node.index()] = false);
        }
        best
    }

    /// A breadth-first search for a cycle of under `limit` hops, in which junctions cost nothing.
    fn cycle_through(
        &self,
        start: NodeIndex,
        is_candidate: &[bool],
        limit: usize,
        work: &mut usize,
    ) -> Option<Vec<Hop<Label>>> {
        let mut reached_by = FxHashMap::<State, (State, EdgeIndex)>::default();
        let mut queue = VecDeque::from([((start, false), 1)]);
        while let Some((state, hops)) = queue.pop_front().filter(|&(_, hops)| hops < limit) {
            for edge in self.0.edges(state.0).filter(|it| is_candidate[it.target().index()]) {
                *work += 1;
                let (node, is_junction) = (edge.target(), self.0[edge.target()]);
                let next = (node, state.1 || !is_junction && node != start);
                let Entry::Vacant(entry) = reached_by.entry(next) else { continue };
                entry.insert((state, edge.id()));
                if next == (start, true) {
                    return Some(self.trace_back(start, &reached_by));
                } else if is_junction {
                    queue.push_front((next, hops));
                } else if node != start {
                    queue.push_back((next, hops + 1));
                }
            }
        }
        None
    }

    fn trace_back(
        &self,
        start: NodeIndex,
        reached_by: &FxHashMap<State, (State, EdgeIndex)>,
    ) -> Vec<Hop<Label>> {
        let (mut hops, mut labels, mut state) = (Vec::new(), Vec::new(), (start, true));
        while state != (start, false) {
            let (previous, edge) = reached_by[&state];
            labels.extend(self.0[edge]);
            if !self.0[previous.0] {
                hops.push(Hop {
                    from: previous.0.index(),
                    labels: labels.drain(..).rev().collect(),
                });
            }
            state = previous;
        }
        hops.reverse();
        hops
    }
}
