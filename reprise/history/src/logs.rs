//! Logs and watches, in which every reader gets every item.

use crate::grammar::{Verb, WriteId};
use crate::graph::Graph;
use crate::history::{CallId, Moment, Word};
use crate::promises::Delivery;
use crate::report::{Checked, Failure, require};
use crate::run::Run;
use indexmap::IndexMap;
use petgraph::unionfind::UnionFind;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use std::collections::{BTreeMap, VecDeque};

#[derive(Default)]
struct Reader {
    /// The call with which it joined, unless it reads from the beginning.
    watch: Option<CallId>,
    /// Its items in the order in which they first came, each with the call that brought it.
    items: IndexMap<WriteId, CallId, FxBuildHasher>,
    /// The items that it saw within a window of loss. It is not owed them again. But they may have
    /// been lost and sent anew, so that sight says nothing of their places.
    glimpsed: FxHashSet<WriteId>,
    /// The places in `items` just before which such an item may belong.
    gaps: FxHashSet<usize>,
    /// Every item that came, with its call and the last call before it that brought nothing.
    deliveries: Vec<(WriteId, CallId, Option<CallId>)>,
    /// Its last call that brought nothing.
    caught_up: Option<CallId>,
    /// When its first call began.
    started: Option<Moment>,
    /// The items that first came after a call that brought nothing, each with the last such call.
    awaited: Vec<(WriteId, CallId)>,
}

/// An item that is surely in a log.
#[derive(Clone, Copy)]
struct Item {
    sent: Moment,
    /// When it was first confirmed or delivered, and by which call.
    known: (Moment, CallId),
}

#[derive(Default)]
struct Log {
    /// In order of sending.
    items: IndexMap<WriteId, Item, FxBuildHasher>,
    /// By client, life and name.
    readers: BTreeMap<(Word, (u32, u32), Word), Reader>,
}

pub fn check(run: &Run, promised: &[Delivery]) -> Checked {
    let logs =
        gather(run, promised.contains(&Delivery::AtMostOnce) && run.seeks("duplicated item"))?;
    let mut has_final_reads = true;
    for log in logs.values().filter(|log| !log.items.is_empty()) {
        let is_ordered =
            promised.contains(&Delivery::Ordered) && run.holds(log.check_order(run))?;
        if !is_ordered && promised.contains(&Delivery::OrderedBySender) {
            run.holds(log.readers.values().try_for_each(|it| it.check_order_by_sender(run)))?;
        }
        if promised.contains(&Delivery::AtLeastOnce) && run.seeks("lost item") {
            has_final_reads &= log.check_nothing_is_lost(run, is_ordered)?;
            if is_ordered {
                log.check_readers_agree(run)?;
                log.check_watches_fit(run)?;
            }
            log.check_nothing_is_late(run, is_ordered)?;
        }
    }
    let mut readers = logs.values().flat_map(|log| log.readers.values());
    require(
        readers.any(|it| !it.items.is_empty() || !it.glimpsed.is_empty()),
        "no item was delivered; have a client call `poll`",
    )?;
    require(
        has_final_reads,
        "no reader of some log caught up in the calm; have readers go on polling, and print `ok` \
         with no item when nothing comes",
    )
}

fn gather(run: &Run, at_most_once: bool) -> Checked<BTreeMap<Word, Log>> {
    let (history, mut logs) = (run.history, BTreeMap::<Word, Log>::new());
    let name =
        |id: CallId| (history.calls[id].client, history.calls[id].life, history.arguments(id)[1]);
    for call in run.calls(Verb::Publish) {
        logs.entry(run.subject(call)).or_default().note(run, run.item(call), call);
    }
    for (call, _) in history.calls.iter().enumerate().filter(|it| it.1.verb == Verb::Watch) {
        let reader =
            logs.entry(run.subject(call)).or_default().readers.entry(name(call)).or_default();
        reader.started.get_or_insert(run.began(call));
        // Once a watch has succeeded, a later one only resumes it.
        reader.watch = reader.watch.filter(|&it| history.calls[it].succeeded()).or(Some(call));
    }
    let mut polls = Vec::from_iter(run.calls(Verb::Poll));
    polls.sort_by_key(|&call| history.calls[call].ended);
    let mut got_for_good = FxHashMap::default();
    for call in polls {
        let log = logs.entry(run.subject(call)).or_default();
        let reader = log.readers.entry(name(call)).or_default();
        reader.started = reader.started.into_iter().chain([run.began(call)]).min();
        if history.output(call).is_empty() && run.confirmed[call].is_some() {
            reader.caught_up = Some(call);
        }
        for &item in history.output(call) {
            let Some(item) = run.source(call, run.subject(call), item)? else { continue };
            log.note(run, item, call);
            if at_most_once
                && run.confirmed[call].is_some()
                && let Some(first) = got_for_good.insert((name(call), item), call)
            {
                let summary = format!("One reader got `{}` twice.", run.value(item));
                return Err(run.anomaly(
                    "duplicated item",
                    summary,
                    [run.writer(item), first, call],
                ));
            }
            let reader = log.readers.entry(name(call)).or_default();
            reader.deliveries.push((item, call, reader.caught_up));
        }
    }
    for Log { items, readers } in logs.values_mut() {
        items.sort_by(|_, a, _, b| a.sent.cmp(&b.sent));
        for reader in readers.values_mut() {
            reader.deliveries.retain(|it| items.contains_key(&it.0));
            reader.place_items(run, at_most_once);
        }
    }
    Ok(logs)
}

