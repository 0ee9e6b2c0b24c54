//! An exact search for one of two sets of edges at each of many choices, such that no cycle forms.
//!
//! It keeps a topological order as edges come, in the way of Pearce and Kelly. A dead end takes back
//! only the latest guess that it rests on and what followed from that, as in Ginsberg's dynamic
//! backtracking. So distant parts of a history do not multiply each other's work.

use std::collections::BTreeSet;

pub type Node = u32;
pub type Edges = Vec<(Node, Node)>;
/// A place in `Search::choices`.
type ChoiceId = u32;

/// The owner of the edges that were known from the start.
const KNOWN: ChoiceId = 0;
const NONE: u32 = u32::MAX;
const FORWARD: usize = 0;
const BACKWARD: usize = 1;

/// Why some edges cannot be added.
#[derive(Clone, Default)]
struct Proof {
    /// The guesses that it rests on, at any remove.
    guesses: BTreeSet<ChoiceId>,
    /// The edges of its cycles, each as its end and its owner.
    steps: Vec<(Node, ChoiceId)>,
}

#[derive(Default)]
struct Choice {
    is_withdrawn: bool,
    /// Against the other side. A guess rests on itself.
    proof: Proof,
    /// Of a guess, the other side, and the choices that rest on it.
    other: Edges,
    dependents: Vec<ChoiceId>,
}

struct Edge {
    /// In each direction, where it leads, and the next edge with the same start.
    to: [Node; 2],
    next: [u32; 2],
    owner: ChoiceId,
}

pub struct Search {
    /// By node, its place in an order that agrees with every edge.
    places: Vec<u32>,
    first_edges: Vec<[u32; 2]>,
    edges: Vec<Edge>,
    choices: Vec<Choice>,
    is_reached: Vec<bool>,
    /// The nodes whose places have changed. The caller empties it.
    pub moved: Vec<Node>,
    /// The steps taken so far.
    pub work: usize,
}

impl Search {
    /// The first order is as near to `likely` as the known edges allow. `None` if they have a cycle.
    pub fn new(nodes: usize, likely: Vec<Node>, known: Edges) -> Option<Search> {
        let mut search = Search {
            places: vec![NONE; nodes],
            first_edges: vec![[NONE; 2]; nodes],
            edges: Vec::with_capacity(known.len()),
            choices: vec![Choice::default()],
            is_reached: vec![false; nodes],
            moved: Vec::new(),
            work: 0,
        };
        known.into_iter().for_each(|edge| search.link(edge, KNOWN));
        let Search { places, first_edges, edges, is_reached, .. } = &mut search;
        let mut enter = |node: Node| {
            let is_new = !std::mem::replace(&mut is_reached[node as usize], true);
            is_new.then(|| (node, first_edges[node as usize][BACKWARD]))
        };
        let (mut stack, mut placed) = (Vec::new(), 0);
        for root in likely.into_iter().chain(0..nodes as Node) {
            stack.extend(enter(root));
            while let Some((node, edge)) = stack.pop() {
                if let Some(edge) = edges.get(edge as usize) {
                    stack.push((node, edge.next[BACKWARD]));
                    stack.extend(enter(edge.to[BACKWARD]));
                } else {
                    places[node as usize] = placed;
                    placed += 1;
                }
            }
        }
        search.is_reached.fill(false);
        let agrees = |it: &Edge| search.place(it.to[BACKWARD]) < search.place(it.to[FORWARD]);
        search.edges.iter().all(agrees).then_some(search)
    }

    pub fn place(&self, node: Node) -> u32 {
        self.places[node as usize]
    }

    /// Adds one of two sets of edges, or else reverses an earlier guess, after which this choice and
    /// others may be open again. If no guess is left to blame, it gives the nodes that prove so.
    pub fn choose(&mut self, likely: Edges, mut other: Edges) -> Result<(), Vec<Node>> {
        let guess = self.choices.len();
        let itself = Proof { guesses: [guess as ChoiceId].into(), steps: Vec::new() };
        let Err(mut proof) = self.add(&likely, itself) else {
            self.choices[guess].other = other;
            return Ok(());
        };
        proof.guesses.pop_last();
        loop {
            let Err(against_both) = self.add(&other, proof) else { return Ok(()) };
            proof = against_both;
            let Some(latest) = proof.guesses.pop_last() else { return Err(self.nodes_of(proof)) };
            other = std::mem::take(&mut self.choices[latest as usize].other);
            for dependent in std::mem::take(&mut self.choices[latest as usize].dependents) {
                self.choices[dependent as usize].is_withdrawn = true;
            }
        }
    }

