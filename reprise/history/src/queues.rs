//! Queues, whose consumers share the items.
//!
//! Order is checked pair by pair. That is exact if each `dequeue` takes one item, and may miss a
//! contradiction between several batches. An empty queue proves a loss only in the calm.

use crate::grammar::{Verb, WriteId};
use crate::history::{CallId, Moment, Word};
use crate::promises::{Delivery, Guarantee};
use crate::report::{Checked, require};
use crate::run::Run;
use crate::visibility::{Access, Timeline};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// Evidence lists this many of the missing items.
const SHOWN_MAX: usize = 5;

/// The bounds on when an item first came out.
#[derive(Clone, Copy)]
struct Taken {
    /// The call that began first, as its start, the item's place in its batch, and its number.
    from: (Moment, usize, CallId),
    /// The call that was confirmed first.
    by: Option<(Moment, CallId)>,
    times: usize,
}

/// By queue, when each `dequeue` that never returned began, and how many items it and the earlier
/// ones asked for.
struct Unreturned(FxHashMap<Word, Vec<(Moment, usize)>>);

impl Unreturned {
    fn new(run: &Run) -> Unreturned {
        let calls = run.calls(Verb::Dequeue).filter(|&it| !run.history.calls[it].succeeded());
        let mut calls = Vec::from_iter(calls);
        calls.sort_by_key(|&call| run.began(call));
        let mut queues = FxHashMap::<_, Vec<(Moment, usize)>>::default();
        for call in calls {
            let sums = queues.entry(run.subject(call)).or_default();
            let earlier = sums.last().map_or(0, |it| it.1);
            sums.push((run.began(call), earlier + run.history.batch_size(call)));
        }
        Unreturned(queues)
    }

    /// How many items they can have taken by then.
    fn taken_by(&self, queue: Word, moment: Moment) -> usize {
        let Some(sums) = self.0.get(&queue) else { return 0 };
        sums[..sums.partition_point(|it| it.0 < moment)].last().map_or(0, |it| it.1)
    }
}

pub fn check(run: &Run, promised: &[Delivery]) -> Checked {
    let mut taken = vec![None::<Taken>; run.write_count()];
    let mut taken_for_good = vec![None; run.write_count()];
    for call in run.calls(Verb::Dequeue) {
        for (place, &item) in run.history.output(call).iter().enumerate() {
            let Some(item) = run.source(call, run.subject(call), item)? else { continue };
            if run.confirmed[call].is_some()
                && let Some(other) = taken_for_good[item].replace(call)
                && promised.contains(&Delivery::AtMostOnce)
                && run.seeks("duplicated item")
            {
                let summary = format!("`{}` was delivered twice.", run.value(item));
                return Err(run.anomaly(
                    "duplicated item",
                    summary,
                    [run.writer(item), other, call],
                ));
            }
            let (from, by) = ((run.began(call), place, call), run.confirmed[call].zip(Some(call)));
            let first = taken[item].get_or_insert(Taken { from, by, times: 0 });
            let by = by.into_iter().chain(first.by).min();
            *first = Taken { from: from.min(first.from), by, times: first.times + 1 };
        }
    }
    let unreturned = Unreturned::new(run);
    let order = order_of_sending(promised).filter(|_| run.seeks("reordered items"));
    let overtaken = order.map(|it| overtakings(run, &taken, it)).unwrap_or_default();
    let may_repeat = !promised.contains(&Delivery::AtMostOnce);
    for (&queue, overtakings) in &overtaken {
        // An item that seems overtaken may first have come in a reply that was lost.
        for (count, &Overtaking { by, ahead, item, calls }) in (1..).zip(overtakings) {
            if !may_repeat || count > unreturned.taken_by(queue, by) {
                let summary = format!("`{}` overtook `{}`.", run.value(item), run.value(ahead));
                let calls = [run.writer(ahead), run.writer(item)].into_iter().chain(calls);
                return Err(run.anomaly("reordered items", summary, calls));
            }
        }
    }
    if promised.contains(&Delivery::AtLeastOnce) && run.seeks("lost item") {
        check_nothing_is_lost(run, &taken, &unreturned, overtaken)?;
    }
    require(
        taken.iter().any(Option::is_some),
        "no item was delivered; have a client call `dequeue`",
    )
}

/// The guarantee under which an item binds those that must be delivered after it.
fn order_of_sending(promised: &[Delivery]) -> Option<Guarantee> {
    let by_sender =
        promised.contains(&Delivery::OrderedBySender).then_some(Guarantee::ReadYourWrites);
    promised.contains(&Delivery::Ordered).then_some(Guarantee::Fresh).or(by_sender)
}

/// An item that had come `by` some moment, before any call began that showed one `ahead` of it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Overtaking {
    by: Moment,
    ahead: WriteId,
    item: WriteId,
    calls: [CallId; 2],
}