impl Reader {
    /// A glimpsed item that comes again may be a mere repeat. It takes a place only if nothing may
    /// repeat, or if the order is the same whichever of the two counts.
    fn place_items(&mut self, run: &Run, at_most_once: bool) {
        let mut just_glimpsed = VecDeque::new();
        for (item, call, empty) in std::mem::take(&mut self.deliveries) {
            if self.items.contains_key(&item) {
                continue;
            }
            if run.confirmed[call].is_none() {
                just_glimpsed.extend(self.glimpsed.insert(item).then_some(item));
                self.gaps.insert(self.items.len());
                continue;
            }
            let is_in_turn = just_glimpsed.pop_front() == Some(item);
            if !is_in_turn {
                just_glimpsed.clear();
            }
            if !self.glimpsed.contains(&item) {
                self.awaited.extend(empty.map(|empty| (item, empty)));
            } else if !is_in_turn && !at_most_once {
                self.gaps.insert(self.items.len());
                continue;
            }
            self.items.insert(item, call);
        }
    }

    fn check_order_by_sender(&self, run: &Run) -> Checked {
        let mut newest = FxHashMap::default();
        for (&item, &poll) in &self.items {
            let sender = run.writer(item);
            let this = (run.began(sender), item, poll);
            let newest = newest.entry(run.history.calls[sender].session).or_insert(this);
            let (sent, other, other_poll) = *newest;
            if run.confirmed[sender].is_some_and(|confirmed| confirmed < sent) {
                let summary = format!("`{}` overtook `{}`.", run.value(other), run.value(item));
                let calls = [sender, run.writer(other), other_poll, poll];
                return Err(run.anomaly("reordered items", summary, calls));
            }
            *newest = this.max(*newest);
        }
        Ok(())
    }
}

impl Log {
    fn note(&mut self, run: &Run, item: WriteId, witness: CallId) {
        let Some(at) = run.confirmed[witness] else { return };
        let new = Item { sent: run.began(run.writer(item)), known: (at, witness) };
        let item = self.items.entry(item).or_insert(new);
        item.known = item.known.min(new.known);
    }

    /// A graph of which items were known before which were sent, and its junctions that lead to all
    /// items from each place on. `node` gives the node for an item's place.
    fn real_time(&self, node: impl Fn(usize) -> usize) -> (Graph<CallId>, Vec<usize>) {
        let mut graph = Graph::new(self.items.len());
        let suffixes = graph.add_suffixes((0..self.items.len()).map(&node));
        for (place, &Item { known: (known, witness), .. }) in self.items.values().enumerate() {
            if let Some(&later) = suffixes.get(self.items.partition_point(|_, it| it.sent < known))
            {
                graph.add_edge(node(place), later, Some(witness));
            }
        }
        (graph, suffixes)
    }

    /// The place of the first item that a reader is owed because of when it joined.
    fn first_owed(&self, run: &Run, reader: &Reader) -> usize {
        match reader.watch.map(|watch| run.confirmed[watch]) {
            None => 0,
            Some(Some(joined)) => self.items.partition_point(|_, it| it.sent < joined),
            Some(None) => self.items.len(),
        }
    }