    /// Adds edges for a reason. If they close a cycle, it gives that reason with the cycle's.
    fn add(&mut self, edges: &Edges, mut proof: Proof) -> Result<(), Proof> {
        let id = self.choices.len();
        self.choices.push(Choice::default());
        self.work += proof.guesses.len();
        if let Err(cycle) = edges.iter().try_for_each(|&it| self.insert(it, id as ChoiceId)) {
            self.choices[id].is_withdrawn = true;
            for &(_, owner) in &cycle {
                let guesses = &self.choices[owner as usize].proof.guesses;
                self.work += guesses.len();
                proof.guesses.extend(guesses);
            }
            proof.steps.extend(cycle);
            return Err(proof);
        }
        for &guess in &proof.guesses {
            self.choices[guess as usize].dependents.push(id as ChoiceId);
        }
        self.choices[id].proof = proof;
        Ok(())
    }

    /// Adds an edge and mends the order, or gives the cycle that it would close.
    fn insert(&mut self, edge: (Node, Node), owner: ChoiceId) -> Result<(), Vec<(Node, ChoiceId)>> {
        let (from, to) = edge;
        if self.place(from) > self.place(to) {
            let later = self.reach(to, from, FORWARD)?;
            let moved = [self.reach(from, to, BACKWARD)?, later].concat();
            let mut places = Vec::from_iter(moved.iter().map(|&it| self.place(it)));
            places.sort_unstable();
            moved.iter().zip(places).for_each(|(&node, place)| self.places[node as usize] = place);
            self.moved.extend(moved);
        }
        self.link(edge, owner);
        Ok(())
    }

    fn link(&mut self, (from, to): (Node, Node), owner: ChoiceId) {
        let next = [(from, FORWARD), (to, BACKWARD)].map(|(node, way)| {
            std::mem::replace(&mut self.first_edges[node as usize][way], self.edges.len() as u32)
        });
        self.edges.push(Edge { to: [to, from], next, owner });
    }

    /// In their order, the nodes that `start` leads to before the place of `end`. Or the path to `end`.
    fn reach(
        &mut self,
        start: Node,
        end: Node,
        way: usize,
    ) -> Result<Vec<Node>, Vec<(Node, ChoiceId)>> {
        // Each node, with the owner of the edge to it and the entry of that edge's start.
        let (mut reached, mut done) = (vec![(start, KNOWN, None)], 0);
        let side = self.place(start).cmp(&self.place(end));
        while let Some(&(node, ..)) = reached.get(done).filter(|it| it.0 != end) {
            let mut next = self.first_edges[node as usize][way];
            while let Some(edge) = self.edges.get(next as usize) {
                let to = edge.to[way];
                if self.place(to).cmp(&self.place(end)) != side.reverse()
                    && !self.choices[edge.owner as usize].is_withdrawn
                    && !std::mem::replace(&mut self.is_reached[to as usize], true)
                {
                    reached.push((to, edge.owner, Some(done)));
                }
                next = edge.next[way];
                self.work += 1;
            }
            done += 1;
        }
        reached.iter().for_each(|it| self.is_reached[it.0 as usize] = false);
        if done < reached.len() {
            let path = std::iter::successors(Some(done), |&it| reached[it].2);
            return Err(path.map(|it| (reached[it].0, reached[it].1)).collect());
        }
        let mut nodes = Vec::from_iter(reached.into_iter().map(|it| it.0));
        nodes.sort_unstable_by_key(|&it| self.place(it));
        Ok(nodes)
    }

    fn nodes_of(&mut self, Proof { mut steps, .. }: Proof) -> Vec<Node> {
        let mut nodes = Vec::new();
        while let Some((node, owner)) = steps.pop() {
            nodes.push(node);
            steps.append(&mut self.choices[owner as usize].proof.steps);
        }
        nodes
    }
}
