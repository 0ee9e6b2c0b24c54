//! A proof of violation across keys that needs no search, for when the search has given up.
//!
//! Some operations must precede others: by real time, by their stream, and because one found a value
//! that only the other can have left. No other write of that key lies between those two, so one that
//! follows the source follows the reader too, and one that precedes the reader precedes the source.
//! If these rules lead to a cycle, there is no order.

use crate::linearizability::history::NEVER;
use crate::linearizability::{Contradiction, History, Key, Leaves, Model, OpId, Symptom};
use std::collections::{BTreeMap, VecDeque};

/// Operations are numbered by their IDs. After them comes one node for each return, in order.
struct Graph {
    successors: Vec<Vec<usize>>,
}

/// The operations on one key that the rules apply to.
#[derive(Default)]
struct Uses {
    /// Each with its only possible source, or `None` for the initial value.
    readers: Vec<(usize, Option<usize>)>,
    /// Those that surely wrote a known value.
    writers: Vec<usize>,
}

/// That step of [`check`](super::check) alone. It gives up after about `budget` steps.
pub fn find_cycle<M: Model>(history: &History<M>, mut budget: u64) -> Option<Contradiction> {
    let keys = uses(history);
    let mut graph = Graph::new(history, &keys);
    let mut bits = BTreeMap::new();
    for uses in &keys {
        let sources = uses.readers.iter().filter_map(|&(_, source)| source);
        for write in sources.chain(uses.writers.iter().copied()) {
            let next = bits.len();
            bits.entry(write).or_insert(next);
        }
    }
    let words = bits.len().div_ceil(64);
    let pairs: usize = keys.iter().map(|uses| uses.readers.len() * uses.writers.len()).sum();
    loop {
        let edges: usize = graph.successors.iter().map(Vec::len).sum();
        budget = budget.checked_sub((edges * words.max(1) + pairs) as u64)?;
        let order = match graph.sorted() {
            Ok(order) => order,
            Err(cycle) => return Some(blame(history, cycle)),
        };
        // For each node, the writes that precede it.
        let mut earlier = vec![0u64; graph.successors.len() * words];
        for node in order {
            let own = bits.get(&node);
            for &next in &graph.successors[node] {
                (0..words).for_each(|at| earlier[next * words + at] |= earlier[node * words + at]);
                own.into_iter().for_each(|bit| earlier[next * words + bit / 64] |= 1 << (bit % 64));
            }
        }
        let precedes = |write: usize, node: usize| {
            earlier[node * words + bits[&write] / 64] >> (bits[&write] % 64) & 1 == 1
        };
        let mut is_news = false;
        for Uses { readers, writers } in &keys {
            for &(reader, source) in readers {
                for &write in writers.iter().filter(|&&it| it != reader && Some(it) != source) {
                    is_news |= match source {
                        Some(source) if !precedes(source, write) => {
                            precedes(write, reader) && graph.add(write, source)
                        }
                        _ => graph.add(reader, write),
                    };
                }
            }
        }
        if !is_news {
            return None;
        }
    }
}

fn uses<M: Model>(history: &History<M>) -> Vec<Uses> {
    let mut accesses = BTreeMap::<Key, Vec<_>>::new();
    for id in history.ids().filter(|&id| !history.op(id).is_refused()) {
        history.accesses(id, |access| accesses.entry(access.key).or_default().push((id, access)));
    }
    let initial = history.model.initial();
    let of_key = |accesses: &Vec<(OpId, super::Access<M::Value>)>| {
        let mut by_value = BTreeMap::<Option<&M::Value>, Vec<OpId>>::new();
        for (id, access) in accesses.iter().filter(|(_, access)| access.writes()) {
            by_value.entry(access.after()).or_default().push(*id);
        }
        let mut uses = Uses::default();
        for (reader, access) in accesses.iter().filter(|(id, _)| history.op(*id).returned != NEVER)
        {
            if let Leaves::Value(_) = access.leaves {
                uses.writers.push(reader.0 as usize);
            }
            let Some(value) = &access.finds else { continue };
            let in_time = |left| {
                let all = by_value.get(&left).into_iter().flatten();
                all.take_while(|&&write| !history.precedes(*reader, write))
            };
            let writes = in_time(Some(value)).chain(in_time(None)).filter(|&it| it != reader);
            let mut sources =
                writes.map(|it| Some(it.0 as usize)).chain((*value == initial).then_some(None));
            if let (Some(source), None) = (sources.next(), sources.next()) {
                uses.readers.push((reader.0 as usize, source));
            }
        }
        uses
    };
    accesses.values().map(of_key).collect()
}