    /// Readers that share items show a stretch of the log with no gaps. Both the items and those
    /// stretches need an order in which nothing that a reader is owed lies outside what it got.
    fn check_watches_fit(&self, run: &Run) -> Checked {
        if self.readers.values().all(|it| it.watch.is_none()) {
            return Ok(());
        }
        let (items, count) = (&self.items, self.items.len());
        let place = |item| items.get_index_of(item).expect("readers keep only sure items");
        let (mut stretches, mut neighbours) = (UnionFind::new(count), Vec::new());
        for Reader { items, gaps, .. } in self.readers.values() {
            for (first, (at, (next, &poll))) in items.keys().zip(items.iter().enumerate().skip(1)) {
                if !gaps.contains(&at) && stretches.union(place(first), place(next)) {
                    neighbours.push((place(first), place(next), poll));
                }
            }
        }
        let mut by_age = Vec::from_iter(0..count);
        by_age.sort_by_key(|&it| items[it].known);
        for nodes in [Vec::from_iter(0..count), stretches.into_labeling()] {
            let (mut graph, suffixes) = self.real_time(|place| nodes[place]);
            neighbours.iter().for_each(|it| graph.add_edge(nodes[it.0], nodes[it.1], Some(it.2)));
            // Each of these junctions follows an item, and all that were known before it.
            let prefixes = Vec::from_iter(by_age.iter().map(|_| graph.add_junction()));
            prefixes.windows(2).for_each(|it| graph.add_edge(it[0], it[1], None));
            for (&item, &prefix) in by_age.iter().zip(&prefixes) {
                graph.add_edge(nodes[item], prefix, Some(items[item].known.1));
            }
            for reader in self.readers.values() {
                let ends = reader.items.first().zip(reader.items.last());
                let Some(((first, &poll), (last, _))) = ends else { continue };
                if let Some(&owed) = suffixes.get(self.first_owed(run, reader))
                    && !reader.gaps.contains(&0)
                {
                    graph.add_edge(nodes[place(first)], owed, reader.watch.or(Some(poll)));
                }
                let Some(empty) = reader.caught_up.filter(|&it| poll < it) else { continue };
                let is_due = |&it: &usize| run.converged(items[it].known.0) < run.began(empty);
                if let Some(&due) = prefixes[..by_age.partition_point(is_due)].last()
                    && !reader.gaps.contains(&reader.items.len())
                {
                    graph.add_edge(due, nodes[place(last)], Some(empty));
                }
            }
            let Some(cycle) = graph.shortest_cycle() else { continue };
            let concerned = Vec::from_iter(cycle.iter().map(|hop| items.keys()[hop.from]));
            let names = Vec::from_iter(concerned.iter().map(|&it| run.value(it))).join("`, `");
            let summary = format!("In any order of the log, a reader has a gap near `{names}`.");
            let polls = (self.readers.values())
                .flat_map(|reader| concerned.iter().filter_map(|it| reader.items.get(it)));
            let calls = cycle.iter().flat_map(|hop| &hop.labels).chain(polls).copied();
            let senders = concerned.iter().map(|&it| run.writer(it));
            return Err(run.anomaly("lost item", summary, calls.chain(senders)));
        }
        Ok(())
    }

    /// One order must agree with every reader, and with real time.
    fn check_order(&self, run: &Run) -> Checked {
        let (items, (mut graph, _)) = (&self.items, self.real_time(|place| place));
        let place = |item| items.get_index_of(item).expect("readers keep only sure items");
        for reader in self.readers.values() {
            for ((first, &first_poll), (next, &next_poll)) in
                reader.items.iter().zip(reader.items.iter().skip(1))
            {
                let junction = graph.add_junction();
                graph.add_edge(place(first), junction, Some(first_poll));
                graph.add_edge(junction, place(next), Some(next_poll));
            }
        }
        let Some(cycle) = graph.shortest_cycle() else { return Ok(()) };
        let concerned = cycle.iter().map(|hop| items.keys()[hop.from]);
        let names = Vec::from_iter(concerned.clone().map(|it| run.value(it))).join("`, `");
        let summary =
            format!("No order of `{names}` agrees with how they were sent and delivered.");
        let calls = cycle.iter().flat_map(|hop| hop.labels.iter().copied());
        Err(run.anomaly(
            "reordered items",
            summary,
            calls.chain(concerned.map(|it| run.writer(it))),
        ))
    }

