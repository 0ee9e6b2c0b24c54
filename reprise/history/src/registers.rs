//! Registers that promise less than linearizability.
//!
//! Each key's writes must have one order, in which no call goes back behind one that binds it. That
//! order need not follow real time, since the last writer may win by a skewed clock. The check is
//! exact, but takes a swap as a read and a write that need not be atomic.

use crate::grammar::{NIL, Verb, WriteId};
use crate::graph::Graph;
use crate::history::{CallId, Word};
use crate::promises::Guarantee;
use crate::report::{Checked, require};
use crate::run::Run;
use crate::visibility::{Access, Timeline};
use rustc_hash::FxHashMap;

pub const NO_READ: &str = "no read succeeded; have clients read what they write";

pub fn check(run: &Run, guarantees: &[Guarantee]) -> Checked {
    let (history, mut versions) = (run.history, Versions::new(run));
    for call in run.confirmed_calls(Verb::Read).chain(run.confirmed_calls(Verb::Swap)) {
        for (&key, &value) in history.arguments(call).iter().zip(history.output(call)) {
            let write = (history.text(value) != NIL).then(|| run.source(call, key, value));
            let write = match write.transpose()? {
                Some(None) => continue,
                write => write.flatten(),
            };
            if let Some(write) = write.filter(|&it| is_refused_swap(run, run.writer(it))) {
                if !run.seeks("impossible read") {
                    continue;
                }
                let summary =
                    format!("`{}` was read, but its swap did not write.", run.value(write));
                return Err(run.anomaly("impossible read", summary, [run.writer(write), call]));
            }
            versions.read(call, key, write);
        }
    }
    require(!versions.accesses.is_empty(), NO_READ)?;
    let swaps = run.calls(Verb::Swap).filter(|&call| !is_refused_swap(run, call));
    for call in run.calls(Verb::Write).chain(swaps) {
        for step in history.steps(call) {
            let value = step.value.expect("these calls only write");
            versions.write(history.names.written[&(step.key, value)], None);
        }
    }
    versions.check(guarantees)
}

fn is_refused_swap(run: &Run, call: CallId) -> bool {
    run.history.calls[call].verb == Verb::Swap
        && run.history.output(call).iter().any(|&found| found != run.history.arguments(call)[1])
}

/// The name of the anomaly that breaks a guarantee, and what a call then goes back behind.
pub fn anomaly_of(guarantee: Guarantee) -> (&'static str, &'static str) {
    match guarantee {
        Guarantee::ReadYourWrites => ("own write missed", "its session had written"),
        Guarantee::MonotonicReads => ("read went back", "its session had read"),
        Guarantee::Fresh => ("stale read", "was known before it began"),
        Guarantee::Convergence => ("no convergence", "had had the time to spread"),
    }
}

/// The versions of keys, who read and wrote them, and what is known of their order.
pub struct Versions<'a> {
    run: &'a Run<'a>,
    /// Its nodes are the writes, and then each key's first state.
    order: Graph<CallId>,
    first_states: FxHashMap<Word, usize>,
    pub accesses: Vec<Access>,
}

impl<'a> Versions<'a> {
    pub fn new(run: &'a Run) -> Versions<'a> {
        let order = Graph::new(run.write_count());
        Versions { run, order, first_states: FxHashMap::default(), accesses: Vec::new() }
    }

    fn node(&mut self, key: Word, write: Option<WriteId>) -> usize {
        write.unwrap_or_else(|| {
            *self.first_states.entry(key).or_insert_with(|| self.order.add_node())
        })
    }

    pub fn read(&mut self, call: CallId, key: Word, write: Option<WriteId>) {
        let node = self.node(key, write);
        self.accesses.push(Access { call, key, is_write: false, node });
    }

    /// `after` is a write that is known to be older, with the call that shows it.
    pub fn write(&mut self, write: WriteId, after: Option<(WriteId, CallId)>) {
        let (call, key) = (self.run.writer(write), self.run.history.names.writes[write].key);
        let older = self.node(key, after.map(|it| it.0));
        self.order.add_edge(older, write, after.map(|it| it.1));
        self.accesses.push(Access { call, key, is_write: true, node: write });
    }

    /// Notes that a write's own transaction had read an older one.
    pub fn overwrite(&mut self, older: WriteId, write: WriteId) {
        self.order.add_edge(older, write, Some(self.run.writer(write)));
    }

    /// Tries each guarantee by itself, so as to name the broken one, and then all together.
    pub fn check(&self, guarantees: &[Guarantee]) -> Checked {
        let (mut timelines, mut tested) = (Vec::new(), Ok(()));
        for guarantee in Guarantee::sorted(guarantees) {
            let (name, what) = anomaly_of(guarantee);
            if !self.run.seeks(name) {
                continue;
            }
            let timeline = Timeline::new(self.run, &self.accesses, guarantee);
            self.check_order(std::slice::from_ref(&timeline), name, what)?;
            let found_nothing = |it: Access| it.node >= self.run.write_count();
            tested = tested.and(timeline.check_was_tested(self.run, &self.accesses, found_nothing));
            timelines.push(timeline);
        }
        if timelines.len() > 1 && self.run.seeks("no order of writes") {
            self.check_order(&timelines, "no order of writes", "it was promised")?;
        }
        tested
    }

    fn check_order(&self, timelines: &[Timeline], name: &'static str, what: &str) -> Checked {
        let (run, mut graph) = (self.run, self.order.clone());
        timelines.iter().for_each(|it| it.add_to(&mut graph, &self.accesses));
        let Some(cycle) = graph.shortest_cycle() else { return Ok(()) };
        let writes =
            Vec::from_iter(cycle.iter().filter_map(|it| run.history.names.writes.get(it.from)));
        let key = run.history.text(writes[0].key);
        let summary = format!(
            "In any order of the writes to `{key}`, some call went back behind what {what}."
        );
        let calls = cycle.iter().flat_map(|hop| hop.labels.iter().copied());
        Err(run.anomaly(name, summary, calls.chain(writes.iter().map(|it| it.call))))
    }
}