impl Graph {
    /// An operation of unknown outcome has a place only if it is some reader's source.
    fn new<M: Model>(history: &History<M>, keys: &[Uses]) -> Graph {
        let (count, returns) = (history.ids().count(), &history.returns);
        let mut graph = Graph { successors: vec![Vec::new(); count + returns.len()] };
        let mut has_place = vec![false; count];
        for (nth, id) in returns.iter().enumerate() {
            has_place[id.0 as usize] = true;
            graph.add(id.0 as usize, count + nth);
            if nth > 0 {
                graph.add(count + nth - 1, count + nth);
            }
        }
        for &(reader, source) in keys.iter().flat_map(|uses| &uses.readers) {
            if let Some(source) = source {
                has_place[source] = true;
                graph.add(source, reader);
            }
        }
        let mut last_in_stream = BTreeMap::new();
        for id in history.ids().filter(|id| has_place[id.0 as usize]) {
            let (op, node) = (history.op(id), id.0 as usize);
            let returned = returns.partition_point(|&earlier| history.precedes(earlier, id));
            let last_return = returned.checked_sub(1).map(|nth| count + nth);
            let stream = op.stream.filter(|_| op.returned != NEVER);
            let previous = stream.and_then(|it| last_in_stream.insert(it, node));
            last_return.into_iter().chain(previous).for_each(|it| _ = graph.add(it, node));
            op.before.into_iter().for_each(|later| _ = graph.add(node, later.0 as usize));
        }
        graph
    }

    /// Returns whether the edge is new.
    fn add(&mut self, from: usize, to: usize) -> bool {
        let successors = &mut self.successors[from];
        successors.binary_search(&to).map_err(|at| successors.insert(at, to)).is_err()
    }

    /// All nodes in an order that respects the edges, or else a cycle.
    fn sorted(&self) -> Result<Vec<usize>, Vec<usize>> {
        let nodes = 0..self.successors.len();
        let mut waiting = vec![0; nodes.len()];
        self.successors.iter().flatten().for_each(|&next| waiting[next] += 1);
        let mut order: Vec<_> = nodes.clone().filter(|&node| waiting[node] == 0).collect();
        let mut done = 0;
        while let Some(&node) = order.get(done) {
            done += 1;
            for &next in &self.successors[node] {
                waiting[next] -= 1;
                order.extend((waiting[next] == 0).then_some(next));
            }
        }
        // Each node that is left follows another such, so going back from one must end in a cycle.
        let Some(mut node) = nodes.clone().find(|&node| waiting[node] > 0) else {
            return Ok(order);
        };
        let mut previous = vec![0; nodes.len()];
        for from in nodes.clone().filter(|&node| waiting[node] > 0) {
            self.successors[from].iter().for_each(|&next| previous[next] = from);
        }
        nodes.for_each(|_| node = previous[node]);
        Err(self.shortest_cycle(node))
    }

    fn shortest_cycle(&self, start: usize) -> Vec<usize> {
        let (mut reached_from, mut queue) = (BTreeMap::new(), VecDeque::from([start]));
        while !reached_from.contains_key(&start) {
            let node = queue.pop_front().expect("it lies on a cycle");
            for &next in &self.successors[node] {
                reached_from.entry(next).or_insert_with(|| {
                    queue.push_back(next);
                    node
                });
            }
        }
        let back = |node: &usize| Some(reached_from[node]).filter(|&it| it != start);
        std::iter::successors(Some(start), back).collect()
    }
}

/// The culprit is the last to return, and a read if there is one.
fn blame<M: Model>(history: &History<M>, cycle: Vec<usize>) -> Contradiction {
    let count = history.ids().count();
    let mut all: Vec<_> =
        cycle.iter().filter(|&&it| it < count).map(|&it| OpId(it as u32)).collect();
    all.sort_unstable_by_key(|&id| (history.op(id).stream, id));
    // Of a pipeline's reads, those between the first and the last seldom add anything.
    let is_inner = |at: usize| {
        let stream = |at: usize| all.get(at).and_then(|&id| history.op(id).stream);
        at > 0
            && stream(at - 1).is_some()
            && stream(at - 1) == stream(at + 1)
            && !history.writes(all[at])
    };
    let ops = || (0..all.len()).filter(|&at| !is_inner(at)).map(|at| all[at]);
    let returned = ops().filter(|&id| history.op(id).returned != NEVER);
    let culprit = returned.max_by_key(|&id| (!history.writes(id), history.op(id).returned));
    let culprit = culprit.expect("each edge has an end that returned");
    let symptom = if history.writes(culprit) { Symptom::LostWrite } else { Symptom::StaleRead };
    Contradiction::new(symptom, culprit, ops())
}