    /// A reader must have each item that was due when it caught up, and in an ordered log each that
    /// is older than one that it has. Says whether some reader has got as far as the calm.
    fn check_nothing_is_lost(&self, run: &Run, is_ordered: bool) -> Checked<bool> {
        // By place, the earliest that any item from there on was known. It ends each scan early.
        let mut earliest = Vec::from_iter(self.items.values().map(|it| it.known.0));
        (1..earliest.len())
            .rev()
            .for_each(|it| earliest[it - 1] = earliest[it - 1].min(earliest[it]));
        let mut has_final_read = false;
        for reader in self.readers.values() {
            let start = self.first_owed(run, reader);
            let in_order = reader.items.iter().filter(|_| is_ordered);
            // A watch that began with old items is owed those after them, once it has shown that.
            let early =
                in_order.clone().filter(|it| reader.caught_up.is_none_or(|poll| *it.1 < poll));
            let oldest = early.map(|(item, _)| self.items[item].known.0).min();
            let newest = in_order.map(|(item, &poll)| (self.items[item].sent, poll)).max();
            let start = oldest
                .map_or(start, |at| start.min(self.items.partition_point(|_, it| it.sent < at)));
            let caught_up =
                |known| reader.caught_up.filter(|&it| run.converged(known) < run.began(it));
            let passed = |known| newest.filter(|it| known < it.0).map(|it| it.1);
            let proof = |known| passed(known).or(caught_up(known));
            let owed = self.items[start..].iter().zip(&earliest[start..]);
            for ((&item, &Item { known, .. }), _) in owed.take_while(|it| proof(*it.1).is_some()) {
                let has_come = reader.items.contains_key(&item) || reader.glimpsed.contains(&item);
                if let Some(poll) = proof(known.0).filter(|_| !has_come) {
                    return Err(lost(run, item, reader.watch.into_iter().chain([known.1, poll])));
                }
                has_final_read |= caught_up(known.0).or(passed(run.converged(known.0))).is_some();
            }
        }
        Ok(has_final_read)
    }

    /// No call may bring nothing while an item is overdue, even if that comes in the end. An item's
    /// time does not run before its reader has started.
    fn check_nothing_is_late(&self, run: &Run, is_ordered: bool) -> Checked {
        for reader in self.readers.values() {
            let first_owed = self.first_owed(run, reader);
            for &(item, empty) in &reader.awaited {
                let Some((place, _, Item { known, .. })) = self.items.get_full(&item) else {
                    continue;
                };
                let is_owed = place >= first_owed || is_ordered && reader.items[0] < empty;
                let since = known.0.max(reader.started.expect("it has made calls"));
                if is_owed && run.converged(since) < run.began(empty) {
                    let summary = format!(
                        "A reader got `{}` only after `converge_within` had passed.",
                        run.value(item)
                    );
                    let calls = [run.writer(item), known.1, empty, reader.items[&item]];
                    return Err(run.anomaly("lost item", summary, calls));
                }
            }
        }
        Ok(())
    }

    /// With no gaps, an item has the same neighbours for every reader.
    fn check_readers_agree(&self, run: &Run) -> Checked {
        let (mut after, mut before) = (FxHashMap::default(), FxHashMap::default());
        for reader in self.readers.values() {
            // `None` is the beginning of the log.
            let mut previous = reader.watch.is_none().then_some(None);
            for (at, (&item, &poll)) in reader.items.iter().enumerate() {
                let previous = previous.replace(Some(item)).filter(|_| !reader.gaps.contains(&at));
                let Some(previous) = previous else { continue };
                for (neighbours, of, own) in
                    [(&mut after, previous, Some(item)), (&mut before, Some(item), previous)]
                {
                    let (other, other_poll) = *neighbours.entry(of).or_insert((own, poll));
                    if other != own {
                        let items = [own, other].into_iter().flatten();
                        let names =
                            Vec::from_iter(items.clone().map(|it| run.value(it))).join("` or `");
                        let summary = format!("One of two readers skipped `{names}`.");
                        let calls = items.map(|it| run.writer(it)).chain([poll, other_poll]);
                        return Err(run.anomaly("lost item", summary, calls));
                    }
                }
            }
        }
        let skipped_at_start = |reader: &Reader| {
            let (watch, (&first, &poll)) = (reader.watch?, reader.items.first()?);
            let &(previous, other_poll) = before.get(&Some(first))?;
            let joined = run.confirmed[watch].filter(|_| !reader.gaps.contains(&0))?;
            let owed = previous.filter(|it| joined < self.items[it].sent)?;
            Some(lost(run, owed, [watch, poll, other_poll].into_iter()))
        };
        self.readers.values().find_map(skipped_at_start).map_or(Ok(()), Err)
    }
}

fn lost(run: &Run, item: WriteId, calls: impl Iterator<Item = CallId>) -> Failure {
    let summary = format!("A reader never got `{}`.", run.value(item));
    run.anomaly("lost item", summary, calls.chain([run.writer(item)]))
}
