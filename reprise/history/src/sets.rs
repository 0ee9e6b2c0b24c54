//! Sets that only grow. The check is exact for each item, and asks nothing of how items relate: two
//! reads that overlap may each show an item that the other lacks.

use crate::grammar::Verb;
use crate::history::{CallId, Word};
use crate::promises::Guarantee;
use crate::report::{Checked, require};
use crate::run::Run;
use crate::visibility::{Access, Timeline};
use indexmap::IndexMap;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

pub fn check(run: &Run, guarantees: &[Guarantee]) -> Checked {
    let access = |call, is_write| Access { call, key: run.subject(call), is_write, node: call };
    let mut accesses = Vec::new();
    let mut last_reader = vec![None; run.write_count()];
    // What is left of the reads that have had items set aside.
    let mut mended = FxHashMap::default();
    for call in run.confirmed_calls(Verb::Members) {
        let mut items = Vec::with_capacity(run.history.output(call).len());
        for &item in run.history.output(call) {
            let Some(write) = run.source(call, run.subject(call), item)? else { continue };
            if last_reader[write].replace(call) != Some(call) {
                items.push(item);
            } else if run.seeks("duplicated item") {
                let summary = format!("A set holds `{}` twice.", run.value(write));
                return Err(run.anomaly("duplicated item", summary, [run.writer(write), call]));
            }
        }
        if items.len() < run.history.output(call).len() {
            mended.insert(call, items);
        }
        accesses.push(access(call, false));
    }
    let mut tested = require(!accesses.is_empty(), "no set was read; have a client call `members`");
    accesses.extend(run.confirmed_calls(Verb::Add).map(|call| access(call, true)));
    let filled = FxHashSet::from_iter(run.calls(Verb::Add).map(|call| run.subject(call)));
    tested = tested.and(require(
        accesses.iter().any(|it| !it.is_write && filled.contains(&it.key)),
        "nothing was added to any set that was read; have clients read the sets that they add to",
    ));
    for guarantee in Guarantee::sorted(guarantees) {
        let timeline = Timeline::new(run, &accesses, guarantee);
        let name = match guarantee {
            Guarantee::ReadYourWrites => "own write missed",
            Guarantee::MonotonicReads => "read went back",
            Guarantee::Fresh | Guarantee::Convergence => "lost item",
        };
        run.holds(check_nothing_is_missing(run, &accesses, &mended, &timeline, name))?;
        let found_nothing = |it: Access| !it.is_write && run.history.output(it.call).is_empty();
        tested = tested.and(timeline.check_was_tested(run, &accesses, found_nothing));
    }
    tested
}

fn check_nothing_is_missing(
    run: &Run,
    accesses: &[Access],
    mended: &FxHashMap<CallId, Vec<Word>>,
    timeline: &Timeline,
    name: &'static str,
) -> Checked {
    let history = run.history;
    for points in timeline.scopes() {
        // Each item that must be there, with the call that shows it.
        let mut due = IndexMap::<_, _, FxBuildHasher>::default();
        for point in points {
            let Access { call, key, is_write, .. } = accesses[point.access as usize];
            let items = if is_write { &history.arguments(call)[1..] } else { history.output(call) };
            let items = mended.get(&call).map_or(items, Vec::as_slice);
            if point.binds {
                for &item in items {
                    due.entry(item).or_insert(call);
                }
            } else if !is_write
                && items.iter().filter(|&it| due.contains_key(it)).count() < due.len()
            {
                let shown = FxHashSet::from_iter(items);
                let (&item, &witness) =
                    due.iter().find(|it| !shown.contains(it.0)).expect("one is missing");
                let summary =
                    format!("`{}` is missing from `{}`.", history.text(item), history.text(key));
                let add = run.writer(history.names.written[&(key, item)]);
                return Err(run.anomaly(name, summary, [add, witness, call]));
            }
        }
    }
    Ok(())
}
