//! Queues, whose consumers share the items.
//!
//! Order is checked pair by pair. That is exact if each `dequeue` takes one item, and may miss a
//! contradiction between several batches. An empty queue proves a loss only in the calm.

use crate::grammar::Verb;
use crate::history::{CallId, Moment, Word};
use crate::promises::{Delivery, Guarantee};
use crate::report::{Checked, require};
use crate::run::Run;
use crate::visibility::{Access, Timeline};
use std::collections::BTreeMap;

/// Evidence lists this many of the missing items.
const SHOWN_MAX: usize = 5;

/// The bounds on when an item first came out.
#[derive(Clone, Copy)]
struct Taken {
    /// The call that began first, as its start, the item's place in its batch, and its number.
    from: (Moment, usize, CallId),
    /// The call that ended first.
    by: (Moment, CallId),
    times: usize,
}

pub fn check(run: &Run, promised: &[Delivery]) -> Checked {
    let mut taken = vec![None::<Taken>; run.write_count()];
    let mut taken_for_good = vec![None; run.write_count()];
    for call in run.calls(Verb::Dequeue) {
        let Some(ended) = run.history.calls[call].ended else { continue };
        for (place, &item) in run.history.output(call).iter().enumerate() {
            let item = run.source(call, run.subject(call), item)?;
            if run.confirmed[call].is_some()
                && let Some(other) = taken_for_good[item].replace(call)
                && promised.contains(&Delivery::AtMostOnce)
            {
                let summary = format!("`{}` was delivered twice.", run.value(item));
                return Err(run.anomaly(
                    "duplicated item",
                    summary,
                    [run.writer(item), other, call],
                ));
            }
            let (from, by) = ((run.began(call), place, call), (ended, call));
            let first = taken[item].get_or_insert(Taken { from, by, times: 0 });
            *first =
                Taken { from: from.min(first.from), by: by.min(first.by), times: first.times + 1 };
        }
    }
    if let Some(guarantee) = order_of_sending(promised) {
        check_order(run, &taken, guarantee)?;
    }
    if promised.contains(&Delivery::AtLeastOnce) {
        check_nothing_is_lost(run, &taken)?;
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

fn check_order(run: &Run, taken: &[Option<Taken>], guarantee: Guarantee) -> Checked {
    let access =
        |call| Access { call, key: run.subject(call), is_write: true, node: run.item(call) };
    let accesses = Vec::from_iter(run.calls(Verb::Enqueue).map(access));
    for points in Timeline::new(run, &accesses, guarantee).scopes() {
        // Of the items that are ahead, the one that came out last.
        let mut slowest = None;
        for point in points {
            let item = accesses[point.access as usize].node;
            let Some(Taken { from, by, times }) = taken[item] else { continue };
            if point.binds {
                slowest = slowest.max(Some((from, item)));
            } else if let Some(((began, place, call), ahead)) = slowest
                && (by.0 < began || times == 1 && from.2 == call && from.1 < place)
            {
                let summary = format!("`{}` overtook `{}`.", run.value(item), run.value(ahead));
                let calls = [run.writer(ahead), run.writer(item), by.1, call];
                return Err(run.anomaly("reordered items", summary, calls));
            }
        }
    }
    Ok(())
}

#[derive(Default)]
struct Drain {
    /// The last call that found the queue empty.
    emptied: Option<(Moment, CallId)>,
    /// How many items the calls that never returned may have taken.
    excused: usize,
    /// The calls whose items were due by then, and never came.
    missing: Vec<CallId>,
}

fn check_nothing_is_lost(run: &Run, taken: &[Option<Taken>]) -> Checked {
    let mut queues = BTreeMap::<Word, Drain>::new();
    for call in run.calls(Verb::Dequeue) {
        let queue = queues.entry(run.subject(call)).or_default();
        if !run.history.calls[call].succeeded() {
            queue.excused += run.history.batch_size(call);
        } else if run.history.output(call).is_empty() && run.confirmed[call].is_some() {
            queue.emptied = queue.emptied.max(Some((run.began(call), call)));
        }
    }
    let mut was_drained = BTreeMap::<Word, bool>::new();
    for call in run.calls(Verb::Enqueue) {
        let Some(confirmed) = run.confirmed[call] else { continue };
        let queue = queues.entry(run.subject(call)).or_default();
        let is_due = queue.emptied.is_some_and(|(at, _)| run.converged(confirmed) < at);
        *was_drained.entry(run.subject(call)).or_default() |= is_due;
        queue.missing.extend((is_due && taken[run.item(call)].is_none()).then_some(call));
    }
    for (name, Drain { emptied, excused, missing }) in queues {
        if missing.len() > excused {
            let summary = format!(
                "`{}` is empty, but never delivered {} of its items, such as `{}`. Calls that never \
                 returned can have taken {excused}.",
                run.history.text(name),
                missing.len(),
                run.value(run.item(missing[0]))
            );
            let calls = missing.into_iter().take(SHOWN_MAX).chain(emptied.map(|it| it.1));
            return Err(run.anomaly("lost item", summary, calls));
        }
    }
    require(
        !was_drained.is_empty() && was_drained.values().all(|&it| it),
        "a queue was never drained; have clients dequeue faster than they enqueue, and print `ok` \
         with no item when it is empty",
    )
}