/// By queue, the first overtaking of each item.
fn overtakings(
    run: &Run,
    taken: &[Option<Taken>],
    guarantee: Guarantee,
) -> BTreeMap<Word, BTreeSet<Overtaking>> {
    let access =
        |call| Access { call, key: run.subject(call), is_write: true, node: run.item(call) };
    let accesses = Vec::from_iter(run.calls(Verb::Enqueue).map(access));
    let mut queues = BTreeMap::<_, BTreeSet<_>>::new();
    for points in Timeline::new(run, &accesses, guarantee).scopes() {
        // Of the items that are behind, the one that came out first, and the first in each batch.
        let (mut fastest, mut batches) = (None, FxHashMap::default());
        for point in points.iter().rev() {
            let Access { key, node, .. } = accesses[point.access as usize];
            let Some(Taken { from: (began, place, call), by, times }) = taken[node] else {
                continue;
            };
            if point.binds {
                let earlier = fastest.filter(|&((by, _), _)| by < began);
                let beside = batches.get(&call).filter(|&&(other, _)| other < place);
                if let Some(((by, other), item)) = earlier.or(beside.map(|&(_, it)| it)) {
                    let overtaking = Overtaking { by, ahead: node, item, calls: [other, call] };
                    queues.entry(key).or_default().insert(overtaking);
                }
            } else if let Some(by) = by {
                fastest = fastest.into_iter().chain([(by, node)]).min();
                if times == 1 {
                    let this = (place, (by, node));
                    batches.entry(call).and_modify(|it| *it = this.min(*it)).or_insert(this);
                }
            }
        }
    }
    queues
}

#[derive(Default)]
struct Drain {
    /// The start and the end of each call that found the queue empty.
    emptied: BTreeSet<(Moment, Moment, CallId)>,
    /// When the item of each confirmed call was due.
    due: BTreeSet<(Moment, CallId)>,
}

impl Drain {
    /// Each item that had not come when the queue was empty after it was due. It has the end of the
    /// first call to show that, and that call.
    fn missing(&self, run: &Run, taken: &[Option<Taken>]) -> BTreeSet<(Moment, WriteId, CallId)> {
        let (mut emptied, mut first_end) = (self.emptied.iter().rev().peekable(), None);
        let missed = |&(due, call): &(Moment, CallId)| {
            while let Some(&(_, ended, empty)) = emptied.next_if(|it| due < it.0) {
                first_end = first_end.into_iter().chain([(ended, empty)]).min();
            }
            let ((ended, empty), item) = (first_end?, run.item(call));
            taken[item].is_none_or(|it| ended < it.from.0).then_some((ended, item, empty))
        };
        self.due.iter().rev().filter_map(missed).collect()
    }

    /// Calls that never returned must have taken all items that are missing or overtaken, in time.
    fn check(
        &self,
        run: &Run,
        taken: &[Option<Taken>],
        unreturned: &Unreturned,
        overtaken: BTreeSet<Overtaking>,
    ) -> Checked {
        let missing = self.missing(run, taken);
        let Some(&(_, first, empty)) = missing.first() else { return Ok(()) };
        let mut deadlines = BTreeSet::from_iter(overtaken.iter().map(|it| (it.by, it.ahead)));
        deadlines.extend(missing.iter().map(|&(by, item, _)| (by, item)));
        let (queue, mut gone) = (run.subject(empty), BTreeSet::new());
        for (by, item) in deadlines {
            let excused = unreturned.taken_by(queue, by);
            if gone.insert(item) && gone.len() > excused {
                let so_far = missing.iter().take_while(|it| it.0 <= by);
                let summary = format!(
                    "`{}` was empty, but had not delivered {} of the items that were due, such as \
                     `{}`. Calls that never returned can have taken {excused} in all.",
                    run.history.text(queue),
                    so_far.clone().count(),
                    run.value(first)
                );
                let calls = so_far.take(SHOWN_MAX).flat_map(|it| [run.writer(it.1), it.2]);
                return Err(run.anomaly("lost item", summary, calls));
            }
        }
        Ok(())
    }
}

fn check_nothing_is_lost(
    run: &Run,
    taken: &[Option<Taken>],
    unreturned: &Unreturned,
    mut overtaken: BTreeMap<Word, BTreeSet<Overtaking>>,
) -> Checked {
    let mut queues = BTreeMap::<Word, Drain>::new();
    for call in run.calls(Verb::Enqueue) {
        let Some(confirmed) = run.confirmed[call] else { continue };
        queues.entry(run.subject(call)).or_default().due.insert((run.converged(confirmed), call));
    }
    for call in run.calls(Verb::Dequeue).filter(|&it| run.history.output(it).is_empty()) {
        if let Some((queue, ended)) = queues.get_mut(&run.subject(call)).zip(run.confirmed[call]) {
            queue.emptied.insert((run.began(call), ended, call));
        }
    }
    let mut were_drained = !queues.is_empty();
    for (name, queue) in queues {
        queue.check(run, taken, unreturned, overtaken.remove(&name).unwrap_or_default())?;
        let ends = queue.due.first().zip(queue.emptied.last());
        were_drained &= ends.is_some_and(|(due, emptied)| due.0 < emptied.0);
    }
    require(
        were_drained,
        "a queue was never drained; have clients dequeue faster than they enqueue, and print `ok` \
         with no item when it is empty",
    )
}
