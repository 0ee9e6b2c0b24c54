//! A history together with its faults, and the questions that every check asks of the two.

use crate::grammar::{Verb, WriteId};
use crate::history::{Call, CallId, History, Moment, Word};
use crate::promises::{LossWindow, Promises};
use crate::report::{Anomaly, Checked, Failure};
use reprise_host::Span;
use rustc_hash::FxHashSet;
use std::ops::RangeInclusive;

/// The faults under which a history was recorded.
#[derive(Clone, Debug, Default)]
pub struct Faults {
    /// When they stopped.
    pub calm_at: Span,
    /// Those that struck. They matter only to [`Promises::may_lose`].
    pub struck: Vec<Fault>,
    /// Times whose calls may be undone whatever is promised, as from a backup to its restoring.
    pub rolled_back: Vec<RangeInclusive<Span>>,
}

/// One fault.
#[derive(Clone, Debug)]
pub struct Fault {
    /// Its kind, such as `power_loss`.
    pub kind: String,
    /// When it began.
    pub from: Span,
    /// When it ended.
    pub until: Span,
}

impl Faults {
    /// Whether these promises allow some fault to undo the call, or what the call saw. Its `ok`
    /// then counts for no more than an unknown outcome.
    pub fn may_undo(&self, call: &Call, promises: &Promises) -> bool {
        let Some(ended) = call.ended.filter(|_| call.succeeded()) else { return false };
        let is_near = |from: Span, until, within| {
            (from + call.backdated_by).saturating_sub(ended.at) <= within
                && call.began.at.saturating_sub(until) <= within
        };
        self.rolled_back.iter().any(|it| is_near(*it.start(), *it.end(), Span::ZERO))
            || promises.may_lose.as_ref().is_some_and(|LossWindow { within, of }| {
                let mut near = self.struck.iter().filter(|it| is_near(it.from, it.until, *within));
                near.any(|fault| of.as_ref().is_none_or(|kinds| kinds.contains(&fault.kind)))
            })
    }
}

pub struct Run<'a> {
    pub history: &'a History,
    calm_at: Span,
    /// By call, when it succeeded, unless a fault may have undone it.
    pub confirmed: Vec<Option<Moment>>,
    /// The anomalies that the present check has shown before, and is now to look past.
    pub past: Vec<&'static str>,
}

impl<'a> Run<'a> {
    pub fn new(history: &'a History, faults: &Faults) -> Run<'a> {
        let is_firm = |call: &Call| call.succeeded() && !faults.may_undo(call, &history.promises);
        let confirmed = history.calls.iter().map(|it| it.ended.filter(|_| is_firm(it))).collect();
        Run { history, calm_at: faults.calm_at, confirmed, past: Vec::new() }
    }

    /// Whether this anomaly ends the check. If not, the check sets aside what shows it, and goes on.
    pub fn seeks(&self, name: &str) -> bool {
        !self.past.contains(&name)
    }

    /// Gives `false` for a check that found an anomaly which is not sought.
    pub fn holds(&self, checked: Checked) -> Checked<bool> {
        match checked {
            Err(Failure::Broken(it)) if !self.seeks(it.name) => Ok(false),
            checked => checked.map(|()| true),
        }
    }

    /// The calls with this verb that did not fail.
    pub fn calls(&self, verb: Verb) -> impl Iterator<Item = CallId> + Clone {
        let calls = self.history.calls.iter().enumerate();
        calls.filter(move |(_, call)| call.verb == verb && !call.failed()).map(|(id, _)| id)
    }

    pub fn confirmed_calls(&self, verb: Verb) -> impl Iterator<Item = CallId> + Clone {
        self.calls(verb).filter(|&call| self.confirmed[call].is_some())
    }

    pub fn began(&self, call: CallId) -> Moment {
        self.history.calls[call].began
    }

    /// The set, queue or log that a call is about.
    pub fn subject(&self, call: CallId) -> Word {
        self.history.arguments(call)[0]
    }

    /// The write of an `add`, an `enqueue` or a `publish` that did not fail.
    pub fn item(&self, call: CallId) -> WriteId {
        self.history.names.written[&(self.subject(call), self.history.arguments(call)[1])]
    }

    pub fn writer(&self, write: WriteId) -> CallId {
        self.history.names.writes[write].call
    }

    pub fn value(&self, write: WriteId) -> &'a str {
        self.history.text(self.history.names.writes[write].value)
    }

    pub fn write_count(&self) -> usize {
        self.history.names.writes.len()
    }

    /// When all clients must see what one of them knew at this moment.
    pub fn converged(&self, known: Moment) -> Moment {
        let within = self.history.promises.converge_within.expect("the promises are valid");
        Moment { at: known.at.max(self.calm_at) + within, ..known }
    }

    /// Tells whether a read began in the calm, or after all of these writes had.
    pub fn final_reads(&self, writes: impl Iterator<Item = CallId>) -> impl Fn(CallId) -> bool {
        let last_write = writes.map(|call| self.began(call)).max();
        move |read| self.began(read).at >= self.calm_at || Some(self.began(read)) >= last_write
    }

    /// The write whose value a call returned. It must exist, and have had the chance to happen.
    /// `None` stands for a value that is set aside.
    pub fn source(&self, reader: CallId, key: Word, value: Word) -> Checked<Option<WriteId>> {
        let Some(&write) = self.history.names.written.get(&(key, value)) else {
            return self.never_written(reader, key, self.history.text(value));
        };
        let (writer, calls) = (self.writer(write), &self.history.calls);
        let (name, why) = if calls[writer].failed() {
            let is_txn = calls[reader].verb == Verb::Txn;
            (if is_txn { "aborted read (G1a)" } else { self.phantom(reader) }, "failed")
        } else if calls[reader].ended < Some(calls[writer].began) {
            (self.phantom(reader), "had not been made yet")
        } else {
            return Ok(Some(write));
        };
        if !self.seeks(name) {
            return Ok(None);
        }
        let (key, value) = (self.history.text(key), self.history.text(value));
        let summary = format!("`{key}` gave `{value}`, but the call that sent it {why}.");
        Err(self.anomaly(name, summary, [writer, reader]))
    }

    pub fn never_written(
        &self,
        reader: CallId,
        key: Word,
        value: &str,
    ) -> Checked<Option<WriteId>> {
        if !self.seeks(self.phantom(reader)) {
            return Ok(None);
        }
        let summary =
            format!("`{}` gave `{value}`, which nobody sent to it.", self.history.text(key));
        Err(self.anomaly(self.phantom(reader), summary, [reader]))
    }

    fn phantom(&self, reader: CallId) -> &'static str {
        match self.history.calls[reader].verb {
            Verb::Read | Verb::Swap | Verb::Txn => "impossible read",
            _ => "phantom item",
        }
    }

    /// An anomaly whose evidence is these calls, in order of time.
    pub fn anomaly(
        &self,
        name: &'static str,
        summary: String,
        calls: impl IntoIterator<Item = CallId>,
    ) -> Failure {
        let mut calls = Vec::from_iter(FxHashSet::from_iter(calls));
        calls.sort_by_key(|&call| self.began(call));
        let evidence = calls.iter().map(|&call| self.history.describe(call)).collect();
        Failure::Broken(Box::new(Anomaly { property: "", name, summary, calls, evidence }))
    }
}
